//! The orders that archivers have yet to answer, and which nodes have lately let one down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;

use super::{ArchiveOrder, ArchiveTask};
use crate::NodeId;

const RESEND_AFTER: Duration = Duration::from_millis(300);
/// Another copy is asked as well after this long, which leaves it time within a lag of 5 s.
const LEAST_PATIENCE: Duration = Duration::from_millis(1500);
/// If calls have lately been slow, so many times as long is allowed. Asking more copies of a slow store
/// would only make it slower.
const PATIENCE_PER_USUAL: u32 = 3;
/// A round that catches up has more to write, so it is given this share of the lag.
const LAG_PER_PATIENCE: u32 = 3;
/// A node that failed or was late is chosen last for this long.
const SUSPECT_FOR: Duration = Duration::from_secs(20);
/// It is not chosen at all for this long, so that a store which is down is not hammered.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
struct Call {
    node: NodeId,
    groups: Vec<GroupId>,
    task: ArchiveTask,
    began: Instant,
    sent: Option<Instant>,
    /// Its work has been offered to others. Its answer still counts if it comes first.
    is_late: bool,
}

#[derive(Clone, Debug)]
pub struct Calls {
    round: u64,
    next_call: u64,
    open: BTreeMap<u64, Call>,
    /// When each node last failed or was late.
    suspects: BTreeMap<NodeId, Instant>,
    /// A moving average of how long the answered calls took.
    usual: Duration,
}

impl Calls {
    /// Numbers start from the time, so that they go on rising if one leader starts archiving twice.
    pub fn new(now: Instant) -> Self {
        let first = now.as_nanos() / 1000;
        let (open, suspects, usual) = Default::default();
        Self { round: first, next_call: first, open, suspects, usual }
    }

    pub fn begin_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    pub fn begin(&mut self, now: Instant, node: NodeId, groups: Vec<GroupId>, task: ArchiveTask) {
        self.next_call += 1;
        let call = Call { node, groups, task, began: now, sent: None, is_late: false };
        self.open.insert(self.next_call, call);
    }

    /// Takes an answered call off the list, and returns the groups that it was for.
    pub fn end(&mut self, now: Instant, from: NodeId, call: u64) -> Option<Vec<GroupId>> {
        self.suspects.retain(|_, since| now.since(*since) < SUSPECT_FOR);
        let began = self.open.get(&call).filter(|it| it.node == from)?.began;
        self.usual = (self.usual * 7 + now.since(began)) / 8;
        self.open.remove(&call).map(|it| it.groups)
    }

    pub fn end_all(&mut self) {
        self.open.clear();
    }

    pub fn suspect(&mut self, now: Instant, node: NodeId) {
        self.suspects.insert(node, now);
    }

    /// Stops counting on the calls that have taken too long, or whose node has gone silent.
    pub fn pass_over_late(
        &mut self,
        now: Instant,
        lag: Duration,
        answers: impl Fn(NodeId) -> bool,
    ) {
        for call in self.open.values_mut().filter(|call| !call.is_late) {
            let waited = now.since(call.began);
            let for_catching_up = lag.saturating_sub(waited) / LAG_PER_PATIENCE;
            let patience = LEAST_PATIENCE.max(self.usual * PATIENCE_PER_USUAL).max(for_catching_up);
            if waited > patience || !answers(call.node) {
                call.is_late = true;
                self.suspects.insert(call.node, now);
            }
        }
    }

    /// Returns those of the groups for which no call is counted on.
    pub fn unassigned(&self, groups: impl IntoIterator<Item = GroupId>) -> Vec<GroupId> {
        let counted_on = self.open.values().filter(|call| !call.is_late);
        let assigned: BTreeSet<_> = counted_on.flat_map(|call| &call.groups).collect();
        groups.into_iter().filter(|group| !assigned.contains(group)).collect()
    }

    /// Returns the first candidate that is not suspect, or else the one that has been so for longest.
    /// A node that is still at work on the group is left to it.
    pub fn least_suspect(
        &self,
        now: Instant,
        group: GroupId,
        candidates: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let since = |node: &NodeId| self.suspects.get(node).copied();
        let is_at_work = |node: NodeId| {
            self.open.values().any(|call| call.node == node && call.groups.contains(&group))
        };
        candidates
            .filter(|node| since(node).is_none_or(|it| now.since(it) >= REST_AFTER_FAILURE))
            .filter(|&node| !is_at_work(node))
            .min_by_key(since)
    }

    pub fn poll_due(&mut self, now: Instant) -> Vec<(NodeId, ArchiveOrder)> {
        let mut orders = Vec::new();
        for (&number, call) in &mut self.open {
            if call.sent.is_none_or(|sent| now.since(sent) >= RESEND_AFTER) {
                call.sent = Some(now);
                let task = call.task.clone();
                orders.push((call.node, ArchiveOrder { round: self.round, call: number, task }));
            }
        }
        orders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_straggler_is_passed_over_but_a_store_that_is_slow_for_all_is_waited_for() {
        let (mut now, node, group) = (Instant::default(), NodeId(1), GroupId(0));
        let mut calls = Calls::new(now);
        let mut was_late = |took: Duration| {
            calls.begin(now, node, vec![group], ArchiveTask::Resume);
            now = now + took;
            calls.pass_over_late(now, took, |_| true);
            let is_late = calls.unassigned([group]) == [group];
            calls.end(now, node, calls.next_call).unwrap();
            is_late
        };
        let (quick, slow) = (Duration::from_millis(100), Duration::from_secs(3));
        assert_eq!([quick, slow].map(&mut was_late), [false, true]);
        assert_eq!([slow; 8].map(&mut was_late)[4..], [false; 4]);
        assert_eq!([quick; 20].map(&mut was_late), [false; 20]);
        assert!(was_late(slow));
    }
}
