//! The one count of durable copies: four voters, of which at most two are in any zone (P1, P2).
//!
//! A group usually has two voters in each zone, and any four then do. While it has lent seats to other zones
//! (`fleet/lending.rs`), any four could be three in one zone and one more, which the loss of a zone and a node
//! would destroy. Fences, echoes and witnesses need only meet each other, so they count any four.

use crate::layout::{COPIES, COPIES_PER_ZONE, WRITE_QUORUM};

/// Two copies have the same number if they are in the same zone.
pub type ZoneNumber = u8;

/// Returns the highest value that a durable set of the copies has reached, or the default if there is no such set.
pub fn durable_level<T: Ord + Copy + Default>(mut copies: [(T, ZoneNumber); COPIES]) -> T {
    copies.sort_unstable_by_key(|&(value, _)| std::cmp::Reverse(value));
    let counts = |&index: &usize| {
        let ahead_in_zone = copies[..index].iter().filter(|(_, zone)| *zone == copies[index].1);
        ahead_in_zone.count() < COPIES_PER_ZONE
    };
    (0..COPIES).filter(counts).nth(WRITE_QUORUM - 1).map_or(T::default(), |index| copies[index].0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries every four copies, and keeps those of which a zone and a node cannot take all.
    fn naive_level(copies: [(u8, ZoneNumber); COPIES]) -> u8 {
        let level = |set: u32| {
            let chosen =
                Vec::from_iter((0..COPIES).filter(|at| set >> at & 1 == 1).map(|at| copies[at]));
            let outlives = |zone| chosen.iter().filter(|copy| copy.1 != zone).count() > 1;
            (0..3).all(outlives).then(|| chosen.iter().map(|copy| copy.0).min()).flatten()
        };
        (0..1u32 << COPIES).filter(|set| set.count_ones() == 4).filter_map(level).max().unwrap_or(0)
    }

    #[test]
    fn the_count_agrees_with_its_naive_twin_for_every_placement() {
        let digit = |number: u32, at: usize| (number / 3u32.pow(at as u32) % 3) as u8;
        for (values, zones) in
            (0..729).flat_map(|values| (0..729).map(move |zones| (values, zones)))
        {
            let copies = std::array::from_fn(|at| (digit(values, at), digit(zones, at)));
            assert_eq!(durable_level(copies), naive_level(copies), "{copies:?}");
        }
    }
}
