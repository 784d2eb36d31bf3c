//! The views of functions and procedures.

use ledgerline_catalog::{Function, Language, PG_CATALOG, ParameterMode};
use ledgerline_value::{Value, Volatility};

use super::types::{IDENTIFIER, NO_LENGTHS, NO_PRECISIONS, data_type, type_name};
use super::{is_visible, name, owns, view, yes};
use crate::Context;
use crate::pg_catalog::routines::BUILT_IN;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    let ty = format!("data_type varchar, {NO_LENGTHS}, collation_*=null, {NO_PRECISIONS}");
    vec![
        view(
            13377,
            "routines",
            &format!(
                "specific_*, routine_*, routine_type varchar, module_*=null, udt_*=null, {ty}, \
                 type_udt_*, {IDENTIFIER}, routine_body varchar, routine_definition varchar, \
                 external_name varchar=null, external_language varchar, \
                 parameter_style varchar=GENERAL, is_deterministic varchar, \
                 sql_data_access varchar=MODIFIES, is_null_call varchar, sql_path varchar=null, \
                 schema_level_routine varchar=YES, max_dynamic_result_sets int4=0, \
                 is_user_defined_cast varchar=null, is_implicitly_invocable varchar=null, \
                 security_type varchar, to_sql_specific_*=null, as_locator varchar=NO, \
                 created timestamptz=null, last_altered timestamptz=null, \
                 new_savepoint_level varchar=null, is_udt_dependent varchar=NO, \
                 result_cast_from_data_type varchar=null, result_cast_as_locator varchar=null, \
                 result_cast_char_max_length int4=null, result_cast_char_octet_length int4=null, \
                 result_cast_char_set_*=null, result_cast_collation_*=null, \
                 result_cast_numeric_precision int4=null, \
                 result_cast_numeric_precision_radix int4=null, \
                 result_cast_numeric_scale int4=null, result_cast_datetime_precision int4=null, \
                 result_cast_interval_type varchar=null, result_cast_interval_precision int4=null, \
                 result_cast_type_udt_*=null, result_cast_scope_*=null, \
                 result_cast_maximum_cardinality int4=null, result_cast_dtd_identifier name=null"
            ),
            routines,
        ),
        view(
            13334,
            "parameters",
            &format!(
                "specific_*, ordinal_position int4, parameter_mode varchar, is_result varchar=NO, \
                 as_locator varchar=NO, parameter_name name, {ty}, udt_*, {IDENTIFIER}, \
                 parameter_default varchar"
            ),
            parameters,
        ),
    ]
}

/// Returns the name that tells a routine from its overloads. A long name is cut to leave room for
/// the oid.
pub(super) fn specific_name(cx: &Context, routine: &Function) -> Row {
    const MAX_NAME_BYTES: usize = 63;
    let suffix = format!("_{}", routine.oid);
    let kept = routine.name.floor_char_boundary(MAX_NAME_BYTES - suffix.len());
    name(cx, routine.schema, &[&routine.name[..kept], &suffix].concat())
}

/// Returns the routine's specific name, and then its plain one.
pub(super) fn both_names(cx: &Context, routine: &Function) -> Row {
    [specific_name(cx, routine), name(cx, routine.schema, &routine.name)].concat()
}

/// Lists users' routines and the built-in ones, each with whether it is an aggregate.
pub(super) fn all_routines(cx: &Context) -> impl Iterator<Item = (&Function, bool)> {
    let built_in = BUILT_IN.iter().map(|(function, is_aggregate)| (function, *is_aggregate));
    cx.catalog
        .functions()
        .map(|function| (&**function, function.aggregate.is_some()))
        .chain(built_in)
}

pub(super) fn visible_routines(cx: &Context) -> impl Iterator<Item = (&Function, bool)> {
    all_routines(cx).filter(|(routine, _)| is_visible(cx, *routine))
}

fn routines(cx: &Context) -> Vec<Row> {
    let describe = |(it, is_aggregate): (&Function, bool)| {
        let result = match it.is_procedure {
            true => vec![Value::Null; 5],
            false => [row![data_type(&it.returns)], type_name(cx, &it.returns), row!["0"]].concat(),
        };
        let language = match it.language {
            _ if it.schema == PG_CATALOG || is_aggregate => "INTERNAL",
            Language::Sql => "SQL",
            Language::PlPgSql => "PLPGSQL",
        };
        let rest = row![
            if language == "SQL" { "SQL" } else { "EXTERNAL" },
            owns(cx, it).then_some(if it.bound.is_some() { "" } else { &it.body }),
            language,
            yes(it.volatility == Volatility::Immutable),
            (!it.is_procedure).then(|| yes(it.strict)),
            if it.security_definer { "DEFINER" } else { "INVOKER" },
        ];
        let kind = (!is_aggregate).then(|| it.noun().to_uppercase());
        [both_names(cx, it), row![kind], result, rest].concat()
    };
    visible_routines(cx).map(describe).collect()
}

fn parameters(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let mut rows = Vec::new();
    for (routine, _) in visible_routines(cx) {
        for (it, position) in routine.parameters.iter().zip(1_i64..) {
            let mode = match it.mode {
                ParameterMode::In => "IN",
                ParameterMode::InOut => "INOUT",
                ParameterMode::Out | ParameterMode::Table => "OUT",
            };
            let name = Some(&*it.name).filter(|name| !name.is_empty());
            let default = it.default.as_ref().filter(|_| owns(cx, routine));
            let parts = [
                specific_name(cx, routine),
                row![position, mode, name, data_type(&it.ty)],
                type_name(cx, &it.ty),
                row![position.to_string(), default.map(|it| cx.shown(routine.oid, it, &namer))],
            ];
            rows.push(parts.concat());
        }
    }
    rows
}
