//! The steps of the small programs by which the kernel sorts packets for a socket.

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, sock_filter};

pub(super) fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// `size` is `BPF_B`, `BPF_H` or `BPF_W`.
pub(super) fn load(size: u32, at: i32) -> sock_filter {
    step(BPF_LD | size | BPF_ABS, at as u32)
}

/// Skips so many steps unless `value` was loaded.
pub(super) fn unless(value: u32, skip: u8) -> sock_filter {
    sock_filter { jf: skip, ..step(BPF_JMP | BPF_JEQ | BPF_K, value) }
}

pub(super) fn give(outcome: u32) -> sock_filter {
    step(BPF_RET | BPF_K, outcome)
}

/// What `SO_ATTACH_FILTER` and its like take. It points into `code`.
pub(super) fn program(code: &mut [sock_filter]) -> libc::sock_fprog {
    libc::sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() }
}
