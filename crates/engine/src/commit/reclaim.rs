//! Giving pages back, in the background.
//!
//! A tree is listed as doomed when it is created, struck off when its creator commits, and listed
//! again by the commit that drops it. So whatever a rollback or a crash leaves behind is on the list.
//! A large tree is freed from the bottom up, in several commits. Each notes in the list how far it came.
//!
//! Storage knows nothing of the bitmaps, so free pages that have contents are then erased, each by a
//! record of two bytes. So are all others, however they came to be free (`tree/unerased.rs`).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_log::Malformed;
use tokio::sync::mpsc;

use super::{RowKey, Task, Writer, Writes};
use crate::cache::Base;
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
const RETRY: Duration = Duration::from_secs(1);

pub(super) async fn run(
    writer: Arc<Writer>,
    cut: Arc<Base>,
    mut suspects: mpsc::UnboundedReceiver<Option<Arc<OnceLock<TreeId>>>>,
) {
    let inherited = persist(&writer, || list_doomed(&cut)).await;
    if persist(&writer, || has_marks(&cut)).await == Some(true) {
        writer.unerased.add_uncounted();
    }
    drop(cut);
    for tree in inherited.unwrap_or_default() {
        writer.suspect(Arc::new(tree.into()));
    }
    while let Some(Some(tree)) = suspects.recv().await {
        persist(&writer, || free_if_doomed(&writer, &tree)).await;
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

async fn persist<T, F>(writer: &Writer, mut attempt: impl FnMut() -> F) -> Option<T>
where
    F: Future<Output = Result<T>>,
{
    while !writer.progress.is_deposed() {
        match attempt().await {
            Ok(done) => return Some(done),
            Err(Error::Unavailable { .. } | Error::SnapshotTooOld) => {
                writer.host.sleep(RETRY).await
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
    let (mut scan, mut rows) = (Scan::new(TreeId::DOOMED, Direction::Forward), Rows::default());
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
    writer.progress.applied(writer.last_commit()).await?;
    let base = writer.views.current().base.clone();
    let Some(&tree) = tree.get() else { return Ok(()) };
    let Some(note) = lookup(&base, TreeId::DOOMED, &tree.key(), false).await?.value else {
        return Ok(());
    };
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
