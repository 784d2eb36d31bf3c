//! What one of nine storage nodes receives from Farepath: real page changes, from a bare model of
//! the three tables' leaves.

use std::collections::BTreeMap;

use ledgerline_log::page::{CAPACITY, Cell, Change};
use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn, Page, PageId, Record, Slice};
use ledgerline_protocol::message::Shipment;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

const GROUPS: u64 = 400;
/// Six copies of 400 groups on nine nodes.
pub const HELD_GROUPS: u32 = 267;
const RIDERS: u64 = 40_000_000;
const CLIENTS: u64 = 256;
pub const PAYMENTS_PER_BATCH: u64 = 120;

#[derive(Serialize, Deserialize)]
pub struct Stream {
    pub load: Vec<Shipment>,
    pub payments: Vec<Shipment>,
    /// Some pages, with their checksums at the end.
    pub samples: Vec<(PageId, u32)>,
    pub live_bytes: u64,
}

pub fn group_of(page: PageId) -> GroupId {
    GroupId((page.0 % GROUPS) as u32)
}

#[derive(Default)]
struct Volume {
    pages: Vec<Page>,
    /// Each leaf by its table and lowest key.
    leaves: BTreeMap<(u8, u128), usize>,
    changes: BTreeMap<(GroupId, usize), Vec<u8>>,
    tails: BTreeMap<GroupId, Lsn>,
    lsn: Lsn,
}

fn key_bytes(table: u8, key: u128) -> Vec<u8> {
    key.to_be_bytes()[..if table == ENTRIES { 16 } else { 8 }].to_vec()
}

fn row(fields: &[u64]) -> Vec<u8> {
    let mut bytes = vec![0];
    fields.iter().for_each(|&field| ledgerline_log::varint::put(&mut bytes, field));
    bytes
}

const ACCOUNTS: u8 = 0;
const PAYMENTS: u8 = 1;
const ENTRIES: u8 = 2;

impl Volume {
    fn change(&mut self, page: usize, write: impl FnOnce(&mut Change)) {
        let bytes = self.changes.entry((group_of(PageId(page as u64)), page)).or_default();
        let start = bytes.len();
        write(&mut Change(bytes));
        self.pages[page].apply(self.lsn, &bytes[start..]).unwrap();
    }

    fn new_leaf(&mut self, table: u8, low: u128, cells: &[Cell]) {
        self.pages.push(Page::zeroed());
        self.leaves.insert((table, low), self.pages.len() - 1);
        self.change(self.pages.len() - 1, |change| {
            change.format(table.into(), 0);
            change.insert(0, cells.iter().copied());
        });
    }

    fn leaf(&self, table: u8, key: u128) -> usize {
        *self.leaves.range(..=(table, key)).next_back().unwrap().1
    }

    fn insert(&mut self, table: u8, key: u128, value: &[u8]) {
        let (page, bytes) = (self.leaf(table, key), key_bytes(table, key));
        let cell = Cell::new(&bytes, value);
        if self.pages[page].used() + cell.size() <= CAPACITY {
            let (Ok(slot) | Err(slot)) = self.pages[page].search(0, &bytes);
            return self.change(page, |change| change.insert(slot, [cell].into_iter()));
        }
        let full = self.pages[page].clone();
        // Keys that rise leave full pages behind them.
        let kept =
            if full.search(0, &bytes) == Err(full.len()) { full.len() - 1 } else { full.len() / 2 };
        let moved: Vec<_> = (kept..full.len()).map(|slot| full.cell(slot)).collect();
        let mut low = [0; 16];
        low[..bytes.len()].copy_from_slice(moved[0].key);
        self.change(page, |change| change.remove(kept..full.len()));
        self.new_leaf(table, u128::from_be_bytes(low), &moved);
        self.insert(table, key, value);
    }

    fn credit(&mut self, account: u64, amount: i64) {
        let key = u128::from(account) << 64;
        let page = self.leaf(ACCOUNTS, key);
        let slot = self.pages[page].search(0, &account.to_be_bytes()).unwrap();
        let old = self.pages[page].cell(slot).value.to_vec();
        let balance = i64::from_le_bytes(old[7..].try_into().unwrap()) + amount;
        let new = [&old[..7], &balance.to_le_bytes()].concat();
        self.change(page, |change| change.update(slot, &old, &new));
    }

    fn close_batch(&mut self) -> Shipment {
        let mut records = BTreeMap::<GroupId, Vec<u8>>::new();
        for ((group, page), change) in std::mem::take(&mut self.changes) {
            let record = Record { page: PageId(page as u64), change: &change };
            record.encode(records.entry(group).or_default());
        }
        let (lsn, mut slices) = (self.lsn, Vec::new());
        for (&group, records) in records.range(..GroupId(HELD_GROUPS)) {
            let previous = self.tails.insert(group, lsn).unwrap_or_default();
            Slice { group, previous, records }.encode(lsn, &mut slices);
        }
        self.lsn = lsn.next();
        let header = BatchHeader { lsn, previous: Lsn(lsn.0 - 1), groups: records.len() as u32 };
        Shipment { header, slices: slices.into() }
    }
}

pub fn generate(payments: u64) -> Stream {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut volume = Volume { lsn: Lsn::first(Epoch(1)), ..Volume::default() };
    let ids = (1..=50).chain(1001..=1000 + RIDERS / 10).chain(100_000_001..=100_000_000 + RIDERS);
    let keys: Vec<_> = ids.map(u64::to_be_bytes).collect();
    let value = [&b"\0\x05rider"[..], &100_000_000_i64.to_le_bytes()].concat();
    let mut load = Vec::new();
    for keys in keys.chunks(290) {
        let cells: Vec<_> = keys.iter().map(|key| Cell::new(key, &value)).collect();
        volume.new_leaf(ACCOUNTS, u128::from(u64::from_be_bytes(keys[0])) << 64, &cells);
        if volume.pages.len() % 1000 == 0 {
            load.push(volume.close_batch());
        }
    }
    volume.new_leaf(PAYMENTS, 0, &[]);
    volume.new_leaf(ENTRIES, 0, &[]);
    load.push(volume.close_batch());

    let mut batches = Vec::new();
    for count in 1..=payments {
        let id = (100_000_000 + count / CLIENTS) * 10_000 + count % CLIENTS;
        let rider = 100_000_000 + rng.random_range(1..=RIDERS);
        let driver = 1000 + rng.random_range(1..=RIDERS / 10);
        // Close to Zipf's law over 50 cities.
        let (city, fare) = (51_f64.powf(rng.random()) as u64, rng.random_range(500..6000));
        let paid_at = 850_000_000_000_000 + count * 16;
        volume.insert(PAYMENTS, u128::from(id) << 64, &row(&[rider, driver, fare, paid_at]));
        for (account, amount) in [(rider, fare), (driver, fare - fare / 5), (city, fare / 5)] {
            volume.insert(ENTRIES, u128::from(account) << 64 | u128::from(id), &row(&[amount]));
            volume.credit(account, if account == rider { -(amount as i64) } else { amount as i64 });
        }
        if count % PAYMENTS_PER_BATCH == 0 {
            batches.push(volume.close_batch());
        }
    }
    let ids = (0..volume.pages.len() as u64).map(PageId);
    let held: Vec<_> = ids.filter(|&page| group_of(page).0 < HELD_GROUPS).collect();
    let sample = |_| {
        let page = held[rng.random_range(0..held.len())];
        (page, crc32c::crc32c(volume.pages[page.0 as usize].as_bytes()))
    };
    let (samples, live_bytes) = ((0..20_000).map(sample).collect(), held.len() as u64 * 8192);
    Stream { load, payments: batches, samples, live_bytes }
}
