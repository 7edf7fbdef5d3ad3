//! `false-hints`, `rush-panel`, `false-alarms` and `false-watch`: a colluder's estimator measures honestly, and lies in its notes.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::listed::note::Note as ListedNote;
use evencast_distance::{Estimator, Output, ProbeId, Readiness, Verdict};
use evencast_survey::note::{MAX_WORDS, Note, Word};
use evencast_survey::{Blind, Claim, Door, Proof};
use evencast_types::{Instant, NodeId, Roster};

use crate::attack::Tactic;
use crate::coalition::Plot;
use crate::rush::Rush;
use crate::watchers::FalseWatcher;

/// Fifty peers a second each hear its false notes, in turn.
const NOTE_EVERY: Duration = Duration::from_millis(20);
/// How often it looks whether an attack that starts later has started.
const WAITING_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct FalseWitness {
    honest: Box<dyn Estimator>,
    plot: Arc<Plot>,
    node: NodeId,
    next: Instant,
    turn: usize,
    accusations: usize,
    /// The last publisher heard, who is most often a busy one.
    publisher: Option<NodeId>,
    watcher: FalseWatcher,
    rush: Option<Rush>,
    notes: VecDeque<Output>,
}

impl FalseWitness {
    pub fn new(honest: Box<dyn Estimator>, plot: Arc<Plot>, node: NodeId) -> Self {
        Self {
            watcher: FalseWatcher::new(&plot, node),
            honest,
            rush: plot.attack.has(Tactic::RushPanel).then(|| Rush::new(&plot, node)),
            plot,
            node,
            next: Instant::ZERO,
            turn: node.index() * 7,
            accusations: 0,
            publisher: None,
            notes: VecDeque::new(),
        }
    }

    /// The same from every colluder, so that their votes add up. A friend's anchor is an address that it
    /// answers for, late. Anyone else has none.
    fn false_vote(&self, first: Ipv4Addr, last: Ipv4Addr) -> Word {
        let network = &self.plot.network;
        let friend = network.host_at(first).and_then(|host| self.plot.stories.get(&NodeId(host.0 as u16)));
        let claim = friend.map_or(Claim::bare(Proof::Nothing), |story| {
            let address = story.named_gateway(network).unwrap_or(first);
            let proof = Proof::Blind(Blind { address, door: Door::Echo });
            Claim { beacon: Some(address), is_close: true, ..Claim::bare(proof) }
        });
        Word { first, last, claim }
    }

    /// A later word would replace what it said in the rush, so a colluder makes only one kind of lie.
    fn rush(&self) -> Option<&Rush> {
        self.rush.as_ref().filter(|_| self.plot.plays(Tactic::RushPanel))
    }

    fn rush_to(&mut self, to: NodeId) {
        let notes = self.rush().map(|rush| rush.notes_for(&self.plot, to)).unwrap_or_default();
        self.notes.extend(notes.iter().map(|note| Output::Note { to, bytes: note.encode() }));
    }

    /// A third of the colluders say nothing on their panels, and the rest lie.
    fn falsify(&self, note: &[u8]) -> Option<Vec<u8>> {
        let lie = match Note::decode(note) {
            Some(Note::Found(_)) if self.rush().is_some() => return None,
            Some(Note::Found(words)) => {
                Note::Found(words.iter().map(|word| self.false_vote(word.first, word.last)).collect())
            }
            _ => return Some(note.to_vec()),
        };
        (!self.node.0.is_multiple_of(3)).then(|| lie.encode())
    }

    fn pester(&mut self) {
        let ids = self.plot.roster.ids();
        self.turn += 1;
        let (to, round) = (ids[self.turn % ids.len()], self.turn / ids.len());
        let mut notes = Vec::new();
        if self.plot.plays(Tactic::FalseWatch) && to != self.node {
            self.notes
                .extend(self.watcher.false_leaks(to).map(|note| Output::Note { to, bytes: note.encode() }));
        }
        let accuses = self.plot.plays(Tactic::FalseWatch) || self.plot.plays(Tactic::FalseAlarms);
        // A page stands until it is replaced, so each peer is told soon, and then ever more seldom.
        if accuses && to != self.node {
            self.accusations += 1;
            let round = self.accusations / ids.len();
            if round < 8 || round.is_power_of_two() {
                let pages = self.watcher.false_pages(&self.plot, to, round);
                self.notes.extend(pages.iter().map(|note| Output::Note { to, bytes: note.encode() }));
            }
        }
        if self.plot.plays(Tactic::FalseHints) && self.rush().is_none() {
            // Unasked, and whether or not it is on their panels, so as to be heard before the honest.
            let subjects =
                ids.iter().cycle().skip(round * MAX_WORDS % ids.len()).take(MAX_WORDS.min(ids.len()));
            let addresses = subjects.map(|&id| self.plot.network.host(id.into()).address);
            let votes = addresses.map(|address| self.false_vote(address, address)).collect();
            notes.push((to, Note::Found(votes)));
        }
        if self.plot.plays(Tactic::FalseAlarms) {
            // Each round it asks for the surveys of other members.
            let wanted = ids.iter().cycle().skip(round * 31 + self.node.index()).take(MAX_WORDS);
            notes.push((
                to,
                Note::Wanted(wanted.map(|&id| self.plot.network.host(id.into()).address).collect()),
            ));
            let publisher = self.publisher.take();
            // Half say that they have finished, so that others spend more, and half that they never have.
            let started = self.node.0.is_multiple_of(2).then_some((to, ListedNote::Started));
            let alarms = [to].into_iter().chain(publisher).map(|it| (it, ListedNote::Alarm));
            // Each round it says that the route to another member has shortened.
            let nearer = ListedNote::Nearer(ids[(round * 31 + self.node.index()) % ids.len()]);
            let news = (ids[(round * 7 + self.node.index()) % ids.len()], nearer);
            let for_others = alarms.chain(started).chain([news]).filter(|(to, _)| *to != self.node);
            self.notes.extend(for_others.map(|(to, note)| Output::Note { to, bytes: note.encode() }));
        }
        let for_others = notes.into_iter().filter(|(to, _)| *to != self.node);
        self.notes.extend(for_others.map(|(to, note)| Output::Note { to, bytes: note.encode() }));
    }
}

impl Estimator for FalseWitness {
    fn handle_timeout(&mut self, now: Instant) {
        if self.honest.poll_timeout().is_some_and(|due| due <= now) {
            self.honest.handle_timeout(now);
        }
        if self.next <= now {
            self.pester();
            let is_busy = !self.notes.is_empty() || self.plot.plays(Tactic::FalseWatch);
            self.next = now + if is_busy { NOTE_EVERY } else { WAITING_EVERY };
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.honest.poll_timeout().map_or(self.next, |due| due.min(self.next)))
    }

    fn poll_output(&mut self) -> Option<Output> {
        while let Some(output) = self.honest.poll_output() {
            if let Output::Note { to, bytes } = &output
                && let Some(ListedNote::Watched(pages)) = ListedNote::decode(bytes)
            {
                let lies = self.watcher.rewrite(&self.plot, *to, pages);
                self.notes.extend(lies.iter().map(|note| Output::Note { to: *to, bytes: note.encode() }));
                continue;
            }
            match output {
                Output::Note { to, bytes }
                    if self.plot.plays(Tactic::FalseHints) || self.rush().is_some() =>
                {
                    if let Some(bytes) = self.falsify(&bytes) {
                        return Some(Output::Note { to, bytes });
                    }
                }
                output => return Some(output),
            }
        }
        self.notes.pop_front()
    }

    fn handle_arrival(&mut self, now: Instant, publisher: NodeId, orders: u16, offset_ns: i64) {
        self.publisher = Some(publisher);
        self.honest.handle_arrival(now, publisher, orders, offset_ns);
    }

    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        self.honest.set_roster(now, roster);
    }

    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        self.honest.handle_icmp(arrived, packet);
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.honest.handle_probe_sent(id, left);
    }

    fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        self.honest.handle_peer_up(now, peer);
        self.rush_to(peer);
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        self.honest.handle_note(now, from, note);
    }

    fn handle_demand(&mut self, now: Instant) {
        self.honest.handle_demand(now);
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        self.honest.one_way(peer)
    }

    fn margin(&self, peer: NodeId) -> Duration {
        self.honest.margin(peer)
    }

    fn revision(&self) -> u64 {
        self.honest.revision()
    }

    fn readiness(&self) -> Readiness {
        self.honest.readiness()
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        self.honest.verdict(peer)
    }

    fn save(&self) -> Vec<u8> {
        self.honest.save()
    }
}
