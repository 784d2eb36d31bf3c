//! The machines of one run, and how the shipped code is started on each.

use std::ops::Deref;
use std::sync::{Arc, Once};
use std::time::Duration;

use ledgerline_engine::Engine;
use ledgerline_host::{Disk, Host, Metrics};
use ledgerline_log::port::Compute;
use ledgerline_meta::{Patience, Store, Versioned, embedded};
use ledgerline_protocol::fleet::creation::USUAL_GROUP_BYTES;
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::trust::name;
use ledgerline_region::Region;
use ledgerline_simhost::{Fate, Machine, MachineId, Process, Processor, Sim};
use ledgerline_volume::status::{NodeStatus, Role};
use ledgerline_volume::{Creation, Volume};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tracing::Level;

use crate::archive::Site;
use crate::costs::PricedStore;
use crate::events::Events;
use crate::only_region::OnlyRegion;
use crate::plan::{Load, MAX_DRIFT_PPM, Plan};
use crate::referee::Referee;
use crate::referee::metadata::{WatchedStore, WriteFault};
use crate::referee::ports::{WatchedCompute, WatchedPages};
use crate::wire;
use crate::wire::{Rule, Sent};
use crate::workload::{PageClient, Workloads};

pub const ZONES: [&str; 3] = ["a", "b", "c"];
const META_ADDRESS: &str = "meta:1";
const SECOND_STORE_ADDRESS: &str = "operator:1";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The operator's machine, which no fault touches.
    Bystander,
    Meta,
    Database,
    Storage,
}

#[derive(Clone)]
pub struct Node(Arc<NodeParts>);

struct NodeParts {
    machine: Machine,
    kind: Kind,
    zone: usize,
    state: Mutex<NodeState>,
}

#[derive(Default)]
struct NodeState {
    /// Raised to have the node come back at another address.
    port: u32,
    /// The name that it runs under, if that is not its machine's.
    alias: Option<String>,
    /// The id that its machine shows, if that is not its own number.
    machine_id: Option<u64>,
    uses_second_store: bool,
    database: Option<Database>,
}

/// A running database process.
#[derive(Clone)]
pub struct Database {
    pub host: Host,
    pub volume: Volume,
    pub above: Above,
}

#[derive(Clone)]
pub enum Above {
    Pages(Arc<PageClient>),
    Engine(Arc<Engine>),
}

pub struct World {
    pub sim: Sim,
    pub plan: Plan,
    pub events: Arc<Events>,
    pub workloads: Workloads,
    pub bystander_host: Host,
    bystander_disk: Arc<dyn Disk>,
    second_store: Once,
    /// Unwatched, and spared every fault but the store's own.
    pub bystander: Arc<dyn Store>,
    /// The object store, if the plan has an archive.
    pub archive: Option<Site>,
    pub(crate) rule: Mutex<Option<Rule>>,
    pub write_fault: Mutex<Option<WriteFault>>,
    /// Nodes of which no progress is demanded.
    pub(crate) excused: Mutex<Vec<Node>>,
    referee: Mutex<Referee>,
    /// If the plan has costs: the metadata store's core, and the one that new storage nodes share.
    store_core: Processor,
    storage_core: Mutex<Processor>,
    /// The metrics of every process that has run.
    metrics: Mutex<Vec<Metrics>>,
    /// The nodes, indexed by machine id.
    nodes: RwLock<Vec<Node>>,
}

/// Owns a [`World`], and frees it when dropped.
pub struct Cluster(Arc<World>);

impl Cluster {
    /// Starts every node. Log events at the level `shown` or above are printed.
    pub fn start(plan: Plan, shown: Option<Level>) -> Self {
        let sim = Sim::new(plan.seed);
        sim.set_scheduling(plan.scheduling);
        let bystander = Node::new(sim.machine("operator"), Kind::Bystander, 0);
        let process = bystander.start();
        let host = process.host();
        sim.spare_from_stalls(bystander.id());
        let world = Arc::new(World {
            events: Events::listen(&sim, shown),
            workloads: Workloads::draw(&mut sim.rng(), plan.seed),
            bystander: Arc::new(embedded::Client::new(&host, META_ADDRESS)),
            bystander_host: host,
            bystander_disk: process.disk(),
            second_store: Once::new(),
            archive: plan.archive.map(|archive| Site::new(&sim, archive)),
            rule: Mutex::default(),
            write_fault: Mutex::default(),
            excused: Mutex::default(),
            referee: Mutex::default(),
            store_core: sim.processor(),
            storage_core: Mutex::new(sim.processor()),
            metrics: Mutex::default(),
            nodes: RwLock::new(vec![bystander]),
            sim,
            plan,
        });
        world.referee().is_strict = world.plan.is_strict;
        let observer = world.clone();
        world.sim.net().set_filter(move |envelope| wire::observe(&observer, envelope));
        world.add(Kind::Meta, 0);
        for (zone, &nodes) in world.plan.nodes_by_zone.iter().enumerate() {
            (0..nodes).for_each(|_| _ = world.add(Kind::Storage, zone));
        }
        (0..world.plan.databases)
            .for_each(|index| _ = world.add(Kind::Database, index % ZONES.len()));
        Self(world)
    }
}

impl Deref for Cluster {
    type Target = Arc<World>;

    fn deref(&self) -> &Arc<World> {
        &self.0
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        Events::stop_listening();
        // After a panic the product's state may be half changed, and is better left alone.
        if !std::thread::panicking() {
            self.sim.shut_down();
            self.all().iter().for_each(|node| node.0.state.lock().database = None);
            (*self.rule.lock(), *self.write_fault.lock()) = (None, None);
            self.metrics.lock().clear();
            *self.referee() = Referee::default();
        }
    }
}

impl World {
    pub fn referee(&self) -> MutexGuard<'_, Referee> {
        self.referee.lock()
    }

    /// Returns one of the product's counters, summed over every process that has run.
    pub fn counter(&self, name: &'static str) -> u64 {
        self.counts_by_process(name).iter().sum()
    }

    /// Returns a counter of every process that has run, in the order in which they started.
    pub fn counts_by_process(&self, name: &'static str) -> Vec<u64> {
        self.metrics.lock().iter().map(|metrics| metrics.counter(name, "").get()).collect()
    }

    /// Summed over every process that there has been.
    pub fn gauge(&self, name: &'static str) -> i64 {
        self.metrics.lock().iter().map(|metrics| metrics.gauge(name, "").get()).sum()
    }

    pub fn recorded(&self) -> Option<Arc<VolumeState>> {
        self.referee().recorded().cloned()
    }

    pub fn node(&self, id: MachineId) -> Node {
        self.nodes.read()[id.0].clone()
    }

    pub fn kind(&self, id: MachineId) -> Kind {
        self.nodes.read()[id.0].kind()
    }

    /// Every node but the bystander.
    pub fn all(&self) -> Vec<Node> {
        self.nodes.read()[1..].to_vec()
    }

    pub fn of_kind(&self, kind: Kind) -> Vec<Node> {
        self.nodes.read().iter().filter(|node| node.kind() == kind).cloned().collect()
    }

    pub fn storage_in(&self, zone: usize) -> Vec<Node> {
        self.of_kind(Kind::Storage).into_iter().filter(|node| node.zone() == zone).collect()
    }

    pub fn named(&self, name: &str) -> Node {
        self.nodes.read().iter().find(|node| node.name() == name).expect("a node's name").clone()
    }

    /// The node that has claimed the latest epoch, whatever has become of it.
    pub fn leader(&self) -> Option<Node> {
        let state = self.recorded()?;
        self.nodes.read().iter().find(|node| node.name() == state.leader.name).cloned()
    }

    /// The leader, if it has opened the latest epoch and still runs.
    pub fn writer(&self) -> Option<Node> {
        let epoch = self.recorded()?.epoch;
        let is_open = |status: NodeStatus| status.role == Role::Writer && status.epoch == epoch;
        self.leader().filter(|leader| leader.status().is_some_and(is_open))
    }

    /// Lets `rule` decide the fate of every message from now on.
    pub fn steer(&self, rule: impl FnMut(&Sent) -> Fate + Send + 'static) {
        *self.rule.lock() = Some(Box::new(rule));
    }

    pub fn stop_steering(&self) {
        *self.rule.lock() = None;
    }

    /// Whether `condition` comes to hold within `limit`.
    pub async fn within(&self, limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let (start, mut pause) = (self.sim.now(), Duration::from_millis(1));
        while !condition() {
            if self.sim.now() > start + limit {
                return false;
            }
            self.sim.sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(50));
        }
        true
    }

    /// Makes a machine and starts its node.
    pub fn add(self: &Arc<Self>, kind: Kind, zone: usize) -> Node {
        let name = match kind {
            Kind::Storage => format!("{}{}", ZONES[zone], self.storage_in(zone).len() + 1),
            Kind::Database => format!("db{}", self.of_kind(kind).len() + 1),
            Kind::Meta | Kind::Bystander => "meta".to_owned(),
        };
        let node = Node::new(self.sim.machine(&name), kind, zone);
        let mut rng = self.sim.rng();
        if self.plan.clocks_drift {
            node.set_clock_drift(*rng.pick(&[-MAX_DRIFT_PPM, -100, 0, 100, MAX_DRIFT_PPM]));
        }
        node.set_cores(*rng.pick(&[1, 2, 8, 32]));
        if self.plan.is_mixed {
            node.start_upgrading();
        }
        self.nodes.write().push(node.clone());
        self.give_core(&node);
        self.boot(&node);
        node
    }

    fn give_core(&self, node: &Node) {
        let Some(costs) = self.plan.costs else { return };
        let core = match node.kind() {
            Kind::Database => self.sim.processor(),
            Kind::Storage => {
                let mut shared = self.storage_core.lock();
                if self.of_kind(Kind::Storage).len().is_multiple_of(costs.storage_nodes_per_core) {
                    *shared = self.sim.processor();
                }
                shared.clone()
            }
            // The store is charged for calls, not for messages.
            Kind::Meta | Kind::Bystander => return,
        };
        self.sim.net().set_costs(costs.net);
        self.sim.net().set_processor(node.id(), core);
    }

    /// Starts the node on whatever its disk holds, after killing it if it runs.
    pub fn boot(self: &Arc<Self>, node: &Node) {
        let process = node.start();
        self.metrics.lock().push(process.host().metrics);
        match node.kind() {
            Kind::Bystander => {}
            Kind::Meta => {
                embedded::serve(&process.host(), process.disk(), META_ADDRESS)
                    .expect("the address is free");
            }
            Kind::Storage => self.boot_storage(node, &process),
            Kind::Database => self.boot_database(node, &process),
        }
    }

    /// Starts a copy of the metadata store, which `node` uses from its next start. The referee does
    /// not watch it.
    pub async fn split_store(&self, node: &Node) -> Arc<dyn Store> {
        let keys = self.bystander.list("").await.expect("the store is up");
        let copy = self.fill_second_store(keys).await;
        node.use_second_store(true);
        copy
    }

    /// Gives the second store just these keys, and starts it if it does not run yet.
    pub async fn fill_second_store(&self, keys: Vec<(String, Versioned)>) -> Arc<dyn Store> {
        let host = &self.bystander_host;
        self.second_store.call_once(|| {
            embedded::serve(host, self.bystander_disk.clone(), SECOND_STORE_ADDRESS)
                .expect("the address is free");
        });
        let copy = Arc::new(embedded::Client::new(host, SECOND_STORE_ADDRESS));
        while copy.list("").await.map_or(true, |left| !left.is_empty()) {
            for (key, stored) in copy.list("").await.unwrap_or_default() {
                _ = copy.delete_if(&key, stored.version).await;
            }
        }
        for (key, stored) in keys {
            while copy.put_if(&key, None, stored.value.clone()).await.is_err() {}
        }
        copy
    }

    fn store_for(self: &Arc<Self>, node: &Node, host: &Host) -> Arc<dyn Store> {
        if node.0.state.lock().uses_second_store {
            return Arc::new(embedded::Client::new(host, SECOND_STORE_ADDRESS));
        }
        let inner = Arc::new(embedded::Client::new(host, META_ADDRESS));
        let inner = Arc::new(WatchedStore { world: self.clone(), machine: node.id(), inner });
        let Some(costs) = self.plan.costs else { return inner };
        let patience = Patience::new(node.kind() == Kind::Storage);
        Arc::new(PricedStore {
            inner,
            host: host.clone(),
            processor: self.store_core.clone(),
            costs,
            patience,
        })
    }

    fn boot_storage(self: &Arc<Self>, node: &Node, process: &Process) {
        let mut limits = self.plan.limits.clone();
        limits.kept_cuts = self.plan.kept_cuts;
        if self.plan.uneven_journals && node.id().0.is_multiple_of(3) {
            limits.journal_bytes *= 16;
        }
        let config = ledgerline_storage::Config {
            name: node.configured_name(),
            zone: ZONES[node.zone()].to_owned(),
            listen: node.address(),
            advertise: node.address(),
            http_address: None,
            own_store: None,
            machine: name::MachineId { hardware: Some(node.machine_id()), ..Default::default() },
            limits,
            archive: self.archive.as_ref().and_then(|site| site.settings(node)),
            origins: None,
        };
        let (host, disk) = (process.host(), process.disk());
        let meta = self.store_for(node, &host);
        process.host().spawn(async move {
            if let Err(error) = ledgerline_storage::start(host.clone(), disk, meta, config).await {
                host.runtime.halt(&error.to_string());
            }
        });
    }

    fn boot_database(self: &Arc<Self>, node: &Node, process: &Process) {
        let Plan { groups, stripe_groups, group_bytes, fan_out, repair, .. } = self.plan;
        let config = ledgerline_volume::Config {
            name: node.configured_name(),
            zone: ZONES[node.zone()].to_owned(),
            listen: node.address(),
            advertise: node.address(),
            sql_address: String::new(),
            http_address: None,
            last_resort: self
                .of_kind(Kind::Database)
                .iter()
                .take(self.plan.last_resorts)
                .any(|it| it == node),
            creation: Creation {
                groups,
                stripe_groups,
                group_bytes: (group_bytes != USUAL_GROUP_BYTES).then_some(group_bytes),
                storage_nodes: self.plan.storage_nodes(),
            },
            listed_storage: Vec::new(),
            fan_out,
            repair,
            cache_bytes: usize::MAX,
            kept_cuts: self.plan.kept_cuts,
            snapshot_log_bytes: (self.plan.archive.and_then(|it| it.little_held_bytes))
                .unwrap_or(self.plan.snapshot_log_bytes),
            archive_share_of_room: (self.plan.archive.and_then(|it| it.little_held_bytes))
                .map_or(ledgerline_protocol::reads::retention::ARCHIVE_SHARE_OF_ROOM, |_| 0.0),
        };
        let host = process.host();
        if self.plan.has_slack {
            host.slack.note_load(2400, 2400, Duration::from_millis(40));
        }
        let store = self.store_for(node, &host);
        let volume = Volume::new(host.clone(), store.clone(), config);
        let watch = |inner| Arc::new(WatchedPages { world: self.clone(), inner });
        // Put the plan's load above the volume: a client of bare pages, or what a real node has.
        let (above, compute): (_, Arc<dyn Compute>) = match self.plan.load {
            Load::Scripted | Load::Pages(_) => {
                let client = PageClient::start(self, &host, watch(volume.pages()));
                (Above::Pages(client.clone()), client)
            }
            Load::Transactions { connections } => {
                let settings = self.archive.as_ref().and_then(|site| site.settings(node));
                let around = Arc::new(OnlyRegion { archive: settings.map(|it| it.location) });
                let region = Region::new((host.clone(), store), volume.clone(), around, |pages| {
                    Engine::new(host.clone(), self.plan.engine.clone(), watch(pages))
                });
                let engine = region.engine();
                if let Some(bytes) = self.plan.spill_bytes {
                    engine.set_spill_bytes(bytes);
                }
                (0..connections).for_each(|_| Workloads::connect(self, &engine));
                (Above::Engine(engine), region.compute())
            }
        };
        // Start the volume, with a wrapper that lets the referee watch its calls.
        let watched = WatchedCompute::new(self.clone(), node.0.machine.clone(), compute);
        volume.start(Arc::new(watched)).expect("the address is free");
        node.0.state.lock().database = Some(Database { host, volume, above });
    }
}

impl Node {
    /// From its next start.
    pub fn use_second_store(&self, uses_it: bool) {
        self.0.state.lock().uses_second_store = uses_it;
    }

    fn new(machine: Machine, kind: Kind, zone: usize) -> Self {
        Self(Arc::new(NodeParts { machine, kind, zone, state: Mutex::default() }))
    }

    pub fn kind(&self) -> Kind {
        self.0.kind
    }

    pub fn zone(&self) -> usize {
        self.0.zone
    }

    pub fn address(&self) -> String {
        format!("{}:{}", self.name(), self.0.state.lock().port)
    }

    /// Takes effect at the next start.
    pub fn change_address(&self) {
        self.0.state.lock().port += 1;
    }

    /// Has it run under the name of `other` from its next start.
    pub fn impersonate(&self, other: &Node) {
        self.0.state.lock().alias = Some(other.name().to_owned());
    }

    pub fn machine_id(&self) -> u64 {
        self.0.state.lock().machine_id.unwrap_or(self.id().0 as u64)
    }

    /// Takes effect at the next start.
    pub fn set_machine_id(&self, id: u64) {
        self.0.state.lock().machine_id = Some(id);
    }

    pub(crate) fn configured_name(&self) -> String {
        self.0.state.lock().alias.clone().unwrap_or_else(|| self.name().to_owned())
    }

    pub fn database(&self) -> Option<Database> {
        self.0.state.lock().database.clone().filter(|_| self.is_running())
    }

    pub fn status(&self) -> Option<NodeStatus> {
        Some(self.database()?.volume.status())
    }
}

impl Deref for Node {
    type Target = Machine;

    fn deref(&self) -> &Machine {
        &self.0.machine
    }
}

impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}
