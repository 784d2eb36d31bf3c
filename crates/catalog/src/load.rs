//! Reading a committed catalog. Only the objects that differ from one already in memory are decoded,
//! and if that one is recent, no others are read.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use ledgerline_engine::{Direction, Snapshot, Transaction, TreeId};
use ledgerline_value::{Result, bail};

use crate::EngineResult;
use crate::encoding::{decode, plain_bytes};
use crate::store::{HEADER_KEY, Header};
use crate::system_sources::follow_system_changes;
use crate::{Catalog, DatabaseId, Object, Oid};

/// The bytes of a committed catalog's objects, in the order of their oids.
pub(crate) type Stored = Vec<(Oid, Arc<[u8]>)>;

/// `known` is any committed catalog of `database`, or `system`, which has only the system's objects.
pub(crate) async fn load(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    (database, header): (DatabaseId, Header),
    known: &Catalog,
    system: &Catalog,
) -> Result<Catalog> {
    let stored = match header.changed_since(known.header.generation) {
        Some(changed) => read_changed(txn, snapshot, database, &known.stored, changed).await?,
        None => read_stored(txn, snapshot, database, &known.stored).await?,
    };
    if stored.binary_search_by_key(&database.0, |(oid, _)| *oid).is_err() {
        bail!(DATABASE_DROPPED, "terminating connection because its database was dropped");
    }
    let changed = differences(&known.stored, &stored);
    let mut catalog = known.clone();
    catalog.database = database;
    // A name may have passed from one object to another, so all go before any comes back.
    changed.iter().for_each(|&oid| catalog.remove(oid));
    for &oid in &changed {
        let object = match stored.binary_search_by_key(&oid, |(oid, _)| *oid) {
            Ok(at) => {
                let mut object = decode(&stored[at].1)?;
                crate::migrations::move_to_fields(&mut object);
                follow_system_changes(&mut object, system)?;
                Some(object)
            }
            Err(_) => system.object(oid).cloned(),
        };
        if let Some(object) = object {
            catalog.insert(object);
        }
    }
    catalog.link_types(changed.iter().map(|&oid| (oid, known.object(oid))));
    catalog.stored_bytes = stored.iter().map(|(_, bytes)| plain_bytes(bytes)).sum();
    (catalog.header, catalog.stored) = (header, Arc::new(stored));
    catalog.outdate_plans(known, &changed);
    Ok(catalog)
}

/// Takes all but the `changed` objects from `known`.
async fn read_changed(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    database: DatabaseId,
    known: &Stored,
    changed: BTreeSet<Oid>,
) -> Result<Stored> {
    let mut stored: Stored =
        known.iter().filter(|(oid, _)| !changed.contains(oid)).cloned().collect();
    for oid in changed {
        let mut bytes = txn.get(snapshot, TreeId::CATALOG, &database.key(oid)).await.sql()?;
        if bytes.is_none()
            && let Some(other) =
                txn.get(snapshot, TreeId::CATALOG, &DatabaseId::FIRST.key(oid)).await.sql()?
            && decode::<Object>(&other)?.is_shared()
        {
            bytes = Some(other);
        }
        stored.extend(bytes.map(|bytes| (oid, Arc::from(&*bytes))));
    }
    stored.sort_by_key(|(oid, _)| *oid);
    Ok(stored)
}

/// Shares the bytes of `known` wherever they are the same.
async fn read_stored(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    database: DatabaseId,
    known: &Stored,
) -> Result<Stored> {
    let scan_after = |txn: &mut Transaction, key: &[u8]| {
        let (low, high) = (Bound::Excluded(key), Bound::Unbounded);
        txn.scan(snapshot, TreeId::CATALOG, low, high, Direction::Forward)
    };
    let mut objects = scan_after(txn, HEADER_KEY);
    let mut stored: Stored = Vec::with_capacity(known.len() + 1);
    while let Some((key, bytes)) = objects.next(txn).await.sql()? {
        let oid = match key.as_chunks() {
            (&[oid], []) if database == DatabaseId::FIRST => oid,
            (&[oid], []) if decode::<Object>(bytes)?.is_shared() => oid,
            (&[_], []) => continue,
            (&[home, oid], []) if home == database.0.to_be_bytes() => oid,
            (&[home, _], []) => {
                objects = scan_after(txn, &DatabaseId(Oid::from_be_bytes(home)).key(Oid::MAX));
                continue;
            }
            _ => bail!(DATA_CORRUPTED, "a catalog key is no oid"),
        };
        let oid = Oid::from_be_bytes(oid);
        let old = known.binary_search_by_key(&oid, |(oid, _)| *oid).ok().map(|at| &known[at].1);
        stored.push((
            oid,
            old.filter(|old| ***old == *bytes).map_or_else(|| bytes.into(), Arc::clone),
        ));
    }
    stored.sort_by_key(|(oid, _)| *oid);
    Ok(stored)
}

/// Returns the objects that only one of the two has, or that they store differently.
pub(crate) fn differences(old: &Stored, new: &Stored) -> Vec<Oid> {
    let (mut old, mut new, mut different) = (&old[..], &new[..], Vec::new());
    while let ([(old_oid, was), old_rest @ ..], [(new_oid, is), new_rest @ ..]) = (old, new) {
        let order = old_oid.cmp(new_oid);
        if order != Ordering::Equal || !(Arc::ptr_eq(was, is) || was == is) {
            different.push(*old_oid.min(new_oid));
        }
        old = if order.is_le() { old_rest } else { old };
        new = if order.is_ge() { new_rest } else { new };
    }
    different.extend(old.iter().chain(new).map(|(oid, _)| *oid));
    different
}

impl Catalog {
    /// Gives new generations to those sessions whose plans the `changed` objects may have spoilt.
    fn outdate_plans(&mut self, known: &Catalog, changed: &[Oid]) {
        let mut schemas = Vec::new();
        for &oid in changed {
            for catalog in [known, &*self] {
                schemas.extend(catalog.object(oid).map(|object| catalog.private_schema(object)));
            }
        }
        let private: Option<Vec<Oid>> = schemas.into_iter().collect();
        match private.filter(|_| !known.plans.has_shared_temporaries) {
            Some(schemas) => {
                for schema in schemas {
                    match self.schema(schema) {
                        Some(_) => self.plans.temporary.insert(schema, rand::random()),
                        None => self.plans.temporary.remove(&schema),
                    };
                }
            }
            None => {
                self.plans.permanent = self.generation();
                self.plans.temporary.clear();
                self.plans.has_shared_temporaries = self.has_shared_temporaries();
            }
        }
    }

    /// Leaves out all temporary objects, unless a permanent one depends on any.
    pub(crate) fn without_temporaries(mut self) -> Catalog {
        let (temporary, permanent): (Vec<_>, Vec<_>) =
            self.objects().partition(|it| self.temporary_home(it).is_some());
        let hidden: Vec<_> = temporary.into_iter().map(Object::oid).collect();
        let is_hidden = |oid: &Oid| hidden.binary_search(oid).is_ok();
        if !hidden.is_empty()
            && !permanent.iter().any(|it| self.references(it).iter().any(is_hidden))
        {
            hidden.into_iter().for_each(|oid| self.remove(oid));
        }
        self
    }

    /// The temporary schema that an object is, or is in.
    fn temporary_home(&self, object: &Object) -> Option<Oid> {
        Some(object.schema().unwrap_or(object.oid())).filter(|&oid| self.is_temporary(oid))
    }

    /// The same, unless the object is a part of other sessions' plans: a foreign key makes the
    /// parent's writers read its child.
    fn private_schema(&self, object: &Object) -> Option<Oid> {
        let home = self.temporary_home(object)?;
        let Object::Relation(relation) = object else { return Some(home) };
        let mut keys = relation.table().into_iter().flat_map(|table| &table.foreign_keys);
        keys.all(|key| self.relation(key.parent).is_some_and(|it| it.schema == home))
            .then_some(home)
    }

    /// Whether anything that other sessions can reach names a temporary object.
    fn has_shared_temporaries(&self) -> bool {
        if !self.schemas().any(|schema| self.is_temporary(schema.oid)) {
            return false;
        }
        let stored = self.stored.iter().filter_map(|(oid, _)| self.object(*oid));
        let mut shared = stored.filter(|object| self.private_schema(object).is_none());
        shared.any(|object| self.references(object).into_iter().any(|it| self.is_temporary(it)))
    }
}
