//! How many clients there is room for. Operators' questions have room of their own beyond that.
//!
//! The kernel gives out the lowest descriptor that is free, so a socket's number says how many are left.

use std::os::fd::RawFd;

use evencast_sys::host::checks::descriptor_limit;

const MAX_STREAMS: usize = 256;
/// Past this, the oldest connection that is not being served goes.
const MAX_CONNECTIONS: usize = MAX_STREAMS + 32;
/// No client may have these. The log and the tape need about twenty in time, and operators a few.
const KEPT_DESCRIPTORS: u64 = 32;

/// Whether a connection on `socket` may publish and subscribe, beside `streams` others.
pub fn for_stream(streams: usize, socket: RawFd) -> bool {
    streams < MAX_STREAMS && socket as u64 + KEPT_DESCRIPTORS < descriptor_limit()
}

/// Whether all `connections` may stay, of which the highest descriptor is `socket`.
pub fn for_connections(connections: usize, socket: RawFd) -> bool {
    connections <= MAX_CONNECTIONS && socket as u64 + KEPT_DESCRIPTORS * 3 / 4 < descriptor_limit()
}
