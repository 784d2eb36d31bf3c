//! What grows with a volume's life must still fit in a message.

use std::collections::BTreeMap;

use ledgerline_host::MAX_MESSAGE_BYTES;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::history::{Cut, KEPT_CUTS};
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::metadata::VolumeState;

use crate::{at, layout, registrations};

/// A volume of 0.1.0 has all its cuts until its first recovery.
#[test]
fn fences_with_a_long_history_reach_every_node_of_a_large_fleet() {
    fence(history_of(60_000), 240);
}

#[test]
fn a_fence_fits_a_message_after_any_number_of_failovers() {
    let mut history = history_of(2_000_000);
    history.forget_old(KEPT_CUTS, []);
    fence(history, 6);
}

fn history_of(failovers: u32) -> History {
    let mut history = History::default();
    for epoch in 1..=failovers {
        history.push(Cut {
            epoch: Epoch(epoch + 1),
            at: Lsn::first(Epoch(epoch)),
            nonce: u64::MAX,
            ..Cut::default()
        });
    }
    history
}

fn fence(history: History, nodes: u64) {
    let cuts = history.cuts().len() as u64;
    let state = VolumeState {
        epoch: Epoch(history.length() + 2),
        leader: Default::default(),
        history,
        layout: layout(nodes, 40),
        marks: BTreeMap::new(),
        cluster: None,
        generation: Default::default(),
        former_voters: Default::default(),
        store_mark: None,
        sealed: false,
        durable: Default::default(),
        inherited_layout: None,
        rebuilt_from: None,
    };
    let mut leader =
        Leader::new(at(0), state, registrations(nodes), FanOut::Relays, Default::default(), false);
    let mut sent = 0;
    while let Some(action) = leader.poll_action() {
        if let Action::Send { frame, .. } = action {
            assert!(frame.len() <= MAX_MESSAGE_BYTES, "a frame of {} bytes", frame.len());
            sent += frame.len() as u64;
        }
    }
    assert!(sent > 20 * nodes * cuts);
}
