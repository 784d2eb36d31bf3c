//! The command line of `ledgerline bench`.

use std::path::PathBuf;

use clap::builder::ArgPredicate;
use clap::{ValueEnum, value_parser};
use serde::Serialize;

use super::history::MAX_RIDES;
use super::keys::Keys;
use crate::client::Target;

/// Keys keep the client's number in their last four digits, as `pay.pgbench` does.
pub(super) const MAX_CLIENTS: i64 = 10_000;
/// The largest run whose keys fit a bigint.
pub(super) const MAX_RUN: i64 = 9_000_000;

#[derive(Clone, Debug, clap::Parser, Serialize)]
pub struct Args {
    /// A libpq connection string. With several hosts the writer is found, and followed through
    /// failovers. Keep the password out of it by setting PGPASSWORD
    #[arg(long, env = "LEDGERLINE_DSN", hide_env_values = true)]
    #[serde(skip)]
    pub dsn: Option<String>,
    /// Require TLS, and check the server's certificate against this authority
    #[arg(long, value_name = "PEM")]
    pub authority: Option<PathBuf>,
    /// Takes the place of `dsn` and `authority`.
    #[arg(skip)]
    #[serde(skip)]
    pub target: Option<Target>,
    /// Load Farepath up to this many riders first [default: those already there, or 1000000]
    #[arg(long, value_parser = value_parser!(i64).range(20..=900_000_000))]
    pub riders: Option<i64>,
    /// Give each rider this many past payments first, as history.sql does: an even number, for a
    /// multiple of 50 riders. An interrupted load resumes
    #[arg(long, value_parser = value_parser!(i64).range(2..=MAX_RIDES))]
    pub rides: Option<i64>,
    /// Connections that load each of that history's four parts
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub loaders: u32,
    /// The order of payments' keys, in the run and in the history that --rides loads
    #[arg(long, value_enum, default_value_t = Keys::Rising)]
    pub keys: Keys,
    /// Give payments a random UUID under a unique index, and an index on (rider, paid_at). The
    /// ledger keeps them
    #[arg(long)]
    pub uuid_keys: bool,
    /// How long to measure. With 0, only load
    #[arg(long, short = 'T', default_value_t = 30)]
    pub seconds: u64,
    /// Seconds of load before that, left out of the overall figures
    #[arg(long, default_value_t = 0)]
    pub warmup: u64,
    /// Distinct payments a second, open loop: a wait counts from when the payment was due
    /// [default: flat out]
    #[arg(long, short = 'R', value_parser = value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Connections that pay
    #[arg(long, short, default_value_t = 256, value_parser = value_parser!(u32).range(..=MAX_CLIENTS))]
    pub clients: u32,
    /// Calls that one connection may have in flight
    #[arg(long, short, default_value_t = 1, value_parser = value_parser!(u32).range(1..=1024))]
    pub pipeline: u32,
    /// How payments are spread over fee accounts
    #[arg(long, value_enum, default_value_t = Hot::Cities)]
    pub hot: Hot,
    /// Send each payment as separate statements in BEGIN … COMMIT, rather than call pay_ride
    #[arg(long, conflicts_with = "pipeline")]
    pub statements: bool,
    /// Add this many microseconds to each round trip of a payment, as a network would
    #[arg(long, conflicts_with = "pipeline", value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub delay_us: Option<u64>,
    /// Make the balances commutative, so that their increments do not queue. The ledger keeps that.
    /// Only for Ledgerline
    #[arg(long)]
    pub commutative: bool,
    /// Drop a payment that is refused for overload, rather than send it again
    #[arg(long)]
    pub give_up: bool,
    /// Look-ups a second on the replicas, open loop
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub lookup_rate: Option<u32>,
    /// Connections that look up, over all replicas
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u32).range(1..))]
    pub lookup_clients: u32,
    /// Look-ups that one connection may have in flight
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=1024))]
    pub lookup_pipeline: u32,
    /// Measure the time from a payment's acknowledgment until each replica shows it
    #[arg(long)]
    pub lag: bool,
    /// The replicas [default: every host of the connection string but the writer]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    pub replicas: Vec<String>,
    /// Threads for payments, and as many again for look-ups [default: a quarter of the cores,
    /// or three eighths with --delay-us]
    #[arg(long, short = 'j', value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
    /// Picks the keys. Give each machine its own when several run at once [default: one more than
    /// the last, or any for random keys]
    #[arg(long, value_parser = value_parser!(i64).range(..=MAX_RUN))]
    pub run: Option<i64>,
    /// Start at this Unix time, so that several machines' timelines line up
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// What to check afterwards. With --rides the default is `recent`
    #[arg(long, value_enum, default_value_t = Check::Ledger)]
    #[arg(default_value_if("rides", ArgPredicate::IsPresent, "recent"))]
    pub check: Check,
    /// Write the results, with a timeline by the second, to this file, or `-` for standard output
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Give each second of that timeline all its waits, so that any seconds can be taken together
    #[arg(long, requires = "json")]
    pub histograms: bool,
    /// Print no progress
    #[arg(long, short)]
    pub quiet: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hot {
    /// Farepath's 50 cities, the busiest of which is in 22% of payments
    Cities,
    /// Every payment on one account
    One,
    /// No hot account: fees go to any of half the drivers
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// This run's payments against those acknowledged, and then all of check.sql
    Ledger,
    /// The same, but with check-recent.sql, which does not read the history that --rides loads.
    /// Unless keys are rising it takes check-scattered.sql, which does
    Recent,
    /// Only this run's payments against those acknowledged
    Payments,
}
