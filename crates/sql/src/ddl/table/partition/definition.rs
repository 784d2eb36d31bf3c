//! Reading `PARTITION BY` and `FOR VALUES`.

use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, Datum, IndexKey, IndexMethod, PartitionBound, PartitionKey, Relation, StoredSql,
    Strategy,
};
use ledgerline_planner::expr::Expr;
use ledgerline_value::builtin::PartitionHash;
use ledgerline_value::{Coercion, Result, SqlError, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{IndexElem, Node, PartitionBoundSpec, PartitionSpec, PartitionStrategy};

use crate::Context;
use crate::ddl::definition::stored_sql;
use crate::ddl::index;
use crate::ddl::syntax::{each, refuse, required, strings};
use crate::ddl::table::check_storable;
use crate::statement::scalar::Scalar;

/// PostgreSQL's limit.
const MAX_PARTS: usize = 32;

pub(in crate::ddl) fn key(
    cx: &Context,
    table: &Relation,
    spec: &PartitionSpec,
) -> Result<PartitionKey> {
    let strategy = match spec.strategy() {
        PartitionStrategy::List => Strategy::List,
        PartitionStrategy::Hash => Strategy::Hash,
        _ => Strategy::Range,
    };
    if spec.part_params.len() > MAX_PARTS {
        bail!(TOO_MANY_COLUMNS, "cannot partition using more than {MAX_PARTS} columns");
    } else if strategy == Strategy::List && spec.part_params.len() > 1 {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "cannot use \"list\" partition strategy with more than one column"
        );
    }
    let parts = each!(spec.part_params, PartitionElem).map(|part| {
        let (name, expr) = (part.name.clone(), part.expr.clone());
        let (collation, opclass) = (part.collation.clone(), part.opclass.clone());
        index::key(
            cx,
            table,
            IndexMethod::BTree,
            &IndexElem { name, expr, collation, opclass, ..Default::default() },
        )
    });
    let mut key = PartitionKey { strategy, parts: parts.collect::<Result<_>>()? };
    for part in key.parts.iter_mut().filter(|_| strategy == Strategy::Range) {
        part.set_in_locale(ledgerline_planner::bind::key_sorts_in_locale(
            cx.plan_env(),
            table,
            part,
        )?);
    }

    index::check_key_types(&index::unbuilt("", key.parts.clone()))?;
    for IndexKey { ty, .. } in &key.parts {
        check_storable("partition key", ty)?;
        if strategy == Strategy::Hash && !PartitionHash::supports(ty) {
            return Err(SqlError::unsupported(format_args!("hash partitioning by type {ty}")));
        }
    }
    for expression in key.expressions() {
        refuse(runs_code(cx, table, expression)?, "a user's function in a partition key")?;
        let takes_whole_row = stored_sql::takes_whole_row(cx, table, expression)?;
        refuse(takes_whole_row, "the whole row in a partition key")?;
        if expression.columns.is_empty() {
            bail!(INVALID_OBJECT_DEFINITION, "cannot use constant expression as partition key");
        }
    }
    if key.columns().any(|id| table.columns[id].generated) {
        bail!(INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
    }
    Ok(key)
}

/// Whether a key's expression calls a user's function, itself or in a domain's check. Rows are routed
/// without waiting, and a function that is replaced would misplace them.
fn runs_code(cx: &Context, table: &Relation, expression: &StoredSql) -> Result<bool> {
    Ok(expression.uses.iter().any(|&oid| cx.catalog.function(oid).is_some())
        || stored_sql::rebind(cx, expression, (Some(table), None))?.into_expr().waits)
}

/// Fails if a domain's new check has brought a user's function into a partition key since `before`.
pub(in crate::ddl) fn confirm_routable(cx: &mut Context, before: &Arc<Catalog>) -> Result<()> {
    for table in before.user_relations() {
        for part in table.partition_key().into_iter().flat_map(|key| key.expressions()) {
            let waits = |cx: &Context| runs_code(cx, table, part);
            let is_new = waits(cx)? && !cx.with_catalog(before.clone(), waits)?;
            refuse(is_new, "a user's function in a check of a partition key's domain")?;
        }
    }
    Ok(())
}

/// Reads the bound of a new partition of `parent`, and checks it against the other partitions'.
pub(super) async fn bound(
    cx: &mut Context,
    parent: &Relation,
    name: &str,
    spec: &PartitionBoundSpec,
) -> Result<PartitionBound> {
    let key = *required(&parent.partition_key())?;
    let strategy = key.strategy.name();
    let bound = match key.strategy {
        Strategy::Hash if spec.is_default => {
            bail!(
                INVALID_TABLE_DEFINITION,
                "a hash-partitioned table may not have a default partition"
            )
        }
        _ if spec.is_default => PartitionBound::Default,
        _ if !strategy.starts_with(&spec.strategy) => {
            bail!(
                INVALID_TABLE_DEFINITION,
                "invalid bound specification for a {strategy} partition"
            )
        }
        Strategy::Hash => hash_bound(cx, parent, spec)?,
        Strategy::List => {
            let (mut datums, mut seen) = (Vec::new(), rustc_hash::FxHashSet::default());
            for node in &spec.listdatums {
                let datum = Datum::of(&value(cx, parent, &key.parts[0], node).await?);
                datums.extend(seen.insert(datum.clone()).then_some(datum));
            }
            PartitionBound::List(datums)
        }
        Strategy::Range => PartitionBound::Range {
            from: range_end(cx, parent, key, &spec.lowerdatums, "FROM").await?,
            to: range_end(cx, parent, key, &spec.upperdatums, "TO").await?,
        },
    };
    if bound.intervals(key)?.iter().any(|[start, end]| start >= end) {
        bail!(INVALID_OBJECT_DEFINITION, "empty range bound specified for partition \"{name}\"");
    }
    if let Some(other) = cx.catalog.partition_map(parent)?.overlap(key, &bound)? {
        let how = if spec.is_default { "conflicts with existing default" } else { "would overlap" };
        let other = cx.draft(other)?.name;
        bail!(INVALID_OBJECT_DEFINITION, "partition \"{name}\" {how} partition \"{other}\"");
    }
    Ok(bound)
}

fn hash_bound(
    cx: &Context,
    parent: &Relation,
    spec: &PartitionBoundSpec,
) -> Result<PartitionBound> {
    let (modulus, remainder) = (spec.modulus.unsigned_abs(), spec.remainder.unsigned_abs());
    if spec.modulus <= 0 {
        bail!(
            INVALID_TABLE_DEFINITION,
            "modulus for hash partition must be an integer value greater than zero"
        );
    } else if remainder >= modulus {
        bail!(INVALID_TABLE_DEFINITION, "remainder for hash partition must be less than modulus");
    } else if !cx.catalog.partition_map(parent)?.admits_modulus(modulus) {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "every hash partition modulus must be a factor of the next larger modulus"
        );
    }
    Ok(PartitionBound::Hash { modulus, remainder })
}

async fn range_end(
    cx: &mut Context,
    parent: &Relation,
    key: &PartitionKey,
    nodes: &[Node],
    keyword: &str,
) -> Result<Vec<Datum>> {
    if nodes.len() != key.parts.len() {
        bail!(
            INVALID_TABLE_DEFINITION,
            "{keyword} must specify exactly one value per partitioning column"
        );
    }
    let mut datums = Vec::new();
    for (node, part) in nodes.iter().zip(&key.parts) {
        datums.push(match &node.node {
            Some(NodeEnum::ColumnRef(it)) if strings(&it.fields) == ["minvalue"] => Datum::MinValue,
            Some(NodeEnum::ColumnRef(it)) if strings(&it.fields) == ["maxvalue"] => Datum::MaxValue,
            _ => match value(cx, parent, part, node).await? {
                Value::Null => {
                    bail!(INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound")
                }
                value => Datum::of(&value),
            },
        });
    }
    for (infinite, word) in [(Datum::MinValue, "MINVALUE"), (Datum::MaxValue, "MAXVALUE")] {
        if datums.windows(2).any(|pair| pair[0] == infinite && pair[1] != infinite) {
            bail!(DATATYPE_MISMATCH, "every bound following {word} must also be {word}");
        }
    }
    Ok(datums)
}

/// Computes one value of a bound, in the type of its part of the key.
async fn value(cx: &mut Context, parent: &Relation, part: &IndexKey, node: &Node) -> Result<Value> {
    if matches!(node.node, Some(NodeEnum::ColumnRef(_))) {
        bail!(FEATURE_NOT_SUPPORTED, "cannot use column reference in partition bound expression");
    }
    let (ty, column) = (&part.ty, part.column().map(|id| &parent.columns[id]));
    let mut scalar = Scalar::compile_for_table(cx, node, None, "partition bound")?;
    // The statement's own calls run as the current role.
    if scalar.needs_session() {
        let value = scalar.eval(cx, &[]).await?;
        scalar = Scalar::new(cx, &Expr::constant(value, scalar.ty.clone()), Vec::new());
    }
    let typmod = column.map_or(-1, |it| it.typmod);
    let Some(scalar) = scalar.cast(cx, ty, typmod, Coercion::Assignment)? else {
        let name = column.map_or("?column?", |it| &it.name);
        bail!(
            DATATYPE_MISMATCH,
            "specified value cannot be cast to type {ty} for column \"{name}\""
        );
    };
    // All that is left to run is the checks of the key's domain, which the table's owner chose.
    cx.as_owner_of_rules(parent, async |cx| scalar.eval(cx, &[]).await).await
}
