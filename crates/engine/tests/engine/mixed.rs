//! Small, staged and spilled commits side by side in the same leaves, with rollbacks and failovers.

use std::collections::BTreeMap;

use ledgerline_engine::Error;
use rand::prelude::*;

use crate::erasing::shrinks_to;
use crate::*;

const ROWS: u32 = 3000;
const CLIENTS: u32 = 4;

/// By the tree's position and the key.
type Model = BTreeMap<(usize, Vec<u8>), Vec<u8>>;

/// The first tree's keys rise with the row, the second's are scattered, and the third's are long.
fn key_of(tree: usize, row: u32, client: u32) -> Vec<u8> {
    let number = if tree == 1 { row.wrapping_mul(0x9e37_79b9) } else { row };
    let padding = if tree == 2 { [300, 1300, 2690][row as usize / 7 % 3] } else { 0 };
    let prefix = if tree == 2 { (row / 64).to_be_bytes().to_vec() } else { Vec::new() };
    [&prefix[..], &vec![1; padding], &number.to_be_bytes(), &[client as u8]].concat()
}

async fn write_stretch(
    (transaction, trees): (&mut Transaction, &[TreeId]),
    (client, model): (u32, &mut Model),
    rng: &mut StdRng,
) -> Result<()> {
    let tree = rng.random_range(0..trees.len());
    let rows = *[[1, 3, 10], [30, 300, ROWS]][client.min(1) as usize].choose(rng).unwrap();
    let rows = if tree == 2 { rows.div_ceil(4) } else { rows };
    let first = rng.random_range(0..=ROWS - rows);
    let bytes = *[0, 0, 0, 5, 100, 100, 700, 2000, 9000].choose(rng).unwrap();
    let inserts = rng.random_bool(0.5);
    for row in (first..first + rows).step_by(*[1, 1, 2, 40].choose(rng).unwrap()) {
        let (key, value) = (key_of(tree, row, client), vec![rng.random(); bytes]);
        if bytes == 0 {
            transaction.delete(trees[tree], &key).await?;
            model.remove(&(tree, key));
        } else if inserts {
            let found = transaction.insert(trees[tree], &key, &value).await?;
            let name = (tree, key);
            assert_eq!(found.as_deref(), model.get(&name).map(|it| &it[..]));
            model.entry(name).or_insert(value);
        } else {
            transaction.put(trees[tree], &key, &value).await?;
            model.insert((tree, key), value);
        }
    }
    Ok(())
}

/// Commits until the writer is deposed. Returns the client's rows without and with its last transaction.
async fn run_client(
    (writer, trees): (Arc<Engine>, Vec<TreeId>),
    (client, mut model): (u32, Model),
    mut rng: StdRng,
) -> [Model; 2] {
    loop {
        let (mut transaction, mut changed) = (begin(&writer), model.clone());
        let attempt = async {
            for _ in 0..rng.random_range(1..4) {
                let undo = rng.random_bool(0.2).then(|| (transaction.savepoint(), changed.clone()));
                write_stretch((&mut transaction, &trees), (client, &mut changed), &mut rng).await?;
                if let Some((savepoint, earlier)) = undo {
                    transaction.rollback_to(savepoint);
                    changed = earlier;
                }
            }
            transaction.commit().await?.wait().await
        };
        match attempt.await {
            Ok(_) => model = changed,
            Err(Error::Deposed | Error::OutcomeUnknown | Error::ReadOnly) => {
                return [model, changed];
            }
            Err(error) => panic!("{error:?}"),
        }
    }
}

async fn rows_by_client(engine: &Arc<Engine>, trees: &[TreeId]) -> Vec<Model> {
    let (mut reader, mut models) = (begin(engine), vec![Model::new(); CLIENTS as usize]);
    for (at, &tree) in trees.iter().enumerate() {
        for (key, value) in all_rows(&mut reader, tree).await.unwrap() {
            models[usize::from(*key.last().unwrap())].insert((at, key), value);
        }
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.bad_page.is_none());
    }
    models
}

async fn play(seed: u64) {
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
    volume.set_batch_bytes(*[2 << 20, 48 << 20].choose(&mut rng).unwrap());
    let config = Config {
        always_probes: rng.random(),
        always_shares: rng.random(),
        always_widens: rng.random(),
        ..with_cache(*[256 << 10, 2 << 20, 64 << 20].choose(&mut rng).unwrap())
    };
    let mut writer = volume.replica_with(config.clone());
    volume.promote(&writer);
    let mut trees = Vec::new();
    for _ in 0..3 {
        trees.push(tree_with(&writer, &[]).await);
    }
    let mut models = vec![Model::new(); CLIENTS as usize];
    for _ in 0..3 {
        let successor = volume.replica_with(config.clone());
        writer.set_spill_bytes(*[0, 20_000, 200_000, 3_000_000].choose(&mut rng).unwrap());
        let start = |(client, model)| {
            let rng = StdRng::seed_from_u64(rng.random());
            tokio::spawn(run_client((writer.clone(), trees.clone()), (client, model), rng))
        };
        let clients: Vec<_> = (0..).zip(models).map(start).collect();
        volume.stall_after(rng.random_range(200..1200));
        eventually(|| volume.is_stalled() || clients.iter().any(|it| it.is_finished())).await;
        volume.promote(&successor);
        volume.set_stalled(false);
        let outcomes = futures::future::try_join_all(clients).await.unwrap();
        models = rows_by_client(&successor, &trees).await;
        assert!(models.iter().zip(outcomes).all(|(rows, it)| it.contains(rows)), "seed {seed}");
        assert!(rows_by_client(&volume.replica(), &trees).await == models, "seed {seed}");
        writer = successor;
    }
    let mut dropper = begin(&writer);
    for tree in trees {
        dropper.drop_tree(tree).await.unwrap();
    }
    commit(dropper).await;
    shrinks_to(&volume, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_kind_of_commit_is_whole_or_absent_after_a_failover_and_no_page_is_lost() {
    for seed in 0..3 {
        play(seed).await;
    }
}
