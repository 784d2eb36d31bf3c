//! `Page::pack` against LZ4, on leaves like those of Farepath and of sysbench.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_log::page::{Cell, Change};
use ledgerline_log::{Lsn, Page};

const PAGES: u64 = 2000;

struct Random(u64);

impl Random {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 20) % bound
    }
}

fn key(number: u64) -> Vec<u8> {
    let bytes = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
    [&[0xd7 + bytes.len() as u8], bytes].concat()
}

fn column(number: u64, bytes: usize) -> Vec<u8> {
    [&[bytes as u8], &number.to_le_bytes()[..bytes]].concat()
}

fn leaf(fill: usize, mut row: impl FnMut(u64) -> (Vec<u8>, Vec<u8>)) -> Page {
    let (mut page, mut change) = (Page::zeroed(), Vec::new());
    Change(&mut change).format(1, 0);
    for count in 0.. {
        page.apply(Lsn(1), &change).unwrap();
        if page.used() > fill {
            break;
        }
        let (key, value) = row(count);
        change.clear();
        let slot = page.search(0, &key).unwrap_or_else(|slot| slot);
        Change(&mut change).insert(slot, [Cell::new(&key, &value)].into_iter());
    }
    page
}

/// The least of several passes, in microseconds a page.
fn time(mut pass: impl FnMut()) -> f64 {
    let timed = |_| {
        let began = Instant::now();
        pass();
        began.elapsed()
    };
    (0..20).map(timed).min().unwrap().as_secs_f64() * 1e6 / PAGES as f64
}

fn compare(name: &str, pages: Vec<Page>) {
    type Codec = (&'static str, fn(&Page) -> Vec<u8>, fn(&[u8]) -> Page);
    let ours: Codec = (
        "ours",
        |page| page.pack(<[u8]>::to_vec),
        |packed| Page::unpack(packed).unwrap(),
    );
    let lz4: Codec = (
        "LZ4",
        |page| lz4_flex::compress(page.as_bytes()),
        |packed| Page::from_bytes(&lz4_flex::decompress(packed, 8192).unwrap()).unwrap(),
    );
    for (codec, pack, unpack) in [ours, lz4] {
        let packed: Vec<_> = pages.iter().map(pack).collect();
        assert!(packed.iter().zip(&pages).all(|(packed, page)| unpack(packed) == *page));
        let bytes = packed.iter().map(Vec::len).sum::<usize>() / pages.len();
        let packing = time(|| pages.iter().for_each(|page| drop(black_box(pack(page)))));
        let unpacking = time(|| packed.iter().for_each(|bytes| drop(black_box(unpack(bytes)))));
        println!("{name}, {codec}: {bytes} bytes, {packing:.1} and {unpacking:.1} µs");
    }
}

fn main() {
    let mut random = Random(1);
    for (name, percent_paid) in [("accounts, 20% changed", 20), ("accounts, all changed", 100)] {
        let accounts = |page: u64| {
            leaf(7350, |row| {
                let spent = if random.below(100) < percent_paid { random.below(9000) } else { 0 };
                let value = [&b"\x85rider"[..], &column(100_000_000 - spent, 4)].concat();
                (key(100_000_000 + page * 400 + row), value)
            })
        };
        compare(name, (0..PAGES).map(accounts).collect());
    }
    let entries = |page: u64| {
        leaf(4100 + random.below(4000) as usize, |row| {
            let payment = (100_000_000_000 + row * 100 + random.below(100)) * 10_000 + random.below(600);
            let account = 100_000_000 + page * 300 + random.below(300);
            ([key(account), key(payment)].concat(), column(500 + random.below(5500), 2))
        })
    };
    compare("entries", (0..PAGES).map(entries).collect());
    let digits = |page: u64| {
        leaf(7200, |row| {
            let digit = |at| if at % 12 == 11 { b'-' } else { b'0' + random.below(10) as u8 };
            (key(1000 + page * 40 + row), (0..184).map(digit).collect())
        })
    };
    compare("random digits", (0..PAGES).map(digits).collect());
}
