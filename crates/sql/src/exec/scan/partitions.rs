//! Reading the leaves of a partitioned table, and moving rows between them.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::{Columns, Isolation};
use ledgerline_planner::plan::{KeyRange, KeyTerm, PartitionScans, Scan, WriteAction};
use ledgerline_planner::write_rules::{Moves, Routes, Target};
use ledgerline_value::interrupt::interruptible;
use ledgerline_value::{Result, Value, bail, error};

use super::Scanning;
use super::key_prefixes::KeyPrefixes;
use crate::exec::gather::Patience;
use crate::exec::modify::{
    fire_before_row, insert_row, may_change, move_row_out, prepare_row, route, update_row,
};
use crate::exec::sort::Merging;
use crate::exec::write::Writer;
use crate::exec::{Feed, Operator, Reader, Rest, Run, Scratch, Source};
use crate::parallel::Span;

pub(in crate::exec) struct ScanningPartitions<'p> {
    scan: &'p Scan,
    plan: &'p PartitionScans,
    /// The leaves that are still to be read, with the next one last, each with the part of it that a
    /// [`Feed::Spans`] names. `None` until they are chosen.
    pending: Option<Vec<(usize, Option<Span>)>>,
    /// The leaf that is being read, and its number.
    current: Option<(Scanning<'p>, usize)>,
    /// All the leaves at once, if their rows must be merged.
    merged: Option<Source<'p>>,
    /// Set if the scan seeks a list of keys, which is then encoded once for all the leaves.
    prefixes: Option<KeyPrefixes>,
    patience: Patience,
    rest: Option<Box<Rest>>,
}

impl<'p> ScanningPartitions<'p> {
    pub fn new(scan: &'p Scan, plan: &'p PartitionScans, feed: Feed<'_>) -> Self {
        let named = feed.spans().iter().rev().map(|span| (span.label, Some(span.clone())));
        let pending = matches!(feed, Feed::Spans(..)).then(|| named.collect());
        let patience = Patience::of(feed);
        ScanningPartitions {
            scan,
            plan,
            pending,
            current: None,
            merged: None,
            prefixes: None,
            patience,
            rest: None,
        }
    }

    fn open_next_leaf(&mut self) -> Option<(Scanning<'p>, usize)> {
        let (leaf, span) = self.pending.as_mut()?.pop()?;
        let feed = if span.is_some() { Feed::Spans(span.as_slice(), &[]) } else { Feed::Whole };
        let scan = self.plan.scans[leaf].as_ref().expect("only leaves with a scan are chosen");
        let mut scanning = Scanning::new(scan, feed);
        scanning.shared_prefixes = self.prefixes.clone();
        Some((scanning, leaf))
    }

    async fn start(&mut self, run: &mut Run<'_>) -> Result<()> {
        let PartitionScans { pruning, scans, order } = self.plan;
        // The table's own tree is dropped when a partition comes or goes, which overwrites this read.
        if run.cx.txn.isolation() == Isolation::Serializable {
            run.cx.txn.get(run.state.snapshot(), self.scan.decoder.table, &[0]).await.sql()?;
        }
        let mut operands = Vec::with_capacity(pruning.operands.len());
        for operand in &pruning.operands {
            operands.push(Some(eval!(run, operand, &[])?));
        }
        let leaves = interruptible(|| Ok(pruning.leaves(&operands, &run.cx.env)))?;
        let chosen = leaves.into_iter().rev().filter(|&leaf| scans[leaf].is_some());
        let chosen = self.pending.insert(chosen.map(|leaf| (leaf, None)).collect());
        if chosen.len() > 1 && self.scan.range.has_list() {
            self.prefixes = Some(KeyPrefixes::of(self.scan, run).await?);
        }
        if chosen.len() > 1 && !order.is_empty() {
            let leaves = std::iter::from_fn(|| self.open_next_leaf());
            let readers = leaves.map(|(leaf, _)| Reader::over(Source::of(leaf))).collect();
            self.merged = Some(Source::of(Merging::over(readers, order)));
        }
        Ok(())
    }
}

impl Operator for ScanningPartitions<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if self.pending.is_none() {
            self.start(run).await?;
        }
        if let Some(merged) = &mut self.merged {
            return merged.pull(run, out, want).await.map(drop);
        }
        loop {
            if let Some((scanning, leaf)) = &mut self.current {
                scanning.patience = self.patience;
                scanning.next(run, out, want).await?;
                self.patience = scanning.patience;
                if !out.is_empty() {
                    return Ok(());
                }
                if let Some(mut rest) = scanning.take_rest() {
                    for span in &mut rest.spans {
                        span.label = *leaf;
                    }
                    while let Some((mut scanning, leaf)) = self.open_next_leaf() {
                        Box::pin(scanning.give_up(run, leaf, &mut rest)).await?;
                    }
                    self.rest = Some(rest);
                }
            }
            self.current = self.open_next_leaf();
            if self.current.is_none() {
                return Ok(());
            }
        }
    }

    fn take_rest(&mut self) -> Option<Box<Rest>> {
        self.rest.take()
    }
}

impl<'a> Writer<'a> {
    /// Returns the leaf that would hold the row with this primary key, which has all the columns of
    /// the partition keys.
    pub(in crate::exec) async fn leaf_with_key(
        &mut self,
        run: &mut Run<'_>,
        routes: &'a Routes,
        key: &KeyRange,
    ) -> Result<Option<&'a Target>> {
        let row = &mut self.scratch.new;
        for (&id, term) in self.plan.target.layout.key.iter().zip(&key.equal) {
            row[id] = match term {
                KeyTerm::Value(value) => eval!(run, value, &[])?,
                _ => Value::Null,
            };
        }
        Ok(routes.partitions.route(&run.scope(row))?.ok().map(|leaf| &routes.leaves[leaf]))
    }

    /// Replaces the locked row in `scratch.old` by `scratch.new`, in whichever leaf that belongs.
    /// Returns false if the row was skipped. As in PostgreSQL, a move is a delete and an insert to
    /// triggers, and an update to the foreign keys that refer to the partitioned table.
    pub(in crate::exec) async fn update_or_move(
        &mut self,
        run: &mut Run<'_>,
        target: &Target,
        moves: &Moves,
    ) -> Result<bool> {
        let Scratch { writing, old, new, .. } = &mut *self.scratch;
        let old = &old[..target.layout.width];
        if !may_change(target, run, &writing.key)?
            || !fire_before_row(target, &moves.before_row, run, Some(old), Some(new)).await?
            || !may_change(target, run, &writing.key)?
        {
            return Ok(false);
        }
        let destination = route(&moves.arrivals, run, new);
        if destination.as_ref().is_ok_and(|it| it.leaf == target.leaf) {
            let stays = prepare_row(target, run, Some(old), new).await?
                && may_change(target, run, &writing.key)?;
            if stays {
                update_row(target, run, writing, old, new, Columns::ALL).await?;
            }
            return Ok(stays);
        }
        if matches!(self.plan.action, WriteAction::Insert(_)) {
            return Err(error!(FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification").with_detail(
                "The result tuple would appear in a different partition than the original tuple.",
            ));
        }
        let destination = destination?;
        let root = moves.arrivals.relation.oid;
        let is_below_root = |table| run.cx.catalog.ancestors(table).any(|it| it.oid == root);
        if moves.followers.iter().any(|key| is_below_root(key.parent)) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot move tuple across partitions when a non-root ancestor of the source \
                 partition is directly referenced in a foreign key"
            );
        }

        if !move_row_out(&moves.departure, run, writing, old).await? {
            return Ok(false);
        }
        run.take_role_for(destination);
        let arrives = prepare_row(destination, run, None, new).await?;
        if arrives {
            insert_row(destination, run, writing, new, &[], false).await?;
        }
        writing.after.push_parent_change(run.cx, &moves.followers, old, arrives.then_some(new))?;
        Ok(arrives)
    }
}
