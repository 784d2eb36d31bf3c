//! Why no statement overflows the stack, which would end the process.
//!
//! Many passes over a tree recurse and cannot fail half-way: `Drop`, `Clone`, comparison and
//! evaluation among them. Two rules together keep them safe. No tree is built that is deeper than
//! its bound (the catalog's `parse/` and the planner's `bind/limits.rs`). And the recursion that can pile one tree upon
//! another goes through [`with_stack`], which leaves room for any one pass over the deepest tree.

use std::cell::Cell;

/// Whether this build has the far larger stack frames of unoptimised code.
pub const IS_UNOPTIMISED: bool = cfg!(unoptimised);
/// The room for one pass: 4 KB for each level of the deepest tree, and more if unoptimised.
const HEADROOM_BYTES: usize = if IS_UNOPTIMISED { 64 << 20 } else { 16 << 20 };
/// The stack that a thread which runs sessions should have, and the size of each further segment.
/// It is only address space, until deeply nested SQL needs it.
pub const STACK_BYTES: usize = 2 * HEADROOM_BYTES;
/// Bounds the memory of a recursion whose every level runs a deep plan.
const MAX_SEGMENTS: usize = 8;

thread_local! {
    /// How many segments this thread is using beyond its own stack.
    static SEGMENTS: Cell<usize> = const { Cell::new(0) };
}

/// Runs one level of a recursive pass, on a new segment if this one has too little room left.
/// Every pass of the binder and the planner comes through here, so this is where they meet a cancel.
#[inline]
pub fn with_stack<T>(pass: impl FnOnce() -> T) -> T {
    crate::interrupt::checkpoint();
    if stacker::remaining_stack().is_some_and(|bytes| bytes >= HEADROOM_BYTES) {
        pass()
    } else {
        on_new_segment(pass)
    }
}

#[cold]
fn on_new_segment<T>(pass: impl FnOnce() -> T) -> T {
    /// Restores the count even if the pass panics.
    struct Outer(usize);
    impl Drop for Outer {
        fn drop(&mut self) {
            SEGMENTS.set(self.0);
        }
    }
    let _outer = Outer(SEGMENTS.replace(SEGMENTS.get() + 1));
    stacker::grow(STACK_BYTES, pass)
}

/// Whether a recursion that is able to fail should now do so.
#[inline]
pub fn is_exhausted() -> bool {
    SEGMENTS.get() >= MAX_SEGMENTS
}
