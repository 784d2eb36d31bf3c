//! A statement made ready to run, and the cache that lets sessions share it.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use ledgerline_memory::meter::Footprint;
use ledgerline_value::{Result, SqlError, Type, Value, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::TransactionStmtKind;
use rustc_hash::FxBuildHasher;

use super::Scope;
use super::generations::Generations;
use crate::catalog::{Oid, altered_concurrently};
use crate::moment::Moment;
use crate::parse::parse;
use crate::routine::ProcedureCall;
use crate::statement::compile_prepared;
use crate::{Context, Plan, ResultColumn};

pub(super) const MAX_CACHED_STATEMENT_BYTES: usize = 8 << 10;
/// A short text can have a large plan, through views.
pub(super) const MAX_CACHED_COMPILED_BYTES: usize = 2 << 20;
const SIGHTINGS: usize = 1024;

pub struct Statement {
    /// The whole string that it came from.
    pub text: Arc<str>,
    /// Whether `text` is this statement alone, and so can name it in the cache.
    is_whole: bool,
    pub(super) node: Option<Arc<NodeEnum>>,
    pub(super) node_footprint: Option<Arc<Footprint>>,
    /// Set if `node` and `kind` are a template's: its place among the statements of `text`.
    borrows: Option<usize>,
    /// What a template's plan takes after the client's parameters.
    pub(super) literals: Vec<Value>,
    pub(super) declared: Vec<Option<Type>>,
    pub param_types: Vec<Type>,
    scope: Scope,
    /// Set if a literal depends on the time zone or the clock.
    moment: Option<Arc<Moment>>,
    pub(super) kind: Kind,
}

#[derive(Clone)]
pub(super) enum Kind {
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
    statements: Generations<Arc<str>, Arc<Statement>>,
    /// Hashes of query strings seen lately. Most have their values written in, and never recur.
    sightings: Vec<u64>,
}

thread_local! {
    // Kept by thread so that reference counts stay in one core's cache.
    static CACHE: RefCell<Cache> = RefCell::default();
}

impl Statement {
    /// Whether [`Statement::compile`] will look at the catalog.
    pub(super) fn needs_catalog(node: &NodeEnum) -> bool {
        Plan::accepts(node)
            || matches!(node, NodeEnum::DeclareCursorStmt(_) | NodeEnum::CallStmt(_))
    }

    pub(super) fn compile(
        cx: &Context,
        text: Arc<str>,
        is_whole: bool,
        tree: Option<(Arc<NodeEnum>, Arc<Footprint>)>,
        declared: &[Option<Type>],
        earlier: Option<Arc<Moment>>,
    ) -> Result<Statement> {
        let (node, node_footprint) = tree.unzip();
        let plan = |node| compile_prepared(cx, node, declared).map(Arc::new);
        let (kind, moment) = cx.fixing_literals(earlier, Kind::uses, || {
            Ok(match node.as_deref() {
                None => Kind::Empty,
                Some(node) if Plan::accepts(node) => Kind::Plan(plan(node)?),
                Some(NodeEnum::DeclareCursorStmt(cursor)) => {
                    Kind::Cursor(plan(inner(&cursor.query)?)?)
                }
                Some(NodeEnum::CallStmt(call)) => {
                    let call = ProcedureCall::compile(cx, call, declared, None)?;
                    let columns = match call.output_type() {
                        Type::Composite(shape) => Some(
                            shape
                                .fields
                                .iter()
                                .map(|field| column(&field.name, &field.ty))
                                .collect(),
                        ),
                        _ => None,
                    };
                    Kind::Call(Arc::new(call), columns)
                }
                Some(NodeEnum::TransactionStmt(_)) => Kind::Control,
                Some(_) => Kind::Utility,
            })
        })?;
        let param_types = kind.param_types(declared)?;
        let (declared, scope) = (declared.to_vec(), cx.scope());
        let (borrows, literals) = (None, Vec::new());
        Ok(Statement {
            text,
            is_whole,
            node,
            node_footprint,
            borrows,
            literals,
            declared,
            param_types,
            scope,
            moment,
            kind,
        })
    }

    /// A statement that differs from this one only in the literals that `kind` takes as parameters.
    pub(super) fn for_literals(
        &self,
        (text, index): (Arc<str>, usize),
        kind: Kind,
        literals: Vec<Value>,
    ) -> Statement {
        Statement {
            text,
            is_whole: false,
            node: self.node.clone(),
            node_footprint: self.node_footprint.clone(),
            borrows: Some(index),
            literals,
            declared: self.declared.clone(),
            param_types: self.param_types.clone(),
            scope: self.scope,
            moment: None,
            kind,
        }
    }

    /// What a session must charge for keeping it. A part that was never shared has its own charge.
    pub(super) fn uncharged_bytes(&self) -> usize {
        size_of::<Statement>() + self.footprints().map(Footprint::released_bytes).sum::<usize>()
    }

    pub(super) fn footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.node_footprint.as_deref().into_iter().chain(self.kind.footprint())
    }

    /// Whether its names still mean what they meant when it was compiled.
    #[inline]
    pub(super) fn is_current(&self, cx: &Context) -> bool {
        !self.is_bound() || self.scope == cx.scope()
    }

    pub(super) fn is_bound(&self) -> bool {
        matches!(self.kind, Kind::Plan(_) | Kind::Cursor(_) | Kind::Call(..))
    }

    /// What its text means now.
    pub(super) fn compile_again(&self, cx: &Context) -> Result<Arc<Statement>> {
        let cached = self.is_whole.then(|| Statement::cached(&self.text, &self.declared)).flatten();
        if let Some(cached) = cached.filter(|cached| cached.is_current(cx)) {
            return Ok(cached);
        }
        let fresh = self.compile_with(cx, self.declared.iter().map(Option::as_ref), None)?;
        fresh.share();
        Ok(fresh)
    }

    /// The same, with the parameters' types as the client was told them.
    pub(super) fn recompile(&self, cx: &Context) -> Result<Arc<Statement>> {
        match self.compile_again(cx) {
            Ok(fresh) if fresh.param_types == self.param_types => Ok(fresh),
            _ => self.compile_with(cx, self.param_types.iter().map(Some), None),
        }
    }

    /// The same, for a client that has been told the columns too. Its literals keep their values.
    pub(super) fn recompile_with_same_columns(&self, cx: &Context) -> Result<Arc<Statement>> {
        let fresh = match self.moment.clone() {
            None => self.recompile(cx)?,
            earlier => self.compile_with(cx, self.param_types.iter().map(Some), earlier)?,
        };
        if !self.has_columns_of(&fresh) {
            return Err(changed_result_type());
        }
        Ok(fresh)
    }

    /// For a statement that its client has not prepared, but only just sent. Fails with 40001 if
    /// another session's DDL has since changed the types that were inferred for it. Its locks do not
    /// prevent that on a replica, or for what it does not lock, such as a function.
    pub(super) fn confirm_same_types(&self, cx: &Context) -> Result<()> {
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
    pub(super) fn confirm_same_objects(&self, cx: &Context, scope: Scope) -> Result<()> {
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
        earlier: Option<Arc<Moment>>,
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
        Statement::compile(cx, self.text.clone(), self.is_whole, tree, &types, earlier)
            .map(Arc::new)
    }

    /// `None` also for `SHOW`, `FETCH` and `EXECUTE`, whose columns the session knows.
    #[inline]
    pub(super) fn columns(&self) -> Option<&[ResultColumn]> {
        self.kind.columns()
    }

    /// It may be out of date; see [`Statement::is_current`].
    pub(super) fn cached(text: &str, declared: &[Option<Type>]) -> Option<Arc<Statement>> {
        let found = CACHE.with_borrow_mut(|cache| cache.statements.get(text).cloned());
        found.filter(|statement| statement.declared == declared)
    }

    /// If so, its plan has that time in it, and suits no other statement.
    pub(super) fn has_read_clock(&self) -> bool {
        self.moment.as_ref().is_some_and(|it| it.reads_clock())
    }

    pub(super) fn share(self: &Arc<Self>) {
        let bytes = self.footprints().map(Footprint::bytes).sum();
        if self.is_whole
            && bytes <= MAX_CACHED_COMPILED_BYTES
            && self.text.len() <= MAX_CACHED_STATEMENT_BYTES
            && !names_the_present(&self.text)
            && !self.has_read_clock()
        {
            self.footprints().for_each(Footprint::release);
            let (text, length) = (self.text.clone(), self.text.len());
            CACHE.with_borrow_mut(|cache| {
                cache.statements.insert(text, self.clone(), length, bytes)
            });
        }
    }

    pub(super) fn share_if_seen_before(self: &Arc<Self>) {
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
    fn plan(&self) -> Option<&Plan> {
        if let Kind::Plan(plan) | Kind::Cursor(plan) = self { Some(plan) } else { None }
    }

    fn uses(&self) -> &[Oid] {
        self.plan().map_or(&[], |plan| &plan.uses)
    }

    pub(super) fn footprint(&self) -> Option<&Footprint> {
        match self {
            Kind::Plan(plan) | Kind::Cursor(plan) => Some(&plan.footprint),
            Kind::Call(call, _) => Some(&call.footprint),
            _ => None,
        }
    }

    pub(super) fn param_types(&self, declared: &[Option<Type>]) -> Result<Vec<Type>> {
        match self {
            Kind::Plan(plan) | Kind::Cursor(plan) => Ok(plan.param_types.clone()),
            Kind::Call(call, _) => all_known(&call.param_types),
            _ => all_known(declared),
        }
    }

    #[inline]
    pub(super) fn columns(&self) -> Option<&[ResultColumn]> {
        match self {
            Kind::Plan(plan) => plan.columns.as_deref(),
            Kind::Call(_, columns) => columns.as_deref(),
            _ => None,
        }
    }
}

/// A literal such as `'now'` is read when the statement is compiled, so its plan cannot be shared.
pub(super) fn names_the_present(text: &str) -> bool {
    let Some(quote) = text.find(['\'', '$']) else { return false };
    let text = text[quote..].to_ascii_lowercase().replace("now()", "");
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word))
}

/// Whether a failed transaction block may still run it.
pub(super) fn ends_failure(node: Option<&NodeEnum>) -> bool {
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

pub(super) fn inner(query: &Option<Box<pg_query::Node>>) -> Result<&NodeEnum> {
    match query.as_ref().and_then(|query| query.node.as_ref()) {
        Some(node) if Plan::accepts(node) => Ok(node),
        Some(_) => Err(SqlError::unsupported("this statement inside another")),
        None => bail!(SYNTAX_ERROR, "a query is missing"),
    }
}

pub(super) fn column(name: &str, ty: &Type) -> ResultColumn {
    ResultColumn { name: name.to_owned(), ty: ty.clone(), typmod: -1, origin: (0, 0) }
}

/// pgjdbc, asyncpg and Rails prepare the statement again only if the error names this routine.
pub(super) fn changed_result_type() -> SqlError {
    let mut error = error!(FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    error.routine = Some("RevalidateCachedQuery");
    error
}
