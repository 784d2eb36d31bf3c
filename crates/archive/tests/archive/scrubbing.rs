//! Once an archive has been scrubbed, its windows have just what can be restored (R19).

use std::time::Duration;

use ledgerline_archive::{Catalog, Error, Scrubber, Target};

use crate::model::{GROUPS, Model, lsn, pages_at, run};

async fn scrubbed(model: &Model) -> Catalog {
    let (archive, mut scrubber) = (model.archive().await, Scrubber::default());
    scrubber.handle_catalog(&archive.catalog().await.unwrap());
    for _ in 0..model.count("/layers/") {
        scrubber.step(&archive, &model.settings, true).await.unwrap();
    }
    model.collect().await;
    model.archive().await.catalog().await.unwrap()
}

async fn restore(catalog: &Catalog, batch: u64) -> Result<(), Error> {
    let snapshot = catalog.snapshot(Target::Lsn(lsn(batch))).await?;
    for group in GROUPS {
        let mut pages = snapshot.pages(group);
        for page in pages_at(batch, group) {
            assert!(pages.next().await? == Some(page));
        }
    }
    Ok(())
}

#[test]
fn damage_to_any_layer_leaves_true_windows_and_costs_nothing_once_it_is_undone() {
    run(0, None, async |model| {
        for round in 0..5 {
            model.rounds(2).await;
            model.merge(1).await;
            if round % 2 == 1 {
                model.write_bases().await;
            }
        }
        let whole = scrubbed(model).await.windows().await.unwrap();
        let (sound, mut gaps) = (model.bucket.with_objects(|all| all.clone()), 0);
        for (name, bytes) in
            sound.iter().filter(|it| it.0.contains("-ba-") || it.0.contains("-01-"))
        {
            model.bucket.with_objects(|all| all.insert(name.clone(), bytes.slice(1..)));
            let catalog = scrubbed(model).await;
            let windows = catalog.windows().await.unwrap();
            for batch in 1..=model.batch {
                let is_offered =
                    windows.iter().any(|it| (it.first.lsn..=it.last.lsn).contains(&lsn(batch)));
                assert_eq!(restore(&catalog, batch).await.is_ok(), is_offered, "{name}, {batch}");
            }
            // The log from the volume's start does for any base.
            assert_eq!(windows == whole, name.contains("-ba-"), "{name}");
            gaps += usize::from(windows != whole);

            model.bucket.with_objects(|all| all.insert(name.clone(), bytes.clone()));
            model.check([1, 25, model.batch]).await;
            assert_eq!(scrubbed(model).await.windows().await.unwrap(), whole);
        }
        assert!(gaps > 0);
    });
}

#[test]
fn a_damaged_base_lets_nothing_expire_that_can_stand_in_for_it() {
    run(0, None, async |model| {
        for _ in 0..2 {
            model.rounds(2).await;
            model.merge(1).await;
        }
        model.write_bases().await;
        model.rounds(2).await;
        model.merge(1).await;
        model.bucket.with_objects(|all| {
            all.iter_mut().filter(|it| it.0.contains("-ba-")).for_each(|it| it.1.truncate(10));
        });
        scrubbed(model).await;
        model.settings.retention = Duration::from_secs(1);
        model.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(restore(&scrubbed(model).await, model.batch).await, Ok(()));
    });
}
