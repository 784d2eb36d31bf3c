//! One connection. It uses the engine as the SQL layer must: no reply leaves before its ticket.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_engine::{
    Client, Direction, Engine, Error, Isolation, Result, Role, Snapshot, Ticket, Transaction,
    TreeId,
};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;

use crate::cluster::World;
use crate::plan::MAX_DRIFT_PPM;

pub const COMMITS: &str = "commits acknowledged";
/// P4's second, on the slowest clock.
const STALENESS: Duration =
    Duration::from_micros(1_000_000_000_000 / (1_000_000 - MAX_DRIFT_PPM as u64) + 1);

pub(super) struct Session {
    pub world: Arc<World>,
    pub client: Client,
    pub rng: Rng,
    /// The true time at which the request at hand arrived.
    arrived: Duration,
    /// A commit's future must not be dropped.
    committing: Arc<AtomicBool>,
    /// For each workload, a measure of the latest state that this connection has been shown.
    pub shown: BTreeMap<&'static str, u64>,
}

/// What a client is told of its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Committed,
    /// It has not committed, and never will.
    Refused(Error),
    Unknown,
}

impl Verdict {
    pub fn into_result(self) -> Result<()> {
        match self {
            Self::Committed => Ok(()),
            Self::Refused(error) => Err(error),
            Self::Unknown => Err(Error::OutcomeUnknown),
        }
    }
}

impl Session {
    pub fn new(world: &Arc<World>, engine: &Arc<Engine>) -> Self {
        Self {
            world: world.clone(),
            client: engine.connect(0),
            rng: world.sim.rng(),
            arrived: Duration::ZERO,
            committing: Arc::default(),
            shown: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> Duration {
        self.world.sim.now()
    }

    pub async fn arrive(&mut self) {
        self.arrived = self.now();
        self.client.admit_requests().await;
    }

    /// Mostly on the writer; now and then elsewhere, to be refused.
    pub fn wants_to_write(&mut self) -> bool {
        self.rng.chance(if self.client.engine().role() == Role::Writer { 0.75 } else { 0.02 })
    }

    /// Runs beside the next request, which it sometimes cancels, or ends as a lost connection does.
    pub fn interruption(&mut self) -> BoxFuture<'static, Result<()>> {
        self.client.clear_cancel();
        self.committing.store(false, Relaxed);
        let patience = self.rng.any_scale(Duration::from_millis(50));
        self.client.set_lock_timeout(self.rng.chance(0.05).then_some(patience));
        if self.rng.chance(0.9) {
            return Box::pin(std::future::pending());
        }
        let (client, committing) = (self.client.clone(), self.committing.clone());
        let (timer, hangs_up) = (self.world.sim.sleep(patience), self.rng.chance(0.5));
        Box::pin(async move {
            timer.await;
            if hangs_up && !committing.load(Relaxed) {
                return Err(Error::Cancelled);
            }
            client.cancel();
            std::future::pending().await
        })
    }

    pub fn begin(&mut self) -> Transaction {
        let levels = [Isolation::ReadCommitted, Isolation::RepeatableRead, Isolation::Serializable];
        self.client.begin(*self.rng.pick(&levels))
    }

    /// A transaction's first snapshot, and the true time before which every reply of any node
    /// must be reflected in it.
    pub fn first_snapshot(&self, transaction: &mut Transaction) -> Result<(Snapshot, Duration)> {
        let on_writer = self.client.engine().role() == Role::Writer;
        let allowed = if on_writer { Duration::ZERO } else { STALENESS };
        // A replica that is paused with a request at hand owes it only what came before it.
        let owed_before = self.now().saturating_sub(allowed);
        let id = self.world.sim.running_on().expect("a client runs on its node").id();
        let has_stood_still = !on_writer && self.world.referee().stopped_clocks.contains(&id);
        Ok((
            transaction.statement()?,
            if has_stood_still { self.arrived } else { owed_before.max(self.arrived) },
        ))
    }

    /// Sometimes waits, as a client does between statements.
    pub async fn dawdle(&mut self) {
        if self.rng.chance(0.15) {
            let longest = if self.rng.chance(0.05) { 4000 } else { 20 };
            self.world.sim.sleep(self.rng.any_scale(Duration::from_millis(longest))).await;
        }
    }

    /// Whether the next transactions are to run as a group.
    pub fn wants_group(&mut self) -> bool {
        self.world.plan.has_groups && self.rng.chance(0.6)
    }

    pub async fn pause_briefly(&mut self) {
        if self.rng.chance(0.5) {
            self.world.sim.sleep(self.rng.any_scale(Duration::from_millis(20))).await;
        }
    }

    pub async fn commit(&mut self, transaction: Transaction) -> Verdict {
        match self.order(transaction).await {
            Ok(ticket) => self.acknowledge(ticket).await,
            Err(error) => Verdict::Refused(error),
        }
    }

    /// The first half of [`Session::commit`], after which a client may send its next request.
    pub async fn order(&mut self, transaction: Transaction) -> Result<Ticket> {
        self.committing.store(true, Relaxed);
        transaction.commit().await
    }

    pub async fn acknowledge(&mut self, ticket: Ticket) -> Verdict {
        let verdict = match ticket.wait().await {
            Ok(()) => Verdict::Committed,
            Err(Error::OutcomeUnknown) => Verdict::Unknown,
            Err(error) => Verdict::Refused(error),
        };
        if verdict == Verdict::Committed {
            self.world.events.count(COMMITS);
        }
        verdict
    }

    /// `progress` rises with every commit of the workload, and must not fall on one connection.
    pub fn note_shown(&mut self, workload: &'static str, progress: u64) {
        let before = self.shown.insert(workload, progress).unwrap_or(0);
        ensure!(
            progress >= before,
            Monotonic,
            "{workload}: a session was shown {progress} after {before}"
        );
    }
}

/// The tree that the catalog has under `name`.
pub(super) async fn find_tree(
    transaction: &mut Transaction,
    snapshot: &Snapshot,
    name: &str,
) -> Result<Option<TreeId>> {
    Ok(transaction
        .get(snapshot, TreeId::CATALOG, name.as_bytes())
        .await?
        .map(|id| TreeId(number(&id))))
}

/// Finds the tree called `name` for a transaction that writes, and makes it if there is none.
pub(super) async fn open_tree(transaction: &mut Transaction, name: &str) -> Result<TreeId> {
    transaction.check_writable()?;
    let snapshot = transaction.statement()?;
    if let Some(tree) = find_tree(transaction, &snapshot, name).await? {
        return Ok(tree);
    }
    let tree = transaction.create_tree().await?;
    match transaction.insert(TreeId::CATALOG, name.as_bytes(), &tree.0.to_be_bytes()).await? {
        None => Ok(tree),
        Some(_) => Err(Error::ConcurrentUpdate),
    }
}

/// The rows whose keys begin with `prefix`, without it, in ascending order.
pub(super) async fn scan(
    session: &mut Session,
    transaction: &mut Transaction,
    snapshot: &Snapshot,
    tree: Option<TreeId>,
    prefix: &[u8],
) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let Some(tree) = tree else { return Ok(Vec::new()) };
    let end = [prefix, &[0xff; 32]].concat();
    let direction = *session.rng.pick(&[Direction::Forward, Direction::Backward]);
    let mut cursor =
        transaction.scan(snapshot, tree, Bound::Included(prefix), Bound::Excluded(&end), direction);
    let mut rows = Vec::new();
    while let Some((key, value)) = cursor.next(transaction).await? {
        rows.push((key[prefix.len()..].to_vec(), value.to_vec()));
        if rows.len().is_power_of_two() {
            session.dawdle().await;
        }
    }
    if direction == Direction::Backward {
        rows.reverse();
    }
    Ok(rows)
}

/// The number that `bytes` begin with.
pub(super) fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("a workload's row begins with a number"))
}

/// `id`, and then `padding` bytes that follow from it, so that a reader can check them all.
pub(super) fn padded(id: u64, padding: usize) -> Vec<u8> {
    let mut rng = Rng::new(id);
    let mut bytes = id.to_be_bytes().to_vec();
    (0..padding.div_ceil(8)).for_each(|_| bytes.extend_from_slice(&rng.next_u64().to_le_bytes()));
    bytes.truncate(8 + padding);
    bytes
}

/// Announces keys, as a routine does when it is called.
pub fn prefetch_keys<K: AsRef<[u8]>>(
    transaction: &mut Transaction,
    keys: impl IntoIterator<Item = (TreeId, K)>,
) {
    let mut key_prefetch = Box::<ledgerline_engine::KeyPrefetch>::default();
    keys.into_iter().for_each(|(tree, key)| key_prefetch.add(tree, key.as_ref()));
    transaction.prefetch_keys(key_prefetch);
}
