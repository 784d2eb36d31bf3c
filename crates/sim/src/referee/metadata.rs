//! Stands between one node and the metadata store. It shows the referee what is proposed and what
//! is recorded, and, when a fault says so, leaves the node unsure of its writes as etcd can.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::BoxFuture;
use ledgerline_meta::{Delete, Put, Store, Unavailable, Version, Versioned};
use ledgerline_protocol::codec;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_simhost::MachineId;

use crate::cluster::World;
use crate::events::Moment;

/// What becomes of a write whose sender is told that the store is unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsure {
    Lands,
    /// It reaches the store after this long, even if its sender has died.
    ArrivesAfter(Duration),
}

/// Decides, for each write of a key by a machine, whether to leave its outcome unknown.
pub type WriteFault = Box<dyn FnMut(MachineId, &str) -> Option<Unsure> + Send>;

/// One process's way to the store.
pub struct WatchedStore {
    world: Arc<World>,
    machine: MachineId,
    inner: Arc<dyn Store>,
    /// How many cuts there were when the process began, or the store has shown it since.
    cuts_known: AtomicU32,
    /// The same, as of when its last read of the volume began. A process may be paused just before that
    /// read or just after, and so miss any later cut. Its claim then lands if the store has gone back.
    cuts_missed_after: AtomicU32,
}

impl WatchedStore {
    pub fn new(world: Arc<World>, machine: MachineId, inner: Arc<dyn Store>) -> Self {
        let cuts = world.recorded().map_or(0, |it| it.history.length());
        Self { world, machine, inner, cuts_known: cuts.into(), cuts_missed_after: cuts.into() }
    }

    fn note_stored(&self, key: &str, version: Version, value: &[u8]) {
        if key != VOLUME_KEY {
            return;
        }
        let mut referee = self.world.referee();
        if referee.may_be_news(version) {
            referee.handle_recorded(
                version,
                codec::decode_metadata(value).expect("the product wrote it"),
            );
        }
        if let Some((_, state)) = referee.recorded.as_ref().filter(|(it, _)| *it == version) {
            self.cuts_known.fetch_max(state.history.length(), Relaxed);
        }
    }

    fn note_proposal(&self, key: &str, expected: Option<Version>, value: &[u8]) {
        let mut referee = self.world.referee();
        if let Some(name) = key.strip_prefix(STORAGE_PREFIX) {
            let entry: Registration = codec::decode_metadata(value).expect("the product wrote it");
            referee.handle_registration(name, &entry);
        } else if key == VOLUME_KEY {
            let next: VolumeState = codec::decode_metadata(value).expect("the product wrote it");
            let moment = match referee.recorded() {
                Some(last) if last.epoch != next.epoch => Some(Moment::Claims),
                Some(last) if last.history != next.history => Some(Moment::RecordsCut),
                Some(last) if last.layout.version != next.layout.version => {
                    Some(Moment::RecordsLayout)
                }
                _ => None,
            };
            if self.cuts_missed_after.load(Relaxed) <= next.history.length() {
                referee.unaware_claims.insert(next.leader.nonce);
            }
            referee.handle_proposal(expected, next);
            moment.into_iter().for_each(|moment| self.world.events.reach(moment, self.machine));
        }
    }
}

impl Store for WatchedStore {
    fn get<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<Option<Versioned>, Unavailable>> {
        Box::pin(async move {
            let cuts_known = self.cuts_known.load(Relaxed);
            let stored = self.inner.get(key).await?;
            if key == VOLUME_KEY {
                self.cuts_missed_after.store(cuts_known, Relaxed);
            }
            stored.iter().for_each(|stored| self.note_stored(key, stored.version, &stored.value));
            Ok(stored)
        })
    }

    fn list<'a>(
        &'a self,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Vec<(String, Versioned)>, Unavailable>> {
        self.inner.list(prefix)
    }

    fn put_if<'a>(
        &'a self,
        key: &'a str,
        expected: Option<Version>,
        value: Bytes,
    ) -> BoxFuture<'a, Result<Put, Unavailable>> {
        Box::pin(async move {
            self.note_proposal(key, expected, &value);
            let unsure =
                self.world.write_fault.lock().as_mut().and_then(|fault| fault(self.machine, key));
            let hidden = || {
                self.world.events.count("fault: a metadata write of unknown outcome");
                Err(Unavailable("the answer was lost".into()))
            };
            if let Some(Unsure::ArrivesAfter(delay)) = unsure {
                let (world, key) = (self.world.clone(), key.to_owned());
                self.world.sim.spawn(async move {
                    world.sim.sleep(delay).await;
                    if let Ok(Put::Written(_)) = world.bystander.put_if(&key, expected, value).await
                    {
                        world.events.count("fault: a metadata write landed late");
                    }
                });
                return hidden();
            }
            let outcome = self.inner.put_if(key, expected, value.clone()).await?;
            if let Put::Written(version) = outcome {
                self.note_stored(key, version, &value);
            }
            if unsure.is_some() { hidden() } else { Ok(outcome) }
        })
    }

    fn delete_if<'a>(
        &'a self,
        key: &'a str,
        expected: Version,
    ) -> BoxFuture<'a, Result<Delete, Unavailable>> {
        self.inner.delete_if(key, expected)
    }
}
