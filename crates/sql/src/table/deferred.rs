//! The checks that wait for the end of a transaction: foreign keys and constraint triggers.

use std::sync::Arc;

use ledgerline_value::{Result, Value, bail};

use super::AfterQueue;
use super::foreign_key::{Obligation, meet};
use crate::catalog::{ForeignKey, Oid, Relation, Trigger};
use crate::exec::Budget;
use crate::rows::row_bytes;
use crate::{Command, Context, routine};

#[derive(Default)]
pub struct Deferred {
    /// None is forgotten before the end, since a rollback to a savepoint can bring back a violation
    /// that was mended after it.
    pub(super) obligations: Vec<Obligation>,
    events: Vec<Event>,
    /// Positions in `events`, in the order in which they were fired.
    fired: Vec<usize>,
    budget: Option<Budget>,
    timing: Timing,
}

/// `SET CONSTRAINTS`, oldest first: a constraint, or all, and whether it is deferred.
type Timing = Vec<(Option<Oid>, bool)>;

#[derive(Clone)]
struct Event {
    table: Arc<Relation>,
    trigger: Oid,
    command: Command,
    /// The old row and the new.
    rows: [Option<Vec<Value>>; 2],
    /// How many obligations were put off before it, and so are met before it.
    follows: usize,
    is_fired: bool,
}

/// What a savepoint returns to.
pub struct DeferredMark {
    events: usize,
    fired: usize,
    timing: Timing,
}

impl Deferred {
    #[inline]
    fn is_empty(&self) -> bool {
        self.obligations.is_empty() && self.events.is_empty()
    }

    #[inline]
    pub fn end_transaction(&mut self) {
        if !self.is_empty() || !self.timing.is_empty() {
            *self = Deferred::default();
        }
    }

    pub fn mark(&self) -> DeferredMark {
        DeferredMark {
            events: self.events.len(),
            fired: self.fired.len(),
            timing: self.timing.clone(),
        }
    }

    pub fn return_to(&mut self, mark: &DeferredMark) {
        for at in self.fired.drain(mark.fired.min(self.fired.len())..) {
            self.events[at].is_fired = false;
        }
        self.events.truncate(mark.events);
        self.timing.clone_from(&mark.timing);
    }

    pub fn has_obligations_of(&self, key: Oid) -> bool {
        self.obligations.iter().any(|obligation| obligation.constraint == key)
    }

    pub fn has_events_on(&self, table: Oid) -> bool {
        self.events.iter().any(|event| !event.is_fired && event.table.oid == table)
    }

    fn is_put_off(&self, constraint: Oid, initially: bool) -> bool {
        let set = self.timing.iter().rfind(|(which, _)| which.is_none_or(|oid| oid == constraint));
        set.map_or(initially, |(_, deferred)| *deferred)
    }

    pub(super) fn defers_key(&self, key: &ForeignKey) -> bool {
        key.deferrable && self.is_put_off(key.oid, key.initially_deferred)
    }

    pub(super) fn defers_trigger(&self, trigger: &Trigger) -> bool {
        trigger
            .constraint
            .is_some_and(|it| it.deferrable && self.is_put_off(it.oid, it.initially_deferred))
    }
}

impl Context {
    pub(super) fn defer_trigger(
        &mut self,
        table: &Arc<Relation>,
        trigger: Oid,
        command: Command,
        rows: [Option<Vec<Value>>; 2],
    ) -> Result<()> {
        let bytes =
            size_of::<Event>() + rows.iter().flatten().map(|row| row_bytes(row)).sum::<usize>();
        let fresh = Budget::new(self);
        let deferred = &mut self.exec.deferred;
        deferred.events.push(Event {
            table: table.clone(),
            trigger,
            command,
            rows,
            follows: deferred.obligations.len(),
            is_fired: false,
        });
        deferred.budget.get_or_insert(fresh).require(bytes)
    }

    /// Makes the checks that were put off. Call before committing.
    pub async fn check_deferred(&mut self) -> Result<()> {
        if !self.exec.deferred.is_empty() {
            Box::pin(self.meet_deferred(false)).await?;
        }
        Ok(())
    }

    /// `SET CONSTRAINTS`; no names means `ALL`.
    pub async fn set_constraints(&mut self, names: &[&str], deferred: bool) -> Result<()> {
        let mut chosen = if names.is_empty() { vec![None] } else { Vec::new() };
        for name in names {
            let found = self.constraints_named(name);
            if found.is_empty() {
                bail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist");
            } else if deferred && found.contains(&None) {
                bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable");
            }
            chosen.extend(found.into_iter().filter(Option::is_some));
        }
        let timing = &mut self.exec.deferred.timing;
        timing.retain(|(which, _)| !chosen.contains(which));
        timing.extend(chosen.into_iter().map(|which| (which, deferred)));
        self.meet_deferred(true).await
    }

    /// Those in the first schema that has any; `None` stands for one that is not deferrable.
    fn constraints_named(&self, name: &str) -> Vec<Option<Oid>> {
        let mut found = Vec::new();
        for schema in self.path.searched() {
            for table in self
                .catalog
                .relations()
                .filter(|it| it.schema == schema)
                .filter_map(|it| it.table())
            {
                let key = table.foreign_keys.iter().find(|key| key.name == name && key.deferrable);
                let trigger =
                    table.triggers.iter().find(|it| it.name == name).and_then(|it| it.constraint);
                found.extend(trigger.map(|it| it.deferrable.then_some(it.oid)));
                found.extend(
                    table.constraint_names().any(|it| it == name).then_some(key.map(|key| key.oid)),
                );
            }
            if !found.is_empty() {
                break;
            }
        }
        found
    }

    /// A trigger may itself put off more, so this goes on until both lists are at their ends.
    async fn meet_deferred(&mut self, may_defer: bool) -> Result<()> {
        let (mut met, mut passed) = (0, 0);
        loop {
            let count = self.exec.deferred.obligations.len();
            let due = self.exec.deferred.events.get(passed).map_or(count, |event| event.follows);
            for at in std::mem::replace(&mut met, due)..due {
                let obligation = self.exec.deferred.obligations[at].clone();
                // Only checks are put off, and nothing follows a check.
                meet(self, obligation, may_defer, &mut AfterQueue::default()).await?;
                self.exec.deferred.obligations.truncate(count);
            }
            let Some(event) = self.exec.deferred.events.get(passed).cloned() else { return Ok(()) };
            let mut triggers = event.table.table().into_iter().flat_map(|table| &table.triggers);
            if let Some(trigger) = triggers.find(|trigger| trigger.oid == event.trigger)
                && !event.is_fired
                && !(may_defer && self.exec.deferred.defers_trigger(trigger))
            {
                self.exec.deferred.events[passed].is_fired = true;
                self.exec.deferred.fired.push(passed);
                let [old, new] = event.rows.each_ref().map(Option::as_deref);
                let table = (&*event.table, &event.table.row_type());
                routine::fire_trigger(self, table, trigger, event.command, old, new).await?;
            }
            passed += 1;
            self.breathe().await?;
        }
    }
}
