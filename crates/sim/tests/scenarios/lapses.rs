//! A deposed writer that still runs meets old metadata and old disks together (R9, R13).

use std::time::Duration;

use ledgerline_protocol::message::ReplyBody;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_simhost::DiskImage;
use ledgerline_volume::admin;

use crate::client::{engine, get, idle_engines, put};
use crate::generations::{Backup, Restore, part};
use crate::namesakes::copy_of;
use crate::stage::{SECOND, Stage, nine_nodes, play, play_times, six_nodes};

struct Past {
    backup: Backup,
    deposed: Node,
    /// These copies have all that the deposed writer knows of, so they pass its check.
    disks: Vec<(Node, DiskImage)>,
}

impl Past {
    /// Cuts the writer off with some nodes, and copies the store and the `old` disks.
    async fn cut_writer_off(stage: &Stage, with: &str, old: &str) -> Self {
        let (backup, deposed) = (Backup::take(stage).await, stage.writer().unwrap());
        part(stage, &[stage.nodes(with), vec![deposed.clone()]].concat());
        stage.wait(SECOND / 10).await;
        let copy = |node: Node| (node.clone(), node.drive().image());
        Self { backup, deposed, disks: stage.nodes(old).into_iter().map(copy).collect() }
    }

    async fn commit_on_a_successor(&self, stage: &Stage) {
        let has_successor = || stage.writer().is_some_and(|it| it != self.deposed);
        stage.until("it has a successor", has_successor).await;
        stage.commit().await;
    }

    /// Switches the successor's side off, and puts the store and the old disks back.
    async fn put_back(&self, stage: &Stage, lost: &str) {
        let mut lost = [stage.of_kind(Kind::Database), stage.nodes(lost)].concat();
        lost.retain(|node| *node != self.deposed);
        stage.power_off(&lost);
        self.disks.iter().for_each(|(node, image)| node.drive().restore(image));
        self.backup.restore(stage, Restore::Disk).await;
        stage.stop_steering();
    }

    async fn expect_refusal(&self, stage: &Stage, delay: Duration) {
        stage.wait(delay).await;
        self.disks.iter().for_each(|(node, _)| stage.boot(node));
        let serves = stage.within(30 * SECOND, || stage.serves(&self.deposed)).await;
        assert!(!serves, "the deposed writer serves old data");
        self.backup.expect_refusal(stage).await;
    }
}

#[test]
fn an_old_disk_does_not_confirm_a_writer_that_was_deposed_only_seconds_ago() {
    play(nine_nodes, async |stage| {
        let past = Past::cut_writer_off(stage, "b1 c1 c2 c3", "b2").await;
        past.commit_on_a_successor(stage).await;
        past.put_back(stage, "a1 a2 a3 b2 b3").await;
        past.expect_refusal(stage, Duration::ZERO).await;
    });
}

#[test]
fn an_old_disk_echoes_no_read_of_a_deposed_writer() {
    let adjust = |plan: &mut _| {
        nine_nodes(plan);
        idle_engines(plan);
    };
    // A writer that has slept still trusts the boot that it last heard. Otherwise it hears the new one.
    for sleeps in [false, true] {
        play_times(3, adjust, async |stage| {
            put(&stage.writer().unwrap(), "fare", "1").await.unwrap();
            let deposed = stage.writer().unwrap();
            let backup = Backup::take_after(stage, engine(&deposed).position()).await;
            let voters = stage.voters(0);
            let (old, side) = (&voters[2], [&voters[3..4], &stage.storage_in(2)].concat());
            part(stage, &[&side[..], std::slice::from_ref(&deposed)].concat());
            if sleeps {
                stage.referee().stopped_clocks.insert(deposed.id());
                deposed.pause_with_clock();
            }
            stage.wait(SECOND / 10).await;
            let past = Past { backup, deposed, disks: vec![(old.clone(), old.drive().image())] };
            let has_successor = || stage.writer().is_some_and(|it| it != past.deposed);
            stage.until("it has a successor", has_successor).await;
            put(&stage.writer().unwrap(), "fare", "2").await.unwrap();
            let storage = stage.of_kind(Kind::Storage);
            let lost = storage.iter().filter(|node| !side.contains(node));
            past.put_back(stage, &Vec::from_iter(lost.map(|it| it.name())).join(" ")).await;
            stage.boot(old);
            stage.wait(SECOND).await;
            if sleeps {
                let (from, to) = (old.id(), past.deposed.id());
                stage.lose(move |sent| {
                    (sent.from, sent.to) == (from, to)
                        && !matches!(sent.answer(), Some(ReplyBody::Echoed { .. }))
                });
                past.deposed.resume();
            }
            let reads = (0..200).map(async |turn| {
                stage.wait(turn * SECOND / 100).await;
                get(&past.deposed, "fare").await
            });
            for answer in futures::future::join_all(reads).await {
                assert!(answer.is_err(), "the deposed writer answered {answer:?}");
            }
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stopped {
    WritersMonotonicClock,
    WritersClocks,
    /// Those of every machine that the deposed writer can hear afterwards.
    AllClocks,
}

async fn wake_to_an_old_disk(stage: &Stage, stopped: Stopped) {
    let past = Past::cut_writer_off(stage, "b1 c1 c2 c3", "b2").await;
    let suspended = stage.sim.now();
    stage.referee().stopped_clocks.insert(past.deposed.id());
    let mut sleepers = vec![past.deposed.clone()];
    if stopped == Stopped::AllClocks {
        sleepers.extend(stage.nodes("b1 c1 c2 c3"));
    }
    sleepers.iter().for_each(|node| node.pause_with_clock());
    past.commit_on_a_successor(stage).await;
    stage.wait(20 * SECOND).await;
    past.put_back(stage, "a1 a2 a3 b2 b3").await;
    stage.boot(&stage.named("b2"));
    stage.wait(SECOND).await;
    let step = -((stage.sim.now() - suspended).as_micros() as i64);
    if stopped == Stopped::AllClocks {
        stage.nodes("b2 meta").iter().for_each(|node| node.jump_wall_clock(step));
    }
    for node in &sleepers {
        if stopped != Stopped::WritersMonotonicClock {
            node.jump_wall_clock(step);
        }
        node.resume();
    }
    // By its own clock it still has the rest of its lease, but no read rests on that.
    stage.wait(SECOND).await;
    let serves = stage.within(30 * SECOND, || stage.serves(&past.deposed)).await;
    assert!(!serves, "the deposed writer serves old data");
    past.backup.expect_refusal(stage).await;
}

#[test]
fn an_old_disk_does_not_confirm_a_deposed_writer_whose_wall_clock_shows_that_it_slept() {
    play(nine_nodes, async |stage| {
        wake_to_an_old_disk(stage, Stopped::WritersMonotonicClock).await
    });
}

#[test]
fn an_old_disk_does_not_confirm_a_deposed_writer_whose_clocks_both_stood_still() {
    play(nine_nodes, async |stage| wake_to_an_old_disk(stage, Stopped::WritersClocks).await);
}

#[test]
fn an_old_disk_does_not_confirm_a_deposed_writer_when_every_clock_stood_still() {
    play(nine_nodes, async |stage| wake_to_an_old_disk(stage, Stopped::AllClocks).await);
}

/// To the writer, a zone and a node were lost just as another node's process restarted.
#[test]
fn a_disk_that_a_clone_has_stood_in_for_does_not_confirm_a_deposed_writer() {
    play(nine_nodes, async |stage| {
        let mut past = Past::cut_writer_off(stage, "b1 c1 c2 c3", "b2").await;
        let (original, _) = past.disks.remove(0);
        original.kill();
        let clone = copy_of(stage, &original);
        stage.boot(&clone);
        stage.wait(5 * SECOND).await;
        admin::vouch(&*stage.bystander, "b2").await.unwrap();
        past.commit_on_a_successor(stage).await;
        stage.wait(20 * SECOND).await;
        clone.power_off();
        past.put_back(stage, "a1 a2 a3 b3").await;
        stage.boot(&original);
        past.expect_refusal(stage, Duration::ZERO).await;
    });
}

/// A limit of the failure model. With no clock to show the lapse, the writer sees only an ordinary restart on three copies.
#[test]
#[should_panic(expected = "the deposed writer serves old data")]
fn a_disk_that_a_clone_has_stood_in_for_does_not_confirm_a_writer_whose_clocks_stood_still() {
    play(nine_nodes, async |stage| {
        let mut past = Past::cut_writer_off(stage, "b1 c1 c2 c3", "b2").await;
        let ((original, _), suspended) = (past.disks.remove(0), stage.sim.now());
        stage.referee().stopped_clocks.insert(past.deposed.id());
        past.deposed.pause_with_clock();
        original.kill();
        let clone = copy_of(stage, &original);
        stage.boot(&clone);
        stage.wait(5 * SECOND).await;
        admin::vouch(&*stage.bystander, "b2").await.unwrap();
        past.commit_on_a_successor(stage).await;
        stage.wait(20 * SECOND).await;
        clone.power_off();
        past.put_back(stage, "a1 a2 a3 b3").await;
        stage.boot(&original);
        stage.wait(SECOND).await;
        past.deposed.jump_wall_clock(-((stage.sim.now() - suspended).as_micros() as i64));
        past.deposed.resume();
        stage.wait(SECOND).await;
        past.expect_refusal(stage, Duration::ZERO).await;
    });
}

#[test]
fn two_old_disks_do_not_confirm_a_deposed_writer() {
    for delay in [0, 10] {
        play_times(3, six_nodes, async |stage| {
            let past = Past::cut_writer_off(stage, "c1 c2", "a1 a2").await;
            past.commit_on_a_successor(stage).await;
            stage.wait(20 * SECOND).await;
            past.put_back(stage, "a1 a2 b1 b2").await;
            past.expect_refusal(stage, delay * SECOND).await;
        });
    }
}

/// No operator has spoken: c1 only started once without its disk, and so was the fourth witness.
#[test]
fn a_disk_that_was_unmounted_does_not_confirm_old_metadata_with_another_that_is_old_or_empty() {
    let pairs = [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (writer_lives, is_emptied) in pairs {
        play_times(3, six_nodes, async |stage| {
            let mut past = Past::cut_writer_off(stage, "b2 c1 c2", "a1 c1").await;
            let unmounted = stage.named("c1");
            unmounted.kill();
            unmounted.drive().restore(&DiskImage::default());
            part(stage, &[stage.nodes("b2 c2"), vec![past.deposed.clone()]].concat());
            stage.boot(&unmounted);
            past.commit_on_a_successor(stage).await;
            stage.wait(20 * SECOND).await;

            unmounted.kill();
            if is_emptied {
                past.disks[0].1 = DiskImage::default();
            }
            past.put_back(stage, "a1 a2 b1").await;
            if !writer_lives {
                stage.boot(&past.deposed);
            }
            past.expect_refusal(stage, 10 * SECOND).await;
        });
    }
}

/// The writer has checked c1's disk since it was unmounted, so it is proven again, but the
/// successor reads a copy of the store in which it is still replaced.
#[test]
fn a_disk_that_has_returned_is_not_taken_for_lost_on_metadata_from_its_absence() {
    play_times(1, six_nodes, async |stage| {
        let (unmounted, meta) = (stage.named("c1"), stage.named("meta"));
        // The writer misses the absence. A change of its layout would show the copy to be old.
        let link = (stage.writer().unwrap().id(), meta.id());
        unmounted.kill();
        let disk = unmounted.drive().image();
        unmounted.drive().restore(&DiskImage::default());
        stage.sim.net().cut(link.0, link.1);
        stage.boot(&unmounted);
        stage.wait(SECOND / 2).await;
        let from_its_absence = meta.drive().image();
        unmounted.kill();
        unmounted.drive().restore(&disk);
        stage.boot(&unmounted);
        // The disk registers again first, or the writer's delayed look would still find the empty one.
        stage.wait(SECOND / 5).await;
        stage.sim.net().mend(link.0, link.1);
        stage.wait(2 * SECOND).await;

        let past = Past::cut_writer_off(stage, "b2 c1 c2", "a1").await;
        meta.power_off();
        meta.drive().restore(&from_its_absence);
        stage.referee().forget_metadata();
        stage.boot(&meta);
        stage.add(Kind::Storage, 2);
        let has_no_successor = || stage.writer().is_none_or(|it| it == past.deposed);
        stage.always("three voters seat nobody", 30 * SECOND, has_no_successor).await;
        stage.declare_lost(&unmounted).await;
        past.commit_on_a_successor(stage).await;
    });
}

/// A second process under the node's name on its machine, in a copy of its folder. It is not started.
fn neighbour_of(stage: &Stage, original: &Node) -> Node {
    let neighbour = copy_of(stage, original);
    neighbour.drive().share_memory_of(original.drive());
    neighbour
}

/// An empty folder beside c1's was the fourth witness, while c1's own process was stopped or only paused.
#[test]
fn a_disk_that_another_folder_has_replaced_does_not_confirm_old_metadata() {
    for case in 0..8 {
        let [writer_lives, is_emptied, is_paused] = [1, 2, 4].map(|bit| case & bit != 0);
        play_times(2, six_nodes, async |stage| {
            let mut past = Past::cut_writer_off(stage, "b2 c1 c2", "a1").await;
            let replaced = stage.named("c1");
            let stand_in = neighbour_of(stage, &replaced);
            if is_paused {
                replaced.pause()
            } else {
                replaced.kill()
            }
            stand_in.drive().wipe();
            stage.boot(&stand_in);
            past.commit_on_a_successor(stage).await;
            stage.wait(20 * SECOND).await;

            stand_in.kill();
            if is_emptied {
                past.disks[0].1 = DiskImage::default();
            }
            past.put_back(stage, "a1 a2 b1").await;
            if is_paused {
                replaced.resume()
            } else {
                stage.boot(&replaced)
            }
            if !writer_lives {
                stage.boot(&past.deposed);
            }
            past.expect_refusal(stage, 10 * SECOND).await;
        });
    }
}

/// The writer's clocks stand still, so only b2's machine can tell that a copy of the folder has run since.
#[test]
fn a_folder_that_its_copy_has_stood_in_for_does_not_confirm_a_writer_whose_clocks_stood_still() {
    play_times(3, nine_nodes, async |stage| {
        let mut past = Past::cut_writer_off(stage, "b1 c1 c2 c3", "b2").await;
        let ((original, _), suspended) = (past.disks.remove(0), stage.sim.now());
        stage.referee().stopped_clocks.insert(past.deposed.id());
        past.deposed.pause_with_clock();
        original.kill();
        let copy = neighbour_of(stage, &original);
        stage.boot(&copy);
        stage.wait(5 * SECOND).await;
        admin::vouch(&*stage.bystander, "b2").await.unwrap();
        past.commit_on_a_successor(stage).await;
        copy.kill();
        past.put_back(stage, "a1 a2 a3 b3").await;
        stage.boot(&original);
        stage.wait(SECOND).await;
        past.deposed.jump_wall_clock(-((stage.sim.now() - suspended).as_micros() as i64));
        past.deposed.resume();
        past.expect_refusal(stage, SECOND).await;
    });
}

/// Loses a zone and a node, and starts b2 again after `stop`, before its groups have been repaired.
async fn restart_on_three_copies(stage: &Stage, stop: fn(&Node), is_store_away: bool) -> Node {
    let (restarted, meta) = (stage.named("b2"), stage.named("meta"));
    stage.power_off(&stage.nodes("b1 c1 c2 c3"));
    stop(&restarted);
    if is_store_away {
        meta.power_off();
    }
    stage.wait(4 * SECOND).await;
    if is_store_away {
        stage.boot(&meta);
    }
    stage.boot(&restarted);
    restarted
}

#[test]
fn a_process_that_restarts_on_three_copies_needs_no_operator() {
    play(nine_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        restart_on_three_copies(stage, |node| node.kill(), false).await;
        stage.commit().await;
        assert!(stage.is_kept(acknowledged));
    });
}

/// The price of these refusals. The writer sees the same as it does with an old disk, or after a clone.
#[test]
pub fn a_reboot_on_three_copies_needs_an_operator_and_so_does_a_restart_after_a_lapse() {
    let [reboot, kill]: [fn(&Node); 2] = [|node| node.power_off(), |node| node.kill()];
    for (stop, is_store_away) in [(reboot, false), (reboot, true), (kill, true)] {
        play(nine_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            let restarted = restart_on_three_copies(stage, stop, is_store_away).await;
            stage.vouch(&[restarted]).await;
            stage.commit().await;
            assert!(stage.is_kept(acknowledged));
        });
    }
}
