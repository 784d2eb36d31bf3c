//! The one thread that reads the links for which reads wait.
//!
//! Waking a thread costs its waker tens of microseconds, and the thread as much again. Tokio's workers also
//! wake each other when several sockets are ready. A round of echoes is six answers within a fraction of a
//! millisecond, so they all go to one thread, which stays awake between them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::sync::Notify;

use super::lazy_runtime::LazyRuntime;
use crate::Inbox;

/// About what a sleep and a wake-up cost, so that staying awake in vain at most doubles that.
const AWAKE_FOR: Duration = Duration::from_micros(80);
/// On a smaller machine the thread would take a core from those that it waits for.
const MIN_CORES_TO_STAY_AWAKE: usize = 8;

static REPLIED: Notify = Notify::const_new();

pub(super) static THREAD: LazyRuntime = LazyRuntime::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("urgent").enable_all().build()?;
    if std::thread::available_parallelism().is_ok_and(|it| it.get() >= MIN_CORES_TO_STAY_AWAKE) {
        runtime.spawn(stay_awake_after_replies());
    }
    Ok(runtime)
});

/// Wraps the inbox of a dialled link, since one peer's reply is soon followed by the others'.
pub(super) fn expecting_more(inbox: Inbox) -> Inbox {
    Arc::new(move |link, reply| {
        inbox(link, reply);
        REPLIED.notify_one();
    })
}

async fn stay_awake_after_replies() {
    loop {
        REPLIED.notified().await;
        let mut replied = Instant::now();
        while replied.elapsed() < AWAKE_FOR + Duration::from_micros(crate::knob(4)) {
            // Tokio looks at the sockets before it resumes a task that has yielded.
            tokio::task::yield_now().await;
            if REPLIED.notified().now_or_never().is_some() {
                replied = Instant::now();
            }
        }
    }
}
