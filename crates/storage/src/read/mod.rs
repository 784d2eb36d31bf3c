//! Page reads (R6) and probes (R14). A few threads serve them, each with many in flight.

mod listing;
mod misfit;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_host::{Instant, Link};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::Doubt;
use ledgerline_log::{Lsn, Page, PageId};
use ledgerline_protocol::message::{ListChanges, ReadPage, Refusal, ReplyBody};
use parking_lot::Mutex;

use crate::background::preload;
use crate::layer::Key;
use crate::layer::changes::{Changes, Version};
use crate::queue::Queue;
use crate::segment::bloom::Filter;
use crate::segment::rebuild::{Rebuilt, Source, Unreadable, rebuild};
use crate::segment::stack::Stack;
use crate::segment::{Contents, Segment};
use crate::store::{Store, UnfilteredLeaf};

/// Queries beyond this many would wait longer than it takes to ask another copy.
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
/// The network's task brings a segment's filters forward by no more than this many slices.
const MAX_SLICES_AT_ONCE: usize = 64;

pub enum Query {
    Page(Link, ReadPage),
    /// Brings the packed page that the records are to be applied to.
    PageFrom(Link, ReadPage, Bytes),
    /// Wants the page only if it has the key.
    Probe(Link, ReadPage, KeyHash),
    Changes(Link, ListChanges),
}

/// The queries that no reader has begun, each with the time at which it came.
pub type Queries = Queue<(Query, Instant)>;

pub fn enqueue(store: &Store, queries: &Queries, query: Query) {
    let now = store.host.now();
    // A node without filters may have thousands of probes to read pages for, and commits may wait for a
    // page read. So those go first, and have room of their own.
    let offered = match &query {
        Query::Page(..) => queries.offer_ahead((query, now), 1, MAX_QUERIES),
        Query::PageFrom(..) => queries.offer_ahead((query, now), 1, MAX_QUERIES),
        Query::Probe(..) => queries.offer((query, now), 1, MAX_QUERIES / 2),
        Query::Changes(_, list) => {
            let weight = 1 + list.groups.len();
            queries.offer_ahead((query, now), weight, MAX_QUERIES)
        }
    };
    let busy = Refusal::TryAnother;
    let (link, refusal) = match offered {
        Err((Query::Page(link, read) | Query::Probe(link, read, _), _)) => {
            (link, ReplyBody::Page { id: read.id, page: Err(busy) })
        }
        Ok(()) | Err((Query::Changes(..) | Query::PageFrom(..), _)) => return,
    };
    store.metrics.reads_refused.inc();
    store.metrics.reads_shed.inc();
    store.reply(&link, refusal);
}

/// Answers in one message the probes whose keys filters show to be absent, which costs less than waking a
/// reader thread. The others stay in `probes`.
pub fn answer_probes_at_once(store: &Store, link: &Link, probes: &mut Vec<(ReadPage, KeyHash)>) {
    let segments = store.segments();
    let is_absent = |&mut (read, key): &mut (ReadPage, KeyHash)| {
        let segment = segments.get(&read.group);
        segment.and_then(|it| ask_filter(it, read, key, MAX_SLICES_AT_ONCE)) == Some(false)
    };
    let absent: Vec<u64> = probes.extract_if(.., is_absent).map(|(read, _)| read.id).collect();
    if !absent.is_empty() {
        store.metrics.probes_by_filter.inc_by(absent.len() as u64);
        store.reply(link, ReplyBody::Absent(absent));
    }
}

/// Does the same for probes that want no page, and answers too those that only a page could settle. There stay
/// in `probes` those whose filters are behind.
pub fn answer_filter_probes(store: &Store, link: &Link, probes: &mut Vec<(ReadPage, KeyHash)>) {
    let segments = store.segments();
    let (mut absent, mut doubts) = (Vec::with_capacity(probes.len()), Vec::new());
    probes.retain(|&(read, key)| {
        let Some(segment) = segments.get(&read.group) else { return true };
        match ask_filter(segment, read, key, MAX_SLICES_AT_ONCE) {
            Some(false) => absent.push(read.id),
            Some(true) => doubts.push((read.id, Doubt::FilterMatches)),
            None if segment.contents.lock().filters.has(read.page) => return true,
            None => doubts.push((read.id, Doubt::NoFilter)),
        }
        false
    });
    if !absent.is_empty() || !doubts.is_empty() {
        store.metrics.probes_by_filter.inc_by(absent.len() as u64);
        store.reply(link, ReplyBody::Filtered { absent, doubts });
    }
}

fn ask_filter(segment: &Segment, read: ReadPage, key: KeyHash, most_slices: usize) -> Option<bool> {
    let Contents { tail, filters, .. } = &mut *segment.contents.lock();
    if tail.end() < read.upto || filters.lags_by(tail, read.upto, most_slices) {
        return None;
    }
    filters.may_hold(tail, read.page, key, read.upto)
}

/// Versions of costly pages. Each is durable, so it stays true whatever happens to its segment, short of a
/// cut that loses commits. So it is used only under the history that it was read under.
pub struct Remembered(Vec<Mutex<Option<(RememberedKey, Version)>>>);

#[derive(Clone, Copy, PartialEq, Eq)]
struct RememberedKey {
    page: PageId,
    history_len: u32,
}

impl Default for Remembered {
    fn default() -> Self {
        Self((0..REMEMBERED_PAGES).map(|_| Mutex::new(None)).collect())
    }
}

impl Remembered {
    fn slot(&self, page: PageId) -> &Mutex<Option<(RememberedKey, Version)>> {
        &self.0[(page.0 % REMEMBERED_PAGES as u64) as usize]
    }

    fn get(&self, key: RememberedKey, upto: Lsn) -> Option<Version> {
        let slot = self.slot(key.page).lock();
        let usable = slot.as_ref().filter(|(own, version)| *own == key && version.lsn <= upto);
        usable.map(|(_, version)| version.clone())
    }
}

/// Runs one reader thread's task.
pub async fn serve(store: Arc<Store>, queries: Arc<Queries>, remembered: Arc<Remembered>) {
    let mut running = FuturesUnordered::new();
    let mut outbox = Outbox::default();
    let begin = |(query, arrived)| answer(&store, &remembered, query, arrived);
    loop {
        let has_room = running.len() < MAX_IN_FLIGHT;
        tokio::select! {
            biased;
            Some(reply) = running.next() => outbox.push(reply),
            query = queries.pop(), if has_room => match query {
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
                && let Some(query) = queries.try_pop()
            {
                running.push(begin(query));
            } else {
                break;
            }
        }
        outbox.send();
        if running.len() == MAX_IN_FLIGHT {
            queries.wake_another();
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
            let pack = |segment: &Segment, page: &Page| {
                {
                    let Contents { tail, filters, .. } = &mut *segment.contents.lock();
                    filters.expect_split(tail, read.page, page, read.upto);
                }
                Ok(page.pack(Bytes::copy_from_slice))
            };
            let page = serve_read(store, remembered, (&link, arrived), read, pack).await;
            (link, store.encode_reply(ReplyBody::Page { id: read.id, page }))
        }
        Query::PageFrom(link, read, start) => {
            let page = Box::pin(misfit::read_from(store, read, &start)).await;
            (link, store.encode_reply(ReplyBody::PageFrom { id: read.id, page }))
        }
        Query::Probe(link, read, key) => {
            let reply =
                match serve_probe(store, remembered, (&link, arrived), read, key).await.transpose()
                {
                    Some(page) => ReplyBody::Page { id: read.id, page },
                    None => ReplyBody::Absent(vec![read.id]),
                };
            (link, store.encode_reply(reply))
        }
        Query::Changes(link, list) => {
            let groups = Box::pin(listing::answer(store, &list)).await;
            (link, store.encode_reply(ReplyBody::Changes { id: list.id, groups }))
        }
    }
}

/// Gives the packed page if it has the key. Unless a filter shows that it has not, the page is read, so a
/// false positive costs no second round trip, and renews the filter that gave it.
async fn serve_probe(
    store: &Store,
    remembered: &Remembered,
    asker: (&Link, Instant),
    read: ReadPage,
    key: KeyHash,
) -> Result<Option<Bytes>, Refusal> {
    let by_filter = store.segment(read.group).and_then(|it| ask_filter(&it, read, key, usize::MAX));
    if by_filter == Some(false) {
        store.metrics.probes_by_filter.inc();
        return Ok(None);
    }
    let search = |segment: &Segment, page: &Page| {
        keep_filter(store, segment, read, page)?;
        segment.contents.lock().filters.note_probed(read.page, page.tree());
        store.metrics.probes_by_page.inc();
        let has_key = page.key_hashes().any(|held| held == key);
        if by_filter.is_none() {
            store.metrics.unfiltered_probes.inc();
            store.note_unfiltered(
                segment.id,
                UnfilteredLeaf { group: read.group, tree: page.tree() },
            );
        } else if !has_key {
            store.metrics.false_positives.inc();
        }
        Ok(has_key.then(|| page.pack(Bytes::copy_from_slice)))
    };
    serve_read(store, remembered, asker, read, search).await
}

/// Checks the page, and makes its filter anew.
fn keep_filter(
    store: &Store,
    segment: &Segment,
    read: ReadPage,
    page: &Page,
) -> Result<(), Refusal> {
    page.check().map_err(|_| Refusal::TryAnother)?;
    let filter = Filter::of(page);
    let Contents { tail, filters, .. } = &mut *segment.contents.lock();
    filters.keep((&store.filter_room, tail), read.page, filter, read.upto);
    filters.expect_split(tail, read.page, page, read.upto);
    Ok(())
}

/// Gives the page to `take`, unless nobody is likely to be waiting for it any more.
async fn serve_read<T>(
    store: &Store,
    remembered: &Remembered,
    (link, arrived): (&Link, Instant),
    read: ReadPage,
    take: impl FnOnce(&Segment, &Page) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let started = store.host.now();
    let outcome = if started.since(arrived) > MAX_WAIT || link.is_broken() {
        store.metrics.reads_shed.inc();
        Err(Refusal::TryAnother)
    } else {
        read_page(store, remembered, read, take).await
    };
    match outcome {
        Ok(_) => store.metrics.reads.observe(store.host.now().since(started)),
        Err(_) => _ = store.metrics.reads_refused.inc(),
    }
    outcome
}

/// Rebuilds a page as of the slice `read.upto`, and gives it to `take`. It refuses if the segment
/// lacks that slice, or has folded away some version of that time (R6).
async fn read_page<T>(
    store: &Store,
    remembered: &Remembered,
    read: ReadPage,
    take: impl FnOnce(&Segment, &Page) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let ReadPage { group, page, upto, .. } = read;
    let segment = store.segment(group).ok_or(Refusal::TryAnother)?;
    let key = RememberedKey { page, history_len: store.view().history_len };
    let known = remembered.get(key, upto);
    let (recent, stack) = gather(&segment, read, known.as_ref().map_or(Lsn::ZERO, |it| it.lsn))?;

    // Build the page from the layers, which may read the disk.
    let access = store.page_access();
    let rebuilt = match rebuild(access, stack.layers(), Key { page, lsn: upto }, known).await {
        Ok(rebuilt) => rebuilt,
        Err(Unreadable::Misfit) => return take(&segment, &misfit::recover(store, &recent)?),
        Err(Unreadable::BadBlock) => {
            store.check_for_damage(&segment);
            return Err(Refusal::TryAnother);
        }
    };
    if let Some(delta) = rebuilt.delta(group, page) {
        store.cache.keep_delta(page, delta);
    }
    store.metrics.blocks_read.inc_by(rebuilt.sources.len() as u64);
    charge_for_extra_blocks(store, &rebuilt.sources);
    for source in rebuilt.sources.iter().filter(|source| source.missed_records()) {
        preload::count_miss(store, source.layer);
    }

    // Apply the tail's records, and remember the result if it was costly to make.
    let Rebuilt { mut version, applied, .. } = rebuilt;
    let Ok(recent_bytes) = version.advance(&recent, recent.len()) else {
        return take(&segment, &misfit::recover(store, &recent)?);
    };
    let taken = take(&segment, &version.page);
    if applied + recent_bytes >= COSTLY_FOLDS * store.limits.fold_bytes {
        *remembered.slot(page).lock() = Some((key, version));
    }
    taken
}

/// Under the segment's lock, copies from the tail the page's records that follow `after`, and notes the layers.
fn gather(segment: &Segment, read: ReadPage, after: Lsn) -> Result<(Changes, Arc<Stack>), Refusal> {
    let mut recent = Changes::default();
    let stack = {
        let mut contents = segment.lock_after(|it| it.tail.index_step(read.upto));
        if contents.tail.end() < read.upto {
            return Err(Refusal::TryAnother);
        }
        contents.tail.read(read.page, after, read.upto, &mut recent);
        contents.stack.clone()
    };
    if stack.is_readable_at(read.upto) { Ok((recent, stack)) } else { Err(Refusal::TooOld) }
}

/// Adds to the read debt of the layers that a page was read from. A page takes one block in any
/// case. Each further one would have been spared by merging its layer into that of the block
/// before, and so counts towards that merge.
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
