//! What a database node keeps through all its roles.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::{Backoff, BadFrames, Host, Instant, Link};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_meta::Store;
use ledgerline_protocol::archiving::Successor;
use ledgerline_protocol::codec;
use ledgerline_protocol::layout::READ_QUORUM;
use ledgerline_protocol::reads::feed::{Call, Notice, Probe};
use ledgerline_protocol::status::{NodeStatus, Role};
use ledgerline_protocol::trust::rollback::{OldMetadata, Revision};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::confirmer::Confirmer;
use crate::failed_writes::{FailedWrites, Write};
use crate::feed_inbox::FeedInbox;
use crate::leading::Input;
use crate::points::Points;
use crate::reader::Reader;
use crate::vitals::Examination;
use crate::{Config, HandOverError};

/// The pauses between attempts to reach the metadata store.
pub const META_RETRY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// A replica that is further behind refuses reads (P4).
const STALE_AFTER: Duration = Duration::from_secs(1);
const OLD_METADATA_HELP: &str = "Times that the metadata store was found to be an old copy";

/// Who answers when a replica probes this node.
#[derive(Clone, Default)]
pub enum RoleState {
    #[default]
    Following,
    Claiming,
    Leading(mpsc::Sender<Input>),
}

/// The status, kept up to date by whichever role is running.
#[derive(Default)]
pub struct SharedStatus {
    pub status: NodeStatus,
    pub fresh_as_of: Option<Instant>,
    pub lease_end: Instant,
    pub cut_off: bool,
    pub unconfirmed: bool,
    /// The revision of the last state that this node recorded as a leader.
    pub recorded: Revision,
    /// How many copies of the first group have answered lately.
    pub copies_reached: usize,
    /// Until then this node is unfit to take over, as it has refused an offer for lack of copies.
    pub unfit_until: Instant,
    /// The names of the other database nodes, as the metadata store last listed them.
    pub other_databases: BTreeSet<String>,
    /// The id of the cluster whose volume this node has found, and until then the first that it read.
    pub cluster: Option<u64>,
    /// No other process was found under this node's name, so it may register.
    pub owns_name: bool,
    pub failed_writes: FailedWrites,
    /// As of this node's latest term: the standby regions' claims (R27), and the oldest cut that is kept.
    pub successors: Vec<Successor>,
    pub first_cut: Option<Lsn>,
    /// This node's next claim is for no earlier epoch. It is as if claims had died in recovery until then.
    pub least_epoch: Epoch,
}

pub struct VolumeNode {
    pub host: Host,
    pub meta: Arc<dyn Store>,
    pub config: Config,
    pub reader: Reader,
    pub points: Points,
    pub role: Mutex<RoleState>,
    /// The feed's inbox, which is alive while this node follows a writer.
    pub feed_inbox: Mutex<Weak<FeedInbox>>,
    /// The nonce of this node's latest claim, and the confirmer, which is alive while it is the writer.
    pub confirmer: Mutex<(u64, Weak<Confirmer>)>,
    pub shared_status: Mutex<SharedStatus>,
    pub examination: Examination,
    pub bad_frames: BadFrames,
    pub tap: crate::tap::Tap,
}

impl VolumeNode {
    pub fn new(host: Host, meta: Arc<dyn Store>, config: Config) -> Self {
        let reader = Reader::new(host.clone(), config.zone.clone());
        Self {
            bad_frames: BadFrames::new(&host),
            host,
            meta,
            config,
            reader,
            points: Points::default(),
            role: Mutex::default(),
            feed_inbox: Mutex::default(),
            confirmer: Mutex::default(),
            shared_status: Mutex::default(),
            examination: Examination::default(),
            tap: Default::default(),
        }
    }

    pub fn listen(self: &Arc<Self>) -> io::Result<()> {
        let node = self.clone();
        let inbox = move |link: &Link, frame: bytes::Bytes| match codec::decode(&frame) {
            Ok(Call::Probe(probe)) => node.handle_probe(link, probe),
            Ok(Call::ProbeAside(probe)) => {
                if let RoleState::Leading(inputs) = node.role.lock().clone() {
                    let _ = inputs.try_send(Input::ProbeAside(link.clone(), probe));
                }
            }
            Ok(Call::PassedOn { claim, batches }) => {
                let inbox = node.feed_inbox.lock().upgrade();
                if let Some(inbox) = inbox {
                    inbox.receive_from_neighbour(claim, batches, frame.len());
                }
            }
            Ok(Call::Confirm { claim, reader, sent, has_echoed }) => {
                let (own_claim, confirmer) = node.confirmer.lock().clone();
                if let Some(confirmer) = confirmer.upgrade().filter(|_| claim == own_claim) {
                    confirmer.handle_question(reader, sent, has_echoed);
                }
            }
            Ok(Call::Identify) => {
                let SharedStatus { cluster, owns_name, .. } = *node.shared_status.lock();
                // Until then the asker may be this very process, if its old address still leads here.
                let answer = match owns_name {
                    true => Notice::Identity { name: node.config.name.clone(), cluster },
                    false => Notice::NotLeader,
                };
                link.send(codec::encode(&answer));
            }
            Err(cause) => node.bad_frames.record::<Call>(&cause),
        };
        self.host.urgent().network.listen(&self.config.listen, Arc::new(inbox))
    }

    fn handle_probe(&self, link: &Link, probe: Probe) {
        let role = self.role.lock().clone();
        match role {
            RoleState::Following => drop(link.send(codec::encode(&Notice::NotLeader))),
            RoleState::Claiming => drop(link.send(codec::encode(&Notice::Recovering))),
            RoleState::Leading(inputs) => drop(inputs.try_send(Input::Probe(link.clone(), probe))),
        }
    }

    /// Whether a claim made now would probably lead to a recovery.
    pub fn could_take_over(&self) -> bool {
        let SharedStatus { status, copies_reached, cluster, unfit_until, .. } =
            &*self.shared_status.lock();
        let reaches_storage = *copies_reached >= READ_QUORUM && self.host.now() >= *unfit_until;
        let reaches_store = cluster.is_some() && !status.metadata_unreachable;
        reaches_store && !status.has_unsound_store() && reaches_storage
    }

    /// Notes whether the metadata store is an old copy, and logs each time that it becomes one.
    pub fn set_old_metadata(&self, old: Option<OldMetadata>) {
        let before = std::mem::replace(&mut self.shared_status.lock().status.old_metadata, old);
        if let (None, Some(old)) = (before, old) {
            self.host.metrics.counter("old_metadata_findings", OLD_METADATA_HELP).inc();
            tracing::error!(
                "{old}. There can be no failover or repair; see OldMetadata in the runbook"
            );
        }
    }

    /// Notes how a write to a metadata store that answers reads has ended, and logs each time that the
    /// store stops or starts taking writes.
    pub fn note_write(&self, write: Write, error: Option<String>) {
        let mut shared_status = self.shared_status.lock();
        let was_failing = shared_status.failed_writes.lasting_error().is_some();
        shared_status.failed_writes.note(self.host.now(), write, error);
        let error = shared_status.failed_writes.lasting_error().cloned();
        drop(shared_status);
        match (was_failing, error) {
            (false, Some(error)) => tracing::error!(
                "the metadata store answers reads but takes no writes ({error}). There can be no \
                 failover or repair; see MetadataUnreachable in the runbook"
            ),
            (true, None) => tracing::info!("the metadata store takes writes again"),
            _ => {}
        }
    }

    pub fn status(&self) -> NodeStatus {
        let (shared, now) = (self.shared_status.lock(), self.host.now());
        let mut status = NodeStatus { name: self.config.name.clone(), ..shared.status.clone() };
        status.metadata_write_error = shared.failed_writes.lasting_error().cloned();
        status.last_resort = self.config.last_resort;
        status.vitals = self.examination.vitals();
        status.sickness = self.examination.sickness(now);
        if status.role == Role::Writer {
            let stalled = status.fleet.as_ref().is_some_and(|fleet| fleet.blockage.is_some());
            status.serving = now < shared.lease_end && !stalled;
        } else {
            status.lag = shared.fresh_as_of.map(|as_of| now.since(as_of));
            status.storage_unreachable = shared.copies_reached == 0;
            let is_fresh = status.lag.is_some_and(|lag| lag < STALE_AFTER);
            status.serving = is_fresh && !status.storage_unreachable;
        }
        status
    }

    pub async fn hand_over(&self, to: Option<String>) -> Result<String, HandOverError> {
        let RoleState::Leading(inputs) = self.role.lock().clone() else {
            return Err(HandOverError::NotWriter);
        };
        let (done, outcome) = oneshot::channel();
        inputs.send(Input::HandOver { to, done }).await.map_err(|_| HandOverError::NotWriter)?;
        outcome.await.unwrap_or(Err(HandOverError::NotWriter))
    }
}
