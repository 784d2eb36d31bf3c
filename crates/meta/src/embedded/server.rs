//! The server: takes all waiting requests, saves their writes with one fsync, and then answers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BadFrames, Disk, Host, Link, Priority};
use ledgerline_protocol::codec;
use tokio::sync::mpsc;

use super::journal::Journal;
use super::message::{Reply, Request};
use super::table::Table;

/// Room for every node of the largest fleet to ask at once, a few times over. Requests beyond it
/// are dropped, and their clients repeat them.
const QUEUED_REQUESTS: usize = 8192;
/// Bounds the answers that are held in memory during one fsync.
const REQUESTS_PER_SYNC: usize = 512;
const DISK_RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Serves the store on `disk` at `address` for the life of the process, and returns at once. If
/// the file turns out to be damaged, the process halts.
pub fn serve(host: &Host, disk: Arc<dyn Disk>, address: &str) -> io::Result<()> {
    let (queue, requests) = mpsc::channel(QUEUED_REQUESTS);
    let bad_frames = BadFrames::new(host);
    let inbox = move |link: &Link, message: bytes::Bytes| {
        if let Some(request) = bad_frames.check(codec::decode(&message)) {
            _ = queue.try_send((link.clone(), request));
        }
    };
    host.network.listen(address, Arc::new(inbox))?;
    let server = Box::pin(run(host.clone(), disk, requests));
    host.runtime.spawn_dedicated("metadata", Priority::Foreground, server);
    Ok(())
}

async fn run(host: Host, disk: Arc<dyn Disk>, mut requests: mpsc::Receiver<(Link, Request)>) {
    let mut table = match Journal::read(&*disk).await {
        Ok(entries) => Table::from_entries(entries),
        Err(error) => return host.runtime.halt(&format!("cannot read the metadata: {error}")),
    };
    let mut journal = rewrite(&host, &*disk, &table).await;
    let mut batch = Vec::new();
    while requests.recv_many(&mut batch, REQUESTS_PER_SYNC).await > 0 {
        let answer =
            |(link, Request { id, ask })| (link, Reply { id, answer: table.answer(id, ask) });
        let replies: Vec<(Link, Reply)> = batch.drain(..).map(answer).collect();
        let unsaved = table.take_unsaved();
        if !unsaved.is_empty()
            && (journal.is_overgrown() || journal.append(&unsaved).await.is_err())
        {
            journal = rewrite(&host, &*disk, &table).await;
        }
        for (link, reply) in replies {
            link.send(codec::encode(&reply));
        }
    }
}

/// Saves everything, however long the disk keeps failing. Each try writes a new file from memory,
/// so no failed fsync is ever repeated.
async fn rewrite(host: &Host, disk: &dyn Disk, table: &Table) -> Journal {
    let entries = table.entries();
    let mut reported = false;
    loop {
        match Journal::create(disk, &entries).await {
            Ok(journal) => return journal,
            Err(error) if !reported => {
                tracing::error!(%error, "cannot save the metadata; answering nothing until it can");
                reported = true;
            }
            Err(_) => {}
        }
        host.sleep(DISK_RETRY_PAUSE).await;
    }
}
