//! Names for the columns of one statement.

use smallvec::SmallVec;

use super::Expr;

/// Identifies a column. It is unique within a statement, so that an expression means the same
/// wherever the planner moves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColId(pub usize);

#[derive(Clone, Default)]
pub struct ColumnSet(SmallVec<[u64; 2]>);

impl ColumnSet {
    pub(crate) fn read_by<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> ColumnSet {
        ColumnSet::default().and_read_by(exprs)
    }

    pub(crate) fn and_read_by<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>) -> ColumnSet {
        let mut set = self.clone();
        for expr in exprs {
            expr.add_columns_to(&mut set);
        }
        set
    }

    /// Adds a column to the set. Returns false if it was there already.
    pub fn insert(&mut self, id: ColId) -> bool {
        let is_new = !self.contains(id);
        if self.0.len() <= id.0 / 64 {
            self.0.resize(id.0 / 64 + 1, 0);
        }
        self.0[id.0 / 64] |= 1 << (id.0 % 64);
        is_new
    }

    pub fn contains(&self, id: ColId) -> bool {
        self.word(id.0 / 64) >> (id.0 % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    pub fn intersects(&self, other: &ColumnSet) -> bool {
        self.0.iter().zip(&other.0).any(|(a, b)| a & b != 0)
    }

    pub(crate) fn union(&self, other: &ColumnSet) -> ColumnSet {
        let words = self.0.len().max(other.0.len());
        ColumnSet((0..words).map(|at| self.word(at) | other.word(at)).collect())
    }

    pub fn without(&self, other: &ColumnSet) -> ColumnSet {
        ColumnSet(self.0.iter().enumerate().map(|(at, word)| word & !other.word(at)).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = ColId> {
        self.0.iter().enumerate().flat_map(|(at, &word)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            let rests = rests.take_while(|rest| *rest != 0);
            rests.map(move |rest| ColId(at * 64 + rest.trailing_zeros() as usize))
        })
    }

    fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }
}

impl Extend<ColId> for ColumnSet {
    fn extend<I: IntoIterator<Item = ColId>>(&mut self, ids: I) {
        for id in ids {
            self.insert(id);
        }
    }
}

impl FromIterator<ColId> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = ColId>>(ids: I) -> ColumnSet {
        let mut set = ColumnSet::default();
        set.extend(ids);
        set
    }
}
