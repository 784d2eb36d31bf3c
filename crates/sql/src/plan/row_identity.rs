//! Telling apart the rows that a volatile call is made for, once a join has multiplied them.
//!
//! Equal arguments do not make two calls one, since two bills may have the same payee. So a row is
//! known by its table's key, by its group's keys, or else by its number.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use ledgerline_value::Type;

use super::Planner;
use super::call_order::{Action, Step, Work};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{
    Branch, Cte, Exclude, Frame, FrameBound, FrameUnit, JoinKind, Logical, WindowCall,
    WindowFunction,
};
use crate::stack::with_stack;

struct Search {
    /// The columns of the rows that are to be told apart. It grows by those that they are made from.
    read: ColumnSet,
    keys: Vec<ColId>,
    /// Whether some other item may give one of those rows several partners.
    repeats: bool,
    /// Whether to number the rows that have no key. That can cost a plan its indexes.
    numbers: bool,
}

impl Planner<'_> {
    /// The columns that tell apart the rows for which a step is done, which it adds to the `earlier`
    /// actions where they are lacking. `None` if each such row comes only once.
    pub(super) fn row_keys(&mut self, earlier: &mut [Action], step: &Step) -> Option<Vec<ColId>> {
        let repeats = step.is_lasting || self.search(earlier, &step.once_for, false).repeats;
        repeats.then(|| self.search(earlier, &step.once_for, true).keys)
    }

    fn search(&mut self, actions: &mut [Action], columns: &ColumnSet, numbers: bool) -> Search {
        let mut search =
            Search { read: columns.clone(), keys: Vec::new(), repeats: false, numbers };
        for action in actions.iter_mut().rev() {
            match action {
                Action::Start(query) => self.identify(query, &mut search),
                Action::Join(item) if matches!(item.kind, JoinKind::Inner | JoinKind::Left) => {
                    self.identify(&mut item.query, &mut search)
                }
                Action::Join(_) | Action::Require(_) | Action::Filter(_) => {}
                Action::Step(step) => match &mut step.work {
                    Work::Value(id, _) if !search.read.contains(*id) => {}
                    Work::Value(..) => search.read = search.read.union(&step.once_for),
                    Work::Rows { item, .. } if !item.query.made().intersects(&search.read) => {
                        search.repeats |= !item.query.is_one_row();
                    }
                    Work::Rows { item, inside } => {
                        search.read = search.read.union(&step.once_for);
                        if numbers && !item.query.is_one_row() {
                            // No condition can reach its calls through the numbering.
                            let query = std::mem::replace(&mut item.query, Logical::unit());
                            item.query = query.filter(std::mem::take(inside));
                            self.number(&mut item.query, &mut search);
                        }
                    }
                },
            }
        }
        search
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
            Join { kind, left, right, .. } => {
                if !matches!(kind, JoinKind::Semi | JoinKind::Anti) {
                    self.identify(right, search);
                }
                self.identify(left, search);
            }
            Compute { input, exprs } => {
                let read = search.read.clone();
                for (_, value) in exprs.iter().filter(|(id, _)| read.contains(*id)) {
                    let is_per_row = value.is_volatile() || value.columns().is_empty();
                    let sources = if is_per_row { input.made() } else { value.columns() };
                    search.read = search.read.union(&sources);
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
            let (read, numbers) = (query.made(), true);
            let mut search = Search { read, keys: Vec::new(), repeats: false, numbers };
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
