//! Which of a routine's statements usually run, so that a call can announce their keys as it begins.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_value::Value;

use super::fragment::Form;
use super::program::{Op, Program, Query, StepIndex};
use crate::Context;
use crate::statement::KeysToPrefetch;

/// A set of a program's steps, as a bit for each of the first 64. Later steps are not recorded.
#[derive(Clone, Copy, Default)]
pub struct Steps(u64);

impl Steps {
    #[inline]
    pub fn add(&mut self, step: StepIndex) {
        self.0 |= 1_u64.checked_shl(step as u32).unwrap_or(0);
    }
}

/// The steps that each of the last three calls ran, newest first. Each thread keeps its own
/// compiled routines, so there is seldom contention for these.
#[derive(Default)]
pub struct StepHistory([AtomicU64; 3]);

impl StepHistory {
    /// Records the steps of a call that has returned, and forgets the oldest call's.
    pub fn note(&self, Steps(ran): Steps) {
        self.0.iter().fold(ran, |newer, calls| {
            let older = calls.load(Relaxed);
            calls.store(newer, Relaxed);
            older
        });
    }

    /// Has the engine prefetch the keys of the statements that at least two of the last three calls
    /// ran, as far as the variables in `frame` determine those keys.
    pub fn announce(&self, cx: &mut Context, program: &Program, frame: &[Value]) {
        if let Some(keys) = self.usual_keys(cx, program, frame) {
            keys.announce(cx);
        }
    }

    pub fn usual_keys(
        &self,
        cx: &Context,
        program: &Program,
        frame: &[Value],
    ) -> Option<KeysToPrefetch> {
        let [a, b, c] = self.0.each_ref().map(|calls| calls.load(Relaxed));
        let mut usual = a & b | a & c | b & c;
        let mut keys: Option<KeysToPrefetch> = None;
        while usual != 0 {
            let step = &program.steps[usual.trailing_zeros() as usize];
            usual &= usual - 1;
            if let Op::Run { query: Query::Static(fragment), .. } = &step.op
                && let Some(Form::Plan(plan)) = fragment.compiled(cx, frame)
                && plan.has_keys_to_prefetch()
            {
                keys.get_or_insert_default().add(cx, plan, frame);
            }
        }
        keys
    }
}
