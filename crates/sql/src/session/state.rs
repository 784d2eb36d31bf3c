//! The part of a session that a running statement can see.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use ledgerline_catalog::Oid;
use ledgerline_engine::Ticket;
use ledgerline_memory::Charge;
use ledgerline_value::{Result, SqlError};
use rustc_hash::{FxHashMap, FxHashSet};

use super::portal::Portals;
use super::prepared::PreparedStatements;
use super::{Backend, Clearance, Notice, Severity, SharedState};
use crate::Context;
use crate::notify::Listener;
use crate::settings::Settings;

/// Bounds the notices that one statement can pile up before the client is sent any.
const MAX_NOTICE_BYTES: usize = 16 << 20;

/// Secret, so that no client can make its scope collide with another role's.
static HASH_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// What lasts as long as the connection, and survives a panic, apart from `request` and `statement`.
pub struct State {
    pub node: Arc<SharedState>,
    pub backend: Arc<Backend>,
    pub settings: Settings,
    /// The role that the client logged in as.
    pub login_role: Oid,
    /// The lap of each role that it has acted as. It may return to any of them without looking it up.
    pub(super) roles_taken: FxHashMap<Oid, u32>,
    /// The roles that the log says it has taken.
    pub(crate) roles_logged: FxHashSet<Oid>,
    pub(crate) tally: crate::monitor::Tally,
    /// True between `BEGIN` and its end, and in a query string of several statements.
    pub in_block: bool,
    pub(super) notices: Vec<Notice>,
    pub(super) notice_bytes: usize,
    pub(super) notice_memory: Charge,
    /// Whether it writes a subscription's rows, for which no trigger or foreign key acts.
    pub(crate) is_subscriber: bool,
    /// The names of the checks that a subscription's source has not validated, and so its rows may break.
    pub(crate) excused_checks: Vec<String>,
    /// What the next replies must wait for on behalf of transactions that have ended.
    pub(crate) owed: Clearance,
    /// The last statement's timeout, if it had one.
    pub(super) reply_timeout: Option<super::timeout::ReplyTimeout>,
    /// How long the request's first statement has already spent in a group that it left.
    pub(super) time_in_group: std::time::Duration,
    /// For the last commit whose reply the connection has taken, and may not have looked at yet.
    pub(super) handed_over: Ticket,
    /// What earlier replies have waited on, or still do while a pipelining client's requests run.
    pub(crate) earlier_replies: Ticket,
    /// Whether its node was the writer at the login or at the end of any request.
    pub(crate) has_seen_writer: bool,
    /// A keyed hash of the role, the search path and the time zone.
    pub(super) naming: u64,
    /// A keyed hash of the search path as it is written. What is compiled for groups has the bodies of
    /// `SECURITY DEFINER` routines in it, and to their owners that text may name other schemas.
    pub(super) written_path: u64,
    /// See [`super::Session::take_terminated`].
    pub(super) terminated: Vec<u64>,
    pub(crate) prepared: PreparedStatements,
    pub(crate) portals: Portals,
    pub(crate) listener: Option<Box<Listener>>,
    pub(crate) replication: crate::replication::Replication,
    /// Set once the session has made a temporary object.
    pub(crate) temporaries: Option<crate::ddl::temporary::Temporaries>,
    /// The sequence values that this session has drawn, which `currval` gives.
    pub drawn: crate::sequence::Drawn,
    /// Each statement and each stable function that has a snapshot holds a clone. Rows that a load
    /// spills would show in that snapshot, so a load spills only while it has the only one.
    pub(super) open: Arc<()>,
    pub(crate) request: RequestState,
    pub(super) statement: StatementState,
}

/// What the routines and the DDL of the running request have set. It survives a procedure's `COMMIT`.
/// Each call restores what it has set, and a failed request drops the whole value.
#[derive(Default)]
pub(crate) struct RequestState {
    /// The owner of the `SECURITY DEFINER` function that is running, or of the table whose code is.
    /// Change it only by [`Context::set_definer`].
    pub(crate) definer: Option<Oid>,
    /// Set inside [`Context::as_owner`], however many functions deep.
    pub(crate) restricted: bool,
    /// See [`Context::role_behind_key_action`].
    pub(super) behind_key_action: Option<Oid>,
    /// How many calls of routines are in progress. It is 0 in a client's own statement.
    pub(crate) call_depth: usize,
    /// The outermost DDL statement that is running, whose functions may run others.
    pub(crate) outer_ddl: Option<crate::ddl::nested::OuterDdl>,
    /// The present attempt of the innermost DDL statement that is running.
    pub(crate) ddl_attempt: Option<crate::ddl::Attempt>,
}

/// What the client's present statement has done. It is made anew as each one starts.
#[derive(Default)]
pub(super) struct StatementState {
    /// Whether the client's present statement may have changed more than rows, locks and sequences.
    pub(super) had_side_effects: bool,
    /// Whether `ON CONFLICT` has skipped a row in the client's present statement.
    pub(super) has_skipped_row: bool,
}

/// All that compiling depends on. What was compiled in one scope is good in any session with the
/// same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Scope {
    catalog: u64,
    pub(super) naming: u64,
    written_path: u64,
    settings: u64,
    in_immutable: bool,
}

impl Scope {
    /// Whether it has the session's present settings, whatever has become of the catalog.
    pub(crate) fn names_as(&self, cx: &Context) -> bool {
        self.naming == cx.session.naming
    }
}

impl Context {
    #[inline]
    pub(crate) fn scope(&self) -> Scope {
        let catalog = self.plan_generation();
        let (naming, written_path) = (self.session.naming, self.session.written_path);
        let settings = self.session.settings.for_groups.scope;
        Scope { catalog, naming, written_path, settings, in_immutable: self.calls.in_immutable }
    }

    /// Makes the context of a worker, which reads with `txn` and can evaluate built-in functions.
    /// It is no role, and no other session knows of it.
    pub(crate) fn fork(&self, txn: ledgerline_engine::Transaction) -> Context {
        let backend = Backend::new(self.session.backend.pid, None, txn.client().clone());
        let mut fork = Context::new(txn, State::new(self.session.node.clone(), backend));
        fork.catalogs = self.catalogs.clone();
        fork.session.tally.database = self.session.tally.database;
        fork.session.settings.return_to(self.session.settings.mark());
        (fork.catalog, fork.path) = (self.catalog.clone(), self.path.clone());
        let own = std::mem::replace(&mut fork.env, self.env.clone());
        fork.env.holdings = own.holdings;
        fork
    }

    /// Call before doing what may store a value in the session, or use one that a write left outside
    /// the tables, such as a sequence's current value or a deferred trigger's row (R2).
    pub(crate) fn note_side_effect(&mut self) {
        self.session.statement.had_side_effects = true;
        self.txn.note_side_effect();
        self.txn.recall_deferred_reads();
    }

    /// The statement's count then says that a key is taken, as a duplicate's error would (R2).
    pub(crate) fn note_skipped_row(&mut self) {
        self.session.statement.has_skipped_row = true;
    }

    /// Call when `path` or the time zone has changed.
    pub(crate) fn update_scope(&mut self) {
        let (settings, env) = (&self.session.settings, &self.env);
        let time_zone = settings.get("TimeZone");
        self.session.naming =
            HASH_KEY.hash_one((&self.path, time_zone, env.iso_intervals, env.day_first));
        self.session.written_path = HASH_KEY.hash_one(&self.session.settings.search_path);
    }
}

impl State {
    pub(crate) fn new(node: Arc<SharedState>, backend: Arc<Backend>) -> State {
        let settings = Settings::new(backend.client.account().charge());
        State {
            notice_memory: backend.client.account().charge(),
            node,
            backend,
            login_role: settings.session_role,
            roles_taken: FxHashMap::default(),
            roles_logged: FxHashSet::default(),
            tally: Default::default(),
            settings,
            in_block: false,
            notices: Vec::new(),
            notice_bytes: 0,
            is_subscriber: false,
            excused_checks: Vec::new(),
            owed: Clearance::default(),
            reply_timeout: None,
            time_in_group: Default::default(),
            handed_over: Default::default(),
            earlier_replies: Ticket::default(),
            has_seen_writer: false,
            naming: 0,
            written_path: 0,
            terminated: Vec::new(),
            prepared: PreparedStatements::default(),
            portals: Portals::default(),
            listener: None,
            replication: Default::default(),
            temporaries: None,
            drawn: Default::default(),
            open: Arc::default(),
            request: RequestState::default(),
            statement: StatementState::default(),
        }
    }

    pub(crate) fn open_statement(&self) -> Arc<()> {
        self.open.clone()
    }

    pub(crate) fn open_statements(&self) -> usize {
        Arc::strong_count(&self.open) - 1
    }

    /// `current_user`.
    #[inline]
    pub fn role(&self) -> Oid {
        self.request.definer.or(self.settings.role).unwrap_or(self.settings.session_role)
    }

    #[inline]
    pub fn check_interrupt(&self) -> Result<()> {
        self.backend.check_interrupt()
    }

    /// Queues a message for the client, such as "relation already exists, skipping". It is
    /// dropped if there is no room for it.
    pub fn notice(&mut self, severity: Severity, fields: SqlError) {
        let bytes = self.notice_bytes + fields.bytes();
        if severity >= self.settings.least_severity
            && self.notice_bytes < MAX_NOTICE_BYTES
            && self.notice_memory.cover(bytes).is_ok()
        {
            self.notice_bytes = bytes;
            self.notices.push(Notice { severity, fields });
        }
    }
}
