//! The model of the network can share the estimator's mistakes, so these tests use the Linux kernel's own
//! forwarding, ICMP, ARP and rate limits.

mod drawn;
mod hold;
mod probe;
mod pry;
mod review;
mod rig;
mod suggest;
mod uplinks;
mod venue;
