use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

type Model = Vec<(Vec<u8>, Vec<u8>, bool)>;

fn cells(page: &Page) -> Model {
    let owned = |cell: Cell<'_>| (cell.key.to_vec(), cell.value.to_vec(), cell.external);
    (0..page.len()).map(|slot| owned(page.cell(slot))).collect()
}

fn borrowed(model: &Model) -> impl ExactSizeIterator<Item = Cell<'_>> {
    model.iter().map(|(key, value, external)| Cell { key, value, external: *external })
}

fn packed(page: &Page) -> Vec<u8> {
    page.pack(<[u8]>::to_vec)
}

fn size(model: &Model) -> usize {
    borrowed(model).map(|cell| cell.size()).sum()
}

/// Encodes one operation made from random parts, if it fits, and does it to the model.
fn operate(model: &mut Model, (kind, at, new): (u8, usize, Model), mut change: Change<'_>) {
    let slot = at % (model.len() + 1);
    let fits = size(model) + size(&new) <= CAPACITY;
    match kind {
        0 => {
            change.format(7, 0);
            model.clear();
        }
        1..=6 => {
            let slots = slot..model.len().min(slot + new.len());
            change.remove(slots.clone());
            model.drain(slots);
        }
        7..=20 if fits && slot < model.len() => {
            change.update(slot, &model[slot].1, &new[0].1);
            model[slot].1 = new[0].1.clone();
        }
        _ if fits => {
            change.insert(slot, borrowed(&new));
            model.splice(slot..slot, new);
        }
        _ => {}
    }
}

fn operation() -> impl Strategy<Value = (u8, usize, Model)> {
    let bytes = || prop_oneof![vec(1..3u8, 0..6), vec(1..3u8, 60..140)];
    (0..40u8, any::<usize>(), vec((bytes(), bytes(), any::<bool>()), 1..5))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn changes_by_key_keep_a_leaf_in_order_and_can_be_undone(
        writes in vec((vec(1..4u8, 0..4), proptest::option::of(vec(1..3u8, 0..140))), 1..200),
    ) {
        let mut page = Page::zeroed();
        let mut model = std::collections::BTreeMap::new();
        for (key, value) in writes {
            let before = cells(&page);
            let mut change = Vec::new();
            let mut undo = Vec::new();
            match &value {
                Some(value) => Change(&mut change).put(&key, value),
                None => Change(&mut change).delete(&key),
            }
            page.apply_reversibly(Lsn(9), &change, &mut undo).unwrap();
            prop_assert_eq!(KeyHash::of(&key).may_be_added_by(&change), value.is_some());
            match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
            let wanted = model.iter().map(|(key, value)| (key.clone(), value.clone(), false));
            prop_assert_eq!(cells(&page), wanted.collect::<Model>());
            let mut undone = page.clone();
            undone.apply(Lsn(8), &undo).unwrap();
            prop_assert_eq!(cells(&undone), before);
        }
    }

    #[test]
    fn a_compact_page_takes_the_same_records_as_a_whole_one(
        records in vec((vec(operation(), 1..4), any::<bool>()), 1..120),
    ) {
        let (mut whole, mut compact, mut model) = (Page::zeroed(), Page::zeroed(), Model::new());
        for (operations, shrinks) in records {
            let before = model.clone();
            let (mut change, mut undo) = (Vec::new(), Vec::new());
            for operation in operations {
                operate(&mut model, operation, Change(&mut change));
            }
            whole.apply(Lsn(9), &change).unwrap();
            compact.apply_reversibly(Lsn(9), &change, &mut undo).unwrap();
            if shrinks {
                compact.shrink();
                prop_assert!(compact.as_bytes().len() <= (whole.used() + 88) * 5 / 4);
            }
            compact.check().unwrap();
            prop_assert_eq!(&cells(&compact), &model);
            let header = |page: &Page| (page.lsn(), page.tree(), page.used());
            prop_assert_eq!(header(&compact), header(&whole));
            // Splits tell rising keys by the order of the cells' ages.
            let by_age = |page: &Page| {
                let mut slots = Vec::from_iter(0..page.len());
                slots.sort_by_key(|&slot| page.age(slot));
                slots
            };
            prop_assert_eq!(by_age(&compact), by_age(&whole));
            prop_assert_eq!(&cells(&Page::unpack(&packed(&compact)).unwrap()), &model);
            let mut undone = compact.clone();
            undone.apply(Lsn(8), &undo).unwrap();
            prop_assert_eq!(cells(&undone), before);
        }
    }

    #[test]
    fn a_patch_turns_a_value_into_any_other(old in vec(0..2u8, 0..80), flips in vec(0..80usize, 0..6)) {
        let mut new = old.clone();
        for at in flips.into_iter().filter(|&at| at < old.len()) {
            new[at] ^= 4;
        }
        let mut page = Page::zeroed();
        let mut change = sample_change(true, &old);
        Change(&mut change).patch(0, &old, &new);
        page.apply(Lsn(9), &change).unwrap();
        prop_assert_eq!(page.cell(0).value, &new[..]);
    }

    #[test]
    fn changes_do_what_they_say_and_can_be_undone(records in vec(vec(operation(), 1..4), 1..60)) {
        let mut page = Page::zeroed();
        let mut model = Model::new();
        for operations in records {
            let before = model.clone();
            let mut change = Vec::new();
            let mut undo = Vec::new();
            for operation in operations {
                operate(&mut model, operation, Change(&mut change));
            }
            let mut keys: Vec<_> = before.iter().map(|(key, ..)| key.clone()).collect();
            visit_added_keys(&change, |key| keys.push(key.to_vec())).unwrap();
            prop_assert!(model.iter().all(|(key, ..)| keys.contains(key)));
            let mut twin = page.clone();
            page.apply(Lsn(9), &change).unwrap();
            twin.apply_reversibly(Lsn(9), &change, &mut undo).unwrap();
            prop_assert!(page == twin);
            page.check().unwrap();
            prop_assert_eq!(&cells(&page), &model);
            prop_assert_eq!(page.used(), size(&model));
            let in_use = page.0[SLOTS..].iter().filter(|&&byte| byte != 0).count();
            prop_assert!(in_use <= page.used(), "free space must be zero");
            prop_assert!(Page::unpack(&packed(&page)).unwrap() == page);

            twin.apply(Lsn(8), &undo).unwrap();
            prop_assert_eq!(cells(&twin), before);
        }
    }

    #[test]
    fn damaged_pages_and_changes_never_panic(
        operations in vec(operation(), 40),
        damage in vec((0..PAGE_SIZE, any::<u8>()), 200),
    ) {
        let mut page = Page::zeroed();
        let mut model = Model::new();
        for (operation, damage) in operations.into_iter().zip(damage.chunks(5)) {
            let mut change = Vec::new();
            operate(&mut model, operation, Change(&mut change));
            for &(at, byte) in damage {
                for at in [at, at % 64] {
                    let mut damaged = page.clone();
                    damaged.0[at] = byte;
                    let _ = Page::unpack(&packed(&damaged));
                    let _ = damaged.apply_reversibly(Lsn(1), &change, &mut Vec::new());

                    let mut damaged = packed(&page);
                    let at = at % damaged.len();
                    damaged[at] = byte;
                    let _ = (Page::unpack(&damaged), Page::unpack(&damaged[..at]));
                }
                let mut damaged = change.clone();
                if let Some(target) = damaged.get_mut(at % 8) {
                    *target = byte;
                }
                let _ = page.clone().apply_reversibly(Lsn(1), &damaged, &mut Vec::new());
            }
            page.apply(Lsn(1), &change).unwrap();
        }
    }

    #[test]
    fn keys_compare_as_byte_strings(left in vec(0..2u8, 0..20), right in vec(0..2u8, 0..20)) {
        prop_assert_eq!(compare_keys(&left, &right), left.cmp(&right));
    }

    /// The keys differ only in their last bytes, on both sides of where a word ends and of where a
    /// length takes a second byte.
    #[test]
    fn search_agrees_with_a_binary_search(
        start in prop_oneof![vec(any::<u8>(), 0..18), vec(any::<u8>(), 124..128)],
        ends in vec((vec(prop_oneof![Just(0), Just(1), Just(255u8)], 0..6), 0..80usize), 0..120),
        first in 0..2usize,
    ) {
        let key_of = |end: &[u8]| [&start[..], end].concat();
        let mut page = Page::zeroed();
        let mut keys = Vec::new();
        for (end, value_length) in ends.iter().step_by(2) {
            let (key, value) = (key_of(end), vec![255; *value_length]);
            let cell = Cell::new(&key, &value);
            if let Err(slot) = keys.binary_search(&key) && page.used() + cell.size() <= CAPACITY {
                let mut change = Vec::new();
                Change(&mut change).insert(slot, [cell].into_iter());
                page.apply(Lsn(1), &change).unwrap();
                keys.insert(slot, key);
            }
        }
        let first = first.min(keys.len());
        let beginnings = (0..start.len()).map(|length| start[..length].to_vec());
        for key in ends.iter().map(|(end, _)| key_of(end)).chain(beginnings) {
            let expected = keys[first..].binary_search(&key);
            let expected = expected.map(|at| first + at).map_err(|at| first + at);
            prop_assert_eq!(page.search(first, &key), expected);
        }
    }
}

#[test]
fn search_finds_every_key_and_every_gap() {
    let mut page = Page::zeroed();
    let mut keys = Vec::new();
    for count in 0..200u16 {
        for key in (0..=count * 2).map(u16::to_be_bytes) {
            assert_eq!(page.search(0, &key), keys.binary_search(&key));
        }
        let key = (count * 2 + 1).to_be_bytes();
        let mut change = Vec::new();
        Change(&mut change).insert(count.into(), [Cell::new(&key, &[])].into_iter());
        page.apply(Lsn(1), &change).unwrap();
        keys.push(key);
    }
}

#[test]
fn a_change_that_starts_afresh_ignores_the_old_page() {
    let change = sample_change(true, b"new");
    assert!(starts_afresh(&change) && !starts_afresh(&sample_change(false, b"new")));
    let (mut clean, mut dirty) = (Page::zeroed(), Page::from_bytes(&[0xff; PAGE_SIZE]).unwrap());
    clean.apply(Lsn(3), &change).unwrap();
    dirty.apply(Lsn(3), &change).unwrap();
    assert!(clean == dirty);
}

#[test]
fn inserting_no_cells_is_malformed_since_it_could_not_be_undone() {
    let insert_many_at_slot_nine = [9 << 3 | 2, 0];
    assert!(Page::zeroed().apply(Lsn(1), &insert_many_at_slot_nine).is_err());
}

#[test]
fn a_run_of_like_cells_gives_the_same_bytes_as_adding_them_one_by_one() {
    let rows: Vec<_> = (0..600_u32)
        .map(|at| ((at * 37).to_be_bytes(), vec![at as u8 / 3; 2 + usize::from(at % 50 == 0)]))
        .collect();
    let cell =
        |at: usize| Cell { external: at.is_multiple_of(70), ..Cell::new(&rows[at].0, &rows[at].1) };
    // The dead space makes the run compact the page on its way.
    let mut start = sample_change(true, &[7; PAGE_SIZE / 2]);
    Change(&mut start).remove(0..1);
    let mut together = start.clone();
    let mut singly = start;
    Change(&mut together).insert(0, (0..rows.len()).map(cell));
    (0..rows.len()).for_each(|at| Change(&mut singly).insert(at, [cell(at)].into_iter()));

    let [together, singly] = [together, singly].map(|change| {
        let mut page = Page::zeroed();
        page.apply(Lsn(1), &change).unwrap();
        page
    });
    assert!(together == singly && together.check().is_ok());
}

#[test]
fn like_cells_pack_small_and_no_page_grows() {
    let page_of = |count: usize, value: &dyn Fn(usize) -> Vec<u8>| {
        let model = (0..count).map(|at| (vec![7, at as u8], value(at), false)).collect();
        let mut page = Page::zeroed();
        let mut change = sample_change(true, &[]);
        Change(&mut change).insert(1, borrowed(&model));
        page.apply(Lsn(1), &change).unwrap();
        assert!(Page::unpack(&packed(&page)).unwrap() == page);
        packed(&page).len()
    };
    let noise =
        |seed: usize| ((seed * seed) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()[7];
    assert!(page_of(250, &|_| b"the same in every row".to_vec()) < PAGE_SIZE / 4);
    assert_eq!(page_of(4, &|at| (0..2000).map(|i| noise(at * 2000 + i)).collect()), PAGE_SIZE);
    assert!(page_of(1300, &|_| Vec::new()) < PAGE_SIZE / 2);
}
