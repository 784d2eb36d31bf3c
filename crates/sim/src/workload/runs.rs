//! INSERT … SELECT: one commit replaces a long run of keys in each of three trees, which is what
//! makes the engine build leaves ahead and share a batch among threads. Meanwhile small commits
//! put stray keys in the middle of the run that is being written.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_engine::{Error, Isolation, Result, RowLock, TreeId, Wait};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, find_tree, number, open_tree, padded, scan};

const TREES: [&str; 3] = ["runs 1", "runs 2", "runs 3"];
/// The catalog key whose value is the id of the present run.
const PRESENT: &[u8] = b"run";
/// Runs are limited to this many, since each costs as much as hundreds of other transactions.
const MAX_RUNS: u64 = 12;

#[derive(Default)]
pub struct Runs(Mutex<Record>);

#[derive(Default)]
struct Record {
    latest_run: u64,
    /// Each with its tree, and when it was acknowledged.
    strays: Vec<(usize, u64, Duration)>,
}

/// A run's keys are even, and strays' are odd.
fn keys(run: u64, tree: usize) -> impl Iterator<Item = u64> {
    let length = *Rng::new(run << 8 | tree as u64).pick(&[0, 300, 700, 2200, 2600]);
    (0..length).map(move |index| run << 32 | index << 1)
}

impl Runs {
    async fn replace(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.client.begin(Isolation::ReadCommitted);
        let old = transaction.lock_row(TreeId::CATALOG, PRESENT, RowLock::Update, Wait::No).await?;
        let run = self.0.lock().latest_run + 1;
        self.0.lock().latest_run = run;
        if old.is_some() {
            transaction.put(TreeId::CATALOG, PRESENT, &run.to_be_bytes()).await?;
        } else if transaction.insert(TreeId::CATALOG, PRESENT, &run.to_be_bytes()).await?.is_some()
        {
            return Err(Error::ConcurrentUpdate);
        }
        for (index, name) in TREES.into_iter().enumerate() {
            let tree = open_tree(&mut transaction, name).await?;
            for key in old.iter().flat_map(|old| keys(number(old), index)) {
                transaction.write_unlocked(tree, &key.to_be_bytes(), None).await?;
            }
            for key in keys(run, index) {
                transaction.insert(tree, &key.to_be_bytes(), &padded(key, 8)).await?;
            }
        }
        session.world.sim.sleep(session.rng.any_scale(Duration::from_millis(500))).await;
        session.commit(transaction).await.into_result()
    }

    async fn stray(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let index = session.rng.below(TREES.len());
        let tree = open_tree(&mut transaction, TREES[index]).await?;
        let key = self.0.lock().latest_run << 32 | session.rng.range(0..6000) | 1;
        transaction.put(tree, &key.to_be_bytes(), &padded(key, 8)).await?;
        session.commit(transaction).await.into_result()?;
        self.0.lock().strays.push((index, key, session.now()));
        Ok(())
    }

    async fn compare(&self, session: &mut Session, index: usize) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let run = transaction.get(&snapshot, TreeId::CATALOG, PRESENT).await?.map(|id| number(&id));
        let tree = find_tree(&mut transaction, &snapshot, TREES[index]).await?;
        let rows = scan(session, &mut transaction, &snapshot, tree, &[]).await?;
        transaction.ticket().wait().await?;

        let sound =
            rows.is_sorted() && rows.iter().all(|(key, row)| *row == padded(number(key), 8));
        let (even, odd): (BTreeSet<_>, BTreeSet<_>) =
            rows.iter().map(|(key, _)| number(key)).partition(|key| key % 2 == 0);
        let whole = even.iter().copied().eq(run.into_iter().flat_map(|run| keys(run, index)));
        ensure!(
            sound && whole,
            WholeTransactions,
            "tree {index} has {} rows that are not run {run:?}",
            even.len()
        );
        for &(tree, key, at) in &self.0.lock().strays {
            let owed = tree == index && at < owed_before;
            ensure!(
                !owed || odd.contains(&key),
                RepliesStayTrue,
                "tree {index} lost the key {key:x}"
            );
        }
        session.world.events.count("checked: long runs of keys");
        Ok(())
    }
}

impl Workload for Runs {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        if self.0.lock().latest_run < MAX_RUNS && session.rng.chance(0.2) {
            Box::pin(self.replace(session))
        } else {
            Box::pin(self.stray(session))
        }
    }

    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for index in 0..TREES.len() {
                if everything || session.rng.chance(0.03) {
                    self.compare(session, index).await?;
                }
            }
            Ok(())
        })
    }
}
