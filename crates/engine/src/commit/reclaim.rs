//! Giving the pages of doomed trees back, in the background.
//!
//! A tree is listed as doomed when it is created, struck off when its creator commits, and listed
//! again by the commit that drops it. So whatever a rollback or a crash leaves behind is on the list. A
//! temporary tree stays on it with a mark, which keeps only its own writer from freeing it.
//!
//! Storage knows nothing of the bitmaps, so the freed pages are then erased, each by a record of two
//! bytes. That comes after they are freed, since a tree must stay whole while it is on the list. A
//! crash in between leaves their old contents on the disks until the pages are used again.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_host::Backoff;
use ledgerline_log::{Malformed, PageId};
use tokio::sync::mpsc;

use super::{RowKey, Task, Writer, Writes};
use crate::cache::Base;
use crate::tree::{
    Direction, Extent, Hint, KeyRange, Replaced, Rows, Scan, TEMPORARY, list_pages, lookup,
};
use crate::{Error, Result, TreeId};

/// Keeps one commit's changes to the bitmaps small. A crash between the commits of a tree this
/// large leaks the rest of its pages.
const MAX_EXTENTS_PER_COMMIT: usize = 1 << 20;
/// Erasing a cached page saves its contents for older snapshots, which other commits wait for.
const ERASED_PAGES_PER_COMMIT: usize = 512;
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));

pub(super) async fn run(
    writer: Arc<Writer>,
    cut: Arc<Base>,
    mut suspects: mpsc::UnboundedReceiver<Option<Arc<OnceLock<TreeId>>>>,
) {
    let inherited = persist(&writer, || list_doomed(&cut)).await;
    drop(cut);
    for tree in inherited.unwrap_or_default() {
        let tree = OnceLock::from(tree);
        persist(&writer, || free_if_doomed(&writer, &tree, true)).await;
    }
    while let Some(Some(tree)) = suspects.recv().await {
        persist(&writer, || free_if_doomed(&writer, &tree, false)).await;
    }
}

async fn persist<T, F>(writer: &Writer, mut attempt: impl FnMut() -> F) -> Option<T>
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
                tracing::warn!(%error, "a dropped tree's pages were not freed");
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

async fn free_if_doomed(
    writer: &Arc<Writer>,
    tree: &OnceLock<TreeId>,
    is_inherited: bool,
) -> Result<()> {
    writer.progress.applied(writer.last_commit()).await?;
    let base = writer.views.current().base.clone();
    let Some(&tree) = tree.get() else { return Ok(()) };
    let listed = lookup(&base, TreeId::DOOMED, &tree.key(), false).await?.value;
    if listed.as_deref().is_none_or(|value| value == TEMPORARY && !is_inherited) {
        return Ok(());
    }
    let mut extents = list_pages(&base, tree).await?;
    extents.sort_unstable();

    let mut root = Some(tree);
    for extents in extents.chunks(MAX_EXTENTS_PER_COMMIT) {
        let mut writes = Writes::default();
        for list in [TreeId::DOOMED, TreeId::WITH_EXTERNALS] {
            writes.push(RowKey::new(list, &tree.key()), None, Hint::default());
        }
        let task = Task::Free { tree: root.take(), extents: extents.to_vec() };
        writer.room().await?;
        writer.progress.applied(writer.order_task(task, writes)?).await?;
    }
    erase(writer, &extents).await
}

/// Erases the leaves that a spilled commit has freed.
pub(super) async fn erase_replaced(writer: Arc<Writer>, replaced: Arc<Replaced>) {
    persist(&writer, || erase(&writer, &replaced.leaves)).await;
}

async fn erase(writer: &Arc<Writer>, extents: &[Extent]) -> Result<()> {
    let pages = extents.iter().flat_map(|it| it.first.0..it.first.0 + u64::from(it.pages));
    let pages: Vec<_> = pages.map(PageId).collect();
    for pages in pages.chunks(ERASED_PAGES_PER_COMMIT) {
        writer.room().await?;
        let commit = writer.order_task(Task::Erase(pages.to_vec()), Writes::default())?;
        writer.progress.applied(commit).await?;
    }
    Ok(())
}
