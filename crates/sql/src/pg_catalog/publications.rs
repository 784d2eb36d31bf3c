//! Publications, as subscribers and `pg_dump` ask about them.

use std::sync::Arc;

use ledgerline_catalog::Actions;
use ledgerline_catalog::{Catalog, Oid, Publication, Relation};
use ledgerline_value::{Field, Result, Type, Value};

use crate::system_object::function::{oid, text};
use crate::system_object::relation::Row;
use crate::system_object::{Function, SystemRelation, builtins, row};

pub(super) const PG_PUBLICATION: Oid = 6104;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_PUBLICATION,
            "pg_publication",
            "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, \
             pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool=f",
            |cx| cx.catalog.publications().map(|it| publication_row(it)).collect(),
        ),
        SystemRelation::new(
            6237,
            "pg_publication_namespace",
            "oid oid, pnpubid oid, pnnspid oid",
            |cx| member_rows(&cx.catalog, |member| cx.catalog.schema(member).is_some()),
        ),
        SystemRelation::new(
            6106,
            "pg_publication_rel",
            "oid oid, prpubid oid, prrelid oid, prqual pg_node_tree=null, prattrs int2vector=null",
            |cx| member_rows(&cx.catalog, |member| cx.catalog.relation(member).is_some()),
        ),
        SystemRelation::new(
            12952,
            "pg_publication_tables",
            "pubname name, schemaname name, tablename name, attnames _name, rowfilter text=null",
            |cx| cx.catalog.publications().flat_map(|it| table_rows(&cx.catalog, it)).collect(),
        ),
    ]
}

pub(super) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Stable "pg_relation_is_publishable" [(RegClass)] -> Bool =
            cx.catalog.relation(oid(&args[0])).is_some_and(|it| cx.catalog.is_publishable(it));
        Stable "pg_get_replica_identity_index" [(RegClass)] -> RegClass = {
            let index = cx.catalog.relation(oid(&args[0])).and_then(|it| it.identity_index());
            index.and_then(|it| Some(Value::Reg(it.oid, cx.namer().class(it.oid)?.into())))
        };
    };
    let tables = builtins! { |cx, args|
        Stable "pg_get_publication_tables" [(Text)] -> Record = table_records(&cx.catalog, text(&args[0]))?;
    };
    all.extend(tables.into_iter().map(|function| function.set_of(table_fields())));
    all
}

fn publication_row(it: &Publication) -> Row {
    let actions = [Actions::INSERT, Actions::UPDATE, Actions::DELETE, Actions::TRUNCATE];
    let mut row = row![it.oid, &*it.name, it.owner, it.all_tables];
    row.extend(actions.map(|action| Value::Bool(it.actions.contains(action))));
    row
}

fn member_rows(catalog: &Catalog, is_wanted: impl Fn(Oid) -> bool) -> Vec<Row> {
    let mut rows = Vec::new();
    for publication in catalog.publications() {
        let members = publication.members.iter().filter(|(member, _)| is_wanted(**member));
        rows.extend(members.map(|(&member, &oid)| row![oid, publication.oid, member]));
    }
    rows
}

fn tables<'a>(
    catalog: &'a Catalog,
    it: &'a Publication,
) -> impl Iterator<Item = &'a Arc<Relation>> {
    ledgerline_value::interrupt::checkpoint();
    catalog.user_relations().filter(|table| catalog.publishes(it, table))
}

fn table_rows<'a>(catalog: &'a Catalog, it: &'a Publication) -> impl Iterator<Item = Row> {
    tables(catalog, it).map(|table| {
        let columns = table.live_columns().map(|(_, column)| Value::from(&*column.name));
        row![&*it.name, catalog.schema_name(table.schema), &*table.name, Value::array(columns)]
    })
}

fn table_fields() -> Arc<[Field]> {
    let columns = [("relid", Type::Oid), ("attrs", Type::Int2Vector), ("qual", Type::PgNodeTree)];
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

fn table_records(catalog: &Catalog, name: &str) -> Result<Value> {
    let tables = tables(catalog, catalog.find_publication(name)?);
    let record = |oid: Oid| Value::record(table_fields(), row![oid, Value::Null, Value::Null]);
    Ok(Value::array(tables.map(|table| record(table.oid))))
}
