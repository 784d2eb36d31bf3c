//! How many replies a group needs when some may be from old disks (R9).

use Fate::*;
use ledgerline_log::{BatchHeader, Epoch, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::{Boot, Report, SegmentReport};
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::status::{Blockage, Doubt, Reason};
use ledgerline_protocol::trust::doubt::Continuity;
use ledgerline_protocol::{BootNumber, History, JournalPosition, NodeId};

use crate::{at, layout, lsn, registrations};

/// What has become of a node since a commit that the first four of six acknowledged.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Silent,
    /// It has started on an empty disk.
    Emptied,
    /// The same, and an operator has declared the former disk lost.
    Lost,
    Running,
    Killed,
    Rebooted,
    /// On a copy from before the commit.
    KilledAndPutBack,
    RebootedAndPutBack,
    /// Its local mark is as old as the copy: the machine was put back too, or the disk ran elsewhere.
    KilledAndPutBackToItsMark,
}

/// Whether the cut keeps the commit, or why there is none `millis` after the replies.
fn recover(fates: [Fate; 6], millis: u64) -> Result<bool, Option<Doubt>> {
    let (layout, mut history, commit) = (layout(6, 1), History::default(), lsn("1/1"));
    history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, ..Cut::default() });
    let mark = Mark { boot: BootNumber(1), checked: true, ..Mark::default() };
    let mut roster = Roster::new(at(0), &layout.nodes.keys().map(|&node| (node, mark)).collect());
    let mut recovery = Recovery::new(at(0), true);
    for (index, (member, fate)) in layout.groups[0].iter().zip(fates).enumerate() {
        let (number, boots, began_old) = match fate {
            Silent => continue,
            Emptied | Lost => {
                let name = layout.nodes[&member.voter.node].name.clone();
                let mut entry = registrations(6).remove(&name).unwrap();
                entry.id = NodeId(100);
                entry.condemned.extend((fate == Lost).then_some(member.voter.node));
                roster.handle_registrations(&layout, &[(name, entry)].into());
                continue;
            }
            Running => (1, 0, false),
            Killed | KilledAndPutBackToItsMark => (2, 1, false),
            KilledAndPutBack => (2, 0, true),
            Rebooted | RebootedAndPutBack => (2, 0, false),
        };
        let boot = Boot { number: BootNumber(number), ..Boot::default() };
        roster.check(at(0), member.voter.node, boot, JournalPosition(0));
        let continuity = Continuity { boots, began_old };
        let has_it = index < 4 && matches!(fate, Running | Killed | Rebooted);
        let header = BatchHeader { lsn: commit, previous: Lsn::ZERO, groups: 1 };
        let (above, batches) = (has_it.then_some(commit), Vec::from_iter(has_it.then_some(header)));
        let (segment, above) = (member.voter.id, Vec::from_iter(above));
        let segments = vec![SegmentReport { segment, settled: Lsn::ZERO, above }];
        recovery.handle_report(
            member.voter.node,
            Report { boot, batches, segments, continuity, ..Report::default() },
        );
    }
    let quorum = Quorum::default();
    let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
    for now in [0, millis] {
        recovery.advance(at(now), facts);
        if let Some(cut) = recovery.cut() {
            return Ok(cut.lsn == commit);
        }
    }
    Err(recovery.doubt(facts))
}

fn every_cast<const N: usize>(fates: [Fate; N]) -> impl Iterator<Item = [Fate; 6]> {
    (0..N.pow(6))
        .map(move |number| std::array::from_fn(|node| fates[number / N.pow(node as u32) % N]))
}

#[test]
fn no_commit_is_lost_while_one_disk_that_acknowledged_it_still_has_it() {
    let all =
        [Silent, Emptied, Lost, Running, Killed, Rebooted, KilledAndPutBack, RebootedAndPutBack];
    for fates in every_cast(all) {
        // The disk of a node that has started empty may only be unmounted.
        let has_it = |fate: &Fate| matches!(fate, Silent | Emptied | Running | Killed | Rebooted);
        if fates[..4].iter().any(has_it) {
            assert_ne!(recover(fates, 60_000), Ok(false), "the commit is lost: {fates:?}");
        }
    }
}

/// The other copies may be on disks that are replaced now, and come back later.
#[test]
fn two_old_disks_make_no_cut_without_a_commit_whatever_has_become_of_the_others() {
    let all = [Silent, Lost, Running, Killed, Rebooted, KilledAndPutBack, RebootedAndPutBack];
    for fates in every_cast(all) {
        if fates.iter().filter(|&&fate| fate == RebootedAndPutBack).count() <= 2 {
            assert_ne!(recover(fates, 60_000), Ok(false), "the commit is lost: {fates:?}");
        }
    }
}

#[test]
fn three_disks_from_snapshots_lose_no_commit_that_an_unmounted_one_has() {
    let old = RebootedAndPutBack;
    let fates = [old, old, old, Emptied, Rebooted, Rebooted];
    assert_ne!(recover(fates, 60_000), Ok(false), "the commit is lost");
}

#[test]
fn one_old_disk_that_fits_its_local_mark_loses_no_commit() {
    for behind in [Running, Killed] {
        let fates = [KilledAndPutBackToItsMark, Silent, Silent, Silent, behind, behind];
        let doubt = recover(fates, 60_000).unwrap_err().unwrap();
        assert_eq!((doubt.replies, doubt.needed), (3, 4));
        assert_eq!(doubt.doubtful.len(), if behind == Killed { 3 } else { 1 });
        let fates = [KilledAndPutBackToItsMark, Killed, Silent, Silent, behind, behind];
        assert_eq!(recover(fates, 0), Ok(true));
    }
}

/// A known limit: these replies are just those of processes that were killed while a zone is away.
#[test]
#[should_panic(expected = "the commit is lost")]
fn two_old_disks_that_fit_their_local_marks_lose_no_commit() {
    let old = KilledAndPutBackToItsMark;
    let fates = [old, old, Silent, Silent, Killed, Killed];
    assert_ne!(recover(fates, 60_000), Ok(false), "the commit is lost");
}

/// The restarted disk may have been declared lost meanwhile, which is to have forgotten a change of voters.
#[test]
fn an_old_disk_and_one_that_fits_its_local_mark_lose_no_commit_together() {
    let all =
        [Silent, Emptied, Lost, Running, Killed, RebootedAndPutBack, KilledAndPutBackToItsMark];
    for fates in every_cast(all) {
        let count = |fate| fates.iter().filter(|&&it| it == fate).count();
        if count(RebootedAndPutBack) <= 1 && count(KilledAndPutBackToItsMark) <= 1 {
            assert_ne!(recover(fates, 60_000), Ok(false), "the commit is lost: {fates:?}");
        }
    }
}

#[test]
fn killed_processes_cost_no_fifth_reply_and_no_grace() {
    assert_eq!(recover([Killed, Killed, Silent, Silent, Killed, Killed], 0), Ok(true));
    assert_eq!(recover([Running, Silent, Silent, Silent, Running, Running], 0), Ok(true));
}

#[test]
fn a_power_cut_and_one_dead_disk_cost_declare_lost_and_a_grace_of_seconds() {
    let emptied = [Emptied, Rebooted, Rebooted, Rebooted, Rebooted, Rebooted];
    let doubt = recover(emptied, 60_000).unwrap_err();
    let (reason, nodes) = (Reason::DoubtfulDisks, Vec::new());
    let said =
        Blockage { reason, groups: Vec::new(), nodes, doubt, is_progressing: false }.to_string();
    assert!(said.contains("never run again, `ledgerline declare-lost store-0`"), "{said}");

    let fates = [Lost, Rebooted, Rebooted, Rebooted, Rebooted, Rebooted];
    assert_eq!(recover(fates, 2900), Err(None));
    assert_eq!(recover(fates, 3000), Ok(true));
    assert_eq!(recover([Rebooted; 6], 0), Ok(true));
}

#[test]
fn a_zone_that_reboots_while_a_node_is_dead_needs_no_operator() {
    assert_eq!(recover([Rebooted, Rebooted, Silent, Running, Running, Running], 3000), Ok(true));
    assert_eq!(recover([Rebooted, Rebooted, Silent, Killed, Killed, Killed], 3000), Ok(true));
}

#[test]
fn a_wait_says_which_copy_and_which_word_would_end_it() {
    let says = |reason, fates| {
        let (doubt, nodes) = (recover(fates, 60_000).unwrap_err(), vec!["away".to_owned()]);
        Blockage { reason, groups: Vec::new(), nodes, doubt, is_progressing: false }.to_string()
    };
    let fifth = says(Reason::DoubtfulDisks, [Rebooted, Rebooted, Running, Running, Silent, Silent]);
    assert!(fifth.starts_with("recovery waits for a fifth copy"), "{fifth}");
    assert!(fifth.ends_with("`ledgerline vouch store-0 store-3`"), "{fifth}");
    let both = says(Reason::DoubtfulDisks, [Rebooted, Rebooted, Running, Silent, Silent, Silent]);
    assert!(both.starts_with("recovery waits for a fourth copy and a fifth"), "{both}");
    let sixth = says(Reason::DoubtfulDisks, [Rebooted, Rebooted, Rebooted, Killed, Killed, Silent]);
    assert!(sixth.starts_with("recovery waits for every silent node"), "{sixth}");
    assert!(sixth.contains("was put back to a copy, `ledgerline vouch store-0 "), "{sixth}");
    let old = says(Reason::OldDisks, [KilledAndPutBack, Running, Running, Silent, Silent, Silent]);
    assert!(old.contains("put the right disks back in store-0,"), "{old}");
}

#[test]
fn no_word_is_asked_for_an_old_disk_when_the_others_would_do() {
    let fates = [KilledAndPutBack, KilledAndPutBack, Rebooted, Rebooted, Running, Running];
    let doubt = recover(fates, 60_000).unwrap_err().unwrap();
    assert_eq!((doubt.doubtful.len(), doubt.old), (2, Vec::new()));
}
