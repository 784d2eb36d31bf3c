//! What a node knows of its sessions' temporary objects: which oids each session has, and which
//! permanent objects it has named.
//!
//! These are locks in memory that are held for a moment, and never while waiting for anything.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, bail};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{CatalogCache, FIRST_TEMPORARY_OID, Oid, TemporarySchema};

const BLOCK_OIDS: u32 = 1024;
/// Temporary oids stay below 2^31, since some clients read an oid as a signed integer.
const BLOCKS: u32 = ((1 << 31) - FIRST_TEMPORARY_OID) / BLOCK_OIDS;

#[derive(Default)]
pub(crate) struct Registry {
    blocks: Mutex<Blocks>,
    references: Mutex<References>,
}

/// Which permanent objects each temporary schema has named. It may no longer name them.
#[derive(Default)]
struct References {
    /// Has an entry for each schema whose session is still there.
    by_schema: FxHashMap<Oid, Vec<Oid>>,
    by_object: FxHashMap<Oid, FxHashMap<Oid, Arc<TemporarySchema>>>,
}

/// Blocks are given out in rotation, so an oid is used again only after a billion others.
#[derive(Default)]
struct Blocks {
    next: u32,
    in_use: FxHashSet<u32>,
}

/// One session's entries in the registry, which go when it is dropped.
pub struct Registration {
    catalogs: Arc<CatalogCache>,
    pub schema: Arc<TemporarySchema>,
    /// The first has the schema's oid, and the last has `unused`.
    blocks: Vec<u32>,
    unused: Range<Oid>,
}

impl Registry {
    fn take_block(&self) -> Result<(u32, Range<Oid>)> {
        let mut blocks = self.blocks.lock();
        if blocks.in_use.len() == BLOCKS as usize {
            bail!(PROGRAM_LIMIT_EXCEEDED, "the node has run out of temporary object identifiers");
        }
        loop {
            let block = blocks.next;
            blocks.next = (block + 1) % BLOCKS;
            if blocks.in_use.insert(block) {
                let first = FIRST_TEMPORARY_OID + block * BLOCK_OIDS;
                return Ok((block, first..first + BLOCK_OIDS));
            }
        }
    }

    fn give_back(&self, freed: impl Iterator<Item = u32>) {
        let mut blocks = self.blocks.lock();
        for block in freed {
            blocks.in_use.remove(&block);
        }
    }
}

impl CatalogCache {
    /// Returns the temporary schemas whose committed objects may name a permanent one.
    pub fn temporary_referrers(&self, object: Oid) -> Vec<Arc<TemporarySchema>> {
        let references = self.temporaries.references.lock();
        let schemas = references.by_object.get(&object);
        schemas.into_iter().flat_map(|schemas| schemas.values().cloned()).collect()
    }

    /// Records that `schema` names `object`. Call it before committing such a reference, while the
    /// object's claim is held.
    pub fn note_reference(&self, schema: &Arc<TemporarySchema>, object: Oid) {
        let References { by_schema, by_object } = &mut *self.temporaries.references.lock();
        if let Some(named) = by_schema.get_mut(&schema.oid)
            && by_object.entry(object).or_default().insert(schema.oid, schema.clone()).is_none()
        {
            named.push(object);
        }
    }
}

impl Registration {
    pub fn new(catalogs: &Arc<CatalogCache>) -> Result<Registration> {
        let (block, oids) = catalogs.temporaries.take_block()?;
        catalogs.temporaries.references.lock().by_schema.insert(oids.start, Vec::new());
        Ok(Registration {
            catalogs: catalogs.clone(),
            schema: TemporarySchema::new(oids.start),
            blocks: vec![block],
            unused: oids.start + 1..oids.end,
        })
    }

    /// Takes `count` consecutive oids.
    pub fn allocate(&mut self, count: u32) -> Result<Oid> {
        if self.unused.len() < count as usize {
            let (block, oids) = self.catalogs.temporaries.take_block()?;
            self.blocks.push(block);
            self.unused = oids;
        }
        self.unused.start += count;
        Ok(self.unused.start - count)
    }

    /// Gives back the oids that the session has used up. Call it when the schema is empty, so that
    /// a session can make and drop objects for ever.
    pub fn release_spent_oids(&mut self) {
        if self.blocks.len() > 2 {
            let spent = self.blocks.drain(1..self.blocks.len() - 1);
            self.catalogs.temporaries.give_back(spent);
        }
    }

    /// Removes this session's references from the registry, so that its temporary objects are in
    /// the way of no other session's DDL.
    pub fn withdraw_references(&mut self) {
        let References { by_schema, by_object } = &mut *self.catalogs.temporaries.references.lock();
        for object in by_schema.remove(&self.schema.oid).unwrap_or_default() {
            let Some(schemas) = by_object.get_mut(&object) else { continue };
            schemas.remove(&self.schema.oid);
            if schemas.is_empty() {
                by_object.remove(&object);
            }
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.withdraw_references();
        self.catalogs.temporaries.give_back(self.blocks.drain(..));
    }
}
