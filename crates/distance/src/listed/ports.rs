//! Picks the source port that takes a peer's copies by the quickest ECMP branch.
//!
//! A credit is always that of the quickest branch. So a peer can be left to judge a race between ports: the best
//! that it can get is to be on time, and its own choice of port decides nothing.

use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;

use super::Listed;
use super::note::Note;
use crate::Output;
use crate::gauge::Gauge;

/// They lie above Linux's ephemeral ports. Nothing is ever sent back to one.
pub const PORTS: std::ops::Range<u16> = 61_000..61_256;
/// With two branches, all of this many take the slower once in 256 times. The winner runs in the next race too.
const RUNNERS: usize = 8;
/// The port in use leaves this much sooner, so that jitter does not unseat it.
const HANDICAP: Duration = Duration::from_micros(250);
/// Between two races, at a busy sender and at any other.
const GAPS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];
/// A tiny venue with branches goes on until the port in use has won so many in a row, since a way can branch more than once.
const WINS_IF_TINY: u8 = 10;
/// It waits this long for the answers after each lap, and this often.
const LAP_IF_TINY: (Duration, u8) = (Duration::from_millis(400), 32);
/// Between two that only check that the winner still wins.
const REPLAY_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(super) struct Race {
    /// With none, copies leave from the node's own port.
    port: Option<u16>,
    round: u8,
    /// Since its route last changed: the races that the port in use has won in a row, and all that have been run.
    wins: u8,
    runs: u8,
    /// The last of the peer's own races that this node has judged.
    judged: u8,
}

#[derive(Default)]
pub(super) struct Races {
    pub due: Instant,
    next: usize,
    /// The peer whose challengers have yet to leave, and when the next race is due.
    running: Option<(NodeId, Instant)>,
}

impl Race {
    pub fn reopen(&mut self) {
        (self.wins, self.runs) = (0, 0);
    }
}

impl Listed {
    /// Branches below an anchor show in no sample of it, so a sender that can afford to races every peer.
    fn needs_race(&self, id: NodeId) -> bool {
        let peer = &self.peers[id.index()];
        let gauge = peer.place.and_then(|place| self.stations[&self.places[&place].station?].gauge);
        peer.race.wins < if self.races_hard() { WINS_IF_TINY } else { 1 }
            && gauge.is_some_and(|gauge| self.races_behind(gauge))
    }

    fn races_behind(&self, gauge: Gauge) -> bool {
        (gauge.samples >= 2 && !gauge.is_flat(&self.census)) || self.pace.is_small() || self.pace.is_busy()
    }

    /// It goes by stations, since in a large venue most of them rule out all of their peers.
    fn needs_any_race(&self) -> bool {
        let raced =
            self.stations.values().filter(|it| it.gauge.is_some_and(|gauge| self.races_behind(gauge)));
        raced
            .flat_map(|it| &it.places)
            .flat_map(|key| &self.places[key].members)
            .any(|&id| self.needs_race(id))
    }

    fn races_hard(&self) -> bool {
        self.pace.is_tiny() && self.has_branches()
    }

    /// A peer that does not answer is not waited for for long.
    pub(super) fn has_open_races(&self) -> bool {
        self.roster
            .ids()
            .iter()
            .any(|&id| self.needs_race(id) && self.peers[id.index()].race.runs < LAP_IF_TINY.1)
    }

    pub(super) fn has_changed_a_port(&self) -> bool {
        self.peers.iter().any(|peer| peer.race.port.is_some())
    }

    /// Starts the next race, or its challengers, if that is due.
    pub(super) fn race(&mut self) {
        if self.now < self.races.due || self.me.is_none() || !self.has_started {
            return;
        }
        if let Some((id, next_at)) = self.races.running.take() {
            self.races.due = next_at;
            for _ in 1..RUNNERS {
                let port = self.rng.random_range(PORTS);
                self.run(id, Some(port));
            }
            return;
        }
        let ids = self.roster.ids();
        let mut places = (0..ids.len()).map(|step| (self.races.next + step) % ids.len());
        let open = self.needs_any_race().then(|| places.find(|&place| self.needs_race(ids[place]))).flatten();
        // A peer that never answers is raced again only when all the others have had their turn.
        let has_lapped = open.is_none_or(|place| place < self.races.next);
        let gap = match has_lapped {
            true if self.races_hard() && self.has_open_races() => LAP_IF_TINY.0,
            true => REPLAY_GAP,
            false => GAPS[usize::from(!self.pace.is_busy() && !self.pace.is_tiny())],
        };
        let id = ids[open.unwrap_or_else(|| self.rng.random_range(0..ids.len()))];
        (self.races.next, self.races.due) = (open.map_or(0, |place| place + 1), self.now + gap);
        if self.peers[id.index()].place.is_some() {
            self.races.running = Some((id, std::mem::replace(&mut self.races.due, self.now + HANDICAP)));
            let race = &mut self.peers[id.index()].race;
            (race.round, race.runs) = (race.round.wrapping_add(1).max(1), race.runs.saturating_add(1));
            self.run(id, self.peers[id.index()].race.port);
        }
    }

    fn run(&mut self, id: NodeId, port: Option<u16>) {
        let from = SocketAddrV4::new(*self.source.ip(), port.unwrap_or(self.source.port()));
        let bytes = Note::Runner { round: self.peers[id.index()].race.round, port }.encode();
        self.outputs.push_back(Output::NoteFrom { from, to: id, bytes });
    }

    /// The first of a round to arrive has won.
    pub(super) fn handle_runner(&mut self, from: NodeId, round: u8, port: Option<u16>) {
        let Some(peer) = self.peers.get_mut(from.index()) else { return };
        if std::mem::replace(&mut peer.race.judged, round) != round {
            self.tell(from, Note::Winner { round, port });
        }
    }

    pub(super) fn handle_winner(&mut self, from: NodeId, round: u8, port: Option<u16>) {
        let race = self.peers.get_mut(from.index()).map(|peer| &mut peer.race);
        let Some(race) =
            race.filter(|race| race.round == round && port.is_none_or(|port| PORTS.contains(&port)))
        else {
            return;
        };
        // One answer ends the round, so a peer cannot keep changing its port.
        race.round = round.wrapping_add(1);
        race.wins = if race.port == port { race.wins.saturating_add(1) } else { 1 };
        if std::mem::replace(&mut race.port, port) != port {
            self.outputs.push_back(Output::SourcePort { peer: from, port });
        }
    }

    /// A peer that has restarted counts its rounds afresh.
    pub(super) fn forget_races_of(&mut self, id: NodeId) {
        self.peers.get_mut(id.index()).into_iter().for_each(|peer| peer.race.judged = 0);
    }
}
