//! A venue on a plan: who sits where, who lies, and what its providers can state.

use std::fmt::{self, Write};
use std::net::Ipv4Addr;

use evencast_types::{Anchor, PrefixNote, WIRE_OF_INLETS};

use crate::plan::{MachineId, Plan};
use crate::post::Post;
use crate::trick::Trick;

pub const PORT: u16 = 7400;

#[derive(Clone, Debug)]
pub struct Member {
    pub host: MachineId,
    pub address: Ipv4Addr,
    /// What it gives the venue file as its gateway.
    pub gateway: Option<Ipv4Addr>,
    pub trick: Option<Trick>,
}

#[derive(Clone, Debug, Default)]
pub struct World {
    pub plan: Plan,
    /// A member's place here is its id.
    pub members: Vec<Member>,
    /// What the providers state of their subnets, before any review.
    pub facts: Vec<PrefixNote>,
    pub post: Option<Post>,
    /// What was drawn, in words.
    pub shapes: Vec<&'static str>,
    pub seed: [u8; 32],
}

impl World {
    /// The ids of the members that play no trick.
    pub fn honest(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&id| self.members[id].trick.is_none())
    }

    /// The venue file. Every release reads it if it has no gateways. `keys` has each member's public key.
    pub(crate) fn venue_file(&self, keys: &[String], facts: &[PrefixNote]) -> Result<String, fmt::Error> {
        let mut text =
            format!("version = 1\nname = \"real routers\"\nseed = \"{}\"\n", hex::encode(self.seed));
        if facts.iter().any(|it| !it.inlets.is_empty()) {
            writeln!(text, "wire = {WIRE_OF_INLETS}")?;
        }
        // A venue that lists its sites credits no address outside them.
        if facts.len() == self.facts.len() && facts.iter().any(PrefixNote::is_site) {
            writeln!(text, "\n[rules]\npinned_only = true")?;
        }
        for (id, (member, key)) in self.members.iter().zip(keys).enumerate() {
            let name = &self.plan[member.host].name;
            writeln!(text, "\n[[member]]\nid = {id}\nname = \"{name}\"\nkeys = [\"{key}\"]")?;
            writeln!(text, "address = \"{}:{PORT}\"", member.address)?;
            member.gateway.iter().try_for_each(|gateway| writeln!(text, "gateway = \"{gateway}\""))?;
        }
        for PrefixNote {
            prefix,
            pinned,
            last_link,
            slow_hop,
            gateway,
            anchors,
            last_router,
            checked,
            inlets,
        } in facts
        {
            writeln!(text, "\n[[prefix]]\nprefix = \"{prefix}\"\npinned = {pinned}")?;
            last_link.iter().try_for_each(|link| writeln!(text, "last_link_us = {}", link.as_micros()))?;
            slow_hop.iter().try_for_each(|late| writeln!(text, "slow_hop_us = {}", late.as_micros()))?;
            gateway.iter().try_for_each(|gateway| writeln!(text, "gateway = \"{gateway}\""))?;
            last_router.iter().try_for_each(|router| writeln!(text, "last_router = \"{router}\""))?;
            checked.iter().try_for_each(|date| writeln!(text, "checked = \"{date}\""))?;
            if !inlets.is_empty() {
                writeln!(text, "inlets = {:?}", inlets.iter().map(ToString::to_string).collect::<Vec<_>>())?;
            }
            for Anchor { address, length } in anchors {
                writeln!(
                    text,
                    "[[prefix.anchors]]\naddress = \"{address}\"\nlength_us = {}",
                    length.as_micros()
                )?;
            }
        }
        Ok(text)
    }
}

/// Every segment, with its machines.
impl fmt::Display for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.shapes.join(", "))?;
        for segment in &self.plan.segments {
            writeln!(f, "{} {}", if segment.metric.is_some() { "link" } else { "lan" }, segment.prefix)?;
            for port in &segment.ports {
                let machine = &self.plan[port.machine];
                write!(f, "    {:15} {}", port.addresses[0], machine.name)?;
                let spans = [("", port.delay), ("queue ", port.queue), ("slow ICMP ", machine.icmp_delay)];
                for (what, span) in spans.into_iter().filter(|(_, span)| !span.is_zero()) {
                    write!(f, ", {what}{span:?}")?;
                }
                let states = [
                    ("silent", machine.is_silent),
                    ("ignores ping", machine.ignores_ping),
                    ("flooded", self.plan.is_flooded(port.machine)),
                ];
                states.iter().filter(|state| state.1).try_for_each(|(state, _)| write!(f, ", {state}"))?;
                if let Some(liar) = &port.liar {
                    write!(f, ", plays {}", liar.subnet)?;
                    liar.hops.iter().try_for_each(|hop| write!(f, " {} +{:?}", hop.address, hop.behind))?;
                }
                writeln!(f)?;
            }
        }
        Ok(())
    }
}
