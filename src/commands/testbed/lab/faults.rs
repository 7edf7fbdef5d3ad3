//! `evencast lab kill`, `restart`, `pause`, `resume`, `partition` and `heal`.

use std::process::ExitCode;

use evencast_lab::{Fault, Listing};

use super::up::Place;

#[derive(clap::Args)]
pub struct Chosen {
    /// Nodes by number or name, or cities for all their nodes
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Stop nodes of `evencast lab up` as `kill -9` would
    Kill(Chosen),
    /// Start nodes again, killing them first if they run
    Restart {
        #[command(flatten)]
        chosen: Chosen,
        /// Empty their disks first
        #[arg(long)]
        wipe: bool,
    },
    /// Freeze nodes until `evencast lab resume`
    Pause(Chosen),
    /// Let paused nodes go on
    Resume(Chosen),
    /// Cut nodes off from all the others until `evencast lab heal`, in place of any earlier partition
    Partition {
        #[command(flatten)]
        chosen: Chosen,
        /// Lose only what these nodes send
        #[arg(long)]
        one_way: bool,
    },
    /// End the partition
    Heal(Place),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Kill(chosen) => chosen.request("killed", Fault::Kill),
            Self::Restart { chosen, wipe } => {
                chosen.request("started", |nodes| Fault::Restart { nodes, wipe })
            }
            Self::Pause(chosen) => chosen.request("paused", Fault::Pause),
            Self::Resume(chosen) => chosen.request("resumed", Fault::Resume),
            Self::Partition { chosen, one_way } => {
                chosen.request("cut off", |side| Fault::Partition { side, one_way })
            }
            Self::Heal(place) => {
                let directory = place.directory()?;
                Listing::read(&directory)?;
                Fault::Heal.request(&directory)?;
                println!("healed");
                Ok(ExitCode::SUCCESS)
            }
        }
    }
}

impl Chosen {
    fn request(
        self,
        done: &str,
        fault: impl FnOnce(Vec<evencast_types::NodeId>) -> Fault,
    ) -> anyhow::Result<ExitCode> {
        let directory = self.place.directory()?;
        let nodes = Listing::read(&directory)?.nodes(&self.nodes)?;
        let named: Vec<_> = nodes.iter().map(ToString::to_string).collect();
        fault(nodes).request(&directory)?;
        println!("{done}: {}", named.join(" "));
        Ok(ExitCode::SUCCESS)
    }
}
