//! mimalloc, behind a short stack of the small blocks that this thread has just freed.
//!
//! mimalloc sends a block back to the thread that made it, and hands it out again long after it has left the cache.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{NonNull, null_mut};

use mimalloc::MiMalloc;

/// Sizes are rounded up to a multiple of this, which is also each block's alignment.
const GRAIN: usize = 16;
/// Enough for the largest datagram.
const CLASSES: usize = 80;
const DEPTH: u8 = 64;

/// Freed blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    len: Cell<u8>,
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack { top: Cell::new(null_mut()), len: Cell::new(0) } }; _]) };
}

impl Stack {
    fn pop(&self) -> Option<*mut u8> {
        let block = NonNull::new(self.top.get())?;
        // SAFETY: `push` wrote the address there, and the stack has owned the block since.
        self.top.set(unsafe { block.cast().read() });
        self.len.update(|len| len - 1);
        Some(block.as_ptr())
    }

    /// False if the stack is full. `block` must be of the stack's class, and no longer in use.
    unsafe fn push(&self, block: *mut u8) -> bool {
        if self.len.get() == DEPTH {
            return false;
        }
        // SAFETY: every class is large and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        self.len.update(|len| len + 1);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: mimalloc made it with this layout.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

fn class_of(layout: Layout) -> Option<usize> {
    Some((layout.size() - 1) / GRAIN).filter(|&class| class < CLASSES && layout.align() <= GRAIN)
}

fn layout_of(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked((class + 1) * GRAIN, GRAIN) }
}

pub struct Recent;

// SAFETY: a block that has a class is always made and ended with that class's layout, which covers the caller's. Any
// other goes to mimalloc with the caller's own arguments.
unsafe impl GlobalAlloc for Recent {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let recent = class.and_then(|class| STACKS.try_with(|it| it.0[class].pop()).ok()?);
        // SAFETY: see above.
        recent.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        // SAFETY: see above.
        unsafe {
            if class.is_none_or(|class| STACKS.try_with(|it| it.0[class].push(block)) != Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, layout_of));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: see above. The caller vouches for the new size, and both blocks hold what is copied.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    #[global_allocator]
    static HEAP: super::Recent = super::Recent;

    #[test]
    fn lists_keep_their_bytes_as_they_grow_and_shrink_on_other_threads() {
        let mut lists = vec![Vec::new(); 200];
        for round in 0..50 {
            let resize = move || {
                for (list, byte) in lists.iter_mut().zip(0u8..) {
                    assert!(list.iter().all(|&it| it == byte));
                    list.resize((round * 97 + usize::from(byte / 100)) % 1500, byte);
                    list.shrink_to_fit();
                    assert!(vec![0u8; list.len()].iter().all(|&it| it == 0));
                }
                lists
            };
            lists = std::thread::spawn(resize).join().unwrap();
        }
    }
}
