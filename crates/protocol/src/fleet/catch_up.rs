//! Telling segments that are behind what to fetch and from whom, in order of danger, and at what
//! speed.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;

use super::placement::scramble;
use super::roster::Condition;
use crate::NodeId;
use crate::layout::{COPIES, Member, Segment, WRITE_QUORUM};
use crate::message::Want;
use crate::recovery::Facts;

/// These bound each node's budget for copying, in bytes a second. The least keeps repair moving
/// whatever commits suffer from.
const LEAST_BUDGET: u64 = 8 << 20;
const MOST_BUDGET: u64 = 400 << 20;
const BUDGET_STEP: u64 = 2 << 20;
/// A commit this quick is never worth slowing repair for.
const TOLERABLE_WAIT: Duration = Duration::from_millis(4);
/// A longer wait is a stall, and must not teach the budget that waits of seconds are usual.
const LONGEST_USUAL_WAIT: Duration = Duration::from_millis(100);

/// Lists what each node should fetch, most endangered group first. `durable` is the durable point,
/// or recovery's cut. A segment in no hurry is held only to `older`, so that slices that are merely
/// on their way are not fetched twice.
pub fn wants(
    now: Instant,
    facts: Facts<'_>,
    durable: &Tails,
    older: &Tails,
) -> BTreeMap<NodeId, Vec<Want>> {
    let Facts { layout, roster, quorum, .. } = facts;
    let mut wants: BTreeMap<NodeId, Vec<(usize, Want)>> = BTreeMap::new();
    for (group, members) in layout.iter() {
        let segments = || members.iter().flat_map(Member::segments);
        if segments().all(|segment| quorum.complete(segment.id) >= durable.of(group)) {
            continue;
        }
        // A group with fewer than four current voters cannot commit, so it is urgent.
        let up = |segment: &Segment| roster.condition(now, segment.node) == Condition::Up;
        let heard = |segment: &Segment| up(segment) && !roster.is_suspect(now, segment.node);
        let current =
            |segment: &Segment| heard(segment) && quorum.complete(segment.id) >= durable.of(group);
        let copies = members.iter().map(|member| member.voter).filter(current).count();

        // Name the sources of each segment that is behind, with slow and silent ones last.
        for behind in segments().filter(up) {
            // No commit waits for a standby unless a voter of its zone is missing.
            let standby_of = members.iter().position(|member| member.standby == Some(behind));
            let is_spare = standby_of.is_some_and(|at| {
                let mut zone = layout.sibling(members, at).into_iter().chain([at]);
                zone.all(|at| heard(&members[at].voter))
            });
            let copies = if is_spare { COPIES + copies } else { copies };
            let urgent = copies < WRITE_QUORUM;
            let upto = if urgent { durable } else { older }.of(group);
            if quorum.complete(behind.id) >= upto {
                continue;
            }
            let mut sources: Vec<NodeId> = segments()
                .filter(|source| {
                    quorum.complete(source.id) >= upto && roster.answers(now, source.node)
                })
                .map(|source| source.node)
                .collect();
            let slow = |node| {
                roster.is_avoided(now, node)
                    || roster.get(node).is_some_and(|contact| contact.slow_since.is_some())
            };
            sources.sort_by_key(|&node| {
                (roster.is_suspect(now, node), slow(node), scramble(node, behind.id.0.into()))
            });
            if !sources.is_empty() {
                wants
                    .entry(behind.node)
                    .or_default()
                    .push((copies, Want { group, upto, urgent, sources }));
            }
        }
    }
    let by_danger = |mut wants: Vec<(usize, Want)>| {
        wants.sort_by_key(|(copies, _)| *copies);
        wants.into_iter().map(|(_, want)| want).collect()
    };
    wants.into_iter().map(|(node, wants)| (node, by_danger(wants))).collect()
}

/// Speeds copying up steadily, and cuts it sharply whenever commits wait much longer than they did
/// before it began.
#[derive(Clone, Debug)]
pub struct Budget {
    bytes_per_second: u64,
    /// The usual longest wait of a period without copying, or with as little as there can be.
    usual: Duration,
    /// The usual longest wait of the last few periods, with copying or without.
    lately: Duration,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes_per_second: 2 * LEAST_BUDGET, usual: Duration::ZERO, lately: Duration::ZERO }
    }
}

impl Budget {
    /// Returns the next budget, given the longest that a batch waited to be durable in the last
    /// period.
    pub fn adjust(&mut self, longest_wait: Duration, copying: bool) -> u64 {
        let blend = |mean: Duration| (mean * 15 + longest_wait.min(LONGEST_USUAL_WAIT)) / 16;
        self.lately = blend(self.lately);
        // A leader that took over during a rebuild, or whose load has since risen, has no other way
        // to learn that the waits are not the copying's doing.
        if !copying || self.bytes_per_second == LEAST_BUDGET {
            self.usual = blend(self.usual);
        }
        // Otherwise a bad moment just before the copying would excuse bad waits all through it.
        self.usual = self.usual.min(self.lately);
        if !copying {
            self.bytes_per_second = Self::default().bytes_per_second;
        } else if longest_wait > TOLERABLE_WAIT.max(self.usual * 3 / 2) {
            self.bytes_per_second = LEAST_BUDGET.max(self.bytes_per_second * 3 / 4);
        } else {
            self.bytes_per_second = MOST_BUDGET.min(self.bytes_per_second + BUDGET_STEP);
        }
        self.bytes_per_second
    }
}
