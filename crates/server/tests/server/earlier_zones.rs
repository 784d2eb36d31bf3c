//! An index that release 0.3.0 built under a machine's time zones gives no wrong answer during a rolling
//! upgrade or after it, and that release can read the catalog until every node has left it.

use ledgerline_catalog::encoding::{CATALOG_VERSION, LAST_RELEASES_CATALOG_VERSION};
use ledgerline_catalog::{Table, migrations};
use ledgerline_engine::{Isolation, TreeId};
use tokio_postgres::Client;

use crate::earlier_builds::{problems, unserved};
use crate::node::{Node, ask, code, until};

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
             CREATE TABLE t (n int, at timestamptz); CREATE UNIQUE INDEX by_zone ON t ({key}); {INSERT}"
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
        let writer = Node::start_beside_last_release(volume.replica(), volume.clone(), |_| {});
        volume.promote(&writer.engine);
        let client = writer.client().await;
        assert_eq!(code(client.batch_execute(INSERT).await), "23505", "{key}");
        ask(&client, "CREATE TABLE other (n int)").await;
        assert_eq!(format_of(&writer).await, LAST_RELEASES_CATALOG_VERSION);
        assert!(!uses_index(&reader, &search).await, "{key}");

        writer.engine.host().wire.raise_to(u16::MAX);
        until(async || uses_index(&reader, &search).await).await;
        assert_eq!(ask(&reader, &search).await, "1", "{key}");
        assert_eq!(format_of(&writer).await, CATALOG_VERSION);
        assert_eq!(problems(&writer, "t").await, [""; 0]);
    }
}
