//! The catalog's share of the node's memory budget.
//!
//! Every database node holds the whole committed catalog, and cannot refuse to. So the writer
//! refuses the commit that would make it too large, and each node charges for whatever there is.

use ledgerline_memory::{Budget, Charge};
use ledgerline_value::{Result, error};

use crate::encoding::{encode, uncompressed_length};
use crate::{Catalog, Object, is_temporary};

/// The budget is at least this many times the catalog, which leaves the rest to statements.
const BUDGET_SHARE: usize = 4;
/// An object is kept both encoded and decoded, and has entries in the maps that find it.
const BYTES_PER_ENCODED_BYTE: usize = 2;
const BYTES_PER_OBJECT: usize = 1024;

fn bytes_for(encoded: &[u8]) -> usize {
    BYTES_PER_OBJECT + uncompressed_length(encoded) * BYTES_PER_ENCODED_BYTE
}

fn bytes_of(object: Option<&Object>) -> usize {
    object.map_or(0, |object| bytes_for(&encode(object)))
}

impl Catalog {
    /// Returns roughly how much more memory it would take with `object` in it.
    pub fn growth_by(&self, object: &Object) -> usize {
        bytes_of(Some(object)).saturating_sub(bytes_of(self.object(object.oid())))
    }

    /// Returns roughly the memory of the committed objects.
    fn committed_bytes(&self) -> usize {
        self.stored.iter().map(|(_, encoded)| bytes_for(encoded)).sum()
    }

    pub(crate) fn charge_to(&self, memory: &mut Charge) {
        memory.force(self.committed_bytes());
    }

    /// Fails with 53200 if its transaction's changes do not fit beside `newest`. Changes that make
    /// the catalog no larger always fit.
    pub(crate) fn check_room(&self, newest: &Catalog, budget: &Budget) -> Result<()> {
        let changed = || {
            self.changes
                .iter()
                .flat_map(|changes| &changes.objects)
                .filter(|&&oid| !is_temporary(oid))
        };
        let bytes_in = |catalog: &Catalog| -> usize {
            changed().map(|&oid| bytes_of(catalog.object(oid))).sum()
        };
        let growth = bytes_in(self).saturating_sub(bytes_in(newest));
        let limit = budget.limit() / BUDGET_SHARE;
        if growth > 0 && newest.committed_bytes() + growth > limit {
            return Err(error!(OUT_OF_MEMORY, "out of memory")
                .with_detail(format!("The catalog may take {} MB.", limit >> 20))
                .with_hint("Drop the objects that are not needed, or raise client_memory_mb."));
        }
        Ok(())
    }
}
