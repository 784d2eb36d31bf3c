//! When and where a literal such as `'2020-01-01'::timestamptz` or `'today'` was read.
//!
//! As in PostgreSQL, a prepared statement reads it when it is prepared, and a PL/pgSQL statement when
//! the session first runs it. We compile far more often than PostgreSQL does, and share the results
//! among sessions, so the first reading is kept apart from the plan.

use std::sync::Arc;

use ledgerline_value::{self as value, Cast, Result, TimeZone, Value};
use rustc_hash::FxHashMap;

use crate::PlanEnv;
use ledgerline_catalog::{Oid, Relation};
use ledgerline_value::panics::Mutex;

pub const OVER_A_DAY: i64 = 200_000_000_123;
/// A session that has more starts again.
const MAX_SITES: usize = 4096;

#[derive(Clone)]
pub struct Moment {
    zone: TimeZone,
    zone_name: String,
    day_first: bool,
    /// `None` if no literal depended on the clock.
    time: Option<i64>,
    /// The search path and what the statement named. A change to either has the literals read anew.
    schemas: Vec<Oid>,
    relations: Vec<Arc<Relation>>,
}

/// A statement or an expression of a PL/pgSQL routine, however often that is compiled.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Site {
    pub routine: u64,
    pub number: usize,
}

#[derive(Default)]
pub struct Moments {
    /// Set only within [`PlanEnv::fixing_literals`].
    reading: Mutex<Option<Reading>>,
    first: Mutex<FxHashMap<Site, Arc<Moment>>>,
    pub(crate) labels: crate::labels::Labels,
}

struct Reading {
    earlier: Option<Arc<Moment>>,
    found: Option<Arc<Moment>>,
}

/// Puts back the enclosing reading, also if a cancel unwinds the binder.
struct Restore<'a>(&'a Moments, Option<Reading>);

impl Drop for Restore<'_> {
    fn drop(&mut self) {
        *self.0.reading.lock() = self.1.take();
    }
}

impl PartialEq for Moment {
    fn eq(&self, other: &Moment) -> bool {
        (&self.zone_name, self.day_first, self.time)
            == (&other.zone_name, other.day_first, other.time)
    }
}

impl Moment {
    pub fn reads_clock(&self) -> bool {
        self.time.is_some()
    }

    fn still_holds(&self, env: PlanEnv<'_>) -> bool {
        let is_unchanged = |then: &Arc<Relation>| {
            env.catalog.relation(then.oid).is_some_and(|now| Arc::ptr_eq(now, then) || now == then)
        };
        self.schemas[..] == env.path.schemas[..] && self.relations.iter().all(is_unchanged)
    }

    /// Whether its literals would be read in the same way now.
    pub fn is_present(&self, env: &value::Context) -> bool {
        self.time.is_none_or(|time| time == env.transaction_time)
            && self.day_first == env.day_first
            && self.zone_name == env.time_zone.to_string()
    }
}

impl Moments {
    pub fn first(&self, env: PlanEnv<'_>, site: Option<Site>) -> Option<Arc<Moment>> {
        let first = self.first.lock().get(&site?).cloned();
        first.filter(|moment| moment.still_holds(env))
    }

    pub fn note_first(&self, site: Option<Site>, moment: &Option<Arc<Moment>>) {
        if let (Some(site), Some(moment)) = (site, moment) {
            let mut first = self.first.lock();
            if first.len() >= MAX_SITES {
                first.clear();
            }
            first.insert(site, moment.clone());
        }
    }

    pub fn forget(&self) {
        self.first.lock().clear();
    }
}

impl PlanEnv<'_> {
    /// Has `compile` turn such literals into constants, as of an `earlier` moment or else of now. Also
    /// gives the moment, if any literal depended on it. `uses` gives what the result names.
    pub fn fixing_literals<T>(
        &self,
        earlier: Option<Arc<Moment>>,
        uses: fn(&T) -> &[Oid],
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Option<Arc<Moment>>)> {
        let moments = self.moments;
        let earlier = earlier.filter(|moment| moment.still_holds(*self));
        let outer = moments.reading.lock().replace(Reading { earlier, found: None });
        let _restore = Restore(moments, outer);
        let compiled = compile()?;
        let mut found = moments.reading.lock().take().and_then(|reading| reading.found);
        if let Some(moment) = found.as_mut().map(Arc::make_mut) {
            let named = uses(&compiled).iter().filter_map(|oid| self.catalog.relation(*oid));
            (moment.schemas, moment.relations) =
                (self.path.schemas.to_vec(), named.cloned().collect());
        }
        Ok((compiled, found))
    }

    /// The value of such a literal. `None` outside [`PlanEnv::fixing_literals`].
    pub fn fixed_literal(&self, cast: &Cast, text: &Value) -> Result<Option<Value>> {
        let reading = &self.moments.reading;
        let known = reading.lock().as_ref().map(|it| it.found.clone().or(it.earlier.clone()));
        let Some(known) = known else { return Ok(None) };
        let mut env = self.eval.clone();
        if let Some(known) = &known {
            (env.time_zone, env.day_first) = (known.zone.clone(), known.day_first);
            env.transaction_time = known.time.unwrap_or(env.transaction_time);
        }
        let (value, time) = (cast.apply(&env, text.clone())?, env.transaction_time);
        env.transaction_time += OVER_A_DAY;
        let reads_clock = known.is_some_and(|it| it.reads_clock())
            || !cast.apply(&env, text.clone()).is_ok_and(|later| later == value);
        let (zone_name, time) = (env.time_zone.to_string(), reads_clock.then_some(time));
        if let Some(reading) = &mut *reading.lock() {
            let (zone, schemas, relations) = (env.time_zone, Vec::new(), Vec::new());
            let day_first = env.day_first;
            reading.found =
                Some(Arc::new(Moment { zone, zone_name, day_first, time, schemas, relations }));
        }
        Ok(Some(value))
    }

    /// The value of a literal that a routine assigns at `site`.
    pub fn assigned_literal(&self, site: Site, cast: &Cast, text: &Value) -> Result<Value> {
        let moments = self.moments;
        let (value, moment) = self.fixing_literals(
            moments.first(*self, Some(site)),
            |_| &[],
            || self.fixed_literal(cast, text),
        )?;
        moments.note_first(Some(site), &moment);
        Ok(value.unwrap_or_default())
    }
}
