//! What grows with a volume's life must still fit in a message.

use std::collections::BTreeMap;

use ledgerline_host::MAX_MESSAGE_BYTES;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::holder::{Action, Holder};
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::relay::FanOut;

use crate::{at, layout, registrations};

#[test]
fn fences_with_a_long_history_reach_every_node_of_a_large_fleet() {
    fence_after(60_000, 240);
}

/// A known issue (W261): the history is never pruned, and a fence carries all of it.
#[test]
#[should_panic(expected = "a frame of")]
fn a_fence_fits_a_message_after_any_number_of_failovers() {
    fence_after(2_000_000, 6);
}

fn fence_after(failovers: u32, nodes: u64) {
    let mut history = History::default();
    for epoch in 1..=failovers {
        history.push(Cut {
            epoch: Epoch(epoch + 1),
            at: Lsn::first(Epoch(epoch)),
            nonce: u64::MAX,
            digest: Default::default(),
        });
    }
    let state = VolumeState {
        epoch: Epoch(failovers + 2),
        holder: Default::default(),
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
    let mut holder =
        Holder::new(at(0), state, registrations(nodes), FanOut::Relays, Default::default(), false);
    let mut sent = 0;
    while let Some(action) = holder.poll_action() {
        if let Action::Send { frame, .. } = action {
            assert!(frame.len() <= MAX_MESSAGE_BYTES, "a frame of {} bytes", frame.len());
            sent += frame.len() as u64;
        }
    }
    assert!(sent > 20 * nodes * u64::from(failovers));
}
