//! Running a portal, and sending what it gives.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{Coercion, NO_TYPMOD, Result, SqlError, Type, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{DiscardMode, ExecuteStmt, ExplainStmt, PrepareStmt};

use super::portal::{Portal, Progress};
use super::{Formats, Output, Reveals, Session, Statement, Stream, Tag};
use crate::statement::plan_cache::statement::{Kind, inner};
use crate::statement::scalar::Scalar;
use crate::statement::{Arguments, explain, resolve_type};
use crate::{Context, ddl, routine};

impl Session {
    /// Starts the portal's statement if it is new, and writes up to `max_rows` of its rows to
    /// `out`. With `describes`, as in the simple protocol, the columns' description is written
    /// first.
    pub(crate) async fn run(
        &mut self,
        portal: &mut Portal,
        max_rows: usize,
        describes: bool,
        out: &mut impl Output,
    ) -> Result<Tag> {
        if self.has_slot_moves_in_block() {
            Box::pin(self.commit_closed_portals_moves()).await?;
        }
        if std::mem::take(&mut portal.is_only_bound) {
            self.statements_run += 1;
        }
        // Start the statement. Most of those that have no rows to give return from here.
        if portal.progress == Progress::Ready {
            self.statements_run += 1;
            self.cx.session.statement = Default::default();
            portal.progress = Progress::Done;
            let statement = portal.statement.as_ref().expect("an open portal has a statement");
            match (&statement.kind, statement.node.as_deref()) {
                // It reads no row, so inside a block it need not wait for the rows before it.
                (_, Some(NodeEnum::VariableSetStmt(set))) => {
                    let tag = Box::pin(self.cx.set(set)).await?;
                    self.note_catalog_revealed();
                    return Ok(Tag::Plain(tag));
                }
                (Kind::Plan(_), _) => self.start_plan(portal, max_rows, describes).await?,
                (Kind::Control, Some(NodeEnum::TransactionStmt(control))) => {
                    return self.control(control).await;
                }
                _ => {
                    if let Some(tag) =
                        Box::pin(self.start_other(portal, max_rows, describes, out)).await?
                    {
                        self.reveal(Reveals::Anything);
                        return Ok(tag);
                    }
                }
            }
            portal.progress = Progress::Started;
        } else if portal.progress == Progress::Failed || portal.columns().is_none() {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run");
        }

        let statement = portal.statement.as_ref().expect("an open portal has a statement");
        // A write without `RETURNING` has run to its end, and only its tag is left to give.
        let Some(columns) = portal.columns.as_deref().or(statement.columns()) else {
            let command = portal.stream.command().unwrap_or(Command::Select);
            let count = portal.stream.count();
            match count == 0 || self.cx.session.statement.has_skipped_row {
                true => self.reveal(Reveals::Rows),
                false => self.note_bare_tag(),
            }
            return Ok(Tag::of(command, count));
        };
        // Send the rows.
        let is_planned = portal.stream.plan().is_some();
        self.reveal(if is_planned { Reveals::Rows } else { Reveals::Anything });
        if describes {
            out.describe(columns, &portal.formats);
        }
        let mut sent = 0;
        while sent < max_rows && portal.stream.advance(&mut self.cx, max_rows - sent).await? {
            self.send_current(&mut portal.stream, columns, &portal.formats, out).await?;
            sent += 1;
        }
        if portal.stream.is_delivering() {
            Box::pin(portal.stream.end_delivery_at_last_row(&mut self.cx)).await?;
        }
        Ok(match (portal.stream.command(), statement.node.as_deref()) {
            _ if sent == max_rows => Tag::Suspended,
            (Some(command), _) => Tag::of(command, sent as u64),
            (_, Some(NodeEnum::CallStmt(_))) => Tag::Plain("CALL"),
            (_, Some(NodeEnum::FetchStmt(_))) => Tag::Counted("FETCH", sent as u64),
            _ => Tag::Plain("SHOW"),
        })
    }

    #[inline]
    pub(super) async fn send_current(
        &mut self,
        stream: &mut Stream,
        columns: &[ResultColumn],
        formats: &Formats,
        out: &mut impl Output,
    ) -> Result<()> {
        self.send_notices(out);
        out.row(&self.cx.env, columns, formats, stream.current().1.unwrap_or_default())?;
        if out.is_full() { Box::pin(self.release(out)).await } else { Ok(()) }
    }

    /// Lets rows go in the middle of a statement, and waits if the client is not taking them.
    pub(crate) async fn release(&mut self, out: &mut impl Output) -> Result<()> {
        let reveals = if self.reveals == Reveals::Rows { Reveals::Rows } else { Reveals::Anything };
        self.reveal(reveals);
        let clearance = self.take_clearance();
        self.reveal(reveals);
        self.cx.session.backend.interruptible(out.release(clearance)).await??;
        self.cx.maybe_yield().await
    }

    /// Takes a query's locks and its snapshot, and leaves the portal suspended before its first row.
    pub(super) async fn start_without_reading(&mut self, portal: &mut Portal) -> Result<()> {
        self.start_plan(portal, 0, false).await?;
        (portal.progress, portal.is_only_bound) = (Progress::Started, true);
        self.reveal(Reveals::Rows);
        Ok(())
    }

    /// Starts the portal's plan and reads up to `first` rows ahead, compiling it again for as long
    /// as the catalog has changed under it. The new plan may have other columns only if `flexible`,
    /// which means that the client has not been told them yet.
    pub(super) async fn start_plan(
        &mut self,
        portal: &mut Portal,
        first: usize,
        flexible: bool,
    ) -> Result<()> {
        loop {
            let statement = portal.statement.as_ref().expect("an open portal has a statement");
            let (Kind::Plan(plan) | Kind::Cursor(plan)) = &statement.kind else {
                return Err(SqlError::internal("a statement lost its plan"));
            };
            if statement.is_current(&self.cx)
                && portal.stream.start(&mut self.cx, plan, &portal.params, first).await?
            {
                return Ok(());
            }
            // The parameters were read before the catalog changed.
            let mut given = statement.param_types.iter().zip(&portal.params);
            if given.any(|(ty, value)| !value.is_null() && !self.cx.catalog.keeps_values_of(ty)) {
                return Err(ledgerline_catalog::altered_concurrently());
            }
            if portal.is_fresh {
                statement.confirm_same_types(&self.cx)?;
            }
            let recompile = if flexible {
                Statement::recompile
            } else {
                Statement::recompile_with_same_columns
            };
            portal.statement = Some(recompile(statement, &self.cx)?);
        }
    }

    /// Starts a statement whose portal can serve as a cursor, and reads up to `first` rows ahead.
    pub(super) async fn start_query(&mut self, portal: &mut Portal, first: usize) -> Result<()> {
        let statement = portal.statement.clone().expect("an open portal has a statement");
        match (&statement.kind, statement.node.as_deref()) {
            (Kind::Plan(_) | Kind::Cursor(_), _) => self.start_plan(portal, first, false).await,
            (_, Some(NodeEnum::VariableShowStmt(show))) => {
                portal.stream = Stream::of(self.cx.show(&show.name).await?);
                portal.columns = self.utility_columns(&statement);
                Ok(())
            }
            (_, Some(NodeEnum::ExecuteStmt(execute))) => {
                self.execute_prepared(portal, execute, None, first).await
            }
            (_, Some(NodeEnum::ExplainStmt(request))) => {
                let execute = explain::executed(request).expect("any other has a plan");
                self.execute_prepared(portal, execute, Some(request), first).await
            }
            _ => Err(SqlError::unsupported("FETCH or MOVE on this portal before it is executed")),
        }
    }

    /// Starts a statement that is neither a plan nor transaction control. Gives its tag, or `None`
    /// if it has left rows in the portal's stream.
    async fn start_other(
        &mut self,
        portal: &mut Portal,
        max_rows: usize,
        describes: bool,
        out: &mut impl Output,
    ) -> Result<Option<Tag>> {
        let statement = portal.statement.clone().expect("an open portal has a statement");
        let Some(node) = statement.node.as_deref() else { return Ok(Some(Tag::Empty)) };
        // A routine may also commit the earlier statements of a pipeline, if all of them have ended.
        let is_routine = matches!(node, NodeEnum::CallStmt(_) | NodeEnum::DoStmt(_));
        let may_commit = !self.cx.session.in_block
            && (self.statements_run == 1
                || is_routine && !self.cx.session.portals.any_needs_transaction());
        let mut rows = Rows::default();
        match (&statement.kind, node) {
            (Kind::Call(call, columns), _) => {
                let mut callers = may_commit.then(routine::Callers::default);
                rows.push(call.run(&mut self.cx, &portal.params, callers.as_mut()).await?);
                if columns.is_none() {
                    return Ok(Some(Tag::Plain("CALL")));
                }
            }
            (
                _,
                NodeEnum::VariableShowStmt(_) | NodeEnum::ExecuteStmt(_) | NodeEnum::ExplainStmt(_),
            ) => return self.start_query(portal, max_rows).await.map(|()| None),
            (_, NodeEnum::FetchStmt(fetch)) => {
                return self.fetch(portal, fetch, max_rows, describes, out).await;
            }
            (_, NodeEnum::DeclareCursorStmt(cursor)) => {
                return self.declare(portal, cursor).await.map(Some);
            }
            (_, NodeEnum::CopyStmt(copy)) => {
                return crate::copy::run(self, copy, out).await.map(Some);
            }
            _ => return self.run_command(&statement, node, may_commit).await.map(Some),
        }
        portal.stream = Stream::of(rows);
        Ok(None)
    }

    /// Runs a utility statement that gives no rows.
    async fn run_command(
        &mut self,
        statement: &Statement,
        node: &NodeEnum,
        may_commit: bool,
    ) -> Result<Tag> {
        let tag = match node {
            NodeEnum::PrepareStmt(prepare) => {
                self.prepare(statement, prepare).await.map(|()| "PREPARE")?
            }
            NodeEnum::DeallocateStmt(all) if all.isall => {
                self.cx.session.prepared.remove_named();
                "DEALLOCATE ALL"
            }
            NodeEnum::DeallocateStmt(one) => {
                self.prepared(&one.name)?;
                self.cx.session.prepared.remove(&one.name);
                "DEALLOCATE"
            }
            NodeEnum::ClosePortalStmt(all) if all.portalname.is_empty() => {
                self.cx.session.portals.close_all();
                "CLOSE CURSOR ALL"
            }
            NodeEnum::ClosePortalStmt(one) => {
                self.cx.session.portals.take("cursor", &one.portalname).map(|_| "CLOSE CURSOR")?
            }
            NodeEnum::DiscardStmt(discard) => {
                if matches!(discard.target(), DiscardMode::DiscardAll | DiscardMode::DiscardTemp) {
                    ddl::temporary::discard(&mut self.cx).await?;
                }
                let tag = self.discard(discard.target())?;
                if discard.target() == DiscardMode::DiscardAll {
                    self.commit().await?;
                }
                tag
            }
            _ => {
                return run_utility(&mut self.cx, node, Arguments::default(), may_commit).await;
            }
        };
        Ok(Tag::Plain(tag))
    }

    async fn prepare(&mut self, outer: &Statement, prepare: &PrepareStmt) -> Result<()> {
        self.cx.refresh_catalog().await?;
        let mut declared = Vec::new();
        for name in &prepare.argtypes {
            if let Some(NodeEnum::TypeName(name)) = &name.node {
                declared
                    .push(Some(resolve_type(&self.cx, name)?.0).filter(|ty| *ty != Type::Unknown));
            }
        }
        let query = Some(inner(&prepare.query)?.clone()).zip(outer.node_footprint.clone());
        let place = (outer.text.clone(), outer.label.range.clone());
        let statement = self.compile(place, false, query, &declared).await?;
        let statement = self.settle(statement).await?;
        self.keep_prepared(&prepare.name, statement, true)
    }

    /// Turns the portal into one for the prepared statement, or for an `EXPLAIN` of it.
    async fn execute_prepared(
        &mut self,
        portal: &mut Portal,
        execute: &ExecuteStmt,
        explain: Option<&ExplainStmt>,
        first: usize,
    ) -> Result<()> {
        let name = &execute.name;
        let mut statement = self.current_prepared(name, self.prepared(name)?.clone()).await?;
        if !matches!(statement.kind, Kind::Plan(_)) {
            return Err(SqlError::unsupported("EXECUTE of this kind of statement"));
        } else if execute.params.len() != statement.param_types.len() {
            bail!(SYNTAX_ERROR, "wrong number of parameters for prepared statement \"{name}\"");
        }
        if let Some(request) = explain {
            statement = statement.explained(&self.cx, request)?;
        }
        let mut arguments = Vec::new();
        for (node, ty) in execute.params.iter().zip(&statement.param_types) {
            let given = Scalar::compile_for_table(&self.cx, node, None, "EXECUTE parameter")?;
            let number = arguments.len() + 1;
            let from = given.ty.clone();
            let cast = given.cast(&self.cx, ty, NO_TYPMOD, Coercion::Assignment)?.ok_or_else(|| {
                error!(DATATYPE_MISMATCH, "parameter ${number} of type {from} cannot be coerced to the expected type {ty}")
            })?;
            arguments.push(cast);
        }
        let params = Scalar::eval_all(&mut self.cx, &arguments, &[]).await?;
        let oids =
            |columns: &[ResultColumn]| columns.iter().map(|c| c.ty.oid()).collect::<Vec<_>>();
        if portal
            .columns
            .as_deref()
            .is_some_and(|told| Some(oids(told)) != statement.columns().map(oids))
        {
            return Err(crate::statement::plan_cache::statement::changed_result_type());
        }
        portal.statement = Some(statement);
        portal.params = params;
        portal.columns = None;
        self.start_plan(portal, first, false).await
    }

    fn discard(&mut self, what: DiscardMode) -> Result<&'static str> {
        Ok(match what {
            DiscardMode::DiscardAll => {
                if self.cx.session.in_block || self.is_in_pipeline {
                    bail!(
                        ACTIVE_SQL_TRANSACTION,
                        "DISCARD ALL cannot run inside a transaction block"
                    );
                }
                self.cx.unlisten(None)?;
                self.cx.session.portals.close_all();
                self.cx.session.prepared.remove_named();
                let session = &mut self.cx.session;
                session.backend.client.unlock_all_for_session();
                session.settings.reset_all()?;
                let role = session.settings.role_at_login();
                session.settings.set_roles(session.login_role, role, false)?;
                self.cx.apply_settings();
                self.cx.session.drawn = Default::default();
                self.cx.txn.client().forget_counters();
                self.cx.exec.moments.forget();
                "DISCARD ALL"
            }
            DiscardMode::DiscardSequences => {
                self.cx.session.drawn = Default::default();
                self.cx.txn.client().forget_counters();
                "DISCARD SEQUENCES"
            }
            DiscardMode::DiscardTemp => "DISCARD TEMP",
            DiscardMode::DiscardPlans | DiscardMode::Undefined => {
                self.cx.exec.moments.forget();
                "DISCARD PLANS"
            }
        })
    }

    /// The columns of a `SHOW`, a `FETCH` or an `EXECUTE`.
    #[inline]
    pub(super) fn utility_columns(&self, statement: &Arc<Statement>) -> Option<Vec<ResultColumn>> {
        if !matches!(statement.kind, Kind::Utility) {
            return None;
        }
        let columns = match statement.node.as_deref()? {
            NodeEnum::VariableShowStmt(show) => {
                return Some(crate::settings::set::show_columns(&show.name));
            }
            NodeEnum::ExecuteStmt(execute) => self.prepared(&execute.name).ok()?.columns(),
            NodeEnum::ExplainStmt(request) => {
                return Some(vec![explain::Options::of(request).ok()?.column()]);
            }
            NodeEnum::FetchStmt(fetch) if !fetch.ismove => {
                self.cx.session.portals.get("cursor", &fetch.portalname).ok()?.columns()
            }
            _ => None,
        };
        columns.map(<[_]>::to_vec)
    }
}

/// Runs one of the utility statements that a routine may run as well as a client: `SET`, `DO`,
/// `LOCK`, `NOTIFY` and its kin, and DDL. `may_commit` says that it is alone in its transaction.
pub(crate) fn run_utility<'a>(
    cx: &'a mut Context,
    node: &'a NodeEnum,
    arguments: Arguments<'a>,
    may_commit: bool,
) -> BoxFuture<'a, Result<Tag>> {
    Box::pin(async move {
        cx.note_side_effect();
        cx.session.backend.note_work();
        match node {
            NodeEnum::VariableSetStmt(set) => return cx.set(set).await.map(Tag::Plain),
            NodeEnum::ListenStmt(listen) => {
                return cx.listen(&listen.conditionname).map(|()| Tag::Plain("LISTEN"));
            }
            NodeEnum::UnlistenStmt(unlisten) => {
                let channel = Some(&*unlisten.conditionname).filter(|name| !name.is_empty());
                return cx.unlisten(channel).map(|()| Tag::Plain("UNLISTEN"));
            }
            NodeEnum::NotifyStmt(notify) => {
                return cx
                    .notify(&notify.conditionname, &notify.payload)
                    .map(|()| Tag::Plain("NOTIFY"));
            }
            NodeEnum::TransactionStmt(_) => bail!(
                FEATURE_NOT_SUPPORTED,
                "this transaction command is not allowed in a function"
            ),
            // These take no snapshot, so that REPEATABLE READ can take its own after them.
            NodeEnum::LockStmt(_) if !cx.session.in_block && cx.session.request.call_depth == 0 => {
                bail!(
                    NO_ACTIVE_SQL_TRANSACTION,
                    "LOCK TABLE can only be used in transaction blocks"
                )
            }
            NodeEnum::LockStmt(_) => {}
            NodeEnum::ConstraintsSetStmt(_) => cx.peek_at_catalog().await?,
            _ => cx.refresh_catalog().await?,
        }
        if let NodeEnum::ConstraintsSetStmt(set) = node {
            let name = |node: &pg_query::Node| match &node.node {
                Some(NodeEnum::RangeVar(name)) if name.schemaname.is_empty() => {
                    Ok(name.relname.clone())
                }
                _ => Err(SqlError::unsupported("a qualified name in SET CONSTRAINTS")),
            };
            let names = set.constraints.iter().map(name).collect::<Result<Vec<_>>>()?;
            let names: Vec<_> = names.iter().map(String::as_str).collect();
            return cx
                .set_constraints(&names, set.deferred)
                .await
                .map(|()| Tag::Plain("SET CONSTRAINTS"));
        }
        if let NodeEnum::DoStmt(block) = node {
            return routine::run_inline(cx, block, may_commit).await.map(|()| Tag::Plain("DO"));
        }
        let exclusive = ddl::needs_own_transaction(cx, node);
        if let Some(name) = exclusive.filter(|_| !may_commit) {
            bail!(ACTIVE_SQL_TRANSACTION, "{name} cannot run inside a transaction block");
        }
        crate::monitor::log_nested_change_of_rights(cx, node);
        let tag = ddl::execute(cx, node, arguments).await;
        cx.resolve_path();
        // As in PostgreSQL, the rest of a pipeline must neither undo it nor run in its transaction.
        if exclusive.is_some() && tag.is_ok() {
            cx.commit_with_portals().await?;
        }
        tag
    })
}
