//! Huge pages for a simulation, which mostly waits for memory. journal/simulator.md has what they gain.

use std::os::unix::process::CommandExt;
use std::process::Command;

const VARIABLE: &str = "GLIBC_TUNABLES";
/// A thread's heap gets huge pages only for as much as it starts with, so it starts with all 64 MiB.
const SETTINGS: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";

/// Starts this command again with those settings, since glibc reads them only at the start. A different
/// global allocator would also be the daemon's. Returns if the variable is set, or if that fails.
pub fn tune() {
    if let (None, Ok(program)) = (std::env::var_os(VARIABLE), std::env::current_exe()) {
        _ = Command::new(program).args(std::env::args_os().skip(1)).env(VARIABLE, SETTINGS).exec();
    }
}
