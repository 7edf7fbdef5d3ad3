//! The rate of a host's link, and the queue before it.

/// Ethernet's preamble, header, checksum and gap.
const FRAMING_BYTES: u64 = 38;
/// The queue holds what the link can send in this time.
const QUEUE_NS: u64 = 10_000_000;

/// One direction of one link. Packets must come in order of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wire {
    free_at_ns: u64,
}

impl Wire {
    /// When a packet that is offered at `now_ns` has passed. `None` means that the queue was full.
    #[inline]
    pub fn pass(&mut self, now_ns: u64, ip_bytes: usize, mbit_s: u32) -> Option<u64> {
        if self.free_at_ns > now_ns + QUEUE_NS {
            return None;
        }
        let sending_ns = ((ip_bytes as u64 + FRAMING_BYTES) * 8 * 1000).div_ceil(mbit_s.into());
        self.free_at_ns = self.free_at_ns.max(now_ns) + sending_ns;
        Some(self.free_at_ns)
    }
}
