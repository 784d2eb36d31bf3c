//! Clones (R29). Site 0 is the parent and site 1 its clone. Site 2 begins from one of their archives.

use std::collections::BTreeSet;

use futures::future::join;
use ledgerline_archive::{Key, NamedSnapshot, Target};
use ledgerline_log::GroupId;
use ledgerline_protocol::origin::Origin;
use ledgerline_region::{Answer, Duty, Manner, Order};
use ledgerline_sim::archive::FAIR_WEATHER;

use crate::site::Making;
use crate::{OUTAGE, SECOND, World, for_worlds, keys, until};

/// Tells a story for each seed, once site 1 is a clone that takes commits.
fn for_seeds(leaves_gaps: bool, story: impl AsyncFn(&World, Origin)) {
    for_worlds((leaves_gaps, true), async |world| {
        until(&world.sim, "the table is filled", async || (world.rows(0).await > 0).then_some(()))
            .await;
        world.strike(&[0], world.sim.rng().any_scale(10 * SECOND)).await;
        let origin = world.begin(1, 0, Making::Clone).await;
        world.until_commits_in(1).await;
        story(world, origin).await;
    });
}

impl World {
    /// Makes a site from another's archive. It must have all that the other was told before.
    async fn begin(&self, site: usize, source: usize, making: Making) -> Origin {
        let (new, old) = (&self.sites[site], &self.sites[source]);
        let head = old.head().await;
        let origin = new.restore(&self.operator, old, making, old.position().await).await;
        let own = new.head().await.hash;
        assert!(self.record.lock().history_of(own).contains(&head.hash), "a commit is missing");
        origin
    }

    async fn rows(&self, site: usize) -> u64 {
        let check = async || {
            self.sites[site].on_leader(|_, region| keys::check(region.engine())).await?.ok()
        };
        until(&self.sim, "the table is checked", check).await
    }

    /// Each site has all that its own clients were told, on both of its nodes, and goes on.
    async fn check_sites(&self, sites: &[usize]) {
        for &site in sites {
            self.until_commits_in(site).await;
            self.check_history(site, |told| told.region == site).await;
            for node in 0..2 {
                let check = async || {
                    let checked = self.sites[site].on_node(node, |_, it| keys::check(it.engine()));
                    checked.await?.ok()
                };
                assert!(until(&self.sim, "a node checks the table", check).await > 0);
            }
        }
    }

    /// Waits until only a snapshot can keep the origin's batch, if the retention is short.
    async fn outlast_retention(&self, source: usize, origin: &Origin) {
        if self.shape.retention > 100 * SECOND {
            return;
        }
        let has_expired = async || {
            self.sim.sleep(2 * SECOND).await;
            let archive = self.sites[source].open_archive(&self.operator).await?;
            let windows = archive.catalog().await.ok()?.windows().await.ok()?;
            (windows.first()?.first.lsn > origin.lsn).then_some(())
        };
        until(&self.sim, "the batch has left the windows", has_expired).await;
    }

    async fn drop_snapshot(&self, source: usize, origin: &Origin) {
        let name = origin.clone.clone().unwrap().snapshot;
        let archive = self.sites[source].open_archive(&self.operator).await.unwrap();
        archive.drop_snapshot(&NamedSnapshot { name, lsn: origin.lsn }).await.unwrap();
    }
}

#[test]
fn a_clone_and_its_parent_go_their_own_ways_through_faults_and_expiry() {
    for_seeds(false, async |world, origin| {
        world.strike(&[0, 1], 10 * SECOND).await;
        world.outlast_retention(0, &origin).await;
        world.sites[1].boot_all();
        world.strike(&[0, 1], 5 * SECOND).await;
        world.check_sites(&[0, 1]).await;

        let heads = join(world.sites[0].head(), world.sites[1].head()).await;
        let record = world.record.lock();
        let shared = &record.history_of(heads.0.hash) & &record.history_of(heads.1.hash);
        let mut commits = record.told.iter().filter(|it| it.region == 1 && it.drawn.is_some());
        assert!(commits.all(|it| !shared.contains(&it.hash)), "the parent has a clone's commit");
    });
}

#[test]
fn a_clone_writes_nothing_to_its_parents_archive_and_stores_only_what_it_has_changed() {
    for_worlds((false, true), async |world| {
        until(&world.sim, "the table is filled", async || (world.rows(0).await > 0).then_some(()))
            .await;
        let [parent, clone, _] = &world.sites;
        world.record.lock().is_resting = true;
        let origin = world.begin(1, 0, Making::Clone).await;
        let stored = async || {
            let archive = clone.open_archive(&world.operator).await?;
            let snapshot = archive.catalog().await.ok()?.snapshot(Target::Latest).await.ok()?;
            let mut count = 0;
            for mut pages in (0..snapshot.groups()).map(|group| snapshot.pages(GroupId(group))) {
                while pages.next().await.ok()?.is_some() {
                    count += 1;
                }
            }
            Some(count)
        };
        let count = until(&world.sim, "the clone is archived", stored).await;
        assert!(count < 30, "a clone that has changed nothing has {count} pages");

        parent.power_off();
        world.sim.sleep(10 * SECOND).await;
        let objects = || {
            let names = world.buckets[0].with_objects(|all| Vec::from_iter(all.keys().cloned()));
            BTreeSet::from_iter(names.into_iter().filter(|it| it.starts_with(&origin.volume)))
        };
        let before = objects();
        world.record.lock().is_resting = false;
        world.strike(&[1], 10 * SECOND).await;
        world.check_sites(&[1]).await;
        assert_eq!(objects(), before);
        let promoted = clone.insist(Order::Promote(Manner::Forced)).await;
        assert!(matches!(promoted, Answer::Refused(_)));
    });
}

#[test]
fn a_clone_of_a_clone_outlives_it_and_its_snapshot() {
    for_seeds(false, async |world, first| {
        world.strike(&[0, 1], 6 * SECOND).await;
        let second = world.begin(2, 1, Making::Clone).await;
        world.strike(&[1, 2], 6 * SECOND).await;
        world.check_sites(&[1, 2]).await;
        world.outlast_retention(1, &second).await;
        world.sites[1].power_off();
        world.drop_snapshot(0, &first).await;
        world.outlast_retention(0, &first).await;
        world.sim.sleep(10 * SECOND).await;
        world.sites[2].boot_all();
        world.check_sites(&[0, 2]).await;
    });
}

#[test]
fn a_restore_of_a_clone_needs_neither_archive_afterwards() {
    for_seeds(false, async |world, origin| {
        world.strike(&[0, 1], 6 * SECOND).await;
        world.outlast_retention(0, &origin).await;
        world.begin(2, 1, Making::Copy).await;
        world.sites[..2].iter().for_each(|site| site.power_off());
        world.buckets[..2].iter().for_each(|bucket| bucket.set_conditions(OUTAGE));
        world.sites[2].boot_all();
        world.check_sites(&[2]).await;
    });
}

#[test]
fn a_standby_of_a_clone_takes_over_and_the_clone_refuses_to_follow_it() {
    for_seeds(false, async |world, _| {
        world.begin(2, 1, Making::Standby).await;
        world.strike(&[1, 2], 8 * SECOND).await;
        assert!(world.promote(2, Manner::Planned).await.is_lossless);
        world.check_sites(&[0, 2]).await;
        world.check_history(2, |told| told.region == 1).await;

        let clone = &world.sites[1];
        let rejoin = Order::Rejoin { url: world.sites[2].archive.url.clone(), key_file: None };
        let answer = clone.insist(rejoin).await;
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("a clone")), "{answer:?}");
        clone.boot_all();
        assert_eq!(clone.insist(Order::Promote(Manner::Forced)).await, Answer::Writes(None));
        world.check_sites(&[1]).await;
    });
}

#[test]
fn a_clone_of_a_standby_takes_commits_and_stops_neither_region() {
    for_worlds((false, true), async |world| {
        until(&world.sim, "the table is filled", async || (world.rows(0).await > 0).then_some(()))
            .await;
        world.begin(1, 0, Making::Standby).await;
        world.strike(&[0, 1], 4 * SECOND).await;
        world.begin(2, 1, Making::Clone).await;
        world.strike(&[1, 2], 6 * SECOND).await;
        world.check_sites(&[0, 2]).await;
        let duty = until(&world.sim, "the standby leads", async || world.sites[1].duty()).await;
        assert!(matches!(duty, Duty::Follows(_)));
        world.check_nothing_in(1);
    });
}

#[test]
fn a_clone_outlasts_an_outage_that_leaves_gaps_in_both_archives() {
    for_seeds(true, async |world, origin| {
        world.buckets[..2].iter().for_each(|bucket| bucket.set_conditions(OUTAGE));
        world.sim.sleep(30 * SECOND).await;
        world.buckets[..2].iter().for_each(|bucket| bucket.set_conditions(FAIR_WEATHER));
        world.outlast_retention(0, &origin).await;
        world.sites[1].boot_all();
        world.check_sites(&[0, 1]).await;
        world.begin(2, 1, Making::Clone).await;
        world.check_sites(&[2]).await;
    });
}

#[test]
fn a_clone_waits_while_its_parents_directory_is_not_mounted() {
    for_seeds(false, async |world, origin| {
        world.sites[0].power_off();
        world.sim.sleep(SECOND).await;
        let is_parents = |name: &String, _: &mut _| name.contains(&origin.volume);
        let away =
            world.buckets[0].with_objects(|all| Vec::from_iter(all.extract_if(.., is_parents)));
        world.strike(&[1], 8 * SECOND).await;
        world.buckets[0].with_objects(|all| all.extend(away));
        world.check_sites(&[1]).await;
    });
}

#[test]
fn a_clone_that_cannot_read_its_parent_fails_and_takes_no_page_for_empty() {
    for_seeds(false, async |world, _| {
        let clone = &world.sites[1];
        world.record.lock().is_resting = true;
        let rows = world.rows(1).await;
        let key = world.shape.archives.lock()[0].key.replace(Key::new([9; 32]));
        clone.boot_all();
        let check = async || {
            let (outcome, problem) = clone
                .on_leader(|_, region| async move {
                    let outcome = keys::check(region.engine()).await;
                    (outcome, region.parent().and_then(|parent| parent.problem()))
                })
                .await?;
            // The clone may have changed every page of the table by now.
            assert!(outcome.as_ref().map_or(true, |&found| found >= rows));
            (outcome.is_ok() || problem?.contains("encrypted")).then_some(())
        };
        until(&world.sim, "the clone says why it cannot read", check).await;
        world.shape.archives.lock()[0].key = key;
        world.record.lock().is_resting = false;
        world.check_sites(&[1]).await;
    });
}
