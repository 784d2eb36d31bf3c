//! The requests of the simple and the extended protocol. After an error from any of them, the
//! connection calls [`Session::fail`].

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::row_format::row_bytes;
use ledgerline_memory::Charge;
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::ResultColumn;
use ledgerline_value::{Oid, Result, Type, bail, error, wire};
use pg_query::NodeEnum;

use super::portal::Progress;
use super::timeout::Deadline;
use super::{Block, Formats, Output, Session, Statement, Tag};
use crate::monitor::Label;
use crate::statement::plan_cache::statement::{Kind, ends_failure};
use crate::statement::plan_cache::template::{Occurrence, Template};

/// Bounds a connection's memory. Drivers keep a few hundred.
const MAX_PREPARED: usize = 10_000;
/// The unnamed portal is not worth a charge while its parameters take less than this.
const FREE_PARAMETER_BYTES: usize = 64 << 10;

pub(crate) struct Prepared {
    pub statement: Arc<Statement>,
    /// Whether it was made by `PREPARE`, and not by a Parse message.
    pub from_sql: bool,
    pub created: i64,
    /// For the parts that it shares with a cache. `None` for the unnamed statement, where those are small.
    memory: Option<Charge>,
}

/// False for a statement that leaves its transaction open here, where PostgreSQL may commit it
/// without waiting for a Sync.
#[inline]
fn begins_pipeline(statement: &Statement) -> bool {
    match statement.node.as_deref() {
        _ if matches!(statement.kind, Kind::Plan(_)) => true,
        Some(NodeEnum::ReindexStmt(_)) => false,
        None | Some(NodeEnum::TransactionStmt(_)) => false,
        Some(_) => true,
    }
}

/// Whether a client that sends this just after a commit would take its error for the commit's.
#[inline]
fn belongs_to_commit(node: Option<&NodeEnum>) -> bool {
    use NodeEnum::{TransactionStmt, VariableSetStmt, VariableShowStmt};
    matches!(node, Some(TransactionStmt(_) | VariableSetStmt(_) | VariableShowStmt(_)))
}

#[inline]
pub(crate) fn decode_parameter(
    env: &ledgerline_value::Context,
    ty: &Type,
    bytes: Option<&[u8]>,
    is_binary: bool,
) -> Result<ledgerline_value::Value> {
    ledgerline_value::panics::pure(|| match bytes {
        None => Ok(ledgerline_value::Value::Null),
        Some(bytes) if is_binary => wire::parse_binary(env, ty, bytes),
        Some(bytes) => wire::check_text(bytes).and_then(|text| wire::parse_text(env, ty, text)),
    })
}

impl Session {
    /// Runs a query string, and commits unless it leaves a block open.
    pub async fn query(&mut self, text: &str, out: &mut impl Output) -> Result<()> {
        self.start_request();
        self.cx.session.prepared.remove("");
        if self.cx.session.replication.takes_commands
            && Box::pin(self.replication_command(text, out)).await?
        {
            return Ok(());
        }
        if let Some(statement) = Statement::cached(text, &[]) {
            self.enter(&statement.text, statement.node.as_deref())?;
            let deadline = Deadline::of(&mut self.cx);
            let statement = self.renew(statement).await?;
            return self.run_simple(statement, true, deadline, out).await;
        }
        Box::pin(self.compile_and_run(text.into(), out)).await
    }

    /// Runs a query string whose exact text is not in the plan cache. Statements that differ from
    /// known ones only in their constants are run from templates, without parsing.
    async fn compile_and_run(&mut self, text: Arc<str>, out: &mut impl Output) -> Result<()> {
        self.show_activity(&text);
        let mut occurrences = Occurrence::all_in(&self.cx, &text, &[]);
        let count = occurrences.len();
        let mut done = 0;
        // First try the templates. A syntax error anywhere in the string must stop all of it, so
        // they are used only if every statement has one.
        let templates: Option<Vec<_>> = occurrences.iter().map(Occurrence::template).collect();
        for (occurrence, template) in occurrences.iter().zip(templates.unwrap_or_default()) {
            let Some(statement) = self.instantiate(&text, occurrence, &template).await? else {
                break;
            };
            self.cx.session.in_block |= count > 1;
            done += 1;
            let deadline = Deadline::of(&mut self.cx);
            self.run_simple(statement, done == count, deadline, out).await?;
            if done == count {
                return Ok(());
            }
        }

        // Otherwise parse the string, and run the statements that are left. The time for parsing
        // counts against the first one's timeout.
        let mut first_deadline = Some(Deadline::of(&mut self.cx));
        let statements = parse(&text)?;
        let count = statements.len();
        if count == 0 {
            // Unlike any other query string, this leaves the unnamed portal in place.
            if self.block == Block::Open {
                self.start_unnamed_portal().await?;
            }
            out.complete(&Tag::Empty);
            return self.sync().await;
        } else if count != occurrences.len() {
            occurrences.clear();
        }
        for (index, parsed) in statements.into_iter().enumerate().skip(done) {
            self.enter(&text, Some(&parsed.node))?;
            self.cx.session.in_block |= count > 1;
            let deadline = first_deadline.take().unwrap_or_else(|| Deadline::of(&mut self.cx));
            let tree = Some((parsed.node, parsed.footprint));
            let statement =
                self.compile((text.clone(), parsed.range), count == 1, tree, &[]).await?;
            statement.share_if_seen_before();
            occurrences.get(index).inspect(|occurrence| occurrence.learn(&self.cx, &statement));
            self.run_simple(statement, index + 1 == count, deadline, out).await?;
        }
        Ok(())
    }

    /// Makes a statement from a template and this occurrence's constants. `None` if the template
    /// cannot be used, and the statement must be compiled.
    async fn instantiate(
        &mut self,
        text: &Arc<str>,
        occurrence: &Occurrence<'_>,
        template: &Template,
    ) -> Result<Option<Arc<Statement>>> {
        self.enter(text, template.model.node.as_deref())?;
        if template.model.is_bound() {
            self.cx.refresh_catalog().await?;
        }
        Ok(occurrence.instantiate(&self.cx, template))
    }

    /// Runs one statement of a query string in the unnamed portal. After the `last` one, it commits
    /// unless a block is open.
    async fn run_simple(
        &mut self,
        statement: Arc<Statement>,
        last: bool,
        deadline: Deadline,
        out: &mut impl Output,
    ) -> Result<()> {
        if !statement.param_types.is_empty() {
            bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        let mut portal = self.cx.session.portals.open("", statement.clone())?;
        portal.params.extend_from_slice(&statement.literals);
        portal.formats.0.clear();
        let stopwatch = self.before_run(&portal);
        let tag = deadline.bound(pin!(self.run(&mut portal, usize::MAX, true, out))).await;
        self.after_run(&portal, stopwatch, tag.as_ref().ok(), usize::MAX);
        portal.close();
        self.cx.session.portals.put("", portal);
        let tag = tag?;
        self.backend().end_statement();
        if self.has_slot_moves_in_block() {
            Box::pin(self.cx.commit_slot_moves()).await?;
        }
        // The commit comes first, so that a client gets either the tag or the commit's error.
        if last {
            self.sync().await?;
        }
        self.send_notices(out);
        out.complete(&tag);
        Ok(())
    }

    /// Handles Parse: compiles `text`, or finds it in the plan cache, and keeps it under `name`. A
    /// parameter whose OID in `types` is 0 has its type inferred.
    pub async fn parse(&mut self, name: &str, text: &str, types: &[Oid]) -> Result<()> {
        self.start_request();
        let deadline = Deadline::of(&mut self.cx);
        if name.is_empty() {
            self.cx.session.prepared.remove(name);
        }
        if types.iter().any(|&oid| oid >= ledgerline_catalog::FIRST_USER_OID) {
            self.enter(&text.into(), None)?;
            self.cx.refresh_catalog().await?;
        }
        let declared =
            types.iter().map(|&oid| self.declared_type(oid)).collect::<Result<Vec<_>>>()?;
        let statement = match Statement::cached(text, &declared) {
            Some(statement) => {
                self.enter(&statement.text, statement.node.as_deref())?;
                self.renew(statement).await?
            }
            None => Box::pin(self.parse_anew(text.into(), &declared, name.is_empty())).await?,
        };
        let statement = deadline.bound(pin!(self.settle(statement))).await?;
        self.note_catalog_revealed();
        self.keep_prepared(name, statement, false)?;
        self.cx.transaction.has_fresh_unnamed |= name.is_empty();
        Ok(())
    }

    /// Waits for any DDL that holds a new statement's tables, as PostgreSQL does, and gives what the
    /// statement means afterwards. The types of its parameters and columns are fixed from here on.
    pub(super) async fn settle(&mut self, mut statement: Arc<Statement>) -> Result<Arc<Statement>> {
        while let Kind::Plan(plan) | Kind::Cursor(plan) = &statement.kind {
            plan.lock_tables(&mut self.cx).await?;
            self.cx.refresh_catalog().await?;
            if statement.is_current(&self.cx) {
                break;
            }
            statement = statement.compile_again(&self.cx)?;
        }
        Ok(statement)
    }

    /// Compiles a statement whose text is not in the plan cache. Only an unnamed statement, which
    /// is `passing`, may be made from a template: that fixes what a constant such as `'today'`
    /// means.
    async fn parse_anew(
        &mut self,
        text: Arc<str>,
        declared: &[Option<Type>],
        passing: bool,
    ) -> Result<Arc<Statement>> {
        self.show_activity(&text);
        let mut occurrences = Occurrence::all_in(&self.cx, &text, declared);
        let occurrence = occurrences.pop().filter(|_| passing && occurrences.is_empty());
        if let Some(occurrence) = &occurrence
            && let Some(template) = occurrence.template()
            && let Some(statement) = self.instantiate(&text, occurrence, &template).await?
        {
            return Ok(statement);
        }
        let mut statements = parse(&text)?;
        if statements.len() > 1 {
            bail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        let tree = statements.pop().map(|parsed| (parsed.node, parsed.footprint));
        self.enter(&text, tree.as_ref().map(|(node, _)| node))?;
        let statement = self.compile((text.clone(), 0..text.len()), true, tree, declared).await?;
        statement.share();
        occurrence.inspect(|occurrence| occurrence.learn(&self.cx, &statement));
        Ok(statement)
    }

    pub(super) fn declared_type(&self, oid: Oid) -> Result<Option<Type>> {
        match self.cx.catalog.type_by_oid(oid) {
            None if oid != 0 => {
                bail!(FEATURE_NOT_SUPPORTED, "the type with OID {oid} is not supported")
            }
            ty => Ok(ty.filter(|ty| *ty != Type::Unknown)),
        }
    }

    pub(crate) async fn compile(
        &mut self,
        (text, range): (Arc<str>, Range<usize>),
        is_whole: bool,
        tree: Option<(NodeEnum, Arc<Footprint>)>,
        declared: &[Option<Type>],
    ) -> Result<Arc<Statement>> {
        if tree.as_ref().is_some_and(|(node, _)| Statement::needs_catalog(node)) {
            self.cx.refresh_catalog().await?;
        }
        let tree = tree.map(|(node, footprint)| (Arc::new(node), footprint));
        let label = Label::new(&text, range);
        Statement::compile(&self.cx, (text, label), is_whole, tree, declared, None).map(Arc::new)
    }

    /// Gives the cached statement if it is still current, and otherwise compiles it again.
    async fn renew(&mut self, cached: Arc<Statement>) -> Result<Arc<Statement>> {
        if cached.is_bound() {
            self.cx.refresh_catalog().await?;
        }
        if cached.is_current(&self.cx) { Ok(cached) } else { cached.compile_again(&self.cx) }
    }

    pub(super) fn keep_prepared(
        &mut self,
        name: &str,
        statement: Arc<Statement>,
        from_sql: bool,
    ) -> Result<()> {
        if self.cx.session.prepared.contains_key(name) {
            bail!(DUPLICATE_PREPARED_STATEMENT, "prepared statement \"{name}\" already exists");
        } else if self.cx.session.prepared.len() >= MAX_PREPARED {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a connection can have {MAX_PREPARED} prepared statements"
            );
        }
        let created = self.cx.env.statement_time;
        let charge = || self.cx.account().charge_for(name.len() + statement.uncharged_bytes());
        let memory = (!name.is_empty()).then(charge).transpose()?;
        let prepared = Prepared { statement, from_sql, created, memory };
        self.cx.session.prepared.insert(name.to_owned(), prepared);
        Ok(())
    }

    pub(crate) fn prepared(&self, name: &str) -> Result<&Arc<Statement>> {
        match self.cx.session.prepared.get(name) {
            Some(prepared) => Ok(&prepared.statement),
            None if name.is_empty() => {
                bail!(INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist")
            }
            None => {
                bail!(INVALID_SQL_STATEMENT_NAME, "prepared statement \"{name}\" does not exist")
            }
        }
    }

    /// Compiles a prepared statement again if the catalog has changed under it.
    pub(super) async fn current_prepared(
        &mut self,
        name: &str,
        statement: Arc<Statement>,
    ) -> Result<Arc<Statement>> {
        if statement.is_bound() {
            self.cx.refresh_catalog().await?;
        }
        self.recompile_prepared(name, statement)
    }

    fn recompile_prepared(
        &mut self,
        name: &str,
        mut statement: Arc<Statement>,
    ) -> Result<Arc<Statement>> {
        if !statement.is_current(&self.cx) {
            if name.is_empty() && self.cx.transaction.has_fresh_unnamed {
                statement.confirm_same_types(&self.cx)?;
            }
            statement = statement.recompile_with_same_columns(&self.cx)?;
            self.note_catalog_revealed();
            if let Some(prepared) = self.cx.session.prepared.get_mut(name) {
                if let Some(memory) = &mut prepared.memory {
                    memory.set(name.len() + statement.uncharged_bytes())?;
                }
                prepared.statement = statement.clone();
            }
        }
        Ok(statement)
    }

    fn enter_prepared(&mut self, name: &str) -> Result<Arc<Statement>> {
        self.start_request();
        let statement = self.prepared(name)?.clone();
        self.enter(&statement.text, statement.node.as_deref())?;
        Ok(statement)
    }

    /// Handles Bind: decodes the parameters, and opens a portal for the prepared statement `name`.
    pub async fn bind(
        &mut self,
        portal_name: &str,
        name: &str,
        params: &[Option<&[u8]>],
        param_formats: &Formats,
        formats: Formats,
    ) -> Result<()> {
        let deadline = Deadline::of(&mut self.cx);
        let statement = self.enter_prepared(name)?;
        let statement = self.current_prepared(name, statement).await?;
        self.note_intent(&statement);
        let given = params.len();
        let wanted = statement.param_types.len();
        if !param_formats.suits(given) {
            let count = param_formats.0.len();
            bail!(
                PROTOCOL_VIOLATION,
                "bind message has {count} parameter formats but {given} parameters"
            );
        } else if given != wanted {
            bail!(
                PROTOCOL_VIOLATION,
                "bind message supplies {given} parameters, but prepared statement \"{name}\" requires {wanted}"
            );
        }
        let mut portal = self.cx.session.portals.open(portal_name, statement.clone())?;
        self.cx.rely_on_types(&statement.param_types);
        for (index, (param, ty)) in params.iter().zip(&statement.param_types).enumerate() {
            let value = decode_parameter(&self.cx.env, ty, *param, param_formats.is_binary(index));
            portal.params.push(
                value.map_err(|error| error.with_context(format!("parameter ${}", index + 1)))?,
            );
        }
        // Constants that the plan cache took out of the text follow the client's parameters.
        portal.params.extend_from_slice(&statement.literals);
        portal.columns = self.utility_columns(&statement);
        if let Some(columns) = portal.columns().filter(|columns| !formats.suits(columns.len())) {
            let given = formats.0.len();
            let wanted = columns.len();
            bail!(
                PROTOCOL_VIOLATION,
                "bind message has {given} result formats but query has {wanted} columns"
            );
        }
        (portal.formats, portal.bound_in) = (formats, Some(self.cx.scope()));
        portal.is_fresh = name.is_empty() && self.cx.transaction.has_fresh_unnamed;
        if !portal_name.is_empty() || row_bytes(&portal.params) > FREE_PARAMETER_BYTES {
            portal.charge(&self.cx, portal_name)?;
        }
        // Other statements may run before a named portal does, and its query must not see them.
        if !portal_name.is_empty() && portal.lacks_snapshot() {
            deadline.bound(Box::pin(self.start_without_reading(&mut portal)).as_mut()).await?;
        }
        self.cx.session.portals.put(portal_name, portal);
        Ok(())
    }

    /// The unnamed portal is nearly always executed next, and has a shorter path if it starts only then.
    /// But it must start before another portal runs, or the client can learn that it has been bound.
    #[inline]
    pub async fn start_unnamed_portal(&mut self) -> Result<()> {
        if self.block == Block::Failed || !self.cx.session.portals.unnamed_lacks_snapshot() {
            return Ok(());
        }
        let mut portal = self.cx.session.portals.take("portal", "")?;
        if let Some(statement) = &portal.statement {
            self.show_activity(&statement.text);
        }
        let deadline = Deadline::of(&mut self.cx);
        deadline.bound(Box::pin(self.start_without_reading(&mut portal)).as_mut()).await?;
        self.cx.session.portals.put("", portal);
        Ok(())
    }

    /// Gives a prepared statement's parameter types, and its columns if it returns rows.
    pub async fn describe_statement(
        &mut self,
        name: &str,
    ) -> Result<(Vec<Type>, Option<Vec<ResultColumn>>)> {
        let _deadline = Deadline::of(&mut self.cx);
        let statement = self.enter_prepared(name)?;
        // A transaction's snapshot is taken by its first query, which may follow a `LOCK`.
        let statement = if statement.is_bound() && !self.cx.transaction.has_queried {
            self.cx.peek_at_catalog().await?;
            self.recompile_prepared(name, statement)?
        } else {
            self.current_prepared(name, statement).await?
        };
        let columns =
            self.utility_columns(&statement).or_else(|| statement.columns().map(<[_]>::to_vec));
        Ok((statement.param_types.clone(), columns))
    }

    pub fn describe_portal(&self, name: &str) -> Result<Option<(&[ResultColumn], &Formats)>> {
        let portal = self.cx.session.portals.get("portal", name)?;
        Ok(portal.columns().map(|columns| (columns, &portal.formats)))
    }

    /// Handles Execute: runs the portal until it ends or has given `max_rows`. It does not end an
    /// implicit transaction, which [`Session::sync`] does.
    pub async fn execute(
        &mut self,
        name: &str,
        max_rows: usize,
        out: &mut impl Output,
    ) -> Result<()> {
        let mut portal = self.cx.session.portals.take("portal", name)?;
        if let Some(statement) = &portal.statement {
            self.note_intent(statement);
            self.enter(&statement.text, statement.node.as_deref())?;
            if let (Progress::Ready, Some(scope)) = (portal.progress, portal.bound_in) {
                statement.confirm_same_objects(&self.cx, scope)?;
            }
        }
        let begins_pipeline = portal.statement.as_deref().is_some_and(begins_pipeline);
        let deadline = Deadline::of(&mut self.cx);
        self.cx.session.time_in_group = Default::default();
        let closings = self.cx.session.portals.closings;
        let stopwatch = self.before_run(&portal);
        let tag = deadline.bound(pin!(self.run(&mut portal, max_rows, false, out))).await;
        self.after_run(&portal, stopwatch, tag.as_ref().ok(), max_rows);
        self.is_in_pipeline |= begins_pipeline;
        // The portal was out of the table while it ran. If its own statement closed the portals, as
        // `COMMIT` does, it was missed, and is closed here.
        if tag.is_err()
            || (self.cx.session.portals.closings != closings && portal.progress == Progress::Done)
        {
            portal.close();
        }
        self.cx.session.portals.put(name, portal);
        self.send_notices(out);
        let tag = tag?;
        self.backend().end_statement();
        if self.has_slot_moves_in_block() {
            Box::pin(self.cx.commit_slot_moves()).await?;
        }
        out.complete(&tag);
        Ok(())
    }

    /// Stores the moves of a portal that the client has closed or replaced before its last row.
    pub(super) async fn commit_closed_portals_moves(&mut self) -> Result<()> {
        if self.cx.commit_slot_moves().await? {
            self.backend().move_past_commit();
        }
        Ok(())
    }

    /// Whether there are moves of slots that must not wait for a commit once they are due.
    #[inline]
    pub(super) fn has_slot_moves_in_block(&self) -> bool {
        !self.cx.session.replication.moves.is_empty() && self.block == Block::Open
    }

    pub fn close_statement(&mut self, name: &str) {
        self.cx.session.prepared.remove(name);
    }

    pub fn close_portal(&mut self, name: &str) {
        drop(self.cx.session.portals.take("portal", name));
    }

    /// Handles Sync, and the end of a query string: commits the implicit transaction, unless a
    /// block is open.
    pub async fn sync(&mut self) -> Result<()> {
        if self.has_slot_moves_in_block() {
            return Box::pin(self.commit_closed_portals_moves()).await;
        } else if self.block != Block::None || !self.cx.transaction.is_open {
            return Ok(());
        }
        self.cx.session.in_block = false;
        let deadline = Deadline::of(&mut self.cx);
        deadline.bound(pin!(self.commit())).await
    }

    /// Opens a transaction for the statement if none is open, unless the block has failed.
    #[inline]
    pub(crate) fn enter(&mut self, text: &Arc<str>, node: Option<&NodeEnum>) -> Result<()> {
        if self.backend().has_committed() {
            self.backend().forget_put_off_timeout();
            if !belongs_to_commit(node) {
                self.backend().move_past_commit();
            }
        }
        if self.block == Block::Failed {
            if !ends_failure(node) {
                return Err(error!(
                    IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block"
                ));
            }
        } else if !self.cx.transaction.is_open {
            self.cx.begin();
            (self.statements_run, self.is_in_pipeline) = (0, false);
            self.cx.confirm_nothing_lost()?;
        }
        self.show_activity(text);
        Ok(())
    }
}
