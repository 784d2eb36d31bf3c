//! What a statement runs in.
//!
//! Each field of a session is in the value that has its lifetime, and that value is dropped whole.
//! The table in this crate's README says which value ends when.

use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, CatalogCache, EngineResult, Function, Namer, Oid, Relation, SearchPath,
};
use ledgerline_engine::{Isolation, Snapshot, Transaction};
use ledgerline_memory::Account;
use ledgerline_planner::PlanEnv;
use ledgerline_value::{self as value, Result, Volatility};

use crate::exec::modify::{ActionPlans, TablesInUse};
use crate::routine::Buffers;
use crate::session::transaction::state::{AvoidedIndexes, TransactionState};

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
    pub(crate) calls: CallState,
    /// What SQL keeps for the transaction, beside the engine's `txn`.
    pub(crate) transaction: TransactionState,
    pub exec: ExecState,
    pub session: crate::session::State,
}

/// What the calls in progress impose on the statements inside them. Each call restores what it
/// has set, and a failed statement or the transaction's end drops the whole value.
#[derive(Default)]
pub(crate) struct CallState {
    /// Set by the executor while it calls a stable or immutable function, whose statements read
    /// with their caller's snapshot and may not write, or a system function that takes a snapshot.
    pub pinned: Option<Snapshot>,
    /// Set while an immutable function runs, and all that it calls, since an index may hold the result.
    pub(crate) in_immutable: bool,
    /// Set while a call that is not fenced runs, and all that it calls, since those may not write.
    pub(crate) is_unfenced: bool,
    /// How many triggers are running, one inside another.
    pub(crate) trigger_depth: i32,
}

/// The caches, buffers and counters that the executor keeps for a connection. All of them can be
/// made again, so a panic drops them.
#[derive(Default)]
pub struct ExecState {
    /// How many statements that write have begun.
    pub(crate) writes: u64,
    pub(crate) tables_in_use: TablesInUse,
    pub(crate) paused_queries: crate::routine::PausedQueries,
    pub(crate) action_plans: ActionPlans,
    pub(crate) domain_tests: crate::exec::domain::DomainTests,
    /// What `ledgerline_verify_step` has left for its next call.
    pub(crate) verifying: Option<Box<crate::verify::Carried>>,
    /// How many times the work of a transaction has come to [`TURN_ROWS`].
    pub(crate) turns: u64,
    pub(crate) moments: ledgerline_planner::moment::Moments,
    /// The version of the settings that [`Context::apply_settings`] last put into effect.
    pub(crate) applied_settings: u64,
    /// The buffers of the last routine that returned, for the next call to reuse.
    pub(crate) spare_buffers: Option<Buffers>,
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
            calls: CallState::default(),
            transaction: TransactionState::default(),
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

    /// Refuses to read tables in a standby region that is further behind than the session accepts.
    #[inline]
    pub(crate) fn check_region_lag(&self) -> Result<()> {
        let (node, limit) = (&self.session.node, self.session.settings.max_region_lag);
        let now = || node.engine.host().runtime.wall_micros();
        node.provenance.get().map_or(Ok(()), |it| it.check_region_lag(limit, now))
    }

    /// Takes a statement's snapshot, and brings `catalog` and `path` into line with it.
    pub(crate) async fn snapshot_with_catalog(&mut self) -> Result<Snapshot> {
        let generation = self.catalog.generation();
        if !std::mem::replace(&mut self.transaction.has_queried, true)
            && !self.transaction.modes.read_only
        {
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
        let pinned = match statement.or(self.calls.pinned.as_ref()) {
            _ if function.volatility == Volatility::Volatile => None,
            // A foreign key's action reads the newest rows under a lock, which guards no function's reads.
            Some(snapshot) => Some(self.txn.for_unguarded_reads(snapshot).sql()?),
            None => {
                self.outwait_failover().await?;
                Some(self.txn.statement().sql()?)
            }
        };
        let open = pinned.as_ref().map(|_| self.session.open_statement());
        Ok((std::mem::replace(&mut self.calls.pinned, pinned), open))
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
        self.transaction.modes.read_only
            && !self.catalog.relation(relation).is_some_and(is_temporary)
    }

    #[inline]
    fn unreadable_indexes(&self) -> &AvoidedIndexes {
        static NONE: AvoidedIndexes = AvoidedIndexes { trees: Vec::new(), variant: 0 };
        if self.calls.pinned.is_some() { &self.transaction.newer_indexes } else { &NONE }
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
            uncommitted_labels: &self.transaction.new_labels,
            unreadable_indexes: &self.unreadable_indexes().trees,
            moments: &self.exec.moments,
            relied_on: self.relied_on(),
            in_immutable: self.calls.in_immutable,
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
            let has_queried = self.transaction.has_queried;
            let refreshed = self.refresh_catalog().await;
            self.transaction.has_queried = has_queried;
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
        self.transaction.work += rows;
        if self.transaction.work >= TURN_ROWS {
            self.transaction.work = 0;
            self.exec.turns += 1;
            tokio::task::yield_now().await;
        }
        self.session.check_interrupt()
    }
}
