//! Transactions that rest on commits which are not yet durable, and stay open across a failover.
//!
//! Each request either extends a chain, from a head that it was shown as an early result, or adds one
//! to a commutative tally. Both leave a receipt. If the writer is deposed while what a request saw is
//! still in flight, its client waits until the same node is the writer again, and only then commits.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_engine::{
    Amount, Error, Increment, Incremented, Increments, Isolation, Result, Role, RowFormat, RowLock,
    Transaction, TreeId, Wait,
};
use ledgerline_host::BoxFuture;

use super::Workload;
use super::purses::Coins;
use super::session::{Session, find_tree, number, open_tree, scan};

const NAME: &str = "chains";
/// The key of the id of the last link.
const HEAD: &[u8] = b"h";
const TALLY: &[u8] = b"t";
/// Followed by a request's id. A link's value is the id of the link before it.
const LINK: &[u8] = b"l";
const INCREMENT: &[u8] = b"i";
/// Stands for the start of the chain. No request has this id.
const NO_LINK: u64 = 0;
/// How long a client waits for its deposed node to become the writer again.
const LONGEST_STAY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Chains {
    last_id: AtomicU64,
}

impl Chains {
    async fn extend(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.client.begin(Isolation::ReadCommitted);
        let tree = open_tree(&mut transaction, NAME).await?;
        let id = (self.last_id.fetch_add(1, Relaxed) + 1).to_be_bytes();
        if session.rng.chance(0.5) {
            transaction.set_early_results(true);
            let before = replace(&mut transaction, tree, HEAD, |_| id).await?;
            transaction.ticket_for_rows().wait().await?;
            transaction.insert(tree, &[LINK, &id].concat(), &before.to_be_bytes()).await?;
        } else {
            add_one(&mut transaction, tree).await?;
            transaction.insert(tree, &[INCREMENT, &id].concat(), &[]).await?;
        }
        if session.rng.chance(0.5) {
            outstay_failover(session, &mut transaction).await;
        }
        session.commit(transaction).await.into_result()
    }

    async fn check(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let snapshot = transaction.statement()?;
        let tree = find_tree(&mut transaction, &snapshot, NAME).await?;
        let links = scan(session, &mut transaction, &snapshot, tree, LINK).await?;
        let increments = scan(session, &mut transaction, &snapshot, tree, INCREMENT).await?;
        let tally = scan(session, &mut transaction, &snapshot, tree, TALLY).await?;
        transaction.ticket().wait().await?;

        let ids: Vec<u64> = links.iter().map(|(id, _)| number(id)).collect();
        for (id, before) in links.iter().map(|(id, before)| (number(id), number(before))) {
            let is_kept = before == NO_LINK || ids.binary_search(&before).is_ok();
            ensure!(is_kept, RestsOnLostCommit, "link {id} follows {before}, which is gone");
        }
        let (tally, receipts) =
            (tally.first().map_or(0, |(_, row)| number(row)), increments.len() as u64);
        ensure!(tally <= receipts, RestsOnLostCommit, "a tally of {tally} has {receipts} receipts");
        ensure!(tally >= receipts, IncrementsAddUp, "a tally of {tally} has {receipts} receipts");
        session.world.events.count("checked: chains");
        Ok(())
    }
}

/// Locks a row that holds a number, writes it anew, and returns what it held, or else zero.
async fn replace(
    transaction: &mut Transaction,
    tree: TreeId,
    key: &[u8],
    next: impl FnOnce(u64) -> [u8; 8],
) -> Result<u64> {
    let found = transaction.lock_row(tree, key, RowLock::NoKeyUpdate, Wait::Block).await?;
    let before = found.as_deref().map_or(0, number);
    let row = next(before);
    match found {
        Some(_) => transaction.put(tree, key, &row).await?,
        None if transaction.insert(tree, key, &row).await?.is_none() => {}
        None => return Err(Error::ConcurrentUpdate),
    }
    Ok(before)
}

async fn add_one(transaction: &mut Transaction, tree: TreeId) -> Result<()> {
    let (format, snapshot): (Arc<dyn RowFormat>, _) = (Arc::new(Coins), transaction.statement()?);
    let amount = Amount { column: 0, units: 1, scale: 0 };
    let columns = &[Increment { amount, bounds: 0..=i64::MAX.into() }];
    let request = Increments { tree, key: TALLY, format: &format, columns, basis: None };
    if transaction.increment(&snapshot, request).await? != Incremented::Reserved {
        replace(transaction, tree, TALLY, |tally| (tally + 1).to_be_bytes()).await?;
    }
    Ok(())
}

/// Returns once all that the transaction saw is durable. If the writer is deposed before that, it
/// gives the node a while to become the writer again, which no client could tell from dawdling.
async fn outstay_failover(session: &mut Session, transaction: &mut Transaction) {
    if transaction.ticket().wait().await != Err(Error::Deposed) {
        return;
    }
    let (world, engine) = (&session.world, session.client.engine());
    if world.within(LONGEST_STAY, || engine.role() == Role::Writer).await {
        world.events.count("a transaction stayed open into its node's next term");
    }
}

impl Workload for Chains {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.extend(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.check(session))
    }
}
