//! Planning a compiled statement again, once its tables' statistics can be read.
//!
//! Compiling cannot wait, so it plans without statistics. A statement that met a choice keeps its bound
//! form, and is planned again from that when it runs. Nothing is bound anew, so the new plan has the
//! same locks, types and meaning, and no cache of statements has to know of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_planner::{BoundStatement, Operators, TableStatistics, ValueProbes};
use ledgerline_value::panics::{Mutex, metered};
use ledgerline_value::{Result, Value, state};
use rustc_hash::FxHashMap;

use super::Plan;
use crate::Context;
use crate::exec::{Run, RunState};

/// A statement looks at its tables' sizes in each of its first runs. Later it looks after this long,
/// or after this many runs.
const FIRST_RUNS: u64 = 16;
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const RUNS_PER_CHECK: u64 = 256;
/// After this many runs in a row for which one class of the parameters' values changed nothing, values
/// of that class are ignored.
const MAX_NEEDLESS_PLANS: u32 = 8;
/// Values of any further class are always planned for.
const MAX_CLASSES: usize = 256;
/// A run that costs this much is always planned for its values, since planning then takes no time to
/// speak of.
const LEAST_ALWAYS_PLANNED_COST: f64 = 20_000.0;
/// A statement under policies has a general plan for each of so many viewers, such as tenants. The others use
/// its first plan, until one of these has not run it for [`VIEWER_IDLE_TIME`].
const MAX_VIEWERS: usize = 16;
const VIEWER_IDLE_TIME: Duration = Duration::from_secs(1);

pub(super) struct Tuning {
    bound: BoundStatement,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    runs: u64,
    viewers: Vec<Viewer>,
}

/// The sessions to which the statement's policies show the same rows. Without policies, that is all sessions.
struct Viewer {
    /// The values of the policies' operands.
    operands: Vec<Value>,
    /// When the tables' sizes were last looked at, and how many analyses there had been by then.
    checked: (Instant, u64),
    general: Option<Arc<General>>,
}

/// A plan that rests on statistics, and serves any values of the parameters.
struct General {
    /// These are weak, so that cached plans keep no sample in memory.
    statistics: Vec<Weak<TableStatistics>>,
    tuned: Tuned,
    /// For each class of values, how many of its latest runs have gained nothing by a plan of their own.
    needless_plans: Mutex<FxHashMap<u64, u32>>,
}

struct Tuned {
    plan: Arc<Plan>,
    outline: u64,
    cost: f64,
    /// Set if the parameters' values might lead to a better plan.
    wants_values: Option<ValueProbes>,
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
        let own = self.for_values(cx, first, &general, params)?;
        Ok(Some(own.unwrap_or_else(|| general.tuned.plan.clone())))
    }

    /// Returns a plan for this run's values, unless the general plan will do.
    fn for_values(
        &self,
        cx: &Context,
        first: &Plan,
        general: &General,
        params: &[Value],
    ) -> Result<Option<Arc<Plan>>> {
        let Some(probes) = &general.tuned.wants_values else { return Ok(None) };
        let mode = cx.session.settings.get("plan_cache_mode");
        if params.len() < first.param_types.len() || mode == Some("force_generic_plan") {
            return Ok(None);
        }
        let statistics: Option<Vec<_>> = general.statistics.iter().map(Weak::upgrade).collect();
        let Some(statistics) = statistics else { return Ok(None) };
        let class = probes.class_of(&statistics, params);
        let needless = general.needless_plans.lock().get(&class).copied().unwrap_or(0);
        if needless >= MAX_NEEDLESS_PLANS && mode != Some("force_custom_plan") {
            return Ok(None);
        }
        let own = self.plan(cx, first, &statistics, params)?;
        let mut counts = general.needless_plans.lock();
        if own.outline != general.tuned.outline || own.cost >= LEAST_ALWAYS_PLANNED_COST {
            counts.remove(&class);
        } else if needless > 0 || counts.len() < MAX_CLASSES {
            counts.insert(class, needless.saturating_add(1));
        }
        Ok(Some(own.plan))
    }

    async fn general(&self, cx: &mut Context, first: &Plan) -> Result<Option<Arc<General>>> {
        let operands = match self.bound.secured.is_empty() {
            true => Some(Vec::new()),
            false => Box::pin(self.policy_operands(cx)).await?,
        };
        let Some(operands) = operands else { return Ok(None) };
        let (now, analyses) = (cx.now(), cx.session.node.samples.analyses());
        let known = {
            let mut state = self.state.lock();
            state.runs += 1;
            let is_due = state.runs <= FIRST_RUNS || state.runs.is_multiple_of(RUNS_PER_CHECK);
            match state.viewers.iter().find(|it| it.operands == operands) {
                Some(Viewer { checked: (time, count), general, .. }) => {
                    let is_recent = now < *time + CHECK_INTERVAL && *count == analyses;
                    if is_recent && !is_due && !cx.has_written_much() {
                        return Ok(general.clone());
                    }
                    general.clone()
                }
                None => {
                    state.viewers.retain(|it| now < it.checked.0 + VIEWER_IDLE_TIME);
                    if state.viewers.len() >= MAX_VIEWERS {
                        return Ok(None);
                    }
                    None
                }
            }
        };
        let statistics = Box::pin(cx.statistics_of(&self.bound.tables)).await?;
        let general = match statistics.and_then(|all| self.visible(cx, all, &operands)) {
            None => None,
            Some(statistics) if known.as_ref().is_some_and(|it| it.rests_on(&statistics)) => known,
            Some(statistics) => {
                let tuned = self.plan(cx, first, &statistics, &[])?;
                // It may outlive this session. Whoever keeps the first plan pays for about as much.
                tuned.plan.footprint.release();
                let statistics = statistics.iter().map(Arc::downgrade).collect();
                Some(Arc::new(General { statistics, tuned, needless_plans: Mutex::default() }))
            }
        };
        let viewers = &mut self.state.lock().viewers;
        viewers.retain(|it| it.operands != operands);
        if viewers.len() < MAX_VIEWERS {
            viewers.push(Viewer { operands, checked: (now, analyses), general: general.clone() });
        }
        Ok(general)
    }

    /// Computes what the policies ask of the session. Returns `None` if that fails, as for a setting that is
    /// missing, since only the statement itself may raise the error; or if a value is too large to keep.
    async fn policy_operands(&self, cx: &mut Context) -> Result<Option<Vec<Value>>> {
        const MAX_OPERAND_BYTES: usize = 1024;
        let mut values = Vec::new();
        for operand in self.bound.secured.iter().flat_map(|(_, it)| &it.operands) {
            let mut state = RunState::default();
            match Run::new(cx, &[], &mut state).eval(operand, &[]).await {
                Ok(value) if value.heap_bytes() <= MAX_OPERAND_BYTES => values.push(value),
                Err(error)
                    if matches!(error.state, state::QUERY_CANCELED | state::ADMIN_SHUTDOWN) =>
                {
                    return Err(error);
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(values))
    }

    /// Leaves out of each table's statistics the rows that its policies hide.
    fn visible(
        &self,
        cx: &Context,
        mut statistics: Vec<Arc<TableStatistics>>,
        mut operands: &[Value],
    ) -> Option<Vec<Arc<TableStatistics>>> {
        for (at, visibility) in &self.bound.secured {
            let own = operands.split_off(..visibility.operands.len())?;
            statistics[*at] = visibility.restrict(cx.plan_env(), &statistics[*at], own)?;
        }
        Some(statistics)
    }

    fn plan(
        &self,
        cx: &Context,
        first: &Plan,
        statistics: &[Arc<TableStatistics>],
        values: &[Value],
    ) -> Result<Tuned> {
        let (Operators { writes, body, wants_values, outline_of_subqueries }, footprint) =
            metered(|| self.bound.plan(cx.plan_env(), statistics, values))?;
        let plan = Arc::new(first.with_operators(writes, body, footprint));
        let (outline, cost) = plan.outline();
        Ok(Tuned { plan, outline: outline ^ outline_of_subqueries, cost, wants_values })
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
