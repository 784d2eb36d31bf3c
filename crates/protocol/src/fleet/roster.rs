//! What the epoch's leader knows of each storage node: whether it answers, and whether its disk can
//! be believed (R9).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use rustc_hash::FxHashMap;

use super::progress::CatchUpProgress;
use crate::commit::quorum::Quorum;
use crate::layout::Segment;
use crate::message::{Ack, AssignmentId, Boot, Health};
use crate::metadata::{Mark, Registration};
use crate::trust::doubt::{Continuity, Trust};
use crate::{BootNumber, JournalPosition, Layout, NodeId, SegmentId};

/// A node counts as up for this long after it answered, which is twenty heartbeats. Until then a
/// node is sent every slice.
pub const UP_WITHIN: Duration = Duration::from_secs(1);
/// For this long after it answered, a node is told that we hear it, which is what keeps replicas
/// from taking over. So a leader that can send but not receive is replaced this much later than a
/// silent one.
pub const JUST_NOW: Duration = Duration::from_millis(300);
/// A disk is slow if its fsync takes this long, and `SLOW_FACTOR` times the median of the fleet and of its busy nodes.
pub const SLOW_FSYNC: Duration = Duration::from_millis(20);
const SLOW_FACTOR: u32 = 10;

#[derive(Clone, Debug, Default)]
pub struct Contact {
    /// The node's mark. It starts as the recorded mark, and covers every acknowledgment counted
    /// since.
    pub mark: Mark,
    /// The position in the recorded mark that the claim read. All that the node says in this epoch it
    /// says later than that, so none of it may be from below.
    inherited: JournalPosition,
    /// The highest position in an acknowledgment. None of those had a round above `round`.
    acknowledged: JournalPosition,
    /// Nothing has yet rested on what the node has said in this epoch.
    is_uncounted: bool,
    pub heard: Option<Instant>,
    /// When it was last left out of a heartbeat for being idle. Its silence until then means nothing.
    spared: Option<Instant>,
    pub round: u64,
    pub assignment: Option<AssignmentId>,
    pub health: Health,
    pub slow_since: Option<Instant>,
    /// It has been late to acknowledge, so until then it gets only the seats that no other node can take.
    avoided_until: Instant,
    pub full_since: Option<Instant>,
    progress: CatchUpProgress,
    pub draining: bool,
    /// As in the layout.
    pub address: String,
    /// For good if it is registered. Our own verdict is on whatever answered at `address`.
    pub condemned: bool,
    /// It went backwards without a boot. It may since have grown past its mark, so this verdict stands
    /// at any address.
    regressed: bool,
    /// Another disk has started under this node's name. This one may yet be put back.
    pub superseded: bool,
    pub vouched_boot: Option<BootNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    /// A late message of an earlier boot, which may speak of more than the disk now has.
    Outdated,
    /// The disk lacks something that it acknowledged.
    Condemned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Up,
    /// Silent or unable to write, for this long.
    Away(Duration),
    /// Its disk is not coming back.
    Gone,
}

#[derive(Clone, Debug)]
pub struct Roster {
    contacts: FxHashMap<NodeId, Contact>,
    /// Silence before this is ours, not the nodes': we had not begun, or were paused.
    attentive_since: Instant,
    /// Whether a boot that passes our check counts as checked. This is set once the cut is
    /// recorded. All that matters of earlier epochs is then on four copies, and we remember the
    /// rest, so a boot that passes our check has lost nothing.
    vouching: bool,
    /// Recovery has found no cut yet, so the disks that answer may still be exchanged for newer copies.
    is_looking: bool,
}

impl Contact {
    /// From now on, a disk that has gone on from the marked frame in an earlier boot is another copy.
    fn count(&mut self) {
        if std::mem::take(&mut self.is_uncounted) && self.mark.author != self.mark.boot {
            self.mark.found_by = self.mark.boot;
        }
    }
}

impl Roster {
    pub fn new(now: Instant, marks: &BTreeMap<NodeId, Mark>) -> Self {
        let contact = |mark: Mark| Contact { mark, inherited: mark.position, ..Contact::default() };
        let contacts = marks.iter().map(|(&node, &mark)| (node, contact(mark)));
        Self {
            contacts: contacts.collect(),
            attentive_since: now,
            vouching: false,
            is_looking: false,
        }
    }

    /// Until [`Self::start_counting`], a disk's frames raise its mark, but say nothing against a copy
    /// that has gone on from them. The caller must meanwhile admit no new boot, and rely on none.
    pub fn start_looking(&mut self) {
        self.is_looking = true;
        self.contacts.values_mut().for_each(|contact| contact.is_uncounted = true);
    }

    /// Recovery has found a cut, and will count on the disks that answer.
    pub fn start_counting(&mut self) {
        if std::mem::take(&mut self.is_looking) {
            self.contacts.values_mut().filter(|it| it.heard.is_some()).for_each(Contact::count);
        }
    }

    /// Whether the node's boot must wait to be admitted, so that it adds no frame to what may be an old copy.
    pub fn is_kept_waiting(&self, node: NodeId) -> bool {
        self.is_looking && self.get(node).is_some_and(|contact| contact.assignment.is_none())
    }

    pub fn set_layout(&mut self, layout: &Layout) {
        self.contacts.retain(|node, _| layout.nodes.contains_key(node));
        for (&id, node) in &layout.nodes {
            let contact = self.contacts.entry(id).or_default();
            if contact.address != node.address {
                // What failed its check may have been a copy. This one is held against the mark anew.
                contact.condemned = contact.regressed;
                contact.address.clone_from(&node.address);
            }
        }
    }

    pub fn handle_registrations(
        &mut self,
        layout: &Layout,
        registrations: &BTreeMap<String, Registration>,
    ) {
        for (id, node) in &layout.nodes {
            let (Some(contact), Some(entry)) =
                (self.contacts.get_mut(id), registrations.get(&node.name))
            else {
                continue;
            };
            contact.condemned |= entry.condemned.contains(id);
            contact.superseded = entry.id != *id;
            contact.draining = entry.draining;
            contact.vouched_boot = entry.vouched_boot;
        }
    }

    /// Judges a boot against the mark, and raises the mark to `position` if it is sound.
    pub fn check(
        &mut self,
        now: Instant,
        node: NodeId,
        boot: Boot,
        position: JournalPosition,
    ) -> Verdict {
        let Some(contact) = self.contacts.get_mut(&node) else { return Verdict::Outdated };
        if boot.number < contact.mark.boot {
            return Verdict::Outdated;
        }
        // A machine that is put back with its memory has an old disk, and has not booted.
        contact.regressed |= boot.number == contact.mark.boot && position < contact.inherited;
        contact.condemned |= position < contact.inherited;
        contact.condemned |=
            boot.number > contact.mark.boot && !contact.mark.is_reached(boot.author, boot.position);
        if contact.condemned {
            return Verdict::Condemned;
        }
        if boot.number > contact.mark.boot {
            let Boot { number, position, author } = boot;
            let checked = self.vouching;
            let last_checked = contact.mark.latest_checked().filter(|_| !checked);
            // A boot that finds the marked frame says nothing against a copy that has gone on from it.
            let is_same = (position, author) == (contact.mark.position, contact.mark.author);
            let found_by = if is_same || self.is_looking { contact.mark.found_by } else { number };
            contact.mark = Mark { position, boot: number, checked, author, found_by, last_checked };
            contact.assignment = None;
        }
        if position > contact.mark.position {
            let author = boot.author_at(position);
            contact.mark = Mark { position, author, found_by: BootNumber(0), ..contact.mark };
        }
        if !self.is_looking {
            contact.count();
        }
        contact.heard = Some(now);
        Verdict::Sound
    }

    /// Condemns a disk that has gone backwards within one boot. Acknowledgments may overtake each
    /// other, but one with a new round was made after all that we have had.
    pub fn check_order(&mut self, node: NodeId, ack: &Ack) {
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        let is_latest = ack.boot.number == contact.mark.boot && ack.round > contact.round;
        contact.regressed |= is_latest && ack.position < contact.acknowledged;
        contact.condemned |= contact.regressed;
    }

    /// Takes the rest of an acknowledgment that [`Self::check`] found sound.
    pub fn note(&mut self, now: Instant, node: NodeId, ack: &Ack) {
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        contact.round = contact.round.max(ack.round);
        contact.acknowledged = contact.acknowledged.max(ack.position);
        contact.assignment = contact.assignment.max(ack.assignment);
        contact.health = ack.health;
        contact.full_since = ack.health.disk_full.then(|| contact.full_since.unwrap_or(now));
    }

    pub fn judge_speeds(&mut self, now: Instant, is_busy: impl Fn(NodeId) -> bool) {
        let mut all: Vec<_> =
            self.contacts.iter().map(|(&node, it)| (it.health.fsync_micros, node)).collect();
        all.sort_unstable();
        // Load slows any disk, so the few that take batches are not held to the speed of the idle ones.
        let busy: Vec<_> = all.iter().copied().filter(|&(_, node)| is_busy(node)).collect();
        let medians = [all.get(all.len() / 2), busy.get(busy.len().saturating_sub(1) / 2)];
        let median = medians.into_iter().flatten().map(|&(micros, _)| micros).max().unwrap_or(0);
        let limit = median.saturating_mul(SLOW_FACTOR).max(SLOW_FSYNC.as_micros() as u32);
        for contact in self.contacts.values_mut() {
            contact.slow_since =
                (contact.health.fsync_micros > limit).then(|| contact.slow_since.unwrap_or(now));
        }
    }

    pub fn avoid_until(&mut self, node: NodeId, until: Instant) {
        if let Some(contact) = self.contacts.get_mut(&node) {
            contact.avoided_until = contact.avoided_until.max(until);
        }
    }

    pub fn is_avoided(&self, now: Instant, node: NodeId) -> bool {
        self.get(node).is_some_and(|contact| now < contact.avoided_until)
    }

    pub fn resume_after_pause(&mut self, now: Instant) {
        self.attentive_since = now;
        self.excuse_lack_of_progress(now);
    }

    pub fn excuse_lack_of_progress(&mut self, now: Instant) {
        self.contacts.values_mut().for_each(|contact| contact.progress.excuse(now));
    }

    /// Takes the node's segments that are told to catch up. True if it has just been found stuck.
    pub fn judge_progress(
        &mut self,
        now: Instant,
        node: NodeId,
        behind: &[SegmentId],
        quorum: &Quorum,
    ) -> bool {
        let contact = self.contacts.get_mut(&node);
        contact.is_some_and(|it| it.progress.review(now, behind, quorum, it.health.copied_bytes))
    }

    /// For how long the segment has been behind and gained nothing, if that is too long.
    pub fn stuck_for(&self, now: Instant, segment: Segment) -> Option<Duration> {
        self.get(segment.node)?.progress.stuck_for(now, segment.id)
    }

    pub fn was_stuck_lately(&self, now: Instant, node: NodeId) -> bool {
        self.get(node).is_some_and(|contact| contact.progress.was_stuck_lately(now))
    }

    /// That of its node, except that a copy which cannot catch up is as good as away.
    pub fn condition_of_copy(&self, now: Instant, segment: Segment) -> Condition {
        match self.condition(now, segment.node) {
            Condition::Up => self.stuck_for(now, segment).map_or(Condition::Up, Condition::Away),
            other => other,
        }
    }

    /// Whether we have listened for long enough that a node's silence means something.
    pub fn has_listened(&self, now: Instant) -> bool {
        now.since(self.attentive_since) >= UP_WITHIN
    }

    pub fn start_vouching(&mut self) {
        self.vouching = true;
        for contact in self.contacts.values_mut() {
            (contact.mark.checked, contact.mark.last_checked) = (true, None);
        }
    }

    pub fn marks(&self) -> BTreeMap<NodeId, Mark> {
        self.contacts.iter().map(|(&node, contact)| (node, contact.mark)).collect()
    }

    pub fn get(&self, node: NodeId) -> Option<&Contact> {
        self.contacts.get(&node)
    }

    /// Whether this boot might have lost its last second without anyone having been able to tell.
    pub fn is_doubtful(&self, node: NodeId, boot: BootNumber) -> bool {
        self.get(node).is_none_or(|contact| {
            let checked = contact.mark.checked && contact.mark.boot == boot;
            !checked && contact.vouched_boot != Some(boot)
        })
    }

    /// `continuity` is what that boot says.
    pub fn trust(&self, node: NodeId, boot: BootNumber, continuity: Continuity) -> Trust {
        let checked = self.get(node).and_then(|contact| contact.mark.latest_checked());
        if !self.is_doubtful(node, boot) {
            Trust::Whole
        } else if checked.is_some_and(|it| continuity.spans(it, boot)) {
            Trust::Restarted
        } else if continuity.began_old {
            Trust::Old
        } else {
            Trust::Doubtful
        }
    }

    /// Whether this is the latest boot that we know, of a disk that is not condemned.
    pub fn is_current(&self, node: NodeId, boot: BootNumber) -> bool {
        self.get(node).is_some_and(|contact| !contact.condemned && contact.mark.boot == boot)
    }

    /// Whether the disk has been condemned. A disk whose node has started on another is not lost: it may
    /// only be unmounted, and have the last copy of a commit.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|contact| contact.condemned)
    }

    /// Whether the node has answered lately, so that it can be asked for its files.
    pub fn answers(&self, now: Instant, node: NodeId) -> bool {
        self.has_answered_within(now, node, UP_WITHIN)
    }

    /// Whether another boot than `boot` still answers, so that the disk has been copied, not moved (R16).
    /// A new leader assumes so until it has had time to hear it. The other may be the later one, if the
    /// registration has been put back.
    pub fn outlives(&self, now: Instant, node: NodeId, boot: BootNumber) -> bool {
        self.get(node).is_some_and(|contact| {
            let silence = now.since(contact.heard.unwrap_or_default().max(self.attentive_since));
            !contact.condemned && contact.mark.boot != boot && silence < UP_WITHIN
        })
    }

    /// The disks that have taken the name of one which still answers at another address (R16).
    pub fn usurpers(&self, now: Instant, layout: &Layout) -> BTreeSet<NodeId> {
        let is_superseded = |id| self.get(id).is_some_and(|contact| contact.superseded);
        let owners =
            layout.nodes.iter().filter(|&(&id, _)| is_superseded(id) && self.answers(now, id));
        let usurpers = owners.flat_map(|(_, owner)| {
            layout.nodes.iter().filter(move |&(&id, node)| {
                node.name == owner.name && node.address != owner.address && !is_superseded(id)
            })
        });
        usurpers.map(|(&id, _)| id).collect()
    }

    pub fn has_just_answered(&self, now: Instant, node: NodeId) -> bool {
        self.has_answered_within(now, node, JUST_NOW)
    }

    pub fn has_answered_within(&self, now: Instant, node: NodeId, time: Duration) -> bool {
        self.get(node).is_some_and(|contact| {
            !contact.condemned && contact.heard.is_some_and(|heard| now.since(heard) < time)
        })
    }

    pub fn handle_spared(&mut self, now: Instant, node: NodeId) {
        if let Some(contact) = self.contacts.get_mut(&node) {
            contact.spared = Some(now);
        }
    }

    /// Whether the node is away, or has been silent for long enough to begin a copy in its place. That
    /// changes no seat, so a wrong suspicion costs only the copy.
    pub fn is_suspect(&self, now: Instant, node: NodeId) -> bool {
        self.is_absent_for(now, node, JUST_NOW)
    }

    /// Whether the node is gone, or has been silent or unable to write for longer than `limit`.
    pub fn is_absent_for(&self, now: Instant, node: NodeId, limit: Duration) -> bool {
        let heard = self.get(node).and_then(|it| it.heard.max(it.spared)).unwrap_or_default();
        match self.condition(now, node) {
            Condition::Up => now.since(heard.max(self.attentive_since)) > limit,
            Condition::Away(time) => time > limit,
            Condition::Gone => true,
        }
    }

    /// Whether its disk is far enough from refusing writes to be given an empty segment.
    pub fn has_room_to_spare(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|Contact { health, .. }| {
            !health.short_of_room && health.usable_bytes / 2 >= health.journal_bytes
        })
    }

    /// Returns the size of the smallest journal that any node has reported, or `u64::MAX` while
    /// none has.
    pub fn smallest_journal(&self) -> u64 {
        let sizes = self.contacts.values().map(|contact| contact.health.journal_bytes);
        sizes.filter(|&bytes| bytes > 0).min().unwrap_or(u64::MAX)
    }

    pub fn condition(&self, now: Instant, node: NodeId) -> Condition {
        let Some(contact) = self.get(node).filter(|contact| !contact.condemned) else {
            return Condition::Gone;
        };
        match (self.answers(now, node), contact.full_since) {
            (true, None) => Condition::Up,
            (true, Some(since)) => Condition::Away(now.since(since)),
            (false, _) if contact.superseded => Condition::Gone,
            (false, _) => Condition::Away(
                now.since(contact.heard.unwrap_or_default().max(self.attentive_since)),
            ),
        }
    }

    /// Whether sending the node slices is worth the trouble.
    pub fn takes_slices(&self, now: Instant, node: NodeId) -> bool {
        match self.condition(now, node) {
            Condition::Up => true,
            Condition::Away(time) => time < UP_WITHIN,
            Condition::Gone => false,
        }
    }
}
