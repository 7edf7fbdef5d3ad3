//! Rounds of random faults. After each, the venue must trade again, and no node may lack a block that another has.

use std::time::Duration;

use evencast_clerk::Standing;
use evencast_types::ENOUGH_CLERKS;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::host::{Backup, Conduct};
use super::venue::Venue;

const ROUNDS: usize = 4;
const STRIKES: usize = 12;
const MOST_MEMBERS: usize = 7;
/// About fifteen seconds of the tape.
pub const WRAPPING: u64 = 300_000;
pub const AMPLE: u64 = 1 << 30;

/// What a round may do, so that under a third of any committee is false or has lost its disk.
#[derive(Debug)]
pub struct Round {
    /// The one host that may lose its disk, or be false.
    pub suspect: usize,
    pub loses_disk: bool,
    pub ends_seats: bool,
    /// No committee of this round has fewer seats.
    pub least_clerks: usize,
    /// The committee in office when it began.
    committee: u32,
}

pub fn run(seed: u64) {
    println!("seed {seed}");
    let mut venue =
        Venue::found(seed, [1, 4, 4, 2, 5, 3, 4][seed as usize % 7], [WRAPPING, AMPLE][seed as usize % 2]);
    while venue.members().len() < 4 + seed as usize % 3 {
        let at = venue.admit();
        venue.start(at);
    }
    venue.assert_trades(20);
    for _ in 0..ROUNDS {
        let round = Round::draw(&mut venue);
        let (mut backup, lost) = (venue.hosts[round.suspect].back_up(), venue.lost_blocks());
        round.plot(&mut venue);
        for _ in 0..STRIKES {
            round.strike(&mut venue, &mut backup);
            let ms = 10 << venue.rng.random_range(0..10);
            venue.run(ms);
        }
        round.heal(&mut venue);
        assert!(
            venue.run_until(60, |it| it.have_all_what_any_has()),
            "blocks are lacking:\n{}",
            venue.describe()
        );
        // Those who have left may take the only copies with them.
        if venue.retention_bytes == AMPLE && !round.ends_seats {
            assert_eq!(venue.lost_blocks(), lost, "final blocks are lost:\n{}", venue.describe());
        }
    }
}

impl Round {
    fn draw(venue: &mut Venue) -> Self {
        let tips = venue.running().filter_map(|(_, it)| it.reader.entry(it.reader.shown_end() - 1).ok());
        let committee = tips.map(|it| it.certified.tip().committee).min().expect("the venue trades");
        let mut later = venue.roster.committees().iter().filter(|it| it.from >= committee);
        let bears_one = later.all(|it| it.clerks.len() >= ENOUGH_CLERKS) && venue.rng.random_ratio(3, 4);
        let (mut suspect, loses_disk) =
            (*venue.members().choose(&mut venue.rng).unwrap(), venue.rng.random::<bool>());
        // The founder, or a lone clerk, has most to forget.
        if venue.rng.random() {
            suspect = venue
                .members()
                .into_iter()
                .find(|&at| venue.hosts[at].id == venue.roster.clerks()[0])
                .unwrap();
        }
        if bears_one && !loses_disk {
            let may_forge = venue.roster.committees()[0].clerks.len() == 1 && venue.members()[0] == 0;
            let conduct = if may_forge {
                Conduct::Forging
            } else {
                [Conduct::Twin(0), Conduct::Garbling][venue.rng.random_range(0..3) / 2]
            };
            suspect = if may_forge { 0 } else { suspect };
            venue.hosts[suspect].conduct = conduct;
            if conduct == Conduct::Twin(0) {
                let twin = venue.copy(suspect);
                venue.hosts[twin].conduct = Conduct::Twin(1);
                venue.start(twin);
            }
        }
        let ends_seats = (bears_one || !loses_disk) && venue.rng.random_ratio(2, 3);
        let round = Self {
            suspect,
            loses_disk,
            ends_seats,
            least_clerks: if bears_one { ENOUGH_CLERKS } else { 1 },
            committee,
        };
        venue.say(format!("{round:?}, {:?}", venue.hosts[suspect].conduct));
        round
    }

    fn strike(&self, venue: &mut Venue, backup: &mut Backup) {
        let (members, now, suspect) = (venue.members(), venue.now().mono, self.suspect);
        let Venue { rng, hosts, roster, .. } = venue;
        let at = *members.choose(rng).unwrap();
        let what = match rng.random_range(0..27) {
            0 => hosts[at].process.take().map_or("nothing", |_| "killed"),
            1 => hosts[at].process.take().map(|it| it.stop()).map_or("nothing", |()| "stopped"),
            2 => (hosts[at].cut_power(rng), "power cut").1,
            3 => (hosts.iter_mut().for_each(|it| it.cut_power(rng)), "power cut everywhere").1,
            4 => {
                (hosts[at].paused_until = now + Duration::from_millis(rng.random_range(0..5000)), "paused").1
            }
            5 => (hosts.iter_mut().for_each(|it| it.side = rng.random_range(0..2)), "partition").1,
            6 => (hosts[at].side = 2, "cut off").1,
            7 => (hosts[at].disk.fail_syncs(1 << rng.random_range(0..5)), "syncs fail").1,
            8 => (hosts[at].disk.set_free(0), "disk full").1,
            9 if self.loses_disk => {
                (hosts[suspect].restore(&Backup::empty(roster)), "the suspect has a new disk").1
            }
            10 if self.loses_disk => (hosts[suspect].restore(backup), "the suspect has an old disk").1,
            11 if self.loses_disk => (hosts[suspect].flip_bits(rng), "the suspect has bad bits").1,
            12 if self.loses_disk => (*backup = hosts[suspect].back_up(), "the suspect is backed up").1,
            13..18 => return self.amend(venue, at),
            18..21 => {
                for host in hosts {
                    host.side = 0;
                    host.disk.set_free(u64::MAX);
                }
                "all are in touch, and have room"
            }
            26 => (venue.starve_clerks(15), "the clerks are short of cores").1,
            _ => (venue.start_the_rest(&[]), "all start").1,
        };
        venue.say(format!(
            "host {at}: {what}; sides {:?}",
            Vec::from_iter(venue.hosts.iter().map(|it| it.side))
        ));
    }

    fn amend(&self, venue: &mut Venue, at: usize) {
        let (members, clerks) = (venue.members(), venue.roster.clerks());
        let is_spare = clerks.iter().filter(|&&id| id != venue.hosts[at].id).count() >= self.least_clerks;
        match venue.rng.random_range(0..6) {
            0 if members.len() < MOST_MEMBERS => _ = venue.admit(),
            1 if self.ends_seats && is_spare && members.len() > 2 => venue.remove(at),
            1 | 2 if self.ends_seats => venue.revoke(at),
            3 => venue.rotate(at),
            _ => {
                let count = venue.rng.random_range(self.least_clerks..=members.len());
                let named = Vec::from_iter(members.choose_multiple(&mut venue.rng, count).copied());
                venue.name_clerks(&named);
            }
        }
    }

    /// Members that are down, and are no clerks, stay down unless a clerk has cause to wait for them.
    fn heal(&self, venue: &mut Venue) {
        let members = venue.members();
        for (at, host) in venue.hosts.iter_mut().enumerate() {
            host.disk.fail_syncs(0);
            host.disk.set_free(u64::MAX);
            match members.contains(&at) {
                true => (host.side, host.conduct) = (0, Conduct::Honest),
                false => host.process = None,
            }
        }
        let later = Vec::from_iter(venue.roster.committees().iter().filter(|it| it.from >= self.committee));
        let is_clerk =
            |at: usize| later.iter().any(|it| it.clerks.iter().any(|it| it.id == venue.hosts[at].id));
        let (clerks, absent): (Vec<_>, Vec<_>) = members.into_iter().partition(|&at| is_clerk(at));
        let may_await_members = self.ends_seats || later.iter().any(|it| it.clerks.len() == 1);
        venue.hosts[clerks[0]].roster = venue.roster.clone();
        venue.start_the_rest(&absent);
        venue.starve_clerks(1);
        venue.say("the faults end");
        let since = venue.now().wall;
        let trades = venue.run_until(45, |venue| {
            let awaits = |it: evencast_clerk::Status| it.standing == Standing::AwaitingMembers;
            let is_waiting = venue.running().any(|(_, it)| it.clerk_status().is_some_and(awaits));
            if may_await_members && (is_waiting || venue.running().count() == 1) {
                venue.start_the_rest(&[]);
            }
            if self.ends_seats && venue.now().wall > since + Duration::from_secs(8) {
                venue.restart_as_advised();
            }
            venue.have_all_traded(since)
                && venue.running().all(|(_, it)| it.desk.status.load().stopped_because.is_none())
        });
        assert!(trades, "it does not trade:\n{}", venue.describe());
        venue.say(format!("it trades after {} ms", (venue.now().wall - since).as_millis()));
    }
}

impl Venue {
    fn start_the_rest(&mut self, absent: &[usize]) {
        for at in self.members() {
            if self.hosts[at].process.is_none() && !absent.contains(&at) {
                self.start(at);
            }
        }
    }

    fn is_held(&self, number: u64) -> bool {
        self.running().any(|(_, it)| it.reader.entry(number).is_ok())
    }

    pub fn lost_blocks(&self) -> Vec<u64> {
        self.shown.keys().copied().filter(|&it| !self.is_held(it)).collect()
    }

    /// Each within its retention. It also checks every block that they have.
    pub fn have_all_what_any_has(&self) -> bool {
        self.running().all(|(at, it)| {
            let first = if self.retention_bytes == AMPLE { 0 } else { it.reader.numbers().start };
            self.shown.range(first.min(it.checked)..it.checked).all(|(&number, hash)| {
                match it.reader.entry(number) {
                    Ok(entry) => {
                        assert!(
                            entry.certified.blocks.iter().any(|it| it.hash() == *hash),
                            "host {at} has a second block {number}"
                        );
                        true
                    }
                    Err(_) => !self.is_held(number),
                }
            })
        })
    }
}
