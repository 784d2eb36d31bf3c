//! The writer's feed (R30). Every story of `main.rs` runs with it, and these are about it alone.

use ledgerline_archive::{Position, Target};
use ledgerline_log::Lsn;
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::page::sample_change;
use ledgerline_log::{PageId, Record};
use ledgerline_region::Duty;

use crate::{MILLISECOND, SECOND, World, for_seeds, until};

impl World {
    async fn standbys_position(&self) -> Position {
        let position = async || match self.sites[1].duty()? {
            Duty::Follows(upstream) => Some(upstream.position),
            _ => None,
        };
        until(&self.sim, "the standby follows", position).await
    }

    async fn until_ahead_of_archive(&self) {
        let is_ahead = async || {
            let position = self.standbys_position().await;
            let archive = self.sites[0].open_archive(&self.operator).await?;
            let snapshot = archive.catalog().await.ok()?.snapshot(Target::Latest).await.ok()?;
            (position.lsn > snapshot.batch().lsn).then_some(())
        };
        until(&self.sim, "the standby is ahead of the archive", is_ahead).await;
    }

    fn remove_from_source(&self, part: &str) -> usize {
        let cluster = format!("{:016x}", self.sites[0].leader().unwrap().1.cluster().unwrap());
        self.buckets[0].with_objects(|all| {
            all.extract_if(.., |name, _| name.starts_with(&cluster) && name.contains(part)).count()
        })
    }
}

/// Simulated time has no load, so this bounds only what the puts and the polls add.
#[test]
fn the_feed_brings_each_commit_sooner_than_the_rounds_could_and_resumes_after_faults() {
    for_seeds(false, async |world| {
        world.chaos(5 * SECOND).await;
        world.until_commits_in(0).await;
        world.sim.sleep(20 * SECOND).await;
        for _ in 0..20 {
            let (began, durable) = (world.sim.now(), world.sites[0].position().await);
            while world.standbys_position().await.lsn < durable {
                assert!(world.sim.now() < began + 500 * MILLISECOND);
                world.sim.sleep(10 * MILLISECOND).await;
            }
            world.sim.sleep(world.sim.rng().any_scale(SECOND)).await;
        }
        world.until_ahead_of_archive().await;
        world.record.lock().is_resting = true;
        world.sim.sleep(15 * SECOND).await;
        assert_eq!(world.remove_from_source("/feed/"), 0, "the feed of an idle source stays");
    });
}

#[test]
fn a_feed_with_holes_and_damage_only_costs_time() {
    for_seeds(false, async |world| {
        let mut rng = world.sim.rng();
        for _ in 0..200 {
            world.buckets[0].with_objects(|all| {
                all.retain(|name, _| !name.contains("/feed/") || !rng.chance(0.2));
                for (_, bytes) in all.iter_mut().filter(|it| it.0.contains("/feed/")) {
                    if rng.chance(0.01) {
                        bytes.truncate(bytes.len() / 2);
                    }
                }
            });
            world.sim.sleep(50 * MILLISECOND).await;
        }
        world.check_converges(0).await;
        world.check_history(0, |_| true).await;
    });
}

/// A copy of the source's disks has its cluster's id, and may come to the same LSNs.
#[test]
fn the_feed_of_another_history_is_not_followed() {
    for_seeds(false, async |world| {
        world.until_ahead_of_archive().await;
        world.record.lock().is_resting = true;
        world.sim.sleep(3 * SECOND).await;
        let position = world.standbys_position().await;
        let (time, ruin) =
            (clock_change(world.operator.runtime.wall_micros()), sample_change(true, b""));
        let mut batch = Vec::new();
        Record { page: CLOCK_PAGE, change: &time }.encode(&mut batch);
        Record { page: PageId(1), change: &ruin }.encode(&mut batch);
        let archive = world.sites[0].open_archive(&world.operator).await.unwrap();
        let lineage = position.lineage.unwrap();
        archive.put_feed(!lineage, position.lsn.next(), &[batch.clone()]).await.unwrap();
        archive.put_feed(lineage, Lsn(position.lsn.0 + 100_000), &[batch]).await.unwrap();
        world.sim.sleep(2 * SECOND).await;
        assert_eq!(world.standbys_position().await, position);
        world.record.lock().is_resting = false;
        world.check_converges(0).await;
    });
}

#[test]
fn a_standby_says_so_when_its_source_is_put_back_behind_what_was_fed() {
    for_seeds(false, async |world| {
        let [source, standby, _] = &world.sites;
        world.until_ahead_of_archive().await;
        source.power_off();
        let disks = Vec::from_iter(source.machines.iter().map(|it| it.drive().image()));
        world.sim.sleep(SECOND).await;
        let objects = world.buckets[0].with_objects(|all| all.clone());
        source.boot_all();
        world.until_commits_in(0).await;
        world.until_ahead_of_archive().await;

        // The archive goes back with the disks, so it vetoes nothing.
        let cluster = format!("{:016x}", source.leader().unwrap().1.cluster().unwrap());
        source.power_off();
        world.sim.sleep(SECOND).await;
        let (head, position) = (standby.head().await, world.standbys_position().await);
        for (machine, disk) in source.machines.iter().zip(&disks) {
            machine.drive().restore(disk);
        }
        world.buckets[0].with_objects(|all| {
            all.retain(|name, _| !name.starts_with(&cluster));
            all.extend(objects.into_iter().filter(|(name, _)| name.starts_with(&cluster)));
        });
        source.boot_all();
        world.until_commits_in(0).await;
        world.sim.sleep(10 * SECOND).await;
        until(&world.sim, "the standby says why it stops", async || standby.status()?.problem)
            .await;
        assert_eq!(world.standbys_position().await, position);
        assert_eq!(standby.head().await.hash, head.hash);
    });
}
