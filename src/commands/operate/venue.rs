//! `evencast venue`: the commands that change a roster.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use evencast_config::{FileError, Site, VenueEdit, fingerprint, read_venue, read_venue_file};
use evencast_roster::{Chain, Signers};
use evencast_types::{Member, PrefixNote, PublicKey, Roster};
use ipnet::Ipv4Net;

use super::review::{self, Outcome};
use super::signing::{SignedFiles, describe};
use super::text::{counted, plain, print, table};

const PROPOSAL: &str = "proposal.toml";

const HELP: &str = "\
Examples:
  evencast venue new my-exchange
  evencast venue add amsterdam 192.0.2.7:7400 $(evencast pubkey node.key) --subnet 192.0.2.0/25
  evencast venue suggest
  evencast venue vouch 192.0.2.0/25 --last-link-us 2400
  evencast venue signers --threshold 2 KEY KEY KEY

Once the venue names signers:
  evencast venue propose remove amsterdam
  evencast venue review
  evencast venue sign --key signer.key
  evencast venue submit

Comments in the file are kept, and a running node takes up a changed file by itself. With signers, it also
passes the change on. Without, give every member the file.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The venue file
    #[arg(long, value_name = "FILE", default_value = "venue.toml", global = true)]
    venue: PathBuf,
    /// A node's config. If it is there, the newer rosters that the node has heard of count too
    #[arg(long, value_name = "FILE", env = "EVENCAST_CONFIG", default_value = "node.toml", global = true)]
    config: PathBuf,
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
    #[command(flatten)]
    Edit(Edit),
    /// Print the members
    List,
    /// Ask a running node who is served late, and say which facts would help and what to ask the provider
    Suggest(super::suggest::Args),
    /// Write the next roster of a venue that names signers. Each use adds a change to the proposal
    Propose {
        /// The proposal
        #[arg(long, value_name = "FILE", default_value = PROPOSAL, global = true)]
        out: PathBuf,
        #[command(subcommand)]
        change: Proposed,
    },
    /// Show what a proposal changes, and check its addresses, links and landmarks by probes from this host
    ///
    /// It needs CAP_NET_RAW. The exit code is 1 if a probe contradicts the proposal.
    Review {
        #[arg(default_value = PROPOSAL)]
        proposal: PathBuf,
        /// Only show the changes
        #[arg(long)]
        no_probes: bool,
    },
    /// Add a signer's signature to a proposal
    Sign {
        #[arg(default_value = PROPOSAL)]
        proposal: PathBuf,
        /// The signer's key, as `evencast keygen` wrote it
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Sign although this key has signed another roster of this number, which has been given up
        #[arg(long)]
        instead: bool,
    },
    /// Add a signed proposal to the venue file, from which a running node passes it to all the others
    Submit {
        /// One proposal, or copies of it that different signers have signed
        #[arg(default_value = PROPOSAL)]
        proposals: Vec<PathBuf>,
    },
    /// Change this node's own key, in a venue that names signers. It needs no signer
    Rekey {
        /// The new key, as `evencast keygen` wrote it
        #[arg(value_name = "FILE", required_unless_present = "finish")]
        key: Option<PathBuf>,
        /// Drop the old key, once the node runs with the new one
        #[arg(long, conflicts_with = "key")]
        finish: bool,
    },
}

#[derive(clap::Subcommand)]
enum Proposed {
    #[command(flatten)]
    Edit(Edit),
    /// Take the members and prefixes of a venue file, such as one written from a stake contract
    From { file: PathBuf },
}

#[derive(clap::Subcommand)]
enum Edit {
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
        /// Its subnet, as its provider gives it. It is pinned
        #[arg(long, value_name = "PREFIX", value_parser = subnet)]
        subnet: Option<Ipv4Net>,
        /// An address beside it that its provider runs. It may be repeated
        #[arg(long, value_name = "ADDRESS")]
        landmark: Vec<Ipv4Addr>,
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
    /// Replace a member's stolen key at once. Its confirmed orders stand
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
    /// Name the signers. From then on, every change needs enough of their signatures
    Signers {
        /// How many must sign: more than half
        #[arg(long, value_name = "COUNT")]
        threshold: u8,
        /// Their public keys, as `evencast keygen` printed them
        #[arg(value_parser = public_key, required = true)]
        keys: Vec<PublicKey>,
        /// Whether only members with a pinned subnet or a landmark earn credit [default: true, or as it is once there are signers]
        #[arg(long, value_name = "BOOL")]
        pinned_only: Option<bool>,
    },
}

fn public_key(text: &str) -> Result<PublicKey, &'static str> {
    text.parse().map_err(|_| "a public key is 64 hex digits; `evencast pubkey FILE` prints a key file's")
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let path = &self.venue;
        let signed = SignedFiles { venue: path, config: &self.config };
        let done = match self.action {
            Action::New { name } => {
                VenueEdit::create(path, &name)?;
                format!("wrote {}", path.display())
            }
            Action::Edit(mut edit) => {
                if let Edit::Signers { pinned_only, .. } = &mut edit {
                    pinned_only.get_or_insert(true);
                }
                edit.apply(path, VenueEdit::open)?
            }
            Action::List => members(&read_venue(path)?),
            Action::Suggest(args) => return args.run(&read_venue(path)?),
            Action::Propose { out, change } => {
                let text = signed.propose(&out, |draft| match change {
                    Proposed::Edit(edit) => edit.apply(draft, VenueEdit::open_draft).map(drop),
                    Proposed::From { file } => read_venue(&file)
                        .map_err(Into::into)
                        .and_then(|_| Ok(std::fs::copy(file, draft).map(drop)?)),
                })?;
                return Ok(print(&text).map(drop)?);
            }
            Action::Review { proposal, no_probes } => return review(&signed, &proposal, !no_probes),
            Action::Sign { proposal, key, instead } => {
                return Ok(print(&signed.sign(&proposal, &key, instead)?).map(drop)?);
            }
            Action::Submit { proposals } => signed.submit(&proposals)?,
            Action::Rekey { key, .. } => signed.rekey(key.as_deref())?,
        };
        print(&format!("{done}\n{}", summary_of(path)?))?;
        Ok(())
    }
}

impl Edit {
    fn apply(self, path: &Path, open: fn(&Path) -> Result<VenueEdit, FileError>) -> anyhow::Result<String> {
        let edit = open(path)?;
        Ok(match self {
            Self::Add { name, address, key, gateway, subnet, landmark } => {
                let host = address.ip();
                if let Some(subnet) = subnet {
                    ensure!(subnet.contains(host), "{host} is not in {subnet}");
                }
                let id = edit.add(&name, key, address, gateway, Site { subnet, landmarks: landmark })?;
                format!("added {name:?} as node {id}")
            }
            Self::Remove { member } => {
                let Member { id, name, .. } = edit.find(&member)?;
                edit.remove(id)?;
                format!("removed node {id} {name:?}")
            }
            Self::Rotate { member, key, .. } => rotate(edit, &member, key)?,
            Self::Revoke { member, key } => {
                let Member { id, name, .. } = edit.find(&member)?;
                edit.set_keys(id, &[key], None)?;
                format!("{name:?} has only the new key; restart its node with it")
            }
            Self::Vouch { prefix, last_link_us } => {
                edit.vouch(prefix, last_link_us)?;
                vouched(&read_venue(path)?, prefix)
            }
            Self::Reseed => {
                edit.reseed()?;
                "drew a new seed".to_owned()
            }
            Self::Signers { threshold, keys, pinned_only } => {
                edit.set_signers(
                    &Signers { threshold, keys: keys.into_iter().map(Into::into).collect() },
                    pinned_only,
                )?;
                founded(&read_venue(path)?)
            }
        })
    }
}

fn founded(roster: &Roster) -> String {
    let is_listed =
        |member: &&Member| roster.note_on(member.id).is_some_and(|it| it.pinned || !it.landmarks.is_empty());
    let unlisted = roster.members().filter(|member| roster.rules().pinned_only && !is_listed(member));
    let late = unlisted
        .map(|member| format!("{:?} has no subnet or landmark, and is late until it has one\n", member.name));
    late.chain(["this is the founding roster; give it to every member and signer".to_owned()]).collect()
}

fn review(signed: &SignedFiles, file: &Path, probes: bool) -> anyhow::Result<()> {
    let (chain, proposal, terms) = signed.open(file)?;
    print(&describe(&chain, &proposal.amendment))?;
    let checked = if probes { review::check(&proposal.amendment, &terms.roster())? } else { Vec::new() };
    for (Member { name, address, .. }, findings) in &checked {
        let rows = findings.iter().map(|it| [format!("  {}", it.outcome.label()), it.text.clone()]);
        print(&format!("{}\n{}", plain(&format!("{name} at {address}:")), table(rows)))?;
    }
    let mut findings = checked.iter().flat_map(|(_, findings)| findings);
    ensure!(
        findings.all(|it| it.outcome != Outcome::Contradicted),
        "probes contradict this proposal; do not sign it"
    );
    Ok(())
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
        Ok(format!("{name:?}'s old key now only verifies the orders that it signed before"))
    }
}

fn members(roster: &Roster) -> String {
    let row = |member: &Member| {
        let keys: Vec<_> = member.keys.iter().map(PublicKey::to_string).collect();
        [member.id.to_string(), member.name.clone(), member.address.to_string(), keys.join(" ")]
    };
    table([["ID", "NAME", "ADDRESS", "KEYS"].map(String::from)].into_iter().chain(roster.members().map(row)))
}

pub fn summary_of(path: &Path) -> Result<String, FileError> {
    read_venue_file(path, &[]).map(|venue| summary(&venue.roster, venue.chain.as_ref()))
}

pub fn summary(roster: &Roster, chain: Option<&Chain>) -> String {
    let members = counted(roster.ids().len(), "member");
    let number = chain.map(|chain| format!(", roster {}", chain.number())).unwrap_or_default();
    format!("venue {:?} of {members}{number}, fingerprint {}", roster.name(), fingerprint(roster))
}
