//! Stopping a computation whose statement has been cancelled, or has outgrown the node's memory.
//!
//! Binding, planning and the built-in functions never yield, and most of their loops have no error
//! to return. So a [`checkpoint`] unwinds to the [`interruptible`] call around it, much as
//! PostgreSQL's `CHECK_FOR_INTERRUPTS` jumps out. No caller in between can mistake the cancel for a
//! bad value and carry on. What runs inside must change nothing that outlives its statement, except
//! to store finished values.
//!
//! Code without checkpoints, such as a library's, runs [`in_background`] when it may take long.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Condvar, LazyLock, Mutex, PoisonError};
use std::time::Duration;

use ledgerline_memory::{Account, Exhausted, meter};

use crate::{Result, SqlError, error, pause};

/// A cancelled thread runs on to its next checkpoint or its end. A call that begins while there are
/// this many is waited for, or a client could pile them up. Each session can thus add only one more.
const MAX_ABANDONED_THREADS: usize = 8;
const BACKGROUND_POLL: Duration = Duration::from_millis(5);
const TURN_POLL: Duration = Duration::from_millis(250);
const LOWEST_PRIORITY: i32 = 19;

static ABANDONED_THREADS: AtomicUsize = AtomicUsize::new(0);
static UNPAUSABLE_CALLS: AtomicUsize = AtomicUsize::new(0);
static TURNS_TAKEN: Mutex<usize> = Mutex::new(0);
static TURN_ENDED: Condvar = Condvar::new();
static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

thread_local! {
    /// The flag of the session that this thread is serving.
    static FLAG: RefCell<Option<Arc<AtomicU8>>> = const { RefCell::new(None) };
    static IS_INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

/// What a checkpoint unwinds with. It is not a panic, and the panic hook does not see it.
enum Interrupted {
    Cancelled,
    OutOfMemory(Exhausted),
}

/// Ties checkpoints to one session.
pub struct Watch {
    /// A flag that is not zero while the session should stop.
    flag: Option<Arc<AtomicU8>>,
    account: Option<Arc<Account>>,
}

impl Watch {
    pub fn new(flag: Arc<AtomicU8>) -> Watch {
        Watch { flag: Some(flag), account: None }
    }

    /// Makes the session's computations pay for their memory.
    pub fn charging(self, account: Arc<Account>) -> Watch {
        Watch { account: Some(account), ..self }
    }

    /// Runs one poll of the session.
    #[inline]
    pub fn during<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        self.swap();
        let result = poll();
        self.swap();
        result
    }

    #[inline]
    fn swap(&mut self) {
        FLAG.with_borrow_mut(|flag| std::mem::swap(flag, &mut self.flag));
        meter::swap_account(&mut self.account);
    }
}

/// Call in each pass of a loop whose cost a client decides. It does nothing outside
/// [`interruptible`].
#[inline]
pub fn checkpoint() {
    wait_while_paused();
    if is_requested() {
        unwind(Interrupted::Cancelled);
    }
    if meter::is_due()
        && let Err(exhausted) = meter::pay(0)
    {
        unwind(Interrupted::OutOfMemory(exhausted));
    }
}

/// For one pass over a value that may be very large. There is a checkpoint between two pieces.
pub(crate) fn in_pieces(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    const PIECE_BYTES: usize = 64 << 10;
    let is_long = bytes.len() > PIECE_BYTES;
    bytes.chunks(PIECE_BYTES).inspect(move |_| {
        if is_long {
            checkpoint();
        }
    })
}

#[inline]
fn wait_while_paused() {
    if pause::is_asked() && IS_INTERRUPTIBLE.get() {
        pause::wait(FLAG.with_borrow(Clone::clone));
    }
}

#[inline]
fn is_requested() -> bool {
    FLAG.with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.load(Relaxed) != 0))
}

#[cold]
fn unwind(cause: Interrupted) {
    if IS_INTERRUPTIBLE.get() && !std::thread::panicking() {
        resume_unwind(Box::new(cause));
    }
}

/// Runs a computation that a checkpoint may end, in which case it fails with 57014 or 53200. Of
/// nested calls the outermost fails.
#[inline(always)]
pub fn interruptible<T>(compute: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_nested = IS_INTERRUPTIBLE.replace(true);
    if !is_nested {
        meter::start();
    }
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        checkpoint();
        compute()
    }));
    IS_INTERRUPTIBLE.set(is_nested);
    if !is_nested {
        meter::stop();
    }
    match outcome {
        Ok(result) => result,
        Err(cause) if is_nested => resume_unwind(cause),
        Err(cause) => Err(error_for(cause)),
    }
}

/// Turns the cause of an interruption into its error. Any other panic goes on unwinding.
#[cold]
fn error_for(cause: Box<dyn Any + Send>) -> SqlError {
    match cause.downcast_ref() {
        Some(Interrupted::Cancelled) => {
            error!(QUERY_CANCELED, "canceling statement due to user request")
        }
        Some(Interrupted::OutOfMemory(exhausted)) => (*exhausted).into(),
        None => resume_unwind(cause),
    }
}

/// Runs a long call on another thread, and waits for it at a checkpoint. If the wait is interrupted, so
/// are the call's own checkpoints. If there is no thread to be had, it runs here.
pub fn in_background<T: Send + 'static>(
    stack_bytes: usize,
    call: impl FnOnce() -> T + Clone + Send + 'static,
) -> T {
    if IS_BACKGROUND.get() {
        return call();
    }
    let has_room = || ABANDONED_THREADS.load(Relaxed) < MAX_ABANDONED_THREADS;
    let had_room = has_room();
    let (sender, receiver) = mpsc::channel();
    let task = Arc::new(Task::default());
    let copy = call.clone();
    let own_task = task.clone();
    let account = meter::account();
    let is_interruptible = IS_INTERRUPTIBLE.get();
    let work = move || {
        let task = own_task;
        IS_BACKGROUND.set(true);
        IS_INTERRUPTIBLE.set(is_interruptible);
        let mut watch = Watch { flag: Some(task.is_cancelled.clone()), account };
        meter::start();
        let outcome = watch.during(|| catch_unwind(AssertUnwindSafe(|| meter::measure(copy))));
        meter::stop();
        // Nobody listens any more if the statement was cancelled.
        sender.send(outcome).ok();
    };
    let thread = std::thread::Builder::new().name("sql-call".into()).stack_size(stack_bytes);
    if thread.spawn(work).is_err() {
        return call();
    }
    loop {
        match receiver.recv_timeout(BACKGROUND_POLL) {
            Ok(Ok((result, bytes))) => {
                meter::count(bytes as isize);
                return result;
            }
            Ok(Err(cause)) if cause.is::<Interrupted>() => resume_unwind(cause),
            // Whether a panic ends the process is decided where it is raised, so it is raised again.
            Ok(Err(cause)) => panic!("a call in the background panicked: {}", message_of(&*cause)),
            Err(RecvTimeoutError::Timeout) if is_requested() && is_interruptible => {
                task.is_cancelled.store(1, Relaxed);
                if had_room || has_room() {
                    task.abandon();
                    unwind(Interrupted::Cancelled);
                }
                // The interrupt would end this wait at once.
                if pause::is_asked() {
                    pause::wait(None);
                }
            }
            Err(RecvTimeoutError::Timeout) => wait_while_paused(),
            Err(RecvTimeoutError::Disconnected) => unreachable!("the thread always answers"),
        }
    }
}

/// Whether this thread was started by [`in_background`], whose caller takes over any panic.
pub fn is_in_background() -> bool {
    IS_BACKGROUND.get()
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

/// Like [`in_background`], for a call that has no checkpoint and may take hours. Nothing can pause such
/// calls, so those that outnumber the cores get only the time that no other thread wants.
pub fn in_background_unpausable<T: Send + 'static>(
    stack_bytes: usize,
    call: impl FnOnce() -> T + Clone + Send + 'static,
) -> T {
    struct Counted;
    impl Drop for Counted {
        fn drop(&mut self) {
            UNPAUSABLE_CALLS.fetch_sub(1, Relaxed);
        }
    }
    in_background(stack_bytes, move || {
        let (others, _counted) = (UNPAUSABLE_CALLS.fetch_add(1, Relaxed), Counted);
        // A priority cannot be raised again, but a background thread ends with its call.
        if others >= *CORES && IS_BACKGROUND.get() {
            let thread = Some(rustix::thread::gettid());
            rustix::process::setpriority_process(thread, LOWEST_PRIORITY).ok();
        }
        call()
    })
}

/// Like [`in_background`], for a call that has few checkpoints, and is soon over. Such calls wait while
/// each core has one. A low priority would not do for calls that map much memory: every thread would
/// wait for them at the kernel's lock on the address space.
pub fn in_background_in_turn<T: Send + 'static>(
    stack_bytes: usize,
    call: impl FnOnce() -> T + Clone + Send + 'static,
) -> T {
    // The background thread takes the turn, since the caller may be paused for long.
    in_background(stack_bytes, move || {
        let _turn = Turn::wait();
        call()
    })
}

/// One of as many as there are cores.
struct Turn;

impl Turn {
    fn wait() -> Turn {
        loop {
            let taken = TURNS_TAKEN.lock().unwrap_or_else(PoisonError::into_inner);
            let waited = TURN_ENDED.wait_timeout_while(taken, TURN_POLL, |taken| *taken >= *CORES);
            let (mut taken, _) = waited.unwrap_or_else(PoisonError::into_inner);
            if *taken < *CORES {
                *taken += 1;
                return Turn;
            }
            drop(taken);
            checkpoint();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TURNS_TAKEN.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        TURN_ENDED.notify_one();
    }
}

/// Shared by a background thread and its caller. Once abandoned, it is counted until both are done.
#[derive(Default)]
struct Task {
    is_cancelled: Arc<AtomicU8>,
    is_abandoned: AtomicBool,
}

impl Task {
    fn abandon(&self) {
        if !self.is_abandoned.swap(true, Relaxed) {
            ABANDONED_THREADS.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if self.is_abandoned.load(Relaxed) {
            ABANDONED_THREADS.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state;

    #[test]
    fn a_cancel_does_not_wait_for_a_call_in_the_background() {
        let flag = Arc::new(AtomicU8::new(0));
        let raised = flag.clone();
        let release = Arc::new(std::sync::Barrier::new(2));
        let released = release.clone();
        let stuck = move || {
            raised.store(1, Relaxed);
            released.wait();
        };
        let wait = || {
            interruptible(|| {
                in_background(1 << 20, stuck);
                Ok(())
            })
        };
        assert_eq!(Watch::new(flag).during(wait).unwrap_err().state, state::QUERY_CANCELED);
        release.wait();
    }

    #[test]
    fn any_number_of_calls_that_run_at_once_can_be_cancelled() {
        const CALLS: usize = 2 * MAX_ABANDONED_THREADS;
        let flag = Arc::new(AtomicU8::new(0));
        let step = Arc::new(std::sync::Barrier::new(CALLS + 1));
        let (sender, ended) = mpsc::channel();
        for _ in 0..CALLS {
            let (flag, step, sender) = (flag.clone(), step.clone(), sender.clone());
            let stuck = move || (0..2).for_each(|_| _ = step.wait());
            let call = || {
                in_background(1 << 20, stuck);
                Ok(())
            };
            std::thread::spawn(move || {
                sender.send(Watch::new(flag).during(|| interruptible(call)))
            });
        }
        step.wait();
        flag.store(1, Relaxed);
        let next = |_| ended.recv_timeout(Duration::from_secs(60)).ok();
        let cancelled = (0..CALLS).map_while(next).filter(Result::is_err).count();
        step.wait();
        assert_eq!(cancelled, CALLS);
    }

    #[test]
    fn calls_that_take_turns_never_outnumber_the_cores() {
        static RUNNING: AtomicUsize = AtomicUsize::new(0);
        let call = || {
            let running = RUNNING.fetch_add(1, Relaxed) + 1;
            std::thread::sleep(Duration::from_millis(200));
            RUNNING.fetch_sub(1, Relaxed);
            running
        };
        let start = |_| std::thread::spawn(move || in_background_in_turn(1 << 20, call));
        let callers: Vec<_> = (0..3 * *CORES).map(start).collect();
        assert!(callers.into_iter().all(|caller| caller.join().unwrap() <= *CORES));
    }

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
