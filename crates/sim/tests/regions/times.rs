//! A region's lag, and the times in its archive, are those of the region that took the commits.

use ledgerline_archive::{Error, Target};
use ledgerline_engine::Isolation;
use ledgerline_region::{Answer, Duty, MOST_LAG, Manner, Order};
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_simhost::WALL_START;

use crate::site::Making;
use crate::{OUTAGE, SECOND, World, for_seeds, until};

impl World {
    fn wall_micros(&self) -> i64 {
        WALL_START + self.sim.now().as_micros() as i64
    }

    /// Returns the page with the ledger's head, as a restore to `time` from a region's archive has it, or its refusal.
    async fn restored_head(&self, region: usize, time: i64) -> Result<Vec<u8>, String> {
        let restore = async || {
            let catalog =
                self.sites[region].open_archive(&self.operator).await?.catalog().await.ok()?;
            catalog.newest()?.time.filter(|&newest| newest > time)?;
            match ledgerline_region::snapshot(&catalog, Target::Time(time)).await {
                Ok(snapshot) => {
                    let root = ledgerline_log::PageId(ledgerline_engine::TreeId::CATALOG.0);
                    Some(Ok(snapshot.page(root).await.ok()?.as_bytes()[8..].to_vec()))
                }
                Err(Error::NotRestorable(why)) => Some(Err(why)),
                Err(_) => None,
            }
        };
        until(&self.sim, "the archive has passed that time", restore).await
    }

    async fn are_all_too_old(&self, region: usize) -> [Option<bool>; 2] {
        let ask = async |at| {
            self.sites[region]
                .on_node(at, |_, region| async move { Some(region.status()?.is_too_old) })
                .await?
        };
        [ask(0).await, ask(1).await]
    }
}

#[test]
fn a_restore_to_a_time_has_the_other_regions_commits_or_is_refused() {
    for_seeds(false, async |world| {
        if world.shape.retention < 100 * SECOND {
            return;
        }
        world.promote(1, Manner::Planned).await;
        world.until_commits_in(1).await;
        let time = world.wall_micros();
        let wanted = world.restored_head(1, time).await.unwrap();
        assert!(
            world.restored_head(0, time).await.unwrap_err().contains("the region that took them")
        );
        assert_eq!(world.rejoin(0).await, Answer::Follows);
        world.check_converges(1).await;
        assert_eq!(world.restored_head(0, time).await, Ok(wanted));
    });
}

#[test]
fn a_second_standbys_lag_is_that_behind_the_region_that_takes_commits() {
    for_seeds(false, async |world| {
        world.add_second_standby().await;
        until(&world.sim, "the second standby knows its lag", async || {
            world.sites[2].status()?.lag
        })
        .await;
        let is_disaster = world.sim.rng().chance(0.5);
        if is_disaster {
            world.sites[0].power_off();
        }
        world.promote(1, if is_disaster { Manner::Disaster } else { Manner::Planned }).await;
        let moved_at = world.wall_micros();
        world.sim.sleep(MOST_LAG).await;
        if is_disaster {
            world.sites[0].boot_all();
        }
        world.sim.sleep(5 * SECOND).await;
        assert!(world.sites[2].duty().unwrap().upstream().unwrap().as_of < Some(moved_at));
        assert!(world.sites[2].status().unwrap().lag > Some(MOST_LAG));
        assert_eq!(world.are_all_too_old(2).await, [Some(true); 2]);

        // Through a source that follows, it is up to date again, and its replica knows that while nothing is committed.
        if world.rejoin(0).await == Answer::Follows {
            world.record.lock().is_resting = true;
            world.sim.sleep(MOST_LAG + 5 * SECOND).await;
            assert_eq!(world.are_all_too_old(2).await, [Some(false); 2]);
        }
    });
}

#[test]
fn an_old_region_rejoins_a_successor_that_has_moved_on() {
    for_seeds(false, async |world| {
        world.promote(1, Manner::Planned).await;
        world.until_commits_in(1).await;
        let [_, second, third] = &world.sites;
        let position = second.position().await;
        third.restore(&world.operator, second, Making::Standby, position).await;
        world.promote(2, Manner::Planned).await;
        let order = Order::Rejoin { url: third.archive.url.clone(), key_file: None };
        assert_eq!(second.insist(order).await, Answer::Follows);
        world.until_commits_in(2).await;
        let length = third.head().await.length;
        assert_eq!(world.rejoin(0).await, Answer::Follows);
        let has_all = async || (world.sites[0].head().await.length >= length).then_some(());
        until(&world.sim, "the first region has the third's commits", has_all).await;
    });
}

#[test]
fn an_old_region_that_took_no_further_commit_rejoins_although_it_had_drawn_values() {
    for_seeds(false, async |world| {
        if world.sites[0].archive.url == world.sites[1].archive.url {
            return;
        }
        world.record.lock().is_resting = true;
        world.sim.sleep(8 * SECOND).await;
        world.buckets[0].set_conditions(OUTAGE);
        world.promote(1, Manner::Forced).await;
        world.sim.sleep(3 * SECOND).await;
        assert_eq!(world.rejoin(0).await, Answer::Follows);
        world.buckets[0].set_conditions(FAIR_WEATHER);
    });
}

#[test]
fn an_old_region_whose_writer_gave_values_back_after_the_takeover_rejoins() {
    // The writer may stay, or have no values to give back, and there is then no batch to undo.
    let has_given_back = std::cell::Cell::new(false);
    for_seeds(false, async |world| {
        if world.sites[0].archive.url == world.sites[1].archive.url {
            return;
        }
        world.record.lock().is_resting = true;
        world.sim.sleep(8 * SECOND).await;
        world.buckets[0].set_conditions(OUTAGE);
        let taken = world.promote(1, Manner::Forced).await.upstream.position.lsn;
        world.sites[0].on_leader(|volume, _| async move { volume.hand_over(None).await }).await;
        world.sim.sleep(3 * SECOND).await;
        if world.sites[0].position().await > taken {
            has_given_back.set(true);
        }
        world.buckets[0].set_conditions(FAIR_WEATHER);
        world.until_stopped(0).await;
        assert_eq!(world.rejoin(0).await, Answer::Follows);
        world.record.lock().is_resting = false;
        world.check_converges(1).await;
    });
    assert!(has_given_back.get(), "no seed had a batch to undo");
}

#[test]
fn an_old_region_rejoins_although_giving_values_back_has_split_pages_of_counters() {
    let has_given_back = std::cell::Cell::new(false);
    for_seeds(false, async |world| {
        if world.sites[0].archive.url == world.sites[1].archive.url {
            return;
        }
        world.record.lock().is_resting = true;
        let draw = world.sites[0].on_leader(|_, region| async move {
            let mut txn = region.engine().connect(0).begin(Isolation::ReadCommitted);
            for counter in 100..700 {
                txn.next_counter(counter, |at| Some(at.map_or(1, |it| it.last + 1))).await?;
            }
            txn.commit().await?.wait().await
        });
        draw.await.unwrap().unwrap();
        world.sim.sleep(8 * SECOND).await;
        world.buckets[0].set_conditions(OUTAGE);
        let taken = world.promote(1, Manner::Forced).await.upstream.position.lsn;
        world.sites[0].on_leader(|volume, _| async move { volume.hand_over(None).await }).await;
        world.sim.sleep(3 * SECOND).await;
        has_given_back.set(has_given_back.get() || world.sites[0].position().await > taken);
        world.buckets[0].set_conditions(FAIR_WEATHER);
        world.until_stopped(0).await;
        assert_eq!(world.rejoin(0).await, Answer::Follows);
        world.record.lock().is_resting = false;
        world.check_converges(1).await;
    });
    assert!(has_given_back.get(), "no seed had a batch to undo");
}

#[test]
fn each_region_that_is_forced_in_turn_begins_beyond_all_earlier_values() {
    for_seeds(false, async |world| {
        let mut writer = 0;
        for _ in 0..=world.sim.rng().below(2) {
            if writer == 1 {
                assert_eq!(world.rejoin(0).await, Answer::Follows);
                world.sim.sleep(30 * SECOND).await;
            }
            writer = 1 - writer;
            world.promote(writer, Manner::Planned).await;
            world.until_commits_in(writer).await;
        }
        for _ in 0..5 {
            world.sim.sleep(world.sim.rng().duration(2 * SECOND..15 * SECOND)).await;
            writer = 1 - writer;
            let earlier = world.record.lock().told.len();
            world.sites[writer].insist(Order::Promote(Manner::Forced)).await;
            world.until_stopped(1 - writer).await;
            world.until_commits_in(writer).await;
            let told = world.record.lock().told.clone();
            let is_new = |at: usize| at >= earlier && told[at].region == writer;
            let drawn = |new: bool| {
                let chosen = told.iter().enumerate().filter(move |&(at, _)| is_new(at) == new);
                chosen.filter_map(|(_, it)| it.drawn)
            };
            let (most, least) = (drawn(false).max().unwrap(), drawn(true).min().unwrap());
            assert!(least > most + 500_000, "{least} follows {most}");
        }
    });
}

#[test]
fn a_standby_whose_promotion_a_failover_has_interrupted_draws_no_value_that_a_later_rival_does() {
    for_seeds(false, async |world| {
        world.add_second_standby().await;
        world.sites[0].power_off();
        *world.shape.stalls.lock() = 4;
        let interrupt = async {
            for left in (0..4).rev() {
                let site = &world.sites[1];
                let has_skipped =
                    async || site.leader().filter(|_| *world.shape.stalls.lock() == left);
                let (at, ..) = until(&world.sim, "the leader has skipped", has_skipped).await;
                site.machines[at].kill();
                site.boot(at);
            }
        };
        futures::future::join(world.promote(1, Manner::Disaster), interrupt).await;
        world.until_commits_in(1).await;
        world.sites[1].power_off();
        let earlier = world.record.lock().told.len();
        world.promote(2, Manner::Forced).await;
        world.until_commits_in(2).await;
        let told = world.record.lock().told.clone();
        let most = told[..earlier].iter().filter_map(|it| it.drawn).max();
        let least = told[earlier..].iter().filter_map(|it| it.drawn).min();
        assert!(least.unwrap() > most.unwrap(), "{least:?} follows {most:?}");
    });
}

#[test]
fn a_region_that_is_forced_draws_no_value_of_the_one_that_it_replaces() {
    for_seeds(false, async |world| {
        let forced = *world.sim.rng().pick(&[0, 2]);
        if forced == 2 {
            world.add_second_standby().await;
        }
        world.sites[0].power_off();
        world.promote(1, Manner::Disaster).await;
        world.until_commits_in(1).await;
        world.sites[1].power_off();
        if forced == 0 {
            world.sites[0].boot_all();
            world.until_stopped(0).await;
        }
        let earlier = world.record.lock().told.len();
        world.sites[forced].insist(Order::Promote(Manner::Forced)).await;
        world.until_commits_in(forced).await;
        let told = world.record.lock().told.clone();
        let most = told[..earlier].iter().filter_map(|it| it.drawn).max();
        let least = told[earlier..].iter().filter_map(|it| it.drawn).min();
        assert!(least.unwrap() > most.unwrap() + 500_000, "{least:?} follows {most:?}");
    });
}

#[test]
fn a_standby_that_is_forced_without_the_archive_draws_no_value_of_a_rival_that_it_cannot_know_of() {
    for_seeds(false, async |world| {
        world.add_second_standby().await;
        world.sites[0].power_off();
        world.sites[2].power_off();
        let is_blind_too = world.sim.rng().chance(0.5);
        if is_blind_too {
            world.buckets[0].set_conditions(crate::OUTAGE);
        }
        world.promote(1, if is_blind_too { Manner::Forced } else { Manner::Disaster }).await;
        world.until_commits_in(1).await;
        world.sites[1].power_off();
        world.buckets[0].set_conditions(crate::OUTAGE);
        world.sites[2].boot_all();
        let earlier = world.record.lock().told.len();
        world.promote(2, Manner::Forced).await;
        world.until_commits_in(2).await;
        let told = world.record.lock().told.clone();
        let most = told[..earlier].iter().filter_map(|it| it.drawn).max();
        let least = told[earlier..].iter().filter_map(|it| it.drawn).min();
        assert!(least.unwrap() > most.unwrap(), "{least:?} follows {most:?}");
    });
}

#[test]
fn a_standby_outlasts_its_sources_failovers_without_its_metadata_store() {
    for_seeds(false, async |world| {
        let [source, standby, _] = &world.sites;
        world.sim.sleep(5 * SECOND).await;
        standby.machines[2].power_off();
        for _ in 0..4 {
            source.on_leader(|volume, _| async move { volume.hand_over(None).await }).await;
            world.until_commits_in(0).await;
        }
        let length = source.head().await.length;
        let has_all = async || (standby.head().await.length >= length).then_some(());
        until(&world.sim, "the standby has gone on", has_all).await;
        assert!(matches!(standby.duty(), Some(Duty::Follows(_))));
        assert!(world.promote(1, Manner::Planned).await.is_lossless);
    });
}

/// A leader that cannot read the archive logs no time, as one of 0.3.0 does not while the source is idle.
#[test]
fn a_replica_finds_out_by_itself_that_its_source_is_idle() {
    for_seeds(false, async |world| {
        let standby = &world.sites[1];
        world.record.lock().is_resting = true;
        world.sim.sleep(8 * SECOND).await;
        let leader = standby.leader().unwrap().0;
        standby.boot_without_sources(leader);
        standby.boot_without_sources(1 - leader);
        let leader = until(&world.sim, "a node leads", async || standby.leader()).await.0;
        standby.boot(1 - leader);
        world.sim.sleep(MOST_LAG + 5 * SECOND).await;
        let are_too_old = world.are_all_too_old(1).await;
        assert_eq!((are_too_old[leader], are_too_old[1 - leader]), (Some(true), Some(false)));

        world.sites[0].power_off();
        world.sim.sleep(MOST_LAG + SECOND).await;
        assert_eq!(world.are_all_too_old(1).await, [Some(true); 2]);
    });
}
