//! A node carries out its leader's orders to archive.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_archive::{
    Archive, DEFAULT_RETENTION, Location, Settings, Target, Tuning, claim, volumes,
};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::{
    ArchiveOrder, ArchiveOutcome, ArchiveTask, Manifest, ManifestId, Stretch, Successor,
};
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_simhost::{Bucket, BucketConditions};

use crate::fleet::{Fleet, simulate};
use crate::hot_pages::{MOST_BYTES, rewrite};
use crate::largest_allocation;
use crate::model::{HOT_PAGE, groups};

async fn start_with_archive(fleet: &mut Fleet) -> Location {
    start_with_bucket(fleet, fleet.sim.bucket()).await
}

async fn start_with_bucket(fleet: &mut Fleet, bucket: Bucket) -> Location {
    let store = Arc::new(bucket);
    let location = Location { url: "sim://bucket".to_owned(), store, key: None };
    let (retention, tuning) = (DEFAULT_RETENTION, Tuning::tiny());
    fleet.archive =
        Some(Settings { location: location.clone(), site: Default::default(), retention, tuning });
    fleet.machines[0].kill();
    fleet.start_and_admit(0).await;
    location
}

fn order(call: u64, task: ArchiveTask) -> RequestBody {
    RequestBody::Archive(Box::new(ArchiveOrder { round: 1, call, task }))
}

async fn carry_out(fleet: &Fleet, call: u64, task: ArchiveTask) -> ArchiveOutcome {
    let pick = |answer: &ReplyBody| match answer {
        ReplyBody::Archived { call: its, outcome } if *its == call => Some(*outcome.clone()),
        _ => None,
    };
    fleet.call(0, fleet.request(0, order(call, task)), pick).await
}

/// Begins the archive, and returns the order that packs the whole log.
async fn order_to_pack_all(fleet: &Fleet) -> ArchiveTask {
    let ArchiveOutcome::Resumed { timeline, term, .. } =
        carry_out(fleet, 1, ArchiveTask::Resume).await
    else {
        panic!("the archive has not begun")
    };
    let durable = fleet.durable_point();
    let stretch =
        |group| Stretch { group, after: Lsn::ZERO, upto: fleet.model.tail(group, durable.lsn) };
    let stretches = Vec::from_iter(groups().map(stretch));
    ArchiveTask::Pack { timeline, term, durable, stretches, has_gap: false }
}

/// Makes one round, of the whole log.
async fn archive_all(fleet: &Fleet) {
    let pack = order_to_pack_all(fleet).await;
    let ArchiveTask::Pack { timeline, term, durable, stretches, .. } = pack.clone() else {
        unreachable!()
    };
    let tails = stretches.iter().map(|it| it.upto).collect();
    let ArchiveOutcome::Packed { parts, folded } = carry_out(fleet, 2, pack).await else {
        panic!("nothing was packed")
    };
    let manifest = Manifest {
        id: ManifestId { lsn: durable.lsn, epoch: fleet.epoch, round: 1 },
        previous: None,
        history: fleet.history.clone(),
        time: fleet.host.runtime.wall_micros(),
        tails,
        parts,
        skipped: folded,
    };
    carry_out(fleet, 3, ArchiveTask::Publish { timeline, term, manifest, paused_since: None })
        .await;
}

#[test]
fn a_long_history_is_packed_and_given_a_base_in_little_memory() {
    for has_gap in [false, true] {
        simulate(1, 1, async |fleet| {
            let location = start_with_archive(fleet).await;
            if has_gap {
                // This log is folded before it is archived, so only a base can give the page.
                fleet.churn(300, &[0]).await;
            }
            let mut points = rewrite(fleet).await;
            points.retain(|_| !has_gap);
            largest_allocation::take();
            archive_all(fleet).await;
            let has_base = || (fleet.metric(0, "archive_bases") > 0).then_some(());
            fleet.until("a base", || {}, has_base).await;
            let largest = largest_allocation::take();
            assert!(largest < MOST_BYTES, "{largest} bytes were allocated at once");
            assert_eq!(fleet.metric(0, "archive_gaps") > 0, has_gap);

            fleet.machines[0].power_off();
            let id = volumes(&fleet.host, &location).await.unwrap()[0];
            let archive = Archive::open(&fleet.host, &location, id).await.unwrap();
            let catalog = archive.catalog().await.unwrap();
            for point in points.into_iter().chain([fleet.durable]) {
                let snapshot = catalog.snapshot(Target::Lsn(point)).await.unwrap();
                let page = snapshot.page(HOT_PAGE).await.unwrap();
                assert!(page == fleet.model.page(HOT_PAGE, point), "it is wrong at {point}");
            }
        });
    }
}

#[test]
fn a_deposed_leader_gets_nothing_into_the_archive() {
    simulate(1, 1, async |fleet| {
        let location = start_with_archive(fleet).await;
        let stale = fleet.request(0, order(1, ArchiveTask::Resume));
        fleet.claim().await;
        fleet.fence(0).await;
        fleet.call(0, stale, |answer| matches!(answer, ReplyBody::Fenced).then_some(())).await;
        fleet.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(volumes(&fleet.host, &location).await.unwrap(), []);
    });
}

/// A point without its digest would be believed by a recovery whatever slices it lacked (R17).
#[test]
fn a_durable_point_that_is_first_heard_in_an_order_has_its_digest() {
    simulate(1, 1, async |fleet| {
        start_with_archive(fleet).await;
        fleet.commit(5, &[0]).await;
        archive_all(fleet).await;
        fleet.claim().await;
        assert_eq!(fleet.fence(0).await.durable_point(), fleet.durable_point());
    });
}

#[test]
fn a_claim_is_reported_while_a_long_round_is_still_being_packed() {
    simulate(1, 1, async |fleet| {
        let bucket = fleet.sim.bucket();
        let location = start_with_bucket(fleet, bucket.clone()).await;
        rewrite(fleet).await;
        let pack = order_to_pack_all(fleet).await;
        let id = volumes(&fleet.host, &location).await.unwrap()[0];
        let standby = Successor { cluster: 7, since: Lsn(1), taken: None };
        claim(&fleet.host, &location, id, standby).await.unwrap();
        let longest_delay = Duration::from_millis(300);
        bucket.set_conditions(BucketConditions {
            longest_delay,
            fail_chance: 0.0,
            loss_chance: 0.0,
            down: false,
        });
        assert_eq!(carry_out(fleet, 2, pack).await, ArchiveOutcome::ClaimsSoFar(vec![standby]));
    });
}
