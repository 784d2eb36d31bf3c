//! Ordering an inner join by its cost, when there are statistics.
//!
//! The search adds one side at a time, and keeps the cheapest order of each set of sides, as System R
//! does. It keeps only so many sets of each size, which bounds its time.

use std::collections::BTreeMap;

use ledgerline_value::Result;
use rustc_hash::FxHashMap;

use super::band::Pairing;
use super::cost::{RESTART_COST, SORT_COST};
use super::join::Side;
use super::{MAX_EFFORT, Need, Planner};
use crate::expr::{ColumnSet, Expr};

/// A larger join is ordered greedily.
const MAX_SIDES: usize = 20;
/// This makes the search exhaustive for up to eight sides.
const MAX_SETS: usize = 70;
/// A plan that counts on stopping at a limit is taken to read this many times as much as it should
/// have to, since the rows that it wants may not be evenly spread.
const EARLY_STOP_MARGIN: f64 = 2.0;

/// A set of sides, with one bit for each.
type Sides = u32;

#[derive(Clone, Copy)]
struct Estimate {
    rows: f64,
    cost: f64,
}

#[derive(Clone)]
struct Path {
    order: Vec<usize>,
    sides: Sides,
    rows: f64,
    cost: f64,
}

pub(super) struct JoinOrder {
    /// The sides' positions, in the order in which they are joined.
    pub order: Vec<usize>,
    /// Whether the first side is to give the order that the parent wants, or to stop at its limit.
    pub leads: bool,
    /// How many of the first side's rows will be read, if not all.
    pub limit: Option<f64>,
}

struct Search<'s, 'q> {
    sides: &'s [Side<'q>],
    terms: &'s [Expr],
    /// The sides that each term reads, and those that each side does.
    read_by_term: Vec<Sides>,
    read_by_side: Vec<Sides>,
    all_columns: ColumnSet,
    /// The columns that the parent or a term reads.
    columns: ColumnSet,
    /// Each side under its own conditions alone.
    wholes: Vec<Estimate>,
    /// By a side and the terms that join it.
    links: FxHashMap<(usize, Vec<usize>), Link>,
}

#[derive(Clone, Copy)]
struct Link {
    /// How many partners a row has.
    partners: f64,
    lookup_cost: f64,
    pairing: Pairing,
}

impl Planner<'_> {
    pub(super) fn may_search(&self, sides: &[Side<'_>]) -> bool {
        self.estimator.has_statistics() && sides.len() <= MAX_SIDES && self.effort < MAX_EFFORT
    }

    /// Returns `None` if no order puts each lateral side after those that it reads.
    pub(super) fn search_joins(
        &mut self,
        sides: &[Side<'_>],
        terms: &[Expr],
        need: &Need,
    ) -> Result<Option<JoinOrder>> {
        let makers = |read: &ColumnSet| {
            let found = sides.iter().enumerate().filter(|(_, side)| side.made.intersects(read));
            found.fold(0, |all, (at, _)| all | 1 << at)
        };
        let lateral = sides.iter().fold(need.columns.clone(), |all, side| all.union(&side.free));
        let mut search = Search {
            sides,
            terms,
            read_by_term: terms.iter().map(|term| makers(&term.columns())).collect(),
            read_by_side: sides.iter().map(|side| makers(&side.free)).collect(),
            all_columns: sides.iter().fold(ColumnSet::default(), |all, it| all.union(&it.made)),
            columns: lateral.and_read_by(terms),
            wholes: Vec::new(),
            links: FxHashMap::default(),
        };
        let mut starts = Vec::new();
        for (at, side) in sides.iter().enumerate() {
            let mut node = self.plan(side.query, side.need(&search.columns))?;
            search.wholes.push(Estimate { rows: node.rows, cost: node.cost });
            if !side.implied.is_empty() {
                node = self.plan(side.query, side.need_as_first(&search.columns))?;
            }
            if search.read_by_side[at] == 0 {
                starts.push(Path {
                    order: vec![at],
                    sides: 1 << at,
                    rows: node.rows,
                    cost: node.cost,
                });
            }
        }
        let Some(whole) = search.complete(self, starts.clone(), false)? else { return Ok(None) };
        let sorts = need.insists && !need.order.is_empty();
        let mut least = whole.cost + if sorts { whole.rows * SORT_COST } else { 0.0 };
        let mut best = JoinOrder { order: whole.order, leads: false, limit: None };

        // A first side that gives the order spares the sort, and can stop at the limit.
        let share = need.limit.map_or(1.0, |it| (EARLY_STOP_MARGIN * it / whole.rows).min(1.0));
        for start in starts.into_iter().filter(|_| sorts || share < 1.0) {
            let side = &sides[start.order[0]];
            if !need.order.iter().all(|(id, _)| side.made.contains(*id)) {
                continue;
            }
            let rows = (start.rows * share).max(1.0);
            let (order, insists, limit) =
                (need.order.clone(), need.insists, need.limit.and(Some(rows)));
            let own = Need { order, insists, limit, ..side.need_as_first(&search.columns) };
            let node = self.plan(side.query, own.clone())?;
            let start = Path { rows, cost: node.cost_for(&own), ..start };
            if let Some(path) =
                search.complete(self, vec![start], true)?.filter(|it| it.cost < least)
            {
                (least, best) = (path.cost, JoinOrder { order: path.order, leads: true, limit });
            }
        }
        Ok(Some(best))
    }
}

impl Search<'_, '_> {
    /// Returns the cheapest way to join the other sides to one of `paths`. If the first side `leads`,
    /// its rows are never put in a hash table.
    fn complete(
        &mut self,
        planner: &mut Planner<'_>,
        mut paths: Vec<Path>,
        leads: bool,
    ) -> Result<Option<Path>> {
        for _ in 1..self.sides.len() {
            let mut longer: BTreeMap<Sides, Path> = BTreeMap::new();
            for path in &paths {
                for at in 0..self.sides.len() {
                    let sides = path.sides | 1 << at;
                    if sides == path.sides || self.read_by_side[at] & !path.sides != 0 {
                        continue;
                    }
                    let Estimate { rows, cost } = self.step(planner, path, at, leads)?;
                    if longer.get(&sides).is_none_or(|known| cost < known.cost) {
                        let order = [&path.order[..], &[at]].concat();
                        longer.insert(sides, Path { order, sides, rows, cost });
                    }
                }
            }
            paths = longer.into_values().collect();
            paths.sort_by(|a, b| a.cost.total_cmp(&b.cost));
            paths.truncate(MAX_SETS);
        }
        Ok(paths.into_iter().next())
    }

    /// Estimates a path with one more side, which is joined in the cheapest way.
    fn step(
        &mut self,
        planner: &mut Planner<'_>,
        path: &Path,
        at: usize,
        leads: bool,
    ) -> Result<Estimate> {
        let (link, whole) = (self.link(planner, path.sides, at)?, self.wholes[at]);
        let mut cost = path.rows * link.lookup_cost;
        if self.read_by_side[at] == 0 {
            cost = cost.min(whole.cost + link.pairing.cost(whole.rows, path.rows));
            if !leads {
                cost = cost.min(whole.cost + link.pairing.cost(path.rows, whole.rows));
            }
        }
        let rows = (path.rows * link.partners).max(1.0);
        Ok(Estimate { rows, cost: path.cost + cost + rows })
    }

    fn link(&mut self, planner: &mut Planner<'_>, before: Sides, at: usize) -> Result<Link> {
        let joins = |term: &usize| self.read_by_term[*term] & !before == 1 << at;
        let key = (at, (0..self.terms.len()).filter(joins).collect::<Vec<_>>());
        if let Some(link) = self.links.get(&key) {
            return Ok(*link);
        }
        let (side, whole) = (&self.sides[at], self.wholes[at]);
        let on: Vec<_> = key.1.iter().map(|&term| self.terms[term].clone()).collect();
        let others = self.all_columns.without(&side.made);
        let mut link = Link {
            partners: whole.rows * planner.estimator.share(&on),
            lookup_cost: whole.cost + RESTART_COST,
            pairing: planner.pairing(&on, &others, &side.made),
        };
        if !on.is_empty() && planner.effort < MAX_EFFORT {
            let mut need = side.need(&self.columns);
            need.filters.extend(on);
            link.lookup_cost = planner.plan(side.query, need)?.cost + RESTART_COST;
        }
        self.links.insert(key, link);
        Ok(link)
    }
}
