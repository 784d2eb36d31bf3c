//! Certificates that are revoked while the cluster runs.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use ledgerline_host::Link;
use ledgerline_host::real::{self, Tls};
use ledgerline_protocol::message::{Request, RequestBody};
use ledgerline_protocol::{NodeId, View, codec};
use ledgerline_testbed::{Cluster, Etcd, Site, complaint, http, ledgerline, succeed, until};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

fn certs(secrets: &Path, flags: &str) -> Command {
    let mut command = ledgerline(&format!("certs {flags} --out"));
    command.arg(secrets).current_dir(secrets.parent().unwrap());
    command
}

/// A link from somebody who has a certificate, and who takes no notice of any list.
struct Holder(Link, UnboundedReceiver<()>);

impl Holder {
    fn dial(secrets: &Path, own: &Path, address: &str) -> Self {
        let files = [secrets.join("ca.pem"), own.join("node.pem"), own.join("node.key")];
        let [authority, certificate, key] = files.map(|path| fs::read(path).unwrap());
        let tls = Tls::from_pem(&authority, &certificate, &key).unwrap();
        let (sender, replies) = unbounded_channel();
        let inbox = Arc::new(move |_: &Link, _| _ = sender.send(()));
        Self(real::host(Some(tls.into())).network.dial(address, inbox), replies)
    }

    async fn is_answered(&mut self) -> bool {
        let to = NodeId(0);
        self.0.send(codec::encode(&Request {
            to,
            view: View::default(),
            body: RequestBody::Describe,
        }));
        self.gets_reply().await
    }

    /// As [`Self::is_answered`], for a node of any role.
    async fn is_open(&mut self) -> bool {
        self.0.send(b"\xff[1,{\"Report\":{\"history\":false}}]"[..].into());
        self.gets_reply().await
    }

    async fn gets_reply(&mut self) -> bool {
        let outcome = async || match self.1.try_recv() {
            Ok(()) => Some(true),
            Err(_) => self.0.is_broken().then_some(false),
        };
        until("the node answers or hangs up", outcome).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_loses_its_links_for_good_and_payments_go_on_through_a_failover() {
    let site = Site::reserve().await;
    let (secrets, leaked) = (site.path("cluster/secrets"), site.path("leaked"));
    fs::create_dir_all(secrets.parent().unwrap()).unwrap();
    for flags in ["", "--machine laptop", "--machine desk"] {
        succeed(&mut certs(&secrets, flags)).await;
    }
    let [laptop, desk] = ["laptop", "desk"].map(|name| secrets.join("machines").join(name));
    fs::create_dir(&leaked).unwrap();
    for name in ["node.pem", "node.key"] {
        fs::copy(secrets.join(name), leaked.join(name)).unwrap();
    }
    let etcd = Etcd::start(&site, Some(&secrets));
    let flags = format!("--storage-nodes 6 --replicas 1 --groups 8 --etcd {}", etcd.urls);
    let cluster = Cluster::up_at(site, &flags).await;
    let load = cluster.pay("").await;
    let status = cluster.until_healthy().await;
    let until_all_log = async |text: &str| {
        let all_have = || status.nodes.iter().all(|node| cluster.log(&node.name).contains(text));
        until(text, async || all_have().then_some(())).await;
    };
    let dial = |own: &Path| Holder::dial(&secrets, own, &status.node("store-a1").address);
    let etcd_admits = async |own: &Path| {
        let url = format!("{}/version", etcd.urls.split(',').next().unwrap());
        let files = [secrets.join("ca.pem"), own.join("node.pem"), own.join("node.key")];
        let [authority, certificate, key] = files.each_ref().map(|path| path.to_str().unwrap());
        http(&url, &["--cacert", authority, "--cert", certificate, "--key", key]).await.0 == 200
    };
    let [mut of_laptop, mut of_desk, mut of_thief] = [&laptop, &desk, &leaked].map(|own| dial(own));
    for holder in [&mut of_laptop, &mut of_desk, &mut of_thief] {
        assert!(holder.is_answered().await);
    }
    assert!(etcd_admits(&laptop).await);

    succeed(&mut certs(&secrets, "--revoke secrets/machines/laptop/node.pem")).await;
    until("the open link ends", async || of_laptop.0.is_broken().then_some(())).await;
    assert!(!dial(&laptop).is_answered().await && !etcd_admits(&laptop).await);
    assert!(of_desk.is_answered().await && of_thief.is_answered().await);
    let older = fs::read(secrets.join("revoked.crl")).unwrap();

    // The nodes' own links were opened with the certificate that has leaked.
    assert!(complaint(&mut certs(&secrets, "--revoke secrets/node.pem")).await.contains("in use"));
    succeed(&mut certs(&secrets, "")).await;
    until_all_log("reloaded certificates").await;
    succeed(&mut certs(&secrets, "--revoke secrets/replaced.pem")).await;
    until_all_log("total=2").await;
    until("the open link ends", async || of_thief.0.is_broken().then_some(())).await;
    assert!(!etcd_admits(&leaked).await && etcd_admits(&desk).await);
    load.until_more(200).await;

    let newest = fs::read(secrets.join("revoked.crl")).unwrap();
    for (list, why) in [(&older[..], "out of date"), (&newest[..99], "damaged")] {
        fs::write(secrets.join("revoked.crl"), list).unwrap();
        until_all_log(why).await;
        assert!(!dial(&leaked).is_answered().await && dial(&desk).is_answered().await);
    }
    fs::write(secrets.join("revoked.crl"), newest).unwrap();
    let writer = cluster.until_healthy().await.writer().name.clone();
    cluster.kill(&[&writer, "store-a1"]).await;
    cluster.start(&["store-a1"]).await;
    load.until_more(200).await;
    until("the node is back", async || dial(&desk).is_answered().await.then_some(())).await;
    assert!(!dial(&leaked).is_answered().await);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_restart_on_an_older_list_or_on_none_still_refuse_a_revoked_certificate() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 2").await;
    let secrets = cluster.dir.join("secrets");
    let (list, laptop) = (secrets.join("revoked.crl"), secrets.join("machines/laptop"));
    let older = fs::read(&list).unwrap();
    succeed(&mut certs(&secrets, "--machine laptop")).await;
    succeed(&mut certs(&secrets, "--revoke secrets/machines/laptop/node.pem")).await;
    let nodes = cluster.until_healthy().await.nodes;
    let remembers = |name: &str| cluster.data(name).join("revoked").exists();
    let keepers = || nodes.iter().filter(|node| !node.name.starts_with("db-"));
    let all_remember = async || keepers().all(|node| remembers(&node.name)).then_some(());
    until("each directory has the revocation", all_remember).await;
    for is_missing in [false, true] {
        cluster.run("down").await;
        if is_missing { fs::remove_file(&list) } else { fs::write(&list, &older) }.unwrap();
        cluster.run("up --detach").await;
        for node in &nodes {
            assert!(
                Holder::dial(&secrets, &secrets, &node.address).is_open().await,
                "{}",
                node.name
            );
            assert!(
                !Holder::dial(&secrets, &laptop, &node.address).is_open().await,
                "{}",
                node.name
            );
        }
        cluster
            .until_status("the list is missed", |it| it.complaints().contains("out of date"))
            .await;
    }
}

/// An HTTPS connection that is kept open between requests.
struct Browser(BufReader<TlsStream<TcpStream>>);

impl Browser {
    async fn connect(secrets: &Path, port: u16) -> Option<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(secrets.join("ca.pem")).unwrap()).unwrap();
        let config = rustls::ClientConfig::builder_with_provider(real::crypto_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let socket = TcpStream::connect(("127.0.0.1", port)).await.ok()?;
        let name = real::NODE_NAME.try_into().unwrap();
        let stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await.ok()?;
        Some(Self(BufReader::new(stream)))
    }

    fn certificate(&self) -> &CertificateDer<'static> {
        &self.0.get_ref().get_ref().1.peer_certificates().unwrap()[0]
    }

    async fn is_answered(&mut self) -> bool {
        let request = b"HEAD /metrics HTTP/1.1\r\nHost: node\r\n\r\n";
        let (mut head, mut is_open) = (String::new(), self.0.write_all(request).await.is_ok());
        while is_open && !head.ends_with("\r\n\r\n") {
            is_open = self.0.read_line(&mut head).await.is_ok_and(|length| length > 0);
        }
        is_open
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_https_connection_outlasts_a_renewal_and_ends_when_its_certificate_is_revoked() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    let (port, secrets) = (cluster.site.spare_port(2), cluster.dir.join("secrets"));
    let meta = cluster.status().await.node("meta").address.clone();
    // HTTP has TLS only if it listens beyond loopback.
    let mut db = ledgerline(&format!(
        "db --name exposed --zone b --meta {meta} --listen 127.0.0.1:{port} --http 0.0.0.0:{} --sql 127.0.0.1:{}",
        port + 1,
        port + 2
    ));
    db.arg("--secrets").arg(&secrets).stderr(Stdio::null());
    let _db = db.kill_on_drop(true).spawn().unwrap();
    cluster.until_status("it has joined", |status| status.with_role("replica").len() == 1).await;
    let mut old = until("it serves", async || Browser::connect(&secrets, port + 1).await).await;

    // Idle connections are closed, so both go on asking.
    succeed(&mut certs(&secrets, "")).await;
    let renewed = async || {
        assert!(old.is_answered().await);
        let new = Browser::connect(&secrets, port + 1).await?;
        (new.certificate() != old.certificate()).then_some(new)
    };
    let mut new = until("the new certificate is presented", renewed).await;
    succeed(&mut certs(&secrets, "--revoke secrets/replaced.pem")).await;
    let has_ended = async || {
        assert!(new.is_answered().await);
        (!old.is_answered().await).then_some(())
    };
    until("the old connection ends", has_ended).await;
    assert!(new.is_answered().await);
}
