//! Functions that ask about the session, about names and sizes, or draw from sequences.

use std::sync::Arc;

use ledgerline_catalog::predefined::READ_ALL_STATS;
use ledgerline_catalog::{
    DatabaseId, EngineResult, Oid, PG_CATALOG, Privileges, Relation, schema_and_name,
};
use ledgerline_engine::{Counter, TreeId};
use ledgerline_log::page::PAGE_SIZE;
use ledgerline_value::{ObjectNames, Result, Type, Value, bail, builtin, state};

use super::classes::PG_CLASS;
use super::objects::comments;
use super::routines;
use crate::system_object::function::{item_type, oid, text};
use crate::system_object::{Function, builtins};
use crate::{Context, sequence};

/// PostgreSQL's number for UTF8, the only encoding.
const UTF8: i64 = 6;

pub(super) fn functions() -> Vec<Function> {
    let mut all =
        [identity(), sequences(), names(), sizes()].into_iter().flatten().collect::<Vec<_>>();
    let lenient = builtins! { |cx, args|
        Stable "format_type" [(Oid, Int4)] -> Text = format_type(cx, &args[0], &args[1]);
    };
    all.extend(lenient.into_iter().map(Function::taking_nulls));
    all
}

fn identity() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Stable "version" [()] -> Text = format!(
            "PostgreSQL 15.0 (Ledgerline {}) on {}",
            env!("CARGO_PKG_VERSION"),
            std::env::consts::ARCH
        );
        Stable "current_user" [()] -> Name = cx.catalog.role_name(cx.session.role());
        Stable "session_user" [()] -> Name = cx.catalog.role_name(cx.session.settings.session_role);
        Stable "current_database" [()] -> Name = &*cx.catalog.database().name;
        Stable "current_schema" [()] -> Name =
            cx.path.schemas.first().map(|schema| cx.catalog.schema_name(*schema));
        Stable "getdatabaseencoding" [()] -> Name = "UTF8";
        Stable "pg_client_encoding" [()] -> Name = "UTF8";
        Stable "pg_encoding_to_char" [(Int4)] -> Name =
            if args[0].as_int() == Some(UTF8) { "UTF8" } else { "" };
        Stable "pg_get_userbyid" [(Oid)] -> Name = match cx.catalog.role(oid(&args[0])) {
            Some(role) => role.name.clone(),
            None => format!("unknown (OID={})", oid(&args[0])),
        };
    };
    let schemas = builtins! { |cx, args|
        Stable "current_schemas" [(Bool)] -> Name = Value::array(
            cx.path.searched()
                .filter(|schema| args[0].is_true() || cx.path.schemas.contains(schema))
                .map(|schema| cx.catalog.schema_name(schema).into())
        );
    };
    all.extend(schemas.into_iter().map(Function::returning_array));
    all
}

fn sequences() -> Vec<Function> {
    builtins! { |cx, args|
        Volatile "nextval" [(RegClass)] -> Int8 = sequence::nextval(cx, oid(&args[0])).await?;
        Volatile "currval" [(RegClass)] -> Int8 = sequence::currval(cx, oid(&args[0]))?;
        Volatile "lastval" [()] -> Int8 = sequence::lastval(cx)?;
        Volatile "setval" [(RegClass, Int8) (RegClass, Int8, Bool)] -> Int8 = {
            let last = args[1].as_int().unwrap_or(0);
            let called = args.get(2).is_none_or(Value::is_true);
            sequence::setval(cx, oid(&args[0]), Counter { last, called }).await?;
            last
        };
        Volatile "pg_sequence_last_value" [(RegClass)] -> Int8 =
            sequence::last_value(cx, oid(&args[0])).await?;
        Stable "pg_get_serial_sequence" [(Text, Text)] -> Text =
            serial_sequence(cx, text(&args[0]), text(&args[1]))?;
    }
}

fn names() -> Vec<Function> {
    builtins! { |cx, args|
        Stable "pg_table_is_visible" [(Oid)] -> Bool = cx.namer().class_is_visible(oid(&args[0]));
        Stable "pg_type_is_visible" [(Oid)] -> Bool =
            cx.catalog.type_by_oid(oid(&args[0])).map(|ty| cx.namer().type_is_visible(&ty));
        Stable "pg_function_is_visible" [(Oid)] -> Bool =
            routines::find(cx, oid(&args[0])).map(|it| it.schema == PG_CATALOG || cx.namer().function_is_visible(it));
        Stable "pg_collation_is_visible" [(Oid)] -> Bool = true;
        Stable "pg_opclass_is_visible" [(Oid)] -> Bool = true;
        Stable "pg_opfamily_is_visible" [(Oid)] -> Bool = true;
        Stable "pg_operator_is_visible" [(Oid)] -> Bool = true;
        // No object of these two kinds exists.
        Stable "pg_statistics_obj_is_visible" [(Oid)] -> Bool = Value::Null;
        Stable "pg_ts_config_is_visible" [(Oid)] -> Bool =
            ledgerline_value::text_search::Config::of(&args[0]).ok().map(|_| true);
        Stable "pg_is_other_temp_schema" [(Oid)] -> Bool = cx.refuse_foreign_temporary(oid(&args[0])).is_err();
        Stable "pg_my_temp_schema" [()] -> Oid = cx.path.temporary.unwrap_or(0);
        Stable "oidvectortypes" [(OidVector)] -> Text = {
            let types = args[0].as_array().into_iter().flat_map(|vector| vector.items());
            types.filter_map(|ty| format_type(cx, ty, &Value::Null)).collect::<Vec<_>>().join(", ")
        };
        Stable "array_send" [(AnyArray)] -> Bytea = builtin::send(&item_type(args).array(), &args[0])?;
        Stable "pg_tablespace_location" [(Oid)] -> Text = "";
        Stable "to_regclass" [(Text)] -> RegClass = to_reg(cx, Type::RegClass, text(&args[0]))?;
        Stable "to_regtype" [(Text)] -> RegType = to_reg(cx, Type::RegType, text(&args[0]))?;
        Stable "to_regproc" [(Text)] -> RegProc = to_reg(cx, Type::RegProc, text(&args[0]))?;
        Stable "to_regprocedure" [(Text)] -> RegProcedure =
            to_reg(cx, Type::RegProcedure, text(&args[0]))?;
        Stable "to_regnamespace" [(Text)] -> RegNamespace =
            to_reg(cx, Type::RegNamespace, text(&args[0]))?;
        Stable "to_regrole" [(Text)] -> RegRole = to_reg(cx, Type::RegRole, text(&args[0]))?;
        Stable "obj_description" [(Oid) (Oid, Name)] -> Text = comment(cx, &args[0], args.get(1), 0);
        Stable "shobj_description" [(Oid, Name)] -> Text = comment(cx, &args[0], args.get(1), 0);
        Stable "col_description" [(Oid, Int4)] -> Text =
            comment(cx, &args[0], Some(&"pg_class".into()), args[1].as_int().unwrap_or(0));
    }
}

/// Sizes are the engine's estimates. A primary key is its table, and so takes no room of its own.
fn sizes() -> Vec<Function> {
    builtins! { |cx, args|
        Volatile "pg_relation_size" [(RegClass)] -> Int8 = size(cx, oid(&args[0]), true, false).await?;
        Volatile "pg_table_size" [(RegClass)] -> Int8 = size(cx, oid(&args[0]), true, false).await?;
        Volatile "pg_indexes_size" [(RegClass)] -> Int8 = size(cx, oid(&args[0]), false, true).await?;
        Volatile "pg_total_relation_size" [(RegClass)] -> Int8 =
            size(cx, oid(&args[0]), true, true).await?;
        Volatile "pg_database_size" [(Name) (Oid)] -> Int8 = database_size(cx, &args[0]).await?;
    }
}

async fn database_size(cx: &mut Context, database: &Value) -> Result<Option<i64>> {
    let id = DatabaseId(super::rights::database_oid(cx, database)?);
    let Some(database) = cx.catalog.database_with(id) else { return Ok(None) };
    if !cx.catalog.acts_as(cx.path.role, READ_ALL_STATS) {
        cx.catalog.require(cx.path.role, &**database, Privileges::CONNECT)?;
    }
    let catalog = match cx.newest_catalog_of(id).await {
        Err(error) if error.state == state::DATABASE_DROPPED => return Ok(None),
        _ if id == cx.catalog.database_id() => cx.catalog.clone(),
        other => other?,
    };
    let all = catalog.user_relations().flat_map(|table| trees(table, true, true)).collect();
    bytes(cx, all).await.map(Some)
}

/// Returns the oid of a relation given by oid or by name.
pub(super) fn class_oid(cx: &Context, value: &Value) -> Result<Oid> {
    value.as_str().map_or(Ok(oid(value)), |name| cx.namer().oid_of(&Type::RegClass, name))
}

fn format_type(cx: &Context, ty: &Value, typmod: &Value) -> Option<String> {
    let typmod = typmod.as_int().map(|typmod| typmod as i32);
    Some(match (cx.catalog.type_by_oid(ty.as_int()? as Oid), typmod) {
        (Some(ty), None) => cx.namer().bare_type(&ty),
        (Some(ty), Some(typmod)) => cx.namer().ty(&ty, typmod),
        (None, _) if oid(ty) == 0 => "-".into(),
        (None, _) => "???".into(),
    })
}

fn to_reg(cx: &Context, kind: Type, name: &str) -> Result<Value> {
    let namer = cx.namer();
    match namer.oid_of(&kind, name) {
        Ok(oid) => Ok(Value::Reg(oid, Arc::new(namer.name_of(&kind, oid).unwrap_or_default()))),
        Err(error) => match error.state {
            state::UNDEFINED_TABLE
            | state::UNDEFINED_OBJECT
            | state::UNDEFINED_FUNCTION
            | state::AMBIGUOUS_FUNCTION
            | state::INVALID_SCHEMA_NAME => Ok(Value::Null),
            _ => Err(error),
        },
    }
}

fn comment(cx: &Context, object: &Value, class: Option<&Value>, column: i64) -> Option<String> {
    // Most calls are for a table or a column, once for each that there is.
    let class = class.map(|name| cx.catalog.class_in(PG_CATALOG, text(name)).unwrap_or(0));
    if let Some(relation) = cx.catalog.relation(oid(object)).filter(|_| class == Some(PG_CLASS)) {
        return match usize::try_from(column).ok()?.checked_sub(1) {
            Some(id) => relation.columns.get(id)?.comment.clone(),
            None => relation.comment.clone(),
        };
    }
    let found = comments(&cx.catalog).into_iter().find(|comment| {
        (comment.object, comment.column) == (oid(object), column)
            && class.is_none_or(|class| class == comment.class)
    });
    found.map(|comment| comment.text.to_owned())
}

fn serial_sequence(cx: &Context, table: &str, column: &str) -> Result<Option<String>> {
    let (schema, name) = schema_and_name(table)?;
    let table = cx.catalog.resolve_relation(&cx.path, &schema, &name)?;
    let Some(id) = table.column_id(column) else {
        bail!(UNDEFINED_COLUMN, "column \"{column}\" of relation \"{name}\" does not exist");
    };
    Ok(cx.catalog.sequence_of(table.oid, id).map(|it| cx.namer().qualified(it.schema, &it.name)))
}

fn trees(relation: &Relation, rows: bool, indexes: bool) -> Vec<TreeId> {
    let Some(table) = relation.table() else { return Vec::new() };
    let indexes = table.indexes.iter().filter(|_| indexes).map(|index| index.tree);
    indexes.chain(rows.then_some(table.tree)).collect()
}

async fn size(cx: &mut Context, oid: Oid, rows: bool, indexes: bool) -> Result<Option<i64>> {
    let all = match (cx.catalog.relation(oid), cx.catalog.index(oid)) {
        (Some(relation), _) => trees(relation, rows, indexes),
        (_, Some((table, index))) => {
            trees(table, false, rows).into_iter().filter(|tree| *tree == index.tree).collect()
        }
        _ => return Ok(None),
    };
    bytes(cx, all).await.map(Some)
}

async fn bytes(cx: &mut Context, trees: Vec<TreeId>) -> Result<i64> {
    let mut pages = 0;
    for tree in trees {
        pages += cx.txn.tree_size(tree).await.sql()?.pages as i64;
    }
    Ok(pages * PAGE_SIZE as i64)
}
