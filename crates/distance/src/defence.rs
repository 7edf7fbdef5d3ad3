//! Defences that a test can take away, to show that an attack pays without them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// Cut the trace where an address that no host can see stops.
    BlindAddress,
    /// Credit nothing past the gate of a member's town, unless the venue pins its subnet.
    Gate,
    /// Believe a hop only if a trace to its own address takes the same path.
    SamePath,
    /// Accept a finding only from enough of a panel to include an honest member.
    Quorum,
    /// Credit a last link only with what the venue vouches for.
    LinkCap,
    /// Refuse a rise in the last link while its hops are unchanged.
    LowestLink,
    /// Time the ECMP branch that each peer's orders take.
    OwnFlow,
    /// Let alarms spend only the sender's share of a router's budget.
    AlarmCap,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Defences {
    removed: u8,
}

impl Defences {
    pub fn remove(&mut self, defence: Defence) {
        self.removed |= 1 << defence as u8;
    }

    pub fn has(self, defence: Defence) -> bool {
        self.removed & 1 << defence as u8 == 0
    }
}
