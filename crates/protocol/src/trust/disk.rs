//! What a storage node that is starting makes of its disk (R9).
//!
//! The node gathers the facts and obeys the verdict. Whether it may use its name at all comes first, and
//! is decided in [`super::name`].

use std::fmt;

use ledgerline_log::Lsn;

use super::doubt::{LocalMark, Reach};
use super::rollback::{LostCommits, OldMetadata, Revision};
use crate::message::AssignmentId;
use crate::metadata::{Registration, VolumeState};
use crate::{BootNumber, History, JournalPosition, NodeId};

#[derive(Clone, Copy, Debug)]
pub struct Facts<'a> {
    /// The disk in the folder. If its identity cannot be read, the registered one that has files there.
    pub disk: NodeId,
    pub found: Found<'a>,
    pub registered: Option<&'a Registration>,
    pub volume: Option<&'a VolumeState>,
    /// The leader has told this process that it remembers more of the disk than the disk has.
    pub is_accused: bool,
    /// What the history in some message implied. A message may be wrong, so it only prompts a check.
    pub suspected_loss: Option<LostCommits>,
}

#[derive(Clone, Copy, Debug)]
pub enum Found<'a> {
    Whole(Contents<'a>),
    /// Some file is missing or fails its checksum, as this says.
    Damaged(&'a str),
    NoIdentity,
    /// A read failed, or the files are for another build. That says nothing against the disk.
    Unreadable,
}

/// What a disk that could be loaded holds.
#[derive(Clone, Copy, Debug)]
pub struct Contents<'a> {
    pub reach: Reach,
    /// The disk's own, and the highest durable point that it was told under that history.
    pub history: &'a History,
    pub told_durable: Lsn,
    /// The highest of its slices, durable or not.
    pub last_slice: Lsn,
    /// How far it has seen the metadata come.
    pub revision: Revision,
    pub assignment: Option<AssignmentId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    /// The node starts on a new disk, once the other copies can do without this one.
    Condemned(Flaw),
    /// It has commits that the volume has gone on without, and is kept as it is for an operator.
    Contradicted(LostCommits),
    /// The node does not start, for this reason or either of the next two, and changes nothing.
    OldMetadata(OldMetadata),
    /// The metadata was rebuilt from an account of the disk that is out of date.
    Misdescribed,
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoIdentity,
    Accused,
    CondemnedBefore,
    Damaged(String),
    BelowMark { position: JournalPosition, marked: JournalPosition },
    OtherCopy { author: BootNumber, marked_boot: BootNumber },
    LossAccepted,
    Outrun,
    AbandonedCut,
}

pub fn judge(facts: Facts<'_>) -> Verdict {
    let Facts { disk, registered, .. } = facts;
    let known_loss = registered.and_then(|it| it.lost_commits).filter(|lost| lost.disk == disk);
    let flaw = match (facts.found, known_loss) {
        (Found::NoIdentity, _) => Flaw::NoIdentity,
        _ if facts.is_accused => Flaw::Accused,
        _ if registered.is_some_and(|it| it.condemned.contains(&disk)) => Flaw::CondemnedBefore,
        (_, Some(lost)) => return Verdict::Contradicted(lost),
        (Found::Damaged(reason), None) => Flaw::Damaged(reason.to_owned()),
        (Found::Unreadable, None) => return Verdict::Unreadable,
        (Found::Whole(contents), None) => return hold_against_volume(facts, contents),
    };
    Verdict::Condemned(flaw)
}

/// The metadata is judged before the disk, as only current metadata may condemn one (R13).
fn hold_against_volume(facts: Facts<'_>, contents: Contents<'_>) -> Verdict {
    let (disk, Some(volume)) = (facts.disk, facts.volume) else {
        let old = OldMetadata::find_without_volume(contents.revision, contents.history);
        return old.map_or(Verdict::Sound, Verdict::OldMetadata);
    };
    let Contents { reach: Reach { author, position, .. }, assignment, .. } = contents;
    // The last boot may have been told a higher durable point than it had time to journal.
    let durable =
        contents.told_durable.max(facts.suspected_loss.map_or(Lsn::ZERO, |it| it.durable));
    let end = durable.max(contents.last_slice);
    let shortened = contents.history.without_unused_cut(end, &volume.history);
    let history = shortened.as_ref().unwrap_or(contents.history);
    if let Some(lost) = LostCommits::find(disk, durable, history, &volume.history) {
        return Verdict::Contradicted(lost);
    }
    let forgotten = assignment.and_then(|id| OldMetadata::find_forgotten(id, volume));
    if let Some(old) = OldMetadata::find(contents.revision, volume).or(forgotten) {
        return Verdict::OldMetadata(old);
    }
    if volume.rebuilt_from.as_ref().is_some_and(|it| it.misdescribes(disk, assignment, position)) {
        return Verdict::Misdescribed;
    }
    if volume.history.has_outrun(contents.history.length()) {
        return Verdict::Condemned(Flaw::Outrun);
    }
    if shortened.is_some() {
        return Verdict::Condemned(Flaw::AbandonedCut);
    }
    match volume.marks.get(&disk) {
        Some(mark) if position < mark.position => {
            Verdict::Condemned(Flaw::BelowMark { position, marked: mark.position })
        }
        Some(mark) if !mark.is_reached(author, position) => {
            Verdict::Condemned(Flaw::OtherCopy { author, marked_boot: mark.boot })
        }
        _ => Verdict::Sound,
    }
}

/// What the machine remembers of the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Memory {
    pub last: Option<LocalMark>,
    /// The hypervisor has loaded a snapshot since `last` was written.
    pub is_from_snapshot: bool,
    /// The disk's latest boot in any folder of the machine. It is [`REVOKED`] if that is not known.
    pub latest_boot: BootNumber,
}

/// Stands for the latest boot of a disk that has been condemned or replaced since. Others may have counted
/// on its being lost (R13). The metadata may forget that, so the machine speaks for the disk no more.
pub const REVOKED: BootNumber = BootNumber::ZERO;

/// Numbers a boot that has found its disk at `found`, and says what the machine can show of the disk.
///
/// `highest` is the highest boot that the metadata and the disk know of. `random` is `None` for a disk that
/// has just been made, which no earlier boot can have run on.
pub fn first_mark(
    memory: Memory,
    found: Reach,
    highest: BootNumber,
    random: Option<u64>,
) -> LocalMark {
    let is_latest = |mark: LocalMark| mark.boot == memory.latest_boot;
    let last = memory.last.map(|mark| if is_latest(mark) { mark } else { mark.interrupted() });
    // A mark from a snapshot may have missed boots and frames. It can still speak against the disk.
    let current = last.filter(|_| !memory.is_from_snapshot);
    let boot =
        random.map_or(highest.next(), |random| LocalMark::next_boot(current, highest, random));
    let mut mark = LocalMark::at_start(last, boot, found);
    if memory.is_from_snapshot {
        mark.continuity.boots = 0;
        mark.continuity.began_old |= memory.last.is_some_and(|it| it.continuity.began_old);
    }
    mark
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoIdentity => f.write_str("its identity is missing or damaged"),
            Self::Accused => f.write_str("the writer remembers more of it than it has"),
            Self::Outrun => f.write_str("it has missed more failovers than the volume remembers"),
            Self::AbandonedCut => f.write_str("it has stored a cut that the volume lacks"),
            Self::CondemnedBefore => f.write_str("it was condemned before"),
            Self::Damaged(reason) => f.write_str(reason),
            Self::BelowMark { position, marked } => write!(
                f,
                "its journal ends at frame {position}, and it has acknowledged frame {marked}"
            ),
            Self::OtherCopy { author, marked_boot } => write!(
                f,
                "boot {author} wrote its last frame, and boot {marked_boot} has since run on another \
                 copy of it"
            ),
            Self::LossAccepted => {
                f.write_str("an operator has accepted the loss of commits that it held")
            }
        }
    }
}
