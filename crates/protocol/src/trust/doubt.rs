//! Which restarted disks recovery may believe, and how many replies make up for the others (R9).
//!
//! A commit is on four of six copies, so any `r` repliers include `r - 2` that acknowledged it. It is
//! lost only if all of those have been put back to old copies.

use serde::{Deserialize, Serialize};

use crate::codec::{Encoding, Message};
use crate::layout::READ_QUORUM;
use crate::{BootNumber, JournalPosition};

/// So many old disks in one group lose no commit, even if its other copies are silent or lost. With
/// more, the commit may be on one disk alone, so silent nodes are waited for (`journal/silent-nodes.md`).
pub const OLD_DISKS: usize = 2;

/// Two boots that draw their numbers take the same one once in this many times. It is far below the
/// distance between two values of [`crate::metadata::boots_before`].
const BOOT_SPREAD: u64 = 1 << 20;

/// The replies that a group needs, when `doubtful` of those that it has may be from old disks.
pub fn replies_needed(doubtful: usize) -> usize {
    READ_QUORUM + doubtful.min(OLD_DISKS)
}

/// What a leader knows of one boot's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Trust {
    /// It has all that it acknowledged and that still matters, or an operator has said so.
    Whole,
    /// It restarted unseen, and its machine says that it has lost nothing. That is false if the machine
    /// was put back too, or old metadata hides that it ran elsewhere or was written off. So one such disk
    /// of a group counts as old.
    Restarted,
    /// It restarted unseen, and may have lost what it acknowledged after its last recorded mark.
    Doubtful,
    /// Its machine remembers more of it than it has. It has no vote until a cut is made without it.
    Old,
}

/// What a node's machine can say of the disk, from its [`LocalMark`]. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Continuity {
    /// How many boots just before this one the disk has come through whole.
    pub boots: u64,
    /// The first of those, or this one if there are none, found the disk below its local mark.
    pub began_old: bool,
}

impl Continuity {
    /// Whether the disk has lost nothing from the start of boot `earlier` to that of `boot`.
    pub fn spans(self, earlier: BootNumber, boot: BootNumber) -> bool {
        (boot.0.saturating_sub(self.boots)..=boot.0).contains(&earlier.0)
    }
}

/// How far a disk has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reach {
    /// The boot that wrote the frame at `position`.
    pub author: BootNumber,
    /// In its journal.
    pub position: JournalPosition,
    /// The generation of its orders, which hold its epoch, history and assignment.
    pub orders: u64,
}

/// Kept in the machine's memory, and written after each fsync and before the reply that relies on it.
/// Unlike the recorded mark it is never behind an acknowledgment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LocalMark {
    pub boot: BootNumber,
    pub continuity: Continuity,
    pub reach: Reach,
}

impl Message for LocalMark {
    fn encoding(&self) -> Encoding {
        Encoding::Positional
    }
}

impl LocalMark {
    /// The number for a new boot, when `highest` is the highest that the metadata and the disk know of.
    ///
    /// Both may be old copies, and a boot that took the number of a forgotten one would pass for checked
    /// if that one was. So only a machine that remembers the last boot counts on from it.
    pub fn next_boot(last: Option<Self>, highest: BootNumber, random: u64) -> BootNumber {
        match last {
            Some(last) if last.boot >= highest => last.boot.next(),
            _ => BootNumber(highest.0 + 2 + random % BOOT_SPREAD),
        }
    }

    /// The first mark of `boot`, which has found the disk at `found`, and `last` in memory.
    pub fn at_start(last: Option<Self>, boot: BootNumber, found: Reach) -> Self {
        let mut first = Self { boot, continuity: Continuity::default(), reach: found };
        let Some(last) = last else { return first };
        if found.position < last.reach.position || found.orders < last.reach.orders {
            first.continuity.began_old = true;
            return first;
        }
        // A boot in between may have acknowledged more, on another machine.
        if boot.0.checked_sub(last.boot.0) == Some(1) && last.leads_to(found) {
            // This clears no doubt of the first of those boots, so the leader must judge that one.
            first.continuity = Continuity { boots: last.continuity.boots + 1, ..last.continuity };
            // What was found beyond the mark may never have been synced.
            first.reach = last.reach;
        }
        first
    }

    /// A mark that no boot follows on from. It clears no doubt, but still shows a disk that is below it.
    pub fn interrupted(self) -> Self {
        Self { boot: BootNumber::default(), ..self }
    }

    /// Whether a disk that is not below the mark is the marked one, and not another copy of it. A
    /// process can die between an fsync and its mark.
    fn leads_to(self, found: Reach) -> bool {
        match found.position == self.reach.position {
            true => found.author == self.reach.author,
            false => self.continuity.spans(found.author, self.boot),
        }
    }
}
