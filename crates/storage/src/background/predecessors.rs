//! Removes the files of the disks that the node's folder has been before.
//!
//! They may be the last copy of something. So they go only if their disk is recorded as
//! condemned, this disk needs the room, and the volume has just shown that it can do without them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_meta as meta;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX};

use crate::second_opinion::Holdings;
use crate::store::Store;
use crate::{files, second_opinion};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn run(store: Arc<Store>, meta: Arc<dyn meta::Store>) {
    while remove(&store, &*meta).await.is_none() {
        store.host.sleep(RETRY_AFTER).await;
    }
}

/// `None` if the disk or the metadata store failed to answer.
async fn remove(store: &Store, meta: &dyn meta::Store) -> Option<()> {
    let others = other_disks(store).await.ok()?;
    if others.is_empty() {
        return Some(());
    }
    while store.segments().is_empty() {
        store.host.sleep(LOOK_EVERY).await;
    }
    let key = format!("{STORAGE_PREFIX}{}", store.identity.name);
    for disk in others {
        let registration = meta::read::<Registration>(meta, &key).await.ok()??.value;
        if !registration.condemned.contains(&disk) && store.identity.condemned_here != Some(disk) {
            tracing::warn!(
                "the data folder has files of disk {:016x}, which is not recorded as condemned; \
                 they are left for an operator",
                disk.0
            );
            continue;
        }
        // Its commits were looked for before it was given up.
        let holdings = Holdings::default();
        second_opinion::wait(&store.host, meta, disk, &holdings, "it was condemned before")
            .await
            .ok()?;
        for name in store.disk.list().await.ok()? {
            if files::owner(&name) == Some(disk) {
                store.disk.remove(&name).await.ok()?;
            }
        }
    }
    Some(())
}

async fn other_disks(store: &Store) -> io::Result<BTreeSet<NodeId>> {
    let names = store.disk.list().await?;
    let owners = names.iter().filter_map(|name| files::owner(name));
    Ok(owners.filter(|&owner| owner != store.identity.id).collect())
}
