//! Everything at once, on three nodes of which two make a batch durable. Node 0 keeps its disk, so
//! there is always a sound copy. `STORAGE_SEEDS=from..to` runs other seeds.

use std::ops::Range;
use std::time::Duration;

use ledgerline_log::page::KeyHash;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::message::{Refusal, RequestBody};
use ledgerline_simhost::{NetConditions, Rng};

use crate::fleet::{Fleet, simulate};
use crate::leader::{TICK, segment_of};
use crate::model::{PAGES, groups};

const NODES: usize = 3;

pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("STORAGE_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").expect("STORAGE_SEEDS is from..to");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn nothing_acknowledged_is_lost_and_no_page_is_wrong_under_random_faults() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, suffer_random_faults);
    }
}

/// With these limits most merges count as long, and run beside others of the same segment.
#[test]
fn the_same_holds_while_long_merges_overlap_and_the_cache_holds_almost_nothing() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            (fleet.limits.merge_bytes, fleet.limits.cache_bytes) = (32, 16 << 10);
            fleet.limits.flush_bytes = 4 << 10;
            fleet.limits.step_bytes = 512;
            for node in 0..NODES {
                fleet.machines[node].kill();
                fleet.start_and_admit(node).await;
            }
            suffer_random_faults(fleet).await;
        });
    }
}

/// With these limits most pages go through merges in pieces, and each node cuts them elsewhere.
#[test]
fn the_same_holds_at_every_old_point_while_snapshots_keep_long_histories() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            let mut rng = fleet.sim.rng();
            vary_limits(fleet, &mut rng).await;
            for _ in 0..25 {
                write(fleet, &mut rng, true).await;
                if rng.chance(0.2) {
                    let points = durable_points(fleet).filter(|&lsn| lsn >= fleet.floor);
                    fleet.floor = points.take(1 + rng.below(400)).last().unwrap_or(fleet.floor);
                }
                if rng.chance(0.3) {
                    ruin_a_file(fleet, &mut rng);
                }
                fault(fleet, &mut rng).await;
                let points: Vec<_> = durable_points(fleet).collect();
                for _ in 0..points.len().min(40) {
                    let at = *rng.pick(&points);
                    read_at(fleet, &mut rng, at).await;
                }
            }
            recover(fleet).await;
        });
    }
}

#[test]
fn the_same_holds_while_pinned_points_come_and_go() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            let mut rng = fleet.sim.rng();
            if seed % 3 > 0 {
                vary_limits(fleet, &mut rng).await;
            }
            suffer_faults_under_pins(fleet, rng, false).await;
        });
    }
}

#[test]
fn pins_hold_for_probes_too_and_beside_overlapping_merges_lost_messages_and_tight_disks() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            let mut rng = fleet.sim.rng();
            fleet.model.has_keys = seed % 2 == 0;
            fleet.limits.merge_bytes = *rng.pick(&[32, fleet.limits.merge_bytes]);
            vary_limits(fleet, &mut rng).await;
            spoil_network(fleet, &mut rng);
            suffer_faults_under_pins(fleet, rng, seed % 3 == 0).await;
        });
    }
}

async fn suffer_faults_under_pins(fleet: &mut Fleet, mut rng: Rng, is_short_of_room: bool) {
    let (mut pins, mut former) = (Vec::new(), Vec::new());
    let (most_new, ending) = (*rng.pick(&[2, 4, 12]), *rng.pick(&[0.02, 0.2]));
    for _ in 0..25 {
        let horizon = fleet.durable;
        if is_short_of_room {
            leave_free(fleet, 2 * fleet.limits.journal_bytes - 1);
        }
        write(fleet, &mut rng, true).await;
        former.extend(pins.extract_if(.., |_| rng.chance(ending)));
        let recent: Vec<_> = durable_points(fleet).filter(|&lsn| lsn >= horizon).collect();
        pins.extend((0..rng.below(most_new).min(recent.len())).map(|_| *rng.pick(&recent)));
        pins.sort_unstable();
        fleet.keep_only(&pins);
        if rng.chance(0.2) {
            ruin_a_file(fleet, &mut rng);
        }
        fault(fleet, &mut rng).await;
        for points in [&pins, &former, &durable_points(fleet).collect()] {
            for _ in 0..(4 * points.len()).min(25) {
                let at = *rng.pick(points);
                read_at(fleet, &mut rng, at).await;
                if fleet.model.has_keys {
                    probe_at(fleet, &mut rng, at).await;
                }
            }
        }
    }
    // A copy may take thousands of small steps, and an emptied disk may be too small for the old versions.
    fleet.sim.net().set_conditions(NetConditions::default());
    for machine in &fleet.machines {
        machine.drive().change_conditions(|disk| disk.capacity = None);
    }
    recover(fleet).await;
    for (node, &pin) in (0..NODES).cycle().zip(&pins).take(6) {
        fleet.until_pages_are_served_at(node, pin).await;
    }
}

async fn vary_limits(fleet: &mut Fleet, rng: &mut Rng) {
    for node in 0..NODES {
        fleet.limits.step_bytes = *rng.pick(&[64, 128, 512]);
        fleet.limits.block_bytes = *rng.pick(&[16, 64, 256]);
        fleet.limits.fold_bytes = *rng.pick(&[8, 32, 1024]);
        fleet.limits.flush_bytes = *rng.pick(&[2 << 10, 16 << 10]);
        fleet.limits.cache_bytes = *rng.pick(&[16 << 10, 1 << 20]);
        fleet.machines[node].kill();
        fleet.start_and_admit(node).await;
    }
}

/// Does too much damage for parity to mend.
fn ruin_a_file(fleet: &Fleet, rng: &mut Rng) {
    let drive = fleet.machines[1 + rng.below(NODES - 1)].drive();
    let layers = drive.files().into_iter().filter(|(name, _)| name.contains("layers"));
    if let Some((name, size)) = layers.max_by_key(|&(_, size)| size) {
        (0..size).step_by(64).for_each(|offset| drive.flip_bit(&name, offset, 3));
    }
}

/// A node that is short of room rewrites files without their dead layers, and rations its copies.
#[test]
fn the_same_holds_on_disks_that_are_short_of_room() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            let (mut rng, below_the_reserve) =
                (fleet.sim.rng(), 2 * fleet.limits.journal_bytes - 1);
            for _ in 0..25 {
                leave_free(fleet, rng.range(0..fleet.limits.journal_bytes / 4));
                write(fleet, &mut rng, false).await;
                fleet.sim.sleep(rng.below(1000) as u32 * TICK).await;
                read(fleet, &mut rng).await;
                leave_free(fleet, below_the_reserve);
                fault(fleet, &mut rng).await;
            }
            // A disk that has just been emptied may be smaller than what it has to hold.
            leave_free(fleet, below_the_reserve);
            recover(fleet).await;
        });
    }
}

fn leave_free(fleet: &Fleet, bytes: u64) {
    for machine in &fleet.machines {
        let used: u64 = machine.drive().files().iter().map(|(_, size)| size).sum();
        machine.drive().change_conditions(|disk| disk.capacity = Some(used + bytes));
    }
}

fn durable_points(fleet: &Fleet) -> impl DoubleEndedIterator<Item = Lsn> {
    fleet.model.batches.iter().map(|it| it.lsn()).filter(|&lsn| lsn <= fleet.durable)
}

#[test]
fn no_key_is_wrongly_called_absent_under_random_faults() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            fleet.model.has_keys = true;
            suffer_random_faults(fleet).await;
        });
    }
}

/// Every page keeps a filter, so that the nodes save them, and restore them after each fault.
#[test]
fn saved_filters_deny_no_key_under_random_faults() {
    let mut loaded = 0;
    for seed in seeds(0..12) {
        println!("seed {seed}");
        simulate(seed, NODES, async |fleet| {
            let mut rng = fleet.sim.rng();
            fleet.model.has_keys = true;
            fleet.limits.filter_bytes = 1 << 20;
            vary_limits(fleet, &mut rng).await;
            for _ in 0..25 {
                write(fleet, &mut rng, false).await;
                fleet.sim.sleep(rng.below(2) as u32 * fleet.limits.flush_age).await;
                match rng.below(8) {
                    0 => ruin_a_file(fleet, &mut rng),
                    1 => {
                        let drive = fleet.machines[rng.below(NODES)].drive();
                        drive.flip_some_bit(|name| name.contains("filters"));
                    }
                    _ => {}
                }
                fault(fleet, &mut rng).await;
                fleet.sim.sleep(rng.below(200) as u32 * TICK).await;
                let at = durable_points(fleet).rev().nth(rng.below(3).pow(5)).unwrap_or_default();
                for page in (0..PAGES).map(PageId) {
                    let key = fleet.model.page(page, at).key_hashes().nth(rng.below(3).pow(2));
                    for node in 0..NODES {
                        _ = fleet.probe(node, (page, key.unwrap_or(KeyHash(0))), at).await;
                    }
                }
                loaded += fleet.metric(0, "storage_filters_loaded");
            }
            recover(fleet).await;
        });
    }
    assert!(loaded > 0);
}

fn spoil_network(fleet: &Fleet, rng: &mut Rng) {
    fleet.sim.net().set_conditions(NetConditions {
        loss_chance: *rng.pick(&[0.0, 0.01, 0.1]),
        repeat_chance: 0.02,
        late_chance: *rng.pick(&[0.0, 0.1]),
        longest_delay: Duration::from_millis(40),
        ..NetConditions::default()
    });
}

async fn suffer_random_faults(fleet: &mut Fleet) {
    let mut rng = fleet.sim.rng();
    spoil_network(fleet, &mut rng);
    for _ in 0..25 {
        write(fleet, &mut rng, false).await;
        fault(fleet, &mut rng).await;
        read(fleet, &mut rng).await;
        if fleet.model.has_keys {
            probe(fleet, &mut rng).await;
        }
    }
    recover(fleet).await;
}

async fn recover(fleet: &mut Fleet) {
    for node in 0..NODES {
        fleet.assign(node).await;
    }
    fleet.durable = settle(fleet).await;
    for node in 0..NODES {
        fleet.until_caught_up(node, false).await;
    }
    for node in 0..NODES {
        fleet.until_pages_are_served(node).await;
    }
}

/// Ships batches without waiting for them, while one node may be left out or have a full disk.
async fn write(fleet: &mut Fleet, rng: &mut Rng, has_snapshot: bool) {
    let (absent, full, floor_held) = (rng.below(2 * NODES), rng.below(3 * NODES), rng.chance(0.3));
    let set_full = |fleet: &Fleet, value| {
        if let Some(machine) = fleet.machines.get(full) {
            machine.drive().change_conditions(|disk| disk.full = value);
        }
    };
    set_full(fleet, true);
    for _ in 0..rng.below(120) {
        let waiting = unsettled(fleet);
        let held_by_two = |lsn: &Lsn| (0..NODES).filter(|&node| fleet.has(node, *lsn)).count() >= 2;
        let kept =
            waiting.iter().copied().take_while(held_by_two).take_while(|&it| fleet.has(0, it));
        fleet.durable = kept.last().unwrap_or(fleet.durable);
        if !floor_held && !has_snapshot {
            fleet.floor = fleet.durable;
        }
        let mut batches = Vec::new();
        if let Some(oldest) = fleet.model.batches.iter().find(|it| it.lsn() > fleet.durable) {
            batches.extend((waiting.len() > 8).then(|| oldest.shipment.clone()));
        }
        batches.extend((waiting.len() < 40).then(|| fleet.model.extend()));
        for node in (0..NODES).filter(|&node| node != absent) {
            fleet.send(node, fleet.append(batches.clone()));
        }
        fleet.sim.sleep(TICK).await;
    }
    set_full(fleet, false);
}

fn unsettled(fleet: &Fleet) -> Vec<Lsn> {
    fleet.model.batches.iter().map(|it| it.lsn()).filter(|&lsn| lsn > fleet.durable).collect()
}

/// Resends until node 0 has everything.
async fn settle(fleet: &Fleet) -> Lsn {
    let head = fleet.model.head();
    let resend = || {
        let batches = fleet.model.batches.iter().filter(|it| it.lsn() > fleet.durable);
        fleet.send(0, fleet.append(batches.map(|it| it.shipment.clone()).collect()));
        fleet.send(0, fleet.append(Vec::new()));
    };
    fleet.until("the log's end", resend, || fleet.has(0, head).then_some(head)).await
}

async fn fault(fleet: &mut Fleet, rng: &mut Rng) {
    let (node, other) = (rng.below(NODES), 1 + rng.below(NODES - 1));
    match rng.below(7) {
        0..=2 => restart(fleet, node, rng.chance(0.7)).await,
        3 => _ = fleet.machines[other].drive().flip_some_bit(|name| name.contains("layers")),
        4 => {
            fleet.machines[other].power_off();
            fleet.machines[other].drive().wipe();
            fleet.start_and_admit(other).await;
            fleet.catch_up(other, fleet.durable, rng.chance(0.5));
        }
        _ => {
            fleet.claim().await;
            let kept = unsettled(fleet).into_iter().take_while(|&lsn| fleet.has(0, lsn));
            let cut = kept.take(rng.below(4)).last().unwrap_or(fleet.durable);
            fleet.cut(cut).await;
            for node in (0..NODES).filter(|&it| it != other) {
                fleet.assign(node).await;
            }
            if rng.chance(0.5) {
                fleet.send(other, RequestBody::Learn(fleet.history.clone()));
            }
        }
    }
}

async fn restart(fleet: &mut Fleet, node: usize, power: bool) {
    let (id, acknowledged) = (fleet.id(node), fleet.nodes[node].heard.clone());
    if power {
        fleet.machines[node].power_off()
    } else {
        fleet.machines[node].kill()
    }
    fleet.start(node).await;
    assert_eq!(fleet.id(node), id, "a crash is no damage");
    let ack = fleet.fence(node).await;
    let acknowledged = std::mem::take(&mut *acknowledged.lock());
    assert!(ack.position >= acknowledged.ack.position);
    for (group, report) in groups().zip(&ack.segments) {
        let promised =
            acknowledged.complete.get(&segment_of(node, group)).copied().unwrap_or_default();
        let complete = report.above.last().copied().unwrap_or(report.settled);
        assert!(complete >= promised || fleet.history.is_annulled(promised), "lost {promised}");
        assert_eq!(fleet.model.tail(group, complete), complete, "not a live slice");
    }

    fleet.assign(node).await;
}

async fn read(fleet: &mut Fleet, rng: &mut Rng) {
    for _ in 0..12 {
        let Some(at) = durable_points(fleet).rev().nth(rng.below(4).pow(4)) else { continue };
        read_at(fleet, rng, at).await;
    }
}

/// Asks for keys that a few pages have, mostly their latest.
async fn probe(fleet: &mut Fleet, rng: &mut Rng) {
    for _ in 0..30 {
        let durable =
            fleet.model.batches.iter().map(|it| it.lsn()).filter(|&it| it <= fleet.durable);
        let Some(at) = durable.rev().nth(rng.below(4).pow(3)) else { continue };
        probe_at(fleet, rng, at).await;
    }
}

async fn probe_at(fleet: &mut Fleet, rng: &mut Rng, at: Lsn) {
    let page = PageId(rng.range(0..4));
    let key = fleet.model.page(page, at).key_hashes().nth(rng.below(4).pow(2));
    if let Some(key) = key {
        _ = fleet.probe(rng.below(NODES), (page, key), at).await;
    }
}

async fn read_at(fleet: &mut Fleet, rng: &mut Rng, at: Lsn) {
    let pages = *rng.pick(&[1, PAGES, PAGES]);
    let read = fleet.read(rng.below(NODES), PageId(rng.range(0..pages)), at).await;
    let is_given_up = at < fleet.floor || fleet.gaps.iter().any(|gap| gap.contains(&at));
    assert!(read != Err(Refusal::TooOld) || is_given_up, "folded across {at}, which is needed");
}
