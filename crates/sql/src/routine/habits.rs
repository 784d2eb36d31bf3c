//! Which of a routine's statements usually run, so that a call can announce their keys as it begins.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_value::Value;

use super::fragment::Form;
use super::program::{Op, Program, Query, StepIndex};
use crate::Context;
use crate::statement::Expectations;

/// A set of the first 64 steps.
#[derive(Clone, Copy, Default)]
pub struct Steps(u64);

impl Steps {
    #[inline]
    pub fn add(&mut self, step: StepIndex) {
        self.0 |= 1_u64.checked_shl(step as u32).unwrap_or(0);
    }
}

/// The steps of the last three calls. Routines are kept by thread, so these are seldom shared.
#[derive(Default)]
pub struct Habits([AtomicU64; 3]);

impl Habits {
    pub fn note(&self, Steps(ran): Steps) {
        self.0.iter().fold(ran, |newer, calls| {
            let older = calls.load(Relaxed);
            calls.store(newer, Relaxed);
            older
        });
    }

    /// Tells the engine of the keys in the statements that two of those calls ran.
    pub fn announce(&self, cx: &mut Context, program: &Program, frame: &[Value]) {
        let [a, b, c] = self.0.each_ref().map(|calls| calls.load(Relaxed));
        let (mut usual, mut expected) = (a & b | a & c | b & c, None::<Expectations>);
        while usual != 0 {
            let step = &program.steps[usual.trailing_zeros() as usize];
            usual &= usual - 1;
            if let Op::Run { query: Query::Static(fragment), .. } = &step.op
                && let Some(Form::Plan(plan)) = fragment.compiled(cx, frame)
                && plan.is_foreseeable()
            {
                expected.get_or_insert_default().add(cx, plan, frame);
            }
        }
        expected.into_iter().for_each(|expected| expected.announce(cx));
    }
}
