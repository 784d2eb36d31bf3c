//! Loading the same rows as `history.sql`, which gives every rider a number of past payments.
//!
//! Each step is one transaction that also adds its number to the table `history_steps`. So a step
//! takes effect once however often it is sent, and an interrupted load resumes where it stopped.

use std::collections::HashSet;

use futures::future::try_join_all;

use super::keys::Keys;
use super::load::{UNDEFINED_TABLE, insert_once, last_id};
use super::locator::Locator;
use super::progress::Progress;
use super::workload::{DRIVER_BASE, KEYS_PER_RUN, RIDER_BASE};
use crate::client::Error;

const ROWS_PER_STEP: i64 = 1_000_000;
const CITIES: i64 = 50;
/// A rider starts with 100,000,000 cents, and a ride costs 3,250 on average.
pub(super) const MAX_RIDES: i64 = 30_000;

#[derive(Clone, Copy)]
pub(super) struct History {
    pub riders: i64,
    pub rides: i64,
    pub keys: Keys,
}

/// One transaction of the load.
struct Step {
    /// Unique within the history, and the same on every attempt to load it.
    name: String,
    sql: String,
    rows: u64,
}

impl History {
    /// Adds whatever is missing of the history. The accounts must be there. Each part is shared
    /// among `loaders` connections, in ranges of keys.
    pub(super) async fn load(
        self,
        database: &Locator,
        loaders: usize,
        quiet: bool,
    ) -> Result<(), Error> {
        self.check_size(database).await?;
        let done = self.steps_done(database).await?;
        let mut parts = self.parts();
        for steps in &mut parts {
            steps.retain(|step| !done.contains(&step.name));
        }
        let rows = parts.iter().flatten().map(|step| step.rows).sum();
        if rows == 0 {
            return Ok(());
        }
        let progress = Progress::start("rows of history", rows, quiet);
        let shares = parts.iter().flat_map(|it| it.chunks(it.len().div_ceil(loaders).max(1)));
        try_join_all(shares.map(|steps| self.run_in_order(database, steps, &progress))).await?;
        progress.finish();
        Ok(())
    }

    /// The formulas for the fares and the balances hold only for these sizes.
    async fn check_size(self, database: &Locator) -> Result<(), Error> {
        let Self { riders, rides, .. } = self;
        let present = last_id(database, "accounts", RIDER_BASE, i64::MAX).await?;
        let problem = if riders % CITIES != 0 || rides % 2 != 0 {
            "--rides must be even, and --riders a multiple of 50".into()
        } else if riders * rides >= KEYS_PER_RUN {
            format!("a history must have fewer than {KEYS_PER_RUN} payments")
        } else if present != riders {
            format!("a history is for all riders, and the ledger has {present}")
        } else {
            return Ok(());
        };
        Err(Error::Setup(problem))
    }

    /// The steps that earlier attempts committed. Fails if the ledger has some other past.
    async fn steps_done(self, database: &Locator) -> Result<HashSet<String>, Error> {
        let rows = match database.query("SELECT step, riders, rides FROM history_steps").await {
            Err(Error::Server(error)) if error.code == UNDEFINED_TABLE => Vec::new(),
            other => other?,
        };
        let size = [self.riders.to_string(), self.rides.to_string()];
        if let Some(other) = rows.iter().find(|row| row[1..] != size) {
            return Err(Error::Setup(format!(
                "the ledger has a history of {} riders with {} rides",
                other[1], other[2]
            )));
        }
        if rows.iter().any(|row| row[0].find(':').map_or("", |end| &row[0][..=end]) != self.mark())
        {
            return Err(Error::Setup("the ledger has a history with other --keys".into()));
        }
        if rows.is_empty() {
            if last_id(database, "payments", 0, i64::MAX).await? > 0 {
                return Err(Error::Setup("--rides needs a ledger without payments".into()));
            }
            let create = "CREATE TABLE IF NOT EXISTS history_steps \
                          (step text PRIMARY KEY, riders bigint NOT NULL, rides bigint NOT NULL)";
            database.query(create).await?;
        }
        Ok(rows.into_iter().map(|mut row| row.swap_remove(0)).collect())
    }

    /// Begins the name of each step, so that a history is not resumed with other keys.
    fn mark(self) -> &'static str {
        match self.keys {
            Keys::Rising => "",
            Keys::Servers => "servers:",
            Keys::Random => "random:",
        }
    }

    async fn run_in_order(
        self,
        database: &Locator,
        steps: &[Step],
        progress: &Progress,
    ) -> Result<(), Error> {
        let Self { riders, rides, .. } = self;
        for Step { name, sql, rows } in steps {
            let note = format!("INSERT INTO history_steps VALUES ('{name}', {riders}, {rides})");
            insert_once(database, &format!("{note}; {sql}")).await?;
            progress.advance(*rows);
        }
        Ok(())
    }

    /// The parts can be loaded side by side. Within each, the rows come in key order.
    fn parts(self) -> [Vec<Step>; 5] {
        let (riders, drivers) = (self.riders, self.riders / 10);
        let key = self.keys.of_history(riders * self.rides);
        let payments = format!(
            "payments SELECT {key}, 100000001 + id % {riders}, 1001 + id % {drivers}, 5 * fee, \
             timestamptz '2026-01-01 00:00+00' + id * interval '1 ms'"
        );
        [
            self.balances(),
            self.inserts("payments", 1, &payments),
            self.inserts("cities", CITIES, &format!("entries SELECT 1 + owner, {key}, fee")),
            self.inserts(
                "drivers",
                drivers,
                &format!("entries SELECT 1001 + owner, {key}, 4 * fee"),
            ),
            self.inserts(
                "riders",
                riders,
                &format!("entries SELECT 100000001 + owner, {key}, -5 * fee"),
            ),
        ]
    }

    /// Fares come in pairs that average 3,250 cents, so the balances follow from the size alone.
    fn balances(self) -> Vec<Step> {
        let kinds = [
            (0, CITIES, 13 * self.riders),
            (DRIVER_BASE, self.riders / 10, 26_000),
            (RIDER_BASE, self.riders, -3250),
        ];
        let mut steps = Vec::new();
        for (base, accounts, per_ride) in kinds {
            let change = per_ride * self.rides;
            steps.extend(ranges(base + 1, accounts).map(|(first, last)| Step {
                name: format!("{}balances {first}", self.mark()),
                sql: format!(
                    "UPDATE accounts SET balance = balance + {change} \
                     WHERE id BETWEEN {first} AND {last}"
                ),
                rows: (last - first + 1) as u64,
            }));
        }
        steps
    }

    /// Returns the steps that insert one row for each payment, shared evenly among `owners`. Ride k
    /// of rider r, both from 0, has the `id` k * riders + r, and the g-th row is for owner g /
    /// each.
    fn inserts(self, part: &str, owners: i64, target: &str) -> Vec<Step> {
        let (n, payments) = (self.riders, self.riders * self.rides);
        let each = payments / owners;
        let step = |(first, last): (i64, i64)| Step {
            name: format!("{}{part} {first}", self.mark()),
            sql: format!(
                "INSERT INTO {target} FROM (SELECT owner, id, 650 + (1 - id / {n} % 2 * 2) \
                 * ((id % {n} * 7919 + id / {n} / 2 * 4099) % 550) AS fee \
                 FROM (SELECT g / {each} AS owner, g % {each} * {owners} + g / {each} AS id \
                 FROM generate_series({first}::bigint, {last}) g) rides) fees"
            ),
            rows: (last - first + 1) as u64,
        };
        ranges(0, payments).map(step).collect()
    }
}

/// Cuts `count` numbers from `start` into steps, each given by its first and last number.
fn ranges(start: i64, count: i64) -> impl Iterator<Item = (i64, i64)> {
    let end = start + count;
    let firsts = (start..end).step_by(ROWS_PER_STEP as usize);
    firsts.map(move |first| (first, end.min(first + ROWS_PER_STEP) - 1))
}
