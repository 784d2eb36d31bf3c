//! Keeping a transaction above READ COMMITTED from losing the same race for ever.
//!
//! It fails if a row that it needs was written after its snapshot. On a busy row that is nearly
//! always so, since the snapshot is taken before the wait for the lock. So a client remembers what
//! its failed transaction lost on, and its next one reserves that (`lock/reservation.rs`) *before*
//! it takes its snapshot. The checks for conflicts stay as they are: a reservation only makes them pass.

use std::ops::Bound;
use std::time::Duration;

use ledgerline_host::Instant;

use super::{Isolation, Transaction};
use crate::commit::RowKey;
use crate::lock::HeldRow;
use crate::tree::KeyRange;
use crate::{Error, Result, RowLock, TreeId};

/// Bounds what one client remembers and reserves.
pub(super) const MAX_CLAIMS: usize = 64;
/// A transaction that begins later than this after a failure is not taken for its retry.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Bounds the wait for all of a transaction's reservations.
const MAX_RESERVING: Duration = Duration::from_secs(5);
/// For how long reservations hold others up, after one failure in a row, two, and more.
const LEASES: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(200), Duration::from_millis(400)];
/// How often reserving starts afresh after it has been a deadlock's victim.
const MAX_RESTARTS: usize = 4;

/// A row or a range of keys that a retry should reserve.
#[derive(Clone)]
pub(super) struct Claim {
    /// A row's hash or a range's, without the term.
    hash: u64,
    lock: RowLock,
    range: Option<(TreeId, KeyRange)>,
}

/// What a client's failed attempts have earned it.
pub(crate) struct Seniority {
    /// The claims, in the order in which to reserve them. That is the order in which the
    /// transaction locked its rows, which its rivals presumably follow too.
    claims: Vec<Claim>,
    /// How many attempts have failed in a row. It is at least one.
    failures: usize,
    failed_at: Instant,
}

/// The seniority that one transaction uses and earns. Most transactions have none.
#[derive(Default)]
pub(super) struct Standing {
    /// The seniority that the transaction began with.
    inherited: Option<Seniority>,
    /// What it leaves to the client's next transaction, unless it commits after all.
    earned: Option<Seniority>,
    /// The locks of the ranges that it has announced.
    announced: Vec<u64>,
}

impl Claim {
    /// Makes a claim on one row. A row that was only read is reserved in `Share` mode, so that
    /// other readers go on.
    pub fn row(hash: u64, lock: RowLock) -> Self {
        let lock = if lock >= RowLock::NoKeyUpdate { RowLock::NoKeyUpdate } else { RowLock::Share };
        Self { hash, lock, range: None }
    }

    pub fn range(tree: TreeId, range: KeyRange) -> Self {
        let hash_of = |end: &Bound<crate::Key>| match end {
            Bound::Included(key) => RowKey::new(tree, key).hash,
            Bound::Excluded(key) => !RowKey::new(tree, key).hash,
            Bound::Unbounded => 0,
        };
        let ends = [hash_of(&range.low), hash_of(&range.high)].map(u64::to_le_bytes);
        let hash = RowKey::new(tree, ends.as_flattened()).hash;
        Self { hash, lock: RowLock::NoKeyUpdate, range: Some((tree, range)) }
    }

    /// Adds this to `claims` if there is room, or strengthens the one that is there.
    pub fn add_to(self, claims: &mut Vec<Claim>) {
        if let Some(known) = claims.iter_mut().find(|known| known.hash == self.hash) {
            known.lock = known.lock.max(self.lock);
        } else if claims.len() < MAX_CLAIMS {
            claims.push(self);
        }
    }
}

impl Transaction {
    /// If the client's last transaction failed over a conflict, this waits to reserve what that
    /// lost on. Call it before the first snapshot of a transaction that may write. It fails only if
    /// it is cancelled.
    #[inline]
    pub async fn use_seniority(&mut self) -> Result<()> {
        if self.isolation == Isolation::ReadCommitted || self.fixed.is_some() {
            return Ok(());
        }
        match self.client.take_seniority() {
            Some(seniority) => Box::pin(self.reserve_for_retry(seniority)).await,
            None => Ok(()),
        }
    }

    async fn reserve_for_retry(&mut self, seniority: Seniority) -> Result<()> {
        let engine = self.client.engine();
        let owner = self.client.owner();
        let term = self.term();
        if self.writer().is_err() || engine.host.now().since(seniority.failed_at) > MAX_RETRY_DELAY
        {
            return Ok(());
        }
        let locks = &engine.locks;
        let standing = self.standing.get_or_insert_default();
        let mut wanted = Vec::new();
        for Claim { hash, lock, range } in &seniority.claims {
            let key = hash ^ term;
            if let Some((tree, range)) = range {
                if !locks.reserved_ranges.announce(key, *tree, range) {
                    continue;
                }
                standing.announced.push(key);
            }
            wanted.push(HeldRow { key, lock: *lock });
        }
        let lease = LEASES[seniority.failures.min(LEASES.len()) - 1];
        standing.inherited = Some(seniority);

        locks.set_lease(owner, MAX_RESERVING);
        let mut outcome = self.reserve_all(&wanted).await;
        for _ in 0..MAX_RESTARTS {
            if outcome == Err(Error::Deadlock) {
                outcome = self.reserve_all(&wanted).await;
            }
        }
        locks.set_lease(owner, lease);
        self.client.check_cancelled()
    }

    /// Reserves each of `wanted` in turn, and stops at the first that cannot be had. A deadlock's
    /// victim is left with none.
    async fn reserve_all(&self, wanted: &[HeldRow]) -> Result<()> {
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        for &row in wanted {
            let outcome = locks.reserve(owner, self.term(), row).await;
            if outcome == Err(Error::Deadlock) {
                locks.drop_reservations(owner);
                // The others on the cycle have been woken, and must get in first.
                self.client.engine().host.sleep(Duration::from_millis(1)).await;
            }
            outcome?;
        }
        Ok(())
    }

    /// Before a commit, waits for the retries that have reserved ranges in which it writes.
    pub(super) async fn yield_to_seniors(&mut self) -> Result<()> {
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        let writes = &self.writes;
        let keys = locks.reserved_ranges.locks_of(|tree, range| {
            writes.all().iter().any(|it| it.tree == tree && range.contains(writes.key(it)))
                || writes.spilled().is_some_and(|spill| spill.may_have_any_in(tree, range))
                || self.increments.keys_in(tree).any(|key| range.contains(key))
        });
        if keys.is_empty() {
            return Ok(());
        }
        self.standing.get_or_insert_default();
        let wanted: Vec<_> =
            keys.iter().map(|&key| HeldRow { key, lock: RowLock::Share }).collect();
        locks.set_lease(owner, MAX_RESERVING);
        // Without them, the commit may cost a retry another attempt, and no more.
        _ = self.reserve_all(&wanted).await;
        locks.set_lease(owner, LEASES[0]);
        self.client.check_cancelled()
    }

    /// Notes that the transaction has lost on `lost`. Its retry will also need the rows that it had
    /// locked for writing, of which its first `row_locks` are considered.
    #[cold]
    pub(super) fn earn_seniority(&mut self, lost: Vec<Claim>, row_locks: usize) {
        if lost.is_empty() {
            return;
        }
        let term = self.term();
        let mut claims = Vec::new();
        let written =
            self.row_locks[..row_locks].iter().filter(|it| it.lock >= RowLock::NoKeyUpdate);
        for row in written.take(MAX_CLAIMS / 2) {
            Claim::row(row.key ^ term, row.lock).add_to(&mut claims);
        }
        let standing = self.standing.get_or_insert_default();
        let earlier = standing.inherited.iter().flat_map(|it| it.claims.iter().cloned());
        for claim in lost.into_iter().chain(earlier) {
            claim.add_to(&mut claims);
        }
        // A commit waits for ranges with its rows locked, so ranges come last here too.
        claims.sort_by_key(|claim| claim.range.is_some());
        let failures = 1 + standing.inherited.as_ref().map_or(0, |it| it.failures);
        let failed_at = self.client.engine().host.now();
        standing.earned = Some(Seniority { claims, failures, failed_at });
    }

    /// Whether a transaction that has taken so long could finish while its reservations last. If
    /// not, reserving a range would hold up all its writers for nothing.
    pub(super) fn fits_in_a_lease(took: Duration) -> bool {
        took < LEASES[LEASES.len() - 1]
    }

    /// Gives up its reservations, and leaves the client what the next transaction is owed. Call
    /// before its locks on tables go.
    #[inline]
    pub(super) fn end_standing(&mut self, has_committed: bool) {
        let Some(standing) = self.standing.take() else { return };
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        locks.drop_reservations(owner);
        for key in standing.announced {
            locks.reserved_ranges.withdraw(key);
        }
        // One that used no table, as when it only prepared a statement, was not the retry.
        let unused = standing.inherited.filter(|_| locks.count_names(owner) == 0);
        if let Some(seniority) = standing.earned.or(unused).filter(|_| !has_committed) {
            self.client.leave_seniority(seniority);
        }
    }
}
