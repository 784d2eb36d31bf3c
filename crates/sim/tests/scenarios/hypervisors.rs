//! Storage machines that are loaded from snapshots with their memory, and are told so (R9).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::Lsn;
use ledgerline_protocol::message::ReplyBody;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_volume::status::Reason;

use crate::stage::{MILLISECOND, SECOND, Stage, play, six_nodes, spare_nodes};

fn show(nodes: &[Node], generation: Option<u64>) {
    for node in nodes {
        node.drive().change_conditions(|disk| disk.vm_generation = generation);
    }
}

/// Starts every storage node again under a hypervisor with a counter, and has the writer check it.
async fn start_with_counters(stage: &Stage) {
    let storage = stage.of_kind(Kind::Storage);
    stage.power_off(&storage);
    show(&storage, Some(0));
    stage.restart(&storage);
    stage.commit().await;
    stage.wait(3 * SECOND).await;
    stage.commit().await;
    stage.wait(2 * SECOND).await;
}

async fn sweep_idle_memos(stage: &Stage) {
    let storage = stage.of_kind(Kind::Storage);
    let earlier = Vec::from_iter(storage.iter().map(|node| node.drive().memos()));
    stage.commit().await;
    stage.wait(2 * SECOND).await;
    for (node, earlier) in storage.iter().zip(earlier) {
        let mut memos = node.drive().memos();
        // The running process holds the shared one, without which no mark would be believed.
        memos.retain(|name, bytes| name.starts_with("shared-") || earlier.get(name) != Some(bytes));
        assert!(!memos.is_empty(), "the mark itself is in use");
        node.drive().restore_memos(memos);
    }
}

/// Zone c misses a commit, and both machines of zone a go back to before it, local marks and all.
/// Every process restarts, and zone b stays away. If `is_swept`, the machines have been up for so long
/// that the memos which commits do not write are taken for abandoned.
async fn put_two_machines_back(stage: &Stage, generation: u64, is_swept: bool) {
    start_with_counters(stage).await;
    if is_swept {
        sweep_idle_memos(stage).await;
    }
    stage.nodes("c1 c2 meta").iter().for_each(|node| node.kill());
    let old = stage.nodes("a1 a2");
    let snapshots = Vec::from_iter(old.iter().map(|it| (it.drive().image(), it.drive().memos())));
    let acknowledged = stage.commit().await;
    stage.all().iter().for_each(|node| node.kill());
    for (node, (image, memos)) in old.iter().zip(snapshots) {
        node.drive().restore(&image);
        node.drive().restore_memos(memos);
    }
    show(&old, Some(generation));
    // The assertion below is to speak first.
    stage.referee().lose_commits_after(Lsn(acknowledged.0 - 1));
    let away = stage.nodes("b1 b2");
    let rest = Vec::from_iter(stage.all().into_iter().filter(|node| !away.contains(node)));
    // The second start finds a mark of the new generation, which must not clear the disk.
    for _ in 0..2 {
        rest.iter().for_each(|node| node.kill());
        stage.restart(&rest);
        let opens = stage.within(20 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without an acknowledged commit");
    }
    stage.heal_and_audit().await;
    assert_eq!(stage.last_cut(), acknowledged);
}

#[test]
fn two_machines_that_are_put_back_and_told_so_lose_no_commit() {
    play(six_nodes, async |stage| put_two_machines_back(stage, 1, false).await);
}

#[test]
fn two_machines_that_are_put_back_after_a_week_of_running_lose_no_commit() {
    play(six_nodes, async |stage| put_two_machines_back(stage, 1, true).await);
}

/// A known limit: these are just the replies of processes that were killed while a zone is away.
#[test]
#[should_panic(expected = "the volume opens without an acknowledged commit")]
fn two_machines_that_are_put_back_and_not_told_lose_no_commit() {
    play(six_nodes, async |stage| put_two_machines_back(stage, 0, false).await);
}

/// The writer, a zone and a node are lost while another node is suspended. The simulator cannot copy
/// a process, but the survivors see the same if that node had run on, acknowledged a commit with the
/// lost ones, and been put back. Gives whether the volume opens on spare nodes.
async fn opens_after_a_machine_wakes(stage: &Stage, generation: Option<u64>) -> bool {
    start_with_counters(stage).await;
    let voters = stage.voters(0);
    voters[0].pause_with_clock();
    stage.wait(100 * MILLISECOND).await;
    stage.writer().unwrap().kill();
    stage.power_off(&voters[1..4]);
    stage.declare_lost(&voters[1]).await;
    show(&voters[..1], generation);
    voters[0].resume();
    stage.within(60 * SECOND, || stage.writer().is_some()).await
}

#[test]
pub fn a_running_node_from_a_snapshot_is_not_one_of_only_three_that_make_a_cut() {
    play(spare_nodes, async |stage| {
        let opens = opens_after_a_machine_wakes(stage, Some(1)).await;
        assert!(!opens, "the cut rests on a machine that may have forgotten a commit");
        assert_eq!(stage.blockage().unwrap().reason, Reason::DoubtfulDisks);
        stage.vouch(&stage.voters(0)[..1]).await;
        stage.await_writer().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_counter_that_could_not_be_read_at_the_start_is_still_watched() {
    play(six_nodes, async |stage| {
        start_with_counters(stage).await;
        let node = stage.nodes("a1");
        let boot = || stage.recorded().unwrap().marks[&stage.disk_of(&node[0])].boot;
        node[0].kill();
        show(&node, None);
        stage.restart(&node);
        stage.wait(3 * SECOND).await;
        let started = boot();
        show(&node, Some(0));
        stage.always("the boot goes on", 3 * SECOND, || boot() == started).await;
        show(&node, Some(1));
        stage.wait(3 * SECOND).await;
        assert!(boot() > started.next(), "the node goes on as if it had lost nothing");
    });
}

#[test]
pub fn a_counter_that_stands_still_or_cannot_be_read_causes_no_doubt() {
    for generation in [Some(0), None] {
        play(spare_nodes, async |stage| {
            assert!(opens_after_a_machine_wakes(stage, generation).await);
        });
    }
}

#[test]
fn a_boot_acknowledges_nothing_once_the_counter_has_changed_even_in_the_middle_of_an_fsync() {
    play(six_nodes, async |stage| {
        start_with_counters(stage).await;
        let node = stage.named("a1");
        for generation in 1..30 {
            let ended = stage.recorded().unwrap().marks[&stage.disk_of(&node)].boot;
            stage.append(0..3);
            stage.wait(MILLISECOND * generation / 10).await;
            show(std::slice::from_ref(&node), Some(generation.into()));
            let (id, late) = (node.id(), Arc::new(AtomicU64::new(0)));
            let count = late.clone();
            stage.lose(move |sent| {
                let is_old =
                    matches!(sent.answer(), Some(ReplyBody::Ack(it)) if it.boot.number == ended);
                count.fetch_add((sent.from == id && is_old).into(), Relaxed);
                false
            });
            stage.wait(3 * SECOND).await;
            assert_eq!(late.load(Relaxed), 0);
        }
        stage.heal_and_audit().await;
    });
}

#[test]
fn counters_that_change_for_no_reason_cost_no_commit_no_disk_and_no_operator() {
    play(six_nodes, async |stage| {
        start_with_counters(stage).await;
        for generation in 1..7 {
            let acknowledged = stage.commit().await;
            stage.append(0..3);
            let writer = stage.writer().unwrap();
            show(&stage.of_kind(Kind::Storage), Some(generation));
            if generation % 2 == 0 {
                writer.kill();
            }
            stage.wait(SECOND).await;
            stage.heal_and_audit().await;
            assert!(stage.is_kept(acknowledged));
        }
        assert_eq!(stage.counter("storage_condemned"), 0);
    });
}

#[test]
fn a_mark_from_before_a_change_of_the_counter_still_gives_an_old_disk_away() {
    play(six_nodes, async |stage| {
        start_with_counters(stage).await;
        stage.nodes("c1 c2 meta").iter().for_each(|node| node.kill());
        let old = stage.nodes("a1 a2 b1");
        let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
        let acknowledged = stage.commit().await;
        stage.all().iter().for_each(|node| node.kill());
        old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        let rest = Vec::from_iter(stage.all().into_iter().filter(|node| node.name() != "b2"));
        for generation in 1..3 {
            rest.iter().for_each(|node| node.kill());
            show(&old, Some(generation));
            stage.restart(&rest);
            stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        }
        stage.restart(&stage.nodes("b2"));
        stage.vouch(&old[..1]).await;
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}
