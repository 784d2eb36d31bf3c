//! Reads of a page that has a record which does not fit it.
//!
//! Release 0.3.0 could change a clone's page without logging its image first (R29). No such record is ever
//! folded, so all of them are still here, and they fit the parent's page.

use bytes::Bytes;
use ledgerline_log::Page;
use ledgerline_log::page::starts_afresh;
use ledgerline_protocol::message::{ReadPage, Refusal};

use crate::layer::Key;
use crate::layer::changes::{Changes, Version};
use crate::segment::rebuild::{Unreadable, rebuild};
use crate::store::Store;

fn refusal(store: &Store) -> Refusal {
    if store.host.wire.is_at_least(13) { Refusal::Unbuildable } else { Refusal::TryAnother }
}

/// Gives the page all the same if one of the tail's records formats it, as nothing before that one matters.
pub(super) fn recover(store: &Store, recent: &Changes) -> Result<Page, Refusal> {
    let formatted = (0..recent.len()).rfind(|&at| starts_afresh(recent.get(at).1));
    let mut page = Page::zeroed();
    for (lsn, change) in (formatted.ok_or(refusal(store))?..recent.len()).map(|at| recent.get(at)) {
        page.apply(lsn, change).map_err(|_| refusal(store))?;
    }
    Ok(page)
}

/// Applies the page's records to `start`. The result is only as good as that, so no cache gets it.
pub(super) async fn read_from(
    store: &Store,
    read: ReadPage,
    start: &[u8],
) -> Result<Bytes, Refusal> {
    let segment = store.segment(read.group).ok_or(Refusal::TryAnother)?;
    let page = Page::unpack(start).map_err(|_| Refusal::TryAnother)?;
    page.check().map_err(|_| Refusal::TryAnother)?;
    let start = Version { lsn: page.lsn(), page };
    let (recent, stack) = super::gather(&segment, read, start.lsn)?;
    let wanted = Key { page: read.page, lsn: read.upto };
    let mut version = match rebuild(store.page_access(), stack.layers(), wanted, Some(start)).await
    {
        Ok(rebuilt) => rebuilt.version,
        Err(Unreadable::Misfit) => return Err(Refusal::Unbuildable),
        Err(Unreadable::BadBlock) => {
            store.check_for_damage(&segment);
            return Err(Refusal::TryAnother);
        }
    };
    version.advance(&recent, recent.len()).map_err(|_| Refusal::Unbuildable)?;
    Ok(version.page.pack(Bytes::copy_from_slice))
}
