//! Sends the feed to replicas, on a thread of its own so that no commit waits behind fifteen sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, Link, Priority};
use ledgerline_log::{Epoch, Lsn, ReadPoint};
use ledgerline_protocol::codec;
use ledgerline_protocol::feed::{Feed, Notice, Probe};
use ledgerline_protocol::message::Shipment;
use ledgerline_protocol::status::ReplicaStatus;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::node::VolumeNode;

/// Under load, batches go out together this often: each message costs the writer a system call and
/// the replica a wake-up, and this is a small part of the 20 ms that replicas may lag.
const PUBLISH_EVERY: Duration = Duration::from_millis(4);
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A replica that has this much unread is sent no more for now. Answers to its probes then wait
/// behind little, and if it never catches up it skips ahead.
const MAX_UNREAD_BYTES: usize = 2 << 20;
/// A replica that has not probed for this long is not offered the epoch.
const FOLLOWING_WITHIN: Duration = Duration::from_millis(500);

pub enum Input {
    Durable(Shipment, ReadPoint),
    Probe {
        link: Link,
        probe: Probe,
        latest_round: u64,
    },
    Confirmed {
        round: u64,
        stalled_for: Duration,
    },
    /// The last input: send everything, and ask this replica to take over.
    HandOver {
        reader: u64,
        epoch: Epoch,
    },
}

/// What the publisher knows of the replicas.
#[derive(Clone, Default)]
pub struct Subscribers {
    pub floor: Lsn,
    /// The replica that holds the lowest floor, with that floor.
    pub oldest_reader: Option<(Lsn, String)>,
    /// The replicas that are following, best successor first.
    pub replicas: Vec<(u64, ReplicaStatus)>,
}

/// The publisher stops when this is dropped.
pub struct Publisher {
    /// The task's queue. It needs no bound of its own: the task never waits, and is offered only
    /// what the leader took.
    inputs: mpsc::UnboundedSender<Input>,
    pub subscribers: Arc<Mutex<Subscribers>>,
}

impl Publisher {
    pub fn start(node: &Arc<VolumeNode>, cut: ReadPoint) -> Self {
        let (inputs, received) = mpsc::unbounded_channel();
        let subscribers = Arc::<Mutex<Subscribers>>::default();
        let feed = Feed::new(node.host.now(), cut.lsn()).beside_cache(node.config.cache_bytes);
        let task = Task {
            node: node.clone(),
            feed,
            durable: cut,
            links: BTreeMap::new(),
            subscribers: subscribers.clone(),
        };
        node.host.runtime.spawn_dedicated(
            "feed",
            Priority::Foreground,
            Box::pin(task.run(received)),
        );
        Self { inputs, subscribers }
    }

    pub fn send(&self, input: Input) {
        let _ = self.inputs.send(input);
    }
}

struct Task {
    node: Arc<VolumeNode>,
    feed: Feed,
    durable: ReadPoint,
    links: BTreeMap<u64, Link>,
    subscribers: Arc<Mutex<Subscribers>>,
}

impl Task {
    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let host = self.node.host.clone();
        let mut next_review = host.now();
        loop {
            match host.timeout(REVIEW_EVERY, inputs.recv()).await {
                Some(Some(input)) => self.handle(input),
                Some(None) => return,
                None => {}
            }
            while let Ok(input) = inputs.try_recv() {
                self.handle(input);
            }
            let now = host.now();
            if now >= next_review {
                next_review = now + REVIEW_EVERY;
                self.review(now);
            }
            if self.publish() {
                host.runtime.sleep_until(now + PUBLISH_EVERY).await;
            }
        }
    }

    fn handle(&mut self, input: Input) {
        let now = self.node.host.now();
        match input {
            Input::Durable(batch, point) => {
                self.feed.push(now, batch);
                self.durable = point;
            }
            Input::Probe { link, probe, latest_round } => {
                if let Some(map) = self.node.reader.map().filter(|map| probe.map < map.version()) {
                    link.send(codec::encode(&Notice::Map(Box::new((*map).clone()))));
                }
                let is_new = self.links.insert(probe.reader, link).is_none();
                self.feed.handle_probe(now, probe, latest_round);
                // A handover must find the new process of a replica as soon as that serves.
                if is_new {
                    self.review(now);
                }
            }
            Input::Confirmed { round, stalled_for } => {
                let (horizon, map) = (self.node.points.horizon(), self.node.reader.map_version());
                for (reader, answer) in self.feed.handle_confirmed(round, stalled_for, horizon, map)
                {
                    self.tell(reader, &answer);
                }
            }
            Input::HandOver { reader, epoch } => {
                self.publish();
                self.tell(reader, &Notice::TakeOver { epoch });
            }
        }
    }

    fn tell(&self, reader: u64, notice: &Notice) {
        if let Some(link) = self.links.get(&reader) {
            link.send(codec::encode(notice));
        }
    }

    /// Offers each replica the batches that it lacks. Says whether there was anything to send to a
    /// replica with room for it.
    fn publish(&mut self) -> bool {
        // Replicas that keep up all want the same batches, so those are encoded once.
        let mut last: Option<(Notice, Bytes)> = None;
        self.feed.publish(self.node.host.now(), &self.durable.0, |reader, notice| {
            let ready = |link: &&Link| link.queued_bytes() < MAX_UNREAD_BYTES && !link.is_broken();
            let Some(link) = self.links.get(&reader).filter(ready) else { return false };
            let same = last.take().filter(|(encoded, _)| encoded == notice);
            link.send(
                last.insert(same.unwrap_or_else(|| (notice.clone(), codec::encode(notice))))
                    .1
                    .clone(),
            )
        });
        last.is_some()
    }

    fn review(&mut self, now: Instant) {
        let floor = self.feed.floor(now);
        self.links.retain(|&reader, _| self.feed.is_subscribed(reader));
        *self.subscribers.lock() = Subscribers {
            floor,
            oldest_reader: self.feed.oldest_reader(),
            replicas: self.feed.replicas(now, FOLLOWING_WITHIN),
        };
    }
}
