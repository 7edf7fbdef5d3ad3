//! Keeps the lab's venue files and key files through a campaign. The nodes notice changes in their own time.

use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use evencast_client::Endpoint;
use evencast_config::{NodeConfig, write_chain, write_key, write_venue};
use evencast_lab::Lab;
use evencast_roster::Chain;
use evencast_types::NodeId;

use super::lab::Setup;
use super::plan::RosterChange;
use super::rosters::Registrar;

/// A node turns to relays once direct copies take a tenth of its link.
const THIN_LINK_MBIT_S: u32 = 100;
const LONGEST_START: Duration = Duration::from_millis(500);

pub struct Keeper {
    registrar: Registrar,
    /// The lab's own, which posts read. So do nodes, unless each has its own.
    shared_file: PathBuf,
    configs: Vec<NodeConfig>,
    submissions: usize,
}

impl Keeper {
    /// A node that is to have its own venue file reads it from its next start. The joiner's lists it, so that it can
    /// start and answer its clients before any peer knows of it.
    pub fn new(lab: &Lab, setup: &Setup, joiner: Option<NodeId>) -> anyhow::Result<Self> {
        let Setup { retention_mib, has_own_files, has_relays, .. } = *setup;
        let (mut configs, listing) = (Vec::new(), lab.publish_listing()?);
        let shared_file = NodeConfig::read(&listing.nodes[0].config)?.venue_file;
        for node in listing.nodes {
            let mut config = NodeConfig::read(&node.config)?;
            config.log.retention_mib = retention_mib.unwrap_or(config.log.retention_mib);
            if has_relays {
                config.sender.link_mbit_s = Some(THIN_LINK_MBIT_S);
            }
            if has_own_files || Some(node.id) == joiner {
                config.venue_file = node.config.with_file_name("venue.toml");
                std::fs::copy(&shared_file, &config.venue_file)?;
            }
            if Some(node.id) == joiner {
                write_venue(&config.venue_file, &lab.venue().roster())?;
            }
            // The node may be reading it at this moment.
            let draft = node.config.with_extension("new");
            config.write(&draft)?;
            std::fs::rename(draft, &node.config)?;
            configs.push(config);
        }
        let venue = lab.venue();
        let registrar = Registrar::new(venue.roster(), venue.ids().map(|it| venue.secret(it)).collect());
        Ok(Self { registrar, shared_file, configs, submissions: 0 })
    }

    /// The number of the last roster that the signers have enacted.
    pub fn roster_number(&self) -> Option<u32> {
        self.registrar.chain().map(Chain::number)
    }

    /// The change is written for its member and for one other running node. The rest must hear of it from those.
    pub fn change(&mut self, lab: &Lab, node: NodeId, change: RosterChange) -> anyhow::Result<()> {
        let (key_file, is_founded) = (&self.configs[node.index()].key_file, self.registrar.chain().is_some());
        let (roster, new) = self.registrar.apply(node, change)?;
        if let Some(new) = &new {
            await_start(lab, node);
            let draft = key_file.with_extension("new");
            write_key(&draft, new)?;
            std::fs::rename(draft, key_file)?;
        }
        // The lab has started without the joiner.
        let Some(chain) = self.registrar.chain() else { return Ok(()) };
        if !is_founded {
            let mut founding = Chain::found(chain.founding().clone());
            founding.extend(&chain.amendments()[..1])?;
            let own_files =
                self.configs.iter().map(|it| &it.venue_file).filter(|&it| *it != self.shared_file);
            own_files.into_iter().try_for_each(|file| write_chain(file, &founding))?;
        }
        write_chain(&self.shared_file, chain)?;
        self.submissions += 1;
        let others = || lab.venue().ids().filter(|&it| it != node);
        let in_turn = others().cycle().skip(self.submissions).take(others().count());
        let other = in_turn.max_by_key(|&it| (roster.member(it).is_some(), lab.is_running(it)));
        other.into_iter().chain([node]).try_for_each(|it| self.give_newest(it))
    }

    /// Restarts the tape if a node's status asks for that.
    pub fn tend_tape(&mut self, lab: &Lab) -> anyhow::Result<()> {
        let Some(end) = evencast_lab::stranded_tape(lab) else { return Ok(()) };
        self.registrar.restart_tape(end)?;
        self.registrar.chain().iter().try_for_each(|chain| write_chain(&self.shared_file, chain))?;
        lab.venue().ids().filter(|&it| lab.is_running(it)).try_for_each(|it| self.give_newest(it))
    }

    /// As whoever sets up a new disk would.
    pub fn give_newest(&self, node: NodeId) -> anyhow::Result<()> {
        Ok(self
            .registrar
            .chain()
            .iter()
            .try_for_each(|chain| write_chain(&self.configs[node.index()].venue_file, chain))?)
    }
}

/// The key file and the venue file cannot change in one step, so a node that is reading them must finish first.
fn await_start(lab: &Lab, node: NodeId) {
    let Endpoint::Unix(socket) = lab.target(node).endpoint else { return };
    let deadline = Instant::now() + LONGEST_START;
    while lab.is_running(node) && UnixStream::connect(&socket).is_err() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(2));
    }
}
