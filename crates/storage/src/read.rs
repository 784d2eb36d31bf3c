//! Page reads (R6). A few threads serve them, each with many in flight.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_host::{Instant, Link};
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::message::{Answer, ListChanges, ReadPage, Refusal};
use parking_lot::Mutex;

use crate::changes::{Changes, Version};
use crate::layer::Key;
use crate::listing;
use crate::rebuild::{Rebuilt, Source, rebuild};
use crate::store::Store;

/// More than this would wait longer than it takes to ask another copy.
const MAX_QUERIES: usize = 4096;
/// Whoever asked for a page this long ago has asked another copy since. Serving it would only make
/// the reads behind it as late, so that an overloaded node would do nothing useful at all.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// Queries that one thread has under way. The threads together must keep a fast disk's queue full,
/// but whatever is in that queue delays the journal's writes too.
const MAX_IN_FLIGHT: usize = 32;
/// Bound how long an answer waits for others to be sent with, and a new query for its disk reads to
/// be submitted with others.
const MAX_ROUND: usize = 16;
const MAX_ROUND_TIME: Duration = Duration::from_micros(200);
/// A page that took this many times the records that make a fold is remembered, so that the next
/// read of a page which changes in every batch starts from there.
const COSTLY_FOLDS: usize = 2;
const REMEMBERED_PAGES: usize = 509;
/// So many reads of a block cost about as much as merging a block: from the disk, and from memory.
const DISK_READS_PER_MERGED_BLOCK: usize = 2;
const CACHED_READS_PER_MERGED_BLOCK: usize = 32;

pub enum Query {
    Page(Link, ReadPage),
    Changes(Link, ListChanges),
}

pub fn enqueue(store: &Store, query: Query) {
    let weight = match &query {
        Query::Page(..) => 1,
        Query::Changes(_, list) => 1 + list.groups.len(),
    };
    let offered = store.queries.offer((query, store.host.now()), weight, MAX_QUERIES);
    if let Err((Query::Page(link, read), _)) = offered {
        store.metrics.reads_refused.inc();
        store.metrics.reads_shed.inc();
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

/// One reader thread's task.
pub async fn serve(store: Arc<Store>, remembered: Arc<Remembered>) {
    let mut running = FuturesUnordered::new();
    let mut outbox = Outbox::default();
    let begin = |(query, arrived)| answer(&store, &remembered, query, arrived);
    loop {
        let has_room = running.len() < MAX_IN_FLIGHT;
        tokio::select! {
            biased;
            Some(reply) = running.next() => outbox.push(reply),
            query = store.queries.pop(), if has_room => match query {
                Some(query) => running.push(begin(query)),
                None => return,
            },
        }
        // Whatever else can be done without waiting shares the system calls of this round.
        let began = store.host.now();
        while outbox.len < MAX_ROUND && store.host.now().since(began) < MAX_ROUND_TIME {
            if let Some(Some(reply)) = running.next().now_or_never() {
                outbox.push(reply);
            } else if running.len() < MAX_IN_FLIGHT
                && let Some(query) = store.queries.try_pop()
            {
                running.push(begin(query));
            } else {
                break;
            }
        }
        outbox.send();
        if running.len() == MAX_IN_FLIGHT {
            store.queries.wake_another();
        }
        // Disk reads are submitted and reaped only between two polls of this task.
        if !running.is_empty() {
            yield_now().await;
        }
    }
}

async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Replies, gathered by link so that each link's share one system call.
#[derive(Default)]
struct Outbox {
    links: Vec<(Link, Vec<Bytes>)>,
    len: usize,
}

impl Outbox {
    fn push(&mut self, (link, reply): (Link, Bytes)) {
        self.len += 1;
        match self.links.iter_mut().find(|(other, _)| Arc::ptr_eq(other, &link)) {
            Some((_, replies)) => replies.push(reply),
            None => self.links.push((link, vec![reply])),
        }
    }

    fn send(&mut self) {
        self.len = 0;
        for (link, mut replies) in self.links.drain(..) {
            link.send_all(&mut replies);
        }
    }
}

async fn answer(
    store: &Store,
    remembered: &Remembered,
    query: Query,
    arrived: Instant,
) -> (Link, Bytes) {
    match query {
        Query::Page(link, read) => {
            let started = store.host.now();
            let page = if started.since(arrived) > MAX_WAIT || link.is_broken() {
                store.metrics.reads_shed.inc();
                Err(Refusal::TryAnother)
            } else {
                read_page(store, remembered, read).await
            };
            match page {
                Ok(_) => store.metrics.reads.observe(store.host.now().since(started)),
                Err(_) => _ = store.metrics.reads_refused.inc(),
            }
            (link, store.encode_reply(Answer::Page { id: read.id, page }))
        }
        Query::Changes(link, list) => {
            let groups = Box::pin(listing::answer(store, &list)).await;
            (link, store.encode_reply(Answer::Changes { id: list.id, groups }))
        }
    }
}

async fn read_page(
    store: &Store,
    remembered: &Remembered,
    read: ReadPage,
) -> Result<Bytes, Refusal> {
    let ReadPage { group, page, upto, .. } = read;
    let segment = store.segment(group).ok_or(Refusal::TryAnother)?;
    let known = remembered.get(page, upto);
    let mut recent = Changes::default();
    let stack = {
        let mut contents = segment.contents.lock();
        if contents.tail.end() < upto {
            return Err(Refusal::TryAnother);
        }
        let after = known.as_ref().map_or(Lsn::ZERO, |known| known.lsn);
        contents.tail.read(page, after, upto, &mut recent);
        contents.stack.clone()
    };
    if stack.folded() > upto {
        return Err(Refusal::TooOld);
    }

    let access = store.page_access();
    let Ok(rebuilt) = rebuild(access, stack.layers(), Key { page, lsn: upto }, known).await else {
        store.check_for_damage(&segment);
        return Err(Refusal::TryAnother);
    };
    if let Some(delta) = rebuilt.delta(group, page) {
        store.cache.keep_delta(page, delta);
    }
    store.metrics.blocks_read.inc_by(rebuilt.sources.len() as u64);
    charge_for_extra_blocks(store, &rebuilt.sources);

    let Rebuilt { mut version, applied, .. } = rebuilt;
    let applied =
        applied + version.advance(&recent, recent.len()).map_err(|_| Refusal::TryAnother)?;
    let bytes = version.page.pack(Bytes::copy_from_slice);
    if applied >= COSTLY_FOLDS * store.limits.fold_bytes {
        *remembered.slot(page).lock() = Some((page, version));
    }
    Ok(bytes)
}

/// A page takes one block in any case. Each further one would have been spared by merging its layer
/// into that of the block before, and so counts towards that merge.
fn charge_for_extra_blocks(store: &Store, sources: &[Source<'_>]) {
    let mut total = 0;
    for pair in sources.windows(2).filter(|pair| pair[0].layer.id() != pair[1].layer.id()) {
        let reads_per_block = match pair[1].was_cached {
            true => CACHED_READS_PER_MERGED_BLOCK,
            false => DISK_READS_PER_MERGED_BLOCK,
        };
        let bytes = (store.limits.block_bytes / reads_per_block) as u64;
        pair[0].layer.add_read_debt(bytes);
        total += bytes;
    }
    store.read_credit.fetch_add(total, Relaxed);
}
