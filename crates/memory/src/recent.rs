//! Giving a thread back the block that it freed last, which is still in its core's cache.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

const ALIGN: usize = 16;
const MAX_BYTES: usize = 16 << 10;
const CLASSES: usize = 40;
const BLOCKS_PER_CLASS: usize = 7;

struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; BLOCKS_PER_CLASS],
}

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack { len: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; BLOCKS_PER_CLASS] } }; CLASSES] };
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Lets this thread keep blocks. This prototype does not free them when the thread ends.
pub fn keep_blocks(keeps: bool) {
    DEPTH.set(if keeps { BLOCKS_PER_CLASS } else { 0 });
}

pub struct Recent<A>(pub A);

#[inline]
fn class_of(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > MAX_BYTES || layout.align() > ALIGN {
        return None;
    }
    let last = (layout.size() - 1) / ALIGN;
    let shift = (last | 4).ilog2() as usize - 2;
    let size = (((last >> shift) + 1) << shift) * ALIGN;
    Some((shift * 4 + (last >> shift), Layout::from_size_align(size, ALIGN).ok()?))
}

#[inline]
fn rounded(layout: Layout) -> Layout {
    class_of(layout).map_or(layout, |(_, rounded)| rounded)
}

// SAFETY: the inner allocator always sees a block's rounded layout, and a kept block is given out once.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recent<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = class_of(layout).and_then(|(class, _)| {
            STACKS.with(|stacks| {
                let stack = stacks.get(class)?;
                let block = stack.blocks.get(stack.len.get().wrapping_sub(1))?.get();
                stack.len.set(stack.len.get() - 1);
                Some(block)
            })
        });
        // SAFETY: as above.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new = Layout::from_size_align(new_size, layout.align())
            .map_or(new_size, |it| rounded(it).size());
        // SAFETY: as above.
        unsafe { self.0.realloc(block, rounded(layout).align_to(ALIGN).unwrap_or(layout), new) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let kept = class_of(layout).and_then(|(class, _)| {
            STACKS.with(|stacks| {
                let stack = stacks.get(class).filter(|it| it.len.get() < DEPTH.get())?;
                stack.blocks.get(stack.len.get())?.set(block);
                stack.len.set(stack.len.get() + 1);
                Some(())
            })
        });
        if kept.is_none() {
            // SAFETY: as above.
            unsafe { self.0.dealloc(block, rounded(layout)) }
        }
    }
}
