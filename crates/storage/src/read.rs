//! Page reads (R6).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Link;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::message::{Answer, ListChanges, ReadPage, Refusal};
use parking_lot::Mutex;

use crate::changes::{Changes, Version};
use crate::listing;
use crate::stack::Rebuilder;
use crate::store::Store;

/// More than this would wait longer than it takes to ask another copy.
const MAX_QUERIES: usize = 4096;
/// Bound how long an answer waits for others to be sent with.
const MAX_RUN: usize = 7;
const MAX_RUN_TIME: Duration = Duration::from_micros(200);
/// A page that took this many times the records that make a fold is remembered, so that the next
/// read of a page which changes in every batch starts from there.
const COSTLY_FOLDS: usize = 2;
const REMEMBERED_PAGES: usize = 509;

pub enum Query {
    Page(Link, ReadPage),
    Changes(Link, ListChanges),
}

pub fn enqueue(store: &Store, query: Query) {
    let weight = match &query {
        Query::Page(..) => 1,
        Query::Changes(_, list) => 1 + list.groups.len(),
    };
    if let Err(Query::Page(link, read)) = store.queries.offer(query, weight, MAX_QUERIES) {
        store.metrics.reads_refused.inc();
        store.reply(&link, Answer::Page { id: read.id, page: Err(Refusal::TryAnother) });
    }
}

/// Versions of costly pages. Each is durable, so it stays true whatever happens to its segment.
pub struct Remembered(Vec<Mutex<Option<(PageId, Version)>>>);

impl Default for Remembered {
    fn default() -> Self {
        Self((0..REMEMBERED_PAGES).map(|_| Mutex::new(None)).collect())
    }
}

impl Remembered {
    fn slot(&self, page: PageId) -> &Mutex<Option<(PageId, Version)>> {
        &self.0[(page.0 % REMEMBERED_PAGES as u64) as usize]
    }

    fn get(&self, page: PageId, upto: Lsn) -> Option<Version> {
        let slot = self.slot(page).lock();
        let usable = slot.as_ref().filter(|(id, version)| *id == page && version.lsn <= upto);
        usable.map(|(_, version)| version.clone())
    }
}

struct Reader {
    store: Arc<Store>,
    remembered: Arc<Remembered>,
    rebuilder: Rebuilder,
    recent: Changes,
}

pub async fn serve(store: Arc<Store>, remembered: Arc<Remembered>) {
    let (rebuilder, recent) = Default::default();
    let mut reader = Reader { store: store.clone(), remembered, rebuilder, recent };
    let (mut next, mut replies) = (None, Vec::new());
    while let Some(query) = if next.is_some() { next } else { store.queries.pop().await } {
        next = match query {
            Query::Page(link, read) => {
                let next = reader.answer_run(&link, read, &mut replies).await;
                link.send_all(&mut replies);
                next
            }
            Query::Changes(link, list) => {
                let groups = listing::answer(&store, &mut reader.rebuilder.scratch, &list).await;
                store.reply(&link, Answer::Changes { id: list.id, groups });
                None
            }
        };
    }
}

impl Reader {
    /// Answers `read` and those from the same link that are queued right behind it, so that they
    /// share a system call. Gives the query that ended the run, if it took one.
    async fn answer_run(
        &mut self,
        link: &Link,
        mut read: ReadPage,
        replies: &mut Vec<Bytes>,
    ) -> Option<Query> {
        let began = self.store.host.now();
        let mut started = began;
        loop {
            let page = self.read(read).await;
            let (store, now) = (&self.store, self.store.host.now());
            match page {
                Ok(_) => store.metrics.reads.observe(now.since(started)),
                Err(_) => _ = store.metrics.reads_refused.inc(),
            }
            replies.push(store.encode_reply(Answer::Page { id: read.id, page }));
            if replies.len() == MAX_RUN || now.since(began) > MAX_RUN_TIME {
                return None;
            }
            match store.queries.try_pop()? {
                Query::Page(from, next) if Arc::ptr_eq(&from, link) => {
                    (read, started) = (next, now)
                }
                other => return Some(other),
            }
        }
    }

    async fn read(&mut self, read: ReadPage) -> Result<Bytes, Refusal> {
        let ReadPage { group, page, upto, .. } = read;
        let segment = self.store.segment(group).ok_or(Refusal::TryAnother)?;
        let known = self.remembered.get(page, upto);
        self.recent.clear();
        let stack = {
            let mut contents = segment.contents.lock();
            if contents.tail.end() < upto {
                return Err(Refusal::TryAnother);
            }
            let after = known.as_ref().map_or(Lsn::ZERO, |known| known.lsn);
            contents.tail.read(page, after, upto, &mut self.recent);
            contents.stack.clone()
        };
        if stack.folded() > upto {
            return Err(Refusal::TooOld);
        }
        let rebuilt = self.rebuilder.rebuild(stack.layers(), page, upto, known).await;
        self.store
            .metrics
            .blocks_read
            .inc_by(std::mem::take(&mut self.rebuilder.scratch.blocks_read));
        let (mut version, older) = rebuilt.map_err(|_| {
            self.store.check_for_damage(&segment);
            Refusal::TryAnother
        })?;
        let recent = version.advance(&self.recent, self.recent.len());
        let applied = older + recent.map_err(|_| Refusal::TryAnother)?;
        let bytes = version.page.pack(Bytes::copy_from_slice);
        if applied >= COSTLY_FOLDS * self.store.limits.fold_bytes {
            *self.remembered.slot(page).lock() = Some((page, version));
        }
        Ok(bytes)
    }
}
