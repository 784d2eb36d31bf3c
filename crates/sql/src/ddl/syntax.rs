//! Taking the parser's nodes apart.

use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, Node, RangeVar, a_const};

use crate::Context;
use crate::settings;

/// Iterates over the nodes of one kind in a list.
macro_rules! each {
    ($list:expr, $kind:ident) => {
        $list.iter().filter_map(|item| match &item.node {
            Some(pg_query::NodeEnum::$kind(inner)) => Some(inner),
            _ => None,
        })
    };
}
pub(super) use each;

/// Returns a part that the grammar always fills in.
pub(super) fn required<T>(part: &Option<T>) -> Result<&T> {
    part.as_ref().ok_or_else(|| SqlError::internal("a statement lacks a part that it must have"))
}

/// Fails with 0A000 if `feature` is `used`.
pub(super) fn refuse(used: bool, feature: &str) -> Result<()> {
    if used { Err(SqlError::unsupported(feature)) } else { Ok(()) }
}

pub(super) fn strings(list: &[Node]) -> Vec<&str> {
    each!(list, String).map(|string| string.sval.as_str()).collect()
}

/// Returns the dotted parts of a name, whichever way the grammar wrapped it.
pub(super) fn parts(node: &Node) -> Vec<&str> {
    match &node.node {
        Some(NodeEnum::List(list)) => strings(&list.items),
        Some(NodeEnum::TypeName(name)) => strings(&name.names),
        Some(NodeEnum::String(string)) => vec![&string.sval],
        Some(NodeEnum::RangeVar(name)) => range_parts(name),
        _ => Vec::new(),
    }
}

fn range_parts(name: &RangeVar) -> Vec<&str> {
    let parts = [&name.catalogname, &name.schemaname, &name.relname];
    parts.into_iter().filter(|part| !part.is_empty()).map(String::as_str).collect()
}

/// The name of something that lives in a schema.
#[derive(Clone, Copy)]
pub(super) struct Name<'a> {
    /// Empty if the name is unqualified.
    pub schema: &'a str,
    pub name: &'a str,
}

impl<'a> Name<'a> {
    pub fn from_parts(cx: &Context, parts: &[&'a str]) -> Result<Name<'a>> {
        match *parts {
            [name] => Ok(Name { schema: "", name }),
            [schema, name] => Ok(Name { schema, name }),
            [database, schema, name] if database == cx.catalog.database().name => {
                Ok(Name { schema, name })
            }
            [_, _, _] => Err(SqlError::unsupported("a reference to another database")),
            _ => bail!(SYNTAX_ERROR, "improper qualified name: {}", parts.join(".")),
        }
    }

    pub fn of(cx: &Context, relation: &'a RangeVar) -> Result<Name<'a>> {
        Name::from_parts(cx, &range_parts(relation))
    }

    /// Splits `schema.table.member`.
    pub fn with_member(cx: &Context, parts: &[&'a str]) -> Result<(Name<'a>, &'a str)> {
        match parts {
            [table @ .., member] if !table.is_empty() => Ok((Name::from_parts(cx, table)?, member)),
            _ => bail!(SYNTAX_ERROR, "column name must be qualified"),
        }
    }
}

/// Returns the `name = value` options of a statement. Each may be given once.
pub(super) fn options(list: &[Node]) -> Result<Vec<&DefElem>> {
    let mut options: Vec<&DefElem> = Vec::new();
    for option in each!(list, DefElem) {
        let is_same = |seen: &&DefElem| {
            seen.defname == option.defname && seen.defnamespace == option.defnamespace
        };
        if option.defname != "set" && options.iter().any(is_same) {
            return Err(
                error!(SYNTAX_ERROR, "conflicting or redundant options").at(option.location)
            );
        }
        options.push(option);
    }
    Ok(options)
}

pub(super) fn argument(option: &DefElem) -> Option<&NodeEnum> {
    option.arg.as_ref()?.node.as_ref()
}

/// Returns a constant or a bare word, as text.
pub(super) fn literal(node: &NodeEnum) -> Option<String> {
    match node {
        NodeEnum::String(string) => Some(string.sval.clone()),
        NodeEnum::Integer(integer) => Some(integer.ival.to_string()),
        NodeEnum::Float(float) => Some(float.fval.clone()),
        NodeEnum::Boolean(boolean) => Some(boolean.boolval.to_string()),
        NodeEnum::TypeName(name) => Some(strings(&name.names).join(".")),
        NodeEnum::AConst(constant) => match constant.val.as_ref()? {
            a_const::Val::Sval(string) => Some(string.sval.clone()),
            a_const::Val::Ival(integer) => Some(integer.ival.to_string()),
            a_const::Val::Fval(float) => Some(float.fval.clone()),
            a_const::Val::Boolval(boolean) => Some(boolean.boolval.to_string()),
            a_const::Val::Bsval(_) => None,
        },
        _ => None,
    }
}

pub(super) fn text_option(option: &DefElem) -> Option<String> {
    argument(option).and_then(literal)
}

/// Reads a Boolean option. An option with no value is true.
pub(super) fn flag_option(option: &DefElem) -> bool {
    text_option(option).is_none_or(|text| matches!(text.as_str(), "true" | "on" | "1"))
}

pub(super) fn integer_option(option: &DefElem) -> Result<Option<i64>> {
    let parse = |text: String| {
        text.parse().map_err(|_| {
            error!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type bigint")
        })
    };
    text_option(option).map(parse).transpose()
}

/// Reads `CONNECTION LIMIT`, in which -1 means none.
pub(super) fn connection_limit(option: &DefElem) -> Result<Option<u32>> {
    match integer_option(option)? {
        None | Some(-1) => Ok(None),
        Some(limit @ 0..=0x7fff_ffff) => Ok(Some(limit as u32)),
        Some(limit) => bail!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}"),
    }
}

/// Returns the setting and its value in `SET name = value`. `RESET` has no value, and `RESET ALL`
/// no name either.
fn setting<'s>(
    cx: &Context,
    set: &'s pg_query::protobuf::VariableSetStmt,
) -> Result<(&'s str, Option<String>)> {
    use ledgerline_value::builtin::quote_ident;
    use pg_query::protobuf::VariableSetKind::*;
    refuse(set.kind() == VarSetMulti, "this form of SET")?;
    if set.kind() == VarSetCurrent {
        return Ok((&set.name, Some(cx.setting(&set.name)?)));
    }
    let values = set.args.iter().filter_map(|value| literal(value.node.as_ref()?));
    let values: Vec<String> = match set.name.as_str() {
        "search_path" => values.map(|schema| quote_ident(&schema)).collect(),
        _ => values.collect(),
    };
    Ok((&set.name, (set.kind() == VarSetValue).then(|| values.join(", "))))
}

/// Applies `SET` or `RESET` to a function's or a role's list.
pub(super) fn apply_setting(
    cx: &Context,
    settings: &mut Vec<(String, String)>,
    set: &pg_query::protobuf::VariableSetStmt,
) -> Result<()> {
    let (mut name, value) = setting(cx, set)?;
    cx.require_settable(name)?;
    match (settings::table::find(name), &value) {
        (Some(known), Some(value)) => name = known.normalize(value).map(|_| known.name)?,
        (None, Some(_)) if !name.contains('.') => return Err(settings::table::unrecognized(name)),
        (None, Some(_)) => settings::table::check_custom_name(name)?,
        _ => {}
    }
    if name == "transaction_isolation"
        && value.as_ref().is_some_and(|it| !it.eq_ignore_ascii_case("read committed"))
    {
        return Err(settings::isolation_set_too_late());
    }
    // RESET ALL leaves the settings that the current role could not reset one by one.
    settings.retain(|(known, _)| match name {
        "" => cx.require_settable(known).is_err(),
        _ => !known.eq_ignore_ascii_case(name),
    });
    settings.extend(value.map(|value| (name.to_owned(), value)));
    Ok(())
}
