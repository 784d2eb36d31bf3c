//! Set-returning functions that drivers and `pg_dump` call while they read the catalogs.

use std::sync::Arc;

use ledgerline_value::{Field, Type, Value};
use pg_query::protobuf::{KeywordKind, Token};

use crate::ddl::extension::AVAILABLE;
use crate::system_object::function::{item_type, text};
use crate::system_object::{Function, builtins, row};

/// The grammar numbers its tokens from 258, and has some 550.
const TOKENS: std::ops::Range<i32> = 258..1024;

pub(super) fn functions() -> Vec<Function> {
    let mut all = Vec::new();
    let mut add = |columns: Arc<[Field]>, functions: Vec<Function>| {
        all.extend(functions.into_iter().map(|function| function.set_of(columns.clone())));
    };
    add(
        option_fields(),
        builtins! { |cx, args| Stable "pg_options_to_table" [(AnyArray)] -> Record = options(&args[0]); },
    );
    add(
        keyword_fields(),
        builtins! { |cx, args| Stable "pg_get_keywords" [()] -> Record = keywords(); },
    );
    add(
        extension_fields(),
        builtins! { |cx, args| Stable "pg_available_extensions" [()] -> Record = extensions(); },
    );
    add(
        fields([("x", Type::AnyElement), ("n", Type::Int4)]),
        builtins! { |cx, args|
            Immutable "_pg_expandarray" [(AnyArray)] -> Record = numbered(&args[0], item_type(args));
        },
    );
    all
}

fn fields<const N: usize>(columns: [(&str, Type); N]) -> Arc<[Field]> {
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

fn items(array: &Value) -> &[Value] {
    array.as_array().map_or(&[], |array| array.items())
}

fn extension_fields() -> Arc<[Field]> {
    fields([("name", Type::Name), ("default_version", Type::Text), ("comment", Type::Text)])
}

fn extensions() -> Value {
    let rows = AVAILABLE.iter().map(|it| row![it.name, it.version, it.comment]);
    Value::array(rows.map(|row| Value::record(extension_fields(), row)))
}

fn option_fields() -> Arc<[Field]> {
    fields([("option_name", Type::Text), ("option_value", Type::Text)])
}

fn options(array: &Value) -> Value {
    Value::array(items(array).iter().map(|item| {
        let mut parts = text(item).splitn(2, '=');
        Value::record(option_fields(), row![parts.next(), parts.next()])
    }))
}

/// Numbers the entries of an array's first dimension. They are null if it has further dimensions.
fn numbered(array: &Value, ty: Type) -> Value {
    let columns = fields([("x", ty), ("n", Type::Int4)]);
    let first = array.as_array().and_then(|array| Some((array, *array.dimensions().first()?)));
    let Some((array, first)) = first else { return Value::array([]) };
    Value::array((0..i64::from(first.length)).map(|at| {
        let item = array.get(&[i64::from(first.lower) + at]);
        Value::record(columns.clone(), vec![item, Value::Int(at + 1)])
    }))
}

fn keyword_fields() -> Arc<[Field]> {
    fields([("word", Type::Text), ("catcode", Type::Char)])
}

/// Lists SQL's keywords. A keyword's token is named after it, so the scanner can say which of those
/// names are keywords.
fn keywords() -> Value {
    Value::array(TOKENS.filter_map(|number| {
        let word =
            Token::try_from(number).ok()?.as_str_name().trim_end_matches("_P").to_lowercase();
        let code = match pg_query::scan_tokens(&word).ok()?.first()?.keyword_kind() {
            KeywordKind::NoKeyword => return None,
            KeywordKind::UnreservedKeyword => "U",
            KeywordKind::ColNameKeyword => "C",
            KeywordKind::TypeFuncNameKeyword => "T",
            KeywordKind::ReservedKeyword => "R",
        };
        Some(Value::record(keyword_fields(), row![word, code]))
    }))
}
