//! The volume forgets its oldest cuts, and what they annulled must not come back (R5).

use ledgerline_protocol::history::{KEPT_CUTS, KEPT_FOR_ABSENT_VOTERS};
use ledgerline_sim::archive::FAIR_WEATHER;

use crate::archive::{DOWN, archived};
use crate::stage::{SECOND, Stage, play_times};

/// Fails over until every cut that there is now has been forgotten. Nothing is committed meanwhile.
async fn outrun(stage: &Stage) {
    let length = || stage.recorded().unwrap().history.length();
    let goal = length() + KEPT_CUTS as u32;
    while length() < goal {
        let (writer, before) = (stage.await_writer().await, length());
        writer.kill();
        stage.until("a cut is recorded", || length() > before).await;
        stage.boot(&writer);
    }
    assert_eq!(stage.recorded().unwrap().history.cuts().len(), KEPT_CUTS);
}

/// Two nodes have a batch that is annulled. One is off or cut off while the cut is forgotten. The other
/// learns of the cut, but still has the batch in its journal when it restarts.
#[test]
fn a_batch_stays_annulled_when_its_cut_is_forgotten() {
    for is_running in [false, true] {
        play_times(
            1,
            |plan| {
                plan.limits.flush_age = 36_000 * SECOND;
                plan.kept_cuts = KEPT_CUTS / KEPT_FOR_ABSENT_VOTERS;
            },
            async |stage| {
                let kept = stage.commit().await;
                let (voters, first) = (stage.voters(0), stage.writer().unwrap());
                let (away, present) = (&voters[..1], &voters[1..2]);
                let away_id = away[0].id();
                let disks = [&away[0], &present[0]].map(|node| stage.disk_of(node));
                stage.crash_with(&[(&[0], &voters[..2])]).await;
                stage.power_off(present);
                match is_running {
                    // A partition would deliver the fences of every epoch once it ended.
                    true => stage.lose(move |sent| [sent.from, sent.to].contains(&away_id)),
                    false => stage.power_off(away),
                }
                stage.boot(&first);
                stage.await_writer().await;
                assert_eq!(stage.last_cut(), kept);
                stage.restart(present);
                // Later cuts lie above the annulled batch, and its group has no slice to replace it.
                let elsewhere = stage.append([1]);
                stage.until("it is durable", || stage.is_kept(elsewhere)).await;

                outrun(stage).await;
                stage.power_off(present);
                stage.restart(present);
                match is_running {
                    true => stage.stop_steering(),
                    false => stage.restart(away),
                }
                stage.until("the disk is replaced", || stage.disk_of(&away[0]) != disks[0]).await;
                stage.commit().await;
                stage.heal_and_audit().await;
                assert_eq!(stage.disk_of(&present[0]), disks[1]);
            },
        );
    }
}

#[test]
fn an_archive_that_missed_every_kept_cut_begins_again_and_such_a_replica_stops() {
    play_times(
        1,
        |plan| {
            archived(plan);
            plan.databases = 4;
        },
        async |stage| {
            stage.until_archived(stage.commit().await).await;
            stage.site().bucket.set_conditions(DOWN);
            let replica = stage.replicas().remove(0);
            let away = replica.id();
            stage.lose(move |sent| [sent.from, sent.to].contains(&away));
            stage.commit().await;

            outrun(stage).await;
            stage.stop_steering();
            stage.until("the replica stops", || replica.halted().is_some()).await;
            assert!(replica.halted().unwrap().contains("missed more failovers"));
            stage.await_writer().await.kill();
            stage.site().bucket.set_conditions(FAIR_WEATHER);
            stage.until_archived(stage.commit().await).await;
        },
    );
}
