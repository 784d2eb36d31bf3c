//! The catalogs and the functions that describe partitions.

use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, Collation, Datum, IndexKey, Oid, PartitionBound, PartitionKey, Relation,
};
use ledgerline_planner::bind::inherited_collation;
use ledgerline_planner::is_collatable;
use ledgerline_value::{Field, Type, Value, wire};

use super::definitions::{expression, key_definition, key_source};
use super::types::{self, Physical};
use crate::Context;
use crate::system_object::function::oid;
use crate::system_object::relation::{Row, attnum, vector};
use crate::system_object::{Function, SystemRelation, builtins, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            2611,
            "pg_inherits",
            "inhrelid oid, inhparent oid, inhseqno int4=1, inhdetachpending bool=f",
            inheritance,
        ),
        SystemRelation::new(
            3350,
            "pg_partitioned_table",
            "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector, \
             partclass oidvector, partcollation oidvector, partexprs pg_node_tree",
            partitioned_tables,
        ),
    ]
}

pub(super) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Stable "pg_get_partkeydef" [(Oid)] -> Text =
            cx.catalog.relation(oid(&args[0])).and_then(|table| key_text(cx, table));
        Stable "pg_get_partition_constraintdef" [(Oid)] -> Text = constraint(cx, oid(&args[0]));
        Stable "pg_partition_root" [(RegClass)] -> RegClass =
            lineage(&cx.catalog, oid(&args[0])).pop().map(|root| class(cx, root));
    };
    let ancestors = builtins! { |cx, args|
        Stable "pg_partition_ancestors" [(RegClass)] -> RegClass =
            Value::array(lineage(&cx.catalog, oid(&args[0])).into_iter().map(|it| class(cx, it)));
    };
    let tree = builtins! { |cx, args|
        Stable "pg_partition_tree" [(RegClass)] -> Record = tree(cx, oid(&args[0]));
    };
    all.extend(ancestors.into_iter().map(|function| function.set_named("relid")));
    all.extend(tree.into_iter().map(|function| function.set_of(tree_fields())));
    all
}

fn inheritance(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for table in cx.catalog.user_relations() {
        rows.extend(table.partition_of().map(|it| row![table.oid, it.parent]));
        rows.extend(table.indexes().filter_map(|it| Some(row![it.oid, it.inherits?])));
    }
    rows
}

fn partitioned_tables(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let describe = |table: &Arc<Relation>| {
        let key = table.partition_key()?;
        let expressions: Vec<_> =
            key.expressions().map(|it| cx.shown(table.oid, it, &namer)).collect();
        Some(row![
            table.oid,
            &key.strategy.name()[..1],
            key.parts.len() as i64,
            cx.catalog.partition_map(table).ok()?.default_oid().unwrap_or(0),
            vector(key.parts.iter().map(|part| part.column().map_or(0, attnum))),
            vector(key.parts.iter().map(types::operator_class)),
            vector(key.parts.iter().map(|part| {
                let named = part.collation.or_else(|| table.columns[part.column()?].collation);
                named.map_or(Physical::of(&part.ty).collation, Collation::oid)
            })),
            (!expressions.is_empty()).then(|| expressions.join(", ")),
        ])
    };
    cx.catalog.user_relations().filter_map(describe).collect()
}

fn class(cx: &Context, oid: Oid) -> Value {
    Value::Reg(oid, Arc::new(cx.namer().class(oid).unwrap_or_default()))
}

/// Returns a table, or the table of an index.
fn table_of(catalog: &Catalog, class: Oid) -> Option<&Arc<Relation>> {
    catalog.relation(class).or_else(|| Some(catalog.index(class)?.0))
}

/// Returns a table or an index and its ancestors, or nothing if partitions do not concern it.
fn lineage(catalog: &Catalog, class: Oid) -> Vec<Oid> {
    let parent = |&class: &Oid| match catalog.index(class) {
        Some((_, index)) => index.inherits,
        None => Some(catalog.relation(class)?.partition_of()?.parent),
    };
    let is_partitioned = table_of(catalog, class).is_some_and(|it| it.is_partitioned());
    let first = Some(class).filter(|it| is_partitioned || parent(it).is_some());
    std::iter::successors(first, parent).collect()
}

fn tree_fields() -> Arc<[Field]> {
    use Type::{Bool, Int4, RegClass};
    let columns =
        [("relid", RegClass), ("parentrelid", RegClass), ("isleaf", Bool), ("level", Int4)];
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

fn tree(cx: &Context, top: Oid) -> Value {
    let catalog = &*cx.catalog;
    let depth = lineage(catalog, top).len();
    let table = table_of(catalog, top).filter(|_| depth > 0);
    let tables = table.map(|it| catalog.partition_tree(it.oid)).unwrap_or_default();
    Value::array(tables.into_iter().filter_map(|table| {
        let is_index = catalog.index(top).is_some();
        let own = if is_index { catalog.attached_index(table, top)?.oid } else { table.oid };
        let lineage = lineage(catalog, own);
        let (parent, level) = (lineage.get(1).map(|&it| class(cx, it)), lineage.len() - depth);
        let fields = row![class(cx, own), parent, !table.is_partitioned(), level as i64];
        Some(Value::record(tree_fields(), fields))
    }))
}

fn key_text(cx: &Context, table: &Relation) -> Option<String> {
    let key = table.partition_key()?;
    let parts: Vec<_> =
        key.parts.iter().map(|part| key_definition(cx, table, part, false)).collect();
    Some(format!("{} ({})", key.strategy.name().to_uppercase(), parts.join(", ")))
}

/// Writes a value of a bound, with no cast.
fn literal(cx: &Context, datum: &Datum, ty: &Type) -> Option<String> {
    let Some(value) = datum.value(ty).ok()? else {
        return Some(if *datum == Datum::MinValue { "MINVALUE" } else { "MAXVALUE" }.into());
    };
    Some(match value {
        Value::Null => "NULL".into(),
        Value::Bool(truth) => truth.to_string(),
        value => {
            let text = wire::to_text(&cx.env, &value);
            let shows_its_type = *ty == Type::Int4 || *ty == Type::Numeric && text.contains('.');
            match shows_its_type && text.starts_with(|it: char| it.is_ascii_digit()) {
                true => text,
                false => format!("'{}'", text.replace('\'', "''")),
            }
        }
    })
}

/// Returns a partition's `FOR VALUES` clause.
pub(super) fn bound_text(cx: &Context, table: &Relation) -> Option<String> {
    let key = cx.catalog.parent_of(table)?.partition_key()?;
    let list = |datums: &[Datum]| {
        let parts = datums.iter().zip(key.parts.iter().cycle());
        let texts = parts.map(|(datum, part)| literal(cx, datum, &part.ty));
        Some(texts.collect::<Option<Vec<_>>>()?.join(", "))
    };
    Some(match &table.partition_of()?.bound {
        PartitionBound::Default => "DEFAULT".into(),
        PartitionBound::List(values) => format!("FOR VALUES IN ({})", list(values)?),
        PartitionBound::Range { from, to } => {
            format!("FOR VALUES FROM ({}) TO ({})", list(from)?, list(to)?)
        }
        PartitionBound::Hash { modulus, remainder } => {
            format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
        }
    })
}

/// Returns the condition that the bounds of a partition and of its ancestors put on its rows.
fn constraint(cx: &Context, table: Oid) -> Option<String> {
    let tables = lineage(&cx.catalog, table).into_iter().rev();
    let terms = tables.filter_map(|oid| bound_as_condition(cx, cx.catalog.relation(oid)?));
    Some(expression(cx, table, &joined(terms.collect(), "AND")?, false))
}

fn joined(terms: Vec<String>, operator: &str) -> Option<String> {
    let text = terms.join(&format!(" {operator} "));
    let is_loose = operator == "OR" && terms.len() > 1;
    (!terms.is_empty()).then(|| if is_loose { format!("({text})") } else { text })
}

/// Writes a partition's own bound as a condition. `None` if it takes every row of its parent.
pub(crate) fn bound_as_condition(cx: &Context, table: &Relation) -> Option<String> {
    let parent = cx.catalog.parent_of(table)?;
    let key = parent.partition_key()?;
    let names = key.parts.iter().map(|part| key_source(cx, parent, part, false)).collect();
    let collates = key.parts.iter().map(|part| collate_clause(cx, parent, part)).collect();
    let terms = Terms { cx, key, names, collates };
    match &table.partition_of()?.bound {
        PartitionBound::Default => {
            let others = cx.catalog.partitions(parent.oid).filter(|it| it.oid != table.oid);
            let others = others.filter_map(|other| bound_as_condition(cx, other));
            Some(format!("NOT ({})", joined(others.collect(), "OR")?))
        }
        PartitionBound::List(values) => terms.list(values),
        PartitionBound::Range { from, to } => terms.range(from, to),
        PartitionBound::Hash { modulus, remainder } => Some(format!(
            "satisfies_hash_partition('{}'::oid, {modulus}, {remainder}, {})",
            parent.oid,
            terms.names.join(", ")
        )),
    }
}

/// Returns the `COLLATE` by which a comparison with a bound has the key's order, if it would otherwise not.
fn collate_clause(cx: &Context, table: &Relation, part: &IndexKey) -> String {
    if !cx.catalog.has_own_order() || !is_collatable(&part.ty) {
        return String::new();
    }
    let inherited = inherited_collation(cx.plan_env(), table, part).ok();
    // The only other classes are `text_pattern_ops` and its kin, which compare bytes.
    let named = part.operator_class.as_ref().map(|_| Collation::C).or(part.collation);
    // The bound is cast to the key's type, whose own collation would outweigh the default.
    let has_own = part.ty.innermost() == &Type::Name || part.ty.holds_domain();
    let collation = named.or(inherited.filter(|_| has_own));
    collation.map(|it| format!(" COLLATE \"{}\"", it.name())).unwrap_or_default()
}

/// Writes conditions on the parts of one partition key.
struct Terms<'a> {
    cx: &'a Context,
    key: &'a PartitionKey,
    names: Vec<String>,
    collates: Vec<String>,
}

impl Terms<'_> {
    fn value(&self, at: usize, datum: &Datum) -> Option<String> {
        let ty = &self.key.parts[at].ty;
        Some(format!("{}::{}", literal(self.cx, datum, ty)?, self.cx.namer().ty(ty, -1)))
    }

    fn compare(&self, at: usize, operator: &str, datum: &Datum) -> Option<String> {
        Some(format!(
            "{} {operator} {}{}",
            self.names[at],
            self.value(at, datum)?,
            self.collates[at]
        ))
    }

    fn list(&self, datums: &[Datum]) -> Option<String> {
        let (name, null) = (&self.names[0], Datum::of(&Value::Null));
        let values = datums.iter().filter(|it| **it != null).map(|it| self.value(0, it));
        let values = values.collect::<Option<Vec<_>>>()?;
        let among = format!("{name} IN ({})", values.join(", "));
        Some(match datums.contains(&null) {
            true if values.is_empty() => format!("{name} IS NULL"),
            true => format!("({name} IS NULL OR {among})"),
            false => format!("{name} IS NOT NULL AND {among}"),
        })
    }

    fn range(&self, from: &[Datum], to: &[Datum]) -> Option<String> {
        let mut terms: Vec<_> = self.names.iter().map(|it| format!("{it} IS NOT NULL")).collect();
        let shared = from.iter().zip(to).take_while(|(from, to)| from == to).count();
        terms.extend((0..shared).filter_map(|at| self.compare(at, "=", &from[at])));
        terms.extend(self.range_end(from, shared, [">=", ">"]));
        terms.extend(self.range_end(to, shared, ["<", "<="]));
        joined(terms, "AND")
    }

    /// Compares the parts from `first` on with one end of a range. The last finite part takes the
    /// second operator if `MAXVALUE` follows it, and otherwise the first.
    fn range_end(&self, end: &[Datum], first: usize, operators: [&str; 2]) -> Option<String> {
        let finite = end.iter().take_while(|it| matches!(it, Datum::Value(_))).count();
        let last = operators[usize::from(end.get(finite) == Some(&Datum::MaxValue))];
        let arms = (first..finite).filter_map(|at| {
            let ties = (first..at).filter_map(|tied| self.compare(tied, "=", &end[tied]));
            let operator = if at + 1 == finite { last } else { &last[..1] };
            joined(ties.chain(self.compare(at, operator, &end[at])).collect(), "AND")
        });
        joined(arms.collect(), "OR")
    }
}
