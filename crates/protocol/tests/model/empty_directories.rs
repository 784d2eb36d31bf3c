//! An empty directory answers for no disk (R9).
//!
//! The first four of six disks have acknowledged a commit, and then every machine has rebooted. While a leader
//! recovers, those disks are restored to old copies, unmounted, mounted again, destroyed and declared lost, in
//! any order. The leader reads the registrations at any moment. The shipped `Roster` and `Recovery` judge.

use ledgerline_host::Instant;
use ledgerline_log::{BatchHeader, Epoch, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::layout::{COPIES, WRITE_QUORUM};
use ledgerline_protocol::message::{Boot, Report, SegmentReport};
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::{BootNumber, History, JournalPosition, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::fleet::{layout, registrations};

const NOW: Instant = Instant::from_nanos(0);
const AFTER_ANY_GRACE: Instant = Instant::from_nanos(60_000_000_000);
const NEW_DISK: NodeId = NodeId(100);
/// Only the first so many nodes start on an empty directory, which keeps the check short.
const EMPTIED_NODES: usize = 2;
const KEPT: &str = "a cut keeps a commit that some disk still has";

#[derive(Clone, Copy)]
struct Scope {
    /// The rule is left out, so the leader takes a disk for lost once its node has started on another.
    empty_means_lost: bool,
}

/// What a node's registration says of its first disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    is_left: bool,
    is_condemned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_commit: bool,
    is_destroyed: bool,
    entry: Entry,
    /// The entry as the leader last read it.
    seen: Entry,
    /// Whether its reply to the leader had the commit.
    reply: Option<bool>,
}

type World = [Node; COPIES];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Restore,
    StartEmpty,
    Mount,
    Destroy,
    DeclareLost,
    ReadRegistration,
    Reply,
}

impl Scope {
    /// Says whether the cut keeps the commit, if recovery makes one.
    fn recover(&self, world: &World) -> Option<bool> {
        let (layout, mut history) = (layout(COPIES as u64, 1), History::default());
        history.push(Cut { epoch: Epoch(1), ..Cut::default() });
        let commit: Lsn = "1/1".parse().unwrap();
        let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
        let mut roster = Roster::new(NOW, &layout.nodes.keys().map(|&id| (id, mark)).collect());
        let (mut recovery, mut entries) = (Recovery::new(NOW, true), registrations(COPIES as u64));
        for (member, node) in layout.groups[0].iter().zip(world) {
            let disk = member.voter.node;
            let entry = entries.get_mut(&layout.nodes[&disk].name).unwrap();
            if node.seen.is_left {
                entry.id = NEW_DISK;
            }
            if node.seen.is_condemned || node.seen.is_left && self.empty_means_lost {
                entry.condemned.push(disk);
            }
            let Some(has_commit) = node.reply else { continue };
            let boot = Boot { number: BootNumber(2), ..Boot::default() };
            roster.check(NOW, disk, boot, JournalPosition(0));
            let header = BatchHeader { lsn: commit, previous: Lsn::ZERO, groups: 1 };
            let batches = Vec::from_iter(has_commit.then_some(header));
            let above = Vec::from_iter(has_commit.then_some(commit));
            let segment = SegmentReport { segment: member.voter.id, settled: Lsn::ZERO, above };
            let report = Report { boot, batches, segments: vec![segment], ..Report::default() };
            recovery.handle_report(disk, report);
        }
        roster.handle_registrations(&layout, &entries);
        let quorum = Quorum::default();
        let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
        [NOW, AFTER_ANY_GRACE].into_iter().find_map(|now| {
            recovery.advance(now, facts);
            recovery.cut().map(|cut| cut.lsn == commit)
        })
    }
}

impl Model for Scope {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![std::array::from_fn(|index| Node {
            has_commit: index < WRITE_QUORUM,
            ..Node::default()
        })]
    }

    fn actions(&self, _: &World, steps: &mut Vec<(usize, Step)>) {
        use Step::*;
        for index in 0..COPIES {
            steps.extend([(index, Restore), (index, Reply)]);
            if index < EMPTIED_NODES {
                let own = [StartEmpty, Mount, Destroy, DeclareLost, ReadRegistration];
                steps.extend(own.map(|step| (index, step)));
            }
        }
    }

    fn next_state(&self, world: &World, (index, step): (usize, Step)) -> Option<World> {
        let mut next = *world;
        let node = &mut next[index];
        match step {
            Step::Restore => node.has_commit = false,
            Step::StartEmpty => node.entry.is_left = true,
            Step::Mount if !node.is_destroyed => node.entry.is_left = false,
            Step::Destroy => (node.has_commit, node.is_destroyed) = (false, true),
            // The operator's word is true.
            Step::DeclareLost if node.is_destroyed => node.entry.is_condemned = true,
            Step::ReadRegistration => node.seen = node.entry,
            Step::Reply if !node.is_destroyed && !node.entry.is_left => {
                node.reply = Some(node.has_commit);
            }
            Step::Mount | Step::DeclareLost | Step::Reply => return None,
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |scope: &Self, world: &World| {
                !world.iter().any(|node| node.has_commit) || scope.recover(world) != Some(false)
            }),
            Property::sometimes("declare-lost ends the wait", |scope: &Self, world: &World| {
                world[0].reply.is_none() && scope.recover(world) == Some(true)
            }),
        ]
    }
}

#[test]
fn a_commit_is_kept_while_an_unmounted_disk_has_it() {
    Scope { empty_means_lost: false }.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn a_commit_is_lost_if_an_empty_directory_answers_for_its_disk() {
    let checker = Scope { empty_means_lost: true }.checker();
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().assert_any_discovery(KEPT);
}
