//! The page in which writers note how much they have logged. It lets a node that skipped some of the
//! log learn how much that was, though every process that saw it has ended since.
//!
//! Each of the last 256 epochs may have a cell. A writer puts its own without reading the page.

use crate::page::Change;
use crate::{Epoch, Lsn, Page, PageId};

pub const PAGE: PageId = PageId(8);
/// A writer's cell is behind by less than this.
pub const STEP_BYTES: u64 = 256 << 10;

/// One writer's count.
#[derive(Default)]
pub struct Tally {
    logged: u64,
    noted: u64,
}

impl Tally {
    /// Counts a batch. Returns the change to [`PAGE`] that must go with it, if any.
    pub fn add(&mut self, epoch: Epoch, bytes: u64) -> Option<Vec<u8>> {
        self.logged += bytes;
        if self.logged - self.noted < STEP_BYTES {
            return None;
        }
        self.noted = self.logged;
        let value = [&epoch.0.to_le_bytes()[..], &self.logged.to_le_bytes()].concat();
        let mut change = Vec::new();
        Change(&mut change).put(&[epoch.0 as u8], &value);
        Some(change)
    }
}

/// The log between two read points, each with the page as of then. It is short by less than a step, and
/// may be over by one for each epoch.
pub fn logged_between((from, old): (Lsn, &Page), (to, new): (Lsn, &Page)) -> u64 {
    let Ok(ended) = u8::try_from(to.epoch().0 - from.epoch().0) else { return u64::MAX };
    let since = |page| {
        let recent = cells(page).filter(|&(epoch, _)| epoch >= from.epoch());
        recent.fold(0, |sum: u64, (_, bytes)| sum.saturating_add(bytes))
    };
    since(new).saturating_sub(since(old)).saturating_add(u64::from(ended) * STEP_BYTES)
}

fn cells(page: &Page) -> impl Iterator<Item = (Epoch, u64)> {
    (0..page.len()).filter_map(|slot| {
        let (epoch, bytes) = page.cell(slot).value.split_first_chunk()?;
        Some((Epoch(u32::from_le_bytes(*epoch)), u64::from_le_bytes(bytes.try_into().ok()?)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_between_any_two_points_is_known_to_within_a_step_for_each_epoch() {
        const BATCH_BYTES: u64 = 100 << 10;
        let (mut page, mut points) = (Page::zeroed(), Vec::new());
        for epoch in (1..600).map(Epoch) {
            let (mut tally, mut lsn) = (Tally::default(), Lsn::first(epoch));
            for _ in 0..[2, 0, 9, 4, 5][epoch.0 as usize % 5] {
                if let Some(change) = tally.add(epoch, BATCH_BYTES) {
                    page.apply(lsn, &change).unwrap();
                }
                points.push((lsn, page.clone()));
                lsn = lsn.next();
            }
        }
        for (at, (from, old)) in points.iter().enumerate().step_by(97) {
            for (batches, (to, new)) in points[at..].iter().enumerate().step_by(7) {
                let told = logged_between((*from, old), (*to, new));
                let truth = batches as u64 * BATCH_BYTES;
                match u64::from(to.epoch().0 - from.epoch().0) {
                    256.. => assert_eq!(told, u64::MAX),
                    ended => {
                        assert!(truth < told + STEP_BYTES, "{told} of {truth}");
                        assert!(told < truth + (ended + 1) * STEP_BYTES, "{told} of {truth}");
                    }
                }
            }
        }
    }
}
