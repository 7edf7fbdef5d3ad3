//! rust-libp2p gossipsub as a peer in the Evencast lab. It reads a node's config and serves a node's
//! client protocol, so the lab gives it the same network, orders and clients as it gives Evencast.

mod bundle;
mod clients;
mod peer;
mod swarm;

use std::path::PathBuf;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use evencast_client::Endpoint;
use evencast_config::{NodeConfig, read_key, read_venue};
use libp2p::identity::Keypair;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
pub struct Options {
    /// The node's config, which the lab appends to the command
    #[arg(long)]
    config: PathBuf,
    /// Connect to every member, and send own orders straight to all of them
    #[arg(long)]
    flood: bool,
    #[arg(long, value_enum, default_value_t = Transport::Tcp)]
    transport: Transport,
    #[arg(long, value_enum, default_value_t = Signing::Once)]
    signing: Signing,
    /// The mesh's degree. 6 is gossipsub's default
    #[arg(long, default_value_t = 6)]
    degree: usize,
    /// The least time between two messages of one publisher. Orders that come sooner share the next
    #[arg(long, default_value_t = 3000)]
    gather_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Transport {
    /// With Noise and Yamux, and no Nagle delay
    Tcp,
    Quic,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Signing {
    /// The signature is inside the message, and is checked once, after repeats have been dropped
    Once,
    /// Gossipsub's own, which checks every copy that arrives
    Stock,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let config = NodeConfig::read(&options.config)?;
    let roster = read_venue(&config.venue_file)?;
    let secret = read_key(&config.key_file)?;
    let me = roster.member_with_key(&secret.public()).context("the venue does not list this key")?.id;
    let keypair = Keypair::ed25519_from_bytes(*secret.as_bytes())?;
    let socket = config.api.listen.iter().find_map(|endpoint| match endpoint {
        Endpoint::Unix(path) => Some(path),
        Endpoint::Tcp(_) | Endpoint::Tls { .. } => None,
    });
    let requests = clients::listen(socket.context("the config names no Unix socket")?)?;
    peer::Peer::new(options, roster, me, keypair)?.run(requests).await
}
