//! Who serves one peer, and the most that it may credit.
//!
//! Only the nearest host credits a leg in full. Any other credits what is safe however lopsided the leg, and so
//! does the nearest if the leg shows that it is.
//! So whatever moves a peer to another host, be it a fault, a flood or the peer's own silence, can only
//! make it later.

use std::net::Ipv4Addr;

use evencast_types::{Instant, NodeId, PrefixNote};
use rand::Rng;
use smallvec::SmallVec;

use super::grants::Grants;
use super::search::{Found, Nearest, Prospect, Rivals, Search, TIE_US, Terms};
use super::{Fallback, FleetPlan};
use crate::post::PostNumber;
use crate::post::clock::micros;
use crate::post::message::Leg;
use crate::post::siting::exposure_us;

/// A post serves unless the owner is nearer by this much, which spares the owner's link.
const OWNER_HANDICAP_US: u32 = 1000;
/// A leg that is no longer than this, beyond its last link, cannot be far wrong.
const NEAR_US: u32 = 5000;
/// A stand-in credits this much beyond the length that the venue vouches for.
const SAFE_CREDIT_US: u32 = 1000;
/// A peer counts as late once its leg is longer than its credit by this much.
const LATE_US: u32 = 1000;
/// A vouched length raises no cap above the dense one and this much, since a false length would do so as well.
const MOST_VOUCHED_US: u32 = 1000;
/// A dense fleet credits this much beyond that length, where a leg is not signed.
const DENSE_CREDIT_US: u32 = 1500;
/// A signed leg has this much more, for its server's access link and the rounding of the lengths.
const ACCESS_US: u32 = 350;

fn dense_credit_us(plan: &FleetPlan) -> u32 {
    plan.dense_credit.map_or(DENSE_CREDIT_US, micros)
}

pub(super) fn longest_credit_us(plan: &FleetPlan) -> u32 {
    dense_credit_us(plan).saturating_add(MOST_VOUCHED_US)
}

/// The signed one-way length from a site's entrance to the subnet.
pub(super) fn inside_us(note: &PrefixNote) -> u32 {
    note.last_link.max(note.anchors.last().map(|anchor| anchor.length)).map_or(0, micros)
}

/// Every route between two sites crosses the inside of both. No probe can show how much of the rest lies on the way
/// there, so that earns nothing, and no choice of seat or of post makes a peer early.
fn signed_leg_us(terms: &Terms<'_>, server: Option<PostNumber>, peer: NodeId) -> Option<u32> {
    let own_us = terms.posts.iter().find(|post| Some(post.number) == server)?.inside_us?;
    let site = terms.roster.site(peer).filter(|site| site.pinned && terms.plan.dense_credit.is_none())?;
    Some(ACCESS_US + own_us + inside_us(site))
}

/// Why a peer is credited less than its server has timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lateness {
    Fault,
    Unlisted,
    Unreached,
    Lopsided,
    Rough,
    Far,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Placing {
    /// None is the owner.
    pub server: Option<PostNumber>,
    pub most_credit_us: u32,
    /// The server's own figure.
    pub leg_us: u32,
    /// A host is near it, fit or not.
    pub is_near: bool,
    pub is_stand_in: bool,
    pub lateness: Option<Lateness>,
}

#[derive(Default)]
pub(super) struct Ward {
    pub lead: Option<Vec<u8>>,
    /// Where it was when that was given.
    pub address: Option<Ipv4Addr>,
    /// It is up, and has a distance that posts can time.
    pub is_timed: bool,
    /// The owner's own figure.
    pub own_us: Option<u32>,
    /// Half the round trip of the peer's session, if that is far more, as when floods have cut the owner's trace short.
    pub shortfall_us: Option<u32>,
    pub search: Search,
    pub grants: Grants,
    pub ready: Nearest,
    pub placing: Placing,
    /// When its server last changed.
    pub since: Instant,
    pub bypasses: bool,
    /// The posts that have a duty for it.
    pub involved: SmallVec<[PostNumber; 8]>,
}

impl Ward {
    pub fn bearing_us(&self) -> Option<u32> {
        self.own_us.filter(|_| self.shortfall_us.is_none())
    }

    /// Whether its server has timed it.
    pub fn is_measured(&self) -> bool {
        self.placing.server.map_or(self.own_us.is_some(), |post| self.search.is_timed_by(post))
    }

    /// Serves a peer whose distance the posts can time.
    pub fn place(
        &mut self,
        terms: &Terms<'_>,
        peer: NodeId,
        own: Option<Leg>,
        rng: &mut impl Rng,
    ) -> Placing {
        let own_us = own.map_or(u32::MAX, |own| own.us);
        let Found { mut ready, rivals, rivals_of_a_twin } = self.search.advance(terms, self.bearing_us());
        let own_rank_us = own_us.saturating_add(OWNER_HANDICAP_US).saturating_add(terms.own_queue_us);
        // A peer can feign a shortfall, so a post that takes it over for that is still a stand-in.
        let beats_a_shortfall_us = if terms.is_surely_dense { u32::MAX } else { NEAR_US };
        let farthest_us = own_rank_us.max(self.shortfall_us.map_or(0, |us| us.min(beats_a_shortfall_us)));
        let queue_us = |post| terms.posts.iter().find(|it| it.number == post).map_or(0, |it| it.queue_us);
        let is_sooner = |post, us: u32| us.saturating_add(queue_us(post)) <= farthest_us;
        ready.retain(|&mut post| self.search.figure_us(post).is_some_and(|us| is_sooner(post, us)));
        let server = self.choose(terms, ready, rng);
        let leg_us =
            server.and_then(|post| self.search.figure_us(post)).or(own.map(|own| own.us)).unwrap_or(0);
        let is_twin =
            |it: &Prospect| Some(it.number) == server && exposure_us(it.shared_site, self.search.site) == 0;
        let Rivals { nearest_us, seems_us } =
            if terms.posts.iter().any(is_twin) { rivals_of_a_twin } else { rivals };
        let is_beyond = |us: u32| leg_us > us.min(own_rank_us).saturating_add(TIE_US);
        let is_stand_in = is_beyond(nearest_us);
        // Its figure may come at any moment, and has not been weighed against the others'.
        let is_unweighed = server.map_or(own.is_none(), |post| !self.search.is_timed_by(post));

        let note = terms.roster.note_on(peer).filter(|note| note.pinned);
        let has_fleet = terms.has_fleet();
        let listed_us =
            if note.is_none() && has_fleet { micros(terms.plan.unlisted_credit) } else { u32::MAX };
        let last_link_us = note.and_then(|note| note.last_link).map_or(0, micros);
        let vouched_us = note.map_or(0, inside_us);
        let with_vouched = |us: u32| us.saturating_add(vouched_us).min(longest_credit_us(terms.plan).max(us));
        let safe_us = with_vouched(SAFE_CREDIT_US);
        let is_lopsided = terms.is_dense
            && server.map_or(own.is_some_and(|own| own.is_lopsided), |post| self.search.is_lopsided(post));
        let is_in_doubt = (is_stand_in || is_lopsided || (is_unweighed && has_fleet))
            && terms.plan.fallback == Fallback::Late;
        let is_capped = terms.is_dense && terms.plan.fallback == Fallback::Late;
        let reach_us = if is_capped { with_vouched(dense_credit_us(terms.plan)) } else { u32::MAX };
        let signed_us = signed_leg_us(terms, server, peer).filter(|_| is_capped).unwrap_or(u32::MAX);
        let most_credit_us = listed_us.min(signed_us).min(if is_in_doubt { safe_us } else { reach_us });
        let is_short = |most_us: u32| leg_us > most_us.saturating_add(LATE_US);
        let is_unreached = leg_us > own_rank_us
            || self.ready.first().is_some_and(|&best| {
                Some(best) != server && self.search.figure_us(best) <= Some(nearest_us.saturating_add(TIE_US))
            });
        let lateness = match is_short(safe_us) {
            true if is_stand_in && is_unreached => Some(Lateness::Unreached),
            true if is_beyond(seems_us) => Some(Lateness::Fault),
            true if is_in_doubt && is_lopsided => Some(Lateness::Lopsided),
            true if is_in_doubt => Some(if is_unweighed { Lateness::Rough } else { Lateness::Far }),
            _ if is_short(listed_us) => Some(Lateness::Unlisted),
            _ if is_short(reach_us) => Some(Lateness::Far),
            _ => server.filter(|&post| self.search.is_rough(post)).map(|_| Lateness::Rough),
        };
        let is_near = rivals.nearest_us.min(own_us) <= NEAR_US.saturating_add(last_link_us);
        Placing { server, most_credit_us, leg_us, is_near, is_stand_in, lateness }
    }

    /// Serves a peer with no proven distance from where its neighbours are served. It is credited nothing,
    /// so it cannot gain by naming false ones.
    pub fn place_beside(&mut self, terms: &Terms<'_>, neighbours: Nearest, rng: &mut impl Rng) -> Placing {
        self.search.stop();
        Placing { server: self.choose(terms, neighbours, rng), ..Placing::default() }
    }

    /// Introduces the `ready` posts to the peer, and returns the best that it hears.
    fn choose(&mut self, terms: &Terms<'_>, ready: Nearest, rng: &mut impl Rng) -> Option<PostNumber> {
        let may_serve =
            |post: PostNumber| terms.posts.iter().any(|it| it.number == post && it.is_fit && it.counts);
        let candidates = ready.iter().copied().chain(self.placing.server.filter(|_| !ready.is_empty()));
        let server = { candidates }.find(|&post| may_serve(post) && self.grants.is_heard(post));
        self.grants.retain(terms.now, |post| ready.contains(&post) || Some(post) == server);
        ready.iter().for_each(|&post| self.grants.add(terms.now, post, rng));
        self.ready = ready;
        server
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use evencast_types::{Member, PublicKey, Roster, Rules};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::post::message::Figure;
    use crate::post::siblings::Geometry;
    use crate::wire::Frame;

    const FAR_US: u32 = 20_000;

    /// The first post stands among another site's members, and the second is so much farther from the peer.
    fn place_with(farther_us: u32, is_second_shared: bool, is_first_fit: bool) -> Placing {
        let (keys, address) = (vec![PublicKey([1; 32])], "192.0.2.1:7400".parse().unwrap());
        let member = Member { id: NodeId(0), name: "a".into(), keys, address, gateway: None };
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        let posts = [0, 1].map(|number| Prospect {
            shared_site: (number == 0 || is_second_shared).then_some(Ipv4Addr::new(198, 51, 100, number)),
            number: PostNumber(number),
            is_linked: true,
            is_fit: number == 1 || is_first_fit,
            counts: true,
            distance_us: None,
            inside_us: None,
            queue_us: 0,
        });
        let mut ward = Ward::default();
        ward.search.site = Some(*address.ip());
        for (post, us) in posts.iter().zip([FAR_US, FAR_US + farther_us]) {
            let leg = Some(Leg { us, is_lopsided: false, is_rough: false });
            ward.search.set_figure(post.number, Figure { leg, echo_us: Some(us) });
        }
        let terms = Terms {
            now: Instant::ZERO,
            roster: &roster,
            plan: &FleetPlan::default(),
            posts: &posts,
            geometry: &Geometry::default(),
            patience: Duration::from_secs(5),
            is_searching: false,
            own_queue_us: 0,
            is_dense: false,
            is_surely_dense: false,
        };
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        ward.place(&terms, NodeId(0), None, &mut rng);
        let Some(Frame::Delegate { serial, .. }) = ward.grants.poll_frame(terms.now) else { panic!() };
        ward.grants.handle_leased(terms.now, serial, &[0, 1]);
        ward.place(&terms, NodeId(0), None, &mut rng)
    }

    #[test]
    fn a_twin_that_takes_a_peer_over_is_no_stand_in() {
        for farther_us in (0..2000).step_by(10) {
            let placing = place_with(farther_us, false, true);
            assert_eq!(placing.server, Some(PostNumber(u8::from(farther_us < 800))));
            assert!(!placing.is_stand_in, "{farther_us} us farther");
        }
    }

    #[test]
    fn a_post_that_would_not_have_been_chosen_is_a_stand_in() {
        assert!(place_with(1400, false, false).is_stand_in);
        assert!(place_with(600, true, false).is_stand_in);
    }
}
