//! Reads from a segment what the archive is to have: a stretch's records, or an image of every page.

use std::sync::Arc;

use ledgerline_archive::{Error, LayerWriter};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, Page, PageId};

use crate::layer::changes::{Changes, Version};
use crate::layer::{ALL_PAGES, BadBlock, Key, SealedImage};
use crate::peer::snapshot::Snapshot;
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
    let mut scan = snapshot.scan(store, ALL_PAGES, upto).await?;
    while let Some(page) = scan.next().await? {
        let changes = &scan.changes;
        let wanted = changes.count_upto(snapshot.after)..changes.count_upto(upto);
        let mut since_base = 0;
        for (lsn, change) in wanted.map(|at| changes.get(at)) {
            writer.add_record(Key { page, lsn }, change);
            since_base = if starts_afresh(change) { 0 } else { since_base + change.len() as u64 };
        }
        if since_base > store.host.random() % records_per_image_bytes
            && let Some(image) = Box::pin(page_at(store, &snapshot.segment, page, upto)).await
        {
            writer.add_image(page, &image);
        }
        writer.spill().await?;
    }
    Ok(())
}

/// Returns the page as of the slice `upto`, if the segment can still give that.
async fn page_at(store: &Store, segment: &Arc<Segment>, page: PageId, upto: Lsn) -> Option<Page> {
    let mut recent = Changes::default();
    let stack = {
        let mut contents = segment.contents.lock();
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
    assert!(snapshot.can_give((Lsn::ZERO, upto)));
    let mut scan = snapshot.scan(store, ALL_PAGES, upto).await?;
    while let Some(page) = scan.next().await? {
        let version = version_at(&scan.images, &scan.changes, upto);
        let version = version.ok_or(ScanError::Unreadable)?;
        if version.lsn > Lsn::ZERO {
            writer.add_image(page, &version.page);
            writer.spill().await?;
        }
    }
    Ok(())
}

/// Starts from the newest image or formatting record up to `upto`, since records before that may have
/// been folded away.
fn version_at(images: &[SealedImage], changes: &Changes, upto: Lsn) -> Option<Version> {
    let image = images.iter().filter(|image| image.lsn <= upto).max_by_key(|image| image.lsn);
    let later = changes.count_upto(image.map_or(Lsn::ZERO, |it| it.lsn))..changes.count_upto(upto);
    let mut version = match (later.clone().rfind(|&at| starts_afresh(changes.get(at).1)), image) {
        (Some(fresh), _) => {
            Version { lsn: Lsn(changes.get(fresh).0.0 - 1), ..Version::unwritten() }
        }
        (None, Some(image)) => Version { page: image.open().ok()?, lsn: image.lsn },
        (None, None) => Version::unwritten(),
    };
    version.advance(changes, later.end).ok()?;
    Some(version)
}
