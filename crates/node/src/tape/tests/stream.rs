//! A model of the core. It opens its chain at each start, publishes, offers what is overdue, and fills the log.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::{Final, Production, Record, SecretKey, Store};
use evencast_store::Log;
use evencast_types::{Arrival, NodeId, OrderId, Sequence, WallTime};

use super::signers::VENUE;

const HOLD: Duration = Duration::from_millis(60);
const OVERDUE: Duration = Duration::from_millis(700);
const MOST_UNCONFIRMED: usize = 8;

/// All that each member has ever signed.
pub type Chains = BTreeMap<NodeId, Vec<Batch>>;

pub struct Stream {
    me: NodeId,
    log: Log,
    /// How many of each publisher's batches the log has.
    logged: BTreeMap<NodeId, usize>,
    /// Where each chain is final. None until the keeper has said.
    finals: Option<BTreeMap<NodeId, Sequence>>,
    opening: Option<Sequence>,
}

impl Stream {
    pub fn new(me: NodeId, log: Log) -> Self {
        Self { me, log, logged: BTreeMap::new(), finals: None, opening: None }
    }

    pub fn handle_final(&mut self, news: &Final) {
        let finals = self.finals.get_or_insert_default();
        for link in &news.links {
            let end = finals.entry(link.publisher).or_default();
            *end = link.place.end.max(*end);
        }
    }

    fn final_end(&self, publisher: NodeId) -> Sequence {
        self.finals.as_ref().and_then(|it| it.get(&publisher).copied()).unwrap_or_default()
    }

    pub fn has_opened(&self) -> bool {
        self.opening.is_some_and(|it| it <= self.final_end(self.me))
    }

    /// Whether an order that it has signed since then is confirmed.
    pub fn has_traded(&self, chains: &Chains, since: WallTime) -> bool {
        let is_proof =
            |it: &Header| it.count > 0 && it.instant > since && it.end() <= self.final_end(self.me);
        self.has_opened() && chains[&self.me].iter().any(|it| is_proof(it.header()))
    }

    fn unconfirmed<'a>(&self, chains: &'a Chains) -> &'a [Batch] {
        let chain = chains.get(&self.me).map_or(&[][..], |it| it);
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
        let (chain, mut draft) = (chains.entry(self.me).or_default(), Draft::default());
        let previous = chain.last().map_or_else(Place::default, |it| it.receipt().place());
        let first = previous.end + if is_opening { 1 << 20 } else { 0 };
        match is_opening {
            true => self.opening = Some(first),
            false => draft.push(OrderId(first.0.into()), &[7; 1000]),
        }
        let header = Header { publisher: self.me, previous, first, count: 0, instant: now + HOLD };
        chain.push(draft.sign::<Production>(header, key, VENUE));
        chain.last().filter(|_| !is_opening).cloned()
    }

    pub fn offers(&self, chains: &Chains, now: WallTime) -> Vec<Batch> {
        let is_due = |it: &&Batch| it.header().count == 0 || it.header().instant + OVERDUE < now;
        self.unconfirmed(chains).iter().filter(|_| self.opening.is_some()).filter(is_due).cloned().collect()
    }

    /// No stream has an opening before it is final.
    pub fn take_in(&mut self, chains: &Chains, peers: &[NodeId], now: WallTime) {
        for (&id, chain) in chains {
            let (end, is_heard) = (self.final_end(id), id == self.me || peers.contains(&id));
            let has_come = |it: &Header| it.end() <= end || is_heard && it.count > 0 && it.instant <= now;
            let logged = self.logged.entry(id).or_default();
            for batch in chain[*logged..].iter().take_while(|it| has_come(it.header())).cloned() {
                self.log.append(Record::Batch { batch, arrived: now, arrival: Arrival::OnTime });
                *logged += 1;
            }
        }
    }
}
