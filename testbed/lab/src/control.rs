//! Faults on request, for a lab that is up: `evencast lab kill` and its kin.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use evencast_netmodel::Change;
use evencast_types::NodeId;
use evencast_world::{Action, Disk};
use serde::{Deserialize, Serialize};

use crate::lab::Lab;

const SOCKET: &str = "control.sock";
const MOST_REQUEST_BYTES: u64 = 1 << 20;
const LONGEST_REQUEST: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fault {
    Kill(Vec<NodeId>),
    Restart { nodes: Vec<NodeId>, wipe: bool },
    Pause(Vec<NodeId>),
    Resume(Vec<NodeId>),
    Partition { side: Vec<NodeId>, one_way: bool },
    Heal,
}

impl Fault {
    /// Returns once the lab in `directory` has done it.
    pub fn request(&self, directory: &Path) -> anyhow::Result<()> {
        let mut stream = UnixStream::connect(directory.join(SOCKET)).context("reaching the lab")?;
        writeln!(stream, "{}", serde_json::to_string(self)?)?;
        let answer: Result<(), String> = serde_json::from_reader(stream).context("the lab has ended")?;
        answer.map_err(|why| anyhow!(why))
    }

    /// None is done unless all can be.
    fn actions(self, lab: &Lab) -> anyhow::Result<Vec<Action>> {
        let check = |nodes: &[NodeId], must_run: bool| {
            for &node in nodes {
                ensure!(lab.is_listed(node), "node {node} is not a member of the venue");
                ensure!(
                    !must_run || lab.is_running(node),
                    "node {node} is down; `evencast lab restart {node}` starts it"
                );
            }
            Ok(())
        };
        let each = |nodes: Vec<NodeId>, must_run, action: &dyn Fn(NodeId) -> Action| {
            check(&nodes, must_run).map(|()| nodes.into_iter().map(action).collect())
        };
        match self {
            Self::Kill(nodes) => each(nodes, false, &Action::Kill),
            Self::Restart { nodes, wipe } => each(nodes, false, &|node| Action::Restart {
                node,
                disk: if wipe { Disk::Wiped } else { Disk::Kept },
            }),
            Self::Pause(nodes) => each(nodes, true, &Action::Pause),
            Self::Resume(nodes) => each(nodes, true, &Action::Resume),
            Self::Partition { side, one_way } => {
                check(&side, false)?;
                let hosts = side.into_iter().map(Into::into).collect();
                Ok(vec![Action::Network(Change::Partition { side: hosts, one_way })])
            }
            Self::Heal => Ok(vec![Action::Network(Change::Heal)]),
        }
    }
}

/// The lab's end. Only its user can reach it, since the lab's directory is closed to others.
pub struct Control(UnixListener);

impl Control {
    pub fn open(lab: &Lab) -> anyhow::Result<Self> {
        let path = lab.directory().join(SOCKET);
        let listener =
            UnixListener::bind(&path).with_context(|| format!("listening on {}", path.display()))?;
        listener.set_nonblocking(true)?;
        Ok(Self(listener))
    }

    /// Does what has been asked since the last call.
    pub fn serve(&self, lab: &mut Lab) {
        while let Ok((stream, _)) = self.0.accept() {
            let answer = obey(&stream, lab).map_err(|why| format!("{why:#}"));
            // The asker may have gone.
            let _ = serde_json::to_writer(&stream, &answer);
        }
    }
}

fn obey(stream: &UnixStream, lab: &mut Lab) -> anyhow::Result<()> {
    stream.set_read_timeout(Some(LONGEST_REQUEST))?;
    let mut line = String::new();
    BufReader::new(stream.take(MOST_REQUEST_BYTES)).read_line(&mut line)?;
    serde_json::from_str::<Fault>(&line)?.actions(lab)?.iter().try_for_each(|action| lab.apply(action))
}
