//! Times the applier's rounds, under the settings in /tmp/race.conf: threads, and the least pace in microseconds.

use std::io::Write;
use std::time::Duration;

use ledgerline_host::Instant;

#[derive(Default)]
pub(super) struct Race {
    threads: usize,
    pub pace: Duration,
    since: Instant,
    rounds: usize,
    calls: usize,
    shares: usize,
    times: [Duration; 5],
}

impl Race {
    pub fn threads(&self) -> usize {
        if self.threads == 0 { 7 } else { self.threads }
    }

    pub fn note(&mut self, now: Instant, calls: usize, times: [Duration; 3], took: &[Duration]) {
        let slowest: Duration = took.iter().copied().max().unwrap_or_default();
        let all: Duration = took.iter().copied().sum();
        for (sum, time) in self.times.iter_mut().zip([times[0], times[1], times[2], slowest, all]) {
            *sum += time;
        }
        self.rounds += 1;
        self.calls += calls;
        self.shares += took.len();
        let period = now.since(self.since);
        if period < Duration::from_secs(1) {
            return;
        }
        let nanos = self.times.map(|time| time.as_nanos() as usize / self.calls.max(1));
        let rate = self.calls as f64 / period.as_secs_f64() / 1000.0;
        let (threads, pace, rounds) = (self.threads(), self.pace.as_micros(), self.rounds);
        let shares = self.shares / rounds;
        let [plan, ship, rest, slowest, all] = nanos;
        if let Ok(mut log) = std::fs::File::options().append(true).create(true).open("/tmp/race.log") {
            _ = writeln!(log, "{threads} {pace} {rate:.0} {rounds} {shares} {plan} {ship} {rest} {slowest} {all}");
        }
        let conf = std::fs::read_to_string("/tmp/race.conf").unwrap_or_default();
        let mut words = conf.split_whitespace().map(|word| word.parse::<u64>().unwrap_or(0));
        let threads = words.next().unwrap_or(0) as usize;
        let pace = Duration::from_micros(words.next().unwrap_or(0));
        *self = Self { threads, pace, since: now, ..Self::default() };
    }
}
