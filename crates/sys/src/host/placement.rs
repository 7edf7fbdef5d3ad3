//! What the kernel should give a thread or a process.

/// Makes the calling thread, and those that it starts, give way to the others.
pub fn lower_priority(by: i32) {
    // SAFETY: it takes no pointer. On Linux it acts on the calling thread alone.
    unsafe { libc::nice(by) };
}

/// Whether the kernel may back this process's memory with huge pages, from now on.
pub fn allow_huge_pages(is_allowed: bool) {
    // Only a seccomp filter can refuse this.
    let _ = nix::sys::prctl::set_thp_disable(!is_allowed);
}
