//! Makes a venue's rosters.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use evencast_proto::SecretKey;
use evencast_types::{
    Committee, Ending, KeyEnd, KeySpan, Member, NodeId, Roster, Rules, TapeEnd, TapeRules, WireSwitch,
};

#[derive(Clone)]
pub struct Signers {
    /// By id, how often the member's key has been replaced. None once it has left.
    generations: Vec<Option<u8>>,
    clerks: Vec<NodeId>,
    terms: TapeRules,
    spans: Vec<KeySpan>,
    committees: Vec<Committee>,
    digests: Vec<[u8; 32]>,
    /// Where the next roster restarts the tape.
    pub restart: Option<TapeEnd>,
    pub wire: WireSwitch,
}

impl Signers {
    pub(crate) fn found(members: usize, clerks: usize, terms: TapeRules) -> Self {
        let (spans, committees, digests) = Default::default();
        let clerks = (0..clerks as u16).map(NodeId).collect();
        let mut signers = Self {
            generations: vec![Some(0); members],
            clerks,
            terms,
            spans,
            committees,
            digests,
            restart: None,
            wire: WireSwitch::NEWEST,
        };
        (0..members as u16).for_each(|id| signers.open_span(NodeId(id)));
        signers
    }

    pub fn key(&self, id: NodeId) -> SecretKey {
        let generation = self.generations[id.index()].unwrap_or(0);
        let [low, high] = id.0.to_le_bytes();
        SecretKey::from_bytes(blake3::hash(&[low, high, generation]).into())
    }

    pub fn set_clerks(&mut self, ids: impl IntoIterator<Item = u16>) {
        self.clerks = ids.into_iter().map(NodeId).collect();
        self.clerks.sort();
    }

    pub fn remove(&mut self, id: u16) {
        self.end_span(NodeId(id), Ending::Removed);
        self.generations[usize::from(id)] = None;
        self.clerks.retain(|it| it.0 != id);
    }

    pub fn replace_key(&mut self, id: u16) {
        self.end_span(NodeId(id), Ending::Replaced);
        self.generations[usize::from(id)].iter_mut().for_each(|it| *it += 1);
        self.open_span(NodeId(id));
    }

    fn number(&self) -> u32 {
        self.digests.len() as u32
    }

    fn open_span(&mut self, id: NodeId) {
        self.spans.push(KeySpan::open(id, self.key(id).public(), self.number()));
    }

    fn end_span(&mut self, id: NodeId, cause: Ending) {
        let end = KeyEnd { roster: self.number(), cause };
        self.spans.iter_mut().filter(|it| it.member == id).for_each(|it| _ = it.end.get_or_insert(end));
    }

    /// The next roster, with the changes since the last.
    pub(crate) fn sign(&mut self) -> Arc<Roster> {
        let number = self.number();
        let members = self.spans.iter().filter(|it| it.end.is_none()).map(|span| Member {
            id: span.member,
            name: format!("m{}", span.member),
            keys: vec![span.key],
            address: SocketAddrV4::new(Ipv4Addr::LOCALHOST, span.member.0),
            gateway: None,
        });
        let roster =
            Roster::new("clerks".to_owned(), [0; 32], Rules::default(), members.collect(), Vec::new());
        let roster = roster.expect("the members are distinct");
        let clerks: Vec<_> = self.clerks.iter().filter_map(|&id| roster.member(id)).map(Into::into).collect();
        if self.restart.is_some() || self.committees.last().is_none_or(|it| it.clerks != clerks) {
            self.committees.push(Committee {
                from: number,
                clerks,
                restart: self.restart.take(),
                continues: None,
            });
        }
        self.digests.push(blake3::hash(&number.to_le_bytes()).into());
        let roster = roster.with_history(number, self.spans.clone()).with_committees(self.committees.clone());
        Arc::new(roster.with_digests(self.digests.clone()).with_tape(self.terms).with_wire(self.wire))
    }
}
