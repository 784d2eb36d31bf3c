//! The tables that a detached partition was beneath, to whose types stored SQL still converts its rows.
//!
//! They are kept among the table's options, since release 0.2.0 refuses a catalog with a new field, and
//! reads this one during an upgrade. No user can set or see such an option.

use crate::{Catalog, Oid, Relation, Table};

const OPTION: &str = "detached_from=";

impl Table {
    /// The options that users have set. A partitioned table stores no rows, and so has none.
    pub fn storage_options(&self) -> Vec<String> {
        let counts = |it: &&String| self.partition_key.is_none() && !it.starts_with(OPTION);
        self.options.iter().filter(counts).cloned().collect()
    }

    pub fn note_detached_from(&mut self, ancestor: Oid) {
        if !self.was_detached_from(ancestor) {
            self.options.push(format!("{OPTION}{ancestor}"));
        }
    }

    fn was_detached_from(&self, ancestor: Oid) -> bool {
        self.options.contains(&format!("{OPTION}{ancestor}"))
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
            let fits = |it: &Table| it.was_detached_from(ancestor) || have_same_order(above, below);
            ancestor != table && above.is_partitioned() && below.table().is_some_and(fits)
        })
    }
}
