//! A second process under a node's name, on a copy of its disk or on an empty one (R16).

use ledgerline_protocol::message::{Ask, Request};
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX};
use ledgerline_protocol::{NodeId, codec};
use ledgerline_sim::cluster::{Kind, Node};

use crate::stage::{SECOND, Stage, play, play_times, six_nodes, spare_nodes};

/// A clone that has been given the id of the original's machine too, so that it needs no `adopt`.
pub fn copy_of(stage: &Stage, original: &Node) -> Node {
    let copy = clone_of(stage, original);
    copy.set_machine_id(original.machine_id());
    copy
}

/// Another machine, with what `original` has now. It is not started.
pub fn clone_of(stage: &Stage, original: &Node) -> Node {
    let copy = stage.add(original.kind(), original.zone());
    copy.kill();
    copy.impersonate(original);
    copy.drive().restore(&original.drive().image());
    copy
}

fn set_cut(stage: &Stage, one: &Node, other: &Node) {
    stage.sim.net().cut(one.id(), other.id());
    stage.sim.net().cut(other.id(), one.id());
}

/// Whether some group has a voter or a newcomer at the node's address.
pub fn is_seated(stage: &Stage, node: &Node) -> bool {
    let layout = &stage.recorded().unwrap().layout;
    let mut segments = layout.groups.iter().flatten().flat_map(|seat| seat.segments());
    segments.any(|segment| layout.nodes[&segment.node].address == node.address())
}

#[test]
fn a_node_does_not_start_beside_a_running_one_of_its_name() {
    for (name, empty) in [("a1", false), ("a1", true), ("db1", true), ("db2", true)] {
        play(six_nodes, async |stage| {
            let original = stage.named(name);
            let copy = copy_of(stage, &original);
            if empty {
                copy.drive().wipe();
            }
            stage.longest_commit(2 * SECOND).await;
            let files = copy.drive().files();
            stage.boot(&copy);
            stage.until("the copy stops", || copy.halted().is_some()).await;
            assert!(copy.halted().unwrap().contains(&original.address()));
            assert_eq!(copy.drive().files(), files);
            stage.commit().await;
            assert_eq!(stage.counter("storage_condemned"), 0);
        });
    }
}

#[test]
fn an_old_copy_that_cannot_reach_the_original_does_not_condemn_it() {
    play(six_nodes, async |stage| {
        let original = stage.named("a1");
        let (disk, copy) = (stage.disk_of(&original), copy_of(stage, &original));
        stage.longest_commit(2 * SECOND).await;
        set_cut(stage, &copy, &original);
        stage.boot(&copy);
        stage.longest_commit(15 * SECOND).await;
        copy.kill();
        stage.boot(&original);
        stage.longest_commit(5 * SECOND).await;
        let kept = ledgerline_storage::inspect(&*original.start().disk(), false).await.unwrap();
        assert_eq!(kept.id, disk);
    });
}

#[test]
fn a_fresh_copy_is_not_followed_while_the_original_answers_the_writer() {
    play(six_nodes, async |stage| {
        let original = stage.named("a1");
        let copy = copy_of(stage, &original);
        set_cut(stage, &copy, &original);
        stage.boot(&copy);
        stage.always("the original is seated", 15 * SECOND, || is_seated(stage, &original)).await;

        // It may also have been a move, from a machine that was slow to die.
        original.power_off();
        stage.until("the copy is followed", || is_seated(stage, &copy)).await;
    });
}

#[test]
fn a_new_disk_gets_no_segment_while_the_last_of_its_name_answers_elsewhere() {
    play(
        |plan| plan.groups = 8,
        async |stage| {
            let original = stage.named("a1");
            let twin = copy_of(stage, &original);
            twin.drive().wipe();
            set_cut(stage, &twin, &original);
            stage.boot(&twin);
            stage.always("the twin has nothing", 15 * SECOND, || !is_seated(stage, &twin)).await;

            original.power_off();
            stage.until("it replaces the original", || is_seated(stage, &twin)).await;
        },
    );
}

#[test]
fn a_disk_is_not_given_up_on_anybodys_word_until_three_other_copies_answer() {
    play(six_nodes, async |stage| {
        let (node, others) = (stage.named("a1"), stage.nodes("a2 b1 b2"));
        let disk = stage.disk_of(&node);
        stage.power_off(&others);
        let condemn = |entry: Option<Registration>| {
            Some(Registration { condemned: vec![disk], ..entry.unwrap() })
        };
        let key = format!("{STORAGE_PREFIX}a1");
        ledgerline_meta::update(&*stage.bystander, &key, condemn).await.unwrap();
        let spared = || stage.counter("storage_condemned") == 0;
        stage.always("the writer's word is not enough", 10 * SECOND, spared).await;
        stage.boot(&node);
        stage.always("nor is the record", 10 * SECOND, spared).await;
        stage.heal_and_audit().await;
        assert_ne!(stage.disk_of(&node), disk);
    });
}

#[test]
fn nodes_move_although_their_old_addresses_never_answer() {
    play(spare_nodes, async |stage| {
        let old = stage.voters(0)[0].clone();
        stage.commit().await;
        old.power_off();
        let new = copy_of(stage, &old);
        set_cut(stage, &new, &old);
        stage.boot(&new);
        stage.until("the disk is followed", || is_seated(stage, &new)).await;

        let old = stage.replicas()[0].clone();
        old.power_off();
        let new = copy_of(stage, &old);
        set_cut(stage, &new, &old);
        stage.boot(&new);
        stage.until("the replica serves", || stage.serves(&new)).await;
        assert_eq!((new.kind(), stage.counter("storage_condemned")), (Kind::Database, 0));
    });
}

#[test]
fn an_empty_disk_replaces_a_node_that_only_it_can_still_reach() {
    play(six_nodes, async |stage| {
        let old = stage.named("a1");
        stage.set_partition(std::slice::from_ref(&old), true);
        let new = copy_of(stage, &old);
        new.drive().wipe();
        stage.boot(&new);
        stage.until("it takes the seats", || is_seated(stage, &new)).await;
    });
}

#[test]
fn an_old_disk_that_has_moved_starts_afresh_and_gets_its_room_back() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let (old, image) = (format!("{:016x}", stage.disk_of(&node).0), node.drive().image());
        stage.longest_commit(2 * SECOND).await;
        node.power_off();
        node.drive().restore(&image);
        node.change_address();
        stage.heal_and_audit().await;
        let is_gone = || node.drive().files().iter().all(|(name, _)| !name.starts_with(&old));
        stage.until("the old files are removed", is_gone).await;
    });
}

#[test]
fn a_new_writer_stays_with_an_original_that_answers() {
    play(six_nodes, async |stage| {
        let original = stage.named("a1");
        let copy = copy_of(stage, &original);
        set_cut(stage, &copy, &original);
        stage.boot(&copy);
        stage.wait(5 * SECOND).await;
        let epoch = stage.epoch();
        stage.writer().unwrap().kill();
        stage.always("the original is seated", 15 * SECOND, || is_seated(stage, &original)).await;
        stage.commit().await;
        assert!(stage.epoch() > epoch);
    });
}

#[test]
fn a_stopped_cluster_opens_with_every_node_at_a_new_address() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        let nodes = [stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat();
        stage.power_off(&nodes);
        nodes.iter().for_each(Node::change_address);
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged && stage.counter("storage_condemned") == 0);
    });
}

/// A disk stops answering before it asks, so the last to be given up has heard three that were not.
#[test]
fn disks_that_are_all_accused_at_once_do_not_vouch_for_each_other() {
    play_times(30, six_nodes, async |stage| {
        let nodes = stage.of_kind(Kind::Storage);
        // Taken first, as the writer replaces the disks that go.
        for (node, disk) in Vec::from_iter(nodes.iter().map(|node| (node, stage.disk_of(node)))) {
            let condemn = |entry: Option<Registration>| {
                Some(Registration { condemned: vec![disk], ..entry.unwrap() })
            };
            let key = format!("{STORAGE_PREFIX}{}", node.name());
            ledgerline_meta::update(&*stage.bystander, &key, condemn).await.unwrap();
        }
        let three_are_left = || stage.counter("storage_condemned") <= 3;
        stage.always("three disks are left", 10 * SECOND, three_are_left).await;
    });
}

/// Switches the storage nodes off, and commits on copies of them, which are then switched off too.
async fn commit_on_copies(stage: &Stage, originals: &[Node]) -> Vec<Node> {
    stage.power_off(originals);
    let copies = Vec::from_iter(originals.iter().map(|node| copy_of(stage, node)));
    stage.restart(&copies);
    stage.longest_commit(5 * SECOND).await;
    stage.power_off(&copies);
    copies
}

#[test]
fn originals_keep_their_files_when_copies_have_replaced_them_all() {
    play(six_nodes, async |stage| {
        let originals = stage.of_kind(Kind::Storage);
        let copies = commit_on_copies(stage, &originals).await;
        stage.restart(&originals);
        let spared = || stage.counter("storage_condemned") == 0;
        stage.always("no disk is given up", 10 * SECOND, spared).await;

        stage.power_off(&originals);
        stage.restart(&copies);
        stage.commit().await;
    });
}

/// Has `node` start on a file system that gives its folder this fingerprint.
fn start_in_folder(stage: &Stage, node: &Node, fingerprint: u64) {
    node.drive().change_conditions(|disk| disk.fingerprint = Some(fingerprint));
    stage.boot(node);
}

#[test]
fn a_copy_of_the_files_takes_the_place_of_a_silent_original_only_on_an_operators_word() {
    play(six_nodes, async |stage| {
        let original = stage.named("a1");
        start_in_folder(stage, &original, 1);
        stage.longest_commit(2 * SECOND).await;
        original.power_off();
        let copy = copy_of(stage, &original);
        let files = copy.drive().files();
        start_in_folder(stage, &copy, 2);
        stage.longest_commit(5 * SECOND).await;
        assert!(!is_seated(stage, &copy), "a copy has taken the original's place");
        assert!(copy.halted().unwrap().contains("remove the file `origin`"));
        assert_eq!(copy.drive().files(), files);

        copy.start().disk().remove("origin").await.unwrap();
        stage.boot(&copy);
        stage.until("the copy is followed", || is_seated(stage, &copy)).await;

        // The word was for one move.
        copy.power_off();
        let second = copy_of(stage, &copy);
        second.impersonate(&original);
        start_in_folder(stage, &second, 3);
        stage.until("the second copy stops", || second.halted().is_some()).await;
    });
}

#[test]
fn a_new_address_alone_or_a_new_folder_alone_needs_no_operator() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        for (fingerprint, is_elsewhere) in [(1, false), (1, true), (2, false), (2, true)] {
            node.power_off();
            if is_elsewhere {
                node.change_address();
            }
            start_in_folder(stage, &node, fingerprint);
            stage.longest_commit(5 * SECOND).await;
            assert!(node.is_running() && is_seated(stage, &node));
        }
    });
}

#[test]
fn without_a_time_of_birth_a_copy_is_told_by_the_numbers_of_its_files() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let start = async |serial, is_elsewhere| {
            node.power_off();
            if is_elsewhere {
                node.change_address();
            }
            node.drive().change_conditions(|disk| disk.serial = Some(serial));
            stage.boot(&node);
            stage.longest_commit(5 * SECOND).await;
            node.is_running() && is_seated(stage, &node)
        };
        for (serial, is_elsewhere) in [(1, false), (1, true), (2, false), (2, true)] {
            assert!(start(serial, is_elsewhere).await);
        }
        assert!(!start(3, true).await, "a copy has taken the original's place");
        assert!(node.halted().unwrap().contains("remove the file `origin`"));
        let folder = node.start().disk();
        folder.remove("origin").await.unwrap();
        folder.sync_names().await.unwrap();
        assert!(start(3, false).await);
    });
}

#[test]
fn without_a_time_of_birth_a_copy_with_the_same_inode_numbers_is_told_by_their_generations() {
    play(six_nodes, async |stage| {
        let start = async |node: &Node| {
            node.drive().change_conditions(|disk| {
                (disk.serial, disk.shows_generations) = (Some(1), true);
            });
            stage.boot(node);
            stage.longest_commit(5 * SECOND).await;
            node.is_running() && is_seated(stage, node)
        };
        let original = stage.named("a1");
        for _ in 0..2 {
            original.power_off();
            original.change_address();
            assert!(start(&original).await);
        }
        original.power_off();
        let copy = copy_of(stage, &original);
        copy.drive().files().iter().for_each(|(name, _)| copy.drive().replace_by_copy(name));
        assert!(!start(&copy).await, "a copy has taken the original's place");
        assert!(copy.halted().unwrap().contains("remove the file `origin`"));

        copy.start().disk().remove("origin").await.unwrap();
        assert!(start(&copy).await);
        copy.power_off();
        copy.change_address();
        assert!(start(&copy).await);
    });
}

/// A clone that was called would find that the mark outnumbers its boot, and start afresh (W507).
#[test]
fn a_running_original_keeps_its_seats_when_its_registration_is_put_back_to_a_clones() {
    play_times(12, six_nodes, async |stage| {
        let (original, databases) = (stage.named("a1"), stage.of_kind(Kind::Database));
        let (store, key) = (&*stage.bystander, format!("{STORAGE_PREFIX}a1"));
        let clone = copy_of(stage, &original);
        set_cut(stage, &clone, &original);
        databases.iter().for_each(|node| set_cut(stage, &clone, node));
        stage.boot(&clone);
        stage.wait(6 * SECOND).await;
        let clones_entry = store.get(&key).await.unwrap().unwrap().value;
        stage.boot(&original);
        stage.wait(8 * SECOND).await;
        stage.longest_commit(3 * SECOND).await;
        assert!(is_seated(stage, &original));

        for node in &databases {
            stage.sim.net().mend(node.id(), clone.id());
            stage.sim.net().mend(clone.id(), node.id());
        }
        let version = store.get(&key).await.unwrap().map(|it| it.version);
        _ = store.put_if(&key, version, clones_entry).await.unwrap();
        stage.longest_commit(25 * SECOND).await;
        stage.wait(15 * SECOND).await;
        assert!(is_seated(stage, &original), "the clone has taken the original's seats");
    });
}

/// The clone is called by somebody else, or there is a failover just as the registration goes back.
#[test]
fn a_running_original_is_never_left_for_a_clones_earlier_boot() {
    for (is_called, fails_over) in [(true, false), (false, true), (true, true)] {
        play(six_nodes, async |stage| {
            let original = stage.named("a1");
            let (store, key) = (&*stage.bystander, format!("{STORAGE_PREFIX}a1"));
            let (disk, clone) = (stage.disk_of(&original), copy_of(stage, &original));
            set_cut(stage, &clone, &original);
            stage.boot(&clone);
            stage.wait(6 * SECOND).await;
            let clones_entry = store.get(&key).await.unwrap().unwrap().value;
            stage.set_partition(std::slice::from_ref(&clone), true);
            stage.boot(&original);
            stage.longest_commit(11 * SECOND).await;
            stage.set_partition(std::slice::from_ref(&clone), false);
            set_cut(stage, &clone, &original);

            let version = store.get(&key).await.unwrap().map(|it| it.version);
            _ = store.put_if(&key, version, clones_entry).await.unwrap();
            if fails_over {
                stage.writer().unwrap().kill();
            }
            if is_called {
                let ask = Request { to: NodeId(0), view: Default::default(), body: Ask::Describe };
                let host = stage.named("b1").process().unwrap().host();
                let (caller, address) = (host.clone(), clone.address());
                host.spawn(async move {
                    while caller.ask_address(&address, codec::encode(&ask)).await.is_none() {
                        caller.sleep(SECOND).await;
                    }
                });
            }
            let is_kept = || is_seated(stage, &original);
            stage.always("the original is seated", 60 * SECOND, is_kept).await;
            assert!(
                stage.recorded().unwrap().layout.groups[0].iter().any(|it| it.voter.node == disk)
            );
            stage.commit().await;
        });
    }
}
