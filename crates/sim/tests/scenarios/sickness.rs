//! Database nodes on sick machines, and busy ones that only look so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::sickness::Sign;
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{Direction, MachineId, Rng};
use ledgerline_storage::Limits;
use parking_lot::Mutex;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

const MB: u64 = 1 << 20;
/// A batch that changes so many pages has about 4 KB, which is sent eight times.
const SMALL_BATCH: u64 = 20;
/// Such batches fill a link of this many bytes a second.
const NARROW: u64 = MB / 5;

/// For how long nothing must happen. `SICKNESS_MINUTES` asks for longer than the one minute that suits CI.
fn long_time() -> Duration {
    60 * SECOND * std::env::var("SICKNESS_MINUTES").map_or(1, |minutes| minutes.parse().unwrap())
}

fn real_sizes(plan: &mut Plan) {
    plan.limits = Limits { journal_bytes: 64 * MB, ..Limits::default() };
}

/// Makes machines sick and well, while a client commits.
struct Ward<'a> {
    stage: &'a Stage,
    starved: Arc<Mutex<BTreeSet<MachineId>>>,
    batch_pages: u64,
}

impl<'a> Ward<'a> {
    fn new(stage: &'a Stage) -> Self {
        let starved = Arc::<Mutex<BTreeSet<MachineId>>>::default();
        for node in stage.of_kind(Kind::Database) {
            let (sim, starved, mut rng) = (stage.sim.clone(), starved.clone(), stage.sim.rng());
            stage.sim.spawn(async move {
                loop {
                    if starved.lock().contains(&node.id()) {
                        node.pause();
                        sim.sleep(rng.duration(60 * MILLISECOND..120 * MILLISECOND)).await;
                        node.resume();
                    }
                    sim.sleep(10 * MILLISECOND).await;
                }
            });
        }
        Self { stage, starved, batch_pages: SMALL_BATCH }
    }

    fn infect(&self, node: &Node, sign: Sign) {
        let net = self.stage.sim.net();
        match sign {
            Sign::Starved => _ = self.starved.lock().insert(node.id()),
            Sign::NarrowLink => net.set_bandwidth(node.id(), Direction::Outward, NARROW),
            Sign::LossyLink => net.set_packet_loss(node.id(), 0.08),
        }
    }

    fn cure(&self, node: &Node) {
        self.starved.lock().remove(&node.id());
        self.stage.sim.net().set_bandwidth(node.id(), Direction::Outward, 1000 * MB);
        self.stage.sim.net().set_packet_loss(node.id(), 0.0);
    }

    /// Commits one batch after another, and says whether `condition` comes to hold within `limit`.
    async fn within(&self, limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let (stage, end) = (self.stage, self.stage.sim.now() + limit);
        let (mut last, mut next) = (None, stage.sim.now());
        while stage.sim.now() < end {
            if condition() {
                return true;
            }
            let (now, writer) = (stage.sim.now(), stage.writer().and_then(|it| it.database()));
            if let Some(Above::Pages(client)) = writer.map(|database| database.above)
                && now >= next
                && last.is_none_or(|lsn| stage.is_kept(lsn) || now > next + SECOND)
            {
                (last, next) = (client.append(0..self.batch_pages, 200), now + 100 * MILLISECOND);
            }
            stage.wait(10 * MILLISECOND).await;
        }
        false
    }

    async fn work(&self, time: Duration) {
        self.within(time, || false).await;
    }

    async fn demand_calm(&self, what: &str, time: Duration) {
        let (stage, epoch) = (self.stage, self.stage.epoch());
        let nodes = stage.of_kind(Kind::Database);
        let signs = || Vec::from_iter(nodes.iter().filter_map(sign_of));
        let is_disturbed =
            self.within(time, || stage.epoch() != epoch || !signs().is_empty()).await;
        assert!(
            !is_disturbed,
            "{what}: {:?} in {:?}; {}",
            signs(),
            stage.epoch(),
            stage.describe()
        );
    }
}

fn sign_of(node: &Node) -> Option<Sign> {
    Some(node.status()?.sickness?.sign)
}

/// Whether the node finds the sign in itself, whatever the comparison makes of that.
fn shows(node: &Node, sign: Sign) -> bool {
    node.status().and_then(|status| status.vitals).is_some_and(|it| it.signs.contains(&sign))
}

#[test]
fn a_sick_writer_hands_over_within_five_seconds_and_only_once() {
    for sign in Sign::ALL {
        play_times(3, real_sizes, async |stage| {
            let (ward, sick, epoch) = (Ward::new(stage), stage.writer().unwrap(), stage.epoch());
            ward.demand_calm("all are well", 3 * SECOND).await;
            ward.infect(&sick, sign);
            let is_replaced = || stage.writer().is_some_and(|writer| writer != sick);
            assert!(ward.within(5 * SECOND, is_replaced).await, "{sign:?}: {:?}", sick.status());
            assert_eq!(sign_of(&sick), Some(sign));
            ward.work(30 * SECOND).await;
            assert_eq!(stage.epoch(), epoch.next(), "{sign:?}");
            ward.cure(&sick);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_sick_replica_is_named_and_passed_over_until_it_is_well_or_all_are_as_sick() {
    for sign in [Sign::Starved, Sign::LossyLink] {
        play_times(3, real_sizes, async |stage| {
            let (ward, writer) = (Ward::new(stage), stage.writer().unwrap());
            let [sick, well] = &stage.replicas()[..] else { panic!("there are two replicas") };
            ward.infect(sick, sign);
            assert!(ward.within(15 * SECOND, || sign_of(sick) == Some(sign)).await, "{sign:?}");
            ward.work(SECOND).await;
            writer.kill();
            assert_eq!(&stage.await_writer().await, well);
            ward.infect(well, sign);
            assert!(ward.within(15 * SECOND, || sign_of(sick).is_none()).await, "{sign:?}");
            ward.cure(well);
            assert!(ward.within(15 * SECOND, || sign_of(sick) == Some(sign)).await, "{sign:?}");
            ward.cure(sick);
            assert!(ward.within(10 * SECOND, || sign_of(sick).is_none()).await, "{sign:?}");
        });
    }
}

/// In each case the writer is troubled, and an idle replica looks better than it would as the writer.
#[test]
fn overload_causes_no_handover() {
    play_times(1, real_sizes, async |stage| {
        let (ward, writer) = (Ward::new(stage), stage.writer().unwrap());
        let cores = writer.database().unwrap().host.runtime.cores() as f64;
        writer.set_processor_use(cores, cores);
        ward.infect(&writer, Sign::Starved);
        ward.demand_calm("it fills its own cores", long_time()).await;
    });
    play_times(1, real_sizes, async |stage| {
        let (ward, writer) = (Ward::new(stage), stage.writer().unwrap());
        stage.replicas().iter().for_each(|replica| replica.set_processor_use(0.05, 0.4));
        writer.set_processor_use(0.4, 0.4);
        ward.infect(&writer, Sign::Starved);
        ward.demand_calm("it fills a quota that all have", long_time()).await;
        assert!(shows(&writer, Sign::Starved));
    });
    play_times(1, real_sizes, async |stage| {
        let mut ward = Ward::new(stage);
        for (bytes_per_second, pages, time) in
            [(NARROW, SMALL_BATCH, long_time()), (3 * MB, 300, 20 * SECOND)]
        {
            ward.batch_pages = pages;
            for node in stage.of_kind(Kind::Database) {
                stage.sim.net().set_bandwidth(node.id(), Direction::Outward, bytes_per_second);
            }
            ward.demand_calm("it fills a link as wide as all have", time).await;
            assert!(shows(&stage.writer().unwrap(), Sign::NarrowLink));
        }
    });
}

/// This is an open bug, W8851. An idle writer is taken as proof that a machine can do better.
#[test]
#[should_panic(expected = "it fills a quota that all have: [Starved]")]
fn a_replica_that_fills_a_quota_that_all_have_is_not_sick() {
    play_times(1, real_sizes, async |stage| {
        let (ward, busy) = (Ward::new(stage), stage.replicas().remove(0));
        stage.of_kind(Kind::Database).iter().for_each(|node| node.set_processor_use(0.05, 0.4));
        busy.set_processor_use(0.4, 0.4);
        ward.infect(&busy, Sign::Starved);
        ward.demand_calm("it fills a quota that all have", 10 * SECOND).await;
    });
}

#[test]
fn trouble_that_all_nodes_share_causes_no_handover() {
    for sign in [Sign::Starved, Sign::LossyLink] {
        play_times(1, real_sizes, async |stage| {
            let (ward, nodes) = (Ward::new(stage), stage.of_kind(Kind::Database));
            nodes.iter().for_each(|node| ward.infect(node, sign));
            ward.demand_calm("all are as sick", long_time()).await;
            assert!(ward.within(10 * SECOND, || nodes.iter().all(|it| shows(it, sign))).await);
        });
    }
}

#[test]
fn a_lossy_zone_and_large_commits_cause_no_handover() {
    play_times(1, real_sizes, async |stage| {
        let ward = Ward::new(stage);
        stage.storage_in(1).iter().for_each(|node| ward.infect(node, Sign::LossyLink));
        ward.demand_calm("a zone is lossy", 60 * SECOND).await;
    });
    play_times(1, real_sizes, async |stage| {
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        stage.sim.net().set_bandwidth(writer.id(), Direction::Outward, 4 * MB);
        for _ in 0..6 {
            let last = (0..4).map(|at| stage.append(at * 1200..(at + 1) * 1200)).max().unwrap();
            stage.until("it ends", || stage.is_kept(last) || stage.epoch() > epoch).await;
            assert_eq!(stage.epoch(), epoch);
        }
    });
}

/// No trial can foretell this, so only the back-off bounds it.
#[test]
fn a_sickness_that_follows_the_role_moves_it_ever_more_seldom() {
    play_times(1, real_sizes, async |stage| {
        let (ward, first) = (Ward::new(stage), stage.epoch());
        let follow = || {
            *ward.starved.lock() = stage.leader().iter().map(|node| node.id()).collect();
            false
        };
        ward.within(150 * SECOND, follow).await;
        let half_way = stage.epoch();
        ward.within(150 * SECOND, follow).await;
        let (early, late) = (half_way.0 - first.0, stage.epoch().0 - half_way.0);
        println!("{early} handovers in 150 s, and {late} in the next 150 s");
        assert!((3..=20).contains(&early) && late <= 6, "{early}, then {late}");
    });
}

/// The referee checks every commit meanwhile. `SICKNESS_SEEDS` asks for more cases.
#[test]
fn sickness_crossed_with_other_faults_ends_with_a_well_writer_that_stays() {
    let seeds = std::env::var("SICKNESS_SEEDS").map_or(12, |count| count.parse().unwrap());
    let adjust = |plan: &mut Plan| {
        real_sizes(plan);
        let mut rng = Rng::new(plan.seed);
        plan.nodes_by_zone = [*rng.pick(&[2, 3]); 3];
        (plan.databases, plan.last_resorts) = *rng.pick(&[(2, 0), (3, 0), (3, 1), (4, 2)]);
    };
    play_times(seeds, adjust, async |stage| {
        let (ward, mut rng) = (Ward::new(stage), stage.sim.rng());
        let (nodes, meta) = (stage.of_kind(Kind::Database), stage.named("meta"));
        let zone = stage.storage_in(rng.below(3));
        for _ in 0..12 {
            let any = rng.pick(&nodes).clone();
            let victim = stage.leader().filter(|_| rng.chance(0.6)).unwrap_or(any);
            match rng.below(8) {
                0..3 => ward.infect(&victim, *rng.pick(&Sign::ALL)),
                3 => ward.cure(&victim),
                4 | 5 if victim.is_running() => victim.kill(),
                4 | 5 => stage.boot(&victim),
                6 if zone[0].is_running() => stage.power_off(&zone),
                6 => stage.restart(&zone),
                _ if meta.is_paused() => meta.resume(),
                _ => meta.pause(),
            }
            // Many of these end within a trial, or a handover.
            ward.work(rng.duration(SECOND / 2..6 * SECOND)).await;
        }

        // Now only the writer is sick, and the zone may still be out.
        meta.resume();
        nodes.iter().for_each(|node| ward.cure(node));
        nodes.iter().filter(|node| !node.is_running()).for_each(|node| stage.boot(node));
        let is_large = |node: &Node| node.status().is_some_and(|status| !status.last_resort);
        let has_large_writer = || stage.writer().is_some_and(|writer| is_large(&writer));
        assert!(ward.within(60 * SECOND, has_large_writer).await, "{}", stage.describe());
        ward.work(10 * SECOND).await;
        let (sick, sign) = (stage.await_writer().await, *rng.pick(&Sign::ALL));
        ward.infect(&sick, sign);
        let is_replaced = || stage.writer().is_some_and(|writer| writer != sick);
        assert!(ward.within(50 * SECOND, is_replaced).await, "{sign:?}: {:?}", sick.status());
        assert!(has_large_writer());
        let epoch = stage.epoch();
        assert!(!ward.within(20 * SECOND, || stage.epoch() != epoch).await, "{sign:?}");
        ward.cure(&sick);
        ward.work(10 * SECOND).await;
        ward.demand_calm("all are well", 5 * SECOND).await;
        stage.heal_and_audit().await;
    });
}
