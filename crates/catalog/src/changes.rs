//! A transaction's own changes to the catalog, laid over what others have committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_engine::{RowLock, Transaction, TreeId, Wait};
use ledgerline_value::Result;

use crate::EngineResult;
use crate::encoding::plain_bytes;
use crate::load::differences;
use crate::size::Growth;
use crate::store::{HEADER_KEY, Header, Origin, decode_header};
use crate::{Catalog, CatalogCache, Claim, Index, Object, Oid, Position};

#[derive(Clone, Debug)]
pub(crate) struct Changes {
    /// What the transaction would see without them. It is never a changed catalog itself.
    pub base: Arc<Catalog>,
    /// The objects that it has saved or erased. It holds their claims, so no other transaction has
    /// changed them since.
    pub objects: BTreeSet<Oid>,
    pub growth: Growth,
}

impl Catalog {
    /// Whether it has changes that its transaction has not committed.
    #[inline]
    pub fn is_changed(&self) -> bool {
        self.changes.is_some()
    }

    /// Returns this catalog without its transaction's changes.
    #[inline]
    pub(crate) fn unchanged(&self) -> &Catalog {
        self.changes.as_ref().map_or(self, |changes| &changes.base)
    }

    /// The committed catalog that its objects were read from.
    pub fn committed(self: &Arc<Self>) -> &Arc<Catalog> {
        let unchanged = self.changes.as_ref().map_or(self, |changes| &changes.base);
        unchanged.unamended().unwrap_or(unchanged)
    }

    /// The claims of all that was committed after `earlier` and up to this. Both are committed.
    pub fn claims_since(&self, earlier: &Catalog) -> impl Iterator<Item = Claim> {
        let changed = differences(&earlier.stored, &self.stored).into_iter();
        changed.flat_map(move |oid| self.claims_for(earlier.object(oid), self.object(oid)))
    }

    /// Returns the objects that cease to exist if its transaction rolls back, to a savepoint that
    /// has the catalog `kept` or altogether.
    #[inline]
    pub fn objects_undone(&self, kept: Option<&Catalog>) -> Vec<Oid> {
        let Some(Changes { base, objects, .. }) = &self.changes else { return Vec::new() };
        let stays = |oid| base.object(oid).or_else(|| kept?.object(oid)).is_some();
        objects.iter().copied().filter(|&oid| !stays(oid)).collect()
    }

    /// Drops the record of a transaction's changes, and marks the catalog as one to read again.
    /// Call it as the transaction ends: whether its changes committed or not, others may now follow
    /// them.
    #[inline]
    pub fn expire(self: &mut Arc<Self>) {
        if self.is_changed() {
            let catalog = Arc::make_mut(self);
            (catalog.origin, catalog.changes, catalog.sources) = (Origin::Unread, None, None);
        }
    }

    /// Keeps this transaction's queries off an index that it has built. The index has the newest
    /// rows, and above READ COMMITTED those need not be the rows that the transaction sees.
    pub fn withhold(self: &mut Arc<Self>, index: &Index) {
        self.change(None).withheld.push(index.tree);
    }

    /// Adds or replaces an object, here and in the volume. The caller holds its claims. A change that
    /// `is_exempt` may take the catalog past its bound.
    pub async fn put(
        self: &mut Arc<Self>,
        txn: &mut Transaction,
        object: Object,
        is_exempt: bool,
    ) -> Result<()> {
        let (oid, value) = (object.oid(), self.encode_object(&object)?);
        let key = self.database.key_of(&object);
        let growth = self.growth_with(oid, plain_bytes(&value), is_exempt)?;
        let old = self.object(oid).cloned();
        let place = |it: &Object| (it.schema(), self.key_of_name(it));
        if self.object(oid).map(place) != Some(place(&object))
            && let Some(name) = self.key_of_name(&object)
        {
            txn.write_unlocked(TreeId::CATALOG, &name, None).await.sql()?;
        }
        let catalog = self.change(Some((oid, growth)));
        catalog.insert(object);
        catalog.link_types([(oid, old.as_ref())]);
        txn.put(TreeId::CATALOG, &key, &value).await.sql()
    }

    pub async fn delete(self: &mut Arc<Self>, txn: &mut Transaction, oid: Oid) -> Result<()> {
        let Some(key) = self.object(oid).map(|it| self.database.key_of(it)) else { return Ok(()) };
        let growth = self.growth_with(oid, 0, false)?;
        self.change(Some((oid, growth))).remove(oid);
        txn.delete(TreeId::CATALOG, &key).await.sql()
    }

    fn change(self: &mut Arc<Self>, object: Option<(Oid, Growth)>) -> &mut Catalog {
        let base = (!self.is_changed()).then(|| self.clone());
        let catalog = Arc::make_mut(self);
        if let Some(base) = base {
            let (objects, growth) = Default::default();
            catalog.changes = Some(Changes { base, objects, growth });
        }
        if let (Some(changes), Some((oid, growth))) = (&mut catalog.changes, object) {
            changes.objects.insert(oid);
            changes.growth = growth;
        }
        catalog.origin = Origin::Changed;
        (catalog.header.generation, catalog.plans.own) = rand::random();
        catalog
    }

    /// Returns a copy of the newer catalog `base`, with this catalog's changes to `objects`
    /// applied.
    pub(crate) fn rebased(&self, changes: &Changes, base: Arc<Catalog>) -> Catalog {
        let objects = &changes.objects;
        let mut catalog = Catalog::clone(&base);
        objects.iter().for_each(|&oid| catalog.remove(oid));
        for object in objects.iter().filter_map(|&oid| self.object(oid)) {
            catalog.insert(object.clone());
        }
        catalog.link_types(objects.iter().map(|&oid| (oid, base.object(oid))));
        (catalog.origin, catalog.withheld) = (Origin::Changed, self.withheld.clone());
        (catalog.header.generation, catalog.plans.own) = (rand::random(), self.plans.own);
        catalog.changes = Some(Changes { base, ..changes.clone() });
        catalog
    }
}

impl CatalogCache {
    /// Writes the header, as the last thing that a transaction with changes does before it commits.
    /// Commits of DDL take turns here, and only here.
    pub async fn seal(
        &self,
        txn: &mut Transaction,
        catalog: &Catalog,
        first_draw: Option<Position>,
    ) -> Result<()> {
        let locked = txn.lock_row(TreeId::CATALOG, HEADER_KEY, RowLock::NoKeyUpdate, Wait::Block);
        let previous = decode_header(locked.await.sql()?.as_deref())?;
        // New versions then come no faster than they can be read, so no queue of readers builds up.
        let newest = self.newest(txn).await?;
        if let Some(changes) = &catalog.changes {
            changes.growth.check(&newest)?;
        }
        let next = {
            let oids = self.oids.lock();
            first_draw.map_or(Ok(()), |first| oids.confirm_recent(first))?;
            oids.position()
        };
        let before = previous.generation;
        let header = match &catalog.changes {
            Some(it) => previous.followed_by(
                next,
                it.objects.iter().copied().collect(),
                newest.stored.len(),
            ),
            None => Header::new(next, previous.migrations),
        };
        self.check_volume(txn, catalog, [before, header.generation]).await?;
        txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.sql()
    }
}
