//! Disks that the metadata has written off: by an operator's word, or because it is newer than they are.

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_volume::admin;

use crate::generations::{Backup, Restore};
use crate::namesakes::clone_of;
use crate::stage::{SECOND, Stage, nine_nodes, play_times, six_nodes, spare_nodes};

#[derive(Clone, Copy)]
enum Word {
    DeclareLost,
    Adopt,
}

/// Three voters are cut off from all but the store, and replaced on a word for the first, to which `meanwhile`
/// happens. Then the store and one witness are put back, and the other witnesses are lost.
async fn return_with_old_metadata(stage: &Stage, word: Word, meanwhile: fn(&Node)) {
    let (backup, old) = (Backup::take(stage).await, stage.named("a1"));
    let (image, replaced) = (old.drive().image(), stage.voters(0).split_off(3));
    let (written_off, disk) = (&replaced[0], stage.disk_of(&replaced[0]));
    let (inside, store) =
        (Vec::from_iter(replaced.iter().map(|it| it.id())), stage.named("meta").id());
    stage.lose(move |sent| {
        inside.contains(&sent.to) != inside.contains(&sent.from)
            && ![sent.to, sent.from].contains(&store)
    });
    meanwhile(written_off);
    let successor = match word {
        Word::DeclareLost => {
            stage.declare_lost(written_off).await;
            stage.add(Kind::Storage, written_off.zone())
        }
        Word::Adopt => {
            let machine = clone_of(stage, written_off);
            machine.drive().wipe();
            stage.boot(&machine);
            while admin::adopt(&*stage.bystander, written_off.name()).await.is_err() {
                stage.wait(SECOND).await;
            }
            machine
        }
    };
    let is_replaced =
        || stage.recorded().unwrap().layout.groups.iter().flatten().all(|it| it.voter.node != disk);
    stage.until("it is replaced", is_replaced).await;
    stage.commit().await;
    stage.wait(60 * SECOND).await;

    successor.power_off();
    stage.power_off(
        &[stage.nodes("a1 a2 b1 b2"), stage.of_kind(Kind::Database)]
            .concat()
            .into_iter()
            .filter(|it| it != written_off)
            .collect::<Vec<_>>(),
    );
    old.drive().restore(&image);
    backup.restore(stage, Restore::Disk).await;
    stage.restart(&[vec![old], stage.of_kind(Kind::Database)].concat());
    if !written_off.is_running() {
        stage.boot(written_off);
    }
    backup.expect_refusal(stage).await;
}

#[test]
fn a_stopped_node_that_was_written_off_does_not_confirm_old_metadata_with_an_old_disk() {
    for word in [Word::DeclareLost, Word::Adopt] {
        play_times(2, six_nodes, async |it| {
            return_with_old_metadata(it, word, |it| it.kill()).await
        });
    }
}

#[test]
fn a_running_node_that_could_read_that_it_was_written_off_does_not_confirm_old_metadata() {
    for word in [Word::DeclareLost, Word::Adopt] {
        play_times(2, six_nodes, async |it| return_with_old_metadata(it, word, |_| {}).await);
    }
}

/// Zone c is away after the copy, so its disks pass their checks, and have all that the others do.
#[test]
fn no_disk_is_given_up_to_metadata_that_is_newer_than_the_folders() {
    let fleets: [fn(&mut Plan); 2] = [nine_nodes, spare_nodes];
    for (fleet, drains) in fleets.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        play_times(2, fleet, async |stage| {
            stage.commit().await;
            stage.wait(7 * SECOND).await;
            let (storage, leaving) = (stage.of_kind(Kind::Storage), stage.voters(0).remove(0));
            stage.power_off(&stage.storage_in(2));
            let images = Vec::from_iter(storage.iter().map(|node| node.drive().image()));
            let disks = || Vec::from_iter(storage.iter().map(|node| stage.disk_of(node)));
            let before = disks();
            stage.commit_many(3).await;
            if drains {
                admin::drain(&*stage.bystander, leaving.name()).await.unwrap();
                stage.until("it is drained", || stage.segments_on(&leaving) == 0).await;
            }
            stage.wait(7 * SECOND).await;

            stage.power_off(&stage.all());
            storage.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            stage.restart(&stage.all());
            stage.always("every node keeps its disk", 30 * SECOND, || disks() == before).await;
        });
    }
}
