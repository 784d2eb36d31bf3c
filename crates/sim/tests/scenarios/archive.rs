//! Continuous backup: takeover, outages, gaps, expiry, and an archive that has been damaged (R18 to R21).

use std::time::Duration;

use bytes::Bytes;
use ledgerline_archive::{Archive, Error, Key, Location, Owner, Target, volumes};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::ArchiveTask;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::{ArchivePlan, Load, Plan};
use ledgerline_simhost::BucketConditions;
use ledgerline_volume::admin;

use crate::rollback::lose_commits;
use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times};

pub const DOWN: BucketConditions = BucketConditions { down: true, ..FAIR_WEATHER };
const MOST_LAG: Duration = Duration::from_secs(5);

pub fn archived(plan: &mut Plan) {
    plan.archive = Some(ArchivePlan::LASTING);
}

/// The engine runs, so that batches have times.
pub fn with_transactions(archive: ArchivePlan) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.archive, plan.load) = (Some(archive), Load::Transactions { connections: 2 });
        (plan.limits.journal_bytes, plan.limits.queue_bytes) = (16 << 20, 16 << 20);
    }
}

impl Stage {
    pub async fn until_archived(&self, lsn: Lsn) {
        let is_archived = || self.archive_status().is_some_and(|it| it.archived >= lsn);
        self.until("the batch is archived", is_archived).await;
    }

    pub async fn restore(&self, target: Target) -> Result<Lsn, Error> {
        let snapshot = self.catalog().await?.snapshot(target).await?;
        self.check_restore(&snapshot).await.map(|()| snapshot.batch().lsn)
    }

    async fn windows(&self) -> Vec<(Lsn, Lsn)> {
        let windows = self.catalog().await.unwrap().windows().await.unwrap();
        windows.iter().map(|window| (window.first.lsn, window.last.lsn)).collect()
    }

    fn objects(&self) -> Vec<(String, Bytes)> {
        self.site().bucket.with_objects(|all| all.clone().into_iter().collect())
    }

    fn set_object(&self, name: &str, contents: Option<Bytes>) {
        self.site().bucket.with_objects(|all| match contents {
            Some(bytes) => all.insert(name.to_owned(), bytes),
            None => all.remove(name),
        });
    }

    fn stop_everything(&self) {
        self.power_off(&self.all());
    }

    /// Commits for `time`, and returns the archive's longest lag.
    async fn longest_lag(&self, time: Duration) -> Duration {
        let (end, mut longest) = (self.sim.now() + time, Duration::ZERO);
        while self.sim.now() < end {
            self.longest_commit(100 * MILLISECOND).await;
            longest = longest.max(self.archive_status().unwrap().lag);
        }
        longest
    }
}

#[test]
fn every_batch_can_be_restored_with_the_cluster_gone_and_no_annulled_one_can() {
    play(archived, async |stage| {
        stage.longest_commit(3 * SECOND).await;
        let annulled = stage.crash_with(&[(&[0, 1], &[])]).await[0];
        stage.wait(3 * SECOND).await;
        stage.longest_commit(3 * SECOND).await;
        let last = stage.commit().await;
        stage.until_archived(last).await;
        stage.stop_everything();

        assert_eq!(stage.windows().await, [(Lsn::ZERO, last)]);
        let batches = stage.referee().log.settled().to_vec();
        for lsn in batches {
            assert_eq!(stage.restore(Target::Lsn(lsn)).await, Ok(lsn));
        }
        assert!(!stage.is_kept(annulled));
        let refusal = stage.restore(Target::Lsn(last.next())).await;
        assert!(matches!(refusal, Err(Error::NotRestorable(_))), "{refusal:?}");
    });
}

#[test]
fn an_lsn_that_was_never_committed_is_refused_and_so_is_a_time_that_the_archive_does_not_reach() {
    play_times(2, with_transactions(ArchivePlan::LASTING), async |stage| {
        stage.writer().unwrap().kill();
        stage.wait(5 * SECOND).await;
        stage.workloads.stop();
        stage.wait(10 * SECOND).await;
        stage.stop_everything();
        let catalog = stage.catalog().await.unwrap();
        let (window, newest) = (catalog.windows().await.unwrap()[0], catalog.newest().unwrap());
        let (first, last, as_of) = (window.first.time.unwrap(), window.last, newest.time.unwrap());

        // An idle volume's archive knows that nothing has followed its last batch.
        assert!(as_of > last.time.unwrap() + 3_000_000);
        assert_eq!(stage.restore(Target::Time(as_of)).await, Ok(last.lsn));
        assert_eq!(stage.restore(Target::Time(first)).await, Ok(window.first.lsn));
        let after_the_cut = Target::Lsn(stage.last_cut().next());
        for target in [Target::Time(as_of + 1), Target::Time(first - 1), after_the_cut] {
            let refusal = stage.restore(target).await;
            assert!(matches!(refusal, Err(Error::NotRestorable(_))), "{target:?}: {refusal:?}");
        }
    });
}

#[test]
fn another_copy_takes_over_within_the_lag_from_an_archiver_that_dies_or_never_answers() {
    play(archived, async |stage| {
        for node in stage.of_kind(Kind::Storage) {
            node.kill();
            assert!(stage.longest_lag(4 * SECOND).await < MOST_LAG);
            stage.boot(&node);
            stage.longest_commit(2 * SECOND).await;
            let deaf = node.id();
            stage.lose(move |sent| {
                sent.to == deaf && matches!(sent.ask(), Some(RequestBody::Archive(_)))
            });
            assert!(stage.longest_lag(4 * SECOND).await < MOST_LAG);
            stage.stop_steering();
        }
        stage.demand_whole_archive().await;
        assert_eq!(stage.windows().await.len(), 1);
    });
}

#[test]
fn archivers_that_wake_long_after_they_were_replaced_do_no_harm() {
    play(archived, async |stage| {
        let slow = BucketConditions { longest_delay: 300 * MILLISECOND, ..FAIR_WEATHER };
        stage.site().bucket.set_conditions(slow);
        for zone in 0..3 {
            stage.longest_commit(2 * SECOND).await;
            let sleepers = [stage.storage_in(zone), vec![stage.writer().unwrap()]].concat();
            sleepers.iter().for_each(|node| node.pause());
            stage.wait(3 * SECOND).await;
            stage.longest_commit(8 * SECOND).await;
            sleepers.iter().for_each(|node| node.resume());
        }
        stage.demand_whole_archive().await;
        assert_eq!(stage.windows().await, [(Lsn::ZERO, stage.referee().log.head())]);
    });
}

#[test]
fn an_absent_store_delays_no_commit_and_loses_nothing_even_across_a_failover_and_a_power_cut() {
    play(archived, async |stage| {
        let usual = stage.longest_commit(2 * SECOND).await;
        stage.site().bucket.set_conditions(DOWN);
        assert!(stage.longest_commit(10 * SECOND).await < 3 * usual + 20 * MILLISECOND);
        let status = stage.archive_status().unwrap();
        assert!(status.lag > 9 * SECOND && status.problem.unwrap().contains("503"));

        stage.stop_everything();
        stage.restart(&stage.all());
        admin::overrule_archive(&*stage.bystander, stage.await_unknown_end().await).await.unwrap();
        stage.heal_and_audit().await;
        stage.longest_commit(5 * SECOND).await;
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_whole_archive().await;
        assert_eq!(stage.windows().await, [(Lsn::ZERO, stage.referee().log.head())]);
    });
}

#[test]
fn a_store_that_never_answers_is_named_as_the_cause() {
    play_times(2, archived, async |stage| {
        stage.until_archived(stage.commit().await).await;
        stage.site().bucket.set_conditions(BucketConditions { loss_chance: 1.0, ..FAIR_WEATHER });
        let mut complaints = 0;
        for _ in 0..40 {
            stage.longest_commit(SECOND).await;
            if let Some(problem) = stage.archive_status().unwrap().problem {
                assert!(problem.contains("store"), "{problem}");
                complaints += 1;
            }
        }
        assert!(complaints > 20, "{complaints}");
    });
}

#[test]
fn a_long_outage_holds_back_bounded_log_and_leaves_a_gap_that_is_shown() {
    let holding_little = |plan: &mut Plan| {
        plan.archive =
            Some(ArchivePlan { little_held_bytes: Some(48 << 10), ..ArchivePlan::LASTING });
    };
    play(holding_little, async |stage| {
        let before = stage.commit().await;
        stage.until_archived(before).await;
        stage.site().bucket.set_conditions(DOWN);
        stage.longest_commit(3 * SECOND).await;
        let lost = stage.commit().await;
        stage.longest_commit(12 * SECOND).await;
        assert!(stage.writer().unwrap().status().unwrap().fleet.unwrap().floor > lost);

        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.until("a gap shows", || stage.archive_status().unwrap().has_open_gap).await;
        stage.demand_whole_archive().await;
        assert_eq!(stage.windows().await.len(), 2);
        assert_eq!(stage.restore(Target::Lsn(before)).await, Ok(before));
        let refusal = stage.restore(Target::Lsn(lost)).await;
        assert!(matches!(refusal, Err(Error::NotRestorable(_))), "{refusal:?}");
    });
}

#[test]
fn an_absent_store_holds_no_log_back_once_writes_are_refused_for_lack_of_room() {
    // The limit is never reached. A plan that has one expects gaps.
    let holding_much = |plan: &mut Plan| {
        plan.archive =
            Some(ArchivePlan { little_held_bytes: Some(1 << 30), ..ArchivePlan::LASTING });
    };
    play_times(2, holding_much, async |stage| {
        let set_full = |is_full| {
            let storage = stage.of_kind(Kind::Storage);
            storage.iter().for_each(|it| it.drive().change_conditions(|disk| disk.full = is_full));
        };
        let fleet = || stage.writer().unwrap().status().unwrap().fleet.unwrap();
        stage.until_archived(stage.commit().await).await;
        stage.site().bucket.set_conditions(DOWN);
        let held = stage.commit().await;
        stage.wait(90 * SECOND).await;
        assert!(fleet().floor < held);

        set_full(true);
        stage.until("writes are refused", || fleet().short_of_room).await;
        stage.until("storage may fold", || fleet().floor >= held).await;
        // There is a gap now in any case, so the disks are not filled again for it.
        set_full(false);
        stage.wait(10 * SECOND).await;
        let later = stage.commit().await;
        stage.until("storage may fold more", || fleet().floor >= later).await;

        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_whole_archive().await;
        stage.site().bucket.set_conditions(DOWN);
        let held = stage.commit().await;
        stage.always("the log is held again", 10 * SECOND, || fleet().floor < held).await;
    });
}

#[test]
fn a_volume_that_is_given_an_archive_late_gets_bases_even_if_it_is_idle() {
    let late = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { begins_late: true, ..ArchivePlan::LASTING });
    };
    play(late, async |stage| {
        stage.longest_commit(20 * SECOND).await;
        assert!(stage.counter("storage_pages_folded") > 0 && stage.archive_status().is_none());
        stage.site().switch_on();
        stage.restart(&stage.of_kind(Kind::Storage));
        stage.demand_whole_archive().await;
        let head = stage.referee().log.head();
        assert_eq!(stage.windows().await, [(head, head)]);
    });
}

#[test]
fn old_log_expires_but_never_the_last_base_and_not_by_one_wrong_clock() {
    const YEAR_MICROS: i64 = 365 * 24 * 3600 * 1_000_000;
    let retention = 10 * SECOND;
    play_times(
        2,
        with_transactions(ArchivePlan { retention, ..ArchivePlan::LASTING }),
        async |stage| {
            let width = async || {
                let window = stage.catalog().await.unwrap().windows().await.unwrap()[0];
                Duration::from_micros(
                    (window.last.time.unwrap() - window.first.time.unwrap()) as u64,
                )
            };
            stage.wait(50 * SECOND).await;
            assert!((retention - 2 * SECOND..3 * retention).contains(&width().await));
            stage.of_kind(Kind::Storage).iter().for_each(|node| node.jump_wall_clock(YEAR_MICROS));
            stage.wait(10 * SECOND).await;
            assert!(width().await > retention - 2 * SECOND);

            stage.workloads.stop();
            stage.wait(8 * retention).await;
            let head = stage.referee().log.head();
            assert_eq!(stage.windows().await, [(head, head)]);
            assert_eq!(stage.restore(Target::Latest).await, Ok(head));
            assert_eq!(stage.site().count("/layers/"), stage.plan.groups as usize);
        },
    );
}

#[test]
fn an_object_that_is_missing_damaged_cut_short_or_swapped_never_gives_a_wrong_page() {
    for is_encrypted in [false, true] {
        let plan = |plan: &mut Plan| {
            plan.archive = Some(ArchivePlan { is_encrypted, ..ArchivePlan::LASTING });
        };
        play_times(2, plan, async |stage| {
            let mut rng = stage.sim.rng();
            stage.longest_commit(4 * SECOND).await;
            // So many pages take several pieces in one part.
            stage.append(0..300);
            stage.longest_commit(4 * SECOND).await;
            let last = stage.commit().await;
            stage.until_archived(last).await;
            stage.stop_everything();
            stage.wait(SECOND).await;
            let objects = stage.objects();
            assert!(stage.site().count("/pieces/") > 0 && stage.site().count("/packs/") > 0);
            let windows = stage.windows().await;
            let batches = stage.referee().log.settled().to_vec();
            let mut complaints = 0;
            for (name, bytes) in &objects {
                let mut flipped = bytes.to_vec();
                flipped[rng.below(bytes.len())] ^= 1 << rng.below(8);
                let other = objects.iter().map(|it| &it.1).filter(|it| *it != bytes);
                let alike = other.min_by_key(|it| it.len().abs_diff(bytes.len())).cloned();
                for harmed in
                    [None, Some(flipped.into()), Some(bytes.slice(..bytes.len() - 1)), alike]
                {
                    stage.set_object(name, harmed);
                    let Ok(catalog) = stage.catalog().await else { continue };
                    let errors = catalog.verify(&|_, _| {}).await;
                    // The referee checks every page that a restore gives.
                    let lsn = *rng.pick(&batches);
                    let restored = stage.restore(Target::Lsn(lsn)).await;
                    if errors.is_empty() && stage.windows().await == windows {
                        assert_eq!(restored, Ok(lsn), "{name}");
                    }
                    complaints += errors.len();
                }
                stage.set_object(name, Some(bytes.clone()));
            }
            assert!(complaints > objects.len(), "{complaints} of {}", objects.len());
        });
    }
}

#[test]
fn a_part_that_is_lost_before_it_is_merged_becomes_a_gap_and_the_archive_goes_on() {
    play(archived, async |stage| {
        let before = stage.commit().await;
        stage.until_archived(before).await;
        stage.wait(5 * SECOND).await;
        let old = stage.objects();
        // The packs go before any node can merge them, since no manifest names them yet.
        stage.lose(|sent| match sent.ask() {
            Some(RequestBody::Archive(order)) => matches!(order.task, ArchiveTask::Publish { .. }),
            _ => false,
        });
        let lost = stage.commit().await;
        stage.wait(3 * SECOND).await;
        stage.restart(&stage.of_kind(Kind::Storage));
        for new in stage.objects().iter().filter(|it| it.0.contains("/packs/") && !old.contains(it))
        {
            stage.set_object(&new.0, None);
        }
        stage.stop_steering();
        stage.longest_commit(25 * SECOND).await;
        let last = stage.commit().await;
        stage.until_archived(last).await;

        assert_eq!(stage.restore(Target::Latest).await, Ok(last));
        assert_eq!(stage.restore(Target::Lsn(before)).await, Ok(before));
        assert!(matches!(stage.restore(Target::Lsn(lost)).await, Err(Error::NotRestorable(_))));
        assert!(!stage.catalog().await.unwrap().verify(&|_, _| {}).await.is_empty());
        assert!(stage.site().count("/manifests/") < 12);
    });
}

#[test]
fn a_pack_that_is_away_for_a_minute_at_its_merge_is_not_given_up() {
    let full_size = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { is_full_size: true, ..ArchivePlan::LASTING });
    };
    play_times(2, full_size, async |stage| {
        stage.longest_commit(5 * SECOND).await;
        let last = stage.commit().await;
        stage.until_archived(last).await;
        // A restart brings the merge on.
        stage.stop_everything();
        let mut packs = stage.objects();
        packs.retain(|(name, _)| name.contains("/packs/"));
        packs.iter().for_each(|(name, _)| stage.set_object(name, None));
        stage.heal_and_audit().await;
        stage.wait(60 * SECOND).await;
        assert!(stage.counter("archive_failed_upkeep") > 3);
        stage.site().bucket.with_objects(|all| all.extend(packs));
        assert_eq!(stage.windows().await, [(Lsn::ZERO, stage.referee().log.head())]);
    });
}

#[test]
fn an_archive_that_is_emptied_under_a_live_volume_can_be_restored_from_again() {
    play_times(2, archived, async |stage| {
        stage.longest_commit(3 * SECOND).await;
        stage.site().bucket.with_objects(|all| all.clear());
        stage.longest_commit(10 * SECOND).await;
        let last = stage.commit().await;
        stage.until_archived(last).await;
        stage.until("no gap is open", || !stage.archive_status().unwrap().has_open_gap).await;
        assert_eq!(stage.restore(Target::Latest).await, Ok(last));
    });
}

#[test]
fn a_damaged_base_whose_head_the_operator_deletes_is_written_again() {
    let late = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { begins_late: true, ..ArchivePlan::LASTING });
    };
    play_times(1, late, async |stage| {
        stage.longest_commit(20 * SECOND).await;
        stage.site().switch_on();
        stage.restart(&stage.of_kind(Kind::Storage));
        stage.demand_whole_archive().await;
        let is_base = |name: &str| name.contains("/layers/") && name.contains("-ba-");
        let (head, bytes) = stage.objects().into_iter().find(|it| is_base(&it.0)).unwrap();
        stage.set_object(&head, Some(bytes.slice(1..)));
        let errors = stage.catalog().await.unwrap().verify(&|_, _| {}).await;
        assert!(errors[0].to_string().contains(&head), "{errors:?}");
        stage.set_object(&head, None);
        stage.demand_whole_archive().await;
    });
}

#[test]
fn a_store_that_takes_objects_and_lists_none_shows_as_lag_before_parts_pile_up() {
    play_times(2, archived, async |stage| {
        stage.longest_commit(3 * SECOND).await;
        stage.site().bucket.refuse_listings(true);
        stage.longest_commit(120 * SECOND).await;
        let status = stage.archive_status().unwrap();
        assert!(status.lag > MOST_LAG && status.problem.is_some(), "{status:?}");

        stage.site().bucket.refuse_listings(false);
        stage.demand_whole_archive().await;
        assert_eq!(stage.windows().await, [(Lsn::ZERO, stage.referee().log.head())]);
    });
}

#[test]
fn an_encrypted_archive_shows_no_page_and_opens_only_with_its_key() {
    let encrypted = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { is_encrypted: true, ..ArchivePlan::LASTING });
    };
    play_times(1, encrypted, async |stage| {
        stage.until_archived(stage.commit().await).await;
        let page = stage.referee().log.latest_page(ledgerline_log::PageId(0)).unwrap().clone();
        let secret = &page.cell(0).value[..16];
        assert!(stage.objects().iter().all(|(_, bytes)| bytes.windows(16).all(|it| it != secret)));

        let (host, right) = (&stage.bystander_host, stage.site().location());
        let id = volumes(host, &right).await.unwrap()[0];
        for key in [None, Some(Key::new([8; 32]))] {
            let opened = Archive::open(host, &Location { key, ..right.clone() }, id).await;
            assert!(matches!(opened, Err(Error::Key(_))));
        }
    });
}

#[test]
fn a_volume_that_has_lost_archived_commits_begins_a_new_timeline_and_leaves_the_old_one() {
    play(archived, async |stage| {
        let (kept, lost) = lose_commits(stage, 200, &[]).await;
        let last = stage.commit().await;
        let (host, location) = (&stage.bystander_host, stage.site().location());
        stage.until_archived(last).await;
        stage.until("no gap is open", || !stage.archive_status().unwrap().has_open_gap).await;
        assert_eq!(stage.restore(Target::Latest).await, Ok(last));

        let ids = volumes(host, &location).await.unwrap();
        assert_eq!(ids.iter().map(|id| id.timeline).collect::<Vec<_>>(), [1, 2]);
        let old = Archive::open(host, &location, ids[0]).await.unwrap().catalog().await.unwrap();
        let reached = old.snapshot(Target::Latest).await.unwrap().batch().lsn;
        assert!(kept < reached && reached <= lost);
    });
}

/// The cut keeps the archive's last batch, so its LSN does not show that slices are gone.
#[test]
fn a_volume_that_has_accepted_a_tear_begins_a_new_timeline() {
    play_times(1, archived, async |stage| {
        let last = stage.commit().await;
        stage.until_archived(last).await;
        stage.stop_everything();
        let (host, location) = (&stage.bystander_host, stage.site().location());
        let state = stage.recorded().unwrap();
        let cluster = volumes(host, &location).await.unwrap()[0].cluster;
        let owner = Owner { cluster, site: Default::default(), timeline: Some(1), progress: None };
        let volume = (owner, state.layout.geometry);
        for (is_torn, timeline) in [(false, 1), (true, 2)] {
            // The writer that accepted the tear archived nothing.
            let (mut history, epoch) = (state.history.clone(), state.epoch.next());
            history.push(Cut { epoch, at: last, is_torn, ..Cut::default() });
            history.push(Cut { epoch: epoch.next(), at: Lsn::first(epoch), ..Cut::default() });
            let (archive, newest) =
                Archive::resume(host, &location, volume, &history).await.unwrap();
            assert_eq!((archive.id().timeline, newest.is_none()), (timeline, is_torn));
        }
    });
}
