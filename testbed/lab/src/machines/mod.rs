//! The machines that share one lab, and how they keep in step.
//!
//! All run the same code. Where it needs everyone's word, each hands in its part, and the first machine
//! decides. A machine that falls silent is left out from then on, so the run goes on without it. The lab
//! cannot outlive the first.

mod conductor;
mod follower;
mod line;
mod steering;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

use anyhow::{Context, ensure};
use evencast_netns::wall_minus_monotonic_ns;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use conductor::Outage;
pub(crate) use steering::ClockError;

use crate::clock::Clock;
use conductor::Conductor;
use follower::Follower;
use line::Up;

const MOST_MACHINES: usize = 1000;

/// What a machine that comes back needs to know of the run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Underway {
    /// Twin runs count from zero.
    pub run: u8,
    pub origin_ns: u64,
    pub start_ns: u64,
}

enum Role {
    First(Arc<Conductor>),
    Other(Arc<Follower>),
}

pub struct Machines {
    addresses: Vec<SocketAddr>,
    place: u16,
    /// For the hubs' bundles.
    socket: Option<UdpSocket>,
    /// The first machine's monotonic clock, less this one's.
    offset_ns: &'static AtomicI64,
    role: Role,
}

impl Machines {
    pub fn alone() -> Self {
        static NO_OFFSET: AtomicI64 = AtomicI64::new(0);
        let role = Role::First(Conductor::new(1, String::new()));
        Self { addresses: Vec::new(), place: 0, socket: None, offset_ns: &NO_OFFSET, role }
    }

    /// Opens this machine's sockets, which are the lab's only way to the real network. So call it before
    /// [`crate::enter`], and [`Meeting::hold`] after. All machines must give the same `plan`.
    pub fn meet(addresses: Vec<SocketAddr>, place: u16, plan: String) -> anyhow::Result<Meeting> {
        let count = addresses.len();
        ensure!(count <= MOST_MACHINES, "a lab spans at most {MOST_MACHINES} machines");
        ensure!(usize::from(place) < count, "--place is {place}; {count} machines have 0 to {}", count - 1);
        for (index, address) in addresses.iter().enumerate() {
            ensure!(!addresses[..index].contains(address), "--machines names {address} twice");
        }
        let own = addresses[usize::from(place)];
        // A rented machine's listed address is often not one of its own.
        let own = if own.ip().is_loopback() { own } else { (Ipv4Addr::UNSPECIFIED, own.port()).into() };
        let socket = UdpSocket::bind(own).with_context(|| format!("listening on {own}"))?;
        let door = match place {
            0 => {
                Door::First(std::net::TcpListener::bind(own).with_context(|| format!("listening on {own}"))?)
            }
            _ => Door::Other(follower::call(addresses[0])?),
        };
        Ok(Meeting { addresses, place, plan, socket, door })
    }

    pub fn is_first(&self) -> bool {
        self.place == 0
    }

    pub(crate) fn place(&self) -> u16 {
        self.place
    }

    pub(crate) fn count(&self) -> usize {
        self.addresses.len().max(1)
    }

    pub(crate) fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub(crate) fn socket(&self) -> Option<&UdpSocket> {
        self.socket.as_ref()
    }

    /// Which of how many hubs on this same computer this one is.
    pub(crate) fn turn_on_computer(&self) -> (usize, usize) {
        let Some(own) = self.addresses.get(usize::from(self.place)) else { return (0, 1) };
        let count = |some: &[SocketAddr]| some.iter().filter(|other| other.ip() == own.ip()).count();
        (count(&self.addresses[..self.place.into()]), count(&self.addresses))
    }

    /// The common clock, counting from when the first machine's monotonic clock read `origin_ns`.
    pub(crate) fn clock(&self, origin_ns: u64) -> Clock {
        Clock::new(origin_ns, self.offset_ns)
    }

    /// What to add to this machine's wall clock to get the first machine's.
    pub(crate) fn wall_skew_ns(&self) -> i64 {
        let Role::Other(follower) = &self.role else { return 0 };
        let there = follower.wall_minus_monotonic_ns.wrapping_sub(wall_minus_monotonic_ns());
        there as i64 + self.offset_ns.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The worst since the last call.
    pub(crate) fn take_clock_error(&self) -> ClockError {
        match &self.role {
            Role::First(_) => ClockError::default(),
            Role::Other(follower) => follower.take_clock_error(),
        }
    }

    /// Set if this machine was lost, and has come back in the middle of a run.
    pub(crate) fn returned_to(&self) -> Option<Underway> {
        if let Role::Other(follower) = &self.role { follower.returned_to } else { None }
    }

    /// Lost machines may come back for as long as this is set.
    pub(crate) fn set_underway(&self, underway: Option<Underway>) {
        if let Role::First(conductor) = &self.role {
            conductor.set_underway(underway);
        }
    }

    /// Only the first machine knows of any. Times are on its monotonic clock.
    pub(crate) fn outages(&self) -> Vec<Outage> {
        if let Role::First(conductor) = &self.role { conductor.outages() } else { Vec::new() }
    }

    /// Fails once the first machine has gone.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        if let Role::Other(follower) = &self.role { follower.check() } else { Ok(()) }
    }

    /// Tells the first machine why this one is about to leave.
    pub(crate) fn give_up(&self, why: &anyhow::Error) {
        if let Role::Other(follower) = &self.role {
            let _ = follower.send(&Up::Failed(format!("{why:#}")));
        }
    }

    /// The first machine gets the parts of all that are there, and the others get `None` at once.
    pub(crate) fn gather<T: Serialize + DeserializeOwned + Send>(
        &self,
        part: T,
    ) -> anyhow::Result<Option<Vec<T>>> {
        match &self.role {
            Role::First(conductor) => {
                let others =
                    conductor.await_parts().into_par_iter().map(|bytes| postcard::from_bytes(&bytes));
                Ok(Some(rayon::iter::once(Ok(part)).chain(others).collect::<Result<_, _>>()?))
            }
            Role::Other(follower) => follower.send(&Up::Part(postcard::to_stdvec(&part)?)).map(|()| None),
        }
    }

    /// Every machine gets what the first makes of all the parts.
    pub(crate) fn agree<T: Serialize + DeserializeOwned + Send, U: Serialize + DeserializeOwned>(
        &self,
        part: T,
        decide: impl FnOnce(Vec<T>) -> U,
    ) -> anyhow::Result<U> {
        let parts = self.gather(part)?;
        match &self.role {
            Role::First(conductor) => {
                let decision = decide(parts.unwrap_or_default());
                conductor.announce(postcard::to_stdvec(&decision)?);
                Ok(decision)
            }
            Role::Other(follower) => Ok(postcard::from_bytes(&follower.await_decision()?)?),
        }
    }

    /// Leaves `letter` with the first machine, where it outlives this one.
    pub(crate) fn post<T: Serialize>(&self, letter: &T) -> anyhow::Result<()> {
        let bytes = postcard::to_stdvec(letter)?;
        match &self.role {
            Role::First(conductor) => conductor.keep_letter(bytes),
            Role::Other(follower) => follower.send(&Up::Letter(bytes))?,
        }
        Ok(())
    }

    pub(crate) fn take_letters<T: DeserializeOwned>(&self) -> anyhow::Result<Vec<T>> {
        let Role::First(conductor) = &self.role else { return Ok(Vec::new()) };
        Ok(conductor
            .take_letters()
            .iter()
            .map(|bytes| postcard::from_bytes(bytes))
            .collect::<Result<_, _>>()?)
    }
}

enum Door {
    First(std::net::TcpListener),
    Other(std::net::TcpStream),
}

/// Sockets that are open, with no thread yet behind them.
pub struct Meeting {
    addresses: Vec<SocketAddr>,
    place: u16,
    plan: String,
    socket: UdpSocket,
    door: Door,
}

impl Meeting {
    /// The first machine waits here for all the others. Each other waits until its clock is set.
    pub fn hold(self) -> anyhow::Result<Machines> {
        let Self { addresses, place, plan, socket, door } = self;
        let offset_ns = &*Box::leak(Box::new(AtomicI64::new(0)));
        let plan = format!("evencast {} on {} machines: {plan}", env!("CARGO_PKG_VERSION"), addresses.len());
        let role = match door {
            Door::First(listener) => {
                let conductor = Conductor::new(addresses.len(), plan);
                conductor.receive_all(listener)?;
                Role::First(conductor)
            }
            Door::Other(stream) => Role::Other(Follower::start(stream, place, plan, offset_ns)?),
        };
        Ok(Machines { addresses, place, socket: Some(socket), offset_ns, role })
    }
}
