//! The tables that a detached partition was beneath, to whose types stored SQL still converts its rows.

use crate::{Catalog, Oid, Relation, Table};

impl Table {
    /// The options that users have set. A partitioned table stores no rows, and so has none.
    pub fn storage_options(&self) -> Vec<String> {
        if self.partition_key.is_some() { Vec::new() } else { self.options.clone() }
    }

    pub fn note_detached_from(&mut self, ancestor: Oid) {
        if !self.detached_from.contains(&ancestor) {
            self.detached_from.push(ancestor);
        }
    }
}

fn have_same_order(a: &Relation, b: &Relation) -> bool {
    a.live_columns().map(|(_, it)| &it.name).eq(b.live_columns().map(|(_, it)| &it.name))
}

impl Catalog {
    /// The ancestors to which a row converts otherwise by name than by position. Only these are noted.
    pub fn ancestors_in_another_order(&self, partition: &Relation) -> Vec<Oid> {
        let others = self.ancestors(partition.oid).filter(|it| !have_same_order(it, partition));
        others.map(|it| it.oid).collect()
    }

    /// Whether `table` may have been detached from `ancestor`. It is exact if their columns' orders differ.
    pub fn may_have_been_above(&self, ancestor: Oid, table: Oid) -> bool {
        self.relation(ancestor).zip(self.relation(table)).is_some_and(|(above, below)| {
            let fits =
                |it: &Table| it.detached_from.contains(&ancestor) || have_same_order(above, below);
            ancestor != table && above.is_partitioned() && below.table().is_some_and(fits)
        })
    }
}
