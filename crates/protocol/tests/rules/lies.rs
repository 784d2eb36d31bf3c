//! Values that are well encoded and cannot be true.

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::codec::{decode_metadata as decode, encode_metadata as encode};
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::message::{Ack, Boot, Reply, ReplyBody, Report};
use ledgerline_protocol::metadata::{Mark, VolumeState};
use ledgerline_protocol::recovery::cut::{Reports, find_cut};
use ledgerline_protocol::{BootNumber, History, JournalPosition, NodeId};

use crate::fleet::new_volume;
use crate::{at, layout, lsn, registrations};

pub fn state() -> VolumeState {
    let mut history = History::default();
    history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, ..Cut::default() });
    let (leader, marks) = (Default::default(), BTreeMap::new());
    VolumeState { epoch: Epoch(2), leader, history, marks, ..new_volume(layout(6, 2)) }
}

/// These nodes echo the leader's latest round, in their first boots.
pub fn echo(leader: &mut Leader, millis: u64, nodes: &[u64], position: JournalPosition) {
    for &node in nodes {
        let boot = Boot { number: BootNumber(1), ..Boot::default() };
        let ack = Ack { boot, position, round: leader.latest_round(), ..Ack::default() };
        let reply = Reply { from: NodeId(node), view: leader.view(), body: ReplyBody::Ack(ack) };
        leader.handle_reply(at(millis), reply);
    }
}

#[test]
fn a_volume_that_contradicts_itself_does_not_decode() {
    assert_eq!(decode(&encode(&state())), Ok(state()));
    let spoilers: [fn(&mut VolumeState); 6] = [
        |state| state.layout.groups[0][0].voter.node = NodeId(99),
        |state| state.layout.groups[0][0] = state.layout.groups[1][0],
        |state| state.layout.geometry.stripe_groups = 0,
        |state| state.layout.geometry.group_pages = 1 << 63,
        |state| state.epoch = Epoch(0),
        |state| state.epoch = Epoch(u32::MAX),
    ];
    for spoil in spoilers {
        let mut state = state();
        spoil(&mut state);
        assert!(decode::<VolumeState>(&encode(&state)).is_err(), "{state:?}");
    }
    let cut_in_its_own_epoch = vec![Cut { epoch: Epoch(1), at: lsn("1/1"), ..Cut::default() }];
    assert!(decode::<History>(&encode(&cut_in_its_own_epoch)).is_err());
}

#[test]
fn a_report_of_batches_that_cannot_yet_exist_does_not_move_the_cut() {
    // No disk is doubtful, so that recovery does not wait for the sixth.
    let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
    let state = VolumeState { marks: (0..6).map(|node| (NodeId(node), mark)).collect(), ..state() };
    let mut leader =
        Leader::new(at(0), state, registrations(6), FanOut::Direct, Default::default(), true);
    for node in 0..6 {
        let durable = lsn(if node == 0 { "2/1" } else { "1/5" });
        let report = Report {
            boot: Boot {
                number: BootNumber(1),
                position: JournalPosition(0),
                author: BootNumber(0),
            },
            durable,
            ..Report::default()
        };
        let reply =
            Reply { from: NodeId(node), view: leader.view(), body: ReplyBody::Report(report) };
        leader.handle_reply(at(1), reply);
    }
    let mut cuts = Vec::new();
    for millis in (2..3000).step_by(10) {
        leader.tick(at(millis));
        echo(&mut leader, millis, &[0, 1, 2, 3, 4, 5], JournalPosition(0));
        while let Some(action) = leader.poll_action() {
            if let Action::Record(next) = action {
                cuts.push(next.history.last_cut());
                leader.handle_recorded(at(millis));
            }
        }
    }
    assert_eq!(cuts.last(), Some(&lsn("1/5")));
}

#[test]
fn a_digest_in_a_report_of_no_durable_point_does_not_tear_a_new_volume() {
    let reports = Reports::from([(NodeId(0), Report { digest: 7, ..Report::default() })]);
    let found = find_cut(&layout(6, 1), &Default::default(), Default::default(), &reports);
    assert_eq!(found.torn_at, None);
}
