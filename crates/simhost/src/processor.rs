//! A core that does one piece of work at a time, for scripts about overload.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::executor::Executor;

/// Work is done in the order in which it came, and is done even if nobody waits for it any more.
/// That is what lets retries keep a server overloaded after their cause has gone.
#[derive(Clone)]
pub struct Processor {
    executor: Arc<Executor>,
    busy_until: Arc<AtomicU64>,
}

impl Processor {
    pub(crate) fn new(executor: Arc<Executor>) -> Self {
        Self { executor, busy_until: Arc::default() }
    }

    /// Queues work, and returns how long it will be until that is done.
    pub fn charge(&self, work: Duration) -> Duration {
        let now = self.executor.now();
        let done = self.busy_until.load(Relaxed).max(now) + work.as_nanos() as u64;
        self.busy_until.store(done, Relaxed);
        Duration::from_nanos(done - now)
    }

    pub async fn work(&self, work: Duration) {
        self.executor.sleep(self.charge(work)).await;
    }
}
