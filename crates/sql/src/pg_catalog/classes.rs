//! `pg_class`, and the catalogs that describe one relation or index each.

use std::hash::BuildHasher;

use ledgerline_catalog::{
    Catalog, Collation, Column, ColumnId, FIRST_USER_OID, Identity, Index, KeySource, Oid,
    Relation, RelationKind, StoredSql,
};
use ledgerline_value::{FullType, Type, Value};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::rights::{acl, acl_items};
use super::types::{self, Physical};
use crate::Context;
use crate::ddl::index::column_names;
use crate::system_object::relation::{FIRST_VIEW_OID, Row, attnum, list, vector};
use crate::system_object::{Key, SystemRelation, row};

pub(super) const PG_CLASS: Oid = 1259;
pub(super) const PG_ATTRDEF: Oid = 2604;
pub(super) const HEAP: Oid = 2;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::by_key(
            PG_CLASS,
            "pg_class",
            "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid=0, relowner oid, \
             relam oid, relfilenode oid, reltablespace oid=0, relpages int4=0, reltuples float4=-1, \
             relallvisible int4=0, reltoastrelid oid=0, relhasindex bool, relisshared bool=f, \
             relpersistence char, relkind char, relnatts int2, relchecks int2, relhasrules bool, \
             relhastriggers bool, relhassubclass bool, relrowsecurity bool, \
             relforcerowsecurity bool, relispopulated bool, relreplident char, \
             relispartition bool, relrewrite oid=0, relfrozenxid xid=0, relminmxid xid=0, \
             relacl _aclitem, reloptions _text, relpartbound pg_node_tree",
            classes,
        ),
        SystemRelation::by_key(
            1249,
            "pg_attribute",
            "attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2, \
             attnum int2, attndims int4, attcacheoff int4=-1, atttypmod int4, attbyval bool, \
             attalign char, attstorage char, attcompression char=, attnotnull bool, atthasdef bool, \
             atthasmissing bool=f, attidentity char, attgenerated char, attisdropped bool, \
             attislocal bool, attinhcount int4, attcollation oid, attacl _aclitem, \
             attoptions _text, attfdwoptions _text=null, attmissingval _text=null",
            attributes,
        ),
        SystemRelation::new(
            PG_ATTRDEF,
            "pg_attrdef",
            "oid oid, adrelid oid, adnum int2, adbin pg_node_tree",
            defaults,
        ),
        SystemRelation::by_key(
            2610,
            "pg_index",
            "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, \
             indnullsnotdistinct bool, indisprimary bool, indisexclusion bool=f, \
             indimmediate bool=t, indisclustered bool=f, indisvalid bool, indcheckxmin bool=f, \
             indisready bool, indislive bool=t, indisreplident bool, indkey int2vector, \
             indcollation oidvector, indclass oidvector, indoption int2vector, \
             indexprs pg_node_tree, indpred pg_node_tree",
            indexes,
        ),
        SystemRelation::new(
            2224,
            "pg_sequence",
            "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, \
             seqmin int8, seqcache int8, seqcycle bool",
            sequences,
        ),
    ]
}

pub(super) fn relkind(relation: &Relation) -> &'static str {
    match relation.kind {
        _ if relation.materialized().is_some() => "m",
        _ if relation.is_partitioned() => "p",
        RelationKind::Composite => "c",
        RelationKind::Sequence(_) => "S",
        RelationKind::View(_) => "v",
        RelationKind::System if relation.oid >= FIRST_VIEW_OID => "v",
        RelationKind::Table(_) | RelationKind::System => "r",
    }
}

pub(super) fn is_primary(table: &Relation, index: &Index) -> bool {
    table
        .table()
        .and_then(|table| table.primary_key.as_ref())
        .is_some_and(|key| key.oid == index.oid)
}

/// Returns the relation's `relhastriggers`. PostgreSQL enforces foreign keys with triggers, and
/// psql lists them only if this is true.
pub(super) fn has_triggers(cx: &Context, relation: &Relation) -> bool {
    !relation.triggers().is_empty()
        || relation.table().is_some_and(|table| {
            !table.foreign_keys.is_empty() || !cx.catalog.references_to(relation.oid).is_empty()
        })
}

fn classes(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let mut rows = Vec::new();
    for relation in key.relations(&cx.catalog) {
        let table = relation.table();
        let kind = relkind(relation);
        let persistence = if cx.catalog.is_temporary(relation.schema) {
            "t"
        } else if relation.is_unlogged() {
            "u"
        } else {
            "p"
        };
        let has_row_type = relation.oid >= FIRST_USER_OID && kind != "S";
        let of_table = table.map(|it| it.storage_options());
        let options = of_table.as_ref().or(relation.view().map(|it| &it.options));
        let partitions = || cx.catalog.partitions(relation.oid);
        rows.push(row![
            relation.oid,
            &*relation.name,
            relation.schema,
            if has_row_type { relation.oid + 1 } else { 0 },
            relation.owner,
            if matches!(kind, "r" | "m") { HEAP } else { 0 },
            if matches!(kind, "v" | "c" | "p") { 0 } else { relation.oid },
            relation.indexes().next().is_some(),
            persistence,
            kind,
            relation.columns.len() as i64,
            table.map_or(0, |table| table.checks.len() as i64),
            relation.definition().is_some() || !relation.rules().is_empty(),
            has_triggers(cx, relation),
            partitions().next().is_some(),
            relation.row_security().enabled,
            relation.row_security().forced,
            relation.require_populated().is_ok(),
            relation.replica_identity().code(),
            relation.partition_of().is_some(),
            acl(&cx.catalog, &**relation),
            list(options.into_iter().flatten().map(String::as_str)),
            super::partitions::bound_text(cx, relation),
        ]);
        // Each index has a row too, although here it is a part of its table.
        rows.extend(relation.indexes().filter(|it| key.allows(it.oid, &it.name)).map(|index| {
            let oid = index.oid;
            let columns = (index.keys.len() + index.include.len()) as i64;
            let schema = relation.schema;
            let owner = relation.owner;
            row![
                oid,
                &*index.name,
                schema,
                0,
                owner,
                index.method.oid(),
                oid,
                false,
                persistence,
                if relation.is_partitioned() { "I" } else { "i" },
                columns,
                0,
                false,
                false,
                partitions().any(|it| cx.catalog.attached_index(it, oid).is_some()),
                false,
                false,
                true,
                "n",
                index.inherits.is_some(),
                Value::Null,
                list(index.options.iter().map(String::as_str)),
                Value::Null
            ]
        }));
    }
    rows
}

/// Returns the default that the catalogs show for a column. An identity column's call of `nextval`
/// is ours alone: PostgreSQL shows no default for it.
pub(super) fn visible_default(column: &Column) -> Option<&StoredSql> {
    column.default.as_ref().filter(|_| column.identity.is_none())
}

pub(super) type DefaultOids = FxHashMap<(Oid, ColumnId), Oid>;

/// Defaults have no oids of their own, and `pg_dump` tells them apart by some. A table's oid and a column's
/// number do not fit in one, so a default whose first choice is taken draws others until one is free.
pub(super) fn default_oids(catalog: &Catalog) -> DefaultOids {
    let (mut oids, mut taken) = (DefaultOids::default(), FxHashSet::default());
    for table in catalog.user_relations() {
        for (id, _) in table.live_columns().filter(|(_, column)| column.default.is_some()) {
            let drawn = (0u64..).map(|draw| FxBuildHasher.hash_one((table.oid, id, draw)) as Oid);
            let choices = std::iter::once(table.oid << 11 | id as Oid).chain(drawn);
            let free = choices.map(|oid| 1 << 31 | oid).find(|oid| taken.insert(*oid));
            oids.insert((table.oid, id), free.expect("the choices have no end"));
        }
    }
    oids
}

fn attributes(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let mut rows = Vec::new();
    for relation in key.relations(&cx.catalog) {
        let columns = relation.columns.iter().enumerate();
        rows.extend(columns.map(|(id, column)| {
            attribute(
                cx,
                relation.oid,
                id,
                column,
                relation.partition_of().is_some() && !column.dropped,
                (!column.grants.is_empty())
                    .then(|| acl_items(&cx.catalog, relation.owner, &column.grants)),
            )
        }));
        for index in relation.indexes().filter(|it| key.allows(it.oid, &it.name)) {
            let sources =
                index.keys.iter().map(|key| match key.gin_class().filter(|_| index.is_gin()) {
                    Some(class) => (None, types::gin_term_type(class, &key.ty)),
                    None => (key.column(), &key.ty),
                });
            let included = index.include.iter().map(|id| (Some(*id), &relation.columns[*id].ty));
            let columns = column_names(relation, index).into_iter().zip(sources.chain(included));
            rows.extend(columns.enumerate().map(|(position, (name, (id, ty)))| {
                let typmod = id.map_or(-1, |id| relation.columns[id].typmod);
                attribute(
                    cx,
                    index.oid,
                    position,
                    &Column::new(name, FullType { typmod, ..FullType::plain(ty.clone()) }),
                    false,
                    None,
                )
            }));
        }
    }
    rows
}

fn attribute(
    cx: &Context,
    relation: Oid,
    id: ColumnId,
    column: &Column,
    is_inherited: bool,
    acl: Option<Value>,
) -> Row {
    let Physical { by_value, alignment, storage, collation } = Physical::of(&column.ty);
    let option =
        column.commutative.filter(|_| !column.dropped).map(|it| format!("commutative={it}"));
    row![
        relation,
        &*column.name,
        if column.dropped { 0 } else { column.ty.oid() },
        column.statistics,
        column.ty.length(),
        attnum(id),
        i32::from(matches!(column.ty, Type::Array(_))),
        column.typmod,
        by_value,
        alignment,
        storage,
        column.not_null,
        visible_default(column).is_some(),
        match column.identity {
            Some(Identity::Always) => "a",
            Some(Identity::ByDefault) => "d",
            None => "",
        },
        if column.generated { "s" } else { "" },
        column.dropped,
        !is_inherited,
        i32::from(is_inherited),
        column
            .collation
            .or(cx.catalog.domain_collation(&column.ty))
            .map_or(collation, Collation::oid),
        acl,
        list(option.as_deref()),
    ]
}

fn defaults(cx: &Context) -> Vec<Row> {
    let oids = default_oids(&cx.catalog);
    let namer = cx.namer();
    let mut rows = Vec::new();
    for table in cx.catalog.user_relations() {
        rows.extend(table.live_columns().filter_map(|(id, column)| {
            let text = cx.shown(table.oid, visible_default(column)?, &namer);
            Some(row![oids[&(table.oid, id)], table.oid, attnum(id), text])
        }));
    }
    rows
}

fn indexes(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let namer = cx.namer();
    let describe = |table: &Relation, index: &Index| {
        let keys = || index.keys.iter();
        let columns = keys().map(|key| key.column().map_or(0, attnum));
        let expressions: Vec<String> = keys()
            .filter_map(|key| match &key.source {
                KeySource::Expression(expression) => Some(cx.shown(table.oid, expression, &namer)),
                KeySource::Column(_) => None,
            })
            .collect();
        row![
            index.oid,
            table.oid,
            (index.keys.len() + index.include.len()) as i64,
            index.keys.len() as i64,
            index.unique,
            index.nulls_not_distinct,
            is_primary(table, index),
            index.valid,
            index.state().takes_entries(),
            table.replica_identity() == ledgerline_catalog::ReplicaIdentity::Index(index.oid),
            vector(columns.chain(index.include.iter().map(|id| attnum(*id)))),
            vector(keys().map(|key| {
                let named = key.collation.or_else(|| table.columns[key.column()?].collation);
                named.map_or(Physical::of(&key.ty).collation, Collation::oid)
            })),
            vector(keys().map(|key| match key.gin_class().filter(|_| index.is_gin()) {
                Some(class) => types::gin_class_oid(class),
                None => types::operator_class(key),
            })),
            vector(keys().map(|key| i32::from(key.descending) | i32::from(key.nulls_first) << 1)),
            (!expressions.is_empty()).then(|| expressions.join(", ")),
            index.predicate.as_ref().map(|predicate| cx.shown(table.oid, predicate, &namer)),
        ]
    };
    let tables = key.user_relations(&cx.catalog);
    tables.flat_map(|table| table.indexes().map(|index| describe(table, index))).collect()
}

fn sequences(cx: &Context) -> Vec<Row> {
    let describe = |oid: Oid, it: &ledgerline_catalog::Sequence| {
        row![oid, it.ty.oid(), it.start, it.increment, it.max, it.min, it.cache, it.cycle]
    };
    cx.catalog.relations().filter_map(|it| Some(describe(it.oid, it.sequence()?))).collect()
}
