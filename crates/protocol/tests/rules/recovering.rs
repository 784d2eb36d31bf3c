//! The cut, the order of recovery's steps (R7), and which disks are believed (R9).

use std::collections::BTreeMap;

use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::{Roster, Verdict};
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::{Ack, Boot, Progress, Report, SegmentReport};
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::cut::Tear;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::trust::votes::Shortfall;
use ledgerline_protocol::{BootNumber, DurablePoint, History, JournalPosition, Layout, NodeId};

use crate::{at, layout, lsn, registrations};

const CHECKED: Boot =
    Boot { number: BootNumber(1), position: JournalPosition(0), author: BootNumber(0) };
const RESTARTED: Boot =
    Boot { number: BootNumber(2), position: JournalPosition(10), author: BootNumber(1) };
/// Six nodes and two groups. Epoch 1 wrote 1/1 to both groups, 1/2 to group 0, and 1/3 to group 1.
struct Script {
    layout: Layout,
    history: History,
    roster: Roster,
    quorum: Quorum,
    recovery: Recovery,
    /// What the nodes that report from now on have been told.
    told: DurablePoint,
}
impl Script {
    fn new() -> Self {
        let (layout, mut history, mut quorum) =
            (layout(6, 2), History::default(), Quorum::default());
        history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, ..Cut::default() });
        quorum.set_layout(&layout);
        let marks = layout.nodes.keys().map(|&node| {
            (
                node,
                Mark {
                    position: JournalPosition(10),
                    boot: BootNumber(1),
                    checked: true,
                    author: BootNumber(1),
                    ..Mark::default()
                },
            )
        });
        Self {
            roster: Roster::new(at(0), &marks.collect()),
            layout,
            history,
            quorum,
            recovery: Recovery::new(at(0), false),
            told: DurablePoint::default(),
        }
    }

    /// The node reports these slices of each group.
    fn report(&mut self, millis: u64, node: u64, boot: Boot, slices: [&[&str]; 2]) {
        let node = NodeId(node);
        assert_eq!(self.roster.check(at(millis), node, boot, JournalPosition(10)), Verdict::Sound);
        let mut report = Report {
            attempt: self.recovery.wants_report(node).unwrap_or(0),
            boot,
            durable: self.told.lsn,
            digest: self.told.digest,
            ..Report::default()
        };
        for (members, slices) in self.layout.groups.iter().zip(slices) {
            let segment = members.iter().find(|member| member.voter.node == node).unwrap().voter.id;
            let above: Vec<Lsn> = slices.iter().map(|text| lsn(text)).collect();
            report.batches.extend(above.iter().map(|&lsn| match lsn.sequence() {
                1 => BatchHeader { lsn, previous: Lsn::ZERO, groups: 2 },
                _ => BatchHeader { lsn, previous: Lsn(lsn.0 - 1), groups: 1 },
            }));
            self.quorum.handle_progress(
                node,
                Progress { segment, complete: above.last().copied().unwrap_or_default() },
            );
            report.segments.push(SegmentReport { segment, settled: Lsn::ZERO, above });
        }
        self.recovery.handle_report(node, report);
    }

    fn ask<T>(&mut self, millis: u64, question: impl FnOnce(&mut Recovery, Facts<'_>) -> T) -> T {
        let facts = Facts {
            layout: &self.layout,
            history: &self.history,
            roster: &self.roster,
            quorum: &self.quorum,
        };
        self.recovery.advance(at(millis), facts);
        question(&mut self.recovery, facts)
    }

    fn cut(&mut self, millis: u64) -> Option<Tails> {
        self.ask(millis, |recovery, _| recovery.cut().cloned())
    }
}
fn cut_of(reports: [[&[&str]; 2]; 3]) -> Tails {
    let mut script = Script::new();
    (0..).zip(reports).for_each(|(node, slices)| script.report(0, node, CHECKED, slices));
    script.cut(0).unwrap()
}
#[test]
fn the_cut_takes_slices_from_whichever_replier_has_them() {
    let cut = cut_of([[&["1/1", "1/2"], &[]], [&[], &["1/1", "1/3"]], [&[], &[]]]);
    assert_eq!(cut, Tails { lsn: lsn("1/3"), groups: vec![lsn("1/2"), lsn("1/3")] });
}
#[test]
fn an_idle_group_is_told_from_a_lost_slice() {
    assert_eq!(
        cut_of([[&["1/1", "1/2"], &["1/1"]]; 3]).lsn,
        lsn("1/2"),
        "group 1 had no part in 1/2"
    );
    assert_eq!(cut_of([[&["1/1", "1/2"], &[]]; 3]).lsn, Lsn::ZERO, "group 1 lost its part in 1/1");
}
#[test]
fn a_batch_after_one_that_is_wholly_lost_is_not_taken() {
    let cut = cut_of([[&["1/1"], &["1/1", "1/3"]]; 3]);
    assert_eq!(cut, Tails { lsn: lsn("1/1"), groups: vec![lsn("1/1"); 2] });
}
/// Group 1's part of 1/1 is on no replier's disk, so some of those are old.
#[test]
fn no_cut_starts_from_a_durable_point_until_the_repliers_have_all_its_slices() {
    let whole = Tails { lsn: lsn("1/2"), groups: vec![lsn("1/2"), lsn("1/1")] };
    for is_recorded in [false, true] {
        let mut script = Script::new();
        if is_recorded {
            script.recovery.set_recorded(DurablePoint::of(&whole));
        } else {
            script.told = DurablePoint::of(&whole);
        }
        (0..5).for_each(|node| script.report(0, node, CHECKED, [&["1/1", "1/2"], &[]]));
        assert_eq!(script.cut(500), None);
        let unfenced = script.ask(500, |recovery, facts| recovery.unfenced(facts));
        assert_eq!(unfenced[&GroupId(1)], Shortfall::BelowApplied);

        script.told = DurablePoint::default();
        script.report(500, 5, CHECKED, [&[], &["1/1"]]);
        assert_eq!(script.cut(500).as_ref(), Some(&whole));
    }
}
#[test]
fn a_word_for_one_tear_does_not_open_the_volume_on_disks_that_lack_more_of_that_point() {
    let whole = Tails { lsn: lsn("1/2"), groups: vec![lsn("1/2"), lsn("1/1")] };
    let recover = |slices: [&[&str]; 2], accepted| {
        let mut script = Script::new();
        script.told = DurablePoint::of(&whole);
        script.recovery.set_accepted_tear(accepted);
        (0..6).for_each(|node| script.report(0, node, CHECKED, slices));
        (script.cut(0), script.recovery.tear())
    };
    let (_, first) = recover([&["1/1", "1/2"], &[]], None);
    let (cut, second) = recover([&["1/1"], &[]], first);
    assert_eq!((cut, second.unwrap().at), (None, first.unwrap().at));
    assert!(recover([&["1/1"], &[]], second).0.is_some());
}
#[test]
fn a_torn_point_is_cut_from_only_if_it_is_the_accepted_one_and_every_disk_has_reported() {
    let whole = Tails { lsn: lsn("1/2"), groups: vec![lsn("1/2"), lsn("1/1")] };
    let torn = Tails { lsn: lsn("1/2"), groups: vec![lsn("1/2"), Lsn::ZERO] };
    let tear = Tear { at: whole.lsn, digest: DurablePoint::of(&torn).digest };
    let slices: [&[&str]; 2] = [&["1/1", "1/2"], &[]];
    let mut script = Script::new();
    script.told = DurablePoint::of(&whole);
    script.recovery.set_accepted_tear(Some(tear));
    (0..5).for_each(|node| script.report(0, node, CHECKED, slices));
    assert_eq!((script.cut(0), script.recovery.tear()), (None, None));

    script.report(0, 5, CHECKED, slices);
    for accepted in [None, Some(Tear { at: lsn("1/1"), ..tear })] {
        script.recovery.set_accepted_tear(accepted);
        assert_eq!((script.cut(0), script.recovery.tear()), (None, Some(tear)));
    }
    script.recovery.set_accepted_tear(Some(tear));
    assert_eq!(script.cut(0).as_ref(), Some(&torn));
    assert!(script.recovery.is_torn());

    // Once it is recorded, the next recovery is an ordinary one, whatever the nodes were told before.
    let (mut script, digest) = (Script::new(), DurablePoint::of(&torn).digest);
    script.told = DurablePoint::of(&whole);
    script.history.push(Cut { epoch: Epoch(2), at: torn.lsn, digest, ..Cut::default() });
    (0..3).for_each(|node| script.report(0, node, CHECKED, slices));
    assert_eq!(script.cut(0), Some(torn));
    assert!(!script.recovery.is_torn());
}
/// Rebuilt metadata has only the history, and the nodes may know no more than that either.
#[test]
fn the_last_cut_is_checked_against_its_digest_like_any_durable_point() {
    let whole = Tails { lsn: lsn("1/1"), groups: vec![lsn("1/1"); 2] };
    let (mut script, digest) = (Script::new(), DurablePoint::of(&whole).digest);
    script.history.push(Cut { epoch: Epoch(2), at: whole.lsn, digest, ..Cut::default() });
    (0..5).for_each(|node| script.report(0, node, CHECKED, [&["1/1"], &[]]));
    assert_eq!(script.cut(0), None);
    script.report(0, 5, CHECKED, [&[], &["1/1"]]);
    assert_eq!(script.cut(0), Some(whole));
}
#[test]
fn a_durable_point_that_an_older_build_stored_without_a_digest_is_believed() {
    let mut script = Script::new();
    script.told = DurablePoint { lsn: lsn("1/1"), digest: 0 };
    (0..3).for_each(|node| script.report(0, node, CHECKED, [&["1/1"], &["1/1"]]));
    assert_eq!(script.cut(0), Some(Tails { lsn: lsn("1/1"), groups: vec![lsn("1/1"); 2] }));
}
#[test]
fn recovery_waits_for_three_then_copies_to_four_then_records_and_opens() {
    let mut script = Script::new();
    let first: [&[&str]; 2] = [&["1/1"], &["1/1"]];
    (0..2).for_each(|node| script.report(0, node, CHECKED, first));
    assert_eq!(script.cut(100), None);
    script.report(100, 2, CHECKED, first);
    assert_eq!(
        script.ask(100, Recovery::poll_record),
        None,
        "three copies are not enough to record"
    );
    script.report(200, 3, CHECKED, first);
    assert_eq!(script.ask(200, Recovery::poll_record), Some(lsn("1/1")));
    assert!(script.recovery.poll_open().is_none());
    script.recovery.handle_recorded();
    assert!(script.recovery.poll_open().is_some());
}
/// A group in which the cut has no slice is held by any disk, but the commit may have been its first.
#[test]
fn a_cut_waits_for_the_report_of_its_fourth_copy_and_takes_in_what_that_has() {
    let mut script = Script::new();
    (0..3).for_each(|node| script.report(0, node, CHECKED, [&[], &[]]));
    assert_eq!(script.ask(0, Recovery::poll_record), None);
    let first: [&[&str]; 2] = [&["1/1"], &["1/1"]];
    (3..6).for_each(|node| script.report(10, node, CHECKED, first));
    assert_eq!(script.ask(10, Recovery::poll_record), None, "three copies are not enough");
    script.report(20, 0, CHECKED, first);
    assert_eq!(script.ask(20, Recovery::poll_record), Some(lsn("1/1")));
}
#[test]
fn recovery_starts_over_when_the_only_copy_of_a_kept_batch_dies() {
    let mut script = Script::new();
    script.report(0, 0, CHECKED, [&["1/1"], &["1/1"]]);
    (1..4).for_each(|node| script.report(0, node, CHECKED, [&[], &[]]));
    assert_eq!(script.cut(0).unwrap().lsn, lsn("1/1"));
    assert_eq!(script.cut(1500), None);
    (1..4).for_each(|node| script.report(1500, node, CHECKED, [&[], &[]]));
    assert_eq!(script.cut(1500).unwrap().lsn, Lsn::ZERO);
}
/// Node 0 alone has 1/1, and nobody ever copies it. So many nodes answer throughout, and so many of
/// those also answer a second fence. Returns the cut that is recorded, and the one in hand at the end.
fn cuts_while_nothing_is_copied(answering: u64, reporting: u64, durable: Lsn) -> [Option<Lsn>; 2] {
    let (mut script, mut recorded) = (Script::new(), None);
    script.recovery.handle_durable(durable);
    for millis in (0..9000).step_by(100) {
        for node in 0..answering {
            assert_eq!(
                script.roster.check(at(millis), NodeId(node), CHECKED, JournalPosition(10)),
                Verdict::Sound
            );
            if millis == 0 || node < reporting {
                script.report(
                    millis,
                    node,
                    CHECKED,
                    if node == 0 { [&["1/1"]; 2] } else { [&[]; 2] },
                );
            }
        }
        recorded = recorded.or(script.ask(millis, Recovery::poll_record));
    }
    [recorded, script.cut(9000).map(|cut| cut.lsn)]
}
#[test]
fn a_batch_that_does_not_get_copied_is_cut_if_the_other_reports_suffice() {
    assert_eq!(cuts_while_nothing_is_copied(5, 5, Lsn::ZERO), [Some(Lsn::ZERO); 2]);
}
#[test]
fn a_batch_that_may_have_been_acknowledged_is_kept_however_long_it_takes_to_copy() {
    let cases = [(4, 4, Lsn::ZERO), (5, 4, Lsn::ZERO), (5, 3, Lsn::ZERO), (6, 6, lsn("1/1"))];
    for (answering, reporting, durable) in cases {
        let cuts = cuts_while_nothing_is_copied(answering, reporting, durable);
        assert_eq!(cuts, [None, Some(lsn("1/1"))], "{answering} answer, {reporting} report");
    }
}
#[test]
fn a_node_that_restarted_unseen_needs_a_fourth_reply_or_an_operator() {
    let doubtful = || {
        let mut script = Script::new();
        (0..)
            .zip([RESTARTED, CHECKED, CHECKED])
            .for_each(|(node, boot)| script.report(0, node, boot, [&[], &[]]));
        let unfenced = script.ask(500, |recovery, facts| recovery.unfenced(facts));
        assert_eq!(
            unfenced,
            BTreeMap::from([0, 1].map(|group| (GroupId(group), Shortfall::Doubtful)))
        );
        script
    };
    let mut script = doubtful();
    script.report(500, 3, CHECKED, [&["1/1"], &["1/1"]]);
    assert_eq!(script.cut(500), None, "it takes all that come within the grace");
    assert_eq!(script.cut(700).unwrap().lsn, lsn("1/1"));

    let (mut script, mut vouched) = (doubtful(), registrations(6));
    vouched.get_mut("store-0").unwrap().vouched_boot = Some(RESTARTED.number);
    script.roster.handle_registrations(&script.layout, &vouched);
    assert!(script.cut(500).is_some());
}
#[test]
fn a_rolled_back_disk_is_condemned_for_good_and_an_old_boot_is_not_heard() {
    let (mut roster, node) = (Script::new().roster, NodeId(0));
    assert_eq!(roster.check(at(0), node, CHECKED, JournalPosition(20)), Verdict::Sound);
    assert_eq!(
        roster.check(
            at(1),
            node,
            Boot { number: BootNumber(2), position: JournalPosition(20), author: BootNumber(1) },
            JournalPosition(25)
        ),
        Verdict::Sound
    );
    assert_eq!(roster.check(at(2), node, CHECKED, JournalPosition(30)), Verdict::Outdated);
    assert_eq!(
        roster.check(
            at(3),
            node,
            Boot { number: BootNumber(3), position: JournalPosition(24), author: BootNumber(2) },
            JournalPosition(99)
        ),
        Verdict::Condemned
    );
    assert_eq!(
        roster.check(
            at(4),
            node,
            Boot { number: BootNumber(4), position: JournalPosition(99), author: BootNumber(3) },
            JournalPosition(99)
        ),
        Verdict::Condemned
    );
}
#[test]
fn the_verdict_on_a_copy_does_not_fall_on_the_disk_at_another_address() {
    let (Script { mut roster, mut layout, .. }, node) = (Script::new(), NodeId(0));
    assert_eq!(roster.check(at(0), node, CHECKED, JournalPosition(20)), Verdict::Sound);
    for (number, position, verdict) in [(2, 19, Verdict::Condemned), (3, 20, Verdict::Sound)] {
        layout.nodes.get_mut(&node).unwrap().address = format!("elsewhere-{number}");
        roster.set_layout(&layout);
        assert_eq!(
            roster.check(
                at(1),
                node,
                Boot {
                    number: BootNumber(number),
                    position: JournalPosition(position),
                    author: BootNumber(1)
                },
                JournalPosition(position)
            ),
            verdict
        );
    }
}
/// A machine that was put back with its memory goes on writing, and can grow past its mark.
#[test]
fn a_disk_that_went_backwards_within_a_boot_does_not_escape_by_moving() {
    let (Script { mut roster, mut layout, .. }, node) = (Script::new(), NodeId(0));
    let ack = |round, position| Ack { boot: CHECKED, round, position, ..Ack::default() };
    assert_eq!(roster.check(at(0), node, CHECKED, JournalPosition(20)), Verdict::Sound);
    roster.note(at(0), node, &ack(1, JournalPosition(20)));
    roster.check_order(node, &ack(2, JournalPosition(19)));
    assert_eq!(roster.check(at(1), node, CHECKED, JournalPosition(19)), Verdict::Condemned);

    layout.nodes.get_mut(&node).unwrap().address = "elsewhere".to_owned();
    roster.set_layout(&layout);
    let grown =
        Boot { number: BootNumber(2), position: JournalPosition(21), author: BootNumber(1) };
    assert_eq!(roster.check(at(2), node, grown, JournalPosition(21)), Verdict::Condemned);
}
/// Boot 1 wrote up to frame 400. Boot 2 ran on a copy that was taken at frame 10.
#[test]
fn a_disk_with_more_frames_is_condemned_if_another_copy_of_it_has_acknowledged_since() {
    let verdict = |copy_reached, author| {
        let (mut roster, node) = (Script::new().roster, NodeId(0));
        assert_eq!(roster.check(at(0), node, RESTARTED, copy_reached), Verdict::Sound);
        roster.check(
            at(1),
            node,
            Boot { number: BootNumber(4), position: JournalPosition(400), author },
            JournalPosition(400),
        )
    };
    assert_eq!(verdict(JournalPosition(11), BootNumber(1)), Verdict::Condemned);
    assert_eq!(
        verdict(JournalPosition(10), BootNumber(1)),
        Verdict::Sound,
        "the copy wrote nothing"
    );
    assert_eq!(
        verdict(JournalPosition(11), BootNumber(2)),
        Verdict::Sound,
        "it is the copy itself"
    );
    assert_eq!(
        verdict(JournalPosition(11), BootNumber(3)),
        Verdict::Sound,
        "a later holder admitted boot 3"
    );
}
/// Boot 3 ran on an old copy, and boot 2 on the disk that now returns.
#[test]
fn a_copy_that_had_nothing_beyond_the_mark_does_not_condemn_the_disk_that_went_on_from_it() {
    for (found, verdict) in [(10, Verdict::Sound), (11, Verdict::Condemned)] {
        let (mut roster, node) = (Script::new().roster, NodeId(0));
        roster.check(
            at(0),
            node,
            Boot { number: BootNumber(3), position: JournalPosition(found), author: BootNumber(1) },
            JournalPosition(found),
        );
        let returned =
            Boot { number: BootNumber(4), position: JournalPosition(400), author: BootNumber(2) };
        assert_eq!(roster.check(at(1), node, returned, JournalPosition(400)), verdict);
    }
}
/// Boot 3 finds a copy that is beyond its mark, and boot 2 ran on the disk that now returns.
#[test]
fn a_copy_condemns_the_disk_that_went_on_from_it_only_once_recovery_has_counted_on_it() {
    let (copy, node) = (
        Boot { number: BootNumber(3), position: JournalPosition(11), author: BootNumber(1) },
        NodeId(0),
    );
    let returned =
        Boot { number: BootNumber(4), position: JournalPosition(400), author: BootNumber(2) };
    let claim = |marks| {
        let mut roster = Roster::new(at(0), &marks);
        roster.start_looking();
        roster
    };
    let mut first = claim(Script::new().roster.marks());
    first.check(at(0), node, copy, JournalPosition(11));
    assert!(first.is_kept_waiting(node));
    assert_eq!(first.clone().check(at(1), node, returned, JournalPosition(400)), Verdict::Sound);

    let mut second = claim(first.marks());
    second.start_counting();
    assert_eq!(second.clone().check(at(1), node, returned, JournalPosition(400)), Verdict::Sound);
    // The copy is heard before the cut is found, or after.
    first.start_counting();
    second.check(at(1), node, copy, JournalPosition(11));
    for roster in [first, second] {
        assert!(!roster.is_kept_waiting(node));
        assert_eq!(
            claim(roster.marks()).check(at(2), node, returned, JournalPosition(400)),
            Verdict::Condemned
        );
    }
}
