//! The tasks of one boot. The next boot may take up the same files, so it starts only once all of
//! these have ended.

use futures::channel::oneshot;
use futures::future::{AbortHandle, abortable};
use ledgerline_host::{Host, Priority};
use parking_lot::Mutex;

/// `None` once they have been told to end.
pub struct Tasks(Mutex<Option<Vec<Task>>>);

struct Task {
    abort: AbortHandle,
    /// Its sender is dropped after all that the task holds.
    ended: oneshot::Receiver<()>,
}

impl Default for Tasks {
    fn default() -> Self {
        Self(Mutex::new(Some(Vec::new())))
    }
}

impl Tasks {
    /// Gives the task a thread of its own, unless the boot is over.
    pub fn spawn(
        &self,
        host: &Host,
        (name, priority): (&str, Priority),
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let ((task, abort), (running, ended)) = (abortable(task), oneshot::channel());
        {
            let mut tasks = self.0.lock();
            let Some(tasks) = &mut *tasks else { return };
            tasks.retain_mut(|task| task.ended.try_recv().is_ok());
            tasks.push(Task { abort, ended });
        }
        let task = async move {
            task.await.ok();
            drop(running);
        };
        host.runtime.spawn_dedicated(name, priority, Box::pin(task));
    }

    /// Ends each task where it next waits, which leaves the files as the death of the process would.
    pub async fn end(&self) {
        let tasks = self.0.lock().take().unwrap_or_default();
        for task in &tasks {
            task.abort.abort();
        }
        for task in tasks {
            task.ended.await.ok();
        }
    }
}
