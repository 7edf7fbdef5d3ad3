//! Whole venues of production daemons on real Linux routers, in namespaces with no link out.
//!
//! The network model can share the estimator's mistakes. Here forwarding, ICMP, ARP, ECMP and rate limits
//! are the kernel's own, and only the wires are emulated. Call [`evencast_netns::isolate`] first.
//!
//! A [`World`] is drawn from a seed, a [`Rig`] builds its [`Plan`], and [`try_venue`] judges the daemons on it.

mod admission;
mod chosen;
mod cores;
mod daemons;
mod draw;
mod judge;
mod packets;
mod plan;
mod post;
mod posted;
mod queues;
mod recording;
mod rig;
mod routing;
mod sounding;
pub mod star;
mod targets;
mod trial;
mod trick;
mod wires;
mod world;

pub use admission::signers;
pub use chosen::{Chosen, TRIALS};
pub use daemons::{DICE_VARIABLE, Daemons, dice};
pub use draw::{Layout, Recipe, stated_link};
pub use judge::{Figures, Pair, Reading, verdict};
pub use packets::address_at;
pub use plan::{Block, Flood, MachineId, Plan, SegmentId};
pub use posted::{HeadStart, MOST_POSTED_HEAD_START_US, Posted, try_posts};
pub use recording::{Journey, KernelReply, Recording};
pub use rig::Rig;
pub use routing::{Step, asymmetry, path, steps_toward};
pub use sounding::{Leak, flood_leak};
pub use targets::{Target, targets};
pub use trial::{Facts, Outcome, Trial, try_venue};
pub use trick::Trick;
pub use wires::{Toll, overdue_frames};
pub use world::{Member, PORT, World};
