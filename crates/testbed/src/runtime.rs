//! The runtime on which an audit or a scripted cluster runs.
//!
//! Tokio keeps a task's panic for whoever joins the task, and nobody joins a proxy or a poller. A dead
//! proxy would pass for a network fault that the run never asked for. Ending the process is no
//! answer, as other tests share it, so a panic on any of the runtime's threads fails just this run.

use std::cell::OnceCell;
use std::sync::Once;

use anyhow::anyhow;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// The audit's clients and all its proxies share these threads.
const THREADS: usize = 4;

thread_local! {
    /// Where this thread reports its panics, if it belongs to a [`block_on`].
    static PANICS: OnceCell<UnboundedSender<String>> = const { OnceCell::new() };
}

/// Runs `work` on a runtime of its own, with as many open files as the system allows. It fails as
/// soon as any task of that runtime panics.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).ok();
    install_panic_hook();
    let (report, mut panics) = unbounded_channel();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREADS)
        .on_thread_start(move || PANICS.with(|slot| drop(slot.set(report.clone()))))
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            Some(panic) = panics.recv() => Err(anyhow!("a task {panic}")),
            outcome = work => outcome,
        }
    });
    // The work may have ended before it was told of a panic.
    let late_panic = panics.try_recv();
    // After a failure, the load's threads may wait for a cluster that will never answer.
    runtime.shutdown_background();
    match (outcome, late_panic) {
        (Ok(_), Ok(panic)) => Err(anyhow!("a task {panic}")),
        (outcome, _) => outcome,
    }
}

fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            print(panic);
            // Both fail only once the thread or the run is ending.
            _ = PANICS.try_with(|slot| slot.get().map(|report| report.send(panic.to_string())));
        }));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_in_a_task_that_nobody_joins_ends_the_run() {
        let outcome = block_on::<()>(async {
            tokio::spawn(async { panic!("the proxy broke") });
            std::future::pending().await
        });
        assert!(outcome.unwrap_err().to_string().contains("the proxy broke"));
    }

    #[test]
    fn a_panic_that_the_work_ignores_fails_the_run() {
        let outcome = block_on(async {
            tokio::task::spawn_blocking(|| panic!("the lookup broke")).await.ok();
            Ok(())
        });
        assert!(outcome.unwrap_err().to_string().contains("the lookup broke"));
    }

    #[test]
    fn a_panic_of_another_test_does_not_fail_the_run() {
        let outcome = block_on(async { Ok(std::thread::spawn(|| panic!("elsewhere")).join()) });
        assert!(outcome.unwrap().is_err());
    }
}
