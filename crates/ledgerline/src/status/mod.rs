//! The state of a cluster as seen from outside: gathered (`observer`), put together (`assemble`),
//! explained (`diagnose`) and printed (`render`). It is also the JSON of `status` and the console.

mod archive;
mod assemble;
mod certificates;
pub mod clone;
pub mod control;
mod diagnose;
mod observation;
mod observer;
pub mod region;
mod render;
mod sessions;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use ledgerline_protocol::fleet::outlook::Outlook;
use ledgerline_protocol::status::StandbyCount;
use ledgerline_server::{Blocker, Overview, TableSize, TopStatement};
use ledgerline_volume::status::{NodeStatus, Role};
use serde::{Deserialize, Serialize};

use self::sessions::OnNode;
use crate::config::Address;
use crate::process::Home;

pub use observer::Observer;
pub use render::{size, span};

/// The width of the console's charts.
pub const KEPT_SECONDS: usize = 120;
/// A writer that keeps a commit waiting this long does not count as taking writes.
const STALL: Duration = Duration::from_secs(2);

pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// A line of a node's log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Event {
    pub unix_ms: u64,
    pub node: String,
    pub warning: bool,
    pub text: String,
}

/// Holds what a node says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub pid: u32,
    pub release: String,
    /// The newest that it reads.
    pub wire_version: u16,
    #[serde(default)]
    pub uptime: Option<Duration>,
    #[serde(default)]
    pub home: Option<Home>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificates: Option<crate::config::certificates::State>,
    pub events: Vec<Event>,
    pub db: Option<DbReport>,
    /// On a storage node: groups with a layer that its own parity cannot mend.
    #[serde(default, skip_serializing_if = "ledgerline_protocol::codec::is_default")]
    pub damaged_groups: usize,
    /// On a storage node: former disks whose files may hold something that the volume lacks.
    #[serde(default, skip_serializing_if = "ledgerline_protocol::codec::is_default")]
    pub set_aside_disks: usize,
    /// On a storage node that has started: the id of the cluster that its disk belongs to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disks_cluster: Option<u64>,
    /// On a storage node: the directory at its archive's path is not the cluster's archive.
    #[serde(default, skip_serializing_if = "ledgerline_protocol::codec::is_default")]
    pub lacks_archive: bool,
}

impl Report {
    /// The id of the node's cluster, if it knows that.
    pub fn cluster(&self) -> Option<u64> {
        self.db.as_ref().map_or(self.disks_cluster, |db| db.cluster)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DbReport {
    pub volume: NodeStatus,
    /// The id of the cluster that the node belongs to.
    #[serde(default)]
    pub cluster: Option<u64>,
    /// This says whether the engine would serve a statement now.
    pub readable: bool,
    /// This says whether a replica is still fetching the pages that the writer uses.
    #[serde(default)]
    pub warming: bool,
    /// This says why a login through the node's SQL port fails, although the node would serve.
    #[serde(default)]
    pub login_failure: Option<String>,
    /// How long the oldest commit that is not yet durable has waited.
    #[serde(default)]
    pub oldest_commit: Duration,
    pub connections: u64,
    /// With this many connections, only a superuser can log in.
    #[serde(default)]
    pub connection_limit: Option<u64>,
    /// This says why the metadata store keeps old values, which will fill it.
    #[serde(default)]
    pub compaction_error: Option<String>,
    /// The endpoints of etcd that have not answered this node for some seconds, while others have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_store_members: Vec<String>,
    /// While the cache is too small for the inner pages in use: how many of them are read a second.
    #[serde(default)]
    pub inner_page_misses: Option<u64>,
    pub repair: Option<Repair>,
    pub traffic: Vec<Second>,
    #[serde(default)]
    pub stages: Vec<StageTime>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blockers: Vec<Blocker>,
    /// Given only if it was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overview: Option<Overview>,
    /// Absent unless the volume has followed another region, or has stopped for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<ledgerline_region::Status>,
    /// Absent unless the volume is a clone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<clone::Report>,
    /// The node holds the epoch, and its engine is a replica all the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leads_read_only: bool,
}

/// The time that commits spent in one stage, over the last second.
#[derive(Clone, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: String,
    pub mean_ms: f64,
    pub p99_ms: f64,
}

impl DbReport {
    pub fn takes_writes(&self) -> bool {
        !self.leads_read_only && self.leads()
    }

    /// Whether the node does all that its region's leader is to do, which in a standby is not to take commits.
    pub fn leads(&self) -> bool {
        let duty = self.region.as_ref().map(|region| &region.duty);
        if self.leads_read_only && matches!(duty, None | Some(ledgerline_region::Duty::Writes(_))) {
            return false;
        }
        // An idle writer has no stalled commit to show that a group is short.
        let has_quorums =
            self.volume.fleet.iter().all(|fleet| fleet.can_commit_with(&fleet.copies));
        self.volume.role == Role::Writer && self.serves() && !self.is_stalled() && has_quorums
    }

    pub fn is_fresh_replica(&self) -> bool {
        self.volume.role == Role::Replica && self.serves()
    }

    /// Whether a load balancer should send reads here. A sick replica still serves those who come.
    pub fn takes_reads(&self) -> bool {
        if region::is_out_of_date(self.region.as_ref()) {
            return false;
        }
        (self.is_fresh_replica() || self.leads_read_only && self.leads())
            && self.volume.sickness.is_none()
    }

    pub fn is_stalled(&self) -> bool {
        self.oldest_commit >= STALL
    }

    fn serves(&self) -> bool {
        self.volume.serving && self.readable && self.login_failure.is_none()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Second {
    pub unix: u64,
    pub commits: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// Describes the progress of repair, counted in segments since there was last nothing to repair.
#[derive(Clone, Serialize, Deserialize)]
pub struct Repair {
    pub done: u32,
    pub left: u32,
    pub bytes_per_second: u64,
    pub seconds_left: Option<u64>,
    pub summary: String,
}

impl Repair {
    pub fn new(done: u32, left: u32, bytes_per_second: u64, seconds_left: Option<u64>) -> Self {
        let mut summary = format!(
            "{done} of {} segments done, {}/s",
            done + left,
            render::size(bytes_per_second)
        );
        summary
            .extend(seconds_left.map(|seconds| format!(", about {} left", render::span(seconds))));
        Self { done, left, bytes_per_second, seconds_left, summary }
    }
}

/// Holds what it would cost to lose a zone and one more storage node now.
#[derive(Clone, Serialize)]
pub struct ZoneAndNode {
    /// How long commits would wait. Absent if that is unknown, or until a node returned.
    pub wait_seconds: Option<u64>,
    pub summary: String,
}

impl From<Outlook> for ZoneAndNode {
    fn from(outlook: Outlook) -> Self {
        let (wait_seconds, wait) = match outlook {
            Outlook::Wait { time, node, bytes, bytes_per_second } => {
                let seconds = time.as_secs_f64().ceil() as u64;
                let (bytes, rate) = (render::size(bytes), render::size(bytes_per_second));
                let time = render::span(seconds);
                (Some(seconds), format!("for about {time} ({bytes} of {node} at {rate}/s)"))
            }
            Outlook::Standbys { time } => {
                let seconds = time.as_secs();
                (Some(seconds), format!("for about {} (standbys are ready)", render::span(seconds)))
            }
            Outlook::NoSpare { zone } => {
                (None, format!("until a node returned (zone {zone} has none to spare)"))
            }
            Outlook::NoWitnesses { node } => (
                None,
                format!("until a node returned or was declared lost ({node} is in every group)"),
            ),
            Outlook::Unmeasured => (None, "for a copy, whose speed is not known yet".to_owned()),
        };
        Self {
            wait_seconds,
            summary: format!("losing a zone and a node would stop commits {wait}"),
        }
    }
}

/// Says how to reach the gateway that the cluster's file names. Others are not known here.
#[derive(Clone, Serialize)]
pub struct GatewayView {
    pub dsn: String,
    pub replicas_dsn: String,
    pub http: String,
    /// Absent unless it runs, and belongs to a local cluster.
    pub pid: Option<u32>,
}

#[derive(Clone, Serialize)]
pub struct Status {
    pub health: Health,
    pub headline: String,
    pub epoch: u64,
    pub writable: bool,
    /// False if there may be a writer that could not be asked. `writable` is then false too.
    pub writable_is_known: bool,
    /// The cluster is one node on an archive, or a region that does not write, and is healthy without taking commits.
    pub read_only: bool,
    /// How long the oldest commit that is not yet durable has waited.
    pub oldest_commit_ms: u64,
    /// Lists every database node. It holds the password only if the reader can read that anyway.
    pub dsn: Option<String>,
    pub gateway: Option<GatewayView>,
    pub problems: Vec<Problem>,
    pub nodes: Vec<NodeView>,
    pub groups: Groups,
    pub repair: Option<Repair>,
    pub standbys: StandbyCount,
    /// Absent while no node holds the epoch.
    pub zone_and_node: Option<ZoneAndNode>,
    /// Statements that would grow the volume are being refused.
    pub short_of_room: bool,
    /// Absent if no storage node has an archive, or no node holds the epoch.
    pub archive: Option<archive::Archive>,
    /// Absent unless the cluster has followed another region, or has stopped for one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<region::Region>,
    /// Absent unless the volume is a clone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<clone::Parent>,
    pub events: Vec<Event>,
    pub traffic: Vec<Second>,
    /// The writer's stages of a commit, in order.
    pub stages: Vec<StageTime>,
    /// The sessions that others have been waiting behind.
    pub blockers: Vec<OnNode<Blocker>>,
    /// The statements that have taken most time, and the largest tables. Only the console has these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub statements: Vec<OnNode<TopStatement>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tables: Vec<TableSize>,
    /// Another local cluster's folder, whose nodes answer under this one's names and addresses.
    #[serde(skip)]
    pub other_home: Option<String>,
    /// What recovery, or a stalled commit, waits for.
    #[serde(skip)]
    pub held_up_by: Option<ledgerline_protocol::status::Reason>,
    /// Set if the metadata store is known to be an old copy now.
    #[serde(skip)]
    pub old_metadata: Option<ledgerline_protocol::trust::rollback::OldMetadata>,
    /// The disks as the leader knows them, whatever the store says. Absent if no leader answers.
    #[serde(skip)]
    pub disks: Option<Vec<ledgerline_protocol::status::StorageStatus>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    /// Commits succeed, but something is wrong.
    Degraded,
    Unavailable,
}

#[derive(Clone, Serialize)]
pub struct Problem {
    pub what: String,
    /// This is what is being done about it, or what the operator must do.
    pub remedy: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.what, self.remedy)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Writer,
    /// Any other database node, even one that is down or is taking over.
    Replica,
    Storage,
    Meta,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    Down,
    /// The node's process exists, but does not answer.
    Silent,
    /// The node answers here, but the writer does not hear it.
    CutOff,
    DiskFull,
    NearlyFull,
    DiskLost,
    /// It has restarted, or been away, and does not yet hold all that it should.
    CatchingUp,
    Slow,
    /// A database node that should serve, and does not let a client in.
    RefusingLogins,
    NoStorage,
    NoMetadata,
    /// A database node whose machine is clearly worse than another's.
    Sick,
    Stale,
    Recovering,
}

/// What is slow on a storage node whose trouble is [`Trouble::Slow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Slowness {
    pub part: SlowPart,
    pub delays_commits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowPart {
    Disk,
    /// The writer sees only that the time is not spent in the disk's syncs.
    LinkOrCpu,
}

#[derive(Clone, Serialize)]
pub struct NodeView {
    pub name: String,
    pub role: NodeRole,
    pub zone: Option<String>,
    pub up: bool,
    pub pid: Option<u32>,
    pub release: Option<String>,
    pub trouble: Option<Trouble>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slowness: Option<Slowness>,
    pub summary: String,
    pub address: Address,
    pub http: Option<String>,
    #[serde(skip)]
    pub sql: Option<Address>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dsn: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lag_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub segments: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stored_bytes: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub warming: bool,
    /// What is wrong with a sick database node's machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sign: Option<ledgerline_protocol::sickness::Sign>,
}

#[derive(Clone, Serialize)]
pub struct Groups {
    pub total: usize,
    /// Groups, by their reachable voting segments. Empty if nobody who knows can be reached.
    pub by_copies: BTreeMap<u8, usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copies: Option<Vec<u8>>,
}

impl Status {
    /// Says whether the writer has yet to learn that the archive can be restored.
    pub fn awaits_archive(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.windows.is_none() || archive.open_gap)
    }

    pub fn writer(&self) -> Option<&NodeView> {
        self.nodes.iter().find(|node| node.role == NodeRole::Writer)
    }

    pub fn node(&self, name: &str) -> anyhow::Result<&NodeView> {
        self.nodes
            .iter()
            .find(|node| node.name == name)
            .with_context(|| format!("there is no node named {name}"))
    }

    /// Leaves out what only the console draws.
    pub fn without_series(mut self) -> Self {
        self.groups.copies = None;
        self.statements.clear();
        self.tables.clear();
        self.traffic.drain(..self.traffic.len().saturating_sub(1));
        self
    }
}
