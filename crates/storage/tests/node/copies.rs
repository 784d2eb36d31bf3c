//! Copies of layers that are interrupted, and where they get their bytes.

use std::time::Duration;

use ledgerline_storage::inspect;

use crate::bad_blocks::forge_parity;
use crate::fleet::{Fleet, simulate};

const LEARNER: usize = 0;
const SECOND: Duration = Duration::from_secs(1);

/// Gives the sources a few stripes for each group, and says how many bytes the first has to give.
async fn fill(fleet: &mut Fleet, sources: &[usize]) -> u64 {
    // With the floor left behind no record is folded away, so the layers grow.
    fleet.commit(4000, sources).await;
    for &node in sources {
        fleet.until_flushed(node).await;
    }
    fleet.sim.sleep(3 * SECOND).await;
    let disk = fleet.machines[sources[0]].process().unwrap().disk();
    let bytes = inspect(&*disk, false).await.unwrap().segments.iter().map(|it| it.bytes).sum();
    fleet.copy_budget = bytes / 20;
    bytes
}

/// Lets the learner copy under its budget until it has about half of `bytes`.
async fn copy_half(fleet: &mut Fleet, bytes: u64) -> u64 {
    loop {
        fleet.catch_up(LEARNER, fleet.durable, false);
        fleet.sim.sleep(SECOND / 10).await;
        let copied = fleet.fresh_ack(LEARNER).await.health.copied_bytes;
        if copied >= bytes / 2 {
            return copied;
        }
    }
}

/// Says how many bytes the learner has fetched in this boot.
async fn finish(fleet: &mut Fleet) -> u64 {
    fleet.until_caught_up(LEARNER, false).await;
    let head = fleet.durable;
    fleet.check_pages(LEARNER, head).await;
    fleet.sim.sleep(3 * SECOND).await;
    let disk = fleet.machines[LEARNER].process().unwrap().disk();
    assert_eq!(inspect(&*disk, true).await.unwrap().bad_layers(), 0);
    assert_eq!(fleet.metric(LEARNER, "storage_mended_blocks"), 0);
    assert_eq!(fleet.files(LEARNER, "copy"), [""; 0]);
    fleet.fresh_ack(LEARNER).await.health.copied_bytes
}

#[test]
fn a_copy_waits_for_a_silent_source_and_fetches_nothing_twice() {
    simulate(1, 2, async |fleet| {
        let bytes = fill(fleet, &[1]).await;
        copy_half(fleet, bytes).await;
        let source = fleet.machines[1].clone();
        source.pause();
        fleet.sim.sleep(6 * SECOND).await;
        source.resume();
        assert_eq!(finish(fleet).await, bytes);
    });
}

#[test]
fn a_copy_goes_on_after_its_source_has_restarted_and_forgotten_it() {
    simulate(2, 2, async |fleet| {
        let bytes = fill(fleet, &[1]).await;
        copy_half(fleet, bytes).await;
        fleet.machines[1].power_off();
        fleet.sim.sleep(SECOND).await;
        fleet.start_and_admit(1).await;
        assert_eq!(finish(fleet).await, bytes);
        assert!(fleet.metric(LEARNER, "storage_copies_resumed") > 0);
    });
}

#[test]
fn a_copy_goes_on_after_its_pin_has_expired() {
    simulate(3, 2, async |fleet| {
        let bytes = fill(fleet, &[1]).await;
        copy_half(fleet, bytes).await;
        let learner = fleet.machines[LEARNER].clone();
        learner.pause();
        fleet.sim.sleep(120 * SECOND).await;
        learner.resume();
        assert_eq!(finish(fleet).await, bytes);
    });
}

#[test]
fn a_copy_goes_on_after_its_own_node_has_restarted() {
    for seed in 0..12 {
        simulate(seed, 2, async |fleet| {
            let bytes = fill(fleet, &[1]).await;
            let before = copy_half(fleet, bytes).await;
            let power_cut = seed % 2 == 1;
            if power_cut {
                fleet.machines[LEARNER].power_off();
            } else {
                fleet.machines[LEARNER].kill();
            }
            fleet.start_and_admit(LEARNER).await;
            let after = finish(fleet).await;
            assert!(fleet.metric(LEARNER, "storage_copies_resumed") > 0);
            assert!(before + after < bytes + bytes / 4, "{before} + {after} of {bytes}");
        });
    }
}

#[test]
fn copies_draw_on_every_source_and_outlive_all_but_one() {
    for seed in 0..6 {
        simulate(seed, 4, async |fleet| {
            let bytes = fill(fleet, &[1, 2, 3]).await;
            copy_half(fleet, bytes).await;
            assert!((1..=3).all(|source| fleet.metric(source, "storage_donated_bytes") > 0));
            fleet.machines[1].power_off();
            fleet.machines[2].power_off();
            finish(fleet).await;
        });
    }
}

#[test]
fn sources_that_fold_at_different_times_under_load_give_right_pages() {
    for seed in 0..6 {
        simulate(seed, 4, async |fleet| {
            // The learner has the start, so that some copies stand on layers of its own.
            fleet.churn(seed as usize % 2 * 300, &[0, 1, 2, 3]).await;
            fleet.machines[LEARNER].power_off();
            fleet.churn(6000, &[1, 2, 3]).await;
            fleet.start_and_admit(LEARNER).await;
            fleet.copy_budget = 100 << 10;
            for _ in 0..20 {
                fleet.catch_up(LEARNER, fleet.durable, false);
                fleet.churn(50, &[1, 2, 3]).await;
            }
            finish(fleet).await;
            assert!(fleet.metric(LEARNER, "storage_copies") > 0);
        });
    }
}

#[test]
fn a_resumed_copy_is_right_after_its_sources_have_restarted_folded_and_changed_epoch() {
    let resumed_after_restarts = std::cell::Cell::new(0);
    for seed in 0..8 {
        let [has_start, sources_restart, sources_fold] = [1, 2, 4].map(|bit| seed & bit != 0);
        simulate(seed, 4, async |fleet| {
            let sources = [1, 2, 3];
            if has_start {
                fleet.commit(300, &[0, 1, 2, 3]).await;
                fleet.until_flushed(LEARNER).await;
            }
            fleet.machines[LEARNER].power_off();
            fleet.commit(8000, &sources).await;
            let bytes = fill(fleet, &sources).await;
            fleet.start_and_admit(LEARNER).await;
            copy_half(fleet, bytes).await;
            fleet.machines[LEARNER].power_off();

            // The sources hold batches that the next epoch annuls.
            let cut = fleet.durable;
            fleet.ship(20, &sources).await;
            fleet.claim().await;
            for source in sources {
                if sources_restart {
                    fleet.machines[source].power_off();
                    fleet.start_and_admit(source).await;
                }
                fleet.fence(source).await;
            }
            fleet.cut(cut).await;
            for source in sources {
                fleet.assign(source).await;
            }
            match sources_fold {
                true => fleet.churn(2000, &sources).await,
                false => fleet.commit(2000, &sources).await,
            }

            fleet.start_and_admit(LEARNER).await;
            finish(fleet).await;
            let oldest = if sources_fold { fleet.floor } else { fleet.model.batches[1500].lsn() };
            fleet.check_pages(LEARNER, oldest).await;
            // A source that has restarted has lost its pins, and may have merged their layers away.
            let resumed = fleet.metric(LEARNER, "storage_copies_resumed");
            match sources_restart {
                true => resumed_after_restarts.update(|count| count + resumed),
                false => assert!(resumed > 0),
            }
        });
    }
    assert!(resumed_after_restarts.get() > 0);
}

#[test]
fn a_source_never_passes_on_a_bad_block() {
    for (seed, step) in [(1, 4096 + 64), (2, 64), (3, 1000)] {
        simulate(seed, 3, async |fleet| {
            fill(fleet, &[1, 2]).await;
            // The damage can be mended, cannot be, or is in the parity file too.
            let drive = fleet.machines[1].drive();
            let hit =
                |name: &str| name.contains("layers") || (seed == 3 && name.contains("parity"));
            for (name, size) in drive.files().into_iter().filter(|(name, _)| hit(name)) {
                let step = if name.contains("parity") { 16 } else { step };
                (0..size).step_by(step).for_each(|offset| drive.flip_bit(&name, offset, 1));
            }
            fleet.copy_budget = u64::MAX;
            finish(fleet).await;
            assert_eq!(fleet.metric(LEARNER, "storage_bad_layers"), 0);
        });
    }
}

#[test]
fn a_bad_block_that_parity_vouches_for_is_not_copied() {
    simulate(4, 3, async |fleet| {
        // The source's scrubber makes one pass, before there is anything to find.
        fleet.limits.scrub_pause = 3600 * SECOND;
        fleet.machines[1].kill();
        fleet.start_and_admit(1).await;
        fill(fleet, &[1, 2]).await;
        let drive = fleet.machines[1].drive();
        for name in fleet.files(1, "layers") {
            drive.flip_bit(&name, 10, 1);
        }
        forge_parity(fleet, 1).await;
        fleet.copy_budget = u64::MAX;
        fleet.machines[2].pause();
        while fleet.fresh_ack(LEARNER).await.health.copied_bytes == 0 {
            fleet.catch_up(LEARNER, fleet.durable, false);
        }
        fleet.sim.sleep(3 * SECOND).await;
        fleet.machines[2].resume();
        finish(fleet).await;
        assert_eq!(fleet.metric(LEARNER, "storage_bad_layers"), 0);
    });
}

#[test]
fn a_copy_that_arrives_with_bad_blocks_is_not_installed() {
    simulate(5, 2, async |fleet| {
        let bytes = fill(fleet, &[1]).await;
        copy_half(fleet, bytes).await;
        let (drive, plans) = (fleet.machines[LEARNER].drive(), fleet.files(LEARNER, "copy"));
        let is_arriving = |name: &str| plans.contains(&name.replace("layers", "copy"));
        let mut files = drive.files();
        files.retain(|(name, size)| name.contains("layers") && is_arriving(name) && *size > 1000);
        assert!(!files.is_empty());
        for (name, _) in files {
            (0..1000).step_by(64).for_each(|offset| drive.flip_bit(&name, offset, 1));
        }
        finish(fleet).await;
        assert_eq!(fleet.metric(LEARNER, "storage_bad_layers"), 0);
    });
}

#[test]
fn copies_that_do_not_fit_the_disk_together_take_turns() {
    for seed in 0..4 {
        simulate(seed, 2, async |fleet| {
            let sizes = async |fleet: &mut Fleet, node: usize| {
                fleet.until_flushed(node).await;
                fleet.sim.sleep(3 * SECOND).await;
                let disk = fleet.machines[node].process().unwrap().disk();
                let segments = inspect(&*disk, false).await.unwrap().segments;
                segments.iter().map(|it| it.bytes).collect::<Vec<_>>()
            };
            fleet.churn(6000, &[0, 1]).await;
            let held: u64 = sizes(fleet, 0).await.iter().sum();
            // Long enough for the source to rewrite every segment.
            fleet.churn(6000, &[1]).await;
            let offered = sizes(fleet, 1).await;
            let (all, largest) = (offered.iter().sum::<u64>(), offered.iter().max().unwrap());

            let drive = fleet.machines[0].drive();
            let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
            let capacity = used + all.saturating_sub(held) + largest * 3 / 2;
            drive.change_conditions(|disk| disk.capacity = Some(capacity));
            fleet.until_caught_up(0, true).await;
            let fetched = fleet.fresh_ack(0).await.health.copied_bytes;
            assert!(fetched <= all, "seed {seed}: {fetched} bytes were fetched for {all}");
        });
    }
}

#[test]
fn a_copy_is_not_begun_without_room_for_the_manifest_that_would_name_it() {
    simulate(0, 2, async |fleet| {
        fleet.churn(1000, &[0, 1]).await;
        fleet.until_flushed(0).await;
        fleet.churn(1000, &[1]).await;
        fleet.until_flushed(1).await;
        fleet.sim.sleep(3 * SECOND).await;
        let disk = fleet.machines[1].process().unwrap().disk();
        let offered: u64 =
            inspect(&*disk, false).await.unwrap().segments.iter().map(|it| it.bytes).sum();

        // The room grows so slowly that each copy is tried when it only just fits.
        let drive = fleet.machines[0].drive().clone();
        let mut capacity: u64 = drive.files().iter().map(|(_, size)| size).sum();
        let (head, most) = (fleet.model.head(), capacity + 2 * offered);
        while !fleet.has(0, head) {
            assert!(capacity < most, "the node does not catch up");
            drive.change_conditions(|disk| disk.capacity = Some(capacity));
            capacity += 128;
            fleet.fresh_ack(0).await;
            fleet.catch_up(0, head, true);
            fleet.sim.sleep(SECOND / 4).await;
        }
        let fetched = fleet.fresh_ack(0).await.health.copied_bytes;
        assert!(fetched <= offered, "{fetched} bytes were fetched for {offered}");
    });
}
