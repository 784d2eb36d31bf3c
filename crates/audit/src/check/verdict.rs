//! What the checker found, and how it is told.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Call, Micros, SECOND, Transfer};

/// Only this many examples of an anomaly are kept, since one lost commit can spoil thousands of
/// later reads.
const EXAMPLES_PER_ANOMALY: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    /// P1, P3: an acknowledged commit is not there in the end.
    LostCommit,
    /// Exactly once: one request took effect twice.
    DoubledCommit,
    /// P3, P4: part of a transaction was there without the rest.
    PartialTransaction,
    /// P3, P4: a commit was there without one that came before it.
    NoPrefix,
    /// P3: a writer's commit took effect after its successor's.
    DeposedWriter,
    /// R2: rows, "0 rows" or a duplicate-key error showed what is not there in the end.
    ShownThenLost,
    /// R2: something took effect although it was refused or rolled back.
    RefusedButCommitted,
    /// P2, P5: a commit was acknowledged while no group had four copies running.
    CommitWithoutQuorum,
    /// Something is there that no client had sent.
    Invented,
    /// P4: a connection saw less than it had seen or written before.
    WentBackwards,
    /// A read with `ledgerline.min_lsn` saw less than the connection that gave the position.
    HandOffIgnored,
    /// P4: a replica answered without what had been committed over a second before.
    StaleReplica,
    /// R11: a node that called itself the writer answered without an earlier commit.
    StaleWriter,
    /// R12: two reads each saw a commit that the other did not.
    OrdersDisagree,
    /// A transaction missed its own write, or its snapshot moved.
    UnstableRead,
    /// Transactions depend on each other in a circle that their isolation level forbids.
    IsolationCycle,
    /// R15: increments that ran side by side took a number beyond its check.
    BoundBroken,
    /// R15: a number lacks a committed increment, or has one that was undone or lost.
    IncrementsDisagree,
    /// P6: a fault may cost time, so only errors that say "retry" are allowed.
    UnexpectedError,
    /// P6: a node ended by itself, as it does on a broken invariant.
    Crash,
    /// Farepath's payments are not those that were acknowledged, or do not add up.
    LedgerWrong,
    /// A restore to a moment failed, lacks what had been shown by then, or has what was sent later.
    WrongRestore,
    /// Commits stopped for longer than a failover takes, although no quorum was lost.
    LongStall,
    /// One client's work held another's call up for seconds, had it refused, or deposed the writer.
    HurtByNeighbour,
    /// So little happened that passing would mean nothing.
    TooLittleProgress,
}

#[derive(Default)]
pub struct Verdict {
    /// How often each was found, and the first few cases.
    pub anomalies: BTreeMap<Anomaly, (usize, Vec<String>)>,
    /// What the record holds, by kind.
    pub counts: BTreeMap<String, u64>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.anomalies.is_empty()
    }

    pub(super) fn report(&mut self, anomaly: Anomaly, evidence: fmt::Arguments) {
        let (count, examples) = self.anomalies.entry(anomaly).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_PER_ANOMALY {
            examples.push(evidence.to_string());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(out, "{count:>10}  {what}")?;
        }
        for (anomaly, (count, examples)) in &self.anomalies {
            writeln!(out, "FAILED {anomaly:?}, {count} times:")?;
            examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        if self.passed() { writeln!(out, "PASSED: every promise was kept") } else { Ok(()) }
    }
}

pub(super) fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

impl fmt::Display for Call {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, node, sent, done, .. } = *self;
        write!(out, "call {id} (host {node}, {:.4} to {:.4} s)", seconds(sent), seconds(done))
    }
}

impl fmt::Display for Transfer {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "transfer {} of payer {}", self.number, self.payer)
    }
}
