//! Proving that every commit to any table of the source reaches the table of that name in Ledgerline.
//!
//! The stream leaves out in silence whatever is not published, and the subscription whatever it does not
//! list. So two sides that were once equal are equal at a later position only if both positions have the
//! same inventory.

use std::collections::BTreeMap;

use anyhow::ensure;
use ledgerline_value::builtin::quote_ident;

use super::schema::RELATIONS;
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
    /// Fails unless every table is published whole, subscribed, and copied.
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
                 SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum),
                     string_agg(xmin::text, ' ' ORDER BY attnum)
                 FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
             ) AS a (columns, changed)
             WHERE relkind = 'r' ORDER BY relpages DESC, name",
            import.slot
        );
        let mut inventory = Inventory { tables: Vec::new(), versions: BTreeMap::new() };
        let mut missing = Vec::new();
        for [schema, table, columns, theirs] in import.source.query(&sql).await? {
            let name = format!("{}.{}", quote_ident(&schema), quote_ident(&table));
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
