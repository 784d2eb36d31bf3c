//! One client's conversation: transactions, settings, prepared statements and portals.
//!
//! crates/server/README.md argues that it keeps rule R2.

pub(crate) mod backend;
mod census;
pub(crate) mod clearance;
pub(crate) mod cursor;
pub(crate) mod databases;
pub(crate) mod foresight;
mod functions;
mod group_calls;
mod grouped_replies;
pub(crate) mod identity;
pub(crate) mod login;
mod moved_state;
mod moving;
pub(crate) mod notice;
pub(crate) mod outcome;
pub(crate) mod output;
mod pids;
pub(crate) mod portal;
mod prepared;
mod provenance;
mod refusal;
pub(crate) mod requests;
mod resuming;
pub(crate) mod run;
pub(crate) mod state;
pub(crate) mod stream;
pub(crate) mod timeout;
pub(crate) mod transaction;
mod verbs;
pub(crate) mod views;

use std::sync::Arc;
use std::time::Duration;

pub use self::provenance::Provenance;
pub(crate) use self::transaction::exported::Export;
use self::transaction::state::TransactionState;
pub use self::transaction::transaction_ids::HorizonUpkeep;
pub(crate) use self::transaction::transaction_ids::{COUNTER as TRANSACTION_IDS, OpenId};
pub(crate) use crate::monitor::TreeEvent;
pub use crate::monitor::{Blocker, Overview, TableSize, TopStatement, Waiter};
pub use crate::replication::SlotUpkeep;
pub use crate::replication::subscriber::Launcher;
pub use crate::replication::subscriber::site::Home;
pub(crate) use crate::settings::set::{node_text, option_text};
pub(crate) use crate::statement::plan_cache::statement::Statement;
pub use backend::{
    Backend, Interrupt, MAX_CARRIED_SESSIONS, SUPERUSER_RESERVED_CONNECTIONS, SharedState,
};
use clearance::Reveals;
pub(crate) use functions::functions;
pub use group_calls::MayGroup;
pub(crate) use identity::StoredFor;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_value::panics::Panic;
use ledgerline_value::{SqlError, datetime, state as code};
pub use moved_state::{STATE_VERSION, TICKET};
pub use moving::{Told, cannot_move};
pub use notice::{Notice, Severity};
pub(crate) use output::verb;
pub use output::{Clearance, Formats, Output, Tag, write_row};
pub use refusal::Message;
pub(crate) use refusal::is_refusal;
pub use resuming::Refusal;
pub(crate) use run::run_utility;
pub use state::{Scope, State};
pub(crate) use stream::{Stream, check_held_bytes};
pub use transaction::Block;
pub(crate) use transaction::Savepoint;
pub(crate) use views::relations;

use crate::Context;

/// The target of the log's lines about sessions. They quote statements, so the console shows none.
pub const SESSION_LOG: &str = "ledgerline_sessions";

/// How much of its last statement an idle connection keeps, for `pg_stat_activity`.
const MAX_IDLE_TEXT_BYTES: usize = 1024;

/// A session that has more prepared statements than this is too unlikely to use any one next.
const MAX_PREFETCHED_STATEMENTS: usize = 4;

/// One client's session. What a running statement needs of it is in [`State`], inside `cx`; the
/// rest belongs to the protocol, and is here.
pub struct Session {
    pub(crate) cx: Context,
    pub(crate) block: Block,
    refusals: refusal::Refusals,
    /// The client's open savepoints, outermost first.
    savepoints: Vec<transaction::NamedSavepoint>,
    /// How many statements the current transaction has started. Only its first may commit from
    /// inside a procedure.
    statements_run: u64,
    /// Whether an Execute in this transaction has run a statement that PostgreSQL leaves uncommitted.
    is_in_pipeline: bool,
    /// What the replies since the last clearance tell the client of the open transaction's reads,
    /// which must be durable before they leave (R2).
    reveals: Reveals,
    /// The generation of the catalog that the client has last been shown, and that a clearance
    /// therefore covers.
    revealed_catalog: u64,
    /// The statement at hand, which errors' positions point into.
    pub(crate) text: Option<Arc<str>>,
    /// Whether a statement has begun since the last ReadyForQuery.
    pub(crate) is_active: bool,
    /// What cut short this request's wait for the writer, on a replica.
    wait_ended_by: Option<Interrupt>,
    reported: login::Reported,
    /// The role as it was when its password was proved, until its gateway has been told of it.
    proven: Option<Arc<ledgerline_catalog::Role>>,
}

/// An error as the client gets it.
pub struct Failure {
    /// Its position counts characters from 1.
    pub error: SqlError,
    /// The connection ends with it.
    pub is_fatal: bool,
}

impl Session {
    pub fn backend(&self) -> &Arc<Backend> {
        &self.cx.session.backend
    }

    pub fn block(&self) -> Block {
        self.block
    }

    pub fn in_transaction(&self) -> bool {
        self.cx.transaction.is_open || self.block != Block::None
    }

    /// Takes the serials of the carried sessions that this one has terminated. Its client must not be
    /// answered until their tickets have been revoked.
    #[inline]
    pub fn take_terminated(&mut self) -> Option<Vec<u64>> {
        let serials = &mut self.cx.session.terminated;
        (!serials.is_empty()).then(|| std::mem::take(serials))
    }

    fn statement_timeout(&self) -> Option<Duration> {
        self.cx.session.settings.statement_timeout
    }

    /// Whether it has at most read or prepared, and no other session waits for it. It looks at every wait.
    pub fn is_in_nobodys_way(&self) -> bool {
        let Backend { client, pid, .. } = &*self.cx.session.backend;
        (self.statements_run == 0 || self.cx.txn.has_only_read())
            && !client.engine().lock_waits().iter().any(|wait| wait.blocker == *pid)
    }

    /// How long the client may now be silent.
    #[inline]
    pub fn idle_limit(&self) -> Option<Duration> {
        let settings = &self.cx.session.settings;
        if self.in_transaction() {
            settings.idle_in_transaction_timeout
        } else {
            settings.idle_session_timeout
        }
    }

    /// Lets an idle transaction give up its last statement's view, if it has been open for a while.
    /// Call it each time that the connection finds itself waiting for its client.
    #[inline]
    pub fn rest(&mut self) {
        if self.cx.session.backend.take_old_transaction() && self.cx.transaction.is_open {
            self.cx.txn.release_old_view();
        }
    }

    /// Lists what the connection reads of the session whenever it is woken.
    pub fn add_waiting_working_set(&self, set: &mut WorkingSet) {
        let state = &self.cx.session;
        set.add(&self.block);
        set.add(&self.cx.transaction.is_open);
        set.add(&state.listener);
        set.add(&state.settings);
        set.add(&state.settings.idle_session_timeout);
        state.backend.client.add_idle_working_set(set);
    }

    /// Lists the memory that a short request touches, beyond the [`Backend`], so that the
    /// connection can prefetch it into the processor's cache.
    pub fn add_working_set(&self, set: &mut WorkingSet) {
        let state = &self.cx.session;
        set.add(self);
        self.cx.txn.add_working_set(set);
        set.add_arc(&self.cx.env.holdings);
        state.settings.add_working_set(set);
        state.portals.add_working_set(set);
        if let Some(buffers) = &self.cx.exec.spare_buffers {
            buffers.add_working_set(set);
        }
        if state.prepared.len() <= MAX_PREFETCHED_STATEMENTS {
            for (name, prepared) in state.prepared.iter() {
                set.add(name);
                set.add(name.as_str());
                set.add_counts(&prepared.statement);
            }
        }
    }

    /// The error that ends a connection which has been silent past [`Session::idle_limit`].
    pub fn idle_error(in_transaction: bool) -> SqlError {
        let (state, which) = match in_transaction {
            true => (code::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
            false => (code::IDLE_SESSION_TIMEOUT, "idle-session"),
        };
        SqlError::new(state, format!("terminating connection due to {which} timeout"))
    }

    #[inline]
    pub fn send_notices(&mut self, out: &mut impl Output) {
        let state = &mut self.cx.session;
        if !state.notices.is_empty() {
            for notice in &std::mem::take(&mut state.notices) {
                out.notice(notice);
            }
            state.notice_memory.shrink_to(0);
            state.notice_bytes = 0;
            self.reveals = Reveals::Anything;
        }
    }

    /// Makes the session sound after a request has panicked, and gives the error to [`fail`] with.
    ///
    /// The whole transaction is rolled back, and its savepoints with it: the request may have been
    /// half-way through something that a savepoint does not restore, such as the deferred checks.
    ///
    /// [`fail`]: Session::fail
    #[cold]
    pub fn recover(&mut self, panic: &Panic) -> SqlError {
        self.roll_back();
        // Nothing that an interrupted call had set, such as another role's rights, may survive.
        self.cx.transaction = TransactionState::ended(self.cx.transaction.modes);
        self.cx.calls = Default::default();
        self.cx.exec = Default::default();
        self.cx.session.request = Default::default();
        self.cx.session.in_block = self.block != Block::None;
        self.cx.apply_settings();
        self.cx.resolve_path();
        let message = format!("internal error at {}", panic.location);
        // A commit that has its place in the order must never be reported as failed (R2).
        if self.cx.session.backend.has_committed() {
            self.cx.session.backend.interrupt(Interrupt::Terminate);
        }
        SqlError::new(code::INTERNAL_ERROR, message)
            .with_detail("The transaction was rolled back, with all its savepoints.")
            .with_hint("This is a bug in Ledgerline. The node's log has more.")
    }

    /// The start of the statement at hand, for the log.
    pub fn statement_excerpt(&self) -> String {
        crate::monitor::for_log(self.text.as_deref().unwrap_or_default())
    }

    /// Handles a request's error: rolls back to the innermost savepoint, or the whole transaction,
    /// marks an open block as failed, and gives the error as the client is to get it.
    #[cold]
    pub fn fail(&mut self, mut error: SqlError) -> Failure {
        let backend = &self.cx.session.backend;
        if let Some(why) = self.wait_ended_by.take()
            && error.state == code::CANNOT_CONNECT_NOW
        {
            error = backend::interrupted(why as u8);
        }
        // The engine only knows that it was canceled. The backend knows whether by a user, a
        // timeout or a termination.
        if let (code::QUERY_CANCELED, Err(why)) = (error.state, backend.check_interrupt()) {
            error.state = why.state;
            error.message = why.message.clone();
        }
        self.cx.session.owed.is_canceled |= backend.forget_cancel().is_some();
        // A pool that wants the writer would keep this connection for good. Closing it sends the
        // client back to its list of hosts.
        let demoted = self.cx.sends_client_to_writer(&mut error);
        // A failover may take a drop back, so the cache's last finding is not enough.
        let is_dropped = error.state == code::DATABASE_DROPPED && self.cx.catalogs.is_dropped();
        let is_fatal = demoted || backend.is_terminated() || is_dropped;
        let Failure { mut error, is_fatal } =
            backend.judge(Failure { error, is_fatal }, self.cx.is_on_former_writer());
        backend.activity.lock().has_failed = true;
        self.note_failure(&error);

        self.reveal(Reveals::Anything);
        self.undo_innermost();
        match self.block {
            Block::None => self.cx.session.in_block = false,
            _ => self.block = Block::Failed,
        }
        // Positions are kept as byte offsets, and the protocol counts characters from 1.
        let before = |offset| self.text.as_deref()?.get(..offset as usize);
        error.position =
            error.position.and_then(before).map(|text| text.chars().count() as u32 + 1);
        Failure { error, is_fatal }
    }

    #[inline]
    pub(crate) fn start_request(&mut self) {
        self.cx.env.statement_time = datetime::now();
    }

    /// Shows the session as running `text` in `pg_stat_activity`. The first call of a request also
    /// discards a cancel that arrived while the session was idle.
    #[inline]
    fn show_activity(&mut self, text: &Arc<str>) {
        let same = self.text.as_ref().is_some_and(|known| Arc::ptr_eq(known, text));
        if !std::mem::replace(&mut self.is_active, true) {
            if self.wait_ended_by != Some(Interrupt::Cancel) {
                self.cx.session.backend.forget_cancel();
            }
        } else if same {
            return;
        }
        let mut activity = self.cx.session.backend.activity.lock();
        if !same {
            self.text = Some(text.clone());
            activity.query = Some(text.clone());
        }
        let env = &self.cx.env;
        (activity.state, activity.has_failed) = ("active", false);
        activity.query_started = Some(env.statement_time);
        activity.state_changed = activity.query_started;
        let in_transaction = self.cx.transaction.is_open;
        activity.transaction_started =
            Some(if in_transaction { env.transaction_time } else { env.statement_time });
    }

    /// Call before each ReadyForQuery. `report` is given the settings that the client must be told.
    #[inline]
    pub fn become_idle(&mut self, mut report: impl FnMut(&str, &str)) {
        (self.is_active, self.refusals.wants_block) = (false, false);
        (self.wait_ended_by, self.cx.session.time_in_group) = Default::default();
        self.cx.session.has_seen_writer |= !self.cx.is_standby();
        self.reported.update(&self.cx, |name, value| {
            // A write may have made the setting from a row, by `set_config`.
            self.reveals = self.reveals.max(Reveals::Rows);
            report(name, value);
        });
        let mut activity = self.cx.session.backend.activity.lock();
        activity.state = match self.block {
            Block::None => "idle",
            Block::Open => "idle in transaction",
            Block::Failed => "idle in transaction (aborted)",
        };
        activity.state_changed = Some(datetime::now());
        activity.transaction_started.take_if(|_| self.block == Block::None);
        if let Some(text) = self.text.take_if(|text| text.len() > MAX_IDLE_TEXT_BYTES) {
            activity.query =
                Some(String::from_utf8_lossy(&text.as_bytes()[..MAX_IDLE_TEXT_BYTES]).into());
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.note_departure();
        self.cx.session.backend.client.unlock_all_for_session();
        self.cx.session.node.forget(&self.cx.session.backend);
        if self.cx.session.temporaries.is_some() {
            crate::ddl::temporary::tidy_soon(&self.cx.session.node, self.cx.catalogs.database());
        }
    }
}
