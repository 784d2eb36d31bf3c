//! What a database node knows of one storage node as a source of pages.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::Instant;

use super::MOST_SILENCE;
use crate::NodeId;

/// Bounds the requests outstanding at one node. It is enough to keep a disk busy across a round
/// trip of 2 ms. More would only wait in the storage node's queue, where a read can be neither
/// dropped nor given to another copy.
pub const MAX_OUTSTANDING: usize = 64;
/// Bounds the probes that are outstanding beside those. Most are answered from memory, so it is what a node
/// can answer in a round trip. Those that need its disk wait there behind all page reads.
pub const MAX_OUTSTANDING_PROBES: usize = 1024;
/// A copy other than the group's first choice is asked once it has this many fewer requests
/// outstanding: one in the same zone, the group's first in another zone, any other there, and one that
/// has just let a read down. Each copy that is asked must first fill its own cache with the group's
/// recent records. So a burst stays at the first choice, and a group spills to as few copies as it can.
const NEAR_HANDICAP: usize = 32;
const FIRST_FAR_HANDICAP: usize = 40;
const FAR_HANDICAP: usize = 60;
const AVOIDED_HANDICAP: usize = MAX_OUTSTANDING;
/// A group's two near copies come first in its order of preference.
const FIRST_FAR_RANK: usize = 2;
/// A node that refuses a read is probably behind, and would refuse the next one too.
const AVOID_AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// A node that ends a silence is avoided for this many times as long, up to the bound. So one that
/// is always slow gets few reads, and one that was descheduled for a moment is soon used again.
const AVOID_FACTOR: u32 = 4;
const MOST_AVOIDANCE: Duration = Duration::from_millis(500);
/// An answer within this time is prompt, however fast the others are. So a node in a distant zone keeps its probes.
const ALWAYS_PROMPT: Duration = Duration::from_millis(20);

pub(super) struct Source {
    pub node: NodeId,
    /// Whether it is in the database node's zone.
    pub is_near: bool,
    /// The unanswered requests, oldest first, within the bound for each kind. A request stays
    /// after another copy has ended its read, because the node is still working on it.
    outstanding: VecDeque<Sent>,
    /// How many of those are probes.
    probes: usize,
    /// The time of the node's last answer, or of the request that it was sent when it had none,
    /// whichever is later.
    quiet_since: Instant,
    /// The node had requests and answered none for too long, and it has not answered since.
    is_silent: bool,
    avoided_until: Instant,
    /// The time of the node's last prompt answer, or of a later request that found it prompt and idle.
    prompt_at: Instant,
    /// Its last answer was not prompt.
    is_slow: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub id: u64,
    pub at: Instant,
    is_probe: bool,
    /// This is the read's latest request, so the read must be queued again if it fails.
    pub is_watched: bool,
}

impl Source {
    pub fn new(node: NodeId, is_near: bool) -> Self {
        Self {
            node,
            is_near,
            outstanding: VecDeque::new(),
            probes: 0,
            quiet_since: Instant::default(),
            is_silent: false,
            avoided_until: Instant::default(),
            prompt_at: Instant::default(),
            is_slow: false,
        }
    }

    pub fn has_room(&self, for_probe: bool) -> bool {
        if for_probe {
            self.probes < MAX_OUTSTANDING_PROBES
        } else {
            self.page_reads() < MAX_OUTSTANDING
        }
    }

    fn page_reads(&self) -> usize {
        self.outstanding.len() - self.probes
    }

    pub fn expected_answers(&self) -> usize {
        if self.is_silent { 0 } else { self.outstanding.len() }
    }

    pub fn was_asked_at(&self, time: Instant) -> bool {
        self.outstanding.back().is_some_and(|sent| sent.at == time)
    }

    /// Says whether the node should be sent a read. A silent node is sent one request at a time,
    /// which finds out when it is back.
    pub fn is_worth_asking(&self) -> bool {
        !self.is_silent || self.outstanding.is_empty()
    }

    /// Says whether new probes should go elsewhere, as the node has long been silent or slow. It is still sent
    /// one at a time, and has them all back with its first prompt answer.
    pub fn has_lapsed(&self, now: Instant, patience: Duration) -> bool {
        self.probes > 0 && now.since(self.prompt_at) >= patience + MOST_SILENCE
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.is_silent || now < self.avoided_until
    }

    /// Returns the cost of asking this node, which has `rank` in the group's order of preference. A
    /// read goes to the copy for which this is least. The copy with the rank `first` has no handicap.
    pub fn cost(&self, now: Instant, rank: usize, first: usize) -> usize {
        let distance = match rank {
            _ if rank == first => 0,
            _ if self.is_near => NEAR_HANDICAP,
            0..=FIRST_FAR_RANK => FIRST_FAR_HANDICAP,
            _ => FAR_HANDICAP,
        };
        let avoidance = if now < self.avoided_until { AVOIDED_HANDICAP } else { 0 };
        self.page_reads() + distance + avoidance
    }

    pub fn note_request(&mut self, now: Instant, id: u64, is_probe: bool) {
        if self.outstanding.is_empty() {
            self.quiet_since = now;
            if !self.is_silent && !self.is_slow {
                self.prompt_at = now;
            }
        }
        self.probes += usize::from(is_probe);
        self.outstanding.push_back(Sent { id, at: now, is_probe, is_watched: true });
    }

    /// Gives the request that is answered, unless it was taken for lost or the answer is a repeat.
    pub fn note_answer(&mut self, now: Instant, id: u64, patience: Duration) -> Option<Sent> {
        if std::mem::take(&mut self.is_silent) {
            let avoidance = MOST_AVOIDANCE.min(now.since(self.quiet_since) * AVOID_FACTOR);
            self.avoided_until = now + avoidance;
        }
        self.quiet_since = now;
        self.is_slow = true;
        let sent =
            self.outstanding.remove(self.outstanding.iter().position(|sent| sent.id == id)?)?;
        self.probes -= usize::from(sent.is_probe);
        if now.since(sent.at) < patience.max(ALWAYS_PROMPT) {
            (self.prompt_at, self.is_slow) = (now, false);
        }
        Some(sent)
    }

    pub fn note_refusal(&mut self, now: Instant) {
        self.avoided_until = self.avoided_until.max(now + AVOID_AFTER_REFUSAL);
    }

    /// Says for how long the node has owed an answer and given none, if that is `patience` or more.
    pub fn check_silence(&mut self, now: Instant, patience: Duration) -> Option<Duration> {
        let quiet = now.since(self.quiet_since);
        self.is_silent |= quiet >= patience && !self.outstanding.is_empty();
        self.is_silent.then_some(quiet)
    }

    pub fn watched(&mut self) -> impl Iterator<Item = &mut Sent> {
        self.outstanding.iter_mut().filter(|sent| sent.is_watched)
    }

    /// Forgets the requests that are older than `age`, and gives the reads that relied on them.
    pub fn forget_lost(&mut self, now: Instant, age: Duration) -> impl Iterator<Item = u64> {
        let lost = self.outstanding.partition_point(|sent| now.since(sent.at) >= age);
        self.forget_oldest(lost)
    }

    pub fn forget_all(&mut self) -> impl Iterator<Item = u64> {
        self.forget_oldest(self.outstanding.len())
    }

    fn forget_oldest(&mut self, count: usize) -> impl Iterator<Item = u64> {
        self.probes -= self.outstanding.range(..count).filter(|sent| sent.is_probe).count();
        self.outstanding.drain(..count).filter(|sent| sent.is_watched).map(|sent| sent.id)
    }
}
