//! One volume's archive: opening it, checking the key, and its small objects.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::Host;
use ledgerline_protocol::archiving::{Manifest, ManifestId};
use ledgerline_protocol::{Geometry, codec};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::fetches::Fetches;
use crate::names::MARKERS;
use crate::objects::Objects;
use crate::seal::Seal;
use crate::successors::Standbys;
use crate::{Error, Key, Location, VolumeId};

/// An idle round adds no log, so it checks its term only now and then.
const IDLE_ROUNDS_PER_CHECK: u64 = 4;

/// The object by which a timeline is found. It is never encrypted, so that a wrong key can be told
/// from damage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Marker {
    pub geometry: Geometry,
    /// The fingerprint of the key with which all else is encrypted.
    pub key: Option<u64>,
}

#[derive(Clone)]
pub struct Archive(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub objects: Objects,
    pub id: VolumeId,
    /// The nonce of the term in which it is written. A reader has none.
    pub term: Option<u64>,
    pub is_folder: bool,
    pub key: Option<Key>,
    geometry: Geometry,
    pub cache: Mutex<Cache>,
    fetches: Fetches,
    /// Held while packs are read ahead, so that merges side by side do not fetch the same ranges.
    pub reading_ahead: futures::lock::Mutex<()>,
    /// The manifests that were listed last time, which need not be fetched again.
    pub manifests: Mutex<BTreeMap<ManifestId, Arc<Manifest>>>,
    /// What was listed with the terms last time.
    pub standbys: Mutex<Standbys>,
}

/// Lists the volumes that have been archived at a location.
pub async fn volumes(host: &Host, location: &Location) -> Result<Vec<VolumeId>, Error> {
    let markers = Objects::new(host, location.store.clone()).list(MARKERS).await?;
    let names = markers.iter().filter_map(|it| it.name.rsplit('/').next());
    let mut ids: Vec<VolumeId> = names.filter_map(|name| name.parse().ok()).collect();
    ids.sort_unstable();
    Ok(ids)
}

impl Archive {
    pub async fn open(host: &Host, location: &Location, id: VolumeId) -> Result<Self, Error> {
        Self::open_in_term(host, location, id, None).await
    }

    /// Opens a timeline in order to write to it, for as long as `term` is its last.
    pub async fn open_in_term(
        host: &Host,
        location: &Location,
        id: VolumeId,
        term: Option<u64>,
    ) -> Result<Self, Error> {
        if term.is_some() {
            // The mount may have gone just as the term began.
            location.check_identity(host, id.cluster).await?;
        }
        let objects = Objects::new(host, location.store.clone());
        let Marker { geometry, key } = read_value(&objects, None, &id.marker()).await?;
        let complaint = match (key, location.key.as_ref().map(Key::fingerprint)) {
            (wanted, given) if wanted == given => None,
            (Some(_), None) => Some("is encrypted, and no key was given"),
            (Some(_), Some(_)) => Some("is encrypted with another key"),
            (None, _) => Some("is not encrypted, but a key was given"),
        };
        if let Some(complaint) = complaint {
            return Err(Error::Key(format!("the archive of volume {id} {complaint}")));
        }
        Ok(Self::new(host, location, (id, geometry), term))
    }

    pub(crate) fn new(
        host: &Host,
        location: &Location,
        (id, geometry): (VolumeId, Geometry),
        term: Option<u64>,
    ) -> Self {
        Self(Arc::new(Shared {
            objects: Objects::new(host, location.store.clone()),
            id,
            term,
            is_folder: location.is_folder(),
            key: location.key.clone(),
            geometry,
            cache: Mutex::default(),
            fetches: Fetches::default(),
            reading_ahead: futures::lock::Mutex::new(()),
            manifests: Mutex::default(),
            standbys: Mutex::default(),
        }))
    }

    /// Puts the marker back if it has been deleted or damaged, and says whether it had. Nothing can be restored
    /// without it, however complete the rest is.
    pub async fn mend_marker(&self) -> Result<bool, Error> {
        let Shared { objects, id, key, geometry, .. } = &*self.0;
        match read_value::<Marker>(objects, None, &id.marker()).await {
            Err(Error::Missing(_)) => {}
            // It could be read when the term was opened, so it is of no other version or key.
            Err(Error::Damaged(..)) if self.term().is_some() => {
                self.check_term().await?;
                objects.delete_all(vec![id.marker()]).await?;
            }
            outcome => return outcome.map(|_| false),
        }
        let marker = Marker { geometry: *geometry, key: key.as_ref().map(Key::fingerprint) };
        let sealed = seal_value(self.host(), None, &id.marker(), &marker);
        self.put(&id.marker(), sealed).await.map(|()| true)
    }

    pub fn id(&self) -> VolumeId {
        self.0.id
    }

    pub fn geometry(&self) -> Geometry {
        self.0.geometry
    }

    pub(crate) fn host(&self) -> &Host {
        &self.0.objects.host
    }

    pub(crate) fn seal(&self, name: &str) -> Seal {
        Seal::new(self.0.key.as_ref(), name)
    }

    /// Makes a round count. All the parts that the manifest names must be in the store (R19).
    pub async fn publish(&self, manifest: &Manifest) -> Result<(), Error> {
        self.publish_unless_behind(manifest, usize::MAX).await
    }

    /// Publishes, unless the manifest has parts and others have waited `most_unmerged_rounds` for a merge.
    pub async fn publish_unless_behind(
        &self,
        manifest: &Manifest,
        most_unmerged_rounds: usize,
    ) -> Result<(), Error> {
        if let Some(previous) = manifest.previous.filter(|_| self.term().is_some()) {
            // A store that has failed over to an older copy has the term too. Collection may have replaced
            // the previous manifest by an idle round's, so only the LSNs are compared.
            let listed = self.list_manifests().await?;
            if listed.last().is_none_or(|last| last.lsn < previous.lsn) {
                return Err(Error::Displaced(self.id()));
            }
            if !manifest.parts.is_empty() {
                Box::pin(self.check_backlog(&listed, most_unmerged_rounds)).await?;
            }
        }
        let name = self.id().manifest(manifest.id);
        self.put(&name, seal_value(self.host(), self.0.key.as_ref(), &name, manifest)).await?;
        let is_idle = manifest.previous.is_some_and(|previous| previous.lsn == manifest.id.lsn);
        let is_due = manifest.id.round.is_multiple_of(IDLE_ROUNDS_PER_CHECK);
        // A standby's word may have aged only because the volume was down, and then its claim must not wait.
        if is_idle && !is_due && !self.was_ever_followed() {
            return Ok(());
        }
        // Whoever begins a later term will now find the manifest.
        self.check_term().await
    }

    /// Reads a manifest, and sorts its parts by group.
    pub(crate) async fn read_manifest(&self, id: ManifestId) -> Result<Manifest, Error> {
        read_manifest(&self.0.objects, self.0.key.as_ref(), &self.id().manifest(id)).await
    }

    /// Reads a range of an object through the cache, and leaves it there if `keep` is set.
    pub(crate) async fn read(
        &self,
        name: &Arc<str>,
        range: Range<u64>,
        keep: bool,
    ) -> Result<Bytes, Error> {
        if let Some(bytes) = self.0.cache.lock().get(name, &range) {
            return Ok(bytes);
        }
        if !keep {
            return self.0.objects.get_range(name, range).await;
        }
        let (shared, object, extent) = (self.0.clone(), name.clone(), range.clone());
        let fetch = async move {
            let bytes = shared.objects.get_range(&object, extent.clone()).await?;
            shared.cache.lock().insert(&object, extent.start, bytes.clone());
            Ok(bytes)
        };
        self.0.fetches.join((name, &range), fetch).await
    }

    /// Frees the memory of all that was read or written lately.
    pub fn clear_cache(&self) {
        *self.0.cache.lock() = Cache::default();
    }

    /// Makes the error for an object that fails its checks. The next try reads it from the store again.
    pub(crate) fn damaged(&self, name: &Arc<str>, why: impl ToString) -> Error {
        self.0.cache.lock().forget(name);
        Error::damaged(name, why)
    }
}

pub(crate) async fn read_manifest(
    objects: &Objects,
    key: Option<&Key>,
    name: &str,
) -> Result<Manifest, Error> {
    let mut manifest: Manifest = read_value(objects, key, name).await?;
    manifest.parts.retain(|part| part.stretch.after < part.stretch.upto);
    manifest.parts.sort_unstable_by_key(|part| part.stretch.group);
    manifest.parts.shrink_to_fit();
    Ok(manifest)
}

pub(crate) fn seal_value(
    host: &Host,
    key: Option<&Key>,
    name: &str,
    value: &impl Serialize,
) -> Bytes {
    let (mut plain, mut sealed) = (Vec::new(), Vec::new());
    codec::write_tagged(&mut plain, value);
    Seal::new(key, name).put(host, 0, &plain, &mut sealed);
    sealed.into()
}

pub(crate) async fn read_value<T: DeserializeOwned>(
    objects: &Objects,
    key: Option<&Key>,
    name: &str,
) -> Result<T, Error> {
    let sealed = objects.get(name).await?;
    let plain = Seal::new(key, name).open(0, &sealed).map_err(|why| Error::damaged(name, why))?;
    codec::read_tagged(&plain).map_err(|why| Error::damaged(name, why))
}
