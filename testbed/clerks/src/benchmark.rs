//! `evencast sim tape`: how soon orders are final, and what that costs.

use std::fmt;
use std::time::Duration;

use evencast_netmodel::{Map, Network};
use evencast_sys::host::clock::thread_cpu_time;
use evencast_tape::{Brief, Ledger};
use evencast_types::{NodeId, TapeRules, WireSwitch};
use evencast_world::{Flow, ProfileName};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::suite::Switched;
use crate::{Conduct, News, Plan, Races, Venue};

const FALSE_SHARE: f64 = 0.15;
/// Finality is taken at so many members.
const SAMPLED: usize = 100;
const WARM_UP_MS: u64 = 4000;
/// By then nearly every chain has had its opening. Charges and the figures of a leader begin there.
const SETTLED_MS: u64 = 2000;
const OUTAGE_MS: u64 = 5000;
const CUT_MS: u64 = 10_000;
/// A member takes orders for so long after it has been cut off.
const UNAWARE_MS: u64 = 3000;
/// About what a real clerk takes on a crowded host, unless its own time is charged.
const CHECK_US: u64 = 80;
const PROMPT: Duration = Duration::from_secs(1);
const BURST_MS: u64 = 2000;
/// A desk has room for so many batches of the largest size.
const DESK_BATCHES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    Calm,
    /// 15% of the clerks never start
    Silent,
    /// 15% of the clerks censor, vouch for backdaters, and in turn equivocate, withhold proposals or dawdle
    Hostile,
    /// 15% of the members keep their batches from two fifths of the clerks for a second
    Withheld,
    /// 15% of the members fork their chains at once, and are barred
    Forks,
    /// One member offers rival openings with long chains, twice a second
    Tangles,
    /// 15% of the members each offer their whole share of a desk to two fifths of the clerks
    Shares,
    /// The leader is killed a third of the way in, and started again at two thirds
    LeaderDies,
    /// A third of the clerks lose power for 5 s, which leaves no quorum
    QuorumReturns,
    /// Every clerk loses power for 5 s
    PowerCut,
    /// A quarter of the clerks and a tenth of the members are cut off for 10 s, and their nodes catch up slowly
    CutOff,
    /// Five times the rate for 2 s, a third of the way in
    Burst,
    /// A cheat beside every clerk skips its hold, and races an honest member once for each of `--seconds`
    SkipHold,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, value_enum, default_value_t = Scenario::Calm)]
    pub scenario: Scenario,
    /// They are spread over the world
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(1..=128))]
    pub clerks: u16,
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u16).range(200..=10_000))]
    pub nodes: u16,
    /// Orders a second, in all
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(0..=200_000))]
    pub rate: u32,
    #[arg(long, value_enum, default_value_t)]
    pub flow: Flow,
    /// Each clerk leads for 5 s, so 31 clerks take 160 s to have a turn each
    #[arg(long, default_value_t = 160, value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    #[arg(long, value_enum, default_value_t)]
    pub profile: ProfileName,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The venue's `auction_ms`
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=i64::from(TapeRules::LONGEST_AUCTION_MS)))]
    pub auction_ms: u32,
    /// Sign with Ed25519, which takes longer, and report the processor time
    #[arg(long)]
    pub real_signatures: bool,
    /// Hold each clerk up for this many times its real processor time. 2 is half a core. Runs then do not repeat
    #[arg(long, value_name = "TIMES", default_value_t = 0.0, requires = "real_signatures", value_parser = times)]
    pub charge: f64,
    /// So many clerks take three times as long over their work, and are stopped for 30% of the time, for up to 5 s at
    /// once. Many copies come late to them, and from the same share of the members. Above 4,000 orders a second, give
    /// `--charge` too, since the stand-in for a clerk's work then takes more than a core
    #[arg(long, value_name = "CLERKS", default_value_t = 0)]
    pub slow: u16,
    /// What each clerk's link has left for its notes, each way [default: no limit]
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mbit_s: Option<u32>,
    /// The wire that the clerks speak
    #[arg(long, default_value_t = WireSwitch::NEWEST.wire(), value_parser = clap::value_parser!(u8).range(4..=i64::from(WireSwitch::NEWEST.wire())))]
    pub wire: u8,
}

fn times(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=10_000.0).contains(it)).ok_or("give a number from 0 to 10000")
}

/// What one clerk does in a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub bytes_sent: f64,
    pub notes_sent: f64,
    pub bytes_received: f64,
    pub notes_received: f64,
    pub cores: f64,
}

pub struct Figures {
    /// From an order's instant until it is final at a member, in ms: p50, p99 and the maximum.
    pub finality: [u64; 3],
    pub orders: u64,
    pub late: u64,
    pub missing_batches: usize,
    pub races: (usize, usize),
    /// Of answers to an order, and to news from outside the venue.
    pub skipped_holds: Option<[Races; 2]>,
    /// From the return of the quorum, or the end of the burst, until every order that had landed by then was final.
    pub recovery_ms: Option<u64>,
    /// From then until the tape was under [`PROMPT`] behind for the rest of the run.
    pub prompt_ms: Option<u64>,
    pub epochs: u64,
    /// Each second, at the mean honest clerk: bytes and notes sent, syncs, and bytes written.
    pub clerk: [f64; 4],
    /// The most of each at any clerk in any second.
    pub leader: Load,
    /// How far the tape was behind when the orders ended.
    pub lag: Duration,
    pub worst_lag: Duration,
    /// How fast the tape advanced, as a share of real time.
    pub pace: f64,
    pub largest_log: usize,
    pub member_bytes_per_s: f64,
    /// A clerk's and a member's.
    pub cores: Option<(f64, f64)>,
}

/// The first `clerks` are far apart: each is the farthest of eight candidates from those before it.
fn seat(network: &Network, options: &Options, rng: &mut impl Rng) -> Vec<evencast_netmodel::HostId> {
    let mut seats: Vec<_> = network.host_ids().take(options.nodes.into()).collect();
    seats.shuffle(rng);
    for at in 1..usize::from(options.clerks) {
        let gap = |&it: &usize| seats[..at].iter().map(|&other| network.one_way_ns(other, seats[it])).min();
        let farthest = (0..8).map(|_| rng.random_range(at..seats.len())).max_by_key(gap);
        seats.swap(at, farthest.expect("there are eight"));
    }
    seats
}

fn found(options: &Options, rng: &mut ChaCha8Rng) -> Venue {
    let (members, clerks, profile) = (options.nodes.into(), options.clerks.into(), options.profile.profile());
    let network = Network::generate(Map::built_in(), profile, members, options.seed);
    let seats = seat(&network, options, rng);
    let to_clerks =
        |&from| seats[..clerks].iter().map(|&to| network.one_way_ns(from, to) as f64 / 1e6).collect();
    let delays: Vec<Vec<f64>> = seats.iter().map(to_clerks).collect();
    let terms =
        TapeRules { auction: Duration::from_millis(options.auction_ms.into()), ..TapeRules::default() };
    let longest = delays.iter().flatten().copied().fold(0.0, f64::max);
    Venue::new(Plan {
        seed: options.seed,
        members,
        hosts: clerks,
        clerks,
        hold_ms: (longest.ceil() as u64 + 1) + terms.receipt_lead.as_millis() as u64,
        delay_ms: Box::new(move |from, to| delays[from.index()][to.index()]),
        loss: profile.weather.loss,
        sync_ms: 1,
        real_signatures: options.real_signatures,
        terms,
    })
}

pub fn run(options: &Options) -> Figures {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut venue = found(options, &mut rng);
    if venue.signers.wire.wire() != options.wire {
        venue.signers.wire = WireSwitch::new(options.wire, 0).expect("the options allow no earlier wire");
        venue.sign_roster_for([]);
    }
    let (clerks, ms) = (usize::from(options.clerks), options.seconds * 1000);
    let mut members: Vec<_> = (0..options.nodes).map(NodeId).collect();
    members.shuffle(&mut rng);
    let shares = evencast_world::shares(options.flow, &members);
    let backdaters = members.split_off(members.len() - 50);
    let offering = match options.scenario {
        Scenario::Tangles => 1,
        Scenario::Shares => (f64::from(options.nodes) * FALSE_SHARE) as usize,
        _ => 0,
    };
    let offerers = members.split_off(members.len() - offering);
    venue.set_publishers(members.iter().map(|&id| (id, shares[id.index()])));

    let mut shuffled: Vec<_> = (0..clerks).collect();
    shuffled.shuffle(&mut rng);
    let faulty = &shuffled[..((clerks as f64 * FALSE_SHARE).ceil() as usize).min((clerks - 1) / 3)];
    if options.scenario == Scenario::Silent {
        venue.begin_without_some();
    }
    if options.scenario == Scenario::Withheld {
        venue.withholders = members
            .choose_multiple(&mut rng, (members.len() as f64 * FALSE_SHARE) as usize)
            .copied()
            .collect();
    }
    if options.scenario == Scenario::Hostile {
        venue.backdaters.clone_from(&backdaters);
        let conducts = [Conduct::Twin(0), Conduct::Mute, Conduct::Slow(300)];
        for (&at, conduct) in faulty.iter().zip(conducts.into_iter().cycle()) {
            venue.hosts[at].conduct = conduct;
            if conduct == Conduct::Twin(0) {
                venue.add_twin(at);
            }
        }
    }
    for at in (0..venue.hosts.len()).filter(|at| options.scenario != Scenario::Silent || !faulty.contains(at))
    {
        venue.start(at);
    }
    venue.run(WARM_UP_MS);
    let least_lag = |venue: &Venue| (0..clerks).map(|at| venue.lag(at)).min().unwrap_or_default();
    let (mut first_lag, mut last_loads, mut busiest) = (Duration::ZERO, Vec::new(), [0.0; 5]);
    let settled = SETTLED_MS.min(ms - 1000);
    let (before, epoch) = (usage(&venue), venue.hosts[shuffled[clerks - 1]].ledger.tip().epoch);
    let (mut largest_log, mut returned, mut recovery_ms, mut down) = (0, None, None, Vec::new());
    let (mut worst_lag, mut prompt_since) = (Duration::ZERO, None);
    for elapsed in (0..ms).step_by(10) {
        if elapsed == settled {
            (venue.charge, venue.link_mbit_s) = (options.charge, options.link_mbit_s);
            if options.slow > 0 && options.charge == 0.0 {
                venue.check_us = CHECK_US;
            }
            for &at in shuffled[..clerks - 1].choose_multiple(&mut rng, options.slow.into()) {
                (venue.hosts[at].slowness, venue.hosts[at].stalled_share) = (3, 0.3);
                venue.stragglers.insert(venue.hosts[at].id);
            }
            let others = members.iter().rev().filter(|it| it.index() >= clerks);
            venue.stragglers.extend(others.take(members.len() * usize::from(options.slow) / clerks));
            (first_lag, last_loads) = (least_lag(&venue), loads(&venue));
        }
        if elapsed == settled && options.scenario == Scenario::Forks {
            let count = (members.len() as f64 * FALSE_SHARE) as usize;
            venue.fork(&Vec::from_iter(members.choose_multiple(&mut rng, count).copied()));
        }
        for &id in &offerers {
            if options.scenario == Scenario::Tangles && elapsed >= settled && elapsed % 500 == 0 {
                venue.offer_tangle(id);
            } else if elapsed == settled {
                venue.offer_to_few(id, (DESK_BATCHES / usize::from(options.nodes)).min(32));
            }
        }
        if elapsed == ms / 30 * 10 {
            down = match options.scenario {
                Scenario::LeaderDies => {
                    venue.status(0).and_then(|it| it.leader).iter().map(|it| it.index()).collect()
                }
                Scenario::QuorumReturns => shuffled[..clerks.div_ceil(3)].to_vec(),
                Scenario::PowerCut => shuffled.clone(),
                _ => Vec::new(),
            };
            down.iter().for_each(|&at| venue.cut_power(at));
        }
        let back =
            if options.scenario == Scenario::LeaderDies { ms / 30 * 20 } else { ms / 30 * 10 + OUTAGE_MS };
        if elapsed == back && !down.is_empty() {
            down.iter().for_each(|&at| venue.start(at));
            returned = Some(venue.now).filter(|_| options.scenario != Scenario::LeaderDies);
        }
        if options.scenario == Scenario::CutOff {
            let (cut_clerks, (cut, rest)) = (&shuffled[..clerks / 4], members.split_at(members.len() / 10));
            match elapsed.checked_sub(SETTLED_MS) {
                Some(0) => {
                    cut_clerks.iter().for_each(|&at| venue.hosts[at].side = 1);
                    venue.cut_off = cut.to_vec();
                }
                Some(UNAWARE_MS) => venue.set_publishers(rest.iter().map(|&id| (id, shares[id.index()]))),
                Some(CUT_MS) => {
                    // Those that were cut off gain a second in each. They have little time left to serve the rest.
                    let batches = |ids: &[NodeId]| {
                        ids.iter().map(|id| venue.publishers[id.index()].chain.len() as f64).sum::<f64>()
                    };
                    let theirs = batches(cut) * 1e3 / (SETTLED_MS + UNAWARE_MS) as f64;
                    let all = theirs + batches(rest) * 1e3 / elapsed as f64;
                    for host in &mut venue.hosts {
                        let rate =
                            if host.side == 1 { 2.0 * all } else { theirs * rng.random_range(1.5..3.0) };
                        (host.side, host.repairs_per_s) = (0, Some(rate as usize + 10));
                    }
                    venue.cut_off.clear();
                    venue.set_publishers(members.iter().map(|&id| (id, shares[id.index()])));
                    returned = Some(venue.now);
                }
                _ => {}
            }
        }
        worst_lag = worst_lag.max(least_lag(&venue));
        prompt_since = prompt_since.or(Some(venue.now)).filter(|_| least_lag(&venue) < PROMPT);
        let burst = ms / 30 * 10..ms / 30 * 10 + BURST_MS;
        if options.scenario == Scenario::Burst && elapsed == burst.end {
            returned = Some(venue.now);
        }
        if elapsed % 100 == 0 && recovery_ms.is_none() {
            recovery_ms = returned.filter(|&it| venue.untaped(it) == 0).map(|it| venue.now - it);
        }
        // As in the other runs, bursts of five times the rate last 10 ms, and take a twentieth of the time.
        let pace = match options.flow {
            _ if options.scenario == Scenario::Burst && burst.contains(&elapsed) => 5.0,
            Flow::Even => 1.0,
            Flow::Uneven | Flow::Capped => {
                if rng.random_bool(0.05) {
                    5.0
                } else {
                    0.75 / 0.95
                }
            }
        };
        venue.orders_per_s = f64::from(options.rate) * pace;
        venue.run(10);
        largest_log = venue.hosts.iter().map(|it| it.disk.size()).fold(largest_log, usize::max);
        if elapsed > settled && (elapsed + 10) % 1000 == 0 {
            for (last, now) in std::mem::replace(&mut last_loads, loads(&venue)).iter().zip(&last_loads) {
                busiest = std::array::from_fn(|at| f64::max(busiest[at], now[at] - last[at]));
            }
        }
    }
    let lag = least_lag(&venue);
    let pace = 1.0 - lag.saturating_sub(first_lag).as_secs_f64() * 1e3 / (ms - settled) as f64;
    let [bytes_sent, notes_sent, bytes_received, notes_received, cores] = busiest;
    let after = usage(&venue);
    let [bytes, notes, syncs, written, cpu] =
        std::array::from_fn(|at| (after[at] - before[at]) / options.seconds as f64);
    venue.orders_per_s = 0.0;
    venue.run(4000);

    let honest = || venue.record.batches.values().filter(|it| !backdaters.contains(&it.publisher));
    let (member_bytes, member_cpu) = if venue.record.forged.is_empty() {
        follow(&venue, shuffled[clerks - 1])
    } else {
        Default::default()
    };
    let figures = Figures {
        skipped_holds: None,
        finality: finality(&venue, &members[..SAMPLED], &backdaters, clerks, &mut rng),
        orders: honest().map(|it| u64::from(it.orders)).sum(),
        late: honest().filter(|it| it.is_late).map(|it| u64::from(it.orders)).sum(),
        missing_batches: venue.untaped(venue.now),
        races: (venue.record.races_lost(), venue.record.races.len()),
        recovery_ms,
        prompt_ms: prompt_since.zip(returned).map(|(since, returned)| since.saturating_sub(returned)),
        epochs: venue.hosts[shuffled[clerks - 1]].ledger.tip().epoch - epoch,
        clerk: [bytes, notes, syncs, written],
        leader: Load { bytes_sent, notes_sent, bytes_received, notes_received, cores },
        lag,
        worst_lag,
        pace,
        largest_log,
        member_bytes_per_s: member_bytes as f64 / options.seconds as f64,
        cores: options.real_signatures.then(|| (cpu, member_cpu.as_secs_f64() / options.seconds as f64)),
    };
    let skipped_holds = (options.scenario == Scenario::SkipHold).then(|| {
        venue.orders_per_s = options.rate.into();
        let racers = std::array::from_fn(|at| backdaters[at]);
        [News::Order, News::Outside].map(|news| venue.race(news, racers, options.seconds as u32))
    });
    Figures { skipped_holds, ..figures }
}

fn loads(venue: &Venue) -> Vec<[f64; 5]> {
    let each = venue.hosts.iter().map(|it| {
        let [sent, notes_sent, received, notes_received] =
            [it.bytes_sent, it.notes_sent, it.bytes_received, it.notes_received].map(|it| it as f64);
        [sent, notes_sent, received, notes_received, it.cpu.as_secs_f64()]
    });
    each.collect()
}

/// So far, at the mean honest clerk that has run.
fn usage(venue: &Venue) -> [f64; 5] {
    let hosts: Vec<_> = venue
        .hosts
        .iter()
        .filter(|it| it.conduct == Conduct::Honest && it.notes_sent > 0 || venue.hosts.len() == 1)
        .collect();
    let each = hosts.iter().map(|it| {
        let [bytes, notes, syncs, written] =
            [it.bytes_sent, it.notes_sent, it.disk.syncs(), it.disk.written()];
        [bytes as f64, notes as f64, syncs as f64, written as f64, it.cpu.as_secs_f64()]
    });
    each.fold([0.0; 5], |sum, it| std::array::from_fn(|at| sum[at] + it[at] / hosts.len() as f64))
}

/// A member hears its two nearest clerks and one by lot. If none of those gives it a block, it asks an honest one.
fn finality(
    venue: &Venue,
    members: &[NodeId],
    backdaters: &[NodeId],
    clerks: usize,
    rng: &mut impl Rng,
) -> [u64; 3] {
    const ASKS_AFTER_MS: u64 = 100;
    let mut landed = vec![FxHashMap::<u64, u64>::default(); venue.record.blocks.len()];
    for taped in venue.record.batches.values().filter(|it| !backdaters.contains(&it.publisher)) {
        *landed[taped.block as usize].entry(taped.lands).or_default() += u64::from(taped.orders);
    }
    let mut counts = std::collections::BTreeMap::<u64, u64>::new();
    for &member in members {
        let mut all: Vec<_> = (0..clerks as u16).map(NodeId).collect();
        all.sort_by(|&a, &b| venue.delay_ms(member, a).total_cmp(&venue.delay_ms(member, b)));
        let feeds: Vec<_> = all.iter().take(2).chain(all.choose(rng)).collect();
        for (finals, landed) in venue.record.finals.iter().zip(&landed) {
            let had = finals.iter().map(|(clerk, at)| {
                let delay = venue.delay_ms(member, *clerk).ceil() as u64;
                at + if feeds.contains(&clerk) { delay } else { ASKS_AFTER_MS + 2 * delay }
            });
            let had = had.min().expect("some clerk had it");
            landed
                .iter()
                .for_each(|(lands, orders)| *counts.entry(had.saturating_sub(*lands)).or_default() += orders);
        }
    }
    let total: u64 = counts.values().sum();
    [50, 99, 100].map(|percent| {
        let mut below = counts.iter().scan(0, |sum, (&ms, count)| {
            *sum += count;
            Some((ms, *sum))
        });
        below.find(|it| it.1 * 100 >= total * percent).map_or(0, |it| it.0)
    })
}

/// Follows one host's tape in its short form, as a member would. Returns the bytes and the time that it took.
fn follow(venue: &Venue, at: usize) -> (usize, Duration) {
    let (mut ledger, mut bytes, mut cpu) = (Ledger::genesis(venue.roster()), 0, Duration::ZERO);
    let batch_of =
        |publisher, end| venue.sent(publisher, end).map(|it| (it.place.hash, it.batch.header().instant));
    for certified in &venue.hosts[at].tape {
        let brief =
            Brief::of(certified, &ledger, |it| batch_of(it.publisher, it.end).expect("it was sent").1)
                .encode();
        let began = thread_cpu_time();
        let expanded =
            Brief::decode(&brief).and_then(|it| it.expand(&ledger, batch_of)).expect("it has the batches");
        ledger.append::<Switched>(&expanded, venue.roster()).expect("it is the same tape");
        (bytes, cpu) = (bytes + brief.len(), cpu + thread_cpu_time() - began);
    }
    (bytes, cpu)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([p50, p99, most], [bytes, notes, syncs, written]) = (self.finality, self.clerk);
        writeln!(f, "new epochs         {}", self.epochs)?;
        writeln!(f, "a clerk sends      {:.0} KB/s in {notes:.0} notes/s", bytes / 1e3)?;
        let (written, log) = (written / 1e3, self.largest_log as f64 / 1e6);
        writeln!(
            f,
            "a clerk writes     {written:.0} KB/s in {syncs:.0} syncs/s, to a log of at most {log:.1} MB"
        )?;
        writeln!(f, "a member needs     {:.1} KB/s", self.member_bytes_per_s / 1e3)?;
        let Load { bytes_sent, notes_sent, bytes_received, notes_received, cores } = self.leader;
        if let Some((clerk, member)) = self.cores {
            writeln!(f, "cores              {clerk:.3} a clerk, {member:.3} a member, {cores:.3} a leader")?;
        }
        if self.races.1 > 0 {
            writeln!(f, "backdaters first   {} of {}", self.races.0, self.races.1)?;
        }
        if let Some([to_order, to_outside]) = self.skipped_holds {
            writeln!(f, "answers to orders  {to_order}")?;
            writeln!(f, "to outside news    {to_outside}")?;
        }
        writeln!(f, "a leader sends     {:.0} KB/s in {notes_sent:.0} notes/s", bytes_sent / 1e3)?;
        writeln!(f, "a leader receives  {:.0} KB/s in {notes_received:.0} notes/s", bytes_received / 1e3)?;
        if let Some(ms) = self.recovery_ms {
            writeln!(f, "live again after   {ms} ms")?;
        }
        if let Some(ms) = self.prompt_ms {
            writeln!(f, "prompt again after {ms} ms")?;
        }
        let (lag, pace) = (self.lag.as_millis(), 100.0 * self.pace);
        writeln!(f, "the tape advanced  at {pace:.0}% of real time, and ended {lag} ms behind")?;
        writeln!(f, "at worst           {} ms behind", self.worst_lag.as_millis())?;
        writeln!(f, "honest orders      {}, of which {} late", self.orders, self.late)?;
        writeln!(f, "batches not taped  {}", self.missing_batches)?;
        write!(f, "final at a member  p50 {p50} ms, p99 {p99} ms, at most {most} ms")
    }
}
