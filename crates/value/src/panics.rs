//! Which panics fail one statement, and which stop the process.
//!
//! Stopping is the rule. The hook decides where the panic is raised, before anything has unwound, so
//! no other thread sees a lock freed over a half-made change. A panic may unwind only if all of
//! these hold:
//!
//! 1. The thread is polling a client's request, inside [`contain`]. Or it computes for one, and for
//!    nothing else: under [`spawn_pure`] or `in_background`, which count as [`pure`].
//! 2. The panic was raised in one of `STATEMENT_CRATES`, or by a library inside [`pure`].
//! 3. The thread holds no [`Mutex`]. What sessions share without one, the newest catalog and the
//!    caches of compiled statements, is only ever given finished values.
//!
//! The engine calls nothing of ours but a counter's step, which cannot panic, and no crate beneath us
//! has `#[track_caller]`. So by (2) no frame of the engine, or of anything beneath it, is on the
//! stack. All that the unwind abandons belongs to one session, which `Session::recover` makes anew.

use std::backtrace::Backtrace;
use std::cell::Cell;
use std::future::poll_fn;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use ledgerline_memory::meter;
use ledgerline_memory::meter::Footprint;
use tokio::task::JoinHandle;

use crate::Result as SqlResult;
use crate::interrupt::{interruptible, is_in_background};

/// What Rust's runtime gives for a panic of the main thread.
const EXIT_CODE: i32 = 101;
/// A log that nobody reads must not keep a process with a broken invariant alive.
const REPORT_LIMIT: Duration = Duration::from_secs(5);

/// The folders of the crates whose panics may fail just one statement.
const STATEMENT_CRATES: [&str; 4] = ["value", "catalog", "planner", "sql"];

thread_local! {
    static IN_REQUEST: Cell<bool> = const { Cell::new(false) };
    static IS_PURE: Cell<bool> = const { Cell::new(false) };
    static IS_SPAWNED_PURE: Cell<bool> = const { Cell::new(false) };
    static MUTEXES_HELD: Cell<u32> = const { Cell::new(0) };
    /// Set by the hook for the panic that is unwinding, if it allowed that.
    static ALLOWED: Cell<Option<Box<Panic>>> = const { Cell::new(None) };
}

/// A bug that a statement ran into.
pub struct Panic {
    /// The panic's message. It may quote values, so it is for the log and not for the client.
    pub message: String,
    pub location: String,
    /// The panic's backtrace, which is empty unless `RUST_BACKTRACE` is set.
    pub backtrace: Backtrace,
}

/// Makes every panic on every thread end the process, but for those that [`contain`] may catch.
pub fn install_hook() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match allowed(panic) {
        // The statement learns only the message, so the place is reported here.
        Some(_) if works_for_another_thread() => report(panic),
        Some(panic) => ALLOWED.set(Some(panic)),
        None => {
            let end_anyway = || {
                std::thread::sleep(REPORT_LIMIT);
                std::process::exit(EXIT_CODE)
            };
            std::thread::Builder::new().spawn(end_anyway).ok();
            report(panic);
            std::process::exit(EXIT_CODE);
        }
    }));
}

fn allowed(panic: &PanicHookInfo<'_>) -> Option<Box<Panic>> {
    // The flags are cleared, so that a second panic during the unwind stops the process.
    let in_request = IN_REQUEST.take() || works_for_another_thread();
    let is_pure = IS_PURE.take() || works_for_another_thread();
    let location = panic.location()?;
    let is_statements = match crate_of(location.file()) {
        Some(name) => STATEMENT_CRATES.contains(&name),
        None => is_pure,
    };
    (in_request && is_statements && MUTEXES_HELD.get() == 0).then(|| {
        Box::new(Panic {
            message: panic.payload_as_str().unwrap_or_default().to_owned(),
            location: location.to_string(),
            backtrace: Backtrace::capture(),
        })
    })
}

fn works_for_another_thread() -> bool {
    is_in_background() || IS_SPAWNED_PURE.get()
}

/// Returns the folder of the workspace's crate that a source file is in; `None` for a library's
/// file.
fn crate_of(file: &str) -> Option<&str> {
    let crates = file!().strip_suffix("value/src/panics.rs")?;
    file.strip_prefix(crates)?.split('/').next()
}

/// Polls one request. After an `Err`, drop the request and call `Session::recover`.
///
/// Without the hook nothing is caught, so a fuzzer or a test sees each panic as usual.
#[inline]
pub fn contain<F: Future>(
    mut request: Pin<&mut F>,
) -> impl Future<Output = Result<F::Output, Box<Panic>>> {
    poll_fn(move |task| {
        IN_REQUEST.set(true);
        let polled = catch_unwind(AssertUnwindSafe(|| request.as_mut().poll(task)));
        IN_REQUEST.set(false);
        match polled {
            Ok(polled) => polled.map(Ok),
            Err(payload) => match ALLOWED.take() {
                Some(panic) => Poll::Ready(Err(panic)),
                None => resume_unwind(payload),
            },
        }
    })
}

/// Runs a computation that never enters the engine. A library's panic does not say who called the
/// library, so only here is it known to be the statement's own. A cancel may end it at any of its
/// checkpoints.
#[inline(always)]
pub fn pure<T>(compute: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    let outer = IS_PURE.replace(true);
    let result = interruptible(compute);
    IS_PURE.set(outer);
    result
}

/// Runs a computation that never enters the engine on a thread that may block. If it panics, the handle
/// gives an error.
pub fn spawn_pure<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    tokio::task::spawn_blocking(|| {
        IS_SPAWNED_PURE.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(compute));
        IS_SPAWNED_PURE.set(false);
        outcome.unwrap_or_else(|cause| resume_unwind(cause))
    })
}

/// Runs a compilation as [`pure`] does, and charges for the memory of its result.
pub fn metered<T>(compile: impl FnOnce() -> SqlResult<T>) -> SqlResult<(T, Footprint)> {
    let (compiled, bytes) = meter::measure(|| pure(compile));
    Ok((compiled?, Footprint::new(bytes)?))
}

/// Guards state that sessions share. A panic while it is held stops the process.
#[derive(Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

pub struct MutexGuard<'a, T>(parking_lot::MutexGuard<'a, T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Mutex(parking_lot::Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        MUTEXES_HELD.set(MUTEXES_HELD.get() + 1);
        MutexGuard(self.0.lock())
    }

    pub fn into_inner(self) -> T {
        self.0.into_inner()
    }
}

impl<T> Drop for MutexGuard<'_, T> {
    #[inline]
    fn drop(&mut self) {
        MUTEXES_HELD.set(MUTEXES_HELD.get() - 1);
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}
