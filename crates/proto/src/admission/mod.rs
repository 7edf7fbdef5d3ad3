//! Bounds on the work that peers can cause.

pub(crate) mod pace;
