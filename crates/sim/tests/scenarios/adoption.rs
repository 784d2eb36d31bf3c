//! A name moves to another machine only by `adopt` (R16).

use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_volume::admin;

use crate::namesakes::{clone_of, copy_of, is_seated};
use crate::stage::{SECOND, Stage, play, six_nodes};

async fn registration(stage: &Stage, name: &str) -> Registration {
    let key = format!("{STORAGE_PREFIX}{name}");
    ledgerline_meta::read(&*stage.bystander, &key).await.unwrap().unwrap().value
}

/// Starts `node` under the name a1, and demands that it neither changes its folder nor gets a segment.
async fn start_and_wait(stage: &Stage, node: &Node) {
    let (before, files) = (registration(stage, "a1").await, node.drive().files());
    stage.boot(node);
    stage.longest_commit(10 * SECOND).await;
    let after = registration(stage, "a1").await;
    assert_eq!((after.id, after.boot), (before.id, before.boot), "it has taken the name");
    assert_eq!(after.waiting_applicant().unwrap().address, node.address());
    assert!(node.is_running() && node.drive().files() == files);
}

async fn adopt(stage: &Stage, node: &Node) {
    assert_eq!(admin::adopt(&*stage.bystander, "a1").await, Ok(node.address()));
    stage.until("it has the seats", || is_seated(stage, node)).await;
}

#[test]
fn a_copy_does_not_take_the_place_of_an_original_that_is_switched_off() {
    for is_empty in [false, true] {
        play(six_nodes, async |stage| {
            let original = stage.named("a1");
            let disk = stage.disk_of(&original);
            original.power_off();
            let copy = clone_of(stage, &original);
            if is_empty {
                copy.drive().wipe();
            }
            start_and_wait(stage, &copy).await;
            assert!(!is_seated(stage, &copy), "a copy has taken the original's place");

            stage.boot(&original);
            stage.longest_commit(5 * SECOND).await;
            stage.demand_six_copies().await;
            assert!(registration(stage, "a1").await.id == disk && !is_seated(stage, &copy));
        });
    }
}

#[test]
fn one_command_moves_a_name_with_its_device_a_copy_of_its_files_or_an_empty_disk() {
    for (fingerprint, is_empty) in [(1, false), (2, false), (2, true)] {
        play(six_nodes, async |stage| {
            let old = stage.named("a1");
            old.drive().change_conditions(|disk| disk.fingerprint = Some(1));
            stage.boot(&old);
            stage.longest_commit(2 * SECOND).await;
            let disk = stage.disk_of(&old);
            old.power_off();
            let new = clone_of(stage, &old);
            new.drive().change_conditions(|disk| disk.fingerprint = Some(fingerprint));
            if is_empty {
                new.drive().wipe();
            }
            start_and_wait(stage, &new).await;
            adopt(stage, &new).await;
            assert_eq!(registration(stage, "a1").await.id == disk, !is_empty);

            // The name now stays through restarts, and going back takes the command again.
            new.power_off();
            new.change_address();
            stage.boot(&new);
            stage.until("it is followed", || is_seated(stage, &new)).await;
            new.power_off();
            start_and_wait(stage, &old).await;
        });
    }
}

#[test]
fn of_two_machines_that_wait_only_the_later_is_adopted() {
    play(six_nodes, async |stage| {
        let (old, refusal) = (stage.named("a1"), admin::Error::NoApplicant("a1".to_owned()));
        assert_eq!(admin::adopt(&*stage.bystander, "a1").await, Err(refusal));
        old.power_off();
        let [stray, new] = [(); 2].map(|()| clone_of(stage, &old));
        start_and_wait(stage, &stray).await;
        start_and_wait(stage, &new).await;
        adopt(stage, &new).await;
        stage.longest_commit(5 * SECOND).await;
        assert!(is_seated(stage, &new) && !is_seated(stage, &stray));
    });
}

#[test]
fn an_applicant_that_has_stopped_gives_way_to_one_that_still_waits_even_if_it_was_adopted() {
    for is_adopted in [false, true] {
        play(six_nodes, async |stage| {
            let old = stage.named("a1");
            old.power_off();
            let [new, stray] = [(); 2].map(|()| clone_of(stage, &old));
            start_and_wait(stage, &new).await;
            start_and_wait(stage, &stray).await;
            stray.power_off();
            if is_adopted {
                assert_eq!(admin::adopt(&*stage.bystander, "a1").await, Ok(stray.address()));
            }
            stage.wait(15 * SECOND).await;
            adopt(stage, &new).await;
        });
    }
}

#[test]
fn a_name_that_is_registered_without_a_machine_is_bound_at_its_next_start() {
    play(six_nodes, async |stage| {
        let (node, key) = (stage.named("a1"), format!("{STORAGE_PREFIX}a1"));
        let unbind =
            |entry: Option<_>| Some(Registration { machine: Default::default(), ..entry? });
        ledgerline_meta::update(&*stage.bystander, &key, unbind).await.unwrap();
        node.power_off();
        node.set_machine_id(1000);
        stage.heal_and_audit().await;
        node.power_off();
        start_and_wait(stage, &clone_of(stage, &node)).await;
    });
}

/// The old machine's disk fails its check, and waits for three other copies while the name moves.
#[test]
fn a_machine_that_loses_its_name_while_it_starts_condemns_nothing_and_does_not_register() {
    play(six_nodes, async |stage| {
        let (old, others) = (stage.named("a1"), stage.nodes("a2 b1 b2"));
        let (disk, image) = (stage.disk_of(&old), old.drive().image());
        stage.longest_commit(2 * SECOND).await;
        stage.power_off(&[&others[..], std::slice::from_ref(&old)].concat());
        let new = clone_of(stage, &old);
        old.drive().restore(&image);
        stage.restart(&[old.clone(), new.clone()]);
        stage.wait(5 * SECOND).await;
        admin::adopt(&*stage.bystander, "a1").await.unwrap();
        stage.wait(5 * SECOND).await;
        stage.restart(&others);
        stage.until("the old machine stops", || old.halted().is_some()).await;
        let entry = registration(stage, "a1").await;
        assert!(entry.id == disk && entry.address == new.address() && entry.condemned.is_empty());
    });
}

/// The current store then names an address that nobody is at, with a later boot than the node has drawn.
#[test]
fn a_node_that_got_a_new_disk_and_address_under_old_metadata_registers_again() {
    play(six_nodes, async |stage| {
        let (node, meta) = (stage.named("b1"), stage.named("meta"));
        let old = meta.drive().image();
        node.power_off();
        stage.heal_and_audit().await;
        stage.power_off(&[stage.of_kind(Kind::Database), vec![meta.clone()]].concat());
        let current = meta.drive().image();
        stage.wipe(std::slice::from_ref(&node));
        node.change_address();
        for image in [old, current] {
            meta.power_off();
            meta.drive().restore(&image);
            stage.referee().forget_versions();
            stage.boot(&meta);
            if !node.is_running() {
                stage.boot(&node);
            }
            stage.wait(2 * SECOND).await;
        }
        assert_ne!(registration(stage, "b1").await.address, node.address());
        stage.heal_and_audit().await;
    });
}

/// An empty disk under the name would say that the silent node's disk is lost, and end the wait for it.
#[test]
fn an_empty_machine_does_not_answer_for_a_silent_node() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (silent, all) = (stage.named("a1"), stage.all());
        stage.power_off(&all);
        let new = clone_of(stage, &silent);
        new.drive().wipe();
        stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|it| *it != silent)));
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        assert_eq!(admin::adopt(&*stage.bystander, "a1").await, Ok(new.address()));
        // The former disk could still be mounted on the new machine.
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        stage.declare_former_lost(&[silent]).await;
        stage.until("it has the seats", || is_seated(stage, &new)).await;
        stage.commit().await;
    });
}

/// A limit of the failure model: nothing tells it from the original's machine with a new disk and address.
#[test]
#[should_panic(expected = "it has taken the name")]
fn a_clone_with_the_same_machine_id_does_not_take_the_place_of_an_original_that_is_off() {
    play(six_nodes, async |stage| {
        let original = stage.named("a1");
        original.power_off();
        let clone = copy_of(stage, &original);
        clone.drive().wipe();
        start_and_wait(stage, &clone).await;
    });
}

#[test]
fn a_machine_that_was_adopted_on_old_metadata_applies_again_when_the_store_is_back() {
    play(six_nodes, async |stage| {
        let (meta, node) = (stage.named("meta"), stage.named("a1"));
        let old_image = meta.drive().image();
        for _ in 0..3 {
            stage.boot(&node);
            stage.wait(2 * SECOND).await;
        }
        stage.power_off(&[stage.of_kind(Kind::Database), vec![meta.clone()]].concat());
        let current_image = meta.drive().image();
        meta.drive().restore(&old_image);
        stage.wipe(std::slice::from_ref(&node));
        node.set_machine_id(!node.machine_id());
        node.change_address();
        stage.restart(&[meta.clone(), node]);
        stage.wait(3 * SECOND).await;
        admin::adopt(&*stage.bystander, "a1").await.unwrap();
        stage.wait(3 * SECOND).await;

        meta.power_off();
        meta.drive().restore(&current_image);
        stage.restart(&[stage.of_kind(Kind::Database), vec![meta]].concat());
        stage.wait(90 * SECOND).await;
        let entry = registration(stage, "a1").await;
        assert!(entry.waiting_applicant().is_some(), "it does not apply again");
        adopt(stage, &stage.named("a1")).await;
        stage.heal_and_audit().await;
    });
}
