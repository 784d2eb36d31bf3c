//! `ledgerline verify`: has a database node check every table and view, a step at a time.
//!
//! Each step is a statement of its own (`ledgerline_verify_step`), so no snapshot is held for long,
//! and a run goes on from where it was if its node restarts or falls behind.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use ledgerline_audit::client::{Connection, Error, Target};

use super::clients::own_target;
use crate::config::Locate;
use crate::config::secrets::{DATABASE, SUPERUSER};
use crate::printable::printable;
use crate::status::NodeRole;

/// The rows or index entries of a table's first statement, and the most of any.
const STEP_ENTRIES: RangeInclusive<u32> = 20_000..=20_000_000;
/// Statements, and so snapshots, are made to last about this long.
const STEP_TIME: Duration = Duration::from_secs(1);
/// Longer than a failover or a restart takes.
const RETRY_FOR: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A node that is paused or cut off must not hold the run up for ever.
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
const STEP_LIMIT: Duration = Duration::from_secs(300);
/// How often progress is printed where there is no terminal to draw a bar on.
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// The errors for a table, or its database, that has been dropped.
const DROPPED: [&str; 3] = ["42P01", "57P04", "3D000"];

/// The options that find a cluster, which `--dsn` would leave without effect.
const OF_A_CLUSTER: [&str; 7] =
    ["dir", "config", "meta", "etcd", "etcd_prefix", "no_tls", "insecure"];

#[derive(clap::Args)]
pub struct Args {
    /// Check only this table or view; may be repeated [default: every table and view]
    #[arg(long = "table", short = 't', value_name = "NAME")]
    tables: Vec<String>,
    /// Check only this database [default: all; with --dsn, that one's; with --table, ledgerline]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// Where to check [default: a replica of the cluster, or the writer if it has none]
    #[arg(long, conflicts_with_all = OF_A_CLUSTER)]
    dsn: Option<String>,
    /// With --dsn: require TLS, and check the server's certificate against this authority
    #[arg(long, value_name = "PEM", requires = "dsn", conflicts_with_all = OF_A_CLUSTER)]
    authority: Option<PathBuf>,
    #[command(flatten)]
    cluster: Locate,
}

struct Table {
    database: String,
    oid: String,
    name: String,
    /// Of a view or a partitioned table, only the definition is checked.
    has_rows: bool,
}

#[derive(PartialEq, Eq)]
enum Ending {
    Checked,
    Dropped,
}

/// What a run has done so far.
struct Progress {
    bar: ProgressBar,
    reported: Instant,
    checked: u64,
    problems: u64,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let is_whole = args.dsn.is_none() && args.database.is_none() && args.tables.is_empty();
    let target = match &args.dsn {
        Some(dsn) => Target::parse(dsn, args.authority.as_deref())?,
        None => replicas_first(args.cluster).await?,
    };
    let is_superuser = args.dsn.is_none();
    let mut session =
        Session { target, is_superuser, connection: None, next_address: 0, announced: None };
    let mut tables = Vec::new();
    for database in list_databases(&mut session, args.database, is_whole).await? {
        session.enter(&database);
        match list_tables(&mut session, &args.tables).await {
            Err(error) if is_whole && error.downcast_ref().is_some_and(is_dropped) => {
                eprintln!("database {} was dropped meanwhile", printable(&database))
            }
            listed => tables.extend(listed?),
        }
    }

    let template = "{prefix} {wide_bar} {human_pos} of about {human_len} entries, {eta} left";
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
    let started = Instant::now();
    let mut progress = Progress { bar, reported: started, checked: 0, problems: 0 };
    let mut unchecked = 0;
    for (number, table) in (1..).zip(&tables) {
        session.enter(&table.database);
        progress.bar.reset();
        progress.bar.set_prefix(format!("[{number}/{}] {}", tables.len(), table.name));
        let checked = check_table(&mut session, table, &mut progress).await;
        let ending = match checked.with_context(|| format!("{} could not be checked", table.name)) {
            // One table's fault must not hide the problems of those after it.
            Err(error) if error.downcast_ref().is_some_and(is_lasting_refusal) => {
                progress.bar.suspend(|| {
                    eprintln!("{}", printable(&format!("{error}: {}", error.root_cause())))
                });
                unchecked += 1;
                continue;
            }
            ending => ending?,
        };
        if ending == Ending::Dropped {
            ensure!(
                args.tables.is_empty(),
                "{} was dropped before it had been checked",
                table.name
            );
            progress.bar.suspend(|| eprintln!("{} was dropped meanwhile", table.name));
        }
    }
    progress.bar.finish_and_clear();

    let summary = format!(
        "{} tables, {} rows and index entries, in {:.1} s",
        tables.iter().filter(|table| table.has_rows).count(),
        HumanCount(progress.checked),
        started.elapsed().as_secs_f64()
    );
    ensure!(
        unchecked == 0,
        "{} problems in {summary}, but {unchecked} tables or views could not be checked",
        progress.problems
    );
    ensure!(progress.problems == 0, "{} problems in {summary}", progress.problems);
    println!("No problems in {summary}");
    Ok(())
}

/// The cluster's database nodes, with the fresh replicas before the writer.
async fn replicas_first(cluster: Locate) -> anyhow::Result<Target> {
    let observer = super::observe(cluster).await?;
    let status = observer.observe(false).await;
    let mut target = own_target(&observer.cluster, &status)?;

    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by_key(|node| (node.trouble.is_some(), node.role == NodeRole::Writer));
    target.addresses =
        nodes.iter().filter_map(|node| node.sql.as_ref()).map(ToString::to_string).collect();
    Ok(target)
}

async fn list_databases(
    session: &mut Session,
    named: Option<String>,
    is_whole: bool,
) -> anyhow::Result<Vec<String>> {
    let list = |test| format!("SELECT datname FROM pg_catalog.pg_database WHERE {test} ORDER BY 1");
    Ok(match named {
        Some(name) => vec![name],
        None if is_whole => {
            let closed =
                session.query(&list("NOT datallowconn AND datname <> 'template0'")).await?;
            for name in closed.concat() {
                let name = printable(&name);
                eprintln!("database {name} is not checked, since it allows no connections");
            }
            session.query(&list("datallowconn")).await?.concat()
        }
        None => vec![session.target.database.clone()],
    })
}

async fn list_tables(session: &mut Session, names: &[String]) -> anyhow::Result<Vec<Table>> {
    let literal = |name: &String| format!("'{}'::pg_catalog.regclass", name.replace('\'', "''"));
    let wanted = match names {
        [] => "(c.relkind IN ('r', 'm') \
               OR c.relkind IN ('v', 'p') AND pg_catalog.pg_has_role(c.relowner, 'USAGE')) \
               AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')"
            .to_owned(),
        names => {
            let with_partitions = |table| {
                format!("c.oid = {table} OR c.oid IN (SELECT relid::pg_catalog.oid FROM pg_catalog.pg_partition_tree({table}))")
            };
            Vec::from_iter(names.iter().map(literal).map(with_partitions)).join(" OR ")
        }
    };
    let sql = format!(
        "SELECT c.oid, pg_catalog.format('%I.%I'::pg_catalog.text, n.nspname, c.relname), c.relkind \
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace \
         WHERE {wanted} ORDER BY 2"
    );
    let database = session.target.database.clone();
    let prefix = if database == DATABASE { String::new() } else { format!("{database}.") };
    let table = |row: Vec<String>| match <[String; 3]>::try_from(row) {
        Ok([oid, name, kind]) if matches!(&*kind, "r" | "m" | "v" | "p") => {
            let name = printable(&format!("{prefix}{name}"));
            Ok(Table {
                database: database.clone(),
                oid,
                name,
                has_rows: matches!(&*kind, "r" | "m"),
            })
        }
        Ok([_, name, _]) => bail!("{name} is not a table; to check an index, name its table"),
        Err(_) => Err(Error::Protocol.into()),
    };
    session.query(&sql).await?.into_iter().map(table).collect()
}

async fn check_table(
    session: &mut Session,
    table: &Table,
    progress: &mut Progress,
) -> anyhow::Result<Ending> {
    let mut position = "\\x".to_owned();
    let mut entries = *STEP_ENTRIES.start();
    // The last step's position is null, which arrives as no text.
    while !position.is_empty() {
        let sql = format!(
            "SELECT * FROM pg_catalog.ledgerline_verify_step(\
             {}::pg_catalog.oid::pg_catalog.regclass, '{position}'::pg_catalog.bytea, {entries})",
            table.oid
        );
        let began = Instant::now();
        let rows = match session.query(&sql).await {
            Err(error) if is_dropped(&error) => return Ok(Ending::Dropped),
            rows => rows?,
        };
        entries = if began.elapsed() < STEP_TIME { entries * 4 } else { entries / 2 };
        entries = entries.clamp(*STEP_ENTRIES.start(), *STEP_ENTRIES.end());
        for row in rows {
            let [kind, object, row_key, detail, checked, estimate, resume] = &row[..] else {
                bail!(Error::Protocol);
            };
            if kind.is_empty() {
                progress.advance(checked.parse()?, estimate.parse()?);
                position.clone_from(resume);
            } else {
                let row = if row_key.is_empty() { String::new() } else { format!(" {row_key}") };
                progress.problems += 1;
                let line = printable(&format!("{}{row}: {kind}: {object}: {detail}", table.name));
                progress.bar.suspend(|| println!("{line}"));
            }
        }
    }
    Ok(Ending::Checked)
}

fn is_lasting_refusal(error: &Error) -> bool {
    matches!(error, Error::Server(error) if !error.is_transient())
}

fn is_dropped(error: &Error) -> bool {
    matches!(error, Error::Server(error) if DROPPED.contains(&&*error.code))
}

impl Progress {
    fn advance(&mut self, checked: u64, estimate: u64) {
        self.checked += checked;
        self.bar.inc(checked);
        let (done, about) = (self.bar.position(), estimate.max(self.bar.position()));
        self.bar.set_length(about);
        if self.bar.is_hidden() && self.reported.elapsed() >= REPORT_EVERY {
            self.reported = Instant::now();
            let (done, about) = (HumanCount(done), HumanCount(about));
            eprintln!("{}: {done} of about {about} entries", self.bar.prefix());
        }
    }
}

/// A connection that is made again, to the next node, when its own fails.
struct Session {
    target: Target,
    /// Whether it logs in as the cluster's own superuser.
    is_superuser: bool,
    connection: Option<Connection>,
    next_address: usize,
    /// The address that the user was last told of.
    announced: Option<String>,
}

impl Session {
    fn enter(&mut self, database: &str) {
        if self.target.database != database {
            self.target.database = database.to_owned();
            // The same node serves the next database.
            self.next_address -= usize::from(self.connection.take().is_some());
        }
    }

    async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Error> {
        let mut failing_since = None;
        loop {
            let error = match self.try_query(sql).await {
                Ok(rows) => return Ok(rows),
                Err(error) => error,
            };
            let may_pass = match &error {
                Error::Lost(_) => true,
                Error::Server(error) => error.is_transient(),
                Error::Protocol | Error::Setup(_) => false,
            };
            if !may_pass || failing_since.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                return Err(error);
            }
            self.connection = None;
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_query(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Error> {
        let late = |_| Error::Lost(std::io::ErrorKind::TimedOut.into());
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => {
                let addresses = &self.target.addresses;
                let address = &addresses[self.next_address % addresses.len()];
                self.next_address += 1;
                let connecting = Connection::open(&self.target, address);
                let connected = tokio::time::timeout(CONNECT_LIMIT, connecting).await;
                let connection = none.insert(connected.map_err(late)??);
                if self.announced.replace(address.clone()).as_ref() != Some(address) {
                    eprintln!("checking on {address}");
                }
                if self.is_superuser {
                    // A database's owner chooses its settings, and these would stop the check.
                    let undo = format!(
                        "SET statement_timeout = 0; SET lock_timeout = 0; \
                         SET SESSION AUTHORIZATION {SUPERUSER}; SET ROLE NONE"
                    );
                    tokio::time::timeout(STEP_LIMIT, connection.query(&undo))
                        .await
                        .map_err(late)??;
                }
                connection
            }
        };
        tokio::time::timeout(STEP_LIMIT, connection.query(sql)).await.map_err(late)?
    }
}
