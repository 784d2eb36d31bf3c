//! The node's counts since it started, kept by thread and added up when they are read.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::{Catalog, DatabaseId, Oid};
use ledgerline_engine::TreeId;
use ledgerline_engine::usage::Usage;
use ledgerline_value::panics::{Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use thread_local::ThreadLocal;

use super::groups::GroupCounts;
use super::tally::TreeCounts;

/// As `pg_stat_statements.max`. Beyond it, the tenth that were called least are forgotten.
const MAX_STATEMENTS: usize = 5000;
/// Bounds the texts that each thread keeps.
const MAX_STATEMENTS_OF_THREAD: usize = 512;
/// Fewer counted trees than this are not worth a search for those that have been dropped.
const LEAST_TREES_TO_PRUNE: usize = 4096;

#[derive(Default)]
pub(super) struct Counts {
    /// Each is locked by its own thread, and now and then by a reader, who locks `gathered` first.
    by_thread: ThreadLocal<Unshared>,
    gathered: Mutex<Gathered>,
}

#[derive(Default)]
#[repr(align(128))]
struct Unshared(Mutex<Totals>);

#[derive(Default)]
pub(super) struct Totals {
    pub databases: FxHashMap<DatabaseId, DatabaseCounts>,
    pub trees: FxHashMap<(DatabaseId, TreeId), TreeCounts>,
    pub statements: FxHashMap<StatementKey, StatementCounts>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct StatementKey {
    pub database: DatabaseId,
    pub role: Oid,
    pub query_id: i64,
}

#[derive(Default)]
pub(super) struct Gathered {
    pub totals: Totals,
    /// How often statements have been forgotten for lack of room.
    pub evictions: u64,
    pub statements_reset: Option<i64>,
    /// When each database's other counts were reset.
    pub resets: FxHashMap<DatabaseId, i64>,
    /// The sum of each database's trees, including those that have been dropped.
    pub rows: FxHashMap<DatabaseId, TreeCounts>,
    trees_after_pruning: usize,
}

#[derive(Clone, Copy, Default)]
pub(super) struct DatabaseCounts {
    pub commits: u64,
    pub rollbacks: u64,
    pub active_time: Duration,
    pub usage: Usage,
    pub sessions: u64,
    pub deadlocks: u64,
    pub snapshots_too_old: u64,
}

/// The executions of one statement that succeeded. Times are in milliseconds.
#[derive(Clone)]
pub(super) struct StatementCounts {
    pub text: Arc<str>,
    pub runs: Runs,
    pub groups: GroupCounts,
}

#[derive(Clone, Copy)]
pub(super) struct Runs {
    pub calls: u64,
    pub rows: u64,
    pub total_ms: f64,
    pub least_ms: f64,
    pub most_ms: f64,
    pub sum_of_squares: f64,
    pub usage: Usage,
    /// When the requests of the first call and of the last one arrived.
    pub first_call: i64,
    pub last_call: i64,
}

impl Counts {
    /// Changes the calling thread's totals.
    #[inline]
    pub fn update(&self, change: impl FnOnce(&mut Totals)) {
        let mut own = self.by_thread.get_or_default().0.lock();
        change(&mut own);
        if own.statements.len() >= MAX_STATEMENTS_OF_THREAD {
            let full = std::mem::take(&mut *own);
            drop(own);
            self.gathered.lock().add(full);
        }
    }

    /// The counts of every statement that has ended.
    pub fn gather(&self) -> MutexGuard<'_, Gathered> {
        let mut gathered = self.gathered.lock();
        for Unshared(totals) in &self.by_thread {
            let taken = std::mem::take(&mut *totals.lock());
            gathered.add(taken);
        }
        gathered
    }
}

impl Totals {
    #[inline]
    pub fn database(&mut self, id: DatabaseId) -> &mut DatabaseCounts {
        self.databases.entry(id).or_default()
    }

    #[inline]
    pub fn add_runs(&mut self, key: StatementKey, text: &Arc<str>, runs: Runs) {
        (self.statements.entry(key)).and_modify(|known| known.runs.add(runs)).or_insert_with(
            || StatementCounts { text: text.clone(), runs, groups: Default::default() },
        );
    }

    pub fn add_grouped(
        &mut self,
        key: StatementKey,
        text: &Arc<str>,
        runs: Runs,
        groups: GroupCounts,
    ) {
        self.add_runs(key, text, runs);
        self.statements.entry(key).and_modify(|known| known.groups.add(groups));
    }
}

impl Gathered {
    fn add(&mut self, Totals { databases, trees, statements }: Totals) {
        for (id, database) in databases {
            let sum = self.totals.database(id);
            sum.commits += database.commits;
            sum.rollbacks += database.rollbacks;
            sum.active_time += database.active_time;
            sum.usage += database.usage;
            sum.sessions += database.sessions;
            sum.snapshots_too_old += database.snapshots_too_old;
            sum.deadlocks += database.deadlocks;
        }
        for (key, counts) in trees {
            self.rows.entry(key.0).or_default().add(&counts);
            self.totals.trees.entry(key).or_default().add(&counts);
        }
        for (key, StatementCounts { text, runs, groups }) in statements {
            self.totals.add_grouped(key, &text, runs, groups);
        }
        if self.totals.statements.len() > MAX_STATEMENTS {
            self.evict();
        }
    }

    /// Leaves out any statement whose only call began before a reset.
    pub fn statements(&self) -> impl Iterator<Item = (&StatementKey, &StatementCounts)> {
        self.totals.statements.iter().filter(|(_, it)| it.runs.calls > 0)
    }

    fn evict(&mut self) {
        let statements = &mut self.totals.statements;
        let worth = statements.iter().map(|(key, it)| (it.runs.calls, it.runs.last_call, *key));
        let mut worth = Vec::from_iter(worth);
        let surplus = statements.len() - MAX_STATEMENTS * 9 / 10;
        for (.., key) in worth.select_nth_unstable(surplus).0 {
            statements.remove(key);
        }
        self.evictions += 1;
    }

    /// Forgets the trees that the catalogs lack, each time that the counted ones have doubled.
    pub fn prune_trees(&mut self, catalogs: impl Iterator<Item = Arc<Catalog>>) {
        let trees = &mut self.totals.trees;
        if trees.len() < LEAST_TREES_TO_PRUNE.max(2 * self.trees_after_pruning) {
            return;
        }
        let mut live = FxHashSet::default();
        for catalog in catalogs {
            live.extend(catalog.user_relations().flat_map(|it| trees_of(it)));
        }
        trees.retain(|(_, tree), _| live.contains(tree));
        self.trees_after_pruning = trees.len();
    }
}

/// A table's own tree, and then those of its indexes other than the primary key.
pub(super) fn trees_of(relation: &ledgerline_catalog::Relation) -> impl Iterator<Item = TreeId> {
    let tables = relation.table().into_iter();
    tables.flat_map(|it| [it.tree].into_iter().chain(it.indexes.iter().map(|index| index.tree)))
}

impl Runs {
    #[inline]
    pub fn one(time: Duration, rows: u64, usage: Usage, arrived: i64) -> Runs {
        let ms = time.as_secs_f64() * 1e3;
        Runs {
            calls: 1,
            rows,
            total_ms: ms,
            least_ms: ms,
            most_ms: ms,
            sum_of_squares: ms * ms,
            usage,
            first_call: arrived,
            last_call: arrived,
        }
    }

    /// The same for so many calls that each took this long. The rows and the usage are those of all.
    pub fn times(self, calls: u64) -> Runs {
        let Runs { total_ms: ms, sum_of_squares, .. } = self;
        let sums = (ms * calls as f64, sum_of_squares * calls as f64);
        let all = Runs { calls, total_ms: sums.0, sum_of_squares: sums.1, ..self };
        if calls > 0 { all } else { Runs { most_ms: 0.0, ..all.continuing() } }
    }

    /// The same, for a later part of a portal's rows. It adds to the sums alone.
    pub fn continuing(self) -> Runs {
        Runs { calls: 0, least_ms: f64::INFINITY, ..self }
    }

    #[inline]
    fn add(&mut self, other: Runs) {
        self.calls += other.calls;
        self.rows += other.rows;
        self.total_ms += other.total_ms;
        self.least_ms = self.least_ms.min(other.least_ms);
        self.most_ms = self.most_ms.max(other.most_ms);
        self.sum_of_squares += other.sum_of_squares;
        self.usage += other.usage;
        self.first_call = self.first_call.min(other.first_call);
        self.last_call = self.last_call.max(other.last_call);
    }

    pub fn mean_ms(&self) -> f64 {
        self.total_ms / self.calls as f64
    }

    pub fn standard_deviation_ms(&self) -> f64 {
        (self.sum_of_squares / self.calls as f64 - self.mean_ms().powi(2)).max(0.0).sqrt()
    }
}
