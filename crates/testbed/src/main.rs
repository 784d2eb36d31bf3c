//! `ledgerline-testbed`: the library's command line, by which scripts make clusters and break them.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use ledgerline_testbed::{audit, block_on, scripted, use_binary};
use tokio::signal::unix::{SignalKind, signal};

/// Makes Ledgerline clusters on this machine, and breaks them.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// The `ledgerline` binary to test [default: the one beside this program]
    #[arg(long, global = true, value_name = "FILE")]
    binary: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a cluster on this machine, break it under load, and check the record
    Audit(Box<audit::Args>),
    /// Run a cluster until standard input ends, and do to it what each line of the input says
    Cluster(scripted::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    if let Some(binary) = cli.binary {
        use_binary(binary);
    }
    match block_on(run(cli.command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// A signal drops the work, and with it the cluster, so that no node outlives this program.
async fn run(command: Command) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let work = async {
        match command {
            Command::Audit(args) => audit::run(&args).await,
            Command::Cluster(args) => scripted::run(args).await,
        }
    };
    tokio::select! {
        outcome = work => outcome,
        _ = interrupt.recv() => anyhow::bail!("interrupted"),
        _ = terminate.recv() => anyhow::bail!("interrupted"),
    }
}
