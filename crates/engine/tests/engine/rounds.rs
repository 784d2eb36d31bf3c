//! Generated rounds of groups and transactions, whose shares are applied while others are still planned.
//!
//! Each client has rows of its own, which lie among the others' in every leaf. It also keeps the sum of
//! their checksums in a last tree, so any snapshot shows whether it has half of a commit.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_engine::{Checked, Error, Group, Purpose};
use ledgerline_simhost::Sim;
use rand::prelude::*;

use crate::erasing::shrinks_to;
use crate::*;

const CLIENTS: u8 = 12;
const ROWS: u32 = 400;
/// Each tree's keys are padded with so many bytes. The longest leave a page three cells.
const PADDINGS: [usize; 5] = [0, 0, 200, 1300, 2680];

/// By the tree's position and the key.
type Model = BTreeMap<(usize, Vec<u8>), Vec<u8>>;
type Write = (usize, Vec<u8>, Option<Vec<u8>>);
/// A write whose tree is named by its id.
type Named<'w> = (TreeId, &'w [u8], Option<&'w [u8]>);

#[derive(Clone)]
struct Trees {
    rows: Vec<TreeId>,
    sums: TreeId,
}

/// Odd trees' keys are scattered. All keys of a tree begin alike, so its separators are as long as they are.
fn key_of(tree: usize, row: u32, client: u8) -> Vec<u8> {
    let spread = if tree % 2 == 1 { 0x9e37_79b9_7f4a_7c15 } else { 1 };
    let number = (u64::from(row) << 8 | u64::from(client)).wrapping_mul(spread);
    [&vec![1; PADDINGS[tree]][..], &number.to_be_bytes(), &[0, 0, 0, client]].concat()
}

fn checksum<'m>(rows: impl Iterator<Item = (&'m (usize, Vec<u8>), &'m Vec<u8>)>) -> Vec<u8> {
    let of_row = |((tree, key), value): (&(usize, Vec<u8>), &Vec<u8>)| {
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(key, *tree as u64);
        xxhash_rust::xxh3::xxh3_64_with_seed(value, seed)
    };
    rows.map(of_row).fold(0, u64::wrapping_add).to_be_bytes().into()
}

/// Draws stretches of puts or deletes. A group takes no value that is too long for its leaf.
fn draw_writes(rng: &mut StdRng, client: u8, is_group: bool) -> Vec<Write> {
    let mut writes = Vec::new();
    for _ in 0..rng.random_range(1..4) {
        let tree = rng.random_range(0..PADDINGS.len());
        let rows =
            if !is_group && rng.random_ratio(1, 40) { ROWS } else { rng.random_range(1..12) };
        let bytes = *[0, 0, 5, 100, 700, 2400, 20_000].choose(rng).unwrap();
        let bytes = if is_group { bytes.min(2684 - PADDINGS[tree]) } else { bytes };
        let (first, step) = (rng.random_range(0..ROWS), *[1, 1, 7, 37].choose(rng).unwrap());
        for row in (0..rows).map(|at| (first + at * step) % ROWS) {
            let mut value = vec![0; bytes];
            rng.fill_bytes(&mut value);
            writes.push((tree, key_of(tree, row, client), (bytes > 0).then_some(value)));
        }
    }
    writes
}

async fn commit_alone(
    writer: &Arc<Engine>,
    writes: Vec<Named<'_>>,
    is_unlocked: bool,
) -> Result<()> {
    let mut transaction = begin(writer);
    for (tree, key, value) in writes {
        match value {
            _ if is_unlocked => transaction.write_unlocked(tree, key, value).await?,
            None => transaction.delete(tree, key).await?,
            Some(value) if transaction.insert(tree, key, value).await?.is_some() => {
                transaction.put(tree, key, value).await?;
            }
            Some(_) => {}
        }
    }
    transaction.commit().await?.wait().await.map(drop)
}

async fn commit_in_group(writer: &Arc<Engine>, writes: Vec<Named<'_>>) -> Result<()> {
    let (mut transaction, mut group) = (begin(writer), Group::default());
    group.begin(&mut transaction, false)?;
    let named = Vec::from_iter(writes.iter().map(|it| group.row(it.0, it.1, Purpose::Read)));
    let mut is_whole = true;
    for (row, (_, _, value)) in named.into_iter().zip(&writes) {
        is_whole &= group.write_unlocked(row, *value).is_ok();
    }
    group.end_call(is_whole);
    if is_whole && group.check(&mut transaction).await? == Checked::Current {
        match group.commit(&mut transaction) {
            Ok(Some(ticket)) => return ticket.wait().await.map(drop),
            Ok(None) | Err(Error::Overloaded) => {}
            Err(error) => return Err(error),
        }
    }
    drop((group, transaction));
    commit_alone(writer, writes, true).await
}

/// Commits until the writer is deposed. Returns the client's rows without and with its last commit.
async fn run_client(
    (writer, trees): (Arc<Engine>, Trees),
    (client, mut model): (u8, Model),
    mut rng: StdRng,
) -> [Model; 2] {
    loop {
        let (is_group, mut changed) = (rng.random_bool(0.5), model.clone());
        let drawn = draw_writes(&mut rng, client, is_group);
        for (tree, key, value) in drawn.iter().cloned() {
            match value {
                Some(value) => changed.insert((tree, key), value),
                None => changed.remove(&(tree, key)),
            };
        }
        let (name, sum) = ([client], checksum(changed.iter()));
        let writes = drawn.iter().map(|it| (trees.rows[it.0], &it.1[..], it.2.as_deref()));
        let writes = writes.chain([(trees.sums, &name[..], Some(&sum[..]))]).collect();
        let outcome = match is_group {
            true => commit_in_group(&writer, writes).await,
            false => commit_alone(&writer, writes, rng.random()).await,
        };
        match outcome {
            Ok(()) => model = changed,
            Err(Error::Overloaded) => {}
            Err(Error::Deposed | Error::OutcomeUnknown | Error::ReadOnly) => {
                return [model, changed];
            }
            Err(error) => panic!("{error:?}"),
        }
    }
}

/// Reads all the rows in one snapshot, and checks them against the sums.
async fn audit(engine: &Arc<Engine>, trees: &Trees) -> Result<Vec<Model>> {
    let mut reader = engine.connect(0).begin(Isolation::RepeatableRead);
    let mut models = vec![Model::new(); CLIENTS.into()];
    for (at, &tree) in trees.rows.iter().enumerate() {
        for (key, value) in all_rows(&mut reader, tree).await? {
            models[usize::from(key[key.len() - 1])].insert((at, key), value);
        }
    }
    let sums = BTreeMap::from_iter(all_rows(&mut reader, trees.sums).await?);
    for (client, model) in (0..).zip(&models) {
        let kept = sums.get(&vec![client]).cloned().unwrap_or(vec![0; 8]);
        assert!(checksum(model.iter()) == kept, "a snapshot has part of a commit");
    }
    Ok(models)
}

async fn check_pages(engine: &Arc<Engine>, trees: &[TreeId]) {
    let mut reader = begin(engine);
    for &tree in trees {
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
    }
}

async fn play(seed: u64) {
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
    let batch_bytes = *[1 << 20, 4 << 20, 48 << 20, 48 << 20].choose(&mut rng).unwrap();
    volume.set_batch_bytes(batch_bytes);
    let config = Config {
        always_probes: rng.random(),
        always_shares: true,
        ..with_cache(*[512 << 10, 4 << 20, 256 << 20].choose(&mut rng).unwrap())
    };
    let mut writer = volume.replica_with(config.clone());
    volume.promote(&writer);
    let rows = join_all(PADDINGS.map(|_| tree_with(&writer, &[]))).await;
    let trees = Trees { rows, sums: tree_with(&writer, &[]).await };
    let mut models = vec![Model::new(); CLIENTS.into()];
    for _ in 0..3 {
        let successor = volume.replica_with(config.clone());
        writer.set_spill_bytes(*[200_000, 256 << 20].choose(&mut rng).unwrap());
        let start = |client_and_model| {
            let rng = StdRng::seed_from_u64(rng.random());
            tokio::spawn(run_client((writer.clone(), trees.clone()), client_and_model, rng))
        };
        let clients = Vec::from_iter((0..).zip(models).map(start));
        let is_over = Arc::new(AtomicBool::new(false));
        let auditors = [&writer, &successor].map(|engine| {
            let (engine, trees, is_over) = (engine.clone(), trees.clone(), is_over.clone());
            tokio::spawn(async move {
                while !is_over.load(Relaxed) {
                    let outcome = audit(&engine, &trees).await;
                    assert!(outcome.is_ok() || is_over.load(Relaxed), "{:?}", outcome.err());
                    tokio::task::yield_now().await;
                }
            })
        });
        volume.stall_after(rng.random_range(50..200));
        let has_failed = || {
            clients.iter().any(|it| it.is_finished()) || auditors.iter().any(|it| it.is_finished())
        };
        eventually(|| volume.is_stalled() || has_failed()).await;
        is_over.store(true, Relaxed);
        volume.promote(&successor);
        volume.set_stalled(false);
        futures::future::try_join_all(auditors).await.unwrap();
        let outcomes = futures::future::try_join_all(clients).await.unwrap();
        models = audit(&successor, &trees).await.unwrap();
        assert!(models.iter().zip(outcomes).all(|(rows, it)| it.contains(rows)), "seed {seed}");
        check_pages(&volume.replica(), &trees.rows).await;
        writer = successor;
    }
    assert!(volume.largest_batch_bytes() <= batch_bytes, "seed {seed}");
    let mut dropper = begin(&writer);
    for tree in trees.rows.into_iter().chain([trees.sums]) {
        dropper.drop_tree(tree).await.unwrap();
    }
    commit(dropper).await;
    shrinks_to(&volume, 0).await;
}

/// `ROUND_SEEDS` says how many seeds to play.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_snapshot_or_failover_shows_part_of_a_shared_round() {
    for seed in 0..std::env::var("ROUND_SEEDS").map_or(3, |seeds| seeds.parse().unwrap()) {
        play(seed).await;
    }
}

/// In simulated time the commits meet in one round. It grows until it needs early batches.
fn grow_a_round(cores: usize, padding: usize, old_rows: u32) {
    const BATCH_BYTES: usize = 512 << 10;
    let sim = Sim::new(1);
    let machine = sim.machine("writer");
    machine.set_cores(cores);
    let volume = MemoryVolume::on(machine.start().host());
    volume.set_batch_bytes(BATCH_BYTES);
    // Keys begin alike in pairs, which the leaves' ends part. So separators are long, and no record shrinks.
    let key = |row: u32| {
        let (pair, mut noise) = (row.div_ceil(2), vec![0; padding]);
        StdRng::seed_from_u64(pair.into()).fill_bytes(&mut noise);
        [&pair.to_be_bytes()[..], &noise, &row.to_be_bytes()].concat()
    };
    sim.run(async {
        let config = Config { always_shares: true, first_column: |_| Some(1), ..Config::default() };
        let writer = volume.replica_with(config);
        volume.promote(&writer);
        for bytes in (1..=12).map(|step| step * BATCH_BYTES / 20) {
            let (tree, mut load) = (tree_with(&writer, &[]).await, begin(&writer));
            let rows = old_rows + (bytes / (padding + 100)) as u32;
            let mut keys = Vec::from_iter((0..rows).map(key));
            keys.shuffle(&mut StdRng::seed_from_u64(bytes as u64));
            let (old, new) = keys.split_at(old_rows as usize);
            for key in old {
                load.put(tree, key, b"").await.unwrap();
            }
            commit(load).await;
            sim.sleep(Duration::from_millis(10)).await;
            let in_group = |keys: &'_ [Vec<u8>]| {
                let (writer, keys) = (writer.clone(), keys.to_vec());
                async move {
                    let writes = keys.iter().map(|key| (tree, &key[..], Some(&[][..])));
                    commit_in_group(&writer, writes.collect()).await.unwrap();
                }
            };
            join_all(new.chunks(16).map(in_group)).await;

            let (largest, rows) = (volume.largest_batch_bytes(), new.len());
            assert!(
                largest <= BATCH_BYTES,
                "{rows} keys of {padding} bytes, after {old_rows}, made a batch of {largest}"
            );
            let found = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
            assert_eq!(found.len(), keys.len());
            check_pages(&writer, &[tree]).await;
        }
    });
    assert_eq!(machine.halted(), None);
}

#[test]
fn a_round_of_long_keys_stays_within_a_batch_however_high_its_tree() {
    for (cores, padding) in [(1, 2680), (32, 2680), (1, 2000), (32, 900), (1, 100)] {
        for old_rows in [0, 2, 5, 40, 600] {
            grow_a_round(cores, padding, old_rows);
        }
    }
}
