//! Sets of a row's columns, by which a reply's wait is narrowed (R2).

/// A write that has this bit may have made or removed its row. Every read counts as having it.
const PRESENCE: u32 = 1 << 31;

/// The columns that a read uses, or that a write may have changed.
///
/// The engine does not know a row's format, so the caller numbers the columns, in the same way for
/// all of a tree's rows. Numbers that differ by a multiple of 31 are not told apart, which can only
/// cause a needless wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Columns(u32);

impl Columns {
    /// The whole row, and whether it is there.
    pub const ALL: Self = Self(u32::MAX);
    /// A read of no column learns only whether the row is there.
    pub(crate) const NONE: Self = Self(0);

    /// Whether a write that changed `changed` can alter what a read of these columns gives.
    #[inline]
    pub(crate) fn are_altered_by(self, changed: Self) -> bool {
        (self.0 | PRESENCE) & changed.0 != 0
    }

    #[inline]
    pub(crate) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<usize> for Columns {
    #[inline]
    fn from_iter<T: IntoIterator<Item = usize>>(columns: T) -> Self {
        let bits = columns.into_iter().map(|column| 1 << (column % PRESENCE.ilog2() as usize));
        Self(bits.fold(0, |set, bit| set | bit))
    }
}
