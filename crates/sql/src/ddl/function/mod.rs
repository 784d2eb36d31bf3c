//! `CREATE FUNCTION`, `CREATE PROCEDURE` and `ALTER FUNCTION`.

pub(super) mod aggregate;

use std::sync::Arc;

use ledgerline_catalog::{
    Advice, Column, Function, Language, ObjectClass, Oid, Parallel, Parameter, ParameterMode,
};
use ledgerline_value::{Category, FullType, Result, SqlError, Type, Volatility, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterFunctionStmt, CreateFunctionStmt, DefElem, FunctionParameter, FunctionParameterMode, Node,
    TypeName,
};

use super::definition::{bound_body, stored_sql};
use super::dependency::Item;
use super::syntax::{
    Name, apply_setting, argument, each, flag_option, options, refuse, required, strings,
    text_option,
};
use super::target;
use crate::Context;

/// PostgreSQL's limit.
const MAX_PARAMETERS: usize = 100;

pub(super) async fn create(
    cx: &mut Context,
    statement: &CreateFunctionStmt,
    extension: Option<&str>,
) -> Result<()> {
    let Name { schema, name } = Name::from_parts(cx, &strings(&statement.funcname))?;
    let schema = cx.relation_schema(schema, false).await?;
    let options = options(&statement.options)?;
    let (language, body) = language_and_body(statement, &options)?;
    let mut default_bytes = 0;
    let parameters = each!(statement.parameters, FunctionParameter).map(|given| {
        let parameter = parameter(cx, given)?;
        default_bytes += parameter.default.as_ref().map_or(0, |default| default.sql.len());
        ledgerline_catalog::check_object_bytes(default_bytes).map(|()| parameter)
    });
    let mut function = Function {
        is_procedure: statement.is_procedure,
        parameters: parameters.collect::<Result<_>>()?,
        returns_set: statement.return_type.as_ref().is_some_and(|returns| returns.setof),
        language,
        body,
        extension: extension.map(str::to_owned),
        ..blank(cx, schema, name)
    };
    check_parameters(&function)?;
    function.variadic = is_variadic(&statement.parameters, &function)?;
    function.returns = return_type(cx, statement, &function)?;
    for option in options.iter().filter(|option| !matches!(&*option.defname, "as" | "language")) {
        apply_option(cx, &mut function, option)?;
    }
    if let Some(body) = &statement.sql_body {
        if function.is_polymorphic() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "SQL function with unquoted function body cannot have polymorphic arguments"
            );
        }
        bound_body::bind(cx, &mut function, body)?;
    }
    // Saved first, since its body may call it.
    let function = store(cx, function, statement.replace).await?;
    crate::routine::validate(cx, &function)
}

/// Returns a function of the current role's that has no parameters, options or body yet.
pub(super) fn blank(cx: &Context, schema: Oid, name: &str) -> Function {
    Function {
        oid: 0,
        schema,
        name: name.to_owned(),
        owner: cx.path.role,
        acl: cx.catalog.initial_acl(cx.path.role, schema, ObjectClass::Function),
        comment: None,
        is_procedure: false,
        parameters: Vec::new(),
        returns: Type::Void,
        variadic: false,
        returns_set: false,
        language: Language::Sql,
        body: String::new(),
        bound: None,
        extension: None,
        volatility: Volatility::Volatile,
        strict: false,
        security_definer: false,
        settings: Vec::new(),
        advice: Advice::DEFAULT,
        aggregate: None,
        instance: None,
    }
}

/// Saves a function as a new one, or in the place of its namesake. Returns it with its oid.
pub(super) async fn store(
    cx: &mut Context,
    mut function: Function,
    may_replace: bool,
) -> Result<Function> {
    cx.look_up(|cx| Ok(namesake(cx, &function).map(|old| old.oid)))?;
    match namesake(cx, &function) {
        None => function.oid = cx.new_oids(1)?,
        Some(_) if !may_replace => return Err(duplicate(&function)),
        Some(old) => {
            cx.require_owner(&*old)?;
            refuse(old.extension.is_some(), "replacing an extension's function")?;
            check_replacement(&old, &function)?;
            let Function { oid, owner, acl, comment, .. } = Function::clone(&old);
            function = Function { oid, owner, acl, comment, ..function };
        }
    }
    let may_change_calls = match cx.catalog.function(function.oid) {
        Some(old) => !super::definition::meaning::binds_alike(old, &function),
        // A stored `'f'::regproc` needs the name to mean one function.
        None => cx.catalog.functions_in(function.schema, &function.name).next().is_some(),
    };
    let before = may_change_calls.then(|| cx.catalog.clone());
    cx.save(function.clone()).await?;
    if let Some(before) = before {
        super::definition::meaning::confirm_kept(cx, &before).await?;
    }
    Ok(function)
}

/// Returns the function in the catalog that has the same schema, name and input types.
pub(super) fn namesake(cx: &Context, function: &Function) -> Option<Arc<Function>> {
    let mut overloads = cx.catalog.functions_in(function.schema, &function.name);
    overloads.find(|other| other.input_types() == function.input_types()).cloned()
}

pub(super) fn duplicate(function: &Function) -> SqlError {
    let name = &function.name;
    error!(DUPLICATE_FUNCTION, "function \"{name}\" already exists with same argument types")
}

fn language_and_body(
    statement: &CreateFunctionStmt,
    options: &[&DefElem],
) -> Result<(Language, String)> {
    let find = |name: &str| options.iter().copied().find(|option| option.defname == name);
    let language = match find("language").and_then(text_option).map(|name| name.to_lowercase()) {
        Some(name) if name == "sql" => Language::Sql,
        Some(name) if name == "plpgsql" => Language::PlPgSql,
        Some(name) => return Err(SqlError::unsupported(format_args!("language \"{name}\""))),
        None if statement.sql_body.is_some() => Language::Sql,
        None => bail!(INVALID_FUNCTION_DEFINITION, "no language specified"),
    };
    match find("as").and_then(argument) {
        None if statement.sql_body.is_some() && language == Language::Sql => {
            Ok((language, String::new()))
        }
        _ if statement.sql_body.is_some() => {
            bail!(INVALID_FUNCTION_DEFINITION, "an inline body must be the only one, and in SQL")
        }
        Some(NodeEnum::List(list)) if list.items.len() == 1 => {
            Ok((language, strings(&list.items).concat()))
        }
        _ => bail!(INVALID_FUNCTION_DEFINITION, "no function body specified"),
    }
}

pub(super) fn parameter_type(cx: &Context, name: &TypeName) -> Result<Type> {
    let (ty, _) = cx.catalog.resolve_type(&cx.path, name)?;
    let is_pseudo = ty.element().unwrap_or(&ty).category() == Category::Pseudo;
    if is_pseudo && !ty.is_polymorphic() || ty == Type::Unknown {
        return Err(SqlError::unsupported(format_args!("a parameter of type {ty}")));
    }
    Ok(ty)
}

/// Checks that a call's arguments will tell what `ty` stands for, if it is polymorphic.
pub(super) fn check_deducible(function: &Function, ty: &Type) -> Result<()> {
    let family = |ty: &Type| {
        ty.is_polymorphic().then_some(matches!(ty, Type::AnyCompatible | Type::AnyCompatibleArray))
    };
    if ty.is_polymorphic() && function.inputs().all(|input| family(&input.ty) != family(ty)) {
        let error = error!(INVALID_FUNCTION_DEFINITION, "cannot determine result data type");
        return Err(error.with_detail(format!("The type {ty} requires an input of its family.")));
    }
    Ok(())
}

pub(super) fn parameter(cx: &Context, given: &FunctionParameter) -> Result<Parameter> {
    let mode = match given.mode() {
        FunctionParameterMode::FuncParamOut => ParameterMode::Out,
        FunctionParameterMode::FuncParamInout => ParameterMode::InOut,
        FunctionParameterMode::FuncParamTable => ParameterMode::Table,

        _ => ParameterMode::In,
    };
    let ty = parameter_type(cx, required(&given.arg_type)?)?;
    refuse(
        ty.is_polymorphic() && given.defexpr.is_some(),
        "a default for a polymorphic parameter",
    )?;
    let as_column = Column::new(&given.name, FullType::plain(ty.clone()));
    let default = |node: &Node| -> Result<_> {
        let null = || ledgerline_catalog::StoredSql { sql: "NULL".into(), ..Default::default() };
        Ok(stored_sql::default(cx, node, &as_column)?.unwrap_or_else(null))
    };
    let default = given.defexpr.as_deref().map(default).transpose()?;
    Ok(Parameter { name: given.name.clone(), ty, mode, default })
}

pub(super) fn check_parameters(function: &Function) -> Result<()> {
    refuse(function.is_procedure && function.is_polymorphic(), "a polymorphic procedure")?;
    function.outputs().try_for_each(|output| check_deducible(function, &output.ty))?;
    if function.parameters.len() > MAX_PARAMETERS {
        bail!(TOO_MANY_ARGUMENTS, "functions cannot have more than {MAX_PARAMETERS} arguments");
    }
    for side in [function.inputs().collect::<Vec<_>>(), function.outputs().collect()] {
        for (at, Parameter { name, .. }) in side.iter().enumerate() {
            if !name.is_empty() && side[..at].iter().any(|earlier| earlier.name == *name) {
                bail!(INVALID_FUNCTION_DEFINITION, "parameter name \"{name}\" used more than once");
            }
        }
    }
    if function.outputs().any(|p| p.mode != ParameterMode::InOut && p.default.is_some()) {
        bail!(INVALID_FUNCTION_DEFINITION, "only input parameters can have default values");
    }
    if !function.inputs().map(|input| input.default.is_some()).is_sorted() {
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "input parameters after one with a default value must also have defaults"
        );
    }
    Ok(())
}

pub(super) fn is_variadic(listed: &[Node], function: &Function) -> Result<bool> {
    let mut modes = each!(listed, FunctionParameter).map(|it| it.mode());
    let Some(at) = modes.position(|mode| mode == FunctionParameterMode::FuncParamVariadic) else {
        return Ok(false);
    };
    let parameter = &function.parameters[at];
    let later = &function.parameters[at + 1..];
    refuse(function.is_procedure, "VARIADIC in a procedure")?;
    refuse(parameter.default.is_some(), "a default for a VARIADIC parameter")?;
    if parameter.ty.variadic_element().is_none() {
        bail!(INVALID_FUNCTION_DEFINITION, "VARIADIC parameter must be an array");
    } else if later.iter().any(|it| matches!(it.mode, ParameterMode::In | ParameterMode::InOut)) {
        bail!(INVALID_FUNCTION_DEFINITION, "VARIADIC parameter must be the last input parameter");
    }
    Ok(true)
}

fn return_type(cx: &Context, statement: &CreateFunctionStmt, function: &Function) -> Result<Type> {
    let implied = match function.outputs().collect::<Vec<_>>()[..] {
        [] => None,
        [only] if !function.is_procedure => Some(only.ty.clone()),
        _ => Some(Type::Record),
    };
    let declared =
        statement.return_type.as_ref().map(|name| cx.catalog.resolve_type(&cx.path, name));
    let ty = match (declared.transpose()?, implied) {
        (Some((declared, _)), Some(implied)) if declared != implied => bail!(
            INVALID_FUNCTION_DEFINITION,
            "function result type must be {implied} because of OUT parameters"
        ),
        (Some((ty, _)), _) | (None, Some(ty)) => ty,
        (None, None) if function.is_procedure => Type::Void,
        (None, None) => {
            bail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified")
        }
    };
    refuse(ty == Type::Any, "a result of type \"any\"")?;
    check_deducible(function, &ty)?;
    if ty == Type::Trigger && function.language == Language::Sql {
        bail!(INVALID_FUNCTION_DEFINITION, "SQL functions cannot return type trigger");
    }
    if ty == Type::Trigger && !function.parameters.is_empty() {
        bail!(INVALID_FUNCTION_DEFINITION, "trigger functions cannot have declared arguments");
    }
    Ok(ty)
}

pub(super) fn apply_option(cx: &Context, function: &mut Function, option: &DefElem) -> Result<()> {
    match (option.defname.as_str(), argument(option)) {
        ("security", _) => function.security_definer = flag_option(option),
        ("set", Some(NodeEnum::VariableSetStmt(set))) => {
            apply_setting(cx, &mut function.settings, set)?
        }
        _ if function.is_procedure => {
            bail!(INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition")
        }
        ("strict", _) => function.strict = flag_option(option),
        ("volatility", _) => {
            function.volatility = match text_option(option).as_deref() {
                Some("immutable") => Volatility::Immutable,
                Some("stable") => Volatility::Stable,
                _ => Volatility::Volatile,
            }
        }
        ("cost", _) => function.advice.cost = estimate(option)?,
        ("rows", _) if !function.returns_set => {
            bail!(
                INVALID_PARAMETER_VALUE,
                "ROWS is not applicable when function does not return a set"
            )
        }
        ("rows", _) => function.advice.rows = estimate(option)?,
        ("parallel", _) => {
            function.advice.parallel = match text_option(option).as_deref() {
                Some("safe") => Parallel::Safe,
                Some("restricted") => Parallel::Restricted,
                Some("unsafe") => Parallel::Unsafe,
                _ => bail!(
                    SYNTAX_ERROR,
                    "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"
                ),
            }
        }
        ("leakproof", _) => {
            function.advice.leakproof = flag_option(option);
            let is_superuser = cx.catalog.role(cx.path.role).is_some_and(|role| role.superuser);
            if function.advice.leakproof && !is_superuser {
                bail!(INSUFFICIENT_PRIVILEGE, "only superuser can define a leakproof function");
            }
        }
        (other, _) => return Err(SqlError::unsupported(format_args!("function option {other}"))),
    }
    Ok(())
}

fn estimate(option: &DefElem) -> Result<f32> {
    let value = text_option(option).and_then(|text| text.parse().ok()).filter(|value| *value > 0.0);
    let name = option.defname.to_uppercase();
    value.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "{name} must be positive"))
}

/// Views and expressions that call the old function must still make sense.
fn check_replacement(old: &Function, new: &Function) -> Result<()> {
    if old.is_procedure != new.is_procedure || old.aggregate.is_some() != new.aggregate.is_some() {
        bail!(WRONG_OBJECT_TYPE, "cannot change routine kind");
    }
    if old.result_type() != new.result_type() || old.returns_set != new.returns_set {
        bail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function");
    }
    for (old, new) in old.inputs().zip(new.inputs()) {
        if !old.name.is_empty() && old.name != new.name {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot change name of input parameter \"{}\"",
                old.name
            );
        }
        if old.default.is_some() && new.default.is_none() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot remove parameter defaults from existing function"
            );
        }
    }
    Ok(())
}

pub(super) async fn alter(cx: &mut Context, statement: &AlterFunctionStmt) -> Result<()> {
    let (kind, routine) = (statement.objtype(), required(&statement.func)?);
    let Item::Function(oid) = cx.look_up(|cx| target::routine(cx, kind, routine))? else {
        return Err(SqlError::internal("a routine that is not a function"));
    };
    let mut function = Function::clone(required(&cx.catalog.function(oid))?);
    cx.require_owner(&function)?;
    function.require_plain()?;
    for option in options(&statement.actions)? {
        apply_option(cx, &mut function, option)?;
    }
    cx.save(function).await
}
