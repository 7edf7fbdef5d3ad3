//! `evencast venue`: the roster's keeper's commands.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;

use anyhow::ensure;
use evencast_config::{VenueEdit, fingerprint, read_venue};
use evencast_types::{Member, PrefixNote, PublicKey, Roster};
use ipnet::Ipv4Net;

use super::text::{counted, print, table};

const HELP: &str = "\
Examples:
  evencast venue new my-exchange
  evencast venue add amsterdam 192.0.2.7:7400 $(evencast pubkey node.key)
  evencast venue rotate amsterdam $(evencast keygen new.key)
  evencast venue rotate amsterdam --finish
  evencast venue vouch 192.0.2.0/25 --last-link-us 2400
  evencast venue remove amsterdam

Comments in the file are kept. Give every member the changed file: a running node takes it up by itself.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The venue file
    #[arg(long, value_name = "FILE", default_value = "venue.toml", global = true)]
    venue: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a venue file with no members
    New {
        /// It can never change, since signatures are bound to it
        name: String,
    },
    /// Add a member
    Add {
        name: String,
        /// Where its peers reach it, by UDP
        #[arg(value_name = "ADDRESS:PORT")]
        address: SocketAddrV4,
        /// Its public key, as `evencast keygen` printed it
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// Its router's address in its subnet. Peers check the claim, and then time that address
        #[arg(long, value_name = "ADDRESS")]
        gateway: Option<Ipv4Addr>,
    },
    /// Remove a member. Its id is never used again
    Remove {
        /// A name or an id
        member: String,
    },
    /// Give a member a second key; later, with --finish, drop the first
    Rotate {
        /// A name or an id
        member: String,
        /// The new public key
        #[arg(value_parser = public_key, required_unless_present = "finish")]
        key: Option<PublicKey>,
        /// Drop the old key, once the member's node runs with the new one
        #[arg(long, conflicts_with = "key")]
        finish: bool,
    },
    /// Replace a member's stolen key at once. A node that lacks what that key signed gets a gap
    Revoke {
        /// A name or an id
        member: String,
        /// The new public key
        #[arg(value_parser = public_key)]
        key: PublicKey,
    },
    /// Vouch for a subnet, so that its members are credited up to their own router
    ///
    /// Take both facts from the provider, never from the member: each microsecond too many is one that a
    /// member there can win by flooding its router. To take it back, delete its [[prefix]] from the file.
    Vouch {
        /// Exactly one subnet, on a router that the provider runs
        #[arg(value_parser = subnet)]
        prefix: Ipv4Net,
        /// The least that the link into that router takes, one way. A kilometre of fibre takes 5 us
        #[arg(long, value_name = "US", value_parser = microseconds, allow_negative_numbers = true)]
        last_link_us: u32,
    },
    /// Draw a new seed, and so new panels and witnesses. Do it once the founding members are in
    Reseed,
    /// Print the members
    List,
}

fn public_key(text: &str) -> Result<PublicKey, &'static str> {
    text.parse().map_err(|_| "a public key is 64 hex digits; `evencast pubkey FILE` prints a key file's")
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let path = &self.venue;
        let done = match self.action {
            Action::New { name } => {
                VenueEdit::create(path, &name)?;
                format!("wrote {}", path.display())
            }
            Action::Add { name, address, key, gateway } => {
                format!(
                    "added {name:?} as node {}",
                    VenueEdit::open(path)?.add(&name, key, address, gateway)?
                )
            }
            Action::Remove { member } => {
                let edit = VenueEdit::open(path)?;
                let Member { id, name, .. } = edit.find(&member)?;
                edit.remove(id)?;
                format!("removed node {id} {name:?}")
            }
            Action::Rotate { member, key, .. } => rotate(VenueEdit::open(path)?, &member, key)?,
            Action::Revoke { member, key } => {
                let edit = VenueEdit::open(path)?;
                let Member { id, name, .. } = edit.find(&member)?;
                edit.set_keys(id, &[key], None)?;
                format!("{name:?} has only the new key; restart its node with it")
            }
            Action::Vouch { prefix, last_link_us } => {
                VenueEdit::open(path)?.vouch(prefix, last_link_us)?;
                vouched(&read_venue(path)?, prefix)
            }
            Action::Reseed => {
                VenueEdit::open(path)?.reseed()?;
                "drew a new seed".to_owned()
            }
            Action::List => members(&read_venue(path)?),
        };
        print(&format!("{done}\n{}", summary(&read_venue(path)?)))?;
        Ok(())
    }
}

/// Only the longest prefix that holds a member counts for it, and a landmark comes before a last link.
fn vouched(roster: &Roster, prefix: Ipv4Net) -> String {
    let held: Vec<_> = roster.members().filter(|member| prefix.contains(member.address.ip())).collect();
    let mut lines = vec![format!("vouched for {prefix}, which holds {}", counted(held.len(), "member"))];
    for Member { id, name, .. } in &held {
        match roster.note_on(*id) {
            Some(note) if note.prefix != prefix => {
                lines.push(format!("this changes nothing for {name:?}, which goes by {}", note.prefix));
            }
            Some(note) if !note.landmarks.is_empty() => {
                lines.push(format!("this changes nothing for {name:?}, which is timed at a landmark"));
            }
            _ => {}
        }
    }
    let is_hidden = |note: &&PrefixNote| {
        note.prefix != prefix && note.prefix.contains(&prefix) && !note.landmarks.is_empty()
    };
    let hidden = roster.prefixes().iter().filter(is_hidden);
    lines.extend(hidden.map(|note| format!("the landmarks of {} do not count inside it", note.prefix)));
    lines.join("\n")
}

fn subnet(text: &str) -> Result<Ipv4Net, &'static str> {
    text.parse().map_err(|_| "a subnet is an IPv4 address and a length, such as 192.0.2.0/25")
}

fn microseconds(text: &str) -> Result<u32, &'static str> {
    text.parse().map_err(|_| "give whole microseconds with no unit, such as 2400 for 2.4 ms")
}

fn rotate(edit: VenueEdit, member: &str, new: Option<PublicKey>) -> anyhow::Result<String> {
    let Member { id, name, keys, .. } = edit.find(member)?;
    if let Some(new) = new {
        ensure!(keys.len() == 1, "{name:?} has two keys already; --finish drops the older");
        ensure!(new != keys[0], "that is the key that {name:?} has now");
        edit.set_keys(id, &[keys[0], new], None)?;
        Ok(format!(
            "{name:?} has two keys; once every member has this file, restart its node with the new one"
        ))
    } else {
        ensure!(keys.len() == 2, "{name:?} has only one key, so there is no rotation to finish");
        edit.set_keys(id, &keys[1..], Some(keys[0]))?;
        Ok(format!("{name:?}'s old key now vouches only for the orders that it signed before"))
    }
}

fn members(roster: &Roster) -> String {
    let row = |member: &Member| {
        let keys: Vec<_> = member.keys.iter().map(PublicKey::to_string).collect();
        [member.id.to_string(), member.name.clone(), member.address.to_string(), keys.join(" ")]
    };
    table([["ID", "NAME", "ADDRESS", "KEYS"].map(String::from)].into_iter().chain(roster.members().map(row)))
}

pub fn summary(roster: &Roster) -> String {
    let members = counted(roster.ids().len(), "member");
    format!("venue {:?} of {members}, fingerprint {}", roster.name(), fingerprint(roster))
}
