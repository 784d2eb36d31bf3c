//! The command that runs a campaign. Failures go to standard output, and progress to standard error.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use futures::future::join_all;
use ledgerline_schedules::campaign::{Campaign, Lane};
use ledgerline_schedules::servers::{CLUSTER_PORTS, Server};
use tokio::signal::unix::{SignalKind, signal};

const PROGRESS_EVERY: Duration = Duration::from_secs(10);

/// Runs generated schedules of concurrent sessions, and prints those that break a rule
#[derive(Parser)]
struct Args {
    /// Start a cluster for each lane with this `ledgerline` program
    #[arg(long, required_unless_present = "dsn", conflicts_with = "dsn")]
    binary: Option<PathBuf>,
    /// Use this idle server, as a superuser, and drop its schema `schedules`. Give one for each lane
    #[arg(long)]
    dsn: Vec<String>,
    /// How many schedules run at once, with --binary
    #[arg(long, default_value_t = 4)]
    lanes: usize,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many schedules to run
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    /// Compare with PostgreSQL when the seed is a multiple of this; 0 for never
    #[arg(long, default_value_t = 1)]
    compare_every: u64,
    /// How many failures of each rule to shrink and print
    #[arg(long, default_value_t = 3)]
    reports: usize,
    /// The first of the loopback ports to use: twenty for each lane
    #[arg(long, default_value_t = 15_440)]
    port: u16,
    /// Where the servers keep their files. A file system in memory is much the fastest
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<ExitCode> {
    let args = Arc::new(Args::parse());
    let seeds = args.seed..args.seed + args.count;
    let campaign = Arc::new(Campaign::new(seeds, args.compare_every, args.reports));
    let lanes = if args.binary.is_some() { args.lanes } else { args.dsn.len() };
    let lanes = join_all((0..lanes).map(|number| {
        let (args, campaign) = (args.clone(), campaign.clone());
        tokio::task::spawn_blocking(move || {
            run_lane(number, &args, &campaign).inspect_err(|error| eprintln!("{error:#}"))
        })
    }));
    tokio::pin!(lanes);

    let (started, mut progress) = (Instant::now(), tokio::time::interval(PROGRESS_EVERY));
    let mut terminate = signal(SignalKind::terminate())?;
    let outcomes = loop {
        tokio::select! {
            outcomes = &mut lanes => break outcomes,
            _ = tokio::signal::ctrl_c() => campaign.stop(),
            _ = terminate.recv() => campaign.stop(),
            _ = progress.tick() => show_progress(&campaign, args.count, started),
        }
    };
    show_progress(&campaign, args.count, started);
    let tally = campaign.tally.lock();
    eprint!("{tally}");
    let passed = tally.failures.is_empty() && outcomes.iter().all(|it| matches!(it, Ok(Ok(()))));
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_lane(number: usize, args: &Args, campaign: &Campaign) -> Result<()> {
    let port = args.port + number as u16 * (CLUSTER_PORTS + 1);
    let cluster = args.binary.as_ref().map(|binary| Server::ledgerline(binary, &args.dir, port));
    let cluster = cluster.transpose()?;
    let postgres =
        (args.compare_every > 0).then(|| Server::postgres(&args.dir, port + CLUSTER_PORTS));
    let postgres = postgres.transpose()?;
    let lane = Lane {
        subject: cluster.as_ref().map_or_else(|| args.dsn[number].clone(), |it| it.dsn.clone()),
        postgres: postgres.as_ref().map(|it| it.dsn.clone()),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(campaign.work(&lane, |report| println!("{report}")))
}

fn show_progress(campaign: &Campaign, count: u64, started: Instant) {
    let (tally, seconds) = (campaign.tally.lock(), started.elapsed().as_secs_f64());
    let (done, failures) = (tally.schedules, tally.failures.values().map(Vec::len).sum::<usize>());
    let rate = done as f64 / seconds;
    eprintln!(
        "{seconds:.0} s: {done} of {count} schedules, {rate:.0} a second, {failures} failures"
    );
}
