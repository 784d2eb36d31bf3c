//! Replacing the voter of a member by its learner (R8).
//!
//! The order is: count both sets; wait until the learners hold all that the old set alone was
//! counted for; record; once that is witnessed (R13), count only the new set. So whichever set a
//! recovery finds recorded, every acknowledged batch is on four of its six.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};

use crate::Layout;
use crate::commit::quorum::{MemberSet, Quorum};
use crate::layout::{COPIES, Member};

/// A learner that stops just short of its target must not hold commits up for long.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Change {
    members: MemberSet,
    /// The group's last slice that was made durable without the new set.
    target: Lsn,
    begun: Instant,
}

/// The changes that are counting both sets and have not yet been sent to the metadata store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Changes(BTreeMap<GroupId, Change>);

impl Changes {
    pub fn contains(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Promotes in `next` the learners that are ready. `next` is the recorded layout on entry, and no
    /// write may be in flight. `durable` is the durable point, or recovery's cut. `recent` is a
    /// slightly older one: a learner that has reached it will not delay commits by being counted.
    /// No change begins in a group that `is_held_back`.
    pub fn advance(
        &mut self,
        now: Instant,
        next: &mut Layout,
        quorum: &mut Quorum,
        durable: &Tails,
        recent: &Tails,
        is_held_back: impl Fn(GroupId) -> bool,
    ) {
        for group in (0..next.groups.len() as u32).map(GroupId) {
            // A seat that changes zone may go to a learner that is behind, but only if the new set as a
            // whole holds the log. That a learner has caught up does not show it, as it may be its zone's third.
            let crosses = next.groups[group.index()].map(|member| next.changes_zone(&member));
            let is_held = |quorum: &Quorum, named: MemberSet, lsn| {
                !crosses.contains(&true) || quorum.would_hold(group, named, lsn)
            };
            let members = &mut next.groups[group.index()];
            let reached = |quorum: &Quorum, member: &Member, lsn: Lsn| {
                member.learner.is_some_and(|new| quorum.complete(new.id) >= lsn)
            };
            let near = std::array::from_fn(|at| {
                crosses[at] || reached(quorum, &members[at], recent.of(group))
            });
            if !self.contains(group)
                && near.contains(&true)
                && is_held(quorum, near, recent.of(group))
                && !is_held_back(group)
            {
                quorum.set_change(group, Some(near));
                self.0
                    .insert(group, Change { members: near, target: durable.of(group), begun: now });
            }
            let Some(change) = self.0.get(&group) else { continue };

            // All together or not at all: a set in between the two was never counted.
            let target = change.target;
            let is_ready = |at: usize| {
                !change.members[at] || crosses[at] || reached(quorum, &members[at], target)
            };
            if (0..COPIES).all(is_ready) && is_held(quorum, change.members, target) {
                for (member, _) in
                    members.iter_mut().zip(change.members).filter(|(_, named)| *named)
                {
                    member.voter = member.learner.take().expect("a changing member has a learner");
                }
                // The quorum goes on counting both sets until it is given the recorded layout.
                self.0.remove(&group);
            } else if now.since(change.begun) > CHANGE_TIMEOUT {
                tracing::debug!(
                    group = group.0,
                    "a learner fell behind; counting the old set alone"
                );
                quorum.set_change(group, None);
                self.0.remove(&group);
            }
        }
    }

    /// Ends every change that is under way. This is for a recovery that starts over, and so may
    /// find another cut.
    pub fn abandon(&mut self, quorum: &mut Quorum) {
        for group in std::mem::take(&mut self.0).into_keys() {
            quorum.set_change(group, None);
        }
    }
}
