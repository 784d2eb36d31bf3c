//! `ledgerline audit record`: many kinds of client on one machine, which outlast any outage and
//! write down all that they send and get back. Faults come from elsewhere.

mod link;
mod lists;
mod open_transactions;
mod payers;
mod purses;
mod readers;
mod restored;
mod tables;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use rand::{random_range, random_ratio};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::bench::Locator;
use crate::client::{Error, Target};
use crate::history::{Event, FinalState, HistoryWriter, Level, Micros, Snapshot};
use link::Link;
pub use open_transactions::OpenTransactions;
pub use restored::RestoredReader;
use tables::{ASK_ROLE, Tables};

const PAYERS: usize = 25;
/// The payer that tries only nodes that are not the writer.
const REPLICA_PROBER: usize = PAYERS - 1;
const DUPLICATE_INSERTERS: usize = 2;
const SPENDERS: usize = 6;
/// Further spenders, which only a fault starts.
const OPEN_TRANSACTION_SPENDERS: usize = 6;
const LIST_CLIENTS_PER_LEVEL: usize = 4;
const STRAGGLERS_PER_NODE: usize = 8;
/// Longer than a pause, so that a client is there to hear what a node says when it wakes.
const LONG_PATIENCE: Duration = Duration::from_secs(15);
/// How long the final read waits for an outage to end.
const FINAL_PATIENCE: Duration = Duration::from_secs(300);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const DUPLICATE_SCHEMA: &str = "42P06";

/// How long a client rests between calls, at most.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    Busy,
    Reader,
    /// A busy client's call reaches a node before it is paused, and may rightly get an old answer.
    /// A straggler's is sent on an old connection after the rest of the cluster has moved on.
    Straggler,
}

fn is_straggler(payer: usize) -> bool {
    payer % 3 == 2
}

struct Shared {
    target: Target,
    history: Arc<HistoryWriter>,
    tables: Tables,
    has_positions: bool,
    stopped: AtomicBool,
    /// The node that last acknowledged a transfer.
    writer: AtomicUsize,
    acknowledged: AtomicU64,
    /// Each payer's current transfer.
    under_way: Vec<AtomicUsize>,
    appends: [AtomicU64; Level::ALL.len()],
}

impl Shared {
    fn nodes(&self) -> usize {
        self.target.addresses.len()
    }

    /// Returns whether to go on.
    async fn rest(&self, pace: Pace) -> bool {
        let most_ms = match pace {
            Pace::Busy => 12,
            Pace::Reader => 5 * self.nodes() as u64,
            Pace::Straggler => 2500,
        };
        sleep(Duration::from_millis(random_range(0..=most_ms))).await;
        !self.stopped.load(Relaxed)
    }

    /// Waits a little, and chooses the node to try after `node` failed to take a write.
    async fn another_node(&self, node: usize) -> usize {
        sleep(RETRY_DELAY).await;
        match self.writer.load(Relaxed) {
            writer if writer != node && random_ratio(2, 3) => writer,
            _ => random_range(0..self.nodes()),
        }
    }
}

pub struct Recorder {
    shared: Arc<Shared>,
    clients: JoinSet<()>,
}

impl Recorder {
    /// Creates the tables and starts the clients.
    pub async fn start(target: Target, history: Arc<HistoryWriter>) -> Result<Self, Error> {
        let (database, tables) = (Locator::start(target.clone()), Tables::new(PAYERS));
        match database.query(&tables.create()).await {
            Err(Error::Server(error)) if error.code == DUPLICATE_SCHEMA => {}
            outcome => drop(outcome?),
        }
        let has_positions = database.query("SHOW ledgerline.lsn").await.is_ok();
        // PostgreSQL has no such option, and its increments queue.
        if has_positions {
            database.query(&tables.make_coins_commutative()).await?;
        }
        // Until then a replica may rightly not know the tables.
        sleep(Duration::from_micros(crate::check::STALENESS_LIMIT)).await;

        let unix_now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let unix_seconds = (unix_now - Duration::from_micros(history.now())).as_secs_f64();
        history.write(Event::Start {
            unix_seconds,
            nodes: target.addresses.clone(),
            payers: PAYERS,
        });
        let shared = Arc::new(Shared {
            target,
            history,
            tables,
            has_positions,
            stopped: AtomicBool::new(false),
            writer: AtomicUsize::new(0),
            acknowledged: AtomicU64::new(0),
            under_way: (0..PAYERS).map(|_| AtomicUsize::new(1)).collect(),
            appends: Default::default(),
        });
        let mut clients = JoinSet::new();
        for payer in 0..REPLICA_PROBER {
            clients.spawn(payers::pay(shared.clone(), payer));
        }
        clients.spawn(payers::probe_replicas(shared.clone(), REPLICA_PROBER));
        for _ in 0..DUPLICATE_INSERTERS {
            clients.spawn(payers::insert_duplicates(shared.clone()));
        }
        for spender in 0..SPENDERS {
            clients.spawn(purses::spend(shared.clone(), spender));
        }
        for level in Level::ALL.repeat(LIST_CLIENTS_PER_LEVEL) {
            clients.spawn(lists::transact(shared.clone(), level));
        }
        for node in 0..shared.nodes() {
            clients.spawn(readers::point_read(shared.clone(), node));
            for pace in [Pace::Straggler; STRAGGLERS_PER_NODE].into_iter().chain([Pace::Reader]) {
                clients.spawn(readers::watch(shared.clone(), node, pace));
            }
        }
        Ok(Self { shared, clients })
    }

    /// Transfers that have been acknowledged so far.
    pub fn acknowledged(&self) -> u64 {
        self.shared.acknowledged.load(Relaxed)
    }

    /// Leaves the writer with reads only, for as long as the result is kept. Its successor is free.
    pub async fn stop_writes(&self) -> Option<impl Sized + use<>> {
        let Shared { writer, tables, .. } = &*self.shared;
        let mut link =
            Link::to_each_node(&self.shared, LONG_PATIENCE).swap_remove(writer.load(Relaxed));
        link.begin().await?;
        link.query(&tables.lock_out_writes()).await.ok()?;
        Some(link)
    }

    pub fn restored_reader(&self) -> RestoredReader {
        RestoredReader(self.shared.clone())
    }

    /// Begins transactions on `node`, which stay open until they are told to commit.
    pub fn hold_transactions_open(&self, node: usize) -> OpenTransactions {
        OpenTransactions::start(&self.shared, node)
    }

    /// Stops the clients, and reads what the database holds in the end. If no writer will say, the
    /// record has no end, which fails its check.
    pub async fn finish(self) -> Result<(), Error> {
        self.finish_within(FINAL_PATIENCE).await
    }

    pub async fn finish_within(self, patience: Duration) -> Result<(), Error> {
        let Self { shared, clients } = self;
        let stopped = shared.history.now();
        shared.stopped.store(true, Relaxed);
        clients.join_all().await;
        let deadline = Instant::now() + patience;
        let mut node = shared.writer.load(Relaxed);
        while Instant::now() < deadline {
            let link = Link::to_each_node(&shared, 4 * LONG_PATIENCE).swap_remove(node);
            if let Some(state) = final_state(&shared.tables, link, stopped).await {
                shared.history.write(Event::End(state));
                break;
            }
            node = shared.another_node(node).await;
        }
        Ok(shared.history.flush()?)
    }
}

async fn final_state(tables: &Tables, mut link: Link, stopped: Micros) -> Option<FinalState> {
    let (call, snapshot) = (link.begin().await?, tables.snapshot(None));
    let sql = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {ASK_ROLE}; {snapshot}; {ASK_ROLE}");
    let seen = tables::parse_snapshot(&link.query(&sql).await.ok()?).filter(|seen| seen.writer)?;
    Some(FinalState {
        stopped,
        snapshot: Snapshot { call: link.end(call), ..seen },
        transfers: tables::parse_transfers(&link.query(&tables.all_transfers()).await.ok()?)?,
        lists: tables::parse_lists(&link.query(&tables.all_lists()).await.ok()?)?,
    })
}
