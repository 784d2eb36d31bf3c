//! Bringing a tree's inner pages into a cold cache side by side, rather than one miss at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_log::{Page, PageId};

use super::{TreeId, child};
use crate::cache::Cache;

/// This is half of what one storage node may have outstanding, so that clients' reads do not queue
/// behind these.
const READS_IN_FLIGHT: usize = 32;

/// Goes down level by level, until the cache has no more room or a read fails.
///
/// It uses no snapshot. A split or a drop meanwhile can only make it miss a page, or fetch one in vain.
pub(crate) async fn prefetch_inner_pages(cache: Arc<Cache>, tree: TreeId) {
    let mut unread = VecDeque::from([(tree.root(), None)]);
    let mut reading = FuturesUnordered::new();
    while cache.has_room() && !cache.is_closed() {
        while reading.len() < READS_IN_FLIGHT
            && let Some((id, above)) = unread.pop_front()
        {
            let cache = &cache;
            reading.push(async move { cache.load(id, false).await.map(|()| (id, above)) });
        }
        let Some(Ok((id, above))) = reading.next().await else { return };
        cache.peek(id, |frame| {
            if tree.check(&frame.page, above).is_ok() && unread.len() < cache.capacity_in_pages() {
                unread.extend(inner_children(&frame.page));
            }
        });
    }
}

/// Lists those children of `page` that are inner pages themselves, each with the level of `page`.
fn inner_children(page: &Page) -> impl Iterator<Item = (PageId, Option<u8>)> {
    let slots = if page.level() >= 2 { 0..page.len() } else { 0..0 };
    slots.filter_map(|slot| Some((child(page, slot).ok()?, Some(page.level()))))
}
