//! Values that are well encoded and cannot be true.

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::codec::{decode_metadata as decode, encode_metadata as encode};
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::holder::{Action, Holder};
use ledgerline_protocol::message::{Answer, Boot, Reply, Report};
use ledgerline_protocol::metadata::{Mark, VolumeState};
use ledgerline_protocol::relay::FanOut;
use ledgerline_protocol::{History, NodeId};

use crate::{at, layout, lsn, registrations};

pub fn state() -> VolumeState {
    let mut history = History::default();
    history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, nonce: 0, digest: 0 });
    let (holder, marks) = (Default::default(), BTreeMap::new());
    VolumeState {
        epoch: Epoch(2),
        holder,
        history,
        layout: layout(6, 2),
        marks,
        durable: Default::default(),
        cluster: None,
        inherited_layout: None,
        rebuilt_from: None,
        generation: Default::default(),
        former_voters: Default::default(),
        store_mark: None,
        sealed: false,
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
    let cut_in_its_own_epoch = vec![Cut { epoch: Epoch(1), at: lsn("1/1"), nonce: 0, digest: 0 }];
    assert!(decode::<History>(&encode(&cut_in_its_own_epoch)).is_err());
}

#[test]
fn a_report_of_batches_that_cannot_yet_exist_does_not_move_the_cut() {
    // No disk is doubtful, so that recovery does not wait for the sixth.
    let mark = Mark { boot: 1, checked: true, ..Mark::default() };
    let state = VolumeState { marks: (0..6).map(|node| (NodeId(node), mark)).collect(), ..state() };
    let mut holder =
        Holder::new(at(0), state, registrations(6), FanOut::Direct, Default::default(), true);
    for node in 0..6 {
        let durable = lsn(if node == 0 { "2/1" } else { "1/5" });
        let report = Report {
            boot: Boot { number: 1, position: 0, author: 0 },
            durable,
            ..Report::default()
        };
        let reply = Reply { from: NodeId(node), view: holder.view(), body: Answer::Report(report) };
        holder.handle_reply(at(1), reply);
    }
    let mut cuts = Vec::new();
    for millis in (2..3000).step_by(10) {
        holder.tick(at(millis));
        while let Some(action) = holder.poll_action() {
            if let Action::Record(next) = action {
                cuts.push(next.history.last_cut());
                holder.handle_recorded(at(millis));
            }
        }
    }
    assert_eq!(cuts.last(), Some(&lsn("1/5")));
}
