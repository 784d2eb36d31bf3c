//! What one consumer is sent of a table: under which name, and which of its columns.
//!
//! With `publish_via_partition_root`, a row of `payments_2027_01` goes out as one of `payments`, in that table's order of
//! columns. Of several publications, those with the highest ancestor decide, and they must agree on the columns.

use ledgerline_catalog::{
    Actions, ColumnDescription, ColumnId, Oid, ReplicaIdentity, TableDescription,
};
use ledgerline_value::{Result, bail};

pub(super) struct Shape {
    pub actions: Actions,
    /// The columns that are sent, by their ids in the table that has the rows.
    pub ids: Vec<ColumnId>,
    pub heading: Heading,
}

/// What the consumer is told of the table under whose name the rows go.
#[derive(Clone, PartialEq)]
pub(super) struct Heading {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub replica_identity: ReplicaIdentity,
    /// Each with whether it is in the replica identity.
    pub columns: Vec<(ColumnDescription, bool)>,
}

impl Shape {
    /// `is_wanted` tells the consumer's publications by their oids and names.
    pub fn of(table: &TableDescription, is_wanted: impl Fn(Oid, &str) -> bool) -> Result<Shape> {
        let (mut actions, mut forms) = (Actions::default(), Vec::new());
        for (oid, _, own) in
            table.publications.iter().filter(|(oid, name, _)| is_wanted(*oid, name))
        {
            actions = actions.with(*own);
            forms.push(table.forms.iter().find(|form| form.publication == *oid));
        }
        let roots = forms.iter().map(|form| form.and_then(|it| it.ancestor.as_ref()));
        let ancestor = roots.flatten().max_by_key(|it| it.height);
        forms.retain(|form| form.and_then(|it| it.ancestor.as_ref()) == ancestor);

        let (oid, schema, name, replica_identity, identity) = match ancestor {
            Some(it) => (it.oid, &it.schema, &it.name, it.replica_identity, &it.identity),
            None => {
                (table.oid, &table.schema, &table.name, table.replica_identity, &table.identity)
            }
        };
        let mut ids =
            ancestor.map_or_else(|| (0..table.columns.len()).collect(), |it| it.columns.clone());
        ids.retain(|&id| !table.columns[id].dropped && !table.columns[id].generated);
        let mut lists = forms.iter().map(|form| {
            let list = form.and_then(|it| it.columns.as_ref());
            Vec::from_iter(ids.iter().copied().filter(|id| list.is_none_or(|it| it.contains(id))))
        });
        let sent = lists.next().unwrap_or_default();
        if lists.any(|other| other != sent) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot use different column lists for table \"{schema}.{name}\" in different publications"
            );
        }
        // A value for rows that were stored before the column tells the consumer nothing.
        let column = |id: &ColumnId| {
            (
                ColumnDescription { missing: None, ..table.columns[*id].clone() },
                identity.contains(id),
            )
        };
        let columns = sent.iter().map(column).collect();
        let heading =
            Heading { oid, schema: schema.clone(), name: name.clone(), replica_identity, columns };
        Ok(Shape { actions, ids: sent, heading })
    }
}
