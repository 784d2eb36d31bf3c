//! The checks that wait for the end of a transaction: foreign keys and constraint triggers.

use std::ops::Range;

use ledgerline_memory::Charge;
use ledgerline_value::{Result, Value, bail};

use super::AfterQueue;
use super::foreign_key::{Obligation, meet};
use crate::catalog::{Catalog, ForeignKey, Oid, Relation, Trigger};
use crate::rows::row_bytes;
use crate::{Command, Context, routine};

#[derive(Default)]
pub struct Deferred {
    /// In the order in which they were put off. One that is done keeps its place, since a rollback
    /// to a savepoint can make it pending again.
    entries: Vec<Entry>,
    /// The positions in `entries` of those that are due or done, in the order in which they fell due.
    taken: Vec<usize>,
    /// Of all the entries that there have been.
    bytes: usize,
    memory: Option<Charge>,
    timing: Timing,
}

/// `SET CONSTRAINTS`, oldest first: a constraint, or all, and whether it is deferred.
type Timing = Vec<(Option<Oid>, bool)>;

struct Entry {
    /// The table whose row was changed.
    table: Oid,
    check: Check,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    PutOff,
    /// In a batch that is being run, where a trigger's `SET CONSTRAINTS` can neither hasten nor delay it.
    Due,
    Done,
}

#[derive(Clone)]
enum Check {
    Key(Obligation),
    /// With the old row and the new.
    Trigger {
        trigger: Oid,
        command: Command,
        rows: [Option<Vec<Value>>; 2],
    },
}

/// What a savepoint returns to.
pub struct DeferredMark {
    entries: usize,
    taken: usize,
    timing: Timing,
}

impl Deferred {
    #[inline]
    fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn end_transaction(&mut self) {
        if !self.is_empty() || !self.timing.is_empty() {
            *self = Deferred::default();
        }
    }

    pub fn mark(&self) -> DeferredMark {
        DeferredMark {
            entries: self.entries.len(),
            taken: self.taken.len(),
            timing: self.timing.clone(),
        }
    }

    pub fn return_to(&mut self, mark: &DeferredMark) {
        for at in self.taken.drain(mark.taken.min(self.taken.len())..) {
            self.entries[at].progress = Progress::PutOff;
        }
        self.entries.truncate(mark.entries);
        self.timing.clone_from(&mark.timing);
    }

    pub fn has_pending_on(&self, table: Oid) -> bool {
        self.pending().any(|entry| entry.table == table)
    }

    fn pending(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.progress != Progress::Done)
    }

    /// Marks those of the entries that fall due now, and gives their places in `taken`.
    fn take_due(
        &mut self,
        among: Range<usize>,
        catalog: &Catalog,
        may_defer: bool,
    ) -> Range<usize> {
        let first = self.taken.len();
        for at in among {
            let entry = &self.entries[at];
            if entry.progress == Progress::PutOff && !(may_defer && self.defers(entry, catalog)) {
                self.entries[at].progress = Progress::Due;
                self.taken.push(at);
            }
        }
        first..self.taken.len()
    }

    fn defers(&self, entry: &Entry, catalog: &Catalog) -> bool {
        match &entry.check {
            Check::Key(obligation) => {
                obligation.key(catalog).is_some_and(|key| self.defers_key(key))
            }
            Check::Trigger { trigger, .. } => find_trigger(catalog, entry.table, *trigger)
                .is_some_and(|(_, trigger)| self.defers_trigger(trigger)),
        }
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
        table: &Relation,
        trigger: Oid,
        command: Command,
        rows: [Option<Vec<Value>>; 2],
    ) -> Result<()> {
        self.require_unrestricted("fire deferred trigger")?;
        let bytes = rows.iter().flatten().map(|row| row_bytes(row)).sum();
        self.defer(table.oid, Check::Trigger { trigger, command, rows }, bytes)
    }

    /// `table` is the one whose row was changed.
    pub(super) fn defer_key(&mut self, table: Oid, obligation: Obligation) -> Result<()> {
        let bytes = obligation.heap_bytes();
        self.defer(table, Check::Key(obligation), bytes)
    }

    fn defer(&mut self, table: Oid, check: Check, heap_bytes: usize) -> Result<()> {
        let (deferred, account) = (&mut self.exec.deferred, self.txn.client().account());
        let bytes = deferred.bytes + size_of::<Entry>() + heap_bytes;
        deferred.memory.get_or_insert_with(|| account.charge()).cover(bytes)?;
        deferred.bytes = bytes;
        deferred.entries.push(Entry { table, check, progress: Progress::PutOff });
        Ok(())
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
        // With nothing put off, the transaction may not have taken its snapshot yet, and must not.
        if self.exec.deferred.is_empty() { Ok(()) } else { self.meet_deferred(true).await }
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

    /// Makes the pending checks or, if `may_defer`, those whose constraints are not deferred now. A
    /// trigger may itself put off more, so this goes on in batches to the end of a growing list.
    async fn meet_deferred(&mut self, may_defer: bool) -> Result<()> {
        // A trigger's function may have been replaced since the last statement.
        self.refresh_catalog().await?;
        let mut seen = 0;
        while seen < self.exec.deferred.entries.len() {
            let unseen = seen..self.exec.deferred.entries.len();
            seen = unseen.end;
            for place in self.exec.deferred.take_due(unseen, &self.catalog, may_defer) {
                self.make_check(self.exec.deferred.taken[place]).await?;
                self.breathe().await?;
            }
            self.breathe().await?;
        }
        Ok(())
    }

    /// A check whose constraint has been dropped is done, with nothing to do.
    async fn make_check(&mut self, at: usize) -> Result<()> {
        let (catalog, entry) = (self.catalog.clone(), &mut self.exec.deferred.entries[at]);
        entry.progress = Progress::Done;
        match entry.check.clone() {
            // Only checks are put off, and nothing follows a check.
            Check::Key(obligation) => {
                meet(self, obligation, false, &mut AfterQueue::default()).await
            }
            Check::Trigger { trigger, command, rows } => {
                let Some((table, trigger)) = find_trigger(&catalog, entry.table, trigger) else {
                    return Ok(());
                };
                let [old, new] = rows.each_ref().map(Option::as_deref);
                let table = (table, &table.row_type());
                routine::fire_trigger(self, table, trigger, command, old, new, None).await.map(drop)
            }
        }
    }
}

fn find_trigger(catalog: &Catalog, table: Oid, trigger: Oid) -> Option<(&Relation, &Trigger)> {
    let table = catalog.relation(table)?;
    Some((table, table.table()?.triggers.iter().find(|it| it.oid == trigger)?))
}
