//! Finding the object that `DROP`, `ALTER`, `COMMENT` or `GRANT` names.

use ledgerline_catalog::{Relation, RelationKind};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ObjectType, ObjectWithArgs};

use super::access::{column_of, refuse_system_schema};
use super::dependency::Item;
use super::syntax::{Name, each, parts, refuse, required, strings};
use super::table::constraint;
use crate::Context;

/// Returns the keywords for a kind of object: `TABLE`, `FOREIGN TABLE`.
pub(super) fn keywords(kind: ObjectType) -> String {
    match kind {
        ObjectType::ObjectMatview => "MATERIALIZED VIEW".into(),
        _ => kind.as_str_name().trim_start_matches("OBJECT_").replace('_', " "),
    }
}

pub(super) fn find(cx: &Context, kind: ObjectType, object: &Node) -> Result<Item> {
    find_or_miss(cx, kind, object, false)
}

/// Finds the object that a statement names. `is_lenient` is set under `IF EXISTS`.
pub(super) fn find_or_miss(
    cx: &Context,
    kind: ObjectType,
    object: &Node,
    is_lenient: bool,
) -> Result<Item> {
    use pg_query::protobuf::ObjectType::*;
    let parts = parts(object);
    match kind {
        ObjectMatview | ObjectTable | ObjectView | ObjectSequence | ObjectIndex => {
            class(cx, Name::from_parts(cx, &parts)?, kind)
        }
        ObjectColumn | ObjectTabconstraint | ObjectTrigger | ObjectPolicy | ObjectRule => {
            let (table, name) = Name::with_member(cx, &parts)?;
            member(&*cx.find_relation(table)?, kind, name)
        }
        ObjectAggregate | ObjectFunction | ObjectProcedure | ObjectRoutine => match &object.node {
            Some(NodeEnum::ObjectWithArgs(function)) => routine(cx, kind, function),
            _ => Err(SqlError::internal("a function without its arguments")),
        },
        ObjectType | ObjectDomain => {
            let name = Name::from_parts(cx, &parts)?;
            let item = match cx.find_relation(name) {
                Ok(it) if relation_kind(&it) == kind => Item::Relation(it.oid),
                _ => enum_or_domain(cx, name, kind)?,
            };
            let is_array =
                matches!(&object.node, Some(NodeEnum::TypeName(it)) if !it.array_bounds.is_empty());
            refuse(is_array, "an array type apart from its element").map(|()| item)
        }
        ObjectDomconstraint => match &object.node {
            Some(NodeEnum::List(list)) if list.items.len() == 2 => {
                super::types::domain::find_check(cx, &self::parts(&list.items[0]), &parts.concat())
            }
            _ => Err(SqlError::internal("a constraint without its domain")),
        },
        ObjectSchema => Ok(Item::Schema(cx.find_schema(&parts.concat())?.oid)),
        ObjectPublication => {
            Ok(Item::Publication(cx.catalog.find_publication(&parts.concat())?.oid))
        }
        ObjectSubscription => {
            Ok(Item::Subscription(cx.catalog.find_subscription(&parts.concat())?.oid))
        }
        ObjectRole => Ok(Item::Role(cx.find_role(&parts.concat())?)),
        ObjectDatabase => Ok(Item::Database(cx.catalog.find_database(&parts.concat())?.id)),
        // None of these can be created.
        ObjectCast | ObjectEventTrigger | ObjectForeignTable | ObjectStatisticExt if is_lenient => {
            bail!(UNDEFINED_OBJECT, "{} does not exist", keywords(kind).to_lowercase())
        }
        _ => Err(SqlError::unsupported(format_args!("an object of kind {}", keywords(kind)))),
    }
}

/// Finds a relation or an index. `TABLE` stands for any, as it does in `ALTER TABLE`.
pub(super) fn class(cx: &Context, name: Name, kind: ObjectType) -> Result<Item> {
    if !name.schema.is_empty() {
        cx.find_schema(name.schema)?;
    }
    let noun = keywords(kind).to_lowercase();
    let Some(oid) = cx.catalog.find_class(&cx.path, name.schema, name.name)? else {
        return cx.find_relation(name).map(|relation| Item::Relation(relation.oid));
    };
    let (item, actual) = match (cx.catalog.index(oid), cx.catalog.relation(oid)) {
        (Some((table, _)), _) => (Item::Index(table.oid, oid), ObjectType::ObjectIndex),
        (None, relation) => (Item::Relation(oid), relation_kind(required(&relation)?)),
    };
    if kind != actual && kind != ObjectType::ObjectTable {
        let article = if kind == ObjectType::ObjectIndex { "an" } else { "a" };
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is not {article} {noun}", name.name);
    }
    Ok(item)
}

pub(super) fn relation_kind(relation: &Relation) -> ObjectType {
    match relation.kind {
        _ if relation.materialized().is_some() => ObjectType::ObjectMatview,
        RelationKind::Table(_) | RelationKind::System => ObjectType::ObjectTable,
        RelationKind::Composite => ObjectType::ObjectType,
        RelationKind::View(_) => ObjectType::ObjectView,
        RelationKind::Sequence(_) => ObjectType::ObjectSequence,
    }
}

/// Finds a table's column, constraint, policy, rule or trigger by its name.
pub(super) fn member(table: &Relation, kind: ObjectType, name: &str) -> Result<Item> {
    match kind {
        ObjectType::ObjectColumn | ObjectType::ObjectAttribute => column(table, name),
        ObjectType::ObjectPolicy => {
            Ok(Item::Policy(table.oid, super::rights::policy::find(table, name)?.oid))
        }
        ObjectType::ObjectTabconstraint => constraint(table, name),
        ObjectType::ObjectRule => {
            Ok(Item::Rule(table.oid, table.rules()[super::table::rule::position(table, name)?].oid))
        }
        _ => {
            let trigger = table.triggers().iter().find(|trigger| trigger.name == name);
            Ok(Item::Trigger(table.oid, trigger.ok_or_else(|| no_trigger(table, name))?.oid))
        }
    }
}

pub(super) fn column(table: &Relation, name: &str) -> Result<Item> {
    Ok(Item::Column(table.oid, column_of(table, name)?))
}

pub(super) fn constraint(relation: &Relation, name: &str) -> Result<Item> {
    let oid = relation.oid;
    let found = relation.table().and_then(|table| {
        let key = table.all_indexes().find(|key| key.constraint.is_some() && key.name == name);
        let check = table.checks.iter().find(|check| check.name == name);
        let foreign = table.foreign_keys.iter().find(|key| key.name == name);
        (key.map(|key| Item::Index(oid, key.oid)))
            .or(check.map(|check| Item::Check(oid, check.oid)))
            .or(foreign.map(|key| Item::ForeignKey(oid, key.oid)))
    });
    found.ok_or_else(|| constraint::undefined(relation, name))
}

pub(super) fn no_trigger(table: &Relation, name: &str) -> SqlError {
    error!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{}\" does not exist", table.name)
}

pub(super) fn enum_or_domain(cx: &Context, name: Name, kind: ObjectType) -> Result<Item> {
    let Name { schema, name } = name;
    match cx.catalog.find_enum_or_domain(&cx.path, schema, name)? {
        Some(ledgerline_catalog::Object::Domain(domain)) => Ok(Item::Domain(domain.oid)),
        Some(_) if kind == ObjectType::ObjectDomain => {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain")
        }
        Some(ty) => Ok(Item::Enum(ty.oid())),
        None if cx.catalog.find_type(&cx.path, schema, name)?.is_some() => {
            bail!(WRONG_OBJECT_TYPE, "{name} is not an enum or a domain")
        }
        None => bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
    }
}

pub(super) fn routine(cx: &Context, kind: ObjectType, object: &ObjectWithArgs) -> Result<Item> {
    let parts = strings(&object.objname);
    let Name { schema, name } = Name::from_parts(cx, &parts)?;
    let noun = if kind == ObjectType::ObjectProcedure { "procedure" } else { "function" };
    let mut found = cx.catalog.find_functions(&cx.path, schema, name)?;
    let mut shown = parts.join(".");
    if !object.args_unspecified {
        let types = each!(object.objargs, TypeName).map(|ty| cx.catalog.resolve_type(&cx.path, ty));
        let types = types.map(|ty| Ok(ty?.0)).collect::<Result<Vec<_>>>()?;
        found.retain(|function| function.input_types() == types);
        let types: Vec<String> = types.iter().map(ToString::to_string).collect();
        shown = format!("{shown}({})", types.join(", "));
    }
    match found[..] {
        [] => bail!(UNDEFINED_FUNCTION, "{noun} {shown} does not exist"),
        [function] if kind == ObjectType::ObjectAggregate && function.aggregate.is_none() => {
            bail!(WRONG_OBJECT_TYPE, "function {shown} is not an aggregate")
        }
        [function] if kind == ObjectType::ObjectRoutine || function.noun() == noun => {
            Ok(Item::Function(function.oid))
        }
        [_] => bail!(WRONG_OBJECT_TYPE, "{shown} is not a {noun}"),
        _ => bail!(AMBIGUOUS_FUNCTION, "{noun} name \"{shown}\" is not unique"),
    }
}

/// Checks that the current role owns an item, and locks the relation that it belongs to.
pub(super) async fn claim(cx: &mut Context, item: Item, mode: LockMode) -> Result<()> {
    let catalog = cx.catalog.clone();
    match item {
        Item::Database(id) => cx.require_owner(&***required(&catalog.database_with(id))?),
        Item::Role(oid) => super::rights::role::require_control(cx, oid),
        Item::Schema(oid) => {
            let schema = *required(&catalog.schema(oid))?;
            refuse_system_schema(schema)?;
            cx.require_owner(&**schema)
        }
        Item::Function(oid) => cx.require_owner(&***required(&catalog.function(oid))?),
        Item::Publication(oid) => cx.require_owner(&***required(&catalog.publication(oid))?),
        Item::Subscription(oid) => cx.require_owner(&***required(&catalog.subscription(oid))?),
        Item::Enum(oid) => cx.require_owner(&***required(&catalog.enum_type(oid))?),
        Item::Domain(oid) | Item::DomainCheck(oid, _) => {
            cx.require_owner(&***required(&catalog.domain(oid))?)
        }
        part => cx.claim(&cx.draft(*required(&part.relation())?)?, mode).await,
    }
}
