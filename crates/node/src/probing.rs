//! The raw socket by which a daemon times routers.

use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::anyhow;
use evencast_distance::Probe;
use evencast_sys::host::{ProbeSocket, clock};
use evencast_types::Instant;

use crate::status::SocketCounters;
use crate::translation::Translation;

pub struct Probing {
    socket: ProbeSocket,
    translation: Option<Translation>,
}

impl Probing {
    pub fn open(translation: Option<Translation>) -> anyhow::Result<Self> {
        let socket = ProbeSocket::open().map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => anyhow!(
                "a node needs CAP_NET_RAW to find its peers' distances, and so does a post: run it from its \
                 systemd unit, or `sudo setcap cap_net_raw=ep` on this program"
            ),
            _ => anyhow!(error).context("cannot open a raw socket"),
        })?;
        Ok(Self { socket, translation })
    }

    pub fn receive(&mut self, counters: &mut SocketCounters, mut handle: impl FnMut(Instant, &[u8])) {
        let translation = self.translation;
        let handle = |arrived, packet: &[u8]| {
            handle(arrived, packet);
            if let Some(public) = translation.and_then(|translation| translation.make_public(packet)) {
                handle(arrived, &public);
            }
        };
        match self.socket.receive(handle) {
            Ok(count) => counters.icmp_received += count as u64,
            Err(_) => counters.receive_errors += 1,
        }
    }

    /// Returns when it left. To the estimator, a probe that could not be sent is one that was lost.
    pub fn send(&mut self, mut probe: Probe, counters: &mut SocketCounters) -> Instant {
        self.translation.iter().for_each(|translation| translation.make_local(&mut probe.packet));
        let sent = self.socket.send(&probe.packet);
        counters.probes_sent += u64::from(sent.is_ok());
        counters.probes_refused_by_kernel += u64::from(sent.is_err());
        sent.unwrap_or_else(|_| clock::mono())
    }
}

impl AsFd for Probing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
