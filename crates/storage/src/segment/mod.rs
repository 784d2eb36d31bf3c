//! One copy of one group: layers on disk, and the slices after them in memory.

pub mod key_filter;
pub mod rebuild;
pub mod stack;
mod staging;
pub mod tail;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::SegmentId;
use parking_lot::Mutex;

use crate::segment::key_filter::Filters;
use crate::segment::stack::Stack;
use crate::segment::staging::ContentsLock;
use crate::segment::tail::Tail;

pub struct Segment {
    pub id: SegmentId,
    pub group: GroupId,
    pub contents: ContentsLock,
    complete: AtomicU64,
    /// Commits are waiting for this copy, so no budget holds it back.
    pub urgent: AtomicBool,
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
        let contents = ContentsLock::new(Contents { stack, tail, filters: Filters::default() });
        let complete = AtomicU64::new(upto.0);
        let urgent = AtomicBool::new(false);
        Arc::new(Self { id, group, contents, complete, urgent, merge_refused: Mutex::default() })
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
        self.contents.lock_end().end()
    }

    /// Says whether [`Self::end`] is at or past `lsn`. It seldom takes the lock, which a flush may hold for
    /// milliseconds, so that the network's task does not hold up the reads of other segments.
    pub fn reaches(&self, lsn: Lsn) -> bool {
        self.complete() >= lsn || self.end() >= lsn
    }

    pub fn stack(&self) -> Arc<Stack> {
        self.contents.lock().stack.clone()
    }

    pub fn set_stack(&self, stack: Arc<Stack>) {
        let mut contents = self.contents.lock();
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
