//! `CREATE INDEX CONCURRENTLY`, as a series of transactions that never keep writers out for long.
//!
//! The first puts the index in the catalog as not valid, so no read uses it. Writers then only delete
//! its entries, and the next transaction has them add entries too. Then each enters a batch of rows,
//! and the last marks the index valid. After a failure it stays, not valid, as in PostgreSQL.
//!
//! For a large table, entering each row would take days. So the first transaction fills the tree as a plain
//! build does, while nobody else knows of it. Its stale entries are removed while writers only delete, since
//! no more can then arise and none can yet be taken for a duplicate. Only the missing ones are entered later.
//!
//! A statement keeps the catalog that it was planned with, so each step waits for the writers that
//! were under way before the last. That is why deleting comes first: a writer that does not know the
//! index would leave behind an entry that a later one had added for its row.

use std::time::Duration;

use ledgerline_catalog::{EngineResult, Index, IndexState, Oid, Relation};
use ledgerline_engine::{Isolation, LockMode, LockName, TreeId};
use ledgerline_value::{Result, bail, state};

use super::access::{table_mut, table_of};
use super::constraint::Contents;
use super::dependency::Item;
use super::syntax::required;
use super::{attempt, index};
use crate::Context;
use crate::exec::modify::{Backfill, Faults, prefill_index};
use crate::progress::{self, Task};

/// New writers queue behind a request for the table, so it is given up and made again, each time for
/// twice as long, between these bounds.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Fills an index while writes go on. The current transaction must have added the index, and the
/// one that is left open has made it valid.
pub(super) async fn build(cx: &mut Context, table: Oid, oid: Oid) -> Result<()> {
    let _shown = progress::show(cx, Task::Index(oid), "CREATE INDEX CONCURRENTLY", table);
    let catalog = cx.catalog.clone();
    let (relation, index) = *required(&catalog.index(oid))?;
    let prefilled = prefill_index(cx, relation, index).await?.then_some(index.tree);
    outwait_writers(cx, table).await?;
    if prefilled.is_some() {
        mend(cx, table, oid, prefilled, Faults::Stale).await?;
        next_transaction(cx).await?;
    }
    let tree = admit_entries(cx, table, oid).await?;
    outwait_writers(cx, table).await?;
    mend(
        cx,
        table,
        oid,
        tree,
        if tree == prefilled { Faults::Missing } else { Faults::AllMissing },
    )
    .await?;

    next_transaction(cx).await?;
    cx.resume_attempt(table).await?;
    let Some((table, _)) = cx.catalog.index(oid) else {
        bail!(UNDEFINED_OBJECT, "the index was dropped while it was being built");
    };
    let mut table = Relation::clone(table);
    for index in table_mut(&mut table)?.indexes.iter_mut().filter(|index| index.oid == oid) {
        index.mark_valid();
    }
    cx.save(table).await
}

/// Mends an index's faults of one kind, in many short transactions, for as long as it has this tree.
async fn mend(
    cx: &mut Context,
    table: Oid,
    oid: Oid,
    tree: Option<TreeId>,
    faults: Faults,
) -> Result<()> {
    let mut backfill = Backfill::new(faults);
    loop {
        next_transaction(cx).await?;
        cx.lock_rows(table, LockMode::RowExclusive).await?;
        cx.refresh_catalog().await?;
        let catalog = cx.catalog.clone();
        // A new tree means that the table was rewritten or truncated, which left the index without faults.
        let Some((table, index)) = catalog.index(oid).filter(|(_, index)| Some(index.tree) == tree)
        else {
            return Ok(());
        };
        let start = cx.savepoint();
        let step = async |cx: &mut Context| backfill.step(cx, table, index).await;
        match cx.as_owner_of_rules(table, step).await {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) if error.state == state::DEADLOCK_DETECTED => cx.return_to(&start),
            Err(error) => return Err(error),
        }
    }
}

/// Has writers add their entries from now on, and returns the tree that gets them. `None` if the
/// index has been dropped, or made valid by another statement.
async fn admit_entries(cx: &mut Context, table: Oid, oid: Oid) -> Result<Option<TreeId>> {
    cx.resume_attempt(table).await?;
    let Some((table, index)) = cx.catalog.index(oid).filter(|(_, index)| !index.valid) else {
        return Ok(None);
    };
    let (mut table, tree) = (Relation::clone(table), index.tree);
    for index in table_mut(&mut table)?.indexes.iter_mut().filter(|index| index.oid == oid) {
        index.set_state(IndexState::Enforced);
    }
    cx.save(table).await?;
    Ok(Some(tree))
}

/// Runs `REINDEX CONCURRENTLY`: each index takes over the tree of a twin that is built beside it.
/// The primary key is the rows themselves, so it has nothing to be rebuilt from.
///
/// Other DDL may commit between the transactions, so only oids are carried from one to the next.
/// The steps before and after a build are attempts of their own, which are made again if they wait
/// for such DDL, as the whole statement cannot be.
pub(super) async fn rebuild(cx: &mut Context, item: Item) -> Result<()> {
    let table = *required(&item.relation())?;
    let mut indexes = table_of(&cx.draft(table)?)?.indexes.clone();
    indexes.retain(|it| {
        item == Item::Index(table, it.oid) || item == Item::Relation(table) && it.valid
    });
    for (at, original) in indexes.into_iter().map(|index| index.oid).enumerate() {
        // Taking over the last twin's tree has locked everyone out.
        if at > 0 {
            next_transaction(cx).await?;
            cx.resume_attempt(table).await?;
        }
        let twin = attempt::run(cx, &original, |cx, &oid| Box::pin(add_twin(cx, oid))).await?;
        let Some(twin) = twin else { continue };
        build(cx, table, twin).await?;
        attempt::run(cx, &(table, original, twin), |cx, &(table, original, twin)| {
            Box::pin(take_over_tree(cx, table, original, twin))
        })
        .await?;
    }
    Ok(())
}

/// Adds an empty index with the definition that `original` has now. `None` if that has been dropped.
async fn add_twin(cx: &mut Context, original: Oid) -> Result<Option<Oid>> {
    let catalog = cx.catalog.clone();
    let Some((table, original)) = catalog.index(original) else { return Ok(None) };
    let mut table = Relation::clone(table);
    let name =
        cx.choose_name(&Relation { name: original.name.clone(), ..table.clone() }, &[], "ccnew");
    let mut twin = Index { name, constraint: None, inherits: None, ..original.clone() };
    twin.set_state(IndexState::DeletesOnly);
    index::add(cx, &mut table, twin, false, Contents::Empty).await?;
    Ok(Some(required(&table_of(&table)?.indexes.last())?.oid))
}

/// Drops the twin, and gives its tree to `original` if that still exists.
async fn take_over_tree(cx: &mut Context, table: Oid, original: Oid, twin: Oid) -> Result<()> {
    cx.lock_object(table, LockMode::AccessExclusive).await?;
    let mut draft = cx.draft(table)?;
    let indexes = &mut table_mut(&mut draft)?.indexes;
    let mut spare = required(&indexes.extract_if(.., |it| it.oid == twin).next())?.tree;
    if let Some(index) = indexes.iter_mut().find(|it| it.oid == original) {
        spare = std::mem::replace(&mut index.tree, spare);
        index.mark_valid();
    }
    // PostgreSQL keeps the twin, which as the newest index is the last to be tried for a duplicate.
    indexes.sort_by_key(|index| index.oid == original);
    cx.txn.drop_tree(spare).await.sql()?;
    cx.save(draft).await
}

/// Waits for each commit to be durable, which paces the build, and ends it if the writer is deposed.
pub(super) async fn next_transaction(cx: &mut Context) -> Result<()> {
    cx.forbid_repeating();
    cx.close_unstarted_portals();
    cx.commit().await?;
    // The statement is not done, and its failure is known to leave its steps so far.
    cx.session.backend.move_past_commit();
    cx.begin();
    cx.txn.set_isolation(Isolation::ReadCommitted);
    cx.session.backend.interruptible(cx.session.owed.ticket.wait()).await?.sql()
}

/// Commits, and waits for the transactions that are then writing the table, but for no later one.
///
/// It also asks for the table, which may never be free. That ends the wait promptly, shows it in
/// `pg_locks`, and finds a deadlock with this session's advisory locks.
async fn outwait_writers(cx: &mut Context, table: Oid) -> Result<()> {
    progress::begin_phase(cx, "waiting for writers before validation", 0);
    // A partition's writers may have named any table above it.
    let above: Vec<_> = cx.catalog.ancestors(table).map(|it| it.oid).collect();
    for table in [table].into_iter().chain(above) {
        outwait_lockers(cx, table).await?;
    }
    Ok(())
}

/// Locks a partition, and then keeps writers out of its `ancestors`. It does not keep them waiting for
/// long behind a transaction that is slow to end.
pub(super) async fn lock_partition(cx: &mut Context, table: Oid, ancestors: &[Oid]) -> Result<()> {
    let mut patience = SHORTEST_WAIT;
    loop {
        cx.lock_rows(table, LockMode::AccessExclusive).await?;
        let lock_ancestors = async {
            for &oid in ancestors {
                cx.lock_rows(oid, LockMode::Exclusive).await?;
            }
            Ok(())
        };
        if let Ok(locked) = tokio::time::timeout(patience, lock_ancestors).await {
            return locked;
        }
        next_transaction(cx).await?;
        for &oid in ancestors {
            let writers = cx.txn.rivals(LockName::Object(oid.into()), LockMode::Exclusive);
            while writers.remain() {
                cx.session.check_interrupt()?;
                tokio::time::sleep(SHORTEST_WAIT).await;
            }
        }
        patience = LONGEST_WAIT.min(patience * 2);
    }
}

async fn outwait_lockers(cx: &mut Context, table: Oid) -> Result<()> {
    next_transaction(cx).await?;
    // Another build may be filling its tree, for hours. No writer queues behind this wait for that.
    cx.lock_rows(table, LockMode::ShareUpdateExclusive).await?;
    next_transaction(cx).await?;
    let writers = cx.txn.rivals(LockName::Object(table.into()), LockMode::Share);
    let mut patience = SHORTEST_WAIT;
    while writers.remain() {
        match tokio::time::timeout(patience, cx.lock_rows(table, LockMode::Share)).await {
            Ok(locked) => {
                locked?;
                return next_transaction(cx).await;
            }
            Err(_) => tokio::time::sleep(patience).await,
        }
        next_transaction(cx).await?;
        patience = LONGEST_WAIT.min(patience * 2);
    }
    Ok(())
}
