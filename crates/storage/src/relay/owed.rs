//! Which of a relay's branches have yet to answer, and so how long a reply should wait for company.
//!
//! Every message back costs the writer a packet and a wake-up, and every moment that a reply is held
//! costs a commit that moment. So replies go back together as soon as the last one has come, and a
//! timer bounds only the wait for stragglers.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;

/// Once half the branches have answered a request, the rest are waited for this long.
const STRAGGLER_WAIT: Duration = Duration::from_millis(1);
/// Until half the branches have answered, a reply waits this long at most. The relay's own is a
/// round trip ahead of the others, and by itself seldom makes a batch durable.
const MAJORITY_WAIT: Duration = Duration::from_millis(4);
/// A branch that has owed an answer for this long is not waited for.
const SILENT_AFTER: Duration = Duration::from_secs(1);

/// Names one of a session's branches.
pub type BranchId = u64;

#[derive(Default)]
pub struct Owed {
    /// Counts the requests that have been passed on.
    requests: u64,
    /// The oldest request that each branch has not answered. One reply may answer several.
    oldest: BTreeMap<BranchId, Debt>,
}

struct Debt {
    request: u64,
    /// How many branches that request went to.
    branches: usize,
    since: Instant,
}

impl Owed {
    pub fn handle_request(&mut self, now: Instant, branches: &[BranchId]) {
        self.requests += 1;
        for &branch in branches {
            let debt = Debt { request: self.requests, branches: branches.len(), since: now };
            self.oldest.entry(branch).or_insert(debt);
        }
    }

    /// Returns how long the reply may be held.
    pub fn handle_reply(&mut self, now: Instant, branch: BranchId) -> Duration {
        // Replies that nobody asked for, as of nodes that fill holes, tend to come in crowds.
        let Some(paid) = self.oldest.remove(&branch) else { return STRAGGLER_WAIT };
        let is_awaited =
            |debt: &&Debt| debt.request <= paid.request && now.since(debt.since) < SILENT_AFTER;
        match self.oldest.values().filter(is_awaited).count() {
            0 => Duration::ZERO,
            awaited if 2 * awaited <= paid.branches => STRAGGLER_WAIT,
            _ => MAJORITY_WAIT,
        }
    }

    pub fn forget(&mut self, branch: BranchId) {
        self.oldest.remove(&branch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(owed: &mut Owed, now: Instant, branches: &[BranchId]) -> Vec<Duration> {
        branches.iter().map(|&branch| owed.handle_reply(now, branch)).collect()
    }

    #[test]
    fn replies_go_back_as_soon_as_the_last_has_come() {
        let mut owed = Owed::default();
        let now = Instant::default();
        owed.handle_request(now, &[0, 1, 2, 3]);
        let expected = [MAJORITY_WAIT, STRAGGLER_WAIT, STRAGGLER_WAIT, Duration::ZERO];
        assert_eq!(waits(&mut owed, now, &[0, 2, 1, 3]), expected);
    }

    #[test]
    fn a_straggler_does_not_wait_for_the_replies_to_a_later_request() {
        let mut owed = Owed::default();
        let now = Instant::default();
        owed.handle_request(now, &[0, 1, 2, 3]);
        waits(&mut owed, now, &[0, 1, 2]);
        owed.handle_request(now, &[0, 1, 2, 3]);
        assert_eq!(owed.handle_reply(now, 3), Duration::ZERO);
    }

    #[test]
    fn a_silent_branch_is_not_waited_for() {
        let mut owed = Owed::default();
        let start = Instant::default();
        owed.handle_request(start, &[3]);
        let now = start + SILENT_AFTER;
        owed.handle_request(now, &[0, 3]);
        assert_eq!(owed.handle_reply(now, 0), Duration::ZERO);
    }
}
