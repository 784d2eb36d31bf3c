//! Bad blocks in layer files: how they are found, and what mending them costs.

use std::time::Duration;

use ledgerline_protocol::BootNumber;
use ledgerline_storage::inspect;

use crate::fleet::{Fleet, simulate};

/// Has the nodes hold a few stripes of layers, and lets their merges end.
async fn fill(fleet: &mut Fleet, nodes: &[usize]) {
    fleet.churn(600, nodes).await;
    for &node in nodes {
        fleet.until_flushed(node).await;
    }
    fleet.sim.sleep(Duration::from_secs(3)).await;
}

fn contents(fleet: &Fleet, part: &str) -> Vec<Option<Vec<u8>>> {
    let image = fleet.machines[0].drive().image();
    fleet.files(0, part).iter().map(|name| image.read(name)).collect()
}

/// Flips a bit in every `step`th byte of the first `length` of each of node 0's files of a kind.
fn spoil(fleet: &Fleet, part: &str, length: u64, step: usize) {
    let drive = fleet.machines[0].drive();
    for (name, size) in drive.files().into_iter().filter(|(name, _)| name.contains(part)) {
        (0..size.min(length)).step_by(step).for_each(|offset| drive.flip_bit(&name, offset, 3));
    }
}

async fn until_scrubbed(fleet: &Fleet) {
    // The pass that is under way may already be past the damage.
    let passes = fleet.metric(0, "storage_scrub_passes") + 2;
    let done = || (fleet.metric(0, "storage_scrub_passes") >= passes).then_some(());
    fleet.until("a whole pass of the scrubber", || {}, done).await;
}

/// Writes parity files that vouch for whatever the node's layer files now hold.
pub async fn forge_parity(fleet: &Fleet, node: usize) {
    let (disk, shape) = (fleet.machines[node].process().unwrap().disk(), fleet.limits.stripe);
    let row_bytes = (shape.extent_bytes * shape.columns) as usize;
    let image = fleet.machines[node].drive().image();
    for name in fleet.files(node, "layers") {
        let file: u64 = name.rsplit('-').next().unwrap().parse().unwrap();
        let (layers, mut parity) = (image.read(&name).unwrap(), Vec::new());
        for (number, stripe) in (0..).zip(layers.chunks(shape.stripe_bytes() as usize)) {
            let extents = stripe.chunks(shape.extent_bytes as usize);
            let sums: Vec<_> = extents.flat_map(|it| crc32c::crc32c(it).to_le_bytes()).collect();
            let place = [file, number, stripe.len() as u64].map(u64::to_le_bytes);
            let own = crc32c::crc32c(&[place.as_flattened(), &sums].concat());
            let mut xor = vec![0; stripe.len().min(row_bytes)];
            for (at, byte) in stripe.iter().enumerate() {
                xor[at % row_bytes] ^= byte;
            }
            parity.extend([&sums[..], &own.to_le_bytes(), &xor].concat());
        }
        let file = disk.open(&name.replace("layers", "parity")).await.unwrap();
        file.write_at(0, &parity).await.unwrap();
        file.sync().await.unwrap();
    }
}

async fn remove_parity(fleet: &Fleet) {
    let disk = fleet.machines[0].process().unwrap().disk();
    for name in fleet.files(0, "parity") {
        disk.remove(&name).await.unwrap();
    }
}

#[test]
fn the_scrubber_mends_any_flipped_bit_with_no_peer_to_ask() {
    for seed in 0..8 {
        simulate(seed, 1, async |fleet| {
            fill(fleet, &[0]).await;
            let before = (contents(fleet, "layers"), contents(fleet, "parity"));
            for part in ["layers", "parity", "layers", "parity"] {
                fleet.machines[0].drive().flip_some_bit(|name| name.contains(part)).unwrap();
                until_scrubbed(fleet).await;
                assert!((contents(fleet, "layers"), contents(fleet, "parity")) == before);
            }
            assert_eq!(fleet.metric(0, "storage_bad_layers"), 0);
        });
    }
}

#[test]
fn reads_merges_and_starts_mend_the_bad_blocks_that_they_meet() {
    simulate(1, 1, async |fleet| {
        // One bad extent in each stripe, and in each column in turn.
        let spoil_every_stripe = |fleet: &Fleet| spoil(fleet, "layers", u64::MAX, 4096 + 64);
        fill(fleet, &[0]).await;
        spoil_every_stripe(fleet);
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
        until_scrubbed(fleet).await;

        spoil_every_stripe(fleet);
        fleet.churn(600, &[0]).await;
        until_scrubbed(fleet).await;
        assert_eq!(fleet.metric(0, "storage_bad_layers"), 0);

        fleet.machines[0].power_off();
        let drive = fleet.machines[0].drive();
        for (name, size) in drive.files().into_iter().filter(|(name, _)| name.contains("layers")) {
            drive.flip_bit(&name, size - 1, 0);
        }
        fleet.start(0).await;
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
    });
}

#[test]
fn a_lost_parity_file_is_made_again() {
    simulate(2, 1, async |fleet| {
        fill(fleet, &[0]).await;
        let before = contents(fleet, "parity");
        let disk = fleet.machines[0].process().unwrap().disk();
        for name in fleet.files(0, "parity") {
            disk.remove(&name).await.unwrap();
        }
        fleet.machines[0].kill();
        fleet.start(0).await;
        until_scrubbed(fleet).await;
        assert!(contents(fleet, "parity") == before);
    });
}

#[test]
fn damage_that_parity_cannot_mend_is_repaired_by_a_peer_at_no_cost_of_a_vote() {
    for seed in 0..8 {
        simulate(seed, 2, async |fleet| {
            fill(fleet, &[0, 1]).await;
            if seed % 2 == 0 {
                spoil(fleet, "layers", u64::MAX, 64);
            } else {
                spoil(fleet, "layers", u64::MAX, 1000);
                spoil(fleet, "parity", u64::MAX, 16);
            }
            until_scrubbed(fleet).await;
            assert!(fleet.metric(0, "storage_bad_layers") > 0);
            fleet
                .until("a repair", || {}, || (fleet.metric(0, "storage_holes") == 0).then_some(()))
                .await;
            let disk = fleet.machines[0].process().unwrap().disk();
            assert_eq!(inspect(&*disk, true).await.unwrap().bad_layers(), 0);
            let head = fleet.durable;
            fleet.check_pages(0, head).await;
            assert_eq!(fleet.registration(0).await.boot, BootNumber(1));
        });
    }
}

#[test]
fn layers_that_no_peer_can_give_do_not_hold_up_the_repair_of_other_groups() {
    for seed in 0..4 {
        simulate(seed, 3, async |fleet| {
            fleet.limits.copies = 2;
            fleet.machines[0].kill();
            fleet.start_and_admit(0).await;
            fill(fleet, &[0, 1]).await;
            // The first groups are left with node 2 as their only peer, which holds nothing.
            let strand = async |fleet: &mut Fleet, groups: usize| {
                let mut assign = fleet.assignment(0);
                assign.segments[..groups].iter_mut().for_each(|it| it.peers = vec![fleet.id(2)]);
                fleet.impose(0, assign).await;
            };
            let damaged = async |fleet: &Fleet| {
                let disk = fleet.machines[0].process().unwrap().disk();
                let segments = inspect(&*disk, true).await.unwrap().segments;
                segments.iter().map(|it| it.bad_layers > 0).collect::<Vec<_>>()
            };
            strand(fleet, 4).await;
            spoil(fleet, "layers", u64::MAX, 64);
            until_scrubbed(fleet).await;
            assert_eq!(damaged(fleet).await, [true; 4]);
            // After a pause, all the repairs fall due together.
            fleet.machines[0].pause();
            fleet.sim.sleep(Duration::from_secs(1)).await;
            fleet.machines[0].resume();
            fleet.sim.sleep(Duration::from_secs(2)).await;

            strand(fleet, 2).await;
            let repaired = || (fleet.metric(0, "storage_holes") == 2).then_some(());
            fleet.until("the repair of the later groups", || {}, repaired).await;
            assert_eq!(damaged(fleet).await, [true, true, false, false]);
        });
    }
}

#[test]
fn a_node_that_keeps_restarting_still_scrubs_all_that_it_holds() {
    simulate(3, 1, async |fleet| {
        fill(fleet, &[0]).await;
        // Or the loss of power could bring back a merged file, which the next start removes again.
        fleet.machines[0].process().unwrap().disk().sync_names().await.unwrap();
        fleet.machines[0].power_off();
        let before = contents(fleet, "layers");
        spoil(fleet, "layers", u64::MAX, 4096 + 64);
        // At this least rate the period alone sets the pace, so a pass takes 60 s.
        fleet.limits.least_scrub_bytes_per_second = 1;
        let mut starts = 0;
        while contents(fleet, "layers") != before {
            starts += 1;
            assert!(starts <= 8, "the pass is not over within its period");
            fleet.start(0).await;
            fleet.sim.sleep(Duration::from_secs(10)).await;
            fleet.machines[0].power_off();
        }
        assert!(starts > 1, "the pass was never interrupted");
    });
}

#[test]
fn damage_without_parity_is_found_again_after_every_restart() {
    simulate(4, 1, async |fleet| {
        fill(fleet, &[0]).await;
        remove_parity(fleet).await;
        spoil(fleet, "layers", u64::MAX, 1000);
        for start in 0..3 {
            fleet.machines[0].kill();
            fleet.start(0).await;
            until_scrubbed(fleet).await;
            assert!(fleet.metric(0, "storage_bad_layers") > 0, "at start {start}");
        }
    });
}

#[test]
fn a_block_that_goes_bad_while_parity_is_being_made_again_is_found() {
    simulate(5, 1, async |fleet| {
        fleet.churn(3000, &[0]).await;
        fill(fleet, &[0]).await;
        remove_parity(fleet).await;
        fleet.machines[0].kill();
        // At this least rate the period alone sets the pace, so there is time between stripes.
        fleet.limits.least_scrub_bytes_per_second = 1;
        fleet.start(0).await;
        let drive = fleet.machines[0].drive();
        let layers = drive.files().into_iter().filter(|(name, _)| name.contains("layers"));
        let (name, size) = layers.max_by_key(|&(_, size)| size).unwrap();
        assert!(size > 3 * fleet.limits.stripe.stripe_bytes());
        let parity = name.replace("layers", "parity");
        fleet.until("new parity", || {}, || fleet.files(0, &parity).pop()).await;
        (size / 2..size).step_by(500).for_each(|offset| drive.flip_bit(&name, offset, 3));
        while fleet.metric(0, "storage_scrub_passes") < 2 {
            fleet.sim.sleep(Duration::from_secs(1)).await;
        }
        assert!(fleet.metric(0, "storage_bad_layers") > 0);
    });
}

#[test]
fn the_scrubber_finds_a_bad_block_that_parity_vouches_for() {
    simulate(6, 1, async |fleet| {
        fill(fleet, &[0]).await;
        let sound = contents(fleet, "parity");
        forge_parity(fleet, 0).await;
        assert!(contents(fleet, "parity") == sound, "the forgery is not of the real format");
        // A second process of the machine has the disk to itself.
        fleet.machines[0].kill();
        fleet.machines[0].start();
        spoil(fleet, "layers", u64::MAX, 1000);
        forge_parity(fleet, 0).await;
        fleet.machines[0].kill();
        fleet.start(0).await;
        until_scrubbed(fleet).await;
        assert!(fleet.metric(0, "storage_bad_layers") > 0);
    });
}

#[test]
fn layer_files_that_have_been_cut_short_are_repaired_by_a_peer() {
    for stripes in [0, 1] {
        simulate(7, 2, async |fleet| {
            fill(fleet, &[0, 1]).await;
            fleet.machines[0].kill();
            let disk = fleet.machines[0].start().disk();
            for name in fleet.files(0, "layers") {
                let file = disk.open(&name).await.unwrap();
                let kept =
                    file.size().await.unwrap().min(stripes * fleet.limits.stripe.stripe_bytes());
                file.truncate(kept).await.unwrap();
            }
            fleet.machines[0].kill();
            fleet.start_and_admit(0).await;
            until_scrubbed(fleet).await;
            assert!(fleet.metric(0, "storage_bad_layers") > 0);
            let repaired = || (fleet.metric(0, "storage_holes") == 0).then_some(());
            fleet.until("a repair", || {}, repaired).await;
            let disk = fleet.machines[0].process().unwrap().disk();
            assert_eq!(inspect(&*disk, true).await.unwrap().bad_layers(), 0);
        });
    }
}

async fn until_damaged_segments_are(fleet: &Fleet, count: u64) {
    let is_so = || (fleet.metric(0, "storage_damaged_segments") == count).then_some(());
    fleet.until(&format!("{count} damaged segments"), || {}, is_so).await;
}

#[test]
fn a_node_that_restarts_still_knows_of_its_damaged_layers() {
    simulate(8, 1, async |fleet| {
        fill(fleet, &[0]).await;
        spoil(fleet, "layers", u64::MAX, 64);
        until_damaged_segments_are(fleet, 4).await;
        fleet.sim.sleep(Duration::from_secs(1)).await;
        for _ in 0..2 {
            fleet.machines[0].power_off();
            // A pass then takes a minute, as that of a large disk takes a day.
            fleet.limits.least_scrub_bytes_per_second = 1;
            fleet.start(0).await;
            for _ in 0..10 {
                assert_eq!(fleet.metric(0, "storage_damaged_segments"), 4);
                fleet.sim.sleep(Duration::from_secs(1)).await;
            }
        }
    });
}

#[test]
fn layers_that_read_well_again_are_given_to_a_peer() {
    simulate(9, 2, async |fleet| {
        fleet.machines[1].kill();
        fill(fleet, &[0]).await;
        // The second time puts every bit back, as when a controller has been reset.
        spoil(fleet, "layers", u64::MAX, 64);
        until_damaged_segments_are(fleet, 4).await;
        spoil(fleet, "layers", u64::MAX, 64);
        fleet.start_and_admit(1).await;
        fleet.until_caught_up(1, true).await;
        until_damaged_segments_are(fleet, 0).await;

        fleet.sim.sleep(Duration::from_secs(1)).await;
        let disk = fleet.machines[0].process().unwrap().disk();
        assert_eq!(inspect(&*disk, false).await.unwrap().bad_layers(), 0);
    });
}

/// Leaves each segment with many layers, which cover the same ranges on every node.
async fn fill_without_merges(fleet: &mut Fleet, nodes: &[usize], layers: usize) {
    (fleet.limits.layers, fleet.limits.merge_bytes) = (100, 1 << 30);
    for &node in nodes {
        fleet.machines[node].kill();
        fleet.start_and_admit(node).await;
    }
    for _ in 0..layers {
        fleet.churn(10, nodes).await;
        for &node in nodes {
            fleet.fresh_ack(node).await;
        }
        for &node in nodes {
            fleet.until_flushed(node).await;
        }
    }
}

#[test]
fn a_layer_that_no_peer_can_give_does_not_hold_up_the_repair_of_later_ones() {
    for seed in 10..25 {
        simulate(seed, 2, async |fleet| {
            fill_without_merges(fleet, &[0, 1], 6).await;
            let (peer, first) = (fleet.machines[1].drive(), &fleet.files(1, "layers")[0]);
            let size = peer.image().read(first).unwrap().len() as u64;
            (0..size).step_by(16).for_each(|offset| peer.flip_bit(first, offset, 3));
            let later = fleet.files(0, "layers").split_off(3);
            // Parity would mend whole layers of files so small, and those files would rightly stay.
            spoil(fleet, "parity", u64::MAX, 16);
            spoil(fleet, "layers", u64::MAX, 16);
            let replaced =
                || later.iter().all(|name| fleet.files(0, name).is_empty()).then_some(());
            fleet.until("the repair of the later layers", || {}, replaced).await;
            assert!(fleet.metric(0, "storage_damaged_segments") > 0);
        });
    }
}

#[test]
fn a_repair_goes_on_at_once_with_the_peer_that_has_sound_layers() {
    simulate(11, 4, async |fleet| {
        fleet.limits.copies = 2;
        // The other two answer, and have nothing to give.
        fill_without_merges(fleet, &[0, 2], 12).await;
        spoil(fleet, "layers", u64::MAX, 16);
        until_damaged_segments_are(fleet, 4).await;
        let began = fleet.host.now();
        until_scrubbed(fleet).await;
        until_damaged_segments_are(fleet, 0).await;
        // A try on each timer would take over half a minute.
        let took = fleet.host.now().since(began);
        assert!(took < Duration::from_secs(8), "the repairs took {took:?}");
    });
}

#[test]
fn layer_files_that_are_removed_under_a_running_node_are_written_again() {
    simulate(12, 1, async |fleet| {
        fill(fleet, &[0]).await;
        let (id, disk) = (fleet.id(0), fleet.machines[0].process().unwrap().disk());
        for name in fleet.files(0, "layers") {
            disk.remove(&name).await.unwrap();
        }
        disk.sync_names().await.unwrap();
        until_scrubbed(fleet).await;
        fleet.machines[0].power_off();
        fleet.start(0).await;
        assert_eq!(fleet.id(0), id, "the disk was condemned");
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
    });
}

#[test]
fn damage_that_is_found_on_a_full_disk_is_recorded_once_there_is_room() {
    simulate(13, 1, async |fleet| {
        fill(fleet, &[0]).await;
        let drive = fleet.machines[0].drive().clone();
        drive.change_conditions(|disk| disk.full = true);
        spoil(fleet, "layers", u64::MAX, 64);
        until_damaged_segments_are(fleet, 4).await;
        until_scrubbed(fleet).await;
        drive.change_conditions(|disk| disk.full = false);
        fleet.sim.sleep(Duration::from_secs(2)).await;
        fleet.machines[0].power_off();
        fleet.limits.least_scrub_bytes_per_second = 1;
        fleet.start(0).await;
        assert_eq!(fleet.metric(0, "storage_damaged_segments"), 4);
    });
}

#[test]
fn a_node_that_restarts_on_a_full_disk_still_knows_of_its_damaged_layers() {
    simulate(13, 1, async |fleet| {
        fill(fleet, &[0]).await;
        fleet.machines[0].drive().change_conditions(|disk| disk.full = true);
        spoil(fleet, "layers", u64::MAX, 64);
        until_damaged_segments_are(fleet, 4).await;
        until_scrubbed(fleet).await;
        fleet.machines[0].power_off();
        fleet.limits.least_scrub_bytes_per_second = 1;
        fleet.start(0).await;
        assert_eq!(fleet.metric(0, "storage_damaged_segments"), 4, "the damage is forgotten");
    });
}
