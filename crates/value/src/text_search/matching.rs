//! Whether a document matches a query.

use super::query::{Item, Node, Operand, Operator, Query};
use super::vector::Vector;
use crate::Result;

/// Where a part of a phrase matches.
#[derive(Default)]
struct Places {
    /// The places at which its matches end, in order.
    ends: Vec<u32>,
    /// Whether it matches everywhere but there.
    is_negated: bool,
    /// How many places before its end a match begins.
    width: u32,
}

impl Places {
    fn is_nowhere(&self) -> bool {
        self.ends.is_empty() && !self.is_negated
    }

    fn negated(self) -> Places {
        Places { is_negated: !self.is_negated, ..self }
    }

    /// Returns where both match, once each side's ends have been moved on by so many places.
    fn intersection(sides: [(Places, u32); 2], width: u32) -> Places {
        let is_negated = sides.iter().all(|(side, _)| side.is_negated);
        let holds = |end: u32| {
            sides.iter().all(|(side, shift)| {
                end.checked_sub(*shift).is_some_and(|it| side.ends.binary_search(&it).is_ok())
                    != side.is_negated
            })
        };
        let named =
            sides.iter().flat_map(|(side, shift)| side.ends.iter().map(move |end| end + shift));
        Places {
            ends: sorted(named.filter(|&end| holds(end) != is_negated).collect()),
            is_negated,
            width,
        }
    }

    /// `None` stands for places that are not known, because a lexeme has been stripped of them.
    fn join(operator: Operator, left: Option<Places>, right: Option<Places>) -> Option<Places> {
        if operator != Operator::Or && left.iter().chain(&right).any(Places::is_nowhere) {
            return Some(Places::default());
        }
        let (left, right) = (left?, right?);
        let [of_left, of_right] =
            [&left, &right].map(|it| if it.is_nowhere() { 0 } else { it.width });
        let widest = of_left.max(of_right);
        let aligned = |left, right| [(left, widest - of_left), (right, widest - of_right)];
        Some(match operator {
            Operator::Phrase(distance) => {
                let shift = u32::from(distance) + of_right;
                Places::intersection([(left, shift), (right, 0)], of_left + shift)
            }
            Operator::And => Places::intersection(aligned(left, right), widest),
            Operator::Or => {
                Places::intersection(aligned(left.negated(), right.negated()), widest).negated()
            }
        })
    }
}

fn sorted(mut places: Vec<u32>) -> Vec<u32> {
    places.sort_unstable();
    places.dedup();
    places
}

impl Query {
    /// Returns the first of `count` ever longer stretches of a document for which the query `holds`.
    pub(super) fn shortest(&self, count: usize, holds: impl Fn(usize) -> bool) -> Option<usize> {
        if self.items.iter().any(|it| matches!(it, Item::Not)) {
            return (0..count).find(|&it| holds(it));
        }
        // With no negation a longer stretch matches too, so the search doubles and then halves.
        let (last, mut low, mut high) = (count.checked_sub(1)?, 0, 0);
        while !holds(high) {
            if high == last {
                return None;
            }
            (low, high) = (high + 1, (2 * high + 1).min(last));
        }
        while low < high {
            let middle = low.midpoint(high);
            if holds(middle) { high = middle } else { low = middle + 1 }
        }
        Some(high)
    }

    /// Tests a document. `find` gives the places at which it has an operand, in any order, or `None` if
    /// it has the operand at places that are not known.
    pub(super) fn holds(&self, find: impl Fn(&Operand) -> Option<Vec<u32>>) -> bool {
        let has_phrase = self.items.iter().any(|it| matches!(it, Item::Join(Operator::Phrase(_))));
        // A part has a truth of its own, and places in case it lies within a phrase.
        let outcome = self.fold(|node: Node<'_, (bool, Option<Places>)>| match node {
            Node::Operand(operand) => {
                let found = find(operand);
                let is_there = found.as_ref().is_none_or(|ends| !ends.is_empty());
                let ends = found.filter(|_| has_phrase).map(sorted);
                (is_there, ends.map(|ends| Places { ends, ..Places::default() }))
            }
            Node::Not((truth, places)) => (!truth, places.map(Places::negated)),
            Node::Join(operator, left, right) => {
                let places = Places::join(operator, left.1, right.1);
                let truth = match operator {
                    Operator::Or => left.0 || right.0,
                    Operator::And => left.0 && right.0,
                    Operator::Phrase(_) => places.as_ref().is_some_and(|it| !it.is_nowhere()),
                };
                (truth, places)
            }
        });
        outcome.is_some_and(|(truth, _)| truth)
    }
}

/// The operator `@@`, for the text of a `tsvector` value.
pub fn matches(vector: &str, query: &Query) -> Result<bool> {
    /// With more items than this, it is quicker to read every word than to try each on all of them.
    const MAX_FILTERING_ITEMS: usize = 32;
    let is_wanted = |lexeme: &str| {
        query.items.len() > MAX_FILTERING_ITEMS || query.operands().any(|it| it.names(lexeme))
    };
    let vector = Vector::parse_only(vector, is_wanted)?;
    Ok(query.holds(|operand| {
        let words = vector.find(operand);
        let positions =
            words.iter().flat_map(|it| &it.positions).filter(|it| operand.accepts(**it));
        let are_known = words.iter().all(|it| !it.positions.is_empty());
        are_known.then(|| positions.map(|it| it.place.into()).collect())
    }))
}
