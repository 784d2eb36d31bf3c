//! The orders in which payments' keys may come, for a run and for the history before it.
//!
//! Every kind of key shows which run made it: `key % modulus / span` is the run, or 0 for the history.

use clap::ValueEnum;
use serde::Serialize;

use super::args::{MAX_CLIENTS, MAX_RUN};
use super::load::last_id;
use super::locator::Locator;
use super::workload::KEYS_PER_RUN;
use crate::client::Error;

const SERVERS: i64 = 8;
const KEYS_PER_SERVER: i64 = 1_000_000_000_000_000_000;
/// A random key is a draw of this many bits, times `RANDOM_RUNS`, plus its run.
const DRAW_BITS: u32 = 40;
/// It is a prime, so that no byte of a random key is constant.
const RANDOM_RUNS: i64 = 4_194_301;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Keys {
    /// One range, in which each client counts upwards
    Rising,
    /// Eight such ranges, as from eight application servers
    Servers,
    /// Anywhere among the old keys, as hashed idempotency keys are
    Random,
}

impl Keys {
    /// Returns the modulus and the span.
    pub(super) fn layout(self) -> (i64, i64) {
        match self {
            Self::Rising => (i64::MAX, KEYS_PER_RUN),
            Self::Servers => (KEYS_PER_SERVER, KEYS_PER_RUN),
            Self::Random => (RANDOM_RUNS, 1),
        }
    }

    /// Returns the run that was asked for, or else an unused one. Finding the last run of random keys
    /// would read every payment, so theirs is drawn.
    pub(super) async fn choose_run(
        self,
        asked: Option<i64>,
        database: &Locator,
    ) -> Result<i64, Error> {
        let (modulus, span) = self.layout();
        let run = match (asked, self) {
            (Some(run), _) => run,
            (None, Self::Random) => rand::random_range(1..modulus),
            (None, _) => 1 + last_id(database, "payments", 0, modulus).await? / span,
        };
        let last = MAX_RUN.min(modulus / span - 1);
        if run > last {
            let problem = format!("these keys have no run after {last}; pick an unused --run");
            return Err(Error::Setup(problem));
        }
        Ok(run)
    }

    /// Returns the key of a client's `call`. No two calls of any runs have the same.
    pub(super) fn of_call(self, run: i64, client: i64, call: i64) -> i64 {
        let serial = call * MAX_CLIENTS + client;
        match self {
            Self::Rising => run * KEYS_PER_RUN + serial,
            Self::Servers => client % SERVERS * KEYS_PER_SERVER + run * KEYS_PER_RUN + serial,
            Self::Random => shuffle(serial as u64, run as u64) as i64 * RANDOM_RUNS + run,
        }
    }

    /// Returns conditions on `id` that between them select each of a run's payments once.
    pub(super) fn conditions_of_run(self, run: i64) -> Vec<String> {
        let range = |server: i64| {
            let first = server * KEYS_PER_SERVER + run * KEYS_PER_RUN;
            format!("id >= {first} AND id < {}", first + KEYS_PER_RUN)
        };
        match self {
            Self::Rising => vec![range(0)],
            Self::Servers => (0..SERVERS).map(range).collect(),
            Self::Random => vec![format!("id % {RANDOM_RUNS} = {run}")],
        }
    }

    /// Returns SQL for the key of the past payment `id`, which counts from 0 to `payments`. It rises
    /// with `id`, so that a history loads in key order, and yet each account's entries are spread
    /// over all the keys' range.
    pub(super) fn of_history(self, payments: i64) -> String {
        let stride = (1 << DRAW_BITS) / (payments + 1);
        match self {
            Self::Rising => "id + 1".into(),
            Self::Servers => format!("id * {SERVERS} / {payments} * {KEYS_PER_SERVER} + id + 1"),
            Self::Random => format!(
                "((id + 1) * {stride} + id % 1000003 * (id % 999983) % 1000000007 % {stride}) \
                 * {RANDOM_RUNS}"
            ),
        }
    }
}

/// Permutes the numbers of [`DRAW_BITS`] bits, in another way for each `salt`. Each step can be undone.
fn shuffle(number: u64, salt: u64) -> u64 {
    (0..3).fold(number, |number, _| {
        let mixed = (number + salt).wrapping_mul(0x9E37_79B9_7F4A_7C15) % (1 << DRAW_BITS);
        mixed ^ mixed >> (DRAW_BITS / 2)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn keys_are_distinct_and_show_their_run() {
        for keys in [Keys::Rising, Keys::Servers, Keys::Random] {
            let ((modulus, span), mut seen) = (keys.layout(), HashSet::new());
            for run in [1, 2, 999_999] {
                for number in 0..20_000 {
                    let key = keys.of_call(run, number % 100, number / 100);
                    assert!(seen.insert(key), "{keys:?} gave {key} twice");
                    assert_eq!(key % modulus / span, run);
                }
            }
        }
    }

    #[test]
    fn one_clients_random_keys_fall_evenly() {
        let mut parts = [0; 16];
        for call in 0..16_000 {
            parts[(Keys::Random.of_call(7, 3, call) >> 58) as usize] += 1;
        }
        assert!(parts.iter().all(|count| (850..1150).contains(count)), "{parts:?}");
    }
}
