//! Leaves whose contents follow from their number and from how many cells they have ever had.

use ledgerline_log::page::{Cell, Change};
use ledgerline_log::{Page, PageId};
use ledgerline_simhost::Rng;

/// A full leaf has twice this many cells, and then keeps the newer half, as if it had split.
const HALF: u32 = 120;

/// How many cells a leaf is loaded with.
pub fn loaded(page: PageId) -> u32 {
    HALF + 1 + Rng::new(page.0).below(HALF as usize) as u32
}

/// The oldest cell that a leaf still has, once it has had `count`.
fn oldest(count: u32) -> u32 {
    (count - HALF - 1) / HALF * HALF
}

/// A random key of 16 bytes, and a value of 8 that hardly changes.
fn contents(page: PageId, number: u32) -> [u8; 24] {
    let mut rng = Rng::new(page.0 << 32 | u64::from(number));
    let words = [rng.next_u64(), rng.next_u64(), number.into()];
    words.map(u64::to_le_bytes).as_flattened().try_into().unwrap()
}

fn cell(contents: &[u8; 24]) -> Cell<'_> {
    Cell::new(&contents[..16], &contents[16..])
}

/// The change that brings a leaf from `before` cells to `count`.
pub fn change(page: PageId, before: u32, count: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    let afresh = before == 0 || oldest(before) != oldest(count);
    if afresh {
        Change(&mut bytes).format(1, 0);
    }
    let first = if afresh { oldest(count) } else { before };
    let added: Vec<_> = (first..count).map(|number| contents(page, number)).collect();
    Change(&mut bytes).insert((first - oldest(count)) as usize, added.iter().map(cell));
    bytes
}

pub fn is_right(page: PageId, count: u32, found: &Page) -> bool {
    let numbers = oldest(count)..count;
    found.len() == numbers.len()
        && numbers.enumerate().all(|(slot, it)| found.cell(slot) == cell(&contents(page, it)))
}
