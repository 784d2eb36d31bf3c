//! Writes that are logged without their leaf, on the word of its summary (R14).

use std::collections::BTreeMap;

use rand::prelude::*;

use crate::*;

const ACCOUNTS: u32 = 300;
const HISTORY: u32 = 200;
/// Keys are columns of four bytes, and the cache holds a twentieth of the leaves.
const CONFIG: Config =
    Config { first_column: |key| (key.len() >= 4).then_some(4), ..Config::with_cache(512 << 10) };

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
        Self::load_accounts(seed, ACCOUNTS).await
    }

    async fn load_accounts(seed: u64, accounts: u32) -> Self {
        let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
        let loader = new_writer(&volume);
        let tree = tree_with(&loader, &[]).await;
        let keys = (0..accounts).flat_map(|account| (0..HISTORY).map(move |it| key(account, it)));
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

    /// How many reads inserts wait for, if their serial numbers are up to `lateness` behind.
    async fn reads_for(&mut self, serials: std::ops::Range<u32>, lateness: u32) -> u64 {
        let before = awaited_reads(&self.writer);
        let most_splits = self.writer.stats().splits_ahead + serials.len() as u64 / 12;
        for serial in serials {
            let account = self.rng.random_range(0..ACCOUNTS);
            let behind = self.rng.random_range(0..lateness);
            self.insert(key(account, serial - behind)).await;
        }
        // The reads that are not counted have a bound of their own.
        assert!(self.writer.stats().splits_ahead <= most_splits, "{:?}", self.writer.stats());
        awaited_reads(&self.writer).saturating_sub(before)
    }

    /// How many pages are read for inserts of rising keys, whether or not they wait for them.
    async fn all_reads_for(&mut self, serials: std::ops::Range<u32>) -> u64 {
        let before = self.writer.stats().cache_misses;
        self.reads_for(serials, 1).await;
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
    let reads = ledger.all_reads_for(3000..15_000).await;
    assert!((100..600).contains(&reads), "{reads} reads");

    // Once every leaf has split and has room, none is read for any reason.
    ledger.reads_for(15_000..20_000, 1).await;
    let reads = ledger.all_reads_for(20_000..21_000).await;
    assert!(reads < 10, "{reads} reads");
    ledger.writer = new_writer(&ledger.volume);
    let reads = ledger.all_reads_for(21_000..22_000).await;
    assert!(reads < 2 * 10, "{reads} reads after a failover, with twice as many parents as before");
    ledger.check().await;
}

#[tokio::test]
async fn leaves_are_read_and_split_ahead_and_not_all_at_the_same_time() {
    let mut ledger = Ledger::load(11).await;
    ledger.reads_for(1000..1300, 1).await;
    let mut splits = Vec::new();
    for start in (2000..14_000).step_by(1500) {
        let before = ledger.writer.stats().splits_ahead;
        let reads = ledger.reads_for(start..start + 1500, 1).await;
        assert!(reads < 5, "{reads} reads");
        splits.push(ledger.writer.stats().splits_ahead - before);
    }
    let all: u64 = splits.iter().sum();
    assert!(all > 200 && splits.iter().all(|&some| some < all / 4), "{splits:?}");
    ledger.check().await;
}

#[tokio::test]
async fn no_leaf_is_split_ahead_while_storage_is_short_of_room() {
    let mut ledger = Ledger::load(11).await;
    ledger.volume.set_short_of_room(true);
    ledger.reads_for(1000..8000, 1).await;
    let stats = ledger.writer.stats();
    assert!(stats.pages_taken > 50 && stats.splits_ahead == 0, "{stats:?}");
    ledger.check().await;
}

#[tokio::test]
async fn loaded_leaves_of_random_keys_split_at_an_even_rate() {
    const LOADED: usize = 300_000;
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(13));
    let writer = volume.writer();
    // The first rows go into a new tree in order, as those of an index do.
    let mut loader = Some(begin(&writer));
    let tree = loader.as_mut().unwrap().create_tree().await.unwrap();
    let mut pages_after = async |rows: usize| {
        let mut transaction = loader.take().unwrap_or_else(|| begin(&writer));
        let mut keys: Vec<[u8; 16]> = (0..rows).map(|_| rng.random()).collect();
        keys.sort_unstable();
        for key in keys {
            assert_eq!(transaction.insert(tree, &key, &[0; 8]).await.unwrap(), None);
            transaction.spill(tree).await.unwrap();
        }
        commit(transaction).await;
        // A leaf that has only moved to another page has not split.
        volume.pages_with_contents()
    };
    let loaded = pages_after(LOADED).await;
    let mut before = loaded;
    // Leaves that were all about 90% full would split within the second and third of these steps.
    for _ in 0..8 {
        let after = pages_after(LOADED / 20).await;
        assert!(after - before < loaded / 6, "{before} and {after} pages, from {loaded}");
        before = after;
    }
}

/// Each of these writes takes room from the summary, and none from the leaf.
#[tokio::test]
async fn a_leaf_that_is_full_only_by_its_summary_is_not_split() {
    let mut ledger = Ledger::load(12).await;
    for round in 0..60 {
        for account in 0..ACCOUNTS {
            let (mut transaction, key) = (begin(&ledger.writer), key(account, 0));
            transaction.write_unlocked(ledger.tree, &key, Some(&[round; 24])).await.unwrap();
            commit(transaction).await;
            ledger.model.insert(key, vec![round; 24]);
        }
    }
    let stats = ledger.writer.stats();
    assert!(stats.cache_misses > 200 && stats.pages_taken == 0, "{stats:?}");
    ledger.check().await;
}

#[tokio::test]
async fn a_tree_that_is_dropped_while_its_leaves_wait_to_be_split_leaves_no_page_behind() {
    let ledger = Ledger::load(13).await;
    let other = tree_with(&ledger.writer, &[]).await;
    // No row of the tree follows this commit, which leaves many of its leaves nearly full.
    let mut transaction = begin(&ledger.writer);
    for key in (0..ACCOUNTS).flat_map(|account| (1000..1008).map(move |it| key(account, it))) {
        transaction.insert(ledger.tree, &key, &[0; 24]).await.unwrap();
    }
    commit(transaction).await;
    let mut transaction = begin(&ledger.writer);
    transaction.drop_tree(ledger.tree).await.unwrap();
    commit(transaction).await;
    for _ in 0..100 {
        put(&ledger.writer, other, "key", "value").await;
    }
    eventually(|| ledger.volume.pages_with_contents() < 10).await;
    assert_eq!(ledger.writer.stats().splits_ahead, 0);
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
async fn windows_widen_for_late_keys_although_their_leaves_are_only_probed() {
    let mut ledger = Ledger::load(14).await;
    ledger.writer = ledger.volume.replica_with(Config { always_probes: true, ..CONFIG });
    ledger.volume.promote(&ledger.writer);
    let mut probes = Vec::new();
    // In each round every account gains a key, which is up to twelve rounds late.
    for round in 1000..1060 {
        let (before, mut transaction) = (ledger.writer.stats().probes, begin(&ledger.writer));
        for account in 0..ACCOUNTS / 2 {
            let serial = (round - ledger.rng.random_range(0..12)) * 64 + round % 64;
            let key = key(2 * account, serial);
            assert_eq!(transaction.insert(ledger.tree, &key, b"").await.unwrap(), None);
            ledger.model.insert(key, Vec::new());
        }
        commit(transaction).await;
        probes.push(ledger.writer.stats().probes - before);
    }
    assert!(probes[40..].iter().sum::<u64>() < 60, "{probes:?}");
    ledger.check().await;
}

#[tokio::test]
async fn keys_of_one_column_that_come_in_any_order_soon_need_no_read_and_stay_unique() {
    const GAP: u32 = 1000;
    let mut ledger = Ledger::load(9).await;
    // Of these keys a summary knows nothing, and their leaves are five times the cache.
    let first = 2 * ACCOUNTS;
    let mut transaction = begin(&ledger.writer);
    for key in (0..60_000).map(|number| (first + number * GAP).to_be_bytes().to_vec()) {
        transaction.insert(ledger.tree, &key, &[0; 24]).await.unwrap();
        ledger.model.insert(key, vec![0; 24]);
    }
    commit(transaction).await;

    let draw = |_| (first + ledger.rng.random_range(0..60_000 * GAP)).to_be_bytes().to_vec();
    let keys: Vec<_> = (0..3000).map(draw).collect();
    let mut reads = Vec::new();
    for keys in [&keys[..2000], &keys[2000..], &keys[..]] {
        let before = ledger.writer.stats().cache_misses;
        for key in keys {
            ledger.insert(key.clone()).await;
        }
        reads.push(ledger.writer.stats().cache_misses - before);
    }
    assert!(reads[1] < 100, "{reads:?}");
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
        (begin(&ledger.writer), Box::<ledgerline_engine::KeyPrefetch>::default());
    keys.add_new(ledger.tree, &key(7, 2000));
    retry.prefetch_keys(keys);
    ledger.insert(key(9, 2001)).await;
    assert_eq!(ledger.writer.stats().cache_misses, before);
    assert!(retry.insert(ledger.tree, &key(7, 2000), b"").await.unwrap().is_some());
}

#[tokio::test]
async fn announcing_an_insert_that_repeats_a_late_one_reads_no_leaf_that_has_a_filter() {
    let mut ledger = Ledger::load(15).await;
    let late = |account, serial| [&key(account, serial)[..], b"late"].concat();
    for serial in 1..4 {
        for account in 0..ACCOUNTS {
            ledger.insert(late(account, serial)).await;
        }
    }
    let before = awaited_reads(&ledger.writer);
    for account in 0..ACCOUNTS {
        let mut keys = Box::<ledgerline_engine::KeyPrefetch>::default();
        keys.add_new(ledger.tree, &late(account, 3));
        begin(&ledger.writer).prefetch_keys(keys);
    }
    ledger.insert(key(9, 2001)).await;
    let reads = awaited_reads(&ledger.writer).saturating_sub(before);
    assert!(reads < 30, "{reads} reads");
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
async fn a_row_goes_blind_to_the_evicted_leaf_that_a_split_has_passed_its_key_to() {
    let mut ledger = Ledger::load(12).await;
    let (tree, late_key) = (ledger.tree, key(7, 9000));
    // Reading the leaf first makes the insert rely on it.
    let mut late = begin(&ledger.writer);
    let snapshot = late.statement().unwrap();
    late.get(&snapshot, tree, &key(7, HISTORY - 1)).await.unwrap().unwrap();
    assert_eq!(late.insert(tree, &late_key, b"late").await.unwrap(), None);
    let mut splitter = begin(&ledger.writer);
    for key in (1000..1300).map(|serial| key(7, serial)) {
        assert_eq!(splitter.insert(tree, &key, &[7; 24]).await.unwrap(), None);
        ledger.model.insert(key, vec![7; 24]);
    }
    commit(splitter).await;
    // The old leaf stays in use while the new ones are pushed out.
    let mut reader = begin(&ledger.writer);
    let snapshot = reader.statement().unwrap();
    for account in (20..ACCOUNTS).cycle().take(30_000) {
        for key in [key(account, 0), key(7, HISTORY - 1)] {
            reader.get(&snapshot, tree, &key).await.unwrap().unwrap();
        }
    }
    let before = ledger.writer.stats().blind_writes;
    commit(late).await;
    assert_eq!(ledger.writer.stats().blind_writes, before + 1);
    ledger.model.insert(late_key, b"late".to_vec());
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

#[tokio::test]
async fn a_filter_does_not_answer_a_snapshot_from_before_its_leaf_lost_keys() {
    let mut ledger = Ledger::load(10).await;
    let (tree, old_keys) = (ledger.tree, ledger.model.keys().step_by(37).cloned());
    let old_keys: Vec<_> = old_keys.collect();
    let mut old = ledger.writer.connect(0).begin(Isolation::RepeatableRead);
    let snapshot = old.statement().unwrap();

    let mut transaction = begin(&ledger.writer);
    for key in &old_keys {
        transaction.delete(tree, key).await.unwrap();
        ledger.model.remove(key);
    }
    commit(transaction).await;
    // Keys that come this late have no proof in a summary, so their leaves leave filters.
    for serial in 1..4 {
        for account in 0..ACCOUNTS {
            ledger.insert([&key(account, serial)[..], b"late"].concat()).await;
        }
    }
    for key in &old_keys {
        assert!(old.get(&snapshot, tree, key).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_blind_write_finds_its_leaf_though_the_parent_that_it_saw_has_split_or_gone() {
    let mut ledger = Ledger::load(11).await;
    let (tree, mut slow) = (ledger.tree, Vec::new());
    for account in 0..ACCOUNTS {
        let mut transaction = begin(&ledger.writer);
        transaction.insert(tree, &key(account, 5000), b"slow").await.unwrap();
        ledger.model.insert(key(account, 5000), b"slow".to_vec());
        slow.push(transaction);
    }
    // The later accounts gain four leaves each, and the earlier ones lose all of theirs.
    for account in 0..ACCOUNTS {
        let mut transaction = begin(&ledger.writer);
        for serial in 0..HISTORY {
            if account < ACCOUNTS * 2 / 3 {
                transaction.delete(tree, &key(account, serial)).await.unwrap();
                ledger.model.remove(&key(account, serial));
            } else {
                transaction.insert(tree, &key(account, 1000 + serial), &[1; 150]).await.unwrap();
                ledger.model.insert(key(account, 1000 + serial), vec![1; 150]);
            }
        }
        commit(transaction).await;
    }
    for transaction in slow {
        commit(transaction).await;
    }
    ledger.check().await;
}

/// The first spilled commit frees the parent that the hints name. The second replaces the same
/// leaves, and so makes a parent of that page again before it fails.
#[tokio::test]
async fn a_hint_is_not_followed_to_a_parent_that_a_failed_commit_has_left() {
    // With so many leaves, the root is not their parent.
    let mut ledger = Ledger::load_accounts(12, 3 * ACCOUNTS).await;
    let (writer, tree) = (ledger.writer.clone(), ledger.tree);
    let other_tree = tree_with(&writer, &["read"]).await;
    let mut early = begin(&writer);
    for account in (35..ACCOUNTS).step_by(10) {
        assert_eq!(early.insert(tree, &key(account, 1000), b"early").await, Ok(None));
        ledger.model.insert(key(account, 1000), b"early".to_vec());
    }

    writer.set_spill_bytes(0);
    let rewrite = async |transaction: &mut Transaction| {
        for key in [key(0, 100), key(2, 100)] {
            transaction.put(tree, &key, &ledger.model[&key]).await.unwrap();
        }
    };
    let mut first = begin(&writer);
    rewrite(&mut first).await;
    commit(first).await;
    let mut second = writer.connect(0).begin(Isolation::Serializable);
    get(&mut second, other_tree, "read").await.unwrap();
    rewrite(&mut second).await;
    put(&writer, other_tree, "read", "overwritten").await;
    assert_eq!(second.commit().await.err(), Some(ledgerline_engine::Error::Serialization));

    let blind_writes = writer.stats().blind_writes;
    commit(early).await;
    ledger.check().await;
    assert!(writer.stats().blind_writes > blind_writes);
}
