//! Who is in the venue, and the rules that they share.

use std::collections::HashMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::str::FromStr;
use std::time::Duration;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{Committee, Ending, Firms, KeyEnd, KeySpan, PrefixNote, TapeRules, USUAL_CLERKS, WireSwitch};

/// A member's number. It outlives key rotations, and names the member's stream of orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An Ed25519 public key, written as 64 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    /// One key, or two while it rotates. Either may sign.
    pub keys: Vec<PublicKey>,
    pub address: SocketAddrV4,
    /// The member's own claim about its gateway. It is checked, never believed.
    pub gateway: Option<Ipv4Addr>,
}

/// A holder of a member's seat whom the signers installed, without the last holder's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub member: NodeId,
    /// The number of the roster that did it.
    pub roster: u32,
    /// The key that it was given, and those that it has rotated to.
    pub keys: Vec<PublicKey>,
}

/// A member or a key that left before roster 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departure {
    pub id: NodeId,
    /// It means nothing now, but a founding's digest covers it.
    pub last_id: NodeId,
    /// The key that ended. Release 0.3.0 noted none for a member that left.
    pub key: Option<PublicKey>,
}

/// In a venue of up to this many, the share that is listed says too little.
const FEW_MEMBERS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The longest one-way delay that is credited, so that one remote node cannot slow everyone.
    pub max_delay: Duration,
    /// The most that is credited for the last link of a pinned prefix whose note gives no length. A host
    /// can win this much with a steady queue.
    pub max_last_link: Duration,
    /// Credit nothing to a member outside the pinned prefixes, not even the way to the hop before its router.
    pub pinned_only: bool,
    /// What one publisher may send.
    pub max_orders_per_s: u32,
    pub max_bytes_per_s: u32,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            max_delay: Duration::from_millis(175),
            max_last_link: Duration::ZERO,
            pinned_only: false,
            max_orders_per_s: 50_000,
            max_bytes_per_s: 16_000_000,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("two members have the id {0}")]
    RepeatedId(NodeId),
    #[error("members {0} and {1} have the same key")]
    RepeatedKey(NodeId, NodeId),
    #[error("members {0} and {1} have the same address")]
    RepeatedAddress(NodeId, NodeId),
    #[error("member {0} must have one key, or two while it rotates")]
    KeyCount(NodeId),
    #[error("the longest delay must be at most one second, and the rates above zero")]
    Rules,
}

// Threads read it while another clones its `Arc` for each batch. So aligned, it shares no cache line with those counts.
#[derive(Clone, Debug, PartialEq, Eq)]
#[repr(align(64))]
pub struct Roster {
    name: String,
    seed: [u8; 32],
    rules: Rules,
    by_id: Vec<Option<Member>>,
    ids: Vec<NodeId>,
    prefixes: Vec<PrefixNote>,
    /// By id, the place in `prefixes` of the longest one that holds the member.
    notes: Vec<Option<u32>>,
    lists_most: bool,
    former_keys: Vec<(NodeId, PublicKey)>,
    retired_ids: Vec<NodeId>,
    departures: Vec<Departure>,
    replacements: Vec<Replacement>,
    /// None if the venue has no signers.
    number: Option<u32>,
    /// In order of member.
    key_spans: Vec<KeySpan>,
    /// Of each roster up to this one, by number.
    digests: Vec<[u8; 32]>,
    clerks: Vec<NodeId>,
    names_clerks: bool,
    committees: Vec<Committee>,
    firms: Firms,
    /// By firm, as far as the last whose share has been set.
    shares: Vec<u16>,
    /// Each roster that has lengthened the auctions, with their new step in ms.
    longer_auctions: Vec<(u32, u16)>,
    tape: TapeRules,
    wire: WireSwitch,
    lenders: Vec<NodeId>,
}

impl Roster {
    /// `seed` draws panels, watchers and assessors. It must be fixed after the members are.
    pub fn new(
        name: String,
        seed: [u8; 32],
        rules: Rules,
        members: Vec<Member>,
        prefixes: Vec<PrefixNote>,
    ) -> Result<Self, RosterError> {
        if rules.max_delay > Duration::from_secs(1)
            || rules.max_orders_per_s == 0
            || rules.max_bytes_per_s == 0
        {
            return Err(RosterError::Rules);
        }
        let mut by_id = vec![None; members.iter().map(|member| member.id.index() + 1).max().unwrap_or(0)];
        let (mut keys, mut addresses) = (HashMap::new(), HashMap::new());
        for member in members {
            let id = member.id;
            if by_id[id.index()].is_some() {
                return Err(RosterError::RepeatedId(id));
            }
            if !(1..=2).contains(&member.keys.len()) {
                return Err(RosterError::KeyCount(id));
            }
            if let Some(other) = member.keys.iter().find_map(|key| keys.insert(*key, id)) {
                return Err(RosterError::RepeatedKey(other, id));
            }
            if let Some(other) = addresses.insert(member.address, id) {
                return Err(RosterError::RepeatedAddress(other, id));
            }
            by_id[id.index()] = Some(member);
        }
        let ids: Vec<_> = by_id.iter().flatten().map(|member| member.id).collect();
        let founders: Vec<_> = ids.iter().copied().take(USUAL_CLERKS).collect();
        let places: HashMap<_, _> = prefixes.iter().map(|note| note.prefix.trunc()).zip(0..).collect();
        let note_on = |member: &Member| {
            let mut holding =
                std::iter::successors(Some(Ipv4Net::from(*member.address.ip())), Ipv4Net::supernet);
            holding.find_map(|prefix| places.get(&prefix).copied())
        };
        let notes: Vec<_> = by_id.iter().map(|member| member.as_ref().and_then(note_on)).collect();
        let listed = notes.iter().flatten().filter(|&&place| prefixes[place as usize].lists()).count();
        let members = by_id.iter().flatten().count();
        Ok(Self {
            digests: vec![first_digest(&name, &seed, by_id.iter().flatten())],
            clerks: Vec::new(),
            names_clerks: false,
            committees: Vec::new(),
            firms: Firms::default(),
            shares: Vec::new(),
            longer_auctions: Vec::new(),
            tape: TapeRules::default(),
            wire: WireSwitch::default(),
            lenders: Vec::new(),
            lists_most: members > FEW_MEMBERS && listed * 6 >= members * 5,
            name,
            seed,
            rules,
            by_id,
            ids,
            prefixes,
            notes,
            former_keys: Vec::new(),
            retired_ids: Vec::new(),
            departures: Vec::new(),
            replacements: Vec::new(),
            number: None,
            key_spans: Vec::new(),
        }
        .with_former_keys(Vec::new())
        .with_first_committee(&founders))
    }

    /// Names these members as the clerks of roster 0.
    #[must_use]
    pub fn with_clerks(mut self, ids: &[NodeId]) -> Self {
        self = Self { names_clerks: true, ..self.with_first_committee(ids) };
        let ids: Vec<_> = self.clerks.iter().flat_map(|id| id.0.to_le_bytes()).collect();
        self.digests[0] = blake3::keyed_hash(&self.digests[0], &ids).into();
        self
    }

    /// False while the clerks are the founders, since nobody has named others.
    pub fn names_clerks(&self) -> bool {
        self.names_clerks
    }

    fn with_first_committee(self, ids: &[NodeId]) -> Self {
        let clerks: Vec<_> = self.members().filter(|it| ids.contains(&it.id)).map(Into::into).collect();
        self.with_committees(
            (!clerks.is_empty())
                .then_some(Committee { from: 0, clerks, restart: None, continues: None })
                .into_iter()
                .collect(),
        )
    }

    /// See [`Self::committees`].
    #[must_use]
    pub fn with_committees(self, committees: Vec<Committee>) -> Self {
        let present = committees.last().into_iter().flat_map(|it| &it.clerks).map(|it| it.id);
        Self { clerks: present.filter(|&id| self.member(id).is_some()).collect(), committees, ..self }
    }

    /// In ascending order. Each is a member, and a venue that has a member has a clerk.
    pub fn clerks(&self) -> &[NodeId] {
        &self.clerks
    }

    /// Every committee that the venue has had, the founding one first and the present one last.
    pub fn committees(&self) -> &[Committee] {
        &self.committees
    }

    #[must_use]
    pub fn with_firms(self, firms: Firms) -> Self {
        Self { firms, ..self }
    }

    /// A firm has the share that was last set for any of its nodes. Give the roster its number and its firms first.
    #[must_use]
    pub fn with_shares(mut self, shares: &[(NodeId, u16)]) -> Self {
        for &(id, share) in shares {
            let id = self.firms.of(id, self.number());
            self.shares.resize(self.shares.len().max(id.index() + 1), 1);
            self.shares[id.index()] = share;
        }
        self
    }

    /// That of the member's firm. Under load, the busiest firms are held to rates in proportion to their shares.
    pub fn share(&self, id: NodeId) -> u16 {
        self.shares.get(self.firms.of(id, self.number()).index()).copied().unwrap_or(1)
    }

    pub fn firms(&self) -> &Firms {
        &self.firms
    }

    #[must_use]
    pub fn with_longer_auctions(self, longer_auctions: Vec<(u32, u16)>) -> Self {
        Self { longer_auctions, ..self }
    }

    /// The longest step, in ms, to which a roster after `first` and up to `last` has lengthened the auctions.
    pub fn longer_auction_between(&self, first: u32, last: u32) -> Option<u16> {
        self.longer_auctions.iter().filter(|it| first < it.0 && it.0 <= last).map(|it| it.1).max()
    }

    /// None for a roster later than this one.
    pub fn committee_of(&self, number: u32) -> Option<&Committee> {
        self.committees.iter().rfind(|it| it.from <= number).filter(|_| number <= self.number())
    }

    #[must_use]
    pub fn with_tape(self, tape: TapeRules) -> Self {
        Self { tape, ..self }
    }

    #[must_use]
    pub fn with_wire(self, wire: WireSwitch) -> Self {
        Self { wire, ..self }
    }

    pub fn wire(&self) -> WireSwitch {
        self.wire
    }

    /// Names these as the venue's lenders, but for any that is no member.
    #[must_use]
    pub fn with_lenders(self, ids: &[NodeId]) -> Self {
        Self { lenders: self.ids().iter().copied().filter(|id| ids.contains(id)).collect(), ..self }
    }

    /// In ascending order. Each lends to any member that chooses to trust them.
    pub fn lenders(&self) -> &[NodeId] {
        &self.lenders
    }

    pub fn tape(&self) -> TapeRules {
        self.tape
    }

    /// `digests` has one for each roster up to this one.
    #[must_use]
    pub fn with_digests(self, digests: Vec<[u8; 32]>) -> Self {
        Self { digests, ..self }
    }

    /// See [`Self::digest_of`].
    pub fn digest(&self) -> [u8; 32] {
        *self.digests.last().expect("there is a roster 0")
    }

    /// What the signers signed. For roster 0 it covers the venue's name, its seed, its members' keys and its clerks, so
    /// it stays the same when a running venue names signers.
    pub fn digest_of(&self, number: u32) -> Option<[u8; 32]> {
        self.digests.get(number as usize).copied()
    }

    /// Makes this roster `number` of a venue with signers. `key_spans` has every key that the venue has ever listed.
    #[must_use]
    pub fn with_history(self, number: u32, mut key_spans: Vec<KeySpan>) -> Self {
        key_spans.sort_by_key(|it| it.member);
        Self { number: Some(number), key_spans, ..self }
    }

    /// It is always 0 in a venue with no signers.
    pub fn number(&self) -> u32 {
        self.number.unwrap_or(0)
    }

    pub fn has_signers(&self) -> bool {
        self.number.is_some()
    }

    /// Every key that the member has had, the oldest first, even if it has left. Of the time before roster 0 it has
    /// only the members' former keys.
    pub fn key_spans(&self, id: NodeId) -> &[KeySpan] {
        let place =
            |is_before: &dyn Fn(NodeId) -> bool| self.key_spans.partition_point(|it| is_before(it.member));
        &self.key_spans[place(&|other| other < id)..place(&|other| other <= id)]
    }

    pub fn all_key_spans(&self) -> &[KeySpan] {
        &self.key_spans
    }

    /// The ids of members that have left. Their orders are still fetched by nodes that lack them.
    #[must_use]
    pub fn with_retired_ids(mut self, retired_ids: Vec<NodeId>) -> Self {
        let limit = retired_ids.iter().map(|id| id.index() + 1).fold(self.by_id.len(), usize::max);
        self.by_id.resize(limit, None);
        Self { retired_ids, ..self }
    }

    /// The earliest comes first.
    #[must_use]
    pub fn with_departures(self, departures: Vec<Departure>) -> Self {
        Self { departures, ..self }
    }

    pub fn departures(&self) -> &[Departure] {
        &self.departures
    }

    #[must_use]
    pub fn with_replacements(mut self, mut replacements: Vec<Replacement>) -> Self {
        replacements.sort_by_key(|it| it.member);
        self.replacements = replacements;
        self
    }

    pub fn replacements(&self, id: NodeId) -> impl Iterator<Item = &Replacement> {
        let first = self.replacements.partition_point(|it| it.member < id);
        self.replacements[first..].iter().take_while(move |it| it.member == id)
    }

    pub fn retired_ids(&self) -> &[NodeId] {
        &self.retired_ids
    }

    /// Keys that members have rotated away from, so that their old orders can still be verified.
    #[must_use]
    pub fn with_former_keys(mut self, former_keys: Vec<(NodeId, PublicKey)>) -> Self {
        if !self.has_signers() {
            let end = Some(KeyEnd { roster: 0, cause: Ending::Rotated });
            let former = former_keys.iter().map(|&(member, key)| KeySpan { member, key, from: 0, end });
            let present =
                self.members().flat_map(|it| it.keys.iter().map(|&key| KeySpan::open(it.id, key, 0)));
            self.key_spans = former.chain(present).collect();
            self.key_spans.sort_by_key(|it| it.member);
        }
        Self { former_keys, ..self }
    }

    pub fn former_keys(&self, id: NodeId) -> impl Iterator<Item = &PublicKey> {
        self.former_keys.iter().filter(move |(owner, _)| *owner == id).map(|(_, key)| key)
    }

    /// The venue's name. Keys and signatures are bound to it, so it never changes.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn prefixes(&self) -> &[PrefixNote] {
        &self.prefixes
    }

    /// The member earns no credit, since the venue goes by what it lists and does not list it. That is so under
    /// `pinned_only`, and where so few are left out that all of them may collude.
    pub fn bars(&self, id: NodeId) -> bool {
        (self.rules.pinned_only || self.lists_most) && !self.note_on(id).is_some_and(PrefixNote::lists)
    }

    /// The venue's note on the longest prefix that holds the member.
    pub fn note_on(&self, id: NodeId) -> Option<&PrefixNote> {
        self.notes.get(id.index())?.map(|place| &self.prefixes[place as usize])
    }

    /// The member's site, if the roster names its gateway or an anchor. Such a member is never surveyed.
    pub fn site(&self, id: NodeId) -> Option<&PrefixNote> {
        self.note_on(id).filter(|note| note.is_site())
    }

    /// The same for any address, such as a post's. It looks through every note.
    pub fn site_at(&self, address: std::net::Ipv4Addr) -> Option<&PrefixNote> {
        let holding = self.prefixes.iter().filter(|note| note.prefix.contains(&address));
        holding.max_by_key(|note| note.prefix.prefix_len()).filter(|note| note.is_site())
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.by_id.get(id.index())?.as_ref()
    }

    pub fn member_with_key(&self, key: &PublicKey) -> Option<&Member> {
        self.members().find(|member| member.keys.contains(key))
    }

    /// In order of id.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.by_id.iter().flatten()
    }

    /// In ascending order.
    pub fn ids(&self) -> &[NodeId] {
        &self.ids
    }

    /// One more than the highest id, retired ones included: the length of a table indexed by id.
    pub fn id_limit(&self) -> usize {
        self.by_id.len()
    }

    /// The `count` members that the seed ranks first for `purpose`. A member who joins or leaves
    /// changes at most one place in the draw.
    pub fn draw(&self, purpose: &[u8], count: usize) -> Vec<NodeId> {
        let mut lots = vec![0; self.by_id.len() * 8];
        self.lots(purpose).fill(&mut lots);
        let lots = lots.as_chunks::<8>().0;
        let mut ranked: Vec<_> =
            self.ids.iter().map(|&id| (u64::from_le_bytes(lots[id.index()]), id)).collect();
        if count < ranked.len() {
            ranked.select_nth_unstable(count);
            ranked.truncate(count);
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, id)| id).collect()
    }

    /// Whether `id` is among the first `count` of that draw, once `left_out` is. It stops as soon as so many rank before
    /// `id`, which for most members is after a few hundred lots, however large the venue.
    pub fn is_drawn(&self, purpose: &[u8], count: usize, id: NodeId, left_out: NodeId) -> bool {
        const AT_ONCE: usize = 128;
        let (mut stream, mut own, mut lots) = (self.lots(purpose), [0; 8], [[0; 8]; AT_ONCE]);
        stream.set_position(8 * id.index() as u64);
        stream.fill(&mut own);
        let mut before = 0;
        for ids in self.ids.chunk_by(|a, b| a.index() / AT_ONCE == b.index() / AT_ONCE) {
            stream.set_position((ids[0].index() / AT_ONCE * AT_ONCE * 8) as u64);
            stream.fill(lots.as_flattened_mut());
            let rank = |it: NodeId| (u64::from_le_bytes(lots[it.index() % AT_ONCE]), it);
            before +=
                ids.iter().filter(|&&it| it != left_out && rank(it) < (u64::from_le_bytes(own), id)).count();
            if before >= count {
                return false;
            }
        }
        id != left_out && self.member(id).is_some()
    }

    fn lots(&self, purpose: &[u8]) -> blake3::OutputReader {
        blake3::Hasher::new_keyed(&self.seed).update(purpose).finalize_xof()
    }
}

fn first_digest<'a>(name: &str, seed: &[u8; 32], members: impl Iterator<Item = &'a Member>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("evencast first roster 1");
    hasher.update(blake3::hash(name.as_bytes()).as_bytes()).update(seed);
    for member in members {
        for key in &member.keys {
            hasher.update(&member.id.0.to_le_bytes()).update(&key.0);
        }
    }
    hasher.finalize().into()
}

#[test]
fn one_member_learns_whether_it_is_drawn_without_the_whole_draw() {
    let member = |id: u16| {
        let [high, low] = id.to_be_bytes();
        let (keys, address) =
            (vec![PublicKey(blake3::hash(&[high, low]).into())], format!("10.0.{high}.{low}:7400"));
        Member {
            id: NodeId(id),
            name: id.to_string(),
            keys,
            address: address.parse().unwrap(),
            gateway: None,
        }
    };
    let members = (1..900).filter(|id| id % 7 != 0 && !(256..384).contains(id)).map(member).collect();
    let roster = Roster::new("venue".into(), [3; 32], Rules::default(), members, Vec::new()).unwrap();
    let whole = roster.draw(b"purpose", 41);
    for left_out in [whole[0], whole[40], NodeId(7)] {
        let mut drawn = Vec::from_iter(whole.iter().copied().filter(|&it| it != left_out).take(40));
        drawn.sort_unstable();
        assert!((0..1000).map(NodeId).filter(|&it| roster.is_drawn(b"purpose", 40, it, left_out)).eq(drawn));
    }
}
