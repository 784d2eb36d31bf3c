//! Damage in the store is found, shown and mended with no operator (R19).

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline_archive::Target;
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::{ArchivePlan, Plan};

use crate::archive::archived;
use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

/// Flips a bit in one of the objects that `is_meant` picks.
fn damage(stage: &Stage, is_meant: impl Fn(&str) -> bool) {
    let mut rng = stage.sim.rng();
    stage.site().bucket.with_objects(|all| {
        let names = Vec::from_iter(all.keys().filter(|name| is_meant(name)).cloned());
        let object = all.get_mut(rng.pick(&names)).unwrap();
        let mut bytes = object.to_vec();
        bytes[rng.below(object.len())] ^= 1;
        *object = Bytes::from(bytes);
    });
}

/// Waits until the archive's end can be restored again, and says whether a gap showed meanwhile.
async fn until_restorable(stage: &Stage) -> bool {
    assert!(stage.restore(Target::Latest).await.is_err(), "the damage does not matter");
    let (deadline, mut has_shown) = (stage.sim.now() + 300 * SECOND, false);
    while stage.restore(Target::Latest).await.is_err() {
        assert!(stage.sim.now() < deadline, "the damage stays");
        stage.wait(500 * MILLISECOND).await;
        has_shown |= stage.archive_status().unwrap().has_open_gap;
    }
    stage.until("no gap is open", || !stage.archive_status().unwrap().has_open_gap).await;
    has_shown
}

/// The same for a damaged layer. A gap must show, unless upkeep sees the scrubber's note before the next round.
async fn until_mended(stage: &Stage) -> bool {
    let notes = || {
        let is_note = |name: &&String| name.contains("/damaged-");
        stage
            .site()
            .bucket
            .with_objects(|all| BTreeSet::from_iter(all.keys().filter(is_note).cloned()))
    };
    let (earlier, mut noted_at) = (notes(), None);
    // A quick repair withdraws its note, so this looks far more often than a restore can.
    let watch = async {
        loop {
            if !notes().is_subset(&earlier) {
                noted_at.get_or_insert(stage.sim.now());
            }
            stage.wait(5 * MILLISECOND).await;
        }
    };
    let has_shown = tokio::select! {
        biased;
        never = watch => never,
        has_shown = until_restorable(stage) => has_shown,
    };
    if !has_shown {
        let noted_at = noted_at.expect("the damage is neither shown nor noted");
        assert!(stage.sim.now() < noted_at + 6 * SECOND, "known damage is not shown");
    }
    has_shown
}

#[test]
fn a_damaged_base_of_an_idle_volume_is_shown_and_replaced() {
    let late = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { begins_late: true, ..ArchivePlan::LASTING });
    };
    play_times(4, late, async |stage| {
        stage.longest_commit(20 * SECOND).await;
        stage.site().switch_on();
        stage.restart(&stage.of_kind(Kind::Storage));
        stage.demand_whole_archive().await;
        let (mut shown, mut turns) = (0, 0..6);
        while shown < 3 {
            turns.next().expect("gaps show");
            stage.wait(10 * SECOND).await;
            damage(stage, |name| name.contains("-ba-"));
            shown += u32::from(until_mended(stage).await);
            stage.demand_whole_archive().await;
        }
    });
}

#[test]
fn a_damaged_run_is_shown_and_a_new_base_does_without_it() {
    play_times(4, archived, async |stage| {
        stage.until_archived(stage.commit().await).await;
        stage.wait(10 * SECOND).await;
        damage(stage, |name| name.contains("/layers/"));
        assert!(until_mended(stage).await);
    });
}

#[test]
fn a_damaged_marker_is_put_back() {
    play_times(2, archived, async |stage| {
        stage.until_archived(stage.commit().await).await;
        stage.wait(30 * SECOND).await;
        damage(stage, |name| name.starts_with("volumes/"));
        until_restorable(stage).await;
    });
}
