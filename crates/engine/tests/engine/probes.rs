//! Inserts under random keys, which ask storage whether the key is new and do not read their leaf (R14).

use std::collections::BTreeSet;

use ledgerline_engine::{Checked, Group, GroupRow, KeyPrefetch, Purpose, Unavailable};
use rand::prelude::*;

use crate::*;

const OLD_KEYS: usize = 200_000;
const VALUE: [u8; 100] = [7; 100];
/// The cache holds a fiftieth of the leaves.
const CONFIG: Config = Config::with_cache(512 << 10);

type RandomKey = [u8; 16];

/// A tree of random keys, and a writer that has found out that few of its leaves are wanted twice.
struct Index {
    volume: Arc<MemoryVolume>,
    writer: Arc<Engine>,
    tree: TreeId,
    keys: BTreeSet<RandomKey>,
    rng: StdRng,
}

impl Index {
    async fn load(seed: u64, config: Config) -> Self {
        let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
        let loader = volume.replica_with(CONFIG);
        volume.promote(&loader);
        let tree = tree_with(&loader, &[]).await;
        let keys: BTreeSet<RandomKey> = (0..OLD_KEYS).map(|_| rng.random()).collect();
        let mut transaction = begin(&loader);
        for key in &keys {
            transaction.insert(tree, key, &VALUE).await.unwrap();
        }
        commit(transaction).await;
        let mut index = Self { writer: loader, volume, tree, keys, rng };
        index.fail_over(config);
        index.insert_new(500).await;
        index
    }

    fn fail_over(&mut self, config: Config) {
        self.writer = self.volume.replica_with(config);
        self.volume.promote(&self.writer);
    }

    /// Inserts the key unless it is there, and checks the answer.
    async fn insert(&mut self, key: RandomKey, is_announced: bool) {
        let mut transaction = begin(&self.writer);
        if is_announced {
            let mut key_prefetch = Box::<KeyPrefetch>::default();
            key_prefetch.add_new(self.tree, &key);
            transaction.prefetch_keys(key_prefetch);
        }
        let old = transaction.insert(self.tree, &key, &VALUE).await.unwrap();
        assert_eq!(old.is_none(), self.keys.insert(key));
        commit(transaction).await;
    }

    /// Gives the keys, half of which were announced.
    async fn insert_new(&mut self, count: usize) -> Vec<RandomKey> {
        let keys: Vec<RandomKey> = (0..count).map(|_| self.rng.random()).collect();
        for (turn, &key) in keys.iter().enumerate() {
            self.insert(key, turn % 2 == 0).await;
        }
        keys
    }

    async fn check(&self) {
        let mut reader = begin(&self.writer);
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, self.tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
        let rows = all_rows(&mut reader, self.tree).await.unwrap();
        assert!(rows.iter().map(|(key, _)| &key[..]).eq(self.keys.iter().map(|key| &key[..])));
    }
}

#[tokio::test]
async fn random_keys_are_inserted_without_their_leaves_and_are_duplicates_ever_after() {
    let mut index = Index::load(1, CONFIG).await;
    let (before, reads) = (index.writer.stats(), awaited_reads(&index.writer));
    let keys = index.insert_new(1000).await;
    let after = index.writer.stats();
    assert!(awaited_reads(&index.writer) < reads + 150, "{before:?} {after:?}");
    assert!(after.splits_ahead - before.splits_ahead < 150, "{before:?} {after:?}");
    assert!(after.blind_writes - before.blind_writes > 750, "{before:?} {after:?}");

    // These split many leaves.
    index.insert_new(15_000).await;
    index.fail_over(Config { always_probes: true, ..CONFIG });
    for key in keys {
        index.insert(key, false).await;
    }
    index.check().await;
}

#[tokio::test]
async fn inserts_that_mostly_meet_old_keys_stop_probing() {
    let mut index = Index::load(2, CONFIG).await;
    let old_keys = index.keys.iter().copied().choose_multiple(&mut index.rng, 1000);
    let before = index.writer.stats().probes;
    for key in old_keys {
        index.insert(key, false).await;
    }
    assert!(index.writer.stats().probes - before < 250);
}

#[tokio::test]
async fn a_key_whose_record_is_not_durable_yet_is_a_duplicate() {
    let mut index = Index::load(3, Config { always_probes: true, ..CONFIG }).await;
    let (tree, writer) = (index.tree, index.writer.clone());
    index.volume.set_stalled(true);
    let keys: [RandomKey; 3] = index.rng.random();
    for key in &keys {
        let (before, mut transaction) = (writer.stats().blind_writes, begin(&writer));
        transaction.insert(tree, key, &VALUE).await.unwrap();
        transaction.commit().await.unwrap();
        eventually(|| writer.stats().blind_writes > before).await;
    }
    // The first of the three has left the overlay by now.
    let mut retry = begin(&writer);
    assert!(retry.insert(tree, &keys[0], &VALUE).await.unwrap().is_some());
    assert!(retry.ticket().check().is_none(), "the reply must wait for that commit");
}

#[tokio::test]
async fn a_key_is_a_duplicate_though_a_split_moves_it_between_the_descent_and_the_probe() {
    let mut index = Index::load(4, CONFIG).await;
    index.fail_over(Config { always_probes: true, ..CONFIG });
    let (tree, key) = (index.tree, *index.keys.iter().nth(OLD_KEYS / 2).unwrap());
    let mut slow = begin(&index.writer);
    let mut insert = std::pin::pin!(slow.insert(tree, &key, &VALUE));
    assert!(futures::poll!(&mut insert).is_pending(), "it waits for the root");

    for below in (1..300).rev() {
        index.insert((u128::from_be_bytes(key) - below).to_be_bytes(), false).await;
    }
    // These evict the leaf that had the key.
    let mut reader = begin(&index.writer);
    let snapshot = reader.statement().unwrap();
    for other in index.keys.iter().step_by(10).take(OLD_KEYS / 30) {
        reader.get(&snapshot, tree, other).await.unwrap();
    }
    assert!(insert.await.unwrap().is_some());
}

/// Each probe is a round trip, whereas leaves that are read ahead come side by side.
#[tokio::test]
async fn a_load_that_walks_through_the_leaves_reads_ahead_and_does_not_probe_them() {
    let mut index = Index::load(0, Config { always_probes: true, ..CONFIG }).await;
    let rising: BTreeSet<RandomKey> = (0..20_000).map(|_| index.rng.random()).collect();
    let (mut loader, before) = (begin(&index.writer), index.writer.stats().probes);
    for key in &rising {
        assert_eq!(loader.insert(index.tree, key, &VALUE).await, Ok(None));
    }
    let probes = index.writer.stats().probes - before;
    assert!(probes < 500, "{probes} probes");
}

impl Index {
    /// Begins a transaction that has waited for storage, and has then had `key` probed ahead of time.
    async fn begin_with_probe_of(&mut self, key: RandomKey) -> Transaction {
        let mut transaction = begin(&self.writer);
        let snapshot = transaction.statement().unwrap();
        // This brings in the leaf's parent, unless the key is very near the parent's end.
        let neighbour = (u128::from_be_bytes(key) ^ (1 << 118)).to_be_bytes();
        transaction.get(&snapshot, self.tree, &neighbour).await.unwrap();
        let before = self.writer.stats().probes;
        transaction.foresee(Purpose::Insert, self.tree, &key);
        assert_eq!(self.writer.stats().probes, before + 1);
        transaction
    }
}

#[tokio::test]
async fn a_key_that_is_inserted_between_its_early_probe_and_its_lock_is_a_duplicate() {
    let mut index = Index::load(5, Config { always_probes: true, ..CONFIG }).await;
    let key = index.rng.random();
    let mut slow = index.begin_with_probe_of(key).await;
    index.insert(key, false).await;
    // These take that commit out of the overlay.
    index.insert_new(3).await;
    assert!(slow.insert(index.tree, &key, &VALUE).await.unwrap().is_some());
}

#[tokio::test]
async fn a_probe_of_later_pages_does_not_answer_an_older_snapshot() {
    let mut index = Index::load(6, Config { always_probes: true, ..CONFIG }).await;
    let (tree, key) = (index.tree, *index.keys.iter().nth(OLD_KEYS / 3).unwrap());
    let old_snapshot = begin(&index.writer).statement().unwrap();
    let mut deleter = begin(&index.writer);
    deleter.delete(tree, &key).await.unwrap();
    commit(deleter).await;
    index.insert_new(3).await;
    let mut reader = index.begin_with_probe_of(key).await;
    assert!(reader.get(&old_snapshot, tree, &key).await.unwrap().is_some());
}

#[tokio::test]
async fn a_key_that_is_looked_for_and_then_inserted_costs_one_probe_and_no_leaf() {
    let mut index = Index::load(7, CONFIG).await;
    let (mut transaction, before) = (begin(&index.writer), index.writer.stats());
    let reads = awaited_reads(&index.writer);
    for _ in 0..1000 {
        let key: RandomKey = index.rng.random();
        transaction.restart(Isolation::ReadCommitted);
        let snapshot = transaction.statement().unwrap();
        assert_eq!(transaction.get(&snapshot, index.tree, &key).await, Ok(None));
        assert_eq!(transaction.insert(index.tree, &key, &VALUE).await, Ok(None));
        transaction.commit_in_place().await.unwrap().wait().await.unwrap();
        index.keys.insert(key);
    }
    let after = index.writer.stats();
    assert!(awaited_reads(&index.writer) < reads + 200, "{before:?} {after:?}");
    assert!(after.probes - before.probes <= 1000, "{before:?} {after:?}");
    index.check().await;
}

#[tokio::test]
async fn a_retry_of_an_old_key_gets_its_row_from_the_probe() {
    let mut index = Index::load(8, Config { always_probes: true, ..CONFIG }).await;
    let old_keys = index.keys.iter().copied().choose_multiple(&mut index.rng, 200);
    let before = index.writer.stats().cache_misses;
    for key in old_keys {
        let old = begin(&index.writer).insert(index.tree, &key, &[]).await.unwrap();
        assert_eq!(old.as_deref(), Some(&VALUE[..]));
    }
    assert!(index.writer.stats().cache_misses < before + 20);
}

#[tokio::test]
async fn a_row_that_a_probe_finds_is_gone_if_a_record_in_flight_has_deleted_it() {
    let mut index = Index::load(9, Config { always_probes: true, ..CONFIG }).await;
    let (tree, writer) = (index.tree, index.writer.clone());
    index.volume.set_stalled(true);
    let keys = index.keys.iter().copied().choose_multiple(&mut index.rng, 3);
    for key in &keys {
        let (before, mut transaction) = (writer.stats().blind_writes, begin(&writer));
        transaction.write_unlocked(tree, key, None).await.unwrap();
        transaction.commit().await.unwrap();
        eventually(|| writer.stats().blind_writes > before).await;
    }
    // The first of the three has left the overlay by now.
    assert_eq!(begin(&writer).insert(tree, &keys[0], &VALUE).await, Ok(None));
}

impl Index {
    /// Gives a client that has had `key` probed for its next transaction.
    fn foresee_later(&self, key: RandomKey) -> Transaction {
        let (mut client, mut keys) = (begin(&self.writer), KeyPrefetch::default());
        keys.add_new(self.tree, &key);
        let before = self.writer.stats().probes;
        client.foresee_later(&mut keys);
        assert_eq!(self.writer.stats().probes, before + 1);
        client.rollback_in_place();
        client
    }
}

#[tokio::test]
async fn a_probe_for_a_later_transaction_serves_it_unless_the_key_has_been_written_since() {
    let mut index = Index::load(10, Config { always_probes: true, ..CONFIG }).await;
    for is_overtaken in [false, true] {
        let key = index.rng.random();
        let mut client = index.foresee_later(key);
        if is_overtaken {
            index.insert(key, false).await;
        }
        index.insert_new(3).await;
        let before = index.writer.stats().probes;
        client.restart(Isolation::ReadCommitted);
        assert_eq!(client.insert(index.tree, &key, &VALUE).await.unwrap().is_some(), is_overtaken);
        assert_eq!(index.writer.stats().probes, before);
    }
}

#[tokio::test]
async fn a_probe_that_failed_before_its_transaction_began_does_not_fail_that() {
    let mut index = Index::load(10, Config { always_probes: true, ..CONFIG }).await;
    let key = index.rng.random();
    index.volume.fail_reads(true);
    let mut client = index.foresee_later(key);
    index.volume.fail_reads(false);
    client.restart(Isolation::ReadCommitted);
    assert_eq!(client.insert(index.tree, &key, &VALUE).await, Ok(None));
}

#[tokio::test]
async fn a_probe_of_an_earlier_term_proves_nothing() {
    let config = || Config { always_probes: true, ..CONFIG };
    let mut index = Index::load(11, config()).await;
    let (key, first_writer) = (index.rng.random(), index.writer.clone());
    let mut client = index.foresee_later(key);
    index.fail_over(config());
    index.insert(key, false).await;
    index.volume.promote(&first_writer);
    client.restart(Isolation::ReadCommitted);
    assert!(client.insert(index.tree, &key, &VALUE).await.unwrap().is_some());
}

#[tokio::test]
async fn a_new_writer_of_a_large_volume_probes_before_its_cache_has_filled() {
    let mut index = Index::load(12, CONFIG).await;
    index.fail_over(CONFIG);
    index.insert_new(30).await;
    let stats = index.writer.stats();
    assert!(stats.probes >= 15, "{stats:?}");
}

/// A group that has named some keys to insert, and has sent for them.
struct Inserts {
    transaction: Transaction,
    group: Group,
    rows: Vec<GroupRow>,
}

impl Inserts {
    fn begin(index: &Index, keys: &[RandomKey]) -> Self {
        let (mut transaction, mut group) = (begin(&index.writer), Group::default());
        group.begin(&mut transaction, false).unwrap();
        let rows = keys.iter().map(|key| group.row(index.tree, key, Purpose::Insert)).collect();
        group.read_cached().unwrap();
        Self { transaction, group, rows }
    }

    /// Makes each key a call of its own, and fetches once while the leaf of the key `late` is held back.
    async fn overtake(index: &Index, keys: &[RandomKey], late: RandomKey) -> Self {
        let mut inserts = Self::begin(index, &[]);
        let Self { transaction, group, rows } = &mut inserts;
        group.let_calls_overtake();
        for key in keys {
            rows.push(group.row(index.tree, key, Purpose::Insert));
            group.end_call(false);
        }
        index.volume.hold_reads_of(&late);
        group.read_cached().unwrap();
        rows.iter().for_each(|&row| group.need(row));
        group.read_needed(transaction).await.unwrap();
        inserts
    }

    /// Says which keys are there, after one fetch.
    async fn find(&mut self) -> Vec<bool> {
        self.rows.iter().for_each(|&row| self.group.need(row));
        self.group.read_needed(&mut self.transaction).await.unwrap();
        self.rows.iter().map(|&row| self.group.exists(row).unwrap()).collect()
    }

    async fn commit_new_keys(mut self) {
        let Self { transaction, group, rows } = &mut self;
        loop {
            let outcomes = Vec::from_iter(rows.iter().map(|&row| match group.exists(row)? {
                true => Ok(()),
                false => group.put(row, &VALUE),
            }));
            group.end_call(true);
            if !outcomes.contains(&Err(Unavailable::Cold)) {
                break;
            }
            group.read_needed(transaction).await.unwrap();
        }
        assert_eq!(group.check(transaction).await, Ok(Checked::Current));
        group.commit(transaction).unwrap().unwrap().wait().await.unwrap();
        group.end(transaction);
    }
}

#[tokio::test]
async fn a_groups_cold_keys_are_probed_together_as_soon_as_they_are_named() {
    let mut index = Index::load(12, Config { always_probes: true, ..CONFIG }).await;
    let mut keys = index.keys.iter().copied().choose_multiple(&mut index.rng, 20);
    keys.extend((0..180).map(|_| index.rng.random::<RandomKey>()));
    let (before, mut inserts) = (index.writer.stats(), Inserts::begin(&index, &keys));
    let sent = index.writer.stats().probes - before.probes;
    assert!(sent > 170, "{sent} probes");
    let found = inserts.find().await;
    assert!(found.into_iter().eq(keys.iter().map(|key| index.keys.contains(key))));
    let after = index.writer.stats();
    assert!(after.probes - before.probes <= 200 && after.cache_misses < before.cache_misses + 20);
    inserts.commit_new_keys().await;
    index.keys.extend(keys);
    index.check().await;
}

#[tokio::test]
async fn a_key_that_is_written_while_a_groups_probe_is_under_way_has_that_value() {
    let mut index = Index::load(13, Config { always_probes: true, ..CONFIG }).await;
    // Nobody else writes the third, so the group waits for the answers.
    let old = *index.keys.iter().nth(OLD_KEYS / 3).unwrap();
    let keys = [index.rng.random(), old, index.rng.random()];
    let (before, mut inserts) = (index.writer.stats().probes, Inserts::begin(&index, &keys));
    assert_eq!(index.writer.stats().probes, before + 3);
    index.insert(keys[0], false).await;
    let mut deleter = begin(&index.writer);
    deleter.delete(index.tree, &keys[1]).await.unwrap();
    commit(deleter).await;
    // These take those commits out of the overlay.
    index.insert_new(3).await;
    assert_eq!(inserts.find().await, [true, false, false]);
}

#[tokio::test]
async fn a_late_probe_holds_up_only_its_own_call_and_never_passes_for_an_absent_key() {
    let mut index = Index::load(15, Config { always_probes: true, ..CONFIG }).await;
    let old = *index.keys.iter().nth(OLD_KEYS / 3).unwrap();
    let mut keys = vec![old];
    keys.extend((0..8).map(|_| index.rng.random::<RandomKey>()));
    let mut inserts = Inserts::overtake(&index, &keys, old).await;
    let Inserts { transaction, group, rows } = &mut inserts;
    assert_eq!(group.exists(rows[0]), Err(Unavailable::Cold));
    for &row in &rows[1..] {
        assert_eq!(group.exists(row), Ok(false));
        group.put(row, &VALUE).unwrap();
    }
    group.end_call(true);
    assert_eq!(group.check(transaction).await, Ok(Checked::Current));
    group.commit(transaction).unwrap().unwrap().wait().await.unwrap();

    let probes = index.writer.stats().probes;
    index.volume.hold_reads(false);
    assert_eq!(inserts.find().await, [true; 9]);
    assert_eq!(index.writer.stats().probes, probes, "the late probe was sent again");
}

#[tokio::test]
async fn a_late_probe_gives_way_to_a_commit_that_came_after_the_other_calls_went_on() {
    let mut index = Index::load(16, Config { always_probes: true, ..CONFIG }).await;
    let old = *index.keys.iter().nth(OLD_KEYS / 3).unwrap();
    let beside = (u128::from_be_bytes(old) + 1).to_be_bytes();
    // Nobody else writes the second, so the group waits for the late answers.
    let mut keys = vec![beside, old];
    keys.extend((0..8).map(|_| index.rng.random::<RandomKey>()));
    let mut inserts = Inserts::overtake(&index, &keys, old).await;
    assert_eq!(inserts.group.exists(inserts.rows[0]), Err(Unavailable::Cold));
    inserts.group.end_call(false);
    let mut rival = begin(&index.writer);
    rival.write_unlocked(index.tree, &beside, Some(&VALUE)).await.unwrap();
    commit(rival).await;
    index.volume.hold_reads(false);
    // These take that commit out of the overlay.
    index.insert_new(3).await;
    assert_eq!(inserts.find().await[..3], [true, true, false]);
}

#[tokio::test]
async fn a_group_does_not_probe_a_leaf_that_was_split_off_after_its_snapshot() {
    let index = Index::load(14, CONFIG).await;
    let (tree, key) = (index.tree, *index.keys.iter().nth(OLD_KEYS / 2).unwrap());
    // Unchecked writes make a leaf leave no filter, which would keep it from being probed.
    let split_below = async |key: RandomKey| {
        for below in (1..100).rev() {
            let (mut transaction, near) = (begin(&index.writer), u128::from_be_bytes(key) - below);
            transaction.write_unlocked(tree, &near.to_be_bytes(), Some(&VALUE)).await.unwrap();
            commit(transaction).await;
        }
    };
    // The parent splits now if it is full. Later, that alone would make the group take the old pages.
    let neighbour = *index.keys.iter().nth(OLD_KEYS / 2 + 150).unwrap();
    split_below(neighbour).await;
    let mut inserts = Inserts::begin(&index, &[]);
    split_below(key).await;
    // These evict the leaf that has the key now, and keep its parent at hand.
    let mut reader = begin(&index.writer);
    let snapshot = reader.statement().unwrap();
    for other in index.keys.iter().take(OLD_KEYS / 3).step_by(60).cycle().take(40_000) {
        reader.get(&snapshot, tree, other).await.unwrap();
        reader.get(&snapshot, tree, &neighbour).await.unwrap();
    }
    let before = index.writer.stats().probes;
    inserts.rows.push(inserts.group.row(tree, &key, Purpose::Insert));
    inserts.group.read_cached().unwrap();
    assert_eq!(inserts.find().await, [true]);
    assert_eq!(index.writer.stats().probes, before + 1, "the leaf was still cached");
}

#[tokio::test]
async fn a_group_sees_the_records_in_flight_of_the_leaves_that_it_probes() {
    let mut index = Index::load(15, Config { always_probes: true, ..CONFIG }).await;
    let (tree, writer) = (index.tree, index.writer.clone());
    index.volume.set_stalled(true);
    let (new, old) = (index.rng.random(), *index.keys.iter().nth(OLD_KEYS / 3).unwrap());
    let later: [RandomKey; 2] = index.rng.random();
    for key in [new, old, later[0], later[1]] {
        let (before, mut transaction) = (writer.stats().blind_writes, begin(&writer));
        transaction.write_unlocked(tree, &key, (key != old).then_some(&VALUE)).await.unwrap();
        transaction.commit().await.unwrap();
        eventually(|| writer.stats().blind_writes > before).await;
    }
    // The first two have left the overlay by now.
    assert_eq!(Inserts::begin(&index, &[new, old]).find().await, [true, false]);
}

#[tokio::test]
async fn a_replica_whose_look_ups_came_back_to_their_leaves_probes_as_soon_as_it_is_the_writer() {
    let mut index = Index::load(16, CONFIG).await;
    let replica = index.volume.replica_with(CONFIG);
    let wanted = index.keys.iter().copied().choose_multiple(&mut index.rng, 50);
    let mut reader = begin(&replica);
    let snapshot = reader.statement().unwrap();
    for key in wanted.iter().cycle().take(1000) {
        reader.get(&snapshot, index.tree, key).await.unwrap();
    }
    drop((snapshot, reader));
    index.volume.promote(&replica);
    index.writer = replica;
    index.insert_new(10).await;
    assert!(index.writer.stats().probes >= 7, "{:?}", index.writer.stats());
}

#[tokio::test]
async fn a_leaf_that_is_probed_again_and_again_is_read_and_then_needs_no_probe() {
    let mut index = Index::load(17, CONFIG).await;
    let (first, before) = (index.rng.random::<u128>() / 2, index.writer.stats().probes);
    for step in 0..30 {
        index.insert((first + step).to_be_bytes(), false).await;
    }
    assert!(index.writer.stats().probes - before <= 4, "{:?}", index.writer.stats());
}

#[tokio::test]
async fn a_cold_writers_group_reads_each_inner_page_once_and_then_probes() {
    let mut index = Index::load(18, CONFIG).await;
    index.fail_over(Config { always_probes: true, ..Config::with_cache(4 << 20) });
    let keys: Vec<RandomKey> = (0..300).map(|_| index.rng.random()).collect();
    let mut inserts = Inserts::begin(&index, &keys);
    assert_eq!(index.writer.stats().probes, 0);
    assert!(!inserts.find().await.contains(&true));
    let stats = index.writer.stats();
    assert!(stats.probes > 270 && stats.cache_misses < 60, "{stats:?}");
    inserts.commit_new_keys().await;
    index.keys.extend(keys);
    index.check().await;
}

/// Long keys with a long common start make the parents about as large as the cache, which has room for them
/// only if some are packed.
#[tokio::test]
async fn parents_that_fit_only_when_some_are_packed_are_not_dropped_for_leaves() {
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(19));
    let mut new_key = || [&[9; 100][..], &rng.random::<RandomKey>()].concat();
    let loader = volume.replica_with(CONFIG);
    volume.promote(&loader);
    let tree = tree_with(&loader, &[]).await;
    let mut transaction = begin(&loader);
    for key in BTreeSet::from_iter((0..100_000).map(|_| new_key())) {
        transaction.insert(tree, &key, &[7; 900]).await.unwrap();
    }
    commit(transaction).await;
    let writer = volume.replica_with(Config::with_cache(2 << 20));
    volume.promote(&writer);
    let mut stats = Vec::new();
    for _ in 0..3 {
        for _ in 0..200 {
            let mut transaction = begin(&writer);
            for _ in 0..10 {
                assert_eq!(transaction.insert(tree, &new_key(), b"").await, Ok(None));
            }
            commit(transaction).await;
        }
        stats.push(writer.stats());
    }
    assert!(stats[2].cache_unpacks > stats[1].cache_unpacks + 100, "{stats:?}");
    assert!(stats[2].inner_page_misses < stats[1].inner_page_misses + 20, "{stats:?}");
}
