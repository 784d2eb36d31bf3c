//! Proving that every commit to any table of the source reaches the table of that name in Ledgerline.
//!
//! The stream leaves out in silence whatever is not published, and the subscription whatever it does not
//! list. So two sides that were once equal are equal at a later position only if both positions have the
//! same inventory.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use ledgerline_value::builtin::quote_ident;

use super::schema::RELATIONS;
use super::sides::Side;
use super::{Import, SUBSCRIPTION};

pub struct Inventory {
    /// The largest first.
    pub tables: Vec<Table>,
    /// For each table, what changes if it is made, published, subscribed or copied anew, or if the source
    /// alters a column, which may rewrite its rows with nothing in the stream.
    versions: BTreeMap<String, [String; 2]>,
}

pub struct Table {
    /// With its schema, and quoted.
    pub name: String,
    /// The source's, quoted and with commas.
    pub columns: String,
}

impl Inventory {
    /// Fails unless every table is published whole, subscribed, copied, and under the same parent.
    pub async fn take(import: &mut Import) -> anyhow::Result<Inventory> {
        let subscribed = format!(
            "SELECT nspname, relname, concat_ws(' ', srrelid, srsublsn)
             FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid
             JOIN {RELATIONS} ON c.oid = srrelid WHERE subname = '{SUBSCRIPTION}' AND srsubstate = 'r'"
        );
        let subscribed = import.target.query(&subscribed).await?.into_iter();
        let mut subscribed: BTreeMap<_, _> =
            subscribed.map(|[schema, name, version]| ([schema, name], version)).collect();

        // `to_jsonb` reads the filter and the column list only in the versions that have them.
        let sql = format!(
            "SELECT nspname, relname, columns, (
                 SELECT concat_ws(' ', p.xmin, r.oid, changed)
                 FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
                 WHERE pubname = '{}' AND prrelid = c.oid
                     AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
                     AND coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NULL)
             FROM {RELATIONS}, LATERAL (
                 SELECT string_agg('\"' || replace(attname, '\"', '\"\"') || '\"', ', ' ORDER BY attnum),
                     string_agg(xmin::text, ' ' ORDER BY attnum)
                 FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
             ) AS a (columns, changed)
             WHERE relkind = 'r' ORDER BY relpages DESC, name",
            import.slot
        );
        let mut inventory = Inventory { tables: Vec::new(), versions: BTreeMap::new() };
        let mut missing = Vec::new();
        for [schema, table, columns, theirs] in import.source.query(&sql).await? {
            let name = qualified(&schema, &table);
            match subscribed.remove(&[schema, table]).filter(|_| !theirs.is_empty()) {
                Some(ours) => {
                    inventory.versions.insert(name.clone(), [theirs, ours]);
                    inventory.tables.push(Table { name, columns });
                }
                None => missing.push(name),
            }
        }
        ensure!(
            missing.is_empty(),
            "the import lacks {}; once Ledgerline has that, run it again without --finish",
            missing.join(", ")
        );
        require_same_partitions(import).await?;
        Ok(inventory)
    }

    pub async fn require_unchanged(&self, import: &mut Import) -> anyhow::Result<()> {
        for (name, version) in Inventory::take(import).await?.versions {
            ensure!(
                self.versions.get(&name) == Some(&version),
                "{name} or its publication was altered after the comparison; repeat --finish"
            );
        }
        Ok(())
    }
}

/// Rows are compared partition by partition, which proves their parents equal only if those have the same
/// partitions. One that was made here ahead of the source does no harm while it is empty.
async fn require_same_partitions(import: &mut Import) -> anyhow::Result<()> {
    let tables = format!("{RELATIONS} WHERE relkind IN ('r', 'p')");
    let links = format!(
        "WITH t AS (SELECT oid, nspname, relname FROM {tables})
         SELECT parent.nspname, parent.relname, child.nspname, child.relname
         FROM pg_inherits JOIN t parent ON parent.oid = inhparent JOIN t child ON child.oid = inhrelid"
    );
    let named = |[a, b, c, d]: [String; 4]| (qualified(&a, &b), qualified(&c, &d));
    let theirs: BTreeSet<_> = import.source.query(&links).await?.into_iter().map(named).collect();
    let ours: BTreeSet<_> = import.target.query(&links).await?.into_iter().map(named).collect();
    let imported = import.source.query(&format!("SELECT nspname, relname FROM {tables}")).await?;
    let imported: BTreeSet<_> = imported.iter().map(|[schema, it]| qualified(schema, it)).collect();
    if let Some((parent, child)) = theirs.difference(&ours).next() {
        bail!("{child} is a partition of {parent} only on the source; attach it in Ledgerline");
    }
    for (parent, child) in ours.difference(&theirs).filter(|(it, _)| imported.contains(it)) {
        ensure!(
            !import.target.exists(child).await?,
            "{child} is a partition of {parent} only in Ledgerline, and has rows; detach it"
        );
    }
    Ok(())
}

/// Returns every table of one side, the largest first.
pub async fn all_tables(side: &mut Side) -> anyhow::Result<Vec<Table>> {
    let sql = format!(
        "SELECT nspname, relname, (
             SELECT string_agg('\"' || replace(attname, '\"', '\"\"') || '\"', ', ' ORDER BY attnum)
             FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
         FROM {RELATIONS} WHERE relkind = 'r' ORDER BY relpages DESC, name"
    );
    let table =
        |[schema, name, columns]: [String; 3]| Table { name: qualified(&schema, &name), columns };
    Ok(side.query(&sql).await?.into_iter().map(table).collect())
}

pub fn qualified(schema: &str, table: &str) -> String {
    format!("{}.{}", quote_ident(schema), quote_ident(table))
}
