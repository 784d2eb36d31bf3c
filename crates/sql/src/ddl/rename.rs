//! `ALTER … RENAME`, `ALTER … SET SCHEMA` and `COMMENT ON`.

use ledgerline_catalog::{
    Database, Domain, EnumType, Function, Index, Oid, Privileges, Publication, Relation, Role,
    Schema, Subscription,
};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, bail};
use pg_query::protobuf::{
    AlterObjectSchemaStmt, CommentStmt, Node, ObjectType, RangeVar, RenameStmt,
};

use super::access::{table_mut, table_of, triggers_mut};
use super::definition::stored_sql;
use super::dependency::Item;
use super::replication::{publication, subscription};
use super::rights::role;
use super::syntax::{Name, parts, refuse, required};
use super::table::check_column_name;
use super::table::partition;
use super::types::domain;
use super::{extension, function, schema, target, view};
use crate::Context;

/// Finds the object that a statement names. The grammar puts a relation's name in one field, and
/// any other object's in another.
fn find(
    cx: &mut Context,
    kind: ObjectType,
    relation: &Option<RangeVar>,
    object: &Option<Box<Node>>,
) -> Result<Item> {
    cx.look_up(|cx| match relation {
        Some(relation) => target::class(cx, Name::of(cx, relation)?, kind),
        None => target::find(cx, kind, required(object)?),
    })
}

pub(super) async fn rename(cx: &mut Context, statement: &RenameStmt) -> Result<()> {
    use pg_query::protobuf::ObjectType::*;
    let kind = statement.rename_type();
    let old = &statement.subname;
    let new = &statement.newname;

    // Find what is to be renamed.
    let item = match kind {
        ObjectAttribute | ObjectColumn | ObjectTabconstraint | ObjectTrigger | ObjectPolicy
        | ObjectRule => {
            let table = cx.look_up_relation(Name::of(cx, required(&statement.relation)?)?);
            let Some(table) = cx.or_skip(statement.missing_ok, table)? else { return Ok(()) };
            target::member(&table, kind, old)?
        }
        ObjectDomconstraint => {
            let name = parts(required(&statement.object)?);
            cx.look_up(|cx| domain::find_check(cx, &name, old))?
        }
        ObjectDatabase => return super::database::rename(cx, old, new).await,
        ObjectSchema => Item::Schema(cx.find_schema(old)?.oid),
        ObjectRole => Item::Role(cx.find_role(old)?),
        _ if statement.relation.is_none() && statement.object.is_none() => {
            return Err(SqlError::unsupported(format_args!(
                "renaming a {}",
                target::keywords(kind)
            )));
        }
        _ => {
            let found = find(cx, kind, &statement.relation, &statement.object);
            let Some(item) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
            item
        }
    };
    // Lock it, and save it under its new name. No running statement depends on an index's.
    let mode = match (item, kind) {
        (Item::Index(..), ObjectIndex | ObjectTable) => LockMode::ShareUpdateExclusive,
        _ => LockMode::AccessExclusive,
    };
    target::claim(cx, item, mode).await?;
    let before = cx.catalog.clone();
    match item {
        Item::Schema(oid) => {
            cx.catalog.require(cx.path.role, &**before.database(), Privileges::CREATE)?;
            schema::check_new_name(cx, new)?;
            cx.save(Schema { name: new.clone(), ..Schema::clone(required(&before.schema(oid))?) })
                .await?;
        }
        Item::Role(oid) => {
            refuse(
                [cx.path.role, cx.session.settings.session_role].contains(&oid),
                "renaming oneself",
            )?;
            role::check_new_name(cx, new)?;
            cx.save(Role { name: new.clone(), ..Role::clone(required(&before.role(oid))?) })
                .await?;
        }
        Item::Publication(oid) => {
            publication::check_new_name(cx, new)?;
            cx.save(Publication { name: new.clone(), ..publication::draft(cx, oid)? }).await?;
        }
        Item::Subscription(oid) => {
            subscription::check_new_name(cx, new)?;
            cx.save(Subscription { name: new.clone(), ..subscription::draft(cx, oid)? }).await?;
        }
        Item::DomainCheck(oid, check) => domain::rename_check(cx, oid, check, new).await?,
        Item::Relation(_) | Item::Function(_) | Item::Enum(_) | Item::Domain(_) => {
            relocate(cx, item, None, Some(new)).await?;
        }
        part => {
            let table = cx.draft(*required(&part.relation())?)?;
            if matches!(kind, ObjectIndex | ObjectTable) {
                cx.require_create_in(table.schema)?;
            }
            let recurses = statement.relation.as_ref().is_none_or(|it| it.inh);
            for part in partition::check_rename(cx, part, old, recurses)?.into_iter().chain([part])
            {
                let mut table = cx.draft(*required(&part.relation())?)?;
                rename_part(cx, &mut table, part, new)?;
                cx.save(table).await?;
            }
            if matches!(part, Item::Trigger(..)) {
                partition::pass_down(cx, table.oid).await?;
            }
        }
    }
    // Stored SQL that mentions the old name must follow.
    stored_sql::follow_changes(cx, &before).await
}

fn rename_part(cx: &mut Context, relation: &mut Relation, part: Item, new: &str) -> Result<()> {
    let schema = relation.schema;
    let table_name = relation.name.clone();
    if let Item::Column(_, id) = part {
        refuse(relation.sequence().is_some(), "renaming a sequence's column")?;
        check_column_name(relation, new)?;
        if relation.column_id(new).is_some() {
            bail!(DUPLICATE_COLUMN, "column \"{new}\" of relation \"{table_name}\" already exists");
        }
        let old = std::mem::replace(&mut relation.columns[id].name, new.to_owned());
        stored_sql::rename_column(relation, &old, new)?;
        return view::rename_outputs(cx, relation);
    }
    if let Item::Policy(_, oid) = part {
        return super::rights::policy::rename(relation, oid, new);
    }
    let (noun, taken) = match part {
        Item::Trigger(..) => ("trigger", relation.triggers().iter().any(|t| t.name == new)),
        Item::Rule(..) => ("rule", relation.rules().iter().any(|it| it.name == new)),
        Item::Index(..) => ("constraint", cx.require_free(schema, new).map(|()| false)?),
        _ => ("constraint", table_of(relation)?.constraint_names().any(|name| name == new)),
    };
    if taken {
        bail!(DUPLICATE_OBJECT, "{noun} \"{new}\" for relation \"{table_name}\" already exists");
    }
    *name_and_comment(relation, part, true)?.0 = new.to_owned();
    if let Some(table) = relation.table_mut() {
        table.checks.sort_by(|a, b| a.name.cmp(&b.name));
    }
    triggers_mut(relation)?.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(())
}

/// Finds the name and the comment of a part of a table. An index and its constraint share a name,
/// and each has its own comment.
fn name_and_comment(
    relation: &mut Relation,
    part: Item,
    as_constraint: bool,
) -> Result<(&mut String, &mut Option<String>)> {
    let found = match part {
        Item::Relation(_) => Some((&mut relation.name, &mut relation.comment)),
        Item::Column(_, id) => relation.columns.get_mut(id).map(|c| (&mut c.name, &mut c.comment)),
        Item::Index(_, oid) => {
            let index = table_mut(relation)?.all_indexes_mut().find(|index| index.oid == oid);
            index.map(|Index { name, comment, constraint_comment, .. }| {
                (name, if as_constraint { constraint_comment } else { comment })
            })
        }
        Item::Check(_, oid) => {
            let check = table_mut(relation)?.checks.iter_mut().find(|check| check.oid == oid);
            check.map(|check| (&mut check.name, &mut check.comment))
        }
        Item::ForeignKey(_, oid) => {
            let key = table_mut(relation)?.foreign_keys.iter_mut().find(|key| key.oid == oid);
            key.map(|key| (&mut key.name, &mut key.comment))
        }
        Item::Policy(_, oid) => {
            let mut policies = table_mut(relation)?.row_security.policies.iter_mut();
            policies.find(|it| it.oid == oid).map(|it| (&mut it.name, &mut it.comment))
        }
        Item::Rule(_, oid) => {
            let rule = table_mut(relation)?.rules.iter_mut().find(|rule| rule.oid == oid);
            rule.map(|rule| (&mut rule.name, &mut rule.comment))
        }
        Item::Trigger(_, oid) => {
            let trigger = triggers_mut(relation)?.iter_mut().find(|trigger| trigger.oid == oid);
            trigger.map(|trigger| (&mut trigger.name, &mut trigger.comment))
        }
        _ => None,
    };
    found.ok_or_else(|| SqlError::internal(format!("{part:?} is no part of its table")))
}

pub(super) async fn set_schema(cx: &mut Context, statement: &AlterObjectSchemaStmt) -> Result<()> {
    let found = find(cx, statement.object_type(), &statement.relation, &statement.object);
    let Some(item) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
    target::claim(cx, item, LockMode::AccessExclusive).await?;
    let schema = cx.creation_schema(&statement.newschema)?;
    let before = cx.catalog.clone();
    if let Item::Relation(oid) = item {
        let owned = cx.draft(oid)?.sequence().is_some_and(|sequence| sequence.owned_by.is_some());
        refuse(owned, "moving an owned sequence into another schema")?;
        for sequence in before.sequences_of(oid) {
            relocate(cx, Item::Relation(sequence.oid), Some(schema), None).await?;
        }
    }
    relocate(cx, item, Some(schema), None).await?;
    stored_sql::follow_changes(cx, &before).await
}

/// Gives an object that lives in a schema another schema or another name.
async fn relocate(
    cx: &mut Context,
    item: Item,
    schema: Option<Oid>,
    name: Option<&str>,
) -> Result<()> {
    let catalog = cx.catalog.clone();
    // This checks the right to create in the destination, and gives the new schema and name, or
    // `None` if the object stays where it is.
    let place = |old_schema: Oid, old_name: &str| -> Result<Option<(Oid, String)>> {
        refuse(schema.is_some() && catalog.is_temporary(old_schema), "moving a temporary object")?;
        let schema = schema.unwrap_or(old_schema);
        catalog.require(
            cx.path.role,
            &***required(&catalog.schema(schema))?,
            Privileges::CREATE,
        )?;
        let moves = name.is_some() || schema != old_schema;
        Ok(moves.then(|| (schema, name.unwrap_or(old_name).to_owned())))
    };
    match item {
        Item::Relation(oid) => {
            let old = cx.draft(oid)?;
            let Some((schema, name)) = place(old.schema, &old.name)? else { return Ok(()) };
            cx.require_free(schema, &name)?;
            for index in old.indexes().filter(|_| schema != old.schema) {
                cx.require_free(schema, &index.name)?;
            }
            cx.save(Relation { schema, name, ..old }).await
        }
        Item::Function(oid) => {
            let old = Function::clone(required(&catalog.function(oid))?);
            let Some((schema, name)) = place(old.schema, &old.name)? else { return Ok(()) };
            extension::confirm_move(&catalog, &old, schema)?;
            let new = Function { schema, name, ..old };
            if function::namesake(cx, &new).is_some() {
                return Err(function::duplicate(&new));
            }
            cx.save(new).await
        }
        Item::Enum(oid) => {
            let old = EnumType::clone(required(&catalog.enum_type(oid))?);
            let Some((schema, name)) = place(old.schema, &old.name)? else { return Ok(()) };
            super::types::enums::check_new_name(cx, schema, &name)?;
            cx.save(EnumType { schema, name, ..old }).await
        }
        Item::Domain(oid) => {
            let old = domain::draft(cx, oid)?;
            let Some((schema, name)) = place(old.schema, &old.name)? else { return Ok(()) };
            super::types::enums::check_new_name(cx, schema, &name)?;
            cx.save(Domain { schema, name, ..old }).await
        }
        _ => bail!(WRONG_OBJECT_TYPE, "cannot change schema of {}", item.describe(&cx.namer())),
    }
}

pub(super) async fn comment(cx: &mut Context, statement: &CommentStmt) -> Result<()> {
    if statement.objtype() == ObjectType::ObjectExtension {
        return extension::confirm_comment(
            cx,
            &parts(required(&statement.object)?).concat(),
            &statement.comment,
        );
    }
    let found =
        cx.look_up(|cx| target::find(cx, statement.objtype(), required(&statement.object)?));
    // Such a type is no object of its own in the catalog, so nothing could hold its comment.
    refuse(
        statement.objtype() == ObjectType::ObjectType
            && found
                .as_ref()
                .is_err_and(|error| error.state == ledgerline_value::state::WRONG_OBJECT_TYPE),
        "a comment on a built-in type or a relation's row type",
    )?;
    let item = found?;
    target::claim(cx, item, LockMode::ShareUpdateExclusive).await?;
    let comment = Some(statement.comment.clone()).filter(|comment| !comment.is_empty());
    let catalog = cx.catalog.clone();
    match item {
        Item::Database(id) => {
            cx.save(Database { comment, ..Database::clone(required(&catalog.database_with(id))?) })
                .await
        }
        Item::Publication(oid) => {
            cx.save(Publication { comment, ..publication::draft(cx, oid)? }).await
        }
        Item::Subscription(oid) => {
            cx.save(Subscription { comment, ..subscription::draft(cx, oid)? }).await
        }
        Item::Role(oid) => {
            cx.save(Role { comment, ..Role::clone(required(&catalog.role(oid))?) }).await
        }
        Item::Schema(oid) => {
            cx.save(Schema { comment, ..Schema::clone(required(&catalog.schema(oid))?) }).await
        }
        Item::Domain(oid) => cx.save(Domain { comment, ..domain::draft(cx, oid)? }).await,
        Item::DomainCheck(oid, check) => {
            domain::change_check(cx, oid, check, |it| it.comment = comment).await
        }
        Item::Enum(oid) => {
            cx.save(EnumType { comment, ..EnumType::clone(required(&catalog.enum_type(oid))?) })
                .await
        }
        Item::Function(oid) => {
            cx.save(Function { comment, ..Function::clone(required(&catalog.function(oid))?) })
                .await
        }
        part => {
            let mut relation = cx.draft(*required(&part.relation())?)?;
            let as_constraint = statement.objtype() == ObjectType::ObjectTabconstraint;
            *name_and_comment(&mut relation, part, as_constraint)?.1 = comment;
            cx.save(relation).await
        }
    }
}
