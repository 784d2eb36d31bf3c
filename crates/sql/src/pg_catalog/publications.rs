//! Publications, as subscribers and `pg_dump` ask about them.

use std::sync::Arc;

use ledgerline_catalog::Actions;
use ledgerline_catalog::{Catalog, Oid, Publication, Relation};
use ledgerline_value::{Field, Result, Type, Value};

use crate::system_object::function::{oid, text};
use crate::system_object::relation::{Row, vector};
use crate::system_object::{Function, SystemRelation, builtins, row};

pub(super) const PG_PUBLICATION: Oid = 6104;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_PUBLICATION,
            "pg_publication",
            "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, \
             pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool",
            |cx| cx.catalog.publications().map(|it| publication_row(it)).collect(),
        ),
        SystemRelation::new(
            6237,
            "pg_publication_namespace",
            "oid oid, pnpubid oid, pnnspid oid",
            |cx| {
                member_rows(&cx.catalog, |_, member| cx.catalog.schema(member).map(|_| Vec::new()))
            },
        ),
        SystemRelation::new(
            6106,
            "pg_publication_rel",
            "oid oid, prpubid oid, prrelid oid, prqual pg_node_tree=null, prattrs int2vector",
            |cx| {
                member_rows(&cx.catalog, |it, member| {
                    cx.catalog.relation(member).map(|_| vec![attrs(it, member)])
                })
            },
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
    row.push(it.is_via_root.into());
    row
}

/// `rest` gives the further columns of a member's row, or `None` if the member is of the other kind.
fn member_rows(catalog: &Catalog, rest: impl Fn(&Publication, Oid) -> Option<Row>) -> Vec<Row> {
    let mut rows = Vec::new();
    for publication in catalog.publications() {
        for (&member, &oid) in &publication.members {
            rows.extend(
                rest(publication, member)
                    .map(|rest| [row![oid, publication.oid, member], rest].concat()),
            );
        }
    }
    rows
}

fn attrs(publication: &Publication, table: Oid) -> Value {
    let list = publication.column_lists.get(&table);
    list.map_or(Value::Null, |ids| vector(ids.iter().map(|&id| id as i32 + 1)))
}

fn tables<'a>(
    catalog: &'a Catalog,
    it: &'a Publication,
) -> impl Iterator<Item = &'a Arc<Relation>> {
    ledgerline_value::interrupt::checkpoint();
    catalog.user_relations().filter(|table| {
        catalog.published_as(it, table).is_some_and(|sent_as| sent_as.oid == table.oid)
    })
}

fn table_rows<'a>(catalog: &'a Catalog, it: &'a Publication) -> impl Iterator<Item = Row> {
    tables(catalog, it).map(|table| {
        let list = it.column_lists.get(&table.oid);
        let columns = table.live_columns().filter(|(id, _)| list.is_none_or(|it| it.contains(id)));
        let columns = columns.map(|(_, column)| Value::from(&*column.name));
        row![&*it.name, catalog.schema_name(table.schema), &*table.name, Value::array(columns)]
    })
}

fn table_fields() -> Arc<[Field]> {
    let columns = [("relid", Type::Oid), ("attrs", Type::Int2Vector), ("qual", Type::PgNodeTree)];
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

fn table_records(catalog: &Catalog, name: &str) -> Result<Value> {
    let publication = catalog.find_publication(name)?;
    let tables = tables(catalog, publication);
    let record =
        |oid: Oid| Value::record(table_fields(), row![oid, attrs(publication, oid), Value::Null]);
    Ok(Value::array(tables.map(|table| record(table.oid))))
}
