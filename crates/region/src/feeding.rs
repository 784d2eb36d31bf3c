//! A leader's side of the feed to standby regions: it puts its durable batches in its archive at once (R30).
//!
//! No commit waits for this. Whatever does not fit its bounds is left out, and so is all that comes while the
//! store refuses. The standby then has that log from the archive's rounds, about a second later.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_archive::{Archive, Error};
use ledgerline_host::{BoxFuture, Instant};
use ledgerline_log::{Lsn, Slices};
use ledgerline_volume::Tapped;

use crate::term::Leader;

const PUT_EVERY: Duration = Duration::from_millis(100);
/// Bounds the requests under way. So many cover a put that takes most of a second.
const MOST_REQUESTS: usize = 8;
/// An object is deleted once it is this old. A standby that has read the last round finds what follows it.
const KEPT_FOR: Duration = Duration::from_secs(4);
const TRIM_EVERY: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_secs(5);

impl Leader {
    /// It makes no request until the volume hands it a batch, which it does only while a standby follows.
    pub async fn keep_feeding(&self) -> Infallible {
        let (host, mut has_complained) = (&self.switch.host, false);
        loop {
            host.sleep(PUT_EVERY).await;
            if self.switch.volume.take_tapped().is_empty() {
                continue;
            }
            let why = match self.open_own_archive().await {
                Ok(archive) => self.feed(archive).await.to_string(),
                Err(why) => why,
            };
            if !std::mem::replace(&mut has_complained, true) {
                tracing::warn!("the standby region follows by the archive's rounds for now: {why}");
            }
            host.sleep(AFTER_FAILURE).await;
        }
    }

    /// Returns the first failure.
    async fn feed(&self, archive: Archive) -> Error {
        let host = &self.switch.host;
        let mut requests = FuturesUnordered::<BoxFuture<'static, Result<(), Error>>>::new();
        // When each object was begun, and its last batch.
        let mut begun = VecDeque::<(Instant, Lsn)>::new();
        let (mut due, mut trimmed_at) = (host.now(), host.now());
        loop {
            tokio::select! {
                biased;
                Some(outcome) = requests.next() => match outcome {
                    Ok(()) => continue,
                    Err(error) => return error,
                },
                () = host.runtime.sleep_until(due) => due = host.now() + PUT_EVERY,
            }
            let (now, tapped) = (host.now(), self.switch.volume.take_tapped());
            let follows = |one: &Tapped, next: &Tapped| {
                one.batch.header.lsn.next() == next.batch.header.lsn && one.lineage == next.lineage
            };
            for run in tapped.chunk_by(follows).take(MOST_REQUESTS.saturating_sub(requests.len())) {
                let (lineage, first) = (run[0].lineage, run[0].batch.header.lsn);
                let (archive, batches) = (archive.clone(), Vec::from_iter(run.iter().map(records)));
                requests.push(Box::pin(
                    async move { archive.put_feed(lineage, first, &batches).await },
                ));
                begun.push_back((now, run[run.len() - 1].batch.header.lsn));
            }
            let old = begun.partition_point(|(at, _)| now.since(*at) > KEPT_FOR);
            if now.since(trimmed_at) >= TRIM_EVERY
                && requests.len() < MOST_REQUESTS
                && let Some((_, upto)) = begun.drain(..old).next_back()
            {
                let archive = archive.clone();
                requests.push(Box::pin(async move { archive.trim_feed(upto).await }));
                trimmed_at = now;
            }
        }
    }
}

fn records(Tapped { batch, .. }: &Tapped) -> Vec<u8> {
    let slices = Slices::new(batch.header.lsn, &batch.slices);
    Vec::from_iter(slices.map(|slice| slice.expect("this process encoded it").records)).concat()
}
