//! Carries packets between the hubs of one lab, many to a UDP datagram.
//!
//! Each goes with the time at which it is due, and the hub at its end holds it until then. So the real
//! network's delay does not show unless it is longer than the model's.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::router::Loss;
use crate::machines::Machines;
use crate::spans::Spans;

const BUNDLE_BYTES: usize = 24 * 1024;
const SOCKET_BYTES: usize = 64 << 20;
/// A packet waits for others for half the time that it has beyond this.
const SAFE_SLACK_NS: u64 = 4_000_000;
/// Hosts of any two machines have something to say to each other more often than this.
const SILENCE_NS: u64 = 1_000_000_000;
const HOLD_NS: (u64, u64) = (40_000, 40_000_000);

/// What one hub asks of another. A packet follows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Errand {
    /// The packet reaches this host of the model then.
    Deliver {
        host: u32,
        due_ns: u64,
    },
    /// The packet ends at a router whose budget is kept there. It may have been answered already.
    Visit {
        from: NodeId,
        key: u64,
        left_ns: u64,
        answers: bool,
    },
    Whisper {
        node: NodeId,
        due_ns: u64,
    },
    Lost(Loss),
}

#[derive(Serialize, Deserialize)]
struct Label {
    /// Tells this run's bundles from the last one's.
    origin_ns: u64,
    from: u16,
    number: u64,
    packed_ns: u64,
}

#[derive(Default)]
struct Lane {
    errands: Vec<u8>,
    send_by_ns: Option<u64>,
    sent: u64,
    /// The number that the next bundle from there should have.
    expected: Option<u64>,
    heard_ns: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bundles {
    pub bytes_out: u64,
    pub bytes_in: u64,
    pub lost: u64,
    /// From one hub's sending a bundle until the other had read it.
    pub crossing: Spans,
}

pub(super) struct Exchange {
    socket: UdpSocket,
    addresses: Vec<SocketAddr>,
    place: u16,
    origin_ns: u64,
    lanes: Vec<Lane>,
    next_send_ns: u64,
    datagram: Vec<u8>,
    /// The tally leaves out the start.
    pub is_measuring: bool,
    pub tally: Bundles,
    /// Since the hub started.
    pub bytes_sent: u64,
}

impl Exchange {
    /// `None` for a lab on one machine.
    pub fn open(machines: &Machines, origin_ns: u64) -> io::Result<Option<Self>> {
        let Some(socket) = machines.socket().map(UdpSocket::try_clone).transpose()? else { return Ok(None) };
        socket.set_nonblocking(true)?;
        let options = socket2::SockRef::from(&socket);
        options
            .set_recv_buffer_size(SOCKET_BYTES)
            .and_then(|()| options.set_send_buffer_size(SOCKET_BYTES))?;
        Ok(Some(Self {
            socket,
            addresses: machines.addresses().to_vec(),
            place: machines.place(),
            origin_ns,
            lanes: machines.addresses().iter().map(|_| Lane::default()).collect(),
            next_send_ns: u64::MAX,
            datagram: Vec::new(),
            is_measuring: false,
            tally: Bundles::default(),
            bytes_sent: 0,
        }))
    }

    /// Has `errand` at `machine` by `due_ns` if it can, with the packet as `edit` changes it.
    pub fn post(
        &mut self,
        machine: u16,
        (now_ns, due_ns): (u64, u64),
        errand: Errand,
        packet: &[u8],
        edit: impl FnOnce(&mut [u8]),
    ) {
        let lane = &mut self.lanes[usize::from(machine)];
        let errands = std::mem::take(&mut lane.errands);
        lane.errands = postcard::to_extend(&(errand, packet.len()), errands).expect("a vector grows");
        let start = lane.errands.len();
        lane.errands.extend_from_slice(packet);
        edit(&mut lane.errands[start..]);
        if lane.errands.len() >= BUNDLE_BYTES {
            return self.send(machine.into(), now_ns);
        }
        let by_ns = now_ns + (due_ns.saturating_sub(now_ns + SAFE_SLACK_NS) / 2).clamp(HOLD_NS.0, HOLD_NS.1);
        lane.send_by_ns = Some(lane.send_by_ns.map_or(by_ns, |earlier_ns| earlier_ns.min(by_ns)));
        self.next_send_ns = self.next_send_ns.min(by_ns);
    }

    pub fn place(&self) -> u16 {
        self.place
    }

    pub fn machines(&self) -> usize {
        self.lanes.len()
    }

    /// Whether `machine` has sent anything lately.
    pub fn hears(&self, machine: u16, now_ns: u64) -> bool {
        self.lanes[usize::from(machine)].heard_ns.is_some_and(|heard_ns| now_ns < heard_ns + SILENCE_NS)
    }

    pub fn next_send_ns(&self) -> u64 {
        self.next_send_ns
    }

    /// Sends one bundle at most, so that the caller's other work is never far behind.
    pub fn send_due(&mut self, now_ns: u64) {
        if self.next_send_ns > now_ns {
            return;
        }
        let earliest =
            |lanes: &[Lane]| lanes.iter().zip(0..).filter_map(|(it, at)| Some((it.send_by_ns?, at))).min();
        if let Some((_, machine)) = earliest(&self.lanes).filter(|&(by_ns, _)| by_ns <= now_ns) {
            self.send(machine, now_ns);
        }
        self.next_send_ns = earliest(&self.lanes).map_or(u64::MAX, |(by_ns, _)| by_ns);
    }

    fn send(&mut self, machine: usize, now_ns: u64) {
        let lane = &mut self.lanes[machine];
        let label =
            Label { origin_ns: self.origin_ns, from: self.place, number: lane.sent, packed_ns: now_ns };
        self.datagram.clear();
        self.datagram =
            postcard::to_extend(&label, std::mem::take(&mut self.datagram)).expect("a vector grows");
        self.datagram.append(&mut lane.errands);
        (lane.sent, lane.send_by_ns) = (lane.sent + 1, None);
        // The other hub counts what does not come.
        let _ = self.socket.send_to(&self.datagram, self.addresses[machine]);
        self.bytes_sent += self.datagram.len() as u64;
        self.tally.bytes_out += if self.is_measuring { self.datagram.len() as u64 } else { 0 };
    }

    /// The errands of the next bundle, if there is one. It is read into `buffer`.
    pub fn receive<'a>(
        &mut self,
        now_ns: u64,
        buffer: &'a mut [u8],
    ) -> Option<impl Iterator<Item = (Errand, &'a [u8])> + use<'a>> {
        let (length, source) = self.socket.recv_from(buffer).ok()?;
        let (label, mut rest) = postcard::take_from_bytes::<Label>(&buffer[..length]).ok()?;
        if label.origin_ns != self.origin_ns || self.addresses.get(usize::from(label.from)) != Some(&source) {
            return None;
        }
        let lane = &mut self.lanes[usize::from(label.from)];
        lane.heard_ns = Some(now_ns);
        let expected = lane.expected.replace(label.number.saturating_add(1));
        if self.is_measuring {
            self.tally.lost += expected.map_or(0, |expected| label.number.saturating_sub(expected));
            self.tally.bytes_in += length as u64;
            self.tally.crossing.add(now_ns.saturating_sub(label.packed_ns));
        }
        Some(std::iter::from_fn(move || {
            let ((errand, length), after) = postcard::take_from_bytes::<(Errand, usize)>(rest).ok()?;
            let packet;
            (packet, rest) = after.split_at_checked(length)?;
            Some((errand, packet))
        }))
    }
}

impl AsFd for Exchange {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
