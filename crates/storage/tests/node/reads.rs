//! What page reads ask of the disk, and what a node does when it gets more than it can serve.

use std::cmp::Reverse;
use std::time::Duration;

use ledgerline_log::PageId;
use ledgerline_protocol::message::{ReadPage, Refusal, ReplyBody, RequestBody};
use ledgerline_storage::inspect;

use crate::fleet::{Fleet, simulate};
use crate::model::{GROUPS, PAGES, group_of};

const PAGE_READS: &str = r#"storage_disk_reads_total{for="pages"}"#;
const BACKGROUND_READS: &str = r#"storage_disk_reads_total{for="background"}"#;

/// Leaves node 0 just started, with several layers in each segment and no merge to do.
async fn fill_and_restart(fleet: &mut Fleet) {
    fleet.churn(1500, &[0]).await;
    loop {
        fleet.until_flushed(0).await;
        fleet.sim.sleep(Duration::from_secs(3)).await;
        // Merges may just have left the segments with a layer or two.
        if fleet.metric(0, "storage_layers") > 2 * u64::from(GROUPS) {
            break;
        }
        fleet.churn(50, &[0]).await;
    }
    fleet.machines[0].kill();
    fleet.limits.cache_bytes = 4 << 20;
    fleet.start_and_admit(0).await;
}

/// Sends the reads all at once, and gives the answers.
async fn read_at_once(fleet: &Fleet, count: u64) -> Vec<Result<(), Refusal>> {
    let heard = &fleet.nodes[0].heard;
    heard.lock().others.clear();
    for id in 0..count {
        let (page, group) = (PageId(id % PAGES), group_of(PageId(id % PAGES)));
        let upto = fleet.model.tail(group, fleet.durable);
        fleet.send(0, RequestBody::ReadPage(ReadPage { id, group, page, upto }));
    }
    let all = || (heard.lock().others.len() as u64 == count).then_some(());
    fleet.until("an answer to every read", || {}, all).await;
    let outcome = |answer: &ReplyBody| match answer {
        ReplyBody::Page { page, .. } => page.clone().map(drop),
        other => panic!("{other:?}"),
    };
    heard.lock().others.iter().map(|reply| outcome(&reply.body)).collect()
}

#[test]
fn a_node_starts_without_reading_a_layer_and_then_reads_one_block_for_a_page() {
    for seed in 0..16 {
        simulate(seed, 1, async |fleet| {
            // How many layers the last merges have left is a matter of chance.
            for _ in 0..10 {
                fill_and_restart(fleet).await;
                assert_eq!(fleet.metric(0, PAGE_READS) + fleet.metric(0, BACKGROUND_READS), 0);
                if fleet.metric(0, "storage_layers") > 8 {
                    break;
                }
            }
            assert!(fleet.metric(0, "storage_layers") > 8);
            let head = fleet.durable;
            fleet.check_pages(0, head).await;

            // Now the index and the recent records are in memory.
            let before = fleet.metric(0, PAGE_READS);
            fleet.check_pages(0, head).await;
            assert!(fleet.metric(0, PAGE_READS) - before <= PAGES);
        });
    }
}

#[test]
fn a_layer_is_preloaded_only_once_reads_have_missed_its_records() {
    simulate(1, 1, async |fleet| {
        fill_and_restart(fleet).await;
        fleet.sim.sleep(Duration::from_secs(3)).await;
        assert_eq!(fleet.metric(0, "storage_preloaded_layers"), 0);
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
        fleet.sim.sleep(Duration::from_secs(1)).await;
        let preloaded = fleet.metric(0, "storage_preloaded_layers");
        assert!((1..=fleet.metric(0, "storage_layers")).contains(&preloaded), "{preloaded}");
    });
}

#[test]
fn cached_records_stay_right_through_flushes_and_merges_and_for_old_snapshots() {
    for seed in 0..4 {
        simulate(seed, 1, async |fleet| {
            fill_and_restart(fleet).await;
            for round in 0..12 {
                // Reads arrive while flushes are under way, as well as between them.
                for _ in 0..20 {
                    match round % 3 {
                        0 => fleet.commit(10, &[0]).await,
                        _ => fleet.churn(10, &[0]).await,
                    }
                    let (page, head) = (PageId(fleet.sim.rng().range(0..PAGES)), fleet.durable);
                    assert_eq!(fleet.read(0, page, head).await, Ok(()));
                }
                let (floor, head) = (fleet.floor, fleet.durable);
                fleet.check_pages(0, floor).await;
                fleet.check_pages(0, head).await;
            }
        });
    }
}

/// Flushes extend a page's cached records while a merge runs. If the merge took those into an image,
/// its layer would have a base from after its own end, which no snapshot in between could start from.
#[test]
fn a_merge_takes_no_cached_record_that_is_later_than_its_layers() {
    const SNAPSHOTS_PER_ROUND: usize = 8;
    for (seed, fold_bytes, layers) in (0..4).flat_map(|seed| [(seed, 32, 3), (seed, 16, 6)]) {
        simulate(seed, 1, async |fleet| {
            // Flushes are frequent, merges are slow, and a few records earn a page an image.
            (fleet.limits.flush_bytes, fleet.limits.step_bytes) = (2 << 10, 64);
            (fleet.limits.fold_bytes, fleet.limits.layers) = (fold_bytes, layers);
            fill_and_restart(fleet).await;
            let latency = Duration::from_millis(2);
            fleet.machines[0].drive().change_conditions(|disk| disk.latency = latency..2 * latency);
            for _ in 0..20 {
                let mut snapshots = Vec::new();
                for _ in 0..SNAPSHOTS_PER_ROUND {
                    fleet.commit(10, &[0]).await;
                    snapshots.push(fleet.durable);
                }
                for snapshot in snapshots.into_iter().rev() {
                    fleet.check_pages(0, snapshot).await;
                }
            }
        });
    }
}

#[test]
fn reads_wait_for_the_disk_side_by_side_and_those_that_have_waited_too_long_are_refused() {
    simulate(2, 1, async |fleet| {
        fill_and_restart(fleet).await;
        assert!(read_at_once(fleet, PAGES).await.iter().all(Result::is_ok));
        let latency = Duration::from_millis(50);
        fleet.machines[0].drive().change_conditions(|disk| disk.latency = latency..2 * latency);
        // One after another, these would take two seconds.
        assert!(read_at_once(fleet, 30).await.iter().all(Result::is_ok));

        let answers = read_at_once(fleet, 5000).await;
        let refused = answers.iter().filter(|&&it| it == Err(Refusal::TryAnother)).count();
        assert!((4000..4950).contains(&refused), "{refused}");
        assert_eq!(fleet.metric(0, "storage_reads_shed"), refused as u64);
        assert!(read_at_once(fleet, 30).await.iter().all(Result::is_ok));
    });
}

/// Takes the largest file that starts with a layer in use, as merges leave dead ones. Gives its name.
async fn spoil_first_block_of_a_large_layer(fleet: &Fleet) -> String {
    let machine = &fleet.machines[0];
    let (drive, disk) = (machine.drive(), machine.start().disk());
    let mut files = drive.files();
    files.retain(|(name, _)| name.contains("layers"));
    files.sort_by_key(|&(_, size)| Reverse(size));
    for (name, _) in files {
        drive.flip_bit(&name, 10, 0);
        if inspect(&*disk, true).await.unwrap().bad_layers() == 1 {
            machine.power_off();
            return name;
        }
        drive.flip_bit(&name, 10, 0);
    }
    panic!("no file starts with a layer that is in use");
}

#[test]
fn a_block_that_cannot_be_mended_costs_only_its_own_pages_and_stops_no_merge_above_it() {
    simulate(3, 1, async |fleet| {
        fill_and_restart(fleet).await;
        fleet.machines[0].power_off();
        let spoiled = spoil_first_block_of_a_large_layer(fleet).await;
        fleet.machines[0].drive().flip_bit(&spoiled.replace("layers", "parity"), 0, 0);
        fleet.start_and_admit(0).await;

        for _ in 0..2 {
            let refused = read_at_once(fleet, PAGES).await.into_iter().filter(Result::is_err);
            assert!((refused.count() as u64) < PAGES / u64::from(GROUPS));
            fleet.churn(1500, &[0]).await;
        }
        fleet.until_flushed(0).await;
        assert_eq!(fleet.metric(0, "storage_bad_layers"), 1);
        assert!(fleet.metric(0, "storage_layers") <= 4 * 6);
    });
}
