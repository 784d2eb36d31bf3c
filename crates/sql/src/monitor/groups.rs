//! What is counted of grouped calls, and the view `ledgerline_grouped_statements`.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::Oid;
use ledgerline_catalog::predefined::READ_ALL_STATS;
use ledgerline_engine::TreeId;
use ledgerline_engine::usage::Usage;

use super::tally::TreeCounts;
use super::totals::{Runs, StatementKey};
use super::{Label, TreeEvent};
use crate::Context;
use crate::group::Reason;
use crate::session::State;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

const COLUMNS: &str = "userid oid, dbid oid, queryid int8, query text, calls int8, \
    grouped_calls int8, left_calls int8, obstacle text, last_left_because text";

/// How one statement has fared in groups.
#[derive(Clone, Default)]
pub(super) struct GroupCounts {
    /// Whether a session has asked to run it in one.
    was_offered: bool,
    grouped: u64,
    left: u64,
    /// What its last compilation found that a group cannot run, and when.
    obstacle: (i64, Option<Arc<str>>),
    last_reason: Option<Reason>,
}

impl GroupCounts {
    pub fn add(&mut self, other: GroupCounts) {
        self.was_offered |= other.was_offered;
        self.grouped += other.grouped;
        self.left += other.left;
        self.obstacle = other.obstacle.max(std::mem::take(&mut self.obstacle));
        self.last_reason = other.last_reason.or(self.last_reason);
    }
}

/// One group's counts for each table and index.
#[derive(Default)]
pub(crate) struct GroupTally {
    trees: Vec<(TreeId, TreeCounts)>,
    pub transactions: u64,
}

/// One group's calls of one statement.
pub(crate) struct StatementTally<'a> {
    label: &'a Label,
    role: Oid,
    counts: GroupCounts,
    rows: u64,
    /// When the last call that was grouped began.
    began: i64,
}

impl<'a> StatementTally<'a> {
    pub fn new(label: &'a Label, role: Oid) -> Self {
        let counts = GroupCounts { was_offered: true, ..GroupCounts::default() };
        StatementTally { label, role, counts, rows: 0, began: 0 }
    }

    #[inline]
    pub fn add_grouped(&mut self, rows: u64, began: i64) {
        self.counts.grouped += 1;
        self.rows += rows;
        self.began = began;
    }

    pub fn add_left(&mut self, reason: Option<Reason>) {
        self.counts.left += 1;
        self.counts.last_reason = reason.or(self.counts.last_reason);
    }

    pub fn grouped(&self) -> u64 {
        self.counts.grouped
    }
}

impl GroupTally {
    #[inline]
    pub fn count(&mut self, tree: TreeId, event: TreeEvent) {
        let at = self.trees.iter().position(|(known, _)| *known == tree).unwrap_or_else(|| {
            self.trees.push((tree, TreeCounts::default()));
            self.trees.len() - 1
        });
        self.trees[at].1.count(event);
    }

    /// Adds a group to the node's totals. Each call that stayed has an equal share of the cost.
    pub fn publish(
        &mut self,
        state: &mut State,
        statements: &[StatementTally<'_>],
        (time, mut usage): (Duration, Usage),
    ) {
        let (database, all) =
            (state.tally.database, statements.iter().map(|it| it.grouped()).sum());
        usage.page_uses = usage.page_uses.max(usage.page_reads);
        state.publish_counts(|totals| {
            for (tree, counts) in self.trees.drain(..) {
                totals.trees.entry((database, tree)).or_default().add(&counts);
            }
            let counts = totals.database(database);
            counts.commits += std::mem::take(&mut self.transactions);
            counts.active_time += time;
            counts.usage += usage;
            for StatementTally { label, role, counts, rows, began } in statements {
                let share = |whole: u64| whole * counts.grouped / u64::max(all, 1);
                let (page_uses, page_reads) = (share(usage.page_uses), share(usage.page_reads));
                let usage = Usage { page_uses, page_reads, ..Usage::default() };
                let one = Runs::one(time / u64::max(all, 1) as u32, *rows, usage, *began);
                let key = StatementKey { database, role: *role, query_id: label.query_id };
                totals.add_grouped(
                    key,
                    &label.normalized,
                    one.times(counts.grouped),
                    counts.clone(),
                );
            }
        });
    }
}

/// Records what a statement's compilation for groups has found in their way, if anything.
pub(crate) fn note_obstacle(cx: &Context, label: &Label, obstacle: Option<&str>) {
    let (database, now) = (cx.session.tally.database, ledgerline_value::datetime::now());
    let key = StatementKey { database, role: cx.path.role, query_id: label.query_id };
    let obstacle = (now, obstacle.map(|text| super::text::shorten(text).into()));
    let counts = GroupCounts { was_offered: true, obstacle, ..GroupCounts::default() };
    let none = Runs::one(Duration::ZERO, 0, Usage::default(), now).times(0);
    let totals = &cx.session.node.monitor.counts;
    totals.update(|totals| totals.add_grouped(key, &label.normalized, none, counts));
}

pub(super) fn relation() -> SystemRelation {
    SystemRelation::new(12790, "ledgerline_grouped_statements", COLUMNS, rows).live()
}

fn rows(cx: &Context) -> Vec<Row> {
    let gathered = cx.session.node.monitor.counts.gather();
    let offered = gathered.totals.statements.iter().filter(|(_, it)| it.groups.was_offered);
    let all = Vec::from_iter(offered.map(|(key, counts)| (*key, counts.clone())));
    drop(gathered);
    let viewer = cx.session.role();
    let sees =
        |role| cx.catalog.acts_as(viewer, READ_ALL_STATS) || cx.catalog.acts_as(viewer, role);
    let shown = all.into_iter().filter(|(key, _)| sees(key.role));
    let rows = shown.map(|(StatementKey { database, role, query_id }, counts)| {
        let GroupCounts { grouped, left, obstacle: (_, obstacle), last_reason, .. } = counts.groups;
        let [calls, grouped, left] = [counts.runs.calls, grouped, left].map(|count| count as i64);
        let (text, obstacle) = (&*counts.text, obstacle.as_deref());
        row![
            role,
            database.0,
            query_id,
            text,
            calls,
            grouped,
            left,
            obstacle,
            last_reason.map(Reason::as_str)
        ]
    });
    rows.collect()
}
