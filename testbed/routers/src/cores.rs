//! Lets only as many venues run at once as this machine's cores can carry.
//!
//! A review needs minutes and hardly any CPU, so many venues can be under review while a few have their daemons up.

use std::sync::{Condvar, Mutex};

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

/// They are given back when this is dropped.
pub(crate) struct Cores(usize);

impl Cores {
    /// Waits for the cores that a venue needs, or for all of them. Each member is a clerk that talks to every other.
    pub fn take(members: usize) -> Self {
        let all = std::thread::available_parallelism().map_or(1, usize::from);
        let needed = (members * members).div_ceil(100).min(all);
        let taken = TAKEN.lock().expect("no holder panics");
        *FREED.wait_while(taken, |taken| *taken + needed > all).expect("no holder panics") += needed;
        Self(needed)
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        *TAKEN.lock().expect("no holder panics") -= self.0;
        FREED.notify_all();
    }
}
