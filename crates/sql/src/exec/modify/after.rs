//! What follows a statement's writes: foreign keys and `AFTER` triggers.
//!
//! PostgreSQL enforces foreign keys with triggers, so the two take turns in one queue: row by row,
//! and for each row by name. A key's action is a statement too, but has no queue of its own. What
//! follows its writes joins the end of this one, so a cascade goes level by level and never nests.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_catalog::row_format::row_bytes;
use ledgerline_catalog::{ForeignKey, Oid};
use ledgerline_memory::Charge;
use ledgerline_planner::Command;
use ledgerline_planner::write_rules::TriggerRule;
use ledgerline_value::{Result, Value};

use super::foreign_key;
use super::foreign_key::Obligation;
use super::row::fire_trigger;
use crate::Context;
use crate::exec::{Packer, RowFile, Run, Unpacker};

/// How the names of PostgreSQL's triggers for foreign keys begin.
const KEY_TRIGGERS: &str = "RI_ConstraintTrigger";
/// A queue that is smaller than this is not charged to its session's memory.
const UNCHARGED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct AfterQueue {
    /// The oldest steps of a long queue, which are on disk and come before `steps`.
    overflow: Option<Box<Overflow>>,
    steps: VecDeque<Step>,
    statements: Vec<Writes>,
    /// The size of the steps that have been queued since the queue was last drained or moved to
    /// disk.
    bytes: usize,
    /// The charge for `bytes`, which is made only once that exceeds [`UNCHARGED_BYTES`].
    memory: Option<Charge>,
    /// The statement's [`crate::exec::RunState::keys_losing_parents`], which also bind its actions.
    pub keys_losing_parents: Vec<Oid>,
}

enum Step {
    Key(Obligation),
    /// An `AFTER` row trigger, with the old row and the new.
    Row(Arc<TriggerRule>, [Option<Vec<Value>>; 2]),
    /// An `AFTER` statement trigger, with the value of [`Writes::ended`] when it was queued, which
    /// is never zero. It fires only if no later write of the same kind has queued it again.
    Statement(Arc<TriggerRule>, u64),
}

impl Step {
    fn is_deferred(&self, cx: &Context) -> bool {
        match self {
            Step::Key(obligation) => obligation.is_deferred(cx),
            Step::Row(rule, _) => cx.transaction.deferred.defers_trigger(&rule.trigger),
            Step::Statement(..) => false,
        }
    }
}

/// Steps that have been moved to disk.
#[derive(Default)]
struct Overflow {
    rows: Option<Box<RowFile>>,
    taken: usize,
    /// The triggers that the stored steps refer to. Each stored row starts with its trigger's index
    /// here plus one, or with zero if it is a foreign key's step.
    rules: Vec<Arc<TriggerRule>>,
}

impl Overflow {
    fn push(&mut self, step: &Step) -> Result<()> {
        let mut row = Packer::default();
        match step {
            Step::Key(obligation) => {
                row.number(0);
                obligation.pack(&mut row);
            }
            Step::Row(rule, rows) => {
                row.number(self.number_of(rule));
                row.number(0);
                for values in rows.iter() {
                    row.list(values.as_deref());
                }
            }
            Step::Statement(rule, ended) => {
                row.number(self.number_of(rule));
                row.number(*ended);
            }
        }
        RowFile::get_or_create(&mut self.rows)?.push(&row.0)
    }

    /// Returns the positions of the steps that have not been taken.
    fn left(&self) -> Range<usize> {
        self.taken..self.rows.as_ref().map_or(0, |rows| rows.len())
    }

    fn pop(&mut self) -> Result<Option<Step>> {
        let Some(at) = self.left().next() else { return Ok(None) };
        self.taken += 1;
        self.get(at).map(Some)
    }

    fn get(&mut self, at: usize) -> Result<Step> {
        let mut row = Unpacker::new(self.rows.as_mut().expect("it has that step").get(at)?);
        let Some(position) = row.number()?.checked_sub(1) else {
            return Obligation::unpack(&mut row).map(Step::Key);
        };
        let rule = self.rules[position as usize].clone();
        Ok(match row.number()? {
            0 => Step::Row(rule, [row.list()?, row.list()?]),
            ended => Step::Statement(rule, ended),
        })
    }

    /// Does what [`AfterQueue::put_deferred_first`] says, by copying the steps to a new file.
    async fn put_deferred_first(&mut self, cx: &mut Context) -> Result<()> {
        let mut sorted = Overflow::default();
        for at in self.left() {
            let step = self.get(at)?;
            if step.is_deferred(cx) {
                sorted.push(&step)?;
            }
            cx.spend(1).await?;
        }
        if sorted.left().is_empty() {
            return Ok(());
        }
        while let Some(step) = self.pop()? {
            if !step.is_deferred(cx) {
                sorted.push(&step)?;
            }
            cx.spend(1).await?;
        }
        *self = sorted;
        Ok(())
    }

    fn number_of(&mut self, rule: &Arc<TriggerRule>) -> u64 {
        let known = self.rules.iter().rposition(|known| Arc::ptr_eq(known, rule));
        let position = known.unwrap_or_else(|| {
            self.rules.push(rule.clone());
            self.rules.len() - 1
        });
        position as u64 + 1
    }
}

/// One kind of write to one table. However many parts of a statement make it, its statement
/// triggers fire once.
struct Writes {
    table: Oid,
    event: Command,
    has_begun: bool,
    /// How many such writes have ended.
    ended: u64,
}

impl AfterQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.statements.is_empty() && self.overflow.is_none()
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

    /// Queues what these keys' children owe to a change of their parent. `new` is `None` for a delete.
    pub fn push_parent_change(
        &mut self,
        cx: &Context,
        keys: &[ForeignKey],
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        for key in keys {
            self.push_key(Obligation::to_children(key, old, new));
        }
        self.charge(cx)
    }

    /// Queues an `AFTER` row trigger. Call it for a row's triggers in the order of their names.
    /// `keys` is the index of the row's first foreign key step: a trigger whose name sorts before
    /// [`KEY_TRIGGERS`] is put in front of those.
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
        while rows.overflow.is_some()
            && let Some(step) = rows.pop()?
        {
            self.steps.push_back(step);
        }
        self.steps.append(&mut rows.steps);
        self.bytes += std::mem::take(&mut rows.bytes);
        rows.memory = None;
        self.charge(cx)
    }

    /// Charges for the queue's memory, or moves it to disk if it has grown long. Call it after
    /// queueing a row's steps.
    #[inline]
    pub(super) fn charge(&mut self, cx: &Context) -> Result<()> {
        if self.bytes > 0 && RowFile::is_due(cx, self.bytes) {
            return self.move_to_disk().map(drop);
        }
        if self.bytes > UNCHARGED_BYTES {
            self.memory.get_or_insert_with(|| cx.account().charge()).cover(self.bytes)?;
        }
        Ok(())
    }

    #[cold]
    fn move_to_disk(&mut self) -> Result<&mut Overflow> {
        let overflow = self.overflow.get_or_insert_default();
        self.steps.drain(..).try_for_each(|step| overflow.push(&step))?;
        self.bytes = 0;
        Ok(overflow)
    }

    fn pop(&mut self) -> Result<Option<Step>> {
        if let Some(overflow) = &mut self.overflow {
            match overflow.pop()? {
                Some(step) => return Ok(Some(step)),
                None => self.overflow = None,
            }
        }
        Ok(self.steps.pop_front())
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
    async fn put_deferred_first(&mut self, cx: &mut Context) -> Result<()> {
        if self.overflow.is_some() {
            return Box::pin(self.move_to_disk()?.put_deferred_first(cx)).await;
        }
        let is_deferred = |step: &Step| step.is_deferred(cx);
        if self.steps.iter().skip_while(|step| is_deferred(step)).any(is_deferred) {
            self.steps.make_contiguous().sort_by_cached_key(|step| !is_deferred(step));
        }
        Ok(())
    }

    /// Runs every step in order, including those that a foreign key's action adds meanwhile.
    pub async fn drain(&mut self, run: &mut Run<'_>) -> Result<()> {
        let mut left_in_round = 0;
        let mut defers = false;
        loop {
            if left_in_round == 0 {
                self.put_deferred_first(run.cx).await?;
                left_in_round =
                    self.steps.len() + self.overflow.as_ref().map_or(0, |it| it.left().len());
                defers = true;
            }
            let Some(step) = self.pop()? else { break };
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
                    fire_trigger(&rule, run, old.as_deref(), new.as_deref()).await?;
                    run.cx.catalog.confirm_in_place(&rule.relation)?;
                    run.cx.maybe_yield().await?;
                }
                Step::Statement(rule, ended) => {
                    if self.writes(rule.relation.oid, rule.event).ended == ended {
                        fire_trigger(&rule, run, None, None).await?;
                        run.cx.catalog.confirm_in_place(&rule.relation)?;
                    }
                }
            }
        }
        self.statements.clear();
        self.bytes = 0;
        self.memory = None;
        Ok(())
    }
}
