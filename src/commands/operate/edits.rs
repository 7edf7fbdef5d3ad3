//! The changes that can be made to a venue file, or proposed to its signers.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use evencast_config::{FileError, Site, VenueEdit, read_venue};
use evencast_roster::Signers;
use evencast_types::{Anchor, Date, Member, PrefixNote, PublicKey, Roster};
use ipnet::Ipv4Net;
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::text::counted;

#[derive(Clone, clap::Subcommand)]
pub enum Edit {
    /// Add a member
    Add {
        name: String,
        /// Where its peers reach it, by UDP
        #[arg(value_name = "ADDRESS:PORT")]
        address: SocketAddrV4,
        /// Its public key, as `evencast keygen` printed it
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// Its subnet, as its provider gives it
        #[arg(long, value_name = "PREFIX", value_parser = subnet)]
        subnet: Option<Ipv4Net>,
        #[command(flatten)]
        facts: Facts,
    },
    /// Give a member another address
    Move {
        /// A name or an id
        member: String,
        #[arg(value_name = "ADDRESS:PORT")]
        address: SocketAddrV4,
        /// Its new subnet, if the venue does not list that yet
        #[arg(long, value_name = "PREFIX", value_parser = subnet)]
        subnet: Option<Ipv4Net>,
        #[command(flatten)]
        facts: Facts,
    },
    /// Remove a member. Its id is never used again
    Remove {
        /// A name or an id
        member: String,
    },
    /// Replace a member's stolen key at once. Its confirmed orders stand
    Revoke {
        /// A name or an id
        member: String,
        /// The new public key
        #[arg(value_parser = public_key)]
        key: PublicKey,
    },
    /// State facts about a subnet, so that its members are credited up to their own router
    ///
    /// Take them from the provider, never from the member: each microsecond too many is one that a member there
    /// can win. Facts that are not named stay as they are, and all get today's date. To renew them, give only --checked.
    #[command(mut_group("Facts", |facts| facts.required(true)))]
    Vouch {
        /// Exactly one subnet, on a router that the provider runs
        #[arg(value_parser = subnet)]
        prefix: Ipv4Net,
        #[command(flatten)]
        facts: Facts,
    },
    /// Take back some facts about a prefix or, if none is named, all of them
    Unvouch {
        #[arg(value_parser = subnet)]
        prefix: Ipv4Net,
        #[command(flatten)]
        which: Which,
    },
    /// Trust a provider's key, so that its signed statements spare the signers their questions about its sites
    ///
    /// Whoever holds that key can then give its customers there a head start, as far as probes cannot see it.
    Provider {
        /// Its public key, as `evencast provider sign` printed it
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// All of its own address blocks. With none, the key is no longer trusted
        #[arg(value_parser = subnet)]
        prefixes: Vec<Ipv4Net>,
    },
    /// Draw a new seed, and so new panels and assessors. Do it once the founding members are in
    Reseed,
    /// Name the members that keep the tape. Until then they are the founders, up to 31
    Clerks {
        /// Names or ids. Under a third of the clerks may fail or collude, so name at least four
        #[arg(required = true)]
        members: Vec<String>,
    },
    /// Make just these nodes one firm, so that its writers can use any of them
    ///
    /// Each of them can then trade as the others' writers, and fence them, so sign this only if all have asked for it.
    Firm {
        /// Names or ids. The firm goes by the first one's id, and its writers lapse if that changes
        #[arg(required = true)]
        members: Vec<String>,
    },
    /// Set the share of a member's firm, which is 1 at first. Under load, the busiest firms are held to rates in proportion to theirs
    Share {
        /// A name or an id
        member: String,
        /// From 1 to 1000
        share: u16,
    },
    /// Go on with the tape although too few of its clerks are left to hand over
    ///
    /// Take the values from `evencast status` at the node that has the most blocks. Any later block is given up, with
    /// its orders, even if it was final.
    RestartTape {
        /// The number of the next block
        #[arg(value_parser = clap::value_parser!(u64).range(..1 << 53))]
        next: u64,
        /// The hash of the block before it
        #[arg(value_parser = block_hash)]
        parent: [u8; 32],
        /// The committee that made that block. After an earlier restart, it tells archives which tape stands
        committee: Option<u32>,
    },
    /// Switch the venue to another wire, once the members run a release that speaks it
    ///
    /// `evencast peers` shows each member's release. A node that does not speak the wire stops at the switch.
    Wire {
        /// The wire's number
        wire: u8,
        /// Switch once this block is final. The tape makes 2 to 20 blocks a second [default: at once]
        #[arg(long, value_name = "BLOCK")]
        at_block: Option<u64>,
    },
    /// Name the members that time the orders of any publisher that trusts them, while its uplink holds a queue
    Lenders {
        /// Names or ids: five of different firms near each publisher, each on a link with no other tenant. With none, the venue has no lenders
        members: Vec<String>,
    },
    /// Name the signers. Each must then sign, and from then on every change needs enough of their signatures
    Signers {
        /// How many must sign: all of up to 3, then 3 of 4, 4 of 5 or 6, and so on
        #[arg(long, value_name = "COUNT")]
        threshold: u8,
        /// Their public keys, as `evencast keygen` printed them
        #[arg(value_parser = public_key, required = true)]
        keys: Vec<PublicKey>,
        /// Whether only members with a subnet or an anchor earn credit [default: true, or as it is once there are signers]
        #[arg(long, value_name = "BOOL")]
        pinned_only: Option<bool>,
    },
}

#[derive(Clone, clap::Args)]
pub struct Facts {
    /// The provider's own address in the subnet. With no subnet it is only the member's claim, which peers check
    #[arg(long, value_name = "ADDRESS")]
    gateway: Option<Ipv4Addr>,
    /// The least that the link into the subnet's router takes, one way. A kilometre of fibre takes 5 us
    #[arg(long, value_name = "US", value_parser = microseconds, allow_negative_numbers = true)]
    last_link_us: Option<Duration>,
    /// How late the router that senders time answers, as `evencast venue review` reports it. 0 takes that back
    #[arg(long, value_name = "US", value_parser = microseconds, allow_negative_numbers = true)]
    slow_hop_us: Option<Duration>,
    /// A router of the provider's that every way in passes, and the least delay from it to the subnet's router. It may be repeated
    #[arg(long, alias = "landmark", value_name = "ADDRESS[=US]", value_parser = anchor)]
    anchor: Vec<Anchor>,
    /// Any one address of the subnet's router. Subnets that name the same one share that router
    #[arg(long, value_name = "ADDRESS")]
    last_router: Option<Ipv4Addr>,
    /// That router's address on a link straight from the first anchor. It may be repeated, and replaces those that are listed
    #[arg(long, value_name = "ADDRESS")]
    inlet: Vec<Ipv4Addr>,
    /// When the provider stated these facts [default: today]
    #[arg(long, value_name = "YYYY-MM-DD")]
    checked: Option<Date>,
}

#[derive(Clone, clap::Args, Default, PartialEq)]
pub struct Which {
    /// Its gateway
    #[arg(long)]
    gateway: bool,
    /// The length of its last link
    #[arg(long)]
    last_link: bool,
    /// One of its anchors. It may be repeated
    #[arg(long, value_name = "ADDRESS")]
    anchor: Vec<Ipv4Addr>,
    /// Its last router
    #[arg(long)]
    last_router: bool,
    /// Its inlets
    #[arg(long)]
    inlets: bool,
}

impl Facts {
    fn of(self, subnet: Option<Ipv4Net>) -> anyhow::Result<Site> {
        let Self {
            gateway,
            last_link_us: last_link,
            slow_hop_us: slow_hop,
            anchor: anchors,
            last_router,
            inlet: inlets,
            checked,
        } = self;
        check_date(checked)?;
        Ok(Site {
            subnet,
            gateway,
            last_link,
            slow_hop,
            anchors,
            last_router,
            inlets,
            checked: checked.or(Some(today())),
        })
    }
}

impl Edit {
    /// Returns what was done.
    pub fn apply(
        self,
        path: &Path,
        open: impl FnOnce(&Path) -> Result<VenueEdit, FileError>,
    ) -> anyhow::Result<String> {
        let edit = open(path)?;
        Ok(match self {
            Self::Add { name, address, key, subnet, mut facts } => {
                let claimed = facts.gateway.take_if(|_| subnet.is_none());
                let id = edit.add(&name, key, address, claimed, facts.of(subnet)?)?;
                format!("added {name:?} as node {id}")
            }
            Self::Move { member, address, subnet, facts } => {
                let Member { id, name, .. } = edit.find(&member)?;
                edit.move_to(id, address, &facts.of(subnet)?)?;
                format!("moved {name:?} to {address}; start its node there")
            }
            Self::Remove { member } => {
                let Member { id, name, .. } = edit.find(&member)?;
                edit.remove(id)?;
                format!("removed node {id} {name:?}")
            }
            Self::Revoke { member, key } => {
                let Member { id, name, .. } = edit.find(&member)?;
                edit.set_key(id, key)?;
                format!("{name:?} has only the new key; restart its node with it")
            }
            Self::Vouch { prefix, facts } => {
                let listed = edit.note(prefix).cloned();
                // Anchors alone may be listed for one host, or for a block that is no subnet.
                let is_block =
                    listed.as_ref().map_or(prefix.prefix_len() == 32, |it| it.is_site() && !it.pinned);
                let is_subnet = !is_block || facts.gateway.is_some() || facts.last_link_us.is_some();
                let site = facts.of(is_subnet.then_some(prefix))?;
                edit.list(&site.added_to(listed.unwrap_or(PrefixNote::on(prefix))))?;
                vouched(&read_venue(path)?, prefix)
            }
            Self::Unvouch { prefix, which } => which.take_back(edit, prefix)?,
            Self::Reseed => {
                edit.reseed()?;
                "drew a new seed".to_owned()
            }
            Self::Clerks { members } => {
                let ids =
                    members.iter().map(|it| Ok(edit.find(it)?.id)).collect::<anyhow::Result<Vec<_>>>()?;
                edit.set_clerks(&ids)?;
                format!("named {}", counted(ids.len(), "clerk"))
            }
            Self::Wire { .. } => bail!("only a signed roster can switch the wire"),
            Self::Firm { .. } => bail!("only a signed roster can name a firm"),
            Self::Share { .. } => bail!("only a signed roster can set a share"),
            Self::Provider { .. } => bail!("only a signed roster can name a provider"),
            Self::RestartTape { .. } => bail!("only a signed roster can restart the tape"),
            Self::Lenders { members } => {
                let ids =
                    members.iter().map(|it| Ok(edit.find(it)?.id)).collect::<anyhow::Result<Vec<_>>>()?;
                let least = evencast_types::LEAST_LENDERS;
                anyhow::ensure!(!(1..least).contains(&ids.len()), "name at least {least} lenders, or none");
                edit.set_lenders(&ids)?;
                format!("named {}", counted(ids.len(), "lender"))
            }
            Self::Signers { threshold, keys, pinned_only } => {
                let signers = Signers { threshold, keys: keys.into_iter().map(Into::into).collect() };
                signers.check().and_then(|()| signers.check_cannot_split()).map_err(anyhow::Error::msg)?;
                edit.set_signers(&signers, pinned_only)?;
                "named the signers; once the file is complete, run `evencast venue founding`".to_owned()
            }
        })
    }
}

impl Which {
    fn take_back(self, edit: VenueEdit, prefix: Ipv4Net) -> anyhow::Result<String> {
        let unlisted = || format!("{prefix} is not listed; `evencast venue list` shows what is");
        let mut note = edit.note(prefix).with_context(unlisted)?.clone();
        if self == Self::default() {
            edit.unlist(prefix)?;
            return Ok(format!("took back all that was said of {prefix}"));
        }
        ensure!(!self.gateway || note.gateway.take().is_some(), "{prefix} has no gateway");
        ensure!(
            !self.last_link || note.last_link.take().is_some(),
            "{prefix} has no length for its last link"
        );
        ensure!(!self.last_router || note.last_router.take().is_some(), "{prefix} has no last router");
        ensure!(!self.inlets || !note.inlets.is_empty(), "{prefix} has no inlet");
        if self.inlets || self.gateway {
            note.inlets.clear();
        }
        for address in self.anchor {
            let place = note.anchors.iter().position(|anchor| anchor.address == address);
            let place = place.with_context(|| format!("{address} is no anchor of {prefix}"))?;
            note.change_anchors(|anchors| _ = anchors.remove(place));
        }
        edit.list(&note)?;
        Ok(format!("took that back for {prefix}"))
    }
}

pub fn today() -> Date {
    Timestamp::now().to_zoned(TimeZone::UTC).date()
}

/// Facts with a later date would never be found old. It may be tomorrow where their provider sits.
pub fn check_date(checked: Option<Date>) -> anyhow::Result<()> {
    match checked.filter(|_| checked > today().tomorrow().ok()) {
        Some(date) => bail!("the facts are dated {date}, a day that has not come yet"),
        None => Ok(()),
    }
}

/// Only the longest prefix that holds a member counts for it.
fn vouched(roster: &Roster, prefix: Ipv4Net) -> String {
    let held: Vec<_> = roster.members().filter(|member| prefix.contains(member.address.ip())).collect();
    let mut lines = vec![format!("vouched for {prefix}, which holds {}", counted(held.len(), "member"))];
    for Member { id, name, .. } in &held {
        if let Some(note) = roster.note_on(*id).filter(|note| note.prefix != prefix) {
            lines.push(format!("this changes nothing for {name:?}, which goes by {}", note.prefix));
        }
    }
    let is_hidden = |note: &&PrefixNote| {
        note.prefix != prefix && note.prefix.contains(&prefix) && !note.anchors.is_empty()
    };
    let hidden = roster.prefixes().iter().filter(is_hidden);
    lines.extend(hidden.map(|note| format!("the anchors of {} do not count inside it", note.prefix)));
    lines.join("\n")
}

fn public_key(text: &str) -> Result<PublicKey, &'static str> {
    text.parse().map_err(|_| "a public key is 64 hex digits; `evencast pubkey FILE` prints a key file's")
}

fn block_hash(text: &str) -> Result<[u8; 32], &'static str> {
    hex::FromHex::from_hex(text)
        .map_err(|_| "a block's hash is 64 hex digits, as `evencast status` prints it")
}

fn subnet(text: &str) -> Result<Ipv4Net, &'static str> {
    text.parse().map_err(|_| "a subnet is an IPv4 address and a length, such as 192.0.2.0/25")
}

fn microseconds(text: &str) -> Result<Duration, &'static str> {
    let us: u32 =
        text.parse().map_err(|_| "give whole microseconds with no unit, such as 2400 for 2.4 ms")?;
    Ok(Duration::from_micros(us.into()))
}

fn anchor(text: &str) -> Result<Anchor, &'static str> {
    let (address, length) = text.split_once('=').unwrap_or((text, "0"));
    let address = address
        .parse()
        .map_err(|_| "an anchor is an IPv4 address, such as 203.0.113.1 or 203.0.113.1=2400")?;
    Ok(Anchor { address, length: microseconds(length)? })
}
