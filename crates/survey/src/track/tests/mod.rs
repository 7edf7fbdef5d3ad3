//! One sender's tracker on ways that are written out by hand, in virtual time.

mod aliases;
mod border;
mod forgery;
mod growth;
mod silence;
mod slowness;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::packet::{NET_UNREACHABLE, PORT_UNREACHABLE, ReplyKind};
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, Member, NodeId, PrefixNote, PublicKey, Roster, Rules};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Errand, Progress, Tracker};
use crate::finding::Finding;
use crate::{Blind, Door, Hints, Proof, Shortfall};

const PEER: NodeId = NodeId(1);
const MEMBER: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 2);
const GATEWAY: Blind = Blind { address: Ipv4Addr::new(198, 51, 100, 1), door: Door::Echo };
const BROADCAST: Blind = Blind { address: Ipv4Addr::new(198, 51, 100, 255), door: Door::Swallowed };
/// Each router is a number, with its one-way delay from the sender in milliseconds.
type Hop = (u8, i32);
const TRANSIT: [Hop; 9] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (8, 60), (9, 60)];
const PEERING: [Hop; 6] = [(1, 0), (2, 0), (3, 0), (4, 1), (20, 5), (9, 5)];
const BEACON: u8 = 8;
const LAST: u8 = 9;

fn address(router: u8) -> Ipv4Addr {
    Ipv4Addr::new(203, 0, 113, router)
}

struct Bench {
    tracker: Tracker,
    roster: Arc<Roster>,
    finding: Finding,
    seed: u64,
    now: Instant,
    answers: BTreeMap<(Instant, usize), (Errand, Query, Option<Heard>)>,
    sent: usize,
    /// To the member's subnet. A router that is not on it is reached by `TRANSIT`.
    way: Vec<Hop>,
    /// Routers that make no errors.
    mute: Vec<u8>,
    /// Routers that ignore ping.
    deaf: Vec<u8>,
    /// Addresses that share Linux's limit of six errors and then one a second, and when all six are back.
    one_router: (Vec<u8>, Instant),
    /// Nothing passes this router, which says so if `refuses`.
    cut_after: Option<u8>,
    refuses: bool,
    /// How many routers the member's answers seem to have passed, if it gives any. They come late.
    member_hops: Option<u8>,
    member_rtt: Micros,
    /// A queue in the sender's uplink adds this much in three seconds of every six.
    pulse: Micros,
    /// Until then, that uplink adds 20 ms or nothing to each packet, as is drawn every 150 ms.
    bursts_until: Instant,
    /// The sender's uplink has grown by this much, and adds up to this much more to each reply.
    growth: (Micros, Micros),
    /// Datagrams for routers' own addresses are dropped after this router.
    filter_after: Option<u8>,
    /// What the member's host answers to a datagram that has this TTL as it leaves.
    forge: fn(Ttl) -> Option<Heard>,
    /// The IP id of a router's reply, from the number of probes that have left.
    serial: fn(usize) -> Option<u16>,
    /// Every router is reached by `TRANSIT`, as on another ECMP branch.
    detours: bool,
    /// Routers that answer 20 ms late, by nature or under a member's load.
    slow: Vec<u8>,
    /// The ways to these addresses, in place of the others.
    routes: Vec<(Ipv4Addr, Vec<Hop>)>,
}

impl Bench {
    /// The panel has come by `TRANSIT`.
    fn new(blind: Option<Blind>, is_pinned: bool, seed: u64) -> Self {
        let member = |(id, address): (u16, Ipv4Addr)| Member {
            id: NodeId(id),
            name: id.to_string(),
            keys: vec![PublicKey([id as u8; 32])],
            address: SocketAddrV4::new(address, 7400),
            gateway: None,
        };
        let members = [(0, Ipv4Addr::new(192, 0, 2, 2)), (1, MEMBER)].map(member).into();
        let prefix = "198.51.100.0/24".parse().unwrap();
        let pin = PrefixNote { pinned: true, last_link: Some(Duration::ZERO), ..PrefixNote::on(prefix) };
        let notes = Vec::from_iter(is_pinned.then_some(pin));
        let roster = Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, notes).unwrap());
        let finding = Finding {
            beacons: [address(BEACON)].into_iter().collect(),
            hints: Hints {
                router: blind.map(|_| address(LAST)),
                parent: Some(address(BEACON)),
                ..Hints::default()
            },
            ..Finding::bare(blind.map_or(Proof::Upstream(Shortfall::Silent), Proof::Blind))
        };
        let now = Instant::from_nanos(1 << 40);
        Self {
            tracker: Self::tracker(&roster, &finding, seed, now),
            roster,
            finding,
            seed,
            now,
            answers: BTreeMap::new(),
            sent: 0,
            way: TRANSIT.into(),
            mute: Vec::new(),
            deaf: Vec::new(),
            one_router: (Vec::new(), now),
            cut_after: None,
            refuses: false,
            member_hops: None,
            member_rtt: Micros(200_000),
            pulse: Micros::ZERO,
            bursts_until: Instant::ZERO,
            growth: Default::default(),
            filter_after: None,
            forge: |_| None,
            serial: |_| None,
            detours: false,
            slow: Vec::new(),
            routes: Vec::new(),
        }
    }

    fn idle_tracker(roster: &Arc<Roster>, seed: u64, now: Instant) -> Tracker {
        let mut tracker = Tracker::new(Some(NodeId(0)), roster.clone(), ChaCha8Rng::seed_from_u64(seed), now);
        tracker.turns.set_gap(now, Duration::from_secs(1), Duration::ZERO);
        tracker.turns.urgency = Duration::from_millis(700);
        tracker
    }

    fn tracker(roster: &Arc<Roster>, finding: &Finding, seed: u64, now: Instant) -> Tracker {
        let mut tracker = Self::idle_tracker(roster, seed, now);
        tracker.set_finding(now, PEER, Some(finding.clone()), true);
        tracker
    }

    fn move_sender_beside_member(&mut self) {
        let mut members: Vec<_> = self.roster.members().cloned().collect();
        members[0].address.set_ip(Ipv4Addr::new(198, 51, 100, 3));
        self.roster =
            Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, Vec::new()).unwrap());
        self.tracker = Self::tracker(&self.roster, &self.finding, self.seed, self.now);
    }

    fn restart(&mut self) {
        let saved = self.tracker.save();
        self.tracker = Self::tracker(&self.roster, &self.finding, self.seed, self.now);
        self.tracker.restore(self.now, saved);
        self.answers.clear();
    }

    /// What they add to a probe that leaves now for a router so many milliseconds away.
    fn bursts(&self, ms: i32) -> Micros {
        let met = |at: Instant| {
            let mut dice = ChaCha8Rng::seed_from_u64(self.seed << 32 | (at.as_nanos() / 150_000_000));
            Micros(20_000) * i32::from(at < self.bursts_until && dice.random())
        };
        met(self.now) + met(self.now + met(self.now).whole() + Micros(ms * 2000).whole())
    }

    fn answer(&self, query: Query) -> Option<Heard> {
        let to = *query.to.ip();
        let is_on_way =
            to.octets()[0] == 198 || (!self.detours && self.way.iter().any(|it| address(it.0) == to));
        let is_full = (self.now.as_nanos() / 3_000_000_000).is_multiple_of(2);
        let jitter = Micros(self.growth.1.0 * [0, 0, 1, 4, 4][(self.sent * self.sent / 7) % 5] / 4);
        let way = if is_on_way { &self.way[..] } else { &TRANSIT };
        let way = self.routes.iter().find(|it| it.0 == to).map_or(way, |it| &it.1);
        for (&(router, ms), depth) in way.iter().zip(1..) {
            let is_own = to == address(router) || (router == LAST && to == GATEWAY.address);
            let kind = match query.echo {
                true if is_own => ReplyKind::Echo,
                false if is_own => ReplyKind::Unreachable(PORT_UNREACHABLE),
                _ if router == LAST && to == BROADCAST.address => return None,
                _ if query.ttl == Ttl(depth) => ReplyKind::Expired,
                _ if self.filter_after == Some(router) && !query.echo && to.octets()[0] == 203 => {
                    return None;
                }
                _ if self.cut_after != Some(router) => continue,
                _ if self.refuses => ReplyKind::Unreachable(NET_UNREACHABLE),
                _ => return None,
            };
            let is_echo = kind == ReplyKind::Echo;
            let heard = Heard {
                from: if is_own { to } else { address(router) },
                kind,
                rtt: Micros(ms * 2000 + 50 + 20_000 * i32::from(self.slow.contains(&router)))
                    + self.pulse * i32::from(depth > 1 && is_full)
                    + (self.growth.0 + jitter + self.bursts(ms)) * i32::from(depth > 1),
                hops_back: depth - 1,
                serial: (self.serial)(self.sent),
                depth: (!is_echo).then_some(Ttl(depth)),
            };
            return (!if is_echo { &self.deaf } else { &self.mute }.contains(&router)).then_some(heard);
        }
        if to == MEMBER && !query.echo {
            return (self.forge)(query.ttl);
        }
        let hops_back = self.member_hops.filter(|_| to == MEMBER && query.echo)?;
        Some(Heard {
            from: to,
            kind: ReplyKind::Echo,
            rtt: self.member_rtt,
            hops_back,
            serial: None,
            depth: None,
        })
    }

    fn passes_limit(&mut self, reply: &Heard) -> bool {
        let (aliases, rested_at) = &mut self.one_router;
        if reply.kind == ReplyKind::Echo || !aliases.iter().any(|&it| address(it) == reply.from) {
            return true;
        }
        let has_one = *rested_at <= self.now + Duration::from_secs(5);
        *rested_at = self.now.max(*rested_at) + Duration::from_secs(has_one.into());
        has_one
    }

    /// Looks at the tracker after every step.
    fn watch(&mut self, seconds: u64, mut look: impl FnMut(&Self)) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            while self.tracker.take_turn(self.now) {}
            while let Some((query, errand)) = self.tracker.probes.pop_front() {
                let heard = self.answer(query).filter(|it| self.passes_limit(it));
                let wait = heard.map_or(Duration::from_secs(1), |it| it.rtt.whole());
                self.sent += 1;
                self.answers.insert((self.now + wait, self.sent), (errand, query, heard));
            }
            let wake = self.tracker.poll_timeout().clamp(self.now, end);
            match self.answers.first_entry().filter(|next| next.key().0 <= wake) {
                Some(next) => {
                    let ((at, _), (errand, query, heard)) = next.remove_entry();
                    self.now = at;
                    self.tracker.handle_answer(at, errand, query, heard);
                }
                None => self.now = wake,
            }
            look(self);
        }
    }

    fn run(&mut self, seconds: u64) {
        self.watch(seconds, |_| ());
    }

    fn credit_ms(&self) -> Option<u128> {
        self.tracker.standings.one_way(PEER).map(|it| it.as_millis())
    }

    fn is(&self, progress: Progress) -> bool {
        self.tracker.standings.count(progress) == 1
    }

    /// A node that is starting takes orders once this has been true.
    fn may_start(&self) -> bool {
        self.is(Progress::Done) || self.is(Progress::Parted)
    }

    /// The peer has this credit after `seconds`, and keeps it for a minute.
    #[track_caller]
    fn assert_settles(&mut self, seconds: u64, ms: u128) {
        self.run(seconds);
        let mut credits = Vec::new();
        self.watch(60, |bench| credits.push(bench.credit_ms()));
        credits.dedup();
        assert_eq!(credits, [Some(ms)], "seed {}, {:?}", self.seed, self.finding.proof);
    }

    /// The same from the moment at which a node could start.
    #[track_caller]
    fn assert_starts_with(&mut self, ms: u128) {
        self.assert_starts_as(Progress::Done, ms);
    }

    #[track_caller]
    fn assert_starts_as(&mut self, progress: Progress, ms: u128) {
        let mut seen = Vec::new();
        self.watch(60, |bench| {
            seen.extend(bench.may_start().then(|| (bench.is(progress), bench.credit_ms())))
        });
        seen.dedup();
        assert_eq!(seen, [(true, Some(ms))], "seed {}, {:?}", self.seed, self.finding.proof);
    }
}

/// With and without a pin, on several throws of the sender's dice.
fn benches(blind: Option<Blind>) -> impl Iterator<Item = Bench> {
    (0..16).map(move |seed| Bench::new(blind, seed % 2 == 0, seed))
}
