//! Keeping the parents that calls and commits under way will come back to.
//!
//! A blind write needs its leaf's parent twice: when its key is looked up, and when the applier logs it. If the
//! parents do not all fit, then under a backlog each is evicted in between. The applier reads it again, all
//! commits wait for that, and the backlog grows.
//!
//! So while the cache lacks inner pages, a group *claims* the parents of its keys until it ends, and a commit
//! those of its writes until it has been applied. The clock passes over a claimed page. No answer depends on a claim.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Cache;

#[derive(Default)]
pub(super) struct Claims {
    /// No bucket is latched under this lock.
    pages: Mutex<FxHashMap<PageId, Claimed>>,
    /// The sum of the pages' bytes. It changes only under the lock.
    bytes: AtomicUsize,
}

struct Claimed {
    claims: u32,
    /// The page's size when it was first claimed, or a whole page's if it was not cached.
    bytes: u32,
}

/// Keeps some pages cached until it is dropped, including any that arrive meanwhile.
pub(crate) struct Claim {
    claims: Arc<Claims>,
    pages: Vec<PageId>,
}

impl Claims {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn has(&self, id: PageId) -> bool {
        self.bytes() > 0 && self.pages.lock().contains_key(&id)
    }
}

impl Cache {
    /// Claims these inner pages, as long as all that are claimed would fit in the cache.
    pub fn claim(&self, ids: impl Iterator<Item = PageId>) -> Option<Claim> {
        let with_size = |id| {
            let mut bytes = PAGE_SIZE;
            self.peek_if_ready(id, |page| bytes = page.as_bytes().len());
            (id, bytes)
        };
        let wanted = Vec::from_iter(ids.map(with_size));
        if wanted.is_empty() {
            return None;
        }
        let mut pages = Vec::with_capacity(wanted.len());
        let mut claimed = self.claims.pages.lock();
        let mut total = self.claims.bytes();
        for (id, bytes) in wanted {
            match claimed.entry(id) {
                Entry::Occupied(known) => known.into_mut().claims += 1,
                Entry::Vacant(_) if total + bytes > self.capacity => continue,
                Entry::Vacant(place) => {
                    place.insert(Claimed { claims: 1, bytes: bytes as u32 });
                    total += bytes;
                }
            }
            pages.push(id);
        }
        self.claims.bytes.store(total, Relaxed);
        Some(Claim { claims: self.claims.clone(), pages })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimed = self.claims.pages.lock();
        let mut freed = 0;
        for &id in &self.pages {
            let Entry::Occupied(mut page) = claimed.entry(id) else {
                unreachable!("it is claimed")
            };
            page.get_mut().claims -= 1;
            if page.get().claims == 0 {
                freed += page.remove().bytes as usize;
            }
        }
        self.claims.bytes.fetch_sub(freed, Relaxed);
    }
}
