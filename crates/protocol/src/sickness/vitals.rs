//! What one database node measures of its own machine, and the signs that it finds in that.
//!
//! One pause, or one bad storage node or zone, is not a sign. So a sign must show in nearly every
//! sample of the last three seconds, and a link's sign on the way to nearly every storage node.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_host::{ProcessorTimes, Transfer};
use serde::{Deserialize, Serialize};

use super::Sign;
use crate::NodeId;
use crate::codec::is_default;
use crate::layout::READ_QUORUM;

pub const SAMPLE_EVERY: Duration = Duration::from_millis(250);
const SAMPLES: usize = 12;
const STARVED_PERCENT: u32 = 40;
/// This is longer than the 40 ms for which TCP holds an acknowledgment back, as it does while a storage
/// node waits for a slow disk.
const NARROW_QUEUEING: Duration = Duration::from_millis(50);
const LOSSY_PERMILLE: u32 = 15;
/// A node that has been sent fewer packets says nothing of losses.
const LEAST_PACKETS: u64 = 30;
/// A link that carries more is full, and not sick. This also bounds what a trial sends.
const MOST_BYTES_PER_SECOND: u64 = 32 << 20;

/// A summary of the last three seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    #[serde(default, skip_serializing_if = "is_default")]
    pub signs: Vec<Sign>,
    /// The share of the time for which a thread that needs little had to wait for a processor.
    pub waiting_percent: u32,
    pub used_millicores: u32,
    pub queueing: Duration,
    /// The traffic with storage, in its busier direction and its busiest sample. A mean would understate
    /// a load that has just risen, and so make a trial too easy.
    pub bytes_per_second: u64,
    pub sent_packets: u64,
    pub resent_permille: u32,
}

/// What happened between two readings.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub elapsed: Duration,
    pub processor: ProcessorTimes,
    /// The traffic with each storage node whose machine has acknowledged some.
    pub transfers: BTreeMap<NodeId, Transfer>,
}

impl Sample {
    pub fn add_transfer(&mut self, node: NodeId, transfer: Transfer) {
        add(self.transfers.entry(node).or_default(), &transfer);
    }

    pub fn used_millicores(&self) -> u32 {
        share(1000, self.processor.used.as_micros() as u64, self.elapsed.as_micros() as u64)
    }

    pub fn resent_permille(&self) -> u32 {
        resent_permille(&sum(self.transfers.values()))
    }

    fn bytes_per_second(&self) -> u64 {
        let total = sum(self.transfers.values());
        (total.sent_bytes.max(total.received_bytes) as f64 / self.elapsed.as_secs_f64()) as u64
    }

    fn waiting_percent(&self) -> u32 {
        share(100, self.processor.waited.as_micros() as u64, self.elapsed.as_micros() as u64)
            .min(100)
    }

    /// The queueing that three quarters of the storage nodes see, if enough of them have answered.
    fn queueing(&self) -> Option<Duration> {
        let delays = self.transfers.values().map(|transfer| transfer.queueing);
        (self.transfers.len() >= READ_QUORUM).then(|| quantile(delays, 4))
    }

    fn has_resent(&self) -> bool {
        self.transfers.values().any(|transfer| transfer.resent_packets > 0)
    }
}

/// One node's latest samples.
#[derive(Clone, Debug, Default)]
pub struct Samples(VecDeque<Sample>);

impl Samples {
    pub fn push(&mut self, sample: Sample) {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    /// Whether packets have been lost lately. A replica may then have too little traffic to tell how many.
    pub fn has_resent(&self) -> bool {
        self.0.iter().any(Sample::has_resent)
    }

    /// The vitals of a machine with so many cores, once there are enough samples.
    pub fn vitals(&self, cores: usize) -> Option<Vitals> {
        if self.0.len() < SAMPLES {
            return None;
        }
        let mut by_node = BTreeMap::<NodeId, Transfer>::new();
        for (&node, transfer) in self.0.iter().flat_map(|sample| &sample.transfers) {
            add(by_node.entry(node).or_default(), transfer);
        }
        let total = sum(by_node.values());
        let waits = || self.0.iter().map(Sample::waiting_percent);
        let queues = || self.0.iter().filter_map(Sample::queueing);
        let mut vitals = Vitals {
            signs: Vec::new(),
            waiting_percent: quantile(waits(), 2),
            used_millicores: quantile(self.0.iter().map(Sample::used_millicores), 2),
            queueing: quantile(queues(), 2),
            bytes_per_second: self.0.iter().map(Sample::bytes_per_second).fold(0, u64::max),
            sent_packets: total.sent_packets,
            resent_permille: resent_permille(&total),
        };
        let is_link_full = vitals.bytes_per_second > MOST_BYTES_PER_SECOND;
        let busy_links = || by_node.values().filter(|link| link.sent_packets >= LEAST_PACKETS);
        let shows = |sign: &Sign| match sign {
            Sign::Starved => {
                quantile(waits(), 6) >= STARVED_PERCENT
                    && (vitals.used_millicores as usize) < cores * 1000 / 2
            }
            Sign::NarrowLink => {
                !is_link_full
                    && queues().count() >= SAMPLES / 3
                    && quantile(queues(), 6) >= NARROW_QUEUEING
            }
            Sign::LossyLink => {
                !is_link_full
                    && self.0.iter().filter(|sample| sample.has_resent()).count() >= SAMPLES * 2 / 3
                    && busy_links().count() >= READ_QUORUM
                    && quantile(busy_links().map(resent_permille), 4) >= LOSSY_PERMILLE
            }
        };
        vitals.signs = Sign::ALL.into_iter().filter(shows).collect();
        Some(vitals)
    }
}

/// The value that one in `parts` of them lie below, or zero if there are none.
fn quantile<T: Copy + Default + Ord>(values: impl Iterator<Item = T>, parts: usize) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / parts).copied().unwrap_or_default()
}

fn share(scale: u64, part: u64, whole: u64) -> u32 {
    (scale.saturating_mul(part) / whole.max(1)).try_into().unwrap_or(u32::MAX)
}

fn resent_permille(transfer: &Transfer) -> u32 {
    share(1000, transfer.resent_packets, transfer.sent_packets)
}

fn add(total: &mut Transfer, more: &Transfer) {
    total.sent_bytes += more.sent_bytes;
    total.received_bytes += more.received_bytes;
    total.sent_packets += more.sent_packets;
    total.resent_packets += more.resent_packets;
    total.queueing = total.queueing.max(more.queueing);
}

fn sum<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> Transfer {
    let mut total = Transfer::default();
    transfers.for_each(|transfer| add(&mut total, transfer));
    total
}
