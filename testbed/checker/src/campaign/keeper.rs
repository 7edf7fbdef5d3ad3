//! Keeps the lab's venue files and key files through a campaign. The nodes notice changes in their own time.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use evencast_client::Endpoint;
use evencast_config::{NodeConfig, Seats, read_key, read_venue, write_chain, write_key, write_venue};
use evencast_lab::Lab;
use evencast_proto::SecretKey;
use evencast_roster::{Chain, Change, Founding, Rotation, Signers, Terms};
use evencast_types::NodeId;

use super::lab::Setup;
use super::plan::RosterChange;
use super::rosters::Registrar;

/// A node turns to relays once direct copies take a tenth of its link.
const THIN_LINK_MBIT_S: u32 = 100;
const LONGEST_START: Duration = Duration::from_millis(500);

pub struct Keeper {
    registrar: Registrar,
    /// The lab's own, which posts read. So do nodes, unless there are signers.
    shared_file: PathBuf,
    configs: Vec<NodeConfig>,
    has_signers: bool,
    /// Founded at the first change, since a founding roster cannot hold a member that has yet to join.
    chain: Option<Chain>,
    submissions: usize,
}

fn signers() -> [SecretKey; 3] {
    [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]))
}

impl Keeper {
    /// With signers, each node reads a copy of the venue file from its next start.
    pub fn new(lab: &Lab, setup: &Setup) -> anyhow::Result<Self> {
        let Setup { retention_mib, has_signers, has_relays, .. } = *setup;
        let (mut configs, listing) = (Vec::new(), lab.publish_listing()?);
        let shared_file = NodeConfig::read(&listing.nodes[0].config)?.venue_file;
        for node in listing.nodes {
            let mut config = NodeConfig::read(&node.config)?;
            config.log.retention_mib = retention_mib.unwrap_or(config.log.retention_mib);
            if has_relays {
                config.sender.link_mbit_s = THIN_LINK_MBIT_S;
            }
            if has_signers {
                config.venue_file = node.config.with_file_name("venue.toml");
                std::fs::copy(&shared_file, &config.venue_file)?;
            }
            // The node may be reading it at this moment.
            let draft = node.config.with_extension("new");
            config.write(&draft)?;
            std::fs::rename(draft, &node.config)?;
            configs.push(config);
        }
        let registrar = Registrar::new(read_venue(&shared_file)?);
        Ok(Self { registrar, shared_file, configs, has_signers, chain: None, submissions: 0 })
    }

    pub fn has_signers(&self) -> bool {
        self.has_signers
    }

    /// The number of the last roster that the signers have enacted.
    pub fn roster_number(&self) -> Option<u32> {
        self.chain.as_ref().map(Chain::number)
    }

    /// From here on, a change needs two of three signers.
    fn found(&mut self) -> anyhow::Result<()> {
        let keys = signers().map(|secret| secret.public().into()).into();
        let signers = Signers { threshold: 2, keys };
        let mut chain = Chain::found(Terms::new(&read_venue(&self.shared_file)?, signers, Founding::Signed));
        enact(&mut chain, Vec::new())?;
        self.configs.iter().try_for_each(|config| write_chain(&config.venue_file, &chain))?;
        self.chain = Some(chain);
        Ok(())
    }

    /// The change is written for its member and for one other running node. The rest must hear of it from those.
    pub fn change(&mut self, lab: &Lab, node: NodeId, change: RosterChange) -> anyhow::Result<()> {
        if self.has_signers && self.chain.is_none() && change != RosterChange::Omit {
            self.found()?;
        }
        if change == RosterChange::Omit {
            forget_seats(lab)?;
        }
        let key_file = self.configs[node.index()].key_file.clone();
        let (held, (roster, new)) = (read_key(&key_file)?, self.registrar.apply(node, change));
        if let Some(new) = &new {
            await_start(lab, node);
            let draft = key_file.with_extension("new");
            write_key(&draft, new)?;
            std::fs::rename(draft, &key_file)?;
        }
        let Some(chain) = &mut self.chain else {
            let files: BTreeSet<_> =
                self.configs.iter().map(|it| &it.venue_file).chain([&self.shared_file]).collect();
            return Ok(files.into_iter().try_for_each(|file| write_venue(file, &roster))?);
        };
        let founding = chain.founding_digest();
        let changes = match (change, new) {
            (RosterChange::Rotate, Some(new)) => {
                vec![Change::Rotate { rotation: Rotation::begin(founding, node, &held, &new) }]
            }
            (RosterChange::FinishRotation, _) => {
                let old = chain.terms().roster().member(node).expect("it is a member").keys[0];
                vec![Change::Rotate { rotation: Rotation::finish(founding, node, old, &held) }]
            }
            _ => chain
                .terms()
                .changes_to(&chain.terms().with_members_of(&roster))
                .map_err(anyhow::Error::msg)?,
        };
        enact(chain, changes)?;
        write_chain(&self.shared_file, chain)?;
        self.submissions += 1;
        let others = || lab.venue().ids().filter(|&it| it != node);
        let in_turn = others().cycle().skip(self.submissions).take(others().count());
        let other = in_turn.max_by_key(|&it| (roster.member(it).is_some(), lab.is_running(it)));
        other.into_iter().chain([node]).try_for_each(|it| self.give_newest(it))
    }

    /// As whoever sets up a new disk would.
    pub fn give_newest(&self, node: NodeId) -> anyhow::Result<()> {
        Ok(self
            .chain
            .iter()
            .try_for_each(|chain| write_chain(&self.configs[node.index()].venue_file, chain))?)
    }
}

/// The lab starts with the joiner listed. A host that remembered it, even on a backup, would refuse a file that omits it.
fn forget_seats(lab: &Lab) -> anyhow::Result<()> {
    let hosts = lab.venue().ids().chain(lab.venue().posts.iter().map(|post| post.id()));
    let mut disks =
        hosts.flat_map(|it| ["data", "backup", "post-data"].map(|dir| lab.disk(it).with_file_name(dir)));
    Ok(disks.try_for_each(|dir| Seats::forget(&dir))?)
}

/// The key file and the venue file cannot change in one step, so a node that is reading them must finish first.
fn await_start(lab: &Lab, node: NodeId) {
    let Endpoint::Unix(socket) = lab.target(node).endpoint else { return };
    let deadline = Instant::now() + LONGEST_START;
    while lab.is_running(node) && UnixStream::connect(&socket).is_err() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn enact(chain: &mut Chain, changes: Vec<Change>) -> anyhow::Result<()> {
    let mut amendment = chain.propose(changes)?;
    let needed = if chain.is_draft() { 3 } else { 2 };
    signers()[..needed].iter().for_each(|signer| amendment.sign(signer));
    Ok(chain.enact(&amendment)?)
}
