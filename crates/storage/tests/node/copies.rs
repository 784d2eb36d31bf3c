//! Copies of layers that are interrupted, and where they get their bytes.

use std::time::Duration;

use ledgerline_log::{GroupId, PageId};
use ledgerline_storage::inspect;

use crate::chaos::seeds;
use crate::fleet::{Fleet, simulate};
use crate::leader::segment_of;
use crate::model::{PAGES, group_of};

const LEARNER: usize = 0;
/// It lacks the hot page, which would be most of its bytes and all in one piece.
const LONE_GROUP: GroupId = GroupId(1);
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
fn a_node_reports_no_higher_a_rate_for_copies_than_its_links_allow() {
    const ONE_WAY: Duration = Duration::from_millis(20);
    simulate(1, 4, async |fleet| {
        // With such small steps, a node soon holds enough to make a trial.
        fleet.limits.step_bytes = 256;
        let bytes = fill(fleet, &[0, 1, 2, 3]).await;
        fleet.sim.net().set_extra_latency(fleet.machines[0].id(), ONE_WAY);
        for node in 0..4 {
            fleet.machines[node].kill();
            fleet.start_and_admit(node).await;
        }
        fleet.commit(1, &[0, 1, 2, 3]).await;
        fleet.sim.sleep(30 * SECOND).await;
        let far = fleet.fresh_ack(0).await.health.copy_bytes_per_second;
        let near = fleet.fresh_ack(1).await.health.copy_bytes_per_second;
        assert!(far > 0 && 2 * far < near, "{far} and {near}, with {bytes} held");
        // A trial leaves nothing behind.
        assert_eq!(fleet.metric(0, "storage_copies"), 0);
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
    });
}

/// Gives the learner only [`LONE_GROUP`], so that it makes a single copy.
async fn assign_one_group(fleet: &mut Fleet) {
    let mut assign = fleet.assignment(LEARNER);
    assign.segments.retain(|it| it.group == LONE_GROUP);
    fleet.impose(LEARNER, assign).await;
}

/// Says how many bytes the records of [`LONE_GROUP`] take. Its copy is a little larger.
async fn fill_one_group(fleet: &mut Fleet, sources: &[usize]) -> u64 {
    assign_one_group(fleet).await;
    fleet.commit(12_000, sources).await;
    fill(fleet, sources).await;
    let bytes = fleet.model.record_bytes(LONE_GROUP);
    fleet.copy_budget = bytes / 20;
    bytes
}

/// Says how many bytes the learner has fetched in this boot, and how many it holds.
async fn finish_one_group(fleet: &mut Fleet) -> (u64, u64) {
    let (group, head) = (LONE_GROUP, fleet.durable);
    let (segment, end) = (segment_of(LEARNER, group), fleet.model.tail(group, head));
    let remind = || {
        fleet.send(LEARNER, fleet.append(Vec::new()));
        fleet.catch_up(LEARNER, head, false);
    };
    let complete = || fleet.nodes[LEARNER].heard.lock().complete.get(&segment).copied();
    fleet.until("the copy", remind, || complete().filter(|&lsn| lsn == end)).await;
    for page in (0..PAGES).map(PageId).filter(|&page| group_of(page) == group) {
        for at in [fleet.model.batches[1500].lsn(), head] {
            assert_eq!(fleet.read(LEARNER, page, at).await, Ok(()));
        }
    }
    fleet.sim.sleep(3 * SECOND).await;
    let disk = fleet.machines[LEARNER].process().unwrap().disk();
    let inspection = inspect(&*disk, true).await.unwrap();
    assert_eq!(inspection.bad_layers(), 0);
    assert_eq!(fleet.files(LEARNER, "copy"), [""; 0]);
    (fleet.fresh_ack(LEARNER).await.health.copied_bytes, inspection.segments[0].bytes)
}

#[test]
fn one_segment_comes_from_every_source_and_loses_nothing_when_two_of_them_die() {
    for seed in seeds(0..3) {
        simulate(seed, 4, async |fleet| {
            let bytes = fill_one_group(fleet, &[1, 2, 3]).await;
            copy_half(fleet, bytes).await;
            assert!((1..=3).all(|source| fleet.metric(source, "storage_donated_bytes") > 0));
            let survivor = 1 + seed as usize % 3;
            for source in (1..=3).filter(|&source| source != survivor) {
                fleet.machines[source].power_off();
            }
            let (fetched, held) = finish_one_group(fleet).await;
            assert!(fetched <= held, "{fetched} for {held}");
        });
    }
}

#[test]
fn a_copy_from_several_sources_goes_on_after_its_own_node_has_restarted() {
    for seed in 0..6 {
        simulate(seed, 3, async |fleet| {
            let bytes = fill_one_group(fleet, &[1, 2]).await;
            let before = copy_half(fleet, 2 * bytes).await;
            if seed % 2 == 1 {
                fleet.machines[LEARNER].power_off();
            } else {
                fleet.machines[LEARNER].kill();
            }
            fleet.start(LEARNER).await;
            assign_one_group(fleet).await;
            let (after, held) = finish_one_group(fleet).await;
            assert!(before + after < held + before / 2, "{before} + {after} for {held}");
            assert_eq!(fleet.metric(LEARNER, "storage_copies_resumed"), 1);
        });
    }
}

#[test]
fn sources_that_fold_at_different_times_under_load_give_one_right_layer() {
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
            assert!(fleet.metric(LEARNER, "storage_copies_by_pages") > 0);
        });
    }
}

#[test]
fn a_resumed_copy_is_right_after_its_sources_have_restarted_folded_and_changed_epoch() {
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
            assert!(fleet.metric(LEARNER, "storage_copies_resumed") > 0);
        });
    }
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
