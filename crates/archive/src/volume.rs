//! One volume's archive: finding it, checking the key, and beginning it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::Host;
use ledgerline_protocol::archiving::{Manifest, ManifestId};
use ledgerline_protocol::{Geometry, History, codec};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::names::MARKERS;
use crate::objects::Objects;
use crate::seal::Seal;
use crate::{Error, Key, Location, VolumeId};

/// The first object of a volume's archive. It is never encrypted, so that a wrong key can be told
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
    key: Option<Key>,
    geometry: Geometry,
    pub cache: Mutex<Cache>,
    /// Held while packs are read ahead, so that merges side by side do not fetch the same ranges.
    pub reading_ahead: futures::lock::Mutex<()>,
    /// The manifests that were listed last time, which need not be fetched again.
    pub manifests: Mutex<BTreeMap<ManifestId, Arc<Manifest>>>,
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
        let (key, cache, manifests) = (location.key.clone(), Mutex::default(), Mutex::default());
        let reading_ahead = futures::lock::Mutex::new(());
        Ok(Self(Arc::new(Shared { objects, id, key, geometry, cache, reading_ahead, manifests })))
    }

    /// Returns a cluster's newest manifest that can be read, from the last timeline that has one.
    /// Recovery waits for this (R22), so it reads no other.
    pub async fn find_end(
        host: &Host,
        location: &Location,
        cluster: u64,
    ) -> Result<Option<(VolumeId, Manifest)>, Error> {
        let ids = volumes(host, location).await?;
        for id in ids.into_iter().rev().filter(|id| id.cluster == cluster) {
            let archive = Self::open(host, location, id).await?;
            for manifest in archive.list_manifests().await?.into_iter().rev() {
                match archive.read_manifest(manifest).await {
                    Err(error) if error.is_of_an_object() => {}
                    outcome => return outcome.map(|manifest| Some((id, manifest))),
                }
            }
        }
        Ok(None)
    }

    /// Opens the archive that a live volume is to go on with, and returns its newest manifest. It
    /// begins a new timeline if there is none, or if the last one holds a log that the volume has
    /// gone on without, since the two must never be mixed (R13, R19).
    pub async fn resume(
        host: &Host,
        location: &Location,
        (cluster, geometry): (u64, Geometry),
        history: &History,
    ) -> Result<(Self, Option<Manifest>), Error> {
        let last = volumes(host, location).await?.into_iter().rfind(|id| id.cluster == cluster);
        if let Some(id) = last {
            let archive = Self::open(host, location, id).await?;
            let newest = archive.manifests().await?.newest().cloned();
            let Some(manifest) = &newest else { return Ok((archive, None)) };
            if history.continues(&manifest.history, manifest.id.lsn) {
                return Ok((archive, newest));
            }
            // A deposed leader finds its successor's manifests, which is no fork.
            if manifest.history.extends(history) || manifest.history.has_outrun(history.length()) {
                return Err(Error::NotRestorable(
                    "a later leader writes to the archive".to_owned(),
                ));
            }
            let end = manifest.id.lsn;
            tracing::warn!(%id, %end, "the volume does not go on from its archive; beginning a new timeline");
        }
        let id = VolumeId { cluster, timeline: last.map_or(1, |last| last.timeline + 1) };
        let objects = Objects::new(host, location.store.clone());
        write_marker(&objects, id, geometry, location.key.as_ref()).await?;
        Ok((Self::open(host, location, id).await?, None))
    }

    /// Puts the marker back if it has been deleted, and says whether it had. Nothing can be restored
    /// without it, however complete the rest is.
    pub async fn mend_marker(&self) -> Result<bool, Error> {
        let Shared { objects, id, key, geometry, .. } = &*self.0;
        match read_value::<Marker>(objects, None, &id.marker()).await {
            Err(Error::Missing(_)) => {}
            outcome => return outcome.map(|_| false),
        }
        write_marker(objects, *id, *geometry, key.as_ref()).await.map(|()| true)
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
        let name = self.id().manifest(manifest.id);
        write_value(&self.0.objects, self.0.key.as_ref(), &name, manifest).await
    }

    /// Reads a manifest, and sorts its parts by group.
    pub(crate) async fn read_manifest(&self, id: ManifestId) -> Result<Manifest, Error> {
        let name = self.id().manifest(id);
        let mut manifest: Manifest =
            read_value(&self.0.objects, self.0.key.as_ref(), &name).await?;
        manifest.parts.retain(|part| part.stretch.after < part.stretch.upto);
        manifest.parts.sort_unstable_by_key(|part| part.stretch.group);
        manifest.parts.shrink_to_fit();
        Ok(manifest)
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
        let bytes = self.0.objects.get_range(name, range.clone()).await?;
        if keep {
            self.0.cache.lock().insert(name, range.start, bytes.clone());
        }
        Ok(bytes)
    }

    /// Makes the error for an object that fails its checks. The next try reads it from the store again.
    pub(crate) fn damaged(&self, name: &Arc<str>, why: impl ToString) -> Error {
        self.0.cache.lock().forget(name);
        Error::damaged(name, why)
    }
}

async fn write_marker(
    objects: &Objects,
    id: VolumeId,
    geometry: Geometry,
    key: Option<&Key>,
) -> Result<(), Error> {
    let marker = Marker { geometry, key: key.map(Key::fingerprint) };
    write_value(objects, None, &id.marker(), &marker).await
}

async fn write_value(
    objects: &Objects,
    key: Option<&Key>,
    name: &str,
    value: &(impl Serialize + Sync),
) -> Result<(), Error> {
    let (mut plain, mut sealed) = (Vec::new(), Vec::new());
    codec::write_tagged(&mut plain, value);
    Seal::new(key, name).put(&objects.host, 0, &plain, &mut sealed);
    objects.put(name, sealed.into()).await
}

async fn read_value<T: DeserializeOwned>(
    objects: &Objects,
    key: Option<&Key>,
    name: &str,
) -> Result<T, Error> {
    let sealed = objects.get(name).await?;
    let plain = Seal::new(key, name).open(0, &sealed).map_err(|why| Error::damaged(name, why))?;
    codec::read_tagged(&plain).map_err(|why| Error::damaged(name, why))
}
