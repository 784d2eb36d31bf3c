//! A table as it was when a row of it changed. The change log stores this beside the rows, so they
//! are decoded with no catalog, whatever DDL has come since.

use ledgerline_engine::{Description, TreeId};
use ledgerline_value::{FullType, Result, Type};
use serde::{Deserialize, Serialize};

use crate::encoding::{encode, is_default};
use crate::row_format::Layout;
use crate::{
    Actions, Catalog, Column, ColumnId, Object, Oid, Publication, Relation, ReplicaIdentity,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableDescription {
    #[serde(default, skip_serializing_if = "is_default")]
    pub database: crate::DatabaseId,
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    /// Dropped columns keep their places.
    pub columns: Vec<ColumnDescription>,
    pub key: Vec<ColumnId>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub replica_identity: ReplicaIdentity,
    /// The columns of the replica identity.
    pub identity: Vec<ColumnId>,
    /// The oid, the name and the actions of each publication that had the table.
    pub publications: Vec<(Oid, String, Actions)>,
    /// One for each of those that sent it under another name, or only some of its columns.
    #[serde(default, skip_serializing_if = "is_default")]
    pub forms: Vec<PublishedForm>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublishedForm {
    pub publication: Oid,
    pub ancestor: Option<AncestorDescription>,
    pub columns: Option<Vec<ColumnId>>,
}

/// The partitioned table under whose name a partition's changes are sent. Columns have the partition's ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AncestorDescription {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    /// It is 0 for the partition's parent.
    pub height: usize,
    /// In the ancestor's order.
    pub columns: Vec<ColumnId>,
    pub replica_identity: ReplicaIdentity,
    pub identity: Vec<ColumnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ColumnDescription {
    pub name: String,
    /// An enum comes with its labels.
    pub ty: Type,
    /// The schema of a type that is not built in.
    #[serde(default, skip_serializing_if = "is_default")]
    pub type_schema: Option<String>,
    /// The same for the base type of a domain.
    #[serde(default, skip_serializing_if = "is_default")]
    pub base_schema: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub typmod: Option<i32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub missing: Option<Vec<u8>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub generated: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub dropped: bool,
}

impl Catalog {
    /// Returns what to record the table's changes with, or `None` if no slot needs them.
    pub fn describe_if_captured(&self, table: &Relation) -> Option<Description> {
        if !self.is_captured(table) {
            return None;
        }
        let schema_of = |ty: &Type| {
            let schema = self.type_definition(ty.oid()).and_then(Object::schema);
            schema.map(|schema| self.schema_name(schema).to_owned())
        };
        let column = |column: &Column| ColumnDescription {
            name: column.name.clone(),
            ty: column.ty.clone(),
            type_schema: schema_of(&column.ty),
            base_schema: schema_of(column.ty.base())
                .filter(|_| matches!(column.ty, Type::Domain(_))),
            typmod: Some(column.typmod).filter(|typmod| *typmod >= 0),
            missing: column.missing.clone(),
            generated: column.generated,
            dropped: column.dropped,
        };
        let key = table.table()?.primary_key.as_ref().and_then(|key| key.key_columns());
        let publications = self.publications_of(table);
        let description = TableDescription {
            database: self.database,
            oid: table.oid,
            schema: self.schema_name(table.schema).to_owned(),
            name: table.name.clone(),
            columns: table.columns.iter().map(column).collect(),
            key: key.unwrap_or_default(),
            replica_identity: table.replica_identity(),
            identity: table.identity_columns().unwrap_or_default(),
            forms: publications.iter().filter_map(|it| self.published_form(it, table)).collect(),
            publications: publications
                .iter()
                .map(|it| (it.oid, it.name.clone(), it.actions))
                .collect(),
        };
        Some(encode(&description).into())
    }

    fn published_form(&self, publication: &Publication, table: &Relation) -> Option<PublishedForm> {
        let sent_as = self.published_as(publication, table)?;
        let own_id = |id: ColumnId| table.column_id(&sent_as.columns[id].name);
        let height = self.ancestors(table.oid).position(|it| it.oid == sent_as.oid);
        let ancestor = height.map(|height| AncestorDescription {
            oid: sent_as.oid,
            schema: self.schema_name(sent_as.schema).to_owned(),
            name: sent_as.name.clone(),
            height,
            columns: sent_as.live_columns().filter_map(|(id, _)| own_id(id)).collect(),
            replica_identity: sent_as.replica_identity(),
            identity: sent_as.identity_columns().into_iter().flatten().filter_map(own_id).collect(),
        });
        let columns = publication.column_list(table, sent_as);
        (ancestor.is_some() || columns.is_some()).then_some(PublishedForm {
            publication: publication.oid,
            ancestor,
            columns,
        })
    }
}

impl TableDescription {
    /// Returns what decodes its rows. That names no tree.
    pub fn layout(&self) -> Result<Layout> {
        let column = |it: &ColumnDescription| Column {
            missing: it.missing.clone(),
            dropped: it.dropped,
            ..Column::new("", FullType::plain(it.ty.clone()))
        };
        let columns: Vec<_> = self.columns.iter().map(column).collect();
        Layout::new(TreeId(0), self.key.clone(), &columns)
    }
}
