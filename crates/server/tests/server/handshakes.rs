//! A stranger's work stays off the event loops that run statements.

use std::sync::Arc;

use ledgerline_host::real::crypto_provider;
use ledgerline_server::{Certificate, Tls};
use parking_lot::Mutex;
use rustls::pki_types::PrivateKeyDer;

use crate::node::{Node, psql};

/// The names of the threads on which a handshake has derived a key.
#[derive(Debug, Default)]
struct Threads(Mutex<Vec<String>>);

impl rustls::KeyLog for Threads {
    fn log(&self, _: &str, _: &[u8], _: &[u8]) {
        self.0.lock().push(std::thread::current().name().unwrap().to_owned());
    }
}

#[tokio::test]
async fn handshakes_do_not_run_on_the_loops_that_run_statements() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.key_pair.serialize_der().into());
    let mut server = rustls::ServerConfig::builder_with_provider(Arc::new(crypto_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key)
        .unwrap();
    let threads = Arc::new(Threads::default());
    server.key_log = threads.clone();
    let presented = Certificate { server: server.into(), pem: made.cert.pem().into() };
    let tls = Tls { certificate: presented.into(), required: true };
    let node = Node::writer_with(|config| config.tls = Some(tls));

    let dsn = format!("{} sslmode=require", node.dsn());
    assert_eq!(psql(&dsn).args(["-tc", "SELECT 1"]).output().await.unwrap().stdout, b"1\n");
    let mut names = threads.0.lock().clone();
    names.dedup();
    assert_eq!(names, ["sql-login"]);
}
