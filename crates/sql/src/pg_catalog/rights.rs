//! Access lists as `aclitem`s, and the `has_…_privilege` functions.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, Grant, Object, ObjectClass, Oid, PUBLIC, Privileges, Relation, Secured,
};
use ledgerline_value::{Field, ObjectNames, Result, Type, Value, bail, error};

use super::info_functions::class_oid;
use crate::Context;
use crate::system_object::function::{oid, text};
use crate::system_object::relation::attnum;
use crate::system_object::{Function, builtins, row};

const WITH_OPTION: &str = " WITH GRANT OPTION";

pub(super) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Stable "has_table_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool = holds_on_table(cx, args)?;
        Stable "has_any_column_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool = holds_on_any_column(cx, args)?;
        Stable "has_sequence_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool = holds_on_sequence(cx, args)?;
        Stable "has_function_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool =
            holds(cx, args, Privileges::EXECUTE, function_oid, |it| matches!(it, Object::Function(_)))?;
        Stable "has_schema_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool =
            holds(cx, args, Privileges::ALL_ON_SCHEMA, schema_oid, |it| matches!(it, Object::Schema(_)))?;
        Stable "has_database_privilege" [
            (Name, Text, Text) (Name, Oid, Text) (Oid, Text, Text) (Oid, Oid, Text)
            (Text, Text) (Oid, Text)
        ] -> Bool =
            holds(cx, args, Privileges::ALL_ON_DATABASE, database_oid, |it| matches!(it, Object::Database(_)))?;
        Stable "has_column_privilege" [
            (Name, Text, Text, Text) (Name, Text, Int2, Text) (Name, Oid, Text, Text)
            (Name, Oid, Int2, Text) (Oid, Text, Text, Text) (Oid, Text, Int2, Text)
            (Oid, Oid, Text, Text) (Oid, Oid, Int2, Text)
            (Text, Text, Text) (Text, Int2, Text) (Oid, Text, Text) (Oid, Int2, Text)
        ] -> Bool = holds_on_column(cx, args)?;
        Stable "pg_has_role" [
            (Name, Name, Text) (Name, Oid, Text) (Oid, Name, Text) (Oid, Oid, Text)
            (Name, Text) (Oid, Text)
        ] -> Bool = has_role(cx, args)?;
    };
    let defaults = builtins! { |cx, args|
        Stable "acldefault" [(Char, Oid)] -> AclItem =
            default_acl(&cx.catalog, text(&args[0]), oid(&args[1]));
    };
    all.extend(defaults.into_iter().map(Function::returning_array));
    let sets = builtins! { |cx, args| Stable "aclexplode" [(AnyArray)] -> Record = explode(cx, &args[0])?; };
    all.extend(sets.into_iter().map(|function| function.set_of(exploded_fields())));
    all
}

fn exploded_fields() -> Arc<[Field]> {
    let columns = [
        ("grantor", Type::Oid),
        ("grantee", Type::Oid),
        ("privilege_type", Type::Text),
        ("is_grantable", Type::Bool),
    ];
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

/// Gives a record for each privilege in items such as `app=r*w/owner`.
fn explode(cx: &Context, list: &Value) -> Result<Value> {
    let role = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => role_oid(cx, &quoted.replace("\"\"", "\"").into()),
        None => role_oid(cx, &if name.is_empty() { "public" } else { name }.into()),
    };
    let mut records = Vec::new();
    for item in list.as_array().map_or(&[][..], |it| it.items()) {
        let invalid = || {
            error!(
                INVALID_TEXT_REPRESENTATION,
                "aclexplode takes an array of aclitem without nulls"
            )
        };
        let (item, mut is_quoted) = (item.as_str().ok_or_else(invalid)?, false);
        let ends_grantee = |c| {
            is_quoted ^= c == '"';
            c == '=' && !is_quoted
        };
        let (grantee, rest) = item.split_once(ends_grantee).ok_or_else(invalid)?;
        let (letters, grantor) = rest.split_once('/').ok_or_else(invalid)?;
        for &(_, word, letter) in Privileges::NAMED.iter().filter(|it| letters.contains(it.2)) {
            let is_grantable = letters.contains(&format!("{letter}*"));
            let values = row![role(grantor)?, role(grantee)?, word, is_grantable];
            records.push(Value::record(exploded_fields(), values));
        }
    }
    Ok(Value::array(records))
}

/// Returns an object's `aclitem[]`, which is null until the first GRANT or REVOKE.
pub(super) fn acl(catalog: &Catalog, object: &dyn Secured) -> Value {
    object.acl().as_ref().map_or(Value::Null, |grants| acl_items(catalog, object.owner(), grants))
}

pub(super) fn acl_items(catalog: &Catalog, owner: Oid, grants: &[Grant]) -> Value {
    let name = |role: Oid| match catalog.role_name(role) {
        name if name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') => name.to_owned(),
        name => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    Value::array(grants.iter().map(|grant| {
        let held = Privileges::NAMED.iter().filter(|named| grant.privileges.contains(named.0));
        let star = |privilege| grant.options.contains(privilege).then_some('*');
        let letters: String = held.flat_map(|it| [it.2].into_iter().chain(star(it.0))).collect();
        format!("{}={letters}/{}", name(grant.grantee), name(grant.grantor.unwrap_or(owner))).into()
    }))
}

fn default_acl(catalog: &Catalog, kind: &str, owner: Oid) -> Value {
    let grant = Grant::new;
    let grants = match kind {
        "r" => ObjectClass::Table.built_in_grants(owner),
        "s" => ObjectClass::Sequence.built_in_grants(owner),
        "f" => ObjectClass::Function.built_in_grants(owner),
        "n" => vec![grant(owner, Privileges::ALL_ON_SCHEMA)],
        "d" => {
            let public = Privileges::CONNECT.with(Privileges::TEMPORARY);
            vec![grant(PUBLIC, public), grant(owner, Privileges::ALL_ON_DATABASE)]
        }
        "T" | "l" => vec![grant(PUBLIC, Privileges::USAGE), grant(owner, Privileges::USAGE)],
        _ => Vec::new(),
    };
    acl_items(catalog, owner, &grants)
}

fn role_oid(cx: &Context, value: &Value) -> Result<Oid> {
    match value.as_str() {
        None => Ok(oid(value)),
        Some("public") => Ok(PUBLIC),
        Some(name) => (cx.catalog.role_named(name).map(|role| role.oid))
            .ok_or_else(|| error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")),
    }
}

fn function_oid(cx: &Context, value: &Value) -> Result<Oid> {
    value.as_str().map_or(Ok(oid(value)), |name| cx.namer().oid_of(&Type::RegProcedure, name))
}

fn schema_oid(cx: &Context, value: &Value) -> Result<Oid> {
    let Some(name) = value.as_str() else { return Ok(oid(value)) };
    let schema = cx.catalog.schema_named(name).map(|schema| schema.oid);
    schema.ok_or_else(|| error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"))
}

pub(super) fn database_oid(cx: &Context, value: &Value) -> Result<Oid> {
    match value.as_str() {
        None => Ok(oid(value)),
        Some(name) => Ok(cx.catalog.find_database(name)?.id.0),
    }
}

/// Splits the arguments of a privilege function into the role, which is the current one unless it
/// is given, the object, and the list of privileges.
fn question<'a>(cx: &Context, args: &'a [Value]) -> Result<(Oid, &'a Value, Vec<String>)> {
    const MAX_PRIVILEGES: usize = 1000;
    if text(&args[args.len() - 1]).split(',').nth(MAX_PRIVILEGES).is_some() {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a list can have at most {MAX_PRIVILEGES} privileges");
    }
    let role = if args.len() == 3 { role_oid(cx, &args[0])? } else { cx.path.role };
    let asked = text(&args[args.len() - 1]).split(',').map(|word| word.trim().to_uppercase());
    Ok((role, &args[args.len() - 2], asked.collect()))
}

/// Whether the role has any of the privileges; null if there is no such object.
fn holds(
    cx: &Context,
    args: &[Value],
    known: Privileges,
    find: fn(&Context, &Value) -> Result<Oid>,
    is_of_kind: fn(&&Object) -> bool,
) -> Result<Option<bool>> {
    let (role, object, asked) = question_among(cx, args, known)?;
    let Some(object) =
        cx.catalog.object(find(cx, object)?).filter(is_of_kind).and_then(|object| object.secured())
    else {
        return Ok(None);
    };
    has_any(cx, role, object, cx.catalog.privileges(role, object), &[], &asked).map(Some)
}

/// Whether any privilege that is `asked` about is among those that the role holds.
fn has_any(
    cx: &Context,
    role: Oid,
    object: &dyn Secured,
    held: Privileges,
    on_columns: &[Grant],
    asked: &[String],
) -> Result<bool> {
    let grants = [&object.grants(), on_columns].concat();
    let options = cx.catalog.grant_options(role, object.owner(), &grants, object.all_privileges());
    let mut any = false;
    for word in asked {
        let to_pass_on = word.strip_suffix(WITH_OPTION);
        let Some(privilege) = Privileges::from_keyword(to_pass_on.unwrap_or(word)) else {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\"");
        };
        any |= match to_pass_on {
            Some(_) => options.contains(privilege),
            None => held.contains(privilege),
        };
    }
    Ok(any)
}

/// As [`question`], for a kind of object that has the `known` privileges.
fn question_among<'a>(
    cx: &Context,
    args: &'a [Value],
    known: Privileges,
) -> Result<(Oid, &'a Value, Vec<String>)> {
    let (role, table, asked) = question(cx, args)?;
    let is_known = |word: &str| {
        Privileges::from_keyword(word.strip_suffix(WITH_OPTION).unwrap_or(word))
            .is_some_and(|it| known.contains(it))
    };
    if let Some(word) = asked.iter().find(|word| !is_known(word)) {
        bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\"");
    }
    Ok((role, table, asked))
}

fn holds_on_table(cx: &Context, args: &[Value]) -> Result<Option<bool>> {
    let (role, class, asked) = question_among(cx, args, Privileges::ALL_ON_TABLE)?;
    let Some((table, _)) = cx.catalog.index(class_oid(cx, class)?) else {
        let is_relation = |it: &&Object| matches!(it, Object::Relation(_));
        return holds(cx, args, Privileges::ALL_ON_TABLE, class_oid, is_relation);
    };
    // An index has its table's owner, and no grants.
    let index = Relation { acl: None, ..Relation::clone(table) };
    has_any(cx, role, &index, cx.catalog.privileges(role, &index), &[], &asked).map(Some)
}

fn holds_on_sequence(cx: &Context, args: &[Value]) -> Result<Option<bool>> {
    let find = |cx: &Context, value: &Value| {
        let oid = class_oid(cx, value)?;
        let other =
            cx.catalog.relation(oid).filter(|it| it.sequence().is_none()).map(|it| &it.name);
        if let Some(name) = other.or(cx.catalog.index(oid).map(|(_, it)| &it.name)) {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a sequence");
        }
        Ok(oid)
    };
    holds(cx, args, Privileges::ALL_ON_SEQUENCE, find, |it| matches!(it, Object::Relation(_)))
}

fn holds_on_any_column(cx: &Context, args: &[Value]) -> Result<Option<bool>> {
    let (role, table, asked) = question_among(cx, args, Privileges::ALL_ON_COLUMN)?;
    let Some(table) = cx.catalog.relation(class_oid(cx, table)?) else { return Ok(None) };
    let grants: Vec<_> = table.column_grants().copied().collect();
    has_any(cx, role, &**table, cx.catalog.any_column_privileges(role, table), &grants, &asked)
        .map(Some)
}

/// Answers `has_column_privilege`. It is null for a column that was dropped, or for a number
/// that no column has.
fn holds_on_column(cx: &Context, args: &[Value]) -> Result<Option<bool>> {
    /// The `attnum`s of `ctid`, `xmin` and the other system columns.
    const SYSTEM_COLUMNS: Range<i64> = -6..0;
    let mut args = args.to_vec();
    let column = args.remove(args.len() - 2);
    let (role, table, asked) = question_among(cx, &args, Privileges::ALL_ON_COLUMN)?;
    let Some(table) = cx.catalog.relation(class_oid(cx, table)?) else {
        return Ok(None);
    };
    // A system column has no grants of its own.
    let id = match (column.as_str(), column.as_int()) {
        (Some("tableoid" | "xmin" | "cmin" | "xmax" | "cmax" | "ctid"), _) => None,
        (Some(name), _) => match table.columns.iter().position(|column| column.name == name) {
            Some(id) if table.columns[id].dropped => return Ok(None),
            Some(id) => Some(id),
            None => bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                table.name
            ),
        },
        (None, Some(number)) if SYSTEM_COLUMNS.contains(&number) => None,
        (None, number) => match table.live_columns().find(|(id, _)| number == Some(attnum(*id))) {
            Some((id, _)) => Some(id),
            None => return Ok(None),
        },
    };
    let held = match id {
        Some(id) => cx.catalog.column_privileges(role, table, id),
        None => cx.catalog.privileges(role, &**table),
    };
    let grants = id.map_or(&[][..], |id| &table.columns[id].grants);
    has_any(cx, role, &**table, held, grants, &asked).map(Some)
}

fn has_role(cx: &Context, args: &[Value]) -> Result<bool> {
    let (role, other, asked) = question(cx, args)?;
    let other = role_oid(cx, other)?;
    asked.iter().try_fold(false, |any, word| match word.as_str() {
        "MEMBER" => Ok(any || cx.catalog.is_member_of(role, other)),
        "USAGE" => Ok(any || cx.catalog.acts_as(role, other)),
        "MEMBER WITH ADMIN OPTION"
        | "MEMBER WITH GRANT OPTION"
        | "USAGE WITH ADMIN OPTION"
        | "USAGE WITH GRANT OPTION" => {
            Ok(any || cx.catalog.is_superuser(role) || cx.catalog.has_admin_option(role, other))
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\""),
    })
}
