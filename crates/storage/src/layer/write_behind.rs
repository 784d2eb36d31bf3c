//! Writes a file on one thread, and syncs it on another. So a copy receives and checks the next bytes
//! while the last are handed to the kernel, and the disk has more to write while a sync ends.

use std::io;
use std::sync::Arc;

use ledgerline_host::{BoxFuture, File, Host, Priority};
use tokio::sync::{mpsc, oneshot};

use crate::tasks::Tasks;

/// Bounds the memory of writes that are waiting, each of which is a step or two.
const MAX_WAITING_WRITES: usize = 8;

/// The threads end when this is dropped.
pub struct WriteBehind {
    jobs: mpsc::Sender<Job>,
    /// The outcome of the one sync that may be under way.
    syncing: Option<oneshot::Receiver<io::Result<()>>>,
}

enum Job {
    Write { file: Arc<dyn File>, offset: u64, bytes: Vec<u8> },
    Sync(SyncJob),
}

struct SyncJob {
    sync: BoxFuture<'static, io::Result<()>>,
    report: oneshot::Sender<io::Result<()>>,
}

impl WriteBehind {
    pub fn start(host: &Host, tasks: &Tasks) -> Self {
        let (jobs, writes) = mpsc::channel(MAX_WAITING_WRITES);
        let (syncs, mut due) = mpsc::channel(1);
        tasks.spawn(host, ("copy-writer", Priority::Foreground), write_all(writes, syncs));
        tasks.spawn(host, ("copy-syncer", Priority::Foreground), async move {
            while let Some(SyncJob { sync, report }) = due.recv().await {
                report.send(sync.await).ok();
            }
        });
        Self { jobs, syncing: None }
    }

    /// An error shows only in the next sync. All later writes are then skipped, and all syncs fail.
    pub async fn write(&self, file: Arc<dyn File>, offset: u64, bytes: Vec<u8>) {
        self.jobs.send(Job::Write { file, offset, bytes }).await.ok();
    }

    /// Waits for the last sync, and has this one run after every write so far.
    pub async fn begin_sync(&mut self, sync: BoxFuture<'static, io::Result<()>>) -> io::Result<()> {
        self.end_sync().await?;
        let (report, outcome) = oneshot::channel();
        self.jobs.send(Job::Sync(SyncJob { sync, report })).await.ok();
        self.syncing = Some(outcome);
        Ok(())
    }

    pub async fn end_sync(&mut self) -> io::Result<()> {
        let Some(outcome) = self.syncing.take() else { return Ok(()) };
        outcome.await.unwrap_or_else(|_| Err(io::ErrorKind::BrokenPipe.into()))
    }
}

async fn write_all(mut jobs: mpsc::Receiver<Job>, syncs: mpsc::Sender<SyncJob>) {
    let mut failure: Option<io::ErrorKind> = None;
    while let Some(job) = jobs.recv().await {
        match (job, failure) {
            (Job::Write { file, offset, bytes }, None) => {
                failure = file.write_at(offset, &bytes).await.err().map(|error| error.kind());
                file.write_back(offset..offset + bytes.len() as u64);
            }
            (Job::Write { .. }, Some(_)) => {}
            (Job::Sync(job), None) => _ = syncs.send(job).await,
            (Job::Sync(job), Some(error)) => _ = job.report.send(Err(error.into())),
        }
    }
}
