//! Sends the feed to replicas, on a thread of its own so that no commit waits behind fifteen sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Host, Instant, Link, Priority};
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn, ReadPoint};
use ledgerline_protocol::PointSet;
use ledgerline_protocol::codec;
use ledgerline_protocol::message::Shipment;
use ledgerline_protocol::reads::confirmation::Answer;
use ledgerline_protocol::reads::feed::{Feed, Notice, Probe};
use ledgerline_protocol::status::ReplicaStatus;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::alarm::Alarm;
use crate::confirmer::Confirmer;
use crate::node::VolumeNode;

/// Batches that no request waits for go out together this often, since each message costs the writer a
/// system call and the replica a wake-up.
const PUBLISH_EVERY: Duration = Duration::from_millis(4);
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A replica that has this much unread is sent no more for now. Answers to its probes then wait
/// behind little, and if it never catches up it skips ahead.
const MAX_UNREAD_BYTES: usize = 2 << 20;
/// A replica that has not probed for this long is not offered the epoch.
const FOLLOWING_WITHIN: Duration = Duration::from_millis(500);
/// The thread that completes a confirmation sends this many answers itself. More would hold up the
/// acknowledgments that it also reads, and so would more log than `MAX_INLINE_BYTES`.
const MAX_INLINE_ANSWERS: usize = 2;
const MAX_INLINE_BYTES: usize = 64 << 10;

pub enum Input {
    Durable(Shipment, ReadPoint),
    Probe {
        link: Link,
        probe: Box<Probe>,
        latest_round: u64,
    },
    Confirmed {
        round: u64,
        stalled_for: Duration,
    },
    Answers(Vec<Answer>),
    /// The last input: send everything, and ask this replica to take over.
    HandOver {
        reader: u64,
        epoch: Epoch,
    },
}

/// What the publisher knows of the replicas.
#[derive(Clone, Default)]
pub struct Subscribers {
    pub needed: PointSet,
    /// The replica that holds the lowest floor, with that floor.
    pub oldest_reader: Option<(Lsn, String)>,
    /// The replicas that are following, best successor first.
    pub replicas: Vec<(u64, ReplicaStatus)>,
}

/// The publisher stops when this is dropped.
pub struct Publisher {
    shared: Arc<Shared>,
    pub confirmer: Arc<Confirmer>,
    pub subscribers: Arc<Mutex<Subscribers>>,
    _stop: oneshot::Sender<()>,
}

impl Publisher {
    pub fn start(node: &Arc<VolumeNode>, cut: ReadPoint) -> Self {
        let (host, lsn) = (&node.host, cut.lsn());
        let subscribers = Arc::<Mutex<Subscribers>>::default();
        let sender = Sender {
            node: node.clone(),
            feed: Feed::from_cut(host.now(), Tails::clone(&cut.0))
                .beside_cache(node.config.cache_bytes),
            durable: cut,
            links: BTreeMap::new(),
            subscribers: subscribers.clone(),
        };
        let (inputs, woken, alarm) = Default::default();
        let shared = Arc::new(Shared {
            host: host.clone(),
            inputs,
            sender: Mutex::new(sender),
            woken,
            alarm,
        });
        let answerer = Arc::downgrade(&shared);
        let answer = move |answers| {
            if let Some(shared) = answerer.upgrade() {
                shared.answer(answers);
            }
        };
        let confirmer = Confirmer::new(host, lsn, Box::new(answer));
        let (_stop, stopped) = oneshot::channel();
        let publisher =
            Self { shared: shared.clone(), confirmer: confirmer.clone(), subscribers, _stop };
        let task = async move {
            tokio::select! {
                biased;
                _ = stopped => shared.handle_inputs(&mut shared.sender.lock()),
                _ = confirmer.run() => {}
                _ = shared.run() => {}
            }
        };
        host.runtime.spawn_dedicated("feed", Priority::Foreground, Box::pin(task));
        publisher
    }

    pub fn send(&self, input: Input) {
        // A probe may show that its replica lacks batches, or has room for them again.
        self.shared.publish_soon();
        self.shared.send(input);
    }

    /// Takes a durable batch, before any client is told of it. It wakes no thread while others wait too.
    pub fn push(&self, batch: Shipment, point: ReadPoint) {
        let mut inputs = self.shared.inputs.lock();
        // Under this lock, whoever answers with the new point finds its batch.
        self.confirmer.set_durable(point.lsn());
        inputs.push(Input::Durable(batch, point));
        drop(inputs);
        self.shared.publish_soon();
    }
}

struct Shared {
    host: Host,
    /// This needs no bound of its own: the sender never waits, and is offered only what the leader and
    /// the confirmer took.
    inputs: Mutex<Vec<Input>>,
    /// Locked before `inputs`.
    sender: Mutex<Sender>,
    woken: Notify,
    /// Rings when batches have gathered for long enough.
    alarm: Alarm,
}

impl Shared {
    async fn run(&self) -> ! {
        let mut next_review = self.host.now();
        loop {
            let is_due = tokio::select! {
                biased;
                () = self.alarm.rung(&self.host) => true,
                () = self.host.runtime.sleep_until(next_review) => true,
                () = self.woken.notified() => false,
            };
            let (sender, now) = (&mut *self.sender.lock(), self.host.now());
            self.handle_inputs(sender);
            if now >= next_review {
                next_review = now + REVIEW_EVERY;
                sender.review(now);
            }
            if is_due {
                sender.publish(|_| true, Vec::new());
            }
        }
    }

    fn send(&self, input: Input) {
        self.inputs.lock().push(input);
        self.woken.notify_one();
    }

    fn publish_soon(&self) {
        self.alarm.set(self.host.now() + PUBLISH_EVERY);
    }

    fn handle_inputs(&self, sender: &mut Sender) {
        let inputs = std::mem::take(&mut *self.inputs.lock());
        for input in inputs {
            sender.handle(input);
        }
    }

    /// Sends the answers from the caller's thread if that is quick, and otherwise from the publisher's.
    fn answer(&self, answers: Vec<Answer>) {
        if answers.len() <= MAX_INLINE_ANSWERS
            && let Some(mut sender) = self.sender.try_lock()
        {
            self.handle_inputs(&mut sender);
            if answers.iter().all(|it| sender.feed.owes_at_most(it.reader, MAX_INLINE_BYTES)) {
                return sender.answer(answers);
            }
        }
        self.send(Input::Answers(answers));
    }
}

struct Sender {
    node: Arc<VolumeNode>,
    feed: Feed,
    durable: ReadPoint,
    links: BTreeMap<u64, Link>,
    subscribers: Arc<Mutex<Subscribers>>,
}

impl Sender {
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
                self.feed.handle_probe(now, *probe, latest_round);
                // A handover must find the new process of a replica as soon as that serves.
                if is_new {
                    self.review(now);
                }
            }
            Input::Confirmed { round, stalled_for } => {
                let (horizon, map) =
                    (self.node.points.ended_below(), self.node.reader.map_version());
                for (reader, answer) in self.feed.handle_confirmed(round, stalled_for, horizon, map)
                {
                    self.tell(reader, &answer);
                }
            }
            Input::Answers(answers) => self.answer(answers),
            Input::HandOver { reader, epoch } => {
                self.publish(|_| true, Vec::new());
                self.tell(reader, &Notice::TakeOver { epoch });
            }
        }
    }

    fn tell(&self, reader: u64, notice: &Notice) {
        if let Some(link) = self.links.get(&reader) {
            link.send(codec::encode(notice));
        }
    }

    fn answer(&mut self, answers: Vec<Answer>) {
        let behind = answers.iter().filter(|it| self.feed.owes(it.reader, it.durable));
        let behind: Vec<u64> = behind.map(|it| it.reader).collect();
        let notices = answers.into_iter().map(|it| (it.reader, Notice::Answer(it)));
        self.publish(|reader| behind.contains(&reader), notices.collect());
    }

    /// Offers the replicas that are due the batches that they lack, and sends the `answers`. An answer
    /// shares a system call with its replica's batches.
    fn publish(&mut self, is_due: impl Fn(u64) -> bool, mut answers: Vec<(u64, Notice)>) {
        // Replicas that keep up all want the same batches, so those are encoded once.
        let mut last: Option<(Notice, Bytes)> = None;
        self.feed.publish(self.node.host.now(), &self.durable.0, is_due, |reader, notice| {
            let ready = |link: &&Link| link.queued_bytes() < MAX_UNREAD_BYTES && !link.is_broken();
            let Some(link) = self.links.get(&reader).filter(ready) else { return false };
            let same = last.take().filter(|(encoded, _)| encoded == notice);
            let (_, frame) =
                last.insert(same.unwrap_or_else(|| (notice.clone(), codec::encode(notice))));
            let own = answers.extract_if(.., |(to, _)| *to == reader);
            let own = own.map(|(_, answer)| codec::encode(&answer));
            link.send_all(&mut own.chain([frame.clone()]).collect());
            true
        });
        for (reader, answer) in answers {
            self.tell(reader, &answer);
        }
    }

    fn review(&mut self, now: Instant) {
        let needed = self.feed.needed(now);
        self.links.retain(|&reader, _| self.feed.is_subscribed(reader));
        *self.subscribers.lock() = Subscribers {
            needed,
            oldest_reader: self.feed.oldest_reader(),
            replicas: self.feed.replicas(now, FOLLOWING_WITHIN),
        };
    }
}
