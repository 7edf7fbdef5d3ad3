//! A venue on a plan: who sits where, who lies, and what its providers could truly say.

use std::fmt::{self, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use ipnet::Ipv4Net;

use crate::plan::{MachineId, Plan};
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

/// A pinned prefix, and the least that the link into its router takes.
#[derive(Clone, Debug)]
pub struct Fact {
    pub prefix: Ipv4Net,
    pub last_link: Duration,
    /// Where the links into the router differ, no one length is right for all senders.
    pub landmark: Option<Ipv4Addr>,
}

#[derive(Clone, Debug, Default)]
pub struct World {
    pub plan: Plan,
    /// A member's place here is its id.
    pub members: Vec<Member>,
    pub facts: Vec<Fact>,
    /// What was drawn, in words.
    pub shapes: Vec<&'static str>,
    pub seed: [u8; 32],
}

impl World {
    /// The venue file in format 1, which every release reads. `keys` has each member's public key.
    pub(crate) fn venue_file(&self, keys: &[String], facts: &[Fact]) -> Result<String, fmt::Error> {
        let mut text =
            format!("version = 1\nname = \"real routers\"\nseed = \"{}\"\n", hex::encode(self.seed));
        for (id, (member, key)) in self.members.iter().zip(keys).enumerate() {
            let name = &self.plan[member.host].name;
            writeln!(text, "\n[[member]]\nid = {id}\nname = \"{name}\"\nkeys = [\"{key}\"]")?;
            writeln!(text, "address = \"{}:{PORT}\"", member.address)?;
            member.gateway.iter().try_for_each(|gateway| writeln!(text, "gateway = \"{gateway}\""))?;
        }
        for Fact { prefix, last_link, landmark } in facts {
            writeln!(text, "\n[[prefix]]\nprefix = \"{prefix}\"\npinned = true")?;
            writeln!(text, "last_link_us = {}", last_link.as_micros())?;
            landmark.iter().try_for_each(|landmark| writeln!(text, "landmarks = [\"{landmark}\"]"))?;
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
