//! Whether a fleet is near enough to most peers to cap every credit.
//!
//! The cap bounds every lie, and makes each far peer late by its whole leg. So liars must not be able to lift it, and a
//! fleet that leaves many honest peers far away must not have it.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use rustc_hash::FxHashSet;

use super::Fleet;
use super::ward::Ward;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::siting::site_name;

/// A fleet becomes dense above the second share of peers with a host near them, and stays so above the
/// first. Colluders are too few to span the two.
const DENSE_PERCENT: (usize, usize) = (64, 80);

impl<S: Suite> Fleet<S> {
    pub(super) fn judge_density(&mut self, context: &Context) {
        let is_most = |count: usize| count * 100 > context.peer_count() * DENSE_PERCENT.1;
        // Until the search ends any peer may have a post near it, so every fleet starts out dense. That has to be borne out once.
        self.was_dense = self.was_dense || (self.is_dense && is_most(self.shown_near(context)));
        let may_stay = self.is_dense && (self.was_dense || self.is_searching);
        let least_percent = if may_stay { DENSE_PERCENT.0 } else { DENSE_PERCENT.1 };
        let placed = || self.wards.iter().filter(|ward| ward.is_timed);
        self.far_peers = placed().filter(|ward| !ward.placing.is_near).count();
        self.is_dense = self.posts.iter().any(|post| !post.is_joining && post.neighbour.is_none())
            && placed().filter(|ward| ward.placing.is_near).count() * 100 > placed().count() * least_percent;
        self.serves_most = self.is_dense && is_most(placed().filter(|ward| ward.is_measured()).count());
    }

    /// The peers that have been timed near a host, and those that the roster puts at the site of such a peer or of a
    /// post, however far they make themselves seem.
    fn shown_near(&self, context: &Context) -> usize {
        let site = |id| context.roster.site(id).and_then(site_name);
        let placed = || self.wards.iter().zip((0..).map(NodeId)).filter(|(ward, _)| ward.is_timed);
        let is_shown = |ward: &Ward| ward.is_measured() && ward.placing.is_near && !ward.placing.is_stand_in;
        let posts = self.posts.iter().filter_map(|post| post.site.as_ref());
        let shown = placed().filter(|(ward, _)| is_shown(ward)).filter_map(|(_, id)| site(id));
        let sites: FxHashSet<Ipv4Addr> = posts.filter_map(site_name).chain(shown).collect();
        placed()
            .filter(|&(ward, id)| is_shown(ward) || site(id).is_some_and(|it| sites.contains(&it)))
            .count()
    }
}
