//! `ledgerline audit`: the command line of the black-box audit in `crates/audit`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_audit::client::Target;
use ledgerline_audit::history;
use ledgerline_audit::history::HistoryWriter;
use ledgerline_audit::record::Recorder;

use super::clients::own_target;
use crate::config::Locate;
use crate::node::Signals;

const REPORT_EVERY_SECONDS: u64 = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster on this machine, break it under load, and check the record. Needs
    /// `ledgerline-testbed` beside this program, as `make build` leaves it
    Run {
        /// The options that `ledgerline-testbed audit --help` lists
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        options: Vec<OsString>,
    },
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
        Command::Run { options } => run_testbed(&options),
        Command::Record(args) => record(*args).await,
        Command::Check { record } => check(&record),
    }
}

/// Replaces this process with the testbed, which then tests this very program. The testbed cuts
/// power and damages files, so it is not linked into the program that runs in production.
fn run_testbed(options: &[OsString]) -> anyhow::Result<()> {
    let binary = std::env::current_exe()?;
    let testbed = binary.with_file_name("ledgerline-testbed");
    let mut command = std::process::Command::new(&testbed);
    let error = command.arg("--binary").arg(&binary).arg("audit").args(options).exec();
    anyhow::bail!(
        "cannot run {}: {error}. It is not part of an installation. Run `make build` in a \
         checkout, and then `target/release/ledgerline-testbed audit --binary {}` with the same \
         options",
        testbed.display(),
        binary.display()
    )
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
