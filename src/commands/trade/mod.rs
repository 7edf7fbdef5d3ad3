//! A trader's commands.

mod evidence;
mod publish;
mod snapshot;
mod subscribe;
mod tape;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use evencast_client::{Endpoint, Target};
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// A command that has been asked to stop waits no longer than this for a reader that takes nothing.
const STALLED_READER: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Hand orders to a node, and wait until they are confirmed
    Publish(publish::Args),
    /// Print every order in the venue as it reaches a node
    Subscribe(subscribe::Args),
    /// Print every order in its final sequence, which is the same at every node
    Tape(tape::Args),
    /// Attest, compare and restore the snapshots of an engine that reads the tape
    #[command(subcommand)]
    Snapshot(snapshot::Args),
    /// Print the signed batch behind an order, as evidence
    Batch(evidence::BatchArgs),
    /// Check a signed batch or the proof of a block against the venue file, and print its orders
    Verify(evidence::VerifyArgs),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Publish(args) => runtime()?.block_on(args.run()),
            Self::Subscribe(args) => args.run(),
            Self::Tape(args) => args.run(),
            Self::Snapshot(args) => runtime()?.block_on(args.run()),
            Self::Batch(args) => args.run(),
            Self::Verify(args) => args.run(),
        }
    }
}

/// Which node to talk to.
#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's client API: ADDRESS:PORT, tls:HOST:PORT or unix:PATH. To fail over, give several with commas between
    #[arg(long, value_name = "ENDPOINT", env = "EVENCAST_API", default_value_t = Endpoints(vec![Endpoint::default()]))]
    api: Endpoints,
    /// A file that holds the node's credential or a token, if it asks for one
    #[arg(long, value_name = "FILE", env = "EVENCAST_CREDENTIAL_FILE")]
    credential_file: Option<PathBuf>,
    /// For tls:, the certificates to trust [default: those that this host trusts]
    #[arg(long, value_name = "FILE", env = "EVENCAST_CA_FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Clone)]
struct Endpoints(Vec<Endpoint>);

impl std::str::FromStr for Endpoints {
    type Err = evencast_client::EndpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // Every endpoint has a colon, and a socket's path may have a comma.
        let count = if text.split(',').all(|it| it.contains(':')) { usize::MAX } else { 1 };
        text.splitn(count, ',').map(|it| it.trim().parse()).collect::<Result<_, _>>().map(Self)
    }
}

impl std::fmt::Display for Endpoints {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(Endpoint::to_string)).join(","))
    }
}

impl NodeArgs {
    pub fn target(&self) -> anyhow::Result<Target> {
        let node = |api| {
            let (credential_file, ca_file) = (self.credential_file.clone(), self.ca_file.clone());
            evencast_config::SourceConfig { api, credential_file, ca_file }.target()
        };
        let nodes = self.api.0.iter().cloned().map(node).collect::<Result<Vec<_>, _>>()?;
        Ok(nodes.into_iter().reduce(Target::or).expect("there is an endpoint"))
    }

    fn explain<T>(&self, outcome: Result<T, evencast_client::Error>) -> anyhow::Result<T> {
        outcome.with_context(|| format!("cannot use the node at {} (--api names another)", self.api))
    }
}

fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// Each Ctrl-C and SIGTERM from its making on.
struct StopRequests([Signal; 2]);

impl StopRequests {
    fn new() -> std::io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// A reader that has had enough, as `head` does, is no failure.
fn unless_closed(written: std::io::Result<()>) -> std::io::Result<bool> {
    match written {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(false),
        other => other.map(|()| true),
    }
}
