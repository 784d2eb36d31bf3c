//! The processor times that a simulated process is told. Its work takes no time, so a script says how
//! busy it is, and it waits for a processor only while it is paused.

use ledgerline_host::{Instant, ProcessorTimes};

pub(crate) struct Meter {
    pub times: ProcessorTimes,
    read: Option<Instant>,
    pub is_paused: bool,
    /// What the script says that the process uses, whether or not it is paused at the moment.
    pub used_cores: f64,
    pub quota: f64,
    /// So many more threads are busy until then.
    pub busy: (usize, Instant),
}

impl Meter {
    pub fn new(cores: usize) -> Self {
        Self {
            times: ProcessorTimes::default(),
            read: None,
            is_paused: false,
            used_cores: 0.0,
            quota: cores as f64,
            busy: Default::default(),
        }
    }

    pub fn advance(&mut self, now: Instant) {
        let last = self.read.replace(now).unwrap_or(now);
        self.times.used += now.since(last).mul_f64(self.used_cores);
        if self.is_paused {
            self.times.waited += now.since(last);
        } else {
            let (threads, until) = self.busy;
            let spare = (self.quota - self.used_cores).clamp(0.0, threads as f64);
            self.times.used += until.min(now).since(last).mul_f64(spare);
        }
    }
}
