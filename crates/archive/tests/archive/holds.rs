//! What keeps a batch from expiring, and for how long (R20).

use std::time::Duration;

use ledgerline_archive::Target;

use crate::model::{BATCHES_PER_ROUND, Model, lsn, run};

const HOUR: Duration = Duration::from_secs(3600);

impl Model {
    /// Archives a round and a base each hour, and keeps only the last of them.
    pub async fn run_for(&mut self, hours: u32) {
        for _ in 0..hours {
            self.age().await;
            self.collect().await;
        }
    }

    /// Archives one such hour, and deletes nothing yet.
    pub async fn age(&mut self) {
        self.settings.retention = Duration::from_secs(1);
        self.host.sleep(HOUR).await;
        let mut manifest = self.pack(BATCHES_PER_ROUND).await;
        manifest.time = self.host.runtime.wall_micros();
        self.archive().await.publish(&manifest).await.unwrap();
        (self.batch, self.previous) = (self.batch + BATCHES_PER_ROUND, Some(manifest.id));
        self.merge(1).await;
        self.write_bases().await;
    }

    async fn has(&self, batch: u64) -> bool {
        let catalog = self.archive().await.catalog().await.unwrap();
        catalog.snapshot(Target::Lsn(lsn(batch))).await.is_ok()
    }
}

#[test]
fn a_batch_stays_while_it_is_read_and_for_most_of_a_day_after() {
    run(0, None, async |model| {
        model.run_for(1).await;
        let reader = Box::pin(model.open_batch(3).await.keep_holding());
        futures::future::select(reader, Box::pin(model.run_for(30))).await;
        model.run_for(20).await;
        model.check([3]).await;
        model.run_for(6).await;
        assert!(!model.has(3).await);
        assert_eq!(model.count("/holds/"), 0);
    });
}

#[test]
fn a_hold_on_a_batch_that_has_gone_keeps_nothing() {
    run(0, None, async |model| {
        model.run_for(3).await;
        model.archive().await.hold(lsn(3)).await.unwrap();
        let batch = model.batch;
        model.run_for(3).await;
        assert!(!model.has(batch).await);
    });
}

#[test]
fn a_pause_that_a_wrong_clock_has_dated_does_not_stop_expiry_for_long() {
    run(0, None, async |model| {
        model.run_for(1).await;
        let now = model.host.runtime.wall_micros();
        model.archive().await.record_pause(now, 2 * now).await.unwrap();
        model.run_for(1).await;
        let batch = model.batch;
        model.run_for(3).await;
        assert!(!model.has(batch).await);
        model.run_for(24).await;
        assert_eq!(model.count("/pauses/"), 0);
    });
}
