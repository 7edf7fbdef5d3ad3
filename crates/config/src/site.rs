//! Facts about a member's site, as a command or a request states them.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Anchor, Date, Member, PrefixNote, Roster};
use ipnet::Ipv4Net;

/// What is left out stays as the roster has it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Site {
    pub subnet: Option<Ipv4Net>,
    pub gateway: Option<Ipv4Addr>,
    pub last_link: Option<Duration>,
    pub slow_hop: Option<Duration>,
    pub anchors: Vec<Anchor>,
    pub last_router: Option<Ipv4Addr>,
    /// They replace those that are listed.
    pub inlets: Vec<Ipv4Addr>,
    pub checked: Option<Date>,
}

impl Site {
    /// The prefix that these facts are about. With no subnet, anchors are listed for the host's address alone.
    pub fn prefix_for(&self, host: Ipv4Addr) -> Result<Option<Ipv4Net>, String> {
        match self.subnet {
            Some(subnet) if !subnet.contains(&host) => Err(format!("{host} is not in {subnet}")),
            None if self.gateway.is_some() || self.last_link.is_some() => {
                Err("a gateway or a last link needs its subnet".into())
            }
            None if !self.anchors.is_empty() => Ok(Some(host.into())),
            subnet => Ok(subnet),
        }
    }

    /// The provider's answers, and the host's own word where there is none.
    pub(crate) fn or_own_word(&self, subnet: Option<Ipv4Net>, gateway: Option<Ipv4Addr>) -> Self {
        let subnet = self.subnet.or(subnet);
        let own = gateway.filter(|it| subnet.is_some_and(|subnet| subnet.contains(it)));
        Self { subnet, gateway: self.gateway.or(own), ..self.clone() }
    }

    pub fn added_to(&self, mut note: PrefixNote) -> PrefixNote {
        note.pinned |= self.subnet.is_some();
        note.gateway = self.gateway.or(note.gateway);
        note.last_link = self.last_link.or(note.last_link);
        note.slow_hop = self.slow_hop.or(note.slow_hop).filter(|it| !it.is_zero());
        note.last_router = self.last_router.or(note.last_router);
        note.checked = self.checked.or(note.checked);
        note.change_anchors(|anchors| {
            anchors.retain(|old| self.anchors.iter().all(|new| new.address != old.address || new == old));
            let added: Vec<_> = self.anchors.iter().filter(|new| !anchors.contains(new)).collect();
            anchors.extend(added);
            anchors.sort_by_key(|anchor| anchor.length);
        });
        if !self.inlets.is_empty() {
            note.inlets.clone_from(&self.inlets);
        }
        note
    }
}

/// What the roster must still say before the member can be served on time, and what it costs meanwhile.
pub fn missing_facts(roster: &Roster, member: &Member) -> Option<&'static str> {
    let Some(note) = roster.note_on(member.id).filter(|note| note.lists()) else {
        return roster
            .bars(member.id)
            .then_some("has no subnet or anchor, so it is late by its whole distance");
    };
    match (note.gateway, &note.anchors[..], note.last_link) {
        (None, [], _) => {
            Some("has no gateway or anchor, so every sender must survey it, and a flood can make it late")
        }
        (Some(_), [], None) => {
            Some("has no anchor and no length for its last link, so it is late by that link")
        }
        (None, _, _) => Some("has no gateway, so nothing caps a slow anchor"),
        _ if note.checked.is_none() => Some("has facts that its provider has not confirmed"),
        _ => None,
    }
}
