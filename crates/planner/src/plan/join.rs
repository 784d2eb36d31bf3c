//! Ordering joins. With statistics `join_search.rs` finds the order, and without them it is found greedily.

use ledgerline_value::key::Order;
use ledgerline_value::{Comparison, Result};

use super::call_order::Item;
use super::equalities::{implied_links, implied_values};
use super::join_method::Keep;
use super::join_search::JoinOrder;
use super::left_joins::is_needless;
use super::{MAX_EFFORT, Need, PlanNode, Planner, SORT_COST, gate, late};
use crate::expr::{ColumnSet, Expr, Kind, demanded_of, rejects_null};
use crate::logical::{JoinKind, Logical, SortKey};

/// Bounds the [`candidates`] for the next side. Planning would otherwise take time that grows with the
/// cube of the number of tables.
const MAX_CANDIDATES: usize = 24;
/// The next side is chosen by its rows. Its cost, weighted by this, only breaks ties.
const COST_WEIGHT: f64 = 1e-3;
/// How much worse a first side is for not giving the order that the result must have.
const LATE_SORT_PENALTY: f64 = 1.5;
/// A first side that has its range only from another's conditions loses a tie with that one.
const IMPLIED_RANGE_PENALTY: f64 = 1.01;
/// The score of a list of keys as the first side. Only a row that is certainly alone does better.
const KEY_LIST_SCORE: f64 = 1.5;

/// One side of a join.
pub(super) struct Side<'q> {
    pub query: &'q Logical,
    /// The columns that this side gives.
    pub made: ColumnSet,
    /// The columns that it reads from its neighbours, or from further out.
    pub free: ColumnSet,
    /// The conditions on this side alone.
    pub filters: Vec<Expr>,
    /// Whether it reads a neighbour in a write, and may give other rows each time that it is run.
    pub is_lateral_batch: bool,
    /// Conditions that follow from the join's, and would narrow this side's scan if it came first.
    /// In any later place the join's own conditions do that.
    pub implied: Vec<Expr>,
    /// Whether it is a list of values by which another side can be looked up.
    is_key_list: bool,
}

impl<'q> Side<'q> {
    fn new(query: &'q Logical) -> Side<'q> {
        let made = query.made();
        let free = query.free();
        let (filters, implied) = Default::default();
        Side { query, made, free, is_key_list: false, is_lateral_batch: false, filters, implied }
    }

    pub(super) fn need(&self, columns: &ColumnSet) -> Need {
        Need { filters: self.filters.clone(), ..Need::columns(columns.clone()) }
    }

    pub(super) fn need_as_first(&self, columns: &ColumnSet) -> Need {
        Need {
            filters: [&self.filters[..], &self.implied].concat(),
            ..Need::columns(columns.clone())
        }
    }

    /// Asks for all its columns, in the rows that pass `more` as well as its own conditions.
    fn need_with(&self, more: impl IntoIterator<Item = Expr>) -> Need {
        let mut need = self.need(&self.made);
        need.filters.extend(more);
        need
    }
}

/// A side to join to all that came before it.
pub(super) struct Step<'q> {
    pub kind: JoinKind,
    pub right: Side<'q>,
    pub on: Vec<Expr>,
}

/// A side whose every row would pick a new batch, so that a write would go far beyond the limit.
/// Both are given by the columns that they make.
struct Repeat {
    batch: ColumnSet,
    side: ColumnSet,
    /// Whether the side is joined after the batch. Any other may spare the batch some of its inputs.
    waits: bool,
}

/// Takes out the terms whose columns pass the test. A volatile term must stay where it was written.
fn take_if(terms: &mut Vec<Expr>, test: impl Fn(&ColumnSet) -> bool) -> Vec<Expr> {
    terms.extract_if(.., |term| !term.is_volatile() && test(&term.columns())).collect()
}

/// Reads a term as an equality of an expression of each side.
pub(super) fn as_keys<'e>(
    term: &'e Expr,
    left: &ColumnSet,
    right: &ColumnSet,
) -> Option<(&'e Expr, &'e Expr)> {
    let (Kind::Compare(Comparison::Eq), [a, b]) = (&term.kind, &term.args[..]) else { return None };
    // Only the operator can report that two records' fields differ in type.
    if a.ty.has_unknown_fields() || b.ty.has_unknown_fields() {
        return None;
    }
    let only = |expr: &Expr, own, other| {
        expr.columns().intersects(own) && !expr.columns().intersects(other)
    };
    let fits = |(a, b): &(&Expr, &Expr)| only(a, left, right) && only(b, right, left);
    [(a, b), (b, a)].into_iter().find(fits).filter(|_| !term.is_volatile())
}

/// Returns the order that a merge on these keys needs; none unless they are plain columns.
pub(super) fn merge_order<'e>(keys: impl Iterator<Item = &'e Expr>) -> Vec<SortKey> {
    keys.map(|key| Some((key.as_column()?, Order::ASC))).collect::<Option<_>>().unwrap_or_default()
}

/// Lists the sides and the conditions of a tree of inner joins, which may be joined in any order.
fn flatten<'q>(query: &'q Logical, sides: &mut Vec<Side<'q>>, terms: &mut Vec<Expr>) {
    match query {
        Logical::Join { kind: JoinKind::Inner, left, right, on, .. }
            if !on.iter().any(Expr::is_volatile) =>
        {
            ledgerline_value::stack::with_stack(|| flatten(left, sides, terms));
            flatten(right, sides, terms);
            terms.extend(on.iter().cloned());
        }
        _ => sides.push(Side::new(query)),
    }
}

/// Whether `batch` is a lateral batch through which the rows of `side` are found.
fn finds(batch: &Side<'_>, side: &Side<'_>, terms: &[Expr]) -> bool {
    let joins = |term: &Expr| {
        let read = term.columns();
        // A function that is merely compared with a side should run only for that side's rows.
        read.intersects(&batch.made)
            && read.intersects(&side.made)
            && (as_keys(term, &batch.made, &side.made).is_some() || batch.query.claims_rows())
    };
    batch.is_lateral_batch
        && !batch.free.intersects(&side.made)
        && !batch.made.intersects(&side.made)
        && terms.iter().any(joins)
}

/// Whether a query reads no table, as `VALUES` and `unnest` do not. It is read whole in any order of joins.
fn is_list(mut query: &Logical) -> bool {
    loop {
        query = match query {
            Logical::Values { .. } => return true,
            Logical::Compute { input, .. } | Logical::Expand { input, .. } => input,
            _ => return false,
        }
    }
}

/// The sides among which the next is chosen: the first ones, and as many more that a condition links to
/// the `placed` columns, or that has conditions of its own if there are none yet. Without those, the order
/// of `FROM` could force cross joins. `reads` has the columns of each of the join's conditions.
fn candidates(sides: &[Side<'_>], reads: &[ColumnSet], placed: &ColumnSet) -> Vec<usize> {
    ledgerline_value::interrupt::checkpoint();
    let links = reads.iter().filter(|read| read.intersects(placed));
    let linked = links.fold(ColumnSet::default(), |all, read| all.union(read));
    let further = (MAX_CANDIDATES..sides.len()).filter(|&at| match placed.is_empty() {
        true => !sides[at].filters.is_empty(),
        false => sides[at].made.intersects(&linked),
    });
    (0..sides.len().min(MAX_CANDIDATES)).chain(further.take(MAX_CANDIDATES)).collect()
}

impl Planner<'_> {
    pub(super) fn plan_join(
        &mut self,
        mut kind: JoinKind,
        left: &Logical,
        right: &Logical,
        on: &[Expr],
        mut need: Need,
    ) -> Result<PlanNode> {
        if kind == JoinKind::Left && is_needless(right, on, &need) {
            return self.plan(left, need);
        }
        let (wanted, mut late) =
            (need.columns.clone(), late::of_join(kind, [left, right], &need.columns));
        need.columns = wanted.without(&late.iter().map(|(id, _)| *id).collect());
        need.columns = need.columns.and_read_by(late.iter().map(|(_, value)| value));
        let mut above = std::mem::take(&mut need.filters);
        let mut first = Side::new(left);
        let mut second = Side::new(right);
        let both = first.made.union(&second.made);
        let mut on = self.conditions(on, &both)?;
        // An outer join is an inner one if a filter above it drops the rows that it pads with nulls.
        let of_right = |expr: &Expr| expr.as_column().is_some_and(|id| second.made.contains(id));
        if kind == JoinKind::Left && above.iter().any(|filter| rejects_null(filter, &of_right)) {
            kind = JoinKind::Inner;
        }
        let mut once = Vec::new();
        let (first, steps, found) = if kind == JoinKind::Inner {
            let mut sides = Vec::new();
            let mut terms = Vec::new();
            flatten(left, &mut sides, &mut terms);
            flatten(right, &mut sides, &mut terms);
            terms = self.conditions(&terms, &both)?;
            terms.extend(take_if(&mut on, |_| true));
            // A filter from above may be the condition of a look-up, which only a match must meet.
            once = gate::take(&mut terms, &[left, right]);
            terms.extend(take_if(&mut above, |_| true));
            above.splice(0..0, on);
            self.order_joins(sides, terms, &need)?
        } else {
            // A filter above may move to the side that is kept, and a join condition to the other.
            if kind != JoinKind::Full {
                first.filters = take_if(&mut above, |read| !read.intersects(&second.made));
                second.filters = take_if(&mut on, |read| !read.intersects(&first.made));
            }
            for side in [&first, &second] {
                on.iter_mut().for_each(|it| late::within_condition(it, side.query, &side.made));
            }
            for term in &mut above {
                *term = late::after_join(term, kind, [left, right]);
            }
            (first, vec![Step { kind, right: second, on }], None)
        };
        need.columns = need.columns.and_read_by(&above);
        let node = self.chain(first, steps, &need, found)?;
        let node = self.gated(node, &once)?;
        let node = self.filter(node, &above)?;
        // A condition may have needed some of them sooner.
        late.retain(|(id, _)| !node.layout.contains(id));
        if late.is_empty() { Ok(node) } else { self.reshape(node, &wanted, late) }
    }

    /// Without statistics it starts from the side with the fewest rows, and always adds the one that
    /// multiplies them least.
    fn order_joins<'q>(
        &mut self,
        mut sides: Vec<Side<'q>>,
        mut terms: Vec<Expr>,
        need: &Need,
    ) -> Result<(Side<'q>, Vec<Step<'q>>, Option<JoinOrder>)> {
        // Give each side the conditions that read no other.
        let all = sides.iter().fold(ColumnSet::default(), |all, side| all.union(&side.made));
        let implied = implied_values(&terms, &all);
        for side in &mut sides {
            let others = all.without(&side.made);
            side.filters = take_if(&mut terms, |read| {
                read.intersects(&side.made) && !read.intersects(&others)
            });
            side.filters.extend(
                terms
                    .iter()
                    .filter_map(|it| demanded_of(self.env, it.untried(), &side.made))
                    .filter(|_| side.query.is_repeatable()),
            );
            side.is_lateral_batch = self.written.is_some()
                && side.free.intersects(&others)
                && (side.query.claims_rows() || side.query.has_volatile_columns());
            self.shuns_statistics |= side.query.has_volatile_columns();
        }
        for side in &sides {
            terms.iter_mut().for_each(|it| late::within_condition(it, side.query, &side.made));
        }
        let mut repeats = self.repeated_batches(&sides, &terms)?;
        self.find_starts(&mut sides, &terms, implied)?;
        let (mut links, mut found) = (Vec::new(), None);
        if self.may_search(&sides) {
            links = implied_links(&terms);
            links.retain(|it| {
                sides.iter().filter(|side| side.made.intersects(&it.columns())).count() == 2
            });
            found = self.search_joins(&sides, &[&terms[..], &links].concat(), need)?;
        }
        if let Some(found) = &found {
            let mut unplaced: Vec<_> = sides.into_iter().map(Some).collect();
            sides = found.order.iter().filter_map(|&at| unplaced[at].take()).collect();
        }
        // The columns of the sides that have not been placed yet.
        let mut later = all.clone();
        let mut steps = Vec::new();
        while !sides.is_empty() {
            let reads: Vec<_> = terms.iter().map(Expr::columns).collect();
            let joins = |side: &Side<'_>| {
                let unknown = later.without(&side.made);
                move |read: &ColumnSet| !read.intersects(&unknown)
            };
            let on = |side: &Side<'_>| -> Vec<Expr> {
                let joins = joins(side);
                let both = terms.iter().zip(&reads);
                both.filter(|(_, read)| joins(read)).map(|(term, _)| term.clone()).collect()
            };

            // A lateral side must wait for what it reads, and a cross join is the last resort.
            let mut ready = match found {
                Some(_) => vec![0],
                None => candidates(&sides, &reads, &all.without(&later)),
            };
            ready.retain(|&at| !sides[at].free.intersects(&later));
            let waits = |&at: &usize| {
                repeats.iter().any(|it| it.waits && it.side.intersects(&sides[at].made))
            };
            if !ready.iter().all(waits) {
                ready.retain(|at| !waits(at));
            }
            if !steps.is_empty() && ready.iter().any(|&at| !on(&sides[at]).is_empty()) {
                ready.retain(|&at| !on(&sides[at]).is_empty());
            }

            // Once the budget of effort is spent, the sides are taken as they were written.
            let mut best = (ready[0], f64::MAX);
            for &at in ready.iter().filter(|_| ready.len() > 1) {
                if self.effort < MAX_EFFORT {
                    let score =
                        self.score(&sides[at], on(&sides[at]), steps.is_empty().then_some(need))?;
                    best = if score < best.1 { (at, score) } else { best };
                }
            }
            let right = sides.remove(best.0);
            let mut on = take_if(&mut terms, joins(&right));
            for link in take_if(&mut links, joins(&right)) {
                let own = link.args.iter().find(|it| it.columns().intersects(&right.made));
                let has_key = |it: &Expr| {
                    matches!(it.kind, Kind::Compare(Comparison::Eq))
                        && own.is_some_and(|own| it.args.contains(own))
                };
                if !on.iter().any(has_key) {
                    on.push(link);
                }
            }
            later = later.without(&right.made);
            for repeat in repeats.extract_if(.., |it| it.batch.intersects(&right.made)) {
                self.repeats_batch |= !repeat.side.intersects(&later);
            }
            steps.push(Step { kind: JoinKind::Inner, right, on });
        }
        let Step { right: mut first, on, .. } = steps.remove(0);
        first.filters.extend(on);
        first.filters.append(&mut first.implied);
        Ok((first, steps, found))
    }

    /// The pairs of a lateral batch and a side that would make it run again, if it were joined first.
    fn repeated_batches(&mut self, sides: &[Side<'_>], terms: &[Expr]) -> Result<Vec<Repeat>> {
        let mut repeats = Vec::new();
        let Some(written) = self.written else { return Ok(repeats) };
        for batch in sides.iter().filter(|it| sides.iter().any(|side| finds(it, side, terms))) {
            let others = sides.iter().filter(|side| !side.made.intersects(&batch.free));
            let unknown = others.clone().fold(ColumnSet::default(), |all, it| all.union(&it.made));
            for side in others.filter(|side| !side.made.intersects(&batch.made)) {
                let unknown = unknown.without(&side.made);
                let on = take_if(&mut terms.to_vec(), |read| {
                    read.intersects(&side.made) && !read.intersects(&unknown)
                });
                // A function may have effects, so the inputs that a condition excludes get no call.
                let excludes_inputs =
                    !on.is_empty() && !side.filters.is_empty() && !batch.query.claims_rows();
                // A side with one row for each of the batch's inputs only spares it some runs.
                if self.score(side, on, Some(&Need::default()))? > 1.0 {
                    let waits = !excludes_inputs
                        && (side.made.contains(written) || finds(batch, side, terms));
                    let (batch, side) = (batch.made.clone(), side.made.clone());
                    repeats.push(Repeat { batch, side, waits });
                }
            }
        }
        Ok(repeats)
    }

    /// Notes which sides would make a better start than their own conditions show.
    fn find_starts(
        &mut self,
        sides: &mut [Side<'_>],
        terms: &[Expr],
        mut implied: Vec<Expr>,
    ) -> Result<()> {
        let candidates = sides.len().min(MAX_CANDIDATES);
        for at in 0..candidates {
            let side = &sides[at];
            let own = take_if(&mut implied, |read| read.intersects(&side.made));
            let is_narrowed = self.narrows(side, &own)?;
            let mut is_key_list = false;
            for other in sides[..candidates].iter().filter(|_| is_list(side.query)) {
                let is_key = |term: &&Expr| as_keys(term, &side.made, &other.made).is_some();
                let keys: Vec<_> = terms.iter().filter(is_key).cloned().collect();
                is_key_list = is_key_list || self.narrows(other, &keys)?;
            }
            sides[at].is_key_list = is_key_list;
            if is_narrowed {
                sides[at].implied = own;
            }
        }
        Ok(())
    }

    /// Whether these conditions would spare a side much of its reading. False once the budget of
    /// effort is spent.
    fn narrows(&mut self, side: &Side<'_>, terms: &[Expr]) -> Result<bool> {
        if terms.is_empty() || self.effort >= MAX_EFFORT {
            return Ok(false);
        }
        let whole = self.plan(side.query, side.need(&side.made))?;
        let part = self.plan(side.query, side.need_with(terms.iter().cloned()))?;
        Ok(self.is_worth_looking_up(&part, &whole))
    }

    /// Scores a side as the next one to join. `start` is what the whole join is needed for, if this
    /// side would be its first.
    fn score(&mut self, side: &Side<'_>, on: Vec<Expr>, start: Option<&Need>) -> Result<f64> {
        let mut need = side.need_with(on);
        let Some(start) = start else {
            return self.plan(side.query, need).map(|node| node.rows + node.cost * COST_WEIGHT);
        };
        need.filters.extend(side.implied.iter().cloned());
        let penalty = if side.implied.is_empty() { 1.0 } else { IMPLIED_RANGE_PENALTY };
        Ok(self.score_first(side, need, start)? * penalty)
    }

    fn score_first(&mut self, side: &Side<'_>, mut need: Need, start: &Need) -> Result<f64> {
        let sorts = start.insists && !start.order.is_empty();
        // A side that gives the order can stop at a limit, which the list's partners cannot.
        if side.is_key_list && !(sorts && start.limit.is_some()) {
            return Ok(KEY_LIST_SCORE.min(self.plan(side.query, need)?.rows));
        }
        if sorts && start.order.iter().all(|(id, _)| side.made.contains(*id)) {
            need = Need { order: start.order.clone(), insists: true, limit: start.limit, ..need };
            let node = self.plan(side.query, need)?;
            return Ok(match node.ordered {
                true => node.rows.min(start.limit.unwrap_or(f64::MAX) * SORT_COST),
                false => node.rows * LATE_SORT_PENALTY,
            });
        }
        Ok(self.plan(side.query, need)?.rows * if sorts { LATE_SORT_PENALTY } else { 1.0 })
    }

    /// Joins the sides in the order given, each to the result of those before it.
    fn chain(
        &mut self,
        first: Side<'_>,
        steps: Vec<Step<'_>>,
        need: &Need,
        found: Option<JoinOrder>,
    ) -> Result<PlanNode> {
        // What must come out of each step, the last first.
        let mut needed = vec![need.columns.clone()];
        for step in steps.iter().rev() {
            needed.push(needed[needed.len() - 1].and_read_by(&step.on).union(&step.right.free));
        }

        // Ask the first side for the order that the parent wants if it can give that, and otherwise
        // for the one that would let the first join merge.
        let can_lead = !need.order.is_empty()
            && steps[0].kind != JoinKind::Full
            && need.order.iter().all(|(id, _)| first.made.contains(*id));
        let mut left_need = first.need(&needed.pop().unwrap_or_default());
        let leads = found.as_ref().is_none_or(|it| it.leads);
        let limit = found.as_ref().map_or(need.limit, |it| it.limit);
        if can_lead {
            left_need = Need {
                order: need.order.clone(),
                insists: need.insists && leads,
                limit,
                ..left_need
            };
        } else {
            let keys = steps[0]
                .on
                .iter()
                .filter_map(|term| as_keys(term, &first.made, &steps[0].right.made));
            left_need.order = merge_order(keys.map(|keys| keys.0));
        }
        let order = left_need.order.clone();
        // Sorting the first side alone lets the joins stop at the limit.
        let sorts_first = left_need.insists
            && self.estimator.has_statistics()
            && (found.is_some() || limit.is_some());
        let mut node = match sorts_first {
            true => self.plan_sorted(first.query, left_need, &order)?,
            false => self.plan(first.query, left_need)?,
        };
        let mut made = first.made;
        for step in &steps {
            let order = if node.ordered { &order[..] } else { &[] };
            let keep = Keep {
                order: can_lead && need.insists && node.ordered && leads,
                streaming: limit.is_some() && (need.order.is_empty() || can_lead && node.ordered),
            };
            node = self.join(node, &made, order, keep, step, &needed.pop().unwrap_or_default())?;
            made = made.union(&step.right.made);
        }
        node.ordered &= can_lead;
        Ok(node)
    }

    /// Joins one more item to rows that are each read once, and all of them.
    pub(super) fn join_item(
        &mut self,
        left: PlanNode,
        left_made: &ColumnSet,
        item: &Item,
        keep_order: bool,
        needed: &ColumnSet,
    ) -> Result<PlanNode> {
        let (mut right, mut on) = (Side::new(&item.query), item.on.clone());
        right.filters = take_if(&mut on, |read| !read.intersects(left_made));
        let keep = Keep { order: keep_order, streaming: true };
        self.join(left, left_made, &[], keep, &Step { kind: item.kind, right, on }, needed)
    }
}
