//! A pure model of a routed network: no socket, clock or global randomness.
//!
//! A [`Network`] is immutable while packets flow, so any number of threads may route through it. What
//! a packet changes is kept apart, for the driver to shard or lock: a [`RouterState`] for each router
//! and a [`Wire`] for each host. Times are nanoseconds on the driver's clock.
//!
//! Every address is in 240.0.0.0/4 or 10.0.0.0/8, so none of them exists on the internet.

mod answer;
mod change;
mod cities;
mod districts;
mod forward;
mod generate;
mod hiccups;
mod luck;
mod map;
mod network;
pub mod packet;
mod profile;
mod route;
mod seats;
mod split;
mod stated;
mod topology;
mod transit;
mod truth;
mod wire;

pub use answer::{Reply, RouterState};
pub use change::{Change, Detour, Place};
pub use forward::{Fate, Trip, Visit};
pub use generate::{MAX_SUBNET_HOSTS, SubnetPlan};
pub use hiccups::Hiccups;
pub use luck::mix;
pub use map::{City, Map};
pub use network::Network;
pub use profile::{Profile, Sites, Weather};
pub use route::Hop;
pub use stated::{OwnRouter, Providers};
pub use topology::{
    Behaviour, Broadcast, CityId, DEFAULT_PORT, Host, HostId, Role, Router, RouterId, Subnet, SubnetId,
};
pub use truth::{Causes, Obstacle};
pub use wire::Wire;
