//! Two regions of the shipped code, each with an archive, while nodes and stores fail on both sides.
//!
//! A seed follows for a while, and then tells one of the stories below. `clones.rs` has those of clones.
//! `REGION_SEEDS=FIRST..END` runs
//! other seeds, and `SIM_LOG=info` shows the nodes' logs.

mod clones;
mod feed;
mod handovers;
mod keys;
mod ledger;
mod site;
mod times;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_archive::{Key, Location, Target};
use ledgerline_engine::{Config, TreeId};
use ledgerline_host::Host;
use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::page::Change;
use ledgerline_log::{GroupId, Lsn, Page, PageId};
use ledgerline_protocol::archiving::Successor;
use ledgerline_region::{Answer, Duty, LINEAGE_PAGE, Manner, Order, Promotion, STANDING_PAGE};
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::events::Events;
use ledgerline_simhost::{Bucket, BucketConditions, Sim, WALL_START};
use parking_lot::Mutex;

use crate::ledger::{Record, Told};
use crate::site::{Making, Shape, Site};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(120);
const OUTAGE: BucketConditions = BucketConditions { down: true, ..FAIR_WEATHER };
const SEEDS: std::ops::Range<u64> = 0..8;
/// These take several times as long each.
const SEEDS_WITH_KEYS: std::ops::Range<u64> = 0..4;

async fn until<T>(sim: &Sim, what: &str, mut found: impl AsyncFnMut() -> Option<T>) -> T {
    let began = sim.now();
    loop {
        if let Some(found) = found().await {
            return found;
        }
        assert!(sim.now() < began + PATIENCE, "it never came about that {what}");
        sim.sleep(50 * MILLISECOND).await;
    }
}

/// Returns a page's bytes, less its LSN. A rejoin may have logged a page of counters afresh, with its cells in other places.
fn content_of(page: &Page) -> Vec<u8> {
    if page.tree() != TreeId::COUNTERS.0 {
        return page.as_bytes()[8..].to_vec();
    }
    let mut image = Vec::new();
    Change(&mut image).format(page.tree(), page.level());
    Change(&mut image).insert(0, (0..page.len()).map(|slot| page.cell(slot)));
    image
}

struct World {
    sim: Sim,
    operator: Host,
    shape: Arc<Shape>,
    buckets: [Bucket; 3],
    /// The third is not started unless a story does so.
    sites: [Site; 3],
    record: Arc<Mutex<Record>>,
}

/// Tells a story for each seed, once region 1 follows region 0.
fn for_seeds(leaves_gaps: bool, story: impl AsyncFn(&World)) {
    for_worlds((leaves_gaps, false), async |world| {
        let [source, standby, _] = &world.sites;
        standby.restore(&world.operator, source, Making::Standby, Lsn::ZERO).await;
        story(world).await;
    });
}

/// Tells a story for each seed, once region 0 has taken commits for a while.
fn for_worlds((leaves_gaps, has_keys): (bool, bool), story: impl AsyncFn(&World)) {
    let usual = if has_keys { SEEDS_WITH_KEYS } else { SEEDS };
    let seeds = std::env::var("REGION_SEEDS").map_or(usual, |text| {
        let (first, end) = text.split_once("..").expect("REGION_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        println!("seed {seed}");
        let sim = Sim::new(seed);
        Events::listen(&sim, std::env::var("SIM_LOG").ok().map(|level| level.parse().unwrap()));
        let world = World::new(&sim, leaves_gaps, has_keys);
        println!("{:?}", world.shape);
        sim.run(async {
            world.sites[0].boot_all();
            world.until_commits_in(0).await;
            sim.sleep(sim.rng().duration(SECOND..5 * SECOND)).await;
            story(&world).await;
        });
        Events::stop_listening();
        sim.shut_down();
        world.sites.iter().for_each(Site::forget_nodes);
    }
}

impl World {
    fn new(sim: &Sim, leaves_gaps: bool, has_keys: bool) -> Self {
        let (mut rng, buckets) = (sim.rng(), [(); 3].map(|()| sim.bucket()));
        let mut archives = [0, 1, 2].map(|at| {
            buckets[at].set_conditions(FAIR_WEATHER);
            let key = rng.chance(0.5).then(|| Key::new([at as u8; 32]));
            Location { url: format!("sim://{at}"), store: Arc::new(buckets[at].clone()), key }
        });
        if rng.chance(0.25) {
            archives[1] = archives[0].clone();
        }
        let shape = Arc::new(Shape {
            archives: Mutex::new(archives),
            retention: *rng.pick(&[8 * SECOND, 100_000 * SECOND]),
            leaves_gaps,
            replay_bytes: *rng.pick(&[2 << 10, 100 << 10, 64 << 20]),
            engine: Config {
                first_column: |key| (key.len() >= 8).then_some(8),
                always_probes: has_keys && rng.chance(0.5),
                always_shares: has_keys && rng.chance(0.5),
                ..Config::with_cache(
                    *rng.pick(&[256 << 10, if has_keys { 1 << 20 } else { 16 << 20 }]),
                )
            },
            has_keys,
            group_bytes: *rng.pick(&[128 << 10, 1 << 30]),
            stalls: Mutex::new(0),
        });
        let record = Arc::default();
        let sites = [0, 1, 2].map(|number| Site::new(sim, number, &shape, &record));
        let operator = sim.machine("operator").start().host();
        Self { sim: sim.clone(), operator, shape, buckets, sites, record }
    }

    async fn chaos(&self, length: Duration) {
        self.strike(&[0, 1], length).await;
    }

    /// Strikes these sites and their stores, each fault after the site's last has been mended.
    async fn strike(&self, sites: &[usize], length: Duration) {
        let strike = async |site: &Site| {
            let (end, mut rng) = (self.sim.now() + length, self.sim.rng());
            while self.sim.now() < end {
                self.sim.sleep(rng.any_scale(2 * SECOND)).await;
                let leader = site.leader().map(|it| it.0).filter(|_| rng.chance(0.7));
                let at = leader.unwrap_or_else(|| rng.below(site.machines.len()));
                let (machine, bucket) = (&site.machines[at], &self.buckets[site.number]);
                let outage = self.sim.sleep(rng.any_scale(4 * SECOND));
                match rng.below(10) {
                    0..=3 => {
                        if rng.chance(0.5) {
                            machine.kill()
                        } else {
                            machine.power_off()
                        }
                        outage.await;
                        site.boot(at);
                    }
                    4 => {
                        machine.pause();
                        outage.await;
                        machine.resume();
                    }
                    5 => {
                        site.power_off();
                        outage.await;
                        site.boot_all();
                    }
                    6 | 7 => {
                        _ = site
                            .on_leader(|volume, _| async move { volume.hand_over(None).await })
                            .await
                    }
                    _ => {
                        let flaky = BucketConditions {
                            fail_chance: 0.3,
                            loss_chance: 0.02,
                            ..FAIR_WEATHER
                        };
                        bucket.set_conditions(*rng.pick(&[OUTAGE, flaky]));
                        outage.await;
                        bucket.set_conditions(FAIR_WEATHER);
                    }
                }
            }
        };
        join_all(sites.iter().map(|&site| strike(&self.sites[site]))).await;
        for machine in self.sites.iter().flat_map(|site| &site.machines) {
            assert_eq!(machine.halted(), None, "{} has halted", machine.name());
        }
    }

    async fn until_commits_in(&self, region: usize) {
        let wanted = self.record.lock().commits_in(region) + 10;
        let has_them = async || (self.record.lock().commits_in(region) >= wanted).then_some(());
        until(&self.sim, "the region takes commits", has_them).await;
    }

    /// Fails unless all that was told, and is chosen, is in the history that the region has now.
    async fn check_history(&self, region: usize, is_chosen: impl Fn(&Told) -> bool) {
        let told = self.record.lock().told.clone();
        let head = self.sites[region].head().await;
        let history = self.record.lock().history_of(head.hash);
        let stray = told.iter().find(|it| is_chosen(it) && !history.contains(&it.hash));
        assert!(stray.is_none(), "{stray:?} is not in the history of region {region}");
    }

    /// Lets the standby catch up with a source at rest. Restores from their two archives must then agree.
    async fn check_converges(&self, source: usize) {
        self.until_commits_in(source).await;
        self.record.lock().is_resting = true;
        let agree = async || {
            let pages = join(self.archived_pages(0), self.archived_pages(1)).await;
            let heads = join(self.sites[0].head(), self.sites[1].head()).await;
            (pages.0? == pages.1? && heads.0.hash == heads.1.hash).then_some(())
        };
        until(&self.sim, "both regions have the same pages", agree).await;
        let epochs =
            self.sites.each_ref().map(|site| site.leader().map(|it| it.2.engine().position()));
        assert!(
            epochs[1 - source].is_none_or(|own| Some(own) > epochs[source]),
            "the standby's LSNs are behind"
        );
        self.record.lock().is_resting = false;
    }

    /// Returns the pages of a region's archive, less their LSNs and those that are each volume's own.
    async fn archived_pages(&self, region: usize) -> Option<BTreeSet<(PageId, Vec<u8>)>> {
        let (host, site) = (&self.operator, &self.sites[region]);
        let archive = site.open_archive(host).await?;
        let snapshot = archive.catalog().await.ok()?.snapshot(Target::Latest).await.ok()?;
        let mut pages = BTreeSet::new();
        for mut group in (0..snapshot.groups()).map(|group| snapshot.pages(GroupId(group))) {
            while let Some((id, page)) = group.next().await.ok()? {
                if ![CLOCK_PAGE, STANDING_PAGE, LINEAGE_PAGE].contains(&id)
                    && page.tree() + page.len() as u64 > 0
                {
                    pages.insert((id, content_of(&page)));
                }
            }
        }
        Some(pages)
    }

    /// Promotes as an operator does, who runs the command again after a refusal.
    async fn promote(&self, region: usize, manner: Manner) -> Promotion {
        let promoted = async || match self.sites[region].insist(Order::Promote(manner)).await {
            Answer::Writes(promotion) => promotion,
            _ => None,
        };
        until(&self.sim, "the standby is promoted", promoted).await
    }

    async fn rejoin(&self, region: usize) -> Answer {
        let url = self.sites[1 - region].archive.url.clone();
        let answer = async || match self.sites[region]
            .insist(Order::Rejoin { url: url.clone(), key_file: None })
            .await
        {
            Answer::Refused(why) if !why.contains("parted") => None,
            answer => Some(answer),
        };
        until(&self.sim, "the old region rejoins, or cannot", answer).await
    }

    /// Checks a promotion of region 1 that may have lost commits, once region 0 runs again.
    async fn check_disaster(&self, promotion: &Promotion) {
        self.until_commits_in(1).await;
        let stopped = async || self.sites[0].status().filter(|it| it.taken.is_some());
        let status =
            until(&self.sim, "the old region has stopped, and knows what was taken", stopped).await;
        let (Duty::Stopped(stop), commits) = (status.duty, self.record.lock().commits_in(0)) else {
            unreachable!()
        };
        assert_eq!(status.taken, Some(promotion.upstream.position.lsn));

        // The standby has all that it showed, and all that was acknowledged by the time that it names.
        let as_of = promotion.upstream.as_of.map_or(0, |time| time - WALL_START);
        let is_kept = |told: &Told| {
            told.region == 1 || promotion.is_lossless || (told.at.as_micros() as i64) < as_of
        };
        self.check_history(1, is_kept).await;
        // The old region has all of its own, and what the standby showed before its first commit.
        let told = self.record.lock().told.clone();
        let first = told.iter().find(|it| it.region == 1 && it.drawn.is_some()).unwrap();
        let shared = self.record.lock().history_of(first.hash);
        let old = self.sites[0].head().await.hash;
        self.check_history(0, |it| it.region == 0).await;
        let drawn = Vec::from_iter(told.iter().filter_map(|it| it.drawn));
        assert_eq!(
            BTreeSet::from_iter(&drawn).len(),
            drawn.len(),
            "a lost commit's value was drawn again"
        );

        // It may rejoin only if it has nothing more, and says so if it has.
        let has_more = !shared.contains(&old);
        assert!(!has_more || status.taken < Some(stop.last));
        match self.rejoin(0).await {
            Answer::Follows => {
                assert!(!has_more, "a region with commits of its own has rejoined");
                self.check_converges(1).await;
            }
            _ => assert!(!promotion.is_lossless && status.taken < Some(stop.last)),
        }
        assert_eq!(self.record.lock().commits_in(0), commits, "the old region took a commit");
    }

    /// The standby must refuse to go on and to be promoted, until it is forced to open on its prefix.
    async fn check_stuck(&self, reason: &str) {
        let is_stuck = async || self.sites[1].status()?.problem.filter(|it| it.contains(reason));
        until(&self.sim, reason, is_stuck).await;
        for manner in [Manner::Planned, Manner::Disaster] {
            let answer = self.sites[1].insist(Order::Promote(manner)).await;
            assert!(matches!(&answer, Answer::Refused(why) if why.contains(reason)), "{answer:?}");
        }
        self.sim.sleep(3 * SECOND).await;
        self.until_commits_in(0).await;
        self.check_history(0, |_| true).await;
        assert!(!self.promote(1, Manner::Forced).await.is_lossless);
        self.until_commits_in(1).await;
        self.check_history(1, |told| told.region == 1).await;
    }
}

#[test]
fn planned_moves_to_and_fro_keep_one_history_whatever_fails() {
    for_seeds(false, async |world| {
        world.chaos(10 * SECOND).await;
        for new in [1, 0, 1] {
            let promotion =
                join(world.promote(new, Manner::Planned), world.chaos(6 * SECOND)).await.0;
            assert!(promotion.is_lossless);
            let answer = join(world.rejoin(1 - new), world.chaos(3 * SECOND)).await.0;
            assert_eq!(answer, Answer::Follows);
            world.check_converges(new).await;
            world.check_history(new, |_| true).await;
        }
    });
}

#[test]
fn a_lost_region_is_replaced_by_a_prefix_and_takes_no_commit_when_it_returns() {
    for_seeds(false, async |world| {
        world.chaos(12 * SECOND).await;
        let [old, new, _] = &world.sites;
        world.record.lock().is_resting = world.sim.rng().chance(0.3);
        world.sim.sleep(world.sim.rng().duration(SECOND..6 * SECOND)).await;
        old.power_off();
        world.check_nothing_in(1);
        world.record.lock().is_resting = false;
        let interrupt = async {
            for _ in 0..3 {
                let is_promoting = async || {
                    matches!(new.duty()?, Duty::Promotes(_) | Duty::Writes(_)).then_some(())
                };
                while is_promoting().await.is_none() {
                    world.sim.sleep(MILLISECOND).await;
                }
                world.sim.sleep(world.sim.rng().any_scale(30 * MILLISECOND)).await;
                new.leader().inspect(|leader| new.boot(leader.0));
            }
        };
        let promotion = join(world.promote(1, Manner::Disaster), interrupt).await.0;
        let commits = world.record.lock().commits_in(0);
        old.boot_all();
        world.check_disaster(&promotion).await;
        assert_eq!(world.record.lock().commits_in(0), commits, "the old region opened for commits");
    });
}

#[test]
fn a_source_that_was_wrongly_taken_for_lost_stops_and_keeps_what_only_it_has() {
    for_seeds(false, async |world| {
        world.chaos(5 * SECOND).await;
        let promotion = join(world.promote(1, Manner::Disaster), world.chaos(8 * SECOND)).await.0;
        world.check_disaster(&promotion).await;
    });
}

#[test]
fn a_standby_that_was_long_away_catches_up_from_runs_that_it_held_against_expiry() {
    for_seeds(false, async |world| {
        world.sites[1].power_off();
        world.sim.sleep(40 * SECOND).await;
        world.sites[1].boot_all();
        world.chaos(5 * SECOND).await;
        world.check_converges(0).await;
        world.check_nothing_in(1);
        world.check_history(0, |_| true).await;
    });
}

#[test]
fn a_gap_in_the_archive_stops_the_standby_at_a_prefix() {
    for_seeds(true, async |world| {
        world.buckets[0].set_conditions(OUTAGE);
        world.sim.sleep(40 * SECOND).await;
        world.buckets[0].set_conditions(FAIR_WEATHER);
        world.check_stuck("lacks the log after").await;
    });
}

#[test]
fn log_that_has_expired_or_lost_any_groups_layers_stops_the_standby_at_a_prefix() {
    for_seeds(false, async |world| {
        world.sites[1].power_off();
        let cluster = format!("{:016x}", world.sites[0].leader().unwrap().1.cluster().unwrap());
        let remove = |part: &str| {
            let is_removed = |name: &String| name.starts_with(&cluster) && name.contains(part);
            world.buckets[0].with_objects(|all| all.retain(|name, _| !is_removed(name)));
        };
        world.sim.sleep(SECOND).await;
        remove("/holds/");
        world.sim.sleep(40 * SECOND).await;
        if world.shape.retention > PATIENCE {
            remove(&format!("/layers/{:05x}/", world.sim.rng().below(3)));
        }
        world.sites[1].boot_all();
        world.check_stuck("lacks the log after").await;
    });
}

#[test]
fn a_source_that_resumes_by_force_is_followed_again_by_a_standby_that_missed_its_stop() {
    for_seeds(false, async |world| {
        let [old, new, _] = &world.sites;
        let is_asked =
            |answer| matches!(answer, Answer::Wait(why) if why.contains("has been asked"));
        let ask =
            async || is_asked(new.order(Order::Promote(Manner::Planned)).await?).then_some(());
        until(&world.sim, "the source is asked to stop", ask).await;
        new.power_off();
        let has_stopped = async || matches!(old.duty()?, Duty::Stopped(_)).then_some(());
        until(&world.sim, "the source has stopped", has_stopped).await;
        assert!(matches!(old.insist(Order::Promote(Manner::Disaster)).await, Answer::Refused(_)));
        assert_eq!(old.insist(Order::Promote(Manner::Forced)).await, Answer::Writes(None));
        world.sim.sleep(5 * SECOND).await;
        new.boot_all();
        world.chaos(5 * SECOND).await;
        world.check_converges(0).await;
        world.check_nothing_in(1);
        world.check_history(0, |_| true).await;
    });
}

#[test]
fn a_store_that_goes_back_to_an_older_copy_misleads_no_standby() {
    for_seeds(false, async |world| {
        let older = world.buckets[0].with_objects(|all| all.clone());
        world.sim.sleep(world.sim.rng().duration(SECOND..8 * SECOND)).await;
        let cluster = format!("{:016x}", world.sites[0].leader().unwrap().1.cluster().unwrap());
        world.buckets[0].with_objects(|all| {
            all.retain(|name, _| !name.starts_with(&cluster));
            all.extend(older.into_iter().filter(|(name, _)| name.starts_with(&cluster)));
        });
        world.chaos(10 * SECOND).await;
        // The source may have folded log that only the lost objects had.
        let length = world.sites[0].head().await.length;
        let has_settled = async || {
            let problem = world.sites[1].status()?.problem;
            let is_stuck = problem.is_some_and(|it| it.contains("lacks the log after"));
            (is_stuck || world.sites[1].head().await.length >= length).then_some(())
        };
        until(&world.sim, "the standby goes on, or says why not", has_settled).await;
        world.check_history(0, |_| true).await;
    });
}

/// Simulated time has no load, so this bounds only what the rounds and the polls add.
#[test]
fn a_followed_source_keeps_the_lag_short_and_is_quick_to_stop_even_when_idle() {
    for_seeds(false, async |world| {
        world.sim.sleep(3 * SECOND).await;
        for _ in 0..50 {
            let lag = world.sites[1].status().unwrap().lag.unwrap();
            assert!(lag < 1500 * MILLISECOND, "{lag:?}");
            world.sim.sleep(100 * MILLISECOND).await;
        }
        world.record.lock().is_resting = true;
        world.sim.sleep(world.sim.rng().duration(10 * SECOND..20 * SECOND)).await;
        let began = world.sim.now();
        assert!(world.promote(1, Manner::Disaster).await.is_lossless);
        assert!(world.sim.now() < began + 5 * SECOND);
        world.check_history(1, |_| true).await;
    });
}

#[test]
fn a_source_that_no_claim_can_reach_is_stopped_by_its_successors_archive() {
    for_seeds(false, async |world| {
        if world.sites[0].archive.url == world.sites[1].archive.url {
            return;
        }
        let order = Order::Rejoin { url: world.sites[1].archive.url.clone(), key_file: None };
        assert!(matches!(world.sites[0].insist(order).await, Answer::Refused(_)));
        world.chaos(3 * SECOND).await;
        world.until_commits_in(0).await;
        world.buckets[0].set_conditions(OUTAGE);
        let promotion = world.promote(1, Manner::Forced).await;
        world.until_commits_in(0).await;
        assert!(matches!(world.rejoin(0).await, Answer::Refused(_)));
        world.check_disaster(&promotion).await;
    });
}

#[test]
fn a_claim_that_was_made_on_a_standby_does_not_stop_it_once_it_is_promoted() {
    for_seeds(false, async |world| {
        let (host, site) = (&world.operator, &world.sites[1]);
        let stray = Successor { cluster: 7, since: Lsn(1), taken: None };
        let is_seen = async || {
            let id = site.archive_id(host).await?;
            ledgerline_archive::claim(host, &site.archive, id, stray).await.ok()?;
            site.leader()?.1.successors().contains(&stray).then_some(())
        };
        until(&world.sim, "the standby has seen the claim", is_seen).await;
        assert!(world.promote(1, Manner::Planned).await.is_lossless);
        world.chaos(3 * SECOND).await;
        world.until_commits_in(1).await;
    });
}

/// Logins go by the same flag, and would check the source's password without it.
#[test]
fn a_standbys_replica_admits_no_request_before_it_knows_what_it_is() {
    for_seeds(false, async |world| {
        let site = &world.sites[1];
        world.record.lock().is_resting = true;
        for round in 0..15 {
            let leader = until(&world.sim, "a node leads", async || site.leader()).await;
            // The replica's first read usually ends before it is told that it is fresh, which would hide a fault.
            if round >= 10 {
                site.delay_page_reads(1 - leader.0, 50 * MILLISECOND);
            }
            site.boot(1 - leader.0);
            let follows = site.on_node(1 - leader.0, |_, region| async move {
                let (engine, follows) = (region.engine(), region.follows());
                while engine.check_readable().is_err() {
                    engine.host().sleep(MILLISECOND / 20).await;
                }
                follows.load(SeqCst)
            });
            assert_eq!(follows.await, Some(true));
        }
    });
}

#[test]
fn a_wrong_key_stops_the_standby() {
    for_seeds(false, async |world| {
        world.shape.archives.lock()[0].key = Some(Key::new([9; 32]));
        world.sites[1].boot_all();
        world.check_stuck("encrypted").await;
    });
}

impl World {
    fn check_nothing_in(&self, region: usize) {
        assert_eq!(self.record.lock().commits_in(region), 0, "a standby took a commit");
    }
}
