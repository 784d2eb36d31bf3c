//! Every free page is erased with no further write, and no other page ever is.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_engine::Error;
use rand::prelude::*;

use crate::*;

/// The built-in pages, and a few roots.
const FIXED_PAGES: usize = 12;
/// Only bounds how long a failure takes to show.
const PATIENCE: Duration = Duration::from_secs(120);

pub async fn shrinks_to(volume: &MemoryVolume, pages: usize) {
    let shrunk = eventually(|| volume.pages_with_contents() <= pages + FIXED_PAGES);
    let outcome = tokio::time::timeout(PATIENCE, shrunk).await;
    assert!(outcome.is_ok(), "{} pages have contents", volume.pages_with_contents());
}

async fn writing(
    engine: &Arc<Engine>,
    tree: TreeId,
    rows: impl Iterator<Item = u32>,
    value: Option<&[u8]>,
) -> Transaction {
    let mut transaction = begin(engine);
    for key in rows.map(u32::to_be_bytes) {
        match value {
            Some(value) => transaction.put(tree, &key, value).await.unwrap(),
            None => transaction.delete(tree, &key).await.unwrap(),
        }
    }
    transaction
}

/// Replaces the writer once so many more batches are durable. Later ones are lost.
async fn fail_over_after(
    volume: &Arc<MemoryVolume>,
    batches: usize,
    transaction: Transaction,
) -> Arc<Engine> {
    volume.stall_after(batches);
    tokio::spawn(transaction.commit());
    eventually(|| volume.is_stalled()).await;
    let successor = volume.writer();
    volume.set_stalled(false);
    successor
}

#[tokio::test]
async fn deleted_values_are_erased_but_not_for_old_snapshots() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let tree = tree_with(&writer, &[]).await;
    commit(writing(&writer, tree, 0..50, Some(&[7; 100_000])).await).await;
    let mut old =
        [&writer, &volume.replica()].map(|it| it.connect(0).begin(Isolation::RepeatableRead));
    old.iter_mut().for_each(|reader| drop(reader.statement().unwrap()));

    commit(writing(&writer, tree, 1..50, None).await).await;
    shrinks_to(&volume, 13).await;
    for (reader, rows) in old.iter_mut().zip([50, 50]).chain([(&mut begin(&volume.replica()), 1)]) {
        let found = all_rows(reader, tree).await.unwrap();
        assert!(found.len() == rows && found.iter().all(|(_, value)| value == &[7; 100_000]));
    }
}

#[tokio::test]
async fn a_successor_erases_a_dropped_tree_wherever_the_writer_was_lost() {
    // The drop, the freeing, and three erasures.
    futures::future::join_all((1..=4).map(async |batches| {
        let volume = MemoryVolume::new();
        let writer = volume.writer();
        let (kept, tree) = (tree_with(&writer, &["a"]).await, tree_with(&writer, &[]).await);
        commit(writing(&writer, tree, 0..100, Some(&[7; 100_000])).await).await;
        let mut dropper = begin(&writer);
        dropper.drop_tree(tree).await.unwrap();
        let successor = fail_over_after(&volume, batches, dropper).await;
        shrinks_to(&volume, 0).await;
        assert_eq!(all_rows(&mut begin(&successor), kept).await.unwrap().len(), 1);
    }))
    .await;
}

/// Its successor uses the freed pages again while it frees the rest.
#[tokio::test(flavor = "multi_thread")]
async fn a_tree_that_takes_several_commits_to_free_comes_back_wherever_the_writer_was_lost() {
    let original = MemoryVolume::new();
    let writer = original.writer();
    let (kept, tree) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
    let mut loader = writing(&writer, tree, 0..500, Some(&[7; 80_000])).await;
    // Long keys make about 4,500 leaves, and 4,500 pages on several levels above them.
    for row in 0..9_000u32 {
        let key = [&[1; 2600][..], &row.to_be_bytes()].concat();
        loader.put(tree, &key, b"").await.unwrap();
    }
    commit(loader).await;
    assert!(original.pages() > 3 * 4096, "{} pages", original.pages());

    for batches in 2..=4 {
        let volume = original.copy_on(ledgerline_host::real::host(None));
        let writer = volume.writer();
        let mut dropper = begin(&writer);
        dropper.drop_tree(tree).await.unwrap();
        let successor = fail_over_after(&volume, batches, dropper).await;
        assert_eq!(get(&mut begin(&successor), tree, "").await, Err(Error::ConcurrentUpdate));
        commit(writing(&successor, kept, 0..6_000, Some(&[8; 5_000])).await).await;
        shrinks_to(&volume, 6_030).await;
        let rows = all_rows(&mut begin(&volume.replica()), kept).await.unwrap();
        assert!(rows.len() == 6_000 && rows.iter().all(|(_, value)| value == &[8; 5_000]));
    }
}

#[tokio::test]
async fn a_successor_erases_what_was_logged_ahead_of_a_commit_that_was_cut() {
    // Leaves that the transaction builds, and values that the applier sends ahead.
    futures::future::join_all([(20_000, 500), (100, 100_000)].map(async |(rows, bytes)| {
        let volume = MemoryVolume::new();
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        let loader = writing(&writer, tree, 0..rows, Some(&vec![7; bytes])).await;
        let successor = fail_over_after(&volume, 3, loader).await;
        assert!(volume.pages() > 2 * FIXED_PAGES, "nothing was logged ahead");
        shrinks_to(&volume, 0).await;
        assert_eq!(all_rows(&mut begin(&successor), tree).await, Ok(Vec::new()));
    }))
    .await;
}

/// The commit is too small to be staged, and too large for one of these batches.
#[tokio::test]
async fn a_successor_erases_what_the_applier_sent_ahead_of_a_round_that_was_cut() {
    let volume = MemoryVolume::new();
    volume.set_batch_bytes(1 << 20);
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    let loader = writing(&writer, tree, 0..15, Some(&[7; 100_000])).await;
    let successor = fail_over_after(&volume, 3, loader).await;
    assert!(volume.pages() > 2 * FIXED_PAGES, "nothing was logged ahead");
    shrinks_to(&volume, 0).await;
    assert_eq!(all_rows(&mut begin(&successor), tree).await, Ok(Vec::new()));
}

#[tokio::test]
async fn what_was_logged_ahead_of_a_commit_that_failed_is_erased() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let (read, tree) = (tree_with(&writer, &["a"]).await, tree_with(&writer, &[]).await);
    let mut loader = writer.connect(0).begin(Isolation::Serializable);
    get(&mut loader, read, "a").await.unwrap();
    for row in 0..20_000u32 {
        loader.put(tree, &row.to_be_bytes(), &[7; 500]).await.unwrap();
    }
    put(&writer, read, "a", "1").await;
    assert!(loader.commit().await.is_err());
    assert!(volume.pages() > 1000, "nothing was logged ahead");
    shrinks_to(&volume, 0).await;
}

#[tokio::test]
async fn leaves_that_a_commit_built_and_could_not_link_are_erased() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    let loader = writing(&writer, tree, (0..20_000).map(|row| 2 * row), Some(&[7; 500])).await;
    commit(writing(&writer, tree, 9_001..9_002, Some(b"rival")).await).await;
    commit(loader).await;
    assert!(volume.pages() > 2500, "the rows were written only once");
    shrinks_to(&volume, 1600).await;
    assert_eq!(all_rows(&mut begin(&volume.replica()), tree).await.unwrap().len(), 20_001);
}

/// Each drop starts erasures at once, which then run beside loads that take the same pages.
#[tokio::test(flavor = "multi_thread")]
async fn no_page_in_use_is_erased_among_loads_drops_and_failovers() {
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(1));
    let mut writer = tiny_writer(&volume);
    let (tree, mut model) = (tree_with(&writer, &[]).await, BTreeMap::new());
    let mut snapshots = Vec::new();
    for round in 0..30u8 {
        let doomed = tree_with(&writer, &[]).await;
        commit(writing(&writer, doomed, 0..60, Some(&[0; 100_000])).await).await;

        let (count, bytes) = *[(5_000, 300), (300, 20_000), (3_000, 0)].choose(&mut rng).unwrap();
        let (first, step) = (rng.random_range(0..20_000), rng.random_range(1..4));
        let rows = (first..).step_by(step).take(count);
        let value = (bytes > 0).then(|| vec![round; bytes]);
        let transaction = writing(&writer, tree, rows.clone(), value.as_deref()).await;
        let mut dropper = begin(&writer);
        dropper.drop_tree(doomed).await.unwrap();
        tokio::join!(commit(dropper), commit(transaction));
        for key in rows.map(|row| row.to_be_bytes().to_vec()) {
            match &value {
                Some(value) => model.insert(key, value.clone()),
                None => model.remove(&key),
            };
        }
        if round % 3 == 0 {
            let mut reader = volume.replica().connect(0).begin(Isolation::RepeatableRead);
            reader.statement().unwrap();
            snapshots.push((reader, model.clone()));
            writer = tiny_writer(&volume);
        }
    }
    snapshots.push((begin(&volume.replica()), model));
    for (mut reader, model) in snapshots {
        assert!(all_rows(&mut reader, tree).await.unwrap().into_iter().eq(model));
    }
    let mut dropper = begin(&writer);
    dropper.drop_tree(tree).await.unwrap();
    commit(dropper).await;
    shrinks_to(&volume, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_build_without_marks_left_unerased_is_erased_wherever_the_writer_is_lost() {
    let original = MemoryVolume::new();
    let writer = original.writer();
    let (kept, tree) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
    commit(writing(&writer, tree, 0..100, Some(&[7; 100_000])).await).await;
    commit(writing(&writer, kept, 0..2, Some(&[8; 100_000])).await).await;
    let mut dropper = begin(&writer);
    dropper.drop_tree(tree).await.unwrap();
    // The drop and the freeing.
    original.stall_after(2);
    commit(dropper).await;
    eventually(|| original.is_stalled()).await;
    assert!(original.pages_with_contents() > 1000);

    futures::future::join_all((1..=3).map(async |batches| {
        let volume = original.copy_on(ledgerline_host::real::host(None));
        volume.remove_marks();
        volume.stall_after(batches);
        let _lost = volume.writer();
        let stalled = tokio::time::timeout(PATIENCE, eventually(|| volume.is_stalled()));
        stalled.await.expect("nothing is erased");
        let successor = volume.writer();
        volume.set_stalled(false);
        commit(writing(&successor, kept, 2..30, Some(&[8; 100_000])).await).await;
        shrinks_to(&volume, 30 * 13).await;
        let rows = all_rows(&mut begin(&volume.replica()), kept).await.unwrap();
        assert!(rows.len() == 30 && rows.iter().all(|(_, value)| value == &[8; 100_000]));
    }))
    .await;
}

/// A commit, a load that spills and a drop run side by side, and the writer is lost after some batch.
async fn cut_at_random(seed: u64, spill_bytes: usize) {
    let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
    volume.set_batch_bytes(*[1 << 20, 48 << 20].choose(&mut rng).unwrap());
    let mut writer = volume.writer();
    let (tree, mut model) = (tree_with(&writer, &[]).await, BTreeMap::new());
    let (mut snapshots, watcher) = (Vec::new(), volume.replica_with(TINY_CACHE));
    for round in 1..=12u8 {
        writer.set_spill_bytes(spill_bytes);
        let mut dropper = begin(&writer);
        let doomed = dropper.create_tree().await.unwrap();
        for key in 0..40u8 {
            dropper.put(doomed, &[key], &[0; 100_000]).await.unwrap();
            dropper.spill(doomed).await.unwrap();
        }
        let shapes = [(3_000, 900), (150, 20_000), (30, 20_000), (3_000, 0)];
        let (count, bytes) = *shapes.choose(&mut rng).unwrap();
        let rows = (rng.random_range(0..2_000)..).step_by(rng.random_range(1..4)).take(count);
        let value = (bytes > 0).then(|| vec![round; bytes]);
        let mut transaction = writing(&writer, tree, rows.clone(), value.as_deref()).await;
        transaction.put(tree, b"round", &[round]).await.unwrap();

        volume.stall_after(rng.random_range(1..20));
        drop(dropper);
        let committing = tokio::spawn(async { transaction.commit().await?.wait().await });
        eventually(|| volume.is_stalled() || committing.is_finished()).await;
        let is_acknowledged = !volume.is_stalled();
        volume.set_stalled(true);
        writer = if rng.random() { tiny_writer(&volume) } else { volume.writer() };
        volume.stall_after(usize::MAX);
        volume.set_stalled(false);

        let last = get(&mut begin(&writer), tree, "round").await.unwrap();
        if last.is_some_and(|last| last.as_bytes() == [round]) {
            model.insert(b"round".to_vec(), vec![round]);
            for key in rows.map(|row| row.to_be_bytes().to_vec()) {
                match &value {
                    Some(value) => model.insert(key, value.clone()),
                    None => model.remove(&key),
                };
            }
        } else {
            assert!(!is_acknowledged, "seed {seed} lost round {round}");
        }
        let mut reader = watcher.connect(0).begin(Isolation::RepeatableRead);
        reader.statement().unwrap();
        snapshots.push((reader, model.clone()));
    }
    snapshots.push((begin(&writer), model));
    for (mut reader, model) in snapshots {
        assert!(all_rows(&mut reader, tree).await.unwrap().into_iter().eq(model), "seed {seed}");
    }
    let mut dropper = begin(&writer);
    dropper.drop_tree(tree).await.unwrap();
    commit(dropper).await;
    shrinks_to(&volume, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_page_is_lost_or_left_unerased_wherever_commits_spills_and_erasures_are_cut() {
    for seed in 0..3 {
        cut_at_random(seed, usize::MAX).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_page_is_lost_or_left_unerased_wherever_commits_from_disk_are_cut() {
    for seed in 0..3 {
        cut_at_random(seed, 100_000).await;
    }
}
