//! Only time in which the volume is being archived counts towards the retention (R20).

use std::time::Duration;

use ledgerline_archive::Target;
use ledgerline_log::Lsn;
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::ArchivePlan;

use crate::archive::with_transactions;
use crate::stage::{SECOND, Stage, play_times};

const RETENTION: Duration = Duration::from_secs(60);

async fn can_restore(stage: &Stage, lsn: Lsn) -> bool {
    stage.catalog().await.unwrap().snapshot(Target::Lsn(lsn)).await.is_ok()
}

fn history_outlasts(interruption: impl AsyncFn(&Stage)) {
    let plan = with_transactions(ArchivePlan { retention: RETENTION, ..ArchivePlan::LASTING });
    play_times(1, plan, async |stage| {
        stage.wait(3 * SECOND).await;
        let moment = stage.archive_status().unwrap().archived;
        // Nothing expires without a later base.
        let bases = stage.counter("archive_bases");
        stage.wait(RETENTION / 2).await;
        assert!(stage.counter("archive_bases") > bases);
        interruption(stage).await;
        let last = stage.referee().log.head();
        stage.until_archived(last.next()).await;
        stage.wait(8 * SECOND).await;
        assert!(can_restore(stage, moment).await, "it has expired early");
        stage.wait(RETENTION).await;
        assert!(!can_restore(stage, moment).await, "it never expires");
    });
}

#[test]
fn history_does_not_age_while_the_cluster_is_stopped() {
    history_outlasts(async |stage| {
        stage.power_off(&stage.all());
        stage.wait(3 * RETENTION).await;
        stage.restart(&stage.all());
    });
}

#[test]
fn history_does_not_age_while_only_storage_runs() {
    history_outlasts(async |stage| {
        stage.power_off(&stage.of_kind(Kind::Database));
        stage.wait(3 * RETENTION).await;
        stage.restart(&stage.of_kind(Kind::Database));
    });
}

#[test]
fn history_does_not_age_while_every_process_is_frozen() {
    history_outlasts(async |stage| {
        stage.all().iter().for_each(|node| node.pause());
        stage.wait(3 * RETENTION).await;
        stage.all().iter().for_each(|node| node.resume());
    });
}
