//! What clients sent and got back, as one JSON line for each event. The recorder writes it without
//! judging, and the checker needs nothing else.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::client::ServerError;

/// Few, so that transfers queue for the same rows.
pub const ACCOUNTS: usize = 12;
pub const PURSES: usize = 4;
/// What each purse starts with. A check keeps it between none and [`MOST_COINS`].
pub const OPENING_COINS: i64 = 20;
pub const MOST_COINS: i64 = 2 * OPENING_COINS;
pub const SECOND: Micros = 1_000_000;

/// Time since the record began, on the one clock of the recording machine.
pub type Micros = u64;
/// Names a call, and counts from 1.
pub type CallId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Start {
        unix_seconds: f64,
        nodes: Vec<String>,
        payers: usize,
    },
    Attempt(Attempt),
    Snapshot(Snapshot),
    #[serde(rename = "glance")]
    PointRead(PointRead),
    Lists(ListTransaction),
    /// One try at moving coins between two purses. One that a check refused was abandoned.
    Spending {
        call: Call,
        outcome: Outcome,
    },
    /// All the purses, in one snapshot.
    Purses {
        call: Call,
        purses: Vec<Purse>,
    },
    /// A read that got an error in place of rows.
    Refusal {
        call: Call,
        error: ServerError,
    },
    /// A note of a fault, for whoever reads the history of a failure. No check depends on it.
    Fault {
        at: Micros,
        what: String,
    },
    /// No group had four sound copies running between these times.
    Blackout {
        from: Micros,
        until: Micros,
    },
    /// Between these times a cluster that was healthy suffered only a fault that it must ride out.
    QuorumKept {
        from: Micros,
        until: Micros,
    },
    /// Between these times nothing was broken, and one more client made heavy use of the writer.
    Neighbour {
        from: Micros,
        until: Micros,
    },
    /// A node ended without being told to.
    Crash {
        at: Micros,
        node: String,
    },
    /// The cluster did not come back from a fault.
    Stuck {
        at: Micros,
        why: String,
    },
    /// Farepath's own check, of the payments that ran beside these clients, failed.
    LedgerWrong {
        why: String,
    },
    End(FinalState),
    Restored(Restored),
    /// The backup could not give a moment of the run, or failed its own check.
    RestoreFailed {
        why: String,
    },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub node: usize,
    pub connection: u64,
    pub sent: Micros,
    pub done: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    /// The client rolled back, or went away before it asked to commit.
    Abandoned,
    Error(ServerError),
    /// The commit was asked for, and no answer came.
    Silence,
    /// The server said that the transfer had been made before.
    Duplicate,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Purse {
    pub coins: i64,
    /// What the spenders' own rows say that they have put in, less what they have taken out.
    pub shares: i64,
}

/// A payer makes its transfers one after another, numbered from 1, and tries each until it is
/// known to be made. So a state of the database is one number for each payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Transfer {
    pub payer: usize,
    pub number: usize,
}

impl Transfer {
    /// What it adds to two accounts, in the accounts' order.
    pub fn legs(self) -> [(usize, i64); 2] {
        let key = ((self.payer as u64) << 32) + self.number as u64;
        let bits = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24) as usize;
        let from = bits % ACCOUNTS;
        let to = (from + 1 + (bits >> 8) % (ACCOUNTS - 1)) % ACCOUNTS;
        let amount = 1 + (bits >> 16) as i64;
        let mut legs = [(from, -amount), (to, amount)];
        legs.sort_unstable();
        legs
    }
}

/// One try at a transfer. It writes its call's id, so the database tells which try took effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub call: Call,
    pub transfer: Transfer,
    /// The epoch that the server named between the writes and the commit, if it was asked.
    pub epoch: Option<u64>,
    pub outcome: Outcome,
}

/// What one statement saw of all transfers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub call: Call,
    /// The node called itself writable just before and just after.
    pub writer: bool,
    /// Each payer's latest attempt that took effect, or 0.
    pub latest: Vec<CallId>,
    pub balances: Vec<i64>,
    /// How many rows one payer has in the table of transfers.
    pub counted: Option<(usize, usize)>,
    /// The call after which `ledgerline.lsn` was taken, to be this one's `ledgerline.min_lsn`.
    pub follows: Option<CallId>,
    /// An earlier read of the same REPEATABLE READ transaction.
    pub repeats: Option<CallId>,
}

/// One payer's row alone. On a writer that is cut off, a snapshot waits for the commits that are
/// stuck there, and so can never be stale. A row that seldom changes has only the lease to guard it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PointRead {
    pub call: Call,
    pub writer: bool,
    pub payer: usize,
    pub latest: CallId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Level {
    pub const ALL: [Self; 3] = [Self::ReadCommitted, Self::RepeatableRead, Self::Serializable];

    pub fn sql(self) -> &'static str {
        match self {
            Self::ReadCommitted => "READ COMMITTED",
            Self::RepeatableRead => "REPEATABLE READ",
            Self::Serializable => "SERIALIZABLE",
        }
    }
}

/// Reads of lists, and appends of items that are never used twice. Each level has its own lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTransaction {
    pub call: Call,
    pub level: Level,
    pub steps: Vec<Step>,
    pub outcome: Outcome,
    /// It asked for early results, and neither its COMMIT nor its ROLLBACK was acknowledged. Unless
    /// it committed all the same, what it read of the lists that it had locked may be lost.
    #[serde(default)]
    pub unconfirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Append { key: u64, item: u64 },
    Read { key: u64, items: Vec<u64> },
}

/// One snapshot of everything, taken on the writer after all clients had stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FinalState {
    /// When the clients were told to stop.
    pub stopped: Micros,
    pub snapshot: Snapshot,
    pub transfers: Vec<(Transfer, CallId)>,
    pub lists: BTreeMap<u64, Vec<u64>>,
}

/// All that a copy held, which was restored from a backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restored {
    /// Both times of its call are the moment that was asked for.
    pub snapshot: Snapshot,
    pub transfers: Vec<(Transfer, CallId)>,
    pub lists: BTreeMap<u64, Vec<u64>>,
}

pub fn read(path: &Path) -> io::Result<Vec<Event>> {
    let lines = BufReader::new(File::open(path)?).lines();
    lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

/// A record that is being written, with its clock.
pub struct HistoryWriter {
    began: Instant,
    last_id: AtomicU64,
    /// Holds the first error instead, once there has been one.
    file: Mutex<io::Result<BufWriter<File>>>,
}

impl HistoryWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = Mutex::new(Ok(BufWriter::new(File::create(path)?)));
        Ok(Self { began: Instant::now(), last_id: AtomicU64::new(0), file })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// Returns what the wall clock showed at a time of the record, unless it has been set since.
    pub fn unix_micros(&self, at: Micros) -> i64 {
        // A thread may be held up between its readings of the two clocks, but not every time.
        let began = |_| {
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
            wall - self.now() as i64
        };
        (0..10).map(began).max().unwrap_or_default() + at as i64
    }

    pub fn unique(&self) -> u64 {
        self.last_id.fetch_add(1, Relaxed) + 1
    }

    pub fn write(&self, event: Event) {
        let mut line = serde_json::to_vec(&event).expect("events have plain keys");
        line.push(b'\n');
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }

    pub fn flush(&self) -> io::Result<()> {
        match &mut *self.file.lock() {
            Ok(file) => file.flush(),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }
}
