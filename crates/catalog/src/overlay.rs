//! A session's temporary objects, laid over the catalog that all sessions share.
//!
//! They are kept in memory alone. No permanent object may name a temporary one, so the shared catalog
//! is sound without them. They may name permanent objects, and DDL that reshapes one of those lays
//! the overlays that name it over its own catalog too, and commits its changes to them.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use ledgerline_value::Result;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::encoding::encode;
use crate::{Catalog, Claim, FIRST_TEMPORARY_OID, Object, Oid, altered_concurrently};

/// Bounds what other sessions' DDL can pile up for a session that is idle. A snapshot that is older
/// than all the versions that are kept gets 40001.
const KEPT_VERSIONS: usize = 16;
/// An object in memory, with its names, is about this many times as large as its encoding.
const EXPANSION: usize = 4;

/// One committed version of a session's temporary objects, its schema among them.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    objects: OrdMap<Oid, Object>,
    /// A number that is drawn at random for each version.
    generation: u64,
    /// The overlay fits the shared catalogs whose `next_oid` is at least this, until a later
    /// version does.
    since: Oid,
    /// Roughly the memory that it takes.
    pub bytes: usize,
}

/// The versions of one session's overlay.
#[derive(Debug)]
pub struct TemporarySchema {
    pub oid: Oid,
    /// The overlay's versions, oldest first. There is always at least one. A commit that changes
    /// the overlay holds this lock from before it is ordered until it has added its version, so
    /// nobody sees the one without the other.
    versions: Arc<Mutex<Versions>>,
}

type Versions = VecDeque<Arc<Overlay>>;

/// An overlay that a catalog includes.
#[derive(Clone, Debug)]
pub struct Layer {
    pub schema: Arc<TemporarySchema>,
    pub overlay: Arc<Overlay>,
}

/// A version of an overlay that is added if its transaction commits.
pub struct NextVersion {
    versions: OwnedMutexGuard<Versions>,
    pub layer: Layer,
}

impl Object {
    /// Returns roughly the memory that it takes in an overlay.
    pub fn bytes(&self) -> usize {
        encode(self).len() * EXPANSION
    }
}

impl TemporarySchema {
    pub fn new(oid: Oid) -> Arc<TemporarySchema> {
        let versions = Arc::new(Mutex::new(VecDeque::from([Arc::default()])));
        Arc::new(TemporarySchema { oid, versions })
    }

    pub async fn newest(&self) -> Arc<Overlay> {
        newest(&*self.versions.lock().await).clone()
    }

    /// Applies a transaction's changes to the newest version. The transaction has their claims, so
    /// they are sound even if it saw an older one. `since` is set if it commits to the shared catalog.
    pub async fn prepare(
        self: &Arc<Self>,
        changes: Vec<(Oid, Option<Object>)>,
        since: Option<Oid>,
    ) -> NextVersion {
        let versions = self.versions.clone().lock_owned().await;
        let mut overlay = Overlay::clone(newest(&versions));
        for (oid, new) in changes {
            overlay.bytes += new.as_ref().map_or(0, Object::bytes);
            let old = match new {
                Some(new) => overlay.objects.insert(oid, new),
                None => overlay.objects.remove(&oid),
            };
            overlay.bytes -= old.as_ref().map_or(0, Object::bytes);
        }
        overlay.generation = rand::random();
        overlay.since = since.unwrap_or(overlay.since);
        NextVersion { versions, layer: Layer { schema: self.clone(), overlay: Arc::new(overlay) } }
    }
}

fn newest(versions: &Versions) -> &Arc<Overlay> {
    versions.back().expect("a temporary schema has a version")
}

impl NextVersion {
    /// Returns the version that it follows.
    pub fn previous(&self) -> &Arc<Overlay> {
        newest(&self.versions)
    }

    /// Adds this version to its schema's versions. A session's later snapshots have its own
    /// commits, so after one it needs no earlier version.
    pub fn publish(mut self, is_by_owner: bool) {
        if is_by_owner {
            self.versions.clear();
        } else if self.versions.len() == KEPT_VERSIONS {
            self.versions.pop_front();
        }
        self.versions.push_back(self.layer.overlay);
    }
}

impl Overlay {
    pub fn has_relations(&self) -> bool {
        self.objects.values().any(|object| matches!(object, Object::Relation(_)))
    }

    /// Whether it has nothing but, perhaps, its schema.
    pub fn is_bare(&self) -> bool {
        self.objects.len() <= 1
    }
}

impl Catalog {
    /// Returns the committed catalog `shared`, with the versions of these schemas that fit it.
    pub(crate) async fn overlaid(
        shared: Arc<Catalog>,
        schemas: &[Arc<TemporarySchema>],
    ) -> Result<Arc<Catalog>> {
        if schemas.is_empty() {
            return Ok(shared);
        }
        let mut catalog = Catalog::clone(&shared);
        for schema in schemas {
            let versions = schema.versions.lock().await;
            let fitting = versions.iter().rfind(|it| it.since <= shared.header.next_oid);
            let overlay = fitting.ok_or_else(altered_concurrently)?.clone();
            drop(versions);
            for object in overlay.objects.values() {
                catalog.insert(object.clone());
            }
            catalog.variant ^= overlay.generation;
            catalog.layers.push(Layer { schema: schema.clone(), overlay });
        }
        catalog.link_types_in(FIRST_TEMPORARY_OID..);
        catalog.shared = Some(shared);
        Ok(Arc::new(catalog))
    }

    /// Returns this changed catalog as it is once `next` has committed, without building it again.
    /// Returns `None` unless that version is all that sets it apart from a shared catalog.
    pub fn after_commit_of(&self, next: &NextVersion) -> Option<Catalog> {
        let base = &self.changes.as_ref()?.base;
        let is_successor = match &base.layers[..] {
            [] => next.previous().objects.is_empty(),
            [only] => Arc::ptr_eq(&only.overlay, next.previous()),
            _ => false,
        };
        if !is_successor || base.sources.is_some() || self.changes_shared() {
            return None;
        }
        let mut catalog = self.clone();
        let shared = base.shared();
        catalog.header = shared.header;
        catalog.origin = shared.origin;
        catalog.changes = None;
        catalog.variant = next.layer.overlay.generation;
        catalog.withheld = Vec::new();
        catalog.shared = Some(shared.clone());
        catalog.layers = vec![next.layer.clone()];
        Some(catalog)
    }

    /// Returns this committed catalog without any overlay.
    pub fn shared(self: &Arc<Self>) -> &Arc<Catalog> {
        self.shared.as_ref().unwrap_or(self)
    }

    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// Lists the temporary objects in order of their oids. The cost does not grow with the shared
    /// catalog.
    pub fn temporary_objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.range(FIRST_TEMPORARY_OID..).map(|(_, object)| object)
    }

    /// Returns the claims of the commits that made `new` of `old`.
    pub fn claims_between(&self, old: &Overlay, new: &Overlay) -> Vec<Claim> {
        let claims = |change| match change {
            DiffItem::Add(_, new) => self.claims_for(None, Some(new)),
            DiffItem::Update { old: (_, old), new: (_, new) } => {
                self.claims_for(Some(old), Some(new))
            }
            DiffItem::Remove(_, old) => self.claims_for(Some(old), None),
        };
        old.objects.diff(&new.objects).flat_map(claims).collect()
    }
}
