//! The seam through which a test network makes a node misbehave. A production node sets none.

use evencast_types::{Instant, NodeId, Now};

use crate::Output;
use crate::crypto::Suite;

/// Whatever it pushes on `out` goes to the driver as the core's own output.
pub trait Conduct<S: Suite>: Send {
    /// Stands between the core and its driver. The core waits for `handle_burst_sent`, so a burst
    /// may be changed, but not dropped.
    fn filter(&mut self, now: Now, output: Output<S>, out: &mut Vec<Output<S>>);

    /// Sees each datagram's frames, opened, before the core does.
    fn handle_frames(&mut self, _now: Now, _from: NodeId, _frames: &[u8], _out: &mut Vec<Output<S>>) {}

    /// Whether the core takes in repairs that it did not itself ask for.
    fn takes_unasked(&self) -> bool {
        false
    }

    /// Whether the core keeps to the rations that its assessors give.
    fn heeds_rations(&self) -> bool {
        true
    }

    /// Whether the core waits for the venue-wide hold before it books a batch.
    fn holds(&self) -> bool {
        true
    }

    fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }

    fn handle_timeout(&mut self, _now: Now, _out: &mut Vec<Output<S>>) {}
}
