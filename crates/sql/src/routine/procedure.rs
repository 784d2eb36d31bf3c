//! `CALL`: choosing a procedure, and passing its arguments.

use std::sync::Arc;

use ledgerline_value::{
    Coercion, Field, NO_TYPMOD, Result, Signature, SqlError, Type, Value, bail, error,
    resolve_function,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{CallStmt, Node, ParamRef};

use super::{Invocation, invoke};
use crate::bind::{Binder, Candidate, Hoisting};
use crate::catalog::{Function, ParameterMode, Privileges};
use crate::parse::parse_expression;
use crate::{Context, Scalar, Variables};

/// The wire protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

pub struct ProcedureCall {
    pub procedure: Arc<Function>,
    /// One for each input.
    arguments: Vec<Scalar>,
    /// For each output, the position of its argument in the call.
    pub output_positions: Vec<Option<usize>>,
    /// The types of `$1` and so on, as given or as inferred.
    pub param_types: Vec<Option<Type>>,
}

/// A record of the procedure's outputs, even if it has just one; `void` if it has none.
pub fn output_type(procedure: &Function) -> Type {
    let fields = procedure.outputs().zip(1..).map(|(output, number)| {
        let name =
            if output.name.is_empty() { format!("column{number}") } else { output.name.clone() };
        Field { name, ty: output.ty.clone() }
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
        let call =
            statement.funccall.as_deref().ok_or_else(|| SqlError::internal("an empty CALL"))?;
        if call.agg_star || call.agg_distinct || call.func_variadic || !call.agg_order.is_empty() {
            return Err(SqlError::unsupported("this form of CALL"));
        }
        let given: Vec<(Option<&str>, &Node)> = call.args.iter().map(split_name).collect();
        let scalar = |node: &Node, params: &[Option<Type>]| {
            Scalar::compile(cx, node, params, variables)?.ok_or_else(|| {
                error!(FEATURE_NOT_SUPPORTED, "cannot use subquery in CALL argument")
            })
        };
        let untyped = |node: &Node| match &node.node {
            Some(NodeEnum::ParamRef(param)) => (param.number as usize)
                .checked_sub(1)
                .filter(|&at| at < MAX_PARAMETERS && params.get(at).is_none_or(Option::is_none)),
            _ => None,
        };
        let type_of = |&(_, node): &(_, &Node)| match untyped(node) {
            Some(_) => Ok(Type::Unknown),
            None => scalar(node, params).map(|scalar| scalar.ty),
        };
        let types = given.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        let (procedure, order) =
            choose(cx, &call.funcname, &given, &types).map_err(|error| error.at(call.location))?;

        let mut param_types = params.to_vec();
        for (&(_, node), &parameter) in given.iter().zip(&order) {
            if let Some(at) = untyped(node) {
                param_types.resize(param_types.len().max(at + 1), None);
                param_types[at] = Some(procedure.parameters[parameter].ty.clone());
            }
        }
        let (mut arguments, mut output_positions) = (Vec::new(), Vec::new());
        for (index, parameter) in procedure.parameters.iter().enumerate() {
            let position = order.iter().position(|&chosen| chosen == index);
            output_positions.extend((parameter.mode != ParameterMode::In).then_some(position));
            let argument = match (position, &parameter.default) {
                _ if parameter.mode == ParameterMode::Out => continue,
                (Some(position), _) => scalar(given[position].1, &param_types)?,
                (None, Some(default)) => scalar(&parse_expression(&default.sql)?, &[])?,
                (None, None) => return Err(SqlError::internal("a parameter without an argument")),
            };
            let cast = argument.cast(cx, &parameter.ty, NO_TYPMOD, Coercion::Assignment)?;
            arguments.push(cast.ok_or_else(|| SqlError::internal("an argument without a cast"))?);
        }
        Ok(ProcedureCall { procedure, arguments, output_positions, param_types })
    }

    /// Binds the arguments that are bare literals as further parameters, and says which they are.
    pub(crate) fn compile_hoisting(
        cx: &Context,
        statement: &CallStmt,
        params: &[Option<Type>],
        Hoisting { candidates, first_param }: Hoisting<'_>,
    ) -> Result<(ProcedureCall, Vec<usize>)> {
        let (mut statement, mut params, mut hoisted) = (statement.clone(), params.to_vec(), vec![]);
        params.resize(first_param, None);
        for argument in statement.funccall.iter_mut().flat_map(|call| &mut call.args) {
            let Some(NodeEnum::AConst(constant)) = &argument.node else { continue };
            let (literal, location) =
                (Binder::new(cx, &[], None).literal(constant)?, constant.location);
            if let Some(candidate) = Candidate::find(candidates, location, &literal) {
                hoisted.push(candidate);
                params.push(Some(literal.ty).filter(|ty| *ty != Type::Unknown));
                let number = params.len() as i32;
                argument.node = Some(NodeEnum::ParamRef(ParamRef { number, location }));
            }
        }
        Ok((ProcedureCall::compile(cx, &statement, &params, None)?, hoisted))
    }

    pub fn output_type(&self) -> Type {
        output_type(&self.procedure)
    }

    /// Gives the values of the outputs.
    pub async fn run(
        &self,
        cx: &mut Context,
        params: &[Value],
        may_commit: bool,
    ) -> Result<Vec<Value>> {
        let mut args = Vec::with_capacity(self.arguments.len());
        for argument in &self.arguments {
            args.push(argument.eval(cx, params).await?);
        }
        let (function, args) = (&*self.procedure, &mut args[..]);
        let result =
            invoke(cx, Invocation { function, args, table: None, set: None, may_commit }).await?;
        Ok(match result {
            Value::Record(record) => Arc::unwrap_or_clone(record).values,
            _ => vec![Value::Null; self.output_positions.len()],
        })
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

/// The procedure, and the parameter that each argument is for.
fn choose(
    cx: &Context,
    name: &[Node],
    given: &[(Option<&str>, &Node)],
    types: &[Type],
) -> Result<(Arc<Function>, Vec<usize>)> {
    let mut parts = name.iter().rev().filter_map(crate::session::node_text);
    let (name, schema) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let mut candidates = Vec::new();
    for function in cx.catalog.find_functions(&cx.path, &schema, &name)? {
        if let Some(order) = match_arguments(function, given) {
            let params: Vec<_> =
                order.iter().map(|&at| function.parameters[at].ty.clone()).collect();
            candidates.push((function, order, Signature::new(params, Type::Void)));
        }
    }
    let signatures = candidates.iter().map(|candidate| (candidate, &candidate.2));
    let (function, order, _) = resolve_function(&name, signatures, types)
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
