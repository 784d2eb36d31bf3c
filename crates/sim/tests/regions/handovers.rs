//! At most one region takes commits (R27), with two standbys, archives that are out of reach, and `--force`.

use futures::future::join;
use ledgerline_log::Lsn;
use ledgerline_region::{Answer, Duty, Manner, Order};
use ledgerline_sim::archive::FAIR_WEATHER;

use crate::site::Making;
use crate::{OUTAGE, SECOND, World, for_seeds, until};

impl World {
    pub async fn until_stopped(&self, region: usize) {
        let has_stopped =
            async || matches!(self.sites[region].duty()?, Duty::Stopped(_)).then_some(());
        until(&self.sim, "the region has stopped", has_stopped).await;
    }

    pub async fn add_second_standby(&self) {
        self.sites[2].restore(&self.operator, &self.sites[0], Making::Standby, Lsn::ZERO).await;
    }

    /// Moves to region 1, and makes region 2 a standby of that.
    async fn move_and_add_standby(&self) {
        self.promote(1, Manner::Planned).await;
        // Some standbys are restored from before their source's promotion, and learn of that from its log.
        let least =
            if self.sim.rng().chance(0.5) { self.sites[1].position().await } else { Lsn::ZERO };
        self.sites[2].restore(&self.operator, &self.sites[1], Making::Standby, least).await;
        self.sim.sleep(5 * SECOND).await;
    }

    async fn force(&self, region: usize) {
        let answer = self.sites[region].insist(Order::Promote(Manner::Forced)).await;
        assert_eq!(answer, Answer::Writes(None));
        self.until_commits_in(region).await;
    }

    /// Has region 0 stop for region 1, which is struck as soon as its claim is made.
    async fn fail_in_a_move(&self, strike: impl Fn(&ledgerline_simhost::Machine)) {
        let is_asked =
            |answer| matches!(answer, Answer::Wait(why) if why.contains("has been asked"));
        let order = Order::Promote(Manner::Planned);
        let ask = async || is_asked(self.sites[1].order(order.clone()).await?).then_some(());
        until(&self.sim, "the source is asked to stop", ask).await;
        self.sites[1].machines.iter().for_each(strike);
        self.until_stopped(0).await;
    }

    /// Loses region 1 in a move, and resumes region 0 behind its archive's back. The archive then returns without it.
    async fn resume_unseen(&self, strike: impl Fn(&ledgerline_simhost::Machine)) {
        self.fail_in_a_move(strike).await;
        self.sim.sleep(3 * SECOND).await;
        self.buckets[0].set_conditions(OUTAGE);
        self.force(0).await;
        self.sites[0].power_off();
        self.buckets[0].set_conditions(FAIR_WEATHER);
    }
}

#[test]
fn a_standby_that_returns_to_an_old_stop_stays_a_standby_even_if_it_is_told_to_move() {
    for_seeds(false, async |world| {
        let [old, new, _] = &world.sites;
        if world.sim.rng().chance(0.5) {
            world.resume_unseen(|machine| machine.pause()).await;
            new.machines.iter().for_each(|machine| machine.resume());
        } else {
            world.resume_unseen(|machine| machine.power_off()).await;
            new.boot_all();
        }
        world.sim.sleep(5 * SECOND).await;
        for manner in [Manner::Planned, Manner::Cautious].repeat(2) {
            new.order(Order::Promote(manner)).await;
            world.sim.sleep(SECOND).await;
        }
        assert!(matches!(new.duty(), Some(Duty::Follows(_))));
        old.boot_all();
        world.check_converges(0).await;
        world.check_nothing_in(1);
        assert!(world.promote(1, Manner::Cautious).await.is_lossless);
        world.check_history(1, |_| true).await;
    });
}

#[test]
fn a_source_that_was_resumed_unseen_stays_stopped_once_its_standby_has_taken_over() {
    for_seeds(false, async |world| {
        world.resume_unseen(|machine| machine.power_off()).await;
        world.sites[1].boot_all();
        assert!(!world.promote(1, Manner::Disaster).await.is_lossless);
        let commits = world.record.lock().commits_in(0);
        world.sites[0].boot_all();
        world.until_stopped(0).await;
        world.sim.sleep(3 * SECOND).await;
        world.until_commits_in(1).await;
        assert_eq!(world.record.lock().commits_in(0), commits);
    });
}

#[test]
fn a_standby_that_was_away_takes_over_only_when_it_is_told_again() {
    for_seeds(false, async |world| {
        world.fail_in_a_move(|machine| machine.power_off()).await;
        world.sites[1].boot_all();
        world.sim.sleep(10 * SECOND).await;
        world.check_nothing_in(1);
        assert!(world.promote(1, Manner::Cautious).await.is_lossless);
        world.check_history(1, |_| true).await;
    });
}

#[test]
fn a_plain_promotion_refuses_a_source_that_cannot_stop_and_leaves_no_claim() {
    for_seeds(false, async |world| {
        let [old, new, _] = &world.sites;
        old.machines.iter().for_each(|machine| machine.pause());
        world.sim.sleep(SECOND).await;
        let answer = new.insist(Order::Promote(Manner::Cautious)).await;
        assert!(
            matches!(&answer, Answer::Refused(why) if why.contains("--accept-loss")),
            "{answer:?}"
        );
        old.machines.iter().for_each(|machine| machine.resume());
        world.sim.sleep(5 * SECOND).await;
        world.check_converges(0).await;
        world.check_nothing_in(1);
    });
}

#[test]
fn of_two_standbys_only_one_takes_over_and_the_source_follows_or_yields_to_that_one() {
    for_seeds(false, async |world| {
        world.add_second_standby().await;
        let (mut rng, is_lost) = (world.sim.rng(), world.sim.rng().chance(0.6));
        if is_lost {
            world.sites[0].power_off();
        }
        let mut order = || {
            let manners = [Manner::Disaster, Manner::Planned];
            (rng.any_scale(SECOND), if is_lost { Manner::Disaster } else { *rng.pick(&manners) })
        };
        let promote = async |region: usize, (delay, manner)| {
            world.sim.sleep(delay).await;
            matches!(world.sites[region].insist(Order::Promote(manner)).await, Answer::Writes(_))
        };
        let (first, second) = join(promote(1, order()), promote(2, order())).await;
        assert_ne!(first, second);
        let (winner, loser) = if first { (1, 2) } else { (2, 1) };
        assert!(!promote(loser, (SECOND, Manner::Disaster)).await);
        world.sites[0].boot_all();
        let taken = async || world.sites[0].status()?.taken;
        until(&world.sim, "the source knows what its successor has", taken).await;
        world.until_commits_in(winner).await;
        world.check_nothing_in(loser);
    });
}

#[test]
fn a_region_that_is_forced_over_stops_and_takes_no_commit_if_it_was_down() {
    for_seeds(false, async |world| {
        let is_by_standby = world.sim.rng().chance(0.5);
        if is_by_standby {
            world.add_second_standby().await;
        }
        world.promote(1, Manner::Planned).await;
        world.until_commits_in(1).await;
        let is_down = world.sim.rng().chance(0.5);
        if is_down {
            world.sites[1].power_off();
        }
        let forced = if is_by_standby { 2 } else { 0 };
        world.sites[forced].insist(Order::Promote(Manner::Forced)).await;
        let commits = world.record.lock().commits_in(1);
        if is_down {
            world.sites[1].boot_all();
        }
        world.until_stopped(1).await;
        assert!(!is_down || world.record.lock().commits_in(1) == commits);
        world.sim.sleep(3 * SECOND).await;
        world.until_commits_in(forced).await;
    });
}

#[test]
fn a_standby_that_cannot_write_does_not_stop_its_source() {
    for_seeds(false, async |world| {
        let [old, new, _] = &world.sites;
        world.record.lock().is_resting = true;
        world.sim.sleep(3 * SECOND).await;
        new.machines[new.machines.len() - 3..].iter().for_each(|machine| machine.power_off());
        for _ in 0..3 {
            new.order(Order::Promote(Manner::Planned)).await;
        }
        world.sim.sleep(5 * SECOND).await;
        assert_eq!(old.duty(), None);
    });
}

#[test]
fn a_source_that_returns_from_a_long_outage_is_as_quick_to_stop_as_before() {
    for_seeds(false, async |world| {
        world.sim.sleep(3 * SECOND).await;
        world.record.lock().is_resting = true;
        world.sites[0].power_off();
        for machine in world.sites.iter().flat_map(|site| &site.machines) {
            machine.jump_wall_clock(3 * 60 * 60 * 1_000_000);
        }
        world.sites[0].boot_all();
        world.sim.sleep(world.sim.rng().duration(15 * SECOND..30 * SECOND)).await;
        assert!(world.promote(1, Manner::Disaster).await.is_lossless);
    });
}

#[test]
fn a_region_that_was_forced_over_stops_its_rival_when_it_is_forced_in_turn() {
    for_seeds(false, async |world| {
        world.promote(1, Manner::Planned).await;
        world.until_commits_in(1).await;
        for (forced, replaced) in [(0, 1), (1, 0), (0, 1)] {
            world.sim.sleep(2 * SECOND).await;
            world.sites[forced].insist(Order::Promote(Manner::Forced)).await;
            world.until_stopped(replaced).await;
            world.until_commits_in(forced).await;
        }
    });
}

#[test]
fn a_region_that_has_called_off_a_move_of_its_own_still_stops_for_its_former_source() {
    for_seeds(false, async |world| {
        world.move_and_add_standby().await;
        world.promote(2, Manner::Planned).await;
        world.sites[2].power_off();
        world.force(1).await;
        world.sites[1].power_off();
        world.force(0).await;
        let commits = world.record.lock().commits_in(1);
        world.sites[1].boot_all();
        world.until_stopped(1).await;
        assert_eq!(world.record.lock().commits_in(1), commits);
    });
}

/// Release 0.3.0 leaves neither handovers nor the sign of an upgrade in its archive, so they are deleted here.
#[test]
fn a_resumption_without_a_handover_stops_the_successor_only_if_it_followed_the_takeovers_record() {
    for_seeds(false, async |world| {
        let cluster = format!("{:016x}", world.sites[0].leader().unwrap().1.cluster().unwrap());
        let is_takeover_recorded = world.sim.rng().chance(0.5);
        world.promote(1, Manner::Planned).await;
        world.until_commits_in(1).await;
        world.sim.sleep(3 * SECOND).await;
        world.sites[1].power_off();
        let recorded = world.buckets[0].with_objects(|all| all.clone());
        world.force(0).await;
        world.sim.sleep(5 * SECOND).await;
        world.sites[0].power_off();
        let is_too_new = |name: &String| {
            let is_kept = is_takeover_recorded && recorded.contains_key(name);
            name.ends_with("/unsealed") || (name.contains("/handover-") && !is_kept)
        };
        world.buckets[0].with_objects(|all| {
            all.retain(|name, _| !(name.starts_with(&cluster) && is_too_new(name)))
        });
        for _ in 0..2 {
            world.sites[1].power_off();
            world.sites[1].boot_all();
            world.sim.sleep(5 * SECOND).await;
            if is_takeover_recorded {
                world.until_stopped(1).await;
            } else {
                world.until_commits_in(1).await;
            }
        }
    });
}

#[test]
fn two_moves_apart_each_region_that_is_forced_stops_the_other() {
    for_seeds(false, async |world| {
        world.move_and_add_standby().await;
        world.promote(2, Manner::Planned).await;
        world.sites[1].power_off();
        world.buckets[1].set_conditions(if world.sites[1].archive.url == "sim://1" {
            OUTAGE
        } else {
            FAIR_WEATHER
        });
        for (forced, replaced) in [(0, 2), (2, 0)] {
            world.force(forced).await;
            world.until_stopped(replaced).await;
        }
    });
}

#[test]
fn a_standby_of_a_region_that_has_been_replaced_takes_over_only_by_force_and_stops_the_replacement()
{
    for_seeds(false, async |world| {
        world.move_and_add_standby().await;
        world.sites[1].power_off();
        world.force(0).await;
        let answer = world.sites[2].insist(Order::Promote(Manner::Disaster)).await;
        assert!(matches!(&answer, Answer::Refused(why) if why.contains("replaced")), "{answer:?}");
        world.promote(2, Manner::Forced).await;
        world.until_stopped(0).await;
        world.until_commits_in(2).await;
    });
}

#[test]
fn force_refuses_while_it_cannot_stop_a_region_that_is_known_to_have_taken_over() {
    for_seeds(false, async |world| {
        let forced = *world.sim.rng().pick(&[0, 1, 2]);
        world.add_second_standby().await;
        world.promote(1, Manner::Planned).await;
        if forced == 1 {
            world.force(0).await;
            world.until_stopped(1).await;
        }
        world.sim.sleep(5 * SECOND).await;
        world.buckets[0].set_conditions(OUTAGE);
        let answer = world.sites[forced].insist(Order::Promote(Manner::Forced)).await;
        assert!(
            matches!(&answer, Answer::Refused(why) if why.contains("both would")),
            "{answer:?}"
        );
        let answer = world.sites[forced].insist(Order::Promote(Manner::Unfenced)).await;
        assert!(matches!(answer, Answer::Writes(_)), "{answer:?}");
        world.buckets[0].set_conditions(FAIR_WEATHER);
        let writes = |site: &&crate::site::Site| matches!(site.duty(), Some(Duty::Writes(_)));
        let is_one_left = async || (world.sites.iter().filter(writes).count() == 1).then_some(());
        until(&world.sim, "one region is left taking commits", is_one_left).await;
    });
}

#[test]
fn a_source_that_begins_a_new_timeline_stops_for_its_successor_and_can_stop_it_in_turn() {
    for_seeds(false, async |world| {
        let cluster = format!("{:016x}", world.sites[0].leader().unwrap().1.cluster().unwrap());
        world.buckets[0].with_objects(|all| all.retain(|name, _| !name.contains(&cluster)));
        world.sites[0].machines.iter().for_each(|machine| machine.pause());
        world.promote(1, Manner::Forced).await;
        world.sites[0].machines.iter().for_each(|machine| machine.resume());
        world.until_stopped(0).await;
        world.force(0).await;
        world.until_stopped(1).await;
    });
}

#[test]
fn a_planned_move_ends_over_a_slow_store() {
    for_seeds(false, async |world| {
        // Under load, the standby would never catch up through such a store.
        world.record.lock().is_resting = true;
        world.sim.sleep(3 * SECOND).await;
        let slow =
            ledgerline_simhost::BucketConditions { longest_delay: 2 * SECOND, ..FAIR_WEATHER };
        world.buckets[0].set_conditions(slow);
        world.sim.sleep(15 * SECOND).await;
        assert!(world.promote(1, Manner::Planned).await.is_lossless);
    });
}
