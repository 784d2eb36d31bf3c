//! What a session counts while a statement runs, and how that reaches the node's totals.

use std::ops::Index;
use std::time::Instant;

use ledgerline_catalog::{DatabaseId, Oid};
use ledgerline_engine::TreeId;
use ledgerline_engine::usage::Usage;
use pg_query::NodeEnum;
use smallvec::SmallVec;

use super::totals::{DatabaseCounts, Runs, StatementKey, Totals};
use crate::session::portal::{Portal, Progress};
use crate::session::{Session, State, Statement, Tag};
use crate::statement::plan_cache::statement::Kind;

/// A session that has touched more trees than this adds to its thread's totals before it goes on.
const TALLIED_TREES: usize = 4;

/// What is counted for a table or an index. A primary key shares its table's tree.
#[derive(Clone, Copy)]
pub(crate) enum TreeEvent {
    SeqScan,
    SeqRow,
    IndexScan,
    IndexRow,
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TreeCounts([u64; TreeEvent::Delete as usize + 1]);

#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) database: DatabaseId,
    /// Whether a client has logged in. The transactions of a login, and the node's own, are not counted.
    pub(super) has_client: bool,
    trees: SmallVec<[(TreeId, TreeCounts); TALLIED_TREES]>,
    /// The rows that the client's present statement has updated or deleted, at any depth.
    pub(super) rows_changed: u64,
}

/// How things stood when a portal began to run.
pub(crate) struct Stopwatch {
    began: Instant,
    usage: Usage,
    role: Oid,
    /// False if the client is only fetching more of its rows, which is no new call.
    is_call: bool,
}

impl TreeCounts {
    #[inline]
    pub fn count(&mut self, event: TreeEvent) {
        self.0[event as usize] += 1;
    }

    #[inline]
    pub fn add(&mut self, other: &TreeCounts) {
        for (sum, count) in self.0.iter_mut().zip(other.0) {
            *sum += count;
        }
    }
}

impl Index<TreeEvent> for TreeCounts {
    type Output = u64;

    fn index(&self, event: TreeEvent) -> &u64 {
        &self.0[event as usize]
    }
}

impl State {
    /// Counts for `pg_stat_user_tables` and its kin. As in PostgreSQL, a rollback takes nothing back.
    #[inline]
    pub(crate) fn count(&mut self, tree: TreeId, event: TreeEvent, times: u64) {
        if matches!(event, TreeEvent::Update | TreeEvent::Delete) {
            self.tally.rows_changed += times;
        }
        let known = self.tally.trees.iter().position(|(known, _)| *known == tree);
        let at = known.unwrap_or_else(|| self.start_counting(tree));
        self.tally.trees[at].1.0[event as usize] += times;
    }

    fn start_counting(&mut self, tree: TreeId) -> usize {
        if self.tally.trees.len() == TALLIED_TREES {
            self.publish_tally();
        }
        self.tally.trees.push((tree, TreeCounts::default()));
        self.tally.trees.len() - 1
    }

    /// Moves the session's counts to its thread's totals.
    pub(crate) fn publish_tally(&mut self) {
        self.publish_counts(|_| {});
    }

    /// Does the same, and lets `more` add to those totals.
    #[inline]
    pub(super) fn publish_counts(&mut self, more: impl FnOnce(&mut Totals)) {
        self.node.monitor.counts.update(|totals| {
            for (tree, counts) in &self.tally.trees {
                totals.trees.entry((self.tally.database, *tree)).or_default().add(counts);
            }
            more(totals);
        });
        self.tally.trees.clear();
    }

    #[inline]
    pub(super) fn count_for_database(&mut self, count: impl FnOnce(&mut DatabaseCounts)) {
        let database = self.tally.database;
        self.publish_counts(|totals| count(totals.database(database)));
    }

    #[inline]
    pub(crate) fn count_transaction(&mut self, has_committed: bool) {
        let times = u64::from(self.tally.has_client);
        self.count_for_database(|counts| match has_committed {
            true => counts.commits += times,
            false => counts.rollbacks += times,
        });
    }
}

impl Session {
    /// Call before each run of a client's portal.
    #[inline]
    pub(crate) fn before_run(&mut self, portal: &Portal) -> Stopwatch {
        self.cx.session.tally.rows_changed = 0;
        let is_call = portal.progress == Progress::Ready || portal.is_only_bound;
        if let Some(statement) = portal.statement.as_ref().filter(|_| is_call) {
            self.log_start(statement);
        }
        Stopwatch { began: Instant::now(), usage: Usage::now(), role: self.cx.path.role, is_call }
    }

    /// Call after it, with its tag unless it failed.
    #[inline]
    pub(crate) fn after_run(
        &mut self,
        portal: &Portal,
        Stopwatch { began, usage, role, is_call }: Stopwatch,
        tag: Option<&Tag>,
        max_rows: usize,
    ) {
        let (time, mut usage) = (began.elapsed(), usage.elapsed());
        // A page that was read ahead in vain counts as used, so that a sum of hits never falls.
        usage.page_uses = usage.page_uses.max(usage.page_reads);
        let rows = match tag {
            None | Some(Tag::Empty) => None,
            Some(Tag::Counted(_, rows)) => Some(*rows),
            Some(Tag::Suspended) => Some(max_rows as u64),
            Some(Tag::Plain(_) | Tag::Other(_)) => Some(0),
        };
        // Each `EXECUTE` counts under the text of its `PREPARE`, which is therefore no call itself.
        let prepares = |it: &&Statement| {
            matches!(it.kind, Kind::Utility)
                && matches!(it.node.as_deref(), Some(NodeEnum::PrepareStmt(_)))
        };
        let success = portal.statement.as_deref().filter(|it| !prepares(it)).zip(rows);
        let arrived = self.cx.env.statement_time;
        let database = self.cx.session.tally.database;
        self.cx.session.publish_counts(|totals| {
            let counts = totals.database(database);
            counts.active_time += time;
            counts.usage += usage;
            if let Some((Statement { label, .. }, rows)) = success {
                let runs = Runs::one(time, rows, usage, arrived);
                let runs = if is_call { runs } else { runs.continuing() };
                let key = StatementKey { database, role, query_id: label.query_id };
                totals.add_runs(key, &label.normalized, runs);
            }
        });
        if let Some((statement, rows)) = success {
            self.log_end(statement, time, rows);
        }
    }
}
