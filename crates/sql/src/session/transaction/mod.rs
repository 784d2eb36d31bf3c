//! Beginning and ending transactions, and the statements that ask for it.

pub(super) mod exported;
pub(crate) mod state;
pub(super) mod transaction_ids;
pub(super) mod unguarded;

use std::sync::Arc;

use ledgerline_catalog::{Catalog, EngineResult};
use ledgerline_engine::{self as engine, Ticket, Transaction};
use ledgerline_memory::Charge;
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::protobuf::{TransactionStmt, TransactionStmtKind as Kind};

use self::state::{TransactionMark, TransactionState};
use super::backend::Interrupt;
use super::{OpenId, Reveals, Session, Severity, Tag};
use crate::context::CallState;
use crate::settings::{Mark, Modes};
use crate::{Context, ddl};

/// Bounds a transaction's memory, which the engine's own limit on writes does not.
const MAX_SAVEPOINTS: usize = 100_000;
/// Bounds the catalog objects that savepoints keep. With DDL between them, each keeps a catalog of
/// its own.
const MAX_SAVED_OBJECTS: usize = 10_000_000;

/// Where the client's transaction block stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Block {
    /// There is none: the transaction ends with the query string, or at the next Sync.
    None,
    Open,
    /// Its work since the last savepoint is undone, and it takes nothing but a rollback.
    Failed,
}

/// All that a rollback to a savepoint, or an exception handler, puts back.
pub struct Savepoint {
    /// The engine's own savepoint, which covers writes and locks.
    writes: engine::Savepoint,
    catalog: Arc<Catalog>,
    settings: Mark,
    transaction: TransactionMark,
    paused_queries: u64,
}

pub(crate) struct RetryPoint {
    drawn: crate::sequence::Drawn,
    savepoint: Savepoint,
    notices: usize,
    slot_moves: u64,
}

pub(super) struct NamedSavepoint {
    name: String,
    savepoint: Savepoint,
    /// Portals with this number or a higher one were opened after it.
    portals: u64,
    /// The objects in all the distinct catalogs that it and the earlier savepoints keep.
    saved_objects: usize,
    _memory: Charge,
}

impl Context {
    /// Begins a transaction with the session's default modes. The engine's transaction is
    /// restarted, so that it knows whether this node is now the writer or a replica.
    pub(crate) fn begin(&mut self) {
        self.begin_with(self.session.settings.default_modes);
    }

    fn begin_with(&mut self, modes: Modes) {
        self.transaction = TransactionState::open(modes);
        self.txn.restart(modes.isolation.in_engine());
        self.env.transaction_time = self.env.statement_time;
    }

    /// Call once a transaction has begun for the client. It may be in a later term than the last one,
    /// and must not build on anything that a failover has taken from the session since.
    #[inline]
    pub(crate) fn confirm_nothing_lost(&mut self) -> Result<()> {
        // A routine, a query string or a pipeline does not wait for its commits to be durable (R2).
        if self.session.handed_over.check().transpose().sql()?.is_some() {
            self.session.handed_over = Default::default();
        }
        self.session.owed.ticket.check().transpose().sql()?;
        if self.txn.client().has_lost_session_lock() {
            self.session.backend.interrupt(Interrupt::LocksLost);
            return self.session.check_interrupt();
        }
        if self.session.listener.as_ref().is_some_and(|listener| listener.end_if_deposed()) {
            return self.session.check_interrupt();
        }
        self.confirm_temporaries()
    }

    /// Commits, or rolls back and fails. It returns once the commit is ordered, which is before it
    /// is durable: the ticket is left in `session.owed`, and holds back the next replies (R2).
    pub(crate) async fn commit(&mut self) -> Result<()> {
        // First do the work that SQL leaves for the commit: deferred constraints, temporary tables,
        // and changes to the catalog. A failure here is a plain rollback.
        let mut checked = self.check_deferred().await;
        // A deferred trigger may have left one open.
        self.close_adopted_cursors(0);
        if checked.is_ok() && self.session.temporaries.is_some() && self.txn.has_writes() {
            checked = Box::pin(ddl::temporary::before_commit(self)).await;
        }
        let is_serializable = self.txn.isolation() == engine::Isolation::Serializable;
        if checked.is_ok() && is_serializable && self.txn.has_writes() {
            checked = Box::pin(self.confirm_definitions()).await;
        }
        if checked.is_ok() && self.catalog.is_changed() {
            let seal =
                self.catalogs.seal(&mut self.txn, &self.catalog, self.transaction.first_draw);
            checked = Box::pin(seal).await;
        }
        let id = self.transaction.transaction_id.take();
        if let Some(id) = id.as_ref().filter(|_| checked.is_ok() && self.txn.has_writes()) {
            checked = Box::pin(id.mark(&mut self.txn)).await;
        }
        let notifies = self.transaction.pending_notify.as_ref().is_some_and(|it| it.notifies());
        let wrote = self.txn.has_writes() || id.is_some() || notifies;
        let backend = &self.session.backend;
        let begin = || if wrote { backend.begin_commit() } else { backend.check_interrupt() };
        if let Err(error) = checked.and_then(|()| begin()) {
            self.roll_back();
            return Err(error);
        }
        // Then have the engine order the commit.
        let new_oids = self.catalog.objects_undone(None);
        let pending_notify = self.transaction.pending_notify.take();
        self.end();
        let unmarked = id.as_ref().filter(|_| !self.txn.has_writes());
        let committed = match pending_notify {
            None if unmarked.is_none() => self.txn.commit_in_place().await.sql(),
            None => Box::pin(self.commit_and_mark(unmarked)).await,
            Some(pending) => Box::pin(self.commit_and_notify(pending, unmarked)).await,
        };
        if wrote {
            self.session.backend.end_commit(committed.is_ok());
        }
        let session = &mut self.session;
        session.count_transaction(committed.is_ok());
        // Last, keep or undo what the transaction did to the session. Even a failure's reply must
        // wait for what the transaction read.
        let result = match committed {
            Ok(ticket) => {
                session.owed.ticket.merge(ticket);
                session.owed.has_commit |= wrote;
                session.settings.commit();
                Ok(())
            }
            Err(error) => {
                session.drawn.forget(&new_oids);
                session.owed.ticket.merge(self.txn.ticket());
                session.settings.roll_back();
                Err(error)
            }
        };
        self.apply_settings();
        match result.is_err() || self.session.replication.moves.is_empty() {
            true => result,
            false if wrote => Box::pin(self.follow_commit_with_slot_moves()).await,
            false => Box::pin(self.commit_slot_moves()).await.map(drop),
        }
    }

    /// Commits as [`Context::commit`] does, and deals with the portals: a `WITH HOLD` cursor is
    /// read to its end and kept, and the others are closed.
    pub(super) async fn commit_with_portals(&mut self) -> Result<()> {
        if self.session.portals.named().any(|(_, it)| it.cursor.hold) {
            Box::pin(self.read_held_cursors()).await?;
        }
        self.session.portals.close_unheld();
        self.commit().await?;
        self.session.portals.keep_held();
        Ok(())
    }

    /// Has the engine order the commit, which must have no seniors to wait for. `unmarked` is the id
    /// of a transaction that has only read, whose mark the ticket then covers.
    pub(crate) async fn commit_and_mark(&mut self, unmarked: Option<&OpenId>) -> Result<Ticket> {
        let ticket = self.txn.commit_past_seniors().await.sql()?;
        match unmarked {
            Some(id) => id.mark_aside(ticket).await,
            None => Ok(ticket),
        }
    }

    /// Commits what the client has asked for outside its own transaction, so that no rollback undoes
    /// it. As with [`Context::commit`], it is the next replies that wait for it to be durable.
    pub(crate) async fn commit_aside(&mut self, txn: Transaction) -> Result<()> {
        self.session.backend.begin_commit()?;
        let committed = txn.commit().await.sql();
        self.end_commit_aside(committed)
    }

    pub(super) fn end_commit_aside(&mut self, committed: Result<Ticket>) -> Result<()> {
        self.session.backend.end_commit(committed.is_ok());
        self.session.owed.ticket.merge(committed?);
        self.session.owed.has_commit = true;
        self.forbid_repeating();
        Ok(())
    }

    pub(crate) fn roll_back(&mut self) {
        self.session.drawn.forget(&self.catalog.objects_undone(None));
        self.end();
        let ticket = self.txn.rollback_in_place();
        self.session.count_transaction(false);
        self.session.owed.ticket.merge(ticket);
        self.session.settings.roll_back();
        self.apply_settings();
    }

    /// Closes the portals from `number` on, none of which has then consumed a slot's changes.
    fn abort_portals(&mut self, number: u64) {
        self.session.portals.close_since(number);
        self.session.replication.moves.forget_due();
    }

    fn end(&mut self) {
        self.transaction = TransactionState::ended(self.transaction.modes);
        self.calls = CallState::default();
        self.catalog.expire();
        self.env.holdings.forget();
    }

    pub(crate) fn savepoint(&mut self) -> Savepoint {
        let writes = self.txn.savepoint();
        self.savepoint_at(writes)
    }

    /// Where a statement starts that may have to be run again.
    pub(crate) fn retry_point(&mut self) -> RetryPoint {
        let writes = self.txn.retry_point();
        RetryPoint {
            drawn: self.session.drawn.clone(),
            savepoint: self.savepoint_at(writes),
            notices: self.session.notices.len(),
            slot_moves: self.session.replication.moves.mark(),
        }
    }

    /// Rolls back to `point` in order to run a statement again, but keeps the locks taken since.
    /// Returns false, with nothing undone, if the engine cannot do that.
    pub(crate) fn retry_from(&mut self, point: RetryPoint) -> bool {
        let Some(writes) = self.txn.prepare_retry(point.savepoint.writes) else { return false };
        self.session.drawn = point.drawn;
        self.return_to(&Savepoint { writes, ..point.savepoint });
        self.session.notices.truncate(point.notices);
        self.session.replication.moves.forget_since(point.slot_moves);
        true
    }

    fn savepoint_at(&mut self, writes: engine::Savepoint) -> Savepoint {
        Savepoint {
            writes,
            catalog: self.catalog.clone(),
            settings: self.session.settings.mark(),
            transaction: self.transaction.mark(),
            paused_queries: self.exec.paused_queries.mark(),
        }
    }

    pub(crate) fn return_to(&mut self, savepoint: &Savepoint) {
        let Savepoint { writes, catalog, settings, transaction, paused_queries } = savepoint;
        self.txn.rollback_to(*writes);
        self.exec.paused_queries.undo_since(*paused_queries);
        self.transaction.return_to(transaction);
        self.session.settings.return_to(settings.clone());
        // A committed catalog has nothing to undo, and may be newer than the savepoint's.
        if self.catalog.is_changed() && !Arc::ptr_eq(&self.catalog, catalog) {
            self.session.drawn.forget(&self.catalog.objects_undone(Some(catalog)));
            self.catalog = catalog.clone();
            self.resolve_path();
        }
        self.apply_settings();
    }

    /// Ends what lasts only as long as a savepoint, whether that is released or rolled back to.
    pub(crate) fn leave(&mut self, savepoint: &Savepoint) {
        self.transaction.leave(&savepoint.transaction);
    }
}

impl Session {
    /// Runs `BEGIN`, `COMMIT`, `ROLLBACK`, or a statement about a savepoint.
    pub(crate) async fn control(&mut self, statement: &TransactionStmt) -> Result<Tag> {
        let name = &statement.savepoint_name;
        match statement.kind() {
            kind @ (Kind::TransStmtBegin | Kind::TransStmtStart) => {
                if self.block == Block::Open {
                    self.warn(error!(
                        ACTIVE_SQL_TRANSACTION,
                        "there is already a transaction in progress"
                    ));
                }
                self.cx.set_modes(&statement.options)?;
                self.set_block(Block::Open);
                Ok(Tag::Plain(if kind == Kind::TransStmtBegin {
                    "BEGIN"
                } else {
                    "START TRANSACTION"
                }))
            }
            Kind::TransStmtCommit => {
                self.end_block(self.block != Block::Failed, statement.chain).await
            }
            Kind::TransStmtRollback => self.end_block(false, statement.chain).await,
            Kind::TransStmtSavepoint => {
                self.require_block("SAVEPOINT")?;
                self.push_savepoint(name)?;
                Ok(Tag::Plain("SAVEPOINT"))
            }
            Kind::TransStmtRelease => {
                let depth = self.find_savepoint("RELEASE SAVEPOINT", name)?;
                self.cx.leave(&self.savepoints[depth].savepoint);
                self.savepoints.truncate(depth);
                self.cx.transaction.has_savepoint = depth > 0;
                Ok(Tag::Plain("RELEASE"))
            }
            Kind::TransStmtRollbackTo => {
                let depth = self.find_savepoint("ROLLBACK TO SAVEPOINT", name)?;
                self.savepoints.truncate(depth + 1);
                self.undo_innermost();
                self.set_block(Block::Open);
                self.reveal(Reveals::Anything);
                Ok(Tag::Plain("ROLLBACK"))
            }
            _ => Err(SqlError::unsupported("two-phase commit")),
        }
    }

    fn push_savepoint(&mut self, name: &str) -> Result<()> {
        if self.savepoints.len() >= MAX_SAVEPOINTS {
            bail!(PROGRAM_LIMIT_EXCEEDED, "a transaction can have {MAX_SAVEPOINTS} savepoints");
        }
        let saved_objects = match self.savepoints.last() {
            Some(last) if Arc::ptr_eq(&last.savepoint.catalog, &self.cx.catalog) => {
                last.saved_objects
            }
            Some(last) => last.saved_objects + self.cx.catalog.objects().count(),
            None => 0,
        };
        if saved_objects > MAX_SAVED_OBJECTS {
            return Err(error!(
                PROGRAM_LIMIT_EXCEEDED,
                "this transaction has too many savepoints with changes of schema between them"
            )
            .with_hint("Release the savepoints that are no longer needed."));
        }
        // The list may have twice the room that it needs.
        let _memory = self.cx.account().charge_for(2 * size_of::<NamedSavepoint>() + name.len())?;
        let savepoint = self.cx.savepoint();
        let portals = self.cx.session.portals.next_number();
        self.savepoints.push(NamedSavepoint {
            name: name.into(),
            savepoint,
            portals,
            saved_objects,
            _memory,
        });
        self.cx.transaction.has_savepoint = true;
        Ok(())
    }

    /// Commits or rolls back the block. With `chain`, it begins another with the same modes.
    async fn end_block(&mut self, commit: bool, chain: bool) -> Result<Tag> {
        let word = if commit { "COMMIT" } else { "ROLLBACK" };
        if chain && self.refusals.is_stand_in {
            return Err(error!(
                IN_FAILED_SQL_TRANSACTION,
                "cannot chain to a transaction whose start was refused"
            )
            .with_hint("Send ROLLBACK, and begin again."));
        } else if chain {
            self.require_block(&format!("{word} AND CHAIN"))?;
        } else if self.block == Block::None {
            self.warn(error!(NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
        }
        let modes = self.cx.transaction.modes;
        self.set_block(Block::None);
        if commit {
            self.commit().await?;
        } else {
            self.roll_back();
        }
        if chain {
            self.cx.begin_with(modes);
            self.cx.confirm_nothing_lost()?;
            self.set_block(Block::Open);
        }
        Ok(Tag::Plain(word))
    }

    pub(crate) fn commit(&mut self) -> impl Future<Output = Result<()>> {
        self.savepoints.clear();
        self.cx.commit_with_portals()
    }

    pub(crate) fn roll_back(&mut self) {
        self.savepoints.clear();
        self.cx.abort_portals(0);
        if self.cx.transaction.is_open {
            self.cx.roll_back();
        }
    }

    /// Rolls back to the innermost savepoint, or the whole transaction if there is none. After an
    /// error this is done at once and not at the client's `ROLLBACK`, or a deadlock's victim would
    /// keep its locks.
    pub(super) fn undo_innermost(&mut self) {
        self.cx.abandon_request();
        match self.savepoints.last() {
            Some(innermost) => {
                self.cx.abort_portals(innermost.portals);
                self.cx.return_to(&innermost.savepoint);
            }
            None => self.roll_back(),
        }
    }

    pub(crate) fn set_block(&mut self, block: Block) {
        (self.block, self.refusals.is_stand_in) = (block, false);
        self.cx.session.in_block = block != Block::None;
    }

    pub(super) fn require_block(&self, statement: &str) -> Result<()> {
        if self.block == Block::None {
            bail!(NO_ACTIVE_SQL_TRANSACTION, "{statement} can only be used in transaction blocks");
        }
        Ok(())
    }

    fn find_savepoint(&self, statement: &str, name: &str) -> Result<usize> {
        self.require_block(statement)?;
        let depth = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        depth.ok_or_else(|| {
            error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }

    fn warn(&mut self, warning: SqlError) {
        self.cx.session.notice(Severity::Warning, warning);
    }
}
