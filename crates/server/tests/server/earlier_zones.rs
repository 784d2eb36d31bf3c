//! An index that release 0.3.0 built under a machine's time zones gives no wrong answer during a rolling
//! upgrade or after it, and that release can read the catalog until every node has left it.

use ledgerline_catalog::encoding::{CATALOG_VERSION, LAST_RELEASES_CATALOG_VERSION, encode};
use ledgerline_catalog::{CatalogCache, Database, Object, Table, migrations};
use ledgerline_engine::{Isolation, TreeId};
use tokio_postgres::Client;

use crate::earlier_builds::{problems, unserved};
use crate::node::{Node, PASSWORD, USER, ask, code, connect, until};

/// The index is built with the first zone, and then says the second, as if that one's rules had differed.
const ZONES: (&str, &str) = ("America/Vancouver", "Asia/Tokyo");
const KEYS: [&str; 4] = [
    "(at AT TIME ZONE 'America/Vancouver')",
    "timezone('America/Vancouver', at)",
    "(at - '2027-01-01 00:00 America/Vancouver'::timestamptz)",
    "local(at, 'America/Vancouver')",
];
const INSERT: &str = "INSERT INTO t VALUES (1, '2027-01-10 07:30+00')";

async fn format_of(node: &Node) -> u8 {
    let mut reader = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let snapshot = reader.latest().unwrap();
    reader.get(&snapshot, TreeId::CATALOG, &[0]).await.unwrap().unwrap()[0]
}

async fn tree_of_index(node: &Node) -> TreeId {
    let mut reader = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let catalog =
        CatalogCache::new(ledgerline_sql::system_catalog()).newest(&mut reader).await.unwrap();
    let mut indexes = catalog.user_relations().flat_map(|table| table.indexes());
    indexes.find(|index| index.name == "by_zone").unwrap().tree
}

async fn uses_index(client: &Client, search: &str) -> bool {
    ask(client, &format!("EXPLAIN {search}")).await.contains("by_zone")
}

#[tokio::test]
async fn an_index_on_a_zones_rules_is_checked_by_each_writer_of_a_rolling_upgrade() {
    let as_built: fn(&mut Table) = |table| table.indexes[0].functions_version = 1;
    // This release has checked it, and the last one has then been the writer again.
    let after_failback: fn(&mut Table) = |table| table.indexes[0].mark_current();
    for (key, alter) in KEYS.into_iter().flat_map(|key| [(key, as_built), (key, after_failback)]) {
        let schema = format!(
            "CREATE FUNCTION local(at timestamptz, zone text) RETURNS timestamp IMMUTABLE
                 LANGUAGE plpgsql AS 'BEGIN RETURN at AT TIME ZONE zone; END';
             CREATE TABLE t (n int, at timestamptz); CREATE UNIQUE INDEX by_zone ON t ({key}); {INSERT};
             CREATE TABLE sound (at timestamptz); CREATE INDEX ON sound (local(at, 'America/Vancouver'))"
        );
        let (engine, volume) = unserved(ZONES, &schema, alter).await;
        let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
        migrations::set_last_releases_format(&mut transaction).await;
        transaction.commit().await.unwrap().wait().await.unwrap();
        // The nodes above have raised their own host's version.
        let volume = volume.copy_on(ledgerline_host::real::host(None));
        let key = key.replace(ZONES.0, ZONES.1);
        let search = format!("SELECT count(*) FROM t WHERE {key} = (SELECT {key} FROM t)");

        let replica = Node::start_beside_last_release(volume.replica(), volume.clone(), |_| {});
        let reader = replica.client().await;
        assert_eq!(ask(&reader, &search).await, "1", "{key}");
        let as_found = tree_of_index(&replica).await;
        let writer = Node::start_beside_last_release(volume.replica(), volume.clone(), |_| {});
        volume.promote(&writer.engine);
        let client = writer.client().await;
        // The sound index is checked after the other, which is left as the last release needs it.
        ask(&client, "INSERT INTO sound VALUES (now())").await;
        let impatient = format!("SET LOCAL lock_timeout = '20ms'; {INSERT}");
        assert_eq!(code(client.batch_execute(&impatient).await), "55P03", "{key}");
        assert_eq!(tree_of_index(&writer).await, as_found, "{key}");
        ask(&client, "CREATE TABLE other (n int)").await;
        assert_eq!(format_of(&writer).await, LAST_RELEASES_CATALOG_VERSION);
        assert!(!uses_index(&reader, &search).await, "{key}");

        writer.engine.host().wire.raise_to(u16::MAX);
        assert_eq!(code(client.batch_execute(INSERT).await), "23505", "{key}");
        until(async || uses_index(&reader, &search).await).await;
        assert_eq!(ask(&reader, &search).await, "1", "{key}");
        assert_eq!(format_of(&writer).await, CATALOG_VERSION);
        assert_eq!(problems(&writer, "t").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_stored_zone_that_only_a_machine_had_is_named_and_refuses_logins() {
    let node = Node::writer();
    let schema =
        format!("CREATE TABLE t (at timestamptz); CREATE USER clerk PASSWORD '{PASSWORD}'");
    ask(&node.client().await, &schema).await;
    let mut transaction = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let catalog =
        CatalogCache::new(ledgerline_sql::system_catalog()).newest(&mut transaction).await.unwrap();
    let settings = vec![("TimeZone".to_owned(), "localtime".to_owned())];
    let database = Object::from(Database { settings, ..Database::clone(catalog.database()) });
    transaction
        .put(TreeId::CATALOG, &database.oid().to_be_bytes(), &encode(&database))
        .await
        .unwrap();
    migrations::set_last_releases_format(&mut transaction).await;
    transaction.commit().await.unwrap().wait().await.unwrap();

    let node = node.replica();
    let found = problems(&node, "t").await;
    assert!(matches!(&found[..], [only] if only.contains("localtime")), "{found:?}");
    let clerk = node.dsn().replace(&format!("user={USER}"), "user=clerk");
    assert_eq!(code(connect(&clerk).await.map(drop)), "22023");
    connect(&format!("{clerk} options='-c TimeZone=UTC'")).await.unwrap();
}
