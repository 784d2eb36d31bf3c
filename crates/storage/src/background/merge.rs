//! Merges layers, folding pages as it goes, and removes files that nothing needs.
//!
//! One task plans every merge, and makes the short ones itself. It hands longer ones to two other
//! tasks, one at a time each, and meanwhile merges only above their inputs. So a long merge holds
//! up no other, and the extra disk in use is at most one segment and the two smaller bounds.
//! Merges that do not fit the disk together take turns.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_host::Priority;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::SegmentId;
use parking_lot::Mutex;

use super::finish_file;
use super::fold::PageFolder;
use super::plan::{Merge, Planner};
use super::repack::{Worth, repack_one};
use crate::Limits;
use crate::layer::{ALL_PAGES, BadBlock, Cursor, Draft, Output, PageInput};
use crate::queue::Queue;
use crate::room::{Purpose, Reservation, USABLE_SHARE_FOR_MERGES};
use crate::segment::Segment;
use crate::store::{Store, WRITE_RETRY};

/// The merges of one task.
#[derive(Clone, Copy)]
struct Class {
    /// The most input that it takes, in multiples of [`Limits::merge_bytes`].
    most: u64,
    /// A merge of this class may write this many bytes for each that is journaled. That is more
    /// than merges of its size need; a segment that needs more falls behind, and is then hurried.
    bytes_per_record_byte: u64,
}

/// Files are rewritten without their dead layers once those take this fraction of the spare room.
const DEAD_SHARE_OF_SPARE: u64 = 4;
/// With less than this fraction of a journal usable, deletions are about to be refused, and no dead layer is left.
const PRESSED_SHARE: u64 = 2;
/// Records that deletions have left unfolded may take this fraction of the journal's worth that is kept for them.
const UNFOLDED_SHARE: u64 = 4;
/// A file takes more merges only while it is within this fraction of the journal. What they leave of it
/// can then be moved out in the room that is kept for deletions.
pub const SHARED_FILE_SHARE: u64 = 4;
const PAUSE: Duration = WRITE_RETRY.saturating_mul(5);

const SHORT: Class = Class { most: 16, bytes_per_record_byte: 3 };
const LONGER: [Class; 2] = [
    Class { most: 256, bytes_per_record_byte: 2 },
    Class { most: u64::MAX, bytes_per_record_byte: 1 },
];

impl Class {
    fn most_bytes(self, limits: &Limits) -> u64 {
        self.most.saturating_mul(limits.merge_bytes)
    }
}

/// A task that makes one long merge at a time.
struct MergeWorker {
    class: Class,
    merges: Queue<Merge>,
    /// The segment that is being merged, and where the inputs end. The planner sets this, and the
    /// worker clears it.
    claim: Mutex<Option<(SegmentId, Lsn)>>,
}

impl MergeWorker {
    fn spawn(store: &Arc<Store>, class: Class) -> Arc<Self> {
        let worker = Arc::new(Self { class, merges: Queue::default(), claim: Mutex::new(None) });
        store.spawn("long-merger", Priority::Background, worker.clone().run(store.clone()));
        worker
    }

    async fn run(self: Arc<Self>, store: Arc<Store>) {
        while let Some(merge) = self.merges.pop().await {
            store.metrics.long_merges_running.inc();
            match fill_file(&store, vec![merge], self.class).await {
                Ok(made) => _ = store.metrics.long_merges.inc_by(made),
                Err(error) => pause_after(&store, &error).await,
            }
            store.metrics.long_merges_running.dec();
            *self.claim.lock() = None;
            store.stacks_changed.notify_one();
        }
    }
}

pub async fn run(store: Arc<Store>) {
    let workers = LONGER.map(|class| MergeWorker::spawn(&store, class));
    let mut installed_ids = segment_ids(&store);
    let (mut journaled, mut journaled_at) = (0, store.host.now());
    while !store.is_stopped() {
        let (count, now) = (store.room.journaled(), store.host.now());
        if count != journaled {
            (journaled, journaled_at) = (count, now);
        }
        let is_quiet = now.since(journaled_at) >= store.limits.flush_age;
        let ids = segment_ids(&store);
        store.tidy_cache();
        let removed = !installed_ids.is_subset(&ids);
        let outcome = match removed {
            true => store.install(Vec::new(), None).await.map(|()| true),
            false => merge_some(&store, &workers, is_quiet).await,
        };
        match outcome {
            Ok(busy) => {
                installed_ids = ids;
                if !busy {
                    // The floor rises, and reads pay for merges, unannounced.
                    let changed = store.stacks_changed.notified();
                    store.host.timeout(store.limits.flush_age, changed).await;
                }
            }
            Err(error) => {
                installed_ids.extend(ids);
                pause_after(&store, &error).await;
            }
        }
    }
    for worker in workers {
        worker.merges.close();
    }
}

/// A merge that was stopped at its bound has left the journal its room, so the disk does not count as
/// full. If it did, the writer would take the node for absent, and it might never hear of a drop.
async fn pause_after(store: &Store, error: &io::Error) {
    if error.kind() != io::ErrorKind::FileTooLarge {
        store.write_refused(error);
    }
    store.host.sleep(PAUSE).await;
}

fn segment_ids(store: &Store) -> BTreeSet<SegmentId> {
    store.segments().values().map(|segment| segment.id).collect()
}

/// Gives work to idle lanes, and fills one file with short merges. False if there were none.
async fn merge_some(
    store: &Store,
    workers: &[Arc<MergeWorker>],
    is_quiet: bool,
) -> io::Result<bool> {
    let limits = &store.limits;
    // First, since it may be what lets a merge fit.
    let (layers, spare_bytes) = (store.room.layers(), store.room.spare_bytes());
    if spare_bytes / DEAD_SHARE_OF_SPARE <= layers.file_bytes.saturating_sub(layers.live_bytes)
        && repack_one(store, worth_repacking(store, workers)).await?
    {
        return Ok(true);
    }
    // Read before the stacks, so that a worker which is idle here has its output in those.
    let claims: Vec<_> = workers.iter().map(|worker| *worker.claim.lock()).collect();
    let mut idle: Vec<_> = workers
        .iter()
        .zip(&claims)
        .filter_map(|(worker, it)| it.is_none().then_some(worker))
        .collect();
    let mut stacks: Vec<_> = store.segments().values().map(|it| (it.clone(), it.stack())).collect();
    // The deepest first, except that a merge which never fits must not keep out those that would.
    let refusals = stacks.iter().filter_map(|(segment, _)| *segment.merge_refused.lock());
    let is_full = refusals.max().is_some_and(|last| store.host.now().since(last) < 2 * PAUSE);
    stacks.sort_by_cached_key(|(segment, stack)| {
        (segment.merge_refused.lock().filter(|_| is_full), Reverse(stack.layers().len()))
    });
    // A merge that drops little is not worth trying unless it fits.
    let is_on_reserve = spare_bytes == 0 && store.room.fits_longest_merge();
    let unfolded_bytes = store.identity.journal_bytes / UNFOLDED_SHARE / stacks.len().max(1) as u64;
    let planner = Planner::new(&stacks, store.needed(), store.identity.id.0, limits, spare_bytes)
        .folding_above(is_on_reserve.then_some(unfolded_bytes))
        .at_leisure(is_quiet && store.room.fits_longest_merge());

    let mut short = Vec::new();
    for (segment, stack) in stacks {
        let claimed = claims.iter().flatten().filter(|(id, _)| *id == segment.id);
        let claimed_upto = claimed.map(|&(_, upto)| upto).max().unwrap_or_default();
        let most_bytes = idle.last().map_or(SHORT, |worker| worker.class).most_bytes(limits);
        let plan = |most| planner.plan(segment.clone(), stack.clone(), claimed_upto, most);
        let Some(merge) = plan(most_bytes).and_then(|merge| match is_affordable(store, &merge) {
            true => Some(merge),
            false => plan(most_bytes.min(affordable_bytes(store))),
        }) else {
            continue;
        };
        let fits = |class: Class| merge.input_bytes() <= class.most_bytes(limits);
        if fits(SHORT) {
            short.push(merge);
        } else if let Some(at) = idle.iter().position(|worker| fits(worker.class)) {
            let worker = idle.remove(at);
            *worker.claim.lock() = Some((merge.segment.id, merge.stack.upto()));
            worker.merges.push(merge);
        }
    }
    if short.is_empty() {
        return Ok(false);
    }
    store.metrics.short_merges.inc_by(fill_file(store, short, SHORT).await?);
    Ok(true)
}

/// A long merge keeps the files of its inputs open, so rewriting those meanwhile would only take room.
fn worth_repacking(store: &Store, workers: &[Arc<MergeWorker>]) -> Worth {
    let is_pressed = store.room.usable_bytes() < store.identity.journal_bytes / PRESSED_SHARE;
    let are_idle = workers.iter().all(|worker| worker.claim.lock().is_none());
    if is_pressed && are_idle { Worth::AnyDead } else { Worth::MuchDead }
}

/// What a merge that gives no room back may leave dead on the disk.
fn affordable_bytes(store: &Store) -> u64 {
    store.room.spare_bytes().max(store.room.usable_bytes() / USABLE_SHARE_FOR_MERGES)
}

fn is_affordable(store: &Store, merge: &Merge) -> bool {
    merge.gives_room || merge.lingering_bytes() <= affordable_bytes(store)
}

/// Makes the first of `merges`, and more of them until the file is worth its fsyncs. Says how many.
async fn fill_file(store: &Store, merges: Vec<Merge>, class: Class) -> io::Result<u64> {
    let mut merges = merges.into_iter();
    let Some(first) = merges.next() else { return Ok(0) };
    let room = wait_for_room(store, &first).await?;
    let (metrics, deepest) = (&store.metrics, first.segment.clone());
    // One merge may last for many flushes.
    let behind = || deepest.stack().layers().len() > 2 * store.limits.layers;
    let earned =
        || store.room.journaled() * class.bytes_per_record_byte + store.read_credit.load(Relaxed);
    // What a load has left to merge would otherwise wait for the commits that come after it, and slow them.
    let output = store.new_output(&metrics.merge_written, behind).metered(earned);
    let mut output = output.unless(|| store.is_idle()).replacing(&room);
    let drafts = write_layers(store, &mut output, &room, first, merges).await;
    let note_refusal = |_: &io::Error| *deepest.merge_refused.lock() = Some(store.host.now());
    let additions = finish_file(output, drafts).await.inspect_err(note_refusal)?;
    // Once the inputs have gone, the output would be counted as free a second time.
    drop(room);
    let made = additions.len() as u64;
    if made > 0 {
        store.install(additions, None).await?;
    }
    Ok(made)
}

async fn wait_for_room(store: &Store, merge: &Merge) -> io::Result<Reservation> {
    loop {
        if let Ok(room) = store.room.reserve(Purpose::Merge(merge.sizes()), store.space().await?) {
            return Ok(room);
        }
        store.host.sleep(WRITE_RETRY).await;
    }
}

async fn write_layers(
    store: &Store,
    output: &mut Output<'_>,
    room: &Reservation,
    first: Merge,
    mut others: impl Iterator<Item = Merge>,
) -> io::Result<Vec<(Arc<Segment>, Draft)>> {
    let (mut drafts, mut next) = (Vec::new(), Some(first));
    let shared_bytes =
        store.limits.merge_bytes.min(store.identity.journal_bytes / SHARED_FILE_SHARE);
    while let Some(merge) = next.take().filter(|_| !store.is_stopped()) {
        let start = output.position();
        let draft = write_layer(store, output, &merge).await?;
        let merged = &store.metrics.merged_bytes[merge.reason as usize];
        merged[usize::from(merge.from == 0)].inc_by(output.position() - start);
        store.check_for_damage(&merge.segment);
        drafts.extend(draft.map(|draft| (merge.segment, draft)));
        room.fulfil();
        if let Some(merge) = others
            .find(|merge| is_affordable(store, merge))
            .filter(|_| output.position() < shared_bytes)
        {
            next = room.renew(merge.sizes(), store.space().await?).then_some(merge);
        }
    }
    Ok(drafts)
}

/// Writes the merge's new layer. Gives `None` if an input has a bad block, or the layer is no
/// longer wanted.
async fn write_layer(
    store: &Store,
    output: &mut Output<'_>,
    merge: &Merge,
) -> io::Result<Option<Draft>> {
    /// How often a merge looks whether its segment has been removed, in pages.
    const PAGES_PER_LOOK: u64 = 4096;
    // Side by side, the inputs' first reads share their system calls and their waits.
    let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
    let opening = merge.inputs().iter().map(|it| Cursor::open(it, access, step_bytes, ALL_PAGES));
    let Ok(mut cursors) = try_join_all(opening.collect::<Vec<_>>()).await else { return Ok(None) };
    let is_held = || store.segment(merge.segment.group).is_some_and(|it| it.id == merge.segment.id);
    let is_needless = || store.is_stopped() || !is_held();
    let mut folder = PageFolder::new(store, output, &merge.stack, merge.from, merge.fold_bytes);
    if store.room.spare_bytes() < merge.input_bytes() {
        folder.forbid_growth();
    }
    folder.count_new_pages().await;
    let (mut input, most_bytes) = (PageInput::default(), store.limits.step_bytes);
    for count in 1.. {
        let Some(page) = cursors.iter().filter_map(Cursor::page).min() else { break };
        if count % PAGES_PER_LOOK == 0 && is_needless() {
            return Ok(None);
        }
        let Ok(()) = take(&mut cursors, page, &mut input, most_bytes).await else {
            return Ok(None);
        };
        if input.bytes() < most_bytes {
            folder.add(page, &mut input).await?;
            continue;
        }
        let mut history = folder.begin_history(page).await?;
        while !input.is_empty() {
            folder.add_to_history(&mut history, &mut input).await?;
            if is_needless() || take(&mut cursors, page, &mut input, most_bytes).await.is_err() {
                return Ok(None);
            }
        }
        folder.end_history(history);
    }
    folder.finish(merge.inputs()[0].info.after, merge.stack.upto()).await.map(Some)
}

/// Takes what comes next for `page`, oldest layer first. That is all of it, if it is less than
/// `most_bytes`.
async fn take(
    cursors: &mut [Cursor<'_>],
    page: PageId,
    input: &mut PageInput,
    most_bytes: usize,
) -> Result<(), BadBlock> {
    for cursor in cursors.iter_mut().filter(|cursor| cursor.page() == Some(page)) {
        cursor.take(page, input, most_bytes).await?;
    }
    Ok(())
}
