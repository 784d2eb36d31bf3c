//! Refusing requests that arrive faster than they can be run.
//!
//! A client that waits for its replies cannot overload us. One that pipelines without limit fills
//! its socket instead, and every request then waits behind that backlog. So a connection whose
//! requests have waited for a while, in its socket or in our buffer, has its new transactions
//! refused until it has caught up. A refusal costs a small part of a statement, so the rate of real
//! work holds.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ledgerline_value::{SqlError, error};

/// Under overload a request waits about this long in its socket, and as long again in our buffer.
const MAX_BACKLOG: Duration = Duration::from_millis(250);

pub struct Pressure {
    /// Connections that are past `MAX_BACKLOG`.
    behind: AtomicUsize,
    /// Fewer than this are just bulk loads on a server that has room, and are served.
    limit: usize,
}

pub struct Backlog<'a> {
    pressure: &'a Pressure,
    since: Option<Instant>,
    is_behind: bool,
}

impl Pressure {
    pub fn new(loops: usize) -> Self {
        Self { behind: AtomicUsize::new(0), limit: (loops / 2).max(2) }
    }

    pub fn backlog(&self) -> Backlog<'_> {
        Backlog { pressure: self, since: None, is_behind: false }
    }
}

impl Backlog<'_> {
    /// Notes that a read left bytes in the socket, or a turn left requests in the buffer.
    pub fn grew(&mut self, now: Instant) {
        if now - *self.since.get_or_insert(now) > MAX_BACKLOG && !self.is_behind {
            self.is_behind = true;
            self.pressure.behind.fetch_add(1, Relaxed);
        }
    }

    #[inline]
    pub fn emptied(&mut self) {
        self.since = None;
        if std::mem::take(&mut self.is_behind) {
            self.pressure.behind.fetch_sub(1, Relaxed);
        }
    }

    #[inline]
    pub fn must_refuse(&self) -> bool {
        self.is_behind && self.pressure.behind.load(Relaxed) >= self.pressure.limit
    }
}

impl Drop for Backlog<'_> {
    fn drop(&mut self) {
        self.emptied();
    }
}

pub fn refusal() -> SqlError {
    error!(INSUFFICIENT_RESOURCES, "the server is overloaded, and did not run this request")
        .with_hint("Retry after a pause.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_bulk_load_is_served_but_a_crowd_is_refused_until_it_catches_up() {
        let pressure = Pressure::new(4);
        let start = Instant::now();
        let [mut first, mut second] = [pressure.backlog(), pressure.backlog()];
        first.grew(start);
        second.grew(start);
        first.grew(start + 2 * MAX_BACKLOG);
        assert!(!first.must_refuse());
        second.grew(start + 2 * MAX_BACKLOG);
        assert!(first.must_refuse() && second.must_refuse());
        first.emptied();
        assert!(!first.must_refuse() && !second.must_refuse());
    }
}
