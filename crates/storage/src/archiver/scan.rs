//! Reads from a segment what the archive is to have: a stretch's records, or an image of every page.

use std::sync::Arc;

use ledgerline_archive::{Error, LayerWriter};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, Page, PageId};

use super::snapshot::Snapshot;
use crate::layer::changes::{Changes, Version};
use crate::layer::{BadBlock, Key, PageInput};
use crate::segment::Segment;
use crate::segment::rebuild::rebuild;
use crate::store::Store;

pub enum ScanError {
    /// This copy is damaged, so another has to do the work.
    Unreadable,
    Archive(Error),
}

impl From<BadBlock> for ScanError {
    fn from(_: BadBlock) -> Self {
        Self::Unreadable
    }
}

impl From<Error> for ScanError {
    fn from(error: Error) -> Self {
        Self::Archive(error)
    }
}

/// Writes every record of the snapshot up to the slice `upto`. None of them may have been folded.
///
/// A page also gets an image, with a chance that grows with its records. So a busy page has one for
/// about every `records_per_image_bytes`, which bounds a read of it, and nobody has to keep count.
pub async fn write_records(
    store: &Store,
    snapshot: &Snapshot,
    (upto, records_per_image_bytes): (Lsn, u64),
    writer: &mut LayerWriter,
) -> Result<(), ScanError> {
    assert!(snapshot.folded <= snapshot.after && upto <= snapshot.upto);
    let mut scan = snapshot.scan(store, upto).await?;
    while let Some(page) = scan.page() {
        let (mut written, mut since_base) = (snapshot.after, 0);
        while let Some(PageInput { changes, .. }) = scan.take(page).await? {
            let wanted = changes.count_upto(written)..changes.count_upto(upto);
            for (lsn, change) in wanted.map(|at| changes.get(at)) {
                writer.add_record(Key { page, lsn }, change);
                written = lsn;
                since_base =
                    if starts_afresh(change) { 0 } else { since_base + change.len() as u64 };
            }
            writer.spill().await?;
        }
        if since_base > store.host.random() % records_per_image_bytes
            && let Some(image) = Box::pin(page_at(store, &snapshot.segment, page, upto)).await
        {
            writer.add_image(page, &image);
            writer.spill().await?;
        }
    }
    Ok(())
}

/// Returns the page as of the slice `upto`, if the segment can still give that.
async fn page_at(store: &Store, segment: &Arc<Segment>, page: PageId, upto: Lsn) -> Option<Page> {
    let mut recent = Changes::default();
    let stack = {
        let mut contents = segment.lock_after(|it| it.tail.index_step(upto));
        contents.tail.read(page, Lsn::ZERO, upto, &mut recent);
        Some(contents.stack.clone()).filter(|stack| stack.folded() <= upto)?
    };
    let wanted = Key { page, lsn: upto };
    let rebuilt = rebuild(store.background_access(), stack.layers(), wanted, None).await;
    let mut version = rebuilt.ok()?.version;
    version.advance(&recent, recent.len()).ok()?;
    Some(version.page)
}

/// Writes an image of every page as of the slice `upto`. The snapshot must be of the whole segment.
pub async fn write_images(
    store: &Store,
    snapshot: &Snapshot,
    upto: Lsn,
    writer: &mut LayerWriter,
) -> Result<(), ScanError> {
    assert!(snapshot.after == Lsn::ZERO && (snapshot.folded..=snapshot.upto).contains(&upto));
    let mut scan = snapshot.scan(store, upto).await?;
    while let Some(page) = scan.page() {
        let mut version = Some(Version::unwritten());
        while let Some(piece) = scan.take(page).await? {
            // A record that does not fit is of no account if a later one formats the page.
            version = piece.advance(version, upto).unwrap_or(None);
        }
        let version = version.ok_or(ScanError::Unreadable)?;
        if version.lsn > Lsn::ZERO {
            writer.add_image(page, &version.page);
            writer.spill().await?;
        }
    }
    Ok(())
}
