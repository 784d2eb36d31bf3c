//! What a change of voters waits for, and what the metadata may become (R13).

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::BootNumber;
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::fleet::placement;
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::message::{Ack, Boot, Reply, ReplyBody, Report, Request, RequestBody};
use ledgerline_protocol::metadata::{Mark, Registration, VolumeState};
use ledgerline_protocol::status::Reason;
use ledgerline_protocol::trust::doubt::Continuity;
use ledgerline_protocol::trust::generation::{Testimony, Voters, missing_witnesses, voters};
use ledgerline_protocol::{Generation, History, NodeId, View, codec};

use crate::lies::state;
use crate::{at, layout, registrations};

/// One letter for each former voter, and groups that share no node apart.
fn is_witnessed(groups: &str) -> bool {
    let letters = Vec::from_iter(groups.bytes().filter(|&it| it != b' '));
    let group = |first: u64| std::array::from_fn(|member| NodeId(first + member as u64));
    let former = Voters::from_iter((0..letters.len() as u64).step_by(6).map(group));
    let testimony = |node: NodeId| match letters[node.0 as usize] {
        b'P' => Testimony::Proven,
        b'D' => Testimony::Doubtful,
        b'G' => Testimony::Gone,
        _ => Testimony::Silent,
    };
    missing_witnesses(&former, testimony).is_none()
}

#[test]
fn a_change_needs_four_former_voters_of_some_group_and_three_of_every_group() {
    for enough in ["PPPP--", "PPPG--", "PPPD--", "DDDDD-", "PPGGGG", "PPPP-- ---PPP"] {
        assert!(is_witnessed(enough), "{enough}");
    }
    for too_few in ["PPP---", "PPGGG-", "PPDD--", "PPP--- ---PPP", "PPPPPP ----PP", "PPPPPP --GGPP"]
    {
        assert!(!is_witnessed(too_few), "{too_few}");
    }
}

#[test]
fn a_node_refuses_an_earlier_generation_or_a_rival_one_but_not_the_late_messages_of_its_maker() {
    let stored = Generation { number: 5, claim: 70 };
    let refuses = |claim, (number, maker)| {
        stored.refuses(View {
            claim,
            generation: Generation { number, claim: maker },
            ..View::default()
        })
    };
    assert!(refuses(80, (4, 60)) && refuses(80, (5, 80)) && refuses(80, (0, 0)));
    assert!(!refuses(80, (5, 70)) && !refuses(80, (6, 80)) && !refuses(70, (4, 60)));
}

#[test]
fn no_write_takes_the_metadata_back_or_changes_voters_unannounced() {
    let before = VolumeState { generation: Generation { number: 2, claim: 7 }, ..state() };
    let faults: [fn(&mut VolumeState); 8] = [
        |next| next.epoch = Epoch(1),
        |next| next.leader.nonce += 1,
        |next| next.history = History::default(),
        |next| next.layout.version -= 1,
        |next| next.generation.number -= 1,
        |next| next.generation.claim += 1,
        |next| next.layout.groups[0][0].voter = next.layout.new_segment(NodeId(0)),
        |next| _ = placement::add_stripes(&mut next.layout, 1, |_| true),
    ];
    assert_eq!(before.check_follows(&before), Ok(()));
    for (index, fault) in faults.into_iter().enumerate() {
        let mut next = before.clone();
        fault(&mut next);
        assert!(next.check_follows(&before).is_err(), "fault {index}");
    }
}

/// Its predecessor recorded that nodes 6, 7 and 8 had taken the seats of 0, 1 and 2, and died.
fn successor() -> Leader {
    let (mut layout, former_voters) = (layout(6, 1), voters(&layout(6, 1)));
    for (name, entry) in registrations(9).iter().filter(|(_, entry)| entry.id.0 >= 6) {
        placement::enrol(&mut layout, name, entry);
        let segment = layout.new_segment(entry.id);
        let mut members = layout.groups[0].iter_mut();
        members.find(|member| member.voter.node.0 == entry.id.0 - 6).unwrap().voter = segment;
    }
    let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
    let marks = (0..9).map(|node| (NodeId(node), mark)).collect();
    let generation = Generation { number: 1, claim: 7 };
    let state = VolumeState { layout, marks, generation, former_voters, ..state() };
    Leader::new(at(0), state, registrations(9), FanOut::Direct, Default::default(), true)
}

/// Has `nodes` report and echo for half a second from `start`, with the generation that they have `stored`.
fn hear(leader: &mut Leader, start: u64, nodes: &[u64], stored: Generation) -> Vec<Action> {
    let mut actions = Vec::new();
    for now in (start..start + 500).step_by(10).map(at) {
        for &node in nodes {
            let boot = Boot { number: BootNumber(1), ..Boot::default() };
            let report = Report { boot, ..Report::default() };
            let echo = Ack { boot, round: leader.latest_round(), ..Ack::default() };
            let view = View { generation: stored, ..leader.view() };
            for body in [ReplyBody::Report(report), ReplyBody::Ack(echo)] {
                leader.handle_reply(now, Reply { from: NodeId(node), view, body });
            }
        }
        leader.tick(now);
        while let Some(action) = leader.poll_action() {
            if matches!(action, Action::Record(_)) {
                leader.handle_recorded(now);
            }
            actions.push(action);
        }
    }
    actions
}

#[test]
fn a_successor_that_finds_former_voters_neither_cuts_nor_assigns_until_four_have_the_generation() {
    let mut leader = successor();
    let generation = leader.state().generation;
    let assigns = |action: &Action| match action {
        Action::Send { frame, .. } => {
            matches!(codec::decode(frame), Ok(Request { body: RequestBody::Assign(_), .. }))
        }
        _ => false,
    };
    let mut actions = hear(&mut leader, 0, &[3, 4, 5, 6, 7, 8], generation);
    // Its disk is too full to store the generation.
    actions.extend(hear(&mut leader, 500, &[0, 3, 4, 5, 6, 7, 8], Generation::default()));
    assert!(!actions.iter().any(assigns) && leader.state().history.cuts().len() == 1);
    let blockage = leader.blockage(at(1000)).unwrap();
    assert_eq!(blockage.reason, Reason::FormerVotersMissing);
    assert_eq!(blockage.nodes, ["store-0", "store-1", "store-2"]);

    let actions = hear(&mut leader, 1000, &[0, 3, 4, 5, 6, 7, 8], generation);
    assert!(
        actions.iter().any(|it| matches!(it, Action::Record(it) if it.former_voters.is_empty()))
    );
    assert!(actions.iter().any(assigns));
    assert!(actions.iter().any(|it| matches!(it, Action::Open { cut } if cut.lsn == Lsn::ZERO)));
}

/// Nodes 0 and 1 may have been put back since they reported, and have committed with nodes 4 and 5.
#[test]
fn reports_count_only_if_their_nodes_still_answer_once_four_are_fenced() {
    for (later, is_cut) in [(&[2, 3][..], false), (&[1, 2, 3, 4], true)] {
        let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
        let marks = (0..6).map(|node| (NodeId(node), mark)).collect();
        let state = VolumeState { marks, ..state() };
        let mut leader =
            Leader::new(at(0), state, registrations(6), FanOut::Direct, Default::default(), true);
        hear(&mut leader, 0, &[0, 1], Generation::default());
        hear(&mut leader, 500, later, Generation::default());
        assert_eq!(leader.state().history.cuts().len() == 2, is_cut);
    }
}

#[test]
fn one_node_with_a_later_or_a_rival_generation_ends_the_claim() {
    for stored in [Generation { number: 2, claim: 7 }, Generation { number: 1, claim: 8 }] {
        let actions = hear(&mut successor(), 0, &[0], stored);
        let is_refuted =
            |it: &Action| matches!(it, Action::Refuted(old) if old.seen.generation == stored);
        assert!(actions.iter().any(is_refuted), "{stored:?}");
    }
}

/// Release 0.1.0 could replace three voters with only the other three knowing. Two of those may be old now.
#[test]
fn no_empty_disk_answers_for_a_voter_even_under_metadata_from_before_there_were_witnesses() {
    let recover = |state: VolumeState, is_emptied: bool| {
        let mut entries = registrations(6);
        if is_emptied {
            entries.get_mut("store-5").unwrap().id = NodeId(100);
        }
        let mut leader =
            Leader::new(at(0), state, entries, FanOut::Direct, Default::default(), true);
        let answering = Vec::from_iter(0..if is_emptied { 5 } else { 6 });
        for start in (0..5000).step_by(500) {
            hear(&mut leader, start, &answering, Generation::default());
        }
        leader.state().clone()
    };
    let early = VolumeState { store_mark: Some(7), ..state() };
    assert_eq!(recover(state(), true).history, state().history);
    let waiting = recover(recover(early.clone(), true), true);
    assert_eq!(waiting.history, early.history);
}

fn leader_of_unwitnessed_metadata(entries: &BTreeMap<String, Registration>) -> Leader {
    let early = VolumeState { store_mark: Some(7), ..state() };
    Leader::new(at(0), early, entries.clone(), FanOut::Direct, Default::default(), true)
}

#[test]
fn metadata_from_before_there_were_witnesses_opens_unaided_on_one_machine_once_every_node_answers()
{
    let entries = registrations(6);
    let mut leader = leader_of_unwitnessed_metadata(&entries);
    leader.list_all_nodes(entries.keys());
    for start in (0..5000).step_by(500) {
        hear(&mut leader, start, &[0, 1, 2, 3, 4], Generation::default());
    }
    assert_eq!(leader.state().history, state().history);
    for start in (5000..10000).step_by(500) {
        hear(&mut leader, start, &[0, 1, 2, 3, 4, 5], Generation::default());
    }
    assert_eq!((leader.state().history.cuts().len(), leader.state().store_mark), (2, None));
}

/// If all three that knew are restored with the metadata, every voter agrees with it. Only a node that it
/// does not name has the later commits.
#[test]
fn metadata_from_before_there_were_witnesses_needs_an_operators_word_if_it_may_lack_a_node() {
    for named_by in ["a registration", "the file", "nothing"] {
        let mut entries = registrations(6);
        let mut leader = leader_of_unwitnessed_metadata(&entries);
        if named_by == "a registration" {
            leader.list_all_nodes(entries.keys());
            leader.handle_registrations(registrations(7));
        } else if named_by == "the file" {
            leader.list_all_nodes(&["store-6".to_owned()]);
        }
        let answering = Vec::from_iter(0..6);
        let mut clock = (0..).step_by(500);
        for name in Vec::from_iter(entries.keys().cloned()) {
            for start in clock.by_ref().take(10) {
                hear(&mut leader, start, &answering, Generation::default());
            }
            assert_eq!(leader.state().history, state().history, "{name} has no word yet");
            let entry = entries.get_mut(&name).unwrap();
            entry.vouched_boot = Some(entry.boot);
            leader.handle_registrations(entries.clone());
        }
        for start in clock.take(10) {
            hear(&mut leader, start, &answering, Generation::default());
        }
        assert_eq!((leader.state().history.cuts().len(), leader.state().store_mark), (2, None));
    }
}

/// A leader of `nodes` nodes, each of which has restarted. Further ones may have `registered`.
fn leader_of_restarted(nodes: u64, registered: u64) -> Leader {
    let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
    let marks = (0..nodes).map(|node| (NodeId(node), mark)).collect();
    let state = VolumeState { layout: layout(nodes, 4), marks, ..state() };
    let mut fleet = registrations(registered);
    for entry in fleet.values_mut() {
        entry.boot = BootNumber(2);
    }
    Leader::new(at(0), state, fleet, FanOut::Direct, Default::default(), true)
}

/// No node echoes a round here, so a leader that doubts their restarts assigns them nothing.
fn believes_restarts(mut leader: Leader, out_of_touch: u64) -> bool {
    let nodes = Vec::from_iter(leader.state().layout.nodes.keys().copied());
    for now in (out_of_touch..out_of_touch + 500).step_by(10).map(at) {
        for &from in &nodes {
            let boot = Boot { number: BootNumber(2), ..Boot::default() };
            let continuity = Continuity { boots: 1, began_old: false };
            let body = ReplyBody::Report(Report { boot, continuity, ..Report::default() });
            leader.handle_reply(now, Reply { from, view: leader.view(), body });
        }
        leader.tick(now);
    }
    std::iter::from_fn(|| leader.poll_action()).any(|action| {
        let Action::Send { frame, .. } = action else { return false };
        matches!(codec::decode(&frame), Ok(Request { body: RequestBody::Assign(_), .. }))
    })
}

#[test]
fn a_leader_doubts_proven_restarts_from_when_a_successor_could_have_seated_a_stand_in() {
    let believes = |(nodes, millis)| believes_restarts(leader_of_restarted(nodes, nodes), millis);
    let cases = [(9, 1900), (9, 2100), (12, 900), (12, 1100)];
    assert_eq!(cases.map(believes), [true, false, true, false]);
}

#[test]
fn a_leader_that_has_proposed_a_tenth_node_counts_on_a_successor_who_finds_it() {
    let believes = |millis| {
        let mut leader = leader_of_restarted(9, 12);
        (0..500).step_by(10).for_each(|now| leader.tick(at(now)));
        assert_eq!(leader.state().layout.nodes.len(), 9);
        assert_eq!(leader.latest_state().layout.nodes.len(), 12);
        believes_restarts(leader, millis)
    };
    assert_eq!([900, 1100].map(believes), [true, false]);
}
