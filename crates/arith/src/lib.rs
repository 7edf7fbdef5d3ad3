//! Short cuts in arithmetic on public values, for the two steps that a node does most: checking a
//! signature and coding shards. No library offers them without build flags.
//!
//! Each is tested against the library that it stands in for. Unsafe code only calls what the processor
//! has been seen to run, loads, stores and prefetches slices, and has one product in assembly.
#![allow(unsafe_code)]

mod bytes;
mod comb;
mod field;
mod inverse;
#[cfg(target_arch = "x86_64")]
mod lanes;
mod multiples;
mod plain;
#[cfg(target_arch = "x86_64")]
mod words;

pub use bytes::add_products;
pub use multiples::{Multiples, Sum, encode_sums};

/// So many signatures are checked as cheaply as any more.
pub const FULL_GROUP: usize = 8;
/// Something for each signature of those that are checked together.
pub type Group<T> = smallvec::SmallVec<[T; FULL_GROUP]>;

/// Begins to load `value` into the cache, and does not wait for it.
#[inline]
pub fn read_ahead<T: ?Sized>(value: &T) {
    const LINE: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = start.addr() % LINE;
    for offset in (0..skew + size_of_val(value)).step_by(LINE) {
        let _line = start.wrapping_sub(skew).wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every such processor has the instruction, and it never faults.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line)
        }
    }
}

/// The same for a value that is shared. Its counts are asked for as this core's own, since it will clone or drop it.
#[inline]
pub fn read_shared_ahead<T>(shared: &std::sync::Arc<T>) {
    // They come just before the value. If they ever did not, only time would be lost.
    let _counts = std::sync::Arc::as_ptr(shared).wrapping_byte_sub(2 * size_of::<usize>());
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it never faults, and a processor that lacks the instruction passes over it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _counts, options(nostack, readonly, preserves_flags))
    }
    read_ahead(&**shared);
}
