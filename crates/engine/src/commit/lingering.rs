//! How long a batch stays open for more commits.
//!
//! A batch costs nearly every storage node a message, a wake-up and an fsync. So the more transactions are
//! waiting for storage the longer one stays open, while a few clients are not held up at all. Where storage
//! is slow to answer, what those cost is dearer and a wait is less felt, so batches may be up to twice as large.
//! And a batch lasts at least a round of the node's slack, which its clients do not notice (`host::slack`).

use std::time::Duration;

use ledgerline_host::slack;

/// A batch reaches six nodes or more, and costs each an fsync, which counts as a second message.
const LEAST_MESSAGES: usize = 12;
const PER_TRANSACTION: Duration = Duration::from_micros(10);
/// The longest that a batch lingers while storage is quick.
const USUAL_LONGEST: Duration = Duration::from_millis(2);
/// By this size a batch's fixed cost is a small part of its rows', and lingering only adds to their wait.
const USUAL_FULL_ROWS: usize = 700;
/// Slow storage is sent about so many batches in the time that it takes to answer one.
const BATCHES_IN_FLIGHT: u32 = 2;
/// Storage counts as no slower than this, so that one stall is soon forgotten.
pub(super) const SLOWEST_STORAGE: Duration = Duration::from_millis(8);

/// The limits of one batch.
#[derive(Clone, Copy)]
pub(super) struct Lingering {
    shortest: Duration,
    longest: Duration,
    pub full_rows: usize,
}

impl Lingering {
    /// `storage_wait` is how long recent batches took to become durable.
    pub fn new(storage_wait: Duration, slack: Duration) -> Self {
        let shortest = slack::round(slack, LEAST_MESSAGES);
        let for_storage = storage_wait.min(SLOWEST_STORAGE) / BATCHES_IN_FLIGHT;
        let longest = USUAL_LONGEST.max(for_storage).max(shortest);
        let full_rows = USUAL_FULL_ROWS as u128 * longest.as_micros() / USUAL_LONGEST.as_micros();
        Self { shortest, longest, full_rows: full_rows as usize }
    }

    /// The time from the last batch's closing to this one's, unless it is full sooner.
    pub fn time(self, waiting_transactions: u64) -> Duration {
        let waiting = u32::try_from(waiting_transactions).unwrap_or(u32::MAX);
        (PER_TRANSACTION * waiting).clamp(self.shortest, self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_before_slow_storage_makes_batches_longer() {
        let [quick, slow, stalled] = [1, 6, 5000]
            .map(|millis| Lingering::new(Duration::from_millis(millis), Duration::ZERO));
        assert_eq!([quick, slow, stalled].map(|it| it.time(1)), [PER_TRANSACTION; 3]);
        assert_eq!([quick, slow, stalled].map(|it| it.time(5000).as_millis()), [2, 3, 4]);
        assert_eq!([quick, slow, stalled].map(|it| it.full_rows), [700, 1050, 1400]);
    }

    #[test]
    fn a_batch_uses_the_clients_slack_however_few_of_them_wait() {
        let lingering = Lingering::new(Duration::from_millis(1), Duration::from_millis(3));
        assert_eq!([1, 5000].map(|waiting| lingering.time(waiting).as_millis()), [3, 3]);
        assert_eq!(lingering.full_rows, 1050);
    }
}
