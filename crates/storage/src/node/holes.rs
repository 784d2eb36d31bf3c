//! Decides where and when each segment that is behind, or damaged, gets what it lacks.
//!
//! Slices are pulled first, from one peer after another. Only when some peers have answered that
//! theirs are in layers by now is a copy made.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_host::{Host, Inbox, Instant, jitter};
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{Assign, Want};

use super::Queues;
use super::pulls::{LEAST_PATIENCE, Owed, next_patience};
use crate::peer::{CopyJob, Peer, PeerRequest};
use crate::segment::Segment;
use crate::store::{CopyError, Store};

/// Time for a slice that was merely overtaken to arrive, and for gaps to be gathered.
const GRACE: Duration = Duration::from_millis(3);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
const REPAIR_RETRY: Duration = Duration::from_millis(500);
/// A peer that did not answer is asked last for this long.
const SUSPICION: Duration = Duration::from_secs(2);
/// Peers flush at different moments, so the next one may still have the slices in memory.
const PEERS_BEFORE_COPY: u32 = 3;
/// The most peers that are asked at once for slices that no commit waits for. When a zone returns, every
/// commit needs all the nodes of the other two. Were each of them dialled and asked by the whole zone
/// at once, commits would wait for all those handshakes and replies.
const MAX_PATIENT_PULLS: usize = 1;
/// Such pulls also leave a pause between their dials, of this much for each peer that the node has. A
/// handshake holds up the peer's commits, and the more peers, the more can come to one at the same moment.
const DIAL_PAUSE_PER_PEER: Duration = Duration::from_millis(1);
const LONGEST_DIAL_PAUSE: Duration = Duration::from_millis(50);
/// How soon a full disk asks for its next segment, after a peer had no smaller copy of one.
const SHRINK_RETRY: Duration = Duration::from_millis(100);
const MAX_URGENT_COPIES: usize = 24;

pub struct Holes {
    store: Arc<Store>,
    queues: Queues,
    inbox: Inbox,
    /// Each group's other nodes, nearest first.
    peers: BTreeMap<GroupId, Vec<NodeId>>,
    contacts: BTreeMap<NodeId, Contact>,
    holes: BTreeMap<GroupId, Hole>,
    repairs: BTreeMap<GroupId, Repair>,
    /// The peer that last replaced a layer. Where few are sound, it is the likeliest for the next.
    last_mender: Option<NodeId>,
    /// A repair has succeeded since the last look, so its place need not wait for a timer.
    has_mended: bool,
    shrinking: Shrinking,
    copying: BTreeSet<GroupId>,
    /// Nothing is to be done before this.
    due: Option<Instant>,
    /// A pull that no commit waits for dials no peer before this.
    next_dial: Instant,
    /// How long a pull may take before another peer is asked.
    patience: Duration,
}

struct Contact {
    address: String,
    /// Dialled when first needed.
    peer: Option<Peer>,
    suspect_until: Instant,
    owed: Owed,
}

struct Hole {
    upto: Lsn,
    /// This is the hole's place in the leader's last list, which starts with the most endangered.
    rank: usize,
    sources: Vec<NodeId>,
    /// Counts fruitless tries, and so picks the next peer.
    misses: u32,
    due: Instant,
    asked: Option<NodeId>,
    asked_at: Instant,
    /// The first peer that said it has layers to give, and how many peers were asked since.
    donor: Option<(NodeId, u32)>,
}

struct Repair {
    /// Picks the peer, and once all have been tried, the segment's next damaged layer.
    tries: u32,
    /// Since when it may start. Only a failed try moves this on, so it keeps its turn while places are taken.
    ready: Instant,
    /// When to look for a free place again.
    due: Instant,
}

/// A full disk's search for smaller copies of its segments, one at a time.
#[derive(Default)]
struct Shrinking {
    /// Picks the segment, and once all have been tried, the next peer.
    tries: usize,
    group: Option<GroupId>,
    ready: Instant,
}

/// Holds what came of asking a peer for one group.
#[derive(Clone, Copy)]
pub enum Yield {
    /// So many bytes, which took the segment further.
    Slices(usize),
    /// Slices that had come already, or none for lack of room in the answer.
    NoNews,
    Flushed,
    Nothing,
}

impl Hole {
    fn miss(&mut self, now: Instant, host: &Host) {
        self.misses += 1;
        self.asked = None;
        // Each peer is tried once without delay.
        let backoff = GRACE * (1 << self.misses.saturating_sub(4).min(8));
        self.due = if self.misses < 5 {
            now
        } else {
            now + jitter(backoff.min(MAX_BACKOFF), host.random())
        };
        if let Some((_, since)) = &mut self.donor {
            *since += 1;
        }
    }
}

impl Holes {
    /// Peers' replies go to `inbox`.
    pub fn new(store: Arc<Store>, queues: Queues, inbox: Inbox) -> Self {
        // Before the node answers anyone: the start may have found files that are cut short.
        store.count_damaged_segments();
        let (peers, contacts, holes, repairs, copying, next_dial) = Default::default();
        let (last_mender, has_mended, shrinking, due) = Default::default();
        Self {
            store,
            inbox,
            peers,
            contacts,
            holes,
            repairs,
            last_mender,
            has_mended,
            shrinking,
            copying,
            due,
            queues,
            next_dial,
            patience: LEAST_PATIENCE,
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    fn wake_at(&mut self, at: Instant) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    pub fn assign(&mut self, assign: &Assign) {
        self.peers = assign.segments.iter().map(|it| (it.group, it.peers.clone())).collect();
        let mut old = std::mem::take(&mut self.contacts);
        for (id, address) in &assign.addresses {
            let contact = old.remove(id).filter(|it| it.address == *address).unwrap_or(Contact {
                address: address.clone(),
                peer: None,
                suspect_until: Instant::default(),
                owed: Owed::Nothing,
            });
            self.contacts.insert(*id, contact);
        }
        self.wake_at(self.store.host.now());
    }

    /// Forgets every hole, because after a cut what was wanted may no longer exist. The leader will
    /// ask again.
    pub fn forget(&mut self) {
        self.holes.clear();
        self.store.segments().values().for_each(|it| it.urgent.store(false, Relaxed));
    }

    fn hole(&mut self, group: GroupId, upto: Lsn, delay: Duration) -> &mut Hole {
        if !self.holes.contains_key(&group) {
            let due = self.store.host.now() + delay;
            self.wake_at(due);
            let (rank, sources, asked_at) = (usize::MAX, Vec::new(), due);
            let hole =
                Hole { upto, rank, sources, misses: 0, due, asked: None, asked_at, donor: None };
            self.holes.insert(group, hole);
        }
        let hole = self.holes.get_mut(&group).expect("just made");
        hole.upto = hole.upto.max(upto);
        hole
    }

    pub fn gap(&mut self, group: GroupId, upto: Lsn) {
        self.hole(group, upto, GRACE);
    }

    pub fn want(&mut self, rank: usize, want: Want) {
        let Some(segment) = self.store.segment(want.group) else { return };
        segment.urgent.store(want.urgent, Relaxed);
        let hole = self.hole(want.group, want.upto, Duration::ZERO);
        hole.rank = rank;
        hole.sources = want.sources;
        self.wake_at(self.store.host.now());
    }

    pub fn damaged(&mut self, group: GroupId) {
        let damaged = self.store.segment(group).is_some_and(|it| it.stack().damaged().is_some());
        if damaged && !self.repairs.contains_key(&group) {
            tracing::warn!(
                "a layer of group {} cannot be mended; fetching it from a peer",
                group.0
            );
            self.store.metrics.bad_layers.inc();
            self.store.count_damaged_segments();
            let due = self.store.host.now();
            self.repairs.insert(group, Repair { tries: 0, ready: due, due });
            self.wake_at(due);
        }
    }

    /// Takes a peer's answer to one pull.
    pub fn answered(&mut self, from: NodeId, yields: &[(GroupId, Yield)]) {
        let now = self.store.host.now();
        let is_in_time =
            self.contacts.get(&from).is_some_and(|it| matches!(it.owed, Owed::Answer(_)));
        let mut took = self.contacts.get_mut(&from).and_then(|contact| {
            contact.suspect_until = Instant::default();
            contact.owed.handle_answer(now, yields.is_empty())
        });
        if took.is_some() && yields.is_empty() {
            for hole in self.holes.values_mut().filter(|hole| hole.asked == Some(from)) {
                (hole.asked, hole.due) = (None, now);
            }
        }
        let mut new_bytes = 0;
        for &(group, result) in yields {
            let Some(hole) = self.holes.get_mut(&group) else { continue };
            // The peer may still owe the answer to an earlier pull that was lost. Timed from that one, a
            // quick answer would double the patience, and so the cost of the next loss.
            if is_in_time && hole.asked == Some(from) {
                took = took.map(|took| took.min(now.since(hole.asked_at)));
            }
            match result {
                Yield::Slices(bytes) => {
                    new_bytes += bytes;
                    (hole.asked, hole.donor, hole.due) = (None, None, now);
                }
                Yield::NoNews if hole.asked == Some(from) => {
                    (hole.asked, hole.donor, hole.due) = (None, None, now);
                }
                Yield::Flushed => _ = hole.donor.get_or_insert((from, 0)),
                Yield::NoNews | Yield::Nothing => {}
            }
            if hole.asked == Some(from) {
                hole.miss(now, &self.store.host);
            }
        }
        if let Some(took) = took.filter(|_| new_bytes > 0) {
            self.patience = next_patience(self.patience, took, new_bytes);
        }
        self.wake_at(now);
    }

    pub fn copied(&mut self, group: GroupId, source: NodeId, outcome: Result<(), CopyError>) {
        let now = self.store.host.now();
        self.copying.remove(&group);
        if let Some(hole) = self.holes.get_mut(&group) {
            hole.donor = None;
            match outcome {
                Ok(()) => (hole.misses, hole.due) = (0, now),
                // By a random step, or each round could come back to the same failing donor.
                Err(_) => {
                    hole.misses += self.store.host.random() as u32 % 4;
                    hole.miss(now, &self.store.host);
                    hole.due = hole.due.max(now + 4 * GRACE);
                }
            }
        }
        if self.shrinking.group.take_if(|it| *it == group).is_some() && outcome.is_err() {
            self.shrinking.ready = now + SHRINK_RETRY;
        }
        let peers = self.peer_count(group);
        if let Some(repair) = self.repairs.get_mut(&group).filter(|_| outcome.is_ok()) {
            if self.store.segment(group).is_some_and(|it| it.stack().damaged().is_none()) {
                tracing::info!("the bad layer of group {} has been replaced", group.0);
            }
            // It goes first, so that one segment after another becomes whole.
            repair.ready = Instant::default();
            repair.tries = repair.tries.saturating_sub(1) / peers * peers;
            (self.last_mender, self.has_mended) = (Some(source), true);
        }
        if outcome == Err(CopyError::Silent) {
            self.suspect(source);
        }
        self.wake_at(now);
    }

    pub fn suspect(&mut self, peer: NodeId) {
        let now = self.store.host.now();
        if let Some(contact) = self.contacts.get_mut(&peer) {
            contact.suspect_until = now + SUSPICION;
        }
        for hole in self.holes.values_mut() {
            hole.donor.take_if(|(donor, _)| *donor == peer);
            if hole.asked == Some(peer) {
                hole.miss(now, &self.store.host);
            }
        }
        self.wake_at(now);
    }

    pub fn peer(&mut self, id: NodeId) -> Option<Peer> {
        let Contact { address, peer, .. } = self.contacts.get_mut(&id)?;
        let dial = || Peer {
            id,
            link: self.store.host.network.dial(address, self.inbox.clone()),
            calls: self.queues.calls.clone(),
        };
        Some(peer.get_or_insert_with(dial).clone())
    }

    pub fn peers_of(&mut self, group: GroupId) -> Vec<Peer> {
        let peers = self.peers.get(&group).cloned().unwrap_or_default();
        peers.into_iter().filter_map(|id| self.peer(id)).collect()
    }

    /// Returns the peer for a group's `turn`th try: those known to be complete come first, and
    /// those that seem dead are passed over on the first rounds.
    fn choose(
        &self,
        group: GroupId,
        sources: &[NodeId],
        turn: u32,
        now: Instant,
    ) -> Option<NodeId> {
        let others = self.peers.get(&group)?.iter().filter(|peer| !sources.contains(peer));
        let known = sources.iter().chain(others).filter_map(|id| self.contacts.get_key_value(id));
        let (alive, doubtful): (Vec<_>, Vec<_>) = known.partition(|(_, contact)| {
            let broken = contact.peer.as_ref().is_some_and(|peer| peer.link.is_broken());
            contact.suspect_until <= now && !broken
        });
        let choices = if alive.is_empty() { doubtful } else { alive };
        Some(*choices.get((turn as usize).checked_rem(choices.len())?)?.0)
    }

    /// At least one.
    fn peer_count(&self, group: GroupId) -> u32 {
        self.peers.get(&group).map_or(0, Vec::len).max(1) as u32
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.holes.keys().copied().collect()
    }

    /// Sends the pulls, and starts the copies, that are due.
    pub fn act(&mut self, now: Instant) {
        let late = self.holes.values().filter(|hole| hole.due <= now).filter_map(|hole| hole.asked);
        for peer in late.collect::<BTreeSet<_>>() {
            if let Some(contact) = self.contacts.get_mut(&peer) {
                contact.owed.handle_timeout(now);
            }
            self.suspect(peer);
        }
        self.due = None;

        let segments = self.store.segments();
        let mut open = Vec::new();
        self.holes.retain(|group, hole| {
            let Some(segment) = segments.get(group) else { return false };
            let end = segment.end();
            if end < hole.upto {
                open.push((!segment.urgent.load(Relaxed), hole.rank, segment, end));
            } else {
                segment.urgent.store(false, Relaxed);
            }
            end < hole.upto
        });
        open.sort_by_key(|&(patient, rank, ..)| (patient, rank));
        if open.is_empty() {
            self.patience = LEAST_PATIENCE;
        }

        self.repair(now, self.repairs.values().any(|repair| repair.due <= now));
        let mut pulls = BTreeMap::<NodeId, Vec<(GroupId, Lsn)>>::new();
        let pulling = self.holes.iter().filter(|(group, _)| !self.copying.contains(group));
        let mut busy: BTreeSet<NodeId> = pulling.filter_map(|(_, hole)| hole.asked).collect();
        self.wake_for_pulls();
        for (patient, _, segment, end) in open {
            let Some(peer) = self.advance(segment, now) else { continue };
            // The answer of a busy peer, or the end of our patience with it, brings us back here.
            if patient && busy.len() >= MAX_PATIENT_PULLS && !pulls.contains_key(&peer) {
                continue;
            }
            if patient && !self.dial_in_turn(peer, now) {
                self.wake_at(self.next_dial);
                continue;
            }
            busy.insert(peer);
            self.await_pull(segment.group, Some(peer), now);
            pulls.entry(peer).or_default().push((segment.group, end));
        }
        // Only now, so that a run of repairs leaves places to the segments that are behind.
        if std::mem::take(&mut self.has_mended) {
            self.repair(now, true);
        }
        for (id, mut groups) in pulls {
            if self.contacts.get_mut(&id).is_some_and(|contact| !contact.owed.pull(now)) {
                groups.clear();
            }
            if let Some(peer) = self.peer(id) {
                peer.ask(&self.store, &PeerRequest::Pull(groups));
            }
        }
        if self.store.metrics.damaged_segments.get() != self.repairs.len() as i64 {
            self.store.count_damaged_segments();
        }
        self.store.metrics.holes.set((self.holes.len() + self.repairs.len()) as i64);
    }

    /// Dials the peer if it has no link yet, unless the last dial was too recent. Says whether it has one.
    fn dial_in_turn(&mut self, id: NodeId, now: Instant) -> bool {
        if self.contacts.get(&id).is_some_and(|contact| contact.peer.is_some()) {
            return true;
        }
        if now < self.next_dial {
            return false;
        }
        let pause = LONGEST_DIAL_PAUSE.min(DIAL_PAUSE_PER_PEER * self.contacts.len() as u32);
        self.next_dial = now + jitter(pause, self.store.host.random());
        self.peer(id).is_some()
    }

    /// Takes one hole a step further. Returns the peer to pull from, if that is the step.
    fn advance(&mut self, segment: &Arc<Segment>, now: Instant) -> Option<NodeId> {
        let group = segment.group;
        if self.copying.contains(&group) {
            return None;
        }
        let hole = self.holes.get(&group)?;
        let enough = if segment.end() == Lsn::ZERO { 1 } else { PEERS_BEFORE_COPY };
        if let Some((donor, _)) = hole.donor.filter(|&(_, asked)| asked >= enough) {
            // If every place is taken, the end of a copy brings us back here.
            self.start_copy(segment, donor, None, None);
            return None;
        }
        if hole.due > now {
            self.wake_at(hole.due);
            return None;
        }
        let peer = self.choose(group, &hole.sources, hole.misses, now);
        // The turn has come back to the donor. Asking it again could only lose it, if an answer were late.
        if let Some((donor, _)) = hole.donor.filter(|&(donor, _)| Some(donor) == peer) {
            self.start_copy(segment, donor, None, None);
            return None;
        }
        if peer.is_none() {
            self.await_pull(group, None, now);
        }
        peer
    }

    fn wake_for_pulls(&mut self) {
        let awaited = self.holes.values().filter(|hole| hole.asked.is_some());
        if let Some(first) = awaited.map(|hole| hole.due).min() {
            self.wake_at(first);
        }
    }

    fn await_pull(&mut self, group: GroupId, asked: Option<NodeId>, now: Instant) {
        let hole = self.holes.get_mut(&group).expect("it is open");
        (hole.asked, hole.asked_at) = (asked, now);
        hole.due = now + self.patience;
        self.wake_at(now + self.patience);
    }

    /// Whichever repair is due, free places go to those that have waited longest. Otherwise a few
    /// layers that no peer can give would take them every time.
    fn repair(&mut self, now: Instant, may_start: bool) {
        let mut repairs = Vec::from_iter(std::mem::take(&mut self.repairs));
        repairs.sort_by_key(|(_, repair)| repair.ready);
        for (group, mut repair) in repairs {
            let Some(segment) = self.store.segment(group) else { continue };
            let Some(range) = damaged_range(&segment, repair.tries / self.peer_count(group)) else {
                continue;
            };
            let is_peer = |id: &NodeId| self.peers.get(&group).is_some_and(|it| it.contains(id));
            let likeliest = self.last_mender.filter(is_peer);
            let turn = repair.tries % self.peer_count(group);
            if may_start
                && repair.ready <= now
                && let Some(source) = self.choose(group, likeliest.as_slice(), turn, now)
                && self.start_copy(&segment, source, Some(range), None)
            {
                let next = now + REPAIR_RETRY;
                repair = Repair { tries: repair.tries + 1, ready: next, due: next };
            } else if repair.due <= now {
                repair.due = now + REPAIR_RETRY;
            }
            self.wake_at(repair.due);
            self.repairs.insert(group, repair);
        }
    }

    /// For a disk that has no room to flush a drop, and so cannot merge away what was dropped. Its
    /// peers can, and taking their layers in place of ours needs room only for what is left.
    pub fn shrink(&mut self, now: Instant) {
        if self.shrinking.group.is_some() || now < self.shrinking.ready {
            return;
        }
        let (segments, tries) = (self.store.segments(), self.shrinking.tries);
        let Some(segment) = segments.values().nth(tries % segments.len().max(1)) else { return };
        self.shrinking.tries += 1;
        let (stack, turn) = (segment.stack(), (tries / segments.len()) as u32);
        let (all, half) = ((Lsn::ZERO, stack.upto()), stack.bytes() / 2);
        if half > 0
            && let Some(source) = self.choose(segment.group, &[], turn, now)
            && self.start_copy(segment, source, Some(all), Some(half))
        {
            self.shrinking.group = Some(segment.group);
        }
    }

    fn start_copy(
        &mut self,
        segment: &Arc<Segment>,
        source: NodeId,
        replaced: Option<(Lsn, Lsn)>,
        most_bytes: Option<u64>,
    ) -> bool {
        let urgent = segment.urgent.load(Relaxed);
        let places = if urgent { MAX_URGENT_COPIES } else { self.store.limits.copies };
        if self.copying.len() >= places || self.copying.contains(&segment.group) {
            return false;
        }
        let Some(source) = self.peer(source) else {
            // The donor has left the assignment.
            self.suspect(source);
            return false;
        };
        let mut others = self.peers_of(segment.group);
        others.retain(|other| other.id != source.id);
        self.copying.insert(segment.group);
        let segment = segment.clone();
        self.queues.copy_jobs.push(CopyJob { segment, source, others, replaced, most_bytes });
        true
    }
}

/// The range of one of the segment's damaged layers, each in its `turn`.
fn damaged_range(segment: &Segment, turn: u32) -> Option<(Lsn, Lsn)> {
    let stack = segment.stack();
    let damaged = Vec::from_iter(stack.layers().iter().filter(|layer| layer.is_damaged()));
    let info = &damaged[(turn as usize).checked_rem(damaged.len())?].info;
    Some((info.after, info.upto))
}
