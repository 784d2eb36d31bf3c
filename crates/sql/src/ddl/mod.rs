//! Statements that change the catalog.
//!
//! Each claims what it changes or relies on, locks the tables that it alters, and writes the
//! changed objects as ordinary rows of its transaction. So it commits, rolls back, reaches replicas
//! and survives failover exactly as any other write does. `catalog/README.md` has the argument.

mod access;
mod attempt;
mod database;
pub(crate) mod definition;
pub(crate) mod dependency;
mod drop;
pub(crate) mod extension;
mod function;
pub(crate) mod index;
mod maintenance;
pub(crate) mod nested;
mod old_snapshot;
mod rename;
pub(crate) mod replication;
pub(crate) mod rights;
mod schema;
mod sequence;
mod syntax;
pub(crate) mod table;
mod target;
pub(crate) mod temporary;
pub(crate) mod types;
pub(crate) mod upgrades;
mod view;

use futures::future::BoxFuture;
use ledgerline_value::{Result, SqlError, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::ObjectType;

pub(crate) use self::attempt::Attempt;
pub(crate) use self::database::template_update::TemplateUpdate;
use self::syntax::required;
use crate::Context;
use crate::session::Tag;
use crate::statement::Arguments;

/// Returns what to call a statement in "… cannot run inside a transaction block", if it is one of
/// those.
pub fn needs_own_transaction(cx: &Context, statement: &NodeEnum) -> Option<&'static str> {
    match statement {
        NodeEnum::VacuumStmt(vacuum) if vacuum.is_vacuumcmd => Some("VACUUM"),
        NodeEnum::CreatedbStmt(_) => Some("CREATE DATABASE"),
        NodeEnum::DropdbStmt(_) => Some("DROP DATABASE"),
        NodeEnum::IndexStmt(index) if index.concurrent => Some("CREATE INDEX CONCURRENTLY"),
        NodeEnum::ReindexStmt(it) if !it.params.is_empty() => Some("REINDEX CONCURRENTLY"),
        NodeEnum::DropStmt(drop) if drop.concurrent => Some("DROP INDEX CONCURRENTLY"),
        NodeEnum::AlterTableStmt(it)
            if table::alter::partition_command(it).is_some_and(|it| it.1.concurrent) =>
        {
            Some("ALTER TABLE ... DETACH CONCURRENTLY")
        }
        other => replication::subscription::needs_own_transaction(cx, other),
    }
}

/// Runs any statement that is not a query or the session's own, and returns its command tag.
///
/// Boxed, because a default or a check may call a function that runs DDL.
pub fn execute<'a>(
    cx: &'a mut Context,
    statement: &'a NodeEnum,
    arguments: Arguments<'a>,
) -> BoxFuture<'a, Result<Tag>> {
    Box::pin(async move {
        let tag = tag(statement);
        match statement {
            NodeEnum::LockStmt(lock) => maintenance::lock(cx, lock).await?,
            NodeEnum::VacuumStmt(vacuum) => maintenance::vacuum(cx, vacuum).await?,
            _ => {
                if cx.transaction.modes.read_only || cx.txn.check_writable().is_err() {
                    bail!(
                        READ_ONLY_SQL_TRANSACTION,
                        "cannot execute {tag} in a read-only transaction"
                    );
                }
                cx.admit_write()?;
                // DDL costs as much as many payments, yet is over too soon to be moved for its length.
                cx.session.backend.move_to_slow_pool().await;
                let request = Request { statement, arguments, tag: &tag };
                let filled = attempt::run(cx, &request, attempt_change).await?;
                replication::captured::record_outdated_increments(cx).await?;
                if let Some(rows) = filled {
                    let is_update = matches!(statement, NodeEnum::UpdateStmt(_));
                    return Ok(Tag::Counted(if is_update { "UPDATE" } else { "SELECT" }, rows));
                }
            }
        }
        Ok(Tag::Other(tag))
    })
}

struct Request<'a> {
    statement: &'a NodeEnum,
    arguments: Arguments<'a>,
    tag: &'a str,
}

fn attempt_change<'a>(
    cx: &'a mut Context,
    &Request { statement, arguments, tag }: &'a Request,
) -> BoxFuture<'a, Result<Option<u64>>> {
    Box::pin(async move {
        if !crate::closed::permits(statement) {
            cx.require_open()?;
        }
        let work = async |cx: &mut Context| change(cx, statement, arguments, tag).await;
        match nested::allows_nested_ddl(statement) {
            true => work(cx).await,
            false => cx.without_nested_ddl(work).await,
        }
    })
}

/// Returns the number of rows if the statement filled a table from a query, or is an `UPDATE`.
async fn change(
    cx: &mut Context,
    statement: &NodeEnum,
    arguments: Arguments<'_>,
    tag: &str,
) -> Result<Option<u64>> {
    use NodeEnum::*;
    // One box for each arm keeps the largest statement's state off every caller's stack.
    let work: BoxFuture<Result<()>> = match statement {
        CreateTableAsStmt(create) if create.objtype() == ObjectType::ObjectMatview => {
            return Box::pin(view::materialized::create(cx, create)).await;
        }
        CreateTableAsStmt(create) => {
            let into = required(&create.into)?;
            let query = required(&required(&create.query)?.node)?;
            return Box::pin(table::create_as(cx, into, query, arguments, create.if_not_exists))
                .await;
        }
        SelectStmt(select) => {
            let mut select = select.clone();
            let into = select.into_clause.take();
            return Box::pin(table::create_as(
                cx,
                required(&into)?,
                &SelectStmt(select),
                arguments,
                false,
            ))
            .await;
        }
        UpdateStmt(update) => {
            let update = TemplateUpdate::of(update).ok_or_else(|| SqlError::unsupported(tag))?;
            return Box::pin(update.run(cx)).await.map(Some);
        }
        CreateStmt(it) => Box::pin(table::create(cx, it)),
        AlterTableStmt(it) => Box::pin(table::alter::alter(cx, it)),
        CompositeTypeStmt(it) => Box::pin(table::create_type(cx, it)),
        RefreshMatViewStmt(it) => Box::pin(view::materialized::refresh(cx, it)),
        IndexStmt(it) => Box::pin(index::create(cx, it)),
        ReindexStmt(it) => Box::pin(maintenance::reindex(cx, it)),
        ViewStmt(it) => Box::pin(view::create(cx, it)),
        CreateSeqStmt(it) => Box::pin(sequence::create(cx, it)),
        AlterSeqStmt(it) => Box::pin(sequence::alter(cx, it)),
        CreateEnumStmt(it) => Box::pin(types::enums::create(cx, it)),
        AlterEnumStmt(it) => Box::pin(types::enums::alter(cx, it)),
        CreateDomainStmt(it) => Box::pin(types::domain::create(cx, it)),
        AlterDomainStmt(it) => Box::pin(types::domain::alter(cx, it)),
        CreateFunctionStmt(it) => Box::pin(function::create(cx, it, None)),
        DefineStmt(it) if it.kind() == ObjectType::ObjectAggregate => {
            Box::pin(function::aggregate::create(cx, it))
        }
        AlterFunctionStmt(it) => Box::pin(function::alter(cx, it)),
        CreateTrigStmt(it) => Box::pin(table::trigger::create(cx, it)),
        CreatePolicyStmt(it) => Box::pin(rights::policy::create(cx, it)),
        AlterPolicyStmt(it) => Box::pin(rights::policy::alter(cx, it)),
        RuleStmt(it) => Box::pin(table::rule::create(cx, it)),
        CreateSchemaStmt(it) => Box::pin(schema::create(cx, it)),
        DropStmt(it) => Box::pin(drop::drop(cx, it)),
        TruncateStmt(it) => Box::pin(drop::truncate(cx, it)),
        RenameStmt(it) => Box::pin(rename::rename(cx, it)),
        AlterObjectSchemaStmt(it) => Box::pin(rename::set_schema(cx, it)),
        CommentStmt(it) => Box::pin(rename::comment(cx, it)),
        AlterOwnerStmt(it) => Box::pin(rights::owner::alter(cx, it)),
        ReassignOwnedStmt(it) => Box::pin(rights::owner::reassign(cx, it)),
        DropOwnedStmt(it) => Box::pin(rights::owner::drop_owned(cx, it)),
        GrantStmt(it) => Box::pin(rights::grant::grant(cx, it)),
        AlterDefaultPrivilegesStmt(it) => Box::pin(rights::grant::alter_defaults(cx, it)),
        CreateRoleStmt(it) => Box::pin(rights::role::create(cx, it)),
        AlterRoleStmt(it) => Box::pin(rights::role::alter(cx, it)),
        AlterRoleSetStmt(it) => Box::pin(rights::role::alter_settings(cx, it)),
        DropRoleStmt(it) => Box::pin(rights::role::drop(cx, it)),
        GrantRoleStmt(it) => Box::pin(rights::role::grant(cx, it)),
        CreatedbStmt(it) => Box::pin(database::create(cx, it)),
        DropdbStmt(it) => Box::pin(database::drop(cx, it)),
        AlterDatabaseStmt(it) => Box::pin(database::alter(cx, it)),
        AlterDatabaseSetStmt(it) => Box::pin(database::alter_settings(cx, it)),
        CreatePublicationStmt(it) => Box::pin(replication::publication::create(cx, it)),
        AlterPublicationStmt(it) => Box::pin(replication::publication::alter(cx, it)),
        CreateSubscriptionStmt(it) => Box::pin(replication::subscription::create(cx, it)),
        AlterSubscriptionStmt(it) => Box::pin(replication::subscription::alter(cx, it)),
        DropSubscriptionStmt(it) => Box::pin(replication::subscription::drop(cx, it)),
        CreateExtensionStmt(it) => Box::pin(extension::create(cx, it)),
        _ => return Err(SqlError::unsupported(tag)),
    };
    work.await.map(|()| None)
}

fn tag(statement: &NodeEnum) -> String {
    use NodeEnum::*;
    let of = |verb: &str, kind| format!("{verb} {}", target::keywords(kind));
    let fixed = match statement {
        DropStmt(it) => return of("DROP", it.remove_type()),
        AlterTableStmt(it) => return of("ALTER", it.objtype()),
        AlterFunctionStmt(it) => return of("ALTER", it.objtype()),
        AlterOwnerStmt(it) => return of("ALTER", it.object_type()),
        AlterObjectSchemaStmt(it) => return of("ALTER", it.object_type()),
        RenameStmt(it) => match it.rename_type() {
            ObjectType::ObjectColumn => return of("ALTER", it.relation_type()),
            ObjectType::ObjectTabconstraint => "ALTER TABLE",
            ObjectType::ObjectAttribute => "ALTER TYPE",
            ObjectType::ObjectDomconstraint => "ALTER DOMAIN",
            kind => return of("ALTER", kind),
        },
        DefineStmt(it) => return of("CREATE", it.kind()),
        CreateStmt(_) => "CREATE TABLE",
        CreateTableAsStmt(it) if it.objtype() == ObjectType::ObjectMatview => {
            "CREATE MATERIALIZED VIEW"
        }
        CreateTableAsStmt(_) => "CREATE TABLE AS",
        RefreshMatViewStmt(_) => "REFRESH MATERIALIZED VIEW",
        SelectStmt(_) => "SELECT INTO",
        IndexStmt(_) => "CREATE INDEX",
        ViewStmt(_) => "CREATE VIEW",
        RuleStmt(_) => "CREATE RULE",
        CreateSeqStmt(_) => "CREATE SEQUENCE",
        AlterSeqStmt(_) => "ALTER SEQUENCE",
        CreateEnumStmt(_) => "CREATE TYPE",
        CompositeTypeStmt(_) => "CREATE TYPE",
        AlterEnumStmt(_) => "ALTER TYPE",
        CreateFunctionStmt(it) if it.is_procedure => "CREATE PROCEDURE",
        CreateTrigStmt(_) => "CREATE TRIGGER",
        CreatedbStmt(_) => "CREATE DATABASE",
        DropdbStmt(_) => "DROP DATABASE",
        TruncateStmt(_) => "TRUNCATE TABLE",
        LockStmt(_) => "LOCK TABLE",
        VacuumStmt(it) if !it.is_vacuumcmd => "ANALYZE",
        GrantStmt(it) if !it.is_grant => "REVOKE",
        GrantRoleStmt(it) if !it.is_grant => "REVOKE ROLE",
        AlterRoleSetStmt(_) => "ALTER ROLE",
        AlterDatabaseSetStmt(_) => "ALTER DATABASE",
        other => return spell(variant_name(other).trim_end_matches("Stmt")),
    };
    fixed.to_owned()
}

/// Returns the name of the node's variant, such as `CreateRoleStmt`, without formatting the rest of
/// the tree.
fn variant_name(node: &NodeEnum) -> String {
    struct FirstWord(String);
    impl std::fmt::Write for FirstWord {
        fn write_str(&mut self, word: &str) -> std::fmt::Result {
            self.0.push_str(word);
            Err(std::fmt::Error)
        }
    }
    let mut first = FirstWord(String::new());
    let _ = std::fmt::write(&mut first, format_args!("{node:?}"));
    first.0
}

/// Spells a name in camel case as keywords: `CreateRole` becomes `CREATE ROLE`.
fn spell(camel_case: &str) -> String {
    let mut words = String::new();
    for letter in camel_case.chars() {
        words.extend((letter.is_uppercase() && !words.is_empty()).then_some(' '));
        words.push(letter.to_ascii_uppercase());
    }
    words
}
