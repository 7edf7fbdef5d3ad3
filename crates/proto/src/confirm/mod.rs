//! Polls that repair still makes.

pub(crate) mod elders;
pub(crate) mod inquiry;
pub(crate) mod jury;
