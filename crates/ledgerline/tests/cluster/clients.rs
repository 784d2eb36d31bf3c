//! Stock tools and drivers, unchanged.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use ledgerline_testbed::{Cluster, PATIENCE, query, succeed};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

#[tokio::test(flavor = "multi_thread")]
async fn pgbench_initialises_and_runs_its_scripts_in_every_protocol_mode() {
    pgbench_runs_its_scripts("--replicas 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pgbench_runs_its_scripts_through_a_gateway() {
    pgbench_runs_its_scripts("--replicas 0 --gateway").await;
}

async fn pgbench_runs_its_scripts(flags: &str) {
    let cluster = Cluster::up(flags).await;
    let pgbench = async |flags: &str| {
        succeed(Command::new("pgbench").args(flags.split(' ')).arg(&cluster.dsn)).await
    };
    pgbench("-i -I dtGvp").await;
    pgbench("-i -s 2 --foreign-keys").await;
    // simple-update leaves the branches behind, so it comes after the books are checked.
    for script in ["select-only", "tpcb-like", "simple-update"] {
        for mode in ["simple", "extended", "prepared"] {
            let output = pgbench(&format!("-n -b {script} -M {mode} -c 8 -t 50")).await;
            assert!(output.contains("processed: 400/400"), "{output}");
        }
        if script == "tpcb-like" {
            let books = "SELECT count(*), sum(delta) = ALL (ARRAY[(SELECT sum(abalance) FROM pgbench_accounts),
                         (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)])
                         FROM pgbench_history";
            assert_eq!(query(&cluster.writer().await, books).await.unwrap(), "1200|t");
        }
    }
    pgbench("--connect -c 2 -t 10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn psql_copies_a_table_to_a_file_and_back_in_each_format() {
    let cluster = Cluster::up("--replicas 0").await;
    let client = cluster.writer().await;
    let create = r#"CREATE TABLE a AS SELECT g AS id, nullif(repeat(E'é,"\t\n\\', g % 5), '') AS word, g / 7.0 AS n
                    FROM generate_series(1, 50000) g; CREATE TABLE b (LIKE a)"#;
    query(&client, create).await.unwrap();
    for format in ["text", "csv", "binary"] {
        let file = format!("'{}' (FORMAT {format})", cluster.site.path(format).display());
        let steps = [
            "TRUNCATE b".to_owned(),
            format!("\\copy a TO {file}"),
            format!("\\copy b FROM {file}"),
        ];
        succeed(cluster.psql().args(steps.iter().flat_map(|step| ["-c", step]))).await;
        let same =
            "SELECT count(*), (SELECT count(*) FROM (TABLE a EXCEPT TABLE b) missing) FROM b";
        assert_eq!(query(&client, same).await.unwrap(), "50000|0", "{format}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sysbench_prepares_and_runs_oltp_read_write() {
    let cluster = Cluster::up("--replicas 0").await;
    let dsn: tokio_postgres::Config = cluster.dsn.parse().unwrap();
    let sysbench = async |step| {
        let mut sysbench = Command::new("sysbench");
        sysbench.args(
            "oltp_read_write --db-driver=pgsql --pgsql-host=127.0.0.1 --pgsql-db=ledgerline"
                .split(' '),
        );
        sysbench.args("--tables=2 --table-size=10000 --threads=4 --events=400 --time=0".split(' '));
        sysbench.arg(format!("--pgsql-port={}", dsn.get_ports()[0]));
        sysbench.arg(format!("--pgsql-user={}", dsn.get_user().unwrap()));
        sysbench.arg(format!(
            "--pgsql-password={}",
            String::from_utf8_lossy(dsn.get_password().unwrap())
        ));
        succeed(sysbench.arg(step)).await
    };
    sysbench("prepare").await;
    sysbench("run").await;
    // Each transaction puts back the row that it deletes. The second count goes through the index.
    let counts = "SELECT count(*), (SELECT count(*) FROM sbtest1 WHERE k BETWEEN 0 AND 1000000) FROM sbtest1";
    assert_eq!(query(&cluster.writer().await, counts).await.unwrap(), "10000|10000");
    sysbench("cleanup").await;
}

fn examples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples")
}

struct Example {
    folder: &'static str,
    process: Child,
    done: Lines<BufReader<ChildStdout>>,
}

impl Example {
    fn start(folder: &'static str, line: &str, dsn: &str) -> Example {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(examples().join(folder)).env("LEDGERLINE_DSN", dsn);
        let spawned =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut process = spawned.expect("a driver is not installed; run scripts/setup.sh test");
        Example { folder, done: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    async fn ask(&mut self, ids: std::ops::Range<usize>) {
        let lines: String = ids.map(|id| format!("{id}\n")).collect();
        self.process.stdin.as_mut().unwrap().write_all(lines.as_bytes()).await.unwrap();
    }

    async fn until_done(&mut self, id: usize) {
        loop {
            let line =
                tokio::time::timeout(PATIENCE, self.done.next_line()).await.expect(self.folder);
            if line.unwrap().expect(self.folder) == id.to_string() {
                return;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn four_drivers_make_each_transfer_once_through_a_crash_and_a_switchover() {
    four_drivers_make_each_transfer_once("--replicas 2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_drivers_make_each_transfer_once_through_a_gateway() {
    four_drivers_make_each_transfer_once("--replicas 2 --gateway").await;
}

async fn four_drivers_make_each_transfer_once(flags: &str) {
    let cluster = Cluster::up(flags).await;
    succeed(cluster.psql().arg("-f").arg(examples().join("schema.sql"))).await;
    let mut drivers = [
        ("psycopg", "../../target/python/bin/python transfer.py"),
        ("jdbc", "java -cp /usr/share/java/postgresql.jar Transfer.java"),
        ("pgx", "go run ."),
        ("node-postgres", "node transfer.js"),
    ]
    .map(|(folder, line)| Example::start(folder, line, &cluster.dsn));

    // The first round lets them all connect. In the next two the fault finds them busy, and the
    // last shows that each still works afterwards.
    for round in 0..4 {
        let first = |driver: usize| (round * 4 + driver) * 250;
        for (index, driver) in drivers.iter_mut().enumerate() {
            driver.ask(first(index)..first(index + 1)).await;
        }
        drivers[0].until_done(first(0)).await;
        match round {
            1 => cluster.kill(&[&cluster.status().await.writer().name]).await,
            2 => drop(cluster.run("switchover").await),
            _ => {}
        }
        for (index, driver) in drivers.iter_mut().enumerate() {
            driver.until_done(first(index + 1) - 1).await;
        }
    }
    let books = "SELECT count(*) FROM transfers; SELECT cents FROM wallets ORDER BY id";
    assert_eq!(query(&cluster.writer().await, books).await.unwrap(), "4000\n996000\n4000");
}
