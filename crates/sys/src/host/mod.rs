//! What a production node asks of the kernel.

pub mod checks;
pub mod clock;
mod inbox;
mod link;
pub mod option;
mod placement;
mod probe;
pub mod queues;
mod raw;
mod routes;
mod siding;
mod signals;
mod stamp;
mod steering;
pub mod udp;
mod wait;
mod xdp;

pub use inbox::{Inbox, Received};
pub use link::{LinkSocket, PACKET_HEADER_BYTES, packet_header};
pub use placement::{Seat, allow_huge_pages, lower_priority};
pub use probe::ProbeSocket;
pub use raw::RawSocket;
pub use routes::{Exit, NextHop, Routes, Uplink};
pub use siding::unresolved_neighbours;
pub use signals::{Request, Signals};
pub use steering::Share;
pub use udp::{SendReport, UdpSocket};
pub use wait::{Alarm, WakeFd, Watch, wait_readable};
pub use xdp::XdpSocket;
