//! Whether a subscription's slot is this cluster's to read. A restored volume has another cluster id. A copy
//! of the disks keeps the id, so the site and the [`Home`] are stored too. Release 0.2.0 stored neither, so nothing
//! tells its volume from a copy, and its subscriptions wait for `ALTER SUBSCRIPTION … ENABLE`.

use ledgerline_catalog::Subscription;
use ledgerline_log::site::{Site, SiteId};
use ledgerline_value::Result;
use serde::{Deserialize, Serialize};

use super::progress::Progress;
use crate::Context;

/// Where a cluster keeps its metadata. A copy may keep the original's keys, but cannot run on its store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Home {
    /// The store's addresses, and the directory of a cluster that is on one machine. Some may change at a time.
    pub places: Vec<String>,
    /// That directory's fingerprint, which no copy of its files has.
    pub fingerprint: Option<u64>,
}

impl Home {
    fn is_other_than(&self, other: &Home) -> bool {
        let is_copied = self.fingerprint.zip(other.fingerprint).is_some_and(|(a, b)| a != b);
        is_copied || self != other && !self.places.iter().any(|place| other.places.contains(place))
    }
}

fn home(cx: &Context) -> Home {
    cx.session.node.home.get().cloned().unwrap_or_default()
}

pub(super) fn here(cx: &Context) -> SiteId {
    cx.session.node.site.get().map(Site::id).unwrap_or_default()
}

pub(crate) async fn is_restored(cx: &mut Context, subscription: &Subscription) -> Result<bool> {
    let stream = Progress { subscription: subscription.oid, table: None };
    Ok(subscription.is_restored_in(cx.txn.cluster())
        || stream.read_site(&mut cx.txn).await?.is_none_or(|site| site.is_other_than(here(cx)))
        || stream.read_home(&mut cx.txn).await?.is_some_and(|it| it.is_other_than(&home(cx))))
}

/// Records that the subscription belongs to the site as it is now.
pub(crate) async fn claim(cx: &mut Context, subscription: &Subscription) -> Result<()> {
    let (stream, site) = (Progress { subscription: subscription.oid, table: None }, here(cx));
    if stream.read_site(&mut cx.txn).await? != Some(site) {
        stream.store_site(&mut cx.txn, site).await?;
    }
    let home = home(cx);
    if stream.read_home(&mut cx.txn).await?.as_ref() != Some(&home) {
        stream.store_home(&mut cx.txn, &home).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_may_change_its_members_one_at_a_time_and_not_all_at_once() {
        let home = |places: &str, fingerprint| Home {
            places: places.split(' ').map(String::from).collect(),
            fingerprint,
        };
        assert!(!home("a b c", None).is_other_than(&home("a b d", None)));
        assert!(home("a b c", None).is_other_than(&home("d e f", None)));
        assert!(!home("a /srv", Some(1)).is_other_than(&home("b /srv", None)));
        assert!(home("a /srv", Some(1)).is_other_than(&home("a /srv", Some(2))));
    }
}
