//! Puts what a model leader knows to the shipped state machines, and returns what they decide.
//!
//! They are rebuilt for each question, so that the model's own state stays plain data that can be
//! sorted. Without that symmetry, six nodes would be out of reach.

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, GroupId};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::membership::Changes;
use ledgerline_protocol::fleet::roster::{Roster, Verdict};
use ledgerline_protocol::layout::{Member, Segment};
use ledgerline_protocol::message::{Boot, Progress, Report, SegmentReport};
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::{BootNumber, JournalPosition};
use ledgerline_protocol::{DurablePoint, Geometry, History, Layout, NodeId, SegmentId};

use crate::world::{BatchNo, Change, MAX_GROUPS, Node, Past, Phase, Points, World};

const NOW: Instant = Instant::from_nanos(0);
const AFTER_ANY_GRACE: Instant = Instant::from_nanos(60_000_000_000);

fn segment(node: usize, group: usize) -> Segment {
    Segment { id: SegmentId((node * MAX_GROUPS + group) as u32), node: NodeId(node as u64) }
}

pub fn tails(world: &World, batch: BatchNo) -> Tails {
    let groups = world.tails(batch)[..world.groups].iter().map(|&slice| world.lsn(slice)).collect();
    Tails { lsn: world.lsn(batch), groups }
}

/// Nodes are sorted by part, so the one that leaves is the sixth, and the learner the seventh.
fn layout(world: &World, swapped: bool) -> Layout {
    let member = |group, index| match (index, world.nodes.len()) {
        (5, 7) if swapped => Member::new(segment(6, group)),
        (5, 7) => {
            Member { voter: segment(5, group), learner: Some(segment(6, group)), standby: None }
        }
        _ => Member::new(segment(index, group)),
    };
    Layout {
        geometry: Geometry { stripe_groups: world.groups as u32, group_pages: 1, is_clone: false },
        version: 0,
        nodes: BTreeMap::new(),
        groups: (0..world.groups)
            .map(|group| std::array::from_fn(|index| member(group, index)))
            .collect(),
        next_segment: SegmentId(0),
    }
}

/// One leader's knowledge.
struct Mind {
    layout: Layout,
    /// What it would record next.
    next: Layout,
    quorum: Quorum,
}

fn mind(world: &World, leader: usize) -> Mind {
    let change = world.leaders[leader].change;
    let layout = layout(world, change == Change::Done);
    let (mut next, mut quorum) = (layout.clone(), Quorum::default());
    quorum.set_layout(&layout);
    for (index, node) in world.nodes.iter().enumerate() {
        for group in 0..world.groups {
            let Segment { id, node: from } = segment(index, group);
            quorum.handle_progress(
                from,
                Progress { segment: id, complete: world.lsn(node.acknowledged[leader][group]) },
            );
        }
    }
    if let Change::Joint { target } | Change::Proposed { target, .. } = change {
        Changes::default().advance(
            NOW,
            &mut next,
            &mut quorum,
            &tails(world, target),
            &Tails::default(),
            |_| false,
        );
    }
    Mind { layout, next, quorum }
}

pub fn may_swap(world: &World, leader: usize) -> bool {
    mind(world, leader).next == layout(world, true)
}

pub fn next_durable(world: &World, leader: usize) -> Option<BatchNo> {
    let Phase::Open { durable } = world.leaders[leader].phase else { return None };
    let (number, batch) = world.next_batch(leader, durable)?;
    let mut quorum = mind(world, leader).quorum;
    quorum.expect(
        batch.lsn,
        (0..world.groups as u32)
            .filter(|group| batch.groups >> group & 1 == 1)
            .map(GroupId)
            .collect(),
    );
    quorum.poll_durable().map(|_| number)
}

pub fn cut(world: &World, leader: usize) -> Option<Tails> {
    let reports = |node: usize| world.nodes[node].reported[leader];
    let fencing = world.leaders[leader].phase == Phase::Fencing;
    fencing.then(|| recover(world, leader, reports, |recovery, _| recovery.cut().cloned()))?
}

pub fn may_record(world: &World, leader: usize, cut: BatchNo) -> bool {
    // These reports merely bring a fresh recovery back to the cut that it had made.
    let reports = |_| Some((world.tails(cut), cut));
    recover(world, leader, reports, |recovery, facts| recovery.poll_record(facts).is_some())
}

fn recover<T>(
    world: &World,
    leader: usize,
    reports: impl Fn(usize) -> Option<(Points, BatchNo)>,
    ask: impl FnOnce(&mut Recovery, Facts<'_>) -> T,
) -> T {
    let history: History = world.history(world.leaders[leader].history_len);
    let mark = |node: &Node| {
        let marked = if let Past::PutBackWithMemory(points) = node.past { points } else { [0; _] };
        Mark { checked: true, position: JournalPosition(position(marked)), ..Mark::default() }
    };
    let marks = (0..).map(NodeId).zip(world.nodes.iter().map(mark));
    let mut roster = Roster::new(NOW, &marks.collect());
    let mut recovery = Recovery::new(NOW, true);
    for node in 0..world.nodes.len() {
        if let Some((complete, told)) = reports(node) {
            let (id, report) = (NodeId(node as u64), report(world, node, complete, told));
            if roster.check(NOW, id, report.boot, report.position) == Verdict::Sound {
                recovery.handle_report(id, report);
            }
        }
    }
    let Mind { layout, quorum, .. } = mind(world, leader);
    let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
    recovery.advance(NOW, facts);
    if recovery.cut().is_none() {
        recovery.advance(AFTER_ANY_GRACE, facts);
    }
    ask(&mut recovery, facts)
}

/// A journal position, which rises with each slice.
fn position(complete: Points) -> u64 {
    complete.iter().copied().map(u64::from).sum()
}

fn report(world: &World, node: usize, complete: Points, told: BatchNo) -> Report {
    let number = u64::from(world.nodes[node].past == Past::BootedOnOldDisk);
    let mut report = Report {
        boot: Boot { number: BootNumber(number), ..Boot::default() },
        position: JournalPosition(position(complete)),
        durable: world.lsn(told),
        digest: DurablePoint::of(&tails(world, told)).digest,
        ..Report::default()
    };
    for (group, &last) in complete[..world.groups].iter().enumerate() {
        let mut above: Vec<BatchNo> =
            world.chain(group, last).take_while(|&slice| slice > told).collect();
        above.reverse();
        let settled = world.chain(group, last).find(|&slice| slice <= told).unwrap_or(0);
        report.batches.extend(above.iter().filter_map(|&slice| world.batch(slice)).map(|batch| {
            BatchHeader {
                lsn: batch.lsn,
                previous: world.lsn(batch.previous),
                groups: batch.groups.count_ones(),
            }
        }));
        let above = above.into_iter().map(|slice| world.lsn(slice)).collect();
        report.segments.push(SegmentReport {
            segment: segment(node, group).id,
            settled: world.lsn(settled),
            above,
        });
    }
    report
}
