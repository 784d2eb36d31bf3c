//! What follows a statement's writes: foreign keys and `AFTER` triggers.
//!
//! PostgreSQL enforces foreign keys with triggers, so the two take turns in one queue: row by row,
//! and for each row by name. A key's action is a statement too, but has no queue of its own. What
//! follows its writes joins the end of this one, so a cascade goes level by level and never nests.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_memory::Charge;
use ledgerline_value::{Result, Value};

use super::foreign_key::{self, Obligation};
use super::target::TriggerRule;
use crate::catalog::Oid;
use crate::exec::Run;
use crate::rows::row_bytes;
use crate::{Command, Context};

/// How the names of PostgreSQL's triggers for foreign keys begin.
const KEY_TRIGGERS: &str = "RI_ConstraintTrigger";
/// A short queue keeps no account.
const UNCHARGED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct AfterQueue {
    steps: VecDeque<Step>,
    statements: Vec<Writes>,
    /// Of the steps that have been queued since it was last drained.
    bytes: usize,
    /// `None` while that is little.
    memory: Option<Charge>,
}

enum Step {
    Key(Obligation),
    /// With the old row and the new.
    Row(Arc<TriggerRule>, [Option<Vec<Value>>; 2]),
    /// With [`Writes::ended`] as it was. A later write of the same kind takes its place.
    Statement(Arc<TriggerRule>, u64),
}

impl Step {
    fn is_deferred(&self, cx: &Context) -> bool {
        match self {
            Step::Key(obligation) => obligation.is_deferred(cx),
            Step::Row(rule, _) => cx.exec.deferred.defers_trigger(&rule.trigger),
            Step::Statement(..) => false,
        }
    }
}

/// All of a statement's writes of one kind to one table share their statement triggers.
struct Writes {
    table: Oid,
    event: Command,
    has_begun: bool,
    ended: u64,
}

impl AfterQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.statements.is_empty()
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.steps.len()
    }

    #[inline]
    pub(super) fn buffer_bytes(&self) -> usize {
        self.steps.capacity() * size_of::<Step>()
    }

    #[inline]
    pub(super) fn push_key(&mut self, obligation: Option<Obligation>) {
        if let Some(obligation) = obligation {
            self.bytes += size_of::<Step>() + obligation.heap_bytes();
            self.steps.push_back(Step::Key(obligation));
        }
    }

    /// `keys` is where this row's foreign keys begin. A row's triggers must come in name order.
    pub(super) fn push_row(
        &mut self,
        rule: &Arc<TriggerRule>,
        rows: [Option<&[Value]>; 2],
        keys: &mut usize,
    ) {
        self.bytes += size_of::<Step>() + rows.into_iter().flatten().map(row_bytes).sum::<usize>();
        let step = Step::Row(rule.clone(), rows.map(|row| row.map(<[_]>::to_vec)));
        if rule.trigger.name.as_str() < KEY_TRIGGERS {
            self.steps.insert(*keys, step);
            *keys += 1;
        } else {
            self.steps.push_back(step);
        }
    }

    /// Moves the steps of some rows that were just written to the end of this queue.
    pub fn take_steps(&mut self, cx: &Context, rows: &mut AfterQueue) -> Result<()> {
        self.steps.append(&mut rows.steps);
        self.bytes += std::mem::take(&mut rows.bytes);
        rows.memory = None;
        self.charge(cx)
    }

    /// Call after queueing a row's steps.
    #[inline]
    pub(super) fn charge(&mut self, cx: &Context) -> Result<()> {
        if self.bytes > UNCHARGED_BYTES {
            self.memory.get_or_insert_with(|| cx.account().charge()).cover(self.bytes)?;
        }
        Ok(())
    }

    /// Whether `BEFORE` statement triggers are yet to fire for this kind of write.
    pub(super) fn begin_writes(&mut self, table: Oid, event: Command) -> bool {
        !std::mem::replace(&mut self.writes(table, event).has_begun, true)
    }

    /// Queues `AFTER` statement triggers, in place of any that this kind of write has queued.
    pub(super) fn end_writes(&mut self, table: Oid, event: Command, rules: Vec<Arc<TriggerRule>>) {
        let writes = self.writes(table, event);
        writes.ended += 1;
        let ended = writes.ended;
        self.steps.extend(rules.into_iter().map(|rule| Step::Statement(rule, ended)));
    }

    fn writes(&mut self, table: Oid, event: Command) -> &mut Writes {
        let found = self.statements.iter().position(|it| (it.table, it.event) == (table, event));
        let at = found.unwrap_or_else(|| {
            self.statements.push(Writes { table, event, has_begun: false, ended: 0 });
            self.statements.len() - 1
        });
        &mut self.statements[at]
    }

    /// As in PostgreSQL, what a statement puts off comes before anything that its triggers put off.
    fn put_deferred_first(&mut self, cx: &Context) {
        let is_deferred = |step: &Step| step.is_deferred(cx);
        if self.steps.iter().skip_while(|step| is_deferred(step)).any(is_deferred) {
            self.steps.make_contiguous().sort_by_cached_key(|step| !is_deferred(step));
        }
    }

    /// Takes every step, and those that they add.
    pub async fn drain(&mut self, run: &mut Run<'_>) -> Result<()> {
        let (mut left_in_round, mut defers) = (0, false);
        loop {
            if left_in_round == 0 {
                self.put_deferred_first(run.cx);
                (left_in_round, defers) = (self.steps.len(), true);
            }
            let Some(step) = self.steps.pop_front() else { break };
            left_in_round -= 1;
            // After the deferred steps, the rest of the round is due, whatever its triggers set.
            defers = defers && step.is_deferred(run.cx);
            match step {
                Step::Key(obligation) => {
                    foreign_key::meet(run.cx, obligation, defers, self).await?
                }
                Step::Row(rule, rows) if defers => {
                    run.cx.defer_trigger(&rule.relation, rule.trigger.oid, rule.event, rows)?;
                }
                Step::Row(rule, [old, new]) => {
                    rule.fire(run, old.as_deref(), new.as_deref()).await?;
                    run.cx.catalog.confirm_in_place(&rule.relation)?;
                    run.cx.breathe().await?;
                }
                Step::Statement(rule, ended) => {
                    if self.writes(rule.relation.oid, rule.event).ended == ended {
                        rule.fire(run, None, None).await?;
                        run.cx.catalog.confirm_in_place(&rule.relation)?;
                    }
                }
            }
        }
        self.statements.clear();
        (self.bytes, self.memory) = (0, None);
        Ok(())
    }
}
