//! `ledgerline audit`: the command line of the black-box audit in `crates/audit`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_audit::client::Target;
use ledgerline_audit::history;
use ledgerline_audit::history::HistoryWriter;
use ledgerline_audit::record::Recorder;
use ledgerline_testbed::audit;

use super::clients::own_target;
use crate::config::Locate;
use crate::node::Signals;

const REPORT_EVERY_SECONDS: u64 = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster on this machine, break it under load, and check the record
    Run(Box<audit::Args>),
    /// Record what clients send and get back, while you break the cluster. Ctrl-C ends it early
    Record(Box<RecordArgs>),
    /// Check a record against the promises
    Check { record: PathBuf },
}

#[derive(clap::Args)]
pub struct RecordArgs {
    /// Where to write the record
    #[arg(long, short, value_name = "FILE")]
    out: PathBuf,
    #[arg(long, short = 'T', default_value_t = 60)]
    seconds: u64,
    /// A libpq connection string that lists the writer and every replica
    #[arg(long, env = "LEDGERLINE_DSN", hide_env_values = true)]
    dsn: Option<String>,
    /// Require TLS, and check the servers' certificates against this authority
    #[arg(long, value_name = "PEM")]
    authority: Option<PathBuf>,
    #[command(flatten)]
    cluster: Locate,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run(args) => trial(&args).await,
        Command::Record(args) => record(*args).await,
        Command::Check { record } => check(&record),
    }
}

/// A signal drops the work, and with it the cluster, so that no node outlives this program.
async fn trial(args: &audit::Args) -> anyhow::Result<()> {
    ledgerline_testbed::use_binary(std::env::current_exe()?);
    let mut signals = Signals::watch()?;
    tokio::select! {
        outcome = audit::run(args) => outcome,
        _ = signals.next() => anyhow::bail!("interrupted"),
    }
}

async fn record(args: RecordArgs) -> anyhow::Result<()> {
    let target = if args.cluster.is_given() {
        let observer = super::observe(args.cluster).await?;
        own_target(&observer.cluster, &observer.observe(false).await)?
    } else {
        let dsn = args.dsn.context("say where to connect, with --dir, --config or --dsn")?;
        Target::parse(&dsn, args.authority.as_deref())?
    };
    let history = HistoryWriter::create(&args.out).context(args.out.display().to_string())?;
    let mut signals = Signals::watch()?;
    let recorder = Recorder::start(target, Arc::new(history)).await?;
    eprintln!("recording");
    for second in 1..=args.seconds {
        tokio::select! {
            () = tokio::time::sleep(Duration::from_secs(1)) => {}
            _ = signals.next() => break,
        }
        if second % REPORT_EVERY_SECONDS == 0 {
            eprintln!("{second:>5} s: {} transfers acknowledged", recorder.acknowledged());
        }
    }
    eprintln!("reading the final state, once there is a writer");
    tokio::select! {
        outcome = recorder.finish() => Ok(outcome?),
        _ = signals.next() => anyhow::bail!("interrupted, so the record has no final state"),
    }
}

fn check(record: &Path) -> anyhow::Result<()> {
    let events = history::read(record).context(record.display().to_string())?;
    let verdict = ledgerline_audit::check::check(&events);
    print!("{verdict}");
    ensure!(verdict.passed(), "the database did not keep its word");
    Ok(())
}
