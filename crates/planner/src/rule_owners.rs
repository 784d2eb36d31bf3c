//! Whose rights a table's rules get, when they do not run for a client's own write.
//!
//! A partition has copies of its ancestors' rules, and each of those tables may have another owner. So its
//! rules are the code of all who wrote one, and must have no right that one of those authors lacks.

use ledgerline_catalog::{Catalog, Oid, PUBLIC, Relation, StoredSql};
use ledgerline_value::Result;

use crate::PlanEnv;
use crate::bind::{bind_default, bind_generated, bind_index, bind_stored};
use crate::expr::Expr;

/// What the rules are followed for. That decides which of them run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RuleUse {
    /// Indexes, checks, domains and generated columns run.
    Maintenance,
    /// So do defaults.
    Subscription,
    /// So do triggers, in the action of a foreign key whose table has this owner.
    KeyAction(Oid),
}

/// Returns the one among the authors of a table's rules whose rights all the others have, or else
/// [`PUBLIC`]. For a table that is no partition, that is its owner.
pub fn role_for_rules(env: PlanEnv<'_>, table: &Relation, purpose: RuleUse) -> Oid {
    let authors = authors_of_rules(env, table, purpose);
    let is_least = |&role: &Oid| authors.iter().all(|&it| has_rights_of(env.catalog, it, role));
    authors.iter().copied().find(is_least).unwrap_or(PUBLIC)
}

/// The owners whose code is in a table's rules. The table's own comes last, or for an action its key's.
pub fn authors_of_rules(env: PlanEnv<'_>, table: &Relation, purpose: RuleUse) -> Vec<Oid> {
    let owner = if let RuleUse::KeyAction(owner) = purpose { owner } else { table.owner };
    let tables = std::iter::successors(Some(table), |it| env.catalog.parent_of(it).map(|it| &**it));
    let others = tables.filter(|it| it.owner != owner && adds_code(env, it, purpose));
    others.map(|it| it.owner).chain([owner]).collect()
}

/// A member of a superuser's role is no superuser.
pub fn has_rights_of(catalog: &Catalog, role: Oid, other: Oid) -> bool {
    catalog.acts_as(role, other) && (catalog.is_superuser(role) || !catalog.is_superuser(other))
}

/// Whether a table has a rule that it did not get from its parent, and that could use a role's rights.
fn adds_code(env: PlanEnv<'_>, relation: &Relation, purpose: RuleUse) -> bool {
    let Some(table) = relation.table() else { return false };
    let parent = env.catalog.parent_of(relation);
    // The binder may put a function's body in the place of its call.
    let calls =
        |stored: &StoredSql| stored.uses.iter().any(|&it| env.catalog.function(it).is_some());
    let acts = |expr: &Expr| expr.waits || expr.is_volatile();
    let is_code = |stored: &StoredSql, bound: Result<Expr>| {
        calls(stored) || bound.ok().is_none_or(|it| acts(&it))
    };

    let in_columns = relation.live_columns().any(|(id, column)| {
        let above = parent.and_then(|it| it.columns[it.column_id(&column.name)?].default.as_ref());
        let is_own =
            |own: &&StoredSql| above.is_none_or(|it| it.sql != own.sql || it.uses != own.uses);
        parent.is_none() && column.ty.holds_domain()
            || column.default.as_ref().filter(is_own).is_some_and(|value| match column.generated {
                true => is_code(value, bind_generated(env, relation, id, value)),
                false if purpose == RuleUse::Maintenance => false,
                false => is_code(value, bind_default(env, relation, id)),
            })
    });
    let inherited = parent.and_then(|it| it.table()).map_or(&[][..], |it| &it.checks[..]);
    let mut checks =
        table.checks.iter().filter(|own| inherited.iter().all(|it| it.name != own.name));
    let mut indexes = relation.indexes().filter(|index| index.inherits.is_none());
    let mut triggers = table.triggers.iter().filter(|it| it.inherits.is_none() && it.for_each_row);

    in_columns
        || checks.any(|it| is_code(&it.expression, bind_stored(env, relation, &it.expression)))
        || indexes.any(|index| {
            index.expressions().any(calls)
                || bind_index(env, relation, index).ok().is_none_or(|bound| {
                    bound.keys.iter().map(|(key, _)| key).chain(&bound.predicate).any(acts)
                })
        })
        // An `AFTER` trigger itself fires once the action is over.
        || matches!(purpose, RuleUse::KeyAction(_)) && triggers.any(|it| it.before || it.when.is_some())
}
