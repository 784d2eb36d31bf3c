//! Stopping a computation whose statement has been cancelled.
//!
//! Binding, planning and the built-in functions never yield, and most of their loops have no error
//! to return. So a [`checkpoint`] unwinds to the [`interruptible`] call around it, much as
//! PostgreSQL's `CHECK_FOR_INTERRUPTS` jumps out. No caller in between can mistake the cancel for a
//! bad value and carry on. What runs inside must change nothing that outlives its statement, except
//! to store finished values.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crate::{Result, SqlError, error};

/// Threads that [`in_background`] may have at once. A cancelled one runs to its end, so without a
/// bound a client could pile them up.
const MAX_BACKGROUND_THREADS: usize = 8;
const BACKGROUND_POLL: Duration = Duration::from_millis(5);

static BACKGROUND_THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The flag of the session that this thread is serving.
    static FLAG: RefCell<Option<Arc<AtomicU8>>> = const { RefCell::new(None) };
    static IS_INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
}

/// What a checkpoint unwinds with. It is not a panic, and the panic hook does not see it.
struct Interrupted;

/// Ties checkpoints to one session's flag, which is not zero while that session should stop.
pub struct Watch(Option<Arc<AtomicU8>>);

impl Watch {
    pub fn new(flag: Arc<AtomicU8>) -> Watch {
        Watch(Some(flag))
    }

    /// Runs one poll of the session.
    #[inline]
    pub fn during<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        FLAG.with_borrow_mut(|flag| std::mem::swap(flag, &mut self.0));
        let result = poll();
        FLAG.with_borrow_mut(|flag| std::mem::swap(flag, &mut self.0));
        result
    }
}

/// Call in each pass of a loop whose cost a client decides. It does nothing outside
/// [`interruptible`].
#[inline]
pub fn checkpoint() {
    if is_requested() {
        unwind();
    }
}

#[inline]
fn is_requested() -> bool {
    FLAG.with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.load(Relaxed) != 0))
}

#[cold]
fn unwind() {
    if IS_INTERRUPTIBLE.get() && !std::thread::panicking() {
        resume_unwind(Box::new(Interrupted));
    }
}

/// Runs a computation that a checkpoint may end, in which case it fails with 57014. Of nested calls
/// the outermost fails.
#[inline(always)]
pub fn interruptible<T>(compute: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_nested = IS_INTERRUPTIBLE.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        checkpoint();
        compute()
    }));
    IS_INTERRUPTIBLE.set(is_nested);
    match outcome {
        Ok(result) => result,
        Err(cause) if cause.is::<Interrupted>() && !is_nested => Err(cancelled()),
        Err(cause) => resume_unwind(cause),
    }
}

#[cold]
fn cancelled() -> SqlError {
    error!(QUERY_CANCELED, "canceling statement due to user request")
}

/// Runs a long call to a library, which has no checkpoints, on another thread, and waits for it at
/// a checkpoint. If there is no thread to be had, it runs here and cannot be interrupted.
pub fn in_background<T: Send + 'static>(
    stack_bytes: usize,
    call: impl FnOnce() -> T + Clone + Send + 'static,
) -> T {
    /// Counts one thread for as long as it lives.
    struct Counted;
    impl Drop for Counted {
        fn drop(&mut self) {
            BACKGROUND_THREADS.fetch_sub(1, Relaxed);
        }
    }
    let (others, counted) = (BACKGROUND_THREADS.fetch_add(1, Relaxed), Counted);
    let (sender, receiver) = mpsc::channel();
    let thread = std::thread::Builder::new().name("sql-call".into()).stack_size(stack_bytes);
    let copy = call.clone();
    let work = move || {
        let _counted = counted;
        // Nobody listens any more if the statement was cancelled.
        sender.send(copy()).ok();
    };
    if others >= MAX_BACKGROUND_THREADS || thread.spawn(work).is_err() {
        return call();
    }
    loop {
        match receiver.recv_timeout(BACKGROUND_POLL) {
            Ok(result) => return result,
            Err(RecvTimeoutError::Timeout) => checkpoint(),
            Err(RecvTimeoutError::Disconnected) => panic!("a call in the background panicked"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state;

    #[test]
    fn a_cancel_passes_callers_that_ignore_errors_and_spares_code_that_is_not_interruptible() {
        let flag = Arc::new(AtomicU8::new(0));
        Watch::new(flag.clone()).during(|| {
            let outer = interruptible(|| {
                flag.store(1, Relaxed);
                Ok(interruptible(|| Ok(1)).unwrap_or(2))
            });
            assert_eq!(outer.unwrap_err().state, state::QUERY_CANCELED);
            checkpoint();
        });
        assert_eq!(interruptible(|| Ok(1)).unwrap(), 1);
    }
}
