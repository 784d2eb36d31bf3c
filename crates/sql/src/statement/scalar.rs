//! One expression, compiled apart from any statement.

use std::pin::pin;

use ledgerline_catalog::{Column, ColumnId, EngineResult, Oid, Relation};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::bind::{Binder, Choices, Found};
use ledgerline_planner::expr::{Expr, Kind, Scope, lower_over_table};
use ledgerline_planner::{Definitions, WriteEffects};
use ledgerline_value::panics::metered;
use ledgerline_value::{Coercion, Result, Type, Value, Volatility, error};
use pg_query::protobuf::Node;

use crate::Context;
use crate::exec::{Run, RunState};

/// It may call any function, but holds no subquery, aggregate or set-returning function: run
/// those as `SELECT expression`.
pub struct Scalar {
    pub ty: Type,
    /// The functions and types that it names.
    pub uses: Vec<Oid>,
    pub(crate) definitions: Definitions,
    /// The table's columns that it reads.
    pub columns: Vec<ColumnId>,
    pub volatility: Volatility,
    /// Whether an index or a generated column may store its result.
    pub(crate) has_fixed_value: bool,
    /// Only if it was compiled to be stored.
    pub(crate) choices: Option<Box<Choices>>,
    /// Whether it calls a routine that reads with its caller's snapshot.
    needs_snapshot: bool,
    pub(crate) footprint: Footprint,
    expr: Expr,
}

impl Scalar {
    /// `None` if the expression needs a whole plan.
    pub(crate) fn compile_with(
        cx: &Context,
        mut binder: Binder<'_>,
        node: &Node,
    ) -> Result<Option<Scalar>> {
        match metered(|| binder.lone_expr(node, None, "an expression")) {
            Err(_) if binder.found.needs_plan => Ok(None),
            bound => Ok(Some(Scalar::bound(cx, bound?, binder.found))),
        }
    }

    /// Over a row of `table`, which need not be in the catalog yet; with `None`, naming a column
    /// is an error. `place` ends the message "cannot use subquery in …".
    pub fn compile_for_table(
        cx: &Context,
        node: &Node,
        table: Option<&Relation>,
        place: &'static str,
    ) -> Result<Scalar> {
        Scalar::compile_over(
            cx,
            Binder::new(cx.plan_env(), &[], None).storing(),
            node,
            table,
            place,
        )
    }

    pub(crate) fn compile_over(
        cx: &Context,
        mut binder: Binder<'_>,
        node: &Node,
        table: Option<&Relation>,
        place: &'static str,
    ) -> Result<Scalar> {
        let bound = metered(|| binder.lone_expr(node, table, place))?;
        Ok(Scalar::bound(cx, bound, binder.found))
    }

    /// For an expression whose value will be assigned to `column`. It is not converted, but its
    /// choices include those of the conversion, which gives its last literals their types.
    pub(crate) fn compile_for_column(
        cx: &Context,
        mut binder: Binder<'_>,
        node: &Node,
        (table, column): (Option<&Relation>, &Column),
        place: &'static str,
    ) -> Result<Scalar> {
        let bound = metered(|| {
            let expr = binder.lone_expr(node, table, place)?;
            let Column { name, ty, typmod, .. } = column;
            match binder.try_coerce_to_fit(expr.clone(), ty, *typmod, Coercion::Assignment)? {
                Some(_) => Ok(expr),
                None => Err(error!(
                    DATATYPE_MISMATCH,
                    "column \"{name}\" is of type {ty} but default expression is of type {}",
                    expr.ty
                )
                .with_hint("You will need to rewrite or cast the expression.")),
            }
        })?;
        Ok(Scalar::bound(cx, bound, binder.found))
    }

    fn bound(cx: &Context, (expr, footprint): (Expr, Footprint), found: Found) -> Scalar {
        let Found { choices, definitions, uses, .. } = found;
        Scalar { choices, definitions, footprint, ..Scalar::new(cx, &expr, uses) }
    }

    pub(crate) fn new(cx: &Context, expr: &Expr, uses: Vec<Oid>) -> Scalar {
        Scalar {
            ty: expr.ty.clone(),
            uses,
            definitions: Definitions::default(),
            columns: expr.columns().iter().map(|id| id.0).collect(),
            volatility: expr.volatility(),
            has_fixed_value: expr.has_fixed_value(),
            choices: None,
            needs_snapshot: WriteEffects::of(expr).reads_snapshot,
            footprint: Footprint::default(),
            expr: lower_over_table(cx.plan_env(), expr),
        }
    }

    /// Whether it reads a column of its table other than as a part of the whole row.
    pub(crate) fn names_column(&self, id: ColumnId) -> bool {
        fn names(expr: &Expr, id: ColumnId) -> bool {
            match expr.kind {
                Kind::Slot(at) => at == id,
                _ => !expr.is_whole_row() && expr.args.iter().any(|arg| names(arg, id)),
            }
        }
        names(&self.expr, id)
    }

    #[inline]
    pub(crate) fn expr(&self) -> &Expr {
        &self.expr
    }

    /// For a caller that evaluates it as a part of its own statement.
    pub(crate) fn into_expr(self) -> Expr {
        self.expr
    }

    /// Whether it reads a field of a parameter, by itself or as a part of the whole row.
    pub(crate) fn reads_field(&self, parameter: usize, field: usize) -> bool {
        fn reads(expr: &Expr, wanted: (usize, usize)) -> bool {
            match (&expr.kind, &expr.args[..]) {
                (Kind::Field(at), [Expr { kind: Kind::Param(slot), .. }]) => (*slot, *at) == wanted,
                (Kind::Param(slot), _) => *slot == wanted.0,
                (_, args) => args.iter().any(|arg| reads(arg, wanted)),
            }
        }
        reads(&self.expr, (parameter, field))
    }

    pub(crate) fn needs_session(&self) -> bool {
        crate::parallel::needs_session(&self.expr)
    }

    pub(crate) fn takes_whole_row(&self) -> bool {
        self.expr.find(&Expr::is_whole_row).is_some()
    }

    /// Converts the result; `None` if there is no such cast. A bare literal is still `unknown`
    /// until this is called.
    pub fn cast(
        self,
        cx: &Context,
        ty: &Type,
        typmod: i32,
        how: Coercion,
    ) -> Result<Option<Scalar>> {
        let mut binder = Binder::new(cx.plan_env(), &[], None);
        binder.found.definitions = self.definitions;
        let converted = binder.try_coerce_to_fit(self.expr, ty, typmod, how)?;
        Ok(converted.map(|expr| Scalar {
            definitions: binder.found.definitions,
            columns: self.columns,
            choices: self.choices,
            footprint: self.footprint,
            ..Scalar::new(cx, &expr, self.uses)
        }))
    }

    /// `inputs` are the parameters, or the table's row by [`ColumnId`].
    pub async fn eval(&self, cx: &mut Context, inputs: &[Value]) -> Result<Value> {
        cx.rely_on(&self.definitions);
        if self.needs_snapshot {
            cx.outwait_failover().await?;
        }
        let mut state = Scalar::start(cx, self.needs_snapshot)?;
        let backend = cx.session.backend.clone();
        let mut run = Run::new(cx, inputs, &mut state);
        backend.evaluating(pin!(run.eval(&self.expr, inputs))).await
    }

    /// For [`Scalar::eval_row`], so that all the rows of one statement share its snapshot.
    pub(crate) fn start_rows(&self, cx: &mut Context) -> Result<RunState> {
        Scalar::start(cx, self.needs_snapshot)
    }

    pub(crate) async fn eval_row(
        &self,
        cx: &mut Context,
        state: &mut RunState,
        row: &[Value],
    ) -> Result<Value> {
        Run::new(cx, row, state).eval(&self.expr, row).await
    }

    /// Evaluates the arguments of one statement, which share its snapshot.
    pub(crate) async fn eval_all(
        cx: &mut Context,
        all: &[Scalar],
        inputs: &[Value],
    ) -> Result<Vec<Value>> {
        let needs_snapshot = all.iter().any(|scalar| scalar.needs_snapshot);
        if needs_snapshot {
            cx.outwait_failover().await?;
        }
        let mut state = Scalar::start(cx, needs_snapshot)?;
        let backend = cx.session.backend.clone();
        let (mut run, mut values) =
            (Run::new(cx, inputs, &mut state), Vec::with_capacity(all.len()));
        for scalar in all {
            run.cx.rely_on(&scalar.definitions);
            values.push(backend.evaluating(pin!(run.eval(&scalar.expr, inputs))).await?);
        }
        Ok(values)
    }

    /// Stable routines must all read one snapshot, from before any of the expression's own writes.
    #[inline]
    fn start(cx: &mut Context, needs_snapshot: bool) -> Result<RunState> {
        let mut state = RunState::default();
        if needs_snapshot && cx.calls.pinned.is_none() {
            cx.check_region_lag()?;
            state.snapshot = Some(cx.txn.statement().sql()?);
            state.open = Some(cx.session.open_statement());
        }
        Ok(state)
    }

    /// The same with no future; `None` if it calls something that may have to wait.
    #[inline]
    pub fn eval_now(&self, cx: &Context, inputs: &[Value]) -> Option<Result<Value>> {
        cx.rely_on(&self.definitions);
        let scope = Scope { row: inputs, params: inputs, ..Scope::empty(&cx.env) };
        (!self.expr.waits).then(|| self.expr.eval(&scope))
    }
}
