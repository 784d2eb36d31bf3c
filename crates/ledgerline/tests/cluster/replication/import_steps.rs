//! `--finish` and `--return`, killed or stalled just before each of the statements with which they change the source.
//!
//! Another call takes over each time, and clients go on writing. The stalled calls all wake at the very end.

use std::sync::Arc;

use ledgerline_testbed::{Cluster, Postgres, connect, query, run, succeed};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::{mpsc, watch};

use super::import::import;
use super::import_finish::{on_source, until_held};
use super::import_return::move_in;
use super::{assert_same_rows, servers};

const LAST_OF_FINISH: &str = "DROP PUBLICATION";
const SCHEMA: &str = "CREATE TABLE t (id serial PRIMARY KEY)";
const WRITE: &str = "BEGIN READ WRITE; INSERT INTO t DEFAULT VALUES RETURNING id; COMMIT";

/// A call that has got as far as one statement, which is held back on its way to the source.
struct Held {
    call: Child,
    statement: String,
    release: watch::Sender<bool>,
}

/// Counts a call's steps, from the first statement that has the text `first`.
struct Steps {
    first: &'static str,
    held: usize,
    taken: Mutex<Vec<String>>,
    report: mpsc::UnboundedSender<String>,
}

impl Steps {
    fn holds(&self, sql: &str) -> bool {
        let changes = ["DO ", "COMMIT", "setval", "emit_message", "ALTER SUB"]
            .iter()
            .any(|it| sql.contains(it));
        let mut taken = self.taken.lock();
        let has_begun = !taken.is_empty() || sql.contains(self.first);
        let is_login = sql.contains("current_setting('synchronous_commit')");
        // A statement that is repeated until sessions have ended is one step.
        if !has_begun || !changes || is_login || taken.last().is_some_and(|last| last == sql) {
            return false;
        }
        taken.push(sql.into());
        // A call may need fewer steps than the one before it did.
        taken.len() == self.held + 1 || taken.len() <= self.held && sql.contains(LAST_OF_FINISH)
    }
}

async fn relay(
    client: TcpStream,
    to: String,
    steps: Arc<Steps>,
    mut release: watch::Receiver<bool>,
) -> std::io::Result<()> {
    let server = TcpStream::connect(to).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.into_split(), server.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
    // Only the first message has no tag.
    let mut tag = Vec::new();
    loop {
        let length = from_client.read_u32().await?;
        let mut body = vec![0; length as usize - 4];
        from_client.read_exact(&mut body).await?;
        let text = String::from_utf8_lossy(&body);
        if tag == b"Q" && steps.holds(&text) {
            steps.report.send(text.into_owned()).ok();
            release.wait_for(|it| *it).await.map_err(std::io::Error::other)?;
        }
        to_server.write_all(&[&tag, &length.to_be_bytes()[..], &body].concat()).await?;
        tag = vec![from_client.read_u8().await?];
    }
}

async fn hold(
    cluster: &Cluster,
    postgres: &Postgres,
    flags: &str,
    first: &'static str,
    step: usize,
) -> Held {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let to = postgres.dsn.split(['@', '/']).nth(3).unwrap().to_owned();
    let from = postgres.dsn.replace(&to, &listener.local_addr().unwrap().to_string());
    let ((report, mut reports), (release, released)) =
        (mpsc::unbounded_channel(), watch::channel(false));
    let steps = Arc::new(Steps { first, held: step, taken: Mutex::default(), report });
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, to.clone(), steps.clone(), released.clone()));
        }
    });
    let mut command = cluster.command(&format!("import --from {from}?sslmode=disable {flags}"));
    let mut call = command.kill_on_drop(true).spawn().unwrap();
    let statement = tokio::select! {
        statement = reports.recv() => statement.unwrap(),
        status = call.wait() => panic!("the call ended before step {step}: {status:?}"),
    };
    println!("step {step}: {statement:.100}");
    let held = Held { call, statement, release };
    held.send(Signal::STOP);
    held
}

impl Held {
    fn send(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.call.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    async fn wake(mut self) {
        self.release.send_replace(true);
        self.send(Signal::CONT);
        self.call.wait().await.unwrap();
    }
}

async fn cut_finish_at_each_step(stalls: bool) {
    let (cluster, postgres, [ours, _]) = servers().await;
    on_source(&postgres, SCHEMA).await;
    let mut stalled = Vec::new();
    for step in 0.. {
        succeed(&mut import(&cluster, &postgres, "")).await;
        on_source(&postgres, WRITE).await;
        let held = hold(&cluster, &postgres, "--finish --way-back", "read_only = on", step).await;
        let is_last = held.statement.contains(LAST_OF_FINISH);
        stalled.extend(stalls.then_some(held));
        if is_last {
            assert!(step > 8, "{step}");
            break;
        }
    }
    let reader = connect(&postgres.dsn).await.unwrap();
    assert_same_rows(&ours, &reader, &["t"]).await;
    query(&ours, WRITE).await.unwrap();
    let guard = "SELECT oid, obj_description(tgfoid, 'pg_proc') FROM pg_trigger";
    let before = query(&reader, guard).await.unwrap();
    for held in stalled {
        held.wake().await;
    }
    assert_eq!(query(&reader, guard).await.unwrap(), before);
    assert_eq!(query(&reader, WRITE).await.unwrap_err().code().unwrap().code(), "25006");
    query(&ours, WRITE).await.unwrap();
    assert_eq!(
        query(&ours, "SELECT slot_name FROM pg_replication_slots").await.unwrap(),
        "way_back"
    );
}

async fn cut_return_at_each_step(stalls: bool) {
    let (cluster, postgres, _) = servers().await;
    move_in(&cluster, &postgres, SCHEMA).await;
    let writes = async |dsn: &str| query(&connect(dsn).await.unwrap(), WRITE).await.is_ok();
    let mut stalled = Vec::new();
    for step in 0.. {
        let held = hold(&cluster, &postgres, "--return", "ledgerline_way_back", step).await;
        stalled.extend(stalls.then_some(held));
        run(&mut import(&cluster, &postgres, "--abort")).await;
        let (here, there) = (writes(&cluster.dsn).await, writes(&postgres.dsn).await);
        assert!(here != there, "step {step}: {here}");
        if there {
            assert!(step > 3, "{step}");
            break;
        }
    }
    succeed(&mut import(&cluster, &postgres, "--return")).await;
    for held in stalled {
        held.wake().await;
    }
    assert!(writes(&postgres.dsn).await && !writes(&cluster.dsn).await);
    assert_eq!(on_source(&postgres, "SELECT count(*) = max(id) FROM t").await, "t");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finish_may_be_killed_at_any_step() {
    cut_finish_at_each_step(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finish_may_stall_at_any_step() {
    cut_finish_at_each_step(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_may_be_killed_at_any_step() {
    cut_return_at_each_step(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_may_stall_at_any_step() {
    cut_return_at_each_step(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_goes_on_with_the_successor_of_a_writer_that_has_frozen() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    move_in(&cluster, &postgres, SCHEMA).await;
    let (holder, watcher) =
        (connect(&postgres.dsn).await.unwrap(), connect(&postgres.dsn).await.unwrap());
    query(&holder, "BEGIN READ WRITE; LOCK t").await.unwrap();
    let writer = cluster.until_healthy().await.writer().name.clone();
    let freeze = async {
        until_held(&watcher, "COPY%").await;
        cluster.signal(&writer, Signal::STOP);
        query(&holder, "ROLLBACK").await.unwrap();
    };
    let mut call = import(&cluster, &postgres, "--return");
    tokio::join!(succeed(&mut call), freeze);
    on_source(&postgres, WRITE).await;
}
