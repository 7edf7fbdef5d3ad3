//! One sender and its peers' listed sites, on ways that are written out by hand.

use std::collections::BTreeMap;

use etherparse::{IpNumber, Ipv4Header};
use evencast_types::{Member, PublicKey, Rules};

use crate::listed::watch::word::{Page, Word};
use crate::listed::*;

/// Each router is a number, with its one-way delay from the sender in milliseconds. A site's last router follows.
pub type Hop = (u8, u64);
pub const TRANSIT: [Hop; 8] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (8, 60)];
const OTHER: [Hop; 7] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (30, 12), (31, 12)];

pub const INLET: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 108);

fn address(router: u8) -> Ipv4Addr {
    Ipv4Addr::new(203, 0, 113, router)
}

/// The gateway is 1, and the member 2.
fn in_site(site: u8, host: u8) -> Ipv4Addr {
    Ipv4Addr::new(198, 51, 100 + site, host)
}

fn member(id: u8, address: Ipv4Addr) -> Member {
    Member {
        id: NodeId(id.into()),
        name: id.to_string(),
        keys: vec![PublicKey([id; 32])],
        address: SocketAddrV4::new(address, 7400 + u16::from(id.saturating_sub(2))),
        gateway: None,
    }
}

#[derive(Clone, Copy, Default)]
pub struct Shape {
    /// The far site's is router 8, the other's 31, and the sender's own 3.
    pub has_anchors: bool,
    /// There is a second peer, whose gateway answers, and the sender's own site is listed.
    pub has_others: bool,
}

pub struct Bench {
    pub listed: Listed,
    now: Instant,
    replies: BTreeMap<(Instant, u64), Vec<u8>>,
    luck: ChaCha8Rng,
    seed: u8,
    /// To the far peer's site.
    pub way: &'static [Hop],
    /// To the far peer's own address, if that has been routed away from its site.
    pub members_way: Option<&'static [Hop]>,
    pub gateway_answers: bool,
    pub member_answers: bool,
    /// Its node answers this one's each second, after this much more than the way takes.
    pub node_answers: Option<Duration>,
    echo_at: Instant,
    /// These make no errors, but for `leak` of them. If they are `policed`, the same goes for echoes.
    pub flooded: &'static [u8],
    pub leak: f64,
    pub are_policed: bool,
    /// These make no errors at all.
    pub muted: &'static [u8],
    /// These drop datagrams that are sent to their own addresses.
    pub filtering: &'static [u8],
    /// These ignore echoes.
    pub deaf: &'static [u8],
    /// Nothing gets to these, or past them.
    pub cut: &'static [u8],
    /// In microseconds, what is added to the round trip to a router.
    pub added: fn(u8) -> u64,
    /// Datagrams to these take an ECMP branch that is 1 ms slower than their echoes'.
    pub branching: &'static [u8],
    /// Half of the flows to the far site take this route instead.
    pub other_way: Option<&'static [Hop]>,
    /// The far peer reports each probe that reaches it with no TTL to spare as expired at this address.
    pub forges: Option<Ipv4Addr>,
    /// The sender has told other watchers that the far site is as listed.
    pub has_cleared: bool,
    /// Each page that it has told of the far site's lot.
    pub said: Vec<Vec<Word>>,
    /// It is the echoes that take that branch.
    pub echoes_are_slower: bool,
}

impl Bench {
    pub fn new(Shape { has_anchors, has_others }: Shape, seed: u8) -> Self {
        let site = |id: u8| PrefixNote {
            pinned: true,
            gateway: Some(in_site(id, 1)),
            anchors: Vec::from_iter(
                has_anchors.then(|| Anchor::beside(address([3, 8, 31][usize::from(id)]))),
            ),
            ..PrefixNote::on(format!("{}/24", in_site(id, 0)).parse().unwrap())
        };
        let (members, sites) = if has_others { (0..3, 0..3) } else { (0..2, 1..2) };
        let (members, sites) =
            (members.map(|id| member(id, in_site(id, 2))).collect(), sites.map(site).collect());
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, sites).unwrap();
        let now = Instant::from_nanos(1 << 40);
        Self {
            listed: Listed::new(NodeId(0), Arc::new(roster), [seed; 32], now),
            now,
            replies: BTreeMap::new(),
            luck: ChaCha8Rng::from_seed([seed; 32]),
            seed,
            way: &TRANSIT,
            members_way: None,
            gateway_answers: false,
            member_answers: false,
            node_answers: None,
            echo_at: now,
            flooded: &[],
            leak: 0.0,
            are_policed: false,
            muted: &[],
            filtering: &[],
            deaf: &[],
            cut: &[],
            added: |_| 0,
            branching: &[],
            other_way: None,
            forges: None,
            has_cleared: false,
            said: Vec::new(),
            echoes_are_slower: false,
        }
    }

    /// Puts the far peer's site behind the sender's own router, and lists the sender's anchor for it.
    pub fn move_next_door(&mut self) {
        let (members, mut sites) =
            (self.listed.roster.members().cloned().collect(), self.listed.roster.prefixes().to_vec());
        (self.way, sites[1].anchors) = (&[], sites[0].anchors.clone());
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, sites).unwrap();
        self.listed.set_roster(self.now, Arc::new(roster));
    }

    /// Puts it below the router before the sender's anchor, and lists that anchor for it.
    pub fn move_behind_own_anchor(&mut self) {
        self.move_next_door();
        self.way = &[(1, 0), (2, 0)];
    }

    /// Lists the address from which the far site's last router reports an expired probe, at the end of `TRANSIT`.
    /// The venue grows to 200 members, and the sender is one of that site's first wardens.
    pub fn with_inlet(mut self) -> Self {
        let member = |id: u16| Member {
            id: NodeId(id),
            name: id.to_string(),
            keys: vec![PublicKey(blake3::hash(&id.to_le_bytes()).into())],
            address: SocketAddrV4::new(in_site(2, 2), 7400 + id),
            gateway: None,
        };
        let members: Vec<_> = self.listed.roster.members().cloned().chain((3..200).map(member)).collect();
        let mut sites = self.listed.roster.prefixes().to_vec();
        sites[1].inlets = vec![INLET];
        let roster = |seed| {
            Roster::new("test".into(), [seed; 32], Rules::default(), members.clone(), sites.clone()).unwrap()
        };
        let roster =
            (0..=255).map(roster).find(|it| watch::lot::watchers(it, address(8))[..9].contains(&NodeId(0)));
        self.listed = Listed::new(NodeId(0), Arc::new(roster.unwrap()), self.luck.random(), self.now);
        self
    }

    /// Lists the far site behind that router, with these lengths from there and for its last link.
    pub fn relist(&mut self, anchor: u8, length: Duration, last_link: Option<Duration>) {
        let (members, mut sites) =
            (self.listed.roster.members().cloned().collect(), self.listed.roster.prefixes().to_vec());
        (sites[1].anchors, sites[1].last_link) =
            (vec![Anchor { address: address(anchor), length }], last_link);
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, sites).unwrap();
        self.listed.set_roster(self.now, Arc::new(roster));
    }

    /// Both other members say this of the far site, which is behind that anchor.
    pub fn hear(&mut self, anchor: u8, words: &[Word]) {
        let words = words.iter().map(|&word| (NodeId(1), word)).collect();
        let note = Note::Watched(Page::all(address(anchor), words)).encode();
        for watcher in [1, 2] {
            self.listed.handle_note(self.now, NodeId(watcher), &note);
        }
    }

    /// Gives the sender the next roster, which has these members. Each is its id and its site, and site 3 is behind the
    /// far site's anchor.
    pub fn seat(&mut self, seats: &[(u8, u8)]) {
        let old = self.listed.roster.clone();
        let mut sites = old.prefixes()[..3].to_vec();
        let (prefix, gateway) = (format!("{}/24", in_site(3, 0)).parse().unwrap(), Some(in_site(3, 1)));
        sites.push(PrefixNote { prefix, gateway, ..sites[1].clone() });
        let members = seats.iter().map(|&(id, site)| member(id, in_site(site, 2))).collect();
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, sites).unwrap();
        self.listed.set_roster(self.now, Arc::new(roster.with_history(old.number() + 1, Vec::new())));
    }

    pub fn restart(&mut self) {
        let findings = self.listed.findings();
        self.listed = Listed::new(NodeId(0), self.listed.roster.clone(), self.luck.random(), self.now);
        if let Some(findings) = findings {
            self.listed.restore(findings);
        }
    }

    /// Gives the sender the roster that it has already.
    pub fn renew_roster(&mut self) {
        self.listed.set_roster(self.now, self.listed.roster.clone());
    }

    fn answer(&mut self, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let (header, body) = Ipv4Header::from_slice(probe).unwrap();
        let (to, is_echo) = (Ipv4Addr::from(header.destination), header.protocol == IpNumber::ICMP);
        let is_other =
            blake3::hash(&[&header.destination, &body[2..4], &[self.seed]].concat()).as_bytes()[0] < 128;
        let far_way = self.other_way.filter(|_| is_other && !is_echo).unwrap_or(self.way);
        let (way, answers): (&[Hop], _) = match to.octets() {
            [198, 51, 100, host] => (&[], host == 1),
            [198, 51, 101, host] if self.way.is_empty() => (&[], host == 1 && self.gateway_answers),
            [198, 51, 101 | 103, 1] => (far_way, self.gateway_answers),
            [198, 51, 101, 2] => (self.members_way.unwrap_or(far_way), self.member_answers),
            [198, 51, 101, _] => (far_way, false),
            [198, 51, 102, host] => (&OTHER, host == 1),
            [.., router] => (
                [&TRANSIT[..], &OTHER, self.way].into_iter().find(|it| it.iter().any(|it| it.0 == router))?,
                false,
            ),
        };
        let hops = way.iter().map(|&(router, ms)| (router, address(router), ms));
        let end = way.last().map_or((0, to, 0), |last| (100 + last.0, to, last.1));
        let is_knock =
            self.listed.roster.prefixes().iter().any(|it| !it.inlets.is_empty() && it.prefix.contains(&to));
        let last_router =
            (is_knock && (!answers || to == in_site(1, 2))).then(|| (end.0, address(end.0), end.2));
        let forged = self.forges.filter(|_| is_knock && !answers).map(|from| (0, from, end.2));
        let hops = hops.chain(last_router).chain(forged);
        let reached = hops.chain(answers.then_some(end)).take_while(|it| !self.cut.contains(&it.0));
        let ((router, from, ms), depth) =
            reached.zip(1..).find(|(hop, depth)| hop.1 == to || *depth == header.time_to_live)?;
        let is_lost = self.muted.contains(&router)
            || (self.flooded.contains(&router) && !self.luck.random_bool(self.leak));
        let mut quote = probe.to_vec();
        quote[8] -= depth - 1;
        let icmp = match from == to {
            true if is_echo && self.deaf.contains(&router) => return None,
            true if is_echo && !(is_lost && self.are_policed) => [&[0, 0], &body[2..]].concat(),
            _ if is_lost => return None,
            true if self.filtering.contains(&router) => return None,
            true => [&[3, 3, 0, 0, 0, 0, 0, 0], &quote[..]].concat(),
            false => [&[11, 0, 0, 0, 0, 0, 0, 0], &quote[..]].concat(),
        };
        let (from, length) = (from.octets(), icmp.len() as u16);
        let header = Ipv4Header::new(length, 65 - depth, IpNumber::ICMP, from, header.source).unwrap();
        let branch = 1000 * u64::from(is_echo == self.echoes_are_slower && self.branching.contains(&router));
        let after = Duration::from_micros(ms * 2000 + 50 + (self.added)(router) + branch);
        Some(([&header.to_bytes()[..], &icmp].concat(), after))
    }

    /// Every value that `watch` has had in that time.
    pub fn watch<T: PartialEq>(&mut self, seconds: u64, watch: impl Fn(&Listed) -> T) -> Vec<T> {
        self.watch_for(Duration::from_secs(seconds), watch)
    }

    /// The far site's routers are this much farther, there and back, for so many milliseconds.
    pub fn detour<const MICROS: u64>(&mut self, ms: u64) {
        self.added = |router| if [6, 7, 8, 108].contains(&router) { MICROS } else { 0 };
        self.watch_for(Duration::from_millis(ms), |_| ());
    }

    /// The far peer's copies come this long after their instants, every 50 ms.
    pub fn take_copies(&mut self, seconds: u64, offset_ms: i64) {
        for _ in 0..20 * seconds {
            self.listed.handle_arrival(self.now, NodeId(1), 1, offset_ms * 1_000_000);
            self.watch_for(Duration::from_millis(50), |_| ());
        }
    }

    /// The sender is offered an order.
    pub fn publish(&mut self) {
        self.listed.handle_demand(self.now);
    }

    fn watch_for<T: PartialEq>(&mut self, span: Duration, watch: impl Fn(&Listed) -> T) -> Vec<T> {
        let (end, mut values) = (self.now + span, Vec::new());
        while self.now < end {
            self.listed.handle_timeout(self.now);
            if let Some(wait) = self.node_answers.filter(|_| self.now >= self.echo_at) {
                self.echo_at = self.now + Duration::from_secs(1);
                let way = Duration::from_millis(self.way.last().unwrap().1 * 2);
                self.listed.handle_round_trip(self.now, NodeId(1), way + wait);
            }
            while let Some(output) = self.listed.poll_output() {
                if let Output::Note { bytes, .. } = &output
                    && let Some(Note::Watched(pages)) = Note::decode(bytes)
                {
                    self.has_cleared |=
                        pages.len() == 1 && pages[0].lot == address(8) && pages[0].words.is_empty();
                    if let Some(page) = pages.iter().find(|it| it.lot == address(8)) {
                        self.said.push(page.words.iter().map(|it| it.1).collect());
                    }
                }
                let Output::Probe(probe) = output else { continue };
                let reply = self.answer(&probe.packet);
                self.replies.extend(reply.map(|(reply, after)| ((self.now + after, probe.id.0), reply)));
            }
            self.now = self.listed.poll_timeout().unwrap_or(end).min(end);
            if let Some(next) = self.replies.first_entry().filter(|next| next.key().0 <= self.now) {
                self.now = next.key().0;
                self.listed.handle_icmp(self.now, &next.remove());
            }
            values.push(watch(&self.listed));
        }
        values.dedup();
        values
    }

    /// Every credit that the far peer has had in that time.
    pub fn run(&mut self, seconds: u64) -> Vec<Option<u128>> {
        self.watch(seconds, credit_ms)
    }

    /// Those that it has had while the sender said `fair`.
    pub fn run_fairly(&mut self, seconds: u64) -> Vec<Option<u128>> {
        let fair = self.watch(seconds, |it| (it.readiness() == Readiness::Fair).then(|| credit_ms(it)));
        let mut credits: Vec<_> = fair.into_iter().flatten().collect();
        credits.dedup();
        credits
    }
}

fn credit_ms(listed: &Listed) -> Option<u128> {
    listed.one_way(NodeId(1)).map(|it| it.as_millis())
}
