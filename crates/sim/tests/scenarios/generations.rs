//! Metadata from before a change of voters is refused, whoever meets it and however it came back (R13).

use std::sync::Arc;

use ledgerline_log::{Lsn, PAGE_SIZE};
use ledgerline_meta::Versioned;
use ledgerline_protocol::metadata::{CLUSTER_KEY, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::generation::changes_voters;
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::DiskImage;
use ledgerline_volume::status::Role;

use crate::rollback::stored_volume;
use crate::stage::{SECOND, Stage, disjoint_groups, nine_nodes, play, play_times, six_nodes};

/// On six nodes the three that stay cannot witness a change, so a fourth is declared lost. On nine, the
/// groups overlap. On eighteen, the witnesses are of groups whose seats never change.
const FLEETS: [fn(&mut Plan); 3] = [six_nodes, nine_nodes, disjoint_groups];

/// A copy of the metadata store, and the last commit before it was made.
pub struct Backup {
    image: DiskImage,
    keys: Vec<(String, Versioned)>,
    state: VolumeState,
    kept: Lsn,
}

#[derive(Clone, Copy)]
pub enum Restore {
    Disk,
    /// The store keeps running, and the chosen keys are written back.
    Keys(fn(&str) -> bool),
}

impl Backup {
    pub async fn take(stage: &Stage) -> Self {
        Self::take_after(stage, stage.commit().await).await
    }

    /// `kept` is the last batch so far.
    pub async fn take_after(stage: &Stage, kept: Lsn) -> Self {
        stage.wait(2 * SECOND).await;
        let (keys, state) = (stage.bystander.list("").await.unwrap(), stored_volume(stage).await);
        Self { image: stage.named("meta").drive().image(), keys, state, kept }
    }

    pub async fn restore(&self, stage: &Stage, how: Restore) {
        let (meta, store) = (stage.named("meta"), &*stage.bystander);
        stage.wait(SECOND / 10).await;
        stage.referee().lose_commits_after(self.kept);
        stage.referee().log.forget_cuts_after(&self.state.history);
        match how {
            Restore::Disk => {
                meta.power_off();
                meta.drive().restore(&self.image);
                stage.boot(&meta);
            }
            Restore::Keys(chosen) => {
                for (key, old) in self.keys.iter().filter(|(key, _)| chosen(key)) {
                    let current = store.get(key).await.unwrap().map(|it| it.version);
                    _ = store.put_if(key, current, old.value.clone()).await.unwrap();
                }
            }
        }
    }

    /// Gives the old copy a spare node, which is all that its voters lack.
    pub async fn expect_refusal(&self, stage: &Stage) {
        stage.stop_steering();
        stage.add(Kind::Storage, 0);
        stage.wait(60 * SECOND).await;
        let stored = stored_volume(stage).await;
        let goes_on = stored.history != self.state.history
            || changes_voters(&self.state.layout, &stored.layout);
        assert!(!goes_on, "the volume goes on without acknowledged commits");
        let databases = stage.of_kind(Kind::Database);
        assert!(!databases.iter().any(|node| stage.serves(node)), "a node serves old data");
    }
}

/// No message passes between `side` and the rest, now or later.
pub fn part(stage: &Stage, side: &[Node]) {
    let inside = Vec::from_iter(side.iter().map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
}

/// Cuts three voters of the first group off, with `bystanders`, and has new nodes ready for their seats.
async fn cut_three_voters_off(stage: &Stage, bystanders: &[Node]) -> Vec<Node> {
    let replaced = stage.voters(0).split_off(3);
    part(stage, &[&replaced, bystanders].concat());
    _ = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    if stage.plan.storage_nodes() == 6 {
        stage.declare_lost(&replaced[0]).await;
    }
    replaced
}

/// Switches off the first group's voters, and the database nodes but for `survivor`.
pub fn lose_all_who_know(stage: &Stage, survivor: Option<&Node>) {
    let mut lost = [stage.voters(0), stage.learners(), stage.of_kind(Kind::Database)].concat();
    lost.retain(|node| Some(node) != survivor);
    stage.power_off(&lost);
}

async fn replace_three_voters_and_commit(stage: &Stage, bystanders: &[Node]) {
    let replaced = cut_three_voters_off(stage, bystanders).await;
    let is_repaired = || replaced.iter().all(|node| !stage.voters(0).contains(node));
    stage.until("they are replaced", is_repaired).await;
    stage.commit().await;
}

#[test]
fn old_metadata_is_refused_by_a_new_process_however_it_was_put_back() {
    let ways = [
        Restore::Disk,
        Restore::Keys(|_| true),
        Restore::Keys(|key| key == VOLUME_KEY),
        Restore::Keys(|key| key != CLUSTER_KEY),
    ];
    for (fleet, how) in FLEETS.into_iter().flat_map(|fleet| ways.map(|how| (fleet, how))) {
        play_times(2, fleet, async |stage| {
            let backup = Backup::take(stage).await;
            replace_three_voters_and_commit(stage, &[]).await;
            lose_all_who_know(stage, None);
            backup.restore(stage, how).await;
            stage.restart(&stage.of_kind(Kind::Database));
            backup.expect_refusal(stage).await;
        });
    }
}

/// To the node that was cut off with them, the store has only restarted as three nodes were lost.
#[test]
fn old_metadata_is_refused_by_a_replica_or_a_deposed_writer_that_was_cut_off() {
    for (fleet, is_writer) in FLEETS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        play_times(3, fleet, async |stage| {
            let backup = Backup::take(stage).await;
            let survivor = if is_writer { stage.writer() } else { stage.replicas().pop() };
            replace_three_voters_and_commit(stage, survivor.as_slice()).await;
            lose_all_who_know(stage, survivor.as_ref());
            backup.restore(stage, Restore::Disk).await;
            backup.expect_refusal(stage).await;
        });
    }
}

#[test]
fn old_metadata_is_refused_by_a_writer_though_no_clock_shows_that_it_was_suspended() {
    for fleet in FLEETS {
        play_times(3, fleet, async |stage| {
            let backup = Backup::take(stage).await;
            let (deposed, suspended) = (stage.writer().unwrap(), stage.sim.now());
            let sleepers = [stage.voters(0).split_off(3), vec![deposed.clone()]].concat();
            stage.referee().stopped_clocks.insert(deposed.id());
            sleepers.iter().for_each(|node| node.pause_with_clock());
            replace_three_voters_and_commit(stage, std::slice::from_ref(&deposed)).await;
            lose_all_who_know(stage, Some(&deposed));
            backup.restore(stage, Restore::Disk).await;
            for node in &sleepers {
                node.jump_wall_clock(-((stage.sim.now() - suspended).as_micros() as i64));
                node.resume();
            }
            backup.expect_refusal(stage).await;
        });
    }
}

/// The batch that this node's engine knows to be durable, and so shows to a read or a retry.
fn shown_by(node: &Node) -> Lsn {
    let Above::Pages(client) = node.database().unwrap().above else { panic!("not scripted") };
    client.point().unwrap().lsn()
}

/// The copy names the learners, and the writer dies as soon as it has seated one.
#[test]
fn what_a_successor_shows_is_safe_from_a_copy_that_was_made_just_before_the_seating() {
    for fleet in FLEETS {
        play(fleet, async |stage| {
            let mut backup = Backup::take(stage).await;
            let (writer, replica) = (stage.writer().unwrap(), stage.replicas().pop());
            cut_three_voters_off(stage, replica.as_slice()).await;
            let waiting = stage.append([0]);
            while stage.recorded().unwrap().generation == backup.state.generation {
                let image = stage.named("meta").drive().image();
                if stored_volume(stage).await.generation == backup.state.generation {
                    backup.image = image;
                }
            }
            writer.kill();
            stage
                .until("it has a successor", || stage.writer().is_some_and(|it| it != writer))
                .await;
            assert!(shown_by(&stage.writer().unwrap()) >= waiting);
            lose_all_who_know(stage, replica.as_ref());
            backup.restore(stage, Restore::Disk).await;
            backup.expect_refusal(stage).await;
        });
    }
}

/// The nodes that answer have no later assignment, and have heard of no later commit.
#[test]
fn the_generation_alone_shows_a_copy_to_be_old() {
    for restarts in [false, true] {
        play(disjoint_groups, async |stage| {
            let backup = Backup::take(stage).await;
            let replaced = cut_three_voters_off(stage, &[]).await;
            let is_repaired = || replaced.iter().all(|node| !stage.voters(0).contains(node));
            stage.until("they are replaced", is_repaired).await;
            stage.wait(SECOND).await;
            let assigned = stage.recorded().unwrap().layout.version;
            let (witness, database) = (stage.voters(1).remove(0), stage.writer().unwrap());
            lose_all_who_know(stage, None);
            backup.restore(stage, Restore::Disk).await;
            assert!(backup.state.layout.version < assigned);
            stage.stop_steering();
            if restarts {
                stage.boot(&witness);
                stage.until("the node refuses to start", || witness.halted().is_some()).await;
                assert!(witness.halted().unwrap().contains("generation"));
            }
            stage.boot(&database);
            backup.expect_refusal(stage).await;
            let old = database.status().unwrap().old_metadata.expect("it knows");
            assert!(old.stored.generation.misses(old.seen.generation));
        });
    }
}

/// A zone and a node are cut off, and the others go on. Some of those are then put back with the store,
/// and the rest are lost. Their local marks give the old disks away, unless the machines have rebooted.
#[test]
fn two_old_disks_do_not_confirm_old_metadata() {
    let stops: [fn(&Node); 2] = [|node| node.power_off(), |node| node.kill()];
    let choices = ["a1", "b2", "a1 b2", "b2 b3", "a1 a2"];
    for (old, stop) in choices.into_iter().flat_map(|old| stops.map(|stop| (old, stop))) {
        play_times(2, nine_nodes, async |stage| {
            let (backup, old) = (Backup::take(stage).await, stage.nodes(old));
            let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
            part(stage, &stage.nodes("b1 c1 c2 c3"));
            stage.commit().await;
            let databases = stage.of_kind(Kind::Database);
            databases.iter().chain(&stage.nodes("a1 a2 a3 b2 b3")).for_each(stop);
            old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            backup.restore(stage, Restore::Disk).await;
            stage.restart(&[old, databases].concat());
            backup.expect_refusal(stage).await;
        });
    }
}

/// The old disk has all that the deposed writer knows of, and is the fourth voter of one group.
#[test]
fn an_old_disk_does_not_confirm_a_deposed_writer_on_old_metadata() {
    for (old, delay) in [("b2", 0), ("b2", 10), ("a1", 0), ("b3", 10)] {
        play_times(2, nine_nodes, async |stage| {
            let (backup, old) = (Backup::take(stage).await, stage.named(old));
            let (deposed, replicas) = (stage.writer().unwrap(), stage.replicas());
            part(stage, &[stage.nodes("b1 c1 c2 c3"), vec![deposed.clone()]].concat());
            stage.wait(SECOND / 10).await;
            let image = old.drive().image();
            stage
                .until("it has a successor", || stage.writer().is_some_and(|it| it != deposed))
                .await;
            stage.commit().await;
            stage.wait(10 * SECOND).await;
            stage.power_off(&[replicas, stage.nodes("a1 a2 a3 b2 b3")].concat());
            old.drive().restore(&image);
            backup.restore(stage, Restore::Disk).await;
            stage.stop_steering();
            stage.wait(delay * SECOND).await;
            stage.boot(&old);
            backup.expect_refusal(stage).await;
        });
    }
}

/// The operator's word was false, but the disk's machine has rebooted, so it is doubtful.
#[test]
fn a_disk_that_was_declared_lost_does_not_confirm_old_metadata_after_a_reboot() {
    play_times(3, six_nodes, async |stage| {
        let declared = stage.voters(0).remove(3);
        let (backup, _) = put_back_after_a_false_word(stage, std::slice::from_ref(&declared)).await;
        backup.expect_refusal(stage).await;
    });
}

/// This is the contract of `declare-lost`. Three voters and an old disk are also what is left after a zone
/// is lost and a machine reboots, which must open.
#[test]
fn a_false_declare_lost_lets_old_metadata_open_and_the_loss_is_reported() {
    play_times(3, six_nodes, async |stage| {
        let (backup, witness) = put_back_after_a_false_word(stage, &[]).await;
        stage.stop_steering();
        stage.until("the volume opens", || stage.writer().is_some()).await;
        assert_eq!(stored_volume(stage).await.generation, backup.state.generation);
        stage.boot(&witness);
        stage.until("the loss is reported", || stage.gauge("storage_quarantined") > 0).await;
    });
}

/// A limit of the failure model: what the last test shows is a loss all the same.
#[test]
#[should_panic(expected = "the volume goes on without acknowledged commits")]
fn a_disk_that_was_declared_lost_does_not_confirm_old_metadata_together_with_an_old_disk() {
    play(six_nodes, async |stage| {
        let (backup, _) = put_back_after_a_false_word(stage, &[]).await;
        backup.expect_refusal(stage).await;
    });
}

/// Puts the store and a1 back while the disk that was declared lost is whole. Gives a witness that is off.
async fn put_back_after_a_false_word(stage: &Stage, rebooted: &[Node]) -> (Backup, Node) {
    let (backup, old) = (Backup::take(stage).await, stage.named("a1"));
    let image = old.drive().image();
    replace_three_voters_and_commit(stage, &[]).await;
    stage.wait(SECOND).await;
    lose_all_who_know(stage, None);
    stage.power_off(rebooted);
    old.drive().restore(&image);
    backup.restore(stage, Restore::Disk).await;
    stage.restart(&[&[old], rebooted, &stage.of_kind(Kind::Database)].concat());
    (backup, stage.named("a2"))
}

/// The writer is cut off with the new group, whose nodes vote in no other. A recovery on the old copy
/// would fence none of them.
#[test]
fn old_metadata_from_before_the_volume_grew_is_refused() {
    const GROUP_PAGES: u64 = 8;
    let one_small_group = |plan: &mut Plan| {
        (plan.groups, plan.group_bytes) = (1, GROUP_PAGES * PAGE_SIZE as u64);
        plan.nodes_by_zone = [12; 3];
    };
    play_times(3, one_small_group, async |stage| {
        let backup = Backup::take(stage).await;
        let (writer, groups) = (stage.writer().unwrap(), backup.state.layout.groups.len() as u32);
        let old_voters = Vec::from_iter((0..groups).flat_map(|it| stage.voters(it)));
        let first = stage.append([GROUP_PAGES]);
        let has_grown = || stage.recorded().unwrap().layout.groups.len() as u32 > groups;
        stage.until("the volume grows", || has_grown() && stage.is_kept(first)).await;
        stage.wait(SECOND).await;
        let side = [stage.voters(groups), vec![writer.clone()]].concat();
        assert!(side.iter().all(|node| !old_voters.contains(node)));
        stage.power_off(&stage.replicas());
        part(stage, &side);
        let last = stage.append([u64::from(groups) * GROUP_PAGES]);
        stage.until("the new group has a commit", || stage.is_kept(last)).await;

        stage.power_off(&side);
        backup.restore(stage, Restore::Disk).await;
        stage.restart(&stage.of_kind(Kind::Database));
        backup.expect_refusal(stage).await;
    });
}

/// The original store runs on, and the clone knows of a spare.
#[test]
fn old_metadata_is_refused_by_a_replica_that_reads_a_clone_of_the_store() {
    for fleet in FLEETS {
        play_times(3, fleet, async |stage| {
            stage.commit().await;
            let replica = stage.replicas().remove(0);
            let clone = stage.split_store(&replica).await;
            stage.boot(&replica);
            stage.until("it follows", || stage.serves(&replica)).await;

            let spare = stage.add(Kind::Storage, 0);
            let key = format!("{STORAGE_PREFIX}{}", spare.name());
            stage.wait(SECOND).await;
            let replaced = cut_three_voters_off(stage, &[]).await;
            let inside = replaced.iter().chain([&replica, &spare]).map(|node| node.id());
            let (inside, world) = (Vec::from_iter(inside), Arc::clone(stage));
            stage.lose(move |sent| {
                let is_store = |id| matches!(world.kind(id), Kind::Meta | Kind::Bystander);
                inside.contains(&sent.to) != inside.contains(&sent.from)
                    && !is_store(sent.to)
                    && !is_store(sent.from)
            });
            stage.commit().await;

            let entry = stage.bystander.get(&key).await.unwrap().unwrap();
            _ = clone.put_if(&key, None, entry.value).await.unwrap();
            let is_writer = || replica.status().unwrap().role == Role::Writer;
            let opens = stage.within(60 * SECOND, is_writer).await;
            assert!(!opens, "a second volume goes on without acknowledged commits");
            stage.commit().await;
        });
    }
}
