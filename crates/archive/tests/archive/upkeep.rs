//! Merges and collection by nodes that do not know of each other (R20), and what a read costs.

use std::time::Duration;

use ledgerline_archive::{Error, Target, Tuning};
use ledgerline_log::{GroupId, PageId};
use ledgerline_simhost::BucketConditions;

use crate::model::{BATCHES_PER_ROUND, GROUPS, lsn, pages_at, run, time};

#[test]
fn collectors_with_stale_listings_keep_one_of_each_duplicate() {
    for seed in 0..20 {
        run(seed, None, async |model| {
            let mut catalogs = Vec::new();
            for _ in 0..9 {
                model.rounds(2).await;
                for _ in 0..2 {
                    model.merge(2).await;
                    model.write_bases().await;
                    catalogs.push(model.archive().await.catalog().await.unwrap());
                }
            }
            while !catalogs.is_empty() {
                let catalog = catalogs.swap_remove(model.host.random() as usize % catalogs.len());
                catalog.collect(model.settings.retention).await.unwrap();
            }
            model.check((1..=model.batch).step_by(7)).await;
            // Each group has nine bases, a run of eight smaller ones, and one more.
            assert_eq!(model.count("/layers/"), GROUPS.len() * (9 + 2));
            assert_eq!((model.count("/manifests/"), model.count("/packs/") <= 2), (1, true));
        });
    }
}

#[test]
fn a_manifest_that_lands_after_its_packs_were_collected_names_nothing_that_is_read() {
    run(0, None, async |model| {
        model.rounds(1).await;
        let late = model.pack(BATCHES_PER_ROUND + 2).await;
        model.rounds(3).await;
        model.merge(1).await;
        model.collect().await;
        model.archive().await.publish(&late).await.unwrap();
        model.check(1..=model.batch).await;
        model.collect().await;
        assert_eq!(model.count("/manifests/"), 1);
    });
}

#[test]
fn the_pieces_of_a_base_that_is_still_being_written_outlast_a_newer_base() {
    run(0, None, async |model| {
        model.rounds(6).await;
        let (batch, group) = (model.batch, GroupId(0));
        let tuning = Tuning { object_bytes: 1, ..model.settings.tuning };
        let mut slow = model.archive().await.begin_base(group, lsn(batch), tuning);
        let pieces = model.count("/pieces/");
        for (id, page) in pages_at(batch, group) {
            slow.add_image(id, &page);
            slow.spill().await.unwrap();
        }
        assert!(model.count("/pieces/") > pieces);
        model.rounds(2).await;
        model.write_bases().await;
        model.merge(1).await;
        model.collect().await;
        slow.commit().await.unwrap();
        model.check([batch, batch + 1]).await;
    });
}

#[test]
fn a_reader_goes_on_when_the_layers_that_it_listed_are_merged_away() {
    run(0, None, async |model| {
        model.rounds(4).await;
        let (batch, group) = (model.batch - 2, GroupId(1));
        let catalog = model.archive().await.catalog().await.unwrap();
        let snapshot = catalog.snapshot(Target::Lsn(lsn(batch))).await.unwrap();
        for _ in 0..9 {
            model.rounds(1).await;
            model.merge(1).await;
            model.collect().await;
        }
        let mut stream = snapshot.pages(group);
        for (id, page) in pages_at(batch, group) {
            assert!(stream.next().await.unwrap() == Some((id, page)));
        }
        assert!(snapshot.page(PageId(2)).await.unwrap() == pages_at(batch, GroupId(0))[&PageId(2)]);
        assert_eq!(catalog.snapshot(Target::Time(time(3))).await.unwrap().batch().lsn, lsn(3));
    });
}

#[test]
fn a_damaged_old_run_hides_no_later_time_and_expires_like_any_other() {
    run(0, None, async |model| {
        model.rounds(4).await;
        model.merge(1).await;
        model.write_bases().await;
        model.rounds(1).await;
        model.merge(1).await;
        model.collect().await;
        model.bucket.with_objects(|all| {
            let is_first_run = |name: &str| name.contains("/layers/") && name.contains("ffff-01-");
            for (_, bytes) in all.iter_mut().filter(|(name, _)| is_first_run(name)) {
                bytes.truncate(10);
            }
        });
        let catalog = model.archive().await.catalog().await.unwrap();
        assert!(matches!(catalog.snapshot(Target::Time(time(3))).await, Err(Error::Damaged(..))));
        assert!(catalog.snapshot(Target::Time(time(22))).await.is_ok());
        model.settings.retention = Duration::from_secs(2);
        model.host.sleep(Duration::from_secs(3)).await;
        model.collect().await;
        assert_eq!(model.count("ffff-01-"), 0);
        model.check(20..=model.batch).await;
    });
}

#[test]
fn an_object_that_is_bad_only_for_a_moment_never_moves_a_time_to_a_later_batch() {
    run(0, None, async |model| {
        model.rounds(8).await;
        let slow =
            BucketConditions { longest_delay: Duration::from_millis(20), ..Default::default() };
        model.bucket.set_conditions(slow);
        let sound = model.bucket.with_objects(|all| all.clone());
        for heals_after in 0..200 {
            let catalog = model.archive().await.catalog().await.unwrap();
            model.bucket.with_objects(|all| {
                let packs = all.iter_mut().filter(|(name, _)| name.contains("/packs/"));
                packs.for_each(|(_, bytes)| bytes.clear());
            });
            let heal = async {
                model.host.sleep(Duration::from_millis(heals_after)).await;
                model.bucket.with_objects(|all| all.clone_from(&sound));
            };
            let (found, ()) = futures::join!(catalog.snapshot(Target::Time(time(3))), heal);
            assert!(found.ok().is_none_or(|snapshot| snapshot.batch().lsn == lsn(3)));
        }
    });
}

#[test]
fn nothing_expires_that_an_uncollected_manifest_names() {
    run(0, None, async |model| {
        model.settings.retention = Duration::from_secs(1);
        model.settings.tuning.object_bytes = 256;
        model.rounds(3).await;
        model.write_bases().await;
        model.rounds(1).await;
        model.host.sleep(Duration::from_secs(2)).await;
        model.collect().await;
        // The parts from before the bases are merged late, and must still be whole.
        model.merge(1).await;
        model.check([model.batch]).await;
    });
}

#[test]
fn a_writer_whose_clock_was_far_behind_for_a_while_expires_nothing() {
    run(0, None, async |model| {
        model.misdated = 4..36;
        for _ in 0..8 {
            model.rounds(1).await;
            model.merge(1).await;
            if model.batch == BATCHES_PER_ROUND * 2 {
                model.write_bases().await;
            }
            model.collect().await;
        }
        let catalog = model.archive().await.catalog().await.unwrap();
        assert_eq!(catalog.windows().await.unwrap()[0].first.lsn, lsn(1));
    });
}

#[test]
fn a_damaged_run_hides_no_earlier_time() {
    run(0, None, async |model| {
        for _ in 0..3 {
            model.rounds(2).await;
            model.merge(1).await;
        }
        model.collect().await;
        model.bucket.with_objects(|all| {
            let middle_run = format!("/{:016x}-", lsn(20).0);
            let is_it = |name: &str| name.contains("/layers/") && name.contains(&middle_run);
            all.iter_mut().filter(|(name, _)| is_it(name)).for_each(|(_, it)| it.truncate(10));
        });
        let catalog = model.archive().await.catalog().await.unwrap();
        for batch in 1..=20 {
            let found = catalog.snapshot(Target::Time(time(batch))).await;
            match batch {
                ..10 => assert_eq!(found.unwrap().batch().lsn, lsn(batch)),
                // Nothing shows that no batch followed the first run's last at the same time.
                _ => assert!(matches!(found, Err(Error::Damaged(..)))),
            }
        }
    });
}

#[test]
fn parts_of_any_size_are_merged_without_waiting_for_long_jobs() {
    run(0, None, async |model| {
        model.settings.tuning.long_merge_bytes = 0;
        model.rounds(2).await;
        let archive = model.archive().await;
        let layers = archive.layers(GROUPS[0], &archive.manifests().await.unwrap()).await.unwrap();
        let [merge] = &layers.merges(&model.settings)[..] else { panic!("one merge is due") };
        assert!(!merge.is_long(&model.settings.tuning));
    });
}

#[test]
fn readers_of_one_page_share_their_requests() {
    run(0, None, async |model| {
        model.rounds(10).await;
        let (id, page) = pages_at(model.batch, GROUPS[0]).pop_first().unwrap();
        let cost_of = async |readers: usize| {
            let snapshot = model.archive().await.snapshot_at(lsn(model.batch)).await.unwrap();
            snapshot.archive().clear_cache();
            let before = model.bucket.requests();
            let pages = futures::future::join_all((0..readers).map(|_| snapshot.page(id))).await;
            assert!(pages.into_iter().all(|it| it.unwrap() == page));
            model.bucket.requests() - before
        };
        let alone = cost_of(1).await;
        assert!(alone > 0);
        assert_eq!(cost_of(50).await, alone);
    });
}

#[test]
fn opening_and_reading_cost_no_more_requests_as_the_log_grows() {
    run(0, None, async |model| {
        let requests = |host: &ledgerline_host::Host| -> u64 {
            let of = |kind| host.metrics.counter_with("archive_requests", "", &[("kind", kind)]);
            of("get").get() + of("list").get()
        };
        for _ in 0..4 {
            for _ in 0..37 {
                model.rounds(1).await;
                model.merge(1).await;
                model.collect().await;
            }
            let before = requests(&model.host);
            let catalog = model.archive().await.catalog().await.unwrap();
            let snapshot = catalog.snapshot(Target::Latest).await.unwrap();
            snapshot.page(PageId(0)).await.unwrap();
            assert!(requests(&model.host) - before < 40);
        }
    });
}
