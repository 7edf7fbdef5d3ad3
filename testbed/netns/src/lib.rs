//! What the lab asks of the kernel: namespaces without root, virtual links, and frames in and out.
//!
//! Start with [`isolate`] or [`isolate_child`]. Everything else then happens in namespaces that have no
//! link to the machine's own network, and that vanish with their last process.
#![allow(unsafe_code)]

mod faults;
mod frames;
mod inlet;
mod namespace;
mod netlink;
mod rerun;
mod schedule;
mod spawner;

pub use faults::{fail_file_writes, pause, resume};
pub use frames::{ETHERNET_HEADER_BYTES, Fanout, Frame, FrameRing, FrameSender};
pub use inlet::Inlet;
pub use namespace::{Namespace, descriptor_limit, isolate, isolate_child, join};
pub use netlink::{GATEWAY_MAC, HOST_MAC, HostLink, LinkIndex, Mac, Netlink, attach_host};
pub use rerun::in_isolation;
pub use schedule::{
    Priority, allowed_cores, cpu_time, monotonic_ns, pin_thread, set_priority, wall_minus_monotonic_ns,
};
pub use spawner::Spawner;

/// Turns a system call's -1 into the error behind it.
fn check<T: Copy + Default + PartialOrd>(returned: T) -> std::io::Result<T> {
    if returned < T::default() { Err(std::io::Error::last_os_error()) } else { Ok(returned) }
}
