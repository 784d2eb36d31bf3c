//! The order of a join's conditions, tables and volatile calls, when one of the calls may write.
//!
//! The join is taken apart, down through its subqueries, into plain tables, plain conditions and
//! steps. A step is a volatile condition, an output of a subquery, or an item of `FROM` that makes
//! calls. Each step is then put after every table and condition that does not depend on it. If some
//! such condition has to come later all the same, the step is not fenced, and so may not write.

mod take_apart;

pub(super) use take_apart::{output_rows, sought_for};

use super::{MAX_COPIED_NODES, Planner};
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{JoinKind, Logical};

/// Planning cannot be cancelled, and ordering takes time that grows with the cube of the parts.
const MAX_PARTS: usize = 300;

/// An item of `FROM`, and how it is joined to the rows so far.
#[derive(Clone)]
pub(super) struct Item {
    pub kind: JoinKind,
    pub query: Logical,
    pub on: Vec<Expr>,
    made: ColumnSet,
    /// The other items' columns that it or `on` reads.
    reads: ColumnSet,
}

/// Some columns, and the columns of the rows that they may be made for.
pub(super) type Origin = (ColumnSet, ColumnSet);

#[allow(clippy::large_enum_variant, reason = "a join has few steps, and only while it is planned")]
pub(super) enum Work {
    Value(ColId, Expr),
    /// `inside` are conditions on its own rows, which it must apply before its calls.
    Rows {
        item: Item,
        inside: Vec<Expr>,
    },
}

pub(super) struct Step {
    pub work: Work,
    /// It is done once for each row of the items that make these columns.
    pub once_for: ColumnSet,
    /// The same for items that it does not read, and so does not depend on.
    pub also_for: ColumnSet,
    /// The columns that tell those rows apart, if one of them may come several times.
    pub keys: Option<Vec<ColId>>,
    pub is_fenced: bool,
    /// Whether its results are kept from one run of its subquery to the next.
    pub is_lasting: bool,
    /// Whether it is a condition.
    is_test: bool,
}

pub(super) enum Action {
    /// The first tables, which the ordinary planner joins.
    Start(Logical),
    /// Tables that are joined later. If this has no row, nor has the whole join.
    Require(Logical),
    Join(Item),
    Filter(Vec<Expr>),
    Step(Step),
}

/// What has yet to be put in order.
#[derive(Default)]
struct Pending {
    items: Vec<Item>,
    terms: Vec<Expr>,
    /// The conditions that a step guards. `terms` has their trials, and they come after all the steps.
    tried: Vec<Expr>,
    steps: Vec<Step>,
    /// What each subquery, view or `WITH` query makes, and that with what it reads.
    subqueries: Vec<(ColumnSet, ColumnSet)>,
    /// One for each output of a subquery, and for each nullable side.
    origins: Vec<Origin>,
    /// What the whole join makes, and the parts of that which have been joined or required.
    all: ColumnSet,
    joined: ColumnSet,
    required: ColumnSet,
    actions: Vec<Action>,
}

impl Item {
    fn new(kind: JoinKind, query: Logical, on: Vec<Expr>) -> Item {
        let (made, reads) = (query.made(), ColumnSet::default());
        let mut item = Item { kind, query, on, made, reads };
        item.find_reads();
        item
    }

    fn find_reads(&mut self) {
        self.reads = self.query.free().and_read_by(&self.on).without(&self.made);
    }

    fn drops_rows(&self) -> bool {
        self.kind != JoinKind::Left && !self.query.is_one_row()
    }
}

impl Action {
    /// The conditions that every row has passed after it.
    pub fn conditions(&self) -> &[Expr] {
        match self {
            Action::Filter(terms) => terms,
            Action::Join(item) if item.kind == JoinKind::Inner => &item.on,
            _ => &[],
        }
    }

    fn may_multiply_rows(&self) -> bool {
        let (Action::Join(item) | Action::Step(Step { work: Work::Rows { item, .. }, .. })) = self
        else {
            return false;
        };
        matches!(item.kind, JoinKind::Inner | JoinKind::Left) && !item.query.is_one_row()
    }

    pub fn made(&self) -> ColumnSet {
        match self {
            Action::Start(query) => query.made(),
            Action::Join(item) => item.made.clone(),
            Action::Step(step) => step.made(),
            Action::Require(_) | Action::Filter(_) => ColumnSet::default(),
        }
    }
}

impl Step {
    fn new(work: Work, once_for: ColumnSet, also_for: ColumnSet) -> Step {
        let (keys, is_fenced, is_lasting, is_test) = Default::default();
        Step { work, once_for, also_for, keys, is_fenced, is_lasting, is_test }
    }

    /// The columns of all the items for whose rows it is done.
    pub fn rows(&self) -> ColumnSet {
        self.once_for.union(&self.also_for)
    }

    fn made(&self) -> ColumnSet {
        match &self.work {
            Work::Value(id, _) => [*id].into_iter().collect(),
            Work::Rows { item, .. } => item.made.clone(),
        }
    }

    fn reads(&self) -> &ColumnSet {
        match &self.work {
            Work::Value(..) => &self.once_for,
            Work::Rows { item, .. } => &item.reads,
        }
    }

    fn has_calls(&self) -> bool {
        match &self.work {
            Work::Value(_, value) => value.has_calls(),
            Work::Rows { item, .. } => item.query.has_calls(),
        }
    }

    /// Whether it is a condition that may leave something behind, such as an advisory lock.
    fn is_test_with_effects(&self) -> bool {
        self.is_test && matches!(&self.work, Work::Value(_, value) if value.has_effects())
    }

    /// Whether a condition has the same value for a row of this item wherever that row is joined.
    fn takes_inside(&self, term: &Expr, all: &ColumnSet) -> bool {
        let (read, made) = (term.columns(), self.made());
        matches!(self.work, Work::Rows { .. })
            && !term.is_volatile()
            && !term.has_calls()
            && read.intersects(&made)
            && !read.without(&made).without(&self.once_for).intersects(all)
    }
}

impl Planner<'_> {
    /// The actions that give the rows of `query` that pass `filters`. `None` if it cannot be ordered.
    pub(super) fn order_calls(&mut self, query: &Logical, filters: &[Expr]) -> Option<Vec<Action>> {
        let mut pending = Pending::default();
        self.take_apart(query, &ColumnSet::default(), &mut pending);
        self.add_terms(filters, query, &ColumnSet::default(), &mut pending);
        // An item is known by its columns.
        let is_unnamed = pending.items.iter().any(|it| it.made.is_empty());
        if pending.items.len() + pending.terms.len() + pending.steps.len() > MAX_PARTS || is_unnamed
        {
            return None;
        }
        let steps = pending.steps.iter().map(Step::made);
        pending.all = steps.fold(query.made(), |all, made| all.union(&made));
        pending.read_through_outputs();
        while !pending.steps.is_empty() {
            pending.add_next_step();
        }
        let rest = std::mem::take(&mut pending.items);
        pending.join(rest);
        if !pending.tried.is_empty() {
            pending.actions.push(Action::Filter(pending.tried));
        }
        for at in 0..pending.actions.len() {
            if let (earlier, [Action::Step(step), later @ ..]) = pending.actions.split_at_mut(at)
                && !matches!(&step.work, Work::Value(_, it) if !it.is_volatile() && !it.has_calls())
            {
                let later = later.iter().filter(|it| it.may_multiply_rows());
                let later = later.fold(ColumnSet::default(), |all, it| all.union(&it.made()));
                self.identify_rows(earlier, step, &later, &pending.origins);
            }
        }
        Some(pending.actions)
    }
}

impl Pending {
    /// Makes the conditions read the tables in place of a subquery's plain outputs, so that they can
    /// join those tables and use their indexes.
    fn read_through_outputs(&mut self) {
        for step in self.steps.iter().rev() {
            let Work::Value(id, value) = &step.work else { continue };
            if value.is_volatile() || value.has_calls() {
                continue;
            }
            let ons = self.items.iter_mut().flat_map(|item| &mut item.on);
            for term in self.terms.iter_mut().chain(ons) {
                if term.size().max(value.size()) < MAX_COPIED_NODES {
                    *term = term.substitute(&|read| (read == *id).then(|| value.clone()));
                }
            }
        }
        for item in &mut self.items {
            item.find_reads();
        }
    }

    /// These columns, and those that must be made before them.
    fn with_inputs(&self, columns: &ColumnSet) -> ColumnSet {
        let items = self.items.iter().map(|it| (it.made.clone(), it.reads.clone()));
        let steps = self.steps.iter().map(|it| (it.made(), it.reads().clone()));
        with_sources(columns, &Vec::from_iter(items.chain(steps)))
    }

    fn waits_for_step(&self, columns: &ColumnSet) -> bool {
        let needed = self.with_inputs(columns);
        self.steps.iter().any(|step| step.made().intersects(&needed))
    }

    /// Whether a condition that does not depend on a step's calls would be tested after them.
    fn has_later_guard(&self, at: usize) -> bool {
        let step = &self.steps[at];
        let (results, own) = match &step.work {
            Work::Value(..) => (vec![step.made()], None),
            Work::Rows { item, .. } => (item.query.call_results(), Some(item)),
        };
        let is_inner = own.is_some_and(|item| item.kind == JoinKind::Inner);
        let terms = self.terms.iter().filter(|it| !(is_inner && step.takes_inside(it, &self.all)));
        let ons = own.iter().flat_map(|it| &it.on).filter(|it| !step.takes_inside(it, &self.all));
        let others = self.steps.iter().enumerate().filter_map(|(other, it)| match &it.work {
            Work::Rows { item, .. } if other != at && item.drops_rows() => Some(item.made.clone()),
            _ => None,
        });
        let items = self.items.iter().filter(|it| it.drops_rows()).map(|it| it.reads.clone());
        terms.chain(ons).map(Expr::columns).chain(others).chain(items).any(|read| {
            let inputs = self.with_inputs(&read);
            self.waits_for_step(&read) && !results.iter().all(|it| it.intersects(&inputs))
        })
    }

    fn add_next_step(&mut self) {
        let ready =
            || (0..self.steps.len()).filter(|&at| !self.waits_for_step(self.steps[at].reads()));
        let fenced = ready().find(|&at| !self.has_later_guard(at));
        let at = fenced.unwrap_or_else(|| self.first_unfenced(ready().collect()));
        let is_fenced = fenced.is_some();
        // An item that may not write anyway is left to the ordinary planner, which can look its rows up.
        if let Work::Rows { item, .. } = &self.steps[at].work
            && !is_fenced
            && item.kind == JoinKind::Inner
            && !item.made.is_empty()
            && !item.reads.intersects(&self.all)
        {
            self.items.insert(0, Item::clone(item));
            self.steps.remove(at);
            return;
        }
        self.join_before(at, is_fenced && self.steps[at].has_calls());

        let mut step = Step { is_fenced, ..self.steps.remove(at) };
        let inner = matches!(&step.work, Work::Rows { item, .. } if item.kind == JoinKind::Inner);
        let mut on = match &mut step.work {
            Work::Rows { item, .. } => std::mem::take(&mut item.on),
            Work::Value(..) => Vec::new(),
        };
        let terms = if inner { &mut self.terms } else { &mut on };
        let taken = terms.extract_if(.., |it| step.takes_inside(it, &self.all)).collect();
        self.joined = self.joined.union(&step.made());
        if let Work::Rows { item, inside } = &mut step.work {
            *inside = taken;
            item.on = if inner { self.take_ready_terms() } else { on };
        }
        self.actions.push(Action::Step(step));
    }

    /// Chooses among steps that guard each other. One that has no effect loses nothing by going first,
    /// and after those the conditions keep their written order. But a table that is found by a step's
    /// result waits for that, or every row of it would be paired with every input of the step.
    fn first_unfenced(&self, ready: Vec<usize>) -> usize {
        let (links, mut found) = (self.links(), ColumnSet::default());
        for step in self.steps.iter().filter(|it| !it.is_test) {
            let made = step.made();
            let read =
                ColumnSet::read_by(self.terms.iter().filter(|it| it.columns().intersects(&made)));
            if !read.is_empty() {
                let inputs = connected(self.joined.union(step.reads()), &links);
                found = found.union(&read.without(&inputs).without(&made));
            }
        }
        let found = connected(found, &links);
        let tested = self.with_inputs(&ColumnSet::read_by(&self.terms));
        let rank = |&at: &usize| {
            let step = &self.steps[at];
            let is_guard = step.made().intersects(&tested)
                || matches!(&step.work, Work::Rows { item, .. } if item.drops_rows());
            (
                !is_guard,
                step.reads().intersects(&found),
                step.has_calls() || step.is_test_with_effects(),
                !step.is_test,
            )
        };
        ready.into_iter().min_by_key(rank).expect("an item reads only earlier ones")
    }

    /// The columns that each item or condition ties together, unless it waits for a step.
    fn links(&self) -> Vec<ColumnSet> {
        let items = self.items.iter().map(|it| it.made.union(&it.reads));
        let links = self.terms.iter().map(Expr::columns).chain(items);
        let links = links.filter(|it| !self.waits_for_step(it));
        links.map(|it| it.without(&it.without(&self.all))).collect()
    }

    /// Joins the tables that a step reads, and all that are tied to those without a step's help. Any
    /// other would only multiply the rows, so it is enough to know that it has one.
    fn join_before(&mut self, at: usize, must_have_rows: bool) {
        let (links, is_free) = (self.links(), |it: &&Item| !self.waits_for_step(&it.reads));
        let mut free: Vec<_> = self.items.iter().filter(is_free).cloned().collect();
        let terms: Vec<_> =
            self.terms.iter().filter(|it| !self.waits_for_step(&it.columns())).cloned().collect();
        let mut near = connected(self.joined.union(self.steps[at].reads()), &links);
        // Some of those for whose rows a step is done may be tied to it by nothing else. One that is
        // not fenced goes without them, since their conditions may be yet to come.
        let also_for = with_sources(&self.steps[at].rows(), &self.origins);
        for item in free.iter().filter(|it| must_have_rows && it.made.intersects(&also_for)) {
            near = connected(near.union(&item.made), &links);
        }
        for item in &free {
            if !item.query.is_repeatable() || item.on.iter().any(Expr::is_volatile) {
                near = connected(near.union(&item.made), &links);
            }
        }
        let is_near = |it: &Item| it.made.intersects(&near);
        let now: Vec<_> = free.extract_if(.., |it| is_near(it)).collect();
        self.items.retain(|it| !is_near(it));
        self.join(now);

        while must_have_rows && let Some(first) = free.first() {
            let group = connected(first.made.clone(), &links);
            let items = free.extract_if(.., |it| it.made.intersects(&group)).collect();
            if !group.without(&self.required).is_empty() {
                let terms = terms.iter().filter(|it| it.columns().intersects(&group)).cloned();
                self.actions.push(Action::Require(joined(items).filter(terms.collect())));
                self.required = self.required.union(&group);
            }
        }
    }

    /// Joins these items, and tests each condition as soon as its columns are there.
    fn join(&mut self, mut items: Vec<Item>) {
        if self.actions.is_empty() {
            self.joined = items.iter().fold(ColumnSet::default(), |all, it| all.union(&it.made));
            let start = joined(items).filter(self.take_ready_terms());
            return self.actions.push(Action::Start(start));
        }
        loop {
            let terms = self.take_ready_terms();
            self.actions.extend((!terms.is_empty()).then_some(Action::Filter(terms)));
            let missing = self.all.without(&self.joined);
            let ready = || (0..items.len()).filter(|&at| !items[at].reads.intersects(&missing));
            let is_linked = |&at: &usize| {
                let Item { made, reads, .. } = &items[at];
                let links = |read: ColumnSet| {
                    read.intersects(made)
                        && read.intersects(&self.joined)
                        && !read.without(made).intersects(&missing)
                };
                reads.intersects(&self.joined) || self.terms.iter().map(Expr::columns).any(links)
            };
            let Some(at) = ready().find(is_linked).or_else(|| ready().next()) else {
                return assert!(items.is_empty(), "an item reads only earlier ones");
            };
            let mut item = items.remove(at);
            self.joined = self.joined.union(&item.made);
            if item.kind == JoinKind::Inner {
                item.on = self.take_ready_terms();
            }
            self.actions.push(Action::Join(item));
        }
    }

    fn take_ready_terms(&mut self) -> Vec<Expr> {
        let missing = self.all.without(&self.joined);
        self.terms.extract_if(.., |term| !term.columns().intersects(&missing)).collect()
    }
}

/// These columns, with the sources of everything that makes one of them, and their sources in turn.
pub(super) fn with_sources(columns: &ColumnSet, makers: &[Origin]) -> ColumnSet {
    let mut found = columns.clone();
    loop {
        let used = makers.iter().filter(|(made, _)| made.intersects(&found));
        let more = used.fold(ColumnSet::default(), |more, (_, sources)| more.union(sources));
        if more.without(&found).is_empty() {
            return found;
        }
        found = found.union(&more);
    }
}

fn joined(items: Vec<Item>) -> Logical {
    items.into_iter().fold(Logical::unit(), |left, it| left.join(it.kind, it.query, it.on))
}

/// These columns, with every link that they touch, directly or through other links.
fn connected(mut columns: ColumnSet, links: &[ColumnSet]) -> ColumnSet {
    while let Some(link) =
        links.iter().find(|it| it.intersects(&columns) && !it.without(&columns).is_empty())
    {
        columns = columns.union(link);
    }
    columns
}
