//! `ledgerline audit run`: makes a cluster on this machine, and records it under Farepath's load
//! while it suffers faults. A seed fixes the draws, but not the timing of real processes.

mod cluster;
mod faults;
pub mod network;
mod sockets;
mod traps;
mod trial;
mod write_cache;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum, value_parser};
use futures::FutureExt;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tokio::sync::Notify;

pub use faults::Fault;

use crate::bench;
use crate::client::{Error, Target};
use crate::history::{Event, Tape};
use crate::record::Recorder;
use cluster::Cluster;
use trial::{PATIENCE, POLL_INTERVAL, Trial};

/// A run that got stuck has failed already, and its final state could only add to the reasons.
const LAST_LOOK: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// A new folder, for the cluster, its logs and the record. A failed run keeps the disks too
    #[arg(long)]
    pub dir: PathBuf,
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
    /// The first of the loopback ports to use: four for each node
    #[arg(long, default_value_t = 6440, value_parser = value_parser!(u16).range(1..=60_000))]
    port: u16,
    #[arg(long, default_value_t = 9, value_parser = value_parser!(u16).range(6..=300))]
    storage_nodes: u16,
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=15))]
    replicas: u16,
    /// Keep metadata in an etcd of one member, not in the embedded store
    #[arg(long)]
    etcd: bool,
    /// Make every kill a power cut, which drops unsynced writes. Needs FUSE, and leaves etcd out
    #[arg(long)]
    power_cuts: bool,
    /// This and the rest go into the cluster's configuration file
    #[arg(long, default_value = "auto", value_parser = ["auto", "direct", "relays"])]
    fan_out: String,
    #[arg(long, default_value_t = 400)]
    groups: u32,
    #[arg(long, default_value_t = 256)]
    cache_mb: u32,
    #[arg(long, default_value_t = 64)]
    journal_mb: u32,
    #[arg(long, default_value_t = 2)]
    threads: u16,
    #[arg(long, default_value_t = 3)]
    repair_grace_s: u32,
}

impl Args {
    pub fn record(&self) -> PathBuf {
        self.dir.join("record.jsonl")
    }
}

/// Leaves a record to be checked.
pub async fn run(args: &Args) -> Result<(), Error> {
    if args.dir.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(Error::Setup(format!("{} is not empty", args.dir.display())));
    }
    let mut cluster = Cluster::create(args).await?;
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
    let tape = Arc::new(Tape::create(&args.record())?);
    let recorder = Recorder::start(Target::parse(&dsn, None)?, tape.clone()).await?;
    let (mut trial, live) =
        (Trial { cluster, recorder, tape: tape.clone(), random }, bench::Live::default());
    let stuck = Notify::new();
    let suffer = async {
        // Payers that are still connecting take a fault for a mistake in the set-up.
        tokio::time::timeout(PATIENCE, live.next_second()).await.ok();
        let outcome = trial.suffer(&faults).await;
        if let Err(why) = &outcome {
            tape.write(Event::Stuck { at: tape.now(), why: why.to_string() });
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
            Ok(report) => tape.write(Event::LedgerWrong {
                why: report.iter().map(ToString::to_string).collect(),
            }),
            Err(error) => tape.write(Event::LedgerWrong { why: error.to_string() }),
        }
        Ok(())
    };
    let (is_stuck, ()) = tokio::try_join!(suffer, pay)?;
    let Trial { mut cluster, recorder, .. } = trial;
    match is_stuck {
        true => recorder.finish_within(LAST_LOOK).await?,
        false => recorder.finish().await?,
    }
    Ok(cluster.stop(&cluster.select(|_| true), Signal::KILL).await?)
}

/// Returns the connection string.
async fn start(cluster: &mut Cluster) -> io::Result<String> {
    (0..cluster.nodes.len()).try_for_each(|at| cluster.start(at))?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = cluster.status().await;
        if let Some(dsn) = status.dsn.filter(|_| status.health == "healthy") {
            return Ok(dsn);
        }
        let crashed = cluster.crashed();
        if Instant::now() > deadline || !crashed.is_empty() {
            let why = format!("ended: {crashed:?}; status: {}", status.problems);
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
