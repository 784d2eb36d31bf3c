//! The stages that a commit passes from its socket to its reply, each with a histogram.
//!
//! The stages are timed in four crates and on two kinds of node. They are listed together so that
//! they share one metric, and so that a reader can see that they leave no gap. What happens once
//! for each batch is always timed. What happens once for each commit is timed for a sample.

use crate::{Histogram, Metrics};

/// One commit in this many is timed, so that event loops seldom touch a shared histogram. It is a
/// prime, lest it fall in step with a client's cycle of statements.
pub const STAGE_SAMPLE: u64 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Execution lasts from the first message of the request that commits until its reply is
    /// written and held.
    Execution,
    /// Batching lasts from when a commit takes its place in the order until its batch closes.
    Batching,
    /// Planning lasts from when the batch closes until its records are ready.
    Planning,
    /// The time within planning that the applier's workers waited for pages, added up.
    PageWait,
    /// Shipping lasts from handing the records to the log until the last message has been given to
    /// a socket.
    Shipping,
    /// The quorum's time lasts from the end of shipping until the acknowledgment that makes the
    /// batch durable has been read.
    Quorum,
    /// This part of the quorum's time lasts, on a storage node, from reading slices until their
    /// write begins.
    StorageQueue,
    /// This is a storage node's write of the slices, with its fsync. What this and the storage
    /// queue leave of the quorum's time is the network, the relays, and the wait for the slowest of
    /// the copies that are needed.
    StorageFsync,
    /// Counting lasts from reading the acknowledgment that makes the batch durable until the engine
    /// is told.
    Counting,
    /// Waking lasts from when the engine is told until the connection's task finds that its reply
    /// may go.
    Waking,
    /// Encrypting the reply and writing it to the socket.
    Reply,
}

impl Stage {
    /// These are the stages that the writer times, in order.
    pub const ON_WRITER: [Self; 9] = [
        Self::Execution,
        Self::Batching,
        Self::Planning,
        Self::PageWait,
        Self::Shipping,
        Self::Quorum,
        Self::Counting,
        Self::Waking,
        Self::Reply,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Execution => "execution",
            Self::Batching => "batching",
            Self::Planning => "planning",
            Self::PageWait => "page_wait",
            Self::Shipping => "shipping",
            Self::Quorum => "quorum",
            Self::StorageQueue => "storage_queue",
            Self::StorageFsync => "storage_fsync",
            Self::Counting => "counting",
            Self::Waking => "waking",
            Self::Reply => "reply",
        }
    }

    pub fn histogram(self, metrics: &Metrics) -> Histogram {
        let help = "Time in each stage of a commit, for each batch or for a sample of commits";
        metrics.histogram_with("commit_stage_seconds", help, &[("stage", self.name())])
    }
}
