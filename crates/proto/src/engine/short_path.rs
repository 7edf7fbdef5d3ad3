//! The short path of a timed batch that follows its chain's head: open, check, hand over.
//!
//! A driver has datagrams opened, checks the signatures on any thread, and gives them to a [`Landing`]. That moves only
//! the heads, so the driver can write to subscribers at once. The log, repair, finality and the estimator hear of the
//! batches when the landing is dropped. It borrows the core, so none of them can meet a chain in between.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use evencast_arith::{read_ahead, read_shared_ahead};
use evencast_types::{Arrival, NodeId, Now, PublicKey, Roster, Sequence};
use smallvec::SmallVec;

use super::Core;
use crate::admission::cost;
use crate::crypto::{Group, Suite};
use crate::session::keyring::{Arrived, Keyring};
use crate::store::{Record, Store};
use crate::stream::Checked;
use crate::stream::assembly::Locked;
use crate::wire::batch::Batch;
use crate::wire::{BodyKey, Datagram, Envelope, Head, Lane};

/// A timed batch that waits for its signature to be checked, and perhaps for its shards to be decoded first.
pub struct Unchecked {
    pub publisher: NodeId,
    pub end: Sequence,
    /// Only the publisher's newest is tried.
    key: PublicKey,
    form: Form,
    arrived: Now,
    /// Of the session with its publisher.
    generation: u32,
    roster: Arc<Roster>,
    holds: OnceLock<bool>,
}

enum Form {
    Whole(Batch),
    Locked { body: Box<Locked>, has_relays: bool },
}

impl Unchecked {
    pub fn new(arrived: Now, batch: Batch, roster: &Arc<Roster>) -> Option<Self> {
        let publisher = batch.header().publisher;
        Some(Self::under(newest_key(roster, publisher)?, publisher, arrived, Form::Whole(batch), roster))
    }

    fn under(key: PublicKey, publisher: NodeId, arrived: Now, form: Form, roster: &Arc<Roster>) -> Self {
        Self {
            publisher,
            end: match &form {
                Form::Whole(batch) => batch.header().end(),
                Form::Locked { body, .. } => body.key.end,
            },
            key,
            form,
            arrived,
            generation: 0,
            roster: Arc::clone(roster),
            holds: OnceLock::new(),
        }
    }

    pub fn check<S: Suite>(&self) {
        Self::check_all::<S>(&[self]);
    }

    /// Up to [`FULL_GROUP`](crate::FULL_GROUP) cost less together. No verdict depends on another.
    pub fn check_all<S: Suite>(group: &[impl Deref<Target = Self>]) {
        let (mut whole, mut signatures) = (Group::new(), Group::new());
        let batches = || group.iter().filter_map(|it| it.batch());
        batches().for_each(Batch::read_ahead);
        batches().for_each(Batch::read_bytes_ahead);
        for it in group {
            let batch = match &it.form {
                Form::Whole(batch) => Some(batch),
                Form::Locked { body, .. } => body.unlock::<S>().map(|(batch, _)| batch),
            };
            if let Some(batch) = batch {
                signatures.push((&it.key, batch.place().digest(it.roster.name()), batch.signature()));
                whole.push(it);
            } else {
                _ = it.holds.set(false);
            }
        }
        for (it, holds) in whole.into_iter().zip(S::verify_each(&signatures)) {
            _ = it.holds.set(holds);
        }
    }

    /// Begins to load what other threads have written to these, for a [`Landing`] that will take them.
    pub fn read_all_ahead<'a>(all: impl Iterator<Item = &'a Arc<Self>> + Clone) {
        all.clone().for_each(read_shared_ahead);
        all.take_while(|it| it.holds().is_some()).filter_map(|it| it.batch()).for_each(Batch::read_ahead);
    }

    fn batch(&self) -> Option<&Batch> {
        match &self.form {
            Form::Whole(batch) => Some(batch),
            Form::Locked { body, .. } => body.batch(),
        }
    }

    /// None until [`Self::check`] has returned.
    pub fn holds(&self) -> Option<bool> {
        self.holds.get().copied()
    }

    /// Whether a key that `roster` lists is known to have signed it.
    fn is_proven(&self, roster: &Roster) -> bool {
        self.holds() == Some(true)
            && roster.member(self.publisher).is_some_and(|it| it.keys.contains(&self.key))
    }
}

fn newest_key(roster: &Roster, publisher: NodeId) -> Option<PublicKey> {
    roster.member(publisher)?.keys.last().copied()
}

/// The batches that have moved their chains' heads, and nothing else yet.
#[derive(Default)]
pub(super) struct Landed {
    records: Vec<Record>,
    /// For each record: when it arrived, and its offset as the estimator is to see it.
    notes: Vec<(Now, i64)>,
}

impl Landed {
    pub fn push(&mut self, arrived: Now, checked: Checked, arrival: Arrival, offset_ns: i64) {
        self.notes.push((arrived, offset_ns));
        self.records.push(Record::Batch { batch: checked.batch, arrived: arrived.wall, arrival });
    }

    fn batches(&self) -> impl Iterator<Item = (&Batch, Arrival)> {
        self.records.iter().map(|record| match record {
            Record::Batch { batch, arrival, .. } => (batch, *arrival),
            _ => unreachable!("only batches land"),
        })
    }
}

/// It derefs to the records that the log will get next, when this is dropped. Subscribers may be shown them.
pub struct Landing<'a, S: Suite, L: Store>(&'a mut Core<S, L>);

impl<S: Suite, L: Store> Landing<'_, S, L> {
    /// Unless the signature is known to hold, the core checks it, against every key of the publisher.
    pub fn take(&mut self, signature: &Unchecked) {
        let (core, &Unchecked { publisher, arrived, generation, .. }) = (&mut *self.0, signature);
        // Its publisher may have started again, and a stray from before must not pass for that process's copy.
        if generation != core.sessions.generation(publisher) {
            return core.context.counters.dropped_no_session += 1;
        }
        // It holds only of the batch that the check itself decoded, which is then the one that is taken back.
        let is_proven = signature.is_proven(&core.context.roster);
        let batch = match &signature.form {
            Form::Whole(batch) => Some(batch.clone()),
            Form::Locked { body, has_relays } => {
                let unlocked = core.assembly.take_back(arrived.mono, body);
                core.judge_supply(
                    arrived.mono,
                    Head { publisher, end: body.key.end },
                    &unlocked,
                    *has_relays,
                );
                let batch = unlocked.batch();
                core.charge_decoding(arrived.mono, publisher, batch.as_ref());
                batch
            }
        };
        if let Some(batch) = batch {
            core.take_in_proven(arrived, batch, publisher, true, is_proven);
        }
    }
}

impl<S: Suite, L: Store> Deref for Landing<'_, S, L> {
    type Target = [Record];

    fn deref(&self) -> &[Record] {
        &self.0.landed.records
    }
}

impl<S: Suite, L: Store> Drop for Landing<'_, S, L> {
    fn drop(&mut self) {
        self.0.book_landed();
    }
}

impl<S: Suite, L: Store> Core<S, L> {
    /// As [`Self::handle_datagram`], but the timed batches that it completes are returned and not taken in.
    ///
    /// Give them to a [`Landing`] in order, and soon. To the rest of the core it is then as if they had been that
    /// much longer on their way.
    pub fn open_datagram(
        &mut self,
        arrived: impl Into<Arrived>,
        datagram: &mut [u8],
        unchecked: &mut Vec<Unchecked>,
    ) {
        self.unchecked = Some(std::mem::take(unchecked));
        self.handle_datagram(arrived, datagram);
        *unchecked = self.unchecked.take().expect("it was just put there");
    }

    /// Loads what these datagrams will need, all at once, so that their cache misses overlap. Nothing changes.
    pub fn read_group_ahead<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let mut publishers = SmallVec::<[_; 64]>::new();
        for datagram in datagrams {
            if let Some(Datagram::Sealed(Envelope { from, lane, .. })) = Datagram::decode(datagram)
                && self.context.has_chain(from)
            {
                self.sessions.read_ahead(from);
                publishers.extend((lane == Lane::Timed).then_some(from));
            }
        }
        // The processor looks only a few hundred instructions ahead, so each loop is short.
        let members = || publishers.iter().filter_map(|&it| self.context.roster.member(it));
        publishers.iter().for_each(|&it| self.streams.read_ahead(it));
        members().for_each(|it| read_ahead(&it.keys[..]));
    }

    /// As [`Self::read_group_ahead`], for the parts that hear of a batch after its hand-over.
    fn read_books_ahead(&self, publishers: &[NodeId]) {
        for &publisher in publishers {
            self.context.rationer.read_ahead(publisher);
            self.spares.allowances.read_ahead(publisher);
        }
        self.fairness.read_ahead(publishers);
        publishers.iter().for_each(|&it| self.streams.read_tail_ahead(it));
        self.streams.store.read_ahead(publishers);
    }

    /// It has the sessions that open from the first call on, so ask before the first datagram.
    pub fn keyring(&mut self) -> &Keyring {
        self.sessions.keyring.get_or_insert_default()
    }

    pub fn landing(&mut self) -> Landing<'_, S, L> {
        Landing(self)
    }

    /// Leaves a timed batch to the driver, if that has asked for them.
    pub(super) fn leave_unchecked(&mut self, arrived: Now, batch: &Batch) -> bool {
        let Some(left) = &mut self.unchecked else { return false };
        let Some(signature) = Unchecked::new(arrived, batch.clone(), &self.context.roster) else {
            return false;
        };
        left.push(Unchecked { generation: self.sessions.generation(batch.header().publisher), ..signature });
        true
    }

    /// Leaves the decoding of a body to the driver too, unless something cheaper may rule its batch out.
    pub(super) fn leave_locked(
        &mut self,
        arrived: Now,
        publisher: NodeId,
        key: &BodyKey,
        has_relays: bool,
    ) -> bool {
        let (now, fine) = (arrived.mono, cost::of_bad_signature(true, key.batch_bytes.into()));
        let is_wanted = self.unchecked.is_some()
            && self.follows(publisher)
            && !(self.streams.is_barred(publisher) || self.streams.has(publisher, key.end))
            && self.streams.is_within_rate(now, publisher)
            && self.allows(now, publisher, fine.account);
        let roster = &self.context.roster;
        let (true, Some(left), Some(signer)) =
            (is_wanted, &mut self.unchecked, newest_key(roster, publisher))
        else {
            return false;
        };
        let Some(body) = self.assembly.lend(now, publisher, key) else { return false };
        let form = Form::Locked { body: Box::new(body), has_relays };
        let generation = self.sessions.generation(publisher);
        left.push(Unchecked { generation, ..Unchecked::under(signer, publisher, arrived, form, roster) });
        true
    }

    pub(super) fn book_landed(&mut self) {
        let Some(&(last, _)) = self.landed.notes.last() else { return };
        let mut landed = std::mem::take(&mut self.landed);
        self.read_books_ahead(&SmallVec::<[_; 128]>::from_iter(
            landed.batches().map(|it| it.0.header().publisher),
        ));
        for ((batch, arrival), &(arrived, offset_ns)) in landed.batches().zip(&landed.notes) {
            self.note_batch(arrived, batch, true, offset_ns);
            self.streams.note_advance(arrived, &mut self.context, batch, true, arrival);
        }
        landed.notes.clear();
        self.streams.append_all(&mut landed.records);
        self.landed = landed;
        self.follow_changes(last.mono);
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Instant, Member, NodeId, Rules, WallTime};

    use super::*;
    use crate::crypto::{Production, SecretKey};
    use crate::wire::batch::{Draft, Header, Place};

    #[test]
    fn a_batch_is_proven_only_once_it_is_checked_and_while_its_key_is_listed() {
        let (id, secrets) = (NodeId(1), [1, 2].map(|seed| SecretKey::from_bytes([seed; 32])));
        let [roster, revoked] = secrets.each_ref().map(|secret| {
            let address = "192.0.2.1:7400".parse().unwrap();
            let member =
                Member { id, name: "ams".into(), keys: vec![secret.public()], address, gateway: None };
            Arc::new(
                Roster::new("venue".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap(),
            )
        });
        let header = Header {
            publisher: id,
            previous: Place::default(),
            first: Sequence(1),
            count: 0,
            instant: WallTime::ZERO,
        };
        let now = Now { mono: Instant::ZERO, wall: WallTime::ZERO };
        let [true_one, forged] = secrets.map(|secret| {
            Unchecked::new(now, Draft::default().sign::<Production>(header, &secret, "venue"), &roster)
                .unwrap()
        });

        assert!(!true_one.is_proven(&roster));
        Unchecked::check_all::<Production>(&[&forged, &true_one]);
        assert!(true_one.is_proven(&roster));
        assert!(!forged.is_proven(&roster) && !true_one.is_proven(&revoked));
    }
}
