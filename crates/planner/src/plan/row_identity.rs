//! Deciding which joined rows share a volatile call.
//!
//! A joined row has one row of each *source*: a table, a function, or a subquery that does more than
//! join, filter and sort. A call is *surely* for the rows of the sources that it reads. It is *perhaps*
//! for others too: the rows that an outer join's side was sought for, or those beside a subquery's constant.
//!
//! One fact is proved: that some rows *fix* another, as a bill fixes the payee whose primary key it holds.
//!
//! 1. The call may write only if its sure rows fix all the rows that it is perhaps for. Then every
//!    reading of "once for each row" gives the same calls.
//! 2. If its rows fix every source, no two joined rows share a call, and nothing is remembered.
//! 3. Otherwise a result is remembered by the keys of its rows. A missing side cannot be taken for one
//!    with null keys, since the rows that it was sought for are fixed, and decide whether it is missing.
//!
//! A proof that is not found therefore costs a refusal in 1 or memory in 2, and never changes a count.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use ledgerline_value::Type;
use ledgerline_value::stack::with_stack;

use super::Planner;
use super::call_order::{Action, Origin, Step, Work, output_rows, sought_for, with_sources};
use super::equalities::fixed_by;
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{
    Branch, Cte, Exclude, Frame, FrameBound, FrameUnit, JoinKind, Logical, WindowCall,
    WindowFunction,
};

/// What tells a source's rows apart. Numbers are added only on demand, as they can cost a plan its indexes.
enum Key<'q> {
    /// It has one row for each row that it is made from, as a computed output has.
    Needless,
    Columns(Vec<ColId>),
    Number(&'q mut Logical),
    /// The same, after these conditions, which could not reach its calls through the numbering.
    NumberAfter(&'q mut Logical, &'q mut Vec<Expr>),
}

/// The columns of the rows that something is surely made for, and of those that it is perhaps made for.
#[derive(Clone, Default)]
struct MadeFor {
    surely: ColumnSet,
    perhaps: ColumnSet,
}

impl MadeFor {
    fn and(&self, surely: &ColumnSet, perhaps: &ColumnSet) -> MadeFor {
        MadeFor { surely: self.surely.union(surely), perhaps: self.perhaps.union(perhaps) }
    }

    fn all(&self) -> ColumnSet {
        self.surely.union(&self.perhaps)
    }
}

struct Source<'q> {
    made: ColumnSet,
    made_for: MadeFor,
    key: Key<'q>,
    /// The columns that the conditions equate with a whole unique key.
    found_by: Option<ColumnSet>,
}

struct Sources<'q> {
    all: Vec<Source<'q>>,
    origins: &'q [Origin],
}

impl<'q> Sources<'q> {
    fn add(&mut self, made: ColumnSet, made_for: MadeFor, key: Key<'q>) {
        let found_by = matches!(key, Key::Needless).then(ColumnSet::default);
        self.all.push(Source { made, made_for, key, found_by });
    }

    /// `terms` hold for every joined row.
    fn add_action(&mut self, action: &'q mut Action, terms: &[Expr]) {
        let made = action.made();
        let mut made_for = MadeFor::default();
        if !matches!(action, Action::Start(_)) {
            made_for.perhaps = self.origin(&made).unwrap_or_default();
        }
        match action {
            Action::Start(query) => self.add_query(query, &made_for, terms),
            Action::Join(item) => match item.kind {
                JoinKind::Inner => self.add_query(&mut item.query, &made_for, terms),
                JoinKind::Left => self.add_query(&mut item.query, &made_for, &item.on),
                _ => {}
            },
            Action::Require(_) | Action::Filter(_) => {}
            Action::Step(step) => {
                made_for.surely = step.rows();
                let key = match &mut step.work {
                    Work::Rows { item, .. } if item.query.is_one_row() => Key::Needless,
                    Work::Rows { item, inside } => Key::NumberAfter(&mut item.query, inside),
                    Work::Value(..) => Key::Needless,
                };
                self.add(made, made_for, key)
            }
        }
    }

    fn origin(&self, made: &ColumnSet) -> Option<ColumnSet> {
        self.origins.iter().find(|it| it.0.intersects(made)).map(|it| it.1.clone())
    }

    fn add_query(&mut self, query: &'q mut Logical, outer: &MadeFor, terms: &[Expr]) {
        use Logical::*;
        let (made, none) = (query.made(), &ColumnSet::default());
        let made_for = outer.and(&query.free(), none);
        let is_opaque = match &*query {
            Scan(_) | Aggregate { .. } | Compute { .. } => false,
            Filter { .. } | Sort { .. } | Barrier { .. } | Lock { .. } => false,
            Join { kind, .. } => *kind == JoinKind::Full,
            Logical::Cte { cte, .. } => cte.sole_use_in_place().is_none(),
            _ => true,
        };
        if query.is_one_row() {
            return self.add(made, made_for, Key::Needless);
        } else if is_opaque {
            return self.add(made, made_for, Key::Number(query));
        }
        with_stack(move || match query {
            Scan(table) => {
                // An old snapshot can show two rows with one value of any other unique key.
                let primary = table.indexes.iter().find(|it| it.primary && !it.withheld);
                let key =
                    primary.and_then(|it| it.keys.iter().map(|it| it.0.as_column()).collect());
                let found_by = key.and_then(|key: Vec<_>| fixed_by(&key, terms));
                self.all.push(Source {
                    made,
                    made_for,
                    key: Key::Columns(vec![table.key]),
                    found_by,
                });
            }
            Aggregate { keys, .. } => {
                let found_by = fixed_by(keys, terms);
                self.all.push(Source { made, made_for, key: Key::Columns(keys.clone()), found_by });
            }
            Filter { input, terms: own } => {
                self.add_query(input, &made_for, &[terms, own].concat())
            }
            Sort { input, .. } | Barrier { input } | Lock { input, .. } => {
                self.add_query(input, &made_for, terms)
            }
            Join { kind: JoinKind::Inner, left, right, on, .. } => {
                let terms = [terms, on].concat();
                self.add_query(left, &made_for, &terms);
                self.add_query(right, &made_for, &terms);
            }
            Join { kind, left, right, on, .. } => {
                if *kind == JoinKind::Left {
                    // A join that was taken apart may have been given another left side.
                    let sought = self.origin(&right.made());
                    let sought = sought.unwrap_or_else(|| sought_for(left, right, on));
                    self.add_query(right, &made_for.and(none, &sought), on);
                }
                self.add_query(left, &made_for, terms);
            }
            Compute { input, exprs } => {
                let rows = input.made();
                for (id, value) in exprs {
                    let (surely, perhaps) = output_rows(value, &rows);
                    self.add(
                        ColumnSet::from_iter([*id]),
                        made_for.and(&surely, &perhaps),
                        Key::Needless,
                    );
                }
                self.add_query(input, &made_for, terms);
            }
            Logical::Cte { cte, columns } => {
                let (name, params, body) = (cte.name.clone(), cte.params.clone(), cte.body.clone());
                let mentions = AtomicUsize::new(1);
                *cte = Arc::new(self::Cte { name, body, params, mentions, ..**cte });
                let body = Arc::get_mut(cte).and_then(|it| it.body.as_mut()).expect("it is a copy");
                for (outer, inner) in columns.iter().zip(&body.columns) {
                    let made_for = made_for.and(&ColumnSet::from_iter([*inner]), none);
                    self.add(ColumnSet::from_iter([*outer]), made_for, Key::Needless);
                }
                self.add_query(&mut body.query, &made_for, &[]);
            }
            _ => unreachable!("it is opaque"),
        })
    }

    /// The columns of the sources that the rows which make `read` are not proved to fix, and their count.
    fn unfixed(&self, read: &ColumnSet, later: &ColumnSet) -> (ColumnSet, usize) {
        let is_given = |source: &Source| match &source.key {
            Key::Needless => false,
            // A call that reads only a part of a join is not for each of its rows.
            Key::Number(query) | Key::NumberAfter(query, _) if is_join(query) => {
                unnumbered(query).0.made().without(read).is_empty()
            }
            _ => source.made.intersects(read),
        };
        let mut rest: Vec<_> = self.all.iter().filter(|it| !is_given(it)).collect();
        loop {
            let open = rest.iter().fold(later.clone(), |all, it| all.union(&it.made));
            let count = rest.len();
            rest.retain(|it| {
                it.found_by.as_ref().is_none_or(|by| by.union(&it.made_for.all()).intersects(&open))
            });
            if rest.len() == count {
                return (open, count);
            }
        }
    }
}

impl Planner<'_> {
    /// Gives a step its keys, which it adds to the `earlier` actions where they are lacking, and takes
    /// its fence away if its rows are in doubt. `later` are the columns of the rows that are yet to be joined.
    pub(super) fn identify_rows(
        &mut self,
        earlier: &mut [Action],
        step: &mut Step,
        later: &ColumnSet,
        origins: &[Origin],
    ) {
        let terms: Vec<_> = earlier.iter().flat_map(Action::conditions).cloned().collect();
        let mut sources = Sources { all: Vec::new(), origins };
        for action in earlier {
            sources.add_action(action, &terms);
        }
        let follow = |link: fn(&MadeFor) -> ColumnSet| {
            let links = sources.all.iter().map(|it| (it.made.clone(), link(&it.made_for)));
            with_sources(&step.rows(), &Vec::from_iter(links))
        };
        let (surely, perhaps) = (follow(|it| it.surely.clone()), follow(MadeFor::all));
        let is_certain = !sources.unfixed(&surely, later).0.intersects(&perhaps);
        // A source is known by its columns, so nothing shows whether a call is for one that has none.
        let is_unnamed = |it: &Source| it.made.is_empty() && !matches!(it.key, Key::Needless);
        step.is_fenced &= is_certain && !sources.all.iter().any(is_unnamed);
        // A function that only reads must not give one value to rows that may each be owed their own.
        let rows = if is_certain { surely } else { perhaps };
        if step.is_lasting || sources.unfixed(&rows, &ColumnSet::default()).1 > 0 {
            sources.all.retain(|it| it.made.intersects(&rows));
            step.keys = Some(self.keys_of(sources));
        }
    }

    fn keys_of(&mut self, sources: Sources<'_>) -> Vec<ColId> {
        let keys = sources.all.into_iter().flat_map(|source| match source.key {
            Key::Needless => Vec::new(),
            Key::Columns(columns) => columns,
            Key::Number(Logical::Append { branches, columns }) => {
                let added = with_stack(|| self.identify_branches(branches));
                columns.extend(&added);
                added
            }
            Key::Number(query) => vec![self.number(query, &mut Vec::new())],
            Key::NumberAfter(query, terms) => vec![self.number(query, terms)],
        });
        keys.collect()
    }

    /// Makes each branch give its own number and its rows' keys too, and gives columns for those.
    /// Numbering the rows instead would keep conditions out of the branches, and off their indexes.
    fn identify_branches(&mut self, branches: &mut [Branch]) -> Vec<ColId> {
        let mut keys = Vec::new();
        for Branch { query, .. } in &mut *branches {
            let mut sources = Sources { all: Vec::new(), origins: &[] };
            sources.add_query(query, &MadeFor::default(), &[]);
            keys.push(self.keys_of(sources));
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

    fn number(&mut self, query: &mut Logical, terms: &mut Vec<Expr>) -> ColId {
        if let (_, Some(id)) = unnumbered(query) {
            return id;
        }
        let (start, end) = (FrameBound::Unbounded, FrameBound::Current);
        let frame = Frame { unit: FrameUnit::Rows, start, end, exclude: Exclude::Nothing };
        let function = WindowFunction::RowNumber;
        let call = WindowCall { function, arguments: 0, partition: 0, order: Vec::new(), frame };
        let id = ColId(self.fresh_id());
        let calls = vec![(id, Expr::new(Kind::Window(Arc::new(call)), Vec::new(), Type::Int8))];
        let input = std::mem::replace(query, Logical::unit()).filter(std::mem::take(terms));
        *query = Logical::Window {
            input: Box::new(input),
            partition: Vec::new(),
            order: Vec::new(),
            calls,
        };
        id
    }
}

/// What [`Planner::number`] has numbered, and the number. Unlike a user's, that has no place in the text.
fn unnumbered(query: &Logical) -> (&Logical, Option<ColId>) {
    if let Logical::Window { input, partition, calls, .. } = query
        && let (id, Expr { kind: Kind::Window(call), location: ..0, .. }) = &calls[0]
        && partition.is_empty()
        && call.function == WindowFunction::RowNumber
    {
        return (input, Some(*id));
    }
    (query, None)
}

fn is_join(query: &Logical) -> bool {
    match unnumbered(query).0 {
        Logical::Filter { input, .. } => is_join(input),
        other => matches!(other, Logical::Join { .. }),
    }
}
