//! A transaction's own changes to the catalog, laid over what others have committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_engine::{RowLock, Transaction, TreeId, Wait};
use ledgerline_value::Result;

use crate::encoding::encode;
use crate::load::{differences, needs_linking};
use crate::store::{HEADER_KEY, Header, Origin};
use crate::{
    Catalog, CatalogCache, Claim, EngineResult, FIRST_TEMPORARY_OID, Index, Object, Oid,
    is_temporary,
};

#[derive(Clone, Debug)]
pub(crate) struct Changes {
    /// What the transaction would see without them. It is never a changed catalog itself.
    pub base: Arc<Catalog>,
    /// The objects that it has saved or erased. It holds their claims, so no other transaction has
    /// changed them since.
    pub objects: BTreeSet<Oid>,
}

impl Catalog {
    /// Whether it has changes that its transaction has not committed.
    #[inline]
    pub fn is_changed(&self) -> bool {
        self.changes.is_some()
    }

    /// Whether any of those changes is to a permanent object.
    pub fn changes_shared(&self) -> bool {
        let first = self.changes.as_ref().and_then(|changes| changes.objects.first());
        first.is_some_and(|oid| !is_temporary(*oid))
    }

    /// Returns the new version of each object that the transaction has saved in a temporary schema,
    /// and `None` for each that it has erased. One that it made and erased again is left out.
    pub fn changes_in(&self, schema: Oid) -> Vec<(Oid, Option<Object>)> {
        let Some(Changes { base, objects }) = &self.changes else { return Vec::new() };
        let is_inside = |oid: &&Oid| {
            let object = self.object(**oid).or(base.object(**oid));
            object.is_some_and(|object| object.schema().unwrap_or(**oid) == schema)
        };
        let inside = objects.range(FIRST_TEMPORARY_OID..).filter(is_inside);
        inside.map(|&oid| (oid, self.object(oid).cloned())).collect()
    }

    /// Returns this catalog without its transaction's changes.
    #[inline]
    pub(crate) fn unchanged(&self) -> &Catalog {
        self.changes.as_ref().map_or(self, |changes| &changes.base)
    }

    /// Returns the committed catalog that its objects were read from, with its overlays.
    pub fn committed(self: &Arc<Self>) -> &Arc<Catalog> {
        let unchanged = self.changes.as_ref().map_or(self, |changes| &changes.base);
        unchanged.unamended().unwrap_or(unchanged)
    }

    /// Returns the claims of all that was committed after `earlier` and up to this. Both are
    /// shared.
    pub fn claims_since(&self, earlier: &Catalog) -> impl Iterator<Item = Claim> {
        let changed = differences(&earlier.stored, &self.stored).into_iter();
        changed.flat_map(move |oid| self.claims_for(earlier.object(oid), self.object(oid)))
    }

    /// Returns the objects that cease to exist if its transaction rolls back, to a savepoint that
    /// has the catalog `kept` or altogether.
    #[inline]
    pub fn objects_undone(&self, kept: Option<&Catalog>) -> Vec<Oid> {
        let Some(Changes { base, objects }) = &self.changes else { return Vec::new() };
        let stays = |oid| base.object(oid).or_else(|| kept?.object(oid)).is_some();
        objects.iter().copied().filter(|&oid| !stays(oid)).collect()
    }

    /// Drops the record of a transaction's changes, and marks the catalog as one to read again.
    /// Call it as the transaction ends: whether its changes committed or not, others may now follow
    /// them.
    pub fn expire(self: &mut Arc<Self>) {
        let catalog = Arc::make_mut(self);
        catalog.origin = Origin::Unread;
        catalog.changes = None;
        catalog.sources = None;
    }

    /// Keeps this transaction's queries off an index that it has built. The index has the newest
    /// rows, and above READ COMMITTED those need not be the rows that the transaction sees.
    pub fn withhold(self: &mut Arc<Self>, index: &Index) {
        self.change(None).withheld.push(index.tree);
    }

    /// Adds or replaces an object, here and, unless it is temporary, in the volume. The caller holds
    /// its claims.
    pub async fn put(self: &mut Arc<Self>, txn: &mut Transaction, object: Object) -> Result<()> {
        let oid = object.oid();
        let stored = (!is_temporary(oid)).then(|| encode(&object));
        let defines_type = matches!(self.object(oid), Some(Object::Enum(_) | Object::Relation(_)));
        let catalog = self.change(Some(oid));
        catalog.insert(object);
        match (defines_type, is_temporary(oid)) {
            (false, _) => catalog.link_types_in(oid..=oid),
            (true, true) => catalog.link_types_in(FIRST_TEMPORARY_OID..),
            (true, false) => catalog.link_types_in(..),
        }
        let Some(stored) = stored else { return Ok(()) };
        txn.put(TreeId::CATALOG, &oid.to_be_bytes(), &stored).await.sql()
    }

    pub async fn delete(self: &mut Arc<Self>, txn: &mut Transaction, oid: Oid) -> Result<()> {
        self.change(Some(oid)).remove(oid);
        if is_temporary(oid) {
            return Ok(());
        }
        txn.delete(TreeId::CATALOG, &oid.to_be_bytes()).await.sql()
    }

    fn change(self: &mut Arc<Self>, object: Option<Oid>) -> &mut Catalog {
        let base = (!self.is_changed()).then(|| self.clone());
        let catalog = Arc::make_mut(self);
        if let Some(base) = base {
            catalog.changes = Some(Changes { base, objects: BTreeSet::new() });
        }
        if let Some(changes) = &mut catalog.changes {
            changes.objects.extend(object);
        }
        catalog.origin = Origin::Changed;
        catalog.header.generation = rand::random();
        catalog
    }

    /// Returns a copy of the newer catalog `base`, with this catalog's changes to `objects`
    /// applied.
    pub(crate) fn rebased(&self, objects: &BTreeSet<Oid>, base: Arc<Catalog>) -> Catalog {
        let mut catalog = Catalog::clone(&base);
        for &oid in objects.iter() {
            catalog.remove(oid);
        }
        for object in objects.iter().filter_map(|&oid| self.object(oid)) {
            catalog.insert(object.clone());
        }
        if objects.iter().any(|&oid| needs_linking(base.object(oid), self.object(oid))) {
            catalog.link_types_in(..);
        }
        catalog.origin = Origin::Changed;
        catalog.withheld = self.withheld.clone();
        catalog.header.generation = rand::random();
        catalog.changes = Some(Changes { base, objects: objects.clone() });
        catalog
    }
}

impl CatalogCache {
    /// Writes the header, as the last thing that a transaction with changes does before it commits.
    /// Commits of DDL take turns here, and only here. Returns its `next_oid`, which is higher than that
    /// of any earlier header, and so can date other changes that the transaction makes.
    pub async fn seal(&self, txn: &mut Transaction, changed: &Catalog) -> Result<Oid> {
        txn.lock_row(TreeId::CATALOG, HEADER_KEY, RowLock::NoKeyUpdate, Wait::Block).await.sql()?;
        // New versions then come no faster than they can be read, so no queue of readers builds up.
        let newest = self.newest(txn).await?;
        changed.check_room(&newest, txn.client().account().budget())?;
        self.allocate(1)?;
        let header = Header { generation: rand::random(), next_oid: self.next_oid() };
        txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.sql()?;
        Ok(header.next_oid)
    }
}
