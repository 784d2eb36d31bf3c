//! The etcd backend, against three real members. Needs `etcd` on the path.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use ledgerline_meta::etcd::{Client, Config, Tls};
use ledgerline_meta::{CALL_TIMEOUT, Error, Put, Store, read, update};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::contract;
use crate::contract::{AppendCheck, contract_tests, put};

const MEMBERS: usize = 3;
/// Below the ephemeral ports, any of which a connection could take while its member is down.
const FIRST_PORT: usize = 28379;
/// Only so that a hung test ends.
const GIVE_UP: Duration = Duration::from_secs(120);

struct Etcd {
    members: Vec<Member>,
    config: Config,
    folder: TempDir,
}

struct Member {
    command: Command,
    process: Child,
}

impl Member {
    fn signal(&self, signal: &str) {
        let mut kill = Command::new("kill");
        assert!(kill.args([signal, &self.process.id().to_string()]).status().unwrap().success());
    }

    fn kill(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Etcd {
    async fn start(with_tls: bool) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let ip = own_loopback_address();
        let tls = with_tls.then(|| make_certificate(folder.path(), ip).into());
        let scheme = if with_tls { "https" } else { "http" };
        let client_url = |index: usize| format!("{scheme}://{ip}:{}", FIRST_PORT + index);
        let peer_url = |index: usize| format!("http://{ip}:{}", FIRST_PORT + MEMBERS + index);
        let peers: Vec<_> = (0..MEMBERS).map(|peer| format!("{peer}={}", peer_url(peer))).collect();
        let member = |index: usize| {
            let mut command = Command::new("etcd");
            command.current_dir(&folder).stdout(Stdio::null()).stderr(Stdio::null()).args([
                format!("--name={index}"),
                format!("--listen-client-urls={}", client_url(index)),
                format!("--advertise-client-urls={}", client_url(index)),
                format!("--listen-peer-urls={}", peer_url(index)),
                format!("--initial-advertise-peer-urls={}", peer_url(index)),
                format!("--initial-cluster={}", peers.join(",")),
            ]);
            if with_tls {
                command.args(["--cert-file=cert.pem", "--key-file=key.pem"]);
                command.args(["--client-cert-auth", "--trusted-ca-file=cert.pem"]);
            }
            let process = command.spawn().expect("etcd is installed");
            Member { command, process }
        };
        let endpoints = (0..MEMBERS).map(client_url).collect();
        let config = Config { endpoints, prefix: "/ledgerline/".into(), tls, patient: false };
        let etcd = Self { members: (0..MEMBERS).map(member).collect(), config, folder };
        for endpoint in &etcd.config.endpoints {
            let member =
                Client::new(Config { endpoints: vec![endpoint.clone()], ..etcd.config.clone() });
            until(async || member.get("ready").await.is_ok()).await;
        }
        etcd
    }

    fn client(&self) -> Client {
        Client::new(self.config.clone())
    }
}

fn own_loopback_address() -> Ipv4Addr {
    static CLUSTERS: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high, low, CLUSTERS.fetch_add(1, Ordering::Relaxed))
}

/// One self-signed certificate serves as authority, server and client.
fn make_certificate(folder: &Path, ip: Ipv4Addr) -> Tls {
    let made = rcgen::generate_simple_self_signed([ip.to_string()]).unwrap();
    let (certificate, key) = (made.cert.pem(), made.key_pair.serialize_pem());
    std::fs::write(folder.join("cert.pem"), &certificate).unwrap();
    std::fs::write(folder.join("key.pem"), &key).unwrap();
    Tls { authority: certificate.clone().into(), identity: Some((certificate.into(), key.into())) }
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(GIVE_UP, wait).await.expect("the condition never held");
}

#[tokio::main(flavor = "current_thread")]
async fn with_store(test: impl AsyncFnOnce(&dyn Store)) {
    let etcd = Etcd::start(false).await;
    test(&etcd.client()).await;
}

contract_tests!(with_store);

#[tokio::test]
async fn a_version_from_before_the_store_was_emptied_never_matches() {
    let (lost, emptied) = join(Etcd::start(false), Etcd::start(false)).await;
    contract::a_version_of_a_lost_store_never_matches(&lost.client(), &emptied.client()).await;
}

#[tokio::test]
async fn calls_stay_linearizable_and_go_on_while_any_one_member_is_dead_or_paused() {
    let mut etcd = Etcd::start(false).await;
    let clients = [etcd.client(), etcd.client(), etcd.client()];
    let (check, done) = (AppendCheck::default(), Cell::new(false));
    let load = clients.iter().map(async |client| {
        while !done.get() {
            if !check.step(client).await {
                sleep(Duration::from_millis(10)).await;
            }
        }
    });
    let progress = async || {
        let length = check.known_length();
        until(async || check.known_length() > length + 20).await;
    };
    let faults = async {
        for member in &mut etcd.members {
            member.signal("-STOP");
            progress().await;
            member.signal("-CONT");
            member.kill();
            progress().await;
            member.process = member.command.spawn().unwrap();
        }
        done.set(true);
    };
    join(join_all(load), faults).await;
}

#[tokio::test]
async fn a_member_without_its_quorum_answers_no_read() {
    let mut etcd = Etcd::start(false).await;
    let client = etcd.client();
    put(&client, "key", None, "value").await;
    etcd.members[1..].iter_mut().for_each(Member::kill);
    assert!(client.get("key").await.is_err());
}

#[tokio::test]
async fn a_member_that_has_become_a_cluster_of_its_own_is_not_believed() {
    let mut etcd = Etcd::start(false).await;
    let only = |index: usize| vec![etcd.config.endpoints[index].clone()];
    let lone = Client::new(Config { endpoints: only(0), ..etcd.config.clone() });
    let rest = Client::new(Config { endpoints: only(1), ..etcd.config.clone() });
    let early = etcd.client();
    until(async || early.get("key").await.is_ok()).await;

    let member = &mut etcd.members[0];
    member.kill();
    // At another address for peers, or the others would still reach it.
    let (host, _) = etcd.config.endpoints[0].rsplit_once(':').unwrap();
    let elsewhere = format!("--listen-peer-urls={host}:{}", FIRST_PORT + 2 * MEMBERS);
    member.process = member.command.args(["--force-new-cluster", &elsewhere]).spawn().unwrap();
    until(async || update(&lone, "key", |_| Some(1u8)).await.is_ok()).await;
    until(async || update(&rest, "key", |_| Some(2u8)).await.is_ok()).await;
    let stray = Ok(Some(1u8));
    let value =
        async |client: &Client| Ok::<_, Error>(read(client, "key").await?.map(|it| it.value));
    for client in [&early, &etcd.client()] {
        until(async || {
            let found = value(client).await;
            assert_ne!(found, stray);
            found.is_ok()
        })
        .await;
    }

    // Nor does it outvote another by being listed twice.
    let endpoints = [0, 0, 1].map(|index| etcd.config.endpoints[index].clone()).to_vec();
    until(async || {
        let client = Client::new(Config { endpoints: endpoints.clone(), ..etcd.config.clone() });
        value(&client).await.is_err_and(|error| error.to_string().contains("not one cluster"))
    })
    .await;

    // The others may only be out of this client's reach.
    etcd.members[1..].iter_mut().for_each(Member::kill);
    assert!(value(&early).await.is_err() && value(&etcd.client()).await.is_err());
}

#[tokio::test]
async fn endpoints_of_two_clusters_are_refused() {
    let (one, other) = join(Etcd::start(false), Etcd::start(false)).await;
    let endpoints = [&one, &other].map(|etcd| etcd.config.endpoints[0].clone()).to_vec();
    // An endpoint that is too slow to object is not waited for, so each try has a client of its own.
    until(async || {
        let client = Client::new(Config { endpoints: endpoints.clone(), ..one.config.clone() });
        client.get("key").await.is_err_and(|error| error.0.contains("not one cluster"))
    })
    .await;
}

#[tokio::test]
async fn proxies_serve_as_endpoints() {
    let etcd = Etcd::start(false).await;
    let (host, _) = etcd.config.endpoints[0].rsplit_once(':').unwrap();
    let endpoints =
        Vec::from_iter((0..2).map(|at| format!("{host}:{}", FIRST_PORT + 2 * MEMBERS + at)));
    let proxy = |url: &String| {
        let mut command = Command::new("etcd");
        command.stdout(Stdio::null()).stderr(Stdio::null()).args(["grpc-proxy", "start"]);
        command.arg(format!("--endpoints={}", etcd.config.endpoints.join(",")));
        command.arg(format!("--listen-addr={}", url.trim_start_matches("http://")));
        Member { process: command.spawn().unwrap(), command }
    };
    let mut proxies = Vec::from_iter(endpoints.iter().map(proxy));
    let client = Client::new(Config { endpoints, ..etcd.config.clone() });
    until(async || update(&client, "key", |_| Some(1u8)).await.is_ok()).await;
    proxies[0].kill();
    until(async || update(&client, "key", |_| Some(2u8)).await.is_ok()).await;
}

#[tokio::test]
async fn clusters_with_different_prefixes_share_nothing() {
    let etcd = Etcd::start(false).await;
    put(&etcd.client(), "volume", None, "ours").await;
    let other = Client::new(Config { prefix: "/other/".into(), ..etcd.config.clone() });
    assert_eq!(other.list("").await, Ok(Vec::new()));
}

#[tokio::test]
async fn tls_admits_only_a_client_with_a_certificate() {
    let etcd = Etcd::start(true).await;
    put(&etcd.client(), "key", None, "value").await;
    let tls =
        etcd.config.tls.clone().map(|tls| Tls { identity: None, ..Tls::clone(&tls.get()) }.into());
    assert!(Client::new(Config { tls, ..etcd.config.clone() }).get("key").await.is_err());
}

/// Returns an endpoint that passes all on to `endpoint`, and holds each answer back for `delay`.
async fn delayed(endpoint: &str, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (near, far) = (listener.local_addr().unwrap(), endpoint.replace("http://", ""));
    tokio::spawn(async move {
        loop {
            let (mut asks, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut answers, mut to_etcd) = TcpStream::connect(&far).await.unwrap().into_split();
            let (hold, mut held) = tokio::sync::mpsc::unbounded_channel();
            tokio::spawn(async move { tokio::io::copy(&mut asks, &mut to_etcd).await });
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(read @ 1..) = answers.read(&mut buffer).await {
                    _ = hold.send((Instant::now() + delay, buffer[..read].to_vec()));
                }
            });
            tokio::spawn(async move {
                while let Some((due, bytes)) = held.recv().await {
                    sleep_until(due).await;
                    _ = to_client.write_all(&bytes).await;
                }
            });
        }
    });
    format!("http://{near}")
}

#[tokio::test]
async fn a_client_in_a_hurry_reads_and_writes_though_every_answer_is_late() {
    let etcd = Etcd::start(false).await;
    let slow = etcd.config.endpoints.iter().map(|it| delayed(it, 2 * CALL_TIMEOUT));
    let client = Client::new(Config { endpoints: join_all(slow).await, ..etcd.config.clone() });
    until(async || {
        let Ok(stored) = client.get("key").await else { return false };
        let written = client.put_if("key", stored.map(|it| it.version), "value".into()).await;
        matches!(written, Ok(Put::Written(_)))
    })
    .await;
}

#[tokio::test]
async fn a_handshake_that_is_never_answered_is_given_up() {
    let etcd = Etcd::start(true).await;
    let far = etcd.config.endpoints[0].replace("https://", "");
    let listener = TcpListener::bind((far.split_once(':').unwrap().0, 0)).await.unwrap();
    let endpoints = vec![format!("https://{}", listener.local_addr().unwrap())];
    tokio::spawn(async move {
        let _unanswered = listener.accept().await.unwrap();
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&far).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let client = Client::new(Config { endpoints, ..etcd.config.clone() });
    until(async || client.get("key").await.is_ok()).await;
}

#[tokio::test]
async fn a_stray_member_is_not_believed_in_a_term_in_which_it_was_trusted() {
    let mut etcd = Etcd::start(false).await;
    let endpoints = etcd.config.endpoints.clone();
    let direct =
        async |at: usize| etcd_client::Client::connect([&endpoints[at]], None).await.unwrap();
    let header = async |at| direct(at).await.get("any", None).await.ok()?.take_header();
    let term = async || header(0).await.map(|it| it.raft_term());
    let (data, copy) = (etcd.folder.path().join("0.etcd"), etcd.folder.path().join("copy"));
    let mut copied_in = None;
    until(async || {
        copied_in = term().await;
        copied_in.is_some()
    })
    .await;
    etcd.members[0].signal("-STOP");
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    etcd.members[0].signal("-CONT");
    // One election, which the copy will hold too.
    let mut turns = (0..MEMBERS).cycle();
    until(async || {
        let at = turns.next().unwrap();
        if let Some(next) = header((at + 1) % MEMBERS).await {
            _ = direct(at).await.move_leader(next.member_id()).await;
        }
        term().await > copied_in
    })
    .await;
    let client = etcd.client();
    until(async || update(&client, "key", |_| Some(1u8)).await.is_ok()).await;

    etcd.members.iter_mut().for_each(Member::kill);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(copy, data).unwrap();
    let stray = &mut etcd.members[0];
    stray.process = stray.command.arg("--force-new-cluster").spawn().unwrap();
    until(async || term().await.is_some()).await;
    for _ in 0..5 {
        assert!(client.get("key").await.is_err());
    }
}

#[tokio::test]
async fn a_value_may_be_larger_than_a_request_and_leaves_nothing_behind() {
    let etcd = Etcd::start(false).await;
    let client = Client::new(Config { patient: true, ..etcd.config.clone() });
    let mut direct = etcd_client::Client::connect(&etcd.config.endpoints, None).await.unwrap();
    for (bytes, keys) in [(3 << 20, 5), (2 << 20, 4), (3 << 20, 5), (100, 1)] {
        let value = Bytes::from_iter((0..bytes).map(|at| ((at + bytes) % 251) as u8));
        // On a busy machine any call may run out of time.
        until(async || {
            let Ok(stored) = client.list("").await else { return false };
            assert!(stored.iter().all(|(key, _)| key == "volume"));
            let stored = stored.first().map(|(_, stored)| stored);
            if stored.is_some_and(|stored| stored.value == value) {
                return client.get("volume").await.is_ok_and(|it| it.as_ref() == stored);
            }
            let written = client.put_if("volume", stored.map(|it| it.version), value.clone()).await;
            assert!(!format!("{written:?}").contains("large"), "{written:?}");
            false
        })
        .await;
        let all = etcd_client::GetOptions::new().with_prefix().with_count_only();
        assert_eq!(direct.get("/ledgerline/", Some(all)).await.unwrap().count(), keys);
    }
}

/// A value in three parts, each of whose words is `number`.
fn large_value(number: u64) -> Bytes {
    number.to_le_bytes().repeat(250_000).into()
}

#[tokio::test]
async fn rival_writes_in_parts_are_atomic_though_calls_are_given_up_and_members_die() {
    let mut etcd = Etcd::start(false).await;
    let config = Config { patient: true, ..etcd.config.clone() };
    let clients = [(); 3].map(|()| Client::new(config.clone()));
    // Each value that was written, and the one that it was to replace.
    let (parents, refused) = (RefCell::new(vec![0]), RefCell::new(BTreeSet::new()));
    let (heirs, done) = (RefCell::new(BTreeMap::new()), Cell::new(false));
    let note_landed = |number: u64| {
        assert!(!refused.borrow().contains(&number), "a refused write landed");
        let parent: u64 = parents.borrow()[number as usize];
        let heir = *heirs.borrow_mut().entry(parent).or_insert(number);
        assert_eq!(heir, number, "two writes replaced one value");
    };
    let load = clients.iter().map(async |client| {
        while !done.get() {
            let Ok(stored) = client.get("volume").await else { continue };
            let parent = stored.as_ref().map_or(0, |stored| {
                let number = u64::from_le_bytes(stored.value[..8].try_into().unwrap());
                assert!(stored.value == large_value(number), "a value is torn");
                note_landed(number);
                number
            });
            let number = parents.borrow().len() as u64;
            parents.borrow_mut().push(parent);
            let write = client.put_if("volume", stored.map(|it| it.version), large_value(number));
            let limit = if number.is_multiple_of(2) {
                GIVE_UP
            } else {
                Duration::from_millis(number % 150)
            };
            match timeout(limit, write).await {
                Ok(Ok(Put::Written(_))) => note_landed(number),
                Ok(Ok(Put::Conflict)) => {
                    assert_ne!(heirs.borrow().get(&parent), Some(&number), "it had landed");
                    refused.borrow_mut().insert(number);
                }
                Ok(Err(_)) | Err(_) => {}
            }
        }
    });
    let faults = async {
        for member in &mut etcd.members {
            member.kill();
            let landed = heirs.borrow().len();
            until(async || heirs.borrow().len() > landed + 2).await;
            member.process = member.command.spawn().unwrap();
        }
        done.set(true);
    };
    join(join_all(load), faults).await;
}

#[tokio::test]
async fn a_write_removes_the_parts_of_one_that_never_ended() {
    let etcd = Etcd::start(false).await;
    let mut direct = etcd_client::Client::connect(&etcd.config.endpoints, None).await.unwrap();
    let orphan = "/ledgerline/volume\x000123456789abcdef/0000";
    until(async || direct.put(orphan, "part", None).await.is_ok()).await;
    put(&etcd.client(), "volume", None, "small").await;
    until(async || direct.get(orphan, None).await.is_ok_and(|it| it.count() == 0)).await;
}

#[tokio::test]
async fn old_revisions_are_compacted_away() {
    let etcd = Etcd::start(false).await;
    let direct = etcd_client::Client::connect(&etcd.config.endpoints, None).await.unwrap();
    write_until_compacted_or(&etcd.client(), direct, || false).await;
}

/// Whether such a role may compact depends on etcd's release.
#[tokio::test]
async fn a_role_that_has_only_the_prefix_compacts_or_says_that_it_cannot() {
    use etcd_client::{Certificate, ConnectOptions, Identity, Permission, TlsOptions};
    // etcd takes the user from the certificate.
    const USER: &str = "rcgen self signed cert";
    let etcd = Etcd::start(true).await;
    let [certificate, key] =
        ["cert.pem", "key.pem"].map(|it| std::fs::read(etcd.folder.path().join(it)).unwrap());
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(&certificate))
        .identity(Identity::from_pem(&certificate, key));
    let options = Some(ConnectOptions::new().with_tls(tls));
    let mut direct = etcd_client::Client::connect(&etcd.config.endpoints, options).await.unwrap();
    // An election may lose the answer to any step, so each is repeated until its effect shows.
    for name in ["root", USER] {
        until(async || {
            _ = direct.role_add(name).await;
            _ = direct.user_add(name, "unused", None).await;
            let prefix = Permission::read_write("/ledgerline/").with_prefix();
            direct.role_grant_permission(name, prefix).await.is_ok()
                && direct.user_grant_role(name, name).await.is_ok()
        })
        .await;
    }
    until(async || {
        _ = direct.auth_enable().await;
        direct
            .get("/other", None)
            .await
            .is_err_and(|it| it.to_string().contains("permission denied"))
    })
    .await;
    let client = etcd.client();
    write_until_compacted_or(&client, direct, || client.compaction_error().is_some()).await;
}

async fn write_until_compacted_or(
    client: &Client,
    mut direct: etcd_client::Client,
    is_done: impl Fn() -> bool,
) {
    let first = put(client, "marker", None, "").await;
    let revision = direct.get("/ledgerline/marker", None).await.unwrap().kvs()[0].mod_revision();
    let at_first = etcd_client::GetOptions::new().with_revision(revision);
    // Values are compressed, and only what is stored counts towards a compaction.
    let keys = std::hash::RandomState::new();
    let value =
        Bytes::from_iter((0..1 << 20).map(|at| std::hash::BuildHasher::hash_one(&keys, at) as u8));
    until(async || {
        _ = update(client, "volume", |_| Some(value.clone())).await;
        let old = direct.get("/ledgerline/marker", Some(at_first.clone())).await;
        old.is_err_and(|error| error.to_string().contains("compacted")) || is_done()
    })
    .await;
    assert_eq!(client.get("marker").await.unwrap().unwrap().version, first);
}
