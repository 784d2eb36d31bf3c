//! The checks that wait for the end of a transaction: foreign keys and constraint triggers.

use std::ops::Range;

use ledgerline_catalog::row_format::row_bytes;
use ledgerline_catalog::{Catalog, ForeignKey, Oid, Relation, Trigger};
use ledgerline_memory::Charge;
use ledgerline_planner::Command;
use ledgerline_value::{Result, Value, bail};

use super::AfterQueue;
use super::foreign_key::{Obligation, find_key, meet};
use crate::exec::{Packer, RowFile, Unpacker};
use crate::{Context, routine};

/// A transaction's deferred checks. Those of the first `entries` are in `stored`, and the rest in
/// `checks`.
#[derive(Default)]
pub struct Deferred {
    /// One for each check, in the order in which they were deferred. One that is done keeps its
    /// place, since a rollback to a savepoint can make it pending again.
    entries: Vec<Entry>,
    /// The checks of the first entries, once there have been many.
    stored: Option<Box<RowFile>>,
    /// The checks of the other entries.
    checks: Vec<Check>,
    /// The size of all that has been in `checks` since they were last moved to disk.
    bytes: usize,
    /// The distinct subjects of the entries, which refer to them by index.
    subjects: Vec<Subject>,
    /// The positions in `entries` of those that are due or done, in the order in which they fell due.
    taken: Vec<Range<usize>>,
    /// How many positions `taken` covers.
    taken_count: usize,
    memory: Option<Charge>,
    timing: Timing,
}

/// The `SET CONSTRAINTS` commands so far, oldest first. Each has a constraint, or `None` for `ALL`,
/// and whether that is deferred.
type Timing = Vec<(Option<Oid>, bool)>;

/// All that stays in memory of a check that has gone to disk.
struct Entry {
    /// A position in [`Deferred::subjects`].
    subject: u16,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Subject {
    /// The table whose row was changed.
    table: Oid,
    constraint: Constraint,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Constraint {
    Key { child: Oid, key: Oid },
    Trigger(Oid),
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
    /// A constraint trigger, with the old row and the new.
    Trigger {
        trigger: Oid,
        command: Command,
        rows: [Option<Vec<Value>>; 2],
    },
}

/// The commands that fire a constraint trigger.
const ROW_COMMANDS: [Command; 3] = [Command::Insert, Command::Update, Command::Delete];

impl Check {
    fn pack(&self) -> Packer {
        let mut row = Packer::default();
        match self {
            Check::Key(obligation) => obligation.pack(&mut row),
            Check::Trigger { trigger, command, rows } => {
                let command = ROW_COMMANDS.iter().position(|it| it == command);
                row.number((*trigger).into());
                row.number(command.expect("constraint triggers are for rows") as u64);
                for values in rows.iter() {
                    row.list(values.as_deref());
                }
            }
        }
        row
    }

    fn unpack(subject: Subject, row: &mut Unpacker) -> Result<Check> {
        if matches!(subject.constraint, Constraint::Key { .. }) {
            return Obligation::unpack(row).map(Check::Key);
        }
        let trigger = row.number()? as Oid;
        let command = ROW_COMMANDS[row.number()? as usize];
        Ok(Check::Trigger { trigger, command, rows: [row.list()?, row.list()?] })
    }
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

    pub fn mark(&self) -> DeferredMark {
        DeferredMark {
            entries: self.entries.len(),
            taken: self.taken_count,
            timing: self.timing.clone(),
        }
    }

    pub fn return_to(&mut self, mark: &DeferredMark) {
        while self.taken_count > mark.taken {
            let newest = self.taken.last_mut().expect("they are counted");
            self.entries[newest.next_back().expect("none is empty")].progress = Progress::PutOff;
            self.taken.pop_if(|range| range.start == range.end);
            self.taken_count -= 1;
        }
        self.entries.truncate(mark.entries);
        if let Some(stored) = &mut self.stored {
            stored.truncate(mark.entries);
        }
        self.checks.truncate(mark.entries - self.count_stored());
        self.timing.clone_from(&mark.timing);
    }

    pub fn has_pending_on(&self, table: Oid) -> bool {
        self.pending().any(|subject| subject.table == table)
    }

    fn pending(&self) -> impl Iterator<Item = Subject> {
        let pending = self.entries.iter().filter(|entry| entry.progress != Progress::Done);
        pending.map(|entry| self.subject_of(entry))
    }

    fn subject_of(&self, entry: &Entry) -> Subject {
        self.subjects[usize::from(entry.subject)]
    }

    /// Marks those of the entries that fall due now, and gives their positions.
    fn take_due(
        &mut self,
        among: Range<usize>,
        catalog: &Catalog,
        may_defer: bool,
    ) -> Vec<Range<usize>> {
        let mut due: Vec<Range<usize>> = Vec::new();
        for at in among {
            let entry = &self.entries[at];
            if entry.progress != Progress::PutOff || may_defer && self.defers(entry, catalog) {
                continue;
            }
            self.entries[at].progress = Progress::Due;
            self.taken_count += 1;
            match due.last_mut() {
                Some(newest) if newest.end == at => newest.end += 1,
                _ => due.push(at..at + 1),
            }
        }
        self.taken.extend_from_slice(&due);
        due
    }

    fn defers(&self, entry: &Entry, catalog: &Catalog) -> bool {
        let Subject { table, constraint } = self.subject_of(entry);
        match constraint {
            Constraint::Key { child, key } => {
                find_key(catalog, child, key).is_some_and(|key| self.defers_key(key))
            }
            Constraint::Trigger(trigger) => find_trigger(catalog, table, trigger)
                .is_some_and(|(_, trigger)| self.defers_trigger(trigger)),
        }
    }

    fn push(&mut self, table: Oid, check: Check) -> Result<()> {
        let constraint = match &check {
            Check::Key(it) => Constraint::Key { child: it.child, key: it.constraint },
            Check::Trigger { trigger, .. } => Constraint::Trigger(*trigger),
        };
        let subject = Subject { table, constraint };
        let known = self.subjects.iter().rposition(|known| *known == subject);
        let Ok(position) = u16::try_from(known.unwrap_or(self.subjects.len())) else {
            bail!(PROGRAM_LIMIT_EXCEEDED, "too many constraints are deferred in one transaction");
        };
        self.subjects.extend(known.is_none().then_some(subject));
        self.entries.push(Entry { subject: position, progress: Progress::PutOff });
        self.checks.push(check);
        Ok(())
    }

    fn count_stored(&self) -> usize {
        self.stored.as_ref().map_or(0, |stored| stored.len())
    }

    #[cold]
    fn move_to_disk(&mut self) -> Result<()> {
        let stored = RowFile::get_or_create(&mut self.stored)?;
        let before = stored.len();
        let outcome = self.checks.iter().try_for_each(|check| stored.push(&check.pack().0));
        self.checks.drain(..stored.len() - before);
        self.bytes = 0;
        outcome
    }

    /// An entry's check, with the table whose row was changed.
    fn check_at(&mut self, at: usize) -> Result<(Oid, Check)> {
        let subject = self.subject_of(&self.entries[at]);
        let count_stored = self.count_stored();
        let check = match &mut self.stored {
            Some(stored) if at < count_stored => {
                Check::unpack(subject, &mut Unpacker::new(stored.get(at)?))?
            }
            _ => self.checks[at - count_stored].clone(),
        };
        Ok((subject.table, check))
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

    /// Puts a foreign key's check off until the commit. `table` is the one whose row was changed.
    pub(super) fn defer_key(&mut self, table: Oid, obligation: Obligation) -> Result<()> {
        let bytes = obligation.heap_bytes();
        self.defer(table, Check::Key(obligation), bytes)
    }

    fn defer(&mut self, table: Oid, check: Check, heap_bytes: usize) -> Result<()> {
        let bytes = self.transaction.deferred.bytes + size_of::<Check>() + heap_bytes;
        let is_due = RowFile::is_due(self, bytes);
        let deferred = &mut self.transaction.deferred;
        let account = self.txn.client().account();
        let lists = size_of_val(&deferred.entries[..]) + size_of_val(&deferred.taken[..]);
        deferred.memory.get_or_insert_with(|| account.charge()).cover(bytes + lists)?;
        deferred.bytes = bytes;
        deferred.push(table, check)?;
        if is_due { deferred.move_to_disk() } else { Ok(()) }
    }

    /// Makes the checks that were put off. Call before committing.
    pub async fn check_deferred(&mut self) -> Result<()> {
        if !self.transaction.deferred.is_empty() {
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
            chosen.extend(
                with_copies(&self.catalog, found.into_iter().flatten().collect())
                    .into_iter()
                    .map(Some),
            );
        }
        let timing = &mut self.transaction.deferred.timing;
        timing.retain(|(which, _)| !chosen.contains(which));
        timing.extend(chosen.into_iter().map(|which| (which, deferred)));
        // With nothing put off, the transaction may not have taken its snapshot yet, and must not.
        if self.transaction.deferred.is_empty() { Ok(()) } else { self.meet_deferred(true).await }
    }

    /// Finds the constraints of this name in the first schema of the search path that has any. Each
    /// is given as its OID, or as `None` if it is not deferrable.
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
        while seen < self.transaction.deferred.entries.len() {
            let unseen = seen..self.transaction.deferred.entries.len();
            seen = unseen.end;
            let due = self.transaction.deferred.take_due(unseen, &self.catalog, may_defer);
            for at in due.into_iter().flatten() {
                self.make_check(at).await?;
                self.maybe_yield().await?;
            }
        }
        Ok(())
    }

    /// Makes the check of entry `at`, and marks it done. If its constraint has been dropped, it is
    /// only marked.
    async fn make_check(&mut self, at: usize) -> Result<()> {
        let catalog = self.catalog.clone();
        let (table, check) = self.transaction.deferred.check_at(at)?;
        self.transaction.deferred.entries[at].progress = Progress::Done;
        match check {
            // Only checks are put off, and nothing follows a check.
            Check::Key(obligation) => {
                meet(self, obligation, false, &mut AfterQueue::default()).await
            }
            Check::Trigger { trigger, command, rows } => {
                let Some((table, trigger)) = find_trigger(&catalog, table, trigger) else {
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

/// Adds the copies that partitions have of these constraints, whatever their names and schemas.
fn with_copies(catalog: &Catalog, mut constraints: Vec<Oid>) -> Vec<Oid> {
    let roots = catalog.relations().filter(|it| it.is_partitioned() && it.partition_of().is_none());
    for table in roots.flat_map(|root| catalog.partition_tree(root.oid)).filter_map(|it| it.table())
    {
        let Some(place) = &table.partition_of else { continue };
        let keys = table.foreign_keys.iter().filter_map(|key| Some((key.inherits?, key.oid)));
        let triggers = table.triggers.iter().filter_map(|copy| {
            let (_, original) = find_trigger(catalog, place.parent, copy.inherits?)?;
            Some((original.constraint?.oid, copy.constraint?.oid))
        });
        for (original, copy) in keys.chain(triggers) {
            if constraints.contains(&original) && !constraints.contains(&copy) {
                constraints.push(copy);
            }
        }
    }
    constraints
}
