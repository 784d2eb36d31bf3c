//! Random large transactions that update, delete and lock rising keys, against a model with one lock for each row.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_engine::{Followed, RowLock, Wait};
use rand::prelude::*;

use crate::spilled::{key, spilling_writer};
use crate::*;

const ROWS: u32 = 1500;

#[derive(Clone, Copy, Default)]
struct Row {
    lock: Option<RowLock>,
    is_deleted: bool,
    is_updated: bool,
    has_key_update: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Lock,
    Update,
    Delete,
}

/// Does what a statement would, by the shortcut where that applies. Returns how many rows took it.
async fn run_statement(
    transaction: &mut Transaction,
    (tree, model): (TreeId, &mut [Row]),
    numbers: impl Iterator<Item = u32>,
    (action, mode): (Action, RowLock),
) -> usize {
    let (snapshot, mut swept) = (transaction.statement().unwrap(), 0);
    for number in numbers {
        let (row, mut key) = (&mut model[number as usize], key(number));
        if row.is_deleted {
            continue;
        }
        let is_swept = transaction.lock_next_row(&snapshot, tree, &key, mode).is_some();
        if !is_swept {
            let found = transaction.follow_and_lock(&snapshot, tree, &mut key, mode, Wait::No);
            assert!(matches!(found.await, Ok(Followed::Locked(_))), "row {number}");
        }
        match (action, is_swept) {
            (Action::Lock, _) => {}
            (Action::Update, true) => transaction.put_next_row(tree, &key, b"new").unwrap(),
            (Action::Update, false) => transaction.put(tree, &key, b"new").await.unwrap(),
            (Action::Delete, true) => transaction.delete_next_row(tree, &key).unwrap(),
            (Action::Delete, false) => transaction.delete(tree, &key).await.unwrap(),
        }
        swept += usize::from(is_swept);
        row.lock = row.lock.max(Some(mode));
        row.is_deleted = action == Action::Delete;
        row.is_updated |= action == Action::Update;
        row.has_key_update |= action == Action::Update && row.lock == Some(RowLock::Update);
    }
    swept
}

/// Checks that a rival gets exactly the locks that the model leaves, one at a time or in a run of its own.
async fn probe(engine: &Arc<Engine>, (tree, model): (TreeId, &[Row]), rng: &mut StdRng) {
    use RowLock::{KeyShare, NoKeyUpdate, Share, Update};
    let mode = *[KeyShare, KeyShare, Share, NoKeyUpdate, Update].choose(rng).unwrap();
    let mut rival = begin(engine);
    let snapshot = rival.statement().unwrap();
    for (number, row) in (0..).zip(model) {
        let is_free = match row.lock {
            None => true,
            Some(KeyShare) => mode != Update,
            Some(NoKeyUpdate) => mode == KeyShare,
            Some(_) => false,
        };
        let locked = rival.lock_row_of(Some(&snapshot), tree, &key(number), mode, Wait::No).await;
        assert_eq!(locked.is_ok(), is_free, "{mode:?} on row {number}, held in {:?}", row.lock);
    }
}

async fn play(seed: u64) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let spill_bytes = *[20_000, 60_000, usize::MAX].choose(&mut rng).unwrap();
    let engine = spilling_writer(&MemoryVolume::new(), spill_bytes);
    let tree = tree_with(&engine, &[]).await;
    let mut loader = begin(&engine);
    for number in 0..ROWS {
        loader.put(tree, &key(number), b"old").await.unwrap();
    }
    commit(loader).await;
    let mut observer = begin(&engine);
    let before = observer.statement().unwrap();

    let (mut holder, mut model) = (begin(&engine), vec![Row::default(); ROWS as usize]);
    let (mut savepoints, mut swept) = (Vec::new(), 0);
    for _ in 0..8 {
        if rng.random_bool(0.4) {
            savepoints.push((holder.savepoint(), model.clone()));
        }
        let start = rng.random_range(0..ROWS);
        let numbers: Range<u32> = start..ROWS.min(start + rng.random_range(1..700));
        let numbers = numbers.step_by(rng.random_range(1..3));
        let statements = [
            (Action::Lock, RowLock::KeyShare),
            (Action::Lock, RowLock::NoKeyUpdate),
            (Action::Lock, RowLock::Update),
            (Action::Update, RowLock::NoKeyUpdate),
            (Action::Update, RowLock::Update),
            (Action::Delete, RowLock::Update),
            (Action::Delete, RowLock::Update),
        ];
        let statement = *statements.choose(&mut rng).unwrap();
        swept += run_statement(&mut holder, (tree, &mut model), numbers, statement).await;
        if !savepoints.is_empty() && rng.random_bool(0.3) {
            savepoints.truncate(rng.random_range(0..savepoints.len()) + 1);
            let (savepoint, then) = savepoints.last().unwrap();
            holder.rollback_to(*savepoint);
            model.clone_from(then);
        }
        probe(&engine, (tree, &model), &mut rng).await;
    }
    commit(holder).await;

    let mut expected = BTreeMap::new();
    for (number, row) in (0..).zip(&model) {
        if !row.is_deleted {
            let has_key_update = observer.has_key_update_since(&before, tree, &key(number));
            assert_eq!(has_key_update, Ok(Some(row.has_key_update)), "seed {seed}, row {number}");
            expected.insert(key(number), if row.is_updated { b"new" } else { b"old" }.to_vec());
        }
    }
    assert_eq!(all_rows(&mut begin(&engine), tree).await.unwrap(), Vec::from_iter(expected));

    // A statement that found a deleted row must not take the key's next row for it.
    let mut inserter = begin(&engine);
    for number in (0..ROWS).filter(|&number| model[number as usize].is_deleted) {
        assert_eq!(inserter.insert(tree, &key(number), b"next").await, Ok(None));
    }
    commit(inserter).await;
    for (number, row) in (0..).zip(&model) {
        let mut key = key(number);
        let found = observer.follow_and_lock(&before, tree, &mut key, RowLock::Update, Wait::No);
        let is_gone = matches!(found.await.unwrap(), Followed::Gone);
        assert_eq!(is_gone, row.is_deleted, "seed {seed}, row {number}");
    }
    swept
}

#[tokio::test]
async fn runs_of_either_mode_equal_a_lock_on_each_row_through_savepoints_and_spills() {
    let mut swept = 0;
    for seed in 0..60 {
        swept += play(seed).await;
    }
    assert!(swept > 1000, "only {swept} rows took the shortcut");
}
