//! The change log. A consumer copies a table once, and then follows its changes through every
//! failover. Replaying them must give exactly the table, on the writer and on replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::{
    Amount, COMMIT_SPACING, Change, Columns, Description, Group, Increment, Incremented,
    Increments, Isolation, Purpose, Result, RowFormat, RowLock, Run, Snapshot, StoredRow,
    Transaction, TreeId, Unavailable, Wait,
};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::groups::{self, Calls};
use super::purses::Coins;
use super::session::{Session, find_tree, number, open_tree, padded, scan};

const TABLE: &str = "mirrored";
const HOT_ROWS: u64 = 6;
const ROWS: u64 = 400;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Mirror {
    description: Description,
    format: Arc<dyn RowFormat>,
    /// The consumer's position and its rows, once it has made its first copy.
    consumer: Mutex<Option<(u64, Rows)>>,
}

impl Mirror {
    pub fn new() -> Self {
        Self {
            description: TABLE.as_bytes().into(),
            format: Arc::new(Coins),
            consumer: None.into(),
        }
    }

    async fn change_rows(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let tree = open_tree(&mut transaction, TABLE).await?;
        let is_large = session.rng.chance(0.02);
        let keys: Vec<u64> = match is_large {
            true => (HOT_ROWS..ROWS).collect(),
            false => (0..session.rng.range(1..5)).map(|_| session.rng.range(0..HOT_ROWS)).collect(),
        };
        let (mut savepoint, odds) = (None, 0.7 / keys.len() as f64);
        for key in keys {
            if session.rng.chance(odds) {
                savepoint = Some(transaction.savepoint());
                session.dawdle().await;
            }
            self.change_row(session, &mut transaction, tree, &key.to_be_bytes()).await?;
            if let Some(savepoint) = savepoint.filter(|_| session.rng.chance(odds)) {
                transaction.rollback_to(savepoint);
            }
        }
        if session.rng.chance(0.1) {
            return transaction.rollback().wait().await;
        }
        session.commit(transaction).await.into_result()
    }

    async fn change_row(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
        tree: TreeId,
        key: &[u8],
    ) -> Result<()> {
        if session.rng.chance(0.4) {
            let amount = Amount { column: 0, units: 1, scale: 0 };
            let columns = &[Increment { amount, bounds: 0..=i64::MAX.into() }];
            let request = Increments { tree, key, format: &self.format, columns, basis: None };
            let snapshot = transaction.statement()?;
            if transaction.increment(&snapshot, request).await? == Incremented::Reserved {
                transaction.record_increments(tree, &self.description);
                return Ok(());
            }
        }
        let found = transaction.lock_row(tree, key, RowLock::Update, Wait::Block).await?;
        let padding = *session.rng.pick(&[0, 40, 40, 4000]);
        let value = padded(session.rng.range(0..1 << 40), padding);
        let change = match found {
            None if transaction.insert(tree, key, &value).await?.is_some() => return Ok(()),
            None => Change::Insert((key, &value)),
            Some(_) if session.rng.chance(0.2) => {
                transaction.delete(tree, key).await?;
                Change::Delete(Some((key, &[])))
            }
            Some(_) => {
                transaction.put(tree, key, &value).await?;
                Change::Update { old: None, new: (key, &value) }
            }
        };
        transaction.record(&self.description, change).await
    }

    async fn change_rows_in_group(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let snapshot = transaction.statement()?;
        let Some(tree) = find_tree(&mut transaction, &snapshot, TABLE).await? else {
            return self.change_rows(session).await;
        };
        let seeds = (0..session.rng.range(1..8)).map(|_| session.rng.next_u64()).collect();
        let mut calls = Changes { description: &self.description, tree, seeds };
        for (_, ticket) in groups::run(session, &mut transaction, &mut calls, false).await? {
            session.acknowledge(ticket).await.into_result()?;
        }
        Ok(())
    }

    async fn trim(&self, session: &mut Session) -> Result<()> {
        let position = self.consumer.lock().as_ref().map_or(0, |(position, _)| *position);
        let mut transaction = session.client.begin(Isolation::ReadCommitted);
        // This row's lock keeps a second trim out.
        transaction.put(TreeId::SLOTS, &[0], &[]).await?;
        if transaction.trim_changes(position).await? {
            session.world.events.count("change log: trimmed");
        }
        session.commit(transaction).await.into_result()
    }

    async fn follow(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.client.begin(Isolation::ReadCommitted);
        let snapshot = transaction.snapshot_at_batch().await?;
        let consumer = self.consumer.lock().clone();
        let position = transaction.change_position(&snapshot).await?;
        let tree = find_tree(&mut transaction, &snapshot, TABLE).await?;
        let table = Rows::from_iter(scan(session, &mut transaction, &snapshot, tree, &[]).await?);
        let mut replayed = None;
        if let Some(consumer) = consumer.filter(|(from, _)| *from <= position) {
            replayed = Some(replay(session, &mut transaction, &snapshot, consumer).await?);
        }
        transaction.ticket().wait().await?;

        if let Some(replayed) = replayed {
            ensure!(replayed == table, ChangesReplay, "the rows differ at position {position:x}");
            session.world.events.count("checked: change log");
        }
        let mut consumer = self.consumer.lock();
        if transaction.check_writable().is_ok()
            && consumer.as_ref().is_none_or(|it| it.0 < position)
        {
            *consumer = Some((position, table));
        }
        Ok(())
    }
}

/// Calls that each change a few hot rows, as their seeds say.
struct Changes<'a> {
    description: &'a Description,
    tree: TreeId,
    seeds: Vec<u64>,
}

impl Calls for Changes<'_> {
    fn count(&self) -> usize {
        self.seeds.len()
    }

    fn run(&mut self, call: usize, group: &mut Group) -> Result<(), Unavailable> {
        let mut rng = Rng::new(self.seeds[call]);
        for _ in 0..rng.range(1..4) {
            let key = &rng.range(0..HOT_ROWS).to_be_bytes();
            let row = group.row(self.tree, key, Purpose::Read);
            let mut value = padded(rng.range(0..1 << 40), 40);
            match group.get_to_amend(row)? {
                None => {
                    group.put(row, &value)?;
                    group.record(self.description, Change::Insert((key, &value)));
                }
                Some(_) if rng.chance(0.1) => {
                    group.delete(row)?;
                    group.record(self.description, Change::Delete(Some((key, &[]))));
                }
                Some(old) => {
                    value.clear();
                    self.amend(0, old, &mut value);
                    group.amend(row, 0, (&value, Columns::ALL), Some((self.description, true)))?;
                }
            }
        }
        Ok(())
    }

    fn amend(&self, _: u64, (_, old): StoredRow<'_>, value: &mut Vec<u8>) -> bool {
        value.extend(padded(number(old) + 1, 40));
        true
    }
}

async fn replay(
    session: &Session,
    transaction: &mut Transaction,
    snapshot: &Snapshot,
    (mut position, mut rows): (u64, Rows),
) -> Result<Rows> {
    loop {
        let (blocks, has_more) = transaction.read_changes(snapshot, position).await?;
        for block in &blocks {
            for commit in block.commits()? {
                if commit.end <= position {
                    continue;
                }
                ensure!(commit.start >= position, ChangesReplay, "two commits share a position");
                position = commit.start;
                if let Some(overflow) = commit.overflow {
                    session.world.events.count("change log: read an overflow");
                    for run in 0..overflow.runs {
                        let stored = transaction.read_overflow(snapshot, overflow, run).await?;
                        let run = Run::of_overflow(&stored)?;
                        position += run.descriptions.iter().map(|it| it.len() as u64).sum::<u64>();
                        apply(run, &mut position, &mut rows)?;
                    }
                }
                apply(commit.run, &mut position, &mut rows)?;
                // A short commit is padded.
                position = (position + 1).max(commit.start + COMMIT_SPACING);
                ensure!(position == commit.end, ChangesReplay, "a commit has the wrong length");
            }
        }
        if !has_more {
            return Ok(rows);
        }
    }
}

fn apply(mut run: Run<'_>, position: &mut u64, rows: &mut Rows) -> Result<()> {
    while let Some((_, change)) = run.take(position)? {
        let fits = match change {
            Change::Insert((key, value)) => rows.insert(key.into(), value.into()).is_none(),
            Change::Update { old, new: (key, value) } => {
                let before = rows.insert(key.into(), value.into());
                before.is_some_and(|before| old.is_none_or(|(_, old)| old == before))
            }
            Change::Delete(Some((key, _))) => rows.remove(key).is_some(),
            Change::Delete(None) | Change::Truncate(_) => false,
        };
        ensure!(fits, ChangesReplay, "the change before {position:x} does not fit the rows");
    }
    Ok(())
}

impl Workload for Mirror {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        match session.rng.chance(0.1) {
            true => Box::pin(self.trim(session)),
            false if session.wants_group() => Box::pin(self.change_rows_in_group(session)),
            false => Box::pin(self.change_rows(session)),
        }
    }

    fn read<'a>(&'a self, session: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.follow(session))
    }
}
