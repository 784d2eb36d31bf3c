//! Queries that read rows by their keys. Each operator gives all its rows at once.

use futures::FutureExt;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::Purpose;
use ledgerline_planner::expr::{Expr, Scope};
use ledgerline_planner::logical::JoinKind;
use ledgerline_planner::plan::{Join, KeyRange, KeyTerm, Op, PlanNode, Scan};
use ledgerline_value::{Type, Value, key};

use super::{FAILS, Found, Halt, Machine, Outcome, Site, TOO_LARGE, at_once, bounded};
use crate::exec::{BATCH_ROWS, KeyPrefixes, Source, add_item, as_bound};
use crate::group::Reason;
use crate::group::compile::{needs_operators, routine_set};
use crate::routine::ReturnedSet;
use crate::session::TreeEvent;

impl<'c> Machine<'c> {
    /// Adds the node's rows to `out`, which is empty.
    pub(super) fn query(
        &mut self,
        node: &'c PlanNode,
        site: Site<'c, '_>,
        out: &mut Rows,
    ) -> Outcome<()> {
        let input = match &node.op {
            Op::Scan(scan) => return self.scan(scan, site, out),
            _ if needs_operators(node) => return self.run_operators(node, site, out),
            Op::Join(join) => return self.join(join, site, out),
            Op::Values(rows) => {
                return rows.iter().try_for_each(|row| self.project(row, site, &[], out));
            }
            Op::Lock { input, targets, .. } => {
                self.rehearsed_lock = targets.first().map(|target| target.mode);
                let found = self.query(input, site, out);
                self.rehearsed_lock = None;
                found?;
                return out.iter().try_for_each(|row| self.lock_sources(targets, row));
            }
            Op::Limit { input, bounds, .. } => {
                let count = bounds.count.as_ref().map(|count| self.eval(count, site, &[]));
                let count = count.transpose()?.and_then(|count| count.as_int());
                let count = usize::try_from(count.unwrap_or(i64::MAX)).map_err(|_| FAILS)?;
                if count > 0 {
                    let locked = self.locked_rows;
                    self.query(input, site, out)?;
                    self.confirm_locks_were_due(locked, out.len(), count)?;
                    out.truncate(count.min(out.len()));
                }
                return Ok(());
            }
            Op::Project(input, _) | Op::Filter(input, _) | Op::Expand { input, .. } => input,
            _ => unreachable!("no other operator is compiled"),
        };
        let mut rows = self.take_rows();
        self.query(input, site, &mut rows)?;
        for row in rows.iter() {
            match &node.op {
                Op::Project(_, exprs) => self.project(exprs, site, row, out)?,
                Op::Filter(_, condition) if !self.passes(condition, site, row)? => {}
                Op::Expand { calls, .. } if let Some((set, function)) = routine_set(calls) => {
                    let args = set.call.args.iter().map(|arg| self.eval(arg, site, row));
                    let mut args = args.collect::<Outcome<Vec<_>>>()?;
                    let mut returned = ReturnedSet::new(false);
                    self.invoke(site.callees.routine(&set.call), &mut args, Some(&mut returned))?;
                    for item in std::mem::take(&mut returned.items) {
                        let is_declared = matches!(function.returns, Type::Composite(_));
                        let item = if is_declared { as_bound(item, &set.call.ty)? } else { item };
                        row.iter().for_each(|value| out.push_value(value.clone()));
                        add_item(set, item, out)?;
                        out.end_row();
                    }
                }
                Op::Expand { calls, .. } => {
                    row.iter().for_each(|value| out.push_value(value.clone()));
                    for call in calls {
                        let item = self.eval(&call.call, site, row)?;
                        add_item(call, item, out)?;
                    }
                    out.end_row();
                }
                _ => out.push(row.iter().cloned()),
            }
        }
        self.put_rows(rows);
        Ok(())
    }

    /// Has the ordinary operators run a node that reads no table. They wait only to yield, after much work.
    fn run_operators(
        &mut self,
        node: &PlanNode,
        site: Site<'c, '_>,
        out: &mut Rows,
    ) -> Outcome<()> {
        let (mut source, mut batch) = (Source::open(node), self.take_rows());
        self.cx.transaction.work = 0;
        while source
            .pull(&mut self.run(site.params), &mut batch, BATCH_ROWS)
            .now_or_never()
            .ok_or(TOO_LARGE)??
        {
            (0..batch.len()).try_for_each(|_| self.spend())?;
            out.append(&mut batch);
        }
        self.put_rows(batch);
        Ok(())
    }

    fn join(&mut self, join: &'c Join, site: Site<'c, '_>, out: &mut Rows) -> Outcome<()> {
        let lookup = join.lookup.as_ref().ok_or(FAILS)?;
        let (mut lefts, mut rights) = (self.take_rows(), self.take_rows());
        self.query(&join.left, site, &mut lefts)?;
        let nulls = vec![Value::Null; join.right_width];
        for left in lefts.iter() {
            for &(at, id) in &lookup.params {
                self.run(site.params).set_outer(id, left[at].clone());
            }
            rights.clear();
            let locked = self.locked_rows;
            self.query(&lookup.right, site, &mut rights)?;
            if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
                self.confirm_locks_were_due(locked, rights.len(), 1)?;
            }
            match (join.kind, rights.is_empty()) {
                (JoinKind::Semi, false) | (JoinKind::Anti, true) => out.push(left.iter().cloned()),
                (JoinKind::Semi | JoinKind::Anti, _) => {}
                (JoinKind::Left, true) => out.push(left.iter().chain(&nulls).cloned()),
                _ => {
                    for right in rights.iter() {
                        self.spend()?;
                        out.push(left.iter().chain(right).cloned());
                    }
                }
            }
        }
        self.put_rows(lefts);
        self.put_rows(rights);
        Ok(())
    }

    #[inline]
    pub(super) fn project(
        &mut self,
        exprs: &'c [Expr],
        site: Site<'c, '_>,
        row: &[Value],
        out: &mut Rows,
    ) -> Outcome<()> {
        for expr in exprs {
            out.push_value(bounded(self.eval(expr, site, row)?)?);
        }
        out.end_row();
        Ok(())
    }

    fn scan(&mut self, scan: &'c Scan, site: Site<'c, '_>, out: &mut Rows) -> Outcome<()> {
        if let Some(partitions) = &scan.partitions {
            let operands = partitions.pruning.operands.iter();
            let operands = operands.map(|operand| self.eval(operand, site, &[]).map(Some));
            let operands = operands.collect::<Outcome<Vec<_>>>()?;
            let leaves = partitions.pruning.leaves(&operands, &self.cx.env);
            if leaves.len() > 1 && !partitions.order.is_empty() {
                return Err(Halt::Leave(Reason::Merge));
            }
            let mut scans = leaves.into_iter().filter_map(|leaf| partitions.scans[leaf].as_ref());
            return scans.try_for_each(|leaf| self.scan(leaf, site, out));
        }
        for (id, expr) in scan.invariants.iter() {
            let value = self.eval(expr, site, &[])?;
            self.run(site.params).set_outer(*id, value);
        }
        if scan.range.has_list() {
            let mut keys = at_once(KeyPrefixes::of(scan, &mut self.run(site.params)))?;
            while let Some(key) = keys.pop() {
                self.read_key(scan, key, site, out)?;
            }
            return Ok(());
        }
        let mut key = std::mem::take(&mut self.spare.key);
        if encode_key(&scan.range, &self.scope(site.params, &[]), &mut key)? {
            self.read_key(scan, &key, site, out)?;
        }
        self.spare.key = key;
        Ok(())
    }

    /// Adds the row that has this key in the scan's tree, if there is one and it passes the filter.
    fn read_key(
        &mut self,
        scan: &Scan,
        key: &[u8],
        site: Site<'c, '_>,
        out: &mut Rows,
    ) -> Outcome<()> {
        self.count(scan.tree, TreeEvent::IndexScan);
        let Found::Present(row) = self.find(scan.tree, key, Purpose::Read)? else { return Ok(()) };
        let decoder = &scan.decoder;
        let (_, value) = self.group.get_columns(row, decoder.columns)?.ok_or(FAILS)?;
        if !decoder.reads_index() {
            decoder.row(key, value, out)?;
        } else {
            let row_key = decoder.entry(key, value, out)?.to_vec();
            let mut value = &[][..];
            if decoder.needs_value() {
                let row = match self.find(decoder.table, &row_key, Purpose::Read)? {
                    Found::Present(row) => row,
                    Found::Absent(_) => return Err(FAILS),
                    Found::Unknown => {
                        // This drops the part of a row that the entry gave.
                        out.truncate(out.len());
                        return Ok(());
                    }
                };
                (_, value) = self.group.get_columns(row, decoder.columns)?.ok_or(FAILS)?;
            }
            decoder.row(&row_key, value, out)?;
        }
        self.count(scan.tree, TreeEvent::IndexRow);
        if let Some(filter) = &scan.filter
            && !filter.holds(&self.scope(site.params, out.last()))?
        {
            out.pop();
        }
        Ok(())
    }
}

/// Encodes a range that is one whole key. Returns false if no row can have it, because a value is null.
#[inline]
pub(super) fn encode_key(range: &KeyRange, scope: &Scope<'_>, out: &mut Vec<u8>) -> Outcome<bool> {
    out.clear();
    for (term, order) in range.equal.iter().zip(&range.orders) {
        let KeyTerm::Value(expr) = term else { return Err(FAILS) };
        match expr.eval(scope)? {
            Value::Null => return Ok(false),
            value => key::encode(out, &value, *order),
        }
    }
    Ok(true)
}
