//! What a subscription asks its source about its publications.

use std::collections::BTreeMap;

use ledgerline_catalog::Relation;
use ledgerline_catalog::{Catalog, Subscription};
use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_value::builtin::{quote_ident, quote_literal};
use ledgerline_value::{Result, SqlError, bail, error};

/// The first `server_version_num` with row filters and column lists.
const FILTERS_SINCE: u32 = 150_000;
/// The first that can publish a generated column. Earlier ones may list it, and do not send it.
const GENERATED_SINCE: u32 = 180_000;

/// The publications' tables, each with its row `c` of `pg_class`.
const PUBLISHED: &str = "pg_publication_tables JOIN pg_namespace n ON nspname = schemaname
    JOIN pg_class c ON relnamespace = n.oid AND relname = tablename";

/// What the publications bring of one table.
pub(super) struct Published {
    /// The columns' quoted names, with commas.
    pub columns: String,
    /// The query that gives those columns of the published rows.
    pub query: String,
}

pub(crate) async fn connect(subscription: &Subscription, mode: Mode) -> Result<Connection> {
    let info = ConnInfo::parse(&subscription.connection.0)?;
    Connection::open(&info.or_default("application_name", &subscription.name), mode).await
}

/// Returns the schemas and names of the published tables. A partition's rows come under the name of its
/// highest ancestor that any of the publications lists, and so only that one is returned.
pub(crate) async fn tables(
    source: &mut Connection,
    publications: &[String],
) -> Result<Vec<[String; 2]>> {
    // A slot that is older than its publication can never be read past that time.
    let known = source.query("SELECT pubname FROM pg_publication").await?;
    if let Some(name) = publications.iter().find(|name| !known.iter().any(|[it]| it == *name)) {
        bail!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist on the publisher");
    }
    let names = literals(publications);
    let sql = format!(
        "WITH listed AS (
             SELECT DISTINCT c.oid, schemaname, tablename FROM {PUBLISHED} WHERE pubname IN ({names}))
         SELECT schemaname, tablename FROM listed
         EXCEPT SELECT schemaname, tablename FROM listed, pg_partition_ancestors(oid) AS above (relid)
             WHERE relid::oid <> oid AND relid::oid IN (SELECT oid FROM listed)"
    );
    source.query(&sql).await
}

/// Returns the names of the tables' and domains' checks that old rows may break.
pub(super) async fn unvalidated_checks(source: &mut Connection) -> Result<Vec<String>> {
    let sql = "SELECT DISTINCT conname FROM pg_constraint WHERE contype IN ('c', 'n') AND NOT convalidated";
    Ok(source.query::<1>(sql).await?.into_flattened())
}

/// Finds the table here that takes the rows of one of the source's.
pub(crate) fn counterpart<'c>(
    catalog: &'c Catalog,
    schema: &str,
    name: &str,
) -> Result<&'c std::sync::Arc<Relation>> {
    let oid = catalog.schema_named(schema).and_then(|it| catalog.class_in(it.oid, name));
    let table = oid.and_then(|oid| catalog.relation(oid)).filter(|it| catalog.is_publishable(it));
    table.ok_or_else(|| {
        error!(
            UNDEFINED_TABLE,
            "logical replication target table \"{schema}.{name}\" does not exist"
        )
        .with_hint("A subscription brings no DDL, so create the table here.")
    })
}

/// Also locks the table for as long as the source's transaction lasts.
pub(super) async fn published(
    source: &mut Connection,
    publications: &[String],
    [schema, name]: [&str; 2],
) -> Result<Published> {
    let [version] = source.query_one("SHOW server_version_num").await?;
    let version: u32 = version.parse().unwrap_or_default();
    let is_sent = match version {
        GENERATED_SINCE.. => "attname = ANY (attnames)",
        FILTERS_SINCE.. => "attgenerated = '' AND coalesce(attname = ANY (attnames), true)",
        _ => "attgenerated = ''",
    };
    let filter = if version >= FILTERS_SINCE { "coalesce(rowfilter, 'true')" } else { "'true'" };
    let table = qualified(schema, name);
    let sql = format!(
        "SELECT pubname, {filter}, relkind, attname FROM {PUBLISHED}
         LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
             AND {is_sent}
         WHERE pubname IN ({}) AND schemaname = {} AND tablename = {} ORDER BY attnum",
        literals(publications),
        quote_literal(schema),
        quote_literal(name),
    );
    let (mut lists, mut only) = (BTreeMap::<_, Vec<String>>::new(), "ONLY");
    for [publication, filter, kind, column] in source.query(&sql).await? {
        let list = lists.entry((publication, format!("({filter})"))).or_default();
        list.extend((!column.is_empty()).then(|| quote_ident(&column)));
        if kind == "p" {
            only = "";
        }
    }
    let Some(columns) = lists.values().next() else {
        return Err(error!(UNDEFINED_TABLE, "table {table} is no longer published")
            .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."));
    };
    if lists.values().any(|list| list != columns) {
        let what = format!("a different column list for table {table} in each publication");
        return Err(SqlError::unsupported(what));
    }
    let filters: Vec<_> = lists.keys().map(|(_, filter)| filter.as_str()).collect();
    let columns = columns.join(", ");
    let query = format!("SELECT {columns} FROM {only} {table} WHERE {}", filters.join(" OR "));
    source.execute(&format!("{query} LIMIT 0")).await?;
    confirm_not_renamed(source, [schema, name]).await?;
    confirm_not_rewritten(source, &table).await?;
    Ok(Published { columns, query })
}

/// A name is looked up as it is now, while `pg_class` is read as the snapshot has it.
async fn confirm_not_renamed(source: &mut Connection, [schema, name]: [&str; 2]) -> Result<()> {
    let table = qualified(schema, name);
    let sql = format!(
        "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE c.oid = {}::regclass",
        quote_literal(&table)
    );
    if source.query::<2>(&sql).await? != [[schema, name]] {
        bail!(SERIALIZATION_FAILURE, "the source has replaced {table} since the copy's snapshot");
    }
    Ok(())
}

/// Otherwise it is Ledgerline, which has no such function.
pub(super) async fn is_postgresql(source: &mut Connection) -> Result<bool> {
    let function = "SELECT FROM pg_proc WHERE proname = 'pg_relation_filenode'
        AND pronamespace = 'pg_catalog'::regnamespace";
    Ok(!source.query::<0>(function).await?.is_empty())
}

/// PostgreSQL shows a table as empty to a snapshot from before it was truncated or rewritten.
async fn confirm_not_rewritten(source: &mut Connection, table: &str) -> Result<()> {
    let rewritten = format!(
        "SELECT FROM pg_class WHERE relfilenode <> pg_relation_filenode(oid)
         AND oid IN (SELECT {0}::regclass UNION SELECT relid FROM pg_partition_tree({0}))",
        quote_literal(table)
    );
    if is_postgresql(source).await? && !source.query::<0>(&rewritten).await?.is_empty() {
        bail!(SERIALIZATION_FAILURE, "the source has rewritten {table} since the copy's snapshot");
    }
    Ok(())
}

pub(super) fn qualified(schema: &str, name: &str) -> String {
    format!("{}.{}", quote_ident(schema), quote_ident(name))
}

fn literals(names: &[String]) -> String {
    names.iter().map(|name| quote_literal(name)).collect::<Vec<_>>().join(", ")
}
