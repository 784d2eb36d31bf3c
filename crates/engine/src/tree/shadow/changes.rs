//! Which pages the applier has changed since a transaction last asked.

use ledgerline_log::{Lsn, PageId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const WORDS_PER_GROUP: usize = 8;
const PAGES_PER_GROUP: u64 = 64 * WORDS_PER_GROUP as u64;

/// A sparse bitmap. Even if every page of the volume is in it, it takes little more than a bit a page.
#[derive(Default)]
pub(super) struct PageSet(FxHashMap<u64, [u64; WORDS_PER_GROUP]>);

impl PageSet {
    pub fn contains(&self, page: PageId) -> bool {
        let (group, word, bit) = locate(page);
        self.0.get(&group).is_some_and(|words| words[word] & bit != 0)
    }

    /// Adds a page to the set. Returns false if it was there already.
    pub fn insert(&mut self, page: PageId) -> bool {
        let (group, word, bit) = locate(page);
        let word = &mut self.0.entry(group).or_default()[word];
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn remove(&mut self, page: PageId) {
        let (group, word, bit) = locate(page);
        if let Some(words) = self.0.get_mut(&group) {
            words[word] &= !bit;
        }
    }
}

fn locate(PageId(page): PageId) -> (u64, usize, u64) {
    (page / PAGES_PER_GROUP, (page % PAGES_PER_GROUP / 64) as usize, 1 << (page % 64))
}

#[derive(Default)]
pub(crate) struct ChangedPages(Mutex<Noted>);

#[derive(Default)]
struct Noted {
    pages: PageSet,
    last_batch: Lsn,
}

impl ChangedPages {
    /// The applier calls this for each batch, before it publishes the batch.
    pub fn note(&self, batch: Lsn, pages: impl Iterator<Item = PageId>) {
        let mut noted = self.0.lock();
        noted.last_batch = batch;
        for page in pages {
            noted.pages.insert(page);
        }
    }

    /// Drops the changes to a page that is about to be read as of `batch`, unless one may be later.
    pub(super) fn forget(&self, page: PageId, batch: Lsn) {
        let mut noted = self.0.lock();
        if noted.last_batch <= batch {
            noted.pages.remove(page);
        }
    }

    pub(super) fn count_among(&self, pages: impl Iterator<Item = PageId>) -> usize {
        let noted = self.0.lock();
        pages.filter(|&page| noted.pages.contains(page)).count()
    }

    pub(super) fn mark(&self, page: PageId) {
        self.0.lock().pages.insert(page);
    }

    pub(super) fn take(&self) -> PageSet {
        std::mem::take(&mut self.0.lock().pages)
    }
}
