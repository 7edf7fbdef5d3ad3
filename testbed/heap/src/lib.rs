//! mimalloc behind a cache for a simulation, and plain mimalloc for every other command of the same program.
//!
//! A simulation's threads free each other's packets, which glibc does under a lock. The daemons of the lab must
//! allocate as they do in production. journal/simulator-cost.md has what this gains.

#![allow(unsafe_code)]

mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::LazyLock;

use mimalloc::MiMalloc;
use recent::Recent;

const VARIABLE: &CStr = c"EVENCAST_SIMULATING";

/// It is fixed at the first allocation.
static IS_SIMULATING: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: the name ends with a zero, and no thread can have been started without an allocation.
    !unsafe { libc::getenv(VARIABLE.as_ptr()) }.is_null()
});

/// Starts this command again, with that cache. Returns if it already is, or if that fails.
pub fn restart_for_a_simulation() {
    if let (false, Ok(program)) = (*IS_SIMULATING, std::env::current_exe()) {
        let variable = OsStr::from_bytes(VARIABLE.to_bytes());
        _ = Command::new(program).args(std::env::args_os().skip(1)).env(variable, "1").exec();
    }
}

pub struct Heap;

// SAFETY: every call in a process goes to the same allocator, with the caller's own arguments.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { if *IS_SIMULATING { Recent.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { if *IS_SIMULATING { Recent.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe {
            if *IS_SIMULATING { Recent.dealloc(block, layout) } else { MiMalloc.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: see above.
        unsafe {
            if *IS_SIMULATING {
                Recent.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}
