//! Trial: what each sending thread did when.
#![allow(unsafe_code, clippy::all, clippy::undocumented_unsafe_blocks)]
use evencast_types::Instant;
use std::cell::Cell;
use std::os::fd::AsRawFd;

unsafe extern "C" {
    fn mmap(a: *mut u8, l: usize, p: i32, f: i32, fd: i32, o: i64) -> *mut [u64; 4];
    fn sched_getcpu() -> i32;
}
const MOST: usize = 600_000;
thread_local! { static AT: Cell<(*mut [u64; 4], usize)> = const { Cell::new((std::ptr::null_mut(), 0)) }; }

pub fn open(name: &str) {
    let Ok(dir) = std::env::var("T_TRACE") else { return };
    let file = std::fs::File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(true)
        .open(format!("{dir}/{name}"))
        .unwrap();
    file.set_len(32 * MOST as u64).unwrap();
    let at = unsafe { mmap(std::ptr::null_mut(), 32 * MOST, 3, 1, file.as_raw_fd(), 0) };
    unsafe { at.write_bytes(0, MOST) };
    AT.set((at, 0));
}

pub fn note(kind: u8, count: usize, id: u64, times: [Instant; 3]) {
    let (at, n) = AT.get();
    if !at.is_null() && n < MOST {
        let head = u64::from(kind)
            | (unsafe { sched_getcpu() } as u64) << 8
            | (count.min(65535) as u64) << 16
            | id << 32;
        let [a, b, c] = times.map(Instant::as_nanos);
        unsafe { at.add(n).write([head, a, b, c]) };
        AT.set((at, n + 1));
    }
}

pub fn behind<T>(value: &T) {
    for place in 0..size_of::<T>() / 8 {
        let word = unsafe { std::ptr::from_ref(value).cast::<*const i8>().add(place).read_volatile() };
        if word.addr() > 4096 {
            (0..11).for_each(|line| unsafe {
                std::arch::x86_64::_mm_prefetch::<3>(word.wrapping_add(64 * line))
            });
        }
    }
}
