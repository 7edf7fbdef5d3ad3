//! The attacks, in the simulator: each wins somewhere, and none but the known ones beats the product.

mod anchor;
mod baselines;
mod command;
mod defences;
mod duel;
mod holes;
mod posts;
mod protocol;
