//! Disks that are empty, old, torn, damaged, full, failing or someone else's (R1, R9).

use std::time::Duration;

use ledgerline_log::{GroupId, PageId};
use ledgerline_protocol::layout::{Member, Node, Segment};
use ledgerline_protocol::message::RequestBody;
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::{BootNumber, JournalPosition};
use ledgerline_simhost::FailedSync;
use ledgerline_storage::{Limits, StartError, inspect};

use crate::fleet::{Fleet, META, serve_metadata, simulate, start_as};
use crate::leader::{node_name, segment_of};
use crate::model::{PAGES, group_of};

/// Starts node 0, and says whether it gave its disk up.
async fn condemned_at_start(fleet: &mut Fleet) -> bool {
    let old = fleet.id(0);
    fleet.start(0).await;
    let condemned = fleet.nodes[0].registration.condemned.contains(&old);
    assert_eq!(condemned, fleet.id(0) != old);
    condemned
}

/// Ten frames of one block each, which stay in the journal since none is durable.
async fn stop_with_ten_frames(fleet: &mut Fleet, marked: bool) -> impl Fn(u64, u64) + use<> {
    fleet.ship(10, &[0]).await;
    assert_eq!(fleet.last_ack(0).position, JournalPosition(10));
    if marked {
        fleet.record_mark(0).await;
    }
    fleet.machines[0].power_off();
    let (drive, journal) = (fleet.machines[0].drive().clone(), fleet.files(0, "journal").remove(0));
    move |frame, byte| {
        drive.flip_bit(&journal, (frame - 1) * Limits::tiny().journal_block + byte, 0)
    }
}

#[test]
fn an_empty_disk_is_a_new_node() {
    simulate(1, 1, async |fleet| {
        let old = fleet.id(0);
        fleet.machines[0].power_off();
        fleet.machines[0].drive().wipe();
        fleet.start(0).await;
        assert_ne!(fleet.id(0), old);
        assert_eq!(fleet.nodes[0].registration.boot, BootNumber(2));
    });
}

#[test]
fn a_disk_older_than_its_mark_is_condemned_for_good() {
    simulate(2, 1, async |fleet| {
        fleet.commit(5, &[0]).await;
        let (old, image) = (fleet.id(0), fleet.machines[0].drive().image());
        fleet.commit(1, &[0]).await;
        fleet.record_mark(0).await;
        fleet.machines[0].kill();
        fleet.machines[0].drive().restore(&image);
        assert!(condemned_at_start(fleet).await);

        fleet.marks.clear();
        fleet.record().await;
        fleet.machines[0].kill();
        fleet.machines[0].drive().restore(&image);
        fleet.start(0).await;
        assert_ne!(fleet.id(0), old);
    });
}

#[test]
fn a_disk_with_more_frames_than_its_mark_is_condemned_if_the_mark_is_of_another_copy() {
    simulate(2, 1, async |fleet| {
        fleet.commit(1, &[0]).await;
        let copy = fleet.machines[0].drive().image();
        fleet.commit(10, &[0]).await;
        fleet.machines[0].kill();
        let (first, frames) = (fleet.machines[0].drive().image(), fleet.last_ack(0).position);

        fleet.machines[0].drive().restore(&copy);
        assert!(!condemned_at_start(fleet).await);
        fleet.assign(0).await;
        let found = fleet.fresh_ack(0).await.boot.position;
        // It journals the durable point that it is told.
        while fleet.fresh_ack(0).await.position == found {}
        assert!(fleet.last_ack(0).position < frames);
        fleet.record_mark(0).await;
        for _ in 0..2 {
            fleet.machines[0].kill();
            assert!(!condemned_at_start(fleet).await);
            fleet.assign(0).await;
        }

        fleet.machines[0].kill();
        fleet.machines[0].drive().restore(&first);
        assert!(condemned_at_start(fleet).await);
    });
}

#[test]
fn a_bad_last_frame_is_damage_only_at_or_below_the_mark() {
    for marked in [false, true] {
        simulate(3, 1, async |fleet| {
            stop_with_ten_frames(fleet, marked).await(10, 60);
            assert_eq!(condemned_at_start(fleet).await, marked);
        });
    }
}

#[test]
fn a_bad_frame_before_a_later_one_is_damage_whatever_the_mark() {
    for (frame, byte) in [(1, 3), (5, 20), (9, 60)] {
        simulate(4, 1, async |fleet| {
            stop_with_ten_frames(fleet, false).await(frame, byte);
            assert!(condemned_at_start(fleet).await);
        });
    }
}

#[test]
fn any_missing_file_is_damage() {
    for kind in ["identity", "orders", "manifest", "journal", "layers"] {
        simulate(5, 1, async |fleet| {
            fleet.churn(20, &[0]).await;
            fleet.until_flushed(0).await;
            fleet.machines[0].kill();
            let name = fleet.files(0, kind).remove(0);
            fleet.machines[0].start().disk().remove(&name).await.unwrap();
            fleet.machines[0].kill();
            assert!(condemned_at_start(fleet).await, "{kind}");
        });
    }
}

#[test]
fn a_condemned_node_carries_on_empty_and_keeps_the_old_files_until_it_has_a_segment() {
    simulate(6, 2, async |fleet| {
        fleet.churn(100, &[0, 1]).await;
        let old = fleet.id(0);
        fleet.send(0, RequestBody::Condemn { boot: BootNumber(7) });
        fleet.fresh_ack(0).await;
        fleet.send(0, RequestBody::Condemn { boot: BootNumber(1) });
        while fleet.registration(0).await.id == old {}
        fleet.meet_again(0).await;
        assert_eq!(fleet.nodes[0].registration.condemned, [old]);
        assert_eq!(fleet.fence(0).await.segments, []);
        let prefix = format!("{:016x}", old.0);
        assert!(!fleet.files(0, &prefix).is_empty());

        fleet.assign(0).await;
        fleet.until_caught_up(0, false).await;
        fleet.until("removal", || {}, || fleet.files(0, &prefix).is_empty().then_some(())).await;
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
    });
}

#[test]
fn the_files_of_a_disk_that_was_never_condemned_are_left_alone() {
    simulate(14, 1, async |fleet| {
        let disk = fleet.machines[0].process().unwrap().disk();
        disk.create("0123456789abcdef-journal").await.unwrap();
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        fleet.churn(100, &[0]).await;
        fleet.sim.sleep(Duration::from_secs(30)).await;
        assert_eq!(fleet.files(0, "0123456789abcdef").len(), 1);
    });
}

async fn record_seats_of_the_first_group(fleet: &Fleet) {
    let members = std::array::from_fn(|node| Member {
        voter: Segment { id: segment_of(node, GroupId(0)), node: fleet.id(node) },
        learner: None,
        standby: None,
    });
    let describe = |node: usize| Node {
        name: node_name(node),
        zone: "a".into(),
        address: fleet.nodes[node].registration.address.clone(),
        lane: 0,
    };
    let seat_all = |state: Option<VolumeState>| {
        let mut state = state?;
        state.layout.groups = vec![members];
        state.layout.next_segment = segment_of(6, GroupId(0));
        state.layout.nodes = (0..6).map(|it| (fleet.id(it), describe(it))).collect();
        Some(state)
    };
    ledgerline_meta::update(&*fleet.meta, VOLUME_KEY, seat_all).await.unwrap();
}

#[test]
fn a_condemned_disk_keeps_its_files_until_three_other_copies_answer() {
    simulate(15, 6, async |fleet| {
        fleet.churn(20, &[0, 1, 2, 3, 4, 5]).await;
        record_seats_of_the_first_group(fleet).await;
        let old = fleet.id(0);
        fleet.send(0, RequestBody::Condemn { boot: BootNumber(1) });
        while fleet.registration(0).await.id == old {}
        fleet.meet_again(0).await;

        fleet.machines[3..].iter().for_each(|machine| machine.kill());
        fleet.assign(0).await;
        fleet.sim.sleep(Duration::from_secs(30)).await;
        let prefix = format!("{:016x}", old.0);
        assert_eq!(fleet.files(0, &format!("{prefix}-journal")).len(), 1);
        fleet.start(3).await;
        fleet.until("removal", || {}, || fleet.files(0, &prefix).is_empty().then_some(())).await;
    });
}

/// Answers are forgotten every eight seconds or so, and some of these take longer than that to come.
#[test]
fn a_condemned_disk_is_erased_however_slowly_three_other_copies_answer() {
    for (seed, millis) in [[300, 500, 700], [0, 1750, 3500], [3500, 3750, 4000], [0, 4000, 9000]]
        .into_iter()
        .enumerate()
    {
        simulate(seed as u64, 6, async |fleet| {
            fleet.churn(20, &[0, 1, 2, 3, 4, 5]).await;
            record_seats_of_the_first_group(fleet).await;
            let old = fleet.id(0);
            fleet.send(0, RequestBody::Condemn { boot: BootNumber(1) });
            while fleet.registration(0).await.id == old {}
            fleet.meet_again(0).await;

            fleet.machines[4..].iter().for_each(|machine| machine.kill());
            for (machine, millis) in fleet.machines[1..].iter().zip(millis) {
                fleet.sim.net().set_extra_latency(machine.id(), Duration::from_millis(millis));
            }
            fleet.assign(0).await;
            fleet.sim.sleep(Duration::from_secs(120)).await;
            assert!(fleet.files(0, &format!("{:016x}", old.0)).is_empty(), "{millis:?}");
        });
    }
}

/// The second time puts every bit back.
fn spoil(fleet: &Fleet, node: usize) {
    let drive = fleet.machines[node].drive();
    for (name, size) in drive.files().into_iter().filter(|it| it.0.contains("layers")) {
        (0..size).step_by(16).for_each(|offset| drive.flip_bit(&name, offset, 3));
    }
}

#[test]
fn a_condemned_disk_keeps_its_files_while_every_other_copy_is_damaged() {
    simulate(16, 6, async |fleet| {
        fleet.churn(100, &[0, 1, 2, 3, 4, 5]).await;
        for node in 0..6 {
            fleet.until_flushed(node).await;
        }
        fleet.sim.sleep(Duration::from_secs(3)).await;
        record_seats_of_the_first_group(fleet).await;
        let old = fleet.id(0);
        fleet.send(0, RequestBody::Condemn { boot: BootNumber(1) });
        while fleet.registration(0).await.id == old {}
        fleet.meet_again(0).await;

        (1..6).for_each(|node| spoil(fleet, node));
        let is_known = || (1..6).all(|node| fleet.metric(node, "storage_damaged_segments") == 4);
        fleet.until("the damage is found", || {}, || is_known().then_some(())).await;
        let prefix = format!("{:016x}", old.0);
        let kept = fleet.files(0, &prefix);
        fleet.assign(0).await;
        fleet.sim.sleep(Duration::from_secs(30)).await;
        assert_eq!(fleet.files(0, &prefix), kept, "the last sound copy was erased");

        spoil(fleet, 3);
        fleet.until("removal", || {}, || fleet.files(0, &prefix).is_empty().then_some(())).await;
    });
}

#[test]
fn a_condemned_disk_is_not_erased_on_the_word_of_a_copy_that_has_since_been_lost() {
    for is_wiped in [false, true] {
        simulate(17, 6, async |fleet| {
            fleet.churn(100, &[0, 1, 2, 3, 4, 5]).await;
            for node in 0..6 {
                fleet.until_flushed(node).await;
            }
            fleet.sim.sleep(Duration::from_secs(3)).await;
            record_seats_of_the_first_group(fleet).await;
            let old = fleet.id(0);
            fleet.send(0, RequestBody::Condemn { boot: BootNumber(1) });
            while fleet.registration(0).await.id == old {}
            fleet.meet_again(0).await;

            // Only node 1 answers, and it is sound.
            (2..6).for_each(|node| fleet.machines[node].kill());
            let prefix = format!("{:016x}", old.0);
            let kept = fleet.files(0, &prefix);
            fleet.assign(0).await;
            fleet.sim.sleep(Duration::from_secs(5)).await;

            if is_wiped {
                fleet.machines[1].power_off();
                fleet.machines[1].drive().wipe();
            } else {
                spoil(fleet, 1);
            }
            // These are cut short, which a node knows from its start.
            for node in 2..6 {
                let disk = fleet.machines[node].start().disk();
                for name in fleet.files(node, "layers") {
                    let file = disk.open(&name).await.unwrap();
                    file.truncate(0).await.unwrap();
                    file.sync().await.unwrap();
                }
                fleet.machines[node].kill();
            }
            fleet.sim.sleep(Duration::from_secs(30)).await;
            for node in 2..6 {
                fleet.start(node).await;
            }
            fleet.sim.sleep(Duration::from_secs(30)).await;
            assert_eq!(fleet.files(0, &prefix), kept, "the last sound copy was erased");

            if !is_wiped {
                spoil(fleet, 1);
                let is_removed = || fleet.files(0, &prefix).is_empty().then_some(());
                fleet.until("removal", || {}, is_removed).await;
            }
        });
    }
}

#[test]
fn the_position_does_not_move_before_this_boot_is_admitted() {
    simulate(7, 2, async |fleet| {
        fleet.commit(5, &[0, 1]).await;
        let stale = fleet.assignment(0);
        fleet.machines[0].kill();
        fleet.start(0).await;
        fleet.commit(1, &[1]).await;
        fleet.send(0, RequestBody::Assign(stale));
        fleet.send(0, fleet.append(vec![fleet.model.batches[5].shipment.clone()]));
        fleet.catch_up(0, fleet.durable, true);
        fleet.sim.sleep(Duration::from_secs(2)).await;
        let ack = fleet.fresh_ack(0).await;
        assert_eq!((ack.position, ack.assignment), (ack.boot.position, None));
    });
}

#[test]
fn a_full_disk_is_reported_and_acknowledges_nothing_until_there_is_room() {
    for seed in 0..20 {
        simulate(seed, 1, async |fleet| {
            let (drive, copy_on_write) = (fleet.machines[0].drive().clone(), seed % 2 == 1);
            drive.change_conditions(|disk| (disk.full, disk.copy_on_write) = (true, copy_on_write));
            let batch = fleet.model.extend();
            fleet.send(0, fleet.append(vec![batch]));
            assert!(fleet.fresh_ack(0).await.health.disk_full);
            let reported = !fleet.fence(0).await.batches.is_empty();
            if reported || fleet.has(0, fleet.model.head()) {
                // A refused write may lengthen the journal, and the frame may then fit in that.
                assert!(!copy_on_write);
                // It must then be in what a power cut would leave, and not only in the cache.
                let survivor = fleet.sim.machine("after-power-cut");
                survivor.drive().restore(&drive.image());
                let segments = inspect(&*survivor.start().disk(), false).await.unwrap().segments;
                assert_eq!(segments[0].complete, fleet.model.head());
            }
            drive.change_conditions(|disk| disk.full = false);
            fleet.until_it_has(0, fleet.model.head()).await;
            fleet.churn(1000, &[0]).await;
            assert!(!fleet.last_ack(0).health.disk_full);
        });
    }
}

/// A disk that cannot write a manifest cannot free itself (W246).
#[test]
fn the_journal_does_not_grow_into_the_last_blocks_of_the_disk() {
    for blocks in [4, 16, 40, 100] {
        simulate(blocks, 1, async |fleet| {
            let (drive, block) = (fleet.machines[0].drive().clone(), fleet.limits.journal_block);
            let used = || drive.files().iter().map(|(_, size)| size).sum::<u64>();
            let capacity = used() + blocks * block;
            drive.change_conditions(|disk| disk.capacity = Some(capacity));
            // None is durable, so nothing is flushed.
            for _ in 0..300 {
                let batch = fleet.model.extend();
                fleet.send(0, fleet.append(vec![batch]));
                fleet.fresh_ack(0).await;
            }
            assert!(fleet.last_ack(0).health.disk_full);
            assert!(used() + blocks.min(16) * block <= capacity, "the last blocks are taken");
        });
    }
}

#[test]
fn a_disk_is_reported_as_short_of_room_before_any_write_has_failed() {
    simulate(13, 1, async |fleet| {
        for short in [true, false] {
            fleet.machines[0].drive().change_conditions(|disk| disk.full = short);
            while fleet.fresh_ack(0).await.health.short_of_room != short {}
            assert!(!fleet.last_ack(0).health.disk_full);
        }
    });
}

#[test]
fn a_full_disk_can_still_be_fenced_and_drained() {
    simulate(10, 1, async |fleet| {
        fleet.churn(100, &[0]).await;
        fleet.machines[0].drive().change_conditions(|disk| disk.full = true);
        fleet.claim().await;
        fleet.fence(0).await;
        let mut assign = fleet.assignment(0);
        assign.segments.clear();
        fleet.impose(0, assign).await;
        fleet.until("removal", || {}, || fleet.files(0, "layers").is_empty().then_some(())).await;
        fleet.machines[0].power_off();
        assert!(!condemned_at_start(fleet).await);
    });
}

#[test]
fn hard_state_that_a_frame_rests_on_cannot_be_lost_unnoticed() {
    simulate(11, 1, async |fleet| {
        fleet.ship(1, &[0]).await;
        fleet.machines[0].power_off();
        let image = fleet.machines[0].drive().image();
        let mut verdicts = 0;
        for name in fleet.files(0, "orders") {
            fleet.machines[0].drive().flip_bit(&name, 9, 0);
            let disk = fleet.machines[0].start().disk();
            verdicts += usize::from(inspect(&*disk, false).await.is_err());
            fleet.machines[0].kill();
            fleet.machines[0].drive().restore(&image);
        }
        assert_eq!(verdicts, 1, "only the older file may be bad");
    });
}

#[test]
fn orders_that_the_manifest_rests_on_cannot_be_lost_unnoticed() {
    simulate(16, 1, async |fleet| {
        fleet.churn(20, &[0]).await;
        fleet.fresh_ack(0).await;
        fleet.sim.sleep(Duration::from_secs(3)).await;
        fleet.until_flushed(0).await;
        fleet.machines[0].power_off();
        let image = fleet.machines[0].drive().image();
        let mut verdicts = 0;
        for name in fleet.files(0, "orders") {
            fleet.machines[0].drive().flip_bit(&name, 9, 0);
            let disk = fleet.machines[0].start().disk();
            verdicts += usize::from(inspect(&*disk, false).await.is_err());
            fleet.machines[0].kill();
            fleet.machines[0].drive().restore(&image);
        }
        assert_eq!(verdicts, 1, "only the older file may be bad");
    });
}

#[test]
fn a_node_whose_journal_is_removed_from_under_it_halts() {
    simulate(12, 1, async |fleet| {
        let machine = fleet.machines[0].clone();
        machine.process().unwrap().disk().remove(&fleet.files(0, "journal")[0]).await.unwrap();
        fleet.until("a halt", || {}, || machine.halted()).await;
    });
}

#[test]
fn a_failed_fsync_halts_and_what_it_left_in_the_cache_is_saved_before_it_is_acknowledged() {
    for seed in 0..20 {
        simulate(seed, 1, async |fleet| {
            fleet.commit(3, &[0]).await;
            let machine = fleet.machines[0].clone();
            machine.drive().change_conditions(|it| it.failed_sync = Some(FailedSync::KeepsCache));
            let batch = fleet.model.extend();
            fleet.send(0, fleet.append(vec![batch]));
            fleet.until("a halt", || {}, || machine.halted()).await;
            assert!(!fleet.has(0, fleet.model.head()));

            machine.drive().change_conditions(|disk| disk.failed_sync = None);
            fleet.start(0).await;
            let reported = fleet.fence(0).await;
            machine.power_off();
            fleet.start(0).await;
            assert_eq!(fleet.fence(0).await.segments, reported.segments);
        });
    }
}

#[test]
fn the_folder_of_another_node_or_cluster_is_refused_and_left_alone() {
    simulate(9, 1, async |fleet| {
        fleet.commit(5, &[0]).await;
        let machine = fleet.machines[0].clone();
        machine.power_off();
        let contents = || {
            let image = machine.drive().image();
            image.names().map(|name| (name.to_owned(), image.read(name))).collect::<Vec<_>>()
        };
        let before = contents();
        let refusal = start_as(&machine, "store-9", META).await;
        assert!(matches!(refusal, Err(StartError::OtherNode { .. })));
        machine.kill();
        serve_metadata(&fleet.sim, "other");
        let refusal = start_as(&machine, "store-0", "other:1").await;
        assert!(matches!(refusal, Err(StartError::OtherCluster)));
        assert!(contents() == before);
    });
}

#[test]
fn a_disk_that_is_short_of_room_gives_back_what_is_dead_in_its_files() {
    simulate(17, 1, async |fleet| {
        // Without merges, every file keeps a layer of each segment.
        (fleet.limits.layers, fleet.limits.merge_bytes) = (1000, 1 << 30);
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        fleet.churn(600, &[0]).await;
        fleet.until_flushed(0).await;
        let mut assign = fleet.assignment(0);
        assign.segments.remove(0);
        fleet.impose(0, assign).await;
        fleet.sim.sleep(Duration::from_secs(3)).await;
        let dead = |fleet: &Fleet| {
            fleet.metric(0, "storage_layer_file_bytes") - fleet.metric(0, "storage_live_bytes")
        };
        let before = dead(fleet);
        assert!(before > 0);

        let drive = fleet.machines[0].drive();
        let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
        drive.change_conditions(|disk| disk.capacity = Some(used + (32 << 10)));
        fleet.until("room", || {}, || (dead(fleet) <= before / 4).then_some(())).await;
        let head = fleet.durable;
        for page in (0..PAGES).map(PageId).filter(|&page| group_of(page).0 > 0) {
            assert_eq!(fleet.read(0, page, head).await, Ok(()));
        }
    });
}
