//! Renews the filter of the leaf that a split leaves behind, without reading it again.
//!
//! A filter cannot give keys up. After a split it still has the half that has left, and as the leaf fills again
//! it soon passes a new key, which costs a page read. But the writer reads a leaf just before it splits it. So
//! the last few full leaves that were read are kept whole, and take their records until one of those splits them.

use ledgerline_log::page::CAPACITY;
use ledgerline_log::{Lsn, Page, PageId};

use crate::layer::changes::Version;
use crate::segment::bloom::Filter;

/// Bounds a segment's leaves. Each waits for about one commit.
const MAX_LEAVES: usize = 8;
/// A leaf that uses more than this may be about to split.
const FULL_BYTES: usize = CAPACITY / 4 * 3;
/// A record that takes away this fraction of a leaf's keys is worth a new filter.
const SPLIT_SHARE: usize = 8;

/// The oldest comes first. Each must be given every record that follows its version.
#[derive(Default)]
pub struct FullLeaves(Vec<(PageId, Version)>);

impl FullLeaves {
    pub fn wants(page: &Page) -> bool {
        page.level() == 0 && page.used() > FULL_BYTES
    }

    pub fn add(&mut self, id: PageId, version: Version) {
        self.0.retain(|(other, _)| *other != id);
        if self.0.len() == MAX_LEAVES {
            self.0.remove(0);
        }
        self.0.push((id, version));
    }

    /// Takes a record of any page. Returns the page's new filter, if it is one of these and has been split.
    #[inline]
    pub fn apply(&mut self, id: PageId, lsn: Lsn, change: &[u8]) -> Option<Filter> {
        let at = self.0.iter().position(|(other, version)| *other == id && version.lsn < lsn)?;
        let version = &mut self.0[at].1;
        let keys_before = version.page.len();
        let fits = version.page.apply(lsn, change).is_ok();
        version.lsn = lsn;
        if fits && version.page.len() >= keys_before - keys_before / SPLIT_SHARE {
            return None;
        }
        let (_, Version { page, .. }) = self.0.remove(at);
        (fits && page.check().is_ok()).then(|| Filter::of(&page))
    }
}
