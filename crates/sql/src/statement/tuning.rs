//! Planning a compiled statement again, once its tables' statistics can be read.
//!
//! Compiling cannot wait, so it plans without statistics. A statement that met a choice keeps its bound
//! form, and is planned again from that when it runs. Nothing is bound anew, so the new plan has the
//! same locks, types and meaning, and no cache of statements has to know of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_planner::{BoundStatement, Operators, TableStatistics};
use ledgerline_value::panics::{Mutex, metered};
use ledgerline_value::{Result, Value, state};

use super::Plan;
use crate::Context;

/// A statement looks at its tables' sizes in each of its first runs. Later it looks after this long,
/// or after this many runs.
const FIRST_RUNS: u64 = 16;
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const RUNS_PER_CHECK: u64 = 256;
/// After this many runs in a row for which the parameters' values changed nothing, they are ignored.
const MAX_NEEDLESS_PLANS: u32 = 8;
/// A run that costs this much is always planned for its values, since planning then takes no time to
/// speak of.
const LEAST_ALWAYS_PLANNED_COST: f64 = 20_000.0;

pub(super) struct Tuning {
    bound: BoundStatement,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    runs: u64,
    /// When the tables' sizes were last looked at, and how many analyses there had been by then.
    checked: Option<(Instant, u64)>,
    general: Option<Arc<General>>,
}

/// A plan that rests on statistics, and serves any values of the parameters.
struct General {
    /// These are weak, so that cached plans keep no sample in memory.
    statistics: Vec<Weak<TableStatistics>>,
    plan: Arc<Plan>,
    outline: u64,
    /// How many more runs are to be planned for their values, unless one of them gains by it.
    trials: Mutex<u32>,
}

impl Tuning {
    pub fn new(bound: BoundStatement) -> Box<Tuning> {
        Box::new(Tuning { bound, state: Mutex::default() })
    }

    /// Returns the plan for this run, or `None` if that is `first`, the one made without statistics.
    pub async fn choose(
        &self,
        cx: &mut Context,
        first: &Plan,
        params: &[Value],
    ) -> Result<Option<Arc<Plan>>> {
        match self.tuned(cx, first, params).await {
            // The search for a plan has a budget, and the first plan was found within it.
            Err(error) if error.state == state::STATEMENT_TOO_COMPLEX => Ok(None),
            chosen => chosen,
        }
    }

    async fn tuned(
        &self,
        cx: &mut Context,
        first: &Plan,
        params: &[Value],
    ) -> Result<Option<Arc<Plan>>> {
        let Some(general) = self.general(cx, first).await? else { return Ok(None) };
        if first.explain.is_some() {
            cx.txn.depend_on_samples();
        }
        let wants_values = *general.trials.lock() > 0 && params.len() >= first.param_types.len();
        let statistics = wants_values
            .then(|| general.statistics.iter().map(Weak::upgrade).collect::<Option<Vec<_>>>());
        let Some(statistics) = statistics.flatten() else { return Ok(Some(general.plan.clone())) };
        let (own, _) = self.plan(cx, first, &statistics, params)?;
        let (outline, cost) = own.outline();
        let mut trials = general.trials.lock();
        *trials = match outline == general.outline && cost < LEAST_ALWAYS_PLANNED_COST {
            true => trials.saturating_sub(1),
            false => MAX_NEEDLESS_PLANS,
        };
        Ok(Some(own))
    }

    async fn general(&self, cx: &mut Context, first: &Plan) -> Result<Option<Arc<General>>> {
        let (now, analyses) = (cx.now(), cx.session.node.samples.analyses());
        let known = {
            let mut state = self.state.lock();
            state.runs += 1;
            let is_recent = state
                .checked
                .is_some_and(|(time, count)| now < time + CHECK_INTERVAL && count == analyses);
            let is_due = state.runs <= FIRST_RUNS || state.runs.is_multiple_of(RUNS_PER_CHECK);
            if is_recent && !is_due && !cx.has_written_much() {
                return Ok(state.general.clone());
            }
            state.general.clone()
        };
        let general = match Box::pin(cx.statistics_of(&self.bound.tables)).await? {
            None => None,
            Some(statistics) if known.as_ref().is_some_and(|it| it.rests_on(&statistics)) => known,
            Some(statistics) => {
                let (plan, wants_values) = self.plan(cx, first, &statistics, &[])?;
                // It may outlive this session. Whoever keeps the first plan pays for about as much.
                plan.footprint.release();
                Some(Arc::new(General {
                    statistics: statistics.iter().map(Arc::downgrade).collect(),
                    outline: plan.outline().0,
                    plan,
                    trials: Mutex::new(if wants_values { MAX_NEEDLESS_PLANS } else { 0 }),
                }))
            }
        };
        let mut state = self.state.lock();
        (state.checked, state.general) = (Some((now, analyses)), general.clone());
        Ok(general)
    }

    /// Also returns whether the parameters' values might lead to a better plan.
    fn plan(
        &self,
        cx: &Context,
        first: &Plan,
        statistics: &[Arc<TableStatistics>],
        values: &[Value],
    ) -> Result<(Arc<Plan>, bool)> {
        let (Operators { writes, body, wants_values }, footprint) =
            metered(|| self.bound.plan(cx.plan_env(), statistics, values))?;
        Ok((Arc::new(first.with_operators(writes, body, footprint)), wants_values))
    }
}

impl General {
    fn rests_on(&self, statistics: &[Arc<TableStatistics>]) -> bool {
        self.statistics.iter().map(Weak::as_ptr).eq(statistics.iter().map(Arc::as_ptr))
    }
}

impl Plan {
    /// Returns a hash of its choices, and its cost.
    fn outline(&self) -> (u64, f64) {
        let sources: Vec<_> = self.sources().collect();
        (ledgerline_planner::plan::outline(&sources), sources.iter().map(|it| it.cost).sum())
    }
}
