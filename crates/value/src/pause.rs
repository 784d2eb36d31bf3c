//! Holding a thread at its computation's next checkpoint, so that others get the cores.
//!
//! A checkpoint that could end the computation is also a safe place to wait: the thread is in the
//! middle of nothing that other sessions share. A pause is only a request. A thread that reaches no
//! checkpoint runs on, and nobody waits for it.

use std::cell::OnceCell;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};

const RUNNING: u8 = 0;
const ASKED: u8 = 1;
const PARKED: u8 = 2;
/// Resumed, and still waiting for the kernel to give it a core.
const WOKEN: u8 = 3;

thread_local! {
    static THIS: OnceCell<Arc<Pausable>> = const { OnceCell::new() };
}

/// One thread, for whoever decides when it may compute.
pub struct Pausable {
    state: AtomicU8,
    thread: Thread,
    /// While it is parked: the flag that is not zero once its session should stop.
    interrupt: Mutex<Option<Arc<AtomicU8>>>,
}

impl Pausable {
    pub fn this_thread() -> Arc<Pausable> {
        let (state, thread) = (AtomicU8::new(RUNNING), thread::current());
        let new = || Arc::new(Pausable { state, thread, interrupt: Mutex::default() });
        THIS.with(|this| this.get_or_init(new).clone())
    }

    /// False from a pause until the thread has woken from it.
    pub fn is_running(&self) -> bool {
        self.state.load(SeqCst) == RUNNING
    }

    pub fn pause(&self) {
        self.change(RUNNING, ASKED);
    }

    pub fn resume(&self) {
        let resumed = |state| match state {
            ASKED => Some(RUNNING),
            PARKED => Some(WOKEN),
            _ => None,
        };
        if self.state.fetch_update(SeqCst, SeqCst, resumed) == Ok(PARKED) {
            self.thread.unpark();
        }
    }

    /// A parked thread does not watch its own session, since thousands may be parked.
    pub fn wake_if_interrupted(&self) {
        if self.interrupt().as_deref().is_some_and(is_raised) {
            self.thread.unpark();
        }
    }

    #[cold]
    fn park(&self, interrupt: Option<Arc<AtomicU8>>) {
        if !self.change(ASKED, PARKED) {
            return;
        }
        self.interrupt().clone_from(&interrupt);
        while self.state.load(SeqCst) == PARKED && !interrupt.as_deref().is_some_and(is_raised) {
            thread::park();
        }
        *self.interrupt() = None;
        if !self.change(PARKED, ASKED) {
            self.state.store(RUNNING, SeqCst);
        }
    }

    fn change(&self, from: u8, to: u8) -> bool {
        self.state.compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }

    fn interrupt(&self) -> MutexGuard<'_, Option<Arc<AtomicU8>>> {
        self.interrupt.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_raised(interrupt: &AtomicU8) -> bool {
    interrupt.load(Relaxed) != 0
}

#[inline]
pub(crate) fn is_asked() -> bool {
    THIS.with(|this| this.get().is_some_and(|this| this.state.load(Relaxed) == ASKED))
}

/// Returns when this thread is resumed, or `interrupt` is raised.
#[cold]
pub(crate) fn wait(interrupt: Option<Arc<AtomicU8>>) {
    Pausable::this_thread().park(interrupt);
}
