//! The model of the network can share the estimator's mistakes, so these tests use the Linux kernel's own
//! forwarding, ICMP, ARP and rate limits.

mod drawn;
mod hold;
mod probe;
mod pry;
mod review;
mod suggest;
mod uplinks;
mod venue;

/// Whether limits that a busy machine can break apply. They do where `bench/real_time` takes in these tests.
const IS_QUIET: bool = false;
