//! Times the stages of a commit that belong to its connection, for a sample of requests.

use std::cell::Cell;
use std::time::Instant;

use ledgerline_host::{Histogram, Metrics, STAGE_SAMPLE, Stage};

thread_local! {
    static REQUESTS: Cell<u64> = const { Cell::new(0) };
}

pub struct StageTimes {
    pub execution: Histogram,
    pub waking: Histogram,
    pub reply: Histogram,
}

impl StageTimes {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            execution: Stage::Execution.histogram(metrics),
            waking: Stage::Waking.histogram(metrics),
            reply: Stage::Reply.histogram(metrics),
        }
    }
}

/// Call as a request begins. Gives the time if the request is in the sample.
#[inline]
pub fn sample_request() -> Option<Instant> {
    let earlier = REQUESTS.replace(REQUESTS.get() + 1);
    earlier.is_multiple_of(STAGE_SAMPLE).then(Instant::now)
}
