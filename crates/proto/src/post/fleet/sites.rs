//! The fleet's timings of the members' sites, by which its next posts are planned.

use evencast_distance::Estimator;
use evencast_types::NodeId;
use rustc_hash::FxHashSet;

use super::Fleet;
use super::ward::longest_credit_us;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::clock::micros;
use crate::post::siting::{Site, SiteReport, site_name};

impl<S: Suite> Fleet<S> {
    /// Notes the site of each peer and post. One member of each site is timed by every post in the end, and the others only
    /// by the posts near them.
    pub(super) fn review_sites(&mut self, context: &Context) {
        let (mut named, mut peopled) = (FxHashSet::default(), FxHashSet::default());
        for (ward, peer) in self.wards.iter_mut().zip((0..).map(NodeId)) {
            let site = context.roster.site(peer).and_then(site_name);
            peopled.extend(site.filter(|_| peer != context.me));
            ward.search.site = site;
            ward.search.is_bellwether = site.is_some_and(|site| ward.is_timed && named.insert(site));
        }
        for post in &mut self.posts {
            post.site = context.roster.site_at(*post.delegation.address.ip()).cloned();
            post.shared_site = post.site.as_ref().and_then(site_name).filter(|it| peopled.contains(it));
        }
    }

    pub fn sites(&self, context: &Context, estimator: &dyn Estimator) -> SiteReport {
        let roster = &context.roster;
        // Where the roster lists no site, the survey has found the member's router.
        let router = |&id: &NodeId| {
            let found = || estimator.verdict(id).anchor.or(Some(*roster.member(id)?.address.ip()));
            Some((id, roster.site(id).and_then(site_name).or_else(found)?))
        };
        let leg_us = |host: usize, peer: NodeId| match host.checked_sub(1) {
            None => estimator.one_way(peer).map(micros),
            Some(post) => self.wards.get(peer.index())?.search.last_us(self.posts[post].number),
        };
        let peers = roster.ids().iter().filter(|&&id| id != context.me);
        let sites = Site::all(peers.filter_map(router), 1 + self.posts.len(), leg_us);
        let name = |site: &Site| roster.member(site.members[0]).map(|it| it.name.clone()).unwrap_or_default();
        let posts_sites = self.posts.iter().map(|post| roster.site_at(*post.delegation.address.ip()));
        SiteReport {
            names: sites.iter().map(name).collect(),
            sites,
            posts: self.posts.len(),
            post_names: self.posts.iter().map(|post| post.delegation.name.clone()).collect(),
            post_sites: posts_sites.map(|it| it.and_then(site_name)).collect(),
            credit_us: longest_credit_us(&self.plan),
        }
    }
}
