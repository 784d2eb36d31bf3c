//! Keeps new pages within the volume's recorded groups.
//!
//! A batch with a page beyond them waits for the metadata store, and every later batch with it. So work that
//! will take pages has them promised before it is ordered, and waits for the store by itself if there are none.
//! The applier takes the lowest free page, so any that is free below the end of the groups will do.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::PAGE_SIZE;
use parking_lot::Mutex;

use super::{Commit, CommitNumber, Need, Writer};
use crate::tree::{count_region, open_regions};
use crate::{Client, Error, Result, TreeId};

const GROWTH_POLL: Duration = Duration::from_millis(10);
const MAX_GROWTH_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct PromisedPages(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// The pages of all allowances, and those of `ordered`.
    pages: u64,
    /// What was spent on work that the applier may not have done yet.
    ordered: VecDeque<(CommitNumber, u64)>,
}

impl Ledger {
    fn forget_until(&mut self, applied: CommitNumber) {
        while let Some((_, pages)) = self.ordered.pop_front_if(|(commit, _)| *commit <= applied) {
            self.pages -= pages;
        }
    }
}

/// Free pages that are promised to one transaction, until it spends them or this is dropped.
pub(crate) struct Allowance {
    writer: Arc<Writer>,
    pages: u64,
    /// How far beyond the usable pages it may go.
    beyond: u64,
}

impl Allowance {
    pub fn new(writer: &Arc<Writer>) -> Self {
        Self { writer: writer.clone(), pages: 0, beyond: 0 }
    }

    /// For work that adds no rows, and so may go on for a while after the rest is refused.
    pub fn for_upkeep(writer: &Arc<Writer>) -> Self {
        Self { writer: writer.clone(), pages: 0, beyond: writer.log.pages_for_upkeep() }
    }

    pub async fn for_commit(
        writer: &Arc<Writer>,
        commit: &Commit,
        client: &Client,
    ) -> Result<Self> {
        let (for_rows, for_upkeep) = commit.pages_to_come();
        let mut allowance = if for_rows > 0 { Self::new(writer) } else { Self::for_upkeep(writer) };
        let need = Need::Growth((for_rows + for_upkeep) * PAGE_SIZE as u64).unless_dropping(commit);
        allowance.cover(need.pages(), client).await?;
        Ok(allowance)
    }

    /// Waits until it has at least so many pages.
    pub async fn cover(&mut self, pages: u64, client: &Client) -> Result<()> {
        let began = self.writer.host.now();
        loop {
            let end = self.writer.log.usable_pages().saturating_add(self.beyond);
            if self.lacking(pages, end) == 0 {
                return Ok(());
            }
            // The last regions are the likeliest to be free.
            for region in open_regions(&*self.writer.newest_base()?, end).await?.rev() {
                if !self.writer.vacancy.has_counted(region) {
                    client.check_cancelled()?;
                    count_region(&*self.writer.newest_base()?, region, &self.writer.vacancy)
                        .await?;
                    if self.lacking(pages, end) == 0 {
                        return Ok(());
                    }
                }
            }
            match self.lacking(pages, end) {
                0 => return Ok(()),
                lacking => self.writer.await_groups(end + lacking, began, client).await?,
            }
        }
    }

    /// Grows to `pages` if the first `end` of the volume have enough that are free. Returns how many they lack.
    fn lacking(&mut self, pages: u64, end: u64) -> u64 {
        let more = pages.saturating_sub(self.pages);
        let mut ledger = self.writer.promised_pages.0.lock();
        // In this order, as the applier counts its pages before its work is known to be applied.
        ledger.forget_until(self.writer.progress.applied_commit());
        let lacking = match more == 0 || end == u64::MAX {
            true => 0,
            false => (ledger.pages + more).saturating_sub(self.writer.vacancy.below(end)),
        };
        if lacking == 0 {
            ledger.pages += more;
            self.pages += more;
        }
        lacking
    }

    /// Leaves so many of its pages to work that has been ordered.
    pub fn spend(&mut self, pages: u64, commit: CommitNumber) {
        self.pages -= pages;
        self.writer.promised_pages.0.lock().ordered.push_back((commit, pages));
    }

    pub fn spend_all(mut self, commit: CommitNumber) {
        self.spend(self.pages, commit);
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.writer.promised_pages.0.lock().pages -= self.pages;
    }
}

impl Writer {
    /// Asks for groups that hold so many pages, and waits a moment for them. Fails if no volume holds
    /// so many, or if the groups cannot be recorded, or have been awaited for too long.
    pub(super) async fn await_groups(
        &self,
        pages: u64,
        since: Instant,
        client: &Client,
    ) -> Result<()> {
        if pages > self.log.most_usable_pages() {
            return Err(Error::VolumeFull);
        }
        if !self.log.ask_for_pages(pages) || self.host.now().since(since) >= MAX_GROWTH_WAIT {
            return Err(Error::CannotGrow);
        }
        let deposed = self.host.timeout(GROWTH_POLL, self.progress.until(|| false));
        client.unless_cancelled(deposed).await?.unwrap_or(Ok(()))
    }

    /// Whether a commit must have an [`Allowance`]. Small ones are spared the count while the headroom is ample.
    #[inline]
    pub fn needs_allowance(&self, commit: &Commit) -> bool {
        commit.large.is_some() || !self.log.has_ample_headroom()
    }
}

impl Commit {
    /// Estimates the pages that the applier will take for it, beside those that were logged ahead: for its rows,
    /// and for the built-in trees. Removals count as taking none.
    fn pages_to_come(&self) -> (u64, u64) {
        let (mut own, mut built_in) = (0, self.change_bytes());
        let mut add = |at: usize| {
            let row = self.writes.row(&self.writes.all()[at]);
            let bytes = row.value.map_or(0, |value| row.key.len() + value.len());
            match row.tree {
                TreeId::DOOMED => {}
                tree if tree.is_built_in() => built_in += bytes,
                _ => own += bytes,
            }
        };
        match self.large.as_deref() {
            None => (0..self.writes.all().len()).for_each(add),
            Some(large) if large.staged.is_some() => {}
            Some(large) => {
                let runs = large.prebuilt_runs.iter().map(|run| run.rows.clone());
                let mut start = 0;
                for run in runs.chain(std::iter::once(large.sorted.len()..0)) {
                    large.sorted[start..run.start].iter().for_each(|&at| add(at as usize));
                    start = run.end;
                }
            }
        }
        let splits = match &self.large {
            Some(large) => large.leaves_that_may_split,
            // A group may have far more rows than the spare pages allow for in a small commit.
            None if self.group.is_some() => self.stored_rows().count(),
            None => 0,
        };
        ((own.div_ceil(PAGE_SIZE) + splits) as u64, built_in.div_ceil(PAGE_SIZE) as u64)
    }
}
