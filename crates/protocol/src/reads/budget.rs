//! The budget for hedges: a token bucket that answered reads fill.
//!
//! When storage is overloaded every read is late. Without a budget every read would then be sent
//! twice or more, at the very time when that does the most harm.

use std::time::Duration;

use ledgerline_host::Instant;

use super::MAX_OUTSTANDING;

/// Each page that is received earns one token, so one read in this many can be hedged.
const TOKENS_PER_HEDGE: u64 = 25;
/// A database node that reads little still has to get past a storage node that is gone.
const TIME_PER_TOKEN: Duration = Duration::from_millis(2);
/// Only reads at silent nodes may use the last so many tokens. They pay for all that two nodes can
/// have outstanding.
const RESERVED_TOKENS: u64 = 2 * MAX_OUTSTANDING as u64 * TOKENS_PER_HEDGE;
const MAX_TOKENS: u64 = 2 * RESERVED_TOKENS;

pub(super) struct HedgeBudget {
    tokens: u64,
    /// The time up to which tokens have been earned.
    earned_until: Instant,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self { tokens: MAX_TOKENS, earned_until: Instant::default() }
    }
}

impl HedgeBudget {
    pub fn earn_for_read(&mut self) {
        self.tokens = MAX_TOKENS.min(self.tokens + 1);
    }

    pub fn earn_for_time(&mut self, now: Instant) {
        let earned = (now.since(self.earned_until).as_nanos() / TIME_PER_TOKEN.as_nanos()) as u64;
        if earned > 0 {
            self.tokens = MAX_TOKENS.min(self.tokens + earned);
            self.earned_until = now;
        }
    }

    /// Pays, if the budget allows, to hedge a late read at a node that is answering others.
    pub fn spend_on_slow_answer(&mut self) -> bool {
        self.spend_down_to(RESERVED_TOKENS)
    }

    pub fn spend_on_silent_node(&mut self) -> bool {
        self.spend_down_to(0)
    }

    fn spend_down_to(&mut self, floor: u64) -> bool {
        let can_pay = self.tokens >= floor + TOKENS_PER_HEDGE;
        if can_pay {
            self.tokens -= TOKENS_PER_HEDGE;
        }
        can_pay
    }
}
