//! Undoing the batches of an old region that hold no commit, so that it can follow its successor.
//!
//! A writer that stops cleanly gives its sequences' unused values back, in one more batch. If the region is cut off just then,
//! its successor lacks that batch, and their pages differ though no commit does. The successor has skipped those values anyway.
//! So the old region sets its pages of counters to what its own archive has for the successor's last batch.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_archive::{Error, Position, Target};
use ledgerline_engine::{TreeId, maps_space};
use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::page::Change;
use ledgerline_log::{Lsn, Page, PageId, Record, Records};

use crate::term::Leader;
use crate::{Answer, LINEAGE_PAGE, STANDING_PAGE, Stop};

/// The first commit ends the search, so little log is read at a time.
const STEP_BYTES: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(5);

/// For each page that differs from the successor's, the change that sets it back.
pub(crate) type Rewind = BTreeMap<PageId, Vec<u8>>;

enum Finding {
    OnlyCounters(Rewind),
    Commits,
    /// The archive has yet to reach the stop, and shows no commit so far.
    Unknown,
}

impl Leader {
    /// Returns what makes this volume's pages those of its batch `taken`, or refuses if it may have a later commit.
    pub async fn rewind_to(&self, taken: Lsn, stop: Stop) -> Result<Rewind, Answer> {
        let is_own = taken <= self.switch.engine.position() && !self.log.is_annulled(taken);
        // No batch after the last commit changes anything but the standing.
        let finding = if !is_own {
            None
        } else if taken >= stop.last {
            return Ok(Rewind::new());
        } else {
            let search = async { self.search(taken, stop.last).await.ok() };
            self.switch.host.timeout(PATIENCE, search).await.flatten()
        };
        match finding {
            Some(Finding::OnlyCounters(rewind)) => Ok(rewind),
            Some(Finding::Unknown) => {
                Err(Answer::Wait("this region's archive has yet to reach its stop".into()))
            }
            Some(Finding::Commits) | None => Err(Answer::Refused(format!(
                "the histories have parted: the successor has this log up to LSN {taken}, and here it \
                 goes on to {}. This region has stopped. Save what only it has, and then restore a new \
                 standby",
                stop.last
            ))),
        }
    }

    async fn search(&self, taken: Lsn, last: Lsn) -> Result<Finding, Error> {
        let archive = self.open_own_archive().await.map_err(Error::Unavailable)?;
        let catalog = archive.catalog().await?;
        if catalog.newest().is_some_and(|newest| newest.lsn <= taken) {
            return Ok(Finding::Unknown);
        }
        let before = catalog.snapshot(Target::Lsn(taken)).await?;
        let (mut reached, mut rewind) = (Position { lsn: taken, lineage: None }, Rewind::new());
        while reached.lsn < last {
            let mut replay = archive.replay(reached, STEP_BYTES).await?;
            while reached.lsn < last
                && let Some((position, records)) = replay.next_batch()?
            {
                for record in Records(&records) {
                    let Ok(Record { page, change }) = record else { return Ok(Finding::Commits) };
                    if [CLOCK_PAGE, STANDING_PAGE, LINEAGE_PAGE].contains(&page)
                        || rewind.contains_key(&page)
                    {
                        continue;
                    }
                    let old = before.page(page).await?;
                    if !serves_counters(page, &old, change) {
                        return Ok(Finding::Commits);
                    }
                    rewind.insert(page, image(&old));
                }
                reached = position;
            }
            if reached.lsn < last && replay.end().is_some() {
                return Ok(Finding::Unknown);
            }
        }
        Ok(Finding::OnlyCounters(rewind))
    }
}

/// Whether giving values back may have made this first change to a page. A split takes a free page, and marks that as used.
/// A commit also changes a page that its own tree had before, or the catalog, so it never passes for that.
fn serves_counters(id: PageId, old: &Page, change: &[u8]) -> bool {
    let is_of_counters = |page: &Page| page.tree() == TreeId::COUNTERS.0;
    let mut new = Page::zeroed();
    is_of_counters(old)
        || maps_space(id)
        || (new.apply(Lsn::ZERO, change).is_ok() && is_of_counters(&new))
}

fn image(page: &Page) -> Vec<u8> {
    let mut change = Vec::new();
    Change(&mut change).format(page.tree(), page.level());
    Change(&mut change).insert(0, (0..page.len()).map(|slot| page.cell(slot)));
    change
}
