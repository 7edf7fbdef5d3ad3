//! Takes the other clerks' notes and messages, and charges each sender for the work that they cause.

use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_batch::batch::Header;
use evencast_tape::{Report, Row, slot};
use evencast_types::{Instant, NodeId, Now, Sequence};

use super::Clerk;
use super::gate::price;
use crate::engine::Channel;
use crate::link;
use crate::message::Message;
use crate::store::Disk;

impl<S: Suite, D: Disk> Clerk<S, D> {
    pub(super) fn take_note(&mut self, from: NodeId, note: Bytes, now: Now) {
        // The link then does not acknowledge it, so it comes again.
        if !(self.links.has_peer(from) && self.gate.is_open(from, now.mono)) {
            return;
        }
        self.gate.charge(from, price::of_note(note.len(), link::count_pieces(&note)), now.mono);
        for bytes in self.links.receive(from, note, now.mono) {
            self.gate.charge(from, price::MESSAGE, now.mono);
            if let Some(message) = Message::decode(&bytes) {
                self.gate.charge(from, self.price_of(from, &message, bytes.len(), now.mono), now.mono);
                self.take_message(from, message, now);
            }
        }
    }

    /// Beyond that of any message. A short one's rows are paid for when it is opened.
    fn price_of(&self, from: NodeId, message: &Message, bytes: usize, now: Instant) -> Duration {
        let of_proposal = || price::PROPOSAL_BYTE * bytes as u32 * self.proposals_factor(from, now);
        match message {
            Message::Report(report) => price::ROW * report.sighting.rows() as u32,
            Message::WantBatches(wanted) => price::WANTED * wanted.len() as u32,
            Message::WantNamed(names) => price::WANTED * names.len() as u32,
            Message::Batches(batches) => price::BATCH * batches.len() as u32,
            Message::Engine(_, Channel::Certificates | Channel::MissedCertificates, _) => {
                price::CERTIFICATE_BYTE * bytes as u32
            }
            Message::Engine(_, Channel::Proposals, _) => of_proposal(),
            Message::Short(_, short) if short.ballot().is_some() => of_proposal(),
            // The engine decodes these only as far as a vote goes, or if it has asked for them.
            Message::Engine(_, Channel::Votes | Channel::MissedProposals, _)
            | Message::Hello(_)
            | Message::WantReports(_)
            | Message::Short(..)
            | Message::Doubt(..)
            | Message::Rows(..)
            | Message::Condition(_) => Duration::ZERO,
        }
    }

    /// A clerk with no engine does not know who leads.
    pub(super) fn may_propose(&self, id: NodeId, now: Instant) -> bool {
        self.engine.is_none() || self.leaders(now).contains(&id)
    }

    /// A leader's proposals still come after its term. And a clerk that wakes from a pause does not know who leads until
    /// its engine has run.
    pub(super) fn proposals_factor(&self, from: NodeId, now: Instant) -> u32 {
        let has_led = self.led.get(&from).is_some_and(|&it| now < it + link::SILENCE);
        if has_led || self.may_propose(from, now) || now - self.due > self.timeout() {
            1
        } else {
            price::STRANGER
        }
    }

    pub(super) fn take_message(&mut self, from: NodeId, message: Message, now: Now) {
        match message {
            Message::Hello(hello) => {
                if self.recall.hear(from, hello, now.mono) {
                    self.greet(from, now.mono);
                }
            }
            Message::Report(report) => {
                if !self.take_report(from, report, |_| true, now.mono) {
                    self.gate.penalize(from, now.mono);
                }
            }
            Message::Condition(condition) => self.fitness.hear(from, condition),
            Message::Short(id, short) => self.take_short(from, id, short, now),
            Message::Rows(id, rows) => self.shorthand.correct(from, id, &rows),
            // A request is far smaller than its answer.
            Message::WantReports(_)
            | Message::WantBatches(_)
            | Message::WantNamed(_)
            | Message::Doubt(..)
            | Message::Engine(_, Channel::MissedProposals | Channel::MissedCertificates, _)
                if self.links.is_congested(from) => {}
            Message::WantReports(first) => {
                self.reports.answer(from, first, (&mut self.links, &mut self.shorthand), now.mono)
            }
            Message::WantBatches(wanted) => self.send_batches(from, &wanted, now.mono),
            Message::WantNamed(names) => {
                let found = names.into_iter().filter_map(|it| self.shorthand.index.find(it));
                self.send_batches(from, &Vec::from_iter(found.map(|it| (it.row(), it.end))), now.mono);
            }
            Message::Doubt(id, doubt) => {
                if let Some(rows) = self.shorthand.answer(from, id, &doubt, &self.reports.own) {
                    self.links.send(from, rows, now.mono);
                }
            }
            Message::Batches(batches) => {
                let is_owed = |header: &Header| self.shorthand.take_owed(from, header);
                for (row, instant) in
                    self.shelf.take_answer::<S>((from, batches), &self.roster, is_owed, now.mono)
                {
                    self.shorthand.index.add(row, instant, now.wall);
                }
            }
            Message::Engine(office, channel, bytes) => {
                self.take_engine_message(from, office, channel, bytes, now.mono)
            }
        }
    }

    /// False if it is not sound. This clerk `may_lack` the batches of the timely rows at some places.
    pub(super) fn take_report(
        &mut self,
        from: NodeId,
        report: Report,
        may_lack: impl Fn(usize) -> bool,
        now: Instant,
    ) -> bool {
        let is_known =
            report.sighting.slot < slot::of(self.ledger.tip().end) || self.reports.tray.has(from, &report);
        let seated = self.bench.as_ref().and_then(|it| Some((it, it.seat_of(from)?)));
        let Some((bench, seat)) = seated.filter(|_| !is_known) else { return true };
        let is_sound = report.is_sound::<S>(bench, seat);
        if is_sound {
            let rows = report.sighting.on_time.iter().enumerate().filter(|it| may_lack(it.0)).map(|it| it.1);
            self.fetch_for_report(from, rows, now);
            self.reports.tray.add(from, report);
        }
        is_sound
    }

    fn send_batches(&mut self, to: NodeId, wanted: &[(Row, Sequence)], now: Instant) {
        let batches = self.shelf.answer(wanted, &self.desk);
        if !batches.is_empty() {
            self.links.send(to, Message::Batches(batches).encode(), now);
        }
    }
}
