//! `ledgerline-testbed audit`: makes a cluster on this machine, and records it under Farepath's
//! load while it suffers faults. A seed fixes the draws, but not the timing of real processes.

mod faults;
mod neighbours;
mod restores;
mod traps;
mod trial;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum, value_parser};
use futures::FutureExt;
use ledgerline_audit::bench;
use ledgerline_audit::client::{Error, Target};
use ledgerline_audit::history::{self, Event, HistoryWriter};
use ledgerline_audit::record::Recorder;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tokio::sync::Notify;

pub use faults::Fault;

use crate::network::Nodes;
use crate::supervised::{Options, SupervisedCluster};
use trial::{PATIENCE, POLL_INTERVAL, Trial};

/// A run that got stuck has failed already, and its final state could only add to the reasons.
const LAST_LOOK: Duration = Duration::from_secs(10);

#[derive(Parser)]
pub struct Args {
    /// A new folder, for the cluster, its logs and the record. A failed run keeps the disks too
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The faults, in order [default: each kind once, shuffled]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Farepath's payments a second, beside the recorded clients
    #[arg(long, short = 'R', default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 50_000)]
    riders: u32,
    /// Scales the large writes, the large schema and the sessions with temporary objects
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=1000))]
    neighbour_percent: u64,
    /// Archive the cluster, and afterwards restore it to so many random moments and check each
    #[arg(long, default_value_t = 0)]
    restores: usize,
    #[command(flatten)]
    cluster: Options,
}

impl Args {
    fn record(&self) -> PathBuf {
        self.dir.join("record.jsonl")
    }
}

/// Prints the verdict, and fails unless the cluster kept every promise.
pub async fn run(args: &Args) -> anyhow::Result<()> {
    record(args).await?;
    let verdict = ledgerline_audit::check::check(&history::read(&args.record())?);
    print!("{verdict}");
    anyhow::ensure!(verdict.passed(), "the database did not keep its word");
    Ok(std::fs::remove_dir_all(args.dir.join("data"))?)
}

/// Leaves a record to be checked.
async fn record(args: &Args) -> Result<(), Error> {
    if args.dir.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(Error::Setup(format!("{} is not empty", args.dir.display())));
    }
    let archive = std::path::absolute(args.dir.join("data/archive"))?;
    let archive = (args.restores > 0).then(|| format!("file://{}", archive.display()));
    let mut cluster =
        SupervisedCluster::create(&args.dir, &args.cluster, archive.as_deref()).await?;
    let dsn = start(&mut cluster).await?;
    let mut load = payments(args, &dsn);
    bench::run(&load, &bench::Live::default()).await?;
    load.seconds = u32::MAX.into();

    let mut random = StdRng::seed_from_u64(args.seed);
    let mut faults = args.faults.clone();
    if faults.is_empty() {
        faults = Fault::value_variants().to_vec();
        faults.shuffle(&mut random);
    }
    let history = Arc::new(HistoryWriter::create(&args.record())?);
    let (target, neighbour_percent) = (Target::parse(&dsn, None)?, args.neighbour_percent);
    let recorder = Recorder::start(target.clone(), history.clone()).await?;
    let mut trial = Trial {
        cluster,
        recorder,
        history: history.clone(),
        random,
        target,
        neighbour_percent,
        damaged: Nodes::new(),
    };
    let live = bench::Live::default();
    let stuck = Notify::new();
    let inject = async {
        // Payers that are still connecting take a fault for a mistake in the set-up.
        tokio::time::timeout(PATIENCE, live.next_second()).await.ok();
        let outcome = trial.inject_all(&faults).await;
        if let Err(why) = &outcome {
            history.write(Event::Stuck { at: history.now(), why: why.to_string() });
            trial.heal()?;
            stuck.notify_one();
        }
        live.stop();
        io::Result::Ok(outcome.is_err())
    };
    let pay = async {
        // A stuck cluster might never answer the query that checks the ledger.
        let given_up = stuck.notified().then(|()| tokio::time::sleep(LAST_LOOK));
        let outcome = tokio::select! {
            outcome = bench::run(&load, &live) => outcome,
            () = given_up => return Ok(()),
        };
        match outcome {
            Ok(Some(report)) if report.passed() => eprint!("{report}"),
            Ok(report) => history.write(Event::LedgerWrong {
                why: report.iter().map(ToString::to_string).collect(),
            }),
            Err(error) => history.write(Event::LedgerWrong { why: error.to_string() }),
        }
        Ok(())
    };
    let (is_stuck, ()) = tokio::try_join!(inject, pay)?;
    let Trial { mut cluster, recorder, mut random, .. } = trial;
    let (archive, reader) = (archive.filter(|_| !is_stuck), recorder.restored_reader());
    match is_stuck {
        true => recorder.finish_within(LAST_LOOK).await?,
        false => recorder.finish().await?,
    }
    if let Some(url) = &archive {
        restores::until_archived(url, &history).await?;
    }
    cluster.stop(&cluster.select(|_| true), Signal::KILL).await?;
    let Some(url) = archive else { return Ok(()) };
    let moments =
        restores::draw_moments(&history::read(&args.record())?, args.restores, &mut random);
    // The stopped cluster's proxies still hold their ports.
    let place = (&*args.dir.join("restored"), cluster.first_free_port());
    Ok(restores::record(&url, place, &moments, (&history, &reader)).await?)
}

/// Returns the connection string.
async fn start(cluster: &mut SupervisedCluster) -> io::Result<String> {
    (0..cluster.nodes.len()).try_for_each(|at| cluster.start(at))?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = cluster.status().await;
        if status.is_healthy() {
            return Ok(status.dsn);
        }
        let crashed = cluster.crashed();
        if Instant::now() > deadline || !crashed.is_empty() {
            let why = format!("ended: {crashed:?}; status: {}", status.complaints());
            return Err(io::Error::other(format!("the cluster did not start; {why}")));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn payments(Args { rate, riders, .. }: &Args, dsn: &str) -> bench::Args {
    let flags =
        format!("bench -q -T 0 -j 2 -c 64 -p 16 --rate {rate} --riders {riders} --dsn {dsn}");
    bench::Args::parse_from(flags.split(' '))
}
