//! A roster as TOML has it, and the checks that name the line of a mistake.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_proto::crypto;
use evencast_roster::{
    Amendment, Fact, Founding, Key, ListedAnchor, Listing, Rotation, Signers, SiteFault, Terms, site_faults,
    typed_date,
};
use evencast_types::{
    Date, Departure, MOST_VENUE_LENDERS, Member, NodeId, PrefixNote, PublicKey, Roster, RosterError, Rules,
};
use hex::FromHex;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use toml::Spanned;
use unicode_normalization::UnicodeNormalization;

use crate::file::{FileError, Source, VERSION};
use crate::tape::WrittenTape;

const MAX_NAME_BYTES: usize = 64;

pub(crate) fn venue_text(roster: &Roster) -> String {
    text_of(roster, None)
}

pub(crate) fn founding_text(terms: &Terms) -> String {
    text_of(&terms.roster(), Some(WrittenSigners::new(terms.signers(), terms.founding())))
}

fn text_of(roster: &Roster, signers: Option<WrittenSigners>) -> String {
    let rules = roster.rules();
    let written = |member: &Member| WrittenMember {
        former_keys: roster.former_keys(member.id).map(|key| unplaced(key.to_string())).collect(),
        ..member.into()
    };
    let venue = WrittenVenue {
        version: unplaced(VERSION),
        name: unplaced(roster.name().to_owned()),
        seed: unplaced(hex::encode(roster.seed())),
        wire: WrittenTape::wire_from_the_start(roster),
        exported_from: None,
        retired_ids: roster.retired_ids().to_vec(),
        lenders: roster.lenders().iter().copied().map(unplaced).collect(),
        departures: roster.departures().iter().map(WrittenDeparture::from).collect(),
        rules: WrittenRules {
            max_delay_ms: Some(unplaced(rules.max_delay.as_millis() as u32)),
            max_last_link_us: Some(unplaced(rules.max_last_link.as_micros() as u32)),
            pinned_only: Some(rules.pinned_only),
            max_orders_per_s: Some(unplaced(rules.max_orders_per_s)),
            max_bytes_per_s: Some(unplaced(rules.max_bytes_per_s)),
        },
        tape: WrittenTape::of(roster),
        signers: signers.map(unplaced),
        amendment: Vec::new(),
        rotation: Vec::new(),
        member: roster.members().map(written).collect(),
        prefix: roster.prefixes().iter().map(WrittenPrefix::from).collect(),
    };
    toml::to_string(&venue).expect("every field is a TOML value")
}

pub(crate) fn unplaced<T>(value: T) -> Spanned<T> {
    Spanned::new(0..0, value)
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenVenue {
    version: Spanned<u32>,
    name: Spanned<String>,
    seed: Spanned<String>,
    wire: Option<Spanned<u8>>,
    /// Only in a file that was exported for editing: the number and digest of its roster.
    #[serde(default, skip_serializing)]
    pub exported_from: Option<String>,
    /// An id names a stream of orders for ever, so a new member must not take an old one's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    retired_ids: Vec<NodeId>,
    /// One whose id is retired is a lender no more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lenders: Vec<Spanned<NodeId>>,
    /// Release 0.3.0 wrote these, and a founding's digest covers them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    departures: Vec<WrittenDeparture>,
    #[serde(default)]
    rules: WrittenRules,
    tape: Option<WrittenTape>,
    pub signers: Option<Spanned<WrittenSigners>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    member: Vec<WrittenMember>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    prefix: Vec<WrittenPrefix>,
    #[serde(default, skip_serializing)]
    pub amendment: Vec<Amendment>,
    #[serde(default, skip_serializing)]
    pub rotation: Vec<Rotation>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenDeparture {
    id: NodeId,
    last_id: NodeId,
    key: Option<Key>,
}

impl From<&Departure> for WrittenDeparture {
    fn from(&Departure { id, last_id, key }: &Departure) -> Self {
        Self { id, last_id, key: key.map(Key::from) }
    }
}

impl From<WrittenDeparture> for Departure {
    fn from(WrittenDeparture { id, last_id, key }: WrittenDeparture) -> Self {
        Self { id, last_id, key: key.map(PublicKey::from) }
    }
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenSigners {
    threshold: u8,
    keys: Vec<Key>,
    /// Release 0.2.0 did not write it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    signed_founding: bool,
}

impl WrittenSigners {
    pub fn new(Signers { threshold, keys }: &Signers, founding: Founding) -> Self {
        Self { threshold: *threshold, keys: keys.clone(), signed_founding: founding == Founding::Signed }
    }

    pub fn into_parts(self) -> (Signers, Founding) {
        let founding = if self.signed_founding { Founding::Signed } else { Founding::Unsigned };
        (Signers { threshold: self.threshold, keys: self.keys }, founding)
    }
}

#[derive(Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct WrittenRules {
    max_delay_ms: Option<Spanned<u32>>,
    max_last_link_us: Option<Spanned<u32>>,
    pinned_only: Option<bool>,
    max_orders_per_s: Option<Spanned<u32>>,
    max_bytes_per_s: Option<Spanned<u32>>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenMember {
    id: Spanned<u16>,
    name: Spanned<String>,
    keys: Spanned<Vec<Spanned<String>>>,
    /// By these, orders from before a rotation can still be verified.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_keys: Vec<Spanned<String>>,
    address: Spanned<String>,
    gateway: Option<Ipv4Addr>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct WrittenPrefix {
    prefix: Spanned<Ipv4Net>,
    #[serde(default)]
    pinned: bool,
    last_link_us: Option<Spanned<u32>>,
    slow_hop_us: Option<Spanned<u32>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    landmarks: Vec<Spanned<Ipv4Addr>>,
    gateway: Option<Spanned<Ipv4Addr>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    anchors: Vec<Spanned<ListedAnchor>>,
    last_router: Option<Spanned<Ipv4Addr>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inlets: Vec<Spanned<Ipv4Addr>>,
    #[serde(default, deserialize_with = "typed_date")]
    checked: Option<Date>,
}

impl From<&Member> for WrittenMember {
    fn from(member: &Member) -> Self {
        Self {
            id: unplaced(member.id.0),
            name: unplaced(member.name.clone()),
            keys: unplaced(member.keys.iter().map(|key| unplaced(key.to_string())).collect()),
            former_keys: Vec::new(),
            address: unplaced(member.address.to_string()),
            gateway: member.gateway,
        }
    }
}

impl From<&PrefixNote> for WrittenPrefix {
    fn from(note: &PrefixNote) -> Self {
        let Listing {
            prefix,
            pinned,
            last_link_us,
            landmarks,
            gateway,
            anchors,
            last_router,
            checked,
            slow_hop_us,
            inlets,
        } = note.into();
        Self {
            prefix: unplaced(prefix),
            pinned,
            last_link_us: last_link_us.map(unplaced),
            slow_hop_us: slow_hop_us.map(unplaced),
            landmarks: landmarks.into_iter().map(unplaced).collect(),
            gateway: gateway.map(unplaced),
            anchors: anchors.into_iter().map(unplaced).collect(),
            last_router: last_router.map(unplaced),
            inlets: inlets.into_iter().map(unplaced).collect(),
            checked,
        }
    }
}

impl WrittenVenue {
    pub fn check(mut self, source: Source) -> Result<Roster, FileError> {
        source.check_version(&self.version)?;
        let name = check_name(source, &self.name)?;
        let seed = FromHex::from_hex(self.seed.get_ref())
            .map_err(|_| source.error(self.seed.span(), "the seed must be 64 hex digits"))?;
        let rules = self.rules.check(source, self.signers.is_some())?;
        let members = self.check_members(source)?;
        let prefixes = self.check_prefixes(source)?;
        let mut former_keys = Vec::new();
        for (written, member) in self.member.iter().zip(&members) {
            for key in &written.former_keys {
                former_keys.push((member.id, check_key(source, key)?));
            }
        }
        let roster =
            Roster::new(name, seed, rules, members, prefixes).map_err(|error| self.blame(source, error))?;
        let roster = roster
            .with_former_keys(former_keys)
            .with_retired_ids(std::mem::take(&mut self.retired_ids))
            .with_departures(self.departures.drain(..).map(Departure::from).collect());
        let mut lenders = Vec::new();
        for lender in self.lenders.iter().filter(|it| !roster.retired_ids().contains(it.get_ref())) {
            let id = *lender.get_ref();
            if roster.member(id).is_none() {
                return Err(source.error(lender.span(), format!("the lender {id} is no member")));
            }
            if lenders.contains(&id) || lenders.len() == MOST_VENUE_LENDERS {
                let cause = format!("a venue has up to {MOST_VENUE_LENDERS} lenders, each named once");
                return Err(source.error(lender.span(), cause));
            }
            lenders.push(id);
        }
        let roster = self
            .tape
            .take()
            .unwrap_or_default()
            .or_wire(self.wire.take())
            .added_to(roster.with_lenders(&lenders), source)?;
        site_faults(&roster).into_iter().try_for_each(|fault| self.blame_site(source, fault))?;
        Ok(roster)
    }

    fn check_members(&self, source: Source) -> Result<Vec<Member>, FileError> {
        let retired: HashSet<_> = self.retired_ids.iter().collect();
        let mut names = HashSet::new();
        let check = |written: &WrittenMember| {
            let member = written.check(source)?;
            if retired.contains(&member.id) {
                let cause = format!("the id {} is in retired_ids; a new member needs a new id", member.id);
                return Err(source.error(written.id.span(), cause));
            }
            if !names.insert(member.name.clone()) {
                return Err(
                    source.error(written.name.span(), format!("two members are named {:?}", member.name))
                );
            }
            Ok(member)
        };
        self.member.iter().map(check).collect()
    }

    fn check_prefixes(&self, source: Source) -> Result<Vec<PrefixNote>, FileError> {
        let mut seen = HashSet::new();
        let check = |written: &WrittenPrefix| {
            let WrittenPrefix { ref prefix, pinned, checked, .. } = *written;
            if !seen.insert(*prefix.get_ref()) {
                return Err(source.error(prefix.span(), format!("{} is listed twice", prefix.get_ref())));
            }
            let listing = Listing {
                prefix: value_of(prefix),
                pinned,
                last_link_us: written.last_link_us.as_ref().map(value_of),
                slow_hop_us: written.slow_hop_us.as_ref().map(value_of),
                landmarks: written.landmarks.iter().map(value_of).collect(),
                gateway: written.gateway.as_ref().map(value_of),
                anchors: written.anchors.iter().map(value_of).collect(),
                last_router: written.last_router.as_ref().map(value_of),
                inlets: written.inlets.iter().map(value_of).collect(),
                checked,
            };
            Ok(listing.into())
        };
        self.prefix.iter().map(check).collect()
    }

    /// Lets it pass if release 0.2.0 could have written it.
    fn blame_site(&self, source: Source, fault: SiteFault) -> Result<(), FileError> {
        let written = self.prefix.iter().find(|it| *it.prefix.get_ref() == fault.prefix);
        let written = written.expect("the roster was made from this file");
        let is_strict = self.signers.as_ref().is_some_and(|it| it.get_ref().signed_founding);
        let span = match fault.fact {
            Fact::Anchor(place) if place < written.landmarks.len() && fault.was_allowed && !is_strict => {
                return Ok(());
            }
            Fact::Anchor(place) => written
                .landmarks
                .iter()
                .map(Spanned::span)
                .chain(written.anchors.iter().map(Spanned::span))
                .nth(place),
            Fact::LastLink => written.last_link_us.as_ref().map(Spanned::span),
            Fact::SlowHop => written.slow_hop_us.as_ref().map(Spanned::span),
            Fact::Gateway => written.gateway.as_ref().map(Spanned::span),
            Fact::LastRouter => written.last_router.as_ref().map(Spanned::span),
            Fact::Inlet(place) => written.inlets.get(place).map(Spanned::span),
            Fact::Prefix => None,
        };
        Err(source.error(span.unwrap_or(written.prefix.span()), fault.cause))
    }

    /// Finds the line of a fault that only the whole roster shows.
    fn blame(&self, source: Source, error: RosterError) -> FileError {
        let last = |id: NodeId| self.member.iter().rfind(|member| *member.id.get_ref() == id.0);
        let span = match error {
            RosterError::RepeatedId(id) => last(id).map(|member| member.id.span()),
            RosterError::RepeatedKey(_, id) | RosterError::KeyCount(id) => {
                last(id).map(|member| member.keys.span())
            }
            RosterError::RepeatedAddress(_, id) => last(id).map(|member| member.address.span()),
            RosterError::Rules => None,
        };
        span.map_or_else(|| FileError::new(source.path, &error), |span| source.error(span, &error))
    }
}

impl WrittenRules {
    fn check(&self, source: Source, has_signers: bool) -> Result<Rules, FileError> {
        let delay_ms = source.within(&self.max_delay_ms, "max_delay_ms", 0..=1000)?;
        let last_link_us = source.within(&self.max_last_link_us, "max_last_link_us", 0..=1_000_000)?;
        let orders_per_s = source.within(&self.max_orders_per_s, "max_orders_per_s", 1..=u32::MAX)?;
        let bytes_per_s = source.within(&self.max_bytes_per_s, "max_bytes_per_s", 1..=u32::MAX)?;
        let default = Rules::default();
        Ok(Rules {
            max_delay: delay_ms.map_or(default.max_delay, |ms| Duration::from_millis(ms.into())),
            max_last_link: last_link_us.map_or(default.max_last_link, |us| Duration::from_micros(us.into())),
            pinned_only: self.pinned_only.unwrap_or(has_signers),
            max_orders_per_s: orders_per_s.unwrap_or(default.max_orders_per_s),
            max_bytes_per_s: bytes_per_s.unwrap_or(default.max_bytes_per_s),
        })
    }
}

impl WrittenMember {
    fn check(&self, source: Source) -> Result<Member, FileError> {
        let address = self.address.get_ref().parse().ok().filter(is_reachable).ok_or_else(|| {
            let cause = format!("{:?} is not one host's IPv4 address and port", self.address.get_ref());
            source.error(self.address.span(), cause + ", such as \"192.0.2.7:7400\"")
        })?;
        Ok(Member {
            id: NodeId(*self.id.get_ref()),
            name: check_name(source, &self.name)?,
            keys: self.keys.get_ref().iter().map(|key| check_key(source, key)).collect::<Result<_, _>>()?,
            address,
            gateway: self.gateway,
        })
    }
}

fn value_of<T: Copy>(spanned: &Spanned<T>) -> T {
    *spanned.get_ref()
}

fn check_key(source: Source, key: &Spanned<String>) -> Result<PublicKey, FileError> {
    match key.get_ref().parse() {
        Ok(parsed) if crypto::is_usable(&parsed) => Ok(parsed),
        Ok(_) => Err(source.error(key.span(), "this is not an Ed25519 public key; is a digit wrong?")),
        Err(_) => Err(source.error(key.span(), "a public key is 64 hex digits")),
    }
}

fn is_reachable(address: &SocketAddrV4) -> bool {
    let ip = address.ip();
    address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && !ip.is_broadcast()
}

fn check_name(source: Source, name: &Spanned<String>) -> Result<String, FileError> {
    checked_name(name.get_ref()).map_err(|cause| source.error(name.span(), cause))
}

/// Names reach terminals and logs, so they hold no control characters. A space at either end
/// would make two names, or two venues, that look the same, and so would accents saved another way.
pub fn checked_name(name: &str) -> Result<String, String> {
    let text: String = name.nfc().collect();
    if !(1..=MAX_NAME_BYTES).contains(&text.len())
        || text.chars().any(char::is_control)
        || text.trim() != text
    {
        return Err(format!(
            "a name is 1 to {MAX_NAME_BYTES} bytes, with no control characters or outer spaces"
        ));
    }
    Ok(text)
}
