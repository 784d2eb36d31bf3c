//! Writes to a file on another thread. Handing bytes to the kernel costs a copy most of its time, so
//! it receives and checksums the next ones meanwhile.

use std::io;
use std::sync::Arc;

use ledgerline_host::{File, Host, Priority};
use tokio::sync::{mpsc, oneshot};

use crate::tasks::Tasks;

/// Bounds the memory of writes that are waiting, each of which is a step or two.
const MAX_WAITING_WRITES: usize = 8;

/// The thread ends when this is dropped.
pub struct WriteBehind(mpsc::Sender<Job>);

enum Job {
    Write { file: Arc<dyn File>, offset: u64, bytes: Vec<u8> },
    Report(oneshot::Sender<io::Result<()>>),
}

impl WriteBehind {
    pub fn start(host: &Host, tasks: &Tasks) -> Self {
        let (jobs, waiting) = mpsc::channel(MAX_WAITING_WRITES);
        tasks.spawn(host, ("copy-writer", Priority::Foreground), run(waiting));
        Self(jobs)
    }

    /// An error shows only in [`Self::drain`].
    pub async fn write(&self, file: Arc<dyn File>, offset: u64, bytes: Vec<u8>) {
        self.0.send(Job::Write { file, offset, bytes }).await.ok();
    }

    /// Waits for every write so far. After an error, all later writes are skipped and fail too.
    pub async fn drain(&self) -> io::Result<()> {
        let (report, outcome) = oneshot::channel();
        self.0.send(Job::Report(report)).await.ok();
        outcome.await.unwrap_or_else(|_| Err(io::ErrorKind::BrokenPipe.into()))
    }
}

async fn run(mut jobs: mpsc::Receiver<Job>) {
    let mut outcome: Result<(), io::ErrorKind> = Ok(());
    while let Some(job) = jobs.recv().await {
        match job {
            Job::Write { file, offset, bytes } if outcome.is_ok() => {
                outcome = file.write_at(offset, &bytes).await.map_err(|error| error.kind());
                file.write_back(offset..offset + bytes.len() as u64);
            }
            Job::Write { .. } => {}
            Job::Report(report) => _ = report.send(outcome.map_err(io::Error::from)),
        }
    }
}
