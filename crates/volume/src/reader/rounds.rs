//! How often the sender looks at its links and its queue, while many reads are under way.
//!
//! The rule is that of all rounds (`host::slack`). What these reads can bear is a small share of the time that
//! their answers take anyway.

use std::time::Duration;

use ledgerline_host::slack::{self, ROUND_PER_MESSAGE};

/// With fewer reads under way there are no rounds.
const READS_FOR_ROUNDS: usize = 8;
/// A round lasts at most this long for each read that is under way, so that it slows a few clients little.
const ROUND_PER_READ: Duration = Duration::from_micros(10);
/// A read waits for half a round on its way out, and for half of another on its way back.
const ROUNDS_PER_ANSWER: u32 = 5;

/// The length of a round that deals with so many `nodes`, or `None` if too few reads are `under_way` for rounds.
pub(super) fn length(under_way: usize, nodes: usize, usual_latency: Duration) -> Option<Duration> {
    let by_latency = ROUND_PER_MESSAGE.max(usual_latency / ROUNDS_PER_ANSWER);
    let bearable = by_latency.min(ROUND_PER_READ * u32::try_from(under_way).unwrap_or(u32::MAX));
    (under_way >= READS_FOR_ROUNDS).then(|| slack::round(bearable, nodes.max(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(under_way: usize, nodes: usize, latency_micros: u64) -> Option<u128> {
        length(under_way, nodes, Duration::from_micros(latency_micros)).map(|it| it.as_micros())
    }

    #[test]
    fn a_few_reads_wait_for_no_round_however_slow_the_answers() {
        assert_eq!(micros(7, 7, 1_000_000), None);
    }

    #[test]
    fn only_wide_rounds_with_slow_answers_are_long() {
        assert_eq!(micros(1000, 24, 600), Some(250));
        assert_eq!(micros(1000, 1, 12_000), Some(250));
        assert_eq!(micros(1000, 24, 12_000), Some(2400));
    }

    #[test]
    fn a_round_adds_at_most_a_fifth_to_an_answer_and_little_after_a_stall() {
        assert_eq!(micros(1000, 300, 3000), Some(600));
        assert_eq!(micros(1000, 300, 1_000_000), Some(3000));
    }
}
