//! Who gets in, tried with libpq itself.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use ledgerline_catalog::encoding::encode;
use ledgerline_catalog::{Catalog, CatalogCache, Database, Object};
use ledgerline_engine::{Isolation, TreeId};
use ledgerline_host::real::crypto_provider;
use ledgerline_server::{Certificate, Tls};
use postgres_protocol::message::frontend;
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::node::{Node, code, connect, psql, until};
use crate::raw::Raw;

#[tokio::test]
async fn only_a_login_role_with_its_password_gets_in() {
    let node = Node::writer();
    let roles = "CREATE ROLE teller LOGIN PASSWORD 'pin'; CREATE ROLE staff PASSWORD 'pin'; CREATE ROLE bare LOGIN;
                 ALTER ROLE teller SET lock_timeout = '3s'";
    node.client().await.batch_execute(roles).await.unwrap();
    let attempt = async |rest: &str| connect(&format!("{} {rest}", node.dsn())).await;
    for (rest, state) in [
        ("password=wrong", "28P01"),
        ("user=absent", "28P01"),
        ("user=bare", "28P01"),
        ("user=staff password=pin", "28000"),
        ("dbname=other", "3D000"),
        ("options='-c absent=1'", "42704"),
        ("user=teller password=pin options='-c role=admin'", "42501"),
    ] {
        assert_eq!(code(attempt(rest).await), state, "{rest}");
    }
    let teller = attempt("user=teller password=pin options='-c search_path=a,b'").await.unwrap();
    teller.batch_execute("SET search_path = c; RESET ALL").await.unwrap();
    let settings = "SELECT concat_ws(' ', current_user, current_setting('lock_timeout'), current_setting('search_path'))";
    assert_eq!(teller.query_one(settings, &[]).await.unwrap().get::<_, &str>(0), "teller 3s a,b");
    assert_eq!(node.server.stats().failed_logins, 3);
}

async fn salt(node: &Node, user: &str) -> String {
    let (mut raw, mut out) = (Raw::connect(node.server.local_addr()).await, BytesMut::new());
    frontend::startup_message([("user", user), ("database", "ledgerline")], &mut out).unwrap();
    frontend::sasl_initial_response("SCRAM-SHA-256", b"n,,n=,r=abc", &mut out).unwrap();
    raw.send(&out).await;
    raw.next().await.unwrap();
    let challenge = String::from_utf8(raw.next().await.unwrap().1[4..].to_vec()).unwrap();
    challenge.split_once(",s=").unwrap().1.to_owned()
}

#[tokio::test]
async fn nodes_agree_on_the_salt_of_a_role_that_does_not_exist() {
    let writer = Node::writer();
    writer.client().await;
    let replica = writer.replica();
    until(async || connect(&replica.dsn()).await.is_ok()).await;
    let absent = salt(&writer, "absent").await;
    assert_eq!(absent, salt(&replica, "absent").await);
    assert_eq!(absent.len(), salt(&writer, "admin").await.len());
    assert_ne!(absent, salt(&writer, "other").await);
    assert_ne!(absent, salt(&Node::writer(), "absent").await);
}

#[tokio::test]
async fn a_volume_without_a_key_for_made_up_salts_is_given_one_by_its_next_writer() {
    let old = Node::writer();
    old.client()
        .await
        .batch_execute("ALTER DATABASE ledgerline SET timezone = 'EST5'")
        .await
        .unwrap();
    let Node { engine, volume, server } = old;
    drop(server);
    let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
    let mut catalog = Arc::<Catalog>::default();
    CatalogCache::new(ledgerline_sql::system_catalog())
        .refresh(&mut transaction, &mut catalog)
        .await
        .unwrap();
    let keyless = Object::from(Database { decoy_key: None, ..Database::clone(catalog.database()) });
    transaction
        .put(TreeId::CATALOG, &keyless.oid().to_be_bytes(), &encode(&keyless))
        .await
        .unwrap();
    ledgerline_catalog::migrations::set_earlier_format(&mut transaction).await;
    transaction.commit().await.unwrap().wait().await.unwrap();

    // Both start as replicas, as all nodes do.
    let [first, second] = [(); 2].map(|()| Node::start(volume.replica(), volume.clone(), |_| {}));
    for node in [&first, &second] {
        until(async || connect(&node.dsn()).await.is_ok()).await;
    }
    volume.promote(&first.engine);
    until(async || salt(&first, "absent").await == salt(&second, "absent").await).await;
    let agreed = salt(&first, "absent").await;

    let third = first.replica();
    volume.promote(&third.engine);
    let zone: String = third.client().await.query_one("SHOW timezone", &[]).await.unwrap().get(0);
    assert_eq!((salt(&third, "absent").await, &*zone), (agreed, "EST5"));
}

#[tokio::test]
async fn tls_can_be_required_and_binds_the_login_to_its_channel() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key);
    let presented = Certificate { server: Arc::new(server.unwrap()), pem: made.cert.pem().into() };
    let tls = Tls { certificate: presented.into(), required: true };
    let node = Node::writer_with(|config| config.tls = Some(tls));
    assert_eq!(code(connect(&node.dsn()).await), "28000");

    let root = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&root, made.cert.pem()).unwrap();
    let dsn = format!(
        "{} sslmode=verify-ca sslrootcert={} channel_binding=require",
        node.dsn(),
        root.path().display()
    );
    let output = psql(&dsn)
        .args(["-tc", "SELECT repeat('x', 999) FROM generate_series(1, 5000)"])
        .output()
        .await
        .unwrap();
    assert_eq!(output.stdout.len(), 5_000_000, "{}", String::from_utf8_lossy(&output.stderr));

    // What is sent in the clear behind a TLS request must not pass for what follows the handshake.
    let mut raw = Raw::connect(node.server.local_addr()).await;
    assert_eq!(
        raw.exchange(&[b"\0\0\0\x08\x04\xd2\x16\x2f\0\0\0\x14\0\x03\0\0user\0admin\0\0".to_vec()])
            .await,
        "closed"
    );
}

#[tokio::test]
async fn direct_tls_selects_the_protocol_and_a_cancel_ends_it_in_good_order() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (provider, certificate) = (Arc::new(crypto_provider()), made.cert.der());
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let server = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], key)
        .unwrap();
    let presented = Certificate { server: server.into(), pem: made.cert.pem().into() };
    let tls = Tls { certificate: presented.into(), required: true };
    let node = Node::writer_with(|config| config.tls = Some(tls));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let mut client = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    client.alpn_protocols = vec![b"postgresql".into()];
    let socket = TcpStream::connect(node.server.local_addr()).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(client));
    let mut stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"postgresql"[..]));

    let mut cancel = BytesMut::new();
    frontend::cancel_request(0, 0, &mut cancel);
    stream.write_all(&cancel).await.unwrap();
    // Without `close_notify` this is an error.
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

/// Relays one connection, and returns the length of each TLS record that the server sent.
async fn record_lengths(relay: TcpListener, server: TcpStream) -> Vec<u16> {
    let (mut from_client, mut to_client) = relay.accept().await.unwrap().0.into_split();
    let (mut from_server, mut to_server) = server.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
    assert_eq!(from_server.read_u8().await.unwrap(), b'S');
    to_client.write_u8(b'S').await.unwrap();
    let (mut lengths, mut header) = (Vec::new(), [0; 5]);
    while from_server.read_exact(&mut header).await.is_ok() {
        let length = u16::from_be_bytes([header[3], header[4]]);
        lengths.push(length);
        let mut record = (&header[..]).chain((&mut from_server).take(length.into()));
        if tokio::io::copy(&mut record, &mut to_client).await.is_err() {
            break;
        }
    }
    lengths
}

#[tokio::test]
async fn no_tls_record_holds_more_than_libpq_makes_room_for() {
    /// What TLS 1.3 adds to the plain text: the content's type and the tag.
    const OVERHEAD: u16 = 1 + 16;
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key)
        .unwrap();
    let presented = Certificate { server: server.into(), pem: made.cert.pem().into() };
    let tls = Tls { certificate: presented.into(), required: true };
    let node = Node::writer_with(|config| config.tls = Some(tls));

    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = relay.local_addr().unwrap().port();
    let server = TcpStream::connect(node.server.local_addr()).await.unwrap();
    let lengths = tokio::spawn(record_lengths(relay, server));
    let dsn = format!("{} port={port} sslmode=require", node.dsn());
    let sql = "SELECT repeat('x', 999) FROM generate_series(1, 500)";
    let output = psql(&dsn).args(["-tc", sql]).output().await.unwrap();
    assert_eq!(output.stdout.len(), 500_000, "{}", String::from_utf8_lossy(&output.stderr));
    let longest = lengths.await.unwrap().into_iter().max().unwrap() - OVERHEAD;
    assert!(longest <= 8192, "a record held {longest} bytes");
}

#[tokio::test]
async fn connections_are_bounded() {
    let node = Node::writer_with(|config| config.max_connections = 2);
    let (_first, second) = (node.raw().await, node.raw().await);
    assert_eq!(code(connect(&node.dsn()).await), "53300");
    drop(second);
    until(async || connect(&node.dsn()).await.is_ok()).await;
}

#[tokio::test]
async fn the_last_connections_are_kept_for_superusers() {
    let node = Node::writer_with(|config| config.max_connections = 5);
    let mut admin = node.raw().await;
    admin.query("CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    let as_app = format!("{} user=app password=secret", node.dsn());
    let _app = connect(&as_app).await.unwrap();
    assert_eq!(code(connect(&as_app).await), "53300");
    let shown = node.raw().await.query("SHOW superuser_reserved_connections").await;
    assert_eq!(shown, "T, (3), SHOW, ready I");
}

#[tokio::test]
async fn a_client_that_does_not_log_in_is_dropped() {
    let node = Node::writer_with(|config| config.login_timeout = Duration::from_millis(50));
    for start in [&b""[..], b"\0\0\0\x14\0\x03"] {
        let mut raw = Raw::connect(node.server.local_addr()).await;
        assert_eq!(raw.exchange(&[start.to_vec()]).await, "closed");
    }
}

#[tokio::test]
async fn the_last_superuser_who_can_log_in_keeps_that_right() {
    let node = Node::writer();
    let admin = node.client().await;
    let run = async |sql: &str| admin.batch_execute(sql).await;
    run("CREATE ROLE locked SUPERUSER PASSWORD 'x'; CREATE ROLE bare SUPERUSER LOGIN")
        .await
        .unwrap();
    for change in ["NOLOGIN", "PASSWORD NULL", "PASSWORD ''", "NOSUPERUSER"] {
        assert_eq!(code(run(&format!("ALTER ROLE admin {change}")).await), "0A000", "{change}");
    }

    run("CREATE ROLE deputy SUPERUSER LOGIN PASSWORD 'x'; ALTER ROLE admin NOLOGIN").await.unwrap();
    for sql in ["ALTER ROLE deputy NOSUPERUSER", "ALTER ROLE deputy NOLOGIN", "DROP ROLE deputy"] {
        assert_eq!(code(run(sql).await), "0A000", "{sql}");
    }
    run("ALTER ROLE deputy PASSWORD 'y'; ALTER ROLE admin LOGIN; DROP ROLE deputy").await.unwrap();
    node.client().await;
}

#[tokio::test]
async fn two_superusers_cannot_be_locked_out_side_by_side() {
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        let node = Node::writer();
        let (first, second) = (node.client().await, node.client().await);
        first.batch_execute("CREATE ROLE deputy SUPERUSER LOGIN PASSWORD 'x'").await.unwrap();
        second.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}; SELECT 1")).await.unwrap();
        first.batch_execute("BEGIN; ALTER ROLE deputy NOLOGIN").await.unwrap();
        let mut late = pin!(second.batch_execute("ALTER ROLE admin NOLOGIN"));
        let waiting = "SELECT FROM pg_locks WHERE NOT granted";
        tokio::select! {
            outcome = &mut late => panic!("it did not wait: {outcome:?}"),
            () = until(async || !first.query(waiting, &[]).await.unwrap().is_empty()) => {}
        }
        first.batch_execute("COMMIT").await.unwrap();
        assert_eq!(code(late.await), if level == "READ COMMITTED" { "0A000" } else { "40001" });
        node.client().await;
    }
}

#[tokio::test]
async fn an_isolation_level_that_would_be_ignored_is_refused() {
    let node = Node::writer();
    let with = |name: &str| format!("{} options='-c {name}=serializable'", node.dsn());
    assert_eq!(code(connect(&with("transaction_isolation")).await), "25001");
    connect(&with("default_transaction_isolation")).await.unwrap();
}
