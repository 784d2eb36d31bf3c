//! Loading the same rows as `load.sql`, in steps that an interrupted load can resume from.

use std::collections::VecDeque;

use futures::{StreamExt, stream};

use super::args::Args;
use super::history::History;
use super::locator::Locator;
use super::progress::Progress;
use super::workload::{DRIVER_BASE, RIDER_BASE};
use crate::client::{Connection, Error};

const SCHEMA: &str = include_str!("../../../../workloads/farepath/schema.sql");
const DEFAULT_RIDERS: i64 = 1_000_000;
const ROWS_PER_TRANSACTION: i64 = 250_000;
const STEPS_AT_ONCE: usize = 4;
pub(super) const UNDEFINED_TABLE: &str = "42P01";
const DUPLICATE_TABLE: &str = "42P07";
const UNIQUE_VIOLATION: &str = "23505";

/// The variant with a random key. Its indexes are built after the history, which is much faster
/// than keeping them up during the load.
const ADD_UUID_KEY: &str =
    "ALTER TABLE payments ADD COLUMN IF NOT EXISTS key uuid NOT NULL DEFAULT gen_random_uuid()";
const UUID_VARIANT_INDEXES: [(&str, &str); 2] = [
    ("payments_by_key", "CREATE UNIQUE INDEX IF NOT EXISTS payments_by_key ON payments (key)"),
    (
        "payments_by_rider",
        "CREATE INDEX IF NOT EXISTS payments_by_rider ON payments (rider, paid_at)",
    ),
];

/// Loads all that the options ask for, and returns how many riders to draw from.
pub(super) async fn prepare(database: &Locator, args: &Args) -> Result<i64, Error> {
    let riders = load(database, args.riders, args.quiet).await?;
    if args.uuid_keys {
        database.query(ADD_UUID_KEY).await?;
    }
    if let Some(rides) = args.rides {
        History { riders, rides, keys: args.keys }
            .load(database, args.loaders as usize, args.quiet)
            .await?;
    }
    if args.uuid_keys {
        for (name, create) in UUID_VARIANT_INDEXES {
            if !args.quiet {
                eprintln!("making sure of the index {name}");
            }
            database.query(create).await?;
        }
    }
    if args.commutative {
        database.query("ALTER TABLE accounts ALTER balance SET (commutative = true)").await?;
    }
    Ok(riders)
}

/// Makes sure of `wanted` riders, or of some, and returns how many to draw from.
pub async fn load(database: &Locator, wanted: Option<i64>, quiet: bool) -> Result<i64, Error> {
    let present = match last_id(database, "accounts", RIDER_BASE, i64::MAX).await {
        Err(Error::Server(error)) if error.code == UNDEFINED_TABLE => {
            match database.query(SCHEMA).await {
                // An earlier attempt did commit, and its reply was lost.
                Err(Error::Server(error)) if error.code == DUPLICATE_TABLE => {}
                outcome => drop(outcome?),
            }
            last_id(database, "accounts", RIDER_BASE, i64::MAX).await?
        }
        other => other?,
    };
    let riders = wanted.unwrap_or(if present > 0 { present } else { DEFAULT_RIDERS });
    if present >= riders {
        return Ok(riders);
    }
    let cities = "INSERT INTO accounts SELECT g, 'city', 0 FROM generate_series(1, 50) g; \
                  INSERT INTO fares SELECT c, p, 200 + 10 * p, 90 + c \
                  FROM generate_series(1, 50) c, generate_series(1, 8) p";
    insert_once(database, cities).await?;

    let drivers = last_id(database, "accounts", DRIVER_BASE, RIDER_BASE).await?;
    let rows = (riders - present + (riders / 10 - drivers).max(0)) as u64;
    let progress = Progress::start("accounts", rows, quiet);
    for (kind, base, balance, done, total) in [
        ("driver", DRIVER_BASE, 0, drivers, riders / 10),
        ("rider", RIDER_BASE, 100_000_000, present, riders),
    ] {
        let steps = (done + 1..=total).step_by(ROWS_PER_TRANSACTION as usize).map(|first| {
            let last = total.min(first + ROWS_PER_TRANSACTION - 1);
            let insert = format!(
                "INSERT INTO accounts SELECT {base} + g, '{kind}', {balance} \
                 FROM generate_series({first}, {last}) g"
            );
            (insert, (last - first + 1) as u64)
        });
        insert_in_order(database, steps.collect(), &progress).await?;
    }
    progress.finish();
    Ok(riders)
}

/// Runs several steps at once, but commits them in order, so that what is loaded has no gap. After
/// any trouble the rest go one at a time.
async fn insert_in_order(
    database: &Locator,
    mut steps: VecDeque<(String, u64)>,
    progress: &Progress,
) -> Result<(), Error> {
    let mut writer = database.writer.clone();
    let address = writer.borrow_and_update().map(|host| &database.target.addresses[host]);
    let at_once = async {
        let Some(address) = address else { return Ok(()) };
        let begin = |(insert, _): (String, u64)| async move {
            let mut connection = Connection::open(&database.target, address).await?;
            connection.query(&format!("BEGIN; {insert}")).await.map(|_| connection)
        };
        let mut begun = stream::iter(steps.clone()).map(begin).buffered(STEPS_AT_ONCE);
        while let Some(connection) = begun.next().await {
            connection?.query("COMMIT").await?;
            progress.advance(steps.pop_front().map_or(0, |(_, rows)| rows));
        }
        Ok::<_, Error>(())
    };
    tokio::select! {
        _ = at_once => {}
        _ = writer.changed() => {}
    }
    for (insert, rows) in steps {
        insert_once(database, &insert).await?;
        progress.advance(rows);
    }
    Ok(())
}

/// A duplicate means that an earlier attempt at the same transaction did commit.
pub(super) async fn insert_once(database: &Locator, sql: &str) -> Result<(), Error> {
    match database.query(sql).await {
        Err(Error::Server(error)) if error.code == UNIQUE_VIOLATION => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// How far above `base` the table's last id under `limit` is, or 0.
pub(super) async fn last_id(
    database: &Locator,
    table: &str,
    base: i64,
    limit: i64,
) -> Result<i64, Error> {
    let sql = format!(
        "SELECT id FROM {table} WHERE id > {base} AND id < {limit} ORDER BY id DESC LIMIT 1"
    );
    let rows = database.query(&sql).await?;
    let id = rows.iter().flatten().next().map_or(Ok(base), |id| id.parse());
    Ok(id.map_err(|_| Error::Protocol)? - base)
}
