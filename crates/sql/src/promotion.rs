//! What a promoted standby does about its subscriptions, and the values that its source may have handed out since its last batch.

use std::sync::Arc;

use ledgerline_catalog::{CatalogCache, EngineResult, Sequence};
use ledgerline_engine::{Counter, Engine, Isolation};
use ledgerline_value::Result;

use crate::replication::subscriber::progress::Progress;
use crate::sequence::first_position;
use crate::session::TRANSACTION_IDS;

/// A sequence skips this many values. That is 160 s at 60,000 a second, where a standby lacks about two.
pub const PROMOTION_MARGIN: i64 = 10_000_000;
/// It skips at most this fraction of the values that it has left, so a narrow one is not used up.
const MOST_OF_THE_REST: i128 = 10;

/// Moves every sequence of every database, and the transactions' ids, on by the margin and so many values `besides`. No client may be using the engine.
pub async fn skip_sequences(engine: &Arc<Engine>, besides: u64) -> Result<()> {
    let steps = PROMOTION_MARGIN.saturating_add_unsigned(besides);
    let client = engine.connect(0);
    let mut txn = client.begin(Isolation::ReadCommitted);
    let first = CatalogCache::new(crate::system_catalog());
    let shared = first.newest(&mut txn).await?;
    for database in shared.databases() {
        let catalog = first.sibling(database.id).newest(&mut txn).await?;
        let sequences = catalog.relations().filter_map(|relation| relation.sequence().cloned());
        for sequence in Vec::from_iter(sequences) {
            let position = txn.read_counter(sequence.counter).await.sql()?;
            let from = position.unwrap_or(first_position(&sequence));
            txn.set_counter(sequence.counter, skipped(&sequence, from, steps)).await.sql()?;
        }
    }
    // A client that asks after a lost transaction's id must not be told another's outcome.
    let last = txn.read_counter(TRANSACTION_IDS).await.sql()?.map_or(0, |it| it.last);
    let ahead = Counter { last: last.saturating_add(steps), called: true };
    txn.set_counter(TRANSACTION_IDS, ahead).await.sql()?;
    txn.commit().await.sql()?.wait().await.sql()
}

/// Makes every subscription wait to be enabled, even one that this region ran before another took the commits.
pub async fn suspend_subscriptions(engine: &Arc<Engine>) -> Result<()> {
    let client = engine.connect(0);
    let mut txn = client.begin(Isolation::ReadCommitted);
    let first = CatalogCache::new(crate::system_catalog());
    let shared = first.newest(&mut txn).await?;
    for database in shared.databases() {
        let catalog = first.sibling(database.id).newest(&mut txn).await?;
        for subscription in Vec::from_iter(catalog.subscriptions().map(|it| it.oid)) {
            Progress { subscription, table: None }.erase_site(&mut txn).await?;
        }
    }
    txn.commit().await.sql()?.wait().await.sql()
}

fn skipped(sequence: &Sequence, from: Counter, steps: i64) -> Counter {
    let end = if sequence.increment > 0 { sequence.max } else { sequence.min };
    let (last, increment) = (i128::from(from.last), i128::from(sequence.increment));
    let left = (i128::from(end) - last) / increment;
    let steps = (left / MOST_OF_THE_REST).clamp(0, steps.into());
    Counter { last: (last + steps * increment) as i64, ..from }
}
