//! Rebuilding the metadata from accounts that disagree, or are out of date.

use ledgerline_log::GroupId;
use ledgerline_protocol::message::RequestBody;
use ledgerline_protocol::recovery::rebuild::{Grounds, Unsafe, Witness, rebuild_on};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::rebuilding::lost_node;
use ledgerline_sim::wire::Sent;
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::recovery::witnesses;
use crate::stage::{SECOND, Stage, disjoint_groups, play, spare_nodes};
use crate::standbys::{await_ready, one_group};

pub async fn rebuild_from(stage: &Stage, witnesses: &[Witness], lost: &[Node]) {
    rebuild_on_grounds(Grounds::Accounts, stage, witnesses, lost).await;
}

async fn rebuild_on_grounds(grounds: Grounds, stage: &Stage, witnesses: &[Witness], lost: &[Node]) {
    stage.power_off(&stage.all());
    stage.stop_steering();
    stage.wipe(&stage.nodes("meta"));
    stage.referee().forget_metadata();
    stage.restart(&stage.nodes("meta"));
    stage.wait(SECOND).await;
    let is_left = |it: &&Witness| lost.iter().all(|node| node.name() != it.description.name);
    let left = Vec::from_iter(witnesses.iter().filter(is_left).cloned());
    let lost = Vec::from_iter(lost.iter().map(lost_node));
    admin::rebuild_metadata_on(grounds, &*stage.bystander, &left, &lost, &Default::default())
        .await
        .unwrap();
}

async fn drain(stage: &Stage, node: &Node) {
    admin::drain(&*stage.bystander, node.name()).await.unwrap();
    stage.until("it is drained", || stage.segments_on(node) == 0).await;
}

#[test]
fn a_rebuild_from_old_accounts_opens_nothing_and_harms_no_disk() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        stage.wait(SECOND).await;
        let storage = stage.of_kind(Kind::Storage);
        stage.power_off(&storage);
        let old = witnesses(stage).await;
        stage.restart(&storage);
        for member in [0, 2, 4] {
            drain(stage, &stage.voters(0)[member]).await;
        }
        let acknowledged = stage.commit().await;
        stage.wait(SECOND).await;
        let cuts = stage.recorded().unwrap().history.clone();

        rebuild_from(stage, &old, &[]).await;
        stage.restart(&[storage.clone(), stage.of_kind(Kind::Database)].concat());
        let is_uncut = || stage.recorded().is_none_or(|state| state.history == cuts);
        stage.always("no cut is made", 10 * SECOND, is_uncut).await;
        assert!(storage.iter().all(|node| node.halted().is_some()));

        rebuild_from(stage, &witnesses(stage).await, &[]).await;
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged && stage.counter("storage_condemned") == 0);
    });
}

/// Gives the voters of before, and the node that has taken the third one's seat.
async fn seat_a_newcomer_unheard(stage: &Stage) -> (Vec<Node>, Node) {
    stage.commit().await;
    let voters = stage.voters(0);
    admin::drain(&*stage.bystander, voters[2].name()).await.unwrap();
    stage.until("a newcomer is recorded", || !stage.learners().is_empty()).await;
    let heir = stage.learners()[0].clone();
    let told = stage.recorded().unwrap().layout.version;
    let is_later = move |sent: &Sent| matches!(sent.ask(), Some(RequestBody::Assign(assign)) if assign.id.layout_version > told);
    stage.lose(is_later);
    stage.until("it is seated", || stage.voters(0).contains(&heir)).await;
    (voters, heir)
}

#[test]
fn a_newcomer_that_was_seated_unheard_is_not_outvoted_after_a_rebuild() {
    play(spare_nodes, async |stage| {
        let (voters, heir) = seat_a_newcomer_unheard(stage).await;
        stage.power_off(&[&voters[2..3], &voters[4..]].concat());
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());

        // The old voter keeps a seat too, so three voters that lack the commit can answer.
        let lost = [&stage.storage_in(0), &voters[3..4]].concat();
        rebuild_from(stage, &witnesses(stage).await, &lost).await;
        let others = stage.all().into_iter().filter(|node| *node != heir && !node.is_running());
        stage.restart(&Vec::from_iter(others));
        stage.wait(SECOND).await;
        for member in [2, 4, 5] {
            admin::vouch(&*stage.bystander, voters[member].name()).await.unwrap();
        }
        stage.always("nothing opens", 10 * SECOND, || stage.writer().is_none()).await;
        let blockage = stage.blockage().unwrap();
        assert_eq!(blockage.reason, Reason::WitnessesMissing);
        assert_eq!(blockage.nodes, [heir.name()]);

        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

#[test]
fn an_old_disk_and_a_former_voter_do_not_outvote_a_late_witness_after_a_rebuild() {
    play(spare_nodes, async |stage| {
        let (voters, heir) = seat_a_newcomer_unheard(stage).await;
        let (late, old_image) = (&voters[1], voters[3].drive().image());
        stage.power_off(&[&voters[2..3], &voters[4..]].concat());
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());

        // Of the commit's four copies two are lost and one goes back, which P1 covers.
        voters[3].drive().restore(&old_image);
        let lost = [voters[0].clone(), heir];
        rebuild_from(stage, &witnesses(stage).await, &lost).await;
        stage.wipe(&lost);
        let others = stage.all().into_iter().filter(|node| node != late && !node.is_running());
        stage.restart(&Vec::from_iter(others));
        stage.always("nothing opens", 10 * SECOND, || stage.writer().is_none()).await;

        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

#[test]
fn no_operators_word_empties_a_group_whose_disks_are_all_missing() {
    play(disjoint_groups, async |stage| {
        stage.commit().await;
        let missing = stage.voters(1);
        stage.power_off(&stage.all());
        let mut left = witnesses(stage).await;
        left.retain(|it| missing.iter().all(|node| node.name() != it.description.name));
        let lost = Vec::from_iter(missing.iter().map(lost_node));
        let outcome = rebuild_on(Grounds::OperatorsWord, &left, &lost);
        assert_eq!(outcome.err(), Some(Unsafe::TooFewLeft(GroupId(1))));
    });
}

/// Its former voters have the group up to a point, and the other groups have a batch beyond that.
#[test]
fn a_false_word_that_the_disks_suffice_opens_no_half_of_a_batch() {
    for is_told_durable in [true, false] {
        play(disjoint_groups, async |stage| {
            let kept = stage.commit().await;
            stage.wait(2 * SECOND).await;
            let (former, mut images) = (stage.voters(1), Vec::new());
            images.extend(former.iter().map(|node| node.drive().image()));
            let torn = stage.append(0..3);
            if is_told_durable {
                stage.wait(2 * SECOND).await;
            } else {
                stage.lose(|sent| sent.answer().is_some());
                stage.wait(SECOND / 10).await;
            }
            stage.power_off(&stage.all());
            stage.referee().lose_commits_after(kept);
            former.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));

            rebuild_on_grounds(Grounds::OperatorsWord, stage, &witnesses(stage).await, &[]).await;
            stage.restart(&[stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat());
            let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
            assert_eq!(opens, !is_told_durable, "{}", stage.describe());
            assert!(!opens || stage.last_cut() < torn);
        });
    }
}

#[test]
fn two_old_disks_and_a_former_voter_do_not_outvote_two_late_witnesses_after_a_rebuild() {
    play(spare_nodes, async |stage| {
        let storage = stage.of_kind(Kind::Storage);
        stage.power_off(&storage);
        let early = witnesses(stage).await;
        stage.restart(&storage);
        let (voters, heir) = seat_a_newcomer_unheard(stage).await;
        let old = [&voters[0], &voters[3]].map(|node| (node, node.drive().image()));
        stage.power_off(&[&voters[2..3], &voters[4..]].concat());
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());

        // The heir's account is from before it had a seat, so five that lack the commit can answer.
        old.iter().for_each(|(node, image)| node.drive().restore(image));
        let is_heir = |it: &Witness| it.description.name == heir.name();
        let mut accounts = witnesses(stage).await;
        accounts.retain(|it| !is_heir(it));
        accounts.extend(early.into_iter().filter(is_heir));
        rebuild_from(stage, &accounts, &[]).await;
        let late = [voters[1].clone(), heir];
        let others = stage.all().into_iter().filter(|it| !late.contains(it) && !it.is_running());
        stage.restart(&Vec::from_iter(others));
        stage.always("nothing opens", 20 * SECOND, || stage.writer().is_none()).await;
        assert_eq!(stage.blockage().unwrap().reason, Reason::WitnessesMissing);

        stage.power_off(&stage.all());
        rebuild_from(stage, &witnesses(stage).await, &[]).await;
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// One voter is left with the last commit, and no standby has it.
#[test]
fn a_rebuild_beside_standbys_keeps_every_commit_after_a_zone_and_a_node() {
    play(one_group, async |stage| {
        stage.commit_many(20).await;
        await_ready(stage, 3).await;
        let seated = stage.voters(0);
        let mut spare = stage.of_kind(Kind::Storage);
        spare.retain(|node| !seated.contains(node));
        let behind = [&seated[4..], &spare[1..]].concat();
        let acknowledged = stage.commit_without(&behind).await;
        let cuts = stage.recorded().unwrap().history.clone();
        stage.power_off(&stage.all());

        let lost = [stage.storage_in(0), vec![seated[2].clone()]].concat();
        rebuild_from(stage, &witnesses(stage).await, &lost).await;
        stage.wipe(&lost);
        // A standby now has the lost voter's seat, so three voters lack the commit.
        stage.restart(&[behind.clone(), stage.of_kind(Kind::Database)].concat());
        let is_uncut = || stage.recorded().is_none_or(|state| state.history == cuts);
        stage.always("no cut is made", 10 * SECOND, is_uncut).await;

        stage.boot(&seated[3]);
        stage.wait(2 * SECOND).await;
        stage.vouch(&[&seated[3..], &spare[1..2]].concat()).await;
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}
