//! Joins: by look-up, by hash and by merge, changing from one to the next as the data demands.
//!
//! Each way takes the left rows one at a time and is done with each before the next, so a change
//! between two left rows repeats nothing and misses nothing.

mod band_index;
pub(super) mod join_table;
pub(super) mod shared_join;

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::logical::JoinKind;
use ledgerline_planner::plan::{Bulk, Join, Lookup};
use ledgerline_value::{Result, Value};

use self::join_table::{END, JoinTable, Partners, SpilledPass, key};
use self::shared_join::SharedJoin;
use super::scan::foresight::{Foreseen, first_scan, foresee_scan};
use super::spill::memory::Budget;
use super::{BATCH_ROWS, Feed, Operator, Reader, Rest, Run, Sorter, Source, Spool, sort};

/// A join may always make this many look-ups, which is quick whatever the tables' sizes. Only then
/// does it ask for those sizes.
const LEAST_LOOKUPS: u64 = 256;
/// Reading all of the right side costs about as much as looking up one of its rows in this many.
/// Changing over then costs at most twice what the better way would have.
const ROWS_PER_LOOKUP: u64 = 64;

pub(super) struct Joining<'p> {
    left: Left<'p>,
    way: Way<'p>,
}

/// The join algorithm in use.
enum Way<'p> {
    Lookup(LookingUp<'p>),
    /// No look-ups are to be made, or no more, and the choice between hash and merge is still to
    /// come.
    Undecided,
    Hash(Box<Hashed>),
    Merge(Box<Merging<'p>>),
}

/// The join's left side, which every algorithm reads in the same way.
struct Left<'p> {
    plan: &'p Join,
    rows: Reader<'p>,
    /// Whether the current row has found a partner.
    matched: bool,
}

impl<'p> Joining<'p> {
    pub fn new(plan: &'p Join, feed: Feed<'_>) -> Self {
        let shared = match feed {
            Feed::Spans(_, joins) => joins.iter().find(|it| it.is_for(plan)),
            _ => None,
        };
        let way = match (shared.and_then(|it| it.table.clone()), &plan.lookup) {
            (Some(table), _) => Hashed::over(table),
            (None, Some(plan)) => Way::Lookup(LookingUp {
                plan,
                right: None,
                done: 0,
                allowed: LEAST_LOOKUPS,
                of_all_pieces: shared.map(|it| it.lookups.clone()),
                foreseen: Foreseen::default(),
            }),
            (None, None) => Way::Undecided,
        };
        let rows = Reader::over(Source::open_below(&plan.left, feed));
        Joining { left: Left { plan, rows, matched: false }, way }
    }

    /// Chooses a hash join, and builds its table from the right side. If both sides are sorted
    /// already, or the table outgrows its memory, it prepares a merge join instead.
    async fn choose(&mut self, run: &mut Run<'_>, bulk: &'p Bulk) -> Result<Way<'p>> {
        let mut right = Reader::open(&bulk.right);
        if !(bulk.left_sorted && bulk.right_sorted) {
            let mut hashed = JoinTable::new(Budget::new(run.cx));
            if hashed.fill(run, &mut right, bulk).await? {
                return Ok(Hashed::over(Arc::new(hashed)));
            }
            // The table did not fit. Sort the rows that it has taken together with the rest.
            let keys = sort::ascending(bulk.right_keys.clone());
            let mut sorter = Sorter::new(run.cx);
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
            let mut unsorted = std::mem::replace(&mut self.left.rows, Reader::ended());
            // The sort needs all the left rows, so a pipeline now has its top below this join.
            if let Some(source) = &mut unsorted.source {
                source.top = Some(&self.left.plan.left);
            }
            let keys = sort::ascending(bulk.left_keys.clone());
            self.left.rows = Reader::over(sort::open(unsorted, keys, None));
        }
        let partners = Partners::new(Budget::new(run.cx));
        Ok(Way::Merge(Box::new(Merging { right, partners, pairing: Pairing::default() })))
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

    fn take_rest(&mut self) -> Option<Box<Rest>> {
        let mut rest = self.left.rows.rest.take()?;
        let (table, lookups) = match &self.way {
            Way::Hash(hashed) => (Some(hashed.table.clone()), 0),
            Way::Lookup(looking_up) => (None, looking_up.done),
            Way::Merge(_) | Way::Undecided => (None, 0),
        };
        rest.joins.push(SharedJoin::new(self.left.plan, table, lookups));
        Some(rest)
    }
}

impl Left<'_> {
    fn wants_every_partner(&self) -> bool {
        !matches!(self.plan.kind, JoinKind::Semi | JoinKind::Anti)
    }

    /// Moves on from the current left row, once its partners have been tried. A semi-, anti- or
    /// outer join may give a row for it now, so `out` must have room for one.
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

    /// Gives a right row for which a full join found no partner, with nulls on the left.
    fn emit_right_alone(&self, right: impl Iterator<Item = Value>, out: &mut Rows) {
        out.push(nulls(self.plan.left.layout.len()).chain(right));
    }
}

fn nulls(count: usize) -> impl Iterator<Item = Value> {
    std::iter::repeat_n(Value::Null, count)
}

/// A nested-loop join, which runs the right side anew for each left row.
struct LookingUp<'p> {
    plan: &'p Lookup,
    /// The right side's rows for the current left row, while they are being read.
    right: Option<Reader<'p>>,
    /// How many look-ups have been begun. Beyond `allowed`, the join changes to hash or merge.
    done: u64,
    allowed: u64,
    /// Set if it has only a piece of the left side. It then adds its look-ups to this, and never changes.
    of_all_pieces: Option<Arc<AtomicU64>>,
    foreseen: Foreseen,
}

impl LookingUp<'_> {
    /// Adds joined rows to `out`. Returns false, between two left rows, once it has made so many
    /// look-ups that a hash or merge join should take over.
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
            if self.right.is_none() {
                self.foresee(run, &left.rows);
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
        if let Some(all) = &self.of_all_pieces {
            all.fetch_add(std::mem::take(&mut self.done), Relaxed);
        }
        Ok(true)
    }

    /// Foresees the look-ups for the next left rows.
    #[inline]
    fn foresee(&mut self, run: &mut Run<'_>, left: &Reader<'_>) {
        for ahead in self.foreseen.advance(run, left.remaining()) {
            let Some(scan) = first_scan(&self.plan.right) else { return };
            for &(at, id) in &self.plan.params {
                run.set_outer(id, left.row_ahead(ahead)[at].clone());
            }
            foresee_scan(run, scan);
        }
    }

    async fn may_go_on(&mut self, run: &mut Run<'_>, join: &Join) -> Result<bool> {
        let Some(bulk) = &join.bulk else { return Ok(true) };
        self.done += 1;
        if self.of_all_pieces.is_some() {
            return Ok(true);
        }
        if self.done == bulk.after_lookups.map_or(LEAST_LOOKUPS, |_| 1) {
            self.allowed = allowed_lookups(run, bulk).await?;
        }
        Ok(self.done <= self.allowed)
    }
}

/// How many look-ups cost as much as reading all of the right side.
pub(super) async fn allowed_lookups(run: &mut Run<'_>, bulk: &Bulk) -> Result<u64> {
    if let Some(allowed) = bulk.after_lookups {
        return Ok(allowed);
    }
    let mut allowed = LEAST_LOOKUPS;
    for tree in &bulk.trees {
        allowed += run.cx.txn.tree_size(*tree).await.sql()?.rows / ROWS_PER_LOOKUP;
    }
    Ok(allowed)
}

/// How far a join has come with some [`Partners`].
#[derive(Default)]
struct Pairing {
    /// The next one to try with the current left row, once that has found its chain.
    trying: Option<u32>,
    /// In a hash join, the row of that chain before which the left row's partners end.
    stop: Option<u32>,
    spilled: SpilledPass,
    /// Only for a full join: whether some left row has been joined to each. Those beyond its end have not.
    matched: Vec<bool>,
    /// How many of the rows [`Pairing::sweep`] has passed.
    swept: usize,
    /// A semi- or anti-join tests its condition on a pair here, since pairs are not what it gives.
    pair: Rows,
}

impl Pairing {
    /// Pairs the current left row with the rest of its chain, until `out` is full.
    #[inline]
    async fn pair_up(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        partners: &Partners,
        bulk: &Bulk,
        out: &mut Rows,
        want: usize,
    ) -> Result<()> {
        while let Some(at) = self.trying
            && out.has_room(want)
        {
            let partner = match at {
                _ if left.matched && !left.wants_every_partner() => None,
                _ if Some(at) == self.stop => None,
                END => self.spilled.next(partners)?,
                _ => {
                    self.trying = Some(partners.next[at as usize]);
                    Some((at as usize, partners.rows.row(at as usize)))
                }
            };
            let Some((at, partner)) = partner else {
                self.trying = None;
                self.spilled.rewind();
                left.finish_row(out);
                break;
            };
            self.pair.clear();
            let pairs = if left.wants_every_partner() { &mut *out } else { &mut self.pair };
            pairs.push(left.rows.row().iter().chain(partner).cloned());
            if run.passes(bulk.residual.as_ref(), pairs.last()).await? {
                left.matched = true;
                if left.plan.kind == JoinKind::Full {
                    self.matched.resize(self.matched.len().max(at + 1), false);
                    self.matched[at] = true;
                }
            } else {
                pairs.pop();
            }
            run.cx.spend(1).await?;
        }
        Ok(())
    }

    /// Gives a full join's rows that found no partner. False if `out` filled up first.
    fn sweep(&mut self, left: &Left<'_>, partners: &Partners, out: &mut Rows, want: usize) -> bool {
        while left.plan.kind == JoinKind::Full && self.swept < partners.rows.len() {
            if !out.has_room(want) {
                return false;
            }
            if self.matched.get(self.swept) != Some(&true) {
                left.emit_right_alone(partners.rows.row(self.swept).iter().cloned(), out);
            }
            self.swept += 1;
        }
        true
    }

    /// The same for the rows that were spilled.
    async fn sweep_spilled(
        &mut self,
        run: &mut Run<'_>,
        left: &mut Left<'_>,
        partners: &Partners,
        out: &mut Rows,
        want: usize,
    ) -> Result<bool> {
        if left.plan.kind != JoinKind::Full || partners.spilled.is_none() {
            return Ok(true);
        }
        while out.has_room(want) {
            let Some((at, row)) = self.spilled.next(partners)? else {
                self.spilled.rewind();
                return Ok(true);
            };
            if self.matched.get(at) != Some(&true) {
                left.emit_right_alone(row.iter().cloned(), out);
            }
            run.cx.spend(1).await?;
        }
        Ok(false)
    }
}

struct Hashed {
    table: Arc<JoinTable>,
    pairing: Pairing,
}

impl Hashed {
    fn over<'p>(table: Arc<JoinTable>) -> Way<'p> {
        Way::Hash(Box::new(Hashed { table, pairing: Pairing::default() }))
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
            if self.pairing.trying.is_none() {
                if !left.rows.has_row(run, want).await? {
                    self.pairing.sweep(left, &self.table.partners, out, want);
                    break;
                }
                [self.pairing.trying, self.pairing.stop] =
                    self.table.partners_of(run, left.rows.row(), bulk).map(Some);
            }
            self.pairing.pair_up(run, left, &self.table.partners, bulk, out, want).await?;
        }
        Ok(())
    }
}

struct Merging<'p> {
    right: Reader<'p>,
    /// The right rows of one key.
    partners: Partners,
    pairing: Pairing,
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
        let Merging { right, partners, pairing } = self;
        let kind = left.plan.kind;
        let order = |left: &[Value], right: &[Value]| {
            key(left, &bulk.left_keys).cmp(key(right, &bulk.right_keys))
        };
        while out.has_room(want) {
            if pairing.trying.is_some() {
                pairing.pair_up(run, left, partners, bulk, out, want).await?;
                continue;
            }
            // If right rows of one key are held, they serve every left row with that key, and are
            // dropped at the first that has another.
            let has_left = left.rows.has_row(run, BATCH_ROWS).await?;
            if !partners.rows.is_empty() {
                if has_left && order(left.rows.row(), partners.rows.row(0)).is_eq() {
                    pairing.trying = Some(0);
                } else if pairing.sweep(left, partners, out, want)
                    && pairing.sweep_spilled(run, left, partners, out, want).await?
                {
                    partners.clear();
                    pairing.matched.clear();
                    pairing.swept = 0;
                }
                continue;
            }
            if !has_left && kind != JoinKind::Full {
                break;
            }
            // Otherwise advance the side with the lower key. At equal keys, gather the right rows
            // that have it. A left key with a null matches nothing.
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
                    let mut spool = None::<Box<Spool>>;
                    while right.has_row(run, BATCH_ROWS).await?
                        && order(left.rows.row(), right.row()).is_eq()
                    {
                        if let Some(spool) = &mut spool {
                            spool.push(right.row())?;
                            right.advance();
                            continue;
                        }
                        if !partners.budget.stretch(row_bytes(right.row())) {
                            spool = Some(Box::new(Spool::new(run.cx)));
                        }
                        partners.push(right.take(), (partners.rows.len() as u32).checked_sub(1));
                    }
                    partners.spilled = spool.map(|spool| spool.finish()).transpose()?;
                    pairing.trying = Some(0);
                }
            }
        }
        Ok(())
    }
}
