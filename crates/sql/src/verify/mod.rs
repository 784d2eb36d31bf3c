//! `ledgerline_verify` and `ledgerline_verify_step`, which check a table against its indexes and
//! its constraints, as PostgreSQL's amcheck does, and the stored SQL of a table or a view.
//!
//! Every check is of one row or one index entry, against the other trees of the same snapshot. So a
//! large table can be checked in steps that each have a snapshot of their own, and damage that
//! stays for the whole run is found by the step that comes to it. No step takes a lock.

mod checker;
mod report;
mod steps;

use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Oid, Relation};
use ledgerline_engine::Snapshot;
use ledgerline_planner::{RuleUse, authors_of_rules};
use ledgerline_value::{Field, Result, Type, Value, bail};

use self::checker::Checker;
use self::report::{Kind, Problem};
pub(crate) use self::steps::Carried;
use self::steps::{Position, advance};
use crate::Context;
use crate::ddl::definition::meaning::bad_definitions;
use crate::system_object::{Function, builtins, row};

/// How many rows or entries `ledgerline_verify` takes at a time, and the most that a step may.
const MAX_STEP_ENTRIES: usize = 100_000_000;
/// Bounds the result of `ledgerline_verify`, which is held in memory.
const MAX_PROBLEMS: usize = 10_000;

pub(crate) fn functions() -> Vec<Function> {
    let whole = builtins! { |cx, args|
        Volatile "ledgerline_verify" [(RegClass)] -> Record = verify(cx, args).await?;
    };
    let step = builtins! { |cx, args|
        Volatile "ledgerline_verify_step" [(RegClass, Bytea, Int4)] -> Record = verify_step(cx, args).await?;
    };
    let whole = whole.into_iter().map(|function| function.set_of(problem_fields().into()));
    whole.chain(step.into_iter().map(|function| function.set_of(step_fields()))).collect()
}

fn problem_fields() -> [Field; 4] {
    ["kind", "object", "row_key", "detail"].map(|name| Field::new(name, Type::Text))
}

fn step_fields() -> Arc<[Field]> {
    let progress = [("checked", Type::Int8), ("estimate", Type::Int8), ("resume", Type::Bytea)];
    problem_fields().into_iter().chain(progress.map(|(name, ty)| Field::new(name, ty))).collect()
}

/// Gives a row for each problem in the table and its partitions, as of one snapshot.
async fn verify(cx: &mut Context, args: &[Value]) -> Result<Value> {
    let (table, snapshot) = open(cx, &args[0]).await?;
    let (catalog, mut problems) = (cx.catalog.clone(), Vec::new());
    for table in catalog.partition_tree(table.oid) {
        problems.extend(check_definitions(cx, table)?);
        with_checker(cx, table, snapshot.clone(), async |cx, checker| {
            let (mut next, mut carried) = (Some(Position::default()), None);
            while let Some(position) = next {
                next = advance(cx, checker, &mut carried, position, MAX_STEP_ENTRIES).await?;
                if next.is_some() && problems.len() + checker.problems.len() >= MAX_PROBLEMS {
                    let detail =
                        "there are too many problems to list; `ledgerline verify` lists all";
                    checker.problems.push(Problem::new(
                        Kind::Incomplete,
                        &table.name,
                        None,
                        detail,
                    ));
                    break;
                }
            }
            problems.append(&mut checker.problems);
            Ok(())
        })
        .await?;
    }
    let fields: Arc<[Field]> = problem_fields().into();
    let records = problems.into_iter().map(|it| Value::record(fields.clone(), it.row()));
    Ok(Value::array(records))
}

/// Gives a row for each problem in the next stretch of the table, and then one with the progress:
/// the entries checked, a guess at how many the table and its indexes have, and where to resume.
async fn verify_step(cx: &mut Context, args: &[Value]) -> Result<Value> {
    let (table, snapshot) = open(cx, &args[0]).await?;
    let (position, mut problems) = match &args[1] {
        Value::Bytea(bytes) if !bytes.is_empty() => (Position::decode(bytes)?, Vec::new()),
        _ => (Position::default(), check_definitions(cx, &table)?),
    };
    let entries = args[2].as_int().unwrap_or(0).clamp(1, MAX_STEP_ENTRIES as i64) as usize;
    let (mut checked, mut estimate, mut next) = (0, 0u64, None);
    with_checker(cx, &table, snapshot, async |cx, checker| {
        let mut carried = cx.exec.verifying.take().map(|it| *it);
        next = advance(cx, checker, &mut carried, position, entries).await?;
        cx.exec.verifying = carried.map(Box::new);
        for tree in checker.trees() {
            // Damage that spoils the guess is reported by the step that comes to it.
            estimate =
                estimate.saturating_add(cx.txn.tree_size(tree).await.map_or(0, |it| it.rows));
        }
        checked = checker.checked;
        problems.append(&mut checker.problems);
        Ok(())
    })
    .await?;
    let fields = step_fields();
    let record = |problem: Vec<Value>, progress: Vec<Value>| {
        Value::record(fields.clone(), [problem, progress].concat())
    };
    let mut records: Vec<_> =
        problems.into_iter().map(|it| record(it.row(), vec![Value::Null; 3])).collect();
    let progress = row![
        checked as i64,
        i64::try_from(estimate).unwrap_or(i64::MAX),
        next.map(|next| next.encode())
    ];
    records.push(record(vec![Value::Null; 4], progress));
    Ok(Value::array(records))
}

/// Whether an index differs from its table. Each step is a transaction of its own.
pub(crate) async fn finds_fault_in(cx: &mut Context, index: Oid) -> Result<bool> {
    let (mut next, mut carried, mut has_fault) = (Some(Position::default()), None, false);
    while let Some(position) = next.take().filter(|_| !has_fault) {
        cx.begin();
        let snapshot = cx.snapshot_with_catalog().await?;
        let catalog = cx.catalog.clone();
        if let Some((table, index)) = catalog.index(index) {
            with_checker(cx, table, snapshot, async |cx, checker| {
                next = advance(cx, checker, &mut carried, position, MAX_STEP_ENTRIES).await?;
                has_fault = checker.problems.iter().any(|it| it.object == index.name);
                Ok(())
            })
            .await?;
        }
        cx.roll_back();
    }
    Ok(has_fault)
}

fn check_definitions(cx: &Context, relation: &Arc<Relation>) -> Result<Vec<Problem>> {
    let problem =
        |(object, fault): (String, _)| Problem::new(Kind::BadDefinition, &object, None, fault);
    Ok(bad_definitions(cx, relation)?.into_iter().map(problem).collect())
}

/// Finds the table in a snapshot that agrees with the catalog, and checks the caller's right to it.
async fn open(cx: &mut Context, table: &Value) -> Result<(Arc<Relation>, Snapshot)> {
    let mut snapshot = cx.calls.pinned.clone();
    while snapshot.is_none() {
        snapshot = Some(cx.txn.statement().sql()?).filter(|it| cx.catalog.is_current(it));
        if snapshot.is_none() {
            cx.refresh_catalog().await?;
        }
    }
    let oid = table.as_int().unwrap_or(0) as Oid;
    let Some(table) = cx.catalog.relation(oid).cloned() else {
        bail!(UNDEFINED_TABLE, "there is no table with OID {oid}");
    };
    if table.table().is_none() && table.definition().is_none() {
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table or a view", table.name);
    }
    cx.catalog.require_owner(cx.path.role, &*table)?;
    cx.refuse_foreign_temporary(table.schema)?;
    Ok((table, snapshot.expect("the loop ends with one")))
}

/// Runs `work` as the table's owner, whose functions the checks may call, and lets it write nothing.
/// A view has no rows to check, so for one it does nothing.
async fn with_checker(
    cx: &mut Context,
    table: &Arc<Relation>,
    snapshot: Snapshot,
    work: impl AsyncFnOnce(&mut Context, &mut Checker) -> Result<()>,
) -> Result<()> {
    if table.table().is_none() {
        return Ok(());
    }
    let was_read_only = std::mem::replace(&mut cx.transaction.modes.read_only, true);
    let as_owner = cx.as_owner_of_rules(table, async |cx| {
        let mut checker = match cx.runs_as_public() {
            true => checker_of_several_authors(cx, table, snapshot)?,
            false => Checker::new(cx, table, snapshot)?,
        };
        work(cx, &mut checker).await
    });
    let result = as_owner.await;
    cx.transaction.modes.read_only = was_read_only;
    result
}

/// Rules that run as `PUBLIC` may still call the functions that each of their authors may.
fn checker_of_several_authors(
    cx: &mut Context,
    table: &Arc<Relation>,
    snapshot: Snapshot,
) -> Result<Checker> {
    let authors = authors_of_rules(cx.plan_env(), table, RuleUse::Maintenance);
    Checker::new(cx, table, snapshot.clone()).or_else(|refusal| {
        let mut checker = Err(refusal);
        for author in authors {
            let outer = cx.set_definer(Some(author));
            let compiled = Checker::new(cx, table, snapshot.clone());
            cx.set_definer(outer);
            checker = Ok(compiled?);
        }
        checker
    })
}
