//! Waiting for a group's reads and probes, and deciding when enough of them have come.
//!
//! Storage answers most probes from memory, but about one payment in seven has a probe or a read that needs a
//! disk. A group of twenty payments would nearly always wait for the slowest of three disk reads. So once
//! half of its calls have their answers, the others get only a little longer, and are then left for a later wave.

use std::future::poll_fn;
use std::task::Poll;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_host::Host;

use super::probing::{Answers, RowProbes};
use crate::Result;
use crate::cache::Cache;
use crate::tree::Found;

/// The later calls get this fraction of the time that the first half took. Answers from memory differ by about
/// that much, and a further wave costs a commit.
const GRACE_SHARE: u32 = 4;

/// A row's place in its group, and what a look-up has found.
pub(super) type Fetched = (usize, Option<Found>);

pub(super) struct Arrivals<'g, F> {
    fetches: FuturesUnordered<F>,
    probes: &'g mut RowProbes,
    fetched: Vec<Fetched>,
    answers: Answers,
}

impl<'g, F: Future<Output = Result<Fetched>>> Arrivals<'g, F> {
    pub fn new(fetches: Vec<F>, probes: &'g mut RowProbes) -> Self {
        let fetches = fetches.into_iter().collect();
        Self { fetches, probes, fetched: Vec::new(), answers: Answers::default() }
    }

    /// Waits for all the reads and probes, or for most if it `may_leave_some`.
    pub async fn wait(&mut self, host: &Host, cache: &Cache, may_leave_some: bool) -> Result<()> {
        let (began, requests) = (host.now(), self.probes.pending());
        let most_late = if may_leave_some { requests / 2 } else { 0 };
        if requests > 0 {
            cache.wait_for_storage(self.until(most_late, usize::MAX)).await?;
        }
        if most_late == 0 {
            return self.until(0, 0).await;
        }
        if ledgerline_host::switch(2) {
            return Ok(());
        }
        let grace = host.now().since(began) / GRACE_SHARE;
        host.timeout(grace, self.until(0, 0)).await.unwrap_or(Ok(()))
    }

    /// Gives what has come. The probes that are late stay under way. A page that is late goes to the cache.
    pub fn end(self) -> (Vec<Fetched>, Answers) {
        (self.fetched, self.answers)
    }

    /// Waits until at most so many requests for probes, and so many fetches, are left.
    async fn until(&mut self, requests: usize, fetches: usize) -> Result<()> {
        poll_fn(|task| {
            while let Poll::Ready(Some(fetched)) = self.fetches.poll_next_unpin(task) {
                self.fetched.push(fetched?);
            }
            self.probes.poll_answers(task, &mut self.answers)?;
            match self.probes.pending() <= requests && self.fetches.len() <= fetches {
                true => Poll::Ready(Ok(())),
                false => Poll::Pending,
            }
        })
        .await
    }
}
