//! The tape of a [`Net`], and the history of rosters that it needs.

use evencast_ideal::{Habits, Observed, Tape, Venue};
use evencast_proto::notice::Notice;
use evencast_proto::{Core, Production, Record, TapeNews};
use evencast_types::{Committee, Ending, Instant, KeyEnd, KeySpan, NodeId, Now, Roster};

use crate::memory_store::MemoryStore;
use crate::net::{Net, id};

/// What a clerk has seen since its log had so many records.
pub fn observe(core: &mut Core<Production, MemoryStore>, now: Now, read: &mut usize) -> Observed {
    let news = std::iter::from_fn(|| core.poll_tape()).collect();
    let records = &core.store().records;
    let handed_over = records[std::mem::replace(read, records.len())..].iter().filter_map(|it| match it {
        Record::Batch { batch, arrived, .. } => Some((batch.clone(), *arrived)),
        _ => None,
    });
    Observed { now: now.wall, news, handed_over: handed_over.collect() }
}

impl Venue for Net {
    type Suite = Production;
    type Store = MemoryStore;

    fn roster(&self) -> &Roster {
        self.newest_roster.as_ref().unwrap_or(&self.roster)
    }

    fn core(&self, node: NodeId) -> Option<&Core<Production, MemoryStore>> {
        self.nodes.get(node.index())?.core.as_ref()
    }

    fn passes(&self, from: NodeId, to: NodeId) -> bool {
        self.tape_passes.as_ref().unwrap_or(&self.passes)(from.index(), to.index())
    }

    fn observe(&mut self, clerk: NodeId) -> Observed {
        let (now, node) = (self.clock(clerk.index()), &mut self.nodes[clerk.index()]);
        let observed = observe(node.core.as_mut().unwrap(), now, &mut node.observed);
        node.notices.extend(observed.news.iter().cloned().filter_map(as_notice));
        observed
    }
}

impl Net {
    /// For a test that takes more nodes down than the tape could bear if they were clerks.
    pub fn with_clerks(mut self, clerks: impl IntoIterator<Item = usize>) -> Self {
        self.roster =
            Roster::clone(&self.roster).with_clerks(&Vec::from_iter(clerks.into_iter().map(id))).into();
        self
    }

    pub fn tape(&mut self) -> &mut Tape {
        let roster = self.newest_roster.get_or_insert_with(|| self.roster.clone());
        self.tape.take_if(|it| it.is_lost());
        self.tape.get_or_insert_with(|| Tape::new(roster, Habits::PROMPT, 0))
    }

    /// As if the last roster had named the tape's end.
    pub fn restart_tape_if_stranded(&mut self) {
        let (ledger, mut committees) = (self.tape().ledger().clone(), self.roster.committees().to_vec());
        if ledger.bench(&self.roster).is_some_and(|it| it.is_stranded()) {
            committees.last_mut().unwrap().restart = Some(ledger.tip().place());
            self.roster = Roster::clone(&self.roster).with_committees(committees).into();
            self.newest_roster = Some(self.roster.clone());
        }
    }

    /// A disk that a test has cut has lost its tape too.
    pub(crate) fn start_tape(&mut self, node: usize) {
        self.tape().handle_start(id(node));
        if self.nodes[node].disk.len() < self.nodes[node].synced {
            self.tape().roll_back(id(node), Instant::ZERO);
        }
    }

    pub(crate) fn step_tape(&mut self) {
        self.tape();
        let mut tape = self.tape.take().unwrap();
        tape.step(self.now, self);
        for node in 0..self.nodes.len() {
            for news in tape.news_for(id(node)) {
                let now = self.clock(node);
                self.nodes[node].tap.handle_final(news);
                self.core(node).handle_final(now, news);
                self.drain(node);
            }
        }
        self.tape = Some(tape);
    }

    /// These nodes' logs keep only the last few batches of each chain, and no node keeps the blocks so far.
    pub fn wrap_logs(&mut self, nodes: impl IntoIterator<Item = usize>, kept: usize) {
        nodes.into_iter().for_each(|node| self.core(node).store_mut().retain_last(kept));
        self.tape().retire_all();
    }
}

/// `new`, as the signers would have made it follow `old`. A key that no other key of its member outlasts was revoked.
pub fn succeeding(old: &Roster, new: &Roster) -> Roster {
    let (number, mut spans) = (old.number() + 1, old.all_key_spans().to_vec());
    for span in spans.iter_mut().filter(|it| it.end.is_none()) {
        let before = &old.member(span.member).unwrap().keys;
        let cause = match new.member(span.member) {
            None => Ending::Removed,
            Some(member) if member.keys.contains(&span.key) => continue,
            Some(member) if member.keys.iter().any(|it| before.contains(it)) => Ending::Rotated,
            Some(_) => Ending::Replaced,
        };
        span.end = Some(KeyEnd { roster: number, cause });
    }
    for member in new.members() {
        let is_new = |key: &&_| old.member(member.id).is_none_or(|it| !it.keys.contains(key));
        spans.extend(member.keys.iter().filter(is_new).map(|&key| KeySpan::open(member.id, key, number)));
    }
    let seated =
        |of: &Roster| Vec::from_iter(of.clerks().iter().filter_map(|&it| Some(new.member(it)?.into())));
    let clerks = Some(seated(old)).filter(|it| !it.is_empty() && !new.names_clerks()).unwrap_or(seated(new));
    let (mut committees, last) = (old.committees().to_vec(), old.committees().last().unwrap());
    committees.extend((last.clerks != clerks).then(|| Committee { from: number, clerks, ..last.clone() }));
    let gone = old.ids().iter().chain(old.retired_ids()).copied().filter(|&it| new.member(it).is_none());
    new.clone()
        .with_history(number, spans)
        .with_digests((0..=number).map(|it| old.digest_of(it).unwrap_or([it as u8; 32])).collect())
        .with_committees(committees)
        .with_retired_ids(gone.collect())
}

fn as_notice((at, news): (Now, TapeNews)) -> Option<(Now, Notice)> {
    if let TapeNews::Notice(notice) = news { Some((at, *notice)) } else { None }
}
