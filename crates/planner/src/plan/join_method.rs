//! Preparing the ways in which one join may run: by look-ups, in bulk, or first one and then the other.

use ledgerline_catalog::TreeId;
use ledgerline_value::Result;

use super::band::Pairing;
use super::cost::RESTART_COST;
use super::estimate::LEAST_ESTIMATED_ROWS;
use super::join::{Step, as_keys, merge_order};
use super::{
    Bulk, Join, KeyTerm, Lookup, MAX_EFFORT, Need, Op, PlanNode, Planner, Scan, passed_on,
};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{JoinKind, SortKey};

/// A look-up is prepared if it is this many times cheaper than reading the whole right side.
const LEAST_LOOKUP_GAIN: f64 = 4.0;
/// How many partners a row is taken to have in a join by keys that no index serves.
const PARTNERS_BY_KEY: f64 = 1.5;
/// The cost of hashing or merging a row of either side, in rows scanned.
const BULK_ROW_COST: f64 = 2.0;
/// A join that is expected to be cheaper in bulk still spends this share of that cost on look-ups, in
/// case its left side turns out to be small.
const TRIAL_SHARE: f64 = 0.02;
/// A right side that costs less than this to hash may do without those look-ups.
const SMALL_SIDE_COST: f64 = 50_000.0;
/// The share of a key's rows that lie on one side of a value, as a look-up takes it for half of a band.
const OPEN_RANGE_SHARE: f64 = 0.3;

/// What a join must preserve of its left side.
#[derive(Clone, Copy, Default)]
pub(super) struct Keep {
    pub order: bool,
    /// Whether the parent may stop early, so that the left side must not be read ahead.
    pub streaming: bool,
}

/// What is expected of a join.
struct Forecast {
    rows: f64,
    /// The cost beyond that of the left side.
    cost: f64,
    /// See [`Bulk::after_lookups`].
    after_lookups: Option<u64>,
    /// Whether it is cheapest to put the left side in the hash table.
    holds_left: bool,
}

/// Adds the trees of the tables that an operator reads.
fn add_trees(node: &PlanNode, trees: &mut Vec<TreeId>) {
    for node in node.operators() {
        if let Op::Scan(scan) = &node.op
            && !trees.contains(&scan.decoder.table)
        {
            trees.push(scan.decoder.table);
            let leaves = scan.partitions.iter().flat_map(|it| it.scans.iter().flatten());
            trees.extend(leaves.map(|leaf| leaf.decoder.table));
        }
    }
}

/// Returns the scan of an operator that only filters and computes from one.
fn only_scan(mut node: &PlanNode) -> Option<&Scan> {
    loop {
        node = match &node.op {
            Op::Scan(scan) => return Some(scan),
            Op::Filter(input, _) | Op::Project(input, _) => input,
            _ => return None,
        }
    }
}

/// Whether a look-up seeks by so many of the left row's values, and then by a bound that this row gives too.
fn seeks_within_keys(part: &PlanNode, keys: usize, left: &ColumnSet) -> bool {
    let Some(Scan { range, .. }) = only_scan(part) else { return false };
    let is_left = |it: &Expr| matches!(it.kind, Kind::Outer(id) if left.contains(id));
    let reads_left = |it: &&Expr| it.find(&is_left).is_some();
    let bounds = range.low.iter().chain(&range.high);
    range.equal.iter().filter_map(KeyTerm::expr).filter(reads_left).count() >= keys.max(1)
        && bounds.flat_map(|it| &it.values).any(|it| reads_left(&it))
}

/// Without statistics a join is taken to cost as much as its cheaper method, since it changes over as it runs.
fn guess(
    left: &PlanNode,
    part: Option<&PlanNode>,
    whole: Option<&PlanNode>,
    has_keys: bool,
) -> Forecast {
    let each = part.or(whole.filter(|_| !has_keys)).map_or(PARTNERS_BY_KEY, |it| it.rows);
    let looking_up = part.map_or(f64::MAX, |part| left.rows * part.cost);
    let in_bulk = whole.map_or(f64::MAX, |it| it.cost + BULK_ROW_COST * (it.rows + left.rows));
    Forecast {
        rows: left.rows * each.max(1.0),
        cost: looking_up.min(in_bulk),
        after_lookups: None,
        holds_left: false,
    }
}

/// Returns the rows of a join in which a left row has so many partners on average.
fn joined_rows(kind: JoinKind, left: f64, right: f64, partners: f64) -> f64 {
    /// An anti-join is written to find something, however rare the estimate says that is.
    const LEAST_UNMATCHED_SHARE: f64 = 0.05;
    match kind {
        JoinKind::Inner => left * partners,
        JoinKind::Left => left * partners.max(1.0),
        JoinKind::Full => (left * partners.max(1.0)).max(right),
        JoinKind::Semi => left * partners.min(1.0),
        JoinKind::Anti => left * (1.0 - partners).max(LEAST_UNMATCHED_SHARE),
    }
}

impl Planner<'_> {
    /// Whether finding one row's partners is much less work than reading the `whole` side. Guesses hardly
    /// tell two ranges of composite keys apart, so one that fixes more of its key counts as such.
    pub(super) fn is_worth_looking_up(&self, part: &PlanNode, whole: &PlanNode) -> bool {
        let fixed_keys = |node| only_scan(node).map(|it| it.range.equal.len() + it.range.gin.len());
        let fixes_more =
            fixed_keys(part).zip(fixed_keys(whole)).is_some_and(|(part, whole)| part > whole);
        if self.estimator.has_statistics() && fixes_more {
            return true;
        }
        part.cost * if fixes_more { 1.0 } else { LEAST_LOOKUP_GAIN } < whole.cost
    }

    /// Estimates a join from statistics. `part` and `whole` are the right side's plans for a look-up
    /// and for a bulk join.
    fn forecast(
        &self,
        left: &PlanNode,
        [part, whole]: [Option<&PlanNode>; 2],
        step: &Step<'_>,
        pairing: Pairing,
        merges: bool,
        keep: Keep,
    ) -> Forecast {
        let right = whole.or(part).map_or(0.0, |it| it.rows);
        let partners = if whole.is_some() { right * self.estimator.share(&step.on) } else { right };
        let wants_one = matches!(step.kind, JoinKind::Semi | JoinKind::Anti);
        let is_one_row = left.rows <= 1.0 && whole.is_none() && (wants_one || right <= 1.0);
        let rows = joined_rows(step.kind, left.rows, right, partners);
        let rows = if is_one_row { 1.0 } else { rows.max(LEAST_ESTIMATED_ROWS) };

        let each = part.map(|it| {
            RESTART_COST
                + if wants_one {
                    it.cost_of_first(1.0).max(it.cost.min(super::cost::SEEK_COST))
                } else {
                    it.cost
                }
        });
        let pairing = if wants_one { pairing.until_first_partner() } else { pairing };
        // A range that is open at one end is taken to be short, which it is not if it stands for half of a band.
        let is_open = |scan: &Scan| {
            !scan.range.exact && (scan.range.low.is_none() || scan.range.high.is_none())
        };
        let each = match pairing.searches(right)
            && !wants_one
            && part.and_then(only_scan).is_some_and(is_open)
        {
            true => each.map(|each| each.max(right * pairing.key_share * OPEN_RANGE_SHARE)),
            false => each,
        };
        let looking_up = each.map_or(f64::MAX, |each| left.rows * each);
        let in_bulk = whole.map_or(f64::MAX, |whole| match merges {
            true => whole.cost + left.rows + pairing.cost_of_false_pairs(whole.rows, left.rows),
            false => whole.cost + pairing.cost(whole.rows, left.rows),
        });
        let may_exchange = step.kind == JoinKind::Inner
            && !keep.order
            && !keep.streaming
            && step.right.query.is_repeatable();
        let exchanged = whole
            .filter(|_| may_exchange)
            .map_or(f64::MAX, |it| it.cost + pairing.cost(left.rows, it.rows));
        // Changing over when the look-ups have cost as much as the bulk join at most doubles the cost.
        let allowance = match whole {
            _ if looking_up < in_bulk || keep.streaming => in_bulk,
            // Hashing in vain would cost less than finding the left rows does.
            Some(it) if it.cost + pairing.cost(it.rows, 0.0) < left.cost.min(SMALL_SIDE_COST) => {
                0.0
            }
            _ => in_bulk * TRIAL_SHARE,
        };
        Forecast {
            rows,
            cost: looking_up.min(in_bulk).min(exchanged) + rows,
            after_lookups: each.map(|each| (allowance / each) as u64),
            holds_left: exchanged < looking_up.min(in_bulk),
        }
    }

    /// Plans a join of `left` with one more side. `order` is the one that `left` is in; the result
    /// is `ordered` if it still is.
    pub(super) fn join(
        &mut self,
        mut left: PlanNode,
        left_made: &ColumnSet,
        order: &[SortKey],
        keep: Keep,
        step: &Step<'_>,
        needed: &ColumnSet,
    ) -> Result<PlanNode> {
        let Step { kind, right, on } = step;
        let on = self.with_guarded_operands(on, &right.made)?;
        // In any other join, the conditions on the right side alone have been given to it.
        let on = &match kind {
            JoinKind::Full => self.with_guarded_operands(&on, left_made)?,
            _ => on,
        };
        let (keys, residual): (Vec<_>, Vec<_>) =
            on.iter().partition(|term| as_keys(term, left_made, &right.made).is_some());
        let mut keys: Vec<_> =
            keys.iter().filter_map(|term| as_keys(term, left_made, &right.made)).collect();
        let must_look_up =
            right.free.intersects(left_made) || (left.rows <= 1.0 && *kind != JoinKind::Full);
        let right_order = merge_order(keys.iter().map(|keys| keys.1));
        let left_order = merge_order(keys.iter().map(|keys| keys.0));
        let mut left_sorted = !left_order.is_empty() && order.starts_with(&left_order);

        // Plan the right side to be read whole, unless it reads the left or the left is one row.
        let mut whole = None;
        let mut columns = needed.clone();
        if !must_look_up {
            columns = columns.and_read_by(on);
            let order = if left_sorted { right_order.clone() } else { Vec::new() };
            whole = Some(self.plan(right.query, Need { order, ..right.need(&columns) })?);
        }
        let pairing =
            self.estimator.has_statistics().then(|| self.pairing(on, left_made, &right.made));
        // A merge would test all the pairs that have a key.
        let searches =
            pairing.zip(whole.as_ref()).is_some_and(|(it, whole)| it.searches(whole.rows));
        left_sorted &= !searches;
        let mut right_sorted = left_sorted
            && !right_order.is_empty()
            && whole.as_ref().is_some_and(|node| node.ordered);

        // Plan it again to give the partners of one left row, and keep that if it is much cheaper.
        let mut part = None;
        let may_look_up = *kind != JoinKind::Full && !on.is_empty() && self.effort < MAX_EFFORT;
        // Each look-up runs the right side again, and must find the same row as the last one did.
        let claims = self.written.is_some() && right.query.claims_rows();
        if must_look_up || may_look_up && !claims && !right.query.has_volatile_columns() {
            let mut need = right.need(&columns);
            need.filters.extend(on.iter().cloned());
            self.depth += usize::from(must_look_up);
            let stores_batches = self.stores_batches;
            if right.free.intersects(left_made) {
                let meets_outer_row =
                    right.filters.iter().any(|it| !it.columns().without(&right.made).is_empty());
                self.repeats_batch |=
                    stores_batches && (claims || right.is_lateral_batch && meets_outer_row);
                self.stores_batches |= claims;
            }
            part = Some(self.plan(right.query, need)?);
            self.stores_batches = stores_batches;
            self.depth -= usize::from(must_look_up);
            part = part.filter(|part| {
                whole.as_ref().is_none_or(|whole| self.is_worth_looking_up(part, whole))
            });
        }
        self.met_choice |= left.rows > 1.0;
        // A change to hashing could lose the order that the parent relies on. With no keys to hash, it
        // would compare each left row with the whole right side, and with all the rows of its keys where a
        // look-up reads only a range of those.
        if let (Some(each), Some(all)) = (&part, &whole)
            && (keep.order && !right_sorted
                || keys.is_empty() && !searches && each.cost < all.rows
                || !self.estimator.has_statistics()
                    && seeks_within_keys(each, keys.len(), left_made))
        {
            whole = None;
        }

        let Forecast { rows, cost, after_lookups, holds_left } = match pairing {
            Some(pairing) => self.forecast(
                &left,
                [part.as_ref(), whole.as_ref()],
                step,
                pairing,
                right_sorted,
                keep,
            ),
            None => guess(&left, part.as_ref(), whole.as_ref(), !keys.is_empty()),
        };
        let cost = left.cost + cost;
        part = part.filter(|_| !holds_left && after_lookups != Some(0));
        if let Some(whole) = whole.as_mut().filter(|_| holds_left) {
            std::mem::swap(&mut left, whole);
            keys = keys.into_iter().map(|(left, right)| (right, left)).collect();
            (left.ordered, left_sorted, right_sorted) = (false, false, false);
        }
        let ordered = left.ordered && *kind != JoinKind::Full && (whole.is_none() || right_sorted);

        // Hashing and merging need their keys as columns, and both methods must give the same layout.
        let mut bulk = None;
        if let Some(whole) = whole {
            let (left_keys, added) = self.as_columns(keys.iter().map(|keys| keys.0));
            if !added.is_empty() {
                let all = left.layout.iter().copied().collect();
                left = self.reshape(left, &all, added)?;
            }
            let (right_keys, added) = self.as_columns(keys.iter().map(|keys| keys.1));
            let kept = whole.layout.iter().copied().filter(|id| columns.contains(*id));
            let outputs: Vec<_> = kept.map(passed_on).chain(added).collect();
            part = part.map(|part| self.project(part, outputs.clone())).transpose()?;
            let right = self.project(whole, outputs)?;
            let mut trees = Vec::new();
            add_trees(&right, &mut trees);
            let residual: Vec<_> = residual.into_iter().cloned().collect();
            bulk = Some(Bulk {
                left_keys: left.slots(&left_keys),
                right_keys: right.slots(&right_keys),
                left_sorted,
                right_sorted,
                residual: self
                    .lower_condition(&residual, &[&left.layout[..], &right.layout].concat())?,
                band: self.lower_band(&residual, &left.layout, &right.layout)?,
                right,
                trees,
                after_lookups,
            });
        }
        let lookup = part.map(|node| {
            let read = right.free.and_read_by(on);
            let params =
                left.layout.iter().copied().enumerate().filter(|(_, id)| read.contains(*id));
            Lookup { right: node, params: params.collect() }
        });
        let rights =
            bulk.iter().map(|bulk| &bulk.right).chain(lookup.iter().map(|lookup| &lookup.right));
        let right_layout = rights.map(|right| right.layout.clone()).next().unwrap_or_default();
        let mut layout = left.layout.clone();
        if !matches!(kind, JoinKind::Semi | JoinKind::Anti) {
            layout.extend(&right_layout);
        }
        let join = Join { kind: *kind, left, right_width: right_layout.len(), lookup, bulk };
        Ok(PlanNode::new(Op::Join(Box::new(join)), layout, rows, cost, ordered))
    }

    /// Returns a column for each expression, and those that must be computed.
    pub(super) fn as_columns<'e>(
        &mut self,
        exprs: impl Iterator<Item = &'e Expr>,
    ) -> (Vec<ColId>, Vec<(ColId, Expr)>) {
        let mut added = Vec::new();
        let ids = exprs.map(|expr| {
            expr.as_column().unwrap_or_else(|| {
                let id = ColId(self.fresh_id());
                added.push((id, expr.clone()));
                id
            })
        });
        (ids.collect(), added)
    }
}
