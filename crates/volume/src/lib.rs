//! A database node's side of the storage fleet. These are the drivers that give the `protocol`
//! crate's state machines their sockets, timers and metadata store.
//!
//! Every node starts by following (`following`). One that finds no working writer claims the
//! epoch (`claim`), recovers and writes (`leading`), and follows again when that ends.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod admin;
mod alarm;
mod asker;
mod claim;
mod confirmer;
mod failed_writes;
mod feed_inbox;
mod following;
mod leading;
mod links;
mod listing;
mod loads;
mod namesake;
mod node;
pub mod origin;
mod pacing;
mod points;
mod publisher;
mod reach;
mod reader;
mod recorder;
mod replica;
mod restore;
mod tap;
mod vitals;
mod volume_key;
pub mod wire_version;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Host, Priority};
use ledgerline_log::port::{Compute, Pages};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_meta::Store;
pub use ledgerline_protocol::commit::relay::FanOut;
pub use ledgerline_protocol::fleet::creation::Creation;
pub use ledgerline_protocol::fleet::repair::RepairPolicy;
pub use ledgerline_protocol::fleet::standby::StandbyPolicy;
pub use ledgerline_protocol::status;
pub use tap::Tapped;

use crate::node::VolumeNode;
use crate::replica::Replica;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub zone: String,
    /// The address at which to listen for other database nodes.
    pub listen: String,
    pub advertise: String,
    /// Where this node takes SQL. The volume only registers it, for tools to find.
    pub sql_address: String,
    pub http_address: Option<String>,
    /// Becomes the writer only if no other replica does, and hands over when one can take it: for a
    /// machine too small to be the writer.
    pub last_resort: bool,
    pub creation: Creation,
    /// The names of all the storage nodes, if the cluster is on one machine. Any other cluster's file may lack some.
    pub listed_storage: Vec<String>,
    pub fan_out: FanOut,
    pub repair: RepairPolicy,
    /// While this node is the writer, a snapshot that holds back more log than this is ended.
    pub snapshot_log_bytes: u64,
    /// A late archive may hold back as much, and more until this share of the disks' room has gone (R21).
    pub archive_share_of_room: f64,
    /// How many cuts the history keeps: at least two, and the same on every node for the volume's whole life.
    pub kept_cuts: usize,
    /// The size of the node's page cache, which bounds the log that it keeps for replicas.
    pub cache_bytes: usize,
}

/// A replica whose link to the writer has just broken still counts as healthy for a second (P4), and
/// is redialling meanwhile. A hand-over to it waits this long for it to be back.
const REJOIN_WAIT: Duration = Duration::from_secs(2);
const REJOIN_POLL: Duration = Duration::from_millis(20);
const FLUSH_POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandOverError {
    #[error("this node is not the writer")]
    NotWriter,
    #[error("no replica is following the writer")]
    NoReplica,
    #[error("replica {0} is not following the writer")]
    NotFollowing(String),
    #[error("the writer is already handing over")]
    UnderWay,
    #[error("the metadata store is an old copy or has been emptied, so the writer stays")]
    StoreUnsound,
    #[error(
        "{0} has not claimed the next epoch, so the writer stays; a successor must reach four \
         copies and be able to write to the metadata store"
    )]
    NotClaimed(String),
}

#[derive(Clone)]
pub struct Volume(Arc<VolumeNode>);

impl Volume {
    pub fn new(host: Host, meta: Arc<dyn Store>, config: Config) -> Self {
        Self(Arc::new(VolumeNode::new(host, meta, config)))
    }

    pub fn pages(&self) -> Arc<dyn Pages> {
        Arc::new(self.0.reader.clone())
    }

    /// Starts the node's tasks, which run for the life of the process.
    pub fn start(&self, compute: Arc<dyn Compute>) -> io::Result<()> {
        let node = self.0.clone();
        node.listen()?;
        node.reader.start();
        node.host.spawn(reach::watch_store(node.clone()));
        node.host.spawn(reach::watch_storage(node.clone()));
        let vitals = Box::pin(vitals::watch(node.clone()));
        node.host.runtime.spawn_dedicated("vitals", Priority::Foreground, vitals);
        let roles = async move {
            namesake::refuse(&node).await;
            let mut replica = Box::new(Replica::new(node.clone(), compute));
            loop {
                let claim;
                (replica, claim) = following::follow(&node, replica).await;
                leading::lead(&node, &mut replica, claim).await;
            }
        };
        self.0.host.runtime.spawn_dedicated("volume", Priority::Foreground, Box::pin(roles));
        Ok(())
    }

    pub fn status(&self) -> status::NodeStatus {
        self.0.status()
    }

    /// The cluster's id, once it has been read from the metadata store.
    pub fn cluster(&self) -> Option<u64> {
        self.0.shared_status.lock().cluster
    }

    /// The standby regions' claims on the volume that this node has learnt of in its latest term (R27).
    pub fn successors(&self) -> Vec<ledgerline_protocol::archiving::Successor> {
        self.0.shared_status.lock().successors.clone()
    }

    /// Takes the batches that have become durable here since the last call, while a standby region followed.
    pub fn take_tapped(&self) -> Vec<Tapped> {
        self.0.tap.take()
    }

    /// The oldest cut that this node's latest term knows of. In a restored volume it is the origin.
    pub fn first_cut(&self) -> Option<Lsn> {
        self.0.shared_status.lock().first_cut
    }

    /// Gives `epoch` up, if this node still holds it. Its next claim is for `least` or a later one.
    pub async fn resign(&self, epoch: Epoch, least: Epoch) {
        self.0.shared_status.lock().least_epoch = least;
        let role = self.0.role.lock().clone();
        if let node::RoleState::Leading(inputs) = role {
            _ = inputs.send(leading::Input::Resign(epoch)).await;
        }
    }

    /// Whether this is a writer that reaches nobody who could tell it of a successor. Its clients
    /// would wait for as long as that lasts, and had better look elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.0.shared_status.lock().cut_off
    }

    /// Whether this is such a writer, or would be if it knew of any node that could have succeeded it.
    pub fn is_unconfirmed(&self) -> bool {
        self.0.shared_status.lock().unconfirmed
    }

    /// Whether this is a replica that could not read a page which it lacks.
    pub fn is_without_storage(&self) -> bool {
        let shared = self.0.shared_status.lock();
        shared.status.role == status::Role::Replica && shared.copies_reached == 0
    }

    /// Asks the named replica, or the one furthest along, to claim the next epoch. Once it has, this
    /// node finishes the commits under way and gives the lease up. Returns the successor's name,
    /// without waiting for it to open. After an error this node goes on as it was.
    pub async fn hand_over(&self, to: Option<String>) -> Result<String, HandOverError> {
        let host = &self.0.host;
        let began = self.0.host.now();
        loop {
            match self.0.hand_over(to.clone()).await {
                Err(HandOverError::NotFollowing(_)) if host.now().since(began) < REJOIN_WAIT => {
                    host.sleep(REJOIN_POLL).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// For a former writer that is stopping: waits until its last commits are some open writer's to archive.
    /// A successor may itself stop as soon as it has claimed the epoch, and this node then takes over again.
    pub async fn await_writer(&self, limit: Duration) -> Result<(), String> {
        let (host, began) = (&self.0.host, self.0.host.now());
        loop {
            let status = self.status();
            match status.role {
                status::Role::Writer => return Ok(()),
                status::Role::Replica if status.lag.is_some() => return Ok(()),
                _ if host.now().since(began) >= limit => {
                    return Err("no writer has taken over, to archive them".to_owned());
                }
                _ => host.sleep(FLUSH_POLL).await,
            }
        }
    }

    /// Waits until the batch `last` can be restored from the archive, or says why that has not come about
    /// within `limit`. It returns at once unless this is the leader of an archived volume.
    pub async fn flush_archive(&self, last: Lsn, limit: Duration) -> Result<(), String> {
        let host = &self.0.host;
        let (began, stopped_at) = (host.now(), host.runtime.wall_micros());
        let archive = || self.status().fleet?.archive;
        if archive().is_none() {
            return Ok(());
        }
        loop {
            let status = archive().ok_or("the writer has been replaced")?;
            let is_late = host.now().since(began) >= limit;
            // A restore to this very time needs a round from after it. No commit does, and the clock may step.
            let reaches_now = status.published_as_of >= Some(stopped_at) || is_late;
            let shortfall = match (status.archived >= last && reaches_now, status.has_open_gap) {
                (true, false) if status.survey.is_some() => return Ok(()),
                (true, false) => "it has yet to be checked for gaps".to_owned(),
                (true, true) => "it has a gap, which new bases have yet to close".to_owned(),
                (false, _) => status.problem.unwrap_or_else(|| "it is slow".to_owned()),
            };
            if is_late {
                return Err(shortfall);
            }
            host.sleep(FLUSH_POLL).await;
        }
    }
}
