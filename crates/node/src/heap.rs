//! When mimalloc, which the program allocates by, gives memory back.
//!
//! Left alone it has whichever thread allocates most walk all its freed blocks and purge the arenas, which held the core
//! thread for up to 2 ms. So threads do that as seldom as it allows, and the chores purge. See journal/the-seat.md.

/// Slow allocations between two such walks, in place of 10,000.
const MOST_BETWEEN_COLLECTIONS: std::ffi::c_long = 1_000_000;

/// From now on, call [`purge`] now and then.
pub fn leave_purges_to_caller() {
    mimalloc::option_set(mimalloc::sys::mi_option_generic_collect, MOST_BETWEEN_COLLECTIONS);
}

/// Gives the kernel what any thread has left unused for some seconds.
pub fn purge() {
    mimalloc::collect(false);
}
