//! `CREATE TRIGGER`.

use ledgerline_catalog::built_in_oids::TRIGGER_FUNCTIONS;
use ledgerline_catalog::mentions::{self, Kind};
use ledgerline_catalog::parse::Mode;
use ledgerline_catalog::{Oid, Privileges, Relation, StoredSql, Trigger, TriggerConstraint};
use ledgerline_engine::LockMode;
use ledgerline_planner::{Variable, Variables};
use ledgerline_value::{NO_TYPMOD, Result, Type, bail, error};
use pg_query::TriggerType;
use pg_query::protobuf::{CreateTrigStmt, Node};

use crate::Context;
use crate::ddl::access::{column_of, plain_table_of, refuse_system_relation, triggers_mut};
use crate::ddl::definition::stored_sql;
use crate::ddl::syntax::{Name, refuse, required, strings};
use crate::statement::scalar::Scalar;

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &CreateTrigStmt) -> Result<()> {
    let has = |bits: i32, kind: TriggerType| bits & kind as i32 != 0;
    refuse(statement.constrrel.is_some(), "FROM in a constraint trigger")?;
    refuse(statement.isconstraint && statement.replace, "CREATE OR REPLACE CONSTRAINT TRIGGER")?;
    refuse(!statement.transition_rels.is_empty(), "REFERENCING")?;
    let on_truncate = has(statement.events, TriggerType::Truncate);
    refuse(on_truncate && statement.row, "TRUNCATE FOR EACH ROW")?;
    refuse(on_truncate && statement.when_clause.is_some(), "WHEN in a TRUNCATE trigger")?;
    // Find and lock the table, and check the right to put a trigger on it.
    let mut table =
        Relation::clone(&*cx.look_up_relation(Name::of(cx, required(&statement.relation)?)?)?);
    refuse_system_relation(&table)?;
    let instead = has(statement.timing, TriggerType::Instead);
    check_kind(&table, statement, instead, on_truncate)?;
    cx.catalog.require(cx.path.role, &table, Privileges::TRIGGER)?;
    if statement.row {
        for partition in cx.catalog.partition_tree(table.oid) {
            cx.catalog.require(cx.path.role, &**partition, Privileges::TRIGGER)?;
        }
    }
    cx.lock_object(table.oid, LockMode::ShareRowExclusive).await?;

    // Define the trigger. The second oid is for its constraint, if it has one.
    let function = trigger_function(cx, Name::from_parts(cx, &strings(&statement.funcname))?)?;
    let columns = strings(&statement.columns).into_iter().map(|name| column_of(&table, name));
    let oid = cx.new_oids(2)?;
    let deferrable = statement.deferrable;
    let initially_deferred = statement.initdeferred;
    let mut trigger = Trigger {
        oid,
        constraint: statement.isconstraint.then_some(TriggerConstraint {
            oid: oid + 1,
            deferrable,
            initially_deferred,
        }),
        on_truncate,
        name: statement.trigname.clone(),
        function,
        arguments: strings(&statement.args).into_iter().map(str::to_owned).collect(),
        before: has(statement.timing, TriggerType::Before),
        instead,
        for_each_row: statement.row,
        on_insert: has(statement.events, TriggerType::Insert),
        on_update: has(statement.events, TriggerType::Update),
        on_delete: has(statement.events, TriggerType::Delete),
        update_columns: columns.collect::<Result<_>>()?,
        when: None,
        enabled: true,
        inherits: None,
        comment: None,
    };
    if let Some(node) = &statement.when_clause {
        trigger.when = Some(condition(cx, node, &table, &trigger)?);
    }

    // Keep the table's triggers in name order. A replacement keeps the old oid and comment.
    let table_name = table.name.clone();
    let triggers = triggers_mut(&mut table)?;
    match triggers.binary_search_by(|other| other.name.cmp(&trigger.name)) {
        Err(at) => triggers.insert(at, trigger),
        Ok(at)
            if statement.replace
                && triggers[at].constraint.is_none()
                && triggers[at].inherits.is_none() =>
        {
            let Trigger { oid, comment, .. } = triggers[at].clone();
            triggers[at] = Trigger { oid, comment, ..trigger };
        }
        Ok(_) => bail!(
            DUPLICATE_OBJECT,
            "trigger \"{}\" for relation \"{table_name}\" already exists",
            trigger.name
        ),
    }
    let oid = table.oid;
    cx.save(table).await?;
    super::partition::pass_down(cx, oid).await?;
    if statement.replace && statement.row {
        enable_copies(cx, oid, &statement.trigname).await
    } else {
        Ok(())
    }
}

/// A replaced trigger is enabled, and so must its copies in the partitions be.
async fn enable_copies(cx: &mut Context, table: Oid, name: &str) -> Result<()> {
    for oid in cx.catalog.descendants(table) {
        let mut partition = cx.draft(oid)?;
        let mut copies =
            triggers_mut(&mut partition)?.iter_mut().filter(|it| it.inherits.is_some());
        if let Some(copy) = copies.find(|it| it.name == name && !it.enabled) {
            copy.enabled = true;
            cx.save(partition).await?;
        }
    }
    Ok(())
}

/// Checks that the relation can have this kind of trigger.
fn check_kind(
    relation: &Relation,
    statement: &CreateTrigStmt,
    instead: bool,
    on_truncate: bool,
) -> Result<()> {
    let is_view = relation.view().is_some();
    if !is_view {
        plain_table_of(relation)?;
    }
    let misplaced = [
        (!is_view && instead, "Tables cannot have INSTEAD OF triggers."),
        (
            is_view && !instead && statement.row,
            "Views cannot have row-level BEFORE or AFTER triggers.",
        ),
        (is_view && on_truncate, "Views cannot have TRUNCATE triggers."),
    ];
    if let Some((_, detail)) = misplaced.into_iter().find(|it| it.0) {
        let error = error!(WRONG_OBJECT_TYPE, "\"{}\" is a {}", relation.name, relation.noun());
        return Err(error.with_detail(detail));
    }
    refuse(instead && !statement.row, "INSTEAD OF without FOR EACH ROW")?;
    refuse(instead && statement.when_clause.is_some(), "WHEN in an INSTEAD OF trigger")?;
    refuse(instead && !statement.columns.is_empty(), "a column list in an INSTEAD OF trigger")
}

/// Returns the function that a new trigger names, which the current role must be allowed to call.
fn trigger_function(cx: &Context, Name { schema, name }: Name) -> Result<Oid> {
    if matches!(schema, "" | "pg_catalog")
        && let Some((oid, _)) = TRIGGER_FUNCTIONS.iter().find(|it| it.1 == name)
    {
        return Ok(*oid);
    }
    let overloads = cx.catalog.find_functions(&cx.path, schema, name)?;
    let Some(function) = overloads.into_iter().find(|f| f.inputs().next().is_none()) else {
        bail!(UNDEFINED_FUNCTION, "function {name}() does not exist");
    };
    cx.catalog.require(cx.path.role, &**function, Privileges::EXECUTE)?;
    if function.returns != Type::Trigger {
        bail!(INVALID_OBJECT_DEFINITION, "function {name} must return type trigger");
    }
    Ok(function.oid)
}

/// `old` and `new`, of one row type.
pub(in crate::ddl) struct Versions(pub Type);

impl Variables for Versions {
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable> {
        let slot = ["old", "new"].iter().position(|known| *known == name && label.is_none())?;
        Some(Variable { slot, ty: self.0.clone(), typmod: NO_TYPMOD })
    }
}

fn condition(cx: &Context, node: &Node, table: &Relation, trigger: &Trigger) -> Result<StoredSql> {
    let versions = Versions(table.row_type());
    let binder =
        ledgerline_planner::bind::Binder::new(cx.plan_env(), &[], Some(&versions)).storing();
    let Some(scalar) = Scalar::compile_with(cx, binder, node)? else {
        bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in trigger WHEN condition");
    };
    let mut when = stored_sql::trigger_condition(cx, node, &scalar, &versions)?;
    stored_sql::boolean(cx, scalar, "WHEN")?;
    for mention in mentions::find(&when.sql, Mode::Expression)? {
        if mention.kind != Kind::Column {
            continue;
        }
        let problem = match mention.parts[0].as_str() {
            _ if !trigger.for_each_row => {
                "statement trigger's WHEN condition cannot reference column"
            }
            "old" if trigger.on_insert => "INSERT trigger's WHEN condition cannot reference OLD",
            "new" if trigger.on_delete => "DELETE trigger's WHEN condition cannot reference NEW",
            _ => {
                when.columns.extend(mention.parts.get(1).and_then(|name| table.column_id(name)));
                continue;
            }
        };
        bail!(INVALID_OBJECT_DEFINITION, "{problem} values");
    }
    refuse_new_generated(cx, table, trigger, &when)?;
    Ok(when)
}

/// Generated columns are computed only after the `BEFORE` triggers have run.
pub(in crate::ddl) fn refuse_new_generated(
    cx: &Context,
    table: &Relation,
    trigger: &Trigger,
    when: &StoredSql,
) -> Result<()> {
    const NEW: usize = 1;
    let condition = stored_sql::rebind(cx, when, (None, Some(&Versions(table.row_type()))))?;
    let mut fields = table.live_columns().enumerate();
    if trigger.before && fields.any(|(at, (_, it))| it.generated && condition.reads_field(NEW, at))
    {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
        );
    }
    Ok(())
}
