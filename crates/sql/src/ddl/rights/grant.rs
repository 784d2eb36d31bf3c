//! `GRANT` and `REVOKE` on objects, and `ALTER DEFAULT PRIVILEGES`.

use ledgerline_catalog::{
    Database, DefaultGrants, Grant, Object, ObjectClass, Oid, Privileges, RelationKind,
};
use ledgerline_value::{Result, SqlError, SqlState, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterDefaultPrivilegesStmt, GrantStmt, GrantTargetType, ObjectType};

use super::access_list::{Change, revoke_dependents, warn_of_rest};
use super::owner::object_of;
use crate::Context;
use crate::ddl::access::{refuse_system_relation, refuse_system_schema};
use crate::ddl::syntax::{argument, each, options, refuse, required, strings};
use crate::ddl::target;

/// Makes the error 0LP01, `invalid_grant_operation`.
pub(in crate::ddl) fn invalid_grant(message: String) -> SqlError {
    SqlError::new(SqlState::parse("0LP01").expect("a well-formed code"), message)
}

pub(in crate::ddl) async fn grant(cx: &mut Context, statement: &GrantStmt) -> Result<()> {
    let change = Change::of(cx, statement)?;
    for object in cx.look_up_objects(|cx| objects(cx, statement))? {
        match &object {
            Object::Relation(relation) => {
                refuse(relation.kind == RelationKind::Composite, "a privilege on a type")?;
                refuse_system_relation(relation)?
            }
            Object::Schema(schema) => refuse_system_schema(schema)?,
            Object::Enum(_) | Object::Domain(_) => {
                return Err(SqlError::unsupported("a privilege on a type"));
            }
            _ => {}
        }
        let changed = change.apply(cx, &object)?;
        // A role that may change nothing takes no lock.
        if changed == object
            && !cx.catalog.acts_as(cx.path.role, required(&object.secured())?.owner())
        {
            continue;
        }
        match statement.is_grant {
            true => cx.save(changed).await?,
            false => cx.save_revoked(changed).await?,
        }
    }
    Ok(())
}

fn objects(cx: &Context, statement: &GrantStmt) -> Result<Vec<Object>> {
    let kind = statement.objtype();
    if statement.targtype() != GrantTargetType::AclTargetAllInSchema {
        let object = |name| object_of(&cx.catalog, target::find(cx, kind, name)?);
        return statement.objects.iter().map(object).collect();
    }
    let schemas = strings(&statement.objects).into_iter().map(|name| {
        let schema = cx.find_schema(name)?;
        cx.catalog.require(cx.path.role, &**schema, Privileges::USAGE).map(|()| schema.oid)
    });
    let schemas = schemas.collect::<Result<Vec<Oid>>>()?;
    let wanted = |object: &&Object| {
        let of_kind = match (object, kind) {
            (Object::Relation(relation), ObjectType::ObjectTable) => {
                relation.table().is_some() || relation.view().is_some()
            }
            (Object::Relation(relation), ObjectType::ObjectSequence) => {
                relation.sequence().is_some()
            }
            (Object::Function(function), ObjectType::ObjectFunction) => !function.is_procedure,
            (Object::Function(function), ObjectType::ObjectProcedure) => function.is_procedure,
            (Object::Function(_), ObjectType::ObjectRoutine) => true,
            _ => false,
        };
        of_kind && object.schema().is_some_and(|schema| schemas.contains(&schema))
    };
    Ok(cx.catalog.objects().filter(wanted).cloned().collect())
}

/// Takes these roles off every access list that the current role may change.
pub(in crate::ddl) async fn revoke_everything(cx: &mut Context, roles: &[Oid]) -> Result<()> {
    let listed = |grant: &Grant| grant.roles().any(|role| roles.contains(&role));
    let grants_to_them = |object: &&Object| object.roles_in_grants().any(|it| roles.contains(&it));
    let find = |cx: &Context| Ok(cx.catalog.objects().filter(grants_to_them).cloned().collect());
    for mut object in cx.look_up_objects(find)? {
        let secured = *required(&object.secured())?;
        if !cx.catalog.acts_as(cx.path.role, secured.owner()) {
            let (_, name) = secured.noun_and_name();
            warn_of_rest(cx, &format!("\"{name}\""), false, Privileges::NONE);
            continue;
        }
        let old = object.clone();
        if let Some((_, Some(grants))) = object.owner_and_acl_mut() {
            grants.retain(|grant| !listed(grant));
        }
        for grants in object.column_grants_mut() {
            grants.retain(|grant| !listed(grant));
        }
        revoke_dependents(&cx.catalog, &old, &mut object);
        cx.save(object).await?;
    }
    let mut database = Database::clone(cx.catalog.database());
    for defaults in &mut database.default_grants {
        defaults.grants.retain(|grant| !listed(grant));
    }
    cx.save(database).await?;
    forget_defaults(cx, |defaults| roles.contains(&defaults.role)).await
}

pub(in crate::ddl) async fn forget_defaults(
    cx: &mut Context,
    unwanted: impl Fn(&DefaultGrants) -> bool,
) -> Result<()> {
    let mut database = Database::clone(cx.catalog.database());
    database.default_grants.retain(|defaults| !unwanted(defaults) && !defaults.changes_nothing());
    // Saving it needlessly would make every `DROP SCHEMA` wait for every other.
    if database == **cx.catalog.database() {
        return Ok(());
    }
    cx.save(database).await
}

pub(in crate::ddl) async fn alter_defaults(
    cx: &mut Context,
    statement: &AlterDefaultPrivilegesStmt,
) -> Result<()> {
    let action = required(&statement.action)?;
    let change = Change::of(cx, action)?;
    let class = match action.objtype() {
        ObjectType::ObjectTable => ObjectClass::Table,
        ObjectType::ObjectSequence => ObjectClass::Sequence,
        ObjectType::ObjectFunction | ObjectType::ObjectRoutine => ObjectClass::Function,
        _ => return Err(SqlError::unsupported("default privileges on this kind of object")),
    };
    // Unless the statement says otherwise, it applies to the current role, in every schema.
    let mut roles = vec![cx.path.role];
    let mut schemas = vec![None];
    for option in options(&statement.options)? {
        let Some(NodeEnum::List(list)) = argument(option) else { continue };
        if option.defname == "schemas" {
            let schema = |name| Ok(Some(cx.find_schema(name)?.oid));
            schemas = strings(&list.items).into_iter().map(schema).collect::<Result<_>>()?;
        } else {
            let role = |spec| cx.specified_role(spec);
            roles = each!(list.items, RoleSpec).map(role).collect::<Result<_>>()?;
        }
    }
    // Change the entry for each role and schema, and keep only entries that have an effect.
    let mut database = Database::clone(cx.catalog.database());
    for role in roles {
        if !cx.catalog.is_member_of(cx.path.role, role) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be member of role \"{}\"",
                cx.catalog.role_name(role)
            );
        }
        for &schema in &schemas {
            cx.maybe_yield().await?;
            let all = &mut database.default_grants;
            let known =
                all.iter().position(|d| (d.role, d.schema, d.class) == (role, schema, class));
            let mut defaults = match known {
                Some(at) => all.remove(at),
                None => DefaultGrants::new(0, role, schema, class),
            };
            change.apply_to_defaults(&mut defaults.grants, class.all_privileges())?;
            if defaults.changes_nothing() {
                continue;
            }
            if known.is_none() {
                defaults.oid = cx.new_oids(1)?;
            }
            all.push(defaults);
        }
    }
    cx.save(database).await
}
