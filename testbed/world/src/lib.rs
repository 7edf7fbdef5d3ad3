//! What the lab and the simulator share: their options, the venue that a seed stands for, its orders,
//! and the timeline of what happens to it.

mod districts;
mod facts;
mod files;
mod lenders;
mod notary;
mod options;
mod order;
mod posts;
mod scenario;
pub mod signers;
mod timeline;
mod traffic;
mod venue;

pub use files::matrix::{Comparison, RttMatrix};
pub use notary::Notary;
pub use options::{EstimatorName, Flow, MAX_NODES, ProfileName, RunOptions, Vouch};
pub use order::Order;
pub use posts::PostSeat;
pub use scenario::built_in_scenarios;
pub use timeline::{Action, Disk, Event, Habit, Phase, PostFault};
pub use traffic::shares;
pub use venue::Venue;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Each purpose has its own stream, so that changing one option leaves the other draws as they were.
fn derive(seed: u64, purpose: &str) -> [u8; 32] {
    *blake3::Hasher::new().update(&seed.to_le_bytes()).update(purpose.as_bytes()).finalize().as_bytes()
}

fn rng_for(seed: u64, purpose: &str) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(derive(seed, purpose))
}

fn nanos(seconds: f64) -> u64 {
    (seconds * 1e9).round() as u64
}
