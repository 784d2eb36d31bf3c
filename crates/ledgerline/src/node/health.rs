//! A database node's health as a client would find it: whether a login gets through its SQL port,
//! and how long commits wait. The parts of a node can each be content while clients are not served.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ledgerline_audit::client::{Connection, Target};
use ledgerline_server::Server;
use tokio::time::timeout;

/// A login that takes longer counts as failed, as it would for a client with libpq's least timeout.
const PROBE_LIMIT: Duration = Duration::from_secs(2);

/// Begins a login as far as the request for a password, which takes the listener, an event loop, a
/// session and the catalog. It needs no password, so it survives a change of the superuser's.
///
/// Logins are served in order, so behind a crowd this one is late. The node is well all the same if
/// others got that far meanwhile, and a load balancer that dropped it would bring the crowd back.
pub async fn probe(target: &Target, server: &Server) -> Result<(), String> {
    let before = server.password_requests();
    match timeout(PROBE_LIMIT, Connection::ping(target, &target.addresses[0])).await {
        Ok(outcome) => outcome.map_err(|error| error.to_string()),
        Err(_) if server.password_requests() > before => Ok(()),
        Err(_) => Err(format!("no answer in {} s", PROBE_LIMIT.as_secs())),
    }
}

/// The age of the oldest commit that is ordered and not yet durable, from samples of the engine's
/// counts. Sampling costs commits nothing, and works whichever thread is stuck.
#[derive(Default)]
pub struct CommitAges {
    /// Each entry says when a count of ordered commits was first seen, for the counts that are not
    /// all durable. Both parts rise.
    waiting: VecDeque<(Instant, u64)>,
}

impl CommitAges {
    /// Records the counts of commits as of `now`. The counts start again with each of the writer's
    /// epochs.
    pub fn sample(&mut self, now: Instant, ordered: u64, in_flight: u64) {
        let durable = ordered.saturating_sub(in_flight);
        self.waiting.retain(|&(_, count)| durable < count && count <= ordered);
        if in_flight > 0 && self.waiting.back().is_none_or(|&(_, count)| count < ordered) {
            self.waiting.push_back((now, ordered));
        }
    }

    pub fn oldest(&self, now: Instant) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |&(seen, _)| now - seen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_writer_is_not_taken_for_a_stalled_one_nor_the_other_way_round() {
        let (start, mut ages) = (Instant::now(), CommitAges::default());
        let at = |second| start + Duration::from_secs(second);
        for second in 1..=5 {
            ages.sample(at(second), 1000 * second, 50);
            assert_eq!(ages.oldest(at(second)), Duration::ZERO);
        }
        ages.sample(at(6), 6000, 1050);
        ages.sample(at(9), 6000, 1001);
        assert_eq!(ages.oldest(at(9)), Duration::from_secs(4));
        ages.sample(at(10), 0, 0);
        assert_eq!(ages.oldest(at(10)), Duration::ZERO);
    }
}
