//! The workload, and the record that it is checked against.
//!
//! Each commit adds a link to a chain of hashes, so the chain's head names one history. It also rewrites
//! rows in other pages, and now and then replaces a tree, by which half a batch or a missing one shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{
    Counter, Direction, Engine, Isolation, Result, RowLock, Snapshot, Transaction, TreeId, Wait,
};
use ledgerline_simhost::{Rng, Sim};
use parking_lot::Mutex;

const HEAD: &[u8] = b"head";
const COUNTER: u64 = 1;
pub const MARGIN: i64 = 1_000_000;
const SLOTS: u64 = 60;

/// One state of the ledger. The default is the empty one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    pub length: u64,
    pub hash: u64,
    links: u64,
    slots: u64,
    /// A tree with one row, which has the length at which it was made.
    side: u64,
    side_since: u64,
}

/// A state that a client was told of.
#[derive(Clone, Copy, Debug)]
pub struct Told {
    pub region: usize,
    pub hash: u64,
    pub at: Duration,
    /// The counter's value that the commit drew. A read has none.
    pub drawn: Option<i64>,
}

#[derive(Default)]
pub struct Record {
    parents: BTreeMap<u64, u64>,
    pub told: Vec<Told>,
    pub is_resting: bool,
}

impl Record {
    /// Returns every state that came before this one, and itself.
    pub fn history_of(&self, hash: u64) -> BTreeSet<u64> {
        std::iter::successors(Some(hash), |hash| self.parents.get(hash).copied()).collect()
    }

    pub fn commits_in(&self, region: usize) -> usize {
        self.told.iter().filter(|it| it.region == region && it.drawn.is_some()).count()
    }
}

pub fn number(bytes: &[u8], at: usize) -> u64 {
    u64::from_be_bytes(bytes[at * 8..][..8].try_into().unwrap())
}

fn linked(hash: u64, token: u64) -> u64 {
    Rng::new(hash ^ token).next_u64()
}

impl Head {
    fn decode(bytes: &[u8]) -> Self {
        let [length, hash, links, slots, side, side_since] =
            std::array::from_fn(|at| number(bytes, at));
        Self { length, hash, links, slots, side, side_since }
    }

    fn encode(self) -> Vec<u8> {
        let Self { length, hash, links, slots, side, side_since } = self;
        [length, hash, links, slots, side, side_since].map(u64::to_be_bytes).concat()
    }
}

pub struct Client {
    pub sim: Sim,
    pub engine: Arc<Engine>,
    pub region: usize,
    pub record: Arc<Mutex<Record>>,
}

impl Client {
    pub async fn keep_writing(self) {
        let mut rng = self.sim.rng();
        loop {
            let may_write = self.engine.is_writer() && !self.record.lock().is_resting;
            if may_write {
                _ = self.commit(&mut rng).await;
            }
            let pause = Duration::from_millis(if may_write { 150 } else { 20 });
            self.engine.host().sleep(rng.duration(Duration::ZERO..pause)).await;
        }
    }

    async fn commit(&self, rng: &mut Rng) -> Result<()> {
        let mut txn = self.engine.connect(0).begin(Isolation::ReadCommitted);
        txn.statement()?;
        let stored = txn.lock_row(TreeId::CATALOG, HEAD, RowLock::NoKeyUpdate, Wait::Block).await?;
        let mut head = stored.as_deref().map(Head::decode).unwrap_or_default();
        if stored.is_none() {
            if txn.insert(TreeId::CATALOG, HEAD, &head.encode()).await?.is_some() {
                return Ok(());
            }
            (head.links, head.slots) = (txn.create_tree().await?.0, txn.create_tree().await?.0);
        }
        let (parent, token) = (head.hash, rng.next_u64());
        (head.length, head.hash) = (head.length + 1, linked(parent, token));
        let drawn = txn.next_counter(COUNTER, |at| Some(at.map_or(1, |it| it.last + 1))).await?;
        let length = head.length.to_be_bytes();
        let link = [token, drawn.unwrap() as u64].map(u64::to_be_bytes).concat();
        txn.insert(TreeId(head.links), &length, &link).await?;
        let (slot, padding) =
            ((head.length % SLOTS).to_be_bytes(), *rng.pick(&[8, 900, 900, 9000]));
        let row =
            [&length[..], &Vec::from_iter((0..padding).map(|_| rng.next_u64() as u8))].concat();
        if txn.insert(TreeId(head.slots), &slot, &row).await?.is_some() {
            txn.lock_row(TreeId(head.slots), &slot, RowLock::NoKeyUpdate, Wait::Block).await?;
            txn.put(TreeId(head.slots), &slot, &row).await?;
        }
        if head.side == 0 || rng.chance(0.05) {
            if head.side != 0 {
                txn.drop_tree(TreeId(head.side)).await?;
            }
            (head.side, head.side_since) = (txn.create_tree().await?.0, head.length);
            txn.insert(TreeId(head.side), &length, &length).await?;
        }
        txn.put(TreeId::CATALOG, HEAD, &head.encode()).await?;
        self.record.lock().parents.insert(head.hash, parent);
        txn.commit().await?.wait().await?;
        self.note(head.hash, drawn);
        Ok(())
    }

    fn note(&self, hash: u64, drawn: Option<i64>) {
        self.record.lock().told.push(Told { region: self.region, hash, at: self.sim.now(), drawn });
    }

    pub async fn keep_reading(self) {
        let (mut rng, mut longest) = (self.sim.rng(), 0);
        loop {
            if let Ok(head) = self.read().await {
                assert!(head.length >= longest, "a node's reads went backwards");
                longest = head.length;
            }
            self.engine
                .host()
                .sleep(rng.duration(Duration::ZERO..Duration::from_millis(600)))
                .await;
        }
    }

    /// Reads the whole ledger in one snapshot, and checks that it is what its head says.
    pub async fn read(&self) -> Result<Head> {
        let client = self.engine.connect(0);
        client.admit_requests().await;
        let mut txn = client.begin(Isolation::RepeatableRead);
        let snapshot = txn.statement()?;
        let stored = txn.get(&snapshot, TreeId::CATALOG, HEAD).await?;
        let Some(head) = stored.as_deref().map(Head::decode) else {
            return txn.rollback().wait().await.map(|()| Head::default());
        };
        let links = rows(&mut txn, &snapshot, head.links).await?;
        let slots = rows(&mut txn, &snapshot, head.slots).await?;
        let side = rows(&mut txn, &snapshot, head.side).await?;
        txn.rollback().wait().await?;

        let hash = links.iter().fold(0, |hash, link| linked(hash, number(link, 0)));
        assert_eq!(
            (links.len() as u64, hash),
            (head.length, head.hash),
            "the links are not the head's"
        );
        let drawn = BTreeSet::from_iter(links.iter().map(|link| number(link, 1)));
        assert_eq!(drawn.len(), links.len(), "a counter has repeated a value");
        let lengths = BTreeSet::from_iter(slots.iter().map(|slot| number(slot, 0)));
        let last = head.length.saturating_sub(SLOTS) + 1..=head.length;
        assert_eq!(lengths, last.collect(), "the slots are not the head's");
        assert_eq!(side, [head.side_since.to_be_bytes()], "the side tree is not the head's");
        self.note(head.hash, None);
        Ok(head)
    }
}

async fn rows(txn: &mut Transaction, snapshot: &Snapshot, tree: u64) -> Result<Vec<Vec<u8>>> {
    let mut cursor = txn.scan(snapshot, TreeId(tree), Unbounded, Unbounded, Direction::Forward);
    let mut values = Vec::new();
    while let Some((_, value)) = cursor.next(txn).await? {
        values.push(value.to_vec());
    }
    Ok(values)
}

/// Does for the ledger's counter what the SQL layer does for sequences.
pub async fn prepare(engine: Arc<Engine>, skip: Option<u64>) -> Result<()> {
    let mut txn = engine.connect(0).begin(Isolation::ReadCommitted);
    let last = txn.read_counter(COUNTER).await?.map_or(0, |it| it.last);
    let last = last + skip.map_or(0, |besides| MARGIN + besides as i64);
    txn.set_counter(COUNTER, Counter { last, called: true }).await?;
    txn.commit().await?.wait().await
}
