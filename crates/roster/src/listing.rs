//! A prefix's facts as an amendment holds them. Digests cover their JSON, so a field that says nothing is left out.

use std::fmt;
use std::net::Ipv4Addr;

use evencast_types::{Anchor, Date, PrefixNote};
use ipnet::Ipv4Net;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::change::micros;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedAnchor {
    pub address: Ipv4Addr,
    #[serde(default)]
    pub length_us: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    pub prefix: Ipv4Net,
    pub pinned: bool,
    pub last_link_us: Option<u32>,
    /// The first anchors, for as long as they have no length.
    #[serde(default)]
    pub landmarks: Vec<Ipv4Addr>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<Ipv4Addr>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub anchors: Vec<ListedAnchor>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_router: Option<Ipv4Addr>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "typed_date")]
    pub checked: Option<Date>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slow_hop_us: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inlets: Vec<Ipv4Addr>,
}

/// A date with or without quotes. TOML has a type of its own for the second.
pub fn typed_date<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Date>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Typed {
        Quoted(String),
        Bare(toml_datetime::Datetime),
    }
    let date = match Typed::deserialize(input) {
        Ok(Typed::Quoted(text)) => text.trim().parse().ok(),
        Ok(Typed::Bare(date)) => date.to_string().parse().ok(),
        Err(_) => None,
    };
    date.map(Some).ok_or_else(|| D::Error::custom("a date is written as year-month-day, such as 2027-01-31"))
}

impl From<&PrefixNote> for Listing {
    fn from(note: &PrefixNote) -> Self {
        let PrefixNote {
            prefix,
            pinned,
            last_link,
            gateway,
            ref anchors,
            last_router,
            checked,
            slow_hop,
            ref inlets,
        } = *note;
        let beside = anchors.iter().take_while(|it| gateway.is_none() && it.length.is_zero()).count();
        let (landmarks, anchors) = anchors.split_at(beside);
        let listed =
            |it: &Anchor| ListedAnchor { address: it.address, length_us: it.length.as_micros() as u32 };
        Self {
            prefix,
            pinned,
            last_link_us: last_link.map(|link| link.as_micros() as u32),
            landmarks: landmarks.iter().map(|it| it.address).collect(),
            gateway,
            anchors: anchors.iter().map(listed).collect(),
            last_router,
            checked,
            slow_hop_us: slow_hop.map(|it| it.as_micros() as u32),
            inlets: inlets.clone(),
        }
    }
}

impl From<Listing> for PrefixNote {
    fn from(listing: Listing) -> Self {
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
        } = listing;
        let anchors =
            anchors.into_iter().map(|it| Anchor { address: it.address, length: micros(it.length_us) });
        let anchors = landmarks.into_iter().map(Anchor::beside).chain(anchors).collect();
        let [last_link, slow_hop] = [last_link_us, slow_hop_us].map(|us| us.map(micros));
        Self { prefix, pinned, last_link, slow_hop, gateway, anchors, last_router, inlets, checked }
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let note = PrefixNote::from(self.clone());
        write!(f, "{}{}", note.prefix, if note.pinned { " as one subnet" } else { "" })?;
        note.gateway.iter().try_for_each(|gateway| write!(f, ", with the gateway {gateway}"))?;
        self.last_link_us.iter().try_for_each(|us| write!(f, ", with a last link of {us} us"))?;
        self.slow_hop_us
            .iter()
            .try_for_each(|us| write!(f, ", timed at a router that answers {us} us late"))?;
        for Anchor { address, length } in note.anchors {
            write!(f, ", with the anchor {address} at {} us", length.as_micros())?;
        }
        note.last_router.iter().try_for_each(|router| write!(f, ", behind the router {router}"))?;
        note.inlets.iter().try_for_each(|inlet| write!(f, ", with the inlet {inlet}"))?;
        note.checked.iter().try_for_each(|date| write!(f, ", as of {date}"))
    }
}
