//! The one summary of what a write may run and read as it follows its table's rules.
//!
//! Every shortcut, snapshot and in-use mark asks this, and lists no rules of its own. The walk names each
//! field of a [`Target`], so a new kind of rule does not compile until it is counted here.

use std::ops::BitOr;

use ledgerline_catalog::{Catalog, ForeignKey, Function, ReferentialAction};
use ledgerline_value::Volatility;
use ledgerline_value::stack::with_stack;

use crate::expr::{Expr, Kind};
use crate::write_rules::{Moves, PolicyChecks, Target, TriggerRule};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteEffects {
    /// Whether something that is done for each row needs the transaction, and so may wait.
    pub waits: bool,
    /// Whether something that is computed for each row is volatile.
    pub varies: bool,
    /// Whether a user's function, and so any statement, may run.
    pub runs_routines: bool,
    /// Whether a function may read any table with the statement's snapshot. A volatile one takes its own.
    pub reads_snapshot: bool,
}

impl BitOr for WriteEffects {
    type Output = WriteEffects;

    fn bitor(self, other: WriteEffects) -> WriteEffects {
        WriteEffects {
            waits: self.waits || other.waits,
            varies: self.varies || other.varies,
            runs_routines: self.runs_routines || other.runs_routines,
            reads_snapshot: self.reads_snapshot || other.reads_snapshot,
        }
    }
}

impl FromIterator<WriteEffects> for WriteEffects {
    fn from_iter<I: IntoIterator<Item = WriteEffects>>(parts: I) -> WriteEffects {
        parts.into_iter().fold(WriteEffects::default(), BitOr::bitor)
    }
}

impl WriteEffects {
    /// For an expression that is computed for each row. It does not look into subqueries, since only a
    /// statement has those, and its binder notes their tables and calls.
    pub fn of(expr: &Expr) -> WriteEffects {
        let varies = expr.own_volatility() == Volatility::Volatile;
        let plain = WriteEffects { waits: expr.waits, varies, ..WriteEffects::default() };
        let own = match &expr.kind {
            Kind::Routine(function) => plain | WriteEffects::of_call(function),
            Kind::System(it) => WriteEffects { reads_snapshot: it.takes_snapshot, ..plain },
            Kind::Domain(rules) => plain | rules.effects(),
            _ => plain,
        };
        own | with_stack(|| expr.args.iter().map(WriteEffects::of).collect())
    }

    fn of_call(function: &Function) -> WriteEffects {
        let reads_snapshot = function.volatility != Volatility::Volatile;
        WriteEffects { runs_routines: true, reads_snapshot, ..WriteEffects::default() }
    }

    fn of_trigger(catalog: &Catalog, rule: &TriggerRule) -> WriteEffects {
        let call = catalog.function(rule.trigger.function).map(|it| WriteEffects::of_call(it));
        let parts = rule.condition.iter().map(WriteEffects::of).chain(call);
        WriteEffects { waits: rule.trigger.for_each_row, ..parts.collect() }
    }

    /// A key's action is a statement with a snapshot of its own, which follows the child's rules.
    fn of_actions(keys: &[ForeignKey]) -> WriteEffects {
        let acts = |it| !matches!(it, ReferentialAction::NoAction | ReferentialAction::Restrict);
        let runs_routines = keys.iter().any(|key| acts(key.on_delete) || acts(key.on_update));
        WriteEffects { runs_routines, ..WriteEffects::default() }
    }

    fn of_policies(policies: &PolicyChecks) -> WriteEffects {
        let PolicyChecks { table: _, conflicting_row, old_row, new_row, shown_row } = policies;
        let checks = conflicting_row.iter().chain(old_row).chain(new_row).chain(shown_row);
        WriteEffects { waits: true, ..checks.map(|it| WriteEffects::of(&it.condition)).collect() }
    }
}

impl Target {
    /// Sums up these rules, with those of every partition that a row may lie in or move to.
    pub fn effects(&self, catalog: &Catalog) -> WriteEffects {
        let Target {
            generated,
            checks,
            policies,
            indexes,
            children,
            before_row,
            after_row,
            per_statement,
            routes,
            moves,
            // These run and read nothing of a user's.
            relation: _,
            runs_as: _,
            acts_as: _,
            layout: _,
            event: _,
            stores_rows: _,
            not_null: _,
            parents: _,
            has_statement_triggers: _,
            moves_rows: _,
            assigns_key: _,
            lock: _,
            capture: _,
            refusal: _,
            leaf: _,
        } = self;
        let in_indexes =
            indexes.iter().flat_map(|it| it.keys.iter().map(|(key, _)| key).chain(&it.predicate));
        let in_keys = routes.iter().flat_map(|it| &it.partitions.levels).flat_map(|it| &it.key);
        let exprs = (generated.iter().map(|(_, value)| value))
            .chain(checks.iter().map(|(_, condition)| condition))
            .chain(in_indexes)
            .chain(in_keys);
        let triggers = before_row.iter().chain(after_row).chain(per_statement);
        // All the leaves share these.
        let arrivals = self.leaves().iter().find_map(|leaf| Some(&*leaf.moves.as_ref()?.arrivals));

        (exprs.map(WriteEffects::of))
            .chain(triggers.map(|rule| WriteEffects::of_trigger(catalog, rule)))
            .chain(policies.as_deref().map(WriteEffects::of_policies))
            .chain([WriteEffects::of_actions(children)])
            .chain(moves.as_ref().map(|moves| moves.effects_of_leaving(catalog)))
            .chain(self.leaves().iter().chain(arrivals).map(|target| target.effects(catalog)))
            .collect()
    }
}

impl Moves {
    fn effects_of_leaving(&self, catalog: &Catalog) -> WriteEffects {
        let Moves { before_row, departure, followers, arrivals: _ } = self;
        let triggers = before_row.iter().map(|rule| WriteEffects::of_trigger(catalog, rule));
        departure.effects(catalog) | WriteEffects::of_actions(followers) | triggers.collect()
    }
}
