//! How long a round of the sender lasts.
//!
//! A round costs two packets for each node that it reaches, and a machine can handle only so many. So where
//! answers take milliseconds anyway, wide rounds last longer.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A round lasts this long for each pending read, within the range. Below that there are no rounds.
const ROUND_PER_READ: Duration = Duration::from_micros(10);
const READS_FOR_ROUNDS: RangeInclusive<usize> = 8..=25;
pub(super) const LONGEST_POLLED_ROUND: Duration =
    ROUND_PER_READ.saturating_mul(*READS_FOR_ROUNDS.end() as u32);
/// A round lasts this long for each node that it has reached, but at most this fraction of an answer's usual time.
const ROUND_PER_NODE: Duration = Duration::from_micros(120);
const ROUNDS_PER_ANSWER: u32 = 3;
/// Bounds what the memory of a stall can add to the reads that follow it.
const LONGEST_ROUND: Duration = Duration::from_millis(3);

/// The length of a round that has reached so many `nodes`, or `None` if too few reads are `pending` for rounds.
pub(super) fn length(pending: usize, nodes: u32, usual_latency: Duration) -> Option<Duration> {
    let (&least, &most) = (READS_FOR_ROUNDS.start(), READS_FOR_ROUNDS.end());
    let for_packets = (ROUND_PER_NODE * nodes).min(usual_latency / ROUNDS_PER_ANSWER);
    let for_calls = ROUND_PER_READ * pending.min(most) as u32;
    (pending >= least).then(|| for_packets.clamp(for_calls, LONGEST_ROUND))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(pending: usize, nodes: u32, latency_micros: u64) -> Option<u128> {
        length(pending, nodes, Duration::from_micros(latency_micros)).map(|it| it.as_micros())
    }

    #[test]
    fn a_few_reads_wait_for_no_round_however_slow_the_answers() {
        assert_eq!(micros(7, 7, 1_000_000), None);
    }

    #[test]
    fn only_wide_rounds_with_slow_answers_are_longer_than_a_polled_one() {
        assert_eq!(micros(1000, 24, 600), Some(LONGEST_POLLED_ROUND.as_micros()));
        assert_eq!(micros(1000, 2, 12_000), Some(LONGEST_POLLED_ROUND.as_micros()));
        assert_eq!(micros(1000, 24, 12_000), Some(2880));
    }

    #[test]
    fn a_round_adds_at_most_a_third_to_an_answer_and_little_after_a_stall() {
        assert_eq!(micros(1000, 300, 3000), Some(1000));
        assert_eq!(micros(1000, 300, 1_000_000), Some(3000));
    }
}
