//! The keys that a plan will touch, as far as its parameters alone tell.
//!
//! The engine looks for several such keys at once, which overlaps their waits for memory and for
//! storage. A wrong guess costs time and nothing else.

use std::sync::Arc;

use ledgerline_engine::{Foresight, TreeId};
use ledgerline_value::Value;
use ledgerline_value::key::{self, Order};

use super::{Body, Plan};
use crate::Context;
use crate::expr::{Expr, Kind, Scope};
use crate::plan::{KeyRange, KeyTerm, Node, Op, Victims, WriteAction, WritePlan};

/// Sorts after every key with the same beginning. A key whose later columns are not known yet is
/// most often a new time or serial number, and so belongs there.
const AFTER_ALL: u8 = 0xff;
/// Of one statement. The engine follows no more.
const MAX_RECIPES: usize = 12;

/// How to make a key, or its beginning, from parameters.
pub(super) struct Recipe {
    tree: TreeId,
    columns: Vec<(Expr, Order)>,
    is_whole: bool,
    /// Tells the engine of the key, and of what will be done with it.
    add: fn(&mut Foresight, TreeId, &[u8]),
}

/// Gathers keys from one or more plans.
#[derive(Default)]
pub struct Expectations {
    keys: Box<Foresight>,
    buffer: Vec<u8>,
}

impl Expectations {
    pub fn add(&mut self, cx: &Context, plan: &Plan, params: &[Value]) {
        let scope = Scope { params, ..Scope::empty(&cx.env) };
        for recipe in &plan.recipes {
            if recipe.encode(&scope, &mut self.buffer).is_some() {
                (recipe.add)(&mut self.keys, recipe.tree, &self.buffer);
            }
        }
    }

    /// A single key has nothing to overlap with.
    pub fn announce(self, cx: &mut Context) {
        if self.keys.len() > 1 {
            cx.txn.expect(self.keys);
        }
    }
}

impl Recipe {
    /// `None` unless the first of the key's columns is known.
    fn new<'a>(
        tree: TreeId,
        columns: impl IntoIterator<Item = (Option<&'a Expr>, Order)>,
        is_whole: bool,
    ) -> Option<Self> {
        let mut columns = columns.into_iter().peekable();
        let known = |(expr, _): &(Option<&Expr>, Order)| expr.is_some_and(is_foreseeable);
        let leading = std::iter::from_fn(|| columns.next_if(known));
        let leading: Vec<_> =
            leading.filter_map(|(it, order)| Some((it?.clone(), order))).collect();
        let is_whole = is_whole && columns.next().is_none();
        (!leading.is_empty()).then_some(Self {
            tree,
            columns: leading,
            is_whole,
            add: Foresight::add,
        })
    }

    /// A null is a variable that has not been set yet.
    fn encode(&self, scope: &Scope<'_>, out: &mut Vec<u8>) -> Option<()> {
        out.clear();
        for (expr, order) in &self.columns {
            let value = expr.eval(scope).ok().filter(|value| !value.is_null());
            let Some(value) = value else {
                return (!out.is_empty()).then(|| out.push(AFTER_ALL));
            };
            key::encode(out, &value, *order);
        }
        out.extend((!self.is_whole).then_some(AFTER_ALL));
        Some(())
    }
}

/// Cheap, and with no effect but its value.
fn is_foreseeable(expr: &Expr) -> bool {
    let cheap = matches!(
        expr.kind,
        Kind::Const(_)
            | Kind::Param(_)
            | Kind::Cast(_)
            | Kind::Fit { .. }
            | Kind::Int(..)
            | Kind::Field(_)
            | Kind::Element
            | Kind::Least
            | Kind::Greatest
    );
    cheap && !expr.waits && expr.args.iter().all(is_foreseeable)
}

pub(super) fn recipes(writes: &[(usize, Arc<WritePlan>)], body: &Body) -> Vec<Recipe> {
    let mut recipes = Vec::new();
    writes.iter().for_each(|(_, write)| of_write(write, &mut recipes));
    match body {
        Body::Write(write) => of_write(write, &mut recipes),
        Body::Query(node) => of_query(node, &mut recipes),
    }
    recipes.truncate(MAX_RECIPES);
    recipes
}

fn of_write(write: &WritePlan, recipes: &mut Vec<Recipe>) {
    let (layout, indexes) = (&write.target.layout, &write.target.indexes);
    match &write.action {
        WriteAction::Insert(insert) if insert.source.is_none() => {
            for row in insert.rows.iter().take(MAX_RECIPES) {
                let row_key = || layout.key.iter().map(|&id| (row.get(id), Order::ASC));
                let recipe = Recipe::new(layout.tree, row_key(), true);
                recipes.extend(recipe.map(|it| Recipe { add: Foresight::add_new, ..it }));
                for index in indexes.iter().filter(|index| index.predicate.is_none()) {
                    let own = index.keys.iter().map(|(key, order)| match key.kind {
                        Kind::Slot(id) => (row.get(id), *order),
                        _ => (None, *order),
                    });
                    let columns = own.chain(row_key().filter(|_| !index.unique));
                    let is_whole = index.unique || !layout.key.is_empty();
                    let recipe = Recipe::new(index.tree, columns, is_whole);
                    let add =
                        if index.unique { Foresight::add_new } else { Foresight::add_unchecked };
                    recipes.extend(recipe.map(|it| Recipe { add, ..it }));
                }
            }
        }
        WriteAction::Insert(_) | WriteAction::Merge(_) => {}
        WriteAction::Change(change) => match &change.victims {
            Victims::One(range) => recipes.extend(of_range(layout.tree, range)),
            Victims::Found(found) => of_query(&found.source, recipes),
        },
    }
}

fn of_query(node: &Node, recipes: &mut Vec<Recipe>) {
    match &node.op {
        Op::Scan(scan) if scan.is_one_key() => recipes.extend(of_range(scan.tree, &scan.range)),
        _ => node.inputs().into_iter().for_each(|input| of_query(input, recipes)),
    }
}

fn of_range(tree: TreeId, range: &KeyRange) -> Option<Recipe> {
    let values = range.equal.iter().map(|term| match term {
        KeyTerm::Value(expr) => Some(expr),
        KeyTerm::Null | KeyTerm::Any(_) => None,
    });
    Recipe::new(tree, values.zip(range.orders.iter().copied()), range.exact)
}
