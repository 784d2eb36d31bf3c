//! `GRANT` and `REVOKE` on objects, and `ALTER DEFAULT PRIVILEGES`.

use std::sync::Arc;

use ledgerline_catalog::{
    Database, DefaultGrants, Grant, Object, ObjectClass, Oid, Privileges, Relation, RelationKind,
    denied,
};
use ledgerline_value::{Result, SqlError, SqlState, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterDefaultPrivilegesStmt, GrantStmt, GrantTargetType, ObjectType};

use super::access::{column_of, refuse_system_relation, refuse_system_schema};
use super::owner::object_of;
use super::syntax::{argument, each, options, refuse, required, strings};
use super::target;
use crate::Context;
use crate::session::Severity;

/// What a statement does to each access list.
struct Change {
    is_grant: bool,
    grantees: Vec<Oid>,
    /// `None` for `ALL`.
    privileges: Option<Privileges>,
    /// The privileges that are given with lists of columns, for each name in those.
    on_columns: Vec<(String, Privileges)>,
}

impl Change {
    fn of(cx: &Context, statement: &GrantStmt) -> Result<Change> {
        refuse(statement.grant_option, "GRANT OPTION")?;
        if let Some(grantor) = &statement.grantor {
            refuse(cx.specified_role(grantor)? != cx.path.role, "GRANTED BY another role")?;
        }
        let (mut privileges, mut on_columns) = (None, Vec::new());
        for named in each!(statement.privileges, AccessPriv) {
            let all = named.priv_name.is_empty().then_some(Privileges::ALL_ON_COLUMN);
            let Some(privilege) = all.or(Privileges::from_keyword(&named.priv_name)) else {
                bail!(SYNTAX_ERROR, "unrecognized privilege type \"{}\"", named.priv_name);
            };
            let on_whole = privileges.get_or_insert(Privileges::NONE);
            if named.cols.is_empty() {
                *on_whole = on_whole.with(privilege);
            } else if statement.objtype() != ObjectType::ObjectTable {
                return Err(invalid_grant("column privileges are only valid for relations".into()));
            } else {
                require_possible(privilege, Privileges::ALL_ON_COLUMN, "column")?;
                on_columns
                    .extend(strings(&named.cols).into_iter().map(|it| (it.to_owned(), privilege)));
            }
        }
        let grantees = each!(statement.grantees, RoleSpec).map(|spec| cx.grantee(spec));
        Ok(Change {
            is_grant: statement.is_grant,
            grantees: grantees.collect::<Result<_>>()?,
            privileges,
            on_columns,
        })
    }

    fn apply(&self, grants: &mut Vec<Grant>, possible: Privileges, noun: &str) -> Result<()> {
        let privileges = self.privileges.unwrap_or(possible);
        require_possible(privileges, possible, noun)?;
        self.change_list(grants, privileges);
        Ok(())
    }

    /// What is revoked on a relation is revoked on each of its columns too.
    fn apply_to_columns(&self, relation: &mut Relation) -> Result<()> {
        for (name, privileges) in &self.on_columns {
            refuse(relation.sequence().is_some(), "a privilege on a sequence's column")?;
            let id = column_of(relation, name)?;
            self.change_list(&mut relation.columns[id].grants, *privileges);
        }
        for column in relation.columns.iter_mut().filter(|_| !self.is_grant) {
            self.change_list(
                &mut column.grants,
                self.privileges.unwrap_or(Privileges::ALL_ON_COLUMN),
            );
        }
        Ok(())
    }

    fn change_list(&self, grants: &mut Vec<Grant>, privileges: Privileges) {
        for &grantee in &self.grantees {
            if self.is_grant {
                Grant { grantee, privileges }.add_to(grants);
            } else if let Some(grant) = grants.iter_mut().find(|grant| grant.grantee == grantee) {
                grant.privileges = grant.privileges.without(privileges);
            }
        }
        grants.retain(|grant| grant.privileges != Privileges::NONE);
    }
}

fn require_possible(privileges: Privileges, possible: Privileges, noun: &str) -> Result<()> {
    match privileges.without(possible).keywords().next() {
        Some(keyword) => Err(invalid_grant(format!("invalid privilege type {keyword} for {noun}"))),
        None => Ok(()),
    }
}

/// Makes the error 0LP01, `invalid_grant_operation`.
pub(super) fn invalid_grant(message: String) -> SqlError {
    SqlError::new(SqlState::parse("0LP01").expect("a well-formed code"), message)
}

/// Returns the warning for a role that has some privilege on an object, but does not own it.
fn left_unchanged(name: &str, is_grant: bool) -> SqlError {
    match is_grant {
        true => error!(PRIVILEGE_NOT_GRANTED, "no privileges were granted for \"{name}\""),
        false => error!(PRIVILEGE_NOT_REVOKED, "no privileges could be revoked for \"{name}\""),
    }
}

pub(super) async fn grant(cx: &mut Context, statement: &GrantStmt) -> Result<()> {
    let change = Change::of(cx, statement)?;
    for mut object in cx.look_up_objects(|cx| objects(cx, statement))? {
        match &object {
            Object::Relation(relation) => {
                refuse(relation.kind == RelationKind::Composite, "a privilege on a type")?;
                refuse_system_relation(relation)?
            }
            Object::Schema(schema) => refuse_system_schema(schema)?,
            Object::Enum(_) => return Err(SqlError::unsupported("a privilege on a type")),
            _ => {}
        }
        let secured = *required(&object.secured())?;
        let (noun, name) = secured.noun_and_name();
        if !cx.catalog.acts_as(cx.path.role, secured.owner()) {
            let held = match &object {
                Object::Relation(it) => cx.catalog.any_column_privileges(cx.path.role, it),
                _ => cx.catalog.privileges(cx.path.role, secured),
            };
            if held == Privileges::NONE {
                return Err(denied(secured));
            }
            cx.session.notice(Severity::Warning, left_unchanged(name, change.is_grant));
            continue;
        }
        let mut grants = secured.grants();
        change.apply(&mut grants, secured.all_privileges(), noun)?;
        if let Some((_, acl)) = object.owner_and_acl_mut() {
            *acl = Some(grants);
        }
        if let Object::Relation(relation) = &mut object {
            change.apply_to_columns(Arc::make_mut(relation))?;
        }
        match change.is_grant {
            true => cx.save(object).await?,
            false => cx.save_revoked(object).await?,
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
pub(super) async fn revoke_everything(cx: &mut Context, roles: &[Oid]) -> Result<()> {
    let listed = |grant: &Grant| roles.contains(&grant.grantee);
    let grants_to_them = |object: &&Object| object.grantees().any(|it| roles.contains(&it));
    let find = |cx: &Context| Ok(cx.catalog.objects().filter(grants_to_them).cloned().collect());
    for mut object in cx.look_up_objects(find)? {
        let secured = *required(&object.secured())?;
        if !cx.catalog.acts_as(cx.path.role, secured.owner()) {
            let (_, name) = secured.noun_and_name();
            cx.session.notice(Severity::Warning, left_unchanged(name, false));
            continue;
        }
        if let Some((_, Some(grants))) = object.owner_and_acl_mut() {
            grants.retain(|grant| !listed(grant));
        }
        for grants in object.column_grants_mut() {
            grants.retain(|grant| !listed(grant));
        }
        cx.save(object).await?;
    }
    let mut database = Database::clone(cx.catalog.database());
    for defaults in &mut database.default_grants {
        defaults.grants.retain(|grant| !listed(grant));
    }
    cx.save(database).await?;
    forget_defaults(cx, |defaults| roles.contains(&defaults.role)).await
}

pub(super) async fn forget_defaults(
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

pub(super) async fn alter_defaults(
    cx: &mut Context,
    statement: &AlterDefaultPrivilegesStmt,
) -> Result<()> {
    let action = required(&statement.action)?;
    let change = Change::of(cx, action)?;
    if !change.on_columns.is_empty() {
        return Err(invalid_grant("default privileges cannot be set for columns".into()));
    }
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
            change.apply(&mut defaults.grants, class.all_privileges(), "this kind of object")?;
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
