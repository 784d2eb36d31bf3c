//! Whether a subscription's slot is this cluster's to read. A restored volume has another cluster id. A copy
//! of the disks keeps the id, so the site is stored too. Release 0.2.0 stored none, so nothing tells its
//! volume from a copy, and its subscriptions wait for `ALTER SUBSCRIPTION … ENABLE`.

use ledgerline_catalog::Subscription;
use ledgerline_log::site::{Site, SiteId};
use ledgerline_value::Result;

use super::progress::Progress;
use crate::Context;

pub(super) fn here(cx: &Context) -> SiteId {
    cx.session.node.site.get().map(Site::id).unwrap_or_default()
}

pub(crate) async fn is_restored(cx: &mut Context, subscription: &Subscription) -> Result<bool> {
    let stored =
        Progress { subscription: subscription.oid, table: None }.read_site(&mut cx.txn).await?;
    Ok(subscription.is_restored_in(cx.txn.cluster())
        || stored.is_none_or(|site| site.is_other_than(here(cx))))
}

/// Records that the subscription belongs to the site as it is now.
pub(crate) async fn claim(cx: &mut Context, subscription: &Subscription) -> Result<()> {
    let (stream, site) = (Progress { subscription: subscription.oid, table: None }, here(cx));
    if stream.read_site(&mut cx.txn).await? != Some(site) {
        stream.store_site(&mut cx.txn, site).await?;
    }
    Ok(())
}
