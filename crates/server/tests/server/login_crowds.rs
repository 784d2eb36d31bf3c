//! More logins at once than a node can serve within one login's time limit.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::join_all;
use ledgerline_host::real::crypto_provider;
use ledgerline_server::{Certificate, Tls};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use rand::prelude::*;
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::node::{Node, PASSWORD, USER, ask};
use crate::raw::{Raw, message, query};

const CROWD: usize = 200;
/// The crowd's handshakes together take twice the limit.
const HANDSHAKE: Duration = Duration::from_millis(30);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Makes each handshake as slow as on a node that is short of CPU.
#[derive(Debug)]
struct Starved;

impl rustls::KeyLog for Starved {
    fn log(&self, label: &str, _: &[u8], _: &[u8]) {
        // The lock stands for one core, which a loop that changes its thread cannot get round.
        static CORE: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        if label == "SERVER_HANDSHAKE_TRAFFIC_SECRET" {
            let _core = CORE.lock();
            std::thread::sleep(HANDSHAKE);
        }
    }
}

async fn receive(stream: &mut (impl AsyncRead + Unpin), wanted: u8) -> Option<Vec<u8>> {
    loop {
        let kind = stream.read_u8().await.ok()?;
        let mut body = vec![0; stream.read_u32().await.ok()? as usize - 4];
        stream.read_exact(&mut body).await.ok()?;
        if kind == wanted {
            return Some(body);
        }
    }
}

async fn log_in(mut socket: TcpStream, connector: TlsConnector, asks_first: bool) -> Option<()> {
    let mut out = BytesMut::new();
    if asks_first {
        frontend::ssl_request(&mut out);
        socket.write_all(&out.split()).await.ok()?;
        socket.read_u8().await.ok()?;
    }
    let mut stream = connector.connect("localhost".try_into().unwrap(), socket).await.ok()?;
    let mut scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
    frontend::startup_message([("user", USER), ("database", "ledgerline")], &mut out).unwrap();
    frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), &mut out).unwrap();
    stream.write_all(&out).await.ok()?;
    receive(&mut stream, b'R').await?;
    scram.update(&receive(&mut stream, b'R').await?[4..]).unwrap();
    stream.write_all(&message(b'p', scram.message())).await.ok()?;
    receive(&mut stream, b'Z').await.map(drop)
}

/// Starts a node whose handshakes are slow, and returns it with a connector that trusts it.
fn starved_node(max_sockets: usize) -> (Node, TlsConnector) {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (provider, certificate) = (Arc::new(crypto_provider()), made.cert.der());
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], key)
        .unwrap();
    server.key_log = Arc::new(Starved);
    let presented = Certificate { server: server.into(), pem: made.cert.pem().into() };
    let node = Node::writer_with(|config| {
        config.tls = Some(Tls { certificate: presented.into(), required: false });
        config.login_timeout = LOGIN_TIMEOUT;
        config.max_sockets = max_sockets;
    });
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let mut client = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    client.resumption = rustls::client::Resumption::disabled();
    (node, TlsConnector::from(Arc::new(client)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_all_gets_in_past_silent_clients_while_statements_and_cancels_go_on() {
    let (node, connector) = starved_node(usize::MAX);
    let (payer, mut sleeper) = (node.client().await, node.raw().await);
    sleeper.send(&query("SELECT pg_sleep(600)")).await;
    node.until_statements(1).await;

    let (mut random, address) = (StdRng::seed_from_u64(1), node.server.local_addr());
    let (mut silent, mut logins) = (Vec::new(), Vec::new());
    for _ in 0..CROWD {
        let beginnings = [&b""[..], b"\x16", b"\0\0\0\x14\0\x03", b"\0\0\0\x08\x04\xd2\x16\x2f"];
        let mut stalled = Raw::connect(address).await;
        stalled.send(beginnings.choose(&mut random).unwrap()).await;
        silent.push(stalled);
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        logins.push(tokio::spawn(log_in(socket, connector.clone(), random.random())));
    }
    assert_eq!(ask(&payer, "SELECT 1").await, "1");
    sleeper.cancel(sleeper.key).await;
    assert!(sleeper.replies().await.contains("57014"));

    let admitted = join_all(logins).await.into_iter().filter_map(Result::unwrap).count();
    assert_eq!(admitted, CROWD);
    for mut stalled in silent {
        assert_eq!(stalled.replies().await, "closed");
    }
}

/// This fails for now, since a full port accepts nobody while its logins are behind.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the cancel waited")]
async fn a_cancel_passes_a_crowd_that_fills_the_port() {
    let (node, connector) = starved_node(CROWD / 2);
    let mut sleeper = node.raw().await;
    sleeper.send(&query("SELECT pg_sleep(600)")).await;
    node.until_statements(1).await;
    let at_first = node.server.password_requests();
    for number in 0..CROWD + CROWD / 4 {
        // The node falls behind with those that fit, before the rest come.
        while number == CROWD / 2 && node.server.password_requests() == at_first {
            tokio::time::sleep(HANDSHAKE).await;
        }
        let socket = TcpStream::connect(node.server.local_addr()).await.unwrap();
        tokio::spawn(log_in(socket, connector.clone(), false));
    }
    let before = node.server.password_requests();
    sleeper.cancel(sleeper.key).await;
    assert!(sleeper.replies().await.contains("57014"));
    let served = node.server.password_requests() - before;
    assert!(served < CROWD as u64 / 4, "the cancel waited for {served} logins");
}
