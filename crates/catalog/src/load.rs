//! Reading a committed catalog. Only the objects that differ from one already in memory are decoded.

use std::cmp::Ordering;
use std::ops::Bound;
use std::sync::Arc;

use ledgerline_engine::{Direction, Snapshot, Transaction, TreeId};
use ledgerline_value::{Result, error};

use crate::encoding::decode;
use crate::store::{HEADER_KEY, Header};
use crate::{Catalog, EngineResult, FIRST_USER_OID, Object, Oid};

/// The bytes of a committed catalog's objects, in the order of their oids.
pub(crate) type Stored = Vec<(Oid, Arc<[u8]>)>;

/// Reads the catalog from the volume. `known` is any committed catalog, or `system`, which has only
/// the system's objects.
pub(crate) async fn load(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    header: Header,
    known: &Catalog,
    system: &Catalog,
) -> Result<Catalog> {
    let stored = read_stored(txn, snapshot, &known.stored).await?;
    let changed = differences(&known.stored, &stored);
    let mut catalog = known.clone();
    // A name may have passed from one object to another, so all go before any comes back.
    for &oid in changed.iter() {
        catalog.remove(oid);
    }
    for &oid in &changed {
        let object = match stored.binary_search_by_key(&oid, |(oid, _)| *oid) {
            Ok(at) => Some(decode(&stored[at].1)?),
            Err(_) => system.object(oid).cloned(),
        };
        if let Some(object) = object {
            catalog.insert(object);
        }
    }
    if changed.iter().any(|&oid| needs_linking(known.object(oid), catalog.object(oid))) {
        catalog.link_types_in(..);
    }
    catalog.header = header;
    catalog.stored = Arc::new(stored);
    Ok(catalog)
}

/// Shares the bytes of `known` wherever they are the same.
async fn read_stored(txn: &mut Transaction, snapshot: &Snapshot, known: &Stored) -> Result<Stored> {
    let low = Bound::Excluded(HEADER_KEY);
    let high = Bound::Unbounded;
    let mut objects = txn.scan(snapshot, TreeId::CATALOG, low, high, Direction::Forward);
    let mut stored = Vec::with_capacity(known.len() + 1);
    let mut known = known.iter().peekable();
    while let Some((key, bytes)) = objects.next(txn).await.sql()? {
        let key = key.try_into().map_err(|_| error!(DATA_CORRUPTED, "a catalog key is no oid"))?;
        let oid = Oid::from_be_bytes(key);
        while known.next_if(|(earlier, _)| *earlier < oid).is_some() {}
        let same = known.peek().filter(|(other, old)| *other == oid && **old == *bytes);
        stored.push((oid, same.map_or_else(|| bytes.into(), |(_, old)| old.clone())));
    }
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

/// Whether putting `new` in the place of `old` can leave a mention of a user's type out of date.
pub(crate) fn needs_linking(old: Option<&Object>, new: Option<&Object>) -> bool {
    let Some(new) = new else { return false };
    matches!(old, Some(Object::Enum(_) | Object::Relation(_)))
        || new.types().iter().any(|ty| ty.oid() >= FIRST_USER_OID)
}
