//! What a production node asks of the kernel.

pub mod checks;
pub mod clock;
mod filter;
mod gateway;
mod inbox;
mod link;
mod neighbours;
pub mod option;
mod placement;
mod probe;
pub mod queues;
mod raw;
mod relaunch;
mod routes;
pub mod seat;
mod siding;
mod signals;
mod stamp;
mod steering;
pub mod udp;
mod wait;
mod xdp;

pub use gateway::{Gateway, GatewayWatch};
pub use inbox::{Inbox, Received};
pub use link::{LinkSocket, PACKET_HEADER_BYTES, packet_header};
pub use neighbours::unresolved_neighbours;
pub use placement::{allow_huge_pages, lower_priority};
pub use probe::ProbeSocket;
pub use raw::RawSocket;
pub use relaunch::{Launch, bequeath, inherit};
pub use routes::{Exit, NextHop, Routes, Uplink};
pub use signals::{Request, Signals};
pub use steering::Share;
pub use udp::{SendReport, UdpSocket};
pub use wait::{Alarm, WakeFd, Watch, wait_readable};
pub use xdp::XdpSocket;
