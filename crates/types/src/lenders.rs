//! How many members a publisher can split its keys among.

/// With fewer, either one lender could read early or none could be spared.
pub const LEAST_LENDERS: usize = 3;
pub const MOST_LENDERS: usize = 16;
