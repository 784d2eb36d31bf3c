//! The progress of a long step: a bar on a terminal, and otherwise a line now and then.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use crate::status::{size, span};

const LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    verb: &'static str,
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Progress {
    pub fn new(verb: &'static str) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("it is well formed");
        let bar = ProgressBar::new(1).with_style(style);
        Self { verb, bar, last_line: Mutex::new(Instant::now()) }
    }

    pub fn show(&self, done_bytes: u64, all_bytes: u64) {
        self.bar.set_length(all_bytes.max(1));
        self.bar.set_position(done_bytes);
        let rate = self.bar.per_sec() as u64;
        let mut line = format!("{} {} of {}", self.verb, size(done_bytes), size(all_bytes));
        if let Some(seconds) = all_bytes.saturating_sub(done_bytes).checked_div(rate) {
            line += &format!(", {}/s, about {} left", size(rate), span(seconds));
        }
        self.say(line);
    }

    /// Shows this in place of the figures.
    pub fn say(&self, line: String) {
        let mut last_line = self.last_line.lock();
        if self.bar.is_hidden() && last_line.elapsed() >= LINE_EVERY {
            *last_line = Instant::now();
            eprintln!("{line}");
        }
        self.bar.set_message(line);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
