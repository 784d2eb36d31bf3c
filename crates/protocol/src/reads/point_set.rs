//! Sets of read points: those that readers need, and those that a layer can still serve (R6).

use std::cmp::Reverse;
use std::ops::Range;

use ledgerline_log::Lsn;

/// A message names no more gaps than this. With more long snapshots, storage keeps the log between
/// those that are nearest to each other.
pub const MAX_GAPS: usize = 16;

/// Every point from the *horizon* on, and some *pins* before it. The rest are its *gaps*.
///
/// The default has every point.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PointSet {
    /// In order. None is empty, and none touches the next.
    gaps: Vec<Range<Lsn>>,
}

impl PointSet {
    /// Every point that is in none of `gaps`, which may overlap and come in any order.
    pub fn without(gaps: impl IntoIterator<Item = Range<Lsn>>) -> Self {
        let mut gaps: Vec<_> = gaps.into_iter().filter(|gap| !gap.is_empty()).collect();
        gaps.sort_unstable_by_key(|gap| gap.start);
        gaps.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Self { gaps }
    }

    /// Every point from `floor` on that is in none of `gaps`.
    pub fn new(floor: Lsn, gaps: &[Range<Lsn>]) -> Self {
        Self::without(gaps.iter().cloned().chain(std::iter::once(Lsn::ZERO..floor)))
    }

    /// These points, which are in order, and all after the last.
    pub fn of_points(points: impl IntoIterator<Item = Lsn>) -> Self {
        let mut start = Lsn::ZERO;
        let gap_before = |point: Lsn| std::mem::replace(&mut start, Lsn(point.0 + 1))..point;
        Self::without(points.into_iter().map(gap_before))
    }

    /// The lowest point.
    pub fn floor(&self) -> Lsn {
        self.gaps.first().filter(|gap| gap.start == Lsn::ZERO).map_or(Lsn::ZERO, |gap| gap.end)
    }

    pub fn horizon(&self) -> Lsn {
        self.gaps.last().map_or(Lsn::ZERO, |gap| gap.end)
    }

    /// The gaps in order, beginning with the one below the floor.
    pub fn gaps(&self) -> &[Range<Lsn>] {
        &self.gaps
    }

    pub fn gaps_above_floor(&self) -> &[Range<Lsn>] {
        &self.gaps[usize::from(self.floor() > Lsn::ZERO)..]
    }

    pub fn contains(&self, point: Lsn) -> bool {
        !self.gaps.iter().any(|gap| gap.contains(&point))
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self::without(self.gaps.iter().chain(&other.gaps).cloned())
    }

    pub fn union(&self, other: &Self) -> Self {
        Self::without(self.gaps.iter().flat_map(|ours| {
            other.gaps.iter().map(|theirs| ours.start.max(theirs.start)..ours.end.min(theirs.end))
        }))
    }

    /// Leaves out the points below `floor`.
    pub fn at_or_above(&self, floor: Lsn) -> Self {
        Self::new(floor, &self.gaps)
    }

    /// Adds every point from `first` on.
    pub fn and_all_from(&self, first: Lsn) -> Self {
        Self::without(self.gaps.iter().map(|gap| gap.start..gap.end.min(first)))
    }

    /// Adds the points of the narrowest gaps, until only [`MAX_GAPS`] lie above the floor.
    pub fn bounded(&self) -> Self {
        let mut gaps = self.gaps_above_floor().to_vec();
        gaps.sort_by_key(|gap| Reverse(gap.end.0 - gap.start.0));
        gaps.truncate(MAX_GAPS);
        Self::new(self.floor(), &gaps)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = Vec<Range<Lsn>>> {
        let range = (0..120_u64, 0..4_u64).prop_map(|(start, len)| Lsn(start)..Lsn(start + len));
        prop::collection::vec(range, 0..60)
    }

    proptest! {
        #[test]
        fn sets_agree_with_their_points_one_by_one(one in ranges(), other in ranges(), cut in 0..130_u64) {
            let (a, b) = (PointSet::without(one.clone()), PointSet::without(other.clone()));
            let bounded = a.bounded();
            prop_assert!(bounded.gaps_above_floor().len() <= MAX_GAPS && bounded.floor() == a.floor());
            let points = || (0..130).map(Lsn);
            prop_assert_eq!(&PointSet::of_points(points().filter(|&it| a.contains(it))), &a);
            prop_assert_eq!(points().find(|&it| a.contains(it)), Some(a.floor()));
            for point in points() {
                let [in_a, in_b] = [&one, &other].map(|gaps| !gaps.iter().any(|it| it.contains(&point)));
                prop_assert_eq!(a.contains(point), in_a);
                prop_assert_eq!(a.union(&b).contains(point), in_a || in_b);
                prop_assert_eq!(a.intersection(&b).contains(point), in_a && in_b);
                prop_assert_eq!(a.at_or_above(Lsn(cut)).contains(point), in_a && point.0 >= cut);
                prop_assert_eq!(a.and_all_from(Lsn(cut)).contains(point), in_a || point.0 >= cut);
                prop_assert!(bounded.contains(point) || !in_a);
            }
        }
    }
}
