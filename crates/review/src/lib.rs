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
mod sweep;
mod way;

use std::cell::{Cell, OnceCell};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use evencast_distance::{Probe, ProbeId};
use evencast_types::{Anchor, Instant, PrefixNote};
use futures_executor::LocalPool;
use futures_util::future::join;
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
/// A brief review waits only for the site's own routers.
const BRIEF_AT_ONCE: usize = 768;
/// A full review of more sites than this takes over five minutes.
pub const MOST_IN_FULL: usize = 64;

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
    progress: Rc<Progress>,
}

/// How many of an admission's steps are done. Each site has one or two.
#[derive(Default)]
pub struct Progress {
    done: Cell<usize>,
    pub steps: usize,
}

impl Progress {
    pub fn done(&self) -> usize {
        self.done.get()
    }

    fn advance(&self) {
        self.done.set(self.done() + 1);
    }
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
        Self::with_brief(source, applications, |_| false, others, seed, now)
    }

    /// The same, with a brief review for the sites that `is_brief` picks, which must be those whose providers have signed
    /// their facts. A brief review asks little of the routers that many sites share, so thousands take minutes. It does
    /// not press on through a flood, nor look for a wider subnet in which the applicant plays the routers.
    pub fn with_brief(
        source: SocketAddrV4,
        applications: Vec<Application>,
        is_brief: impl Fn(&Application) -> bool,
        others: Vec<Application>,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let (desk, brief) =
            (ProbeQueue::new(source, seed, now), Vec::from_iter(applications.iter().map(is_brief)));
        let steps = applications.len() + brief.iter().filter(|&&it| it).count() + others.len();
        let progress = Rc::new(Progress { steps, ..Progress::default() });
        let (checks, reviews) = (LocalPool::new(), Rc::<OnceCell<_>>::default());
        let mut admission =
            Self { desk: desk.clone(), checks, reviews: reviews.clone(), progress: progress.clone() };
        let work =
            review_all(desk, applications, brief, others, progress).map(move |done| drop(reviews.set(done)));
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

    pub fn progress(&self) -> &Progress {
        &self.progress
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
    is_brief: Vec<bool>,
    others: Vec<Application>,
    progress: Rc<Progress>,
) -> Vec<Review> {
    let (desk, stated) = (&desk, Stated::in_all(applications.iter().chain(&others)));
    for Application { note, .. } in applications.iter_mut().filter(|it| it.note.gateway.is_some()) {
        note.anchors.retain(|anchor| !stated.is_router_above(anchor.address, note.last_router));
    }
    let mut in_turn = Vec::from_iter(0..applications.len());
    desk.shuffle(&mut in_turn);
    let (brief, full): (Vec<_>, Vec<_>) = in_turn.into_iter().partition(|&nth| is_brief[nth]);
    if !brief.is_empty() {
        desk.space_all();
    }
    let review = async |&nth: &usize| {
        let it = &applications[nth];
        let desk = if is_brief[nth] { desk.briefly_about(&it.note) } else { desk.about(it.note.prefix) };
        let seen = site::review(&desk, it).await;
        progress.advance();
        (nth, seen)
    };
    let review_briefly = async {
        let mut reviews = stream::iter(brief.iter().map(review)).buffer_unordered(BRIEF_AT_ONCE);
        // A sweep takes the upper routers' replies, which the last few sites seldom still need.
        let mut most: Vec<_> = reviews.by_ref().take(brief.len() * 7 / 8).collect().await;
        let (rest, mut sightings): (Vec<_>, _) =
            join(reviews.collect(), sweep::sight(desk, &applications, &most, &progress)).await;
        sightings.extend(sweep::sight(desk, &applications, &rest, &progress).await);
        most.extend(rest);
        (most, sightings)
    };
    let in_full = stream::iter(full.iter().map(review)).buffer_unordered(SITES_AT_ONCE).collect::<Vec<_>>();
    let (mut seen, (briefly, sightings)) = join(in_full, review_briefly).await;
    seen.extend(briefly);
    seen.sort_by_key(|&(nth, _)| nth);
    let mut seen: Vec<_> = seen.into_iter().map(|(_, seen)| seen).collect();
    sweep::examine(desk, &applications, sightings, &mut seen).await;
    let applicants: &Vec<_> = &applications.iter().zip(&seen).collect();
    let routers = others.iter().map(async |it| {
        let desk = if brief.is_empty() { desk.about(it.note.prefix) } else { desk.briefly_about(&it.note) };
        let router = site::router_of(&desk, it, applicants).await;
        progress.advance();
        (it, router)
    });
    let at_once = if brief.is_empty() { SITES_AT_ONCE } else { BRIEF_AT_ONCE };
    let others: Vec<_> = stream::iter(routers).buffer_unordered(at_once).collect().await;
    neighbours::conclude(&applications, &seen, &others, &stated)
}
