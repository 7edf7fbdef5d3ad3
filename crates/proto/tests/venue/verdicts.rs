//! A publisher is not `fair`, nor a copy `on_time`, where the publisher knows better.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Cause, Estimator, FixedDelays, Output, ProbeId, Readiness, Verdict};
use evencast_proto::Record;
use evencast_proto::fairness::{Claim, Host, Reach};
use evencast_types::{Arrival, Instant, NodeId, Roster};

use crate::net::{Net, ms};

const NODES: usize = 21;

/// What node 0 makes of its peers. The last few are its neighbours, and the rest lie 40 ms away.
#[derive(Clone, Default)]
struct Account {
    neighbours: usize,
    /// For the rest.
    margin: Duration,
    queue: Duration,
    short: Range<usize>,
    short_by: Duration,
    /// These have a cause.
    explained: Range<usize>,
    /// Those that are short have lost that much to silent routers.
    is_forfeited: bool,
}

struct Accounted(FixedDelays, Account);

impl Estimator for Accounted {
    fn set_roster(&mut self, _: Instant, _: Arc<Roster>) {}
    fn handle_icmp(&mut self, _: Instant, _: &[u8]) {}
    fn handle_probe_sent(&mut self, _: ProbeId, _: Instant) {}
    fn handle_timeout(&mut self, _: Instant) {}
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    fn poll_output(&mut self) -> Option<Output> {
        None
    }
    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        let Self(delays, account) = self;
        let short_by = account.short_by * account.short.contains(&peer.index()).into();
        Some(delays.one_way(peer)?.saturating_sub(short_by))
    }
    fn margin(&self, peer: NodeId) -> Duration {
        self.1.margin * (peer.index() < NODES - self.1.neighbours).into()
    }
    fn uplink_queue(&self) -> Duration {
        self.1.queue
    }
    fn forfeited(&self, peer: NodeId) -> Duration {
        self.1.short_by * (self.1.is_forfeited && self.1.short.contains(&peer.index())).into()
    }
    fn revision(&self) -> u64 {
        0
    }
    fn readiness(&self) -> Readiness {
        Readiness::Fair
    }
    fn verdict(&self, peer: NodeId) -> Verdict {
        let cause = self.1.explained.contains(&peer.index()).then_some(Cause::LastLink);
        Verdict { cause, ..Verdict::default() }
    }
}

fn venue(account: Account) -> Net {
    let (mut net, far) = (Net::new(NODES, 1), 1..NODES - account.neighbours);
    net.places_us = (0..NODES).map(|node| 40_000 * u64::from(far.contains(&node))).collect();
    net.estimator = Box::new(move |delays| Box::new(Accounted(delays, account.clone())));
    net.started()
}

fn is_fair(account: Account) -> bool {
    let mut net = venue(account);
    let is_fair = net.core(0).health().fairness == Readiness::Fair;
    assert_eq!(net.core(0).reasons().next().is_none(), is_fair);
    is_fair
}

fn short(peers: usize, short_by: Duration) -> Account {
    Account { short: 1..peers + 1, short_by, explained: 1..NODES, ..Account::default() }
}

/// Three of these members may be lying.
#[test]
fn a_node_is_degraded_once_more_peers_are_late_than_liars_can_account_for() {
    assert_eq!([0, 3, 4, 20].map(|peers| is_fair(short(peers, ms(30)))), [true, true, false, false]);
}

#[test]
fn a_peer_that_is_late_for_its_routers_silence_cannot_pass_for_a_liar() {
    let is_fair = |by| is_fair(Account { is_forfeited: true, ..short(1, ms(by)) });
    assert_eq!([4, 30].map(is_fair), [true, false]);
}

#[test]
fn short_last_links_degrade_no_node() {
    assert_eq!([4, 6].map(|by| is_fair(short(20, ms(by)))), [true, false]);
}

#[test]
fn slow_answers_with_no_cause_degrade_no_node() {
    assert!(is_fair(Account { explained: 0..0, ..short(20, ms(30)) }));
}

fn held_back(neighbours: usize) -> Account {
    Account { neighbours, margin: ms(20), explained: NODES - neighbours..NODES, ..Account::default() }
}

#[test]
fn neighbours_that_are_held_back_count_as_late() {
    let is_fair = |(margin, queue)| {
        is_fair(Account { margin: ms(margin), queue: ms(queue), explained: 0..0, ..held_back(1) })
    };
    assert_eq!([(2, 2), (3, 3), (3, 0), (6, 0)].map(is_fair), [true, false, true, false]);
}

#[test]
fn a_peer_past_the_longest_delay_is_late_and_is_told_why() {
    for (one_way_ms, claim, cause) in [(174, Claim::Fair, None), (180, Claim::Degraded, Some(Cause::TooFar))]
    {
        let mut net = Net::new(NODES, 1);
        net.places_us = (0..NODES).map(|node| one_way_ms * 1000 * u64::from(node == 1)).collect();
        let mut net = net.started();
        net.run(ms(2000));
        assert_eq!((net.core(0).claim(), net.core(0).verdict(NodeId(1)).cause), (claim, cause));
    }
}

#[test]
fn a_doubt_is_unknown_and_what_the_host_has_seen_is_degraded() {
    let mut net = venue(Account::default());
    let unsure =
        Host { uplink_doubt: Some(evencast_proto::fairness::UplinkDoubt::Several), ..Host::default() };
    for (host, claim) in [
        (unsure, Claim::Unknown),
        (Host { sends_late: true, ..unsure }, Claim::Degraded),
        (Host { queues_for_link: true, ..Host::default() }, Claim::Degraded),
        (Host::default(), Claim::Fair),
    ] {
        net.core(0).set_host(host);
        let health = net.core(0).health();
        assert_eq!((net.core(0).claim(), health.fairness, health.refusal), (claim, claim.in_health(), None));
    }
}

#[test]
fn a_neighbour_that_is_held_back_is_told_late_and_nobody_reads_before_the_instant() {
    let mut net = venue(held_back(1));
    net.sync_time = Duration::ZERO;
    net.publish(0, 1, 100, ms(500));
    for (node, late_ms, told) in [(1, 0, Arrival::OnTime), (NODES - 1, 20, Arrival::Late)] {
        let [.., Record::Batch { batch, arrived, arrival }] = net.records(node) else { panic!("one batch") };
        let off_ns = arrived.nanos_after(batch.header().instant + ms(late_ms));
        assert!(off_ns.abs() < 150_000 && *arrival == told, "node {node}: {off_ns} ns, {arrival:?}");
    }
}

/// What node 0 says, after `reach` has for 4 s been what each node's echoes show of each peer.
fn claim_with(net: &mut Net, reach: impl Fn(usize, usize) -> Reach) -> Claim {
    for _ in 0..40 {
        let now = net.now;
        (0..NODES).for_each(|node| net.core(node).review_reach(now, |peer| reach(node, peer.index())));
        net.run(ms(100));
    }
    net.core(0).claim()
}

#[test]
fn peers_that_run_and_are_not_reached_are_late_and_those_that_are_off_are_not() {
    let mut net = venue(Account::default());
    for (peers, reach, for_all, claim) in [
        (5, Reach::Silent, false, Claim::Degraded),
        (5, Reach::Silent, true, Claim::Fair),
        (5, Reach::Narrow, true, Claim::Degraded),
        (4, Reach::Silent, false, Claim::Degraded),
        (3, Reach::Silent, false, Claim::Fair),
    ] {
        let reach =
            |node, peer| if (node == 0 || for_all) && peer >= NODES - peers { reach } else { Reach::Whole };
        assert_eq!(claim_with(&mut net, reach), claim);
    }
}

#[test]
#[should_panic(expected = "limit 95.3")]
fn a_node_is_not_fair_from_the_moment_that_running_peers_stop_getting_its_datagrams() {
    let mut net = venue(Account::default());
    let now = net.now;
    net.core(0).review_reach(now, |peer| if peer.index() > NODES / 2 { Reach::Silent } else { Reach::Whole });
    assert_ne!(net.core(0).claim(), Claim::Fair, "limit 95.3");
}

#[test]
#[should_panic(expected = "limit 5.5")]
fn a_node_is_not_fair_while_one_honest_peer_is_late() {
    assert!(!is_fair(short(1, ms(30))), "limit 5.5");
}
