//! `CREATE AGGREGATE`.

use std::sync::Arc;

use ledgerline_catalog::{Aggregate, Function, Oid, SupportFunction};
use ledgerline_planner::bind::Binder;
use ledgerline_planner::expr::Scope;
use ledgerline_value::{EnumType, Result, SqlError, Type, TypeBindings, Volatility, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, DefineStmt};

use crate::Context;
use crate::ddl::function;
use crate::ddl::syntax::{
    Name, argument, each, flag_option, integer_option, options, refuse, strings, text_option,
};

const OPTIONS: [&str; 9] = [
    "sfunc",
    "stype",
    "initcond",
    "finalfunc",
    "finalfunc_extra",
    "finalfunc_modify",
    "combinefunc",
    "sspace",
    "parallel",
];

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &DefineStmt) -> Result<()> {
    let Name { schema, name } = Name::from_parts(cx, &strings(&statement.defnames))?;
    let schema = cx.relation_schema(schema, false).await?;
    let aggregate = define(cx, statement, schema, name)?;
    function::store(cx, aggregate, statement.replace).await.map(drop)
}

fn define(cx: &Context, statement: &DefineStmt, schema: Oid, name: &str) -> Result<Function> {
    refuse(statement.oldstyle, "CREATE AGGREGATE with BASETYPE")?;
    refuse(
        each!(statement.args, Integer).any(|direct| direct.ival >= 0),
        "an ordered-set aggregate",
    )?;
    let options = options(&statement.definition)?;
    if let Some(other) = options.iter().find(|it| !OPTIONS.contains(&it.defname.as_str())) {
        return Err(SqlError::unsupported(format_args!("aggregate option {}", other.defname)));
    }
    let find = |name: &str| options.iter().copied().find(|option| option.defname == name);

    // Describe it as a function.
    let listed = each!(statement.args, List).next().map_or(&[][..], |list| &list.items);
    let parameters = each!(listed, FunctionParameter).map(|it| function::parameter(cx, it));
    let mut new = Function {
        parameters: parameters.collect::<Result<_>>()?,
        body: "aggregate_dummy".into(),
        volatility: Volatility::Immutable,
        ..function::blank(cx, schema, name)
    };
    function::check_parameters(&new)?;
    new.variadic = function::is_variadic(listed, &new)?;
    if let Some(option) = find("parallel") {
        function::apply_option(cx, &mut new, option)?;
    }

    // Find the functions for its steps.
    let Some(NodeEnum::TypeName(state)) = find("stype").and_then(argument) else {
        bail!(INVALID_FUNCTION_DEFINITION, "aggregate stype must be specified");
    };
    let Some(transition) = find("sfunc") else {
        bail!(INVALID_FUNCTION_DEFINITION, "aggregate sfunc must be specified");
    };
    let state = function::parameter_type(cx, state)?;
    function::check_deducible(&new, &state)?;
    let types = [vec![state.clone()], new.input_types()].concat();
    let giving_state = |option: &DefElem, types: &[Type]| match support(cx, option, types)? {
        (found, ty) if placeholders().substitute(&ty)? == placeholders().substitute(&state)? => {
            Ok(found)
        }
        _ => bail!(DATATYPE_MISMATCH, "return type of {} is not {state}", option.defname),
    };
    let finish_takes_nulls = find("finalfunc_extra").is_some_and(flag_option);
    let for_finish = if finish_takes_nulls { &types[..] } else { &types[..1] };
    let (finish, returns) =
        find("finalfunc").map(|it| support(cx, it, for_finish)).transpose()?.unzip();
    let combine = find("combinefunc").map(|it| giving_state(it, &[state.clone(), state.clone()]));
    let state_bytes = find("sspace").map(integer_option).transpose()?.flatten().unwrap_or(0);
    let Ok(state_bytes) = i32::try_from(state_bytes) else {
        bail!(SYNTAX_ERROR, "sspace requires an integer value");
    };
    new.returns = returns.unwrap_or_else(|| state.clone());
    new.aggregate = Some(Box::new(Aggregate {
        state: state.clone(),
        initial: find("initcond").and_then(text_option),
        transition: giving_state(transition, &types)?,
        finish,
        finish_takes_nulls,
        combine: combine.transpose()?,
        finish_modifies: modifies(find("finalfunc_modify"))?.into(),
        state_bytes,
    }));
    check_start(cx, &new)?;
    Ok(new)
}

fn modifies(option: Option<&DefElem>) -> Result<&'static str> {
    Ok(match option.and_then(text_option).as_deref() {
        None | Some("read_only") => "r",
        Some("shareable") => "s",
        Some("read_write") => "w",
        _ => bail!(
            SYNTAX_ERROR,
            "parameter \"finalfunc_modify\" must be READ_ONLY, SHAREABLE, or READ_WRITE"
        ),
    })
}

/// Types to stand for the polymorphic ones while steps are chosen. They are enums that nobody else has, so
/// only a polymorphic parameter accepts them.
fn placeholders() -> TypeBindings {
    let placeholder = |oid, name: &str| {
        Type::Enum(Arc::new(EnumType {
            oid,
            array_oid: oid + 1,
            name: name.into(),
            labels: Default::default(),
        }))
    };
    TypeBindings {
        element: Some(placeholder(1, "anyelement")),
        compatible: placeholder(3, "anycompatible"),
    }
}

/// Finds the function that an option names, for arguments of these types. Also returns its result's type.
fn support(cx: &Context, option: &DefElem, types: &[Type]) -> Result<(SupportFunction, Type)> {
    let parts = match argument(option) {
        Some(NodeEnum::TypeName(name)) => strings(&name.names),
        Some(NodeEnum::String(name)) => vec![name.sval.as_str()],
        _ => bail!(SYNTAX_ERROR, "argument of {} must be a name", option.defname),
    };
    let Name { schema, name } = Name::from_parts(cx, &parts)?;
    let bindings = placeholders();
    let types = types.iter().map(|ty| bindings.substitute(ty)).collect::<Result<Vec<_>>>()?;
    let (found, call) = Binder::new(cx.plan_env(), &[], None).support_call(schema, name, &types)?;
    let polymorphic =
        [Type::AnyElement, Type::AnyArray, Type::AnyCompatible, Type::AnyCompatibleArray];
    let declared =
        polymorphic.into_iter().find(|ty| bindings.substitute(ty).is_ok_and(|it| it == call.ty));
    Ok((found, declared.unwrap_or(call.ty)))
}

/// Checks that the aggregate has a first state. A polymorphic one can only be read at each call.
fn check_start(cx: &Context, aggregate: &Function) -> Result<()> {
    let instance = Arc::new(Arc::new(aggregate.clone()).instantiate(&placeholders())?);
    let bound = Binder::new(cx.plan_env(), &[], None).user_aggregate(&instance)?;
    let is_known = aggregate.aggregate.as_ref().is_some_and(|it| !it.state.is_polymorphic());
    match bound.initial.filter(|initial| is_known && !initial.waits) {
        Some(initial) => initial.eval(&Scope::empty(&cx.env)).map(drop),
        None => Ok(()),
    }
}
