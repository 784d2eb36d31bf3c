//! Which parts of a statement are planned with statistics.
//!
//! ```sql
//! UPDATE job SET state = 'running'
//! WHERE id IN (SELECT id FROM job WHERE state = 'ready' ORDER BY due LIMIT 10 FOR UPDATE SKIP LOCKED)
//! ```
//!
//! The operators above a lock decide how often it runs and how many of its rows are read, and so which rows are
//! locked. They must not change as a table grows. Those beneath it give the same rows in the same stated order
//! whichever index they use. So such a statement has statistics beneath its locks, and nowhere else.

use std::sync::Arc;

use ledgerline_value::{Result, Value, bail};

use super::estimate::Estimator;
use super::{Need, PlanNode, Planner};
use crate::expr::{ColId, Expr};
use crate::logical::{Logical, Table};
use crate::{TableStatistics, ValueProbes, Visibility};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Informed {
    Everywhere,
    BeneathLocks,
}

/// What the first plan has met that bears on the use of statistics.
#[derive(Default)]
pub(super) struct Findings {
    /// Whether statistics or the parameters' values might lead to another plan beneath some lock.
    lock_met_choice: bool,
    /// Whether some lock has another lock or a volatile call beneath it.
    lock_shuns_statistics: bool,
    /// Whether an estimate might tell of rows that a `security_barrier` view hides.
    has_barrier_view: bool,
    /// The policies' conditions, by the key of each mention of a table that has some.
    policies: Vec<(ColId, Vec<Expr>)>,
}

/// What a planner knows beneath a lock, and must not use above it.
pub(super) struct Reserved<'c> {
    estimator: Estimator<'c>,
    values: &'c [Value],
}

impl<'c> Planner<'c> {
    /// Makes a planner that knows the statistics of all the statement's tables.
    pub fn informed(
        self,
        extent: Informed,
        tables: &'c [(Arc<Table>, Arc<TableStatistics>)],
        values: &'c [Value],
    ) -> Planner<'c> {
        let estimator = Estimator::new(self.env, tables);
        match extent {
            Informed::Everywhere => Planner { estimator, values, ..self },
            Informed::BeneathLocks => {
                Planner { reserved: Some(Box::new(Reserved { estimator, values })), ..self }
            }
        }
    }

    /// Tells how much of what it has planned should be planned again with statistics, if any.
    pub fn wants_statistics(&self) -> Option<Informed> {
        let Findings { lock_met_choice, lock_shuns_statistics, has_barrier_view, .. } =
            self.findings;
        if has_barrier_view {
            None
        } else if self.shuns_statistics {
            (lock_met_choice && !lock_shuns_statistics).then_some(Informed::BeneathLocks)
        } else {
            self.met_choice.then_some(Informed::Everywhere)
        }
    }

    /// Returns what to ask of the parameters' values, if those might lead to a better plan.
    pub fn wants_values(&self) -> Option<ValueProbes> {
        self.reserved.as_ref().map_or(&self.estimator, |it| &it.estimator).missed_values.take()
    }

    /// Returns the test for each of these tables whose policies hide rows, with the table's position.
    /// `None` if some policy cannot be tested on a sample.
    pub fn visibilities(&self, tables: &[Arc<Table>]) -> Option<Vec<(usize, Visibility)>> {
        let of_table = |(key, policies): &(ColId, Vec<Expr>)| {
            let at = tables.iter().position(|table| table.key == *key)?;
            Some((at, Visibility::of(self.env, &tables[at], policies)?))
        };
        self.findings.policies.iter().map(of_table).collect()
    }

    pub(super) fn note_barrier(&mut self, barrier: &Logical) -> Result<()> {
        let secured = barrier.as_table();
        // A plan that fails with this error gives way to the first one.
        if self.estimator.has_statistics()
            && !secured.is_some_and(|(table, _)| self.estimator.knows_only_visible_rows(table))
        {
            bail!(STATEMENT_TOO_COMPLEX, "the statement's statistics have hidden rows");
        }
        match secured {
            None => self.findings.has_barrier_view = true,
            Some((table, _)) if self.findings.policies.iter().any(|it| it.0 == table.key) => {}
            Some((table, policies)) => self.findings.policies.push((table.key, policies.to_vec())),
        }
        Ok(())
    }

    /// Plans the input of a lock. Also returns the rows and the cost that the operators above the lock
    /// are to go by, which are those of the first plan.
    pub(super) fn plan_rows_to_lock(
        &mut self,
        input: &Logical,
        need: Need,
    ) -> Result<(PlanNode, [f64; 2])> {
        let need_again = self.reserved.is_some().then(|| need.clone());
        (self.shuns_statistics, self.met_choice) = (false, false);
        let first = self.plan(input, need)?;
        self.findings.lock_met_choice |= self.met_choice;
        self.findings.lock_shuns_statistics |= self.shuns_statistics;
        self.shuns_statistics = true;

        let estimate = [first.rows, first.cost];
        let Some((need, mut reserved)) = need_again.zip(self.reserved.take()) else {
            return Ok((first, estimate));
        };
        self.exchange(&mut reserved);
        let informed = self.plan(input, need);
        self.exchange(&mut reserved);
        self.reserved = Some(reserved);
        // A join above the lock chooses its method by whether the rows are in order.
        Ok(match informed? {
            informed if first.ordered && !informed.ordered => (first, estimate),
            informed => (PlanNode { ordered: first.ordered, ..informed }, estimate),
        })
    }

    fn exchange(&mut self, reserved: &mut Reserved<'c>) {
        std::mem::swap(&mut self.estimator, &mut reserved.estimator);
        std::mem::swap(&mut self.values, &mut reserved.values);
    }
}
