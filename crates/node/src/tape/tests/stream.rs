//! A model of the core. It opens its chain at each start, publishes, offers what is overdue, and fills the log.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::{Final, Production, Record, SecretKey, Store};
use evencast_store::Log;
use evencast_tape::Hash;
use evencast_types::{Arrival, NodeId, OrderId, Sequence, WallTime};

use super::signers::VENUE;

const HOLD: Duration = Duration::from_millis(60);
const OVERDUE: Duration = Duration::from_millis(700);
const MOST_UNCONFIRMED: usize = 8;

#[derive(Default)]
pub struct Chains {
    /// All that each member has signed, and no final opening has passed over.
    standing: BTreeMap<NodeId, Vec<Batch>>,
    /// Those that are not final, by their hashes.
    openings: BTreeMap<Hash, Batch>,
}

pub struct Stream {
    me: NodeId,
    log: Log,
    /// Where each chain ends in the log.
    logged: BTreeMap<NodeId, Sequence>,
    /// Where each chain is final. None until the keeper has said.
    finals: Option<BTreeMap<NodeId, Sequence>>,
    opening: Option<Batch>,
    /// It builds on its unconfirmed orders. Otherwise it has lost them.
    has_tail: bool,
}

impl Stream {
    pub fn new(me: NodeId, log: Log, has_tail: bool) -> Self {
        Self { me, log, logged: BTreeMap::new(), finals: None, opening: None, has_tail }
    }

    pub fn handle_final(&mut self, news: &Final, chains: &mut Chains) {
        let finals = self.finals.get_or_insert_default();
        for link in &news.links {
            let end = finals.entry(link.publisher).or_default();
            *end = link.place.end.max(*end);
            if let Some(opening) = chains.openings.remove(&link.place.hash) {
                let chain = chains.standing.entry(link.publisher).or_default();
                chain.retain(|it| it.header().end() <= opening.header().previous.end);
                chain.push(opening);
            }
        }
        let (end, own) = (self.final_end(self.me), chains.standing.entry(self.me).or_default());
        let stands =
            |place: Place| place == Place::default() || own.iter().any(|it| it.header().end() == place.end);
        self.opening.take_if(|it| {
            !own.contains(it) && (end > it.header().previous.end || !stands(it.header().previous))
        });
    }

    fn final_end(&self, publisher: NodeId) -> Sequence {
        self.finals.as_ref().and_then(|it| it.get(&publisher).copied()).unwrap_or_default()
    }

    pub fn has_opened(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| it.header().end() <= self.final_end(self.me))
    }

    /// Whether an order that it has signed since then is confirmed.
    pub fn has_traded(&self, chains: &Chains, since: WallTime) -> bool {
        let is_proof =
            |it: &Header| it.count > 0 && it.instant > since && it.end() <= self.final_end(self.me);
        self.has_opened() && chains.standing[&self.me].iter().any(|it| is_proof(it.header()))
    }

    fn unconfirmed<'a>(&self, chains: &'a Chains) -> &'a [Batch] {
        let chain = chains.standing.get(&self.me).map_or(&[][..], |it| it);
        &chain[chain.partition_point(|it| it.header().end() <= self.final_end(self.me))..]
    }

    /// Signs its opening when that is due, or else an order if it `wants` to.
    pub fn publish(
        &mut self,
        chains: &mut Chains,
        key: &SecretKey,
        wants: bool,
        now: WallTime,
    ) -> Option<Batch> {
        let is_opening = self.finals.is_some() && self.opening.is_none();
        if !(is_opening || wants && self.has_opened() && self.unconfirmed(chains).len() < MOST_UNCONFIRMED) {
            return None;
        }
        let (chain, mut draft) = (chains.standing.entry(self.me).or_default(), Draft::default());
        let is_known =
            |it: &&Batch| self.has_tail || !is_opening || it.header().end() <= self.final_end(self.me);
        let previous = chain.iter().rfind(is_known).map_or_else(Place::default, |it| it.receipt().place());
        let header =
            Header { publisher: self.me, previous, first: previous.end, count: 0, instant: now + HOLD };
        if is_opening {
            let opening = draft.sign::<Production>(
                Header { first: Sequence(now.as_nanos() % (1 << 50)), ..header },
                key,
                VENUE,
            );
            chains.openings.insert(opening.receipt().hash(), self.opening.insert(opening).clone());
            return None;
        }
        draft.push(OrderId(previous.end.0.into()), &[7; 4000]);
        chain.push(draft.sign::<Production>(header, key, VENUE));
        chain.last().cloned()
    }

    pub fn offers(&self, chains: &Chains, now: WallTime) -> Vec<Batch> {
        let Some(opening) = &self.opening else { return Vec::new() };
        let tail = self.unconfirmed(chains).iter();
        match self.has_opened() {
            true => tail.filter(|it| it.header().instant + OVERDUE < now).cloned().collect(),
            false => tail
                .filter(|it| it.header().end() <= opening.header().previous.end)
                .chain([opening])
                .cloned()
                .collect(),
        }
    }

    /// No stream has an opening before it is final.
    pub fn take_in(&mut self, chains: &Chains, peers: &[NodeId], now: WallTime) {
        for (&id, chain) in &chains.standing {
            let (end, is_heard) = (self.final_end(id), id == self.me || peers.contains(&id));
            let has_come = |it: &Header| it.end() <= end || is_heard && it.count > 0 && it.instant <= now;
            let logged = self.logged.entry(id).or_default();
            for batch in chain[chain.partition_point(|it| it.header().end() <= *logged)..]
                .iter()
                .take_while(|it| has_come(it.header()))
                .cloned()
            {
                *logged = batch.header().end();
                self.log.append(Record::Batch { batch, arrived: now, arrival: Arrival::OnTime });
            }
        }
    }
}
