//! What the test network attaches to a core.

#[cfg(feature = "testbed")]
pub(crate) mod conduct;
pub(crate) mod defence;
#[cfg(feature = "testbed")]
pub(crate) mod next_wire;
#[cfg(feature = "testbed")]
pub(crate) mod tap;
