//! Running one node: what every role shares, and the two roles that need little else.

mod archive_directory;
mod cache_shortage;
pub mod console;
mod db;
pub mod gateway;
mod health;
pub mod http;
mod log_queue;
pub mod logging;
mod machine;
mod prefault;
mod read_only;
mod region;
mod revocations;
mod store_members;
mod traffic;
mod upgrade;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::http::header;
use axum::routing::get;
use db::Db;
use ledgerline_host::real::Folder;
use ledgerline_host::{BoxFuture, Gauge, Host, Metrics, real};
use logging::Recent;
use read_only::ReadOnly;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Notify;

use crate::config::archive::RealOrigins;
use crate::config::{Cluster, Node, Role, certificates, metadata};
use crate::process::Home;
use crate::status::control::{ControlNetwork, ControlReply, ControlRequest, STRANGER};
use crate::status::{DbReport, Report};
use crate::version::{COMMIT, RELEASE};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A writer that has been closed stays this long, so that its answer gets out and no replica takes
/// over while the others are being stopped. Then it goes, in case whoever asked has died.
const LINGER: Duration = Duration::from_secs(2);

pub fn block_on<T>(
    threads: usize,
    main: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("net").enable_all().build()?;
    let outcome = runtime.block_on(main);
    // Dedicated threads still use it, and the process is about to end.
    std::mem::forget(runtime);
    outcome
}

pub fn run(cluster: Cluster, node: Node) -> anyhow::Result<()> {
    // These threads only move messages. Disks and SQL have threads of their own, and a thousand
    // nodes may share one machine.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = match node.role {
        Role::Db => (cores / 2).clamp(1, 4),
        Role::Storage => (cores / 2).clamp(1, 2),
        Role::Meta => 1,
    };
    if node.role == Role::Db {
        prefault::start()?;
    } else if node.role == Role::Storage && cluster.archive.is_some() {
        crate::allocator::return_memory();
    }
    block_on(threads, serve(cluster, node))
}

/// Holds what control calls can reach.
struct Controls {
    name: String,
    began: std::time::Instant,
    recent: Recent,
    /// These three are set on a storage node.
    damaged_groups: Option<Gauge>,
    set_aside_disks: Option<Gauge>,
    disks_cluster: OnceLock<u64>,
    lacks_archive: Arc<AtomicBool>,
    db: OnceLock<Arc<Db>>,
    read_only: OnceLock<ReadOnly>,
    stop: Notify,
}

async fn serve(cluster: Cluster, node: Node) -> anyhow::Result<()> {
    let mut signals = Signals::watch()?;
    let recent = logging::start(&node.name).context("cannot start the log")?;
    let mut host = real::host(cluster.node_tls()?);
    let controls = Arc::new(Controls {
        name: node.name.clone(),
        began: std::time::Instant::now(),
        recent,
        damaged_groups: (node.role == Role::Storage)
            .then(|| ledgerline_storage::damaged_segments(&host.metrics)),
        set_aside_disks: (node.role == Role::Storage)
            .then(|| ledgerline_storage::set_aside_disks(&host.metrics)),
        disks_cluster: OnceLock::new(),
        lacks_archive: Arc::default(),
        db: OnceLock::new(),
        read_only: OnceLock::new(),
        stop: Notify::new(),
    });
    let handler = controls.clone();
    host.network = Arc::new(ControlNetwork {
        bad_frames: Arc::new(ledgerline_host::BadFrames::new(&host)),
        inner: host.network,
        runtime: host.runtime.clone(),
        handler: Arc::new(move |call| -> BoxFuture<_> { Box::pin(handler.clone().answer(call)) }),
    });
    measure_process(&host.metrics, node.data.clone());

    let until_told = async {
        // Metrics are served meanwhile, and a storage node may wait here for an operator.
        let starting = host.metrics.gauge("starting", "1 until the node has begun its work");
        starting.set(1);
        start(&cluster, &node, &host, &controls).await?;
        starting.set(0);
        let db = controls.db.get().cloned();
        upgrade::start(&cluster, &host, move || {
            db.as_ref().is_some_and(|db| db.writes_migrated_volume())
        })?;
        controls.stop.notified().await;
        anyhow::Ok(true)
    };
    let graceful = tokio::select! {
        outcome = until_told => outcome?,
        graceful = signals.next() => graceful,
    };
    // Storage and metadata have nothing to finish: all that they acknowledged is on disk.
    if let Some(db) = controls.db.get() {
        let finish = async {
            if graceful {
                db.retire().await;
            }
            db.return_unused_values().await;
        };
        tokio::select! {
            () = finish => {}
            _ = signals.next() => {}
        }
    }
    tracing::info!("stopped");
    Ok(())
}

async fn start(
    cluster: &Cluster,
    node: &Node,
    host: &Host,
    controls: &Controls,
) -> anyhow::Result<()> {
    // Whatever can fail at once does so before the node tells the metadata store that it exists.
    let folder = node.data.as_deref().map(Folder::lock).transpose()?.map(Arc::new);
    if let Some(folder) = &folder {
        let watch = Box::pin(halt_if_displaced(host.clone(), folder.clone()));
        host.runtime.spawn_dedicated("folder", ledgerline_host::Priority::Foreground, watch);
    }
    revocations::remember(cluster, node, host).await?;
    drop(real::bind(&node.listen.to_string())?);
    let http_address = node.http_listen();
    let listener = real::bind(&http_address.to_string())?;
    let tls = cluster.https()?.filter(|_| !http_address.is_loopback());
    let url = node.public(&http_address).http_url(tls.is_some());
    let metrics = host.metrics.clone();
    let scrape = async move || ([(header::CONTENT_TYPE, OPEN_METRICS)], metrics.render());
    let serve_http =
        |routes: Router| http::start(listener, tls, routes.route("/metrics", get(scrape)));

    match node.role {
        Role::Db if let Some(origin) = cluster.origin.as_ref().filter(|_| cluster.read_only) => {
            serve_http(Router::new())?;
            let read_only = ReadOnly::start(cluster, node, host, origin).await?;
            controls.read_only.get_or_init(|| read_only);
        }
        Role::Db => {
            let db = Db::start(cluster, node, host, url)?;
            serve_http(controls.db.get_or_init(|| db).routes(cluster, host)?)?;
        }
        Role::Meta => {
            serve_http(Router::new())?;
            let folder = folder.context("the metadata store has no data folder")?;
            ledgerline_meta::embedded::serve(host, folder, &node.listen.to_string())?;
        }
        Role::Storage => {
            serve_http(Router::new())?;
            let folder = folder.context("the node has no data folder")?;
            let config = storage_config(cluster, node, url)?;
            let id = ledgerline_storage::start(
                host.clone(),
                folder,
                metadata::connect_patiently(cluster, host)?,
                config,
            )
            .await?;
            controls.disks_cluster.get_or_init(|| id);
            if let Some(location) = cluster.archive_location()?.filter(|it| it.is_folder()) {
                let lacks = controls.lacks_archive.clone();
                tokio::spawn(archive_directory::watch(host.clone(), location, id, lacks));
            }
        }
    }
    tracing::info!(listen = %node.listen, version = %RELEASE, commit = COMMIT, "started");
    Ok(())
}

/// What a node acknowledges from a folder that its path no longer names, its next start would lack.
async fn halt_if_displaced(host: Host, folder: Arc<Folder>) {
    const LOOK_EVERY: std::time::Duration = std::time::Duration::from_millis(200);
    while !folder.is_displaced() {
        host.sleep(LOOK_EVERY).await;
    }
    host.runtime.halt(&format!(
        "{} is no longer the data folder that this process locked: it has been moved, removed or \
         mounted over",
        folder.path().display()
    ));
}

fn storage_config(
    cluster: &Cluster,
    node: &Node,
    url: String,
) -> anyhow::Result<ledgerline_storage::Config> {
    let mut limits = ledgerline_storage::Limits::default();
    if let Some(megabytes) = cluster.journal_mb {
        if megabytes < limits.journal_bytes >> 20 {
            tracing::warn!(
                "a journal of {megabytes} MB is for trials: a commit too large for it is refused"
            );
        }
        limits.flush_bytes = limits.flush_bytes / (limits.journal_bytes >> 20) * megabytes;
        limits.journal_bytes = megabytes << 20;
    }
    if let Some(bytes) = cluster.storage_cache_bytes(node) {
        limits.cache_bytes = bytes;
    }
    limits.filter_bytes = cluster.storage_filter_bytes(node);
    if cluster.direct_reads == Some(true) {
        limits.kernel_cache = ledgerline_host::KernelCache::Bypass;
    }
    Ok(ledgerline_storage::Config {
        name: node.name.clone(),
        zone: node.zone.clone().unwrap_or_default(),
        listen: node.listen.to_string(),
        advertise: node.advertised().to_string(),
        http_address: Some(url),
        own_store: cluster.with_role(Role::Meta).next().map(|it| it.advertised().to_string()),
        machine: machine::id(cluster),
        limits,
        archive: cluster.archive_settings()?,
        origins: Some(Arc::new(RealOrigins)),
    })
}

impl Controls {
    async fn answer(self: Arc<Self>, call: ControlRequest) -> ControlReply {
        match (call, self.db.get()) {
            (ControlRequest::For { cluster, call }, db) => {
                let own = db.map_or(self.disks_cluster.get().copied(), |db| db.volume.cluster());
                if own.is_some_and(|own| own != cluster) {
                    return ControlReply::Refused(STRANGER.into());
                }
                Box::pin(self.answer(*call)).await
            }
            (ControlRequest::Report { history, overview }, db) => {
                ControlReply::Report(Box::new(Report {
                    name: self.name.clone(),
                    pid: std::process::id(),
                    release: RELEASE.into(),
                    wire_version: ledgerline_host::WIRE_VERSION,
                    uptime: Some(self.began.elapsed()),
                    certificates: certificates::state(),
                    home: Home::of_this_process(),
                    events: if history { self.recent.events() } else { Vec::new() },
                    db: db
                        .map(|db| DbReport {
                            overview: overview.then(|| db.overview()),
                            ..db.report(history)
                        })
                        .or(self.read_only.get().map(ReadOnly::report)),
                    damaged_groups: self.damaged_groups.as_ref().map_or(0, |it| it.get() as usize),
                    set_aside_disks: self
                        .set_aside_disks
                        .as_ref()
                        .map_or(0, |it| it.get() as usize),
                    disks_cluster: self.disks_cluster.get().copied(),
                    lacks_archive: self.lacks_archive.load(Ordering::Relaxed),
                }))
            }
            (ControlRequest::HandOver { to }, Some(db)) => match db.hand_over(to).await {
                Ok(successor) => ControlReply::HandedTo(successor),
                Err(error) => ControlReply::Refused(error.to_string()),
            },
            (ControlRequest::AdoptSuperuser, Some(db)) => match db.adopt_superuser().await {
                Ok(()) => ControlReply::Adopted,
                Err(error) => ControlReply::Refused(error.to_string()),
            },
            (ControlRequest::Region(order), Some(db)) => match db.region.order(order).await {
                Some(answer) => ControlReply::Region(answer),
                None => ControlReply::Refused("this node does not lead".into()),
            },
            (ControlRequest::Close, Some(db)) => {
                let closed = db.close().await;
                tokio::spawn(async move {
                    tokio::time::sleep(LINGER).await;
                    self.stop.notify_one();
                });
                closed.map_or_else(ControlReply::Refused, |()| ControlReply::Stopping)
            }
            (ControlRequest::Stop { name }, _) if name != self.name => {
                ControlReply::Refused(format!("this is {}, not {name}", self.name))
            }
            (ControlRequest::Stop { .. }, _) => {
                self.stop.notify_one();
                ControlReply::Stopping
            }
            (_, None) => ControlReply::Refused("this is not a database node".into()),
        }
    }
}

fn measure_process(metrics: &Metrics, data: Option<PathBuf>) {
    if let Some(data) = data {
        metrics.sampled("disk_free_bytes", "Room left for the data folder", move || {
            rustix::fs::statvfs(&data).map_or(0.0, |it| it.f_bavail as f64 * it.f_frsize as f64)
        });
    }
    let help = "Time until the first certificate in use expires";
    metrics.sampled("certificate_remaining_seconds", help, || {
        certificates::state().map_or(i64::MAX, |it| it.seconds_left) as f64
    });
    metrics.sampled("certificate_refused", "1 if the certificates on disk cannot be used", || {
        certificates::state().is_some_and(|it| it.refusal.is_some()).into()
    });
    let help = "Lines that were dropped because the log was not being read";
    metrics.sampled_counter("log_lines_dropped", help, logging::dropped_lines);
    metrics
        .sampled("process_resident_bytes", "Memory in use", || prefault::resident_bytes() as f64);
    metrics.sampled_counter("process_cpu_microseconds", "Processor time, user and system", || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        (time.tv_sec * 1_000_000 + time.tv_nsec / 1000) as u64
    });
}

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn watch() -> std::io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    /// Waits for a signal, and says whether to stop gracefully (SIGTERM), or at once (SIGINT).
    pub async fn next(&mut self) -> bool {
        tokio::select! {
            _ = self.terminate.recv() => true,
            _ = self.interrupt.recv() => false,
        }
    }
}
