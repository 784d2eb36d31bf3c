//! The leader's account of the fleet.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Room;
use ledgerline_log::{GroupId, Lsn, PAGE_SIZE};
use rustc_hash::FxHashMap;

use super::{Leader, Phase};
use crate::NodeId;
use crate::fleet::roster::{Condition, UP_WITHIN};
use crate::layout::{Members, Segment, WRITE_QUORUM};
use crate::message::Health;
use crate::status::{Blockage, FleetStatus, Reason, StorageState, StorageStatus};
use crate::trust::votes::Shortfall;

/// A commit that has waited this long is worth explaining.
const STALL: Duration = Duration::from_millis(500);
/// A node that is slow for less than this has had a hiccup, which is not worth reporting.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// Only a drop may use the last of a disk's usable bytes: this fraction of its journal.
const DROP_SHARE: u64 = 4;

impl Leader {
    /// Describes the fleet for operators.
    pub fn status(&self, now: Instant) -> FleetStatus {
        let layout = &self.state.layout;
        // Count each node's segments, and each group's reachable voters.
        let mut nodes: FxHashMap<NodeId, StorageStatus> =
            layout.nodes.keys().map(|&node| (node, self.storage_status(now, node))).collect();
        let mut copies = Vec::with_capacity(layout.groups.len());
        for (group, members) in layout.iter() {
            let expected = self.recent.front().map(|older| older.of(group)).unwrap_or_default();
            let is_behind = |segment: Segment| self.quorum.complete(segment.id) < expected;
            let is_ready = |it: Segment| !is_behind(it) && self.roster.answers(now, it.node);
            let has_pages = expected > Lsn::ZERO;
            let has_standbys = members.iter().any(|member| member.standby.is_some());
            for (index, member) in members.iter().enumerate() {
                for segment in member.segments() {
                    let node =
                        nodes.get_mut(&segment.node).expect("a node with a segment is listed");
                    node.filled += u32::from(self.quorum.complete(segment.id) > Lsn::ZERO);
                    if segment == member.voter {
                        let zone = || layout.sibling(members, index).into_iter().chain([index]);
                        let has_standby = has_standbys
                            && zone().filter_map(|at| members[at].standby).any(is_ready);
                        node.segments += 1;
                        node.segments_behind += u32::from(is_behind(segment));
                        node.without_standby += u32::from(has_pages && !has_standby);
                    } else if Some(segment) == member.learner {
                        node.learners += 1;
                    } else {
                        node.standbys += 1;
                        node.standbys_behind += u32::from(!is_ready(segment));
                    }
                }
            }
            let is_reachable = |node| self.roster.answers(now, node) || self.awaits(now, node);
            let counts =
                |it: Segment| is_reachable(it.node) && self.roster.stuck_for(now, it).is_none();
            copies.push(members.iter().filter(|member| counts(member.voter)).count() as u8);
        }
        let mut storage: Vec<StorageStatus> = nodes.into_values().collect();
        storage.iter_mut().for_each(|it| it.catching_up &= it.segments_behind > 0);
        storage.sort_unstable_by(|a, b| (&a.name, a.id).cmp(&(&b.name, b.id)));
        // Add what concerns the volume as a whole.
        let (recovery_step, durable) = match &self.phase {
            Phase::Recovering(recovery) => {
                (Some(recovery.step_name().to_owned()), self.state.history.last_cut())
            }
            Phase::Open(shipping) => (None, shipping.durable().lsn),
        };
        let floor = self.needed.floor();
        let relays = self.relays_batches();
        let blockage = self.blockage(now);
        let headroom_bytes = self.headroom().saturating_mul(PAGE_SIZE as u64);
        let short_of_room = storage.iter().any(|node| node.health.short_of_room)
            && layout.groups.iter().any(|members| self.is_short_of_room(now, members));
        FleetStatus {
            recovery_step,
            durable,
            floor,
            relays,
            early: !self.is_open() && !self.roster.has_listened(now),
            copies,
            empty_groups: self.empty_groups(),
            storage,
            blockage,
            headroom_bytes,
            short_of_room,
            archive: self.archiving.as_ref().map(|archiving| archiving.status(now)),
        }
    }

    fn empty_groups(&self) -> Vec<usize> {
        let Phase::Open(shipping) = &self.phase else { return Vec::new() };
        let groups = self.state.layout.iter().map(|(group, _)| group);
        groups
            .filter(|&it| shipping.durable().of(it) == Lsn::ZERO)
            .map(|it| it.0 as usize)
            .collect()
    }

    pub(super) fn note_who_has_caught_up(&mut self, now: Instant) {
        let Some(older) = self.recent.front() else { return };
        let mut behind = BTreeSet::new();
        for (group, members) in self.state.layout.iter() {
            let lacking =
                members.iter().filter(|it| self.quorum.complete(it.voter.id) < older.of(group));
            behind.extend(lacking.map(|member| member.voter.node));
        }
        self.caught_up.retain(|&node, _| self.roster.answers(now, node));
        for &node in self.state.layout.nodes.keys().filter(|node| !behind.contains(node)) {
            if let Some(contact) = self.roster.get(node).filter(|_| self.roster.answers(now, node))
            {
                self.caught_up.insert(node, contact.mark.boot);
            }
        }
    }

    /// What every group can take on four of its copies. All of it may go to one group, and so to one disk.
    pub fn room(&self, now: Instant) -> Room {
        let mut room = Room::UNLIMITED;
        let (mut healths, mut rooms) = (Vec::new(), Vec::new());
        for members in &self.state.layout.groups {
            let voters = members.map(|it| (it.voter.node, self.roster.answers(now, it.voter.node)));
            // With too few copies, commits are still ordered, and wait for the silent ones to return.
            let is_blocked = voters.iter().filter(|(_, answers)| *answers).count() < WRITE_QUORUM;
            let health_of = |(node, answers)| {
                let contact = self.roster.get(node)?;
                let is_awaited =
                    is_blocked && !contact.condemned && contact.health.journal_bytes > 0;
                (answers || is_awaited).then_some(contact.health)
            };
            healths.clear();
            healths.extend(voters.into_iter().filter_map(health_of));
            let mut on_quorum = |kept_share: u64| {
                let on_disk = |health: &Health| match health.journal_bytes {
                    // It has sent no acknowledgment yet.
                    0 => u64::MAX,
                    journal => health.usable_bytes.saturating_sub(journal / kept_share),
                };
                rooms.clear();
                rooms.extend(healths.iter().map(on_disk));
                rooms.sort_unstable_by_key(|&bytes| Reverse(bytes));
                // Copies that have never been heard will be much like these.
                rooms.get(WRITE_QUORUM - 1).or(rooms.first()).copied().unwrap_or(u64::MAX)
            };
            room.for_growth = room.for_growth.min(on_quorum(1));
            room.for_upkeep = room.for_upkeep.min(on_quorum(DROP_SHARE));
        }
        room
    }

    /// Whether recovery began so lately that the node's first answer is not overdue. Its silence so
    /// far is no news.
    fn awaits(&self, now: Instant, node: NodeId) -> bool {
        !self.is_open()
            && !self.roster.answers(now, node)
            && matches!(self.roster.condition(now, node), Condition::Away(time) if time < UP_WITHIN)
    }

    /// Whether the group has voters enough to commit, but not without those that are nearly full.
    fn is_short_of_room(&self, now: Instant, members: &Members) -> bool {
        let voters = members.iter().map(|member| member.voter.node);
        let answering = voters.filter(|&node| self.roster.answers(now, node));
        let has_room = |&node: &_| self.roster.get(node).is_some_and(|it| !it.health.short_of_room);
        answering.clone().count() >= WRITE_QUORUM
            && answering.filter(has_room).count() < WRITE_QUORUM
    }

    fn storage_status(&self, now: Instant, id: NodeId) -> StorageStatus {
        let node = &self.state.layout.nodes[&id];
        let contact = self.roster.get(id).cloned().unwrap_or_default();
        let state = match self.roster.condition(now, id) {
            Condition::Up => StorageState::Up,
            Condition::Away(_) if self.roster.answers(now, id) => StorageState::DiskFull,
            Condition::Away(_) if self.awaits(now, id) => StorageState::Up,
            Condition::Away(silent_for) => StorageState::Away { silent_for },
            Condition::Gone => StorageState::DiskLost,
        };
        StorageStatus {
            id,
            name: node.name.clone(),
            zone: node.zone.clone(),
            address: node.address.clone(),
            state,
            slow: contact.slow_since.is_some_and(|since| now.since(since) > SLOW_FOR),
            // A whole zone that is late may be far away, which is no fault until commits wait for it.
            lateness: self.promptness.lateness(id).filter(|_| {
                self.has_delayed_commits(now, id)
                    || self.promptness.late_for(now, id) > SLOW_FOR
                        && self.promptness.has_prompt_neighbour(&self.state.layout, id)
            }),
            draining: self.repair.is_leaving(now, &self.roster, id),
            segments: 0,
            segments_behind: 0,
            catching_up: self.caught_up.get(&id) != Some(&contact.mark.boot),
            boot: Some(contact.mark.boot),
            learners: 0,
            standbys: 0,
            standbys_behind: 0,
            filled: 0,
            without_standby: 0,
            health: contact.health,
        }
    }

    /// What recovery, or a stalled commit, is waiting for.
    pub fn blockage(&self, now: Instant) -> Option<Blockage> {
        let lacking = |reason, groups: Vec<GroupId>, wanted: &dyn Fn(GroupId) -> _| {
            Blockage::new(reason, &self.state.layout, groups, |group, voter| {
                self.quorum.complete(voter.id) < wanted(group)
                    || !self.roster.answers(now, voter.node)
            })
        };
        let is_stalled = now.since(self.working_until).max(self.waited(now)) > STALL;
        // Until there is a cut, recovery itself asks for at least as many votes.
        if is_stalled
            && self.phase.target().is_some()
            && let Some(blockage) = self.restart_blockage()
        {
            return Some(blockage);
        }
        let recovery = match &self.phase {
            // Without a lease the engine takes no commit, so none is waiting.
            Phase::Open(shipping) if shipping.waited(now) < STALL => {
                let has_no_lease = now.since(self.working_until) > STALL;
                return has_no_lease.then(|| self.witness_blockage(now)).flatten();
            }
            Phase::Open(_) => {
                if let Some(blockage) = self.witness_blockage(now) {
                    return Some(blockage);
                }
                let (lsn, groups) = self.quorum.blockers()?;
                let groups: Vec<_> = groups.collect();
                let is_recorded = |group: &GroupId| group.index() < self.state.layout.groups.len();
                let reason = match groups.iter().any(is_recorded) {
                    true => Reason::CommitShortOfCopies,
                    false => Reason::GrowthNotRecorded,
                };
                return lacking(reason, groups, &|_| lsn);
            }
            Phase::Recovering(recovery) => recovery,
        };
        if let Some(cut) = recovery.cut() {
            let uncopied = recovery.uncopied(self.facts());
            let short = lacking(Reason::CutShortOfCopies, uncopied, &|group| cut.of(group));
            let is_waiting = short.is_some() || !self.witnesses.is_settled();
            return self.witness_blockage(now).filter(|_| is_waiting).or(short);
        }
        if self.state.layout.nodes.keys().any(|&node| self.awaits(now, node)) {
            return None;
        }
        if let Some(reason) = recovery.veto.reason(now) {
            let groups = self.state.layout.iter().map(|(group, _)| group).collect();
            let is_silent = |_, voter: Segment| recovery.wants_report(voter.node).is_some();
            return Blockage::new(reason, &self.state.layout, groups, is_silent);
        }
        let awaited = recovery.awaited_witnesses(&self.roster);
        if !awaited.is_empty() {
            return Some(Blockage {
                reason: Reason::WitnessesMissing,
                groups: self.state.layout.iter().map(|(group, _)| group).collect(),
                nodes: awaited.into_iter().map(str::to_owned).collect(),
                is_progressing: false,
                doubt: None,
            });
        }
        let unfenced = recovery.unfenced(self.facts());
        let unvouched = recovery.unvouched(self.facts());
        if unfenced.is_empty() && !unvouched.is_empty() {
            let name = |node| Some(self.state.layout.nodes.get(node)?.name.clone());
            return Some(Blockage {
                is_progressing: false,
                reason: Reason::UnwitnessedMetadata,
                groups: self.state.layout.iter().map(|(group, _)| group).collect(),
                nodes: Vec::from_iter(BTreeSet::from_iter(unvouched.iter().filter_map(name))),
                doubt: None,
            });
        }
        let any = |kind| unfenced.values().any(|&shortfall| shortfall == kind);
        let reason = if any(Shortfall::Unreachable) {
            Reason::TooFewReplies
        } else if let Some(tear) = recovery.tear() {
            Reason::Torn(tear)
        } else if any(Shortfall::BelowApplied) {
            Reason::AppliedCommitsMissing
        } else if any(Shortfall::Old) {
            Reason::OldDisks
        } else {
            Reason::DoubtfulDisks
        };
        let groups = unfenced.into_keys().collect();
        let blockage = Blockage::new(reason, &self.state.layout, groups, |_, voter| {
            recovery.wants_report(voter.node).is_some() && recovery.tear().is_none()
        })?;
        let is_doubt = matches!(reason, Reason::DoubtfulDisks | Reason::OldDisks);
        Some(Blockage { doubt: recovery.doubt(self.facts()).filter(|_| is_doubt), ..blockage })
    }
}
