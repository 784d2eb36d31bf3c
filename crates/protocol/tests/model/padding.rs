//! Silent nodes across groups (R9), and why batches are not padded to spare the wait for them.
//!
//! Every fate of a group's six nodes is put to the shipped `Recovery`. Groups that share no node are
//! independent, so the few outcomes of that are then combined in every way, for a batch of each shape.
//! `journal/silent-nodes.md` draws the conclusions.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_host::Instant;
use ledgerline_log::{BatchHeader, Epoch, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::layout::{COPIES, Member, Segment, WRITE_QUORUM};
use ledgerline_protocol::message::{Boot, Report, SegmentReport};
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::{
    BootNumber, Geometry, History, JournalPosition, Layout, NodeId, SegmentId,
};

const NOW: Instant = Instant::from_nanos(0);
const AFTER_ANY_GRACE: Instant = Instant::from_nanos(60_000_000_000);
const GROUPS: usize = 4;
/// A padded batch has slices for this many groups at least.
const WIDTH: usize = 3;

/// What has become of a node since the first four of six acknowledged a slice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Silent,
    Lost,
    Running,
    Rebooted,
    RebootedAndPutBack,
}

/// What recovery makes of one group, if it has enough replies for any rule to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Outcome {
    /// It waits, and would not if the silent nodes were lost.
    awaits_silent: bool,
    /// Some replier has the slice.
    is_shown: bool,
    /// Some disk has it.
    survives: bool,
}

#[derive(Clone, Copy)]
enum Rule {
    /// Goes on once the graces have run out.
    IgnoreSilence,
    /// The shipped one.
    Wait,
    /// Waits only if the groups with a silent node could hide all that the next batch lacks.
    Pad,
    /// The same, but the added groups get only the header, which no cut needs.
    SendHeaders,
}

/// Whether the shipped recovery cuts on these replies, and if so whether it keeps the slice.
fn cut(fates: [Fate; COPIES]) -> Option<bool> {
    let voter = |node: usize| Segment { id: SegmentId(node as u32), node: NodeId(node as u64) };
    let layout = Layout {
        geometry: Geometry { stripe_groups: 1, group_pages: 1, is_clone: false },
        version: 0,
        nodes: BTreeMap::new(),
        groups: vec![std::array::from_fn(|node| Member::new(voter(node)))],
        next_segment: SegmentId(0),
    };
    let (mut history, lsn) = (History::default(), Lsn::first(Epoch(1)));
    history.push(Cut { epoch: Epoch(1), ..Cut::default() });
    let mark = Mark { position: JournalPosition(1), checked: true, ..Mark::default() };
    let mut roster = Roster::new(NOW, &(0..COPIES).map(|node| (voter(node).node, mark)).collect());
    let mut recovery = Recovery::new(NOW, true);
    for (index, fate) in fates.into_iter().enumerate().filter(|it| it.1 != Fate::Silent) {
        let Segment { id: segment, node } = voter(index);
        let position = JournalPosition(u64::from(fate != Fate::Lost));
        let number = BootNumber(u64::from(fate != Fate::Running));
        let boot = Boot { number, position, ..Boot::default() };
        roster.check(NOW, node, boot, position);
        let has_it = index < WRITE_QUORUM && fate != Fate::RebootedAndPutBack;
        let above = Vec::from_iter(has_it.then_some(lsn));
        let header = |&lsn| BatchHeader { lsn, previous: Lsn::ZERO, groups: 1 };
        let batches = above.iter().map(header).collect();
        let segments = vec![SegmentReport { segment, settled: Lsn::ZERO, above }];
        recovery.handle_report(node, Report { boot, batches, segments, ..Report::default() });
    }
    let quorum = Quorum::default();
    let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
    recovery.advance(NOW, facts);
    recovery.advance(AFTER_ANY_GRACE, facts);
    recovery.cut().map(|cut| cut.lsn == lsn)
}

fn every_choice<T: Copy, const N: usize>(of: &[T]) -> impl Iterator<Item = [T; N]> {
    let digit = move |number: usize, place: usize| number / of.len().pow(place as u32) % of.len();
    (0..of.len().pow(N as u32)).map(move |it| std::array::from_fn(|place| of[digit(it, place)]))
}

fn outcomes() -> Vec<Outcome> {
    use Fate::*;
    let outcome = |fates: [Fate; COPIES]| {
        let is_shown = cut(fates.map(|it| if it == Silent { Lost } else { it }))?;
        let survives =
            fates[..WRITE_QUORUM].iter().any(|it| !matches!(it, Lost | RebootedAndPutBack));
        Some(Outcome { awaits_silent: cut(fates).is_none(), is_shown, survives })
    };
    let all = every_choice(&[Silent, Lost, Running, Rebooted, RebootedAndPutBack]);
    Vec::from_iter(BTreeSet::from_iter(all.filter_map(outcome)))
}

/// An acknowledged batch, and what has become of each group since.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    groups: [Outcome; GROUPS],
    /// The groups that its records are in.
    data: [bool; GROUPS],
    /// Those and the ones that padding would add.
    padded: [bool; GROUPS],
}

impl Schedule {
    fn all() -> Vec<Self> {
        let (outcomes, mut all) = (outcomes(), Vec::new());
        let count = |set: [bool; GROUPS]| set.into_iter().filter(|&it| it).count();
        for data in every_choice(&[false, true]).filter(|&it| count(it) > 0) {
            let is_padding = |it: &[bool; GROUPS]| {
                count(*it) == count(data).max(WIDTH) && (0..GROUPS).all(|at| it[at] || !data[at])
            };
            for padded in every_choice(&[false, true]).filter(is_padding) {
                all.extend(every_choice(&outcomes).map(|groups| Self { groups, data, padded }));
            }
        }
        all
    }

    fn survives(&self, slices: [bool; GROUPS]) -> bool {
        (0..GROUPS).all(|at| !slices[at] || self.groups[at].survives)
    }

    /// Whether the volume opens without the batch.
    fn loses(&self, rule: Rule) -> bool {
        let slices = if matches!(rule, Rule::Pad) { self.padded } else { self.data };
        let is_found = |at: &usize| slices[*at] && self.groups[*at].is_shown;
        let (sent, found) =
            (slices.iter().filter(|&&it| it).count(), (0..GROUPS).filter(is_found).count());
        let hiding =
            (0..GROUPS).filter(|at| self.groups[*at].awaits_silent && !is_found(at)).count();
        let opens = match rule {
            Rule::IgnoreSilence => true,
            Rule::Wait => self.groups.iter().all(|it| !it.awaits_silent),
            // Without a slice there is no header to say how many were sent.
            Rule::Pad => hiding < if found == 0 { WIDTH } else { sent - found },
            Rule::SendHeaders => {
                let has_header = (0..GROUPS).any(|at| self.padded[at] && self.groups[at].is_shown);
                hiding < if has_header { sent - found } else { WIDTH }
            }
        };
        opens && found < sent
    }
}

#[test]
fn the_wait_loses_no_batch_whose_slices_survive_and_none_that_going_on_would_keep() {
    let schedules = Schedule::all();
    let whole = || schedules.iter().filter(|it| it.survives(it.data));
    assert!(whole().any(|it| it.loses(Rule::IgnoreSilence)));
    assert!(!whole().any(|it| it.loses(Rule::Wait)));
    assert!(schedules.iter().all(|it| !it.loses(Rule::Wait) || it.loses(Rule::IgnoreSilence)));
}

/// A batch is kept only whole, so each empty slice is one more way to lose it.
#[test]
fn padding_is_safe_while_its_empty_slices_survive_but_loses_batches_that_any_other_rule_keeps() {
    let schedules = Schedule::all();
    let lost = Vec::from_iter(schedules.iter().filter(|it| it.loses(Rule::Pad)));
    assert!(lost.iter().all(|it| !it.survives(it.padded)));
    let newly_lost = lost.iter().filter(|it| !it.loses(Rule::IgnoreSilence)).count();
    let by_rule = [Rule::IgnoreSilence, Rule::Wait, Rule::Pad]
        .map(|rule| schedules.iter().filter(|it| it.survives(it.data) && it.loses(rule)).count());
    println!("{} schedules; lost though the records survive: {by_rule:?}", schedules.len());
    println!("lost only with padding: {newly_lost}");
    assert!(newly_lost > 0);
}

/// The disks that have the header can be put back like those that have the slice.
#[test]
fn sending_headers_loses_fewer_batches_than_going_on_but_some_that_a_silent_disk_still_has() {
    let schedules = Schedule::all();
    let lost = Vec::from_iter(schedules.iter().filter(|it| it.loses(Rule::SendHeaders)));
    assert!(lost.iter().all(|it| it.loses(Rule::IgnoreSilence)));
    let needlessly = Vec::from_iter(lost.iter().filter(|it| it.survives(it.data)));
    println!("lost though the records survive: {}", needlessly.len());
    assert!(!needlessly.is_empty() && needlessly.iter().all(|it| !it.loses(Rule::Wait)));
}
