//! How workers make a join whose left side has been divided among them.
//!
//! They look rows up, or share one hash table that the leader has built. The leader chooses between pieces,
//! much as a lone join does between rows.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_catalog::EngineResult;
use ledgerline_planner::plan::{Bulk, Join};
use ledgerline_value::Result;

use super::allowed_lookups;
use super::join_table::JoinTable;
use crate::exec::{Budget, Reader, Run};

/// A look-up costs about as much as merging or hashing this many rows.
const LOOKUP_COST: usize = 4;

#[derive(Clone)]
pub(in crate::exec) struct SharedJoin {
    address: usize,
    /// Without one, rows are looked up.
    pub table: Option<Arc<JoinTable>>,
    /// The look-ups of all the pieces so far.
    pub lookups: Arc<AtomicU64>,
    /// How many there may be before a table is built. `None` until that has been worked out.
    allowed: Option<u64>,
    /// Whether the workers' look-ups beat the leader's sorting and merging.
    are_lookups_cheap: bool,
}

impl SharedJoin {
    pub fn new(join: &Join, table: Option<Arc<JoinTable>>, lookups: u64) -> SharedJoin {
        let (address, lookups) = (std::ptr::from_ref(join).addr(), Arc::new(lookups.into()));
        SharedJoin { address, table, lookups, allowed: None, are_lookups_cheap: false }
    }

    pub fn is_for(&self, join: &Join) -> bool {
        self.address == std::ptr::from_ref(join).addr()
    }

    /// Whether the workers cannot go on as they are.
    pub async fn must_decide(
        &mut self,
        run: &mut Run<'_>,
        join: &Join,
        workers: usize,
    ) -> Result<bool> {
        let Some(bulk) = join.bulk.as_ref().filter(|_| self.table.is_none()) else {
            return Ok(false);
        };
        if join.lookup.is_none() {
            return Ok(true);
        }
        if self.allowed.is_none() {
            let speedup = (workers / LOOKUP_COST) as u64;
            // Look-ups pass over rows that a lone join would have read, so none of those may be able to fail.
            self.are_lookups_cheap = speedup > 1
                && bulk.right.cannot_fail()
                && (bulk.left_sorted || fits_in_cache(run, bulk).await?);
            let alone = allowed_lookups(run, bulk).await?;
            self.allowed = Some(match self.are_lookups_cheap {
                true if bulk.left_sorted && bulk.right_sorted => u64::MAX,
                true => alone.saturating_mul(speedup),
                false => alone,
            });
        }
        Ok(Some(self.lookups.load(Relaxed)) > self.allowed)
    }

    /// Builds the table. Returns false if that does not fit, and the leader should finish the join alone.
    pub async fn decide(&mut self, run: &mut Run<'_>, join: &Join) -> Result<bool> {
        let bulk = join.bulk.as_ref().expect("only a bulk join has a choice");
        let mut table = JoinTable::new(Budget::new(run.cx));
        let fits = table.fill(run, &mut Reader::open(&bulk.right), bulk).await?;
        (self.table, self.allowed) = (fits.then(|| Arc::new(table)), Some(u64::MAX));
        Ok(fits || self.are_lookups_cheap)
    }
}

async fn fits_in_cache(run: &mut Run<'_>, bulk: &Bulk) -> Result<bool> {
    let mut pages = 0;
    for tree in &bulk.trees {
        pages += run.cx.txn.tree_size(*tree).await.sql()?.pages;
    }
    Ok(pages <= run.cx.txn.client().engine().cache_pages() as u64 / 2)
}
