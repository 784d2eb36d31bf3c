//! How far a load has come: a bar on a terminal, and a line now and then anywhere else.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Progress {
    /// What is counted, in the plural.
    unit: &'static str,
    total: u64,
    quiet: bool,
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Progress {
    pub(super) fn start(unit: &'static str, total: u64, quiet: bool) -> Self {
        let bar = if quiet { ProgressBar::hidden() } else { ProgressBar::new(total) };
        let template = "loading {msg} {wide_bar} {human_pos}/{human_len}, {eta} left";
        bar.set_style(ProgressStyle::with_template(template).expect("a valid template"));
        bar.set_message(unit);
        Self { unit, total, quiet, bar, last_line: Mutex::new(Instant::now()) }
    }

    pub(super) fn advance(&self, rows: u64) {
        self.bar.inc(rows);
        let mut last_line = self.last_line.lock();
        if !self.quiet && self.bar.is_hidden() && last_line.elapsed() >= LINE_INTERVAL {
            *last_line = Instant::now();
            let (done, seconds) = (self.bar.position(), self.bar.elapsed().as_secs());
            eprintln!("loading: {done} of {} {} after {seconds} s", self.total, self.unit);
        }
    }

    pub(super) fn finish(self) {
        self.bar.finish_and_clear();
        if !self.quiet {
            let seconds = self.bar.elapsed().as_secs_f64();
            let rate = self.total as f64 / seconds;
            eprintln!("loaded {} {} in {seconds:.1} s, {rate:.0} a second", self.total, self.unit);
        }
    }
}
