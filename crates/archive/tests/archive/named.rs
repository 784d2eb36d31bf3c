//! Named snapshots outlive the retention, and keep nothing else (R29).

use std::time::Duration;

use futures::FutureExt;
use futures::future::{FusedFuture, join};
use ledgerline_archive::{Error, Key, NamedSnapshot, Scrubber, Snapshot, Target};
use ledgerline_simhost::BucketConditions;

use crate::model::{GROUPS, Model, lsn, pages_at, run};

impl Model {
    pub async fn open_batch(&self, batch: u64) -> Snapshot {
        self.archive().await.snapshot_at(lsn(batch)).await.unwrap()
    }

    async fn drop_snapshot(&self, name: &str, batch: u64) {
        let named = NamedSnapshot { name: name.to_owned(), lsn: lsn(batch) };
        self.archive().await.drop_snapshot(&named).await.unwrap();
    }
}

async fn check(snapshot: &Snapshot, batch: u64) {
    for group in GROUPS {
        let mut stream = snapshot.pages(group);
        for (id, page) in pages_at(batch, group) {
            assert!(snapshot.page(id).await.unwrap() == page, "{id:?} in batch {batch}");
            assert!(stream.next().await.unwrap() == Some((id, page)), "{id:?} in {batch}");
        }
    }
}

#[test]
fn a_snapshot_outlives_the_retention_without_the_log_since_and_shows_no_gap() {
    for (batch, key) in [(3, None), (10, None), (13, Some(Key::new([1; 32])))] {
        run(0, key, async |model| {
            model.rounds(2).await;
            model.write_bases().await;
            model.rounds(1).await;
            let opened_early = model.open_batch(batch).await;
            opened_early.keep_as("year-end", "").await.unwrap();
            model.run_for(4).await;
            let layers = model.count("/layers/");
            model.run_for(30).await;
            assert_eq!(model.count("/layers/"), layers);

            check(&opened_early, batch).await;
            check(&model.open_batch(batch).await, batch).await;
            model.check([model.batch]).await;
            let catalog = model.archive().await.catalog().await.unwrap();
            assert_eq!(catalog.windows().await.unwrap().len(), 1);
            assert!(catalog.snapshot(Target::Lsn(lsn(20))).await.is_err());

            // The batch passes to another name, and goes with the last.
            model.open_batch(batch).await.keep_as("again", "").await.unwrap();
            model.drop_snapshot("year-end", batch).await;
            model.run_for(2).await;
            check(&model.open_batch(batch).await, batch).await;
            model.drop_snapshot("again", batch).await;
            model.run_for(2).await;
            assert!(model.archive().await.snapshot_at(lsn(batch)).await.is_err());
            assert_eq!(model.count("/kept-"), 0);
            assert_eq!(model.count(&format!("/00000/{:016x}-", lsn(10).0)), 0);
        });
    }
}

#[test]
fn a_snapshot_that_races_expiry_is_whole_or_is_refused() {
    let (mut kept, mut refused) = (0, 0);
    for seed in 0..150 {
        run(seed, None, async |model| {
            for _ in 0..4 {
                model.age().await;
            }
            // No run expires while a manifest names its parts, so those go first.
            let catalog = model.archive().await.catalog().await.unwrap();
            catalog.collect(Duration::from_secs(1 << 32)).await.unwrap();
            let (snapshot, archive) = (model.open_batch(3).await, model.archive().await);
            let catalog = archive.catalog().await.unwrap();
            let longest_delay = Duration::from_millis(50);
            model.bucket.set_conditions(BucketConditions {
                longest_delay,
                fail_chance: 0.0,
                loss_chance: 0.0,
                down: false,
            });
            // The collector is paused at any point, or runs beside the snapshot's maker from there.
            let mut collecting = Box::pin(catalog.collect(model.settings.retention).fuse());
            model.host.timeout(Duration::from_millis(10 * seed), &mut collecting).await;
            let keeping = snapshot.keep_as("late", "");
            let rest = async {
                if !collecting.is_terminated() {
                    collecting.await.unwrap();
                }
            };
            let outcome = match seed % 3 {
                0 => join(keeping, rest).await.0,
                _ => (keeping.await, rest.await).0,
            };
            model.run_for(2).await;
            if outcome.is_ok() {
                check(&model.open_batch(3).await, 3).await;
                kept += 1;
            } else {
                assert_eq!(archive.named_snapshots().await.unwrap(), []);
                refused += 1;
            }
        });
    }
    assert!(kept > 0 && refused > 0, "{kept} were kept, and {refused} refused");
}

#[test]
fn snapshots_that_came_too_late_do_not_vouch_for_each_other() {
    run(0, None, async |model| {
        model.run_for(1).await;
        let snapshot = model.open_batch(3).await;
        // One maker's record lands only after the batch has expired, and that maker has yet to check it.
        snapshot.keep_as("first", "").await.unwrap();
        let mut late = model.bucket.with_objects(|all| all.clone());
        late.retain(|name, _| name.contains("/holds/first/") && !name.ends_with("-confirmed"));
        model.drop_snapshot("first", 3).await;
        model.run_for(6).await;
        model.bucket.with_objects(|all| all.extend(late));
        let archive = model.archive().await;
        assert_eq!(archive.named_snapshots().await.unwrap().len(), 1);
        assert!(archive.snapshot_at(lsn(3)).await.is_err());

        for name in ["second", "first"] {
            let outcome = snapshot.keep_as(name, "").await;
            assert!(matches!(outcome, Err(Error::NotRestorable(_))), "{name}: {outcome:?}");
        }
        assert_eq!(model.count("/holds/"), 0);
    });
}

#[test]
fn a_name_means_one_batch_and_stays_in_its_folder() {
    run(0, None, async |model| {
        model.rounds(2).await;
        let (first, second) = (model.open_batch(3).await, model.open_batch(4).await);
        first.keep_as("one", "").await.unwrap();
        first.keep_as("one", "").await.unwrap();
        assert!(matches!(second.keep_as("one", "").await, Err(Error::NotRestorable(_))));
        for name in ["", "..", "a/b", "../terms", "é", &"n".repeat(64)] {
            assert!(first.keep_as(name, "").await.is_err(), "{name}");
        }
        // There is one record, and its confirmation.
        assert_eq!((model.count("/holds/one/"), model.count("/holds/")), (2, 2));
    });
}

#[test]
fn verifying_finds_a_lost_object_that_only_a_snapshot_needs() {
    run(0, None, async |model| {
        model.run_for(1).await;
        model.open_batch(5).await.keep_as("old", "").await.unwrap();
        model.run_for(5).await;
        let verify = async || {
            let catalog = model.archive().await.catalog().await.unwrap();
            catalog.verify_named_snapshots().await.unwrap()
        };
        assert_eq!(verify().await, []);
        let base = format!("/layers/00000/{:016x}-", lsn(5).0);
        model.bucket.with_objects(|all| all.retain(|name, _| !name.contains(&base)));
        let errors = verify().await;
        assert!(matches!(&errors[..], [Error::Missing(what)] if what.contains("snapshot old")));
    });
}

#[test]
fn a_hold_keeps_a_dropped_snapshots_batch_for_its_reader_and_for_one_that_is_run_again() {
    run(0, Some(Key::new([1; 32])), async |model| {
        model.run_for(1).await;
        model.open_batch(3).await.keep_as("old", "").await.unwrap();
        model.run_for(5).await;
        let reader = model.open_batch(3).await;
        reader.hold().await.unwrap();
        model.drop_snapshot("old", 3).await;
        model.run_for(20).await;
        check(&reader, 3).await;
        check(&model.open_batch(3).await, 3).await;
        model.run_for(8).await;
        assert!(model.archive().await.snapshot_at(lsn(3)).await.is_err());
        assert_eq!(model.count("/kept-"), 0);
    });
}

#[test]
fn a_snapshot_that_has_lost_its_record_is_reported_and_keeps_its_layers() {
    run(0, None, async |model| {
        model.run_for(1).await;
        model.open_batch(3).await.keep_as("old", "").await.unwrap();
        let is_record = |name: &String, _: &mut _| name.ends_with("-7fffffffffffffff");
        let lost = model.bucket.with_objects(|all| Vec::from_iter(all.extract_if(.., is_record)));
        for _ in 0..2 {
            let catalog = model.archive().await.catalog().await.unwrap();
            let errors = catalog.verify_named_snapshots().await.unwrap();
            assert!(matches!(&errors[..], [Error::Missing(what)] if what.contains("/old/")));
            model.run_for(5).await;
        }
        assert!(model.open_batch(model.batch).await.keep_as("old", "").await.is_err());
        model.bucket.with_objects(|all| all.extend(lost));
        check(&model.open_batch(3).await, 3).await;
    });
}

#[test]
fn nothing_is_said_to_be_kept_by_a_release_that_knows_no_holds() {
    run(0, None, async |model| {
        model.rounds(1).await;
        let snapshot = model.open_batch(3).await;
        model.bucket.with_objects(|all| all.retain(|name, _| !name.contains("/terms/")));
        for outcome in [snapshot.keep_as("early", "").await, snapshot.hold().await] {
            assert!(outcome.unwrap_err().to_string().contains("before 0.3.0"));
        }
        assert_eq!(model.count("/holds/early"), 0);
    });
}

#[test]
fn the_survey_counts_an_old_snapshot_whose_object_is_lost_or_found_damaged() {
    for is_lost in [false, true] {
        run(0, None, async |model| {
            model.run_for(1).await;
            model.open_batch(5).await.keep_as("old", "").await.unwrap();
            model.run_for(5).await;
            let scrub = async || {
                let (archive, mut scrubber) = (model.archive().await, Scrubber::default());
                scrubber.handle_catalog(&archive.catalog().await.unwrap());
                for _ in 0..40 {
                    scrubber.step(&archive, &model.settings, true).await.unwrap();
                }
                archive.catalog().await.unwrap().survey().await.unwrap()
            };
            assert_eq!(scrub().await.broken_snapshots, 0);
            let base = format!("/layers/00000/{:016x}-", lsn(5).0);
            model.bucket.with_objects(|all| {
                all.retain(|name, bytes| {
                    if name.contains(&base) {
                        *bytes = vec![0; bytes.len()].into();
                    }
                    !(is_lost && name.contains(&base))
                })
            });
            let survey = scrub().await;
            assert_eq!((survey.broken_snapshots, survey.groups_without_base), (1, 0));
            model.drop_snapshot("old", 5).await;
            assert_eq!(scrub().await.broken_snapshots, 0);
        });
    }
}
