//! A provider's signed word on one of its sites. It names no venue, so a provider signs once for all its customers.

use evencast_batch::SecretKey;
use evencast_types::{Date, PrefixNote};
use serde::{Deserialize, Serialize};

use crate::listing::Listing;
use crate::signature::{Digest, Key, Signature};
use crate::terms::Terms;

/// It stands for a yes to every question that a signer would ask about those facts. That includes the promise to route
/// no address out of the subnet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    pub provider: Key,
    /// The most that a link into the site's highest anchor takes, one way. It tells a long link from a slow anchor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_us: Option<u32>,
    signature: Signature,
    pub site: Listing,
}

impl Statement {
    /// Facts grow old, and a provider cannot take a statement back.
    pub const VALID_DAYS: i32 = 180;

    pub fn new(site: Listing, uplink_us: Option<u32>, secret: &SecretKey) -> Self {
        let signature = Signature::new(secret, digest(&site, uplink_us));
        Self { provider: secret.public().into(), uplink_us, signature, site }
    }

    /// Whether both state the same, whoever has signed them.
    pub fn agrees_with(&self, other: &Self) -> bool {
        (&self.site, self.uplink_us) == (&other.site, other.uplink_us)
    }

    pub fn note(&self) -> PrefixNote {
        self.site.clone().into()
    }

    /// The stated facts, with those of `listed` that hold the site's credit down. Only the signers take one of those back.
    pub fn renewal_of(&self, listed: &PrefixNote) -> PrefixNote {
        let mut note = self.note();
        note.slow_hop = note.slow_hop.max(listed.slow_hop);
        note.last_router = note.last_router.or(listed.last_router.filter(|_| note.pinned));
        note.change_anchors(|anchors| {
            for kept in &listed.anchors {
                if anchors.iter().all(|it| it.address != kept.address) {
                    anchors.insert(anchors.partition_point(|it| it.length <= kept.length), *kept);
                }
            }
        });
        note
    }

    /// The error says why the signers of `terms` cannot rely on it.
    pub fn check(&self, terms: &Terms, today: Date) -> Result<(), String> {
        let (provider, prefix) = (self.provider, self.site.prefix);
        let age = self.site.checked.map(|date| (today - date).get_days());
        if !self.signature.holds(provider, digest(&self.site, self.uplink_us)) {
            Err(format!(
                "the statement on {prefix} has changed since it was signed; ask its provider for the original"
            ))
        } else if !terms.trusts(provider, prefix) {
            Err(format!(
                "the signers do not trust the key {provider} for {prefix}; if it is that network's provider, add \
                 `evencast venue provider {provider} PREFIX...` to the proposal first"
            ))
        } else if age.is_none_or(|days| days > Self::VALID_DAYS) {
            Err(format!(
                "the statement on {prefix} is over {} days old; ask its provider for a new one",
                Self::VALID_DAYS
            ))
        } else {
            Ok(())
        }
    }

    /// Whether `note` keeps each stated fact whose absence could earn the site more. It may leave out anchors and inlets,
    /// as a review does with those that fail. What it adds is the provider's to confirm.
    pub fn is_kept_by(&self, note: &PrefixNote) -> bool {
        let stated = self.note();
        (note.prefix, note.pinned, note.gateway, note.checked)
            == (stated.prefix, stated.pinned, stated.gateway, stated.checked)
            && note.slow_hop >= stated.slow_hop
            && stated.last_link.is_none_or(|_| note.last_link.is_some())
            && stated.last_router.is_none_or(|it| note.last_router == Some(it))
    }
}

fn digest(site: &Listing, uplink_us: Option<u32>) -> Digest {
    Digest::of("evencast provider's statement 1", &(site, uplink_us))
}
