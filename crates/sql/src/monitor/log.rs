//! The log's lines about sessions.
//!
//! Whatever a client wrote goes in a field as a string, which the log quotes and escapes, and never
//! in the message. Strings, parameters and errors' details are left out, since any may hold a secret.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use ledgerline_catalog::Oid;
use ledgerline_value::{self as value, Reason, SqlError, Value, datetime, state, wire};
use pg_query::NodeEnum;

use super::text::{for_log, shorten};
use crate::Context;
use crate::session::{SESSION_LOG, Session, Statement};
use crate::settings::Logged;
use crate::statement::plan_cache::statement::Kind;

/// Writing a line takes longer than a payment, so a storm of failures must not write one for each.
const MAX_LINES_PER_SECOND: u64 = 100;

/// Logs a line with the fields that say whose it is.
macro_rules! session_line {
    ($cx:expr, $($rest:tt)*) => {{
        let cx: &Context = $cx;
        tracing::info!(
            target: SESSION_LOG,
            pid = cx.session.backend.pid,
            user = cx.catalog.role(cx.session.login_role).map(|role| &*role.name),
            database = cx.catalog.database_with(cx.session.tally.database).map(|it| &*it.name),
            application = cx.session.settings.get("application_name").map(shorten),
            $($rest)*
        )
    }};
}

/// Bounds the lines of one kind in each second.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Allowance {
    second: AtomicI64,
    wanted: AtomicU64,
    left_out: AtomicU64,
}

impl Allowance {
    fn take(&self) -> bool {
        let second = datetime::now() / 1_000_000;
        if self.second.load(Relaxed) != second && self.second.swap(second, Relaxed) != second {
            self.wanted.store(0, Relaxed);
        }
        let is_allowed = self.wanted.fetch_add(1, Relaxed) < MAX_LINES_PER_SECOND;
        self.left_out.fetch_add(u64::from(!is_allowed), Relaxed);
        is_allowed
    }

    pub fn report_left_out(&self, about: &str) {
        log_left_out(self.left_out.swap(0, Relaxed), about);
    }
}

pub(super) fn log_left_out(lines: u64, about: &str) {
    if lines > 0 {
        tracing::info!(target: SESSION_LOG, lines, about, "lines were left out");
    }
}

impl Session {
    #[inline]
    pub(super) fn log_start(&self, statement: &Statement) {
        if self.class_of(statement) <= self.cx.session.settings.logging.statements {
            self.log_statement(statement);
        }
    }

    #[cold]
    fn log_statement(&self, statement: &Statement) {
        let (started, statement) = (arrival(&self.cx), for_log(statement.written()));
        session_line!(&self.cx, started, statement, "a statement began");
    }

    /// The least value of `log_statement` under which it is logged.
    #[inline]
    fn class_of(&self, statement: &Statement) -> Logged {
        match &statement.kind {
            Kind::Plan(plan) if plan.modifies.is_some() => Logged::Mod,
            Kind::Utility => {
                statement.node.as_ref().map_or(Logged::All, |it| self.class_of_utility(it))
            }
            _ => Logged::All,
        }
    }

    /// Whatever is not listed counts as DDL, so that a new kind of statement cannot go unlogged.
    fn class_of_utility(&self, node: &NodeEnum) -> Logged {
        use NodeEnum::*;
        match node {
            ExecuteStmt(it) => self.prepared(&it.name).map_or(Logged::All, |prepared| {
                if matches!(prepared.kind, Kind::Plan(_)) {
                    self.class_of(prepared)
                } else {
                    Logged::All
                }
            }),
            ExplainStmt(it) => (it.query.as_ref().and_then(|query| query.node.as_ref()))
                .map_or(Logged::All, |subject| self.class_of_utility(subject)),
            CopyStmt(copy) if copy.is_from || copy.query.is_some() => Logged::Mod,
            CopyStmt(_)
            | VariableSetStmt(_)
            | VariableShowStmt(_)
            | PrepareStmt(_)
            | DeallocateStmt(_)
            | FetchStmt(_)
            | ClosePortalStmt(_)
            | DiscardStmt(_)
            | ListenStmt(_)
            | UnlistenStmt(_)
            | NotifyStmt(_)
            | LockStmt(_)
            | DoStmt(_)
            | ConstraintsSetStmt(_)
            | VacuumStmt(_)
            | CheckPointStmt(_) => Logged::All,
            _ => Logged::Ddl,
        }
    }

    #[inline]
    pub(super) fn log_end(&self, statement: &Statement, time: Duration, rows: u64) {
        let session = &self.cx.session;
        let logging = &session.settings.logging;
        if session.tally.rows_changed >= logging.min_rows_changed {
            self.log_cost("a statement updated or deleted many rows", statement, time, rows);
        } else if time >= logging.min_duration
            && (logging.min_duration.is_zero() || session.node.monitor.slow_lines.take())
        {
            self.log_cost("a statement was slow", statement, time, rows);
        }
    }

    #[cold]
    fn log_cost(&self, what: &str, statement: &Statement, time: Duration, rows: u64) {
        let (started, statement) = (arrival(&self.cx), for_log(statement.written()));
        let duration_ms = time.as_micros() as f64 / 1e3;
        let rows_changed = self.cx.session.tally.rows_changed;
        session_line!(&self.cx, started, duration_ms, rows, rows_changed, statement, "{what}");
    }

    /// Counts and logs an error that the client is about to get.
    pub(crate) fn note_failure(&mut self, error: &SqlError) {
        // Refusals have a metric of their own, and must stay cheap.
        if [state::INSUFFICIENT_RESOURCES, state::CANNOT_CONNECT_NOW].contains(&error.state) {
            return;
        } else if error.state == state::SNAPSHOT_TOO_OLD {
            self.cx.session.count_for_database(|counts| counts.snapshots_too_old += 1);
        } else if error.state == state::DEADLOCK_DETECTED {
            self.cx.session.count_for_database(|counts| counts.deadlocks += 1);
        }
        let session = &self.cx.session;
        let covers_errors =
            |name| !matches!(session.settings.get(name), Some("log" | "fatal" | "panic"));
        if !covers_errors("log_min_messages") || !session.node.monitor.failure_lines.take() {
            return;
        }
        let is_of_text = self.is_active && error.state != state::IN_FAILED_SQL_TRANSACTION;
        let mut text =
            self.text.as_deref().filter(|_| is_of_text && covers_errors("log_min_error_statement"));
        // From where the syntax goes wrong, a password may stand outside any quotes.
        if error.state == state::SYNTAX_ERROR {
            text = text.and_then(|text| text.get(..error.position? as usize));
        }
        session_line!(
            &self.cx,
            code = error.state.as_str(),
            error = without_values(error),
            statement = text.map(for_log),
            "a request failed"
        );
    }

    pub(crate) fn note_login(&mut self) {
        self.cx.session.count_for_database(|counts| counts.sessions += 1);
        self.cx.session.tally.has_client = true;
        if self.cx.session.settings.is_on("log_connections") {
            let peer = self.backend().address.map(tracing::field::display);
            session_line!(&self.cx, peer, "a client logged in");
        }
    }

    pub(crate) fn note_departure(&mut self) {
        let session = &mut self.cx.session;
        session.publish_tally();
        if session.tally.has_client && session.settings.is_on("log_disconnections") {
            let seconds = (datetime::now() - session.backend.started) / 1_000_000;
            session_line!(&self.cx, seconds, "a client left");
        }
    }
}

/// An error's message, up to its first quotation unless its class of errors quotes only names.
/// For a message that a routine wrote, this is the place where it did.
fn without_values(error: &SqlError) -> &str {
    const CLASSES: [&str; 9] = ["23", "25", "26", "2B", "34", "3D", "3F", "42", "55"];
    if error.reason == Some(Reason::Raised) {
        return shorten(error.context.iter().flat_map(|it| it.lines()).next().unwrap_or_default());
    }
    let message = shorten(&error.message);
    if CLASSES.contains(&&error.state.as_str()[..2]) && error.state != state::SYNTAX_ERROR {
        return message;
    }
    message.split('"').next().unwrap_or_default().trim_end_matches([':', ' '])
}

/// Logs a `SET ROLE` or `SET SESSION AUTHORIZATION`, the first time that a session takes that role.
/// Some programs take one for each request.
pub(crate) fn log_role_taken(cx: &mut Context, role: Oid) {
    if cx.session.settings.logging.statements >= Logged::Ddl && cx.session.roles_logged.insert(role)
    {
        session_line!(
            cx,
            role = cx.catalog.role(role).map(|it| &*it.name),
            "a session took a role"
        );
    }
}

/// Logs what a routine does to roles, of which its caller's text shows nothing.
pub(crate) fn log_nested_change_of_rights(cx: &Context, node: &NodeEnum) {
    use NodeEnum::*;
    let changes_rights =
        matches!(node, CreateRoleStmt(_) | AlterRoleStmt(_) | DropRoleStmt(_) | GrantRoleStmt(_));
    if changes_rights
        && cx.session.request.call_depth > 0
        && cx.session.settings.logging.statements >= Logged::Ddl
    {
        let statement = node.deparse(Default::default()).ok().map(|text| for_log(&text));
        session_line!(cx, started = arrival(cx), statement, "a routine's statement began");
    }
}

/// When the request arrived, in a form that `ledgerline restore --to-time` takes. Nothing that the
/// request commits is in a restore to that time.
fn arrival(cx: &Context) -> String {
    wire::to_text(&value::Context::new(), &Value::TimestampTz(cx.env.statement_time)).to_string()
}
