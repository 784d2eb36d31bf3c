//! Runs seeds: many across the machine's cores, or one with its log.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, ExitCode, Stdio};
use std::slice::Chunks;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use ledgerline_sim::plan::{EDITION, HUGE_EVERY, LARGE_EVERY, Plan};
use ledgerline_sim::{Outcome, run_plan};
use parking_lot::Mutex;
use tracing::Level;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Seeds run in child processes, so that a hang or an abort is one seed's failure. Each child takes
/// this many, which also bounds what a leak can cost.
const SEEDS_PER_CHILD: usize = 20;
/// A seed that computes for this long is taken to be in an endless loop.
const HANG: Duration = Duration::from_secs(600);
const PROGRESS_EVERY: u64 = 2000;

/// Ledgerline's deterministic simulator.
#[derive(Parser)]
enum Cli {
    /// Runs a range of seeds, and reports those that fail.
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: usize,
        /// Takes only seeds of this size, from `first` on.
        #[arg(long)]
        only: Option<Size>,
        /// Defaults to the number of cores.
        #[arg(long)]
        jobs: Option<usize>,
        /// Stops early after this many failures.
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
        /// Shows how often each fault, check and rare path was reached.
        #[arg(long)]
        counts: bool,
        /// Makes no allowance for the waits and gaps that are known.
        #[arg(long)]
        strict: bool,
    },
    /// Runs one seed and prints its log.
    Replay {
        seed: u64,
        /// `warn` shows the faults; `trace` shows every message.
        #[arg(long, default_value_t = Level::INFO)]
        level: Level,
        /// Of the faults. `seeds-that-failed.txt` gives it for each of its seeds.
        #[arg(long, default_value_t = EDITION)]
        edition: u32,
        /// Makes no allowance for the waits and gaps that are known.
        #[arg(long)]
        strict: bool,
    },
    /// Prints each seed's outcome as a line of JSON, and dies at the first that fails.
    #[command(hide = true)]
    Child {
        seeds: Vec<u64>,
        #[arg(long)]
        strict: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum Size {
    /// 400 groups.
    Large,
    /// 400 groups on 1,000 nodes.
    Huge,
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failures: BTreeMap<u64, String>,
    failovers: u64,
    simulated: Duration,
    /// How often each event happened, and in how many seeds.
    counts: BTreeMap<String, (u64, u64)>,
}

fn main() -> ExitCode {
    match Cli::parse() {
        Cli::Run { first, seeds, only, jobs, max_failures, counts, strict } => {
            let jobs =
                jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            let started = Instant::now();
            let (every, per_child) = match only {
                None => (1, SEEDS_PER_CHILD),
                Some(Size::Large) => (LARGE_EVERY, 1),
                Some(Size::Huge) => (HUGE_EVERY, 1),
            };
            let chosen = (first..).filter(|seed| seed % every == every - 1);
            let seeds = Vec::from_iter(chosen.take(seeds));
            let totals = run_all(seeds.chunks(per_child), jobs, max_failures, strict);
            totals.print(counts, started.elapsed(), jobs);
            if !totals.failures.is_empty() {
                return ExitCode::FAILURE;
            }
        }
        Cli::Replay { seed, level, edition, strict } => {
            let plan = Plan { is_strict: strict, ..Plan::draw_in(edition, seed) };
            let Outcome { fingerprint, simulated, failovers, counts } = run_plan(plan, Some(level));
            counts.iter().for_each(|(what, count)| println!("{count:10} {what}"));
            println!(
                "passed: {failovers} failovers in {simulated:.1?}, fingerprint {fingerprint:016x}"
            );
        }
        Cli::Child { seeds, strict } => {
            for seed in seeds {
                let plan = Plan { is_strict: strict, ..Plan::draw(seed) };
                println!(
                    "{}",
                    serde_json::to_string(&run_plan(plan, None)).expect("an outcome is plain data")
                );
            }
        }
    }
    ExitCode::SUCCESS
}

fn run_all(shares: Chunks<'_, u64>, jobs: usize, max_failures: usize, is_strict: bool) -> Totals {
    let shares = Mutex::new(shares);
    let (totals, enough) = (Mutex::new(Totals::default()), AtomicBool::new(false));
    let work = || {
        while let Some(mut share) = { shares.lock().next() } {
            while let Some(&last) = share.last().filter(|_| !enough.load(Relaxed)) {
                if let Err(why) = run_child(&mut share, is_strict, &totals) {
                    let seed = share.split_off_first().copied().unwrap_or(last);
                    let mut totals = totals.lock();
                    println!("seed {seed} FAILED: {why}");
                    totals.failures.insert(seed, why);
                    enough.store(totals.failures.len() >= max_failures, Relaxed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    totals.into_inner()
}

/// Takes the seeds that pass off the front of `seeds`. An error is about the one that is then first.
fn run_child(seeds: &mut &[u64], is_strict: bool, totals: &Mutex<Totals>) -> Result<(), String> {
    let mut command = Command::new(std::env::current_exe().map_err(|error| error.to_string())?);
    command.arg("child").args(seeds.iter().map(u64::to_string)).env("RUST_BACKTRACE", "0");
    command.args(is_strict.then_some("--strict"));
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .map_err(|error| error.to_string())?;
    let (output, mut errors) =
        (child.stdout.take().expect("piped"), child.stderr.take().expect("piped"));
    // The child prints a line for each seed that passes. A thread reads them, so that a long
    // silence can be taken for a hang.
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || {
        BufReader::new(output).lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    let hung = loop {
        match lines.recv_timeout(HANG) {
            Ok(line) => {
                totals.lock().add(serde_json::from_str(&line).expect("a child prints outcomes"));
                *seeds = &seeds[1..];
            }
            Err(error) => break error == RecvTimeoutError::Timeout,
        }
    };
    if hung {
        _ = child.kill();
    }
    // If the child failed, find the reason in its standard error.
    let mut complaint = String::new();
    _ = errors.read_to_string(&mut complaint);
    let status = child.wait().map_err(|error| error.to_string())?;
    let place =
        complaint.lines().find_map(|line| line.split_once("panicked at ")).map(|(_, place)| place);
    let message = complaint.lines().skip_while(|line| !line.contains("panicked at ")).nth(1);
    match (place, message) {
        _ if status.success() => Ok(()),
        _ if hung => Err("it never ends".into()),
        (Some(place), Some(message)) => Err(format!("{message} ({})", place.trim_end_matches(':'))),
        _ => Err(format!("{status}: {}", complaint.trim())),
    }
}

impl Totals {
    fn add(&mut self, outcome: Outcome) {
        self.passed += 1;
        self.failovers += outcome.failovers;
        self.simulated += outcome.simulated;
        for (what, count) in outcome.counts {
            let (times, seeds) = self.counts.entry(what).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
        if self.passed.is_multiple_of(PROGRESS_EVERY) {
            eprintln!("{} passed, {} failed", self.passed, self.failures.len());
        }
    }

    fn print(&self, with_counts: bool, elapsed: Duration, jobs: usize) {
        if with_counts {
            println!("{:>12} {:>8}", "times", "seeds");
            self.counts
                .iter()
                .for_each(|(what, (times, seeds))| println!("{times:12} {seeds:8}  {what}"));
        }
        println!(
            "{} seeds passed and {} failed; {} failovers in {:.1} simulated hours; {elapsed:.0?} with {jobs} jobs",
            self.passed,
            self.failures.len(),
            self.failovers,
            self.simulated.as_secs_f64() / 3600.0,
        );
        if let Some(seed) = self.failures.keys().next() {
            println!("To see one: ledgerline-sim replay {seed}");
        }
    }
}
