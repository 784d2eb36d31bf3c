//! `CREATE POLICY` and `ALTER POLICY`.

mod condition;

use ledgerline_catalog::{Oid, PUBLIC, Policy, PolicyCommand, Relation};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{AlterPolicyStmt, CreatePolicyStmt, Node, RangeVar};

pub(in crate::ddl) use self::condition::{bind_stored, follow_changes};
use crate::Context;
use crate::ddl::access::{plain_table_of, table_mut};
use crate::ddl::syntax::{Name, each, required};

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &CreatePolicyStmt) -> Result<()> {
    let command = match statement.cmd_name.as_str() {
        "select" => PolicyCommand::Select,
        "insert" => PolicyCommand::Insert,
        "update" => PolicyCommand::Update,
        "delete" => PolicyCommand::Delete,
        _ => PolicyCommand::All,
    };
    let mut table = claim_table(cx, required(&statement.table)?).await?;
    let mut policy = Policy {
        oid: cx.new_oids(1)?,
        name: statement.policy_name.clone(),
        command,
        permissive: statement.permissive,
        roles: roles(cx, &statement.roles)?,
        using: None,
        check: None,
        comment: None,
    };
    set_conditions(cx, &table, &mut policy, [&statement.qual, &statement.with_check])?;
    add(&mut table, policy)?;
    cx.save(table).await
}

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterPolicyStmt) -> Result<()> {
    let mut table = claim_table(cx, required(&statement.table)?).await?;
    let mut policy = find(&table, &statement.policy_name)?.clone();
    if !statement.roles.is_empty() {
        policy.roles = roles(cx, &statement.roles)?;
    }
    set_conditions(cx, &table, &mut policy, [&statement.qual, &statement.with_check])?;
    remove(&mut table, policy.oid)?;
    add(&mut table, policy)?;
    cx.save(table).await
}

pub(in crate::ddl) fn rename(table: &mut Relation, oid: Oid, name: &str) -> Result<()> {
    require_free(table, name)?;
    let policy = remove(table, oid)?;
    add(table, Policy { name: name.to_owned(), ..required(&policy)?.clone() })
}

pub(in crate::ddl) fn find<'t>(table: &'t Relation, name: &str) -> Result<&'t Policy> {
    table.policies().iter().find(|it| it.name == name).ok_or_else(|| {
        error!(UNDEFINED_OBJECT, "policy \"{name}\" for table \"{}\" does not exist", table.name)
    })
}

pub(in crate::ddl) fn remove(table: &mut Relation, oid: Oid) -> Result<Option<Policy>> {
    Ok(table_mut(table)?.row_security.policies.extract_if(.., |it| it.oid == oid).next())
}

/// Takes these roles off every policy, and drops the policies that were for no others.
pub(in crate::ddl) async fn forget_roles(cx: &mut Context, roles: &[Oid]) -> Result<()> {
    let names_them = |it: &Policy| it.roles.iter().any(|role| roles.contains(role));
    let tables = cx.look_up_objects(|cx| {
        let tables = cx.catalog.relations().filter(|it| it.policies().iter().any(names_them));
        Ok(tables.cloned().map(ledgerline_catalog::Object::Relation).collect())
    })?;
    for table in tables {
        // Otherwise a role could free itself of a restrictive policy.
        cx.claim(&cx.draft(table.oid())?, LockMode::AccessExclusive).await?;
        let mut table = cx.draft(table.oid())?;
        table_mut(&mut table)?.row_security.policies.retain_mut(|policy| {
            policy.roles.retain(|role| !roles.contains(role));
            !policy.roles.is_empty()
        });
        cx.save(table).await?;
    }
    Ok(())
}

async fn claim_table(cx: &mut Context, name: &RangeVar) -> Result<Relation> {
    let table = cx.look_up_relation(Name::of(cx, name)?)?;
    cx.claim(&table, LockMode::AccessExclusive).await?;
    plain_table_of(&table)?;
    cx.draft(table.oid)
}

fn require_free(table: &Relation, name: &str) -> Result<()> {
    if find(table, name).is_ok() {
        bail!(DUPLICATE_OBJECT, "policy \"{name}\" for table \"{}\" already exists", table.name);
    }
    Ok(())
}

fn add(table: &mut Relation, policy: Policy) -> Result<()> {
    require_free(table, &policy.name)?;
    let policies = &mut table_mut(table)?.row_security.policies;
    policies.insert(policies.partition_point(|it| it.name < policy.name), policy);
    Ok(())
}

fn roles(cx: &mut Context, list: &[Node]) -> Result<Vec<Oid>> {
    let roles: Vec<_> = each!(list, RoleSpec).map(|it| cx.grantee(it)).collect::<Result<_>>()?;
    if roles.len() > 1 && roles.contains(&PUBLIC) {
        let warning = error!(INVALID_PARAMETER_VALUE, "ignoring specified roles other than PUBLIC")
            .with_hint("All roles are members of the PUBLIC role.");
        cx.session.notice(crate::session::Severity::Warning, warning);
        return Ok(vec![PUBLIC]);
    }
    Ok(roles)
}

/// Replaces those of the policy's conditions that a statement gives.
fn set_conditions(
    cx: &Context,
    table: &Relation,
    policy: &mut Policy,
    [using, check]: [&Option<Box<Node>>; 2],
) -> Result<()> {
    match policy.command {
        PolicyCommand::Select | PolicyCommand::Delete if check.is_some() => {
            bail!(SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE")
        }
        PolicyCommand::Insert if using.is_some() => {
            bail!(SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT")
        }
        _ => {}
    }
    for (stored, given) in [(&mut policy.using, using), (&mut policy.check, check)] {
        if let Some(node) = given {
            *stored = Some(condition::store(cx, table, node)?);
        }
    }
    Ok(())
}
