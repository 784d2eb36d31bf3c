//! What the task that is being polled has used, and what it last stopped to wait for.
//!
//! The counts are kept by the thread, so that counting touches no shared memory and needs no handle
//! passed down. Whoever polls a task lends the thread that task's counts, with [`Usage::during`].

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::AddAssign;
use std::pin::pin;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Looks at a page, whether or not it was cached.
    pub page_uses: u64,
    /// Pages that storage was asked for, ahead of time or not.
    pub page_reads: u64,
    pub temporary_files: u64,
    pub temporary_bytes: u64,
}

/// A wait for anything but a lock, which the lock table shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitEvent {
    Page = 1,
    /// A reply is held until storage has acknowledged what it depends on (R2, R11).
    Quorum,
    Sleep,
    /// The client is not taking its replies.
    ClientWrite,
}

thread_local! {
    static USAGE: Cell<Usage> = const { Cell::new(Usage::NONE) };
    static WAIT: Cell<Option<WaitEvent>> = const { Cell::new(None) };
}

impl Usage {
    const NONE: Usage =
        Usage { page_uses: 0, page_reads: 0, temporary_files: 0, temporary_bytes: 0 };

    /// The running task's counts so far.
    #[inline]
    pub fn now() -> Usage {
        USAGE.get()
    }

    /// What the running task has used since it had these counts.
    #[inline]
    pub fn elapsed(self) -> Usage {
        let now = Usage::now();
        Usage {
            page_uses: now.page_uses.saturating_sub(self.page_uses),
            page_reads: now.page_reads.saturating_sub(self.page_reads),
            temporary_files: now.temporary_files.saturating_sub(self.temporary_files),
            temporary_bytes: now.temporary_bytes.saturating_sub(self.temporary_bytes),
        }
    }

    /// The uses of pages that needed no read.
    pub fn page_hits(self) -> u64 {
        self.page_uses.saturating_sub(self.page_reads)
    }

    /// Counts what another task has used on the running one's behalf.
    pub fn add_to_running_task(mut self) {
        self += USAGE.get();
        USAGE.set(self);
    }

    /// Adds what `poll` uses to these counts. Also gives what it left waiting.
    #[inline]
    pub fn during<T>(&mut self, poll: impl FnOnce() -> T) -> (T, Option<WaitEvent>) {
        USAGE.set(*self);
        WAIT.set(None);
        let polled = poll();
        *self = USAGE.get();
        (polled, WAIT.get())
    }
}

impl AddAssign for Usage {
    #[inline]
    fn add_assign(&mut self, other: Usage) {
        self.page_uses += other.page_uses;
        self.page_reads += other.page_reads;
        self.temporary_files += other.temporary_files;
        self.temporary_bytes += other.temporary_bytes;
    }
}

#[inline]
pub(crate) fn count_page_use() {
    USAGE.with(|cell| cell.update(|it| Usage { page_uses: it.page_uses + 1, ..it }));
}

pub(crate) fn count_page_read() {
    USAGE.with(|cell| cell.update(|it| Usage { page_reads: it.page_reads + 1, ..it }));
}

pub fn count_temporary_file() {
    USAGE.with(|cell| cell.update(|it| Usage { temporary_files: it.temporary_files + 1, ..it }));
}

pub fn count_temporary_bytes(written: usize) {
    let add = |it: Usage| Usage { temporary_bytes: it.temporary_bytes + written as u64, ..it };
    USAGE.with(|cell| cell.update(add));
}

impl WaitEvent {
    pub const ALL: [WaitEvent; 4] = [Self::Page, Self::Quorum, Self::Sleep, Self::ClientWrite];

    /// Awaits `wait`, and names this as the reason each time that it is not ready.
    pub async fn during<T>(self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        poll_fn(|task| {
            let polled = wait.as_mut().poll(task);
            if polled.is_pending() {
                WAIT.set(Some(self));
            }
            polled
        })
        .await
    }
}
