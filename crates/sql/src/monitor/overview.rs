//! What `status` and the console show of a node's sessions. It has no constant of any statement.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_catalog::EngineResult;
use ledgerline_engine::Isolation;
use ledgerline_log::page::PAGE_SIZE;
use ledgerline_value::Result;
use serde::{Deserialize, Serialize};

use super::blockers::{Blocker, Watch};
use super::totals::trees_of;
use crate::session::SharedState;
use crate::statistics::views::size_to_show;

const SHOWN_STATEMENTS: usize = 10;
const SHOWN_TABLES: usize = 10;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// Sizing reads a path through every tree, so it rests this many times as long as it took.
const SIZING_RESTS: u32 = 50;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    /// Those that have taken most time in all.
    pub statements: Vec<TopStatement>,
    /// The largest, on the writer alone.
    pub tables: Vec<TableSize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopStatement {
    pub statement: String,
    pub user: String,
    pub database: String,
    pub calls: u64,
    pub rows: u64,
    pub total_ms: f64,
    pub max_ms: f64,
}

/// The engine's estimates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableSize {
    pub database: String,
    pub name: String,
    pub rows: u64,
    pub table_bytes: u64,
    pub index_bytes: u64,
}

#[derive(Default)]
pub(super) struct Sizes {
    largest: Vec<TableSize>,
    /// Whether anybody has looked since they were measured.
    is_wanted: bool,
}

impl SharedState {
    /// As of the last sample. This waits for nothing, so it works while storage is away.
    pub fn blockers(&self) -> Vec<Blocker> {
        self.monitor.blockers.lock().clone()
    }

    /// Nor does this wait. It gives the sizes that were last measured, and has them measured again.
    pub fn overview(&self) -> Overview {
        let catalog = self.catalogs.newest_cached().unwrap_or_default();
        let gathered = self.monitor.counts.gather();
        let mut all = Vec::from_iter(gathered.statements());
        all.sort_unstable_by(|a, b| b.1.runs.total_ms.total_cmp(&a.1.runs.total_ms));
        let top = all.into_iter().take(SHOWN_STATEMENTS).map(|(key, it)| TopStatement {
            statement: it.text.to_string(),
            database: catalog
                .database_with(key.database)
                .map(|it| it.name.clone())
                .unwrap_or_default(),
            user: catalog.role(key.role).map(|role| role.name.clone()).unwrap_or_default(),
            calls: it.runs.calls,
            rows: it.runs.rows,
            total_ms: it.runs.total_ms,
            max_ms: it.runs.most_ms,
        });
        let mut sizes = self.monitor.sizes.lock();
        sizes.is_wanted = self.engine.is_writer();
        let tables = if sizes.is_wanted { sizes.largest.clone() } else { Vec::new() };
        Overview { statements: top.collect(), tables }
    }

    /// Samples the lock waits, and keeps the counts within their bounds, for as long as the node runs.
    pub async fn keep_sampling(self: Arc<Self>) {
        let (monitor, mut watch) = (&self.monitor, Watch::default());
        loop {
            tokio::time::sleep(SAMPLE_EVERY).await;
            let Some(catalog) = self.catalogs.newest_cached() else { continue };
            *monitor.blockers.lock() = watch.sample(&self, &catalog);
            let catalogs =
                catalog.databases().filter_map(|it| self.catalogs_of(it.id).newest_cached());
            monitor.counts.gather().prune_trees(catalogs);
            monitor.failure_lines.report_left_out("failures");
            monitor.slow_lines.report_left_out("slow statements");
        }
    }

    /// Measures the tables while somebody looks at the overview. It may wait for storage.
    pub async fn keep_sizing(self: Arc<Self>) {
        let mut rest = SAMPLE_EVERY;
        loop {
            tokio::time::sleep(std::mem::replace(&mut rest, SAMPLE_EVERY)).await;
            if !std::mem::take(&mut self.monitor.sizes.lock().is_wanted) {
                continue;
            }
            let began = Instant::now();
            match self.largest_tables().await {
                Ok(largest) => self.monitor.sizes.lock().largest = largest,
                Err(error) => tracing::debug!(%error, "the tables could not be measured this time"),
            }
            rest = (began.elapsed() * SIZING_RESTS).clamp(SAMPLE_EVERY, 60 * SAMPLE_EVERY);
        }
    }

    async fn largest_tables(&self) -> Result<Vec<TableSize>> {
        let mut txn = self.engine.connect(0).begin(Isolation::ReadCommitted);
        let mut tables = Vec::new();
        for catalog in self.newest_catalogs(&mut txn).await? {
            for relation in catalog.user_relations() {
                let Some(table) = relation.table() else { continue };
                let own = size_to_show(txn.tree_size(table.tree).await)?;
                let mut index_pages = 0;
                for tree in trees_of(relation).skip(1).collect::<Vec<_>>() {
                    index_pages += size_to_show(txn.tree_size(tree).await)?.pages;
                }
                tables.push(TableSize {
                    database: catalog.database().name.clone(),
                    name: format!("{}.{}", catalog.schema_name(relation.schema), relation.name),
                    rows: own.rows,
                    table_bytes: own.pages * PAGE_SIZE as u64,
                    index_bytes: index_pages * PAGE_SIZE as u64,
                });
                tokio::task::yield_now().await;
            }
        }
        // A table's name may not be shown before it is durable (R2).
        txn.rollback().wait().await.sql()?;
        tables.sort_by_key(|table| Reverse(table.table_bytes + table.index_bytes));
        tables.truncate(SHOWN_TABLES);
        Ok(tables)
    }
}
