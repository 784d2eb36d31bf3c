//! What a gateway's certificate and its tickets allow, and what they do not.

use std::future::poll_fn;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_host::real::{NODE_NAME, Tls};
use ledgerline_link::{
    Channel, Conversation, LINK_REQUEST, Link, Opening, Outcome, Position, Purpose, Side,
};
use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_testbed::{
    Cluster, Site, complaint, connect, ledgerline, metric, query, succeed, until,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Config, NoTls};

use super::{SMALL, gateway_metric};

/// Trusts the authority in `secrets`, and presents the certificate and key at `own`.
pub fn identity(secrets: &Path, own: &Path) -> Tls {
    let read = |path| std::fs::read::<std::path::PathBuf>(path).unwrap();
    let [certificate, key] = ["pem", "key"].map(|kind| read(own.with_extension(kind)));
    Tls::from_pem(&read(secrets.join("ca.pem")), &certificate, &key).unwrap()
}

/// Opens a link as a gateway would. Gives `None` if the node refuses it.
pub async fn link(port: u16, tls: &Tls) -> Option<Arc<Link>> {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    socket.write_all(&[8, LINK_REQUEST].map(i32::to_be_bytes).concat()).await.unwrap();
    assert_eq!(socket.read_u8().await.unwrap(), b'S');
    let (stream, link) = (tls.meet_node(socket).await.ok()?.0, Link::new(Side::Gateway));
    let driven = link.clone();
    tokio::spawn(async move { driven.drive(stream, drop).await });
    Some(link)
}

/// Sends all that `conversation` has, and gives it the next bytes from the node.
pub async fn exchange(channel: &Channel, conversation: &mut Conversation) -> Option<Outcome> {
    while let bytes @ [_, ..] = conversation.sendable() {
        conversation.mark_sent(poll_fn(|task| channel.poll_send(task, bytes)).await.unwrap());
    }
    let mut received = Vec::new();
    assert!(poll_fn(|task| channel.poll_receive(task, &mut received)).await.unwrap() > 0);
    conversation.handle_replies(&received).unwrap()
}

/// Logs in through `link`, and returns the bytes with which the session would be resumed.
async fn state_after_login(link: &Arc<Link>, opening: &Opening, config: Config) -> Vec<u8> {
    log_in(link, opening, config).await.1
}

/// The same, with the channel on which the session goes on.
pub async fn log_in(link: &Arc<Link>, opening: &Opening, config: Config) -> (Channel, Vec<u8>) {
    let (channel, mut conversation) = converse(link, opening, config).await;
    conversation.resume();
    (channel, conversation.sendable().to_vec())
}

pub async fn converse(
    link: &Arc<Link>,
    opening: &Opening,
    config: Config,
) -> (Channel, Conversation) {
    let (near, mut far) = tokio::io::duplex(1 << 16);
    let _client = tokio::spawn(async move { config.connect_raw(near, NoTls).await });
    let (channel, mut conversation) = (link.open(opening), Conversation::default());
    while conversation.position() != Position::Free {
        far.write_all(&conversation.replies.split()).await.unwrap();
        if conversation.key.is_none() {
            conversation.requests.reserve(1 << 12);
            far.read_buf(&mut conversation.requests).await.unwrap();
        }
        exchange(&channel, &mut conversation).await;
    }
    (channel, conversation)
}

/// Says whether the node takes the session up.
pub async fn resumes(link: &Arc<Link>, opening: &Opening, state: &[u8]) -> bool {
    let channel = link.open(&Opening { resumes: true, ..opening.clone() });
    assert_eq!(poll_fn(|task| channel.poll_send(task, state)).await.unwrap(), state.len());
    let mut received = Vec::new();
    poll_fn(|task| channel.poll_receive(task, &mut received)).await.unwrap();
    received[0] != b'E'
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_is_neither_a_node_nor_a_role_that_has_not_logged_in_through_it() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    query(
        &cluster.writer().await,
        "CREATE ROLE teller LOGIN PASSWORD 'secret'; CREATE ROLE keeper SUPERUSER LOGIN",
    )
    .await
    .unwrap();
    let (ours, theirs) = (cluster.dir.join("secrets"), cluster.site.path("their-secrets"));
    succeed(ledgerline("certs --hosts db.example --out").arg(&theirs)).await;
    for (secrets, name) in [(&ours, "one"), (&ours, "two"), (&theirs, "one")] {
        succeed(ledgerline(&format!("certs --gateway {name} --out")).arg(secrets)).await;
    }
    for host in ["db.example", "DB.example", "node.ledgerline", "*.example"] {
        let said = complaint(
            ledgerline(&format!("certs --gateway one --hosts {host} --out")).arg(&theirs),
        )
        .await;
        assert!(said.contains("could pose as a node"), "{said}");
    }
    let certs = |flags: &str| {
        let mut command = ledgerline(&format!("certs {flags} --out"));
        command.arg(&theirs);
        command
    };
    succeed(&mut certs("--hosts *.db.example,2001:db8::1")).await;
    succeed(&mut certs("--gateway one --hosts one.app.example")).await;
    for flags in [
        "--gateway one --hosts one.db.example",
        "--gateway one --hosts 2001:0db8:0::1",
        "--hosts *.app.example",
        "--machine db-9 --hosts ONE.app.example",
    ] {
        let said = complaint(&mut certs(flags)).await;
        assert!(said.contains("could pose as a node"), "{flags}: {said}");
    }

    // Its certificate opens no node port, and no other certificate opens a link.
    let gateway =
        |secrets: &Path, name| identity(&ours, &secrets.join(format!("gateways/{name}/gateway")));
    for node in &cluster.status().await.nodes {
        assert!(!crate::access::is_answered(gateway(&ours, "one"), &node.address).await);
    }
    let storage = cluster.status().await.node("store-a1").address.clone();
    assert!(crate::access::is_answered(identity(&ours, &ours.join("node")), &storage).await);
    let mut config: Config = cluster.dsn.parse().unwrap();
    let port = config.get_ports()[0];
    assert!(link(port, &gateway(&theirs, "one")).await.is_none());
    assert!(link(port, &identity(&ours, &ours.join("node"))).await.is_none());

    let (one, two) = (
        link(port, &gateway(&ours, "one")).await.unwrap(),
        link(port, &gateway(&ours, "two")).await.unwrap(),
    );
    let client = "192.0.2.7:51234".parse().unwrap();
    let opening = Opening {
        session: 7,
        client,
        is_secure: false,
        purpose: Purpose::Writes,
        resumes: false,
        attempt: 0,
    };
    config.user("teller").password("secret");
    let state = state_after_login(&one, &opening, config).await;
    assert!(resumes(&one, &opening, &state).await);
    assert!(!resumes(&two, &opening, &state).await);
    assert!(!resumes(&one, &Opening { session: 8, ..opening.clone() }, &state).await);
    assert!(
        !resumes(
            &one,
            &Opening { client: "192.0.2.8:51234".parse().unwrap(), ..opening.clone() },
            &state
        )
        .await
    );
    let name = state.windows(6).position(|bytes| bytes == b"teller").unwrap();
    assert!(
        !resumes(&one, &opening, &[&state[..name], b"keeper", &state[name + 6..]].concat()).await
    );
    for at in 4..state.len() {
        let mut altered = state.clone();
        altered[at] ^= 1;
        assert!(!resumes(&one, &opening, &altered).await, "byte {at}");
    }
    let line = "peer=192.0.2.7 port=51234";
    until("the refusals are logged", async || cluster.log("db-1").contains(line).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_reads_only_a_few_large_states_at_once_and_small_ones_pass_them() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let secrets = cluster.dir.join("secrets");
    succeed(ledgerline("certs --gateway one --out").arg(&secrets)).await;
    let config: Config = cluster.dsn.parse().unwrap();
    let tls = identity(&secrets, &secrets.join("gateways/one/gateway"));
    let link = link(config.get_ports()[0], &tls).await.unwrap();
    let client = "192.0.2.7:51234".parse().unwrap();
    let opening = Opening {
        session: 7,
        client,
        is_secure: false,
        purpose: Purpose::Writes,
        resumes: false,
        attempt: 0,
    };
    let state = state_after_login(&link, &opening, config).await;

    // Each announces 8 MB, and stops after 1.
    let unfinished = [&8_000_000u32.to_be_bytes()[..], &[0; 1 << 20]].concat();
    let channels =
        Vec::from_iter((0..40).map(|_| link.open(&Opening { resumes: true, ..opening.clone() })));
    let mut sends = FuturesUnordered::from_iter(channels.iter().map(async |channel| {
        let mut rest = &unfinished[..];
        while !rest.is_empty() {
            rest = &rest[poll_fn(|task| channel.poll_send(task, rest)).await.unwrap()..];
        }
    }));
    assert_eq!(sends.by_ref().take(16).count().await, 16);
    assert!(resumes(&link, &opening, &state).await);
    assert!(tokio::time::timeout(Duration::from_millis(500), sends.next()).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_sessions_and_a_revocation_ends_them() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let secrets = cluster.dir.join("secrets");
    let old = cluster.writer().await;
    let own_port = "SELECT client_port FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    let port = query(&old, own_port).await.unwrap();

    succeed(ledgerline("certs --gateway gateway --out").arg(&secrets)).await;
    let threads = gateway_metric(&cluster, "threads").await;
    let has_links = async |each: f64| {
        let status = cluster.status().await;
        (metric(status.node("db-1"), "links").await == each * threads).then_some(())
    };
    until("the new certificate has links too", async || has_links(2.0).await).await;
    let new = connect(&cluster.dsn).await.unwrap();
    cluster.run("switchover").await;
    assert_eq!(query(&old, own_port).await.unwrap(), port);
    assert_ne!(query(&new, own_port).await.unwrap(), port);

    let replaced = secrets.join("gateways/gateway/replaced.pem");
    succeed(ledgerline("certs --out").arg(&secrets).arg("--revoke").arg(replaced)).await;
    until("the old certificate's links have ended", async || has_links(1.0).await).await;
    until("its session has ended", async || query(&old, "SELECT 1").await.err()).await;
    assert_eq!(query(&new, "SELECT 1").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_the_links_that_were_opened_after_the_authorities_changed() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 0")).await;
    let (secrets, next) = (cluster.dir.join("secrets"), cluster.site.path("next"));
    let (session, threads) = (cluster.writer().await, gateway_metric(&cluster, "threads").await);
    let until_links = async |each: f64| {
        let has_links = async || gateway_metric(&cluster, "links").await == each * threads;
        until(&format!("each thread has {each} links"), async || has_links().await.then_some(()))
            .await;
    };
    succeed(ledgerline("certs --out").arg(&next)).await;
    let both = [&secrets, &next].map(|it| std::fs::read_to_string(it.join("ca.pem")).unwrap());
    std::fs::write(secrets.join("gateways/gateway/ca.pem"), both.concat()).unwrap();
    until_links(2.0).await;
    cluster.kill(&["db-1"]).await;
    until_links(0.0).await;
    cluster.start(&["db-1"]).await;
    query(&session, "BEGIN").await.unwrap();

    succeed(ledgerline("certs --gateway gateway --out").arg(&secrets)).await;
    until_links(2.0).await;
    query(&session, "COMMIT").await.unwrap();
    drop(session);
    until_links(1.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_commands_do_not_take_a_gateway_for_a_node() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 0")).await;
    let psql = || cluster.command("psql");
    assert_eq!(succeed(psql().args(["--", "-XAtc", "SELECT 1"])).await.trim(), "1");
    let status = cluster.status().await;
    let dsns = [status.writer().dsn.clone().unwrap(), cluster.dsn.clone()];
    let [node, gateway] = dsns.each_ref().map(|dsn| dsn.parse::<Config>().unwrap().get_ports()[0]);
    let to = |port: u16| ["--", "-XAtc", "SELECT 1", "-p", &port.to_string()].map(str::to_owned);
    succeed(psql().args(to(node)).args(["-h", "127.0.0.1"])).await;
    let said = complaint(psql().args(to(gateway))).await;
    assert!(said.contains("does not match host name"), "{said}");

    // This is how `import` logs in.
    let authority = cluster.dir.join("secrets/ca.pem");
    for (dsn, is_node) in dsns.iter().zip([true, false]) {
        let info = ConnInfo::parse(dsn)
            .unwrap()
            .only_servers_named(NODE_NAME, authority.to_str().unwrap());
        assert_eq!(Connection::open(&info, Mode::Sql).await.is_ok(), is_node);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_who_never_finish_their_logins_take_no_place_from_a_client() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0 --no-tls").await;
    let node = cluster.dsn.parse::<Config>().unwrap().get_ports()[0];
    let port = cluster.site.spare_port(3);
    let flags = format!("gateway --threads 1 --listen 127.0.0.1:{port} --nodes 127.0.0.1:{node}");
    let (gateway, mut limited) = (ledgerline(&flags), tokio::process::Command::new("prlimit"));
    limited
        .arg("--nofile=64")
        .arg(gateway.as_std().get_program())
        .args(gateway.as_std().get_args());
    let _gateway = limited.kill_on_drop(true).spawn().unwrap();

    // So few open files leave 30 places.
    let mut strangers = Vec::new();
    for _ in 0..40 {
        let dial = async || TcpStream::connect(("127.0.0.1", port)).await.ok();
        let mut socket = until("the gateway listens", dial).await;
        socket.write_all(b"\0\0\0\x10\0\x03\0\0user\0x\0\0").await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'R');
        strangers.push(socket);
    }
    connect(&cluster.dsn.replace(&format!(":{node}"), &format!(":{port}"))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_refuses_authorities_that_did_not_sign_its_certificate() {
    let site = Site::reserve().await;
    let [ours, theirs] = ["ours", "theirs"].map(|name| site.path(name));
    for (flags, secrets) in [("", &ours), ("", &theirs), ("--gateway one", &ours)] {
        succeed(ledgerline(&format!("certs {flags} --out")).arg(secrets)).await;
    }
    let own = ours.join("gateways/one");
    std::fs::copy(theirs.join("ca.pem"), own.join("ca.pem")).unwrap();
    let [port, node] = [3, 0].map(|number| site.spare_port(number));
    let flags = format!("gateway --listen 127.0.0.1:{port} --nodes 127.0.0.1:{node} --secrets");
    let said = complaint(ledgerline(&flags).arg(own)).await;
    assert!(said.contains("not a gateway's certificate from ca.pem"), "{said}");
}
