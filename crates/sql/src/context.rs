//! What a statement runs in.

use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, CatalogCache, EngineResult, Function, Namer, Oid, Relation, SearchPath,
};
use ledgerline_engine::{Isolation, Snapshot, Transaction, TreeId};
use ledgerline_memory::Account;
use ledgerline_planner::{Definitions, PlanEnv};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{self as value, Result, Volatility};
use rustc_hash::FxHashSet;

use crate::exec::modify::{ActionPlans, Deferred, TablesInUse};

/// A task yields after this much work, which takes some 100 µs.
pub(crate) const TURN_ROWS: usize = 4096;

/// All that a statement can reach: the transaction, the catalog and the session. A connection has
/// one for its whole life, and restarts `txn` for each transaction.
pub struct Context {
    pub txn: Transaction,
    pub catalog: Arc<Catalog>,
    pub catalogs: Arc<CatalogCache>,
    /// The current role and its schemas. The session keeps it in step with `catalog`.
    pub path: SearchPath,
    /// The time zone and the clocks.
    pub env: value::Context,
    pub exec: ExecState,
    pub session: crate::session::State,
}

/// What the executor keeps between the statements of a connection.
#[derive(Default)]
pub struct ExecState {
    /// The sequence values that this session has drawn, which `currval` gives.
    pub drawn: crate::sequence::Drawn,
    /// Whether the transaction is `READ ONLY`.
    pub read_only: bool,
    /// Set by the executor while it calls a stable or immutable function, whose statements read
    /// with their caller's snapshot and may not write, or a system function that takes a snapshot.
    pub pinned: Option<Snapshot>,
    /// Set while an immutable function runs, and all that it calls, since an index may hold the result.
    pub(crate) in_immutable: bool,
    /// Set while a call that is not fenced runs, and all that it calls, since those may not write.
    pub(crate) is_unfenced: bool,
    /// How many statements that write have begun.
    pub(crate) writes: u64,
    /// The table of the last `COPY`, until a stable function reads it.
    pub(crate) unread_load: Option<Oid>,
    pub(crate) deferred: Deferred,
    pub(crate) tables_in_use: TablesInUse,
    pub(crate) paused_queries: crate::routine::PausedQueries,
    pub(crate) action_plans: ActionPlans,
    pub(crate) domain_tests: crate::exec::domain::DomainTests,
    /// How many triggers are running, one inside another.
    pub(crate) trigger_depth: i32,
    /// The transaction's id, once it has asked for one.
    pub(crate) transaction_id: Option<crate::session::OpenId>,
    /// The last result of `pg_current_snapshot`, with the identity of its snapshot.
    pub(crate) id_snapshot: Option<Box<((u64, usize), value::Value)>>,
    /// The enum labels that the transaction has added and may not use yet: their types and ranks.
    pub(crate) new_labels: Vec<(Oid, Vec<u8>)>,
    /// The trees that the transaction's `TRUNCATE`s have made. Its older snapshots rightly find them empty.
    pub(crate) emptied_trees: FxHashSet<TreeId>,
    /// What statements that read with a pinned snapshot are planned without: the indexes that such a
    /// snapshot was found to lack.
    pub(crate) newer_indexes: AvoidedIndexes,
    /// The types and functions that a `SERIALIZABLE` transaction has used.
    pub(crate) relied_on: Mutex<Definitions>,
    /// The snapshots that the transaction has exported.
    pub(crate) exports: Vec<crate::session::Export>,
    /// What `ledgerline_verify_step` has left for its next call.
    pub(crate) verifying: Option<Box<crate::verify::Carried>>,
    /// The work done since the task last yielded or the transaction began, counted in rows scanned.
    work: usize,
    /// How many times that has come to [`TURN_ROWS`].
    pub(crate) turns: u64,
    /// Each statement and each stable function that has a snapshot holds a clone. Rows that a load
    /// spills would show in that snapshot, so a load spills only while it has the only one.
    open: Arc<()>,
}

/// Indexes without which some of this transaction's statements are planned.
#[derive(Default)]
pub(crate) struct AvoidedIndexes {
    trees: Vec<TreeId>,
    /// Tells those statements' plans from any others. It is 0 while there are no `trees`.
    variant: u64,
}

impl AvoidedIndexes {
    pub fn add(&mut self, trees: Vec<TreeId>) {
        for tree in trees {
            if let Err(at) = self.trees.binary_search(&tree) {
                self.trees.insert(at, tree);
                self.variant = rand::random();
            }
        }
    }
}

impl ExecState {
    /// Forgets the transaction that has ended.
    pub fn reset(&mut self) {
        (self.pinned, self.in_immutable, self.is_unfenced) = (None, false, false);
        self.work = 0;
        self.trigger_depth = 0;
        (self.transaction_id, self.id_snapshot) = (None, None);
        self.new_labels.clear();
        self.emptied_trees.clear();
        self.newer_indexes = AvoidedIndexes::default();
        self.relied_on = Mutex::default();
        self.exports.clear();
        self.deferred.end_transaction();
    }

    /// Forgets all but the values that `currval` gives.
    pub(crate) fn keep_lasting(&mut self) {
        let drawn = std::mem::take(&mut self.drawn);
        let open = self.open.clone();
        *self = ExecState { drawn, open, ..ExecState::default() };
    }

    pub(crate) fn open_statement(&self) -> Arc<()> {
        self.open.clone()
    }

    pub(crate) fn open_statements(&self) -> usize {
        Arc::strong_count(&self.open) - 1
    }
}

impl Context {
    pub(crate) fn new(txn: Transaction, session: crate::session::State) -> Context {
        let mut env = value::Context::new();
        env.holdings = Arc::new(value::Holdings::charged_to(txn.client().account().charge()));
        Context {
            txn,
            catalog: Arc::default(),
            catalogs: session.node.catalogs.clone(),
            path: SearchPath::default(),
            env,
            exec: ExecState::default(),
            session,
        }
    }

    /// The account that is charged for any memory which this session's client can make grow.
    #[inline]
    pub(crate) fn account(&self) -> &Arc<Account> {
        self.txn.client().account()
    }

    /// Makes `catalog` the one that the next statement sees, and `path` match it.
    pub async fn refresh_catalog(&mut self) -> Result<()> {
        self.snapshot_with_catalog().await.map(drop)
    }

    /// A statement's deadline has no timer while it is compiled, so this wait has a limit of its own.
    #[inline]
    pub(crate) async fn outwait_failover(&mut self) -> Result<()> {
        self.txn.outwait_failover(self.session.settings.statement_timeout).await.sql()
    }

    /// Takes a statement's snapshot, and brings `catalog` and `path` into line with it.
    pub(crate) async fn snapshot_with_catalog(&mut self) -> Result<Snapshot> {
        let generation = self.catalog.generation();
        if !std::mem::replace(&mut self.session.has_queried, true) && !self.exec.read_only {
            self.txn.use_seniority().await.sql()?;
        }
        self.outwait_failover().await?;
        let snapshot = self.catalogs.refresh(&mut self.txn, &mut self.catalog).await?;
        if self.catalog.generation() != generation {
            self.resolve_path();
            self.confirm_same_roles()?;
            self.confirm_temporaries()?;
        }
        Ok(snapshot)
    }

    /// Sets the snapshot that a function's statements will read, and gives the one to put back.
    /// `statement` is that of the statement that calls it, if that has one.
    /// The second result counts a function that has a snapshot as an open statement.
    pub(crate) async fn pin_for(
        &mut self,
        function: &Function,
        statement: Option<&Snapshot>,
    ) -> Result<(Option<Snapshot>, Option<Arc<()>>)> {
        let pinned = match statement.or(self.exec.pinned.as_ref()) {
            _ if function.volatility == Volatility::Volatile => None,
            // A foreign key's action reads the newest rows under a lock, which guards no function's reads.
            Some(snapshot) => Some(self.txn.for_unguarded_reads(snapshot).sql()?),
            None => {
                self.outwait_failover().await?;
                Some(self.txn.statement().sql()?)
            }
        };
        let open = pinned.as_ref().map(|_| self.exec.open_statement());
        Ok((std::mem::replace(&mut self.exec.pinned, pinned), open))
    }

    /// Call when the catalog, the current role or the `search_path` setting has changed.
    pub fn resolve_path(&mut self) {
        let names = &self.session.settings.search_path;
        let temporary = self.temporary_schema();
        self.path = self.catalog.search_path(self.session.role(), names, temporary);
        self.update_scope();
        self.env.names = Some(Arc::new(self.namer()));
    }

    /// Asks a question of another catalog, as if it were this session's.
    pub(crate) fn with_catalog<T>(
        &mut self,
        catalog: Arc<Catalog>,
        ask: impl FnOnce(&Context) -> T,
    ) -> T {
        let own = std::mem::replace(&mut self.catalog, catalog);
        self.resolve_path();
        let answer = ask(self);
        self.catalog = own;
        self.resolve_path();
        answer
    }

    /// Whether a `READ ONLY` transaction forbids writing to this relation: all but temporary ones.
    pub(crate) fn is_read_only(&self, relation: Oid) -> bool {
        let is_temporary = |it: &Arc<Relation>| self.catalog.is_temporary(it.schema);
        self.exec.read_only && !self.catalog.relation(relation).is_some_and(is_temporary)
    }

    #[inline]
    fn unreadable_indexes(&self) -> &AvoidedIndexes {
        static NONE: AvoidedIndexes = AvoidedIndexes { trees: Vec::new(), variant: 0 };
        if self.exec.pinned.is_some() { &self.exec.newer_indexes } else { &NONE }
    }

    /// Changes whenever plans must be made again, other than for the role, the path or a setting.
    #[inline]
    pub(crate) fn plan_generation(&self) -> u64 {
        self.catalog.plan_generation(&self.path) ^ self.unreadable_indexes().variant
    }

    /// What the binder and the planner may know of this session.
    #[inline]
    pub(crate) fn plan_env(&self) -> PlanEnv<'_> {
        PlanEnv {
            catalog: &self.catalog,
            path: &self.path,
            eval: &self.env,
            uncommitted_labels: &self.exec.new_labels,
            unreadable_indexes: &self.unreadable_indexes().trees,
            relied_on: self.relied_on(),
            moments: &self.session.moments,
            in_immutable: self.exec.in_immutable,
            system_functions: crate::pg_catalog::functions,
        }
    }

    /// Names objects as this session would.
    pub fn namer(&self) -> Namer {
        Namer { catalog: self.catalog.clone(), path: self.path.clone() }
    }

    /// Like [`Context::refresh_catalog`], but does not take the transaction's snapshot.
    pub async fn peek_at_catalog(&mut self) -> Result<()> {
        if self.txn.isolation() == Isolation::ReadCommitted || self.txn.has_writes() {
            // It is no query, so the isolation level may still be chosen after it.
            let has_queried = self.session.has_queried;
            let refreshed = self.refresh_catalog().await;
            self.session.has_queried = has_queried;
            return refreshed;
        }
        let mut aside = self.txn.client().engine().connect(0).begin(Isolation::ReadCommitted);
        self.catalogs.refresh(&mut aside, &mut self.catalog).await?;
        self.resolve_path();
        self.confirm_same_roles()?;
        aside.rollback().wait().await.sql()
    }

    /// Lets other tasks run if this one has had its turn, and notices a cancel. Call it once for
    /// each pass of any loop that a client can make long.
    #[inline]
    pub async fn maybe_yield(&mut self) -> Result<()> {
        /// A pass is taken to cost as much as writing a row.
        const PASS_ROWS: usize = 16;
        self.spend(PASS_ROWS).await
    }

    /// Counts work that cost as much as scanning `rows` rows, yields once there has been a turn's
    /// worth, and notices a cancel. Work is counted and not timed, so that a short transaction
    /// never yields while it holds a lock, however long the machine stalled it.
    #[inline]
    pub(crate) async fn spend(&mut self, rows: usize) -> Result<()> {
        self.exec.work += rows;
        if self.exec.work >= TURN_ROWS {
            self.exec.work = 0;
            self.exec.turns += 1;
            tokio::task::yield_now().await;
        }
        self.session.check_interrupt()
    }
}
