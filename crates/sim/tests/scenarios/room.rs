//! Small disks: nothing that a client does fills them, and their room comes back by itself.

use std::ops::Range;

use ledgerline_engine::{Error, Isolation, Transaction, TreeId};
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::{ArchivePlan, Plan};
use ledgerline_simhost::{BucketConditions, Rng};
use ledgerline_storage::Limits;
use ledgerline_volume::StandbyPolicy;

use crate::client::{engine, idle_engines};
use crate::stage::{SECOND, Stage, play_times};
use crate::standbys::{await_ready, standbys};

const DISK_BYTES: u64 = 48 << 20;

fn small_journals(plan: &mut Plan) {
    idle_engines(plan);
    plan.groups = 8;
    plan.limits = Limits { journal_bytes: 4 << 20, flush_age: 2 * SECOND, ..Limits::default() };
}

fn smaller_journals(plan: &mut Plan) {
    small_journals(plan);
    plan.limits.journal_bytes = 1 << 20;
}

pub fn begin(stage: &Stage) -> Transaction {
    engine(&stage.writer().unwrap()).connect(0).begin(Isolation::ReadCommitted)
}

pub async fn new_tree(stage: &Stage) -> TreeId {
    let mut transaction = begin(stage);
    let tree = transaction.create_tree().await.unwrap();
    transaction.commit().await.unwrap().wait().await.unwrap();
    tree
}

async fn tree_on_small_disks(stage: &Stage) -> TreeId {
    for node in stage.of_kind(Kind::Storage) {
        node.drive().change_conditions(|disk| disk.capacity = Some(DISK_BYTES));
    }
    stage.wait(2 * SECOND).await;
    new_tree(stage).await
}

/// Values that do not compress.
pub async fn insert(
    stage: &Stage,
    tree: TreeId,
    rows: Range<u32>,
    bytes: usize,
) -> Result<(), Error> {
    let (mut transaction, mut rng) = (begin(stage), Rng::new(rows.start.into()));
    transaction.check_room()?;
    for row in rows {
        let value: Vec<_> = (0..bytes / 8).flat_map(|_| rng.next_u64().to_le_bytes()).collect();
        transaction.put(tree, &row.to_be_bytes(), &value).await?;
    }
    transaction.commit().await?.wait().await
}

/// Inserts until that is refused for good, and not only until a merge ends. Returns the number of rows.
async fn fill(stage: &Stage, tree: TreeId, step: u32, bytes: usize) -> u32 {
    let (mut rows, mut refusals) = (0, 0);
    while refusals < 4 {
        match insert(stage, tree, rows..rows + step, bytes).await {
            Ok(()) => (rows, refusals) = (rows + step, 0),
            Err(error) => {
                assert_eq!(error, Error::DiskFull);
                refusals += 1;
                stage.wait(SECOND).await;
            }
        }
    }
    assert!(u64::from(rows) * bytes as u64 > DISK_BYTES / 4, "only {rows} rows fit");
    rows
}

pub async fn delete(
    stage: &Stage,
    tree: TreeId,
    rows: impl Iterator<Item = u32>,
) -> Result<(), Error> {
    let mut transaction = begin(stage);
    for row in rows {
        transaction.delete(tree, &row.to_be_bytes()).await?;
    }
    transaction.commit().await?.wait().await
}

pub async fn drop_tree(stage: &Stage, tree: TreeId) {
    let mut transaction = begin(stage);
    transaction.drop_tree(tree).await.unwrap();
    transaction.commit().await.unwrap().wait().await.unwrap();
}

async fn demand_room_back(stage: &Stage) {
    let used = |node: &ledgerline_sim::cluster::Node| -> u64 {
        node.drive().files().iter().map(|(_, size)| size).sum()
    };
    let are_empty = || stage.of_kind(Kind::Storage).iter().all(|it| used(it) < DISK_BYTES / 3);
    stage.until("the room comes back", are_empty).await;
    stage.wait(2 * SECOND).await;
    insert(stage, new_tree(stage).await, 0..4_000, 1000).await.unwrap();
    stage.demand_six_copies().await;
}

#[test]
fn a_commit_that_is_larger_than_the_disks_is_refused_and_leaves_nothing_on_them() {
    play_times(1, small_journals, async |stage| {
        let (tree, epoch) = (tree_on_small_disks(stage).await, stage.epoch());
        // The last is refused only once its leaves have been logged ahead.
        for (rows, bytes) in [(60_000, 1000), (600, 100_000), (28_000, 1000)] {
            assert_eq!(insert(stage, tree, 0..rows, bytes).await, Err(Error::DiskFull));
        }
        demand_room_back(stage).await;
        assert_eq!(stage.epoch(), epoch);
    });
}

#[test]
fn the_segments_of_empty_stripes_do_not_make_a_disk_seem_to_have_more_room() {
    let usable_bytes = |groups| {
        let usable = std::cell::Cell::new(0);
        let narrow = |plan: &mut Plan| {
            small_journals(plan);
            (plan.groups, plan.stripe_groups) = (groups, Some(1));
        };
        play_times(1, narrow, async |stage| {
            tree_on_small_disks(stage).await;
            usable.set(begin(stage).room_for_growth());
        });
        usable.get()
    };
    let (alone, beside_empty) = (usable_bytes(1), usable_bytes(8));
    assert!((alone / 2..=alone).contains(&beside_empty), "{beside_empty} against {alone}");
}

#[test]
fn a_large_deletion_on_nearly_full_disks_is_refused_and_a_drop_then_gives_the_room_back() {
    play_times(1, small_journals, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        let rows = fill(stage, tree, 20_000, 8).await;
        assert_eq!(delete(stage, tree, (0..rows).step_by(2)).await, Err(Error::DiskFull));
        assert_eq!(delete(stage, tree, 0..100).await, Ok(()));
        drop_tree(stage, tree).await;
        demand_room_back(stage).await;
    });
}

#[test]
fn the_room_of_long_values_comes_back_after_a_deletion_or_a_drop_though_the_writer_is_lost() {
    play_times(4, small_journals, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        let rows = fill(stage, tree, 1, 200_000).await;
        match stage.plan.seed % 2 {
            0 => delete(stage, tree, 0..rows).await.unwrap(),
            _ => drop_tree(stage, tree).await,
        }
        stage.restart(&[stage.writer().unwrap()]);
        stage.until("every node serves", || stage.is_serving()).await;
        demand_room_back(stage).await;
    });
}

/// No leaf is emptied, and each gets too few records to be folded on a roomy disk.
#[test]
fn deleting_scattered_rows_in_small_batches_leads_out_of_nearly_full_disks() {
    play_times(1, smaller_journals, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        let rows = fill(stage, tree, 1_000, 200).await;
        // Each pass takes about one row of every leaf.
        for first in 0..16 {
            let pass = Vec::from_iter((first..rows).step_by(32));
            for batch in pass.chunks(100) {
                let mut refusals = 0;
                while let Err(error) = delete(stage, tree, batch.iter().copied()).await {
                    refusals += 1;
                    assert!(error == Error::DiskFull && refusals < 60, "{error} in pass {first}");
                    stage.wait(SECOND).await;
                }
            }
        }
        stage.wait(30 * SECOND).await;
        insert(stage, tree, rows..rows + 1_000, 200).await.unwrap();
        stage.demand_six_copies().await;
    });
}

#[test]
fn truncating_again_and_again_does_not_fill_nearly_full_disks() {
    play_times(1, smaller_journals, async |stage| {
        let (tree, mut small) = (tree_on_small_disks(stage).await, new_tree(stage).await);
        fill(stage, tree, 1_000, 200).await;
        for _ in 0..1_500 {
            let mut transaction = begin(stage);
            transaction.drop_tree(small).await.unwrap();
            small = transaction.create_tree().await.unwrap();
            transaction.put(TreeId::CATALOG, b"small", &[7; 2_000]).await.unwrap();
            let ticket = transaction.commit().await.unwrap();
            stage.until("a truncation is durable", || ticket.check().is_some()).await;
        }
        drop_tree(stage, tree).await;
        demand_room_back(stage).await;
    });
}

#[test]
fn a_disk_that_has_no_room_to_flush_is_emptied_by_a_drop() {
    play_times(2, small_journals, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        insert(stage, tree, 0..50, 200_000).await.unwrap();
        stage.wait(10 * SECOND).await;
        let drive = stage.of_kind(Kind::Storage)[0].drive().clone();
        let used = || drive.files().iter().map(|(_, size)| size).sum::<u64>();
        let capacity = used() + (16 << 10);
        drive.change_conditions(|disk| disk.capacity = Some(capacity));
        for first in (1000..7000).step_by(500) {
            insert(stage, tree, first..first + 500, 1000).await.unwrap();
        }
        stage.wait(10 * SECOND).await;
        drop_tree(stage, tree).await;
        stage.until("the full disk is emptied", || used() < DISK_BYTES / 8).await;
        stage.demand_six_copies().await;
    });
}

/// Fills the volume while one disk is smaller than the others, and drops all but the first `kept_rows`.
/// Returns whether that disk then gives its room back.
async fn is_smaller_disk_emptied(stage: &Stage, smaller_by: u64, kept_rows: u32) -> bool {
    let tree = tree_on_small_disks(stage).await;
    let drive = stage.of_kind(Kind::Storage)[0].drive().clone();
    drive.change_conditions(|disk| disk.capacity = Some(DISK_BYTES - smaller_by));
    insert(stage, new_tree(stage).await, 0..kept_rows, 1000).await.unwrap();
    fill(stage, tree, 500, 1000).await;
    stage.wait(10 * SECOND).await;
    drop_tree(stage, tree).await;
    stage.restart(&[stage.writer().unwrap()]);
    let used = || drive.files().iter().map(|(_, size)| size).sum::<u64>();
    stage.within(120 * SECOND, || used() < DISK_BYTES / 2).await
}

/// The smaller disk has just room to rewrite one segment, whose layers all share their files.
#[test]
fn a_merge_leaves_room_to_give_back_what_it_has_replaced() {
    play_times(2, small_journals, async |stage| {
        assert!(is_smaller_disk_emptied(stage, 4 << 20, 4_000).await, "the disk stays full");
        stage.demand_six_copies().await;
    });
}

/// A known limit (W133): a node has to write a little in order to drop anything, and the writer keeps room
/// for that only on four copies.
#[test]
#[should_panic(expected = "the full disk keeps what was dropped")]
fn a_disk_that_is_quite_full_is_emptied_by_a_drop() {
    play_times(1, small_journals, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        insert(stage, tree, 0..50, 200_000).await.unwrap();
        stage.wait(10 * SECOND).await;
        let drive = stage.of_kind(Kind::Storage)[0].drive().clone();
        drive.change_conditions(|disk| disk.capacity = Some(DISK_BYTES / 8));
        drop_tree(stage, tree).await;
        let used = || drive.files().iter().map(|(_, size)| size).sum::<u64>();
        let is_emptied = stage.within(60 * SECOND, || used() < DISK_BYTES / 8).await;
        assert!(is_emptied, "the full disk keeps what was dropped");
    });
}

/// The same limit (W133), where the volume's own log fills a disk that is much smaller than the others.
#[test]
#[should_panic(expected = "the full disk keeps what was dropped")]
fn a_disk_that_the_volume_has_outgrown_is_emptied_by_a_drop() {
    play_times(4, small_journals, async |stage| {
        let is_emptied = is_smaller_disk_emptied(stage, 16 << 20, 8_000).await;
        assert!(is_emptied, "the full disk keeps what was dropped");
    });
}

/// Every segment keeps some rows, and all of them share their files.
#[test]
fn equal_disks_with_many_segments_take_inserts_again_after_a_drop() {
    let many_groups = |plan: &mut Plan| {
        small_journals(plan);
        plan.groups = 32;
    };
    play_times(4, many_groups, async |stage| {
        let (dropped, kept) = (tree_on_small_disks(stage).await, new_tree(stage).await);
        let (mut batches, mut refusals) = (0, 0);
        while refusals < 4 {
            let tree = [dropped, kept, dropped, kept, dropped][batches as usize % 5];
            if insert(stage, tree, batches * 250..(batches + 1) * 250, 1000).await.is_ok() {
                (batches, refusals) = (batches + 1, 0);
            } else {
                refusals += 1;
                stage.wait(SECOND).await;
            }
        }
        stage.wait(10 * SECOND).await;
        drop_tree(stage, dropped).await;
        stage.wait(300 * SECOND).await;
        let outcome = insert(stage, kept, 1_000_000..1_000_500, 1000).await;
        assert!(outcome != Err(Error::DiskFull), "inserts stay refused after the drop");
    });
}

fn groups_and_journal(groups: u32, journal_bytes: u64) -> impl Fn(&mut Plan) {
    move |plan| {
        small_journals(plan);
        (plan.groups, plan.limits.journal_bytes) = (groups, journal_bytes);
    }
}

/// Two trees that were given batches of rows in turn, until inserts were refused for good.
struct Filled {
    kept: TreeId,
    doomed: TreeId,
    doomed_rows: Vec<u32>,
}

impl Filled {
    const BATCH_BYTES: usize = 250_000;

    async fn new(stage: &Stage, disk_bytes: u64, kept_fifths: u32, row_bytes: usize) -> Self {
        for node in stage.of_kind(Kind::Storage) {
            node.drive().change_conditions(|disk| disk.capacity = Some(disk_bytes));
        }
        stage.wait(2 * SECOND).await;
        let (doomed, kept) = (new_tree(stage).await, new_tree(stage).await);
        let step = (Self::BATCH_BYTES / row_bytes) as u32;
        let (mut batches, mut refusals, mut doomed_rows) = (0, 0, Vec::new());
        while refusals < 4 {
            let tree = if batches * kept_fifths % 5 < kept_fifths { kept } else { doomed };
            let rows = batches * step..(batches + 1) * step;
            if let Err(error) = insert(stage, tree, rows.clone(), row_bytes).await {
                assert_eq!(error, Error::DiskFull);
                refusals += 1;
                stage.wait(SECOND).await;
            } else {
                doomed_rows.extend(rows.filter(|_| tree == doomed));
                (batches, refusals) = (batches + 1, 0);
            }
        }
        assert!(u64::from(batches) * Self::BATCH_BYTES as u64 > disk_bytes / 3, "too little fits");
        stage.wait(10 * SECOND).await;
        Self { kept, doomed, doomed_rows }
    }

    async fn delete_in_batches(&self, stage: &Stage, rows: &[u32]) {
        for batch in rows.chunks(100) {
            let mut refusals = 0;
            while let Err(error) = delete(stage, self.doomed, batch.iter().copied()).await {
                refusals += 1;
                assert!(error == Error::DiskFull && refusals < 60, "deletions stay refused");
                stage.wait(SECOND).await;
            }
        }
    }

    /// Empties no leaf.
    async fn delete_scattered_half(&self, stage: &Stage) {
        for first in 0..4 {
            let pass = Vec::from_iter(self.doomed_rows.iter().copied().skip(first).step_by(8));
            self.delete_in_batches(stage, &pass).await;
        }
    }

    async fn demand_inserts(&self, stage: &Stage) {
        let mut refusals = 0;
        while let Err(error) = insert(stage, self.kept, 9_000_000..9_000_250, 1000).await {
            refusals += 1;
            assert!(error == Error::DiskFull && refusals < 100, "inserts stay refused");
            stage.wait(SECOND).await;
        }
    }
}

/// Each byte of log takes room twice: for itself, and for the merge of the only segment.
#[test]
fn a_fast_load_into_one_segment_leaves_room_to_merge_it_after_a_drop() {
    play_times(2, groups_and_journal(1, 1 << 20), async |stage| {
        let filled = Filled::new(stage, 24 << 20, 3, 200).await;
        drop_tree(stage, filled.doomed).await;
        filled.demand_inserts(stage).await;
    });
}

/// Each merge leaves a sixty-fourth of every file dead, and adds a file with its parity.
#[test]
fn merges_of_many_segments_leave_the_room_that_deletions_need() {
    play_times(1, groups_and_journal(64, 1 << 20), async |stage| {
        let filled = Filled::new(stage, 24 << 20, 0, 1000).await;
        filled.delete_in_batches(stage, &filled.doomed_rows).await;
        filled.demand_inserts(stage).await;
    });
}

/// The image of a leaf of such rows is an eighth larger than their records, and the records that remove
/// them are tiny.
#[test]
fn folding_does_not_take_the_room_that_deletions_need_and_gives_back_that_of_long_rows() {
    play_times(2, groups_and_journal(1, 2 << 20), async |stage| {
        let filled = Filled::new(stage, 64 << 20, 0, 1000).await;
        filled.delete_scattered_half(stage).await;
        filled.demand_inserts(stage).await;
    });
}

/// No node learns that an insert was refused for being larger than what is spare (W540).
#[test]
fn scattered_deletions_make_room_for_an_insert_that_is_larger_than_what_is_spare() {
    play_times(2, groups_and_journal(1, 2 << 20), async |stage| {
        let filled = Filled::new(stage, 32 << 20, 3, 1000).await;
        filled.delete_scattered_half(stage).await;
        filled.demand_inserts(stage).await;
    });
}

#[test]
fn an_idle_node_folds_scattered_deletions_only_if_room_is_tight_and_then_comes_to_rest() {
    for is_tight in [true, false] {
        play_times(1, groups_and_journal(1, 2 << 20), async |stage| {
            let filled = Filled::new(stage, 32 << 20, 3, 1000).await;
            let nodes = stage.of_kind(Kind::Storage);
            for node in nodes.iter().filter(|_| !is_tight) {
                node.drive().change_conditions(|disk| disk.capacity = Some(64 << 20));
            }
            stage.wait(10 * SECOND).await;
            let held = stage.gauge("storage_live_bytes");
            filled.delete_scattered_half(stage).await;
            stage.wait(30 * SECOND).await;
            assert_eq!(stage.gauge("storage_live_bytes") < held - held / 8, is_tight);

            let files = || Vec::from_iter(nodes.iter().map(|node| node.drive().files()));
            let at_rest = files();
            stage.always("no file is rewritten", 30 * SECOND, || files() == at_rest).await;
        });
    }
}

/// A known limit (W580): the small commits take too little to use up the spare room, and leave no node idle.
/// The fill may end a batch early, so the insert is as large as two.
#[test]
#[should_panic(expected = "inserts stay refused")]
fn scattered_deletions_make_room_for_a_large_insert_while_small_commits_go_on() {
    play_times(8, groups_and_journal(1, 2 << 20), async |stage| {
        let filled = Filled::new(stage, 32 << 20, 3, 1000).await;
        filled.delete_scattered_half(stage).await;
        let mut refusals = 0;
        while let Err(error) = insert(stage, filled.kept, 9_000_000..9_000_500, 1000).await {
            assert_eq!(error, Error::DiskFull);
            refusals += 1;
            assert!(refusals < 100, "inserts stay refused");
            let row = 8_000_000 + refusals;
            insert(stage, filled.kept, row..row + 1, 8).await.unwrap();
            stage.wait(SECOND).await;
        }
    });
}

/// Writes are refused before they would take the last spare byte, so no disk calls itself short.
#[test]
fn log_that_is_held_for_an_absent_archive_gives_way_once_writes_are_refused() {
    overwrite_without_the_archive(400);
}

#[test]
fn log_that_is_held_for_an_absent_archive_gives_way_to_commits_that_nearly_fill_a_batch() {
    overwrite_without_the_archive(900);
}

fn overwrite_without_the_archive(rows: u32) {
    let archived = |plan: &mut Plan| {
        small_journals(plan);
        // The limit is never reached. A plan that has one expects gaps.
        plan.archive =
            Some(ArchivePlan { little_held_bytes: Some(1 << 30), ..ArchivePlan::LASTING });
    };
    play_times(2, archived, async |stage| {
        let tree = tree_on_small_disks(stage).await;
        stage.site().bucket.set_conditions(BucketConditions { down: true, ..FAIR_WEATHER });
        // Each round writes other values over almost the same rows.
        let overwrite = async |round: u32| insert(stage, tree, round..round + rows, 1000).await;
        let (mut round, mut refusals) = (0, 0);
        while refusals < 4 {
            match overwrite(round).await {
                Ok(()) => (round, refusals) = (round + 1, 0),
                Err(error) => {
                    assert_eq!(error, Error::DiskFull);
                    refusals += 1;
                }
            }
            stage.wait(SECOND / 4).await;
        }
        stage.wait(90 * SECOND).await;
        for round in round..2 * round {
            assert_eq!(overwrite(round).await, Ok(()));
            stage.wait(SECOND / 4).await;
        }
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_whole_archive().await;
    });
}

#[test]
fn standbys_give_their_room_up_before_a_write_is_refused_and_return_when_there_is_more() {
    let rows_that_fit = |policy| {
        let fitted = std::cell::Cell::new(0);
        let fleet = |plan: &mut Plan| {
            smaller_journals(plan);
            (plan.nodes_by_zone, plan.groups, plan.repair.standbys) = ([3; 3], 9, policy);
        };
        play_times(1, fleet, async |stage| {
            let tree = tree_on_small_disks(stage).await;
            let kept = standbys(stage).len();
            assert_eq!(kept, if policy == StandbyPolicy::Always { 27 } else { 0 });
            let mut rows = 0;
            while insert(stage, tree, rows..rows + 250, 1000).await.is_ok() {
                rows += 250;
                stage.wait(SECOND / 4).await;
            }
            assert_eq!(standbys(stage), []);
            fitted.set(rows);
            for node in stage.of_kind(Kind::Storage) {
                node.drive().change_conditions(|disk| disk.capacity = Some(4 * DISK_BYTES));
            }
            await_ready(stage, kept as u32).await;
        });
        fitted.get()
    };
    let (without, with) =
        (rows_that_fit(StandbyPolicy::ZoneOut), rows_that_fit(StandbyPolicy::Always));
    println!("{with} rows fit with standbys, and {without} without");
    assert!(with >= without * 9 / 10);
}

#[test]
fn standbys_give_their_room_up_to_one_write_that_is_larger_than_their_margin() {
    let fleet = |plan: &mut Plan| {
        smaller_journals(plan);
        (plan.nodes_by_zone, plan.groups, plan.repair.standbys) =
            ([3; 3], 9, StandbyPolicy::Always);
    };
    play_times(1, fleet, async |stage| {
        let (tree, mut rows) = (tree_on_small_disks(stage).await, 0);
        while begin(stage).room_for_growth() > 7 << 20 {
            insert(stage, tree, rows..rows + 5, 100_000).await.unwrap();
            rows += 5;
            stage.wait(SECOND / 2).await;
        }
        assert_eq!(insert(stage, tree, rows..rows + 500, 100_000).await, Err(Error::DiskFull));
        stage.wait(2 * SECOND).await;
        assert!(standbys(stage).len() > 18, "a write that can never fit has cost standbys");
        assert_eq!(insert(stage, tree, rows..rows + 50, 100_000).await, Ok(()));
    });
}

#[test]
fn a_tree_that_is_dropped_under_a_snapshot_gives_its_room_back_once_that_ends() {
    play_times(1, groups_and_journal(4, 2 << 20), async |stage| {
        let filled = Filled::new(stage, 32 << 20, 4, 1000).await;
        let held = stage.gauge("storage_live_bytes");
        let mut report = engine(&stage.replicas()[0]).connect(0).begin(Isolation::RepeatableRead);
        let snapshot = report.statement().unwrap();
        report.get(&snapshot, filled.kept, b"").await.unwrap();
        drop_tree(stage, filled.doomed).await;
        stage.wait(40 * SECOND).await;
        drop((snapshot, report));
        let is_back = || stage.gauge("storage_live_bytes") < held - held / 6;
        stage.until("the room comes back", is_back).await;
    });
}

fn a_spare_in_each_zone(plan: &mut Plan) {
    smaller_journals(plan);
    (plan.groups, plan.nodes_by_zone) = (3, [3; 3]);
}

#[test]
fn a_nearly_full_voter_gives_its_seats_to_a_neighbour_once_writes_need_it() {
    play_times(2, a_spare_in_each_zone, async |stage| {
        let tree = new_tree(stage).await;
        insert(stage, tree, 0..100, 1000).await.unwrap();
        stage.wait(5 * SECOND).await;
        let crowded = stage.voters(0)[0].clone();
        let used: u64 = crowded.drive().files().iter().map(|(_, size)| size).sum();
        crowded.drive().change_conditions(|disk| disk.capacity = Some(used + (1 << 20)));
        stage.wait(5 * SECOND).await;
        stage.power_off(&stage.storage_in(2));
        stage.wait(20 * SECOND).await;
        assert_eq!(insert(stage, tree, 100..200, 1000).await, Ok(()));
    });
}

#[test]
fn a_new_node_is_given_no_more_seats_than_its_disk_has_room_for() {
    play_times(1, a_spare_in_each_zone, async |stage| {
        let (tree, small) = (new_tree(stage).await, stage.storage_in(0).remove(0));
        small.power_off();
        for first in (0..9000).step_by(500) {
            insert(stage, tree, first..first + 500, 1000).await.unwrap();
        }
        stage.until("it is replaced", || stage.segments_on(&small) == 0).await;
        stage.wipe(std::slice::from_ref(&small));
        small.drive().change_conditions(|disk| disk.capacity = Some(8 << 20));
        stage.boot(&small);
        let fleet = || stage.writer().unwrap().status().unwrap().fleet.unwrap();
        let has_room = || fleet().storage.iter().all(|it| !it.health.short_of_room);
        stage.always("every disk has room", 30 * SECOND, has_room).await;
    });
}

#[test]
fn a_node_of_the_same_size_takes_its_share_of_nearly_full_disks() {
    let larger_journals = |plan: &mut Plan| {
        a_spare_in_each_zone(plan);
        plan.limits.journal_bytes = 4 << 20;
    };
    play_times(1, larger_journals, async |stage| {
        let (tree, spares) = (tree_on_small_disks(stage).await, stage.nodes("a3 b3 c3"));
        for spare in &spares {
            spare.power_off();
            stage.until("it is replaced", || stage.segments_on(spare) == 0).await;
        }
        let rows = fill(stage, tree, 250, 1000).await;
        stage.wipe(&spares);
        stage.restart(&spares);
        stage.wait(40 * SECOND).await;
        for first in (rows..rows + rows / 6).step_by(250) {
            assert_eq!(insert(stage, tree, first..first + 250, 1000).await, Ok(()));
            stage.wait(SECOND).await;
        }
    });
}

#[test]
fn new_groups_keep_away_from_nearly_full_nodes() {
    let small_groups = |plan: &mut Plan| {
        a_spare_in_each_zone(plan);
        plan.group_bytes = 1 << 16;
    };
    play_times(1, small_groups, async |stage| {
        let (tree, crowded) = (new_tree(stage).await, stage.nodes("a1 b1 c1"));
        stage.wait(5 * SECOND).await;
        for node in &crowded {
            let used: u64 = node.drive().files().iter().map(|(_, size)| size).sum();
            node.drive().change_conditions(|disk| disk.capacity = Some(used + (1 << 20)));
        }
        stage.wait(10 * SECOND).await;
        let groups = || stage.recorded().unwrap().layout.groups.len() as u32;
        let before = groups();
        let load = async {
            for first in (0..400).step_by(20) {
                insert(stage, tree, first..first + 20, 1000).await.unwrap();
            }
        };
        let keep_away =
            || (before..groups()).flat_map(|it| stage.voters(it)).all(|it| !crowded.contains(&it));
        futures::join!(load, stage.always("new groups keep away", 5 * SECOND, keep_away));
        assert!(groups() > before);
    });
}

#[test]
fn a_refused_load_makes_no_busy_node_rewrite_its_segments() {
    play_times(1, groups_and_journal(1, 2 << 20), async |stage| {
        let tree = tree_on_small_disks(stage).await;
        for first in (0..14_000).step_by(500) {
            insert(stage, tree, first..first + 500, 1000).await.unwrap();
            stage.wait(SECOND / 2).await;
        }
        stage.wait(20 * SECOND).await;
        let drive = stage.of_kind(Kind::Storage)[0].drive().clone();
        let largest = || drive.files().into_iter().max_by_key(|&(_, size)| size);
        let before = largest();
        assert_eq!(insert(stage, tree, 20_000..38_000, 1000).await, Err(Error::DiskFull));
        for row in 40_000..40_020 {
            insert(stage, tree, row..row + 1, 200).await.unwrap();
            stage.wait(SECOND).await;
        }
        assert_eq!(largest(), before);
    });
}
