//! A member that asks daemons for a publisher's whole log, over and over.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use evencast_baselines::EstimatorKind;
use evencast_config::{NodeConfig, read_key, read_venue};
use evencast_proto::wire::{Fetch, Frame};
use evencast_proto::{Conduct, Core, MAX_DATAGRAM_BYTES, Output, Production, RoutePolicy, Setup, WireCosts};
use evencast_store::{Log, Options};
use evencast_sys::host::clock;
use evencast_types::{NodeId, Now, Sequence};

const PAUSE: Duration = Duration::from_millis(2);

/// Passes on how far each answer says that the log reaches.
struct Overhear(Sender<(NodeId, u64)>);

impl Conduct<Production> for Overhear {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        out.push(output);
    }

    fn handle_frames(&mut self, _: Now, from: NodeId, mut frames: &[u8], _: &mut Vec<Output<Production>>) {
        while let Some(frame) = Frame::decode(&mut frames) {
            let end = match frame {
                Frame::Repair { piece } => Some(piece.end),
                Frame::Fetched { fetched } => Some(fetched.head.max(fetched.sent)),
                Frame::Digest { heads } => heads.iter().map(|head| head.end).max(),
                Frame::Pong { heads, .. } => heads.iter().map(|head| head.end).max(),
                Frame::Offer { piece } => Some(piece.end),
                _ => None,
            };
            end.into_iter().for_each(|end| self.0.send((from, end.0)).unwrap());
        }
    }
}

pub struct Pryer {
    core: Core<Production, Log>,
    socket: UdpSocket,
    heard: Receiver<(NodeId, u64)>,
}

impl Pryer {
    /// Call it from inside the member's namespace.
    pub fn new(config: &NodeConfig) -> Self {
        let (secret, roster) = (read_key(&config.key_file).unwrap(), read_venue(&config.venue_file).unwrap());
        let (member, now) = (roster.member_with_key(&secret.public()).unwrap().clone(), clock::now());
        let (me, roster) = (member.id, Arc::new(roster));
        let options = Options {
            dir: config.log_dir(),
            venue: roster.name().into(),
            node: me,
            retention_bytes: config.log.retention_bytes(),
        };
        let setup = Setup {
            me,
            secret,
            estimator: EstimatorKind::None.build(me, roster.clone(), [0; 32], now.mono, None),
            roster,
            seed: rand::random(),
            costs: WireCosts { copy_ns: 1000, threads: 1, link_mbit_s: 1000 },
            route: RoutePolicy::Auto,
            store: Log::open(options, |_| ()).unwrap(),
        };
        let (mut core, (tell, heard)) = (Core::new(setup, now), channel());
        core.set_conduct(Box::new(Overhear(tell)));
        let socket = UdpSocket::bind(member.address).unwrap();
        socket.set_nonblocking(true).unwrap();
        Self { core, socket, heard }
    }

    /// Asks each of `peers` for the log of `publisher`, and returns the ends that anyone has since let on.
    pub fn ask(&mut self, peers: &[NodeId], publisher: NodeId) -> Vec<(NodeId, u64)> {
        let fetch = Fetch {
            publisher,
            after: Sequence::ZERO,
            until: Sequence(u64::MAX),
            limit_bytes: 1 << 16,
            gap_us: 0,
        };
        peers.iter().for_each(|&peer| self.send(peer, &Frame::Fetch { fetch }.to_bytes()));
        std::thread::sleep(PAUSE);
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        while let Ok(length) = self.socket.recv(&mut datagram) {
            self.core.handle_datagram(clock::now(), &mut datagram[..length]);
        }
        self.core.handle_timeout(clock::now());
        while let Some(output) = self.core.poll_output(clock::now()) {
            match output {
                Output::Datagram { to, bytes } => drop(self.socket.send_to(&bytes, to)),
                Output::Frames { to, frames } => self.send(to, &frames),
                _ => {}
            }
        }
        self.heard.try_iter().collect()
    }

    fn send(&mut self, to: NodeId, frames: &[u8]) {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        if let Some((address, length)) = self.core.seal(to, frames, &mut datagram) {
            self.socket.send_to(&datagram[..length], address).unwrap();
        }
    }
}
