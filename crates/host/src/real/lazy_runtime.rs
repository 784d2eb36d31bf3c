//! Threads that a process starts only if it needs them.

use std::io;
use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::runtime::Runtime;

/// A runtime takes file descriptors, so starting one can fail, and succeed later.
pub(super) struct LazyRuntime {
    start: Mutex<fn() -> io::Result<Runtime>>,
    started: OnceLock<Runtime>,
}

impl LazyRuntime {
    pub const fn new(start: fn() -> io::Result<Runtime>) -> Self {
        Self { start: Mutex::new(start), started: OnceLock::new() }
    }

    pub fn get(&self) -> io::Result<&Runtime> {
        let start = self.start.lock();
        match self.started.get() {
            Some(runtime) => Ok(runtime),
            None => start().map(|runtime| self.started.get_or_init(|| runtime)),
        }
    }
}
