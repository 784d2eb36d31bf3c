//! Translating between the column ids of a partition and those of a table above it.
//!
//! The two have the same columns, but an attached table may have them in another order, and either
//! may have dropped ones between them.

use ledgerline_value::Value;

use crate::{ColumnId, KeySource, Relation};

/// For each column of one table, the id of its namesake in another.
#[derive(Clone)]
pub struct ColumnMap(Vec<ColumnId>);

impl ColumnMap {
    /// What a dropped column is mapped to. It is beyond the end of every row.
    const NOWHERE: ColumnId = ColumnId::MAX;

    pub fn new(from: &Relation, to: &Relation) -> ColumnMap {
        let ids = from.columns.iter().enumerate().map(|(id, column)| match to.columns.get(id) {
            _ if column.dropped => ColumnMap::NOWHERE,
            Some(same) if same.name == column.name && !same.dropped => id,
            _ => to.column_id(&column.name).unwrap_or(ColumnMap::NOWHERE),
        });
        ColumnMap(ids.collect())
    }

    pub fn get(&self, id: ColumnId) -> ColumnId {
        self.0[id]
    }

    pub fn apply(&self, ids: &mut [ColumnId]) {
        for id in ids {
            *id = self.get(*id);
        }
    }

    /// Makes a row of the first table out of a row of the second.
    pub fn gather(&self, row: &[Value]) -> Vec<Value> {
        self.0.iter().map(|&id| row.get(id).cloned().unwrap_or_default()).collect()
    }
}

impl Relation {
    /// Returns this table's definition as it would be if its columns had the ids that they have in
    /// `other`. The result does not tell how rows are stored: see
    /// [`Layout::renumbered`](crate::row_format::Layout::renumbered).
    pub fn numbered_like(&self, other: &Relation) -> Relation {
        let (there, back) = (ColumnMap::new(self, other), ColumnMap::new(other, self));
        let mut relation = self.clone();
        let columns = other.columns.iter().enumerate();
        relation.columns = columns
            .map(|(id, dropped)| self.columns.get(back.get(id)).unwrap_or(dropped).clone())
            .collect();
        for expression in relation.expressions_mut() {
            there.apply(&mut expression.columns);
        }
        let Some(table) = relation.table_mut() else { return relation };
        for key in table.keys_mut() {
            if let KeySource::Column(id) = &mut key.source {
                *id = there.get(*id);
            }
        }
        for index in table.all_indexes_mut() {
            there.apply(&mut index.include);
        }
        for key in &mut table.foreign_keys {
            there.apply(&mut key.columns);
        }
        for trigger in &mut table.triggers {
            there.apply(&mut trigger.update_columns);
        }
        relation
    }
}
