//! How many members a publisher can split its keys among.

/// With fewer, either one lender could read early or none could be spared.
pub const LEAST_LENDERS: usize = 3;
pub const MOST_LENDERS: usize = 16;
/// The roster can name more, so that every publisher finds some near it.
pub const MOST_VENUE_LENDERS: usize = 256;
