//! The durable point (P2) and the change of a member (R8).

use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::membership::Changes;
use ledgerline_protocol::layout::Segment;
use ledgerline_protocol::message::Progress;
use ledgerline_protocol::{Layout, NodeId};
use proptest::prelude::*;

use crate::{at, layout};

const GROUP: GroupId = GroupId(0);

fn acknowledge(quorum: &mut Quorum, segment: Segment, complete: u64) {
    quorum.handle_progress(segment.node, Progress { segment: segment.id, complete: Lsn(complete) });
}

fn counting(layout: &Layout) -> Quorum {
    let mut quorum = Quorum::default();
    quorum.set_layout(layout);
    quorum
}

/// One group whose last member has a learner.
fn changing() -> (Layout, Quorum, [Segment; 6], Segment) {
    let mut layout = layout(6, 1);
    let learner = layout.new_segment(NodeId(99));
    layout.groups[0][5].learner = Some(learner);
    let (quorum, voters) = (counting(&layout), layout.groups[0].map(|member| member.voter));
    (layout, quorum, voters, learner)
}

proptest! {
    #[test]
    fn the_durable_point_is_what_naive_counting_gives(
        batches in prop::collection::vec(1..8_u8, 1..6),
        acks in prop::collection::vec((0..3_usize, 0..6_usize, 0..7_u64), 0..80),
    ) {
        let layout = layout(9, 3);
        let touched = |mask: u8| (0..3_usize).filter(move |group| mask >> group & 1 == 1);
        let (mut quorum, mut naive, mut durable) = (counting(&layout), [[0; 6]; 3], 0);
        for (number, &mask) in (1..).zip(&batches) {
            quorum.expect(Lsn(number), touched(mask).map(|group| GroupId(group as u32)).collect());
        }
        for (group, index, complete) in acks {
            acknowledge(&mut quorum, layout.groups[group][index].voter, complete);
            naive[group][index] = complete.max(naive[group][index]);
            while let Some((lsn, _)) = quorum.poll_durable() {
                durable = lsn.0;
            }
            let on_four = |&(number, &mask): &(u64, &u8)| {
                touched(mask).all(|group| naive[group].iter().filter(|&&point| point >= number).count() >= 4)
            };
            prop_assert_eq!(durable, (1..).zip(&batches).take_while(on_four).count() as u64);
        }
    }
}

#[test]
fn a_node_cannot_acknowledge_for_another() {
    let (_, mut quorum, voters, _) = changing();
    for voter in voters {
        quorum.handle_progress(voters[0].node, Progress { segment: voter.id, complete: Lsn(1) });
    }
    assert!(!quorum.holds(GROUP, Lsn(1)));
}

#[test]
fn a_learner_is_not_counted_until_it_is_recorded() {
    let (layout, mut quorum, voters, learner) = changing();
    for segment in [voters[0], voters[1], voters[2], learner] {
        acknowledge(&mut quorum, segment, 1);
    }
    let mut next = layout.clone();
    Changes::default().advance(
        at(0),
        &mut next,
        &mut quorum,
        &Tails::default(),
        &Tails::default(),
        |_| false,
    );
    assert_eq!(next.groups[0][5].voter, learner, "three copies are enough for the change itself");
    assert!(!quorum.holds(GROUP, Lsn(1)));
    assert_eq!(
        quorum.confirmed_round(|node| u64::from(
            node == learner.node || voters[..3].iter().any(|it| it.node == node)
        )),
        0
    );
    quorum.set_layout(&next);
    assert!(quorum.holds(GROUP, Lsn(1)));
}

#[test]
fn while_a_member_is_replaced_both_sets_must_hold_a_batch() {
    let (layout, mut quorum, voters, learner) = changing();
    let (durable, mut changes, mut next) =
        (Tails { lsn: Lsn(1), groups: vec![Lsn(1)] }, Changes::default(), layout.clone());
    changes.advance(at(0), &mut next, &mut quorum, &durable, &Tails::default(), |_| false);
    assert_eq!(next, layout, "the learner lacks what the old set was counted for");
    for &voter in &voters[2..] {
        acknowledge(&mut quorum, voter, 2);
    }
    assert!(!quorum.holds(GROUP, Lsn(2)), "the fourth copy is the one that is leaving");
    acknowledge(&mut quorum, learner, 2);
    assert!(quorum.holds(GROUP, Lsn(2)));
}

#[test]
fn a_lost_disk_no_longer_counts_towards_a_waiting_batch() {
    let layout = layout(6, 2);
    let mut quorum = counting(&layout);
    quorum.expect(Lsn(1), vec![GroupId(0), GroupId(1)]);
    layout.groups[0][..4].iter().for_each(|member| acknowledge(&mut quorum, member.voter, 1));
    assert_eq!(quorum.poll_durable(), None);
    quorum.forget(layout.groups[0][0].voter.node);
    layout.groups[1].iter().for_each(|member| acknowledge(&mut quorum, member.voter, 1));
    assert_eq!(quorum.poll_durable(), None);
}
