//! Large transactions, whose leaves are prepared before they are ordered.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_engine::{Error, RowLock, Wait};
use ledgerline_simhost::Sim;
use rand::prelude::*;

use crate::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn key(number: u32) -> Vec<u8> {
    number.to_be_bytes().to_vec()
}

/// Random, so that pages are evicted rather than packed.
fn noise(rng: &mut StdRng, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    rng.fill_bytes(&mut value);
    value
}

/// A tree with the even keys below twice `rows`.
async fn even_keys(writer: &Arc<Engine>, rows: u32, bytes: usize) -> (TreeId, Model) {
    let (tree, mut rng) = (tree_with(writer, &[]).await, StdRng::seed_from_u64(0));
    let model: Model = (0..rows).map(|row| (key(2 * row), noise(&mut rng, bytes))).collect();
    let mut loader = begin(writer);
    for (key, value) in &model {
        loader.put(tree, key, value).await.unwrap();
    }
    commit(loader).await;
    // A commit can be durable before its pages are in the writer's view, and a row that is written until
    // then does not know its leaf. The next round begins only after that.
    tree_with(writer, &[]).await;
    (tree, model)
}

#[tokio::test]
async fn the_applier_reads_no_leaf_for_a_commit_that_is_far_larger_than_the_cache() {
    // Inserts between old keys, which replace the leaves; and small updates, which do not.
    for (offset, bytes) in [(1, 1500), (0, 8)] {
        let volume = MemoryVolume::new();
        let writer = tiny_writer(&volume);
        let (tree, mut model) = even_keys(&writer, 4000, 1500).await;
        let (mut large, mut rng) = (begin(&writer), StdRng::seed_from_u64(1));
        for row in 0..4000 {
            let (key, value) = (key(2 * row + offset), noise(&mut rng, bytes));
            large.put(tree, &key, &value).await.unwrap();
            model.insert(key, value);
        }
        let ordered = large.commit().await.unwrap();
        let before = writer.stats().cache_misses;
        ordered.wait().await.unwrap();
        let reads = writer.stats().cache_misses - before;
        assert!(reads < 10, "{reads} reads after the commit was ordered");

        for engine in [writer, volume.replica()] {
            let rows = all_rows(&mut begin(&engine), tree).await.unwrap();
            assert!(rows.into_iter().eq(model.clone()));
        }
    }
}

/// Two large transactions and a stream of small ones write different keys of the same leaves.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn leaves_that_others_change_while_they_are_staged_keep_every_row() {
    const KEYS: u32 = 9000;
    async fn write(writer: Arc<Engine>, tree: TreeId, client: u32, seed: u64) -> Model {
        let (mut rng, mut model) =
            (StdRng::seed_from_u64(seed * 3 + u64::from(client)), Model::new());
        let (commits, most_rows) = if client == 0 { (400, 3) } else { (6, KEYS / 3) };
        for _ in 0..commits {
            let mut transaction = begin(&writer);
            let (first, step) = (rng.random_range(0..KEYS / 3), rng.random_range(1..4));
            let bytes = *[0, 0, 5, 100, 700].choose(&mut rng).unwrap();
            for row in (first..KEYS / 3).step_by(step).take(most_rows as usize) {
                let key = key(3 * row + client);
                if bytes == 0 {
                    transaction.delete(tree, &key).await.unwrap();
                    model.remove(&key);
                } else {
                    let value = noise(&mut rng, bytes);
                    transaction.put(tree, &key, &value).await.unwrap();
                    model.insert(key, value);
                }
            }
            commit(transaction).await;
        }
        model
    }

    for seed in 0..12 {
        let volume = MemoryVolume::new();
        let (writer, replica) = (tiny_writer(&volume), volume.replica_with(TINY_CACHE));
        let tree = tree_with(&writer, &[]).await;
        let clients = (0..3).map(|client| tokio::spawn(write(writer.clone(), tree, client, seed)));
        let models = futures::future::try_join_all(clients).await.unwrap();
        let model: Model = models.into_iter().flatten().collect();
        for engine in [&writer, &replica] {
            let rows = all_rows(&mut begin(engine), tree).await.unwrap();
            assert!(rows.into_iter().eq(model.clone()), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn replaced_leaves_are_freed() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let (tree, model) = even_keys(&writer, 4000, 1500).await;
    let (loaded, mut rng) = (volume.pages(), StdRng::seed_from_u64(1));
    for _ in 0..6 {
        let mut large = begin(&writer);
        for key in model.keys() {
            large.put(tree, key, &noise(&mut rng, 1500)).await.unwrap();
        }
        commit(large).await;
    }
    assert!(volume.pages() <= 2 * loaded + 20, "{} pages, from {loaded}", volume.pages());
}

/// The row's leaf is durable by then, since it was logged ahead.
#[tokio::test]
async fn a_reply_that_shows_a_row_of_a_leaf_built_ahead_waits_for_its_commit() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    let other_tree = tree_with(&writer, &[]).await;
    let mut loader = begin(&writer);
    // A commit yields while it releases many locks, and would become durable before the stall.
    for row in 0..20_000 {
        let key = format!("{row:05}");
        loader.write_unlocked(tree, key.as_bytes(), Some(&[b'x'; 100])).await.unwrap();
    }
    let ordered = loader.commit().await.unwrap();
    volume.set_stalled(true);
    assert!(ordered.check().is_none(), "the stall came too late");
    // Once the commit is applied, the reader finds its rows in the leaves alone. The first batch that
    // is counted here has the commit or follows it, and the second begins after that one is applied.
    for _ in 0..2 {
        let batches = writer.stats().batches;
        let mut later = begin(&writer);
        later.write_unlocked(other_tree, b"later", Some(b"")).await.unwrap();
        let _later = later.commit().await.unwrap();
        while writer.stats().batches == batches {
            tokio::task::yield_now().await;
        }
    }

    let mut reader = begin(&writer);
    assert!(get(&mut reader, tree, "00500").await.unwrap().is_some());
    assert!(reader.ticket().wait().now_or_never().is_none(), "the commit is not durable");
    volume.set_stalled(false);
    ordered.wait().await.unwrap();
}

#[tokio::test]
async fn a_snapshot_taken_after_a_leaf_was_built_ahead_conflicts_with_its_commit() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let (tree, model) = even_keys(&writer, 4000, 1500).await;
    let (mut large, mut rng) = (begin(&writer), StdRng::seed_from_u64(1));
    for key in model.keys() {
        large.put(tree, key, &noise(&mut rng, 1500)).await.unwrap();
    }
    let (batches, committing) = (writer.stats().batches, tokio::spawn(commit(large)));
    while writer.stats().batches < batches + 5 {
        tokio::task::yield_now().await;
    }
    let mut old = writer.connect(0).begin(Isolation::RepeatableRead);
    old.statement().unwrap();
    committing.await.unwrap();
    put(&writer, tree, "later", "").await;

    // Some leaves got a record and were not replaced, so one row would prove nothing.
    for key in model.keys() {
        let locked = old.lock_row(tree, key, RowLock::Update, Wait::No).await;
        assert_eq!(locked.err(), Some(Error::ConcurrentUpdate), "key {key:?}");
    }
}

/// So few writes have no index, and the large value has them staged.
#[tokio::test]
async fn the_last_write_of_a_key_counts_in_a_commit_with_few_writes_and_a_large_value() {
    let values: [Option<&[u8]>; 4] = [None, Some(b"short"), Some(&[1; 50]), Some(&[2; 100])];
    let pairs = values.into_iter().flat_map(|first| values.map(|last| [first, last]));
    // An even key is there already, and an odd one is new.
    for (pair, key) in pairs.flat_map(|pair| [(pair, key(300)), (pair, key(301))]) {
        let volume = MemoryVolume::new();
        let writer = volume.writer();
        let (tree, mut model) = even_keys(&writer, 500, 100).await;
        let documents = tree_with(&writer, &[]).await;
        writer.connect(0).position().await.unwrap();

        let mut transaction = begin(&writer);
        transaction.put(documents, b"large", &vec![7; 3 << 20]).await.unwrap();
        for value in pair {
            transaction.write_unlocked(tree, &key, value).await.unwrap();
            match value {
                Some(value) => model.insert(key.clone(), value.to_vec()),
                None => model.remove(&key),
            };
        }
        commit(transaction).await;
        let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
        assert!(rows.into_iter().eq(model), "{pair:?} written to {key:?}");
    }
}

/// In simulated time, what meets in one round is the same on every run.
pub fn simulate(script: impl AsyncFnOnce(&Sim, &Arc<MemoryVolume>)) {
    let sim = Sim::new(1);
    let machine = sim.machine("writer");
    let empty = tokio::runtime::Runtime::new().unwrap().block_on(async { MemoryVolume::new() });
    sim.run(script(&sim, &empty.copy_on(machine.start().host())));
    assert_eq!(machine.halted(), None);
}

/// Reads take no simulated time, so this lets time pass only while `measure` stands still.
async fn peak_until<T>(
    sim: &Sim,
    measure: impl Fn() -> u64,
    done: impl Future<Output = Result<T, Error>>,
) -> u64 {
    let (mut peak, mut done) = (0, std::pin::pin!(done));
    while done.as_mut().now_or_never().map(Result::unwrap).is_none() {
        let before = measure();
        for _ in 0..32 {
            tokio::task::yield_now().await;
            peak = peak.max(measure());
        }
        if measure() == before {
            sim.sleep(Duration::from_micros(10)).await;
        }
    }
    peak
}

/// Commits, and checks what the applier does once all other commits wait for it: it reads next to
/// no leaf, logs little, and does not swell the cache.
async fn commit_briefly(sim: &Sim, writer: &Arc<Engine>, transaction: Transaction) {
    let ordered = transaction.commit().await.unwrap();
    let before = writer.stats();
    let peak = peak_until(sim, || writer.stats().cached_bytes, ordered.wait()).await;
    let after = writer.stats();
    let (reads, logged) =
        (after.cache_misses - before.cache_misses, after.log_bytes - before.log_bytes);
    // Up to 2 MB of staged records go in the last batch.
    assert!(reads < 20 && logged < 2200 << 10, "{reads} reads and {logged} bytes of log");
    assert!(peak < 4 * TINY_CACHE.cache_bytes as u64, "the cache grew to {peak} bytes");
}

#[test]
fn long_values_come_and_go_without_the_applier_reading_their_leaves_and_leak_no_page() {
    simulate(async |sim, volume| {
        let writer = tiny_writer(volume);
        let ((tree, mut model), mut rng) =
            (even_keys(&writer, 4000, 1500).await, StdRng::seed_from_u64(1));
        let mut pages = Vec::new();
        for bytes in [9000, 3000, 0, 9000, 1500].repeat(3) {
            let mut large = begin(&writer);
            for key in (0..1000).map(|row| key(8 * row)) {
                // Only a key's last value may take pages.
                large.put(tree, &key, &[0; 3000]).await.unwrap();
                if bytes == 0 {
                    large.delete(tree, &key).await.unwrap();
                    model.remove(&key);
                } else {
                    let value = noise(&mut rng, bytes);
                    large.put(tree, &key, &value).await.unwrap();
                    model.insert(key, value);
                }
            }
            commit_briefly(sim, &writer, large).await;
            for engine in [&writer, &volume.replica()] {
                let rows = all_rows(&mut begin(engine), tree).await.unwrap();
                assert!(rows.into_iter().eq(model.clone()));
            }
            pages.push(volume.pages());
        }
        assert!(pages[14] < pages[9] + 500, "{pages:?}");
    });
}

#[test]
fn a_logged_value_that_is_replaced_in_its_own_round_gives_its_pages_back() {
    simulate(async |_, volume| {
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        for _ in 0..4 {
            let mut long = begin(&writer);
            long.put(tree, b"key", &vec![1; 4 << 20]).await.unwrap();
            long.commit().await.unwrap();
            put(&writer, tree, "key", "short").await;
        }
        assert!(volume.pages() < 600, "{} pages", volume.pages());
    });
}

#[test]
fn a_long_value_that_spills_is_logged_in_steps_before_the_spill_is_ordered() {
    simulate(async |_, volume| {
        let writer = volume.writer();
        let (mut loader, value) = (begin(&writer), noise(&mut StdRng::seed_from_u64(1), 16 << 20));
        let tree = loader.create_tree().await.unwrap();
        loader.put(tree, b"key", &vec![0; 1 << 20]).await.unwrap();
        loader.put(tree, b"key", &value).await.unwrap();
        loader.spill(tree).await.unwrap();
        assert!(writer.stats().log_bytes > 16 << 20 && loader.buffered_bytes() < 1 << 20);
        commit(loader).await;
        let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
        assert!(rows == [(b"key".to_vec(), value)]);
        assert!(writer.stats().log_bytes < 17 << 20);
    });
}

/// Two transactions that each add a row beside every row of `even_keys`, too large to be written blind.
async fn two_over_the_same_leaves(writer: &Arc<Engine>) -> (TreeId, Model, [Transaction; 2]) {
    let (tree, mut model) = even_keys(writer, 3000, 1500).await;
    let (mut both, mut rng) = ([begin(writer), begin(writer)], StdRng::seed_from_u64(1));
    for (suffix, large) in both.iter_mut().enumerate() {
        for row in 0..3000 {
            let (key, value) = ([key(2 * row), vec![suffix as u8]].concat(), noise(&mut rng, 2600));
            large.put(tree, &key, &value).await.unwrap();
            model.insert(key, value);
        }
    }
    (tree, model, both)
}

#[test]
fn leaves_that_another_large_commit_has_changed_are_staged_again() {
    for at_once in [false, true] {
        simulate(async |sim, volume| {
            let writer = tiny_writer(volume);
            let (tree, model, [first, second]) = two_over_the_same_leaves(&writer).await;
            if at_once {
                let order = async |large: Transaction| large.commit().await.unwrap();
                let tickets = futures::future::join_all([first, second].map(order)).await;
                let before = writer.stats().cache_misses;
                futures::future::try_join_all(tickets.iter().map(|it| it.wait())).await.unwrap();
                let reads = writer.stats().cache_misses - before;
                assert!(reads < 20, "{reads} reads after both were ordered");
            } else {
                commit(first).await;
                commit_briefly(sim, &writer, second).await;
            }
            let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
            assert!(rows.into_iter().eq(model));
        });
    }
}

/// Does `work` while the small commits of so many `clients` keep changing the leaves of `model`.
async fn while_spoiled<T>(
    writer: &Arc<Engine>,
    tree: TreeId,
    model: &Model,
    clients: usize,
    work: impl Future<Output = T>,
) -> T {
    // Each commit changes seven leaves, too few to be staged.
    let keys = Vec::from_iter(model.keys().step_by(4));
    let client = async |own: &[&Vec<u8>]| {
        for (turn, keys) in own.chunks(7).cycle().enumerate() {
            let mut small = begin(writer);
            for key in keys {
                small.put(tree, key, &[turn as u8; 1500]).await.unwrap();
            }
            commit(small).await;
        }
    };
    let spoil = futures::future::join_all(keys.chunks(keys.len().div_ceil(clients)).map(client));
    tokio::select! {
        biased;
        outcome = work => outcome,
        _ = spoil => unreachable!("it goes on for ever"),
    }
}

#[test]
fn leaves_that_small_commits_keep_spoiling_are_charged_to_the_large_one() {
    for (budget, fits) in [(0, false), (1 << 30, true)] {
        simulate(async |_, volume| {
            let writer = tiny_writer(volume);
            let (tree, model) = even_keys(&writer, 4000, 1500).await;
            let mut large = begin(&writer);
            for row in 0..4000 {
                large.put(tree, &key(2 * row + 1), &[1; 1500]).await.unwrap();
            }
            writer.memory().set_limit(budget);
            // The passes of staging could outrun one client, and leave nothing to charge for.
            match while_spoiled(&writer, tree, &model, 4, large.commit()).await {
                Ok(ticket) if fits => ticket.wait().await.unwrap(),
                Err(Error::OutOfMemory(_)) if !fits => {}
                outcome => panic!("{:?} on a budget of {budget}", outcome.err()),
            }
            put(&writer, tree, "later", "").await;
            assert_eq!(writer.memory().used(), 0);
        });
    }
}

#[test]
fn leaves_that_small_commits_keep_spoiling_hold_up_no_later_commit() {
    simulate(async |_, volume| {
        let writer = tiny_writer(volume);
        let (tree, model) = even_keys(&writer, 4000, 1500).await;
        let mut large = begin(&writer);
        for row in 0..4000 {
            large.put(tree, &key(2 * row + 1), &[1; 1500]).await.unwrap();
        }
        let _ordered = while_spoiled(&writer, tree, &model, 1, large.commit()).await.unwrap();
        let before = writer.stats().cache_misses;
        put(&writer, tree, "later", "").await;
        let reads = writer.stats().cache_misses - before;
        assert!(reads < 20, "later commits wait for the reads of {reads} leaves");
    });
}

/// Small commits spoil leaves while each pass is made, so later passes free what earlier ones made.
#[test]
fn a_commit_that_is_staged_in_several_passes_keeps_every_row_and_leaks_no_page() {
    simulate(async |sim, volume| {
        let writer = tiny_writer(volume);
        let (tree, model) = even_keys(&writer, 4000, 1500).await;
        let (mut large, mut rng) = (begin(&writer), StdRng::seed_from_u64(1));
        let mut added = Model::new();
        for row in (0..4000).filter(|row| row / 100 % 2 == 0 || row % 5 == 0) {
            let bytes = if row / 100 % 2 == 0 { [1500, 9000][row as usize % 2] } else { 8 };
            let (key, value) = (key(2 * row + 1), noise(&mut rng, bytes));
            large.put(tree, &key, &value).await.unwrap();
            added.insert(key, value);
        }
        while_spoiled(&writer, tree, &model, 1, commit(large)).await;
        let mut rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
        assert_eq!(rows.len(), model.len() + added.len());
        rows.retain(|(key, _)| !model.contains_key(key));
        assert!(rows.into_iter().eq(added));

        let mut dropper = begin(&writer);
        dropper.drop_tree(tree).await.unwrap();
        commit(dropper).await;
        sim.sleep(Duration::from_secs(10)).await;
        assert!(volume.pages_with_contents() < 10, "{} pages", volume.pages_with_contents());
    });
}

/// W162: no pass is shorter than the one before.
#[test]
#[should_panic(expected = "later commits wait for the reads")]
fn leaves_that_are_spoiled_faster_than_they_are_staged_hold_up_no_later_commit() {
    simulate(async |_, volume| {
        let writer = tiny_writer(volume);
        let (tree, model) = even_keys(&writer, 4000, 1500).await;
        let mut large = begin(&writer);
        for row in 0..4000 {
            large.put(tree, &key(2 * row + 1), &[1; 1500]).await.unwrap();
        }
        let rows = Vec::from_iter(model);
        let shares: Vec<Model> = rows.chunks(250).map(|it| it.iter().cloned().collect()).collect();
        let spoil = |share| while_spoiled(&writer, tree, share, 1, std::future::pending::<()>());
        let _ordered = tokio::select! {
            biased;
            ordered = large.commit() => ordered.unwrap(),
            _ = futures::future::join_all(shares.iter().map(spoil)) => unreachable!("they go on"),
        };
        let before = writer.stats().cache_misses;
        put(&writer, tree, "later", "").await;
        let reads = writer.stats().cache_misses - before;
        assert!(reads < 20, "later commits wait for the reads of {reads} leaves");
    });
}

#[test]
fn the_leaves_of_a_spill_stay_within_the_cache_or_are_charged() {
    simulate(async |sim, volume| {
        let (writer, mut rng) = (tiny_writer(volume), StdRng::seed_from_u64(1));
        let mut loader = begin(&writer);
        let tree = loader.create_tree().await.unwrap();
        for row in 0..8000 {
            loader.put(tree, &key(2 * row), &noise(&mut rng, 1500)).await.unwrap();
            loader.spill(tree).await.unwrap();
        }
        // Each pair splits a leaf, so it cannot be written blind.
        for row in (0..400).flat_map(|leaf| [40 * leaf + 1, 40 * leaf + 3]) {
            loader.put(tree, &key(row), &noise(&mut rng, 2600)).await.unwrap();
        }
        loader.spill(tree).await.unwrap();
        let uncharged =
            || writer.stats().cached_bytes.saturating_sub(writer.memory().used() as u64);
        let peak = peak_until(sim, uncharged, writer.connect(0).position()).await as usize;
        assert!(peak < 8 * TINY_CACHE.cache_bytes, "{peak} bytes, beyond the cache and the budget");
    });
}

#[tokio::test]
async fn a_long_walk_leaves_other_clients_pages_in_the_cache() {
    const ROWS: u32 = 40_000;
    const WORKING_ROWS: u32 = 10_000;
    let volume = MemoryVolume::new();
    let loader = volume.writer();
    let (walked, _) = even_keys(&loader, ROWS, 1500).await;
    let (used, _) = even_keys(&loader, WORKING_ROWS, 1500).await;
    let writer = volume.replica_with(with_cache(32 << 20));
    volume.promote(&writer);
    let reads_of_working_set = async || {
        let (before, mut reader) = (writer.stats().cache_misses, begin(&writer));
        let snapshot = reader.statement().unwrap();
        for row in 0..WORKING_ROWS {
            assert!(reader.get(&snapshot, used, &key(2 * row)).await.unwrap().is_some());
        }
        writer.stats().cache_misses - before
    };
    let cold_reads = reads_of_working_set().await;

    let mut large = begin(&writer);
    for row in 0..ROWS {
        large.lock_row(walked, &key(2 * row), RowLock::Update, Wait::No).await.unwrap().unwrap();
        large.put(walked, &key(2 * row), b"").await.unwrap();
        if row % 500 == 0 {
            put(&writer, used, "small", "").await;
        }
    }
    commit(large).await;
    let reads = reads_of_working_set().await;
    assert!(reads < cold_reads / 2, "{reads} of {cold_reads} leaves had to be read again");
}
