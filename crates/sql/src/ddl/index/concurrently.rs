//! Building, rebuilding and dropping an index `CONCURRENTLY`, by transactions that keep no writer out.
//!
//! A build's first puts the index in the catalog as not valid, so no read uses it. Writers then only delete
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

use ledgerline_catalog::{AMEND, EngineResult, Index, IndexState, Oid, RESHAPE, Relation};
use ledgerline_engine::{Isolation, LockMode, LockName, TreeId};
use ledgerline_value::{Result, bail};

use crate::Context;
use crate::ddl::access::{table_mut, table_of};
use crate::ddl::dependency::Item;
use crate::ddl::syntax::required;
use crate::ddl::table::constraint::Contents;
use crate::ddl::{attempt, drop, index};
use crate::exec::modify::{Backfill, Faults, prefill_index};
use crate::monitor::progress;
use crate::monitor::progress::Task;

/// Fills an index while writes go on. The current transaction must have added the index, and the
/// one that is left open has made it valid.
pub(in crate::ddl) async fn build(cx: &mut Context, table: Oid, oid: Oid) -> Result<()> {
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
    cx.resume_attempt(table, AMEND).await?;
    // Only a concurrent drop stops an index from taking entries again.
    let Some((table, _)) = cx.catalog.index(oid).filter(|(_, it)| it.state().takes_entries())
    else {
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
        let step = async |cx: &mut Context| backfill.step(cx, table, index).await;
        if !cx.as_owner_of_rules(table, step).await? {
            return Ok(());
        }
    }
}

/// Has writers add their entries from now on, and returns the tree that gets them. `None` if the
/// index has been dropped, or made valid by another statement.
async fn admit_entries(cx: &mut Context, table: Oid, oid: Oid) -> Result<Option<TreeId>> {
    cx.resume_attempt(table, AMEND).await?;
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
pub(in crate::ddl) async fn rebuild(cx: &mut Context, item: Item) -> Result<()> {
    let table = *required(&item.relation())?;
    let mut indexes = table_of(&cx.draft(table)?)?.indexes.clone();
    indexes.retain(|it| {
        item == Item::Index(table, it.oid) || item == Item::Relation(table) && it.valid
    });
    for (at, original) in indexes.into_iter().map(|index| index.oid).enumerate() {
        if at > 0 {
            next_transaction(cx).await?;
            cx.resume_attempt(table, AMEND).await?;
        }
        let twin = attempt::run(cx, &original, |cx, &oid| Box::pin(add_twin(cx, oid))).await?;
        let Some(twin) = twin else { continue };
        build(cx, table, twin).await?;
        attempt::run(cx, &(table, original, twin), |cx, &(table, original, twin)| {
            Box::pin(swap_trees(cx, table, original, twin))
        })
        .await?;
        next_transaction(cx).await?;
        retire(cx, table, twin).await?;
    }
    Ok(())
}

/// Adds an empty index with the definition that `original` has now. `None` if that has been dropped.
async fn add_twin(cx: &mut Context, original: Oid) -> Result<Option<Oid>> {
    let catalog = cx.catalog.clone();
    let Some((table, original)) = catalog.index(original) else { return Ok(None) };
    let mut table = Relation::clone(table);
    let name = spare_name(cx, &table, original, "ccnew");
    let mut twin = Index { name, constraint: None, inherits: None, ..original.clone() };
    twin.set_state(IndexState::DeletesOnly);
    index::add(cx, &mut table, twin, false, Contents::Empty).await?;
    Ok(Some(required(&table_of(&table)?.indexes.last())?.oid))
}

/// Gives the twin's tree to `original`, if that still exists. The twin gets the old one, which writers
/// keep up for the statements that are still reading it.
async fn swap_trees(cx: &mut Context, table: Oid, original: Oid, twin: Oid) -> Result<()> {
    let mut draft = cx.draft(table)?;
    let new_tree = required(&cx.catalog.index(twin))?.1.tree;
    let old =
        cx.catalog.index(original).map(|(table, it)| (it, spare_name(cx, table, it, "ccold")));
    let indexes = &mut table_mut(&mut draft)?.indexes;
    for index in indexes.iter_mut() {
        if index.oid == original {
            index.tree = new_tree;
            index.mark_valid();
        } else if index.oid == twin {
            if let Some((old, name)) = &old {
                (index.tree, index.name) = (old.tree, name.clone());
                index.set_state(old.state());
            }
            hide_from_reads(index);
        }
    }
    // PostgreSQL keeps the twin, which as the newest index is the last to be tried for a duplicate.
    indexes.sort_by_key(|index| (index.oid == twin, index.oid == original));
    cx.save(draft).await
}

fn spare_name(cx: &Context, table: &Relation, index: &Index, label: &str) -> String {
    cx.choose_name(&Relation { name: index.name.clone(), ..table.clone() }, &[], label)
}

fn hide_from_reads(index: &mut Index) {
    if index.valid {
        index.set_state(IndexState::Enforced);
    }
}

/// Runs `DROP INDEX CONCURRENTLY`.
pub(in crate::ddl) async fn drop_index(cx: &mut Context, table: Oid, oid: Oid) -> Result<()> {
    // Above READ COMMITTED, a change to the table would fail these at their next write.
    outwait(cx, table, LockMode::Exclusive).await?;
    retire(cx, table, oid).await
}

/// Takes an index back through the states of a build, and then removes it. Each step waits for the statements
/// that need the last state. One that reads its newest entries needs all of them, and one that adds entries
/// would take a stale one for a duplicate.
async fn retire(cx: &mut Context, table: Oid, oid: Oid) -> Result<()> {
    let mut outwaited = None;
    loop {
        cx.resume_attempt(table, RESHAPE).await?;
        let Some((relation, index)) = cx.catalog.index(oid) else { return Ok(()) };
        let (mut draft, tree, state) = (Relation::clone(relation), index.tree, index.state());
        // Other DDL may have built it further during the wait, or come to need it.
        let is_known_to_all = outwaited == Some((tree, state));
        drop::check_index_is_unneeded(cx, Item::Index(table, oid))?;
        let indexes = &mut table_mut(&mut draft)?.indexes;
        let next = match state {
            IndexState::Valid => IndexState::Enforced,
            _ if !is_known_to_all => state,
            IndexState::Enforced => {
                cx.txn.neglect_tree(tree).await.sql()?;
                IndexState::DeletesOnly
            }
            IndexState::DeletesOnly => {
                indexes.retain(|it| it.oid != oid);
                let users = locks_on(cx, table, LockMode::AccessExclusive);
                cx.txn.drop_tree_in_use(tree, users).await.sql()?;
                return cx.save(draft).await;
            }
        };
        if let Some(index) = indexes.iter_mut().find(|it| it.oid == oid && next != state) {
            index.set_state(next);
            cx.save(draft).await?;
        }
        let mode = if next.takes_entries() { LockMode::AccessExclusive } else { LockMode::Share };
        outwait(cx, table, mode).await?;
        outwaited = Some((tree, next));
    }
}

/// Waits for each commit to be durable, which paces the build, and ends it if the writer is deposed.
pub(in crate::ddl) async fn next_transaction(cx: &mut Context) -> Result<()> {
    cx.forbid_repeating();
    cx.close_unstarted_portals();
    cx.commit().await?;
    // The statement is not done, and its failure is known to leave its steps so far.
    cx.session.backend.move_past_commit();
    cx.begin();
    cx.txn.set_isolation(Isolation::ReadCommitted);
    cx.session.backend.interruptible(cx.session.owed.ticket.wait()).await?.sql()
}

async fn outwait_writers(cx: &mut Context, table: Oid) -> Result<()> {
    progress::begin_phase(cx, "waiting for writers before validation", 0);
    outwait(cx, table, LockMode::Share).await
}

/// Commits, and waits for the transactions that `mode` would then have to wait for, but for no later one.
async fn outwait(cx: &mut Context, table: Oid, mode: LockMode) -> Result<()> {
    let locks = locks_on(cx, table, mode);
    next_transaction(cx).await?;
    cx.txn.client().outwait(&locks).await.sql()
}

/// A partition's users may have named any table above it.
fn locks_on(cx: &Context, table: Oid, mode: LockMode) -> Vec<(LockName, LockMode)> {
    let tables = [table].into_iter().chain(cx.catalog.ancestors(table).map(|it| it.oid));
    tables.map(|oid| (LockName::Object(oid.into()), mode)).collect()
}
