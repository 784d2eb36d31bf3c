//! A statement made ready to run, and the cache that lets sessions share it.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{Oid, altered_concurrently};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::ResultColumn;
use ledgerline_planner::labels::Enums;
use ledgerline_planner::moment::Moment;
use ledgerline_value::{Result, SqlError, Type, Value, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{ExplainStmt, TransactionStmtKind};
use rustc_hash::FxBuildHasher;

use super::lru::Lru;
use crate::Context;
use crate::group::Grouping;
use crate::monitor::Label;
use crate::routine::ProcedureCall;
use crate::session::Scope;
use crate::statement::{Plan, compile_prepared};

pub const MAX_CACHED_STATEMENT_BYTES: usize = 8 << 10;
/// A short text can have a large plan, through views. That one stays charged to its session.
pub const MAX_CACHED_COMPILED_BYTES: usize = 2 << 20;
/// How many hashes of recent query strings each thread remembers.
const SIGHTINGS: usize = 1024;

/// One parsed and compiled statement of a client's, which sessions on the same thread may share.
pub struct Statement {
    /// The whole string that it came from.
    pub text: Arc<str>,
    pub label: Label,
    /// Whether `text` is this statement alone, and so can name it in the cache.
    is_whole: bool,
    pub node: Option<Arc<NodeEnum>>,
    pub node_footprint: Option<Arc<Footprint>>,
    /// If `node` and `kind` are borrowed from a template, this is the statement's index within
    /// `text`, from which it must be parsed if it is ever compiled again.
    borrows: Option<usize>,
    /// The constants in `text` that a template's plan takes as parameters, after the client's own.
    pub literals: Vec<Value>,
    /// The parameters' types as the client gave them, with `None` for those left to be inferred.
    pub declared: Vec<Option<Type>>,
    pub param_types: Vec<Type>,
    scope: Scope,
    /// Set if a literal depends on the time zone or the clock.
    moment: Option<Arc<Moment>>,
    /// The versions of the enums by which its literals were read.
    enums: Enums,
    pub kind: Kind,
    /// How `kind` runs in a group, once a session has asked.
    pub(crate) grouping: Grouping,
}

#[derive(Clone)]
pub enum Kind {
    Empty,
    Plan(Arc<Plan>),
    /// `DECLARE`, with its query.
    Cursor(Arc<Plan>),
    Call(Arc<ProcedureCall>, Option<Vec<ResultColumn>>),
    Control,
    Utility,
}

#[derive(Default)]
struct Cache {
    statements: Lru<Arc<str>, Arc<Statement>>,
    /// Hashes of query strings seen lately. Most have their values written in, and never recur.
    sightings: Vec<u64>,
}

thread_local! {
    // Kept by thread so that reference counts stay in one core's cache.
    static CACHE: RefCell<Cache> = RefCell::default();
}

impl Statement {
    /// Whether [`Statement::compile`] will look at the catalog.
    pub fn needs_catalog(node: &NodeEnum) -> bool {
        Plan::accepts(node)
            || matches!(node, NodeEnum::DeclareCursorStmt(_) | NodeEnum::CallStmt(_))
    }

    /// Its literals keep the values that they have in the `earlier` compilation, if there is one.
    pub fn compile(
        cx: &Context,
        (text, label): (Arc<str>, Label),
        is_whole: bool,
        tree: Option<(Arc<NodeEnum>, Arc<Footprint>)>,
        declared: &[Option<Type>],
        earlier: Option<&Statement>,
    ) -> Result<Statement> {
        let (node, node_footprint) = tree.unzip();
        let (env, moment) = (cx.plan_env(), earlier.and_then(|it| it.moment.clone()));
        let enums = earlier.map(|it| it.enums.clone()).unwrap_or_default();
        let ((kind, moment), enums) = env.keeping_labels(enums, || {
            env.fixing_literals(moment, Kind::uses, || Kind::compile(cx, node.as_deref(), declared))
        })?;
        let is_whole = is_whole && !earlier.is_some_and(|it| it.has_renamed_labels(cx));
        let param_types = kind.param_types(declared)?;
        let declared = declared.to_vec();
        let scope = cx.scope();
        let borrows = None;
        let literals = Vec::new();
        Ok(Statement {
            text,
            label,
            is_whole,
            node,
            node_footprint,
            borrows,
            literals,
            declared,
            param_types,
            scope,
            moment,
            enums,
            kind,
            grouping: Grouping::default(),
        })
    }

    /// A statement that differs from this one only in the literals that `kind` takes as parameters.
    pub fn for_literals(
        &self,
        (text, index, range): (Arc<str>, usize, Range<usize>),
        (kind, grouping): (Kind, Grouping),
        literals: Vec<Value>,
    ) -> Statement {
        Statement {
            text,
            label: Label { range, ..self.label.clone() },
            is_whole: false,
            node: self.node.clone(),
            node_footprint: self.node_footprint.clone(),
            borrows: Some(index),
            literals,
            declared: self.declared.clone(),
            param_types: self.param_types.clone(),
            scope: self.scope,
            moment: None,
            enums: Enums::new(),
            kind,
            grouping,
        }
    }

    /// Its own part of the query string.
    pub fn written(&self) -> &str {
        &self.text[self.label.range.clone()]
    }

    /// The bytes that a session must charge itself for keeping this statement. Its other parts are
    /// already charged to someone for as long as they live.
    pub fn uncharged_bytes(&self) -> usize {
        size_of::<Statement>()
            + self.label.normalized.len()
            + self.footprints().map(Footprint::released_bytes).sum::<usize>()
    }

    pub fn footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.node_footprint.as_deref().into_iter().chain(self.kind.footprint())
    }

    /// Whether its names still mean what they meant when it was compiled.
    #[inline]
    pub fn is_current(&self, cx: &Context) -> bool {
        !self.is_bound() || self.scope == cx.scope()
    }

    /// Whether compiling it looked names up in the catalog, so that it can go out of date.
    pub fn is_bound(&self) -> bool {
        matches!(self.kind, Kind::Plan(_) | Kind::Cursor(_) | Kind::Call(..))
    }

    /// Compiles the text against the session's present catalog, unless the cache has it current.
    /// The inferred types of its parameters may change.
    pub fn compile_again(&self, cx: &Context) -> Result<Arc<Statement>> {
        let cached = self.is_whole.then(|| Statement::cached(&self.text, &self.declared)).flatten();
        if let Some(cached) = cached.filter(|cached| cached.is_current(cx)) {
            return Ok(cached);
        }
        let fresh = self.compile_with(cx, self.declared.iter().map(Option::as_ref), None)?;
        fresh.share();
        Ok(fresh)
    }

    /// Like [`Statement::compile_again`], but keeps the parameters' types, which the client has
    /// been told.
    pub fn recompile(&self, cx: &Context) -> Result<Arc<Statement>> {
        match self.compile_again(cx) {
            Ok(fresh) if fresh.param_types == self.param_types => Ok(fresh),
            _ => self.compile_with(cx, self.param_types.iter().map(Some), None),
        }
    }

    /// The same, for a client that has been told the columns too. Its literals keep their values.
    pub fn recompile_with_same_columns(&self, cx: &Context) -> Result<Arc<Statement>> {
        let fresh = match self.moment.is_some() || self.has_renamed_labels(cx) {
            false => self.recompile(cx)?,
            true => self.compile_with(cx, self.param_types.iter().map(Some), Some(self))?,
        };
        if !self.has_columns_of(&fresh) {
            return Err(changed_result_type());
        }
        Ok(fresh)
    }

    /// Compiles an `EXPLAIN` of this prepared statement, with the options of `request`. It takes the
    /// same parameters, and its literals keep their values.
    pub fn explained(&self, cx: &Context, request: &ExplainStmt) -> Result<Arc<Statement>> {
        let subject = self.node.as_deref().filter(|it| !matches!(it, NodeEnum::ExplainStmt(_)));
        let query = Some(Box::new(pg_query::Node { node: subject.cloned() }));
        let node =
            NodeEnum::ExplainStmt(ExplainStmt { query, options: request.options.clone() }.into());
        let tree = Some(Arc::new(node)).zip(self.node_footprint.clone());
        let text = Arc::<str>::from(format!("EXPLAIN {}", self.written()));
        let label = Label::new(&text, 0..text.len());
        let types = Vec::from_iter(self.param_types.iter().cloned().map(Some));
        Statement::compile(cx, (text, label), false, tree, &types, Some(self)).map(Arc::new)
    }

    /// For a statement that its client has not prepared, but only just sent. Fails with 40001 if
    /// another session's DDL has since changed the types that were inferred for it. Its locks do not
    /// prevent that on a replica, or for what it does not lock, such as a function.
    pub fn confirm_same_types(&self, cx: &Context) -> Result<()> {
        let has_same_types = |fresh: Arc<Statement>| {
            self.param_types.iter().map(Type::oid).eq(fresh.param_types.iter().map(Type::oid))
                && self.has_columns_of(&fresh)
        };
        if cx.catalog.is_changed() || self.compile_again(cx).map_or(true, has_same_types) {
            return Ok(());
        }
        Err(altered_concurrently())
    }

    /// For a statement that was bound in `scope` and has not started. If its session has since changed the
    /// search path or the catalog, compiling it again must not turn it on other tables, functions or types.
    #[inline]
    pub fn confirm_same_objects(&self, cx: &Context, scope: Scope) -> Result<()> {
        if scope.names_as(cx) && (!cx.catalog.is_changed() || scope == cx.scope()) {
            return Ok(());
        }
        let has_same_objects = match (self.kind.plan(), self.node.as_deref()) {
            (Some(plan), _) => {
                self.recompile(cx)?.kind.plan().is_some_and(|it| it.has_objects_of(plan))
            }
            // Their queries are not compiled until they run, so there is nothing to compare.
            (None, Some(NodeEnum::CreateTableAsStmt(_) | NodeEnum::SelectStmt(_))) => false,
            (None, _) => true,
        };
        if !has_same_objects {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "names may have changed their meaning since the portal was bound"
            );
        }
        Ok(())
    }

    fn has_columns_of(&self, other: &Statement) -> bool {
        fn shape(statement: &Statement) -> impl Iterator<Item = (&str, Oid, i32)> {
            let columns = statement.columns().into_iter().flatten();
            columns.map(|column| (column.name.as_str(), column.ty.oid(), column.typmod))
        }
        shape(self).eq(shape(other))
    }

    fn compile_with<'a>(
        &self,
        cx: &Context,
        types: impl Iterator<Item = Option<&'a Type>>,
        earlier: Option<&Statement>,
    ) -> Result<Arc<Statement>> {
        // An enum's labels and a row's fields are part of their types, and may have changed.
        let renewed = |ty: &Type| cx.catalog.renewed(ty).into_owned();
        let types: Vec<_> = types.map(|ty| ty.map(renewed)).collect();
        let tree = match self.borrows {
            Some(index) => {
                let parsed = parse(&self.text)?.into_iter().nth(index);
                parsed.map(|parsed| (Arc::new(parsed.node), parsed.footprint))
            }
            None => self.node.clone().zip(self.node_footprint.clone()),
        };
        let text = (self.text.clone(), self.label.clone());
        Statement::compile(cx, text, self.is_whole, tree, &types, earlier).map(Arc::new)
    }

    /// The result's columns, if it has rows. This is also `None` for `SHOW`, `FETCH` and `EXECUTE`,
    /// whose columns only the session knows.
    #[inline]
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.kind.columns()
    }

    /// Looks `text` up in this thread's cache. The caller must check [`Statement::is_current`].
    pub fn cached(text: &str, declared: &[Option<Type>]) -> Option<Arc<Statement>> {
        let found = CACHE.with_borrow_mut(|cache| cache.statements.get(text).cloned());
        found.filter(|statement| statement.declared == declared)
    }

    /// Whether its text, its parameters' types and its scope settle all that it means.
    pub(crate) fn follows_from_text(&self) -> bool {
        self.is_whole && self.moment.is_none() && !names_the_present(&self.text)
    }

    /// Whether its text, if it were prepared now, might mean other labels of an enum.
    pub(crate) fn has_renamed_labels(&self, cx: &Context) -> bool {
        self.enums.iter().any(|then| cx.catalog.has_renamed_label(then))
    }

    pub fn moment(&self) -> Option<&Moment> {
        self.moment.as_deref()
    }

    /// Whether a template has made it, under the settings that the session has now.
    pub fn has_literals_read_as_in(&self, cx: &Context) -> bool {
        self.borrows.is_some() && self.scope.names_as(cx)
    }

    /// Whether a literal has read the clock. The plan then has that time in it, and suits no other statement.
    pub fn has_read_clock(&self) -> bool {
        self.moment.as_ref().is_some_and(|it| it.reads_clock())
    }

    /// Puts the statement in this thread's cache, unless it is too large, is only a part of its
    /// text, or depends on when it was compiled.
    pub fn share(self: &Arc<Self>) {
        let bytes = self.footprints().map(Footprint::bytes).sum();
        if self.is_whole
            && bytes <= MAX_CACHED_COMPILED_BYTES
            && self.text.len() <= MAX_CACHED_STATEMENT_BYTES
            && !names_the_present(&self.text)
            && !self.has_read_clock()
        {
            self.footprints().for_each(Footprint::release);
            let text = self.text.clone();
            let length = self.text.len();
            CACHE.with_borrow_mut(|cache| {
                cache.statements.insert(text, self.clone(), length, bytes)
            });
        }
    }

    /// Shares the statement only if its text has come lately before, so that strings which never
    /// recur do not fill the cache.
    pub fn share_if_seen_before(self: &Arc<Self>) {
        let hash = FxBuildHasher.hash_one(&*self.text);
        let seen = CACHE.with_borrow_mut(|cache| {
            cache.sightings.resize(SIGHTINGS, 0);
            std::mem::replace(&mut cache.sightings[hash as usize % SIGHTINGS], hash) == hash
        });
        if seen {
            self.share();
        }
    }
}

impl Kind {
    fn compile(cx: &Context, node: Option<&NodeEnum>, declared: &[Option<Type>]) -> Result<Kind> {
        let plan = |node| compile_prepared(cx, node, declared).map(Arc::new);
        Ok(match node {
            None => Kind::Empty,
            Some(node) if Plan::accepts(node) => Kind::Plan(plan(node)?),
            Some(NodeEnum::DeclareCursorStmt(cursor)) => Kind::Cursor(plan(inner(&cursor.query)?)?),
            Some(NodeEnum::CallStmt(call)) => {
                let call = ProcedureCall::compile(cx, call, declared, None)?;
                let columns = match call.output_type() {
                    Type::Composite(shape) => Some(
                        shape.fields.iter().map(|field| column(&field.name, &field.ty)).collect(),
                    ),
                    _ => None,
                };
                Kind::Call(Arc::new(call), columns)
            }
            Some(NodeEnum::TransactionStmt(_)) => Kind::Control,
            Some(_) => Kind::Utility,
        })
    }

    fn plan(&self) -> Option<&Plan> {
        if let Kind::Plan(plan) | Kind::Cursor(plan) = self { Some(plan) } else { None }
    }

    fn uses(&self) -> &[Oid] {
        self.plan().map_or(&[], |plan| &plan.uses)
    }

    pub fn footprint(&self) -> Option<&Footprint> {
        match self {
            Kind::Plan(plan) | Kind::Cursor(plan) => Some(&plan.footprint),
            Kind::Call(call, _) => Some(&call.footprint),
            _ => None,
        }
    }

    pub fn param_types(&self, declared: &[Option<Type>]) -> Result<Vec<Type>> {
        match self {
            Kind::Plan(plan) | Kind::Cursor(plan) => Ok(plan.param_types.clone()),
            Kind::Call(call, _) => all_known(&call.param_types),
            _ => all_known(declared),
        }
    }

    #[inline]
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        match self {
            Kind::Plan(plan) => plan.columns.as_deref(),
            Kind::Call(_, columns) => columns.as_deref(),
            _ => None,
        }
    }
}

/// Whether the text may have a literal such as `'now'` or `'today'`. Those are read when the
/// statement is compiled, so its plan cannot be shared.
pub fn names_the_present(text: &str) -> bool {
    let Some(quote) = text.find(['\'', '$']) else { return false };
    let text = text[quote..].to_ascii_lowercase().replace("now()", "");
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word))
}

/// Whether a transaction block that has failed may still run this statement.
pub fn ends_failure(node: Option<&NodeEnum>) -> bool {
    use TransactionStmtKind::{TransStmtCommit, TransStmtRollback, TransStmtRollbackTo};
    match node {
        Some(NodeEnum::TransactionStmt(control)) => {
            matches!(control.kind(), TransStmtCommit | TransStmtRollback | TransStmtRollbackTo)
        }
        other => other.is_none(),
    }
}

fn all_known(types: &[Option<Type>]) -> Result<Vec<Type>> {
    let known = |(ty, number): (&Option<Type>, usize)| {
        ty.clone().ok_or_else(|| {
            error!(INDETERMINATE_DATATYPE, "could not determine data type of parameter ${number}")
        })
    };
    types.iter().zip(1..).map(known).collect()
}

pub fn inner(query: &Option<Box<pg_query::Node>>) -> Result<&NodeEnum> {
    match query.as_ref().and_then(|query| query.node.as_ref()) {
        Some(node) if Plan::accepts(node) => Ok(node),
        Some(_) => Err(SqlError::unsupported("this statement inside another")),
        None => bail!(SYNTAX_ERROR, "a query is missing"),
    }
}

pub fn column(name: &str, ty: &Type) -> ResultColumn {
    ResultColumn {
        name: name.to_owned(),
        ty: ty.clone(),
        typmod: -1,
        origin: (0, 0),
        collation: None,
    }
}

/// pgjdbc, asyncpg and Rails prepare the statement again only if the error names this routine.
pub(crate) fn changed_result_type() -> SqlError {
    let mut error = error!(FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    error.routine = Some("RevalidateCachedQuery");
    error
}
