//! One region's machines, with the shipped code on each.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_archive::{Ancestry, Archive, Location, Settings, Target, Tuning, VolumeId};
use ledgerline_engine::{Config, Engine};
use ledgerline_host::{BoxFuture, Host};
use ledgerline_log::Lsn;
use ledgerline_meta::embedded;
use ledgerline_protocol::codec;
use ledgerline_protocol::message::{Request, RequestBody};
use ledgerline_protocol::origin::{Origin, Sharing};
use ledgerline_protocol::reads::retention::ARCHIVE_SHARE_OF_ROOM;
use ledgerline_region::{Answer, Duty, Order, Region, Source, Status, Surroundings};
use ledgerline_simhost::{Fate, Machine, Sim};
use ledgerline_storage::{Limits, Origins};
use ledgerline_volume::origin::{self, Stage};
use ledgerline_volume::status::Role;
use ledgerline_volume::{Creation, FanOut, Volume};
use parking_lot::Mutex;

use crate::ledger::{self, Client, Head, Record};
use crate::{MILLISECOND, keys, until};

const STORAGE: [&str; 6] = ["a1", "a2", "b1", "b2", "c1", "c2"];
const DATABASES: [&str; 2] = ["db1", "db2"];

/// What a seed draws for both regions.
#[derive(Debug)]
pub struct Shape {
    /// Each region's archive. A test may change the key with which a standby reads one.
    pub archives: Mutex<[Location; 3]>,
    pub retention: Duration,
    /// Storage holds so little log for the archive that an outage of the store leaves a gap.
    pub leaves_gaps: bool,
    pub replay_bytes: usize,
    pub engine: Config,
    /// Each writer also runs the workload of `keys.rs`.
    pub has_keys: bool,
    pub group_bytes: u64,
    /// So many further promotions hang once they have skipped a margin. Each lowers this as it does.
    pub stalls: Mutex<usize>,
}

impl Shape {
    fn at(&self, url: &str) -> Result<Location, String> {
        self.archives.lock().iter().find(|it| it.url == url).cloned().ok_or("no such URL".into())
    }
}

impl Origins for Shape {
    fn locate(&self, origin: &Origin) -> Result<Location, String> {
        self.at(&origin.url)
    }
}

struct Around {
    shape: Arc<Shape>,
    archive: Location,
    reads_sources: bool,
}

impl Surroundings for Around {
    fn locate(&self, source: &Source) -> Result<Location, String> {
        if self.reads_sources { self.shape.at(&source.url) } else { Err("no access".into()) }
    }

    fn own_archive(&self) -> Option<Location> {
        Some(self.archive.clone())
    }

    fn private_engine(&self) -> Config {
        Config::with_cache(1 << 20)
    }

    fn margin(&self) -> u64 {
        crate::ledger::MARGIN.unsigned_abs()
    }

    fn prepare(
        &self,
        engine: Arc<Engine>,
        skip: Option<u64>,
    ) -> BoxFuture<'static, Result<(), String>> {
        let shape = self.shape.clone();
        Box::pin(async move {
            ledger::prepare(engine, skip).await.map_err(|it| it.to_string())?;
            let left = shape.stalls.lock().checked_sub(1);
            if let Some(left) = left {
                *shape.stalls.lock() = left;
                std::future::pending::<()>().await;
            }
            Ok(())
        })
    }

    fn replay_bytes(&self) -> usize {
        self.shape.replay_bytes
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Making {
    Copy,
    Standby,
    Clone,
}

pub struct Site {
    pub sim: Sim,
    pub number: usize,
    pub archive: Location,
    shape: Arc<Shape>,
    record: Arc<Mutex<Record>>,
    pub machines: Vec<Machine>,
    databases: Mutex<[Option<(Volume, Region)>; 2]>,
}

impl Site {
    pub fn new(sim: &Sim, number: usize, shape: &Arc<Shape>, record: &Arc<Mutex<Record>>) -> Self {
        let names = DATABASES.into_iter().chain(["meta"]).chain(STORAGE);
        Self {
            sim: sim.clone(),
            number,
            archive: shape.archives.lock()[number].clone(),
            shape: shape.clone(),
            record: record.clone(),
            machines: names.map(|name| sim.machine(&format!("{name}-{number}"))).collect(),
            databases: Mutex::default(),
        }
    }

    fn store(&self, host: &Host) -> Arc<embedded::Client> {
        Arc::new(embedded::Client::new(host, &format!("meta-{}:1", self.number)))
    }

    pub fn boot_all(&self) {
        (0..self.machines.len()).for_each(|at| self.boot(at));
    }

    pub fn power_off(&self) {
        self.machines.iter().for_each(Machine::power_off);
    }

    /// Delays the page reads of the database node `at`, and none of its other messages.
    pub fn delay_page_reads(&self, at: usize, delay: Duration) {
        let reader = self.machines[at].id();
        let storage = Vec::from_iter(self.machines[DATABASES.len() + 1..].iter().map(Machine::id));
        self.sim.net().set_filter(move |sent| {
            if sent.from != reader || !storage.contains(&sent.to) {
                return Fate::Pass;
            }
            match codec::decode(sent.message) {
                Ok(Request { body: RequestBody::ReadPage(_), .. }) => Fate::Delay(delay),
                _ => Fate::Pass,
            }
        });
    }

    pub fn boot(&self, at: usize) {
        let (process, name) = (self.machines[at].start(), self.machines[at].name().to_owned());
        let (host, disk, address) = (process.host(), process.disk(), format!("{name}:1"));
        if at < DATABASES.len() {
            return self.boot_database(at, host, name, true);
        } else if at == DATABASES.len() {
            return embedded::serve(&host, disk, &address).unwrap();
        }
        let config = ledgerline_storage::Config {
            machine: Default::default(),
            zone: name[..1].to_owned(),
            name,
            listen: address.clone(),
            advertise: address,
            http_address: None,
            own_store: None,
            limits: Limits { journal_bytes: 8 << 20, ..Limits::tiny() },
            archive: Some(Settings {
                location: self.archive.clone(),
                site: Default::default(),
                retention: self.shape.retention,
                tuning: Tuning { block_bytes: 4 << 10, object_bytes: 64 << 10, ..Tuning::tiny() },
            }),
            origins: Some(self.shape.clone()),
        };
        let store = self.store(&host);
        process.host().spawn(async move {
            ledgerline_storage::start(host, disk, store, config).await.unwrap();
        });
    }

    /// Starts a database node that has no access to any source's archive.
    pub fn boot_without_sources(&self, at: usize) {
        let machine = &self.machines[at];
        self.boot_database(at, machine.start().host(), machine.name().to_owned(), false);
    }

    fn boot_database(&self, at: usize, host: Host, name: String, reads_sources: bool) {
        let config = ledgerline_volume::Config {
            zone: ["a", "b"][at].to_owned(),
            listen: format!("{name}:1"),
            advertise: format!("{name}:1"),
            name,
            sql_address: String::new(),
            http_address: None,
            last_resort: false,
            creation: Creation {
                groups: 3,
                stripe_groups: None,
                group_bytes: Some(self.shape.group_bytes),
                storage_nodes: STORAGE.len(),
            },
            listed_storage: Vec::new(),
            fan_out: FanOut::Auto,
            repair: Default::default(),
            cache_bytes: usize::MAX,
            snapshot_log_bytes: if self.shape.leaves_gaps { 64 << 10 } else { 1 << 30 },
            archive_share_of_room: if self.shape.leaves_gaps { 0.0 } else { ARCHIVE_SHARE_OF_ROOM },
            kept_cuts: ledgerline_protocol::history::KEPT_CUTS,
        };
        let store = self.store(&host);
        let volume = Volume::new(host.clone(), store.clone(), config);
        let around = Arc::new(Around {
            shape: self.shape.clone(),
            archive: self.archive.clone(),
            reads_sources,
        });
        let region = Region::new((host.clone(), store), volume.clone(), around, |pages| {
            Engine::new(host.clone(), self.shape.engine.clone(), pages)
        });
        volume.start(region.compute()).unwrap();
        host.spawn(self.client(&region).keep_writing());
        host.spawn(self.client(&region).keep_writing());
        host.spawn(self.client(&region).keep_reading());
        if self.shape.has_keys {
            host.spawn(keys::keep_writing(region.engine(), self.record.clone(), self.sim.rng()));
        }
        self.databases.lock()[at] = Some((volume, region));
    }

    fn client(&self, region: &Region) -> Client {
        let (sim, record) = (self.sim.clone(), self.record.clone());
        Client { sim, engine: region.engine(), region: self.number, record }
    }

    /// Makes this site from the end of another's archive, once that has reached `least`.
    pub async fn restore(&self, host: &Host, source: &Site, making: Making, least: Lsn) -> Origin {
        let find = async || {
            let archive = source.open_archive(host).await?;
            let snapshot = archive.catalog().await.ok()?.snapshot(Target::Latest).await.ok()?;
            let batch = Some(snapshot.batch()).filter(|batch| batch.lsn >= least)?;
            let name = format!("clone-{}-{:x}", self.number, batch.lsn.0);
            let sharing = Sharing { snapshot: name.clone(), time: batch.time };
            let origin = Origin {
                url: source.archive.url.clone(),
                key_file: None,
                volume: archive.id().to_string(),
                asked: String::new(),
                lsn: batch.lsn,
                groups: snapshot.groups(),
                geometry: archive.geometry(),
                follows: making == Making::Standby,
                clone: Some(sharing).filter(|_| making == Making::Clone),
            };
            let locate = |origin: &Origin| self.shape.at(&origin.url);
            let ancestry = Ancestry::above(host, &locate, origin.clone(), snapshot).await.ok()?;
            match making {
                Making::Clone => ancestry.keep_as(&name, "").await.ok()?,
                Making::Copy | Making::Standby => archive.hold(batch.lsn).await.ok()?,
            }
            Some(Origin { groups: ancestry.groups(), ..origin })
        };
        let (origin, store) =
            (until(&self.sim, "the source can be restored", find).await, self.store(host));
        self.boot(DATABASES.len());
        while origin::begin(&*store, &origin).await.is_err() {}
        (0..self.machines.len()).filter(|&at| at != DATABASES.len()).for_each(|at| self.boot(at));
        let names = STORAGE.map(|name| format!("{name}-{}", self.number));
        let is_recorded = async || {
            let stage =
                origin::advance((host, &*store), (&origin, &names), false, host.random()).await;
            (stage == Ok(Stage::Recorded)).then_some(())
        };
        until(&self.sim, "the volume is restored", is_recorded).await;
        if origin.follows {
            until(&self.sim, "the standby has recorded its source", async || self.status()).await;
        }
        while origin::end(&*store).await.is_err() {}
        origin
    }

    /// Returns the running node that holds the latest epoch.
    pub fn leader(&self) -> Option<(usize, Volume, Region)> {
        let nodes = self.databases.lock().clone().into_iter().enumerate();
        let running = nodes
            .filter(|(at, _)| self.machines[*at].is_running() && !self.machines[*at].is_paused());
        let nodes =
            running.filter_map(|(at, node)| node.map(|(volume, region)| (at, volume, region)));
        nodes.filter(|it| it.1.status().role == Role::Writer).max_by_key(|it| it.1.status().epoch)
    }

    pub async fn archive_id(&self, host: &Host) -> Option<VolumeId> {
        let cluster = self.leader()?.1.cluster()?;
        let volumes = ledgerline_archive::volumes(host, &self.archive).await.ok()?;
        volumes.into_iter().rfind(|id| id.cluster == cluster)
    }

    pub async fn open_archive(&self, host: &Host) -> Option<Archive> {
        Archive::open(host, &self.archive, self.archive_id(host).await?).await.ok()
    }

    pub async fn position(&self) -> Lsn {
        let position = async || Some(self.leader()?.2.engine().position());
        until(&self.sim, "a node leads", position).await
    }

    pub fn status(&self) -> Option<Status> {
        self.leader()?.2.status()
    }

    pub fn duty(&self) -> Option<Duty> {
        Some(self.status()?.duty)
    }

    /// Runs something on the leader's machine, where it ends if that is killed.
    pub async fn on_leader<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        &self,
        work: impl FnOnce(Volume, Region) -> Work,
    ) -> Option<T> {
        self.on_node(self.leader()?.0, work).await
    }

    pub async fn on_node<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        &self,
        at: usize,
        work: impl FnOnce(Volume, Region) -> Work,
    ) -> Option<T> {
        let (volume, region) = self.databases.lock()[at].clone()?;
        let ((done, outcome), work) = (tokio::sync::oneshot::channel(), work(volume, region));
        self.machines[at].process()?.host().spawn(async move { _ = done.send(work.await) });
        self.sim.timeout(15_000 * MILLISECOND, outcome).await?.ok()
    }

    /// Gives an order once, as one call of the command does.
    pub async fn order(&self, order: Order) -> Option<Answer> {
        self.on_leader(|_, region| async move { region.order(order).await }).await?
    }

    /// Repeats an order until it is carried out or refused.
    pub async fn insist(&self, order: Order) -> Answer {
        let what = format!("{order:?} is answered in region {}", self.number);
        let answer =
            async || self.order(order.clone()).await.filter(|it| !matches!(it, Answer::Wait(_)));
        until(&self.sim, &what, answer).await
    }

    pub async fn head(&self) -> Head {
        let read = async || {
            let reading = self.on_leader(|_, region| {
                let client = self.client(&region);
                async move { client.read().await }
            });
            reading.await?.ok()
        };
        until(&self.sim, "the leader serves a read", read).await
    }

    pub fn forget_nodes(&self) {
        *self.databases.lock() = Default::default();
    }
}
