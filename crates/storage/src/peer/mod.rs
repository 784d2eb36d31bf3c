//! What storage nodes ask of each other to fill a hole: recent slices, or else a copy of layers.

pub mod copy;
pub mod donor;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
pub use copy::CopyJob;
pub use donor::Donation;
use ledgerline_host::Link;
use ledgerline_log::{BatchHeader, GroupId, Lsn};
use ledgerline_protocol::message::{ReplyBody, Request, RequestBody};
use ledgerline_protocol::{History, NodeId, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::format::manifest::LayerInfo;
use crate::layer::Boundaries;
use crate::store::Store;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// The slices after each segment's end, the most urgent first.
    Pull(Vec<(GroupId, Lsn)>),
    Copy {
        call: u64,
        step: CopyStep,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CopyStep {
    /// Pin the layers that hold any of `after < lsn <= until`.
    Open {
        pin: u64,
        group: GroupId,
        after: Lsn,
        until: Lsn,
        /// The asker's durable point. It may have no room for slices up to there, and during a
        /// recovery nobody else tells the source that it may put them in a layer.
        #[serde(default, skip_serializing_if = "codec::is_default")]
        durable: Lsn,
        #[serde(default, skip_serializing_if = "codec::is_default")]
        digest: u64,
    },
    /// Bytes of one pinned layer, by their place in the source's file.
    Read { pin: u64, file: u64, offset: u64, length: u32 },
    /// Releases the pin. This step has no answer.
    Close { pin: u64 },
    /// Asks for a chunk of so many zeros, to time the link.
    Trial { length: u32 },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerReply {
    /// The node's history is sent in place of any other answer to a peer whose own is shorter (R5).
    History(History),
    Pulled(Pulled),
    Offer {
        call: u64,
        durable: Lsn,
        #[serde(default, skip_serializing_if = "codec::is_default")]
        digest: u64,
        layers: Vec<Offered>,
        /// The other copies that the source is serving.
        serving: u32,
    },
    Chunk {
        call: u64,
        bytes: Bytes,
        #[serde(default, skip_serializing_if = "codec::is_default")]
        boundaries: Boundaries,
    },
    Declined {
        call: u64,
    },
}

/// A layer, and where its source has it. Two offers of one source that are equal are of the same
/// bytes, so a copy can go on from where it stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offered {
    pub info: LayerInfo,
    pub file: u64,
    pub offset: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pulled {
    pub durable: Lsn,
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub digest: u64,
    /// The headers of the given slices' batches above `durable`, which recovery may need (R4).
    pub headers: Vec<BatchHeader>,
    pub gifts: Vec<(GroupId, Gift)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Gift {
    /// The gift is as many slices as the reply had room for, encoded by `Tail::encode_after`.
    Slices {
        after: Lsn,
        slices: Bytes,
    },
    /// The next slice is in a layer by now.
    Flushed,
    Nothing,
}

impl codec::Message for PeerRequest {}
impl codec::Message for PeerReply {}

#[derive(Clone)]
pub struct Peer {
    pub id: NodeId,
    pub link: Link,
    /// The peer's answers to the steps of copies arrive here. All the peers of one boot share this.
    pub calls: Arc<Calls>,
}

impl Peer {
    pub fn send(&self, store: &Store, body: RequestBody) -> bool {
        self.link.send(codec::encode(&Request { to: self.id, view: store.view(), body }))
    }

    pub fn ask(&self, store: &Store, ask: &PeerRequest) -> bool {
        self.send(store, RequestBody::Peer(codec::encode(ask)))
    }
}

pub fn answer(store: &Store, link: &Link, answer: &PeerReply) {
    store.reply(link, ReplyBody::Peer(codec::encode(answer)));
}

/// The steps of copies that are waiting for an answer.
#[derive(Default)]
pub struct Calls {
    waiting: Mutex<BTreeMap<u64, oneshot::Sender<PeerReply>>>,
    /// How many steps each peer has answered, which tells a busy one from a silent one.
    answers: Mutex<BTreeMap<NodeId, u64>>,
}

/// Forgets a call when it ends, however it ends.
struct OpenCall<'a>(&'a Calls, u64);

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.0.close(self.1);
    }
}

impl Calls {
    fn open(&self, call: u64) -> (OpenCall<'_>, oneshot::Receiver<PeerReply>) {
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().insert(call, sender);
        (OpenCall(self, call), receiver)
    }

    fn close(&self, call: u64) -> Option<oneshot::Sender<PeerReply>> {
        self.waiting.lock().remove(&call)
    }

    fn answers_from(&self, peer: NodeId) -> u64 {
        self.answers.lock().get(&peer).copied().unwrap_or(0)
    }

    pub fn complete(&self, from: NodeId, call: u64, answer: PeerReply) {
        // An empty chunk also comes from a peer whose disk hangs, or whose large packets are lost.
        if !matches!(&answer, PeerReply::Chunk { bytes, .. } if bytes.is_empty()) {
            *self.answers.lock().entry(from).or_default() += 1;
        }
        if let Some(caller) = self.close(call) {
            caller.send(answer).ok();
        }
    }
}
