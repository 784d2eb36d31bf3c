//! `CALL`: choosing a procedure, and passing its arguments.

use std::sync::Arc;

use ledgerline_catalog::{Function, ParameterMode, Privileges};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::Variables;
use ledgerline_planner::bind::Binder;
use ledgerline_value::panics::metered;
use ledgerline_value::{Coercion, Field, Result, Signature, SqlError, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{CallStmt, Node};

use super::{Callers, Invocation, invoke};
use crate::Context;
use crate::statement::scalar::Scalar;

pub struct ProcedureCall {
    pub procedure: Arc<Function>,
    /// The expression for each input parameter, already cast to its type.
    pub(crate) arguments: Vec<Scalar>,
    /// For each output, the position of its argument in the call.
    pub output_positions: Vec<Option<usize>>,
    /// The types of `$1` and so on, as given or as inferred.
    pub param_types: Vec<Option<Type>>,
    pub(crate) footprint: Footprint,
}

/// A procedure's result type: a record of its outputs, even if it has just one, or `void` if it has
/// none.
pub fn output_type(procedure: &Function) -> Type {
    let fields = procedure.outputs().zip(1..).map(|(output, number)| {
        let name =
            if output.name.is_empty() { format!("column{number}") } else { output.name.clone() };
        Field::new(name, output.ty.clone())
    });
    Some(fields.collect::<Vec<_>>())
        .filter(|all| !all.is_empty())
        .map_or(Type::Void, Type::record_of)
}

impl ProcedureCall {
    pub fn compile(
        cx: &Context,
        statement: &CallStmt,
        params: &[Option<Type>],
        variables: Option<&dyn Variables>,
    ) -> Result<ProcedureCall> {
        ProcedureCall::compile_with(
            cx,
            statement,
            &mut Binder::new(cx.plan_env(), params, variables),
        )
    }

    pub(crate) fn compile_with(
        cx: &Context,
        statement: &CallStmt,
        binder: &mut Binder<'_>,
    ) -> Result<ProcedureCall> {
        let (call, footprint) = metered(|| ProcedureCall::bind(cx, statement, binder))?;
        Ok(ProcedureCall { footprint, ..call })
    }

    fn bind(cx: &Context, statement: &CallStmt, binder: &mut Binder<'_>) -> Result<ProcedureCall> {
        let call =
            statement.funccall.as_deref().ok_or_else(|| SqlError::internal("an empty CALL"))?;
        if call.agg_star || call.agg_distinct || call.func_variadic || !call.agg_order.is_empty() {
            return Err(SqlError::unsupported("this form of CALL"));
        }
        // JDBC declares an output's parameter as `void`, and leaves its type to the procedure.
        for declared in &mut binder.found.params {
            declared.take_if(|ty| *ty == Type::Void);
        }
        let given: Vec<(Option<&str>, &Node)> = call.args.iter().map(split_name).collect();
        let exprs = given.iter().map(|(_, node)| binder.call_argument(node));
        let exprs = exprs.collect::<Result<Vec<_>>>()?;
        let types: Vec<_> = exprs.iter().map(|expr| expr.ty.clone()).collect();
        let (procedure, order) =
            choose(cx, &call.funcname, &given, &types).map_err(|error| error.at(call.location))?;

        // Put the arguments in the order of the parameters, with defaults for those left out.
        let mut arguments: Vec<Scalar> = Vec::new();
        let mut output_positions = Vec::new();
        let mut written = Vec::new();
        for (index, parameter) in procedure.parameters.iter().enumerate() {
            let position = order.iter().position(|&chosen| chosen == index);
            let is_input = parameter.mode != ParameterMode::Out;
            output_positions.extend((parameter.mode != ParameterMode::In).then_some(position));
            let argument = match (position, &parameter.default) {
                // An output's argument is not evaluated, but may give a parameter its type.
                (Some(at), _) if is_input || types[at] == Type::Unknown => exprs[at].clone(),
                _ if !is_input => continue,
                (None, Some(default)) => binder.default_argument(default)?,
                _ => return Err(SqlError::internal("a parameter without an argument")),
            };
            let cast = binder.coerce(argument, &parameter.ty, Coercion::Assignment)?;
            written.extend(position.map(|_| cast.clone()));
            arguments.extend(is_input.then(|| Scalar::new(cx, &cast, Vec::new())));
        }
        // They are evaluated together, so one can stand for all.
        if let Some(first) = arguments.first_mut() {
            first.definitions = std::mem::take(&mut binder.found.definitions);
        }
        let procedure = binder.collated_for(procedure, &written);
        let param_types = binder.found.params.clone();
        let footprint = Footprint::default();
        Ok(ProcedureCall { procedure, arguments, output_positions, param_types, footprint })
    }

    pub fn output_type(&self) -> Type {
        output_type(&self.procedure)
    }

    /// Gives the values of the outputs. It may commit only if it is given `callers`.
    pub async fn run(
        &self,
        cx: &mut Context,
        params: &[Value],
        callers: Option<&mut Callers>,
    ) -> Result<Vec<Value>> {
        let mut args = Scalar::eval_all(cx, &self.arguments, params).await?;
        let function = &*self.procedure;
        let args = &mut args[..];
        let result =
            invoke(cx, Invocation { function, args, table: None, set: None, callers }).await?;
        Ok(self.outputs_in(result))
    }

    /// Takes the procedure's result apart.
    pub(crate) fn outputs_in(&self, result: Value) -> Vec<Value> {
        match result {
            Value::Record(record) => Arc::unwrap_or_clone(record).values,
            _ => vec![Value::Null; self.output_positions.len()],
        }
    }
}

fn split_name(argument: &Node) -> (Option<&str>, &Node) {
    match &argument.node {
        Some(NodeEnum::NamedArgExpr(named)) => {
            (Some(&named.name), named.arg.as_deref().unwrap_or(argument))
        }
        _ => (None, argument),
    }
}

/// Chooses among the procedures of this name, and checks that the role may execute it. Gives it
/// with the index of the parameter that each argument is for.
fn choose(
    cx: &Context,
    name: &[Node],
    given: &[(Option<&str>, &Node)],
    types: &[Type],
) -> Result<(Arc<Function>, Vec<usize>)> {
    let mut parts = name.iter().rev().filter_map(crate::session::node_text);
    let name = parts.next().unwrap_or_default();
    let schema = parts.next().unwrap_or_default();
    let mut candidates = Vec::new();
    for function in cx.catalog.find_callees(&cx.path, &schema, &name)? {
        if let Some(order) = match_arguments(function, given) {
            let params: Vec<_> =
                order.iter().map(|&at| function.parameters[at].ty.clone()).collect();
            candidates.push((function, order, Signature::new(params, Type::Void)));
        }
    }
    let signatures = candidates.iter().map(|candidate| (candidate, &candidate.2));
    let (function, order, _) = Binder::new(cx.plan_env(), &[], None)
        .resolve_call(&name, signatures, types)
        .map_err(|mut error| {
            error.message = error.message.replacen("function", "procedure", 1);
            error
        })?
        .target;
    if !function.is_procedure {
        bail!(WRONG_OBJECT_TYPE, "{name} is not a procedure");
    }
    cx.catalog.require(cx.path.role, &***function, Privileges::EXECUTE)?;
    Ok(((*function).clone(), order.clone()))
}

/// Gives the index of the parameter that each argument is for, by name or by position. `None` if
/// the arguments do not fit this function.
fn match_arguments(function: &Function, given: &[(Option<&str>, &Node)]) -> Option<Vec<usize>> {
    let mut order = Vec::new();
    for (position, (name, _)) in given.iter().enumerate() {
        let parameter = match name {
            Some(name) => function.parameters.iter().position(|known| known.name == *name)?,
            None => position,
        };
        if parameter >= function.parameters.len() || order.contains(&parameter) {
            return None;
        }
        order.push(parameter);
    }
    let mut parameters = function.parameters.iter().enumerate();
    parameters.all(|(at, known)| order.contains(&at) || known.default.is_some()).then_some(order)
}
