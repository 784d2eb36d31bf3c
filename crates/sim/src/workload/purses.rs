//! Increments that run side by side, on purses that are nearly empty and nearly full.
//!
//! Each request moves a few coins from one purse to another, and leaves a receipt. So every snapshot
//! must show purses that are within their bounds and that its receipts explain, whichever commits a
//! failover has taken back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{
    Amount, Blob, Error, Increment, Incremented, Increments, Result, RowFormat, RowLock, Snapshot,
    Transaction, TreeId, Wait,
};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, Verdict, find_tree, number, open_tree, scan};

const PURSES: &str = "purses";
const RECEIPTS: &str = "receipts";
const OPENING: i64 = 10;
const BOUNDS: RangeInclusive<i64> = 0..=2 * OPENING;

pub struct Purses {
    purses: u64,
    padding: usize,
    format: Arc<dyn RowFormat>,
    /// The fate of each request, indexed by its id. No request is sent twice.
    requests: Mutex<Vec<Fate>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// Its commit has not been tried, or was refused.
    Unmade,
    Unknown,
    /// Acknowledged or shown by this time.
    Made(Duration),
}

/// A purse is its number of coins, and then padding.
pub(super) struct Coins;

impl RowFormat for Coins {
    fn fingerprint(&self) -> u64 {
        0
    }

    fn number(&self, value: &[u8], _: u16) -> Option<i128> {
        Some(coins(value).into())
    }

    fn add(&self, value: &[u8], amount: Amount) -> Option<Blob> {
        Some(with_coins(value, coins(value) + amount.units as i64))
    }

    fn differ_only_in_numbers(&self, left: &[u8], right: &[u8]) -> bool {
        left[8..] == right[8..]
    }
}

fn coins(purse: &[u8]) -> i64 {
    number(purse) as i64
}

fn with_coins(purse: &[u8], coins: i64) -> Blob {
    [&coins.to_be_bytes(), &purse[8..]].concat().into()
}

impl Purses {
    pub fn draw(rng: &mut Rng) -> Self {
        Self {
            purses: *rng.pick(&[2, 3, 30]),
            padding: *rng.pick(&[0, 1000, 5000]),
            format: Arc::new(Coins),
            requests: Mutex::default(),
        }
    }

    /// What the request adds to two purses. They are in no order, so some requests deadlock.
    fn postings(&self, id: u64) -> [(u64, i64); 2] {
        let mut rng = Rng::new(id);
        let (from, amount) = (rng.range(0..self.purses), rng.range(1..OPENING as u64) as i64);
        [(from, -amount), ((from + rng.range(1..self.purses)) % self.purses, amount)]
    }

    /// Adds to a purse as an UPDATE does. False if that would take it out of bounds.
    async fn post(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
        tree: TreeId,
        (purse, amount): (u64, i64),
    ) -> Result<bool> {
        let (key, snapshot) = (purse.to_be_bytes(), transaction.statement()?);
        if session.rng.chance(0.9) {
            let amount = Amount { column: 0, units: amount.into(), scale: 0 };
            let bounds = (*BOUNDS.start()).into()..=(*BOUNDS.end()).into();
            let (format, columns) = (&self.format, &[Increment { amount, bounds }]);
            let request = Increments { tree, key: &key, format, columns, basis: None };
            let outcome = transaction.increment(&snapshot, request).await?;
            session.world.events.count(&format!("increment: {outcome:?}"));
            match outcome {
                Incremented::Reserved => return Ok(true),
                Incremented::OutOfBounds => return Ok(false),
                Incremented::NeedsLock => {}
            }
        }
        let found = transaction.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await?;
        let sum = found.as_deref().map_or(OPENING, coins) + amount;
        if !BOUNDS.contains(&sum) {
            return Ok(false);
        }
        let row = with_coins(&vec![7; 8 + self.padding], sum);
        match found {
            Some(_) => transaction.put(tree, &key, &row).await?,
            None if transaction.insert(tree, &key, &row).await?.is_none() => {}
            None => return Err(Error::ConcurrentUpdate),
        }
        Ok(true)
    }

    async fn transfer(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let purses = open_tree(&mut transaction, PURSES).await?;
        let receipts = open_tree(&mut transaction, RECEIPTS).await?;
        let id = {
            let mut requests = self.requests.lock();
            requests.push(Fate::Unmade);
            requests.len() as u64 - 1
        };
        for posting in self.postings(id) {
            if session.rng.chance(0.15) {
                let savepoint = transaction.savepoint();
                self.post(session, &mut transaction, purses, (posting.0, -posting.1)).await?;
                session.dawdle().await;
                transaction.rollback_to(savepoint);
            }
            if !self.post(session, &mut transaction, purses, posting).await? {
                return transaction.rollback().wait().await;
            }
            session.dawdle().await;
        }
        transaction.insert(receipts, &id.to_be_bytes(), &[]).await?;
        if session.rng.chance(0.1) {
            let snapshot = transaction.statement()?;
            self.check(session, &mut transaction, &snapshot).await?;
        }
        if session.rng.chance(0.1) {
            return transaction.rollback().wait().await;
        }

        self.requests.lock()[id as usize] = Fate::Unknown;
        let verdict = session.commit(transaction).await;
        match verdict {
            Verdict::Committed => self.note_made(id, session.now()),
            Verdict::Refused(_) => self.requests.lock()[id as usize] = Fate::Unmade,
            Verdict::Unknown => {}
        }
        verdict.into_result()
    }

    /// Holds a snapshot's purses against its receipts, the transaction's own included, and returns those.
    async fn check(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
        snapshot: &Snapshot,
    ) -> Result<Vec<u64>> {
        let purses = find_tree(transaction, snapshot, PURSES).await?;
        let receipts = find_tree(transaction, snapshot, RECEIPTS).await?;
        let purses = scan(session, transaction, snapshot, purses, &[]).await?;
        let receipts = scan(session, transaction, snapshot, receipts, &[]).await?;
        transaction.ticket().wait().await?;

        let mut unexplained = BTreeMap::new();
        for (key, row) in &purses {
            let (purse, coins) = (number(key), coins(row));
            ensure!(BOUNDS.contains(&coins), BoundsHold, "purse {purse} has {coins} coins");
            unexplained.insert(purse, coins - OPENING);
        }
        let ids: Vec<u64> = receipts.iter().map(|(key, _)| number(key)).collect();
        for (purse, amount) in ids.iter().flat_map(|&id| self.postings(id)) {
            *unexplained.entry(purse).or_default() -= amount;
        }
        unexplained.retain(|_, coins| *coins != 0);
        ensure!(unexplained.is_empty(), IncrementsAddUp, "no receipts explain {unexplained:?}");
        session.world.events.count("checked: purses");
        Ok(ids)
    }

    async fn report(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let ids = self.check(session, &mut transaction, &snapshot).await?;
        session.note_shown(RECEIPTS, ids.len() as u64);
        ids.iter().for_each(|&id| self.note_made(id, session.now()));
        for (id, fate) in (0..).zip(self.requests.lock().iter()) {
            let is_owed = matches!(fate, Fate::Made(by) if *by < owed_before);
            let is_shown = || ids.binary_search(&id).is_ok();
            ensure!(!is_owed || is_shown(), RepliesStayTrue, "transfer {id} was made, and is gone");
        }
        Ok(())
    }

    fn note_made(&self, id: u64, now: Duration) {
        let fate = &mut self.requests.lock()[id as usize];
        ensure!(*fate != Fate::Unmade, RepliesStayTrue, "transfer {id} was refused, yet made");
        if *fate == Fate::Unknown {
            *fate = Fate::Made(now);
        }
    }
}

impl Workload for Purses {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.transfer(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.report(session))
    }
}
