//! How long a batch stays open for more commits.
//!
//! A batch costs nearly every storage node a message, a wake-up and an fsync. So the more transactions are
//! waiting for storage the longer one stays open, while a few clients are not held up at all. Where storage
//! is slow to answer, what those cost is dearer and a wait is less felt, so batches may be up to twice as large.
//! And while the node's clients have slack, a dozen transactions are enough for a whole round (`host::slack`).

use std::time::Duration;

use ledgerline_host::slack;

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
    slack: Duration,
    longest: Duration,
    pub full_rows: usize,
}

impl Lingering {
    /// `storage_wait` is how long recent batches took to become durable.
    pub fn new(storage_wait: Duration, slack: Duration) -> Self {
        let for_storage = storage_wait.min(SLOWEST_STORAGE) / BATCHES_IN_FLIGHT;
        let longest = USUAL_LONGEST.max(for_storage).max(slack::round(slack, usize::MAX));
        let full_rows = USUAL_FULL_ROWS as u128 * longest.as_micros() / USUAL_LONGEST.as_micros();
        Self { slack, longest, full_rows: full_rows as usize }
    }

    /// The time from the last batch's closing to this one's, unless it is full sooner.
    pub fn time(self, waiting_transactions: u64) -> Duration {
        let waiting = u32::try_from(waiting_transactions).unwrap_or(u32::MAX);
        // Each transaction would otherwise cost messages of its own. So a lone one uses no slack of the readers.
        let by_slack = slack::round(self.slack, waiting as usize);
        self.longest.min(PER_TRANSACTION * waiting).max(by_slack)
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
    fn a_batch_uses_the_clients_slack_unless_few_of_them_commit() {
        let lingering = Lingering::new(Duration::from_millis(1), Duration::from_millis(3));
        let micros = [1, 12, 5000].map(|waiting| lingering.time(waiting).as_micros());
        assert_eq!(micros, [250, 3000, 3000]);
        assert_eq!(lingering.full_rows, 1050);
    }
}
