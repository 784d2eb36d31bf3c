//! The pages that a stretch of the log changed. A replica that skips the stretch drops only those
//! from its cache.

use ledgerline_log::{GroupId, Lsn, PageId};
use ledgerline_protocol::message::ListChanges;

use crate::layer::{ALL_PAGES, BadBlock, Cursor, Layer, PageInput};
use crate::segment::{Segment, tail};
use crate::store::Store;

/// Bound the work and the reply of one [`ListChanges`].
const MAX_LISTING_BYTES: u64 = 256 << 20;
const MAX_LISTED_PAGES: usize = 1 << 20;
/// The size of a layer's index is estimated with this ratio. It is that of a layer with one small
/// record a page, whose index is the largest for its size.
const LAYER_BYTES_PER_INDEX_BYTE: u64 = 16;

pub async fn answer(store: &Store, list: &ListChanges) -> Vec<(GroupId, Option<Vec<PageId>>)> {
    let mut bytes_left = MAX_LISTING_BYTES;
    let mut pages_left = MAX_LISTED_PAGES;
    let mut groups = Vec::new();
    for &(group, upto) in &list.groups {
        let pages = match store.segment(group).filter(|_| pages_left > 0) {
            Some(segment) => changed(store, &segment, list.after, upto, &mut bytes_left).await,
            None => None,
        };
        let count = pages.as_ref().map_or(0, Vec::len);
        groups.push((group, pages.filter(|_| count <= pages_left)));
        pages_left = pages_left.saturating_sub(count);
    }
    groups
}

async fn changed(
    store: &Store,
    segment: &Segment,
    after: Lsn,
    upto: Lsn,
    bytes_left: &mut u64,
) -> Option<Vec<PageId>> {
    let mut pages = Vec::new();
    let stack = {
        let contents = segment.contents.lock();
        if contents.tail.end() < upto || contents.stack.folded() > upto {
            return None;
        }
        for (_, records) in contents.tail.between(after, upto) {
            *bytes_left = bytes_left.checked_sub(records.len() as u64)?;
            pages.extend(tail::records(records).map(|record| record.page));
        }
        contents.stack.clone()
    };
    for layer in stack.layers().iter().filter(|it| it.info.upto > after && it.info.after < upto) {
        let listed = if after <= layer.info.after && layer.info.upto <= upto {
            *bytes_left = bytes_left.checked_sub(layer.info.bytes / LAYER_BYTES_PER_INDEX_BYTE)?;
            layer.list_pages(store.background_access(), &mut pages).await
        } else {
            *bytes_left = bytes_left.checked_sub(layer.info.bytes)?;
            list_part(store, layer, (after, upto), &mut pages).await
        };
        if listed.is_err() {
            store.check_for_damage(segment);
            return None;
        }
    }
    pages.sort_unstable();
    pages.dedup();
    Some(pages)
}

/// Lists the changed pages of a layer that is only partly in the stretch. The index has no LSNs, so
/// the layer is read whole.
async fn list_part(
    store: &Store,
    layer: &Layer,
    (after, upto): (Lsn, Lsn),
    pages: &mut Vec<PageId>,
) -> Result<(), BadBlock> {
    let mut cursor =
        Cursor::open(layer, store.background_access(), store.limits.step_bytes, ALL_PAGES).await?;
    let mut input = PageInput::default();
    while let Some(page) = cursor.page() {
        input.clear();
        cursor.take(page, &mut input, store.limits.step_bytes).await?;
        let PageInput { images, changes } = &input;
        // An image bears the LSN of the last record that was folded into it.
        let folded_in = images.iter().any(|image| after < image.lsn && image.lsn <= upto);
        if folded_in || changes.count_upto(after) < changes.count_upto(upto) {
            pages.push(page);
        }
    }
    Ok(())
}
