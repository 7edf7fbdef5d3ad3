//! Hosts on a modelled network. Every block that an honest one shows is held against all that others have shown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_clerk::Input as ToClerk;
use evencast_proto::notice::Notice;
use evencast_roster::Chain;
use evencast_tape::Hash;
use evencast_types::{Instant, NodeId, Now, Roster, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::host::{Conduct, Host};
use super::process::Process;
use super::stream::Chains;
use super::{forger, signers};
use crate::tape::{Input, Outlook, Voice};

const STEP_MS: u64 = 10;
const LOSS: f64 = 0.005;

enum Letter {
    Note(Voice, NodeId, Bytes),
    ForClerk(ToClerk),
}

pub struct Venue {
    pub rng: ChaCha8Rng,
    pub ms: u64,
    pub hosts: Vec<Host>,
    pub chain: Chain,
    pub roster: Arc<Roster>,
    pub chains: Chains,
    pub retention_bytes: u64,
    /// Two hosts that cannot reach each other.
    pub dead_path: Option<[usize; 2]>,
    pub shown: BTreeMap<u64, Hash>,
    /// By when each is due, and then in the order of posting.
    mail: BTreeMap<(u64, u64), (usize, Letter)>,
    posted: u64,
}

impl Venue {
    /// The founders trade.
    pub fn found(seed: u64, founders: u16, retention_bytes: u64) -> Self {
        let (chain, rng) = (signers::found(founders), ChaCha8Rng::seed_from_u64(seed));
        let roster = Arc::new(chain.terms().roster());
        let hosts =
            (0..founders).map(|id| Host::new(NodeId(id), signers::key(id.into()), roster.clone())).collect();
        let (ms, chains, shown, mail, posted) = Default::default();
        let mut venue = Self {
            rng,
            ms,
            hosts,
            chain,
            roster,
            chains,
            retention_bytes,
            dead_path: None,
            shown,
            mail,
            posted,
        };
        (0..founders).for_each(|at| venue.start(at.into()));
        venue.assert_trades(10);
        venue
    }

    pub fn now(&self) -> Now {
        let run = Duration::from_millis(self.ms);
        Now {
            mono: Instant::from_nanos(1 << 40) + run,
            wall: WallTime::from_nanos(1_800_000_000_000_000_000) + run,
        }
    }

    pub fn say(&self, what: impl std::fmt::Display) {
        println!(
            "{:>7} ms, {:>4} blocks: {what}",
            self.ms,
            self.shown.last_key_value().map_or(0, |it| it.0 + 1)
        );
    }

    /// It stays down if its disk refuses.
    pub fn start(&mut self, at: usize) {
        let (now, host) = (self.now(), &mut self.hosts[at]);
        host.process = None;
        let disk = (host.disk.clone(), host.dir(), self.retention_bytes);
        host.process =
            Process::start((host.id, host.key.clone()), host.roster.clone(), disk, self.rng.random(), now)
                .ok();
    }

    pub fn starve_clerks(&mut self, sloth: u32) {
        self.hosts.iter_mut().flat_map(|it| &mut it.process).for_each(|it| it.sloth = sloth);
    }

    /// The hosts whose keys the newest roster lists.
    pub fn members(&self) -> Vec<usize> {
        let is_member = |it: &Host| it.is_listed_in(&self.roster) && it.conduct != Conduct::Twin(1);
        (0..self.hosts.len()).filter(|&at| is_member(&self.hosts[at])).collect()
    }

    pub fn running(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.members().into_iter().filter_map(|at| Some((at, self.hosts[at].process.as_ref()?)))
    }

    /// False if that has not come to hold in so many seconds.
    pub fn run_until(&mut self, seconds: u64, mut holds: impl FnMut(&mut Self) -> bool) -> bool {
        (0..seconds * 4).any(|_| {
            self.run(250);
            holds(self)
        })
    }

    pub fn have_all_traded(&self, since: WallTime) -> bool {
        self.running().all(|(_, it)| it.stream.has_traded(&self.chains, since))
    }

    #[track_caller]
    pub fn assert_trades(&mut self, seconds: u64) {
        let since = self.now().wall;
        assert!(
            self.run_until(seconds, |it| it.have_all_traded(since)),
            "it does not trade:\n{}",
            self.describe()
        );
    }

    pub fn describe(&self) -> String {
        let line = |(at, it): (usize, &Process)| {
            let (host, reader, status) = (&self.hosts[at], &it.reader, it.desk.status.load());
            let tape = (reader.numbers(), reader.shown_end(), reader.awaited(), reader.missing());
            let node = (host.id, host.roster.number(), it.stream.has_opened());
            format!("host {at} {node:?} {tape:?} {:?} {:?}\n", status.stopped_because, it.clerk_status())
        };
        self.running().map(line).collect()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            self.ms += STEP_MS;
            let now = self.now();
            while let Some(letter) = self.mail.first_entry().filter(|it| it.key().0 <= self.ms) {
                let (at, letter) = letter.remove();
                match (&self.hosts[at].process, letter) {
                    (Some(process), Letter::Note(voice, from, note)) => {
                        process.receive(now, voice, from, note)
                    }
                    (Some(process), Letter::ForClerk(input)) => process.tell_clerk(input),
                    (None, _) => {}
                }
            }
            for at in 0..self.hosts.len() {
                if self.hosts[at].process.is_some() && now.mono >= self.hosts[at].paused_until {
                    self.step(at, now);
                }
            }
        }
    }

    /// The hosts with which that one has a session.
    fn peers(&self, at: usize) -> Vec<usize> {
        let host = &self.hosts[at];
        let has_twins = self.hosts.iter().any(|it| it.conduct == Conduct::Twin(0));
        let talks = |a: &Host, b: &Host| {
            b.is_listed_in(&a.roster) && !(has_twins && a.conduct == Conduct::Twin(b.id.0 % 2))
        };
        let is_peer = |it: &Host| {
            it.id != host.id
                && it.side == host.side
                && it.process.is_some()
                && talks(host, it)
                && talks(it, host)
        };
        (0..self.hosts.len())
            .filter(|&it| is_peer(&self.hosts[it]) && self.dead_path != Some([at.min(it), at.max(it)]))
            .collect()
    }

    fn delay_ms(from: usize, to: usize) -> u64 {
        STEP_MS * (1 + from.abs_diff(to) as u64 % 3)
    }

    fn post(&mut self, from: usize, to: usize, letter: Letter) {
        self.posted += 1;
        if !self.rng.random_bool(LOSS) {
            self.mail.insert((self.ms + Self::delay_ms(from, to), self.posted), (to, letter));
        }
    }

    fn step(&mut self, at: usize, now: Now) {
        let peers = self.peers(at);
        self.stand_in_for_core(at, &peers, now);
        let host = &mut self.hosts[at];
        let (from, conduct, process) = (host.id, host.conduct, host.process.as_mut().expect("it runs"));
        for (voice, to, note) in process.step(now, &mut self.chains) {
            let Some(&to) = peers.iter().find(|&&it| self.hosts[it].id == to) else { continue };
            let mut notes = vec![note.clone()];
            match (conduct, voice) {
                (Conduct::Garbling, _) => {
                    let mut mangled = note.to_vec();
                    mangled[self.rng.random_range(..note.len())] = self.rng.random();
                    notes.insert(0, mangled.into());
                }
                (Conduct::Forging, Voice::Replica) => {
                    notes = forger::lies(&self.hosts[at], &self.hosts[to], note)
                }
                _ => {}
            }
            notes.into_iter().for_each(|note| self.post(at, to, Letter::Note(voice, from, note)));
        }
        self.check_shown(at);
        if self.hosts[at].process.as_ref().is_some_and(Process::starts_again) {
            self.say(format!("host {at} has set blocks aside, and starts afresh"));
            self.start(at);
        }
    }

    fn stand_in_for_core(&mut self, at: usize, peers: &[usize], now: Now) {
        let (ids, is_beat) =
            (Vec::from_iter(peers.iter().map(|&it| self.hosts[it].id)), self.rng.random_ratio(1, 20));
        let near = self.hosts.iter().filter(|it| it.side == self.hosts[at].side && it.process.is_some());
        let newest =
            near.map(|it| &it.roster).max_by_key(|it| it.number()).expect("it has one itself").clone();
        let host = &mut self.hosts[at];
        if is_beat && host.is_listed_in(&newest) && host.conduct != Conduct::Unaware {
            host.roster = newest;
        }
        let Process { stream, desk, started, .. } = host.process.as_mut().expect("it runs");
        let wants = (self.ms / STEP_MS + 17 * at as u64).is_multiple_of(100);
        let signed = (host.conduct != Conduct::Twin(1) && host.conduct != Conduct::Unaware)
            .then(|| stream.publish(&mut self.chains, &host.key, wants, now.wall));
        stream.take_in(&self.chains, &ids, now.wall);
        let offers = if is_beat { stream.offers(&self.chains, now.wall) } else { Vec::new() };
        if is_beat {
            let round_trip = |&it: &usize| Duration::from_millis(2 * Self::delay_ms(at, it));
            desk.tell(Input::Outlook(Outlook {
                roster: host.roster.clone(),
                peers: ids.into_iter().zip(peers.iter().map(round_trip)).collect(),
                own_reach: Duration::from_millis(3 * STEP_MS),
                has_met_peers: now.mono > *started + Duration::from_millis(300),
                in_touch: *started..now.mono,
                has_opened: stream.has_opened(),
                is_behind: false,
                accused: Vec::new(),
            }));
        }
        for to in peers.iter().copied().chain([at]) {
            let arrived = now.wall + Duration::from_millis(Self::delay_ms(at, to));
            let notices = signed.iter().flatten().map(|it| ToClerk::Notice {
                publisher: it.header().publisher,
                instant: it.header().instant,
                seal: Notice::seal_of(&it.receipt()),
                arrived,
            });
            let offers = offers.iter().cloned().map(|batch| ToClerk::Offer { batch });
            notices.chain(offers).for_each(|it| self.post(at, to, Letter::ForClerk(it)));
        }
    }

    fn check_shown(&mut self, at: usize) {
        let Process { reader, checked, .. } = self.hosts[at].process.as_mut().expect("it runs");
        for number in std::mem::replace(checked, reader.shown_end().max(*checked))..*checked {
            for block in reader
                .entry(number)
                .iter()
                .flat_map(|it| &it.certified.blocks)
                .filter(|it| it.number == number)
            {
                let first = self.shown.entry(number).or_insert(block.hash());
                assert!(*first == block.hash(), "at {} ms, host {at} shows a second block {number}", self.ms);
            }
        }
    }
}
