//! The checks, and how a run ends when one fails.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// P1, P3: every cut keeps every acknowledged batch.
    CutKeepsCommits,
    /// P3: the batches that count form one history, and an annulled one never does.
    OneHistory,
    /// P2: what is acknowledged is on four of the six recorded copies.
    FourCopies,
    /// P2: a copy's synced disk holds all that it acknowledges.
    AcknowledgedIsSynced,
    /// R7: a cut is on four copies before it is recorded.
    CopiedBeforeRecorded,
    /// R8: a new set of voters has four copies of everything acknowledged.
    LearnerCaughtUp,
    /// R8: two voters in each zone, each on a node of its own.
    TwoInEachZone,
    /// P6: a page from storage is, byte for byte, what the log makes it.
    PageBytes,
    /// R14: what a parent says of a leaf is true.
    SummariesHold,
    /// P4: a replica is given whole durable batches, in order.
    ReplicaFeed,
    /// P4: no read is staler than promised.
    Freshness,
    /// R11: no round that a writer began after its successor opened is confirmed.
    OneWriter,
    /// R2: nothing that a reply has shown or acknowledged is ever lost.
    RepliesStayTrue,
    /// P3, P4: a snapshot shows whole transactions, and a prefix of their order.
    WholeTransactions,
    /// P4: a session never moves backwards.
    Monotonic,
    /// Each isolation level keeps out the anomalies that it should.
    Isolation,
    /// R15: increments keep a number within its bounds, in whatever order they commit.
    BoundsHold,
    /// R15: a number is the sum of just those increments that a snapshot has.
    IncrementsAddUp,
    /// Replaying the change log from a snapshot gives the rows of any later one.
    ChangesReplay,
    /// R2, R15: no commit is kept that rests on an early result or an increment that was lost.
    RestsOnLostCommit,
    /// R13: no node reports lost commits or old metadata unless a script has brought that about,
    /// or asks for an operator over a store that has not restarted unwatched.
    NoFalseAlarm,
    /// R16: a name moves to another machine only on an operator's word.
    OneMachine,
    /// R18, R19: what the archive gives for a batch is exactly what the log up to that batch makes.
    ArchiveIsPrefix,
    /// R20, R21: all that was archived within the retention can be restored, and the rest goes.
    ArchiveKeeps,
    /// Once enough is healed, commits and reads go on.
    Progress,
    /// Once all is healed, every group has six good copies.
    SixCopies,
}

/// The message of the panic that ends a run.
#[derive(Clone, Debug)]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.check, self.detail)
    }
}

macro_rules! violation {
    ($check:ident, $($detail:tt)+) => {
        panic!("{}", $crate::Violation { check: $crate::Check::$check, detail: format!($($detail)+) })
    };
}

macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        if !$condition {
            violation!($check, $($detail)+);
        }
    };
}
