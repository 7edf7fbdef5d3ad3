//! Opens a node's files and sockets, and joins its parts.

use std::io::ErrorKind;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::channel;

use anyhow::{Context, anyhow};
use evencast_config::{NodeConfig, SendPath};
use evencast_proto::{Core, Setup};
use evencast_store::Log;
use evencast_sys::host::checks::WANTED_BUFFER_BYTES;
use evencast_sys::host::{LinkSocket, ProbeSocket, Routes, Signals, UdpSocket};
use evencast_types::{Member, NodeId, Roster};

use crate::checkers::Checkers;
use crate::chores::Chores;
use crate::driver::{Driver, Pieces, read_clocks};
use crate::estimates::EstimatesFile;
use crate::links::Links;
use crate::parts::{EstimatorSetup, Parts};
use crate::sender::{Plan, Queue, Sender, Wire};
use crate::shared::Shared;
use crate::translation::Translation;
use crate::tuning;
use crate::venue_watch::VenueWatch;
use crate::waker::Waker;

pub fn assemble(config: &NodeConfig, parts: Parts) -> anyhow::Result<(Driver, Chores)> {
    let signals = Signals::catch()?;
    evencast_sys::host::checks::raise_descriptor_limit();
    let secret = evencast_config::read_key(&config.key_file)?;
    let venue = VenueWatch::open(&config.venue_file, &config.data_dir)?;
    let roster = Arc::clone(venue.roster());
    let member = roster.member_with_key(&secret.public()).cloned().with_context(|| {
        let (venue_file, key_file) = (config.venue_file.display(), config.key_file.display());
        format!(
            "{venue_file} has no member with the key in {key_file}, whose public half is {}",
            secret.public()
        )
    })?;
    let (me, address) = (member.id, config.bind.unwrap_or(member.address));

    let probes = open_probes()?;
    let peers = roster.ids().len() - 1;
    // A node behind address translation leaves its packets to the kernel, which may be the translator.
    let translation = find_translation(address, &member, &roster);
    let may_use_link =
        config.sender.path == SendPath::Auto && tuning::link_pays(peers) && translation.is_none();
    let routes = may_use_link.then(open_routes).flatten();
    let plan = tuning::plan(&config.sender, peers, routes.is_some());
    let plan = parts.costs.map_or(plan, |costs| Plan { costs, learns: false, ..plan });
    let plan = Plan { spin: parts.spin.unwrap_or(plan.spin), ..plan };
    let queues = (0..if plan.on_link { plan.costs.threads } else { 0 }).map(|_| Queue::default()).collect();

    let socket = bind(address)?;
    let twins = (0..plan.costs.threads)
        .filter(|_| plan.costs.threads > 1)
        .map_while(|_| socket.sending_twin().ok())
        .collect();
    let shared = Arc::new(Shared {
        waker: Waker::new()?,
        wire: Arc::new(Wire { socket, twins, links: Default::default(), queues }),
        is_stopping: Default::default(),
        durable: Default::default(),
        roster: Default::default(),
        roster_error: Default::default(),
        estimates: Default::default(),
    });
    let log = open_log(config, roster.name(), me, Arc::clone(&shared))?;
    venue.remember();
    let settings = evencast_api::Settings {
        listen: config.api.listen.clone(),
        credential: config.api.credential()?,
        node: me,
        venue: roster.name().to_owned(),
    };
    let for_api = Arc::clone(&shared);
    let link = evencast_api::start(settings, log.reader(), move || for_api.waker.wake())?;

    // The core's calendar bounds the bursts in flight, and so this channel.
    let (note_sent, sent) = channel();
    let for_sender = Arc::clone(&shared);
    let sender = Sender::new(plan, Arc::clone(&shared.wire), move |id| {
        let _ = note_sent.send(id);
        for_sender.waker.wake();
    })
    .context("cannot start a sending thread")?;

    let Parts { estimator, route, wall_step_ns, .. } = parts;
    let estimates = EstimatesFile::in_dir(&config.data_dir);
    let (saved, now) = (estimates.load(), read_clocks(&wall_step_ns));
    let estimator = estimator(EstimatorSetup {
        me,
        roster: Arc::clone(&roster),
        seed: rand::random(),
        saved,
        now: now.mono,
    });
    let (seed, costs) = (rand::random(), plan.costs);
    let setup = Setup { me, secret, roster: Arc::clone(&roster), seed, costs, route, estimator, store: log };
    let core = Core::new(setup, now);
    #[cfg(feature = "testbed")]
    let core = core.with_conduct(parts.conduct).tapped(parts.is_tapped);

    let endpoints: Vec<_> = link.endpoints().iter().map(ToString::to_string).collect();
    tracing::info!(
        "node {me} {:?} of venue {:?} is on {address} with {peers} peers; clients connect to {}",
        member.name,
        roster.name(),
        endpoints.join(" or ")
    );
    let links = routes.map(|routes| Links::new(routes, Arc::clone(&shared.wire), member.address));
    let chores = Chores { shared: Arc::clone(&shared), signals, venue, estimates, member, links };
    let checkers = Checkers::new(tuning::checkers(&plan));
    let pieces = Pieces { me, checkers, core, wall_step_ns, link, sender, sent, probes, translation, shared };
    Ok((Driver::new(pieces), chores))
}

fn open_probes() -> anyhow::Result<ProbeSocket> {
    ProbeSocket::open().map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => anyhow!(
            "a node needs CAP_NET_RAW to find its peers' distances: run it from its systemd unit, \
             or `sudo setcap cap_net_raw=ep` on this program"
        ),
        _ => anyhow!(error).context("cannot open a raw socket"),
    })
}

fn bind(address: SocketAddrV4) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::AddrNotAvailable => {
                " (if this host is behind address translation, set `bind` in its config)"
            }
            ErrorKind::AddrInUse => " (is the node running already?)",
            _ => "",
        };
        anyhow!(error).context(format!("cannot bind {address}{advice}"))
    })?;
    let (receive_bytes, send_bytes) = socket.buffer_bytes()?;
    if receive_bytes.min(send_bytes) < WANTED_BUFFER_BYTES {
        tracing::warn!(
            "the socket's buffers are too small for bursts: set net.core.rmem_max and net.core.wmem_max \
             to {WANTED_BUFFER_BYTES} or more"
        );
    }
    Ok(socket)
}

/// Present if the node's datagrams leave this host from another address than the roster's.
fn find_translation(bound: SocketAddrV4, member: &Member, roster: &Roster) -> Option<Translation> {
    let (public, mut local) = (member.address, bound);
    if bound.ip().is_unspecified() {
        let mut peers = roster.members().filter(|peer| peer.id != member.id);
        let source = peers.find_map(|peer| ProbeSocket::source_for(*peer.address.ip()).ok());
        let is_own = std::net::UdpSocket::bind((*public.ip(), 0)).is_ok();
        local.set_ip(source.filter(|_| !is_own).unwrap_or(*public.ip()));
    }
    (local != public).then_some(Translation { public, local })
}

fn open_routes() -> Option<Routes> {
    LinkSocket::open()
        .and_then(|_| Routes::open())
        .inspect_err(|error| {
            tracing::warn!("copies go by UDP, which is slower, for want of a packet socket: {error}")
        })
        .ok()
}

fn open_log(config: &NodeConfig, venue: &str, node: NodeId, shared: Arc<Shared>) -> anyhow::Result<Log> {
    let dir = config.log_dir();
    let options = evencast_store::Options {
        dir,
        venue: venue.to_owned(),
        node,
        retention_bytes: config.log.retention_bytes(),
    };
    Ok(Log::open(options, move |mark| {
        shared.durable.store(mark.0, Ordering::Release);
        shared.waker.wake();
    })?)
}
