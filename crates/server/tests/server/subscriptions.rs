//! Subscriptions where they meet failovers, stalled storage, conflicts, rights and a source that errs.
//! Another node is the source. The tests with PostgreSQL as the source are in `ledgerline`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use ledgerline_host::real::crypto_provider;
use ledgerline_server::{Certificate, Tls, engine_config};
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::Client;

use crate::node::{Node, PASSWORD, ask, code, connect, until, until_answer};
use crate::raw::message;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, note text)";
/// It has no key, so a row that was applied twice would show.
const KEYLESS: &str = "CREATE TABLE t (id int, note text)";
pub(crate) const IDS: &str = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM t";

pub(crate) async fn until_error(client: &Client, part: &str) -> String {
    let mut error = String::new();
    until(async || {
        error = ask(client, "SELECT last_error FROM pg_stat_subscription_stats").await;
        error.contains(part)
    })
    .await;
    error
}

pub(crate) fn create(dsn: &str, options: &str) -> String {
    format!("CREATE SUBSCRIPTION s CONNECTION $${dsn}$$ PUBLICATION p {options}")
}

/// A source that publishes all its tables and a node with the same tables, each with a client.
pub(crate) async fn pair(schema: &str) -> ([Node; 2], [Client; 2]) {
    let nodes = [Node::writer(), Node::writer()];
    let clients = [nodes[0].client().await, nodes[1].client().await];
    ask(&clients[0], &format!("{schema}; CREATE PUBLICATION p FOR ALL TABLES")).await;
    ask(&clients[1], schema).await;
    (nodes, clients)
}

pub(crate) async fn subscribe(client: &Client, dsn: &str, options: &str) {
    ask(client, &create(dsn, options)).await;
    until_answer(client, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel", "t").await;
}

#[tokio::test]
async fn a_commit_that_a_failover_takes_back_is_applied_again_and_no_other_is() {
    let ([source, node], [theirs, ours]) = pair(KEYLESS).await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    until_answer(&ours, IDS, "1 2").await;

    node.volume.set_stalled(true);
    ask(&theirs, "INSERT INTO t VALUES (3)").await;
    let end = ask(&theirs, "SELECT pg_current_wal_lsn()").await;
    until_answer(&theirs, &format!("SELECT write_lsn >= '{end}' FROM pg_stat_replication"), "t")
        .await;
    let is_held = format!("SELECT confirmed_flush_lsn < '{end}' FROM pg_replication_slots");
    assert_eq!(ask(&theirs, &is_held).await, "t");

    let successor = node.successor(engine_config(1 << 24));
    node.volume.set_stalled(false);
    ask(&theirs, "INSERT INTO t VALUES (4)").await;
    let ours = successor.client().await;
    until_answer(&ours, "SELECT max(id) FROM t", "4").await;
    assert_eq!(ask(&ours, IDS).await, "1 2 3 4");

    let source = source.successor(engine_config(1 << 24));
    ask(&source.client().await, "INSERT INTO t VALUES (5)").await;
    ask(&ours, &format!("ALTER SUBSCRIPTION s CONNECTION $${}$$", source.dsn())).await;
    until_answer(&ours, IDS, "1 2 3 4 5").await;
}

#[tokio::test]
async fn a_last_commit_is_sent_although_it_was_durable_before_its_pages_were_shown() {
    let ([source, _node], [theirs, ours]) = pair(KEYLESS).await;
    subscribe(&ours, &source.dsn(), "").await;
    until_answer(&theirs, "SELECT state FROM pg_stat_replication", "streaming").await;
    // This forgets the first copy's slot, so that no later batch of upkeep wakes the sender.
    ask(&theirs, "SELECT pg_create_logical_replication_slot('other', 'pgoutput')").await;
    let before = source.engine.position();
    source.volume.hold_applier(true);
    let release = async {
        let is_durable = async || {
            source.volume.set_stalled(false);
            source.engine.position() > before
        };
        until(is_durable).await;
        // Nothing shows that the sender has looked meanwhile. A longer wait only makes this stricter.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        source.volume.hold_applier(false);
    };
    tokio::join!(ask(&theirs, "INSERT INTO t VALUES (1)"), release);
    until_answer(&ours, IDS, "1").await;
}

#[tokio::test]
async fn a_conflict_stops_at_its_transaction_until_that_is_mended_or_skipped() {
    let ([source, _node], [theirs, ours]) = pair(TABLE).await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&ours, "ALTER SUBSCRIPTION s DISABLE; INSERT INTO t VALUES (3)").await;
    for rows in ["(1)", "(2), (3)", "(4)"] {
        ask(&theirs, &format!("INSERT INTO t VALUES {rows}")).await;
    }
    ask(&ours, "ALTER SUBSCRIPTION s ENABLE").await;
    until_answer(&ours, IDS, "1 3").await;
    let error = until_error(&ours, "23505").await;
    let position = error.split("finished at ").nth(1).expect(&error);
    ask(&ours, &format!("ALTER SUBSCRIPTION s SKIP (lsn = '{position}')")).await;
    until_answer(&ours, IDS, "1 3 4").await;

    ask(&ours, "DELETE FROM t WHERE id = 4; ALTER SUBSCRIPTION s SET (disable_on_error)").await;
    ask(&theirs, "DELETE FROM t WHERE id = 2; UPDATE t SET id = 5 WHERE id = 4").await;
    until_error(&ours, "The row has id = 4.").await;
    until_answer(&ours, "SELECT subenabled FROM pg_subscription", "f").await;
    ask(&ours, "INSERT INTO t VALUES (4); ALTER SUBSCRIPTION s ENABLE").await;
    until_answer(&ours, IDS, "1 3 5").await;
    until_answer(&ours, "SELECT last_error FROM pg_stat_subscription_stats", "").await;
}

#[tokio::test]
async fn the_error_that_disabled_a_subscription_outlasts_its_writer() {
    let ([source, node], [theirs, ours]) = pair(TABLE).await;
    subscribe(&ours, &source.dsn(), "WITH (disable_on_error)").await;
    ask(&ours, "INSERT INTO t VALUES (1)").await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    until_answer(&ours, "SELECT subenabled FROM pg_subscription", "f").await;
    ask(&ours, "DELETE FROM t").await;

    let successor = node.successor(engine_config(1 << 24));
    let ours = successor.client().await;
    let failing = successor.engine.host().metrics.gauge("subscriptions_failing", "");
    until_error(&ours, "23505").await;
    until(async || failing.get() == 1).await;
    ask(&ours, "ALTER SUBSCRIPTION s ENABLE").await;
    until_answer(&ours, IDS, "1").await;
    ask(&ours, "ALTER SUBSCRIPTION s DISABLE").await;
    until_answer(&ours, "SELECT last_error FROM pg_stat_subscription_stats", "").await;
}

/// Passes a source's messages on. While `kind` is not 0, it is made the type of the change that ends in `!`.
async fn spoiling_proxy(source: &Node, kind: Arc<AtomicU8>) -> String {
    const TYPE_AT: usize = 25;
    let (listener, address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), source.server.local_addr());
    let port = listener.local_addr().unwrap().port();
    let serve = async move |mut near: TcpStream| -> std::io::Result<()> {
        let mut far = TcpStream::connect(address).await?;
        let ((mut requests, mut replies), (mut from, mut to)) = (near.split(), far.split());
        let reply = async {
            loop {
                let (tag, mut body) =
                    (from.read_u8().await?, vec![0; from.read_u32().await? as usize - 4]);
                from.read_exact(&mut body).await?;
                if let (b'd', true, kind @ 1..) = (tag, body.ends_with(b"\x01!"), kind.load(SeqCst))
                    && body[0] == b'w'
                {
                    body[TYPE_AT] = kind;
                }
                replies.write_all(&message(tag, &body)).await?;
            }
        };
        tokio::select! { ended = reply => ended, _ = tokio::io::copy(&mut requests, &mut to) => Ok(()) }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let serve = serve.clone();
            tokio::spawn(async move { serve(near).await });
        }
    });
    format!("{} port={port} sslmode=disable", source.dsn())
}

#[tokio::test]
async fn a_malformed_or_unknown_message_stops_the_stream_and_nothing_is_skipped() {
    let ([source, _node], [theirs, ours]) = pair(KEYLESS).await;
    let kind = Arc::new(AtomicU8::new(b'S'));
    subscribe(&ours, &spoiling_proxy(&source, kind.clone()).await, "").await;
    for rows in ["(1, '')", "(2, ''), (3, '!')", "(4, '')"] {
        ask(&theirs, &format!("INSERT INTO t VALUES {rows}")).await;
    }
    until_error(&ours, "0A000: the source's message of type \"S\" is not supported").await;
    kind.store(b'D', SeqCst);
    until_error(&ours, "08P01: invalid message from the source: one of type \"D\" is malformed")
        .await;
    until_answer(&ours, IDS, "1").await;
    kind.store(0, SeqCst);
    until_answer(&ours, IDS, "1 2 3 4").await;
}

#[tokio::test]
async fn a_slot_that_has_moved_on_or_another_server_is_refused() {
    let ([source, _node], [theirs, ours]) = pair(TABLE).await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&ours, "ALTER SUBSCRIPTION s DISABLE").await;
    until_answer(&ours, "SELECT count(pid) FROM pg_stat_subscription", "0").await;
    until_answer(&theirs, "SELECT count(*) FROM pg_stat_activity", "1").await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    ask(&theirs, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    ask(&ours, "ALTER SUBSCRIPTION s ENABLE").await;
    until_error(&ours, "ahead of the subscription").await;

    let other = Node::writer();
    ask(&other.client().await, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
    ask(&ours, &format!("ALTER SUBSCRIPTION s CONNECTION $${}$$", other.dsn())).await;
    until_error(&ours, "and the subscription has followed").await;
    assert_eq!(ask(&ours, IDS).await, "");
}

#[tokio::test]
async fn it_follows_changes_of_both_schemas() {
    let ([source, _node], [theirs, ours]) = pair(TABLE).await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&theirs, "INSERT INTO t VALUES (1, 'a')").await;
    until_answer(&ours, IDS, "1").await;
    ask(
        &ours,
        "CREATE INDEX ON t (note); ALTER TABLE t ADD own int DEFAULT 7, ALTER id TYPE bigint",
    )
    .await;
    ask(&theirs, "ALTER TABLE t ADD more int; INSERT INTO t VALUES (2, 'b', 3)").await;
    until_error(&ours, "is missing replicated column: \"more\"").await;
    ask(&ours, "ALTER TABLE t ADD more int").await;
    until_answer(&ours, "SELECT t FROM t WHERE note = 'b'", "(2,b,7,3)").await;

    let later = "CREATE TABLE later (id int)";
    ask(&theirs, &format!("{later}; INSERT INTO later VALUES (1); DELETE FROM t WHERE id = 1"))
        .await;
    until_error(&ours, "\"public.later\" does not exist").await;
    ask(&ours, &format!("{later}; ALTER SUBSCRIPTION s REFRESH PUBLICATION")).await;
    until_answer(&ours, IDS, "2").await;
    assert_eq!(ask(&ours, "SELECT count(*) FROM later").await, "1");

    ask(&ours, "DROP TABLE later; ALTER SUBSCRIPTION s RENAME TO renamed").await;
    assert_eq!(ask(&ours, "SELECT count(*) FROM pg_subscription_rel").await, "1");
    assert_eq!(code(ours.batch_execute("SELECT 1; DROP SUBSCRIPTION renamed").await), "25001");
    ask(&ours, "DROP SUBSCRIPTION renamed").await;
    until_answer(&theirs, "SELECT count(*) FROM pg_replication_slots", "0").await;
}

#[tokio::test]
async fn it_stays_in_its_own_database() {
    let ([source, node], [theirs, first]) = pair(TABLE).await;
    let enter = async |name| connect(&format!("{} dbname={name}", node.dsn())).await.unwrap();
    ask(&first, "CREATE DATABASE other").await;
    let ours = enter("other").await;
    ask(&ours, TABLE).await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    until_answer(&ours, IDS, "1 2").await;
    assert_eq!(ask(&first, IDS).await, "");

    ask(&ours, "ALTER SUBSCRIPTION s DISABLE").await;
    drop(ours);
    ask(&first, "CREATE DATABASE copy TEMPLATE other").await;
    assert_eq!(ask(&enter("copy").await, "SELECT count(*) FROM pg_subscription").await, "0");
    assert_eq!(code(first.batch_execute("DROP DATABASE other (FORCE)").await), "55006");
}

#[tokio::test]
async fn it_stands_still_at_its_stop_lsn() {
    let ([source, _node], [theirs, ours]) = pair(KEYLESS).await;
    subscribe(&ours, &source.dsn(), "WITH (enabled = false, copy_data = false)").await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    let stop = ask(&theirs, "SELECT pg_current_wal_lsn()").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    ask(
        &ours,
        &format!("ALTER SUBSCRIPTION s SET (stop_lsn = '{stop}'); ALTER SUBSCRIPTION s ENABLE"),
    )
    .await;
    until_error(&ours, &stop).await;
    assert_eq!(ask(&ours, IDS).await, "1");
    ask(&ours, "ALTER SUBSCRIPTION s SET (stop_lsn = NONE)").await;
    until_answer(&ours, IDS, "1 2").await;
}

#[tokio::test]
async fn a_bad_definition_is_refused_and_leaves_no_slot() {
    let ([source, _node], [theirs, ours]) = pair(TABLE).await;
    let dsn = source.dsn();
    for (sql, state) in [
        (create(&dsn, "WITH (binary)"), "0A000"),
        (create(&dsn, "WITH (nonsense)"), "42601"),
        (create(&dsn, "WITH (connect = false, enabled)"), "42601"),
        (create(&dsn, "WITH (slot_name = 'a\"b')"), "42602"),
        (create(&dsn, ", p"), "42710"),
        (create(&dsn, ", absent"), "42704"),
        (create("nonsense", ""), "42601"),
        (create(&format!("{dsn} password=wrong"), ""), "08006"),
        (create(&format!("{dsn} sslmode=require"), ""), "08006"),
    ] {
        assert_eq!(code(ours.batch_execute(&sql).await), state, "{sql}");
    }
    ask(&ours, "DROP TABLE t").await;
    assert_eq!(code(ours.batch_execute(&create(&dsn, "")).await), "42P01");
    assert_eq!(ask(&theirs, "SELECT count(*) FROM pg_replication_slots").await, "0");
    assert_eq!(ask(&ours, "SELECT count(*) FROM pg_subscription").await, "0");
}

#[tokio::test]
async fn other_roles_get_neither_its_password_nor_its_rights() {
    let ([source, node], [theirs, ours]) = pair(TABLE).await;
    let setup = "CREATE ROLE app LOGIN PASSWORD 'pin' IN ROLE pg_read_all_data, pg_monitor;
        ALTER TABLE t ADD writer name DEFAULT current_user, OWNER TO app";
    ask(&ours, setup).await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    until_answer(&ours, "SELECT string_agg(writer, ' ') FROM t", "app app").await;

    let app = connect(&format!("{} user=app password=pin", node.dsn())).await.unwrap();
    assert_eq!(ask(&ours, "SELECT subconninfo FROM pg_subscription").await, source.dsn());
    assert_eq!(ask(&app, "SELECT subconninfo FROM pg_subscription").await, "");
    ask(&ours, &format!("ALTER SUBSCRIPTION s CONNECTION $${}$$", source.dsn())).await;
    let shown = ask(&app, "SELECT query FROM pg_stat_activity").await;
    assert!(shown.contains("ALTER SUBSCRIPTION") && !shown.contains(PASSWORD), "{shown}");
    for sql in [&create("", ""), "ALTER SUBSCRIPTION s DISABLE", "DROP SUBSCRIPTION s"] {
        assert_eq!(code(app.batch_execute(sql).await), "42501", "{sql}");
    }
    assert_eq!(code(ours.batch_execute("ALTER SUBSCRIPTION s OWNER TO app").await), "42501");
}

#[tokio::test]
async fn the_sources_certificate_is_checked_as_sslmode_says() {
    let [made, stranger] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap());
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key);
    let presented = Certificate { server: Arc::new(server.unwrap()), pem: made.cert.pem().into() };
    let tls = Tls { certificate: presented.into(), required: true };
    let (source, node) = (Node::writer_with(|config| config.tls = Some(tls)), Node::writer());
    let (ours, root) = (node.client().await, tempfile::NamedTempFile::new().unwrap());
    // A login that succeeds gets as far as finding that there is no publication.
    for (authority, mode, host, state) in [
        (&made, "verify-full", "localhost", "42704"),
        (&made, "verify-ca", "127.0.0.1", "42704"),
        (&made, "verify-full", "127.0.0.1", "08006"),
        (&stranger, "require", "localhost", "08006"),
    ] {
        std::fs::write(&root, authority.cert.pem()).unwrap();
        let dsn = format!(
            "{} host={host} sslmode={mode} sslrootcert={}",
            source.dsn(),
            root.path().display()
        );
        assert_eq!(code(ours.batch_execute(&create(&dsn, "")).await), state, "{mode} {host}");
    }
}

#[tokio::test]
async fn applied_rows_reach_a_gin_index() {
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, words tsvector, language regconfig DEFAULT 'german');
        CREATE INDEX ON t USING gin (words)";
    let ([source, _node], [theirs, ours]) = pair(schema).await;
    ask(&theirs, "INSERT INTO t VALUES (1, 'a b'), (2, 'a c'), (3, 'a')").await;
    subscribe(&ours, &source.dsn(), "").await;
    let changes = "UPDATE t SET words = 'b' WHERE id = 1; DELETE FROM t WHERE id = 2;
        INSERT INTO t VALUES (4, 'a:1')";
    ask(&theirs, changes).await;
    until_answer(&ours, IDS, "1 3 4").await;
    assert_eq!(ask(&ours, "SELECT id FROM t WHERE words @@ 'a' FOR SHARE").await, "3\n4");
    assert_eq!(ask(&ours, "SELECT * FROM ledgerline_verify('t')").await, "");
}
