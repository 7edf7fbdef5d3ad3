//! The attacks, in the simulator: each wins somewhere, and none but the known ones beats the product.

mod anchor;
mod baselines;
mod catalogue;
mod command;
mod defences;
mod duel;
mod each_form;
mod hidden_routes;
mod holes;
mod lateness;
mod listed;
mod noisy;
mod open_bugs;
mod parts;
mod posts;
mod protocol;
mod routes;
mod start;
mod turnover;
mod way_out;
