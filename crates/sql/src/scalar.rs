//! One expression, compiled apart from any statement.
#![allow(unused)]

use ledgerline_value::{Coercion, Result, Type, Value};
use pg_query::protobuf::Node;

use crate::catalog::{ColumnId, Oid, Relation};
use crate::{Context, Variables};

/// It may call any function, but holds no subquery, aggregate or set-returning function: run
/// those as `SELECT expression`.
pub struct Scalar {
    pub ty: Type,
    /// The functions and types that it names.
    pub uses: Vec<Oid>,
    /// The table's columns that it reads.
    pub columns: Vec<ColumnId>,
    pub volatility: ledgerline_value::Volatility,
}

impl Scalar {
    /// `None` if the expression needs a whole plan. `params` are the types of `$1` and so on.
    pub fn compile(
        cx: &Context,
        node: &Node,
        params: &[Option<Type>],
        variables: Option<&dyn Variables>,
    ) -> Result<Option<Scalar>> {
        todo!()
    }

    /// Over a row of `table`, which need not be in the catalog yet; with `None`, naming a column
    /// is an error. `place` ends the message "cannot use subquery in …".
    pub fn compile_for_table(
        cx: &Context,
        node: &Node,
        table: Option<&Relation>,
        place: &'static str,
    ) -> Result<Scalar> {
        todo!()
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
        todo!()
    }

    /// `inputs` are the parameters, or the table's row by [`ColumnId`].
    pub async fn eval(&self, cx: &mut Context, inputs: &[Value]) -> Result<Value> {
        todo!()
    }

    /// The same with no future; `None` if it calls something that may have to wait.
    pub fn eval_now(&self, cx: &Context, inputs: &[Value]) -> Option<Result<Value>> {
        todo!()
    }
}
