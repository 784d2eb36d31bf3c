//! Every way of searching a page gives what a plain bisection does, whatever the keys and the bounds.

use std::collections::BTreeSet;

use ledgerline_log::page::{Bounds, CAPACITY, Cell, Change, Search};
use ledgerline_log::{Lsn, Page};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

/// Short keys of few different bytes share heads, and differ in trailing zeros. Long ones need two bytes of length.
fn key() -> impl Strategy<Value = Vec<u8>> {
    let byte = || prop_oneof![Just(0), Just(0xff), 0..3_u8, any::<u8>()];
    prop_oneof![
        4 => vec(byte(), 0..12),
        4 => (0..600_u64, 0..56).prop_map(|(number, shift)| u64::to_be_bytes(number << shift).into()),
        1 => vec(byte(), 60..140),
    ]
}

/// Returns a page with as many of the keys as fit, and those keys. `shapes` vary the cells' headers.
fn page_of(keys: BTreeSet<Vec<u8>>, shapes: &[(usize, bool)]) -> (Page, Vec<Vec<u8>>) {
    let (value, mut used) = ([0xff; 200], 0);
    let cells = keys.iter().zip(shapes.iter().cycle());
    let cells =
        cells.map(|(key, &(bytes, external))| Cell { key, value: &value[..bytes], external });
    let cells = Vec::from_iter(cells.take_while(|cell| {
        used += cell.size();
        used <= CAPACITY
    }));
    let (mut bytes, mut page) = (Vec::new(), Page::zeroed());
    let mut change = Change(&mut bytes);
    change.format(1, 0);
    change.insert(0, cells.iter().copied());
    page.apply(Lsn(1), &bytes).unwrap();
    (page, cells.iter().map(|cell| cell.key.to_vec()).collect())
}

fn finish(mut search: Search, page: &Page, key: &[u8]) -> Result<usize, usize> {
    search.prefetch_slots(page);
    let round = |_| {
        search.prefetch(page);
        search.narrow(page, key)
    };
    (0..10).find_map(round).expect("three guesses and a few rounds are enough")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn searches_agree_with_bisection(
        keys in btree_set(key(), 0..400),
        shapes in vec((prop_oneof![4 => 0..9_usize, 1 => 60..200_usize], any::<bool>()), 1..20),
        strangers in vec(key(), 30),
        separators in btree_set(key(), 1..5),
        start in 0..400_usize,
    ) {
        let (page, keys) = page_of(keys, &shapes);
        // Besides bounds that have nothing to do with the page, there are nearly true ones and the widest.
        let mut all_bounds = vec![Bounds::default()];
        let ends = keys.first().into_iter().chain(keys.last()).cloned().collect();
        for mut separators in [separators, ends, [vec![0], vec![0xff; 8]].into()] {
            separators.insert(Vec::new());
            let (parent, _) = page_of(separators, &[(4, false)]);
            let own = all_bounds[all_bounds.len() - 1];
            all_bounds.extend((0..parent.len()).map(|slot| parent.bounds_of_child(slot, own)));
        }
        let neighbours = keys.iter().map(|key| [&key[..], &[0]].concat());
        for key in keys.iter().cloned().chain(neighbours).chain(strangers) {
            for first in [0, 1, start % (keys.len() + 1)] {
                let rest = keys.get(first..).unwrap_or_default();
                let wanted = rest.binary_search(&key).map(|at| first + at).map_err(|at| first + at);
                prop_assert_eq!(page.search(first, &key), wanted);
                prop_assert_eq!(page.search_onwards(first, &key), wanted);
                for &bounds in &all_bounds {
                    let search = Search::within(&page, first, &key, bounds);
                    prop_assert_eq!(finish(search, &page, &key), wanted);
                }
            }
        }
    }
}
