//! `ledgerline demo`: a cluster, Farepath under load, and a console with buttons that break things.
//! This process makes the load and serves the console, so both outlive whatever is killed.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use clap::Parser;
use ledgerline_audit::bench;
use ledgerline_audit::bench::{Live, Locator, Totals};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::Serialize;
use tokio::time::sleep;

use super::local;
use crate::config::Address;
use crate::node::{Signals, console, http};
use crate::process::Process;
use crate::status::{KEPT_SECONDS, NodeRole, NodeView, Observer, Second, Status, unix_ms};

/// The ledger grows all the while, so a demo that is forgotten must not go on for ever.
const LOAD_SECONDS: u64 = 3600;
const MIN_CHECK_PAUSE: Duration = Duration::from_secs(1);
/// A check reads the whole ledger, so it rests this many times as long as it ran.
const CHECK_REST: u32 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster here [default: a temporary folder, removed at the end]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long, default_value_t = 8440)]
    console_port: u16,
    #[arg(long, default_value_t = 100_000)]
    riders: u32,
    /// Payments a second
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    #[command(flatten)]
    shape: local::Shape,
}

struct Demo {
    dir: PathBuf,
    observer: Observer,
    live: Live,
    view: Mutex<View>,
}

#[derive(Clone, Default, Serialize)]
struct View {
    /// As clients see it.
    traffic: VecDeque<Second>,
    ledger: String,
    ledger_is_true: Option<bool>,
    /// When the ledger was last found true. The console shows the age, as checks stop in an outage.
    #[serde(skip)]
    checked: Option<Instant>,
    checked_seconds_ago: Option<u64>,
}

#[derive(Serialize)]
struct Page {
    #[serde(flatten)]
    status: Status,
    demo: View,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let temporary =
        || std::env::temp_dir().join(format!("ledgerline-demo-{:08x}", rand::random::<u32>()));
    let dir = args.dir.clone().unwrap_or_else(temporary);
    let mut signals = Signals::watch()?;
    let found_running = local::processes(&dir).unwrap_or_default();
    let outcome = tokio::select! {
        outcome = show(&args, dir.clone()) => outcome,
        _ = signals.next() => Ok(()),
    };
    // This fails only if there never was a cluster, which `outcome` explains better.
    local::down_except(&dir, &found_running).await.ok();
    if args.dir.is_none() {
        std::fs::remove_dir_all(&dir).ok();
    }
    outcome
}

async fn show(args: &Args, dir: PathBuf) -> anyhow::Result<()> {
    // Take the console's port first, so that a clash is found before the cluster starts.
    let address = Address::loopback(args.console_port);
    let listener = ledgerline_host::real::bind(&address.to_string())
        .context("choose another --console-port")?;
    let shape = args.shape.clone().beside(args.console_port);
    let cluster = local::up(&dir, &shape).await?;
    let token = cluster.console_token()?;
    let observer = Observer::connect(cluster, Some(&dir))?;
    let status = observer.observe(false).await;
    println!("Ledgerline is up in {}: {}", dir.display(), status.headline);

    let target = super::clients::own_target(&observer.cluster, &status)?;
    let dsn = status.dsn.context("the cluster has no database node")?;
    println!("Connect with: psql '{dsn}'");
    println!(
        "The ledger grows for up to an hour, and its six copies take gigabytes of disk within minutes."
    );
    // Load the ledger, and prepare the workload.
    let database = Locator::start(target.clone());
    bench::load(&database, Some(args.riders.into()), false).await?;
    let before = Totals::read(&database).await?.payments;
    let flags = format!(
        "bench --quiet --clients 64 --threads 1 --pipeline 8 --rate {} -T {LOAD_SECONDS}",
        args.rate
    );
    let load =
        bench::Args { target: Some(target), ..bench::Args::try_parse_from(flags.split(' '))? };

    // Serve the console, with the routes that kill and start nodes.
    let view = Mutex::new(View { ledger: "checking the ledger".to_owned(), ..View::default() });
    let demo = Arc::new(Demo { dir, observer, live: Live::default(), view });
    let api = Router::new()
        .route("/status", get(page))
        .route("/kill/{target}", post(kill))
        .route("/start/{target}", post(start))
        .with_state(demo.clone());
    http::start(listener, None, console::routes(api, &token))?;
    println!("\nOpen {}#token={token}", address.http_url(false));
    println!(
        "Kill the writer, a zone or a node there, and watch the ledger. Ctrl-C ends the demo.\n"
    );

    // Run the workload, while checking the ledger and printing the cluster's events.
    tokio::select! {
        report = bench::run(&load, &demo.live) => {
            let report = report?.context("the load did not run")?;
            print!("{report}");
            ensure!(report.passed(), "the database did not keep its word");
        }
        () = demo.keep_checking(&database, before) => {}
        () = demo.keep_sampling() => {}
        () = local::print_events(&demo.observer) => {}
    }
    Ok(())
}

impl Demo {
    /// Every payment acknowledged before a check must be in it, and none that was never sent.
    async fn keep_checking(&self, database: &Locator, before: u64) {
        let ledger = &self.live.ledger;
        loop {
            let (started, at_least) = (Instant::now(), before + ledger.acknowledged.load(Relaxed));
            if let Ok(totals) = Totals::read(database).await {
                let at_most = before + ledger.sent.load(Relaxed);
                let is_true = totals.balanced() && (at_least..=at_most).contains(&totals.payments);
                let mut view = self.view.lock();
                view.ledger_is_true = Some(is_true);
                if !is_true {
                    view.ledger =
                        format!("LEDGER WRONG: expected {at_least} to {at_most}, found {totals:?}");
                    eprintln!("{}", view.ledger);
                    break;
                }
                view.checked = Some(Instant::now());
                view.ledger =
                    format!("ledger true: {} payments, none lost, all balanced", totals.payments);
            }
            sleep((started.elapsed() * CHECK_REST).clamp(MIN_CHECK_PAUSE, 15 * MIN_CHECK_PAUSE))
                .await;
        }
        // A wrong ledger stays on show.
        std::future::pending().await
    }

    async fn keep_sampling(&self) {
        loop {
            let figures = self.live.next_second().await.payments.unwrap_or_default();
            let wait = |ms| (figures.done > 0).then_some(ms);
            let (p50_ms, p99_ms) = (wait(figures.p50_ms), wait(figures.p99_ms));
            let traffic = &mut self.view.lock().traffic;
            if traffic.len() == KEPT_SECONDS {
                traffic.pop_front();
            }
            traffic.push_back(Second {
                unix: unix_ms() / 1000,
                commits: figures.done,
                p50_ms,
                p99_ms,
            });
        }
    }

    /// `writer`, `all`, a zone or a node's name.
    async fn select(&self, target: &str) -> Vec<NodeView> {
        let mut nodes = self.observer.observe(false).await.nodes;
        nodes.retain(|node| match target {
            "all" => true,
            "writer" => node.role == NodeRole::Writer,
            _ => node.name == target || node.zone.as_deref() == Some(target),
        });
        nodes
    }
}

async fn page(State(demo): State<Arc<Demo>>) -> Json<Page> {
    let status = demo.observer.recent().await;
    let mut view = demo.view.lock().clone();
    if view.ledger_is_true == Some(true) {
        view.checked_seconds_ago = view.checked.map(|at| at.elapsed().as_secs());
        // What was true says nothing of a database that cannot be asked now.
        view.ledger_is_true = status.writable.then_some(true);
    }
    Json(Page { status, demo: view })
}

async fn kill(State(demo): State<Arc<Demo>>, Path(target): Path<String>) -> StatusCode {
    for node in demo.select(&target).await {
        if let Some(process) = Process::find(&demo.dir, &node.name) {
            println!("kill -9 {}", node.name);
            process.signal(Signal::KILL);
        }
    }
    StatusCode::NO_CONTENT
}

async fn start(State(demo): State<Arc<Demo>>, Path(target): Path<String>) -> StatusCode {
    for node in demo.select(&target).await.iter().filter(|node| node.pid.is_none()) {
        if let Err(error) = local::start(&demo.dir, &node.name).await {
            eprintln!("{error:#}");
        }
    }
    StatusCode::NO_CONTENT
}
