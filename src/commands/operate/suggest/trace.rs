//! Traces the way to many addresses at once, within routers' rate limits.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use evencast_distance::packet::{ReplyKind, Tag, parse_reply, udp_probe};
use evencast_suggest::Hop;
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use evencast_types::Instant;

const DEEPEST: u8 = 48;
/// No router gets more than 50 probes a second, even one that every path crosses.
const GAP_AT_ONE_DEPTH: Duration = Duration::from_millis(20);
/// Linux earns one error a second for each prober.
const REFILL: Duration = Duration::from_millis(1100);
/// How far past a path's last answer it is tried.
const LONGEST_SILENCE: u8 = 6;
/// Rounds with no new answer, after which the silent hops are taken to be so.
const QUIET_ROUNDS: u8 = 3;

struct Tracer {
    socket: ProbeSocket,
    /// For each tag: the target's place, the TTL, and when the probe left.
    flying: HashMap<Tag, (usize, u8, Instant)>,
    paths: Vec<BTreeMap<u8, Hop>>,
}

/// The hops that answer on the way to each target, nearest first. `None` if routers were still answering
/// new ones after `limit`.
pub fn trace(targets: &[SocketAddrV4], limit: Duration) -> io::Result<Option<Vec<Vec<Hop>>>> {
    let socket = ProbeSocket::open()?;
    let mut tracer = Tracer { socket, flying: HashMap::new(), paths: vec![BTreeMap::new(); targets.len()] };
    // Holding the port keeps the errors that probes draw away from any other program's socket.
    let port_holder = UdpSocket::bind("0.0.0.0:0")?;
    let port = port_holder.local_addr()?.port();
    let (deadline, mut quiet_rounds) = (clock::mono() + limit, 0);
    while quiet_rounds < QUIET_ROUNDS {
        let known = tracer.known();
        for (place, &target) in targets.iter().enumerate() {
            if clock::mono() > deadline {
                return Ok(None);
            }
            // A target with no route has no hops.
            if let Ok(source) = ProbeSocket::source_for(*target.ip()) {
                tracer.probe(place, SocketAddrV4::new(source, port), target)?;
            }
        }
        tracer.listen(REFILL)?;
        tracer.flying.clear();
        quiet_rounds = if tracer.known() == known { quiet_rounds + 1 } else { 0 };
    }
    Ok(Some(tracer.paths.into_iter().map(|path| path.into_values().collect()).collect()))
}

impl Tracer {
    fn known(&self) -> usize {
        self.paths.iter().map(BTreeMap::len).sum()
    }

    /// Asks for each hop of one path that has not answered.
    fn probe(&mut self, place: usize, from: SocketAddrV4, to: SocketAddrV4) -> io::Result<()> {
        let path = &self.paths[place];
        let deepest = (path.last_key_value().map_or(0, |(&ttl, _)| ttl) + LONGEST_SILENCE).min(DEEPEST);
        for ttl in (1..=deepest).filter(|ttl| !path.contains_key(ttl)) {
            let tag = std::iter::repeat_with(|| Tag(rand::random())).find(|tag| tag.survives_the_wire());
            let tag = tag.expect("the draws never end");
            self.flying.insert(tag, (place, ttl, self.socket.send(&udp_probe(from, to, ttl, tag))?));
        }
        self.listen(GAP_AT_ONE_DEPTH)
    }

    fn listen(&mut self, span: Duration) -> io::Result<()> {
        let until = clock::mono() + span;
        while clock::mono() < until {
            wait_readable([self.socket.as_fd()], until)?;
            self.socket.receive(|arrived, packet| {
                if let Some(reply) = parse_reply(packet).filter(|reply| reply.kind == ReplyKind::Expired)
                    && let Some((place, ttl, left)) = self.flying.remove(&reply.tag)
                {
                    self.paths[place].insert(ttl, Hop { address: reply.from, round_trip: arrived - left });
                }
            })?;
        }
        Ok(())
    }
}
