//! A table that is larger than the cache, so that a clone's writes meet leaves which only its parent has.
//!
//! Row N has a scattered key, and an entry in an index that is written unchecked. The table's head says how
//! many rows there are, and which version they all bear. So any snapshot shows a lost, stale or doubled row.

use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Direction, Engine, Isolation, Result, RowLock, TreeId, Wait};
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use crate::ledger::{Record, number};

const HEAD: &[u8] = b"keys";
const FIRST_ROWS: u64 = 1500;

fn key(row: u64) -> [u8; 8] {
    Rng::new(row).next_u64().to_be_bytes()
}

/// The entries of each of a few hundred accounts rise, so that summaries prove them new.
fn entry(row: u64) -> Vec<u8> {
    [row % 300, row].map(u64::to_be_bytes).concat()
}

fn value(row: u64, version: u64) -> Vec<u8> {
    let mut value = [row, version].map(u64::to_be_bytes).concat();
    value.resize(300, row as u8);
    value
}

pub async fn keep_writing(engine: Arc<Engine>, record: Arc<Mutex<Record>>, mut rng: Rng) {
    loop {
        if engine.is_writer() && !record.lock().is_resting {
            _ = commit(&engine, &mut rng).await;
        }
        engine.host().sleep(rng.duration(Duration::ZERO..Duration::from_millis(300))).await;
    }
}

async fn commit(engine: &Arc<Engine>, rng: &mut Rng) -> Result<()> {
    let mut txn = engine.connect(0).begin(Isolation::ReadCommitted);
    txn.statement()?;
    let stored = txn.lock_row(TreeId::CATALOG, HEAD, RowLock::NoKeyUpdate, Wait::Block).await?;
    let [table, index, rows, mut version] = match &stored {
        Some(head) => std::array::from_fn(|at| number(head, at)),
        None => [txn.create_tree().await?.0, txn.create_tree().await?.0, 0, 0],
    };
    if rows > 0 {
        let old = rng.below(rows as usize) as u64;
        let found = txn.insert(TreeId(table), &key(old), b"twice").await?;
        assert_eq!(found.as_deref(), Some(&value(old, version)[..]), "a key was taken for new");
    }
    if rows > 0 && rng.chance(0.01) {
        version += 1;
        for row in 0..rows {
            txn.write_unlocked(TreeId(table), &key(row), Some(&value(row, version))).await?;
        }
    }
    let end = if rows == 0 { FIRST_ROWS } else { rows + 1 + rng.below(3) as u64 };
    for row in rows..end {
        let found = txn.insert(TreeId(table), &key(row), &value(row, version)).await?;
        assert_eq!(found, None, "a new key was found");
        txn.write_unlocked(TreeId(index), &entry(row), Some(&value(row, 0))).await?;
    }
    let head = [table, index, end, version].map(u64::to_be_bytes).concat();
    match stored {
        Some(_) => txn.put(TreeId::CATALOG, HEAD, &head).await?,
        None => assert_eq!(txn.insert(TreeId::CATALOG, HEAD, &head).await?, None),
    }
    txn.commit().await?.wait().await
}

/// Checks every row, entry and summary in one snapshot, and returns the number of rows.
pub async fn check(engine: Arc<Engine>) -> Result<u64> {
    let client = engine.connect(0);
    client.admit_requests().await;
    let mut txn = client.begin(Isolation::RepeatableRead);
    let snapshot = txn.statement()?;
    let Some(head) = txn.get(&snapshot, TreeId::CATALOG, HEAD).await? else { return Ok(0) };
    let [table, index, rows, version] = std::array::from_fn(|at| number(&head, at));
    let table_rows = (0..rows).map(|row| (key(row).to_vec(), value(row, version))).collect();
    let index_rows = (0..rows).map(|row| (entry(row), value(row, 0))).collect();
    let trees: [(u64, Vec<_>); 2] = [(table, table_rows), (index, index_rows)];
    for (tree, mut wanted) in trees {
        let (tree, mut found) = (TreeId(tree), Vec::new());
        let mut cursor = txn.scan(&snapshot, tree, Unbounded, Unbounded, Direction::Forward);
        while let Some((key, value)) = cursor.next(&mut txn).await? {
            found.push((key.to_vec(), value.to_vec()));
        }
        wanted.sort_unstable();
        assert!(found == wanted, "{} rows are not the {rows} that the head names", found.len());
        let bad_page = txn.check_pages(&snapshot, tree, &[], usize::MAX).await?.bad_page;
        assert!(bad_page.is_none(), "{bad_page:?}");
    }
    txn.rollback().wait().await.map(|()| rows)
}
