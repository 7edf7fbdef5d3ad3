//! Throwaway.
#![allow(static_mut_refs, missing_docs)]
use std::os::fd::AsRawFd;
const N: usize = 12_000_000;
static mut AT: *mut u64 = std::ptr::null_mut();
static mut I: usize = 0;
pub fn start() {
    let Ok(path) = std::env::var("T_MARKS") else { return };
    let f = std::fs::File::options().read(true).write(true).create(true).truncate(true).open(path).unwrap();
    f.set_len(N as u64 * 16).unwrap();
    unsafe { AT = libc::mmap(std::ptr::null_mut(), N * 16, 3, libc::MAP_SHARED, f.as_raw_fd(), 0).cast(); std::ptr::write_bytes(AT, 0, 2 * N); }
}
thread_local! { pub static CORE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) }; }
pub fn mark(name: &[u8; 4], value: u32) {
    unsafe {
        if !AT.is_null() && CORE.get() && I < N {
            AT.add(2 * I).write(super::clock::mono().as_nanos());
            AT.add(2 * I + 1).write(u64::from(u32::from_le_bytes(*name)) | u64::from(value) << 32);
            I += 1;
        }
    }
}
pub fn get(name: &str, default: u64) -> u64 { std::env::var(name).map_or(default, |it| it.parse().unwrap()) }
#[macro_export]
macro_rules! t { ($name:literal, $default:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| $crate::host::trial::get($name, $default)); *V }} }
