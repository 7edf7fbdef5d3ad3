//! How a large batch's body reaches peers through their neighbours.

pub(crate) mod bypass;
pub(crate) mod groups;
pub(crate) mod locality;
