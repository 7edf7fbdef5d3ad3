//! A signer's check of the facts that applicants state, with no socket or clock.
//!
//! The provider's word settles a fact. Probes catch what contradicts it, measure what no provider would say,
//! such as that a router is slow, and propose a gateway or an anchor where none is stated. [`questions`] has
//! what is left for the provider.

mod desk;
mod entrance;
mod finding;
mod host;
mod inlets;
mod lengths;
mod neighbours;
mod questions;
mod site;
mod step;
mod subnet;
mod way;

use std::cell::OnceCell;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use evencast_distance::{Probe, ProbeId};
use evencast_types::{Anchor, Instant, PrefixNote};
use futures_executor::LocalPool;
use futures_util::task::LocalSpawnExt;
use futures_util::{FutureExt, StreamExt, stream};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use desk::ProbeQueue;
pub use finding::{Fact, Finding, Outcome};
use neighbours::Stated;
pub use questions::questions;
pub use step::Step;

/// More would only queue for the same routers' replies.
const SITES_AT_ONCE: usize = 64;

/// What is stated of one site.
#[derive(Clone, Debug)]
pub struct Application {
    /// The members and posts in it.
    pub hosts: Vec<Ipv4Addr>,
    pub note: PrefixNote,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Review {
    pub findings: Vec<Finding>,
    /// Found where none was stated.
    pub gateway: Option<Ipv4Addr>,
    /// Found where none is left. Only the provider can say that it lasts.
    pub anchor: Option<Anchor>,
    /// Found where none was stated.
    #[serde(default)]
    pub inlets: Vec<Ipv4Addr>,
    /// How late the hop before the last router answers, where there is no anchor and that is more than is stated.
    pub slow_hop: Option<Duration>,
    /// The provider must say whether this is true.
    pub step: Option<Step>,
    /// The other sites that were seen behind the same last router.
    pub next_door: Vec<Ipv4Net>,
}

impl Review {
    /// The stated anchors that must not be listed.
    pub fn passed_over(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.findings.iter().filter(|it| it.objects()).filter_map(|it| match it.fact {
            Fact::Anchor(address) => Some(address),
            _ => None,
        })
    }
}

/// What is left of `note` once several signers have reviewed it. One signer is enough to pass over an anchor. A slow
/// hop counts only if most who time it find that, since replies that come back a long way look the same. `link` is
/// the provider's answer to a step's question.
pub fn admitted(
    note: &PrefixNote,
    reviews: &[&Review],
    link: impl Fn(Step) -> Option<Duration>,
) -> PrefixNote {
    let mut note = note.clone();
    let is_passed_over = |address| reviews.iter().any(|review| review.passed_over().any(|it| it == address));
    note.change_anchors(|anchors| anchors.retain(|anchor| !is_passed_over(anchor.address)));
    note.inlets.retain(|&inlet| inlets::is_borne_out(inlet, reviews));
    let of_hop =
        |review: &Review| review.findings.iter().find(|it| it.fact == Fact::HopBefore).map(Finding::objects);
    let slow = reviews.iter().filter(|review| of_hop(review) == Some(true));
    if slow.clone().count() > reviews.iter().filter(|review| of_hop(review) == Some(false)).count() {
        note.slow_hop = slow.filter_map(|review| review.slow_hop).min().or(note.slow_hop);
    }
    // The other anchors are routers with members, which nobody times.
    let facts = || reviews.iter().flat_map(|review| &review.findings).map(|finding| finding.fact);
    let timed =
        note.anchors.iter().map(|it| it.address).filter(|&it| facts().any(|fact| fact == Fact::Anchor(it)));
    let is_timed = |step: &Step| timed.clone().next().is_none() || timed.clone().any(|it| it == step.to);
    let hidden = step::hidden_slowness(reviews, |step| Some(step).filter(is_timed).and_then(&link));
    note.slow_hop = note.slow_hop.max(hidden);
    note
}

/// Reviews many sites at once, from one host.
pub struct Admission {
    desk: ProbeQueue,
    checks: LocalPool,
    reviews: Rc<OnceCell<Vec<Review>>>,
}

impl Admission {
    /// `others` are the sites that are in the venue already. `seed` must be secret.
    pub fn new(
        source: SocketAddrV4,
        applications: Vec<Application>,
        others: Vec<Application>,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let desk = ProbeQueue::new(source, seed, now);
        let mut admission = Self { desk: desk.clone(), checks: LocalPool::new(), reviews: Rc::default() };
        let reviews = admission.reviews.clone();
        let work = review_all(desk, applications, others).map(move |done| drop(reviews.set(done)));
        admission.checks.spawner().spawn_local(work).expect("the pool is new");
        admission.handle_timeout(now);
        admission
    }

    pub fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        self.desk.handle_icmp(arrived, packet);
        self.handle_timeout(arrived);
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.desk.handle_probe_sent(id, left);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.desk.handle_timeout(now);
        self.checks.run_until_stalled();
    }

    /// `None` once the reviews are ready.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.desk.poll_timeout().filter(|_| self.reviews.get().is_none())
    }

    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.desk.poll_probe()
    }

    /// One for each application, in their order.
    ///
    /// # Panics
    /// If [`Self::poll_timeout`] still names a time.
    pub fn finish(self) -> Vec<Review> {
        self.reviews.get().cloned().expect("the work ends before its last probe does")
    }
}

async fn review_all(
    desk: ProbeQueue,
    mut applications: Vec<Application>,
    others: Vec<Application>,
) -> Vec<Review> {
    let (desk, stated) = (&desk, Stated::in_all(applications.iter().chain(&others)));
    for Application { note, .. } in applications.iter_mut().filter(|it| it.note.gateway.is_some()) {
        note.anchors.retain(|anchor| !stated.is_router_above(anchor.address, note.last_router));
    }
    let mut in_turn: Vec<_> = applications.iter().enumerate().collect();
    desk.shuffle(&mut in_turn);
    let reviews =
        in_turn.into_iter().map(async |(nth, it)| (nth, site::review(&desk.about(it.note.prefix), it).await));
    let mut seen: Vec<_> = stream::iter(reviews).buffer_unordered(SITES_AT_ONCE).collect().await;
    seen.sort_by_key(|&(nth, _)| nth);
    let seen: Vec<_> = seen.into_iter().map(|(_, seen)| seen).collect();
    let applicants: &Vec<_> = &applications.iter().zip(&seen).collect();
    let routers = others
        .iter()
        .map(async |it| (it, site::router_of(&desk.about(it.note.prefix), it, applicants).await));
    let others: Vec<_> = stream::iter(routers).buffer_unordered(SITES_AT_ONCE).collect().await;
    neighbours::conclude(&applications, &seen, &others, &stated)
}
