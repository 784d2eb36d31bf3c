//! One expression, compiled apart from any statement.

use ledgerline_catalog::{ColumnId, Oid, Relation};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::bind::{Binder, Found, LocalLiteral};
use ledgerline_planner::expr::{Expr, Kind, Scope, lower_over_table};
use ledgerline_value::panics::metered;
use ledgerline_value::{Coercion, Result, Type, Value, Volatility};
use pg_query::protobuf::Node;

use crate::Context;
use crate::exec::{Run, RunState};

/// It may call any function, but holds no subquery, aggregate or set-returning function: run
/// those as `SELECT expression`.
pub struct Scalar {
    pub ty: Type,
    /// The functions and types that it names.
    pub uses: Vec<Oid>,
    /// The table's columns that it reads.
    pub columns: Vec<ColumnId>,
    pub volatility: Volatility,
    pub(crate) literals: Vec<LocalLiteral>,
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
        let mut binder = Binder::new(cx.plan_env(), &[], None).storing();
        let bound = metered(|| binder.lone_expr(node, table, place))?;
        Ok(Scalar::bound(cx, bound, binder.found))
    }

    fn bound(cx: &Context, (expr, footprint): (Expr, Footprint), found: Found) -> Scalar {
        let literals = found.literals.unwrap_or_default();
        Scalar { literals, footprint, ..Scalar::new(cx, &expr, found.uses) }
    }

    pub(crate) fn new(cx: &Context, expr: &Expr, uses: Vec<Oid>) -> Scalar {
        Scalar {
            ty: expr.ty.clone(),
            uses,
            columns: expr.columns().iter().map(|id| id.0).collect(),
            volatility: expr.volatility(),
            literals: Vec::new(),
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

    /// Converts the result; `None` if there is no such cast. A bare literal is still `unknown`
    /// until this is called.
    pub fn cast(
        self,
        cx: &Context,
        ty: &Type,
        typmod: i32,
        how: Coercion,
    ) -> Result<Option<Scalar>> {
        let converted = Binder::new(cx.plan_env(), &[], None).try_coerce(self.expr, ty, how)?;
        Ok(converted.map(|expr| {
            let expr = Binder::fit(expr, typmod, how == Coercion::Explicit);
            Scalar {
                columns: self.columns,
                literals: self.literals,
                footprint: self.footprint,
                ..Scalar::new(cx, &expr, self.uses)
            }
        }))
    }

    /// `inputs` are the parameters, or the table's row by [`ColumnId`].
    pub async fn eval(&self, cx: &mut Context, inputs: &[Value]) -> Result<Value> {
        Run::new(cx, inputs, &mut RunState::default()).eval(&self.expr, inputs).await
    }

    /// The same with no future; `None` if it calls something that may have to wait.
    #[inline]
    pub fn eval_now(&self, cx: &Context, inputs: &[Value]) -> Option<Result<Value>> {
        let scope = Scope { row: inputs, params: inputs, ..Scope::empty(&cx.env) };
        (!self.expr.waits).then(|| self.expr.eval(&scope))
    }
}
