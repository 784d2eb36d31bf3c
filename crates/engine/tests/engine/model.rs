//! Random transactions against a `BTreeMap`.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use ledgerline_engine::{RowLock, Snapshot, Wait};
use rand::prelude::*;

use crate::*;

type Model = BTreeMap<Vec<u8>, Arc<Vec<u8>>>;

struct Dice {
    rng: StdRng,
    keys: u32,
    /// Long keys make a deep tree out of few rows.
    padding: usize,
}

impl Dice {
    fn key_at(&self, number: u32) -> Vec<u8> {
        let padding = vec![b'k'; self.padding];
        [&padding[..], &number.to_be_bytes(), &b"tail"[..number as usize % 5]].concat()
    }

    fn key(&mut self) -> Vec<u8> {
        let number = self.rng.random_range(0..self.keys);
        self.key_at(number)
    }

    fn value(&mut self) -> Vec<u8> {
        let length = match self.rng.random_range(0..100) {
            0 => self.rng.random_range(2_000..40_000),
            1..5 => self.rng.random_range(100..2_800),
            _ => self.rng.random_range(0..24),
        };
        let mut value = vec![self.rng.random_range(0..3); length];
        value.iter_mut().step_by(7).take(9).for_each(|byte| *byte = self.rng.random_range(0..3));
        value
    }

    fn bound(&mut self) -> Bound<Vec<u8>> {
        match self.rng.random_range(0..5) {
            0 => Bound::Unbounded,
            1 | 2 => Bound::Included(self.key()),
            _ => Bound::Excluded(self.key()),
        }
    }

    async fn check(
        &mut self,
        reader: &mut Transaction,
        at: &Snapshot,
        tree: TreeId,
        model: &Model,
    ) {
        for _ in 0..4 {
            let key = self.key();
            let found = reader.get(at, tree, &key).await.unwrap();
            assert_eq!(found.as_deref(), model.get(&key).map(|value| &value[..]));
        }
        let range = (self.bound(), self.bound());
        let mut expected: Vec<_> = model.iter().filter(|(key, _)| range.contains(*key)).collect();
        let direction = if self.rng.random() { Direction::Forward } else { Direction::Backward };
        if direction == Direction::Backward {
            expected.reverse();
        }
        let (low, high) =
            (range.0.as_ref().map(Vec::as_slice), range.1.as_ref().map(Vec::as_slice));
        let mut cursor = reader.scan(at, tree, low, high, direction);
        for (key, value) in expected {
            assert_eq!(cursor.next(reader).await.unwrap(), Some((&key[..], &value[..])));
        }
        assert_eq!(cursor.next(reader).await.unwrap(), None);
    }

    /// One statement: scattered writes, or a run of inserts or deletes.
    async fn write(&mut self, writer: &mut Transaction, tree: TreeId, model: &mut Model) {
        let rows = if self.rng.random_ratio(1, 8) { self.rng.random_range(0..700) } else { 3 };
        let (style, start) = (self.rng.random_range(0..4), self.rng.random_range(0..self.keys));
        for row in 0..rows {
            let (key, action) = match style {
                0 => (self.key_at(start + row), 0),
                1 => (self.key_at((start + row) % self.keys), 1),
                _ => (self.key(), self.rng.random_range(0..4)),
            };
            let (value, old) = (self.value(), model.get(&key).cloned());
            let old = old.as_ref().map(|value| &value[..]);
            match action {
                0 => {
                    assert_eq!(writer.insert(tree, &key, &value).await.unwrap().as_deref(), old);
                    model.entry(key).or_insert(value.into());
                }
                1 => {
                    writer.delete(tree, &key).await.unwrap();
                    model.remove(&key);
                }
                _ => {
                    if action == 2 {
                        let locked = writer.lock_row(tree, &key, RowLock::Update, Wait::No).await;
                        assert_eq!(locked.unwrap().as_deref(), old);
                    }
                    writer.put(tree, &key, &value).await.unwrap();
                    model.insert(key, value.into());
                }
            }
        }
    }
}

async fn run(seed: u64, replica_cache: ledgerline_engine::Config) {
    let (keys, padding) = [(3_000, 0), (500, 900), (120, 2_600), (1_500, 40)][seed as usize % 4];
    let mut dice = Dice { rng: StdRng::seed_from_u64(seed), keys, padding };
    let volume = MemoryVolume::new();
    let mut writer = if seed.is_multiple_of(3) { volume.writer() } else { tiny_writer(&volume) };
    let mut replica = volume.replica_with(replica_cache);
    let tree = tree_with(&writer, &[]).await;
    let mut committed = Model::new();
    let mut old_readers: Vec<(Transaction, Snapshot, Model)> = Vec::new();

    for _ in 0..150 {
        let (mut transaction, mut model) = (begin(&writer), committed.clone());
        for _ in 0..dice.rng.random_range(1..4) {
            let (savepoint, before) = (transaction.savepoint(), model.clone());
            let statement = transaction.statement().unwrap();
            dice.write(&mut transaction, tree, &mut model).await;
            match dice.rng.random_range(0..8) {
                0 => dice.check(&mut transaction, &statement, tree, &before).await,
                1 => {
                    let next = transaction.statement().unwrap();
                    dice.check(&mut transaction, &next, tree, &model).await;
                }
                _ => {}
            }
            if dice.rng.random_ratio(1, 5) {
                transaction.rollback_to(savepoint);
                model = before;
            }
        }
        if dice.rng.random_ratio(1, 10) {
            continue;
        }
        transaction.commit().await.unwrap();
        committed = model;

        let on_replica = dice.rng.random_ratio(1, 3);
        if on_replica {
            writer.connect(0).position().await.unwrap();
        }
        let mut reader = begin(if on_replica { &replica } else { &writer });
        let snapshot = reader.statement().unwrap();
        old_readers.push((reader, snapshot, committed.clone()));
        let index = dice.rng.random_range(0..old_readers.len());
        let (reader, snapshot, model) = &mut old_readers[index];
        dice.check(reader, snapshot, tree, model).await;
        if old_readers.len() > 6 {
            old_readers.remove(index);
        }
        if on_replica && dice.rng.random_ratio(1, 10) {
            old_readers.clear();
            volume.promote(&replica);
            std::mem::swap(&mut writer, &mut replica);
        }
    }

    writer.connect(0).position().await.unwrap();
    let stored = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    assert!(stored.iter().map(|(k, v)| (k, v)).eq(committed.iter().map(|(k, v)| (k, &**v))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_snapshot_on_every_node_agrees_with_a_map() {
    let seeds = std::env::var("ENGINE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    let mut runs: tokio::task::JoinSet<_> = (0..seeds).map(|seed| run(seed, TINY_CACHE)).collect();
    while let Some(run) = runs.join_next().await {
        run.unwrap();
    }
}

/// Its pages then stay behind their records for long, and are seldom read.
#[tokio::test]
async fn a_replica_that_evicts_nothing_agrees_with_a_map() {
    for seed in 100..108 {
        run(seed, with_cache(256 << 20)).await;
    }
}

#[tokio::test]
async fn a_key_that_was_expected_is_found_whatever_has_become_of_its_leaf() {
    for seed in 0..8 {
        let (keys, padding) = [(3_000, 0), (500, 900), (120, 2_600), (1_500, 40)][seed % 4];
        let mut dice = Dice { rng: StdRng::seed_from_u64(seed as u64), keys, padding };
        let volume = MemoryVolume::new();
        let writer = if seed < 4 { volume.writer() } else { tiny_writer(&volume) };
        let (tree, mut model) = (tree_with(&writer, &[]).await, Model::new());
        for _ in 0..100 {
            let (mut early, mut key_prefetch) =
                (begin(&writer), Box::<ledgerline_engine::KeyPrefetch>::default());
            let expected: Vec<_> = (0..10).map(|_| dice.key()).collect();
            expected.iter().for_each(|key| key_prefetch.add(tree, key));
            early.prefetch_keys(key_prefetch);

            for _ in 0..dice.rng.random_range(0..3) {
                let mut other = begin(&writer);
                dice.write(&mut other, tree, &mut model).await;
                other.commit().await.unwrap();
                writer.connect(0).position().await.unwrap();
            }
            for key in expected {
                let found = early.lock_row(tree, &key, RowLock::Update, Wait::No).await.unwrap();
                assert_eq!(found.as_deref(), model.get(&key).map(|value| &value[..]));
                let value = dice.value();
                early.put(tree, &key, &value).await.unwrap();
                model.insert(key, value.into());
            }
            early.commit().await.unwrap();
        }
        writer.connect(0).position().await.unwrap();
        let stored = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
        assert!(stored.iter().map(|(k, v)| (k, v)).eq(model.iter().map(|(k, v)| (k, &**v))));
    }
}
