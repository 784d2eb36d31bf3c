//! Files that are removed or replaced under a running node.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use ledgerline_log::PageId;
use ledgerline_simhost::{DiskConditions, DiskImage, FailedSync};

use crate::fleet::{Fleet, simulate};
use crate::model::PAGES;

const SECOND: Duration = Duration::from_secs(1);

/// Leaves the node with layers, and nothing more to write.
async fn fill(fleet: &mut Fleet) {
    fleet.churn(300, &[0]).await;
    // The second time takes the frame in which an idle node notes its durable point.
    for _ in 0..2 {
        fleet.until_flushed(0).await;
        fleet.sim.sleep(3 * SECOND).await;
    }
}

async fn remove(fleet: &Fleet, part: &str) {
    let disk = fleet.machines[0].process().unwrap().disk();
    for name in fleet.files(0, part) {
        disk.remove(&name).await.unwrap();
    }
    disk.sync_names().await.unwrap();
}

async fn restarts_with_all_pages(fleet: &mut Fleet) {
    let id = fleet.id(0);
    fleet.machines[0].power_off();
    fleet.start(0).await;
    assert_eq!(fleet.id(0), id, "the disk was condemned");
    let head = fleet.durable;
    fleet.check_pages(0, head).await;
}

fn contents(image: &DiskImage) -> Vec<(&str, Option<Vec<u8>>)> {
    image.names().map(|name| (name, image.read(name))).collect()
}

#[test]
fn a_folder_that_is_put_back_under_a_running_node_halts_it_and_is_left_alone() {
    simulate(0, 1, async |fleet| {
        fill(fleet).await;
        let machine = fleet.machines[0].clone();
        let old = machine.drive().image();
        fill(fleet).await;

        // As if the copy took no time, so that the journal is never seen to be missing.
        machine.pause();
        remove(fleet, "").await;
        let disk = machine.process().unwrap().disk();
        for (name, bytes) in contents(&old) {
            let file = disk.create(name).await.unwrap();
            file.write_at(0, &bytes.unwrap()).await.unwrap();
            file.sync().await.unwrap();
        }
        disk.sync_names().await.unwrap();
        machine.resume();
        fleet.sim.sleep(10 * SECOND).await;
        assert!(contents(&machine.drive().image()) == contents(&old), "the folder was changed");
        assert!(machine.halted().is_some());
    });
}

/// Some or all files of an old copy are put back, in place or not, under a node that may write on.
#[test]
fn a_mixed_folder_is_condemned_or_has_all_that_it_acknowledged() {
    let mut verdicts = BTreeSet::new();
    for seed in 0..120 {
        simulate(seed, 1, async |fleet| {
            let (machine, rng) = (fleet.machines[0].clone(), &mut fleet.sim.rng());
            fleet.churn(60, &[0]).await;
            let old = machine.drive().image();
            if rng.chance(0.5) {
                fleet.assign(0).await;
            }
            fleet.churn(if rng.chance(0.5) { 2 } else { 100 }, &[0]).await;

            machine.pause();
            let disk = machine.process().unwrap().disk();
            let (share, in_place) = (if seed % 2 == 0 { 1.0 } else { 0.4 }, seed % 4 < 2);
            for name in fleet.files(0, "") {
                let is_kept = in_place && old.read(&name).is_some();
                if !is_kept && rng.chance(0.5) {
                    disk.remove(&name).await.ok();
                }
            }
            for (name, bytes) in contents(&old).into_iter().filter(|_| rng.chance(share)) {
                let file = match disk.open(name).await {
                    Ok(file) if in_place => file,
                    _ => disk.create(name).await.unwrap(),
                };
                file.truncate(0).await.unwrap();
                file.write_at(0, &bytes.unwrap()).await.unwrap();
                file.sync().await.unwrap();
            }
            disk.sync_names().await.unwrap();
            machine.resume();

            // The node looks at its folder, and may halt, while the leader waits for it.
            let (sim, mut acknowledged) = (fleet.sim.clone(), fleet.durable);
            let more = if rng.chance(0.5) { 3 } else { 100 };
            let halt = async {
                while machine.halted().is_none() {
                    sim.sleep(SECOND / 100).await;
                }
            };
            let work = async {
                for _ in 0..more {
                    fleet.churn(1, &[0]).await;
                    acknowledged = fleet.durable;
                }
            };
            select(pin!(work), pin!(halt)).await;
            if rng.chance(0.7) {
                fleet.sim.sleep(5 * SECOND).await;
            }
            let id = fleet.id(0);
            fleet.record_mark(0).await;
            machine.power_off();
            fleet.start(0).await;
            verdicts.insert(fleet.id(0) == id);
            if fleet.id(0) == id {
                fleet.assign(0).await;
                fleet.fresh_ack(0).await;
                assert!(fleet.has(0, acknowledged), "seed {seed} lacks what it acknowledged");
                for page in (0..PAGES).map(PageId) {
                    // A layer may be damaged, and is then refused. The bytes are checked.
                    _ = fleet.read(0, page, acknowledged).await;
                }
            }
        });
    }
    assert_eq!(verdicts.len(), 2);
}

#[test]
fn a_folder_that_is_emptied_during_a_rescue_is_given_no_manifest() {
    simulate(1, 1, async |fleet| {
        fill(fleet).await;
        let machine = fleet.machines[0].clone();
        machine.drive().change_conditions(|disk| disk.sync_latency = SECOND / 10..SECOND / 5);
        remove(fleet, "layers").await;
        fleet.until("a rescue", || {}, || fleet.files(0, "layers").pop()).await;
        remove(fleet, "").await;
        fleet.until("a halt", || {}, || machine.halted()).await;
        assert_eq!(fleet.files(0, ""), [""; 0]);
    });
}

#[test]
fn small_files_that_are_removed_under_a_running_node_are_written_again() {
    for part in ["identity", "manifest", "orders", "orders-0", "orders-1"] {
        for is_assigned_again in [false, true] {
            simulate(2, 1, async |fleet| {
                fill(fleet).await;
                remove(fleet, part).await;
                fleet.sim.sleep(10 * SECOND).await;
                if is_assigned_again {
                    fleet.assign(0).await;
                    fleet.churn(5, &[0]).await;
                    fleet.until_flushed(0).await;
                }
                restarts_with_all_pages(fleet).await;
            });
        }
    }
}

#[test]
fn a_rescue_that_does_not_fit_leaves_the_room_to_the_journal_until_it_does() {
    simulate(3, 1, async |fleet| {
        fill(fleet).await;
        let drive = fleet.machines[0].drive().clone();
        remove(fleet, "layers").await;
        let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
        drive.change_conditions(|disk| disk.capacity = Some(used + 100));
        for _ in 0..50 {
            assert!(!fleet.fresh_ack(0).await.health.disk_full);
            fleet.sim.sleep(SECOND / 5).await;
        }
        drive.change_conditions(|disk| disk.capacity = None);
        fleet.sim.sleep(10 * SECOND).await;
        restarts_with_all_pages(fleet).await;
    });
}

#[test]
fn a_rescue_outlasts_a_disk_that_is_full_at_any_moment() {
    for seed in 0..40 {
        simulate(seed, 1, async |fleet| {
            fill(fleet).await;
            let drive = fleet.machines[0].drive().clone();
            for part in ["layers", "identity", "manifest", "orders"] {
                remove(fleet, part).await;
            }
            let rng = &mut fleet.sim.rng();
            for _ in 0..3000 {
                let full = rng.chance(0.3);
                drive.change_conditions(|disk| (disk.full, disk.copy_on_write) = (full, true));
                fleet.sim.sleep(SECOND / 500).await;
            }
            drive.change_conditions(|disk| *disk = DiskConditions::default());
            fleet.sim.sleep(10 * SECOND).await;
            restarts_with_all_pages(fleet).await;
        });
    }
}

#[test]
fn a_failed_fsync_in_a_rescue_halts() {
    for part in ["layers", "identity", "manifest", "orders"] {
        simulate(4, 1, async |fleet| {
            fill(fleet).await;
            let machine = fleet.machines[0].clone();
            remove(fleet, part).await;
            let failure = Some(FailedSync::KeepsCache);
            machine.drive().change_conditions(|disk| disk.failed_sync = failure);
            fleet.until("a halt", || {}, || machine.halted()).await;
        });
    }
}
