//! Giving pages back, in the background.
//!
//! A tree is listed as doomed when it is created, struck off when its creator commits, and listed
//! again by the commit that drops it. So whatever a rollback or a crash leaves behind is on the list.
//! A large tree is freed from the bottom up, in several commits. Each notes in the list how far it came.
//!
//! Storage knows nothing of the bitmaps, so free pages that have contents are then erased, each by a
//! record of two bytes. So are all others, however they came to be free (`tree/unerased.rs`).

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ledgerline_host::Backoff;
use ledgerline_log::Malformed;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{RowKey, Task, Writer, Writes};
use crate::cache::Base;
use crate::lock::Rivals;
use crate::tree::{
    Direction, Extent, Hint, KeyRange, Rank, Records, Rows, Scan, detach_root, has_marks,
    list_pages, lookup,
};
use crate::{Error, Result, TreeId};

/// Keeps one commit's changes to the bitmaps small.
const FREED_PAGES_PER_COMMIT: u32 = 4096;
/// Erasing a cached page saves its contents for older snapshots, which other commits wait for.
const ERASED_PAGES_PER_COMMIT: usize = 512;
/// A page that is used again within this time, as most are under load, needs no erasing.
const ERASE_AFTER: Duration = Duration::from_secs(1);
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));
/// How often the last users of a dropped tree are looked for.
const USERS_POLL: Duration = Duration::from_millis(50);
const NOT_FREED: &str = "a dropped tree's pages were not freed";

/// The trees that must not be freed even if they are doomed. Only the task that frees trees strikes one off,
/// before it takes its view, which therefore has the last writes to it.
#[derive(Default)]
pub(crate) struct TreesInUse(Mutex<Vec<(TreeId, Weak<TreeId>)>>);

/// Keeps a tree among the [`TreesInUse`].
pub(crate) struct TreeInUse(Arc<TreeId>);

impl TreesInUse {
    pub fn add(&self, tree: TreeId) -> TreeInUse {
        let in_use = Arc::new(tree);
        self.0.lock().push((tree, Arc::downgrade(&in_use)));
        TreeInUse(in_use)
    }
}

impl TreeInUse {
    pub fn free_after(self, writer: Arc<Writer>, users: Rivals) {
        writer.host.clone().spawn(async move {
            while users.remain() {
                if writer.progress.is_deposed() {
                    return;
                }
                writer.host.sleep(USERS_POLL).await;
            }
            let tree = *self.0;
            drop(self);
            writer.suspect(Arc::new(tree.into()));
        });
    }
}

pub(super) async fn run(
    writer: Arc<Writer>,
    cut: Arc<Base>,
    mut suspects: mpsc::UnboundedReceiver<Option<Arc<OnceLock<TreeId>>>>,
) {
    let inherited = persist(&writer, NOT_FREED, || list_doomed(&cut)).await;
    if persist(&writer, NOT_FREED, || has_marks(&cut)).await == Some(true) {
        writer.unerased.add_uncounted();
    }
    drop(cut);
    for tree in inherited.unwrap_or_default() {
        let tree = OnceLock::from(tree);
        persist(&writer, NOT_FREED, || free_if_doomed(&writer, &tree)).await;
    }
    while let Some(Some(tree)) = suspects.recv().await {
        persist(&writer, NOT_FREED, || free_if_doomed(&writer, &tree)).await;
    }
}

pub(super) async fn erase_in_background(writer: Arc<Writer>) {
    loop {
        writer.unerased.grown.notified().await;
        if writer.progress.is_deposed() {
            return;
        }
        writer.host.sleep(ERASE_AFTER).await;
        if erase(&writer).await.is_err() {
            return;
        }
    }
}

/// Repeats background work through outages. If it fails for good, the log says what the `consequence` is.
pub(super) async fn persist<T, F>(
    writer: &Writer,
    consequence: &str,
    mut attempt: impl FnMut() -> F,
) -> Option<T>
where
    F: Future<Output = Result<T>>,
{
    let mut backoff = RETRIES;
    while !writer.progress.is_deposed() {
        match attempt().await {
            Ok(done) => return Some(done),
            Err(Error::Unavailable { .. } | Error::SnapshotTooOld) => {
                writer.host.sleep(backoff.pause(writer.host.random())).await
            }
            Err(Error::Deposed) => break,
            Err(error) => {
                tracing::warn!(%error, "{consequence}");
                break;
            }
        }
    }
    None
}

async fn list_doomed(base: &Base) -> Result<Vec<TreeId>> {
    let mut scan = Scan::new(TreeId::DOOMED, Direction::Forward);
    let mut rows = Rows::default();
    let mut rest = Some(KeyRange::ALL);
    while let Some(range) = rest {
        let mut window = range.clone();
        scan.read(base, &mut window, usize::MAX, &mut rows).await?;
        rest = range.after(&window, Direction::Forward);
    }
    let ids = rows.iter().map(|row| row.key.try_into().map_err(|_| Malformed("doomed tree")));
    ids.map(|id| Ok(TreeId(u64::from_be_bytes(id?)))).collect()
}

async fn free_if_doomed(writer: &Arc<Writer>, tree: &OnceLock<TreeId>) -> Result<()> {
    writer.trees_in_use.0.lock().retain(|(_, users)| users.strong_count() > 0);
    writer.progress.applied(writer.last_commit()).await?;
    let base = writer.views.current().base.clone();
    let Some(&tree) = tree.get() else { return Ok(()) };
    let Some(note) = lookup(&base, TreeId::DOOMED, &tree.key(), false).await?.value else {
        return Ok(());
    };
    if writer.trees_in_use.0.lock().iter().any(|(used, _)| *used == tree) {
        return Ok(());
    }
    let freed = (!note.is_empty()).then(|| Rank::decode(&note)).transpose()?;
    let extents = list_pages(&base, tree, freed).await?;
    let mut detached = detach_root(&base, tree).await?;
    drop(base);

    let mut rest = &extents[..];
    while !rest.is_empty() {
        let mut pages = 0;
        let is_past_share = |(_, extent): &(_, Extent)| {
            let earlier = pages;
            pages += extent.pages;
            earlier >= FREED_PAGES_PER_COMMIT
        };
        let part;
        (part, rest) = rest.split_at(rest.iter().position(is_past_share).unwrap_or(rest.len()));
        let (mut writes, mut root) = (Writes::default(), Records::default());
        let mut write = |list, value| {
            writes.push(RowKey::new(list, &tree.key()), value, Hint::default());
        };
        let note = part[part.len() - 1].0.encode();
        if rest.is_empty() {
            write(TreeId::DOOMED, None);
            write(TreeId::WITH_EXTERNALS, None);
            root.disown(tree.root());
        } else {
            write(TreeId::DOOMED, Some(&note));
            root = std::mem::take(&mut detached);
        }
        let extents = part.iter().map(|&(_, extent)| extent).collect();
        let task = Task::Free { tree, root, extents };
        writer.room().await?;
        writer.progress.applied(writer.order_task(task, writes)?).await?;
    }
    erase(writer).await
}

/// Fails only if the term is ending.
async fn erase(writer: &Arc<Writer>) -> Result<()> {
    while let pages @ 1.. = writer.unerased.take() {
        let commit = writer.order_task(Task::Erase(ERASED_PAGES_PER_COMMIT), Writes::default())?;
        writer.progress.applied(commit).await?;
        writer.progress.until(|| writer.progress.durable_commit() >= commit).await?;
        // Under load there may always be a few more.
        if pages <= ERASED_PAGES_PER_COMMIT {
            break;
        }
    }
    Ok(())
}
