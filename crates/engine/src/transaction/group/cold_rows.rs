//! Telling which calls will wait for storage, without running them.
//!
//! A payment with a random id names four rows, whose probes leave at once. To run it before they are answered would
//! only show that it lacks them. So whoever has named a call's rows asks here whether the call can run yet.
//! All of this is advice: a call that runs too early finds its row cold, and is undone.

use super::{Group, GroupRow, Row, Stage};
use crate::Purpose;

#[derive(Default)]
pub(super) struct ColdRows {
    /// See [`Group::let_calls_overtake`].
    pub may_overtake: bool,
    pub has_fetched: bool,
    /// How many rows were cold when they were first read, and how many of those were not in the group's first read.
    pub found: usize,
    pub found_late: usize,
}

/// Whether a call can run, as far as the rows that were named for it show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// None of them is cold.
    Ready,
    /// It would lack rows, and the next [`Group::read_needed`] will fetch them.
    Waiting,
    /// Some are cold, and only a run can show whether the call comes to them.
    Unsure,
}

impl Group {
    /// Says that the calls are of several clients, so that one's wait for a disk should not hold up the others. Until the
    /// group ends, its probes then stop at storage's filters, and a fetch that has probes to wait for waits for no page.
    /// A call that needs one takes a further fetch.
    pub fn let_calls_overtake(&mut self) {
        self.cold.may_overtake = true;
    }

    /// Has the next [`Group::read_needed`] fetch the row if it is cold, though no call has come to it yet.
    /// This passes over the inserts that seem to belong to a retry.
    #[inline]
    pub fn need(&mut self, row: GroupRow) {
        let row = &mut self.rows[row.0 as usize];
        row.is_needed |= row.stage == Stage::Cold && !row.is_repeat;
    }

    /// Takes the rows that a call will probably use, in that order. If it will have to wait, they all become needed.
    pub fn readiness(&mut self, named: &[GroupRow]) -> Readiness {
        let rows = || named.iter().map(|row| &self.rows[row.0 as usize]);
        if !rows().any(|row| row.stage == Stage::Cold || row.is_awaited()) {
            return Readiness::Ready;
        }
        // The call may turn away from any row but its first, so a later one is not worth a read on a guess.
        let is_first_cold = rows().next().is_some_and(|row| row.stage == Stage::Cold);
        let will_wait = is_first_cold || rows().any(Row::is_on_its_way);
        if !will_wait || rows().any(Row::seems_present) {
            return Readiness::Unsure;
        }
        for &at in named {
            self.need(at);
            let row = &mut self.rows[at.0 as usize];
            let is_new =
                matches!(row.stage, Stage::Located | Stage::Read) && !row.committed.is_some();
            if is_new && row.purpose != Purpose::Read {
                // A leaf that has no room even for the key is read along with the rest.
                _ = row.check_room(row.key(&self.keys).key, Some(&[]));
            }
        }
        Readiness::Waiting
    }

    /// Whether the row is cold, and probably exists. It serves only to guess which other rows a call will use.
    #[inline]
    pub fn seems_present(&self, row: GroupRow) -> bool {
        self.rows[row.0 as usize].seems_present()
    }

    #[inline]
    pub fn has_found_cold_rows(&self) -> bool {
        self.cold.found > 0
    }

    /// How many of the rows that were named after the group's first read were cold.
    pub fn late_cold_rows(&self) -> usize {
        self.cold.found_late
    }
}

impl Row {
    /// Whether the next fetch is to bring it.
    #[inline]
    pub(super) fn is_awaited(&self) -> bool {
        self.is_needed && self.stage != Stage::Refused
    }

    #[inline]
    fn is_on_its_way(&self) -> bool {
        self.is_awaited() || self.is_probed && self.stage == Stage::Cold
    }

    #[inline]
    fn seems_present(&self) -> bool {
        self.stage == Stage::Cold && self.is_repeat
    }
}
