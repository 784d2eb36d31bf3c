//! Removes the files of the disks that the node's folder has been before.
//!
//! They may be the last copy of something. So they go only if their disk is recorded as condemned,
//! this disk has a segment, and the volume has just shown that it has all that they hold. Otherwise
//! they are set aside for an operator. Only the layers then make way for repair, if it needs their
//! room: they hold nothing but what the disk knew to be durable, and the other copies must have that.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use ledgerline_meta as meta;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};

use crate::condemn_guard;
use crate::format::files::{self, Identity};
use crate::holdings::{Holdings, Prefix};
use crate::store::Store;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

struct Predecessor<'a> {
    store: &'a Store,
    meta: &'a dyn meta::Store,
    identity: Identity,
}

pub async fn run(store: Arc<Store>, meta: Arc<dyn meta::Store>) {
    let (store, meta) = (&*store, &*meta);
    store.metrics.set_aside_disks.set(0);
    let others = loop {
        match other_disks(store).await {
            Ok(others) => break others,
            Err(_) => store.host.sleep(RETRY_AFTER).await,
        }
    };
    let dispose = |id| async move {
        let identity = Identity { id, ..store.identity.clone() };
        let predecessor = Predecessor { store, meta, identity };
        while predecessor.dispose().await.is_none() {
            store.host.sleep(RETRY_AFTER).await;
        }
    };
    join_all(others.into_iter().map(dispose)).await;
}

impl Predecessor<'_> {
    /// `None` if the disk or the metadata store failed to answer.
    async fn dispose(&self) -> Option<()> {
        let (store, id) = (self.store, self.identity.id);
        while store.segments().is_empty() {
            store.host.sleep(LOOK_EVERY).await;
        }
        let key = format!("{STORAGE_PREFIX}{}", store.identity.name);
        let registration = meta::read::<Registration>(self.meta, &key).await.ok()??.value;
        if !registration.condemned.contains(&id) && store.identity.condemned_here != Some(id) {
            tracing::warn!(
                "the data folder has files of disk {:016x}, which is not recorded as condemned; \
                 they are left for an operator",
                id.0
            );
            return Some(());
        }
        let volume = self.volume().await?;
        let holdings = Holdings::read(&*store.disk, &self.identity, Some(&volume)).await;
        // A recovery may need the room before it can say what it keeps.
        match select(pin!(self.judge(&holdings)), pin!(self.make_room(&holdings))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(((), judging)) => judging.await,
        }
    }

    /// Removes the files, or else tells of them until an operator has.
    async fn judge(&self, holdings: &Holdings) -> Option<()> {
        let (store, id) = (self.store, self.identity.id);
        // Until there is a cut, the metadata may be an old copy that does not know the disk's seats.
        while self.volume().await.is_none_or(|it| it.history.opener(it.epoch).is_none()) {
            store.host.sleep(RETRY_AFTER).await;
        }
        if holdings.is_certain && self.is_elsewhere(&holdings.all).await {
            return files::remove_all(&store.host, &*store.disk, &self.identity).await.ok();
        }
        tracing::warn!(
            "the files of disk {:016x} are set aside, as its log goes up to {}, and the volume may \
             lack some of that; see \"A former disk is set aside\" in the runbook",
            id.0,
            holdings.all.end
        );
        store.metrics.set_aside_disks.inc();
        while other_disks(store).await.map_or(true, |others| others.contains(&id)) {
            store.host.sleep(RETRY_AFTER).await;
        }
        store.metrics.set_aside_disks.dec();
        Some(())
    }

    /// Removes the layers once the disk has less room to spare than they take, or too little for a
    /// write, if it is safe to. A copy that does not fit is refused before it has used any room.
    async fn make_room(&self, holdings: &Holdings) {
        let store = self.store;
        if !holdings.bounds_layers {
            return;
        }
        loop {
            if let Ok((names, bytes)) = self.layers().await {
                if names.is_empty() {
                    return;
                }
                while store.room.spare_bytes() > bytes && !store.disk_full() {
                    store.host.sleep(LOOK_EVERY).await;
                }
                if !self.is_elsewhere(&holdings.durable).await {
                    return;
                }
                for name in names {
                    // After an error the next look tries again.
                    _ = store.disk.remove(&name).await;
                }
            }
            store.host.sleep(RETRY_AFTER).await;
        }
    }

    /// Waits until the other copies have `log`, or the volume has gone on without it.
    async fn is_elsewhere(&self, log: &Prefix) -> bool {
        let (host, reason) = (&self.store.host, "it was condemned before");
        condemn_guard::wait(host, self.meta, self.identity.id, log, reason).await.is_ok()
    }

    async fn volume(&self) -> Option<VolumeState> {
        Some(meta::read::<VolumeState>(self.meta, VOLUME_KEY).await.ok()??.value)
    }

    /// The files, and their size together.
    async fn layers(&self) -> io::Result<(Vec<String>, u64)> {
        let (mut names, mut bytes) = (self.store.disk.list().await?, 0);
        names.retain(|name| self.identity.layer_file_number(name).is_some());
        for name in &names {
            bytes += self.store.disk.open(name).await?.size().await?;
        }
        Ok((names, bytes))
    }
}

async fn other_disks(store: &Store) -> io::Result<BTreeSet<NodeId>> {
    let names = store.disk.list().await?;
    let owners = names.iter().filter_map(|name| files::owner(name));
    Ok(owners.filter(|&owner| owner != store.identity.id).collect())
}
