//! The writer's side of the replica feed, and what database nodes say to each other.
//!
//! The writer keeps the last few seconds of durable batches and a cursor for each replica. It never
//! waits for one: a replica whose cursor falls off the end is told to start again at the head.
//!
//! Replicas of one zone that keep up share one message, which one of them passes on to the others.
//! Nothing rests on that: each still probes the writer, and is fed directly once the batches
//! reach it late. One that is only slow to apply them stays, since no other route would help it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use super::confirmation::Answer;
use crate::codec::{Encoding, Message};
use crate::message::Shipment;
use crate::sickness::{Checkup, Vitals};
use crate::status::ReplicaStatus;
use crate::{History, Layout, PointSet};

/// Bounds the batches that are kept for replicas: about five seconds of the log at full load.
const MOST_KEPT_BYTES: usize = 64 << 20;
/// Even a small node keeps enough for the second by which a replica may lag (P4).
const LEAST_KEPT_BYTES: usize = 16 << 20;
/// Bounds their number too, for a volume of tiny batches.
const KEPT_BATCHES: usize = 20_000;
const MESSAGE_BYTES: usize = 1 << 20;
/// A replica's floor binds for this long after its last probe (R6). A new writer lets that long
/// pass before it raises the floor at all, since it has not heard from them yet.
pub const FLOOR_LEASE: Duration = Duration::from_secs(10);
/// Bounds one replica's probes that wait for a round. An older one is of no use once a newer is
/// answered.
const MAX_PROBES: usize = 32;
/// The most that one replica passes the feed on to.
pub const MAX_NEIGHBOURS: usize = 7;
/// Batches that take this long to reach a replica are late, and one that is silent for this long is not
/// chosen to pass them on. Three probes' time, and a small part of the second after which its neighbours would refuse reads.
const LATE: Duration = Duration::from_millis(150);
/// A replica whose batches were late is fed directly for a while, which doubles each time that they are
/// late again. So a hiccup costs the writer little, and a bad path between replicas is seldom tried.
const LEAST_DIRECT_FOR: Duration = Duration::from_millis(300);
const MOST_DIRECT_FOR: Duration = Duration::from_secs(5);

/// What a database node is sent at its own address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Probe(Probe),
    /// What a neighbour had from the leader of `claim`. Has no answer.
    PassedOn {
        claim: u64,
        batches: Vec<Shipment>,
    },
    /// Answered by [`Notice::Identity`], once the node has found its name free.
    Identify,
    /// Requests wait at a replica that has subscribed. The fields are as in a [`Probe`], and the answer is
    /// [`Notice::Answer`].
    Confirm {
        claim: u64,
        reader: u64,
        sent: Instant,
        /// The replica has sent echoes too.
        has_echoed: bool,
    },
    /// Repeats a probe on a connection of its own, while the answers come late behind the feed. It is
    /// answered only with [`Notice::Checkup`] and [`Notice::Offer`], and is safe to lose.
    ProbeAside(Probe),
}

impl Message for Call {
    fn encoding(&self) -> Encoding {
        match self {
            Call::PassedOn { .. } | Call::Confirm { .. } => Encoding::Positional,
            _ => Encoding::Tagged,
        }
    }
}

/// Subscribes, renews the lease on the floor, and asks for proof of freshness (R10).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The nonce of the claim whose leader is meant. Its address may have passed to another
    /// volume's writer, whose log the replica would take for its own.
    pub claim: u64,
    /// The replica's id. It is drawn afresh whenever a node begins to follow, so that it believes
    /// no answer to another.
    pub reader: u64,
    pub name: String,
    /// Hand over to this replica only if there is no other.
    pub last_resort: bool,
    /// The replica could not take over now: it lacks the metadata store, or a read quorum of
    /// storage.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub unfit: bool,
    /// It is still fetching the pages that the writer uses, so another is the better successor.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_cold: bool,
    /// It has lately been told that it is sick, so another is the better successor.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_sick: bool,
    /// What it has measured of its machine, once it has run for a few seconds.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub vitals: Option<Vitals>,
    /// The id of its last [`crate::sickness::Trial`], if it passed that.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub passed_trial: Option<u64>,
    /// It has claimed the next epoch on a [`Notice::Offer`], and waits for [`Notice::TakeOver`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_claimed: bool,
    /// When the probe was sent, by the replica's clock. The writer only echoes it.
    pub sent: Instant,
    pub applied: Option<Lsn>,
    /// The last batch that has reached it, which it may have yet to apply.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub received: Option<Lsn>,
    pub floor: Option<Lsn>,
    /// The points above its floor at which it will not read.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub gaps: Vec<Range<Lsn>>,
    pub map: MapVersion,
    /// Something was lost: send again from `applied`.
    pub rewind: bool,
    /// Where its neighbours reach it, or `None` to be fed directly.
    pub place: Option<ReplicaLocation>,
}

/// Where a replica is, so that the feed can reach it by way of a neighbour in its zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLocation {
    pub zone: String,
    pub address: String,
}

/// What a database node tells a replica. It is sent back on the link that a probe came on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// Consecutive durable batches, and the addresses of other replicas that are to have them.
    Batches {
        batches: Vec<Shipment>,
        pass_to: Vec<String>,
    },
    /// The batches up to this durable point are no longer kept; those after it follow.
    Skip(Tails),
    /// The durable point, read after the epoch was confirmed by a round begun after the probe came.
    Fresh {
        reader: u64,
        sent: Instant,
        durable: Lsn,
        stalled_for: Duration,
        /// Snapshots below this have been ended, and the replica's floor should leave them out.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        horizon: Lsn,
        /// The writer's. The answer says nothing of the metadata to a replica that lacks it (R13).
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        map: MapVersion,
    },
    Map(Box<Map>),
    /// The leader of `epoch` has stopped, and asks this replica to follow it.
    TakeOver {
        epoch: Epoch,
    },
    /// This node has claimed an epoch, or is about to, and has not opened.
    Recovering,
    #[serde(rename = "NotHolder")]
    NotLeader,
    Identity {
        name: String,
        /// The value of [`crate::metadata::CLUSTER_KEY`], once the node has read it.
        cluster: Option<u64>,
    },
    /// The writer asks this replica to claim the next epoch, and goes on working until it has. This
    /// answers the probe that was `sent` then, so that an offer which was held up is not taken.
    Offer {
        sent: Instant,
    },
    /// Answers a [`Call::Confirm`]. Unlike [`Notice::Fresh`], it says nothing of the writer's health,
    /// since the leader's thread has no part in it.
    Answer(Answer),
    /// Answers a probe's `vitals`, so a release that knows neither is never sent this.
    Checkup(Box<Checkup>),
}

impl Message for Notice {
    fn encoding(&self) -> Encoding {
        match self {
            Notice::Batches { .. } | Notice::Answer(..) => Encoding::Positional,
            _ => Encoding::Tagged,
        }
    }
}

/// What a reader needs to find pages. It comes with the feed, so that reads go on while the
/// metadata store is down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    pub epoch: Epoch,
    pub history: History,
    pub layout: Layout,
}

/// Neither part ever falls, so any two recorded maps compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapVersion {
    pub history_len: u32,
    pub layout: u64,
}

impl MapVersion {
    /// Whether neither part is behind. With an old copy of the metadata, one alone can be.
    pub fn has_reached(self, other: Self) -> bool {
        self.history_len >= other.history_len && self.layout >= other.layout
    }
}

impl Map {
    pub fn version(&self) -> MapVersion {
        MapVersion { history_len: self.history.length(), layout: self.layout.version }
    }
}

#[derive(Clone, Debug)]
struct Subscriber {
    name: String,
    last_resort: bool,
    unfit: bool,
    is_cold: bool,
    is_sick: bool,
    place: Option<ReplicaLocation>,
    /// When it subscribed, or was last found late or silent.
    prompt_since: Instant,
    /// The replica is fed directly until this time.
    direct_until: Instant,
    /// How long that was to last, from the last time that its batches were late.
    direct_for: Duration,
    /// The last neighbour by which it has been sent batches since that time.
    fed_by: Option<u64>,
    /// The replica passes the feed on, and no neighbour has had its batches late. It keeps that
    /// duty even while it is silent, since passing on does not wait for the thread that applies and
    /// probes.
    passes_on: bool,
    /// The last batch sent, or `None` if the replica must first be told to skip.
    cursor: Option<Lsn>,
    needed: PointSet,
    lag: Duration,
    heard: Instant,
    /// Each probe's `sent`, with the last round begun before it came.
    probes: VecDeque<(u64, Instant)>,
}

impl Subscriber {
    /// Stops feeding the replica by way of a neighbour, for a while. `received` is the last batch
    /// that need not be sent again.
    fn feed_directly(&mut self, now: Instant, received: Option<Lsn>) {
        self.passes_on = false;
        if self.fed_by.take().is_some() {
            let is_relapse = now.since(self.direct_until) < MOST_DIRECT_FOR;
            let direct_for = if is_relapse { self.direct_for * 2 } else { LEAST_DIRECT_FOR };
            self.direct_for = direct_for.min(MOST_DIRECT_FOR);
            self.cursor = received;
        }
        self.direct_until = now + self.direct_for;
    }
}

#[derive(Clone, Debug)]
pub struct Feed {
    opened: Instant,
    /// The point on which the writer opened.
    cut: Option<Tails>,
    /// Durable batches in order, with when each became so.
    kept: VecDeque<(Instant, Shipment)>,
    kept_bytes: usize,
    limit_bytes: usize,
    head: Lsn,
    subscribers: BTreeMap<u64, Subscriber>,
}

impl Feed {
    pub fn new(now: Instant, cut: Lsn) -> Self {
        Self {
            opened: now,
            cut: None,
            kept: VecDeque::new(),
            kept_bytes: 0,
            limit_bytes: MOST_KEPT_BYTES,
            head: cut,
            subscribers: BTreeMap::new(),
        }
    }

    /// A feed in which a replica that missed the last writer's final batches skips only those.
    pub fn from_cut(now: Instant, cut: Tails) -> Self {
        let feed = Self::new(now, cut.lsn);
        Self { cut: Some(cut), ..feed }
    }

    /// Keeps no more log than the node has cache, since one large commit fills all of it.
    pub fn beside_cache(self, cache_bytes: usize) -> Self {
        Self { limit_bytes: cache_bytes.clamp(LEAST_KEPT_BYTES, MOST_KEPT_BYTES), ..self }
    }

    pub fn push(&mut self, now: Instant, durable: Shipment) {
        assert_eq!(durable.header.previous, self.head);
        self.head = durable.header.lsn;
        while self.kept_bytes > self.limit_bytes || self.kept.len() > KEPT_BATCHES {
            self.kept_bytes -= self.kept.pop_front().expect("something is kept").1.slices.len();
        }
        self.kept_bytes += durable.slices.len();
        self.kept.push_back((now, durable));
    }

    /// Takes in a replica's probe: subscribes it, renews its floor, and queues the probe for an
    /// answer.
    pub fn handle_probe(&mut self, now: Instant, probe: Probe, latest_round: u64) {
        let received = probe.applied.map(|applied| applied.max(probe.received.unwrap_or(applied)));
        let lag = self.age_of_next(now, probe.applied);
        let delay = self.age_of_next(now, received);
        let subscriber = self.subscribers.entry(probe.reader).or_insert_with(|| Subscriber {
            name: probe.name,
            last_resort: probe.last_resort,
            unfit: probe.unfit,
            is_cold: probe.is_cold,
            is_sick: probe.is_sick,
            place: probe.place,
            prompt_since: now,
            direct_until: now + LEAST_DIRECT_FOR,
            direct_for: LEAST_DIRECT_FOR,
            fed_by: None,
            passes_on: false,
            cursor: probe.applied,
            needed: PointSet::new(self.head, &[]),
            lag,
            heard: now,
            probes: VecDeque::new(),
        });
        subscriber.unfit = probe.unfit;
        subscriber.is_cold = probe.is_cold;
        subscriber.is_sick = probe.is_sick;
        // A replica that has just woken has yet to read what waits for it. Its next probe will tell.
        let was_silent = now.since(subscriber.heard) > LATE;
        let is_late = probe.rewind || delay > LATE && !was_silent;
        let to_blame = subscriber.fed_by.filter(|_| is_late);
        if is_late {
            subscriber.feed_directly(now, received);
        }
        // Record what the probe says.
        if probe.rewind {
            subscriber.cursor = probe.applied;
        }
        if probe.rewind || delay > LATE || was_silent {
            subscriber.prompt_since = now;
        }
        if let Some(floor) = probe.floor {
            // A deposed writer may hold points beyond the cut, and has yet to follow from before them.
            let follows_from = probe.applied.unwrap_or(floor).max(floor);
            subscriber.needed =
                PointSet::new(floor, &probe.gaps).and_all_from(follows_from).bounded();
        }
        subscriber.lag = lag;
        subscriber.heard = now;
        if subscriber.probes.len() == MAX_PROBES {
            subscriber.probes.pop_front();
        }
        subscriber.probes.push_back((latest_round, probe.sent));
        // A neighbour that brought batches late loses the duty of passing them on.
        if let Some(neighbour) = to_blame.and_then(|reader| self.subscribers.get_mut(&reader)) {
            neighbour.passes_on = false;
        }
    }

    /// Says for how long the batch after `point` has been durable, or zero if there is none.
    fn age_of_next(&self, now: Instant, point: Option<Lsn>) -> Duration {
        let next = |point| self.kept.partition_point(|(_, batch)| batch.header.lsn <= point);
        let found = point.and_then(|point| self.kept.get(next(point)));
        found.map_or(Duration::ZERO, |(durable, _)| now.since(*durable))
    }

    /// Whether the replica has yet to be sent the batch `lsn`.
    pub fn owes(&self, reader: u64, lsn: Lsn) -> bool {
        self.subscribers.get(&reader).is_some_and(|subscriber| subscriber.cursor < Some(lsn))
    }

    /// Whether all that the replica has yet to be sent comes to no more than `bytes`.
    pub fn owes_at_most(&self, reader: u64, bytes: usize) -> bool {
        let cursor = self.subscribers.get(&reader).and_then(|subscriber| subscriber.cursor);
        let mut owed = self.kept.iter().rev().take_while(|(_, it)| Some(it.header.lsn) > cursor);
        owed.try_fold(bytes, |left, (_, batch)| left.checked_sub(batch.slices.len())).is_some()
    }

    /// Offers each replica that `is_due` what it lacks, and so the neighbours that share its message too.
    /// `send` says whether the notice was taken; `durable` must be the point of the last batch pushed.
    pub fn publish(
        &mut self,
        now: Instant,
        durable: &Tails,
        is_due: impl Fn(u64) -> bool,
        mut send: impl FnMut(u64, &Notice) -> bool,
    ) {
        assert_eq!(durable.lsn, self.head);
        for (cursor, readers) in self.neighbourhoods(now) {
            let is_shared = |it: &&[u64]| it.len() > 1 && it.iter().copied().any(&is_due);
            for readers in readers.chunks(1 + MAX_NEIGHBOURS).filter(is_shared) {
                self.publish_to_neighbours(cursor, readers, &mut send);
            }
        }
        // A skip asks storage about every group that it passes, so a short one is quicker. The cut will do
        // while every batch since is kept, and the floor cannot have passed it.
        let oldest = self.kept.front().map(|(_, batch)| batch.header.previous);
        let cut = (self.cut.as_ref())
            .filter(|cut| oldest == Some(cut.lsn) && now.since(self.opened) < FLOOR_LEASE);
        for (&reader, subscriber) in self.subscribers.iter_mut().filter(|it| is_due(*it.0)) {
            while subscriber.cursor.is_none_or(|cursor| cursor < self.head) {
                let (notice, upto) = match subscriber.cursor.and_then(|it| parcel(&self.kept, it)) {
                    Some((batches, upto)) => {
                        (Notice::Batches { batches, pass_to: Vec::new() }, upto)
                    }
                    None => {
                        let is_ahead =
                            |cut: &&Tails| subscriber.cursor.is_some_and(|it| it < cut.lsn);
                        let to = cut.filter(is_ahead).unwrap_or(durable);
                        (Notice::Skip(to.clone()), to.lsn)
                    }
                };
                if !send(reader, &notice) {
                    break;
                }
                subscriber.cursor = Some(upto);
            }
        }
    }

    /// Groups the replicas that share a zone and lack the same batches. The first, which is to pass
    /// them on, stays the same while it is well, as a change of route can bring batches out of
    /// order.
    fn neighbourhoods(&self, now: Instant) -> Vec<(Lsn, Vec<u64>)> {
        let mut found: BTreeMap<(&str, Lsn), Vec<u64>> = BTreeMap::new();
        for (&reader, it) in &self.subscribers {
            if let (Some(place), Some(cursor)) = (&it.place, it.cursor)
                && now >= it.direct_until
            {
                found.entry((&place.zone, cursor)).or_default().push(reader);
            }
        }
        let rank = |reader: &u64| {
            let it = &self.subscribers[reader];
            (!it.passes_on, now.since(it.heard) > LATE, it.last_resort, it.prompt_since)
        };
        found.values_mut().for_each(|readers| readers.sort_by_key(rank));
        found.into_iter().map(|((_, cursor), readers)| (cursor, readers)).collect()
    }

    fn publish_to_neighbours(
        &mut self,
        mut cursor: Lsn,
        readers: &[u64],
        send: &mut impl FnMut(u64, &Notice) -> bool,
    ) {
        while let Some((batches, upto)) = parcel(&self.kept, cursor) {
            let places = readers[1..].iter().flat_map(|reader| &self.subscribers[reader].place);
            let pass_to = places.map(|place| place.address.clone()).collect();
            if !send(readers[0], &Notice::Batches { batches, pass_to }) {
                self.subscribers.get_mut(&readers[0]).expect("it is subscribed").passes_on = false;
                return;
            }
            cursor = upto;
            for reader in readers {
                let subscriber = self.subscribers.get_mut(reader).expect("it is subscribed");
                subscriber.cursor = Some(upto);
                subscriber.passes_on = *reader == readers[0];
                if !subscriber.passes_on {
                    subscriber.fed_by = Some(readers[0]);
                }
            }
        }
    }

    /// The answers that a confirmation of `round` allows (R10).
    pub fn handle_confirmed(
        &mut self,
        round: u64,
        stalled_for: Duration,
        horizon: Lsn,
        map: MapVersion,
    ) -> Vec<(u64, Notice)> {
        let mut answers = Vec::new();
        for (&reader, subscriber) in &mut self.subscribers {
            let confirmed = subscriber.probes.partition_point(|&(before, _)| before < round);
            if let Some(sent) = subscriber.probes.drain(..confirmed).map(|(_, sent)| sent).max() {
                answers.push((
                    reader,
                    Notice::Fresh { reader, sent, durable: self.head, stalled_for, horizon, map },
                ));
            }
        }
        answers
    }

    /// Ends lapsed leases, and gives the points that the replicas need.
    pub fn needed(&mut self, now: Instant) -> PointSet {
        self.subscribers.retain(|_, subscriber| now.since(subscriber.heard) < FLOOR_LEASE);
        if now.since(self.opened) < FLOOR_LEASE {
            return PointSet::default();
        }
        let from_head = PointSet::new(self.head, &[]);
        self.subscribers.values().fold(from_head, |all, it| all.union(&it.needed))
    }

    /// The replica that holds the lowest floor, with that floor.
    pub fn oldest_reader(&self) -> Option<(Lsn, String)> {
        let oldest = self.subscribers.values().min_by_key(|it| it.needed.floor())?;
        Some((oldest.needed.floor(), oldest.name.clone()))
    }

    pub fn is_subscribed(&self, reader: u64) -> bool {
        self.subscribers.contains_key(&reader)
    }

    /// The replicas heard from within `recently`, best successor first.
    pub fn replicas(&self, now: Instant, recently: Duration) -> Vec<(u64, ReplicaStatus)> {
        // A replica that restarts subscribes anew, perhaps while its old process still counts as recent.
        let is_superseded = |it: &Subscriber| {
            self.subscribers.values().any(|other| other.name == it.name && other.heard > it.heard)
        };
        let live = (self.subscribers.iter())
            .filter(|(_, it)| now.since(it.heard) < recently && !is_superseded(it));
        let status = |it: &Subscriber| ReplicaStatus {
            name: it.name.clone(),
            lag: it.lag,
            last_resort: it.last_resort,
            unfit: it.unfit,
            is_cold: it.is_cold,
            is_sick: it.is_sick,
        };
        let mut replicas: Vec<_> = live.map(|(&reader, it)| (reader, status(it))).collect();
        replicas.sort_by_key(|(_, replica)| {
            (replica.unfit, replica.last_resort, replica.is_sick, replica.is_cold, replica.lag)
        });
        replicas
    }
}

/// Collects one message's worth of the batches that follow `cursor`, and the last of them, if any
/// are kept.
fn parcel(kept: &VecDeque<(Instant, Shipment)>, cursor: Lsn) -> Option<(Vec<Shipment>, Lsn)> {
    let first = kept.binary_search_by_key(&cursor, |(_, batch)| batch.header.previous).ok()?;
    let mut bytes = 0;
    let fits = |batch: &&Shipment| {
        let first = bytes == 0;
        bytes += batch.slices.len();
        first || bytes <= MESSAGE_BYTES
    };
    let batches: Vec<_> =
        kept.range(first..).map(|(_, batch)| batch).take_while(fits).cloned().collect();
    let upto = batches.last()?.header.lsn;
    Some((batches, upto))
}

#[cfg(test)]
mod tests {
    use ledgerline_log::BatchHeader;

    use super::*;

    #[test]
    fn a_replica_behind_a_recent_cut_skips_only_to_the_cut() {
        let (opened, point) =
            (Instant::default(), |lsn| Tails { lsn: Lsn(lsn), ..Tails::default() });
        let header = BatchHeader { lsn: Lsn(6), previous: Lsn(5), groups: 1 };
        let batch = Shipment { header, slices: bytes::Bytes::new() };
        let batches = Notice::Batches { batches: vec![batch.clone()], pass_to: Vec::new() };
        for (applied, age, expected) in [
            (Some(Lsn(4)), Duration::ZERO, vec![Notice::Skip(point(5)), batches.clone()]),
            (Some(Lsn(5)), Duration::ZERO, vec![batches]),
            (Some(Lsn(4)), FLOOR_LEASE, vec![Notice::Skip(point(6))]),
            (None, Duration::ZERO, vec![Notice::Skip(point(6))]),
        ] {
            let (mut feed, mut sent) = (Feed::from_cut(opened, point(5)), Vec::new());
            feed.push(opened, batch.clone());
            feed.handle_probe(opened + age, Probe { applied, ..Probe::default() }, 0);
            let send = |_, notice: &Notice| {
                sent.push(notice.clone());
                true
            };
            feed.publish(opened + age, &point(6), |_| true, send);
            assert_eq!(sent, expected);
        }
    }

    #[test]
    fn a_node_with_a_small_cache_keeps_less_log() {
        let slices = bytes::Bytes::from(vec![0; 1 << 20]);
        for (cache_mb, kept_mb) in [(1, 16), (32, 32), (2048, 64)] {
            let now = Instant::default();
            let mut feed = Feed::new(now, Lsn::ZERO).beside_cache(cache_mb << 20);
            for at in 0..100 {
                let header = BatchHeader { lsn: Lsn(at + 1), previous: Lsn(at), groups: 1 };
                feed.push(now, Shipment { header, slices: slices.clone() });
            }
            // The newest batch comes on top of the limit.
            assert_eq!(feed.kept.len(), kept_mb + 1);
        }
    }
}
