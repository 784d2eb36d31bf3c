//! Key filters that outlast their node's process, and those of the leaves that splits make (R14).

use std::time::Duration;

use ledgerline_log::PageId;
use ledgerline_log::page::KeyHash;

use crate::fleet::{Fleet, simulate};
use crate::model::{GROUPS, PAGES};

const PROBES_BY_PAGE: &str = r#"storage_probes_total{by="page"}"#;
const LOADED: &str = "storage_filters_loaded";
const BACKGROUND_BYTES: &str = r#"storage_disk_read_bytes_total{for="background"}"#;
/// Long enough for the node to restore its filters, or to save them.
const A_WHILE: Duration = Duration::from_millis(500);

/// Leaves node 0 with a saved filter for every page. It makes none in bulk, so later ones come from the disk.
async fn save_all(fleet: &mut Fleet) {
    fleet.model.has_keys = true;
    (fleet.limits.cache_bytes, fleet.limits.unfiltered_probes) = (4 << 20, u64::MAX);
    fleet.machines[0].kill();
    fleet.start_and_admit(0).await;
    fleet.churn(1500, &[0]).await;
    fleet.until_flushed(0).await;
    assert_eq!(count_reads_for_new_keys(fleet).await, PAGES);
    fleet.sim.sleep(A_WHILE).await;
    assert_eq!(fleet.files(0, "filters").len(), GROUPS as usize);
}

async fn count_reads_for_new_keys(fleet: &mut Fleet) -> u64 {
    let (before, head) = (fleet.metric(0, PROBES_BY_PAGE), fleet.durable);
    for page in (0..PAGES).map(PageId) {
        let new_key = KeyHash(fleet.sim.rng().next_u64());
        assert_eq!(fleet.probe(0, (page, new_key), head).await, Ok(false));
    }
    fleet.metric(0, PROBES_BY_PAGE) - before
}

/// Asks for each page's newest key and for its oldest. The first probe of a key that is there renews the filter.
async fn find_keys(fleet: &mut Fleet) {
    let head = fleet.durable;
    for page in (0..PAGES).map(PageId) {
        let keys = Vec::from_iter(fleet.model.page(page, head).key_hashes());
        for &key in keys.first().into_iter().chain(keys.last()) {
            assert_eq!(fleet.probe(0, (page, key), head).await, Ok(true));
        }
    }
}

async fn restart(fleet: &mut Fleet) {
    fleet.machines[0].power_off();
    fleet.start_and_admit(0).await;
    fleet.sim.sleep(A_WHILE).await;
}

#[test]
fn after_a_loss_of_power_no_page_is_read_for_a_new_key() {
    for (seed, batches) in [(0, 0), (1, 5), (2, 40), (3, 150)] {
        simulate(seed, 1, async |fleet| {
            save_all(fleet).await;
            fleet.churn(batches, &[0]).await;
            restart(fleet).await;
            assert!(fleet.metric(0, LOADED) > PAGES / 2);
            assert!(count_reads_for_new_keys(fleet).await < PAGES / 10);
            find_keys(fleet).await;
        });
    }
}

#[test]
fn filters_of_leaves_that_have_just_changed_are_saved_too_once_those_changes_are_flushed() {
    simulate(1, 1, async |fleet| {
        fleet.model.has_keys = true;
        (fleet.limits.cache_bytes, fleet.limits.unfiltered_probes) = (4 << 20, u64::MAX);
        (fleet.limits.fold_bytes, fleet.limits.flush_age) = (4096, 8 * A_WHILE);
        restart(fleet).await;
        fleet.churn(1500, &[0]).await;
        fleet.until_flushed(0).await;
        fleet.commit(10, &[0]).await;
        assert_eq!(count_reads_for_new_keys(fleet).await, PAGES);
        fleet.sim.sleep(2 * A_WHILE).await;
        assert!(fleet.files(0, "filters").iter().all(|name| name.ends_with(".new")));

        fleet.until_flushed(0).await;
        fleet.sim.sleep(2 * A_WHILE).await;
        restart(fleet).await;
        count_reads_for_new_keys(fleet).await;
        assert_eq!(fleet.metric(0, "storage_unfiltered_probes"), 0);
        find_keys(fleet).await;
    });
}

#[test]
fn filters_that_are_up_to_date_are_restored_without_reading_a_layer() {
    simulate(1, 1, async |fleet| {
        save_all(fleet).await;
        restart(fleet).await;
        assert_eq!(fleet.metric(0, LOADED), PAGES);
        assert_eq!(fleet.metric(0, BACKGROUND_BYTES), 0);
    });
}

#[test]
fn restored_filters_have_the_keys_of_later_layers_whether_those_are_records_or_images() {
    for (seed, fold_bytes) in [(0, 8), (1, 128), (2, 4096)] {
        simulate(seed, 1, async |fleet| {
            fleet.limits.fold_bytes = fold_bytes;
            save_all(fleet).await;
            let files = fleet.files(0, "filters");
            fleet.churn(60, &[0]).await;
            fleet.until_flushed(0).await;
            assert!(fleet.files(0, "filters").iter().any(|name| files.contains(name)));
            restart(fleet).await;
            find_keys(fleet).await;
        });
    }
}

#[test]
fn a_damaged_or_shortened_file_denies_no_key_and_is_replaced() {
    for seed in 0..8 {
        simulate(seed, 1, async |fleet| {
            fleet.limits.step_bytes = 128;
            save_all(fleet).await;
            let (drive, mut rng) = (fleet.machines[0].drive(), fleet.sim.rng());
            let disk = fleet.machines[0].process().unwrap().disk();
            for (name, size) in drive.files().into_iter().filter(|it| it.0.contains("filters")) {
                let offset = rng.range(0..size);
                if seed % 2 == 0 {
                    (offset..size).for_each(|at| drive.flip_bit(&name, at, rng.below(8) as u8));
                } else {
                    let file = disk.open(&name).await.unwrap();
                    file.truncate(offset).await.unwrap();
                    file.sync().await.unwrap();
                }
            }
            restart(fleet).await;
            assert!(fleet.metric(0, LOADED) < PAGES);
            find_keys(fleet).await;
            fleet.sim.sleep(A_WHILE).await;
            restart(fleet).await;
            assert!(fleet.metric(0, LOADED) > PAGES * 3 / 4);
        });
    }
}

#[test]
fn a_file_in_which_only_a_filters_bits_have_changed_denies_no_key() {
    simulate(1, 1, async |fleet| {
        save_all(fleet).await;
        let drive = fleet.machines[0].drive();
        for (name, size) in drive.files().into_iter().filter(|it| it.0.contains("filters")) {
            // A file ends with its last filter, of 32 bytes or more, and a checksum of four.
            for offset in size - 36..size - 4 {
                (0..8).for_each(|bit| drive.flip_bit(&name, offset, bit));
            }
        }
        restart(fleet).await;
        assert!(fleet.metric(0, LOADED) < PAGES);
        find_keys(fleet).await;
    });
}

#[test]
fn a_file_counts_only_under_its_own_name_and_is_removed_if_it_is_ahead_of_the_layers() {
    simulate(1, 1, async |fleet| {
        save_all(fleet).await;
        fleet.churn(20, &[0]).await;
        fleet.until_flushed(0).await;
        let disk = fleet.machines[0].process().unwrap().disk();
        let mut names = Vec::new();
        for (name, step) in fleet.files(0, "filters").iter().zip([1, 1 << 20].repeat(2)) {
            let (start, upto) = name.rsplit_once('-').unwrap();
            names.push(format!("{start}-{:016x}", u64::from_str_radix(upto, 16).unwrap() + step));
            disk.rename(name, names.last().unwrap()).await.unwrap();
        }
        disk.sync_names().await.unwrap();
        fleet.machines[0].power_off();
        fleet.start(0).await;
        assert!(!fleet.files(0, "filters").contains(&names[1]));
        fleet.assign(0).await;
        fleet.sim.sleep(A_WHILE).await;
        assert_eq!(fleet.metric(0, LOADED), 0);
        assert_eq!(fleet.files(0, "filters"), [""; 0]);
    });
}

#[test]
fn a_segment_that_gets_few_of_the_probes_is_not_saved() {
    simulate(1, 1, async |fleet| {
        fleet.model.has_keys = true;
        fleet.churn(500, &[0]).await;
        fleet.until_flushed(0).await;
        let head = fleet.durable;
        for page in [0; 1000].into_iter().chain(0..PAGES).map(PageId) {
            fleet.probe(0, (page, KeyHash(0)), head).await.unwrap();
        }
        fleet.sim.sleep(A_WHILE).await;
        assert_eq!(fleet.files(0, "filters").len(), 1);
    });
}

#[test]
fn a_node_that_is_short_of_room_removes_its_saved_filters() {
    simulate(1, 1, async |fleet| {
        save_all(fleet).await;
        let drive = fleet.machines[0].drive();
        let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
        drive.change_conditions(|disk| disk.capacity = Some(used + fleet.limits.journal_bytes / 2));
        fleet.sim.sleep(2 * A_WHILE).await;
        assert_eq!(fleet.files(0, "filters"), [""; 0]);
    });
}

#[test]
fn a_new_leaf_of_a_tree_that_is_probed_gets_its_filter_from_the_record_that_makes_it() {
    simulate(1, 1, async |fleet| {
        fleet.limits.unfiltered_probes = u64::MAX;
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        for leaf in 0..3 {
            let page = PageId(1 + leaf * u64::from(GROUPS));
            let batch = fleet.model.fill(page);
            let head = batch.header.lsn;
            fleet.send(0, fleet.append(vec![batch]));
            fleet.until_it_has(0, head).await;
            fleet.durable = head;
            assert_eq!(fleet.probe(0, (page, KeyHash(7)), head).await, Ok(false));
            assert_eq!(fleet.metric(0, PROBES_BY_PAGE), 1 + leaf);
            assert_eq!(fleet.probe(0, (page, KeyHash::of(&[0])), head).await, Ok(true));
        }
    });
}
