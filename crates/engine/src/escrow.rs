//! The amounts that open transactions have reserved in rows that they increment side by side
//! (O'Neil's escrow method).
//!
//! Each such row has an [`Account`] with its newest committed value, and the most by which open
//! transactions could lower and raise each column. An increment is admitted only if both extremes
//! are within its bounds. So the bounds hold whichever transactions commit, and in whatever order.
//!
//! An account has members, each of which holds [`crate::RowLock::Increment`] on the row. Other
//! writers are therefore shut out for as long as the account exists, and its value stays the newest.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::commit::RowKey;
use crate::transaction::Source;
use crate::tree::Hint;
use crate::{Blob, Key, Padded, TreeId};

const SHARDS: usize = 1024;
/// A shard that a large transaction blew up beyond this is shrunk when it empties.
const MAX_IDLE_CAPACITY: usize = 16;
/// Numbers, amounts and bounds are within this of zero, so that a sum of a few cannot overflow.
pub const MAX_UNITS: i128 = 1 << 124;

/// Where the numbers are in one table's values. Each column is counted in whole units of the
/// format's choosing. No method may panic.
pub trait RowFormat: Send + Sync {
    /// Differs between two formats of one tree, unless they read and write every row alike.
    fn fingerprint(&self) -> u64;

    /// Returns the column's number, or `None` if the column is null, or cannot be counted in its
    /// units.
    fn number(&self, value: &[u8], column: u16) -> Option<i128>;

    /// Returns the value with the amount added. The result is `None` only if [`RowFormat::number`]
    /// is, for the amount's column.
    fn add(&self, value: &[u8], amount: Amount) -> Option<Blob>;

    /// Whether two versions of a row are alike in all columns that no increment can change.
    fn differ_only_in_numbers(&self, left: &[u8], right: &[u8]) -> bool;
}

/// What is added to one column.
#[derive(Clone, Copy, Debug, Default)]
pub struct Amount {
    pub column: u16,
    pub units: i128,
    /// How many decimal places the sum must show at least. The engine only takes the greatest.
    pub scale: u8,
}

/// One column's part of an update.
#[derive(Clone, Debug)]
pub struct Increment {
    pub amount: Amount,
    /// What the column must stay within, in units.
    pub bounds: RangeInclusive<i128>,
}

/// All that one transaction has added to one column so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reservation {
    pub total: Amount,
    /// The extremes that `total` has reached, starting from zero. They stay reserved, since each
    /// statement must have been within bounds at the commit's place in the order, and since a
    /// rollback to a savepoint may return to any earlier total.
    lowest: i128,
    highest: i128,
}

/// A transaction's reservations in one row: one for each column that it has incremented.
pub(crate) type Reservations = SmallVec<[Reservation; 1]>;

/// What became of a request to increment a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incremented {
    /// The amounts are reserved, and will be added when the transaction commits.
    Reserved,
    /// Nothing was done. The result is out of bounds, whatever other open transactions do.
    OutOfBounds,
    /// Nothing was done. The caller must lock the row, and work with its exact value.
    NeedsLock,
}

/// A row's newest committed version.
#[derive(Clone)]
pub(crate) struct Committed {
    pub value: Blob,
    pub source: Source,
    pub hint: Hint,
}

struct Account {
    tree: TreeId,
    key: Key,
    /// Never zero.
    members: u32,
    /// `None` until a member has read the row. Nothing is reserved before that.
    committed: Option<Committed>,
    columns: SmallVec<[Reserved; 1]>,
}

/// What all members have reserved in one column. Its committed number, plus either sum, is within
/// `bounds`.
#[derive(Clone)]
struct Reserved {
    column: u16,
    /// The sum of the members' [`Reservation::lowest`].
    debits: i128,
    /// The sum of their [`Reservation::highest`].
    credits: i128,
    /// Within the bounds of every increment that the account has admitted.
    bounds: RangeInclusive<i128>,
}

type Shard = Mutex<FxHashMap<u64, Account>>;

/// One term's accounts, by the hashes of their rows.
pub(crate) struct Escrow {
    shards: Box<[Padded<Shard>]>,
}

impl Escrow {
    pub fn new() -> Self {
        Self { shards: (0..SHARDS).map(|_| Padded::default()).collect() }
    }

    /// Makes the caller a member of the row's account. False if another row's has the same hash.
    pub fn join(&self, row: RowKey<'_>) -> bool {
        let mut shard = self.shard(row.hash).lock();
        let account = shard.entry(row.hash).or_insert_with(|| Account {
            tree: row.tree,
            key: Key::from_slice(row.key),
            members: 0,
            committed: None,
            columns: SmallVec::new(),
        });
        let is_same_row = account.tree == row.tree && account.key[..] == *row.key;
        account.members += u32::from(is_same_row);
        is_same_row
    }

    /// Returns the row's committed state, or `None` if no member has read the row yet.
    pub fn committed(&self, hash: u64) -> Option<Committed> {
        self.with_account(hash, |account| account.committed.clone())
    }

    /// Offers what a member read *after* it joined. If the account still has no value then no
    /// increment has committed since, so that read is the newest. Gives the account's value.
    pub fn offer(&self, hash: u64, read: Committed) -> Committed {
        self.with_account(hash, |account| account.committed.get_or_insert(read).clone())
    }

    /// Raises a member's reservations from `held` to `wanted`, which has `increments` added, for all
    /// columns or for none. Also says where the value came from on which the answer rests.
    pub fn reserve(
        &self,
        hash: u64,
        format: &dyn RowFormat,
        increments: &[Increment],
        (held, wanted): (&[Reservation], &[Reservation]),
    ) -> (Incremented, Source) {
        self.with_account(hash, |account| {
            let committed = account.committed.as_ref().expect("a member has read the row");
            let mut columns = account.columns.clone();
            for Increment { amount: Amount { column, .. }, bounds } in increments {
                let outcome = match number_in(format, &committed.value, *column) {
                    Some(number) => reserved_in(&mut columns, *column).admit(
                        number,
                        bounds,
                        reservation_in(held, *column),
                        reservation_in(wanted, *column),
                    ),
                    None => Incremented::NeedsLock,
                };
                if outcome != Incremented::Reserved {
                    return (outcome, committed.source);
                }
            }
            account.columns = columns;
            (Incremented::Reserved, committed.source)
        })
    }

    /// Lowers a member's reservations from `held` to the earlier `kept`.
    pub fn release(&self, hash: u64, held: &[Reservation], kept: &[Reservation]) {
        self.with_account(hash, |account| account.release(held, kept));
    }

    /// Ends a membership, and frees what it `held`. If its increments were committed, `settled` is
    /// the row with them, and takes their place in the same step.
    pub fn leave(&self, hash: u64, held: &[Reservation], settled: Option<Committed>) {
        let mut shard = self.shard(hash).lock();
        let account = shard.get_mut(&hash).expect("the caller is a member");
        account.members -= 1;
        if account.members > 0 {
            account.release(held, &[]);
            if settled.is_some() {
                account.committed = settled;
            }
            return;
        }
        shard.remove(&hash);
        if shard.is_empty() && shard.capacity() > MAX_IDLE_CAPACITY {
            *shard = FxHashMap::default();
        }
    }

    fn with_account<T>(&self, hash: u64, work: impl FnOnce(&mut Account) -> T) -> T {
        work(self.shard(hash).lock().get_mut(&hash).expect("the caller is a member"))
    }

    fn shard(&self, hash: u64) -> &Shard {
        &self.shards[(hash >> 32) as usize % SHARDS]
    }
}

impl Account {
    fn release(&mut self, held: &[Reservation], kept: &[Reservation]) {
        for held in held {
            let kept = reservation_in(kept, held.total.column);
            let reserved = reserved_in(&mut self.columns, held.total.column);
            reserved.debits -= held.lowest - kept.lowest;
            reserved.credits -= held.highest - kept.highest;
        }
    }
}

impl Reserved {
    /// Changes nothing that matters unless the answer is `Reserved`.
    fn admit(
        &mut self,
        committed: i128,
        bounds: &RangeInclusive<i128>,
        held: Reservation,
        wanted: Reservation,
    ) -> Incremented {
        let others_debits = self.debits - held.lowest;
        let others_credits = self.credits - held.highest;
        let alone = committed + wanted.total.units;
        if alone + others_credits < *bounds.start() || alone + others_debits > *bounds.end() {
            return Incremented::OutOfBounds;
        }
        self.debits = others_debits + wanted.lowest;
        self.credits = others_credits + wanted.highest;
        self.bounds =
            *self.bounds.start().max(bounds.start())..=*self.bounds.end().min(bounds.end());
        let extremes = [committed + self.debits, committed + self.credits];
        if extremes.iter().all(|extreme| self.bounds.contains(extreme)) {
            Incremented::Reserved
        } else {
            Incremented::NeedsLock
        }
    }
}

/// Returns a column's number, if it is one that can be incremented.
pub(crate) fn number_in(format: &dyn RowFormat, value: &[u8], column: u16) -> Option<i128> {
    format.number(value, column).filter(|number| (-MAX_UNITS..=MAX_UNITS).contains(number))
}

/// Returns `held` after some more increments, or `None` if an amount is too large to count.
pub(crate) fn extended(held: &[Reservation], increments: &[Increment]) -> Option<Reservations> {
    let mut all = Reservations::from_slice(held);
    for Increment { amount, .. } in increments {
        if !(-MAX_UNITS..=MAX_UNITS).contains(&amount.units) {
            return None;
        }
        let Reservation { total, lowest, highest } = reservation_in(&all, amount.column);
        let units = total.units + amount.units;
        all.retain(|reservation| reservation.total.column != amount.column);
        all.push(Reservation {
            total: Amount { column: amount.column, units, scale: total.scale.max(amount.scale) },
            lowest: lowest.min(units),
            highest: highest.max(units),
        });
    }
    Some(all)
}

/// Returns the column's reservation, which is all zeros if there is none.
pub(crate) fn reservation_in(reservations: &[Reservation], column: u16) -> Reservation {
    reservations.iter().find(|it| it.total.column == column).copied().unwrap_or_default()
}

fn reserved_in(columns: &mut SmallVec<[Reserved; 1]>, column: u16) -> &mut Reserved {
    let at = columns.iter().position(|reserved| reserved.column == column).unwrap_or_else(|| {
        columns.push(Reserved { column, debits: 0, credits: 0, bounds: -MAX_UNITS..=MAX_UNITS });
        columns.len() - 1
    });
    &mut columns[at]
}
