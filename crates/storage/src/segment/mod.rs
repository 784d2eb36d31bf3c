//! One copy of one group: layers on disk, and the slices after them in memory.

pub mod bloom;
mod full_leaves;
pub mod key_filter;
pub mod rebuild;
pub mod stack;
pub mod tail;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::SegmentId;
use parking_lot::{Mutex, MutexGuard};

use crate::segment::key_filter::Filters;
use crate::segment::stack::Stack;
use crate::segment::tail::Tail;

pub struct Segment {
    pub id: SegmentId,
    pub group: GroupId,
    pub contents: Mutex<Contents>,
    complete: AtomicU64,
    /// Commits are waiting for this copy, so no budget holds it back.
    pub urgent: AtomicBool,
    /// As the assignment says.
    pub is_standby: AtomicBool,
    /// When the disk last refused a merge of its layers.
    pub merge_refused: Mutex<Option<Instant>>,
}

/// The tail starts where the stack ends.
pub struct Contents {
    pub stack: Arc<Stack>,
    pub tail: Tail,
    pub filters: Filters,
}

impl Segment {
    pub fn new(id: SegmentId, group: GroupId, stack: Stack) -> Arc<Self> {
        let upto = stack.upto();
        let stack = Arc::new(stack);
        let tail = Tail::new(upto);
        let contents = Mutex::new(Contents { stack, tail, filters: Filters::default() });
        let complete = AtomicU64::new(upto.0);
        let (urgent, is_standby, merge_refused) = Default::default();
        Arc::new(Self { id, group, contents, complete, urgent, is_standby, merge_refused })
    }

    /// Whether it may take only the room that nothing else needs.
    pub fn is_spare(&self) -> bool {
        self.is_standby.load(Ordering::Relaxed) && !self.urgent.load(Ordering::Relaxed)
    }

    /// Returns the complete point: on disk, and covered by the journal's position (R1).
    pub fn complete(&self) -> Lsn {
        Lsn(self.complete.load(Ordering::Acquire))
    }

    pub fn set_complete(&self, lsn: Lsn) {
        self.complete.store(lsn.0, Ordering::Release);
    }

    /// Returns the last slice with no hole before it, which may still be waiting for its fsync.
    pub fn end(&self) -> Lsn {
        self.contents.lock().tail.end()
    }

    /// Says whether [`Self::end`] is at or past `lsn`. It seldom takes the lock, which a flush may hold for
    /// milliseconds, so that the network's task does not hold up the reads of other segments.
    pub fn reaches(&self, lsn: Lsn) -> bool {
        self.complete() >= lsn || self.end() >= lsn
    }

    pub fn stack(&self) -> Arc<Stack> {
        self.contents.lock().stack.clone()
    }

    /// Takes steps until one says that it was the last, and keeps the lock from that one on. Whoever
    /// waits for the lock has it between two steps.
    pub fn lock_after(
        &self,
        mut step: impl FnMut(&mut Contents) -> bool,
    ) -> MutexGuard<'_, Contents> {
        let mut contents = self.contents.lock();
        while !step(&mut contents) {
            MutexGuard::bump(&mut contents);
        }
        contents
    }

    /// Copies the tail's complete slices in `after < lsn <= durable`, and gives layers that have those
    /// before the copy's first.
    pub fn copy_tail(&self, after: Lsn, durable: Lsn, copy: &mut Tail) -> Arc<Stack> {
        let mut copied_from = None;
        let contents = self.lock_after(|Contents { tail, .. }| {
            let upto = self.complete().min(durable);
            // No cut touches durable slices, but new layers may take them between two steps.
            if copied_from.replace(tail.base()) != Some(tail.base()) {
                copy.restart(tail.last_upto(after.min(upto)), tail.bytes_between(after, upto));
            }
            let end = tail.step_end(copy.end(), upto);
            for (lsn, records) in tail.between(copy.end(), end) {
                copy.push(lsn, records);
            }
            end == upto
        });
        contents.stack.clone()
    }

    pub fn set_stack(&self, stack: Arc<Stack>) {
        let mut contents = self.lock_after(|it| it.filters.step(&it.tail, stack.upto()));
        let Contents { tail, filters, .. } = &mut *contents;
        filters.before_rebase(tail, stack.upto());
        tail.rebase(stack.upto());
        assert_eq!(tail.base(), stack.upto(), "a segment's tail must start where its layers end");
        let old = std::mem::replace(&mut contents.stack, stack);
        // Closing a removed file can take a while, and the journal may want the lock.
        drop(contents);
        drop(old);
    }
}
