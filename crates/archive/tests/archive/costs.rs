//! What the main job's log costs in requests, at its real sizes. The simulator counts a whole
//! cluster's requests, but cannot carry so many bytes.

use ledgerline_archive::{Archive, PackWriter, Tuning};
use ledgerline_log::items::Key;
use ledgerline_log::{Epoch, GroupId, Lsn, PageId};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{Manifest, ManifestId, Stretch};

use crate::model::{Model, lsn, run, time};

const GROUPS: u32 = 400;
const PACKING_NODES: u32 = 2;
/// A group's share of 60,000 payments, at 138 bytes each once compressed.
const GROUP_BYTES_PER_SECOND: usize = 60_000 * 138 / GROUPS as usize;

impl Model {
    /// Packs and publishes so many seconds of log for each of the first `groups`, in one round.
    async fn publish_log(&mut self, archive: &Archive, groups: u32, seconds: u64) {
        let after = if self.batch == 0 { Lsn::ZERO } else { lsn(self.batch) };
        self.batch += 1;
        let upto = lsn(self.batch);
        let mut pack = PackWriter::new(archive, upto, self.settings.tuning);
        for group in (0..groups).map(GroupId) {
            let mut part = pack.begin_part(Stretch { group, after, upto });
            for page in (0..seconds).map(PageId) {
                let noise = (0..GROUP_BYTES_PER_SECOND / 8).map(|_| self.host.random());
                let mut change = Vec::from_iter(noise.flat_map(u64::to_le_bytes));
                // Pieces are cut by their size before compression.
                change.resize(2 * change.len(), 0);
                part.add_record(Key { page, lsn: upto }, &change);
            }
            pack.add_part(part).await.unwrap();
        }
        let id = ManifestId { lsn: upto, epoch: Epoch(1), round: self.batch };
        let manifest = Manifest {
            id,
            previous: self.previous.replace(id),
            history: History::default(),
            time: time(self.batch),
            tails: vec![upto; groups as usize],
            parts: pack.finish().await.unwrap().0,
            skipped: Vec::new(),
        };
        archive.publish(&manifest).await.unwrap();
    }

    /// Makes the merges that are due. Returns their requests, and one to delete each new object.
    async fn cost_of_merges(&self, archive: &Archive, groups: u32) -> u64 {
        let puts = self.host.metrics.counter_with("archive_requests", "", &[("kind", "put")]);
        let groups = Vec::from_iter((0..groups).map(GroupId));
        let layers = archive.layers_of(&groups, &archive.manifests().await.unwrap()).await.unwrap();
        let before = self.bucket.requests() + puts.get();
        for merge in layers.iter().flat_map(|it| it.merges(&self.settings)) {
            archive.merge(&merge, self.settings.tuning).await.unwrap();
        }
        self.bucket.requests() + puts.get() - before
    }

    /// Returns the mean seconds between merges.
    fn use_real_sizes(&mut self) -> u64 {
        self.settings.tuning = Tuning::default();
        self.settings.retention = ledgerline_archive::DEFAULT_RETENTION;
        self.settings.tuning.upkeep_period.as_secs() * 3 / 4
    }
}

#[test]
fn the_log_of_60_000_payments_a_second_costs_under_30_requests_a_second() {
    let (mut for_parts, mut for_runs) = (0.0, 0.0);
    // One node's groups, for one period.
    run(0, None, async |model| {
        let (period, archive) = (model.use_real_sizes(), model.archive().await);
        for _ in 0..period {
            model.publish_log(&archive, GROUPS / PACKING_NODES, 1).await;
        }
        let requests = model.cost_of_merges(&archive, GROUPS / PACKING_NODES).await;
        for_parts = (requests * u64::from(PACKING_NODES)) as f64 / period as f64;
    });
    // One group, until it has a run of the third level. Eight of those are too large to merge.
    run(0, None, async |model| {
        const PERIODS: u64 = 64;
        let (period, archive, mut requests) = (model.use_real_sizes(), model.archive().await, 0);
        for _ in 0..PERIODS {
            model.publish_log(&archive, 1, period).await;
            // The merge of the part has been counted above.
            model.cost_of_merges(&archive, 1).await;
            for _level in [2, 3] {
                requests += model.cost_of_merges(&archive, 1).await;
            }
        }
        for_runs = (requests * u64::from(GROUPS)) as f64 / (PERIODS * period) as f64;
    });
    let for_rounds = f64::from(3 * PACKING_NODES + 2);
    println!("rounds {for_rounds}, merges of parts {for_parts:.1} and of runs {for_runs:.1}");
    assert!(for_parts > 0.0 && for_runs > 0.0);
    assert!(for_rounds + for_parts + for_runs < 30.0);
}
