//! The three ways to give a variable's type.

use ledgerline_catalog::Collation;
use ledgerline_catalog::parse::parse_expression;
use ledgerline_value::{Locale, Result, Type, bail};
use pg_query::NodeEnum;

use crate::Context;
use crate::statement::resolve_type;

pub fn named(cx: &Context, text: &str) -> Result<(Type, i32)> {
    if let Some(NodeEnum::TypeCast(cast)) = parse_expression(&format!("CAST(NULL AS {text})"))?.node
        && let Some(name) = &cast.type_name
    {
        return resolve_type(cx, name);
    }
    bail!(SYNTAX_ERROR, "invalid type name \"{text}\"")
}

/// Resolves `table%ROWTYPE`.
pub fn of_row(cx: &Context, names: &[String]) -> Result<Type> {
    match names {
        [table] => Ok(cx.catalog.resolve_relation(&cx.path, "", table)?.row_type()),
        [schema, table] => Ok(cx.catalog.resolve_relation(&cx.path, schema, table)?.row_type()),
        _ => bail!(SYNTAX_ERROR, "invalid type name \"{}%ROWTYPE\"", names.join(".")),
    }
}

/// Resolves `table.column%TYPE`.
pub fn of_column(cx: &Context, names: &[String]) -> Result<(Type, i32, Option<Collation>)> {
    let (schema, table, column) = match names {
        [table, column] => ("", table, column),
        [schema, table, column] => (schema.as_str(), table, column),
        _ => bail!(SYNTAX_ERROR, "invalid type name \"{}%TYPE\"", names.join(".")),
    };
    let relation = cx.catalog.resolve_relation(&cx.path, schema, table)?;
    match relation.column_id(column).map(|id| &relation.columns[id]) {
        Some(column) => {
            let is_c = cx.catalog.locale_of(column) == Locale::C;
            let collation = if is_c { Collation::C } else { Collation::Default };
            Ok((column.ty.clone(), column.typmod, Some(collation)))
        }
        None => {
            bail!(UNDEFINED_COLUMN, "column \"{column}\" of relation \"{table}\" does not exist")
        }
    }
}
