//! A database node: the volume under the engine under the SQL server.

use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use ledgerline_audit::client::Target;
use ledgerline_engine::Engine;
use ledgerline_host::real::descriptors;
use ledgerline_host::{Host, Metrics};
use ledgerline_log::port::{Compute, Pages};
use ledgerline_meta::Store;
use ledgerline_protocol::history::KEPT_CUTS;
use ledgerline_protocol::layout::COPIES;
use ledgerline_protocol::origin::RESTORE_KEY;
use ledgerline_protocol::reads::retention;
use ledgerline_protocol::sickness::Sign;
use ledgerline_region::Region;
use ledgerline_server::{self as server, Server, Superuser};
use ledgerline_volume::status::{NodeStatus, Role};
use ledgerline_volume::{self as volume, Creation, RepairPolicy, StandbyPolicy, Volume};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::cache_shortage::CacheShortage;
use super::console;
use super::health::{self, CommitAges};
use super::region::RealSurroundings;
use super::store_members::StoreMembers;
use super::traffic::{self, History, Stages};
use crate::config::metadata;
use crate::config::secrets::SUPERUSER;
use crate::config::{Cluster, DEFAULT_GROUPS, FanOut, Node, Standbys};
use crate::status::{DbReport, Observer, clone};

/// Each step of a graceful stop gets this long. Failover covers for one that does not finish.
const RETIRE_STEP_LIMIT: Duration = Duration::from_secs(3);
/// A successor that takes longer finds this node gone, and needs no word from it.
const RELEASE_LIMIT: Duration = Duration::from_millis(500);
const RETURN_LIMIT: Duration = Duration::from_secs(1);
/// With the two steps before it, this fits in the 15 s that the systemd unit allows for a stop.
const FLUSH_LIMIT: Duration = Duration::from_secs(8);
const RETIRE_POLL: Duration = Duration::from_millis(5);
const WATCH_EVERY: Duration = Duration::from_millis(100);
/// The watch runs this often while logins are refused, so that they are let in again promptly.
const WATCH_CLOSELY: Duration = Duration::from_millis(10);
/// A replica that has not served for this long is not merely waiting out a failover.
const STRANDED_AFTER: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// With fewer, none would be left for logins, or for roles other than the superuser.
const LEAST_SOCKETS: usize = 16;

pub struct Db {
    pub volume: Volume,
    pub region: Region,
    engine: Arc<Engine>,
    server: Server,
    store: Arc<dyn Store>,
    store_members: StoreMembers,
    history: Mutex<History>,
    stages: Mutex<Stages>,
    commit_ages: Mutex<CommitAges>,
    cache_shortage: Mutex<CacheShortage>,
    /// This says why the last login through this node's own SQL port failed, if nothing else
    /// explains it.
    login_failure: Mutex<Option<String>>,
}

impl Db {
    pub fn start(
        cluster: &Cluster,
        node: &Node,
        host: &Host,
        url: String,
    ) -> anyhow::Result<Arc<Self>> {
        // Build the volume, the engine and the SQL server, and then start the volume.
        let mut server_config = server_config(cluster, node)?;
        let store = metadata::connect(cluster, host)?;
        let volume = Volume::new(host.clone(), store.clone(), volume_config(cluster, node, url));
        let password = server_config.superuser.password.clone();
        let surroundings = Arc::new(RealSurroundings { password, cluster: cluster.clone() });
        let region =
            Region::new((host.clone(), store.clone()), volume.clone(), surroundings, |pages| {
                new_engine(cluster, node, host, pages)
            });
        let engine = region.engine();
        server_config.metadata = Some(store.clone());
        let prefix = cluster.etcd_prefix.as_deref().unwrap_or_default();
        let endpoints = cluster.etcd.iter().map(|endpoint| format!("{endpoint} {prefix}"));
        server_config.metadata_addresses =
            endpoints.chain(cluster.meta.iter().map(ToString::to_string)).collect();
        server_config.follows_region = region.follows();
        server_config.region_as_of = region.as_of();
        server_config.has_region_stopped = region.has_stopped();
        let server = Server::start(engine.clone(), server_config)
            .with_context(|| format!("cannot listen on {}", node.sql_listen()))?;
        volume.start(region.compute())?;
        super::region::export(&region, &host.metrics);

        let own_port =
            Target::parse(&format!("postgresql://{SUPERUSER}@{}", server.local_addr()), None)?;
        let db = Arc::new(Self {
            volume,
            region,
            engine,
            server,
            store,
            store_members: StoreMembers::default(),
            history: Mutex::default(),
            stages: Mutex::new(Stages::new(&host.metrics)),
            commit_ages: Mutex::default(),
            cache_shortage: Mutex::default(),
            login_failure: Mutex::default(),
        });
        // Register the metrics, and start the tasks that watch, probe and sample the node.
        db.export(&host.metrics);
        tokio::spawn(db.clone().keep_watch());
        tokio::spawn(db.clone().keep_probing(own_port));
        let watched = db.clone();
        tokio::spawn(async move { watched.store_members.watch(&*watched.store).await });
        let sampled = db.clone();
        tokio::spawn(async move {
            loop {
                sleep(traffic::until_next_second()).await;
                let (stats, status) = (sampled.server.stats(), sampled.volume.status());
                sampled.history.lock().record(stats, status.fleet.as_ref());
                sampled.stages.lock().record();
                let misses = sampled.engine.stats().inner_page_misses;
                sampled.cache_shortage.lock().record(misses);
            }
        });
        Ok(db)
    }

    /// Whether this node is the writer of a volume that earlier releases refuse.
    pub fn writes_migrated_volume(&self) -> bool {
        self.server.has_migrated() && self.report(false).takes_writes()
    }

    /// Sends clients elsewhere while they could not be served here, and notes how long commits wait.
    async fn keep_watch(self: Arc<Self>) {
        let mut last_served = Instant::now();
        loop {
            let refusal = if self.volume.is_cut_off() {
                self.server.send_clients_away();
                Some("this node reaches neither storage nor the metadata store")
            } else {
                self.volume.is_without_storage().then_some("this replica cannot reach storage")
            };
            if self.volume.is_unconfirmed() {
                self.server.send_dependants_away();
            }
            self.server.refuse_logins(refusal);
            if refusal.is_none() && self.engine.check_readable().is_ok() {
                last_served = Instant::now();
            }
            self.server.set_stranded(last_served.elapsed() >= STRANDED_AFTER);
            self.server
                .set_sick(!self.engine.is_writer() && self.volume.status().sickness.is_some());
            let stats = self.engine.stats();
            let (ordered, in_flight) = (stats.commits_ordered, stats.commits_in_flight);
            self.commit_ages.lock().sample(Instant::now(), ordered, in_flight);
            sleep(if refusal.is_some() { WATCH_CLOSELY } else { WATCH_EVERY }).await;
        }
    }

    async fn keep_probing(self: Arc<Self>, own_port: Target) {
        let claims_to_serve =
            || self.engine.check_readable().is_ok() && self.volume.status().serving;
        loop {
            let outcome = match claims_to_serve() {
                true => Some(health::probe(&own_port, &self.server).await),
                false => None,
            };
            let passed = outcome == Some(Ok(()));
            *self.login_failure.lock() =
                outcome.and_then(Result::err).filter(|_| claims_to_serve());
            sleep(if passed { PROBE_EVERY } else { WATCH_EVERY }).await;
        }
    }

    pub fn report(&self, with_traffic: bool) -> DbReport {
        let (volume, history) = (self.volume.status(), self.history.lock());
        DbReport {
            region: self.region.status(),
            parent: self.region.parent().map(clone::Report::of),
            leads_read_only: volume.role == Role::Writer && !self.engine.is_writer(),
            warming: volume.role == Role::Replica && !self.engine.is_warm(),
            volume,
            cluster: self.volume.cluster(),
            readable: self.engine.check_readable().is_ok(),
            login_failure: self.login_failure.lock().clone(),
            oldest_commit: self.commit_ages.lock().oldest(Instant::now()),
            connections: self.server.stats().connections,
            connection_limit: Some(self.server.connection_limit() as u64),
            compaction_error: self.compaction_error(),
            missing_store_members: self.store_members.missing(),
            inner_page_misses: self.cache_shortage.lock().misses_per_second(),
            repair: history.repair(),
            traffic: history.traffic(with_traffic),
            stages: self.stages.lock().last_second.clone(),
            blockers: self.server.blockers(),
            overview: None,
        }
    }

    pub fn overview(&self) -> server::Overview {
        self.server.overview()
    }

    /// A replica writes too seldom to learn that the trouble is over.
    fn compaction_error(&self) -> Option<String> {
        self.store.compaction_error().filter(|_| self.volume.status().role != Role::Replica)
    }

    fn is_sick_with(&self, sign: Sign) -> bool {
        self.volume.status().sickness.is_some_and(|sickness| sickness.sign == sign)
    }

    /// Whether a check holds, and still does once a writer has made sure that it has no successor.
    async fn passes(&self, check: fn(&DbReport) -> bool) -> bool {
        let holds = || check(&self.report(false));
        holds() && self.engine.confirm_readable().await.is_ok() && holds()
    }

    /// Checks for load balancers, which need no credential, and the console, if there is a token.
    pub fn routes(self: &Arc<Self>, cluster: &Cluster, host: &Host) -> anyhow::Result<Router> {
        let check = |passes: fn(&DbReport) -> bool| {
            let db = self.clone();
            get(async move || {
                let (code, answer) = match db.passes(passes).await {
                    true => (StatusCode::OK, "yes"),
                    false => (StatusCode::SERVICE_UNAVAILABLE, "no"),
                };
                let NodeStatus { name, sickness, .. } = db.volume.status();
                let note = sickness.map(|sickness| format!("{name} is {sickness}\n"));
                (code, format!("{answer}\n{}", note.unwrap_or_default()))
            })
        };
        let checks = Router::new()
            .route("/writer", check(DbReport::takes_writes))
            .route("/replica", check(DbReport::takes_reads));
        match cluster.console_token() {
            Ok(token) => {
                let observer = Arc::new(Observer::on(host, cluster.clone(), None)?.lasting());
                Ok(checks.merge(console::routes(console::status_api(observer), &token)))
            }
            Err(_) if cluster.secrets.is_none() => Ok(checks),
            Err(error) => Err(error),
        }
    }

    /// Gives the superuser this cluster's password. That is allowed only until a restore has finished.
    pub async fn adopt_superuser(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.store.get(RESTORE_KEY).await?.is_some(), "no restore is under way");
        Ok(self.server.adopt_superuser().await?)
    }

    /// Makes a replica the writer, once the short transactions of gateways' sessions have ended.
    pub async fn hand_over(&self, to: Option<String>) -> Result<String, volume::HandOverError> {
        let _held = self.server.yield_role().await;
        self.volume.hand_over(to).await
    }

    /// Hands over if this is the writer, and then closes. Clients get the replies they have earned.
    pub async fn retire(&self) {
        let was_archiving = self.is_archiving();
        if let Ok(Ok(_)) = timeout(RETIRE_STEP_LIMIT, self.hand_over(None)).await {
            // The successor may not have heard yet that it may fence, and nobody else can
            // tell it. It surely has once it feeds this node.
            let followed = async {
                while self.volume.status().lag.is_none() {
                    sleep(RETIRE_POLL).await;
                }
            };
            timeout(RELEASE_LIMIT, followed).await.ok();
        }
        self.close_after(was_archiving).await.ok();
    }

    fn is_archiving(&self) -> bool {
        let NodeStatus { role, fleet, .. } = self.volume.status();
        role == Role::Writer && fleet.is_some_and(|fleet| fleet.archive.is_some())
    }

    /// Spares the sequences a gap, if this is still the writer and storage answers promptly.
    pub async fn return_unused_values(&self) {
        timeout(RETURN_LIMIT, self.engine.return_unused_steps()).await.ok();
    }

    /// Lets clients go. A writer then waits for the archive, since no successor will see to that.
    pub async fn close(&self) -> Result<(), String> {
        self.close_after(self.is_archiving()).await
    }

    /// A node that `was_archiving` as it began to stop answers for its commits until another writer has opened.
    async fn close_after(&self, was_archiving: bool) -> Result<(), String> {
        timeout(RETIRE_STEP_LIMIT, self.server.shutdown()).await.ok();
        let flush = async {
            let began = std::time::Instant::now();
            if was_archiving {
                self.volume.await_writer(FLUSH_LIMIT).await?;
            }
            let left = FLUSH_LIMIT.saturating_sub(began.elapsed());
            self.volume.flush_archive(self.engine.position(), left).await
        };
        let flushed = flush.await;
        flushed.inspect_err(|why| tracing::warn!("the archive may lack the last commits: {why}"))
    }

    fn export(self: &Arc<Self>, metrics: &Metrics) {
        // Register the counters. Like the gauges below, each is read when metrics are sampled.
        let counter = |name, help, read: fn(&Self) -> u64| {
            let db = self.clone();
            metrics.sampled_counter(name, help, move || read(&db));
        };
        counter("commits", "Writing transactions acknowledged", |db| db.server.stats().commits);
        counter("statements", "Statements run", |db| db.server.stats().statements);
        counter("errors", "Statements that failed", |db| db.server.stats().errors);
        counter("statement_panics", "Statements that failed because of a bug", |db| {
            db.server.stats().panics
        });
        counter("refusals", "Statements refused for overload or lag", |db| {
            db.server.stats().refusals
        });
        counter("failed_logins", "Logins refused", |db| db.server.stats().failed_logins);
        counter("resumed_sessions", "Sessions that gateways brought from other nodes", |db| {
            db.server.stats().resumed_sessions
        });
        counter("link_writes", "Writes to gateways' links", |db| db.server.stats().link_writes);

        // Register the gauges.
        let gauge = |name, help, read: fn(&Self) -> f64| {
            let db = self.clone();
            metrics.sampled(name, help, move || read(&db));
        };
        gauge("connections", "Open SQL connections", |db| db.server.stats().connections as f64);
        gauge("carried_sessions", "Open sessions that come through gateways", |db| {
            db.server.stats().carried_sessions as f64
        });
        gauge("links", "Open links from gateways", |db| db.server.stats().links as f64);
        gauge("connection_limit", "Connections at which only a superuser can log in", |db| {
            db.server.connection_limit() as f64
        });
        gauge(
            "metadata_uncompacted",
            "1 while etcd keeps old values and will not drop them",
            |db| db.compaction_error().is_some().into(),
        );
        gauge(
            "stalled_sessions",
            "Sessions behind a transaction that has kept many waiting",
            |db| {
                let stalling = db.server.blockers().into_iter().filter(|it| it.is_stalling);
                stalling.map(|it| it.waiting).sum::<usize>() as f64
            },
        );
        gauge("event_loops", "Event loops that the load needs", |db| {
            db.server.stats().loops_in_use as f64
        });
        gauge("client_memory_bytes", "Memory charged to the clients' budget", |db| {
            db.engine.memory().used() as f64
        });
        gauge("cache_bytes", "Pages in the cache", |db| db.engine.stats().cached_bytes as f64);
        gauge("commits_in_flight", "Commits ordered and not yet durable", |db| {
            db.engine.stats().commits_in_flight as f64
        });
        gauge("writable", "1 if a commit here would succeed", |db| {
            db.report(false).takes_writes().into()
        });
        gauge("region_leads", "1 on the working leader of a region that takes no commits", |db| {
            let report = db.report(false);
            (report.leads_read_only && report.leads()).into()
        });
        gauge("oldest_commit_seconds", "The wait so far of the oldest commit in flight", |db| {
            db.commit_ages.lock().oldest(Instant::now()).as_secs_f64()
        });
        gauge("login_failing", "1 while a login through this node's SQL port fails", |db| {
            db.login_failure.lock().is_some().into()
        });
        gauge("sick_starved", "1 while this node is starved of CPU, and another is not", |db| {
            db.is_sick_with(Sign::Starved).into()
        });
        gauge(
            "sick_narrow_link",
            "1 while this node's link is narrow, and another's is not",
            |db| db.is_sick_with(Sign::NarrowLink).into(),
        );
        gauge("sick_lossy_link", "1 while this node's link is lossy, and another's is not", |db| {
            db.is_sick_with(Sign::LossyLink).into()
        });
        gauge(
            "cpu_wait_ratio",
            "The share of the time that an idle thread waits for a CPU",
            |db| db.volume.status().vitals.map_or(0.0, |it| f64::from(it.waiting_percent) / 100.0),
        );
        gauge("link_queueing_seconds", "How long packets to storage nodes queue", |db| {
            db.volume.status().vitals.map_or(0.0, |it| it.queueing.as_secs_f64())
        });
        gauge("link_resent_ratio", "The share of packets to storage nodes that are resent", |db| {
            db.volume.status().vitals.map_or(0.0, |it| f64::from(it.resent_permille) / 1000.0)
        });
        gauge("storage_unreachable", "1 while this replica reaches no storage", |db| {
            db.volume.is_without_storage().into()
        });
        gauge("metadata_reachable", "1 if the metadata store answers and takes writes", |db| {
            let status = db.volume.status();
            (!status.metadata_unreachable && status.metadata_write_error.is_none()).into()
        });
        gauge(
            "metadata_members_missing",
            "Members of etcd that do not answer, while others do",
            |db| db.store_members.missing().len() as f64,
        );
        gauge("metadata_lost", "1 while the metadata store is known to have been emptied", |db| {
            db.volume.status().metadata_lost.into()
        });
        gauge("headroom_bytes", "How far the volume can grow without the metadata store", |db| {
            db.volume.status().fleet.map_or(f64::INFINITY, |fleet| fleet.headroom_bytes as f64)
        });
        gauge("recovering", "1 while this node is taking the volume over", |db| {
            (db.volume.status().role == Role::Recovering).into()
        });
        gauge("old_metadata", "1 while the metadata store is known to be an old copy", |db| {
            db.volume.status().old_metadata.is_some().into()
        });
        gauge("lag_seconds", "How stale reads here may be", |db| {
            db.engine.lag().map_or(f64::INFINITY, |lag| lag.as_secs_f64())
        });
        let db = self.clone();
        metrics.sampled_histogram(
            "commit_wait_seconds",
            "From ordering to acknowledgment",
            move || traffic::commit_waits(&db.server.stats(), &server::Stats::default()),
        );
    }
}

pub fn new_engine(
    cluster: &Cluster,
    node: &Node,
    host: &Host,
    pages: Arc<dyn Pages>,
) -> Arc<Engine> {
    let engine = Engine::new(host.clone(), server::engine_config(cluster.cache_bytes(node)), pages);
    if let Some(megabytes) = cluster.client_memory_mb {
        engine.memory().set_limit((megabytes as usize) << 20);
    }
    if let Some(bytes) = cluster.spill_bytes {
        engine.set_spill_bytes(bytes);
    }
    engine
}

pub fn server_config(cluster: &Cluster, node: &Node) -> anyhow::Result<server::Config> {
    let address = node.sql_listen();
    let resolved = address.to_string().to_socket_addrs().ok().and_then(|mut all| all.next());
    let superuser = Superuser { name: SUPERUSER.to_owned(), password: cluster.watch_password()? };
    let mut config =
        server::Config::new(resolved.context(format!("cannot resolve {address}"))?, superuser);
    config.site = cluster.site()?;
    config.directory = cluster.local_directory();
    config.threads = cluster.threads.map_or(config.threads, usize::from);
    let (sockets, wanted) = (descriptors::for_clients(config.threads), config.max_connections);
    let open_files = descriptors::limit();
    anyhow::ensure!(
        sockets >= LEAST_SOCKETS,
        "a limit of {open_files} open files leaves too few for clients; raise it (`ulimit -Hn`)"
    );
    config.limit_sockets(sockets);
    if config.max_connections < wanted {
        let most = config.max_connections;
        tracing::warn!("a limit of {open_files} open files allows only {most} connections");
    }
    config.members = cluster.node_tls()?;
    config.tls = cluster.public_tls()?.map(|certificate| server::Tls {
        certificate,
        required: !address.is_loopback() && !cluster.insecure,
    });
    Ok(config)
}

fn volume_config(cluster: &Cluster, node: &Node, url: String) -> volume::Config {
    let standbys = match cluster.standbys {
        None | Some(Standbys::ZoneOut) => StandbyPolicy::ZoneOut,
        Some(Standbys::Always) => StandbyPolicy::Always,
    };
    let mut repair = RepairPolicy { standbys, ..RepairPolicy::default() };
    if let Some(seconds) = cluster.repair_grace_s {
        repair.away_grace = Duration::from_secs(seconds.into());
    }
    if let Some(seconds) = cluster.slow_grace_s {
        repair.slow_grace = Duration::from_secs(seconds.into());
    }
    volume::Config {
        name: node.name.clone(),
        zone: node.zone.clone().unwrap_or_default(),
        listen: node.listen.to_string(),
        advertise: node.advertised().to_string(),
        sql_address: node.public(&node.sql_listen()).to_string(),
        http_address: Some(url),
        last_resort: node.last_resort,
        creation: Creation {
            groups: cluster.groups.unwrap_or(DEFAULT_GROUPS),
            stripe_groups: cluster.stripe_groups,
            group_bytes: cluster.group_mb.map(|megabytes| megabytes << 20),
            storage_nodes: cluster.storage_nodes.unwrap_or(COPIES),
        },
        listed_storage: cluster
            .with_role(crate::config::Role::Storage)
            .filter(|_| super::machine::holds_whole_cluster(cluster))
            .map(|node| node.name.clone())
            .collect(),
        fan_out: match cluster.fan_out {
            None | Some(FanOut::Auto) => {
                cluster.relays_above_nodes.map_or(volume::FanOut::Auto, volume::FanOut::RelaysAbove)
            }
            Some(FanOut::Direct) => volume::FanOut::Direct,
            Some(FanOut::Relays) => volume::FanOut::Relays,
        },
        repair,
        kept_cuts: KEPT_CUTS,
        archive_share_of_room: retention::ARCHIVE_SHARE_OF_ROOM,
        cache_bytes: cluster.cache_bytes(node),
        snapshot_log_bytes: (cluster.snapshot_log_mb)
            .map_or(retention::DEFAULT_LIMIT_BYTES, |megabytes| u64::from(megabytes) << 20),
    }
}
