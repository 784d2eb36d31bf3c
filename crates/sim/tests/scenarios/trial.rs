//! Power cuts under load, for the trial of other rules. Each run prints one line that begins with TRIAL.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::{Lsn, PAGE_SIZE};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        (z ^ z >> 31) % bound
    }
}

fn fleet(seed: u64, zone: u64, groups: u64) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.seed, plan.nodes_by_zone, plan.databases) = (seed, [zone as usize; 3], 2);
        (plan.groups, plan.stripe_groups) = (groups as u32, Some(4));
        plan.group_bytes = 100 * PAGE_SIZE as u64;
        plan.limits = Limits { journal_bytes: 4 << 20, ..Limits::default() };
    }
}

/// A batch each millisecond, with the clock page and up to `most` others of the first `stripes` stripes.
async fn load(stage: &Stage, dice: &mut Dice, batches: u64, (most, stripes): (u64, u64)) -> Lsn {
    let mut last = Lsn::ZERO;
    for _ in 0..batches {
        let count = 1 + dice.below(most);
        let pages = (0..count).map(|_| dice.below(400 * stripes)).chain([CLOCK_PAGE.0]);
        last = stage.append(std::collections::BTreeSet::from_iter(pages));
        stage.wait(MILLISECOND).await;
    }
    last
}

fn start_all_but(stage: &Stage, off: &[Node]) {
    stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|it| !off.contains(it))));
}

fn each_seed(run: impl Fn(u64, &RefCell<String>)) {
    let first = setting("FIRST", 0);
    for seed in first..first + setting("SEEDS", 0) {
        let said = RefCell::new(String::new());
        ledgerline_protocol::trial::LACKS_CLOCK.set(false);
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run(seed, &said))) {
            let why = panic.downcast_ref::<String>().map_or("?", |it| it.lines().next().unwrap());
            *said.borrow_mut() += &format!(" PANIC {why:.90}");
        }
        println!("TRIAL {seed} {}", said.borrow());
    }
}

/// Nothing is put back. `OFF` storage machines stay off.
#[test]
fn honest_power_cuts() {
    let (zone, groups) = (setting("ZONE", 33), setting("GROUPS", 40));
    let shape = (setting("PAGES", 100), setting("STRIPES", 1));
    each_seed(|seed, said| {
        play_times(1, fleet(seed, zone, groups), async |stage| {
            let mut dice = Dice(seed);
            let first = load(stage, &mut dice, 1, shape).await;
            stage.until("the batch is durable", || stage.is_kept(first)).await;
            let batches = 20 + dice.below(20);
            load(stage, &mut dice, batches, shape).await;
            stage.wait(MILLISECOND * dice.below(1000) as u32 / 1000).await;
            stage.power_off(&stage.all());
            let acknowledged = *stage.referee().log.settled().last().unwrap();
            let nodes = stage.of_kind(Kind::Storage);
            let off = (0..setting("OFF", 1)).map(|_| nodes[dice.below(3 * zone) as usize].clone());
            let off = Vec::from_iter(off);
            let has_clock = stage.voters(3).iter().any(|it| off.contains(it));
            start_all_but(stage, &off);
            let opens = stage.within(15 * SECOND, || stage.writer().is_some()).await;
            *said.borrow_mut() = format!("clock-node-off={has_clock} opens={opens}");
            if opens {
                assert!(stage.last_cut() >= acknowledged, "{}", "LOST");
                let lsn = load(stage, &mut dice, 1, shape).await;
                stage.until("the batch is durable", || stage.is_kept(lsn)).await;
            }
        })
    });
}

/// Disks, and often the store, are put back across a power cut. Some machines stay off, and return later.
#[test]
fn power_cuts_with_old_disks() {
    each_seed(|seed, said| {
        play_times(1, fleet(seed, 6, 4), async |stage| {
            let mut dice = Dice(seed);
            let shape = (1 + dice.below(4), 1);
            load(stage, &mut dice, 5, shape).await;
            stage.wait(2 * SECOND).await;
            let (nodes, meta) = (stage.of_kind(Kind::Storage), stage.named("meta"));
            let mut pick = |count| Vec::from_iter((0..count).map(|_| nodes[dice.below(18) as usize].clone()));
            let off = pick(1 + seed % 3);
            // So that no later mark is recorded, and the commits have few copies.
            meta.power_off();
            if seed / 3 % 2 == 0 {
                stage.power_off(&stage.storage_in(2));
            }
            // The share of the other disks that go back, in the clock page's group and outside it.
            let shares = [[0, 50, 80, 100][dice.below(4) as usize], [50, 80, 100][dice.below(3) as usize]];
            let clock = stage.voters(3);
            let is_old = |it: &&Node| !off.contains(it) && dice.below(100) < shares[usize::from(!clock.contains(it))];
            let old = Vec::from_iter(nodes.iter().filter(is_old).cloned());
            let images = Vec::from_iter(old.iter().map(|it| it.drive().image()));
            let batches = 1 + dice.below(3);
            let last = load(stage, &mut dice, batches, shape).await;
            stage.until("it is durable", || stage.is_kept(last)).await;
            stage.wait([0, 0, 500][dice.below(3) as usize] * MILLISECOND).await;
            stage.power_off(&stage.all());
            old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            start_all_but(stage, &off);
            let opens = stage.within(15 * SECOND, || stage.writer().is_some()).await;
            *said.borrow_mut() = format!("first={opens}");
            stage.restart(&off);
            let opens = stage.within(15 * SECOND, || stage.writer().is_some()).await;
            *said.borrow_mut() += if !opens { " CLOSED" } else if stage.last_cut() >= last { " KEPT" } else { " LOST" };
        })
    });
}
