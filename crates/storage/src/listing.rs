//! The pages that a stretch of the log changed. A replica that skips the stretch drops only those
//! from its cache.

use ledgerline_log::{GroupId, Lsn, PageId};
use ledgerline_protocol::message::ListChanges;

use crate::layer::Scratch;
use crate::segment::Segment;
use crate::store::Store;
use crate::tail;

/// Bound the work and the reply of one [`ListChanges`].
const MAX_LISTING_BYTES: u64 = 256 << 20;
const MAX_LISTED_PAGES: usize = 1 << 20;

pub async fn answer(
    store: &Store,
    scratch: &mut Scratch,
    list: &ListChanges,
) -> Vec<(GroupId, Option<Vec<PageId>>)> {
    let (mut bytes_left, mut pages_left) = (MAX_LISTING_BYTES, MAX_LISTED_PAGES);
    let mut groups = Vec::new();
    for &(group, upto) in &list.groups {
        let pages = match store.segment(group).filter(|_| pages_left > 0) {
            Some(segment) => {
                changed(store, scratch, &segment, list.after, upto, &mut bytes_left).await
            }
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
    scratch: &mut Scratch,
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
    // An image bears the LSN of the last record that was folded into it.
    for layer in stack.layers().iter().filter(|it| it.info.upto > after && it.info.after < upto) {
        *bytes_left = bytes_left.checked_sub(layer.record_bytes())?;
        let read = layer.read_keys(scratch, |key| {
            if after < key.lsn && key.lsn <= upto && pages.last() != Some(&key.page) {
                pages.push(key.page);
            }
        });
        if read.await.is_err() || layer.is_damaged() {
            store.check_for_damage(segment);
            return None;
        }
    }
    pages.sort_unstable();
    pages.dedup();
    Some(pages)
}
