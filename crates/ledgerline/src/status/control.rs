//! Status and admin calls. They share each node's port, and its mutual TLS, with the protocol
//! proper, so the credential for them is the cluster's certificate.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BadFrames, BoxFuture, Host, Inbox, Link, Network, Runtime};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

use super::Report;
use crate::config::Address;

/// The first byte of every other message names its encoding, and is never this.
const TAG: u8 = 0xff;
const MAX_CALLS_IN_PROGRESS: usize = 64;
const BROKEN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub const STRANGER: &str = "the node at that address belongs to another cluster";

#[derive(Clone, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Asks for the node's report, with recent events and traffic if `history` is set.
    Report {
        history: bool,
        /// Also asks for top statements and tables' sizes, which keeps the writer measuring those.
        #[serde(default)]
        overview: bool,
    },
    HandOver {
        to: Option<String>,
    },
    /// As on SIGTERM. Another node may have been given the address since.
    Stop {
        name: String,
    },
    /// Asks the writer of a volume that is being restored to give the superuser its password.
    AdoptSuperuser,
    /// Asks the writer to let its clients go, wait for the archive, and stop. It answers
    /// [`ControlReply::Stopping`] if the archive has every commit.
    Close,
    /// Asks the leader for a step of `promote` or `rejoin`.
    Region(ledgerline_region::Order),
    /// Any call but a report, which only a node of this cluster may carry out. Clusters can share their
    /// secrets, and a machine can pass from one to another while the first still lists it.
    For {
        cluster: u64,
        call: Box<ControlRequest>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum ControlReply {
    Report(Box<Report>),
    HandedTo(String),
    Stopping,
    Refused(String),
    Adopted,
    Region(ledgerline_region::Answer),
}

pub type Handler = Arc<dyn Fn(ControlRequest) -> BoxFuture<'static, ControlReply> + Send + Sync>;

/// JSON, so that tools and nodes of neighbouring versions understand each other during an upgrade.
fn encode(id: u64, body: &impl Serialize) -> Bytes {
    let mut bytes = vec![TAG];
    serde_json::to_writer(&mut bytes, &(id, body)).expect("plain data can be encoded");
    bytes.into()
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> serde_json::Result<(u64, T)> {
    serde_json::from_slice(message.strip_prefix(&[TAG]).unwrap_or_default())
}

/// A network whose listener answers control calls itself, and passes everything else on.
#[derive(Clone)]
pub struct ControlNetwork {
    pub inner: Arc<dyn Network>,
    pub handler: Handler,
    /// Runs the handler, so that it holds up no link's thread.
    pub runtime: Arc<dyn Runtime>,
    pub bad_frames: Arc<BadFrames>,
}

impl Network for ControlNetwork {
    fn listen(&self, address: &str, inbox: Inbox) -> io::Result<()> {
        let (handler, slots) =
            (self.handler.clone(), Arc::new(Semaphore::new(MAX_CALLS_IN_PROGRESS)));
        let (runtime, bad_frames) = (self.runtime.clone(), self.bad_frames.clone());
        let sort = move |link: &Link, message: Bytes| {
            if message.first() != Some(&TAG) {
                return inbox(link, message);
            }
            if let (Some((id, call)), Ok(slot)) =
                (bad_frames.check(decode(&message)), slots.clone().try_acquire_owned())
            {
                let (link, answer) = (link.clone(), handler(call));
                runtime.spawn(Box::pin(async move {
                    link.send(encode(id, &answer.await));
                    drop(slot);
                }));
            }
        };
        self.inner.listen(address, Arc::new(sort))
    }

    fn dial(&self, address: &str, inbox: Inbox) -> Link {
        self.inner.dial(address, inbox)
    }

    fn urgent(&self) -> Option<Arc<dyn Network>> {
        Some(Arc::new(Self { inner: self.inner.urgent()?, ..self.clone() }))
    }

    fn for_this_thread(&self) -> Option<Arc<dyn Network>> {
        Some(Arc::new(Self { inner: self.inner.for_this_thread()?, ..self.clone() }))
    }

    fn receive_now(&self) {
        self.inner.receive_now();
    }
}

type Waiting = Arc<Mutex<HashMap<u64, oneshot::Sender<ControlReply>>>>;

pub struct ControlClient {
    network: Arc<dyn Network>,
    links: Mutex<HashMap<Address, Link>>,
    waiting: Waiting,
    next_id: AtomicU64,
    /// The id in the metadata store, when that was last read.
    cluster: Mutex<Option<u64>>,
    bad_frames: Arc<BadFrames>,
}

impl ControlClient {
    pub fn new(host: &Host) -> Self {
        Self {
            network: host.network.clone(),
            bad_frames: Arc::new(BadFrames::new(host)),
            links: Mutex::default(),
            waiting: Arc::default(),
            next_id: AtomicU64::new(0),
            cluster: Mutex::default(),
        }
    }

    /// Has later calls name this cluster, so that another's node refuses them.
    pub fn set_cluster(&self, cluster: Option<u64>) {
        *self.cluster.lock() = cluster;
    }

    pub fn cluster(&self) -> Option<u64> {
        *self.cluster.lock()
    }

    /// Whether the report is from a node that would refuse this client's calls.
    pub fn is_stranger(&self, report: &Report) -> bool {
        report.cluster().zip(self.cluster()).is_some_and(|(its, ours)| its != ours)
    }

    /// Sends a control request to a node. Gives `None` if the node refuses connections, or says
    /// nothing for `limit`.
    pub async fn call(
        &self,
        address: &Address,
        call: &ControlRequest,
        limit: Duration,
    ) -> Option<ControlReply> {
        let cluster = self.cluster();
        let is_report = matches!(call, ControlRequest::Report { .. });
        let Some(cluster) = cluster.filter(|_| !is_report) else {
            return self.exchange(address, call, limit).await;
        };
        let question = ControlRequest::Report { history: false, overview: false };
        let ControlReply::Report(report) = self.exchange(address, &question, limit).await? else {
            return None;
        };
        if self.is_stranger(&report) {
            Some(ControlReply::Refused(STRANGER.into()))
        } else if report.wire_version < 13 {
            self.exchange(address, call, limit).await
        } else {
            let call = ControlRequest::For { cluster, call: Box::new(call.clone()) };
            self.exchange(address, &call, limit).await
        }
    }

    async fn exchange(
        &self,
        address: &Address,
        call: &ControlRequest,
        limit: Duration,
    ) -> Option<ControlReply> {
        let (link, id) = (self.link(address), self.next_id.fetch_add(1, Relaxed));
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().insert(id, sender);
        let broken = async {
            let sent = link.send(encode(id, call));
            while sent && !link.is_broken() {
                tokio::time::sleep(BROKEN_CHECK_INTERVAL).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = receiver => answer.ok(),
            _ = tokio::time::timeout(limit, broken) => None,
        };
        self.waiting.lock().remove(&id);
        if answer.is_none() {
            // The next call dials afresh, and a node that has left is not dialled for ever.
            self.links.lock().remove(address);
        }
        answer
    }

    fn link(&self, address: &Address) -> Link {
        let waiting = self.waiting.clone();
        let bad_frames = self.bad_frames.clone();
        let deliver = move |_: &Link, message: Bytes| {
            if let Some((id, answer)) = bad_frames.check(decode(&message))
                && let Some(caller) = waiting.lock().remove(&id)
            {
                caller.send(answer).ok();
            }
        };
        let dial = || self.network.dial(&address.to_string(), Arc::new(deliver));
        self.links.lock().entry(address.clone()).or_insert_with(dial).clone()
    }
}
