//! Joins: by look-up, by hash and by merge, changing from one to the next as the data demands.
//!
//! Each way takes the left rows one at a time and is done with each before the next, so a change
//! between two left rows repeats nothing and misses nothing.

use std::cmp::Ordering;

use ledgerline_value::{Result, Value};

use super::key_table::KeyTable;
use super::memory::Budget;
use super::{BATCH_ROWS, Operator, Reader, Run, Sorter, sort};
use crate::logical::JoinKind;
use crate::plan::{Bulk, Join, Lookup};
use crate::rows::row_bytes;
use crate::{EngineResult, Rows};

/// So many look-ups are quick whatever the tables' sizes, which are not asked for before this.
const LEAST_LOOKUPS: u64 = 256;
/// Reading all of the right side costs about as much as looking up one of its rows in this many.
/// Changing over then costs at most twice what the better way would have.
const ROWS_PER_LOOKUP: u64 = 64;
const END: u32 = u32::MAX;

pub(super) struct Joining<'p> {
    left: Left<'p>,
    way: Way<'p>,
}

enum Way<'p> {
    Lookup(LookingUp<'p>),
    /// Between look-ups and the rest.
    Undecided,
    Hash(Box<Hashed>),
    Merge(Box<Merging<'p>>),
}

struct Left<'p> {
    plan: &'p Join,
    rows: Reader<'p>,
    /// Whether the current row has found a partner.
    matched: bool,
}

impl<'p> Joining<'p> {
    pub fn new(plan: &'p Join) -> Self {
        let way = plan.lookup.as_ref().map_or(Way::Undecided, |plan| {
            Way::Lookup(LookingUp { plan, right: None, done: 0, allowed: LEAST_LOOKUPS })
        });
        Joining { left: Left { plan, rows: Reader::open(&plan.left), matched: false }, way }
    }

    /// Reads the right side into a hash table, unless it is in order already or does not fit.
    async fn choose(&mut self, run: &mut Run<'_>, bulk: &'p Bulk) -> Result<Way<'p>> {
        let mut right = Reader::open(&bulk.right);
        if !(bulk.left_sorted && bulk.right_sorted) {
            let mut hashed = Hashed::new(Budget::new(run.cx));
            if hashed.fill(run, &mut right, bulk).await? {
                return Ok(Way::Hash(Box::new(hashed)));
            }
            let (keys, mut sorter) =
                (sort::ascending(bulk.right_keys.clone()), Sorter::new(run.cx));
            for at in 0..hashed.partners.rows.len() {
                sorter.push_row(hashed.partners.rows.row(at), &keys)?;
                sorter.make_room().await?;
                run.cx.spend(1).await?;
            }
            drop(hashed);
            sort::drain(run, &mut right, &mut sorter, &keys).await?;
            right = sort::read(sorter).await?;
        }
        if !bulk.left_sorted {
            let unsorted = std::mem::replace(&mut self.left.rows, Reader::ended());
            let keys = sort::ascending(bulk.left_keys.clone());
            self.left.rows = Reader::over(sort::open(unsorted, keys, None));
        }
        Ok(Way::Merge(Box::new(Merging { right, partners: Partners::new(Budget::new(run.cx)) })))
    }
}

impl Operator for Joining<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let plan = self.left.plan;
        if let Way::Lookup(looking_up) = &mut self.way {
            if looking_up.join(run, &mut self.left, out, want).await? {
                return Ok(());
            }
            self.way = Way::Undecided;
        }
        let bulk = plan.bulk.as_ref().expect("look-ups give way only to a bulk join");
        if matches!(self.way, Way::Undecided) {
            if plan.kind != JoinKind::Full && !self.left.rows.has_row(run, want).await? {
                return Ok(());
            }
            self.way = Box::pin(self.choose(run, bulk)).await?;
        }
        match &mut self.way {
            Way::Hash(hashed) => hashed.join(run, &mut self.left, bulk, out, want).await,
            Way::Merge(merging) => merging.join(run, &mut self.left, bulk, out, want).await,
            Way::Lookup(_) | Way::Undecided => unreachable!("a way has been chosen"),
        }
    }
}

impl Left<'_> {
    fn wants_every_partner(&self) -> bool {
        !matches!(self.plan.kind, JoinKind::Semi | JoinKind::Anti)
    }

    /// Is done with the current row. Adds at most one row to `out`.
    #[inline]
    fn finish_row(&mut self, out: &mut Rows) {
        match (self.plan.kind, std::mem::take(&mut self.matched)) {
            (JoinKind::Semi, true) | (JoinKind::Anti, false) => out.push(self.rows.take()),
            (JoinKind::Left | JoinKind::Full, false) => {
                out.push(self.rows.take().chain(nulls(self.plan.right_width)));
            }
            _ => self.rows.advance(),
        }
    }

    /// For a right row that a full join found no partner for.
    fn emit_right_alone(&self, right: impl Iterator<Item = Value>, out: &mut Rows) {
        out.push(nulls(self.plan.left.layout.len()).chain(right));
    }
}

fn nulls(count: usize) -> impl Iterator<Item = Value> {
    std::iter::repeat_n(Value::Null, count)
}

struct LookingUp<'p> {
    plan: &'p Lookup,
    /// For the current left row.
    right: Option<Reader<'p>>,
    done: u64,
    allowed: u64,
}

impl LookingUp<'_> {
    /// False if it is time to change over.
    async fn join(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        out: &mut Rows,
        want: usize,
    ) -> Result<bool> {
        while out.has_room(want) && left.rows.has_row(run, want - out.len()).await? {
            if self.right.is_none() && !self.may_go_on(run, left.plan).await? {
                return Ok(false);
            }
            // Set again on each resumption, since a subquery above may use the same columns.
            for &(at, id) in &self.plan.params {
                run.set_outer(id, left.rows.row()[at].clone());
                if self.right.is_none() {
                    run.state.restart_ctes_over(id, 0);
                }
            }
            let right = self.right.get_or_insert_with(|| Reader::open(&self.plan.right));
            if left.wants_every_partner() {
                while right.has_row(run, want - out.len()).await? {
                    out.push(left.rows.row().iter().cloned().chain(right.take()));
                    left.matched = true;
                    if !out.has_room(want) {
                        return Ok(true);
                    }
                }
            } else {
                left.matched = right.has_row(run, 1).await?;
            }
            self.right = None;
            left.finish_row(out);
        }
        Ok(true)
    }

    async fn may_go_on(&mut self, run: &mut Run<'_>, join: &Join) -> Result<bool> {
        let Some(bulk) = &join.bulk else { return Ok(true) };
        self.done += 1;
        if self.done == LEAST_LOOKUPS {
            for tree in &bulk.trees {
                self.allowed += run.cx.txn.tree_size(*tree).await.sql()?.rows / ROWS_PER_LOOKUP;
            }
        }
        Ok(self.done <= self.allowed)
    }
}

/// Right rows in memory, in chains of equal keys.
struct Partners {
    rows: Rows,
    next: Vec<u32>,
    matched: Vec<bool>,
    budget: Budget,
    /// The next one to try with the current left row, once that has found its chain.
    trying: Option<u32>,
    /// How many have been looked over for having no partner.
    swept: usize,
    /// A semi-join tests pairs here, since they are not what it gives.
    pair: Rows,
}

impl Partners {
    fn new(budget: Budget) -> Partners {
        let (rows, pair) = Default::default();
        Partners {
            rows,
            next: Vec::new(),
            matched: Vec::new(),
            budget,
            trying: None,
            swept: 0,
            pair,
        }
    }

    fn push(&mut self, row: impl Iterator<Item = Value>, after: Option<u32>) {
        if let Some(after) = after {
            self.next[after as usize] = self.rows.len() as u32;
        }
        self.rows.push(row);
        self.next.push(END);
        self.matched.push(false);
    }

    fn clear(&mut self) {
        self.rows.clear();
        self.next.clear();
        self.matched.clear();
        self.budget.reset();
        self.swept = 0;
    }

    /// Pairs the current left row with the rest of its chain, until `out` is full.
    #[inline]
    async fn pair_up(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        bulk: &Bulk,
        out: &mut Rows,
        want: usize,
    ) -> Result<()> {
        while let Some(at) = self.trying
            && out.has_room(want)
        {
            if at == END || (left.matched && !left.wants_every_partner()) {
                self.trying = None;
                left.finish_row(out);
                break;
            }
            let at = at as usize;
            self.trying = Some(self.next[at]);
            self.pair.clear();
            let pairs = if left.wants_every_partner() { &mut *out } else { &mut self.pair };
            pairs.push(left.rows.row().iter().chain(self.rows.row(at)).cloned());
            if run.passes(bulk.residual.as_ref(), pairs.last()).await? {
                (left.matched, self.matched[at]) = (true, true);
            } else {
                pairs.pop();
            }
            run.cx.spend(1).await?;
        }
        Ok(())
    }

    /// Gives a full join's rows that found no partner. False if `out` filled up first.
    fn sweep(&mut self, left: &Left<'_>, out: &mut Rows, want: usize) -> bool {
        while left.plan.kind == JoinKind::Full && self.swept < self.rows.len() {
            if !out.has_room(want) {
                return false;
            }
            if !self.matched[self.swept] {
                left.emit_right_alone(self.rows.row(self.swept).iter().cloned(), out);
            }
            self.swept += 1;
        }
        true
    }
}

fn key<'a>(row: &'a [Value], slots: &'a [usize]) -> impl Iterator<Item = &'a Value> + Clone {
    slots.iter().map(|&at| &row[at])
}

struct Hashed {
    table: KeyTable,
    /// The first and last partner of each key.
    chains: Vec<(u32, u32)>,
    partners: Partners,
}

impl Hashed {
    fn new(budget: Budget) -> Hashed {
        Hashed { table: KeyTable::default(), chains: Vec::new(), partners: Partners::new(budget) }
    }

    /// False if memory ran out first.
    async fn fill(
        &mut self,
        run: &mut Run<'_>,
        right: &mut Reader<'_>,
        bulk: &Bulk,
    ) -> Result<bool> {
        let overhead = KeyTable::ENTRY_BYTES + (1 + bulk.right_keys.len()) * size_of::<Value>();
        while right.has_row(run, BATCH_ROWS).await? {
            let bytes = row_bytes(right.row()) + overhead;
            if bulk.right_keys.is_empty() {
                self.partners.budget.require(bytes)?;
            } else if !self.partners.budget.admit(bytes) {
                return Ok(false);
            }
            let (key, at) = (key(right.row(), &bulk.right_keys), self.partners.rows.len() as u32);
            // A key with a null is in no chain, so nothing finds it.
            let known = Some(key).filter(|key| !key.clone().any(Value::is_null));
            let after = match known.map(|key| self.table.add(key)) {
                Some((number, false)) => Some(std::mem::replace(&mut self.chains[number].1, at)),
                Some((_, true)) => {
                    self.chains.push((at, at));
                    None
                }
                None => None,
            };
            self.partners.push(right.take(), after);
        }
        Ok(true)
    }

    async fn join(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        bulk: &Bulk,
        out: &mut Rows,
        want: usize,
    ) -> Result<()> {
        while out.has_room(want) {
            if self.partners.trying.is_none() {
                if !left.rows.has_row(run, want).await? {
                    self.partners.sweep(left, out, want);
                    break;
                }
                let found = self.table.find(key(left.rows.row(), &bulk.left_keys));
                self.partners.trying = Some(found.map_or(END, |number| self.chains[number].0));
            }
            self.partners.pair_up(run, left, bulk, out, want).await?;
        }
        Ok(())
    }
}

struct Merging<'p> {
    right: Reader<'p>,
    /// The right rows of one key.
    partners: Partners,
}

impl Merging<'_> {
    async fn join(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        bulk: &Bulk,
        out: &mut Rows,
        want: usize,
    ) -> Result<()> {
        let Merging { right, partners } = self;
        let kind = left.plan.kind;
        let order = |left: &[Value], right: &[Value]| {
            key(left, &bulk.left_keys).cmp(key(right, &bulk.right_keys))
        };
        while out.has_room(want) {
            if partners.trying.is_some() {
                partners.pair_up(run, left, bulk, out, want).await?;
                continue;
            }
            let has_left = left.rows.has_row(run, BATCH_ROWS).await?;
            if !partners.rows.is_empty() {
                if has_left && order(left.rows.row(), partners.rows.row(0)).is_eq() {
                    partners.trying = Some(0);
                } else if partners.sweep(left, out, want) {
                    partners.clear();
                }
                continue;
            }
            if !has_left && kind != JoinKind::Full {
                break;
            }
            let next = match (has_left, right.has_row(run, BATCH_ROWS).await?) {
                (false, false) => break,
                (true, false) if matches!(kind, JoinKind::Inner | JoinKind::Semi) => break,
                (true, false) => Ordering::Less,
                (false, true) => Ordering::Greater,
                _ if key(left.rows.row(), &bulk.left_keys).any(Value::is_null) => Ordering::Less,
                _ => order(left.rows.row(), right.row()),
            };
            match next {
                Ordering::Less => left.finish_row(out),
                Ordering::Greater if kind == JoinKind::Full => {
                    left.emit_right_alone(right.take(), out);
                }
                Ordering::Greater => right.advance(),
                Ordering::Equal => {
                    while right.has_row(run, BATCH_ROWS).await?
                        && order(left.rows.row(), right.row()).is_eq()
                    {
                        partners.budget.require(row_bytes(right.row()))?;
                        partners.push(right.take(), (partners.rows.len() as u32).checked_sub(1));
                    }
                    partners.trying = Some(0);
                }
            }
        }
        Ok(())
    }
}
