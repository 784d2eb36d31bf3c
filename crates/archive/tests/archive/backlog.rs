//! Parts that are not merged stay readable, and stop the archive from taking more (R20).

use ledgerline_archive::{Archive, Error, PackWriter, Target};
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::items::Key;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::archiving::{Manifest, ManifestId, Stretch};

use crate::model::{GEOMETRY, Model, lsn, run, time};

impl Model {
    /// Publishes a batch that has nothing but its time, which is quick enough to do for an hour's worth.
    async fn tick(&mut self, archive: &Archive) {
        let (batch, group) = (self.batch + 1, GEOMETRY.group_of(CLOCK_PAGE));
        let after = self.previous.map_or(Lsn::ZERO, |previous| previous.lsn);
        let mut pack = PackWriter::new(archive, lsn(batch), self.settings.tuning);
        let mut part = pack.begin_part(Stretch { group, after, upto: lsn(batch) });
        part.add_record(Key { page: CLOCK_PAGE, lsn: lsn(batch) }, &clock_change(time(batch)));
        pack.add_part(part).await.unwrap();
        let mut tails = vec![Lsn::ZERO; 2];
        tails[group.index()] = lsn(batch);
        let manifest = Manifest {
            id: ManifestId { lsn: lsn(batch), epoch: Epoch(1), round: batch },
            previous: self.previous,
            history: Default::default(),
            time: time(batch),
            tails,
            parts: pack.finish().await.unwrap().0,
            skipped: Vec::new(),
        };
        archive.publish(&manifest).await.unwrap();
        (self.batch, self.previous) = (batch, Some(manifest.id));
    }
}

#[test]
fn no_part_drops_out_however_long_it_waits() {
    run(0, None, async |model| {
        let id = model.archive().await.id();
        let archive = Archive::open(&model.host, &model.settings.location, id).await.unwrap();
        for _ in 0..3700 {
            model.tick(&archive).await;
        }
        let catalog = archive.catalog().await.unwrap();
        assert_eq!(catalog.unmerged_rounds(), 3700);
        assert_eq!(catalog.snapshot(Target::Time(time(2))).await.unwrap().batch().lsn, lsn(2));

        // Nothing is deleted here, as in a store that refuses to.
        model.merge(1).await;
        let catalog = archive.catalog().await.unwrap();
        assert_eq!(catalog.unmerged_rounds(), 0);
        assert_eq!(catalog.snapshot(Target::Time(time(2))).await.unwrap().batch().lsn, lsn(2));
    });
}

#[test]
fn no_more_is_published_until_the_overdue_merges_have_been_made() {
    run(0, None, async |model| {
        model.settings.tuning.most_unmerged_rounds = 6;
        let archive = model.archive().await;
        model.rounds(2).await;
        assert!(archive.catalog().await.unwrap().overdue_merges(&model.settings).is_empty());
        model.rounds(4).await;
        let manifest = model.pack(1).await;
        assert_eq!(archive.publish_unless_behind(&manifest, 6).await, Err(Error::Unmerged(6)));

        let overdue = archive.catalog().await.unwrap().overdue_merges(&model.settings);
        for merge in overdue.iter().flatten() {
            assert_eq!(archive.withheld_input(merge).await, Ok(None));
            archive.merge(merge, model.settings.tuning).await.unwrap();
        }
        archive.publish_unless_behind(&manifest, 6).await.unwrap();
        model.check([1, 31]).await;
    });
}
