//! The statistics that a node keeps of its tables.
//!
//! Nothing is stored or logged. Each node, replicas too, samples a table when a plan first needs it,
//! and again once the table has changed its size or the sample is old.

mod sample;
pub(crate) mod views;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_catalog::{Relation, TreeId};
use ledgerline_engine::{LockMode, LockName};
use ledgerline_host::Instant;
use ledgerline_log::Epoch;
use ledgerline_log::page::PAGE_SIZE;
use ledgerline_planner::TableStatistics;
use ledgerline_planner::logical::Table;
use ledgerline_value::Result;
use ledgerline_value::panics::Mutex;
use sample::{MAX_SAMPLE_BYTES, Parts};
pub(crate) use views::{functions, relations};

use crate::Context;

/// If no table of a statement has this many rows, any plan for it is quick, and none is sampled.
const LEAST_SAMPLED_ROWS: f64 = 1000.0;
/// A table is sampled again once it has grown or shrunk by this factor.
const MAX_GROWTH: f64 = 1.25;
/// A rough size goes by one page of each level, which may be full or half full. So it takes this
/// factor to replace a sample that is younger than [`SETTLING_TIME`].
const SURE_GROWTH: f64 = 2.5;
const SETTLING_TIME: Duration = Duration::from_secs(10);
/// This many rows are added to both sizes, so that a small queue is not sampled at every change.
const GROWTH_SLACK_ROWS: f64 = 200.0;
/// Updates change a table and not its size, so a sample is also replaced at this age.
const MAX_AGE: Duration = Duration::from_secs(60);
/// A sample that is in use never gets this old, so one that has may give up its room.
const IDLE_AGE: Duration = MAX_AGE.saturating_mul(2);
/// The room for samples. Like the node's other caches of a fixed size, it is on no client's account.
const MAX_BYTES: usize = 64 << 20;
/// A transaction's own writes are in no sample. Fewer than this cannot make a plan slow.
const LEAST_TELLING_WRITE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Samples {
    by_tree: Mutex<BTreeMap<TreeId, Slot>>,
    /// Counts the tables that `ANALYZE` has sampled, so that plans notice at once.
    analyses: AtomicU64,
}

#[derive(Default)]
struct Slot {
    sample: Option<Sample>,
    /// Alive while a session is sampling the table. The others do not wait for it.
    sampler: Weak<()>,
}

#[derive(Clone)]
pub(crate) struct Sample {
    statistics: Arc<TableStatistics>,
    relation: Arc<Relation>,
    /// The table's pages and rows, as [`Parts`] gave them then.
    rough_size: (f64, Option<f64>),
    /// A writer's sample may have rows that are lost with its epoch.
    epoch: Option<Epoch>,
    taken: Instant,
    pub history: History,
}

/// When this node last sampled a table, and how often it has, by `ANALYZE` and by itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct History {
    pub by_command: (Option<i64>, i64),
    pub automatic: (Option<i64>, i64),
}

impl Samples {
    pub fn analyses(&self) -> u64 {
        self.analyses.load(Ordering::Relaxed)
    }

    /// Returns `None` if another session is sampling the table, or if there is no room for a new sample.
    /// Dropping one that is in use would make every statement take a sample, once enough tables are.
    fn claim(&self, tree: TreeId, now: Instant) -> Option<Arc<()>> {
        let mut slots = self.by_tree.lock();
        let is_idle = |it: &Sample| now >= it.taken + IDLE_AGE;
        if !slots.contains_key(&tree) && !shrink(&mut slots, MAX_BYTES - MAX_SAMPLE_BYTES, is_idle)
        {
            return None;
        }
        let slot = slots.entry(tree).or_default();
        let claim = (slot.sampler.strong_count() == 0).then(Arc::default)?;
        slot.sampler = Arc::downgrade(&claim);
        Some(claim)
    }

    fn keep(&self, tree: TreeId, sample: Sample) {
        let mut slots = self.by_tree.lock();
        slots.entry(tree).or_default().sample = Some(sample);
        shrink(&mut slots, MAX_BYTES, |_| true);
    }
}

/// Drops the oldest samples until the rest take at most `most_bytes`. Returns false if it comes to one
/// that may not be dropped.
fn shrink(
    slots: &mut BTreeMap<TreeId, Slot>,
    most_bytes: usize,
    may_drop: impl Fn(&Sample) -> bool,
) -> bool {
    /// What a table with no rows counts for, with the definition that its sample keeps.
    const SLOT_BYTES: usize = 4096;
    let bytes = |slot: &Slot| {
        SLOT_BYTES + slot.sample.as_ref().map_or(0, |it| it.statistics.sample_bytes())
    };
    let mut total: usize = slots.values().map(bytes).sum();
    while total > most_bytes
        && let Some((&oldest, slot)) =
            slots.iter().min_by_key(|(_, it)| it.sample.as_ref().map(|it| it.taken))
        && slot.sample.as_ref().is_none_or(&may_drop)
    {
        total -= bytes(slot);
        slots.remove(&oldest);
    }
    total <= most_bytes
}

impl Sample {
    fn still_fits(&self, parts: &Parts, now: Instant) -> bool {
        let most = if now < self.taken + SETTLING_TIME { SURE_GROWTH } else { MAX_GROWTH };
        self.change(parts) < most && now < self.taken + MAX_AGE
    }

    /// Returns the factor by which the table has grown or shrunk since.
    fn change(&self, parts: &Parts) -> f64 {
        let growth = match self.rough_size {
            (_, Some(rows)) if !parts.is_guessed => {
                (parts.rows + GROWTH_SLACK_ROWS) / (rows + GROWTH_SLACK_ROWS)
            }
            (pages, _) => (parts.pages + 1.0) / (pages + 1.0),
        };
        growth.max(growth.recip())
    }
}

impl Context {
    pub(crate) fn now(&self) -> Instant {
        self.session.node.engine.host().now()
    }

    /// Returns the node's sample of a table, however old, unless it has other columns or indexes.
    pub(crate) fn kept_sample(&self, relation: &Arc<Relation>) -> Option<Sample> {
        let sample = self
            .session
            .node
            .samples
            .by_tree
            .lock()
            .get(&relation.table()?.tree)?
            .sample
            .clone()?;
        let is_same = Arc::ptr_eq(&sample.relation, relation) || sample.relation == *relation;
        (is_same && sample.epoch == self.txn.epoch()).then_some(sample)
    }

    async fn take_sample(
        &mut self,
        relation: &Arc<Relation>,
        parts: &Parts,
        by_command: bool,
    ) -> Result<Sample> {
        let statistics = Arc::new(parts.sample(self, relation).await?);
        let mut history = self.kept_sample(relation).map(|it| it.history).unwrap_or_default();
        let (time, count) =
            if by_command { &mut history.by_command } else { &mut history.automatic };
        (*time, *count) = (Some(self.env.statement_time), *count + 1);
        let (epoch, taken) = (self.txn.epoch(), self.now());
        let sample = Sample {
            statistics,
            relation: relation.clone(),
            rough_size: (parts.pages, (!parts.is_guessed).then_some(parts.rows)),
            epoch,
            taken,
            history,
        };
        self.session.node.samples.keep(parts.tree, sample.clone());
        Ok(sample)
    }

    /// Samples a table now, as `ANALYZE` does.
    pub(crate) async fn analyze(&mut self, relation: &Arc<Relation>) -> Result<()> {
        let parts = Parts::of(self, relation).await?;
        self.take_sample(relation, &parts, true).await?;
        self.session.node.samples.analyses.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Returns statistics that fit each of these tables, or `None` if a plan should do without.
    pub(crate) async fn statistics_of(
        &mut self,
        tables: &[Arc<Table>],
    ) -> Result<Option<Vec<Arc<TableStatistics>>>> {
        let mut measured = BTreeMap::new();
        for relation in tables.iter().map(|table| &table.relation) {
            if let Entry::Vacant(entry) = measured.entry(relation.oid) {
                let parts = Parts::of(self, relation).await?;
                if self.has_written_much_of(relation, &parts) {
                    return Ok(None);
                }
                entry.insert((relation, parts, self.kept_sample(relation)));
            }
        }
        let is_analyzed = |sample: &Sample| sample.history.by_command.0.is_some();
        if measured.values().all(|(_, parts, kept)| {
            parts.rows < LEAST_SAMPLED_ROWS && !kept.as_ref().is_some_and(is_analyzed)
        }) {
            return Ok(None);
        }
        for (relation, parts, kept) in measured.values_mut() {
            if !kept.as_ref().is_some_and(|it| it.still_fits(parts, self.now()))
                && let Some(_claim) = self.session.node.samples.claim(parts.tree, self.now())
            {
                *kept = Some(self.take_sample(relation, parts, false).await?);
            }
        }
        let of =
            |table: &Arc<Table>| Some(measured[&table.relation.oid].2.as_ref()?.statistics.clone());
        Ok(tables.iter().map(of).collect())
    }

    /// Whether a large part of the table may be this transaction's own rows, which are not in its pages.
    fn has_written_much_of(&self, relation: &Relation, parts: &Parts) -> bool {
        self.has_written_much()
            && self.txn.buffered_bytes() as f64 > parts.pages * PAGE_SIZE as f64
            && self.txn.keeps_out(LockName::Object(relation.oid.into()), LockMode::Share)
    }

    pub(crate) fn has_written_much(&self) -> bool {
        self.txn.buffered_bytes() > LEAST_TELLING_WRITE_BYTES
    }
}
