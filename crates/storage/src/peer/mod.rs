//! What storage nodes ask of each other to fill a hole: recent slices, or else a copy of layers.

pub mod copy;
pub mod donor;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use copy::CopyJob;
pub use donor::Donation;
use ledgerline_host::Link;
use ledgerline_log::{BatchHeader, GroupId, Lsn};
use ledgerline_protocol::message::{Answer, Ask, Request};
use ledgerline_protocol::{History, NodeId, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::layer::LayerInfo;
use crate::store::Store;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerAsk {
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
    },
    Read {
        pin: u64,
        layer: u32,
        offset: u64,
        length: u32,
    },
    /// Has no answer.
    Close {
        pin: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerAnswer {
    /// In place of any other answer to a peer whose history is shorter (R5).
    History(History),
    Pulled(Pulled),
    Offer {
        call: u64,
        durable: Lsn,
        layers: Vec<LayerInfo>,
    },
    Chunk {
        call: u64,
        bytes: Bytes,
    },
    Declined {
        call: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pulled {
    pub durable: Lsn,
    /// Of the batches above `durable`.
    pub headers: Vec<BatchHeader>,
    pub gifts: Vec<(GroupId, Gift)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Gift {
    /// As [`crate::tail::Tail::encode_after`] writes them, as far as the reply had room.
    Slices {
        after: Lsn,
        slices: Bytes,
    },
    /// The next slice is in a layer by now.
    Flushed,
    Nothing,
}

impl codec::Message for PeerAsk {}
impl codec::Message for PeerAnswer {}

#[derive(Clone)]
pub struct Peer {
    pub id: NodeId,
    pub link: Link,
}

impl Peer {
    pub fn send(&self, store: &Store, body: Ask) -> bool {
        self.link.send(codec::encode(&Request { to: self.id, view: store.view(), body }))
    }

    pub fn ask(&self, store: &Store, ask: &PeerAsk) -> bool {
        self.send(store, Ask::Peer(codec::encode(ask)))
    }
}

pub fn answer(store: &Store, link: &Link, answer: &PeerAnswer) {
    store.reply(link, Answer::Peer(codec::encode(answer)));
}

/// The steps of copies that are waiting for an answer.
#[derive(Default)]
pub struct Calls(Mutex<BTreeMap<u64, oneshot::Sender<PeerAnswer>>>);

/// Forgets a call when it ends, however it ends.
struct OpenCall<'a>(&'a Calls, u64);

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.0.close(self.1);
    }
}

impl Calls {
    fn open(&self, call: u64) -> (OpenCall<'_>, oneshot::Receiver<PeerAnswer>) {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().insert(call, sender);
        (OpenCall(self, call), receiver)
    }

    fn close(&self, call: u64) -> Option<oneshot::Sender<PeerAnswer>> {
        self.0.lock().remove(&call)
    }

    pub fn complete(&self, call: u64, answer: PeerAnswer) {
        if let Some(caller) = self.close(call) {
            caller.send(answer).ok();
        }
    }
}
