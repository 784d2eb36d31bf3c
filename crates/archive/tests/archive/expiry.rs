//! A loss at the archive's old end is told from expiry.

use std::time::Duration;

use ledgerline_archive::{Error, PackWriter};

use crate::model::{GROUPS, run};

#[test]
fn no_layer_can_go_unreported_if_that_shortens_the_window() {
    for (retention, has_expired) in [(3600, false), (12, true)] {
        run(0, None, async |model| {
            model.settings.retention = Duration::from_secs(retention);
            for _ in 0..6 {
                model.rounds(1).await;
                model.merge(1).await;
                model.write_bases().await;
                model.host.sleep(Duration::from_secs(20)).await;
                model.collect().await;
            }
            model.check([model.batch]).await;
            assert_eq!(model.count("-ba-") < 12, has_expired);
            let catalog = async || model.archive().await.catalog().await.unwrap();
            let windows = catalog().await.windows().await;
            let sound = model.bucket.with_objects(|all| all.clone());
            for name in sound.keys().filter(|name| name.contains("/layers/")) {
                model.bucket.with_objects(|all| all.remove(name));
                let catalog = catalog().await;
                let errors = catalog.verify(&|_, _| {}).await;
                let is_reported = matches!(errors.first(), Some(Error::Missing(_)));
                assert!(is_reported || catalog.windows().await == windows, "{name}");
                model.bucket.with_objects(|all| all.clone_from(&sound));
            }
        });
    }
}

#[test]
fn the_first_base_of_a_volume_that_had_data_cannot_go_unreported() {
    run(0, None, async |model| {
        let (archive, mut first) = (model.archive().await, model.pack(10).await);
        let mut notes = PackWriter::new(&archive, first.id.lsn, model.settings.tuning);
        first.parts.drain(..).for_each(|part| notes.skip(part.stretch));
        first.skipped = notes.finish().await.unwrap().1;
        archive.publish(&first).await.unwrap();
        (model.batch, model.previous) = (10, Some(first.id));
        for _ in 0..2 {
            model.write_bases().await;
            model.rounds(1).await;
            model.merge(1).await;
            model.collect().await;
        }
        model.check([11, model.batch]).await;
        let catalog = async || model.archive().await.catalog().await.unwrap();
        let windows = catalog().await.windows().await;
        let (sound, mut losses) = (model.bucket.with_objects(|all| all.clone()), 0);
        for name in sound.keys().filter(|it| it.contains("/layers/") && it.contains("-ba-")) {
            model.bucket.with_objects(|all| all.remove(name));
            let catalog = catalog().await;
            let is_loss = catalog.windows().await != windows;
            assert_eq!(!catalog.verify(&|_, _| {}).await.is_empty(), is_loss, "{name}");
            losses += usize::from(is_loss);
            model.bucket.with_objects(|all| all.clone_from(&sound));
        }
        assert_eq!(losses, GROUPS.len());
    });
}

#[test]
fn the_bases_between_two_gaps_cannot_go_unreported_until_they_expire() {
    run(0, None, async |model| {
        model.rounds(1).await;
        for _ in 0..2 {
            let (archive, mut gap) = (model.archive().await, model.pack(5).await);
            let mut notes = PackWriter::new(&archive, gap.id.lsn, model.settings.tuning);
            gap.parts.drain(..).for_each(|part| notes.skip(part.stretch));
            gap.skipped = notes.finish().await.unwrap().1;
            archive.publish(&gap).await.unwrap();
            (model.batch, model.previous) = (model.batch + 5, Some(gap.id));
            model.write_bases().await;
            model.rounds(1).await;
            model.merge(1).await;
            model.collect().await;
        }
        model.check([1, 12, model.batch]).await;
        let sound = model.bucket.with_objects(|all| all.clone());
        let base = sound.keys().find(|it| it.contains("/layers/") && it.contains("-ba-")).unwrap();
        model.bucket.with_objects(|all| all.remove(base));
        let errors = model.archive().await.catalog().await.unwrap().verify(&|_, _| {}).await;
        assert!(matches!(errors[..], [Error::Missing(_)]), "{errors:?}");

        model.settings.retention = Duration::from_secs(1);
        model.host.sleep(Duration::from_secs(5)).await;
        model.collect().await;
        model.check([model.batch]).await;
        assert_eq!(model.count("/horizons/"), 1);
    });
}
