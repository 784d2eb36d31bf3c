//! Each way in, tried from outside without the right credential.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::real::Tls;
use ledgerline_host::{Link, real};
use ledgerline_log::Epoch;
use ledgerline_protocol::message::{Fence, Reply, Request, RequestBody};
use ledgerline_protocol::{History, NodeId, View, codec};
use ledgerline_testbed::{
    Cluster, Etcd, Node, PATIENCE, Site, complaint, connect, http, ledgerline, query, run, succeed,
    until,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::sync::mpsc::UnboundedSender;
use tokio_postgres::Client;

/// Trusts the servers of one authority, and presents a certificate from another.
fn identity(trusted: &Path, own: &Path) -> Tls {
    let read = |folder: &Path, name| std::fs::read(folder.join(name)).unwrap();
    Tls::from_pem(&read(trusted, "ca.pem"), &read(own, "node.pem"), &read(own, "node.key")).unwrap()
}

/// The node's reply, or `None` if it hung up.
async fn ask(tls: Option<Tls>, address: &str, request: &Request) -> Option<Reply> {
    let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
    let link = real::host(tls.map(Into::into))
        .network
        .dial(address, Arc::new(move |_: &Link, reply| drop(sender.send(reply))));
    link.send(codec::encode(request));
    let outcome = async || match replies.try_recv() {
        Ok(reply) => Some(codec::decode(&reply).ok()),
        Err(_) => link.is_broken().then_some(None),
    };
    until("the node answers or hangs up", outcome).await
}

/// Says whether a node takes a request from whoever has this certificate.
pub async fn is_answered(tls: Tls, address: &str) -> bool {
    let describe = Request { to: NodeId(0), view: View::default(), body: RequestBody::Describe };
    ask(Some(tls), address, &describe).await.is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_without_the_certificate_cannot_talk_to_a_node_or_raise_an_epoch() {
    let cluster = Cluster::up("--replicas 1").await;
    let (ours, theirs) = (cluster.dir.join("secrets"), cluster.site.path("their-secrets"));
    succeed(ledgerline("certs --out").arg(&theirs)).await;
    let status = cluster.status().await;
    let describe = Request { to: NodeId(0), view: View::default(), body: RequestBody::Describe };
    let member = || Some(identity(&ours, &ours));
    let node = &status.node("store-a1").address;
    let Reply { from, view, .. } =
        ask(member(), node, &describe).await.expect("a member is answered");

    let body =
        RequestBody::Fence(Fence { attempt: 0, history: History::default(), layout_version: 0 });
    let fence = Request { to: from, view: View { epoch: Epoch(1000), ..view }, body };
    for stranger in [None, Some(identity(&ours, &theirs))] {
        for node in &status.nodes {
            assert!(ask(stranger.clone(), &node.address, &describe).await.is_none());
        }
        assert!(ask(stranger, node, &fence).await.is_none());
    }
    assert!(ask(member(), node, &describe).await.unwrap().view.epoch < Epoch(1000));

    let meta = &status.node("meta").address;
    for command in ["switchover", "drain store-a1", "vouch store-a1"] {
        let output =
            run(ledgerline(&format!("{command} --meta {meta} --secrets")).arg(&theirs)).await;
        assert!(!output.status.success());
    }
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_needs_the_password_and_the_server_proves_itself() {
    let cluster = Cluster::up("--replicas 1").await;
    let authority = cluster.dir.join("secrets/ca.pem");
    for dsn in cluster.status().await.nodes.iter().filter_map(|node| node.dsn.as_ref()) {
        let psql = |dsn: &str| {
            let mut psql = Command::new("psql");
            psql.args(["-XAtw", "-c", "SELECT 1", dsn]).env("PGSSLMODE", "verify-full");
            psql.env("PGSSLROOTCERT", &authority).env("PGCHANNELBINDING", "require");
            psql
        };
        assert_eq!(succeed(&mut psql(dsn)).await, "1\n");
        let refused = run(&mut psql(&dsn.replace(&cluster.secret("password"), "guess"))).await;
        assert!(
            String::from_utf8_lossy(&refused.stderr).contains("password authentication failed")
        );
    }
    assert!(cluster.log("db-1").contains("a login failed peer=127.0.0.1"));
    assert_eq!(succeed(cluster.command("psql").args(["--", "-XAtc", "SELECT 2"])).await, "2\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_are_private_and_reach_no_log_argument_or_page() {
    let cluster = Cluster::up("").await;
    let (password, token) = (cluster.secret("password"), cluster.secret("console-token"));
    query(&cluster.writer().await, &format!("SELECT '{password}'::int")).await.unwrap_err();
    for file in std::fs::read_dir(cluster.dir.join("secrets")).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let status = cluster.status().await;
    let api = format!("{}api/status", status.writer().http);
    assert_eq!(http(&api, &[]).await, (401, String::new()));
    assert_eq!(http(&api, &["-H", &format!("Authorization: Bearer {password}")]).await.0, 401);
    let (code, page) = http(&api, &["-H", &format!("Authorization: Bearer {token}")]).await;
    assert_eq!(code, 200);

    let mut public = page + &cluster.run("status").await;
    for node in &status.nodes {
        assert!(node.address.starts_with("127.0.0.1:"));
        public += &cluster.log(&node.name);
        public += &std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap();
        public += &http(&format!("{}metrics", node.http), &[]).await.1;
    }
    assert!(
        !public.contains(&password) && !public.contains(&token) && !public.contains("PRIVATE KEY")
    );

    std::fs::set_permissions(
        cluster.dir.join("secrets/node.key"),
        PermissionsExt::from_mode(0o644),
    )
    .unwrap();
    assert!(complaint(&mut cluster.command("status")).await.contains("chmod 600"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_never_logs_in_is_dropped() {
    let cluster = Cluster::up("--replicas 0").await;
    // The writer's SQL, node and HTTP ports.
    let waits = (0..3).map(|offset| cluster.site.first_port + offset).map(|port| async move {
        let mut socket = tokio::net::TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        tokio::time::timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.is_ok()
    });
    assert_eq!(futures::future::join_all(waits).await, [true; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unauthenticated_client_that_fills_every_listener_shuts_nobody_out() {
    let cluster = Cluster::up("--replicas 0").await;
    let writer = cluster.status().await.writer().clone();
    // More than either port has places for.
    let crowd = async |port| {
        let mut held = Vec::new();
        for _ in 0..2500 {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            held.push(socket.connect(([127, 0, 0, 1], port).into()).await.unwrap());
        }
        held
    };
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();

    let held = crowd(cluster.site.first_port + 1).await;
    assert!(cluster.status().await.node(&writer.name).up);
    drop(held);
    let _held = crowd(cluster.site.first_port + 2).await;
    assert_eq!(http(&format!("{}metrics", writer.http), &[]).await.0, 200);
}

#[tokio::test]
async fn a_renewed_certificate_keeps_its_hosts_and_its_authority() {
    let secrets = tempfile::tempdir().unwrap();
    let read = |name| std::fs::read_to_string(secrets.path().join(name)).unwrap();
    succeed(ledgerline("certs --hosts etcd.example --out").arg(secrets.path())).await;
    let (authority, key) = (read("ca.pem"), read("node.key"));
    succeed(ledgerline("certs --hosts db.example --out").arg(secrets.path())).await;
    assert!(read("ca.pem") == authority && read("node.key") != key);
    for host in ["etcd.example", "db.example"] {
        let mut openssl = Command::new("openssl");
        openssl.args(["verify", "-CAfile", "ca.pem", "-verify_hostname", host, "node.pem"]);
        succeed(openssl.current_dir(secrets.path())).await;
    }
}

#[tokio::test]
async fn listening_beyond_loopback_without_tls_takes_an_explicit_flag() {
    for arguments in [
        "meta --data unused --listen 192.0.2.1:7400",
        "storage --name s --zone a --data unused --meta 127.0.0.1:1 --http 0.0.0.0:7401",
        "db --name d --zone a --meta 127.0.0.1:1 --sql 0.0.0.0:5432",
        "db --name d --zone a --etcd http://192.0.2.1:2379",
    ] {
        assert!(complaint(&mut ledgerline(arguments)).await.contains("--insecure"), "{arguments}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn beyond_loopback_sql_and_http_refuse_clients_without_tls() {
    let cluster = Cluster::up("--replicas 0").await;
    let (port, secrets) = (cluster.site.spare_port(2), cluster.dir.join("secrets"));
    let (meta, sql) = (cluster.status().await.node("meta").address.clone(), port + 2);
    let mut db = ledgerline(&format!(
        "db --name exposed --zone b --meta {meta} --listen 0.0.0.0:{port} --advertise 127.0.0.1:{port} --sql 0.0.0.0:{sql}"
    ));
    let _db = db
        .arg("--secrets")
        .arg(&secrets)
        .stderr(std::process::Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();

    let authority = secrets.join("ca.pem").display().to_string();
    let check = async |scheme| {
        http(&format!("{scheme}://127.0.0.1:{}/replica", port + 1), &["--cacert", &authority])
            .await
            .0
    };
    until("the new replica serves", async || (check("https").await == 200).then_some(())).await;
    assert_ne!(check("http").await, 200);
    let dsn = cluster.status().await.node("exposed").dsn.clone().unwrap();
    for (mode, admitted) in [("require", true), ("disable", false)] {
        let output = run(Command::new("psql").args(["-Xc", "", &dsn]).env("PGSSLMODE", mode)).await;
        assert_eq!(output.status.success(), admitted, "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_is_reached_with_mutual_tls_and_commits_outlast_it() {
    let site = Site::reserve().await;
    let secrets = site.path("cluster/secrets");
    succeed(ledgerline("certs --out").arg(&secrets)).await;
    let mut etcd = Etcd::start(&site, Some(&secrets));
    let cluster = Cluster::up_at(site, &format!("--etcd {}", etcd.urls)).await;
    let first = etcd.urls.split(',').next().unwrap();
    assert_eq!(http(&format!("{first}/health"), &["--insecure", "-m", "5"]).await.0, 0);

    let load = cluster.pay("").await;
    for member in 0..3 {
        etcd.kill(member).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    load.until_more(1000).await;
    (0..3).for_each(|member| etcd.revive(member));
    cluster.kill(&[&cluster.until_healthy().await.writer().name]).await;
    load.until_more(1000).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_bind_on_replicas_too_and_no_error_quotes_a_row_that_may_not_be_read() {
    let cluster = Cluster::up("--replicas 1").await;
    let (admin, status) = (cluster.writer().await, cluster.until_healthy().await);
    let setup = "CREATE ROLE clerk LOGIN PASSWORD 'pw';
        CREATE TABLE cards (id int PRIMARY KEY CHECK (id > 0), number text UNIQUE);
        CREATE TABLE uses (number text REFERENCES cards (number));
        INSERT INTO cards VALUES (1, 'hidden-1'), (10, 'hidden-2'); INSERT INTO uses VALUES ('hidden-1');
        GRANT INSERT, UPDATE, DELETE ON cards TO clerk;
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
        REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC";
    query(&admin, setup).await.unwrap();
    let log_in = async |node: &Node| {
        let own = format!("ledgerline:{}@", cluster.secret("password"));
        let dsn = node.dsn.as_ref().unwrap().replace(&own, "clerk:pw@");
        until("the role is known", async || connect(&dsn).await.ok()).await
    };
    let refusal = async |client: &Client, sql: &str| {
        query(client, sql).await.err().map(|error| error.as_db_error().unwrap().clone())
    };

    let clerk = log_in(status.writer()).await;
    for (sql, code) in [
        ("UPDATE cards SET id = NULL", "23502"),
        ("UPDATE cards SET id = 0", "23514"),
        ("UPDATE cards SET id = 2", "23505"),
        ("DELETE FROM cards", "23503"),
        ("DELETE FROM cards RETURNING number", "42501"),
        ("INSERT INTO cards VALUES (1) ON CONFLICT (id) DO NOTHING", "42501"),
    ] {
        let error = refusal(&clerk, sql).await.unwrap();
        assert!(
            error.code().code() == code && !format!("{error:?}").contains("hidden"),
            "{error:?}"
        );
    }

    let clerk = log_in(status.with_role("replica")[0]).await;
    for (sql, right) in
        [("TABLE cards", "SELECT ON cards"), ("SELECT fee()", "EXECUTE ON FUNCTION fee")]
    {
        let is_denied =
            async || refusal(&clerk, sql).await.is_some_and(|it| it.code().code() == "42501");
        until("it is denied at first", async || is_denied().await.then_some(())).await;
        query(&admin, &format!("GRANT {right} TO clerk")).await.unwrap();
        until("the grant arrives", async || query(&clerk, sql).await.ok()).await;
        query(&admin, &format!("REVOKE {right} FROM clerk")).await.unwrap();
        until("it is denied again", async || is_denied().await.then_some(())).await;
    }
}

/// The processor time that a process's threads of one name have used, in clock ticks.
fn ticks_of_threads(pid: impl std::fmt::Display, name: &str) -> u64 {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let stats = threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
    let ticks = |stat: String| {
        let (_, fields) = stat.split_once(&format!(" ({name}) "))?;
        Some(fields.split(' ').skip(11).take(2).map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
    };
    stats.filter_map(ticks).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_scrapes_takes_no_time_from_the_threads_that_carry_the_log() {
    let cluster = Cluster::up("--replicas 0").await;
    let pid = cluster.status().await.writer().pid.unwrap();
    let ticks = || ["net", "http"].map(|threads| ticks_of_threads(pid, threads));
    let requests = b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n".repeat(200);
    let last = b"GET /metrics HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n";
    let before = ticks();
    let mut spent = [0, 0];
    while spent.iter().sum::<u64>() < 200 {
        let address = ("127.0.0.1", cluster.site.first_port + 2);
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.write_all(&[&requests[..], last].concat()).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
        let now = ticks();
        spent = [now[0] - before[0], now[1] - before[1]];
    }
    let [net, http] = spent;
    assert!(net < http, "the network's threads took {net} ticks, and HTTP's {http}");
}

/// Declines TLS and asks for the password in clear. Passes on all that each visitor has sent.
async fn impersonate(door: tokio::net::TcpListener, visits: UnboundedSender<Vec<u8>>) {
    const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
    const ASK_FOR_PASSWORD: [u8; 9] = [b'R', 0, 0, 0, 8, 0, 0, 0, 3];
    loop {
        let (mut peer, visits) = (door.accept().await.unwrap().0, visits.clone());
        tokio::spawn(async move {
            let mut heard = Vec::new();
            peer.read_buf(&mut heard).await?;
            if heard == SSL_REQUEST {
                peer.write_all(b"N").await?;
                peer.read_buf(&mut heard).await?;
            }
            heard.reserve(1 << 10);
            let answer = async {
                peer.write_all(&ASK_FOR_PASSWORD).await?;
                peer.read_buf(&mut heard).await
            };
            answer.await.ok();
            visits.send(heard).map_err(std::io::Error::other)
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tools_do_not_give_the_password_to_an_impostor() {
    for flags in ["--replicas 0", "--replicas 0 --no-tls"] {
        let cluster = Cluster::up(flags).await;
        let password = cluster.secret("password");
        cluster.kill(&["db-1"]).await;
        let address = format!("127.0.0.1:{}", cluster.site.first_port);
        let record = format!("audit record --out {}", cluster.site.path("record").display());
        let (visits, mut heard) = tokio::sync::mpsc::unbounded_channel();
        let door =
            ledgerline_testbed::until("the port is free", async || real::bind(&address).ok()).await;
        let impostor = tokio::spawn(impersonate(door, visits));
        for tool in ["bench --riders 100", &record, "verify"] {
            let mut tool = cluster.command(tool);
            // Each complains of the impostor, which would look like a failure in the run's output.
            let mut tool = tool.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
            // A visit of the tool before may still come, and each tool keeps trying.
            for _ in 0..3 {
                let said = tokio::select! {
                    said = heard.recv() => said.unwrap(),
                    _ = tool.wait() => break,
                };
                assert!(!String::from_utf8_lossy(&said).contains(&password), "with {flags}");
            }
        }
        impostor.abort();
    }
}

#[tokio::test]
async fn psql_reaches_the_cluster_from_a_shell_that_is_set_up_for_another_server() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 4").await;
    let services = cluster.site.path("services");
    std::fs::write(&services, "[old]\nhost=127.0.0.1\nuser=nobody\ndbname=other\n").unwrap();
    for (name, value) in [("PGSERVICE", "old"), ("PGHOSTADDR", "no address")] {
        let mut psql = cluster.command("psql");
        psql.args(["--", "-XAtc", "SELECT 2"]).env("PGSERVICEFILE", &services).env(name, value);
        assert_eq!(succeed(&mut psql).await, "2\n");
    }
}
