//! Notices files that have been taken from the folder of a running node.
//!
//! A file that is open can still be used after it has been removed, but the next start would not find
//! it. Stopping would lose it, and the same may have been done to every other copy. So it is written
//! again, unless the journal has gone too: the folder is then being emptied or put back, and is no
//! longer this boot's to change.

use std::collections::BTreeSet;
use std::io;

use super::repack;
use crate::format::files::{IDENTITY, replace_small};
use crate::store::{Event, Store};

pub async fn check_names(store: &Store) {
    // In this order, a file that the node itself makes or removes meanwhile is not taken for one.
    let numbers = Vec::from_iter(repack::tenants_by_file(store).into_keys());
    let names = store.disk.list().await.map(BTreeSet::from_iter);
    halt_without_journal(store).await;
    let Ok(names) = names else { return };

    // After an error the next look tries again.
    let Store { host, disk, identity, .. } = store;
    if must_rescue(store, &names, IDENTITY).await {
        replace_small(host, &**disk, IDENTITY, identity).await.ok();
    }
    for turn in 0..2 {
        if must_rescue(store, &names, &identity.hard_state_file(turn)).await {
            store.events.offer(Event::OrdersRemoved(turn), 1, store.limits.queue_bytes).ok();
        }
    }
    if must_rescue(store, &names, &identity.manifest_file()).await {
        store.install(Vec::new(), None).await.ok();
    }
    for number in numbers {
        if !names.contains(&identity.layer_file(number))
            && let Err(error) = rescue_layers(store, number).await
        {
            store.write_refused(&error);
        }
    }
}

async fn must_rescue(store: &Store, names: &BTreeSet<String>, name: &str) -> bool {
    // A listing may miss a name that is being replaced.
    if names.contains(name) || !store.disk.open(name).await.is_err_and(|it| is_missing(&it)) {
        return false;
    }
    halt_without_journal(store).await;
    tracing::error!("{name} has been removed from the data folder; writing it again");
    true
}

async fn rescue_layers(store: &Store, number: u64) -> io::Result<()> {
    let mut tenants = repack::tenants_by_file(store).remove(&number).unwrap_or_default();
    tenants.retain(|(_, layer)| !layer.is_damaged());
    if tenants.is_empty() {
        return Ok(());
    }
    let name = store.identity.layer_file(number);
    // A try would only take the last room from the journal, again and again.
    let Ok(room) = store.room.reserve(repack::moving(&tenants), store.space().await?) else {
        tracing::error!(
            "{name} has been removed from the data folder, and there is no room to write it again; \
             make room before this node restarts"
        );
        return Ok(());
    };
    tracing::error!("{name} has been removed from the data folder; writing it again");
    let outcome =
        repack::rewrite(store, tenants, room, async { !is_journal_gone(store).await }).await;
    halt_without_journal(store).await;
    outcome.map(drop)
}

async fn halt_without_journal(store: &Store) {
    if is_journal_gone(store).await && !store.is_stopped() {
        store.host.runtime.halt("the journal has been removed from the data folder, or replaced");
        std::future::pending().await
    }
}

/// Whether its name now means another file, or none.
async fn is_journal_gone(store: &Store) -> bool {
    match store.disk.open(&store.identity.journal_file()).await {
        Ok(named) => named.inode().zip(store.journal_inode).is_some_and(|(it, own)| it != own),
        Err(error) => is_missing(&error),
    }
}

fn is_missing(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}
