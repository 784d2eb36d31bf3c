//! Writes and syncs a large copy's file on two other threads. Each waits for the disk, and would leave
//! the link idle meanwhile, so both go on beside the receiving.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use ledgerline_host::{File, Host, Priority};
use tokio::sync::{mpsc, oneshot};

use crate::format::files::synced;

/// Bounds the memory of writes that are waiting, each of which may be some megabytes.
const MAX_WAITING_WRITES: usize = 2;
/// Bounds how far the writes get ahead of the disk, and so what a sync of the journal waits behind.
const MAX_WAITING_SYNCS: usize = 1;

/// The threads end when this is dropped.
pub struct WriteBehind {
    jobs: mpsc::Sender<Job>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The length in the last [`Secure`] that has been done.
    secured_bytes: AtomicU64,
    /// The first write that failed. All later jobs are skipped.
    error: OnceLock<io::ErrorKind>,
}

impl Progress {
    fn note(&self, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            self.error.set(error.kind()).ok();
        }
    }
}

/// Syncs a layer file, and only then writes and syncs the parity records that vouch for it.
pub struct Secure {
    pub layers: Arc<dyn File>,
    /// How much of the layer file has been written.
    pub length: u64,
    pub parity: Arc<dyn File>,
    pub records_offset: u64,
    pub records: Vec<u8>,
}

enum Job {
    Write {
        file: Arc<dyn File>,
        offset: u64,
        bytes: Vec<u8>,
    },
    /// This job is handed to the syncing thread once all earlier writes have been made.
    Then(SyncJob),
}

enum SyncJob {
    Secure(Secure),
    Report(oneshot::Sender<()>),
}

impl WriteBehind {
    pub fn start(host: &Host) -> Self {
        let (jobs, waiting_jobs) = mpsc::channel(MAX_WAITING_WRITES);
        let (syncs, waiting_syncs) = mpsc::channel(MAX_WAITING_SYNCS);
        let progress = Arc::<Progress>::default();
        let writing = Box::pin(write(waiting_jobs, syncs, progress.clone()));
        let syncing = Box::pin(sync(host.clone(), waiting_syncs, progress.clone()));
        host.runtime.spawn_dedicated("copy-writer", Priority::Foreground, writing);
        host.runtime.spawn_dedicated("copy-syncer", Priority::Foreground, syncing);
        Self { jobs, progress }
    }

    /// Queues a write. An error shows only in [`Self::has_failed`] and [`Self::drain`].
    pub async fn write(&self, file: Arc<dyn File>, offset: u64, bytes: Vec<u8>) {
        self.jobs.send(Job::Write { file, offset, bytes }).await.ok();
    }

    /// Queues `secure`, to be done after all earlier writes unless one of them has failed.
    pub async fn secure(&self, secure: Secure) {
        self.jobs.send(Job::Then(SyncJob::Secure(secure))).await.ok();
    }

    pub fn secured_bytes(&self) -> u64 {
        self.progress.secured_bytes.load(SeqCst)
    }

    pub fn has_failed(&self) -> bool {
        self.progress.error.get().is_some()
    }

    /// Waits for every job so far.
    pub async fn drain(&self) -> io::Result<()> {
        let (report, done) = oneshot::channel();
        self.jobs.send(Job::Then(SyncJob::Report(report))).await.ok();
        done.await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.progress.error.get().map_or(Ok(()), |&kind| Err(kind.into()))
    }
}

async fn write(
    mut jobs: mpsc::Receiver<Job>,
    syncs: mpsc::Sender<SyncJob>,
    progress: Arc<Progress>,
) {
    while let Some(job) = jobs.recv().await {
        match job {
            Job::Then(job) => _ = syncs.send(job).await,
            Job::Write { .. } if progress.error.get().is_some() => {}
            Job::Write { file, offset, bytes } => {
                progress.note(file.write_at(offset, &bytes).await);
            }
        }
    }
}

async fn sync(host: Host, mut jobs: mpsc::Receiver<SyncJob>, progress: Arc<Progress>) {
    while let Some(job) = jobs.recv().await {
        match job {
            SyncJob::Report(report) => _ = report.send(()),
            SyncJob::Secure(_) if progress.error.get().is_some() => {}
            SyncJob::Secure(Secure { layers, length, parity, records_offset, records }) => {
                synced(&host, layers.sync().await).await;
                if !records.is_empty() {
                    progress.note(parity.write_at(records_offset, &records).await);
                    synced(&host, parity.sync().await).await;
                }
                if progress.error.get().is_none() {
                    progress.secured_bytes.store(length, SeqCst);
                }
            }
        }
    }
}
