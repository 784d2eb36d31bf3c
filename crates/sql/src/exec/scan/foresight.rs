//! Telling the engine which keys a statement will want next, so that their waits for storage overlap.
//!
//! None of this runs unless the client has been waiting for storage lately. It changes no answer, so
//! a key that cannot be worked out without waiting, or without an error, is just left out.

use std::collections::VecDeque;

use ledgerline_catalog::ColumnId;
use ledgerline_engine::{Purpose, TreeId};
use ledgerline_planner::expr::{Expr, Kind, identical};
use ledgerline_planner::plan::{Insert, KeyTerm, Op, PlanNode, Scan};
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Value, Volatility, key};

use crate::exec::Run;
use crate::exec::modify::{Entry, foreign_key, index_entry_at_once, route};
use crate::statement::MAX_KEY_TEMPLATES;

/// A statement looks at most this many rows ahead.
pub const ROWS_AHEAD: usize = 32;

/// How many of a sequence's next rows have been foreseen.
#[derive(Default)]
pub struct Foreseen(usize);

impl Foreseen {
    /// Call before each row of which `remaining` are at hand, with itself. Gives the rows to foresee
    /// now, counting from that one. A last row has nothing to overlap with.
    #[inline]
    pub fn advance(&mut self, run: &Run<'_>, remaining: usize) -> std::ops::Range<usize> {
        let (done, wanted) = (self.0, remaining.min(ROWS_AHEAD));
        let end = if wanted > 1 && run.cx.txn.expects_misses() { wanted.max(done) } else { done };
        self.0 = end.saturating_sub(1);
        done..end
    }
}

/// Foresees the read of a row or an entry, from its whole key.
pub fn foresee_read(run: &mut Run<'_>, tree: TreeId, key: &[u8]) {
    run.cx.txn.foresee(Purpose::Read, tree, key);
}

/// Foresees the table's row for an entry of the scan's index.
pub fn foresee_row_of_entry(run: &mut Run<'_>, scan: &Scan, (key, value): (&[u8], &[u8])) {
    if let Ok(row_key) = scan.decoder.row_key(key, value) {
        foresee_read(run, scan.decoder.table, row_key);
    }
}

/// Foresees the table's rows for some whole keys of the scan's index, as far as their entries have arrived.
/// Says how many keys that was.
pub fn foresee_rows_of_keys<'k>(
    run: &mut Run<'_>,
    scan: &Scan,
    keys: impl Iterator<Item = &'k Vec<u8>>,
) -> usize {
    let foresee = |key: &Vec<u8>| {
        let entry = run.cx.txn.guess(scan.tree, key)?;
        entry.inspect(|value| foresee_row_of_entry(run, scan, (key, value)));
        Some(())
    };
    keys.map_while(foresee).count()
}

/// The scan with which a plan begins, if that looks for a single key or prefix.
pub fn first_scan(mut node: &PlanNode) -> Option<&Scan> {
    let scan = loop {
        node = match &node.op {
            Op::Scan(scan) => break scan,
            Op::Filter(input, _) | Op::Project(input, _) | Op::Lock { input, .. } => input,
            _ => return None,
        }
    };
    let is_plain = |term: &KeyTerm| matches!(term, KeyTerm::Value(expr) if !expr.waits);
    let range = &scan.range;
    let is_one_place = range.low.is_none() && range.high.is_none() && !range.equal.is_empty();
    (is_one_place && range.equal.iter().all(is_plain)).then_some(scan)
}

/// Foresees the first key of a scan from [`first_scan`], for the outer row that is set.
pub fn foresee_scan(run: &mut Run<'_>, scan: &Scan) {
    let mut key = Vec::new();
    for (term, order) in scan.range.equal.iter().zip(&scan.range.orders) {
        let KeyTerm::Value(expr) = term else { return };
        let Some(value) = known(run, expr, &[]) else { return };
        key::encode(&mut key, &value, *order);
    }
    foresee_read(run, scan.tree, &key);
}

fn known(run: &Run<'_>, expr: &Expr, row: &[Value]) -> Option<Value> {
    expr.eval(&run.scope(row)).ok().filter(|value| !value.is_null())
}

/// Foresees the insert of a row, with its index entries and its parents. A null in its primary key is
/// a value that is not known yet.
pub fn foresee_insert(run: &mut Run<'_>, target: &Target, row: &[Value]) {
    let Ok(target) = route(target, run, row) else { return };
    let layout = &target.layout;
    let mut key = Vec::new();
    if !layout.key.is_empty() && layout.key.iter().all(|&id| !row[id].is_null()) {
        layout.encode_key(row, &mut key);
        run.cx.txn.foresee(Purpose::Insert, layout.tree, &key);
    }
    foresee_dependents(run, target, &key, None, Some(row));
}

/// Foresees what follows from a change of the row at `row_key`: its entries in the indexes, and the
/// parents that it comes to refer to.
pub fn foresee_dependents(
    run: &mut Run<'_>,
    target: &Target,
    row_key: &[u8],
    old: Option<&[Value]>,
    new: Option<&[Value]>,
) {
    let (mut old_key, mut new_key) = (Vec::new(), Vec::new());
    for index in &target.indexes {
        let was = old.and_then(|row| index_entry_at_once(index, run, row, row_key, &mut old_key));
        let is = new.and_then(|row| index_entry_at_once(index, run, row, row_key, &mut new_key));
        if was == is && old_key == new_key {
            continue;
        }
        // The removal of an entry asks no more of its leaf than an unchecked write does.
        let entries =
            [(was.map(|_| Purpose::UncheckedWrite), &old_key), (is.map(purpose_of), &new_key)];
        for (purpose, key) in entries {
            if let Some(purpose) = purpose {
                run.cx.txn.foresee(purpose, index.tree, key);
            }
        }
    }
    let Some(new) = new else { return };
    for key in &target.parents {
        let is_same = |old: &[Value]| key.columns.iter().all(|&id| identical(&old[id], &new[id]));
        if !old.is_some_and(is_same)
            && let Ok(Some(values)) = foreign_key::reference(run.cx, &target.relation, key, new)
            && let Some(parent) = run.cx.catalog.relation(key.parent)
            && let Ok(([_, tree], bytes)) =
                foreign_key::locate_parent(&run.cx.catalog, parent, key, &values)
        {
            run.cx.txn.foresee(Purpose::Read, tree, &bytes);
        }
    }
}

/// Foresees the addition of an entry to an index.
pub fn foresee_entry(run: &mut Run<'_>, index: TreeId, entry: Entry, key: &[u8]) {
    run.cx.txn.foresee(purpose_of(entry), index, key);
}

fn purpose_of(entry: Entry) -> Purpose {
    if entry == Entry::Unique { Purpose::Insert } else { Purpose::UncheckedWrite }
}

/// Whether an `INSERT … VALUES` has several rows, with keys that its plan does not announce.
#[inline]
pub fn has_rows_to_foresee(target: &Target, insert: &Insert) -> bool {
    insert.rows.len() > if target.has_dependents() { 1 } else { MAX_KEY_TEMPLATES }
}

/// Foresees the next rows of an `INSERT`, from those of their values that need no waiting.
#[derive(Default)]
pub struct RowsAhead {
    foreseen: Foreseen,
    /// The UUIDs that have been drawn for each foreseen row, with their columns. Unlike other volatile
    /// values, they cannot show whether they were drawn early.
    drawn: VecDeque<Vec<(ColumnId, Value)>>,
}

impl RowsAhead {
    /// Call before each row of which `remaining` are at hand. `row` gives the expressions of each of
    /// those, and their input. Returns the first one's UUIDs, if it has been foreseen.
    pub fn advance<'a>(
        &mut self,
        run: &mut Run<'_>,
        target: &Target,
        remaining: usize,
        row: impl Fn(usize) -> (&'a [Expr], &'a [Value]),
    ) -> Option<Vec<(ColumnId, Value)>> {
        for (exprs, input) in self.foreseen.advance(run, remaining).map(row) {
            let guess = |(id, expr): (ColumnId, &Expr)| {
                let is_foreseeable =
                    draws_uuid(expr) || !expr.waits && expr.volatility() != Volatility::Volatile;
                let value =
                    (is_foreseeable && is_in_a_key(target, id)).then(|| known(run, expr, input));
                value.flatten().unwrap_or_default()
            };
            let values: Vec<_> = exprs.iter().enumerate().map(guess).collect();
            foresee_insert(run, target, &values);
            let is_drawn =
                |(id, value): &(ColumnId, Value)| draws_uuid(&exprs[*id]) && !value.is_null();
            self.drawn.push_back(values.into_iter().enumerate().filter(is_drawn).collect());
        }
        self.drawn.pop_front()
    }
}

fn draws_uuid(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::Call(function) if function.name == "gen_random_uuid")
}

fn is_in_a_key(target: &Target, column: ColumnId) -> bool {
    let is_column = |part: &Expr| matches!(part.kind, Kind::Slot(id) if id == column);
    let reads_it = |expr: &Expr| expr.find(&is_column).is_some();
    target.layout.key.contains(&column)
        || target.routes.as_ref().is_some_and(|it| it.partitions.columns.contains(&column))
        || target.parents.iter().any(|key| key.columns.contains(&column))
        || (target.indexes.iter())
            .any(|index| index.keys.iter().map(|it| &it.0).chain(&index.predicate).any(reads_it))
}
