//! Removes the files of the disks that the node's folder has been before.
//!
//! They may be the last copy of something. So they go only if their disk is recorded as condemned,
//! this disk has a segment, and the volume has just shown that it has all that they hold. Otherwise
//! they are set aside, and unless the volume has shown that, an alarm says that it may have lost commits.
//! Only the layers then make way for repair, if it needs their room: they hold nothing but what the disk
//! knew to be durable, and the other copies must have that.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use ledgerline_meta as meta;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};

use crate::condemn_guard;
use crate::format::files;
use crate::format::files::Identity;
use crate::holdings::{Holdings, Prefix};
use crate::store::Store;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

struct Predecessor<'a> {
    store: &'a Store,
    meta: &'a dyn meta::Store,
    identity: Identity,
    /// It counts in the gauge that raises the alarm.
    is_reported: AtomicBool,
}

enum Files {
    /// The other copies have all that they hold.
    Redundant,
    /// An operator has removed them.
    Gone,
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
        let predecessor = Predecessor { store, meta, identity, is_reported: false.into() };
        while predecessor.dispose().await.is_none() {
            store.host.sleep(RETRY_AFTER).await;
        }
        if predecessor.is_reported.into_inner() {
            store.metrics.set_aside_disks.dec();
        }
    };
    join_all(others.into_iter().map(dispose)).await;
}

impl Predecessor<'_> {
    /// Returns once the files are gone or known to be needless. `None` if the disk or the metadata store
    /// failed to answer.
    async fn dispose(&self) -> Option<()> {
        let (store, id) = (self.store, self.identity.id);
        let key = format!("{STORAGE_PREFIX}{}", store.identity.name);
        let registration = meta::read::<Registration>(self.meta, &key).await.ok()??.value;
        if !registration.condemned.contains(&id) && store.identity.condemned_here != Some(id) {
            tracing::warn!(
                "the data folder has files of disk {:016x}, which is not recorded as condemned; \
                 they are left for an operator",
                id.0
            );
            self.judge(&self.holdings().await?).await;
            return Some(());
        }
        // The node may never get a segment, and the alarm must not wait for one.
        let report = async { Some(self.judge(&self.holdings().await?).await) };
        match select(pin!(self.await_segment()), pin!(report)).await {
            Either::Left(_) => {}
            Either::Right((judged, seating)) => match judged? {
                Files::Redundant => seating.await,
                Files::Gone => return Some(()),
            },
        }
        let holdings = self.holdings().await?;
        // A recovery may need the room before it can say what it keeps.
        let judged =
            match select(pin!(self.judge(&holdings)), pin!(self.make_room(&holdings))).await {
                Either::Left((judged, _)) => judged,
                Either::Right(((), judging)) => judging.await,
            };
        match judged {
            Files::Redundant => {
                files::remove_all(&store.host, &*store.disk, &self.identity).await.ok()
            }
            Files::Gone => Some(()),
        }
    }

    async fn await_segment(&self) {
        while self.store.segments().is_empty() {
            self.store.host.sleep(LOOK_EVERY).await;
        }
    }

    async fn holdings(&self) -> Option<Holdings> {
        let volume = self.volume().await?;
        Some(Holdings::read(&*self.store.disk, &self.identity, Some(&volume)).await)
    }

    /// Unless the volume shows that it has all that the files hold, raises the alarm until they are gone.
    async fn judge(&self, holdings: &Holdings) -> Files {
        let (store, id) = (self.store, self.identity.id);
        // Until there is a cut, the metadata may be an old copy that does not know the disk's seats.
        while self.volume().await.is_none_or(|it| it.history.opener(it.epoch).is_none()) {
            store.host.sleep(RETRY_AFTER).await;
        }
        if holdings.is_certain && self.is_elsewhere(&holdings.all).await {
            return Files::Redundant;
        }
        if !self.is_reported.swap(true, Relaxed) {
            tracing::error!(
                "COMMITS MAY HAVE BEEN LOST: the files of disk {:016x} are set aside, as its log goes \
                 up to {}, and the volume may lack some of that; see DiskSetAside in the runbook",
                id.0,
                holdings.all.end
            );
            store.metrics.set_aside_disks.inc();
        }
        while other_disks(store).await.map_or(true, |others| others.contains(&id)) {
            store.host.sleep(RETRY_AFTER).await;
        }
        Files::Gone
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
        condemn_guard::wait(host, self.meta, self.identity.id, log, None, reason).await.is_ok()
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
