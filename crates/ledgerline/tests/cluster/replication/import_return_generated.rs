//! Failing back under load, with drawn sequences, while the command is interrupted and the writer is killed.
//!
//! However a call ends, an open source has every acknowledged row and every sequence's position, and Ledgerline takes
//! no write beside it. `RETURN_SEEDS` says how many cases are drawn.

use std::cell::{Cell, RefCell};
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed, until};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::assert_same_rows;
use super::import_return::follow;

const CLIENTS: u64 = 3;
/// In these, `{n}` is a number. Each makes the table `t{n}` and the sequence `s{n}`.
const KINDS: [&str; 6] = [
    "CREATE TABLE t{n} (id serial, token text PRIMARY KEY); ALTER SEQUENCE t{n}_id_seq RENAME TO s{n}",
    "CREATE TABLE t{n} (id bigint GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME s{n} INCREMENT -3), token text PRIMARY KEY)",
    "CREATE SEQUENCE s{n} MAXVALUE 7 CYCLE; CREATE TABLE t{n} (id int DEFAULT nextval('s{n}'), token text PRIMARY KEY)",
    "CREATE SEQUENCE s{n} CACHE 20; CREATE TABLE t{n} (id text DEFAULT 'R' || nextval('s{n}'), token text PRIMARY KEY)",
    "CREATE SEQUENCE s{n} START 500; CREATE TABLE t{n} (id int, token text PRIMARY KEY)",
    "CREATE SEQUENCE s{n} INCREMENT 10;
     CREATE TABLE t{n} (id numeric DEFAULT nextval('s{n}'), token text PRIMARY KEY) PARTITION BY RANGE (token);
     CREATE TABLE low{n} PARTITION OF t{n} FOR VALUES FROM (MINVALUE) TO ('5'); CREATE TABLE high{n} PARTITION OF t{n} DEFAULT",
];
/// What a client does to a sequence besides inserting. None of these leaves a row that shows the position.
const MOVES: [&str; 6] = [
    "SELECT nextval('s{n}')",
    "BEGIN READ WRITE; INSERT INTO t{n} (token) VALUES ('{token}'); ROLLBACK",
    "INSERT INTO t{n} (token) VALUES ('{token}'); DELETE FROM t{n} WHERE token = '{token}'",
    "SELECT setval('s{n}', nextval('s{n}'), false)",
    "SELECT setval('s{n}', nextval('s{n}'))",
    "ALTER SEQUENCE s{n} RESTART",
];
const INSERTS: [&str; 3] = [
    "INSERT INTO t{n} (token) VALUES ('{token}')",
    "BEGIN READ WRITE; INSERT INTO t{n} (token) VALUES ('{token}'); SELECT pg_sleep(0.2); COMMIT",
    "SET default_transaction_read_only = off; INSERT INTO t{n} (token) VALUES ('{token}')",
];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Signal(Signal),
    KillAndAbort,
    Failover,
    CrashOfSource,
}

const FAULTS: [Fault; 5] = [
    Fault::Signal(Signal::INT),
    Fault::Signal(Signal::KILL),
    Fault::KillAndAbort,
    Fault::Failover,
    Fault::CrashOfSource,
];

struct Case<'a> {
    cluster: &'a Cluster,
    call: String,
    from: String,
    to: String,
    /// The rows whose commits Ledgerline has acknowledged.
    tokens: RefCell<Vec<String>>,
    /// The sequences as they were when a writer was killed during a call. Its successor has moved them on.
    before_failover: RefCell<String>,
    has_ended: Cell<bool>,
}

impl Case<'_> {
    /// It connects again whatever happens, as a superuser, so only the command can stop its writes.
    async fn write(&self, mut random: StdRng) {
        while !self.has_ended.get() {
            let client = until("Ledgerline answers", async || connect(&self.to).await.ok()).await;
            while !self.has_ended.get() {
                let (is_insert, token) =
                    (random.random_bool(0.6), random.random::<u64>().to_string());
                let choices: &[&str] = if is_insert { &INSERTS } else { &MOVES };
                let sql = choices.choose(&mut random).unwrap().replace("{token}", &token);
                let sql = sql.replace("{n}", &random.random_range(0..KINDS.len()).to_string());
                tokio::time::sleep(Duration::from_millis(5)).await;
                if query(&client, &sql).await.is_err() {
                    break;
                }
                self.tokens.borrow_mut().extend(is_insert.then_some(token));
            }
        }
    }

    async fn until_more_is_written(&self) {
        let goal = self.tokens.borrow().len() + 10;
        until("more is written", async || (self.tokens.borrow().len() >= goal).then_some(())).await;
    }

    /// Strikes a call of `--return` at a drawn moment after it has begun to stop the writes.
    async fn strike(&self, postgres: &mut Postgres, fault: Fault, random: &mut StdRng) {
        let flags = ["", "--skip-comparison"].choose(random).unwrap();
        let mut command = self.cluster.command(&format!("{} --return {flags}", self.call));
        let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let pid = Pid::from_raw(child.id().unwrap() as i32).unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "Stopping Ledgerline's writes.");
        tokio::time::sleep(Duration::from_millis(1 << random.random_range(0..9))).await;
        match fault {
            Fault::Signal(signal) => kill_process(pid, signal).unwrap(),
            Fault::KillAndAbort => kill_process(pid, Signal::KILL).unwrap(),
            Fault::Failover => {
                kill_process(pid, Signal::STOP).unwrap();
                self.before_failover.replace(Case::positions(&self.to).await);
                self.fail_over().await;
                kill_process(pid, Signal::CONT).unwrap();
            }
            Fault::CrashOfSource => postgres.crash_and_restart().await,
        }
        let status = until("the call ends", async || child.try_wait().unwrap()).await;
        let is_open = self.check().await;
        println!("{fault:?} {flags}: {status}, and the source is open: {is_open}");
        match fault {
            Fault::Failover | Fault::CrashOfSource => assert!(status.success() && is_open),
            Fault::KillAndAbort if !is_open => {
                // It fails if the call had not yet closed Ledgerline, or has opened the source with its last breath.
                let mut abort = self.cluster.command(&format!("{} --abort", self.call));
                abort.output().await.unwrap();
            }
            Fault::KillAndAbort | Fault::Signal(_) => {}
        }
    }

    async fn fail_over(&self) {
        let status = self.cluster.until_status("there is a writer", |it| it.writable).await;
        let writer = [&status.writer().name];
        self.cluster.kill(&writer).await;
        self.cluster.start(&writer).await;
        self.cluster.writer().await;
    }

    /// Says whether the source is open, and if it is, checks that it lacks nothing.
    async fn check(&self) -> bool {
        let theirs = connect(&self.from).await.unwrap();
        let limit = "SELECT datconnlimit FROM pg_database WHERE datname = current_database()";
        if query(&theirs, limit).await.unwrap() == "0" {
            return false;
        }
        let ours = until("Ledgerline answers", async || connect(&self.to).await.ok()).await;
        let refusal = query(&ours, "BEGIN READ WRITE; DELETE FROM t0").await.unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "25006");
        query(&ours, "ROLLBACK").await.unwrap();

        let tables = Vec::from_iter((0..KINDS.len()).map(|number| format!("t{number}")));
        assert_same_rows(&ours, &theirs, &Vec::from_iter(tables.iter().map(String::as_str))).await;
        let mut lost = format!("SELECT unnest('{{{}}}'::text[])", self.tokens.borrow().join(","));
        lost.extend(tables.iter().map(|table| format!(" EXCEPT SELECT token FROM {table}")));
        assert_eq!(query(&theirs, &lost).await.unwrap(), "");
        true
    }

    async fn positions(dsn: &str) -> String {
        let reads = (0..KINDS.len()).map(|it| format!("SELECT last_value, is_called FROM s{it};"));
        query(&connect(dsn).await.unwrap(), &String::from_iter(reads)).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_back_under_load_and_faults_loses_no_row_and_no_sequences_position() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let mut postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    for seed in 0..std::env::var("RETURN_SEEDS").map_or(5, |it| it.parse().unwrap()) {
        let (random, name) = (&mut StdRng::seed_from_u64(seed), format!("drawn{seed}"));
        let from = postgres.create_database(&name).await;
        // The first cases have each kind, and the later ones any mixture.
        let schema = String::from_iter((0..KINDS.len()).map(|number| {
            let kind = if seed < 3 { KINDS[number] } else { KINDS.choose(random).unwrap() };
            kind.replace("{n}", &number.to_string()) + ";"
        }));
        query(&connect(&from).await.unwrap(), &schema).await.unwrap();
        query(&cluster.writer().await, &format!("CREATE DATABASE {name}")).await.unwrap();
        let case = Case {
            cluster: &cluster,
            call: format!("import --from {from} --database {name}"),
            to: cluster.dsn.replacen("/ledgerline?", &format!("/{name}?"), 1),
            from,
            tokens: RefCell::default(),
            before_failover: RefCell::default(),
            has_ended: Cell::new(false),
        };
        cluster.run(&case.call).await;
        let printed = cluster.run(&format!("{} --finish --way-back", case.call)).await;
        follow(&case.from, &case.to, &printed).await;

        let clients = (0..CLIENTS).map(|it| case.write(StdRng::seed_from_u64(seed * CLIENTS + it)));
        let fail_back = async {
            case.until_more_is_written().await;
            // This transaction begins before any call, and tries to commit after the last.
            let straggler = connect(&case.to).await.unwrap();
            let insert = "BEGIN; INSERT INTO t0 OVERRIDING SYSTEM VALUE VALUES ('1', 'straggler')";
            query(&straggler, insert).await.unwrap();
            for fault in [FAULTS[seed as usize % FAULTS.len()], *FAULTS.choose(random).unwrap()] {
                if !case.check().await {
                    case.strike(&mut postgres, fault, random).await;
                }
            }
            succeed(&mut cluster.command(&format!("{} --return", case.call))).await;
            query(&straggler, "COMMIT").await.unwrap_err();
            let theirs = Case::positions(&case.from).await;
            if theirs != case.before_failover.take() {
                assert_eq!(theirs, Case::positions(&case.to).await);
            }
            // The closing outlasts the writer.
            if random.random() {
                case.fail_over().await;
            }
            case.has_ended.set(true);
        };
        tokio::join!(join_all(clients), fail_back);
        assert!(case.check().await, "seed {seed}");
    }
}
