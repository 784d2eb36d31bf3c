//! What a database node keeps through all its roles.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::{Backoff, BadFrames, Host, Instant, Link};
use ledgerline_meta::Store;
use ledgerline_protocol::codec;
use ledgerline_protocol::feed::{Call, Notice, Probe};
use ledgerline_protocol::layout::READ_QUORUM;
use ledgerline_protocol::rollback::{OldMetadata, Revision};
use ledgerline_protocol::status::{NodeStatus, Role};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::failed_writes::{FailedWrites, Write};
use crate::feed_inbox::FeedInbox;
use crate::holding::Input;
use crate::points::Points;
use crate::reader::Reader;
use crate::{Config, HandOverError};

/// Between attempts to reach the metadata store.
pub const META_RETRY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// A replica that is further behind refuses reads (P4).
const STALE_AFTER: Duration = Duration::from_secs(1);
const OLD_METADATA_HELP: &str = "Times that the metadata store was found to be an old copy";

/// Who answers when a replica probes this node.
#[derive(Clone, Default)]
pub enum Desk {
    #[default]
    Following,
    Claiming,
    Holding(mpsc::Sender<Input>),
}

/// The status, kept up to date by whichever role is running.
#[derive(Default)]
pub struct Bulletin {
    pub status: NodeStatus,
    pub fresh_as_of: Option<Instant>,
    pub lease_end: Instant,
    pub cut_off: bool,
    /// Of the last state that this node recorded as a holder.
    pub recorded: Revision,
    /// How many copies of the first group have answered lately.
    pub copies_reached: usize,
    /// The cluster's id, as first read from the metadata store.
    pub cluster: Option<u64>,
    /// No other process was found under this node's name, so it may register.
    pub owns_name: bool,
    pub failed_writes: FailedWrites,
}

pub struct Node {
    pub host: Host,
    pub meta: Arc<dyn Store>,
    pub config: Config,
    pub reader: Reader,
    pub points: Points,
    pub desk: Mutex<Desk>,
    /// Alive while this node follows a writer.
    pub feed_inbox: Mutex<Weak<FeedInbox>>,
    pub bulletin: Mutex<Bulletin>,
    pub bad_frames: BadFrames,
}

impl Node {
    pub fn new(host: Host, meta: Arc<dyn Store>, config: Config) -> Self {
        let reader = Reader::new(host.clone(), config.zone.clone());
        Self {
            bad_frames: BadFrames::new(&host),
            host,
            meta,
            config,
            reader,
            points: Points::default(),
            desk: Mutex::default(),
            feed_inbox: Mutex::default(),
            bulletin: Mutex::default(),
        }
    }

    pub fn listen(self: &Arc<Self>) -> io::Result<()> {
        let node = self.clone();
        let inbox = move |link: &Link, frame: bytes::Bytes| match codec::decode(&frame) {
            Ok(Call::Probe(probe)) => node.handle_probe(link, probe),
            Ok(Call::PassedOn { claim, batches }) => {
                let inbox = node.feed_inbox.lock().upgrade();
                if let Some(inbox) = inbox {
                    inbox.receive_from_neighbour(claim, batches, frame.len());
                }
            }
            Ok(Call::Identify) => {
                let Bulletin { cluster, owns_name, .. } = *node.bulletin.lock();
                // Until then the asker may be this very process, if its old address still leads here.
                let answer = match owns_name {
                    true => Notice::Identity { name: node.config.name.clone(), cluster },
                    false => Notice::NotHolder,
                };
                link.send(codec::encode(&answer));
            }
            Err(cause) => node.bad_frames.record::<Call>(&cause),
        };
        self.host.network.listen(&self.config.listen, Arc::new(inbox))
    }

    fn handle_probe(&self, link: &Link, probe: Probe) {
        let desk = self.desk.lock().clone();
        match desk {
            Desk::Following => drop(link.send(codec::encode(&Notice::NotHolder))),
            Desk::Claiming => drop(link.send(codec::encode(&Notice::Recovering))),
            Desk::Holding(inputs) => drop(inputs.try_send(Input::Probe(link.clone(), probe))),
        }
    }

    /// Whether a claim made now would probably lead to a recovery.
    pub fn could_take_over(&self) -> bool {
        let Bulletin { status, copies_reached, cluster, .. } = &*self.bulletin.lock();
        let store_is_sound = status.old_metadata.is_none() && !status.metadata_lost;
        let reaches_store = cluster.is_some() && !status.metadata_unreachable;
        reaches_store && store_is_sound && *copies_reached >= READ_QUORUM
    }

    /// Notes whether the metadata store is an old copy, and logs each time that it becomes one.
    pub fn set_old_metadata(&self, old: Option<OldMetadata>) {
        let before = std::mem::replace(&mut self.bulletin.lock().status.old_metadata, old);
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
        let mut bulletin = self.bulletin.lock();
        let was_failing = bulletin.failed_writes.lasting_error().is_some();
        bulletin.failed_writes.note(self.host.now(), write, error);
        let error = bulletin.failed_writes.lasting_error().cloned();
        drop(bulletin);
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
        let (bulletin, now) = (self.bulletin.lock(), self.host.now());
        let mut status = NodeStatus { name: self.config.name.clone(), ..bulletin.status.clone() };
        status.metadata_write_error = bulletin.failed_writes.lasting_error().cloned();
        status.last_resort = self.config.last_resort;
        if status.role == Role::Writer {
            let stalled = status.fleet.as_ref().is_some_and(|fleet| fleet.blockage.is_some());
            status.serving = now < bulletin.lease_end && !stalled;
        } else {
            status.lag = bulletin.fresh_as_of.map(|as_of| now.since(as_of));
            status.storage_unreachable = bulletin.copies_reached == 0;
            let is_fresh = status.lag.is_some_and(|lag| lag < STALE_AFTER);
            status.serving = is_fresh && !status.storage_unreachable;
        }
        status
    }

    pub async fn hand_over(&self, to: Option<String>) -> Result<String, HandOverError> {
        let Desk::Holding(inputs) = self.desk.lock().clone() else {
            return Err(HandOverError::NotWriter);
        };
        let (done, outcome) = oneshot::channel();
        inputs.send(Input::HandOver { to, done }).await.map_err(|_| HandOverError::NotWriter)?;
        outcome.await.unwrap_or(Err(HandOverError::NotWriter))
    }
}
