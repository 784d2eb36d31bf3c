//! Telling apart the rows that a volatile call is made for, once a join has multiplied them.
//!
//! Equal arguments do not make two calls one, since two bills may have the same payee. So a row is
//! known by its table's key, by its group's keys, or else by its number. The nulls that an outer join gives
//! for a missing partner are known by the row that lacks one.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use ledgerline_value::Type;
use ledgerline_value::stack::with_stack;

use super::call_order::{Action, Nullable, Step, Work};
use super::{CallKey, Planner};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{
    Branch, Cte, Exclude, Frame, FrameBound, FrameUnit, JoinKind, Logical, WindowCall,
    WindowFunction,
};

/// Outer joins that each read several earlier ones can need exponentially many. Past this a call is not fenced.
const MAX_SEARCHES: usize = 64;

#[derive(Default)]
struct Search {
    /// The columns of the rows that are to be told apart. It grows by those that they are made from.
    read: ColumnSet,
    keys: Vec<ColId>,
    /// Whether some other item may give one of those rows several partners.
    repeats: bool,
    /// Whether to number the rows that have no key. That can cost a plan its indexes.
    numbers: bool,
    /// The nullable sides of outer joins that have been found to be read.
    nullable: Vec<Nullable>,
}

impl Search {
    /// Whether it reads a subquery's constant, yet its keys do not tell that subquery's rows apart.
    /// Those rows would then share a call.
    fn loses_rows(&self, earlier: &[Action], later: &[Action]) -> bool {
        let joined = earlier.iter().fold(ColumnSet::default(), |all, it| all.union(&it.made()));
        let is_known = |id| joined.contains(id) && self.read.contains(id);
        earlier.iter().chain(later).any(|action| match action {
            Action::Step(Step { work: Work::Value(id, value), own_rows, .. }) => {
                self.read.contains(*id)
                    && is_constant(value)
                    && !own_rows.is_empty()
                    && !own_rows.iter().any(is_known)
            }
            _ => false,
        })
    }

    fn note(&mut self, side: &Logical, nullable: Option<&Nullable>) {
        if let Some(nullable) = nullable
            && side.made().intersects(&self.read)
            && self.nullable.iter().all(|known| known.presence != nullable.presence)
        {
            // A side that is there may have null keys too, or none.
            self.keys.push(nullable.presence);
            self.nullable.push(nullable.clone());
        }
    }
}

/// Such an output stands for each row of its subquery, unless the call reads something else of that
/// subquery, which then decides.
pub(super) fn is_constant(value: &Expr) -> bool {
    value.columns().is_empty() && !value.is_volatile()
}

impl Planner<'_> {
    /// The columns that tell apart the rows for which a step is done, which it adds to the `earlier`
    /// actions where they are lacking. `None` if each such row comes only once.
    pub(super) fn row_keys(
        &mut self,
        earlier: &mut [Action],
        step: &mut Step,
        later: &[Action],
    ) -> Option<Vec<CallKey<ColId>>> {
        let mut trial = Search { read: step.rows(), ..Search::default() };
        self.search(earlier, &mut trial);
        step.is_fenced &= !trial.loses_rows(earlier, later);
        if !trial.repeats && !step.is_lasting {
            return None;
        }
        // The rows that a side was sought for count only where it is missing. If they have a nullable
        // side of their own, its rows count only where both are.
        let (mut keys, mut wanted) = (Vec::new(), vec![(step.rows(), Vec::new())]);
        for next in 0.. {
            let Some((read, unless)) = wanted.get(next).cloned() else { break };
            if next == MAX_SEARCHES {
                step.is_fenced = false;
                break;
            }
            let mut search = Search { read, numbers: true, ..Search::default() };
            self.search(earlier, &mut search);
            step.is_fenced &= !search.loses_rows(earlier, later);
            for Nullable { presence, sought_for } in search.nullable {
                let unless = [&unless[..], &[presence]].concat();
                let is_covered = |(_, known): &(ColumnSet, Vec<ColId>)| {
                    known.last() == Some(&presence) && known.iter().all(|it| unless.contains(it))
                };
                if !wanted.iter().any(is_covered) {
                    wanted.push((sought_for, unless));
                }
            }
            let key = |column| CallKey { column, unless: unless.clone() };
            keys.extend(search.keys.into_iter().map(key));
        }
        Some(keys)
    }

    fn search(&mut self, actions: &mut [Action], search: &mut Search) {
        for action in actions.iter_mut().rev() {
            if let Action::Join(item) | Action::Step(Step { work: Work::Rows { item, .. }, .. }) =
                action
            {
                search.note(&item.query, item.nullable.as_ref());
            }
            match action {
                Action::Start(query) => self.identify(query, search),
                Action::Join(item) if matches!(item.kind, JoinKind::Inner | JoinKind::Left) => {
                    self.identify(&mut item.query, search)
                }
                Action::Join(_) | Action::Require(_) | Action::Filter(_) => {}
                Action::Step(Step { work, once_for, also_for, .. }) => match work {
                    Work::Value(id, _) if !search.read.contains(*id) => {}
                    Work::Value(_, value)
                        if is_constant(value)
                            && once_for.is_empty()
                            && also_for.intersects(&search.read) => {}
                    Work::Value(..) => search.read = search.read.union(once_for).union(also_for),
                    Work::Rows { item, .. } if !item.query.made().intersects(&search.read) => {
                        search.repeats |= !item.query.is_one_row();
                    }
                    Work::Rows { item, inside } => {
                        search.read = search.read.union(once_for).union(also_for);
                        if matches!(item.query, Logical::Join { .. }) {
                            self.identify(&mut item.query, search);
                        } else if search.numbers && !item.query.is_one_row() {
                            // No condition can reach its calls through the numbering.
                            let query = std::mem::replace(&mut item.query, Logical::unit());
                            item.query = query.filter(std::mem::take(inside));
                            self.number(&mut item.query, search);
                        }
                    }
                },
            }
        }
    }

    fn identify(&mut self, query: &mut Logical, search: &mut Search) {
        use Logical::*;
        if !query.made().intersects(&search.read) {
            return search.repeats |= !query.is_one_row();
        }
        search.read = search.read.union(&query.free());
        with_stack(|| match query {
            _ if query.is_one_row() => {}
            Scan(table) => search.keys.push(table.key),
            Aggregate { keys, .. } => search.keys.extend(&*keys),
            Filter { input, .. } | Sort { input, .. } | Barrier { input } | Lock { input, .. } => {
                self.identify(input, search)
            }
            Join { kind, left, right, on, .. } => {
                if matches!(kind, JoinKind::Left | JoinKind::Full) {
                    search.note(right, Nullable::new(right, left, on).as_ref());
                }
                if *kind == JoinKind::Full {
                    search.note(left, Nullable::new(left, right, on).as_ref());
                }
                if !matches!(kind, JoinKind::Semi | JoinKind::Anti) {
                    self.identify(right, search);
                }
                self.identify(left, search);
            }
            Compute { input, exprs } => {
                let read = search.read.clone();
                let values = || exprs.iter().filter(|(id, _)| read.contains(*id)).map(|it| &it.1);
                for value in values() {
                    let sources = if value.is_volatile() { input.made() } else { value.columns() };
                    search.read = search.read.union(&sources);
                }
                if values().any(is_constant) && !input.made().intersects(&search.read) {
                    search.read = search.read.union(&input.made());
                }
                self.identify(input, search);
            }
            Expand { input, ordinality, .. } => {
                if search.numbers {
                    search.keys.push(*ordinality.get_or_insert_with(|| ColId(self.fresh_id())));
                }
                search.read = search.read.union(&input.made());
                self.identify(input, search);
            }
            Logical::Cte { cte, columns } if cte.sole_use_in_place().is_some() => {
                let mut body = cte.body.clone().expect("it runs in place");
                let read = search.read.clone();
                let pairs = columns.iter().zip(&body.columns).filter(|(it, _)| read.contains(**it));
                search.read.extend(pairs.map(|(_, inner)| *inner));
                self.identify(&mut body.query, search);
                let (name, params) = (cte.name.clone(), cte.params.clone());
                let mentions = AtomicUsize::new(1);
                *cte = Arc::new(self::Cte { name, body: Some(body), params, mentions, ..**cte });
            }
            Append { branches, columns } if search.numbers => {
                let added = self.identify_branches(branches);
                columns.extend(&added);
                search.keys.extend(added);
            }
            _ if search.numbers => self.number(query, search),
            _ => {}
        })
    }

    /// Makes each branch give its own number and its rows' keys too, and gives columns for those.
    /// Numbering the rows instead would keep conditions out of the branches, and off their indexes.
    fn identify_branches(&mut self, branches: &mut [Branch]) -> Vec<ColId> {
        let mut keys = Vec::new();
        for Branch { query, .. } in &mut *branches {
            let mut search = Search { read: query.made(), numbers: true, ..Search::default() };
            self.identify(query, &mut search);
            keys.push(search.keys);
        }
        let width = 1 + keys.iter().map(Vec::len).max().unwrap_or(0);
        for (number, (branch, keys)) in branches.iter_mut().zip(keys).enumerate() {
            let constant = Expr::constant(number as i64, Type::Int8);
            let fillers: Vec<_> =
                (keys.len()..width).map(|_| (ColId(self.fresh_id()), constant.clone())).collect();
            branch.columns.extend(keys.into_iter().chain(fillers.iter().map(|(id, _)| *id)));
            branch.query = std::mem::replace(&mut branch.query, Logical::unit()).compute(fillers);
        }
        (0..width).map(|_| ColId(self.fresh_id())).collect()
    }

    fn number(&mut self, query: &mut Logical, search: &mut Search) {
        if let Logical::Window { partition, calls, .. } = query
            && let (id, Expr { kind: Kind::Window(call), .. }) = &calls[0]
            && partition.is_empty()
            && call.function == WindowFunction::RowNumber
        {
            return search.keys.push(*id);
        }
        let (start, end) = (FrameBound::Unbounded, FrameBound::Current);
        let frame = Frame { unit: FrameUnit::Rows, start, end, exclude: Exclude::Nothing };
        let function = WindowFunction::RowNumber;
        let call = WindowCall { function, arguments: 0, partition: 0, order: Vec::new(), frame };
        let id = ColId(self.fresh_id());
        let calls = vec![(id, Expr::new(Kind::Window(Arc::new(call)), Vec::new(), Type::Int8))];
        let input = Box::new(std::mem::replace(query, Logical::unit()));
        *query = Logical::Window { input, partition: Vec::new(), order: Vec::new(), calls };
        search.keys.push(id);
    }
}
