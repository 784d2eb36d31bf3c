//! `CREATE RULE`, for the rules that make a table append-only.

use ledgerline_catalog::{Relation, Rule, RuleEvent};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::protobuf::{CmdType, RuleStmt};

use crate::Context;
use crate::ddl::access::{plain_table_of, refuse_system_relation, table_mut};
use crate::ddl::syntax::{Name, refuse, required};

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &RuleStmt) -> Result<()> {
    let does_nothing =
        statement.instead && statement.actions.is_empty() && statement.where_clause.is_none();
    let event = match statement.event() {
        CmdType::CmdUpdate if does_nothing => RuleEvent::Update,
        CmdType::CmdDelete if does_nothing => RuleEvent::Delete,
        _ => {
            let what =
                "a rule other than an unconditional ON UPDATE or ON DELETE DO INSTEAD NOTHING";
            return Err(SqlError::unsupported(what).with_hint("Use a trigger."));
        }
    };
    let mut table =
        Relation::clone(&*cx.look_up_relation(Name::of(cx, required(&statement.relation)?)?)?);
    refuse_system_relation(&table)?;
    refuse(table.view().is_some(), "a rule on a view")?;
    plain_table_of(&table)?;
    cx.claim(&table, LockMode::AccessExclusive).await?;

    let name = statement.rulename.clone();
    match position(&table, &name) {
        Ok(at) if statement.replace => table_mut(&mut table)?.rules[at].event = event,
        Ok(_) => {
            bail!(
                DUPLICATE_OBJECT,
                "rule \"{name}\" for relation \"{}\" already exists",
                table.name
            )
        }
        Err(_) => {
            let rule = Rule { oid: cx.new_oids(1)?, name, event, enabled: true, comment: None };
            table_mut(&mut table)?.rules.push(rule);
        }
    }
    cx.save(table).await
}

/// Finds a rule among those of its table.
pub(in crate::ddl) fn position(table: &Relation, name: &str) -> Result<usize> {
    table.rules().iter().position(|rule| rule.name == name).ok_or_else(|| {
        error!(UNDEFINED_OBJECT, "rule \"{name}\" for relation \"{}\" does not exist", table.name)
    })
}
