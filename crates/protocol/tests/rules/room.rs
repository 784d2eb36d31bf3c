//! What the leader takes storage's room to be.

use ledgerline_log::Epoch;
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::leader::Leader;
use ledgerline_protocol::message::{Ack, Boot, Health, Reply, ReplyBody};
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::{BootNumber, JournalPosition};
use ledgerline_protocol::{History, NodeId};

use crate::{at, layout, registrations};

const MB: u64 = 1 << 20;

/// The MB that may be added once node `i` has said that it has `spare[i]`, and only some answer any more.
fn room_with(spare: [u64; 6], answering: &[u64]) -> u64 {
    let health = |spare| Health {
        journal_bytes: 16 * MB,
        usable_bytes: (16 + spare) * MB,
        ..Health::default()
    };
    leader_told(spare.map(health), answering).room(at(1300)).for_growth / MB
}

fn leader_told(healths: [Health; 6], answering: &[u64]) -> Leader {
    let state = VolumeState {
        epoch: Epoch(1),
        leader: Default::default(),
        history: History::default(),
        layout: layout(6, 1),
        marks: Default::default(),
        durable: Default::default(),
        cluster: None,
        inherited_layout: None,
        rebuilt_from: None,
        generation: Default::default(),
        former_voters: Default::default(),
        store_mark: None,
        sealed: false,
    };
    let mut leader =
        Leader::new(at(0), state, registrations(6), FanOut::Direct, Default::default(), true);
    for (millis, node) in (0..6).map(|it| (1, it)).chain(answering.iter().map(|&it| (1300, it))) {
        let ack = Ack {
            boot: Boot {
                number: BootNumber(1),
                position: JournalPosition(0),
                author: BootNumber(0),
            },
            health: healths[node as usize],
            ..Ack::default()
        };
        let reply = Reply { from: NodeId(node), view: leader.view(), body: ReplyBody::Ack(ack) };
        leader.handle_reply(at(millis), reply);
    }
    leader
}

#[test]
fn a_disk_counts_as_full_only_if_it_refuses_for_lack_of_room_and_holds_a_copy() {
    for (disk_full, short_of_room) in [(true, false), (false, true), (true, true)] {
        let mut healths = [Health::default(); 6];
        healths[0] = Health { disk_full, short_of_room, ..Health::default() };
        let mut fleet = leader_told(healths, &[0, 1, 2, 3, 4, 5]).status(at(1300));
        assert_eq!(fleet.has_full_disk(), disk_full && short_of_room);
        fleet.storage.iter_mut().filter(|it| it.id == NodeId(0)).for_each(|it| it.segments = 0);
        assert!(!fleet.has_full_disk());
    }
}

#[test]
fn the_room_is_that_of_the_fourth_roomiest_copy_that_answers() {
    assert_eq!(room_with([1, 2, 3, 4, 5, 6], &[0, 1, 2, 3, 4, 5]), 3);
    assert_eq!(room_with([1, 2, 3, 4, 5, 6], &[0, 1, 2, 3]), 1);
}

#[test]
fn nearly_full_disks_do_not_gain_room_by_falling_silent() {
    assert_eq!(room_with([1, 2, 3, 4, 5, 5000], &[]), 3);
    assert_eq!(room_with([1, 2, 3, 4, 5, 5000], &[5]), 3);
}
