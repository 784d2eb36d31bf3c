//! TRUNCATE and COPY: a new tree is filled over many batches, and replaces the last, whose pages are
//! then used again. A reader must see one whole load, however long it takes over it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_engine::{Error, Loader, Result, RowLock, TreeId, Wait};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;

use super::Workload;
use super::session::{Session, number, padded, scan};

/// The catalog key whose value is the tree, and then the load's id.
const NAME: &[u8] = b"load";

pub struct Loads {
    most_rows: u64,
    padding: usize,
    next_id: AtomicU64,
}

impl Loads {
    pub fn draw(rng: &mut Rng) -> Self {
        let (most_rows, padding) =
            *rng.pick(&[(10, 10), (400, 100), (60, 1000), (6, 20_000), (600, 1900), (3000, 4)]);
        Self { most_rows, padding, next_id: AtomicU64::new(0) }
    }

    /// The rows of a load, in the order in which they are written.
    fn rows(&self, id: u64) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rng = Rng::new(id);
        let row =
            |index: u64| (index.to_be_bytes().to_vec(), padded(id << 32 | index, self.padding));
        let mut rows: Vec<_> = (0..rng.range(0..self.most_rows) >> rng.below(4)).map(row).collect();
        if rng.chance(0.5) {
            rng.shuffle(&mut rows);
        }
        rows
    }

    async fn replace(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        transaction.check_writable()?;
        let _statement = transaction.statement()?;
        let old = transaction.lock_row(TreeId::CATALOG, NAME, RowLock::Update, Wait::No).await?;
        let id = self.next_id.fetch_add(1, Relaxed);
        let tree = transaction.create_tree().await?;
        let mut rows = self.rows(id);
        if id.is_multiple_of(2) && rows.is_sorted() {
            let mut loader = Loader::new(&transaction, tree, id.is_multiple_of(4));
            for (key, value) in rows.drain(..) {
                loader.push(&mut transaction, &key, &value).await?;
            }
            loader.finish(&mut transaction).await?;
        }
        for (key, value) in rows {
            ensure!(
                transaction.insert(tree, &key, &value).await?.is_none(),
                Isolation,
                "a new tree has rows"
            );
            transaction.spill(tree).await?;
        }
        session.dawdle().await;
        let entry = [tree.0.to_be_bytes(), id.to_be_bytes()].concat();
        if let Some(old) = old {
            transaction.drop_tree(TreeId(number(&old))).await?;
            transaction.put(TreeId::CATALOG, NAME, &entry).await?;
        } else if transaction.insert(TreeId::CATALOG, NAME, &entry).await?.is_some() {
            return Err(Error::ConcurrentUpdate);
        }
        if session.rng.chance(0.2) {
            return transaction.rollback().wait().await;
        }
        session.commit(transaction).await.into_result()
    }

    async fn compare(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let snapshot = transaction.statement()?;
        let Some(entry) = transaction.get(&snapshot, TreeId::CATALOG, NAME).await? else {
            return Ok(());
        };
        session.dawdle().await;
        let (tree, id) = (TreeId(number(&entry)), number(&entry[8..]));
        let found = scan(session, &mut transaction, &snapshot, Some(tree), &[]).await?;
        transaction.ticket().wait().await?;
        let mut loaded = self.rows(id);
        loaded.sort();
        ensure!(
            found == loaded,
            WholeTransactions,
            "load {id} had {} rows; {} came, or others",
            loaded.len(),
            found.len()
        );
        session.note_shown("loads", id);
        session.world.events.count("checked: bulk loads");
        Ok(())
    }
}

impl Workload for Loads {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.replace(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.compare(session))
    }
}
