//! One copy of one group: layers on disk, and the slices after them in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::SegmentId;
use parking_lot::Mutex;

use crate::stack::Stack;
use crate::tail::Tail;

pub struct Segment {
    pub id: SegmentId,
    pub group: GroupId,
    pub contents: Mutex<Contents>,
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
}

impl Segment {
    pub fn new(id: SegmentId, group: GroupId, stack: Stack) -> Arc<Self> {
        let upto = stack.upto();
        let contents = Mutex::new(Contents { stack: Arc::new(stack), tail: Tail::new(upto) });
        let (complete, urgent) = (AtomicU64::new(upto.0), AtomicBool::new(false));
        Arc::new(Self { id, group, contents, complete, urgent, merge_refused: Mutex::default() })
    }

    /// The complete point: on disk, and covered by the journal's position (R1).
    pub fn complete(&self) -> Lsn {
        Lsn(self.complete.load(Ordering::Acquire))
    }

    pub fn set_complete(&self, lsn: Lsn) {
        self.complete.store(lsn.0, Ordering::Release);
    }

    /// The last slice with no hole before it, which may still be waiting for its fsync.
    pub fn end(&self) -> Lsn {
        self.contents.lock().tail.end()
    }

    pub fn stack(&self) -> Arc<Stack> {
        self.contents.lock().stack.clone()
    }

    pub fn set_stack(&self, stack: Arc<Stack>) {
        let mut contents = self.contents.lock();
        contents.tail.rebase(stack.upto());
        let old = std::mem::replace(&mut contents.stack, stack);
        // Closing a removed file can take a while, and the journal may want the lock.
        drop(contents);
        drop(old);
    }
}
