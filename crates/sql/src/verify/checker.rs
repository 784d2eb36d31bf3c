//! The checks of one table's rows and index entries.
//!
//! An index equals its table if each row has its entry, and each entry is that of a row. Both take a
//! look-up in another tree. Those are gathered, sorted and prefetched, because on a table that is
//! larger than the cache each would otherwise wait for its own read from storage.

use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Relation};
use ledgerline_engine::{Blob, Error, KeyPrefetch, Snapshot, TreeId};
use ledgerline_planner::Command;
use ledgerline_planner::write_rules::{PARTITION_CHECK, Target};
use ledgerline_value::{Result, SqlError, Value, Volatility, state};

use super::report::{Kind, Problem, show_columns, show_key, show_row, show_value};
use crate::Context;
use crate::exec::modify::{
    Entry, EntrySums, foreign_key, index_entry, index_needs_session, row_of_entry,
};
use crate::exec::{Run, RunState};
use crate::parallel::{Span, needs_session};

/// Bounds the memory of the look-ups that wait to be made.
const MAX_PROBE_BYTES: usize = 8 << 20;
/// Ends a stretch of large rows early, so that its snapshot is not held for long.
const MAX_STRETCH_BYTES: usize = 64 << 20;
/// Ends a stretch of bad rows early, which bounds the memory of the result.
const MAX_STRETCH_PROBLEMS: usize = 1000;
/// How many look-ups have their pages asked for together.
const PREFETCH_PROBES: usize = 48;

/// A table's rules, without those that the stored rows need not meet.
pub(super) type Rules = Arc<Target>;

pub(super) struct Checker {
    pub rules: Rules,
    pub snapshot: Snapshot,
    /// With these, only the index entries that they suspect are looked up.
    pub sums: Option<Arc<EntrySums>>,
    /// The look-ups that are yet to be made. There are none between stretches.
    probes: Vec<Probe>,
    probe_bytes: usize,
    /// The same for all the look-ups so far.
    pub all_probe_bytes: usize,
    pub problems: Vec<Problem>,
    /// Rows and index entries, so far.
    pub checked: u64,
}

/// A key to look up, on behalf of the row or entry whose key is `source`.
struct Probe {
    tree: TreeId,
    key: Vec<u8>,
    source: Vec<u8>,
    seeks: Sought,
}

/// The numbers are positions in [`Target::indexes`] and [`Target::parents`].
#[derive(Clone, Copy)]
enum Sought {
    EntryOfRow { index: usize, entry: Entry },
    RowOfEntry { index: usize, entry: Entry },
    Parent { foreign_key: usize },
}

impl Probe {
    /// Brings together the look-ups of one key, and among them those for one index.
    fn order(&self) -> (TreeId, &[u8], usize) {
        let index = if let Sought::RowOfEntry { index, .. } = self.seeks { index } else { 0 };
        (self.tree, &self.key, index)
    }
}

/// The entries that one row is due in one index. They are kept from one look-up to the next, so that a row
/// with many terms is not read and taken apart for each.
#[derive(Default)]
struct DueEntries {
    index: usize,
    row_key: Vec<u8>,
    is_unique: bool,
    /// These are in order.
    keys: Vec<Vec<u8>>,
}

impl DueEntries {
    fn has(&self, entry: Entry, key: &[u8]) -> bool {
        self.is_unique == (entry == Entry::Unique)
            && self.keys.binary_search_by(|due| due[..].cmp(key)).is_ok()
    }

    fn vouches_for(&self, probe: &Probe) -> bool {
        matches!(probe.seeks, Sought::RowOfEntry { index, entry }
            if index == self.index && probe.key == self.row_key && self.has(entry, &probe.source))
    }
}

impl Checker {
    pub fn new(cx: &Context, table: &Arc<Relation>, snapshot: Snapshot) -> Result<Checker> {
        let mut bare = Relation::clone(table);
        if let Some(table) = bare.table_mut() {
            table.triggers.clear();
            table.disabled_keys.clear();
            table.checks.retain(|check| check.validated);
            table.foreign_keys.retain(|key| key.validated);
            table.indexes.retain(|index| index.valid);
        }
        let mut rules = Target::compile(cx.plan_env(), &Arc::new(bare), Command::Insert, &[])?;
        // A condition such as `expires > now()` had to be true only when the row was written.
        rules.checks.retain(|(_, condition)| condition.volatility() == Volatility::Immutable);
        // Each generated column's own expression is followed by those that explain its older rows.
        for (id, present) in std::mem::take(&mut rules.generated) {
            let former = ledgerline_planner::bind::formerly_generated(cx.plan_env(), table, id);
            rules.generated.extend([present].into_iter().chain(former).map(|value| (id, value)));
        }
        Ok(Checker::with_rules(Arc::new(rules), snapshot))
    }

    pub fn with_rules(rules: Rules, snapshot: Snapshot) -> Checker {
        let (sums, probes, problems) = Default::default();
        Checker {
            rules,
            snapshot,
            sums,
            probes,
            probe_bytes: 0,
            all_probe_bytes: 0,
            problems,
            checked: 0,
        }
    }

    pub fn needs_session(&self) -> bool {
        let Target { checks, generated, indexes, .. } = &*self.rules;
        checks.iter().any(|(_, condition)| needs_session(condition))
            || generated.iter().any(|(_, expression)| needs_session(expression))
            || indexes.iter().any(index_needs_session)
    }

    fn suspects(&self, index: TreeId, key: &[u8], value: &[u8]) -> bool {
        self.sums.as_ref().is_none_or(|sums| sums.suspects(index, key, value))
    }

    pub fn trees(&self) -> Vec<TreeId> {
        let indexes = self.rules.indexes.iter().map(|index| index.tree);
        indexes.chain([self.rules.layout.tree]).collect()
    }

    /// Checks about `entries` keys of one of [`Checker::trees`], and gives the key to go on from.
    pub async fn check_stretch(
        &mut self,
        cx: &mut Context,
        span: &Span,
        entries: usize,
    ) -> Result<Option<Vec<u8>>> {
        let tree = span.tree;
        let index = self.rules.indexes.iter().position(|index| index.tree == tree);
        let name = index.map_or(&self.rules.relation.name, |at| &self.rules.indexes[at].name);
        let name = name.clone();
        // Check the pages first. If one is bad, report it and pass over the stretch.
        let keys = (&span.low[..], span.high.as_deref());
        let stretch = cx.txn.check_pages_within(&self.snapshot, tree, keys, entries).await.sql()?;
        if let Some(page) = stretch.bad_page {
            let detail = format!("page {} was passed over: {}", page.id.0, page.fault);
            self.problems.push(Problem::new(Kind::BadPage, &name, None, detail));
            return Ok(stretch.end);
        }

        // Check each row or index entry. The stretch ends early after too many bytes or problems.
        let mut state = RunState::default();
        state.snapshot = Some(self.snapshot.clone());
        let run = &mut Run::new(cx, &[], &mut state);
        let mut end = stretch.end.into_iter().chain(span.high.clone()).min();
        let mut cursor = Span { high: end.clone(), ..span.clone() }.scan(run.cx, &self.snapshot);
        let mut bytes = 0;
        let most_problems = self.problems.len() + MAX_STRETCH_PROBLEMS;
        loop {
            let (key, value) = match cursor.next(&mut run.cx.txn).await {
                Err(cause @ Error::Corrupt(_)) => {
                    let detail = format!("some rows were passed over: {cause}");
                    self.problems.push(Problem::new(Kind::BadPage, &name, None, detail));
                    break;
                }
                next => match next.sql()? {
                    Some(next) => next,
                    None => break,
                },
            };
            if bytes > MAX_STRETCH_BYTES || self.problems.len() >= most_problems {
                end = Some(key.to_vec());
                break;
            }
            bytes += key.len() + value.len();
            self.checked += 1;
            match index {
                Some(index) => self.check_entry(index, key, value),
                None => self.check_row(run, key, value).await?,
            }
            if self.probe_bytes > MAX_PROBE_BYTES {
                self.make_probes(run).await?;
            }
            run.cx.maybe_yield().await?;
        }
        // Make the look-ups that are still waiting.
        self.make_probes(run).await?;
        Ok(end)
    }

    fn decode(&self, key: &[u8], value: &[u8]) -> Result<Vec<Value>> {
        let layout = &self.rules.layout;
        let mut row = vec![Value::Null; layout.width];
        layout.decode(key, value, &mut row)?;
        if !layout.key.is_empty() {
            let mut own_key = Vec::new();
            layout.encode_key(&row, &mut own_key);
            if own_key != key {
                return Err(SqlError::new(state::DATA_CORRUPTED, "it is under another row's key"));
            }
        }
        Ok(row)
    }

    async fn check_row(&mut self, run: &mut Run<'_>, key: &[u8], value: &[u8]) -> Result<()> {
        let row = match self.decode(key, value) {
            Ok(row) => row,
            Err(error) => {
                let table = &self.rules.relation;
                let columns = &self.rules.layout.key;
                let shown = Some(show_key(run.cx, table, columns, key));
                self.problems.push(Problem::new(Kind::BadRow, &table.name, shown, &error.message));
                return Ok(());
            }
        };
        let mut faults = self.check_values(run, &row).await?;
        faults.extend(self.seek_entries(run, key, &row).await?);
        faults.extend(self.seek_parents(run.cx, key, &row)?);
        for (kind, object, detail) in faults {
            let shown = show_row(run.cx, &self.rules.relation, &self.rules.layout.key, &row);
            self.problems.push(Problem::new(kind, &object, Some(shown), detail));
        }
        Ok(())
    }

    /// Tests the constraints that need nothing but the row.
    async fn check_values(&self, run: &mut Run<'_>, row: &[Value]) -> Result<Vec<Fault>> {
        let mut faults = Vec::new();
        let columns = &self.rules.relation.columns;
        for &id in self.rules.not_null.iter().filter(|&&id| row[id].is_null()) {
            faults.push((Kind::NotNull, columns[id].name.clone(), "it is null".to_owned()));
        }
        for (name, condition) in &self.rules.checks {
            let detail = match run.truth(condition, row).await {
                Ok(Some(false)) if name == PARTITION_CHECK => {
                    "the row is outside the bounds".to_owned()
                }
                Ok(Some(false)) => "the condition is false".to_owned(),
                Ok(_) => continue,
                Err(error) => blame_row(error)?,
            };
            let name = if name == PARTITION_CHECK { "partition constraint" } else { name };
            faults.push((Kind::Check, name.to_owned(), detail));
        }
        'columns: for expressions in self.rules.generated.chunk_by(|a, b| a.0 == b.0) {
            let (id, mut detail) = (expressions[0].0, None);
            let may_be_rounded = !columns[id].has_all_former_types;
            for (_, expression) in expressions {
                let fault = match run.eval(expression, row).await {
                    Ok(value) if value == row[id] => continue 'columns,
                    Ok(value) if may_be_rounded && is_rounding_of(&row[id], &value) => {
                        continue 'columns;
                    }
                    Ok(value) => {
                        let is = show_value(run.cx, &row[id]);
                        let should = show_value(run.cx, &value);
                        format!("it is {is}, but its expression gives {should}")
                    }
                    Err(error) => blame_row(error)?,
                };
                detail.get_or_insert(fault);
            }
            faults.extend(detail.map(|detail| (Kind::Generated, columns[id].name.clone(), detail)));
        }
        Ok(faults)
    }

    async fn seek_entries(
        &mut self,
        run: &mut Run<'_>,
        row_key: &[u8],
        row: &[Value],
    ) -> Result<Vec<Fault>> {
        let mut faults = Vec::new();
        for index in 0..self.rules.indexes.len() {
            let rule = &self.rules.indexes[index];
            let mut key = Vec::new();
            match index_entry(rule, run, row, row_key, &mut key).await {
                Ok(entry) => {
                    let tree = rule.tree;
                    for (key, value) in entry.stored(&key, row_key) {
                        if self.suspects(tree, &key, value) {
                            self.seek(
                                tree,
                                key.into(),
                                row_key,
                                Sought::EntryOfRow { index, entry },
                            );
                        }
                    }
                }
                Err(error) => {
                    faults.push((Kind::MissingEntry, rule.name.clone(), blame_row(error)?))
                }
            }
        }
        Ok(faults)
    }

    fn seek_parents(&mut self, cx: &Context, row_key: &[u8], row: &[Value]) -> Result<Vec<Fault>> {
        let mut faults = Vec::new();
        for at in 0..self.rules.parents.len() {
            let child = &*self.rules.relation;
            let key = &self.rules.parents[at];
            let parent = cx.catalog.relation(key.parent);
            let parent = parent.ok_or_else(|| SqlError::internal("a foreign key has no parent"))?;
            let place = foreign_key::reference(cx, child, key, row).and_then(|values| {
                let locate = |values: Vec<Value>| {
                    foreign_key::locate_parent(&cx.catalog, parent, key, &values)
                };
                values.map(locate).transpose()
            });
            match place {
                Ok(None) => {}
                Ok(Some(([_, tree], key))) => {
                    self.seek(tree, key, row_key, Sought::Parent { foreign_key: at });
                }
                Err(error) => faults.push((Kind::ForeignKey, key.name.clone(), blame_row(error)?)),
            }
        }
        Ok(faults)
    }

    fn check_entry(&mut self, index: usize, key: &[u8], value: &[u8]) {
        let rule = &self.rules.indexes[index];
        let Some((entry, row_key)) = row_of_entry(rule, key, value) else {
            let detail = "an entry cannot be decoded";
            return self.problems.push(Problem::new(Kind::ExtraEntry, &rule.name, None, detail));
        };
        if self.suspects(rule.tree, key, value) {
            self.seek(
                self.rules.layout.tree,
                row_key.into(),
                key,
                Sought::RowOfEntry { index, entry },
            );
        }
    }

    fn seek(&mut self, tree: TreeId, key: Vec<u8>, source: &[u8], seeks: Sought) {
        self.probe_bytes += size_of::<Probe>() + key.len() + source.len();
        self.probes.push(Probe { tree, key, source: source.into(), seeks });
    }

    async fn make_probes(&mut self, run: &mut Run<'_>) -> Result<()> {
        let mut probes = std::mem::take(&mut self.probes);
        self.all_probe_bytes += std::mem::take(&mut self.probe_bytes);
        probes.sort_unstable_by(|a, b| a.order().cmp(&b.order()));
        let mut last = DueEntries::default();
        for probes in probes.chunks(PREFETCH_PROBES) {
            prefetch(run.cx, probes);
            for probe in probes {
                if last.vouches_for(probe) {
                    continue;
                }
                let found = match run.cx.txn.get(&self.snapshot, probe.tree, &probe.key).await {
                    // The check of that tree reports its damage.
                    Err(Error::Corrupt(_)) => continue,
                    found => found.sql()?,
                };
                if let Some(fault) = self.judge(run, probe, found, &mut last).await? {
                    let row_key = match probe.seeks {
                        Sought::RowOfEntry { .. } => &probe.key,
                        _ => &probe.source,
                    };
                    let shown = self.name_row(run.cx, row_key).await?;
                    self.problems.push(Problem::new(fault.0, &fault.1, Some(shown), fault.2));
                }
                run.cx.maybe_yield().await?;
            }
        }
        Ok(())
    }

    async fn judge(
        &self,
        run: &mut Run<'_>,
        probe: &Probe,
        found: Option<Blob>,
        last: &mut DueEntries,
    ) -> Result<Option<Fault>> {
        let of_index = |index: usize, kind, detail: &str| {
            Some((kind, self.rules.indexes[index].name.clone(), detail.to_owned()))
        };
        Ok(match (probe.seeks, found) {
            (Sought::EntryOfRow { index, .. }, None) => {
                of_index(index, Kind::MissingEntry, "the index has no entry for the row")
            }
            (Sought::EntryOfRow { index, entry }, Some(holder)) => {
                let due = if entry == Entry::Unique { &probe.source[..] } else { &[] };
                if *holder == *due {
                    return Ok(None);
                }
                let other = self.read_row(run.cx, &holder).await?.unwrap_or_default();
                if !other.is_empty()
                    && self.due_entries(run, index, &holder, &other).await?.has(entry, &probe.key)
                {
                    let other = self.name_row(run.cx, &holder).await?;
                    of_index(index, Kind::Duplicate, &format!("{other} has the same unique key"))
                } else {
                    of_index(index, Kind::WrongEntry, "the row's entry leads elsewhere")
                }
            }
            (Sought::RowOfEntry { index, .. }, None) => of_index(
                index,
                Kind::ExtraEntry,
                "the index has an entry, but the row is not there",
            ),
            (Sought::RowOfEntry { index, entry }, Some(value)) => {
                // The check of the table reports a row that cannot be decoded.
                let Ok(row) = self.decode(&probe.key, &value) else { return Ok(None) };
                *last = self.due_entries(run, index, &probe.key, &row).await?;
                if last.has(entry, &probe.source) {
                    return Ok(None);
                }
                of_index(
                    index,
                    Kind::WrongEntry,
                    "the index has an entry that differs from the row",
                )
            }
            (Sought::Parent { .. }, Some(_)) => None,
            (Sought::Parent { foreign_key }, None) => {
                let key = &self.rules.parents[foreign_key];
                let row = self.read_row(run.cx, &probe.source).await?.unwrap_or_default();
                let values: Vec<_> =
                    key.columns.iter().filter_map(|&id| row.get(id).cloned()).collect();
                let shown = show_columns(run.cx, &self.rules.relation, &key.columns, &values);
                Some((Kind::ForeignKey, key.name.clone(), format!("{shown} has no parent")))
            }
        })
    }

    async fn due_entries(
        &self,
        run: &mut Run<'_>,
        index: usize,
        row_key: &[u8],
        row: &[Value],
    ) -> Result<DueEntries> {
        let mut encoded = Vec::new();
        let entry = index_entry(&self.rules.indexes[index], run, row, row_key, &mut encoded).await;
        let entry = entry.or_else(|error| blame_row(error).map(|_| Entry::Absent))?;
        let keys = entry.stored(&encoded, row_key).map(|(key, _)| key.into()).collect();
        Ok(DueEntries { index, row_key: row_key.into(), is_unique: entry == Entry::Unique, keys })
    }

    /// Reads the row with this key. Returns `None` if the row is missing or damaged.
    async fn read_row(&self, cx: &mut Context, key: &[u8]) -> Result<Option<Vec<Value>>> {
        match cx.txn.get(&self.snapshot, self.rules.layout.tree, key).await {
            Err(Error::Corrupt(_)) => Ok(None),
            value => Ok(value.sql()?.and_then(|value| self.decode(key, &value).ok())),
        }
    }

    async fn name_row(&self, cx: &mut Context, key: &[u8]) -> Result<String> {
        let table = &self.rules.relation;
        let columns = &self.rules.layout.key;
        Ok(match self.read_row(cx, key).await? {
            Some(row) => show_row(cx, table, columns, &row),
            None => show_key(cx, table, columns, key),
        })
    }
}

/// What is wrong with some row, the name of the object that it offends, and the detail.
type Fault = (Kind, String, String);

/// Whether `stored` is what a type with fewer digits made of `due`. A generated column keeps its old
/// values when it is given more, and release 0.3.0 kept no earlier type.
fn is_rounding_of(stored: &Value, due: &Value) -> bool {
    match (stored, due) {
        (Value::Numeric(number), Value::Numeric(due)) => {
            let rounded = number.trim_scale().scale().and_then(|scale| due.round(scale).ok());
            rounded.is_some_and(|it| Value::Numeric(it) == *stored)
        }
        (&Value::Float8(stored), &Value::Float8(due)) => stored == f64::from(due as f32),
        (&Value::Time(stored), &Value::Time(due))
        | (&Value::Timestamp(stored), &Value::Timestamp(due))
        | (&Value::TimestampTz(stored), &Value::TimestampTz(due)) => {
            let mut units = (1..=6).map(|digits| 10i64.pow(digits));
            units.any(|unit| stored % unit == 0 && stored.abs_diff(due) <= unit.unsigned_abs() / 2)
        }
        _ => false,
    }
}

/// Words an error that an expression raised over a row. One that says nothing of the row, such as a
/// cancel or a lack of memory, ends the check instead.
pub(super) fn blame_row(error: SqlError) -> Result<String> {
    const NOT_THE_ROWS_FAULT: [&str; 7] = ["08", "40", "53", "55", "57", "58", "72"];
    if NOT_THE_ROWS_FAULT.contains(&&error.state.as_str()[..2]) {
        return Err(error);
    }
    Ok(format!("checking it fails with {}: {}", error.state, error.message))
}

fn prefetch(cx: &mut Context, probes: &[Probe]) {
    let mut probes = probes.iter().peekable();
    while probes.peek().is_some() {
        let mut keys = Box::<KeyPrefetch>::default();
        while let Some(probe) = probes.next_if(|_| !keys.is_full()) {
            keys.add(probe.tree, &probe.key);
        }
        cx.txn.prefetch_keys(keys);
    }
}
