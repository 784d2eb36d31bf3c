//! Writes that are logged without their leaf, on the word of its summary (R14).

use std::collections::BTreeMap;

use rand::prelude::*;

use crate::*;

const ACCOUNTS: u32 = 300;
const HISTORY: u32 = 200;
/// Keys are columns of four bytes, and the cache holds a twentieth of the leaves.
const CONFIG: Config =
    Config { cache_bytes: 512 << 10, first_column: |key| (key.len() >= 4).then_some(4) };

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn key(account: u32, serial: u32) -> Vec<u8> {
    [account, serial].map(u32::to_be_bytes).concat()
}

fn new_writer(volume: &Arc<MemoryVolume>) -> Arc<Engine> {
    let engine = volume.replica_with(CONFIG);
    volume.promote(&engine);
    engine
}

/// A ledger in which each account's entries fill about a leaf, and a writer that has none of it cached.
struct Ledger {
    volume: Arc<MemoryVolume>,
    writer: Arc<Engine>,
    tree: TreeId,
    model: Model,
    rng: StdRng,
}

impl Ledger {
    async fn load(seed: u64) -> Self {
        let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
        let loader = new_writer(&volume);
        let tree = tree_with(&loader, &[]).await;
        let keys = (0..ACCOUNTS).flat_map(|account| (0..HISTORY).map(move |it| key(account, it)));
        let model: Model = keys.map(|key| (key, rng.random::<[u8; 24]>().to_vec())).collect();
        let mut transaction = begin(&loader);
        for (key, value) in &model {
            assert_eq!(transaction.insert(tree, key, value).await.unwrap(), None);
        }
        commit(transaction).await;
        Self { writer: new_writer(&volume), volume, tree, model, rng }
    }

    /// Inserts the key unless it is there, and checks the answer.
    async fn insert(&mut self, key: Vec<u8>) {
        let (mut transaction, value) = (begin(&self.writer), self.rng.random::<[u8; 24]>());
        let old = transaction.insert(self.tree, &key, &value).await.unwrap();
        assert_eq!(old.as_deref(), self.model.get(&key).map(Vec::as_slice));
        self.model.entry(key).or_insert(value.to_vec());
        commit(transaction).await;
    }

    /// How many pages the writer reads for inserts whose serial numbers are up to `lateness` behind.
    async fn reads_for(&mut self, serials: std::ops::Range<u32>, lateness: u32) -> u64 {
        let before = self.writer.stats().cache_misses;
        for serial in serials {
            let account = self.rng.random_range(0..ACCOUNTS);
            let behind = self.rng.random_range(0..lateness);
            self.insert(key(account, serial - behind)).await;
        }
        self.writer.stats().cache_misses - before
    }

    async fn check(&self) {
        for engine in [self.writer.clone(), self.volume.replica_with(CONFIG)] {
            let mut reader = begin(&engine);
            let snapshot = reader.statement().unwrap();
            let stretch = reader.check_pages(&snapshot, self.tree, &[], usize::MAX).await.unwrap();
            assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
            let rows = all_rows(&mut reader, self.tree).await.unwrap();
            assert!(rows.into_iter().eq(self.model.clone()));
        }
    }
}

#[tokio::test]
async fn rising_keys_are_inserted_without_their_leaves_until_those_must_split() {
    let mut ledger = Ledger::load(1).await;
    assert!(ledger.reads_for(1000..2000, 1).await < 10);
    ledger.writer = new_writer(&ledger.volume);
    assert!(ledger.reads_for(2000..3000, 1).await < 10, "a failover loses no summary");
    let reads = ledger.reads_for(3000..15_000, 1).await;
    assert!((100..600).contains(&reads), "{reads} reads");
    ledger.check().await;
}

#[tokio::test]
async fn keys_that_rise_only_roughly_are_soon_inserted_without_their_leaves_too() {
    let mut ledger = Ledger::load(2).await;
    // A leaf has taken some ten later keys by the time that the latest ones come.
    ledger.reads_for(10_000..20_000, 10 * ACCOUNTS).await;
    let reads = ledger.reads_for(20_000..25_000, 10 * ACCOUNTS).await;
    assert!(reads < 250, "{reads} reads");
    ledger.check().await;
}

#[tokio::test]
async fn a_key_that_was_inserted_blind_is_a_duplicate_ever_after() {
    let mut ledger = Ledger::load(3).await;
    ledger.reads_for(10_000..14_000, 1000).await;
    assert!(ledger.writer.stats().blind_writes > 3000);
    let mut keys: Vec<_> = ledger.model.keys().filter(|key| key[6] > 0).cloned().collect();
    keys.shuffle(&mut ledger.rng);
    for (index, key) in keys.into_iter().enumerate() {
        if index % 1500 == 0 {
            ledger.writer = new_writer(&ledger.volume);
        }
        ledger.insert(key).await;
    }
}

#[tokio::test]
async fn announcing_an_insert_that_repeats_a_recent_one_reads_no_leaf() {
    let mut ledger = Ledger::load(8).await;
    ledger.reads_for(1000..1200, 1).await;
    ledger.insert(key(7, 2000)).await;
    let before = ledger.writer.stats().cache_misses;
    let (mut retry, mut keys) =
        (begin(&ledger.writer), Box::<ledgerline_engine::Foresight>::default());
    keys.add_new(ledger.tree, &key(7, 2000));
    retry.expect(keys);
    ledger.insert(key(9, 2001)).await;
    assert_eq!(ledger.writer.stats().cache_misses, before);
    assert!(retry.insert(ledger.tree, &key(7, 2000), b"").await.unwrap().is_some());
}

#[tokio::test]
async fn a_leaf_that_is_read_has_the_blind_writes_that_are_not_durable_yet() {
    let mut ledger = Ledger::load(4).await;
    ledger.reads_for(1000..1100, 1).await;
    let (tree, writer) = (ledger.tree, ledger.writer.clone());
    let mut old = writer.connect(0).begin(Isolation::RepeatableRead);
    let old_snapshot = old.statement().unwrap();

    ledger.volume.set_stalled(true);
    let before = writer.stats();
    for (count, serial) in (1..).zip(2000..2003) {
        let mut transaction = begin(&writer);
        transaction.insert(tree, &key(7, serial), b"new").await.unwrap();
        transaction.commit().await.unwrap();
        eventually(|| writer.stats().blind_writes == before.blind_writes + count).await;
    }
    // The first of the three has left the overlay by now.
    let mut reader = begin(&writer);
    let snapshot = reader.statement().unwrap();
    assert!(reader.get(&snapshot, tree, &key(7, 2000)).await.unwrap().is_some());
    assert_eq!(writer.stats().cache_misses, before.cache_misses + 1);
    assert!(reader.ticket().check().is_none(), "the reply must wait for that commit");
    assert!(old.get(&old_snapshot, tree, &key(7, 2000)).await.unwrap().is_none());

    // The failover takes all three back, together with what the summary said of them.
    ledger.writer = new_writer(&ledger.volume);
    ledger.volume.set_stalled(false);
    ledger.insert(key(7, 2001)).await;
    ledger.check().await;
}

#[tokio::test]
async fn entries_of_an_index_come_and_go_without_their_leaves_whatever_their_keys() {
    let mut ledger = Ledger::load(5).await;
    for _ in 0..2000 {
        let mut transaction = begin(&ledger.writer);
        let account = ledger.rng.random_range(0..ACCOUNTS);
        let key = key(account, ledger.rng.random_range(0..2 * HISTORY));
        let value = ledger.rng.random_bool(0.5).then_some(&b"entry"[..]);
        transaction.write_unlocked(ledger.tree, &key, value).await.unwrap();
        commit(transaction).await;
        match value {
            Some(value) => ledger.model.insert(key, value.to_vec()),
            None => ledger.model.remove(&key),
        };
    }
    assert!(ledger.writer.stats().cache_misses < 10);
    ledger.check().await;
}

/// Each client stays within the summary's room by itself, and together they overrun it.
#[tokio::test]
async fn the_applier_reads_a_leaf_that_concurrent_blind_writes_would_overfill_or_empty() {
    let mut ledger = Ledger::load(6).await;
    let mut transactions = Vec::new();
    for serial in 1000..1300 {
        let mut transaction = begin(&ledger.writer);
        transaction.insert(ledger.tree, &key(100, serial), &[1; 50]).await.unwrap();
        ledger.model.insert(key(100, serial), vec![1; 50]);
        transactions.push(transaction);
    }
    for key in (200..204).flat_map(|account| (0..HISTORY).map(move |it| key(account, it))) {
        let mut transaction = begin(&ledger.writer);
        transaction.write_unlocked(ledger.tree, &key, None).await.unwrap();
        ledger.model.remove(&key);
        transactions.push(transaction);
    }
    assert!(ledger.writer.stats().cache_misses < 10);
    for transaction in transactions {
        transaction.commit().await.unwrap();
    }
    ledger.writer.connect(0).position().await.unwrap();
    ledger.check().await;
}

#[tokio::test]
async fn a_writer_that_caches_everything_leaves_its_successor_the_summaries() {
    let mut ledger = Ledger::load(9).await;
    ledger.writer = ledger.volume.replica_with(Config { cache_bytes: 256 << 20, ..CONFIG });
    ledger.volume.promote(&ledger.writer);
    all_rows(&mut begin(&ledger.writer), ledger.tree).await.unwrap();
    ledger.reads_for(1000..2000, 1).await;
    ledger.writer = new_writer(&ledger.volume);
    let reads = ledger.reads_for(2000..3000, 1).await;
    assert!(reads < 30, "{reads} reads");
    ledger.check().await;
}

/// The writer with the large cache gives no leaf a new summary.
#[tokio::test]
async fn summaries_stay_true_when_writers_with_large_and_small_caches_take_turns() {
    let mut ledger = Ledger::load(7).await;
    let large = ledger.volume.replica_with(Config { cache_bytes: 256 << 20, ..CONFIG });
    for turn in 1..=4 {
        ledger.volume.promote(&large);
        ledger.writer = large.clone();
        all_rows(&mut begin(&large), ledger.tree).await.unwrap();
        ledger.reads_for(turn * 2000..turn * 2000 + 500, 100).await;
        ledger.check().await;
        ledger.writer = new_writer(&ledger.volume);
        ledger.reads_for(turn * 2000 + 500..turn * 2000 + 1500, 100).await;
        ledger.check().await;
    }
    assert!(ledger.reads_for(20_000..21_000, 1).await < 150, "the summaries have come back");
}
