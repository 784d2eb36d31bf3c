//! Which copy is asked for a page, and when (R6).
//!
//! No quorum is needed. A request names the group's last slice at the read point, and a segment that
//! is complete up to there has exactly the page that is wanted. So everything here is about speed,
//! and above all about not adding to an overload:
//!
//! - A storage node has a bounded number of requests outstanding. Other reads wait here, in order,
//!   where they cost nothing and can still be dropped.
//! - A late read is *hedged*, that is, also sent to another copy, but only within a budget.
//! - Once every copy has been asked, the read backs off before it starts again.
//!
//! A *probe* is a read that wants its page only if that has a certain key (R14). Most are answered from a
//! filter in memory, so far more may be outstanding. A group's probes keep to one of its six copies, its
//! *home*, which is the same for every database node. So each filter is kept once, all nodes' memory
//! serves, and a writer in another zone finds the filters in place. A node that mostly probes sends its page reads
//! to the homes too. Those are mostly for splits, after which the home must read the leaf anyway.
//!
//! Any other copy has to read its disk for a probe. A busy writer sends a node hundreds of probes in the few
//! milliseconds for which that may be descheduled, and their disk reads would delay the next node in turn. So probes
//! earn no hedges, and leave their home together only once it has *lapsed*: given no prompt answer for a long time.
//!
//! A probe that stops at the filter costs far less than its message, so those leave in rounds (`host::slack`).

pub mod asking;
mod budget;
pub mod confirmation;
pub mod demand;
pub mod feed;
pub mod freshness;
pub mod lease;
mod pending;
pub mod point_set;
pub mod retention;
mod source;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use budget::HedgeBudget;
use ledgerline_host::{Instant, jitter, slack};
use ledgerline_log::port::{PageRequest, ProbeDepth, ReadError};
use ledgerline_log::{GroupId, Lsn, Page};
pub use pending::{Fetched, Finished, ProbedKey, Prober, Wanted};
use pending::{Pending, Read, Request};
use rustc_hash::FxHashMap;
use source::Source;
pub use source::{MAX_OUTSTANDING, MAX_OUTSTANDING_PROBES};

use self::feed::Map;
use crate::NodeId;
use crate::fleet::placement::scramble;
use crate::layout::{COPIES, Members};
use crate::message::{ReadPage, Refusal};

/// After this long with no copy answering, the statement fails rather than hangs.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// A request is late after this many usual answer times, within the bounds below.
const LATE_FACTOR: u32 = 3;
const LEAST_PATIENCE: Duration = Duration::from_millis(2);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// A read leaves a silent node after this much further time, even if the budget is spent.
const MOST_SILENCE: Duration = Duration::from_millis(50);
/// A request is taken for lost, and no longer counts as outstanding, after this much further time.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// The pause once all copies have been asked. It doubles each time, and up to half is taken off at
/// random, so that reads which failed together do not return together.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MOST_BACKOFF_DOUBLINGS: u32 = 4;
/// A probe at a node that is answering others is not hedged before this, since another copy would most
/// likely have to read its disk. One that takes longer is waiting for a slow disk itself.
const PROBE_PATIENCE: Duration = Duration::from_millis(8);
/// A node mostly probes while it makes more than so many probes for each page read.
const PROBES_PER_READ: i32 = 4;
/// Bounds the score that says so, which therefore soon follows a new workload.
const MAX_PROBING_SCORE: i32 = 1024;
/// How often all reads are searched for those that have timed out or been abandoned.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

/// What the driver is to do after [`Reads::poll`].
#[derive(Default)]
pub struct Actions {
    /// The requests to send. Those with a key are probes.
    pub sends: Vec<(NodeId, ReadPage, Option<ProbedKey>)>,
    pub finished: Vec<Finished>,
    /// How many of `sends` are for a read that is still outstanding at another copy.
    pub hedges: u64,
}

/// One database node's reads.
pub struct Reads {
    zone: String,
    map: Option<Arc<Map>>,
    /// For each group, the places of its voters in `sources`, in order of preference.
    copies: Vec<[usize; COPIES]>,
    /// For each group, the ranks of those copies in the order in which probes try them.
    homes: Vec<[u8; COPIES]>,
    sources: Vec<Source>,
    places: FxHashMap<NodeId, usize>,
    /// The reads that have not ended. Each is in one queue, or in `backing_off`, or has one
    /// request that a source watches.
    pending: Pending,
    /// The urgent reads, and those that have been sent before. May name reads that have ended.
    first_queue: VecDeque<u64>,
    /// The other reads that wait for room at a copy. May name reads that have ended.
    second_queue: VecDeque<u64>,
    /// The probes that have not been sent yet. May name reads that have ended.
    probe_queue: VecDeque<u64>,
    /// The probes of filters that wait for the next round. May name reads that have ended.
    gathered: VecDeque<u64>,
    /// No round begins before this time.
    next_round: Instant,
    /// The last poll has asked for the next by `next_round`, so a probe that is gathered calls for none.
    is_gathering: bool,
    /// The probes that wait for room at a node, so that it holds up no other's. May name reads that have ended.
    waiting_probes: BTreeMap<NodeId, VecDeque<u64>>,
    backing_off: BTreeSet<(Instant, u64)>,
    /// Positive while this node mostly probes.
    probing_score: i32,
    budget: HedgeBudget,
    /// The moving average of the time from a request to the answer that ended its read.
    usual_latency: Duration,
    next_lateness_check: Instant,
    next_expiry: Instant,
}

/// Where a read can go now.
enum Choice {
    /// The copy with this rank in the group's order of preference.
    Copy(usize),
    AllBusy,
    /// The probe is to wait for this node.
    HomeBusy(NodeId),
    AllAsked,
}

impl Reads {
    /// Makes an empty set of reads. Requests are numbered from `last_id` on. It should be random,
    /// so that an answer to an earlier process is not taken for one to this.
    pub fn new(zone: String, last_id: u64) -> Self {
        Self {
            zone,
            map: None,
            copies: Vec::new(),
            homes: Vec::new(),
            sources: Vec::new(),
            places: FxHashMap::default(),
            pending: Pending::new(last_id),
            first_queue: VecDeque::new(),
            second_queue: VecDeque::new(),
            probe_queue: VecDeque::new(),
            gathered: VecDeque::new(),
            next_round: Instant::default(),
            is_gathering: false,
            waiting_probes: BTreeMap::new(),
            backing_off: BTreeSet::new(),
            probing_score: 0,
            budget: HedgeBudget::default(),
            usual_latency: LEAST_PATIENCE,
            next_lateness_check: Instant::default(),
            next_expiry: Instant::default(),
        }
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    /// How many reads have begun and not ended.
    pub fn pending(&self) -> usize {
        self.pending.reads()
    }

    /// How many of those are not merely waiting for their round.
    pub fn under_way(&self) -> usize {
        self.pending().saturating_sub(self.gathered.len())
    }

    /// Whether probes are gathering for a round that the last poll has asked for.
    pub fn is_gathering(&self) -> bool {
        self.is_gathering
    }

    pub fn usual_latency(&self) -> Duration {
        self.usual_latency
    }

    /// How many requests the node has yet to answer. Zero if it has gone silent.
    pub fn expected_from(&self, node: NodeId) -> usize {
        self.places.get(&node).map_or(0, |&place| self.sources[place].expected_answers())
    }

    /// Whether some read is waiting to be sent.
    pub fn has_queued(&self) -> bool {
        !self.first_queue.is_empty()
            || !self.second_queue.is_empty()
            || !self.probe_queue.is_empty()
            || !self.waiting_probes.is_empty()
            || !self.gathered.is_empty() && !self.is_gathering
    }

    pub fn handle_map(&mut self, map: Arc<Map>) {
        let layout = &map.layout;
        let mut known: FxHashMap<_, _> = self.sources.drain(..).map(|it| (it.node, it)).collect();
        for (&node, entry) in &layout.nodes {
            let new = || Source::new(node, entry.zone == self.zone);
            self.sources.push(known.remove(&node).unwrap_or_else(new));
        }
        for mut gone in known.into_values() {
            self.first_queue.extend(gone.forget_all());
        }
        self.places = layout.nodes.keys().copied().zip(0..).collect();
        // Among equals the order goes by group, so that each segment's files are warm in one node's
        // memory rather than in two.
        let in_order = |(group, members): (GroupId, &Members)| {
            let mut copies = members.map(|member| self.places[&member.voter.node]);
            copies.sort_by_key(|&place| {
                let source = &self.sources[place];
                (!source.is_near, scramble(source.node, group.0.into()))
            });
            copies
        };
        self.copies = layout.iter().map(in_order).collect();
        let homes_of = |((group, _), copies): ((GroupId, _), &[usize; COPIES])| {
            let mut ranks = std::array::from_fn(|rank| rank as u8);
            ranks.sort_by_key(|&rank| {
                scramble(self.sources[copies[usize::from(rank)]].node, !u64::from(group.0))
            });
            ranks
        };
        self.homes = layout.iter().zip(&self.copies).map(homes_of).collect();
        self.map = Some(map);
    }

    /// The group's voters, best first, for questions other than page reads.
    pub fn voters(&self, now: Instant, group: GroupId) -> Vec<NodeId> {
        let copies = self.copies.get(group.index()).into_iter().flatten();
        let mut sources: Vec<_> = copies.map(|&place| &self.sources[place]).collect();
        sources.sort_by_key(|source| source.is_avoided(now));
        sources.into_iter().map(|source| source.node).collect()
    }

    pub fn handle_request(&mut self, now: Instant, request: Wanted) {
        let probes = i32::try_from(request.reads()).unwrap_or(MAX_PROBING_SCORE);
        let (queue, points) = match request {
            Wanted::Page(PageRequest { is_urgent: true, .. }) => {
                (&mut self.first_queue, -PROBES_PER_READ)
            }
            Wanted::Page(_) => (&mut self.second_queue, -PROBES_PER_READ),
            Wanted::Probes { depth: ProbeDepth::Filter, .. } => (&mut self.gathered, probes),
            Wanted::Probes { .. } => (&mut self.probe_queue, probes),
        };
        queue.extend(self.pending.begin(now, request));
        self.probing_score =
            self.probing_score.saturating_add(points).clamp(-MAX_PROBING_SCORE, MAX_PROBING_SCORE);
    }

    /// Takes in a copy's answer, and returns the request if that ends it.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        from: NodeId,
        id: u64,
        answer: Result<Fetched, Refusal>,
    ) -> Option<Finished> {
        let patience = self.patience();
        let source = &mut self.sources[*self.places.get(&from)?];
        let sent = source.note_answer(now, id, patience);
        let (request, read) = self.pending.get_mut(id)?;
        let is_apt = |fetched: &Fetched| match fetched {
            Fetched::Page(page) => page.lsn() <= read.upto,
            Fetched::Absent => read.key.is_some(),
            Fetched::Maybe(_) => matches!(read.key, Some((_, ProbeDepth::Filter))),
        };
        match answer {
            Ok(fetched) if is_apt(&fetched) => {
                let latency = now.since(sent.map_or(request.began, |sent| sent.at));
                self.usual_latency = (self.usual_latency * 63 + latency.min(MOST_PATIENCE)) / 64;
                if matches!(fetched, Fetched::Page(_)) {
                    self.budget.earn_for_read();
                }
                return self.pending.end(now, id, Ok(fetched));
            }
            Err(Refusal::TooOld) => read.too_old = true,
            Err(Refusal::Unbuildable) => {
                read.unbuildable = read.unbuildable.saturating_add(sent.is_some().into());
            }
            Ok(_) | Err(Refusal::TryAnother) => source.note_refusal(now),
        }
        if sent.is_some_and(|sent| sent.is_watched) {
            self.first_queue.push_back(id);
        }
        None
    }

    /// Notes that the node will answer none of the requests that it has been sent: its link is
    /// down, or it has dropped them.
    pub fn handle_loss(&mut self, now: Instant, node: NodeId) {
        if let Some(&place) = self.places.get(&node) {
            let source = &mut self.sources[place];
            source.note_refusal(now);
            self.first_queue.extend(source.forget_all());
        }
    }

    /// Expires, hedges and sends reads. Says when to call this again, if no read begins and no
    /// answer comes before then.
    pub fn poll(
        &mut self,
        now: Instant,
        slack: Duration,
        actions: &mut Actions,
    ) -> Option<Instant> {
        if now >= self.next_expiry {
            self.expire(now, actions);
        }
        if now >= self.next_lateness_check {
            self.check_lateness(now);
        }
        while let Some(&(due, id)) = self.backing_off.first()
            && due <= now
        {
            self.backing_off.pop_first();
            self.first_queue.push_back(id);
        }
        while let Some(&id) = self.first_queue.front().or(self.second_queue.front())
            && self.try_send(now, id, actions)
        {
            self.first_queue.pop_front().or_else(|| self.second_queue.pop_front());
        }
        self.send_waiting_probes(now, actions);
        let begins_round = now >= self.next_round && !self.gathered.is_empty();
        if begins_round {
            self.probe_queue.append(&mut self.gathered);
        }
        while let Some(&id) = self.probe_queue.front()
            && self.try_send(now, id, actions)
        {
            self.probe_queue.pop_front();
        }
        if begins_round {
            let messages = self.sources.iter().filter(|source| source.was_asked_at(now)).count();
            self.next_round = now + slack::round(slack, messages);
        }
        self.is_gathering = now < self.next_round;
        let next_retry = self.backing_off.first().map_or(self.next_expiry, |&(due, _)| due);
        let for_reads = (self.pending() > 0).then(|| self.next_lateness_check.min(next_retry));
        for_reads.into_iter().chain(self.is_gathering.then_some(self.next_round)).min()
    }

    /// Sends the probes whose node has room for them by now, or is no longer worth waiting for.
    fn send_waiting_probes(&mut self, now: Instant, actions: &mut Actions) {
        let is_busy = |reads: &Self, node| {
            let source = reads.places.get(&node).map(|&place| &reads.sources[place]);
            let patience = reads.patience();
            source.is_some_and(|source| !source.has_lapsed(now, patience) && !source.has_room(true))
        };
        let nodes: Vec<NodeId> = self.waiting_probes.keys().copied().collect();
        for node in nodes {
            while !is_busy(self, node) {
                let Some(id) = self.waiting_probes.get_mut(&node).and_then(VecDeque::pop_front)
                else {
                    break;
                };
                // There is a map, so a probe is always taken.
                self.try_send(now, id, actions);
            }
        }
        self.waiting_probes.retain(|_, ids| !ids.is_empty());
    }

    fn patience(&self) -> Duration {
        (self.usual_latency * LATE_FACTOR).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    fn expire(&mut self, now: Instant, actions: &mut Actions) {
        self.next_expiry = now + EXPIRY_INTERVAL;
        let geometry = self.map.as_ref().map(|map| map.layout.geometry);
        let failure = |request: &Request, read: &Read| {
            if now.since(request.began) >= READ_TIMEOUT {
                Some(ReadError::Unavailable(
                    geometry.map_or(GroupId(0), |it| it.group_of(read.page)),
                ))
            } else {
                (!request.wanted.is_waiting()).then_some(ReadError::Abandoned)
            }
        };
        self.pending.fail_if(now, failure, &mut actions.finished);
    }

    /// Queues again the reads whose requests are lost, and those that are late and may be hedged.
    fn check_lateness(&mut self, now: Instant) {
        let patience = self.patience();
        self.budget.earn_for_time(now);
        self.next_lateness_check = now + EXPIRY_INTERVAL;
        for source in &mut self.sources {
            self.first_queue.extend(source.forget_lost(now, LOST_AFTER + patience * 2));
            let silence = source.check_silence(now, patience);
            for sent in source.watched() {
                let Some((_, read)) = self.pending.get_mut(sent.id) else {
                    sent.is_watched = false;
                    continue;
                };
                // Each further copy is given longer, since the delay is then probably ours.
                let is_late = now.since(sent.at) >= patience * read.asked.count_ones();
                let is_probe = read.key.is_some();
                let may_hedge = is_late
                    && match silence {
                        Some(silence) if silence >= patience + MOST_SILENCE => true,
                        Some(_) => self.budget.spend_on_silent_node(),
                        None if is_probe && now.since(sent.at) < PROBE_PATIENCE => false,
                        None => self.budget.spend_on_slow_answer(),
                    };
                if may_hedge {
                    sent.is_watched = false;
                    read.is_late = true;
                    self.first_queue.push_back(sent.id);
                } else {
                    self.next_lateness_check = now + patience / 2;
                }
            }
        }
    }

    /// Sends a read to a copy, has it back off, or ends it. Returns false if the read has to stay
    /// at the head of its queue.
    fn try_send(&mut self, now: Instant, id: u64, actions: &mut Actions) -> bool {
        let patience = self.patience();
        let Some((request, read)) = self.pending.get_mut(id) else { return true };
        let Some(map) = &self.map else { return false };
        let (page, key) = (read.page, read.key);
        let group = map.layout.geometry.group_of(page);
        read.upto = request.wanted.at().0.of(group);

        let choice = match self.copies.get(group.index()) {
            Some(copies) => {
                let copies = copies.map(|place| &self.sources[place]);
                let homes = self.homes[group.index()];
                let first = if self.probing_score > 0 { homes[0].into() } else { 0 };
                match key {
                    Some(_) => choose_for_probe((now, patience), copies, homes, read.asked),
                    None => choose(now, copies, first, read.asked),
                }
            }
            // The map is older than the read point.
            None => Choice::AllAsked,
        };
        let outcome = match choice {
            _ if !request.wanted.is_waiting() => Err(ReadError::Abandoned),
            _ if read.upto == Lsn::ZERO && key.is_some() => Ok(Fetched::Absent),
            _ if read.upto == Lsn::ZERO => Ok(Fetched::Page(Page::zeroed())),
            Choice::AllBusy => return false,
            Choice::HomeBusy(node) => {
                self.waiting_probes.entry(node).or_default().push_back(id);
                return true;
            }
            Choice::AllAsked if read.too_old => Err(ReadError::TooOld),
            // All copies have the same records, so only the word of one alone could be its own fault.
            Choice::AllAsked if read.unbuildable > 1 => Err(ReadError::Unbuildable(page)),
            Choice::AllAsked => {
                let pause = FIRST_BACKOFF * (1 << read.backoffs.min(MOST_BACKOFF_DOUBLINGS));
                let random = scramble(NodeId(id), read.backoffs.into());
                self.backing_off.insert((now + jitter(pause, random), id));
                (read.asked, read.unbuildable) = (0, 0);
                read.backoffs += 1;
                return true;
            }
            Choice::Copy(rank) => {
                let source = &mut self.sources[self.copies[group.index()][rank]];
                source.note_request(now, id, key.is_some());
                read.asked |= 1 << rank;
                actions.hedges += u64::from(std::mem::take(&mut read.is_late));
                actions.sends.push((
                    source.node,
                    ReadPage { id, group, page, upto: read.upto },
                    key,
                ));
                self.next_lateness_check = self.next_lateness_check.min(now + patience);
                return true;
            }
        };
        actions.finished.extend(self.pending.end(now, id, outcome));
        true
    }
}

/// Chooses the least loaded of the copies that have not been asked. It is better to wait for room
/// at a node that answers than to be sent to a silent one, so those are asked only if there is no
/// other. The copy with the rank `first` is preferred.
fn choose(now: Instant, copies: [&Source; COPIES], first: usize, asked: u8) -> Choice {
    let unasked = || copies.into_iter().enumerate().filter(|(rank, _)| asked >> rank & 1 == 0);
    let some_answer = unasked().any(|(_, source)| source.is_worth_asking());
    let usable = unasked()
        .filter(|(_, source)| source.has_room(false) && (source.is_worth_asking() || !some_answer));
    match usable.min_by_key(|(rank, source)| source.cost(now, *rank, first)) {
        Some((rank, _)) => Choice::Copy(rank),
        None if some_answer => Choice::AllBusy,
        // A group with no copy that answers must not hold up the reads of other groups.
        None => Choice::AllAsked,
    }
}

/// Chooses the first of a group's `homes` that has neither lapsed nor been asked. Any other copy would have to
/// read the page from its disk, to make a filter of its own. To spread an overload would therefore add to it.
fn choose_for_probe(
    (now, patience): (Instant, Duration),
    copies: [&Source; COPIES],
    homes: [u8; COPIES],
    asked: u8,
) -> Choice {
    let unasked = || homes.into_iter().map(usize::from).filter(|rank| asked >> rank & 1 == 0);
    match unasked().find(|&rank| !copies[rank].has_lapsed(now, patience)) {
        Some(rank) if copies[rank].has_room(true) => Choice::Copy(rank),
        Some(rank) => Choice::HomeBusy(copies[rank].node),
        None => unasked()
            .find(|&rank| copies[rank].has_room(true))
            .map_or(Choice::AllAsked, Choice::Copy),
    }
}
