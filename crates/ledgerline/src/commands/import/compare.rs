//! Comparing both sides row for row, while the source stays in use.
//!
//! A temporary slot gives a snapshot of the source together with its position, and the subscription is
//! stopped exactly there. Rows are hashed into buckets, so neither side sorts and little is held here.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use ledgerline_source::{Connection, Mode};
use ledgerline_value::builtin::quote_literal;
use xxhash_rust::xxh3::xxh3_128;

use super::Import;
use super::inventory::Table;
use super::sides::{Side, explain};

const TABLES_AT_ONCE: usize = 8;
const BUCKETS: usize = 1 << 16;
/// The rows of so many differing buckets are read again and held, and so many of them are shown.
const SHOWN: usize = 10;
const SHOWN_LETTERS: usize = 200;
/// A table that the source keeps emptying is compared so many times.
const ROUNDS: usize = 10;

/// Leaves the subscription stopped.
pub async fn run(import: &mut Import, tables: &[Table]) -> anyhow::Result<()> {
    let (mut waiting, mut rows): (Vec<_>, _) = (tables.iter().collect(), 0);
    for _ in 0..ROUNDS {
        let before = files(&mut import.source, &waiting).await?;
        let counts = compare_now(import, &waiting).await?;
        let after = files(&mut import.source, &waiting).await?;
        rows += counts.values().sum::<u64>();
        waiting.retain(|table| !counts.contains_key(&*table.name));
        if waiting.is_empty() {
            say!("Both sides have the same {} rows in {} tables.", HumanCount(rows), tables.len());
            return Ok(());
        }
        // PostgreSQL shows a table as empty to a snapshot from before it was truncated.
        ensure!(
            waiting.iter().all(|table| before.get(&table.name) != after.get(&table.name)),
            "{} tables differ, so the source stays in use",
            waiting.len()
        );
        say!("The source has emptied those tables meanwhile, so they are compared again.");
    }
    bail!("the source empties {} faster than it can be compared", waiting[0].name)
}

/// Returns each table's file, which `TRUNCATE` replaces.
async fn files(source: &mut Side, tables: &[&Table]) -> anyhow::Result<BTreeMap<String, String>> {
    let names: Vec<_> = tables.iter().map(|table| quote_literal(&table.name)).collect();
    let sql = format!(
        "SELECT name, pg_relation_filenode(name::regclass) FROM unnest(ARRAY[{}]::text[]) name",
        names.join(", ")
    );
    Ok(source.query(&sql).await?.into_iter().map(|[name, file]| (name, file)).collect())
}

/// Returns the tables that are the same, each with its number of rows.
async fn compare_now<'t>(
    import: &mut Import,
    tables: &[&'t Table],
) -> anyhow::Result<BTreeMap<&'t str, u64>> {
    // It must not pass the snapshot's position before that is known.
    import.alter_subscription(super::HALT).await?;
    let create = format!(
        "CREATE_REPLICATION_SLOT {}_{:08x} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
        import.slot,
        // An interrupted run's slot may still be waiting for the source's transactions.
        rand::random::<u32>()
    );
    let mut exporter =
        Connection::open(&import.source.info, Mode::Replication).await.map_err(explain)?;
    let [_, position, snapshot, _] = exporter.query_one(&create).await.map_err(explain)?;
    import.alter_subscription(&format!("SET (stop_lsn = '{position}')")).await?;
    import.reach(&position).await?;
    compare_tables(&import.source, Some(&snapshot), &import.target, tables).await
}

/// Fails unless the two sides have the same rows. Neither may be taking writes.
pub async fn at_rest(source: &Side, target: &Side, tables: &[Table]) -> anyhow::Result<()> {
    let counts = compare_tables(source, None, target, &Vec::from_iter(tables)).await?;
    ensure!(
        counts.len() == tables.len(),
        "{} tables differ, so the source stays closed",
        tables.len() - counts.len()
    );
    let rows = HumanCount(counts.values().sum());
    say!("Both sides have the same {rows} rows in {} tables.", tables.len());
    Ok(())
}

/// Returns the tables that are the same, each with its number of rows. The source's are read in `snapshot`.
async fn compare_tables<'t>(
    source: &Side,
    snapshot: Option<&str>,
    target: &Side,
    tables: &[&'t Table],
) -> anyhow::Result<BTreeMap<&'t str, u64>> {
    let compare = async |Table { name, columns }: &'t Table| {
        let copy = format!("COPY (SELECT {columns} FROM ONLY {name}) TO STDOUT");
        let theirs = Reader { side: source.another(), snapshot, copy: &copy };
        let ours = Reader { side: target.another(), snapshot: None, copy: &copy };
        let rows =
            compare_table(name, theirs, ours).await.with_context(|| format!("table {name}"))?;
        anyhow::Ok(rows.map(|rows| (name.as_str(), rows)))
    };
    let counts = stream::iter(tables.iter().copied()).map(compare).buffer_unordered(TABLES_AT_ONCE);
    Ok(counts.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Returns the number of rows if they are the same, and otherwise prints some that are not.
async fn compare_table(
    name: &str,
    mut theirs: Reader<'_>,
    mut ours: Reader<'_>,
) -> anyhow::Result<Option<u64>> {
    let (their_sums, our_sums) = tokio::try_join!(theirs.sums(), ours.sums())?;
    let differing = (0..BUCKETS).filter(|&at| their_sums[at] != our_sums[at]);
    let differing: Vec<_> = differing.take(SHOWN).collect();
    if differing.is_empty() {
        return Ok(Some(our_sums.iter().map(|(rows, _)| rows).sum()));
    }
    let (theirs, ours) = tokio::try_join!(theirs.rows_in(&differing), ours.rows_in(&differing))?;
    ensure!(theirs != ours, "it is being written to in Ledgerline");
    for (side, rows, others) in [("the source", &theirs, &ours), ("Ledgerline", &ours, &theirs)] {
        for (row, _) in
            rows.iter().filter(|(row, count)| others.get(*row) < Some(count)).take(SHOWN)
        {
            say!(
                "{name}: only {side} has {:.SHOWN_LETTERS$}",
                String::from_utf8_lossy(row).trim_end()
            );
        }
    }
    Ok(None)
}

/// One table on one side.
struct Reader<'a> {
    side: Side,
    snapshot: Option<&'a str>,
    copy: &'a str,
}

impl Reader<'_> {
    /// Returns each bucket's number of rows, and the sum of their hashes.
    async fn sums(&mut self) -> anyhow::Result<Vec<(u64, u128)>> {
        self.fold(vec![(0, 0u128); BUCKETS], |sums, row| {
            let hash = xxh3_128(&row);
            let (rows, sum) = &mut sums[hash as usize % BUCKETS];
            (*rows, *sum) = (*rows + 1, sum.wrapping_add(hash));
        })
        .await
    }

    /// Returns how often each row of these buckets occurs.
    async fn rows_in(&mut self, buckets: &[usize]) -> anyhow::Result<BTreeMap<Vec<u8>, u64>> {
        self.fold(BTreeMap::new(), |rows, row| {
            if buckets.contains(&(xxh3_128(&row) as usize % BUCKETS)) {
                *rows.entry(row.to_vec()).or_default() += 1;
            }
        })
        .await
    }

    async fn fold<T: Clone>(&mut self, empty: T, add: impl Fn(&mut T, Bytes)) -> anyhow::Result<T> {
        let read = async |connection: &mut Connection| {
            connection.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
            if let Some(snapshot) = self.snapshot.map(quote_literal) {
                connection.execute(&format!("SET TRANSACTION SNAPSHOT {snapshot}")).await?;
            }
            connection.start_copy(self.copy).await?;
            let mut folded = empty.clone();
            while let Some(row) = connection.next_copied().await? {
                add(&mut folded, row);
            }
            connection.execute("COMMIT").await.map(|()| folded)
        };
        self.side.retry(read).await
    }
}
