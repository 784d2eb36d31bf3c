//! Taking several named locks as one, at no risk to those who take them in another order.
//!
//! Nothing rests on any of them until all are held. So while it gathers them the owner *gives way*: it is the
//! first victim of a deadlock, after which it frees them and starts again, and its place in a queue fails no
//! request that may not wait, or whose timeout is up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{LockMode, LockName, Locks, Owner, Wait};
use crate::{Error, Result};

/// Transactions that overlap never leave a table free, so new ones must queue for a moment. Each such
/// moment is twice as long as the last, between these bounds.
const PATIENCE: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(500)];

/// One attempt at all of the locks. Unless it succeeds, dropping it frees them.
struct Gathering<'a> {
    locks: &'a Locks,
    owner: &'a Owner,
    held_before: Option<usize>,
}

impl Drop for Gathering<'_> {
    fn drop(&mut self) {
        self.owner.gives_way.store(false, Relaxed);
        if let Some(keep) = self.held_before {
            self.locks.unlock_names(self.owner, keep);
        }
    }
}

impl Locks {
    /// Takes the locks in order. One that closes a cycle comes first the next time, when it is waited for with
    /// none of the others in hand, so a deadlock that remains is reported.
    pub async fn lock_all(
        &self,
        owner: &Arc<Owner>,
        term: u64,
        locks: &[(LockName, LockMode)],
    ) -> Result<()> {
        let mut locks = locks.to_vec();
        loop {
            match self.gather(owner, term, &locks, 1).await {
                Err((at @ 1.., Error::Deadlock)) => locks[..=at].rotate_right(1),
                outcome => return outcome.map_err(|(_, error)| error),
            }
        }
    }

    /// Takes the locks without keeping others waiting behind a transaction that is slow to end.
    pub async fn lock_all_when_free(
        &self,
        owner: &Arc<Owner>,
        term: u64,
        locks: &[(LockName, LockMode)],
    ) -> Result<()> {
        let deadline = owner.state.lock().timeout.map(|timeout| self.host.now() + timeout);
        let mut patience = PATIENCE[0];
        loop {
            self.outwait(owner, self.rivals(owner, term, locks)).await?;
            match self.host.timeout(patience, self.gather(owner, term, locks, 0)).await {
                None | Some(Err((_, Error::Deadlock))) => patience = PATIENCE[1].min(patience * 2),
                Some(outcome) => return outcome.map_err(|(_, error)| error),
            }
            if deadline.is_some_and(|deadline| self.host.now() >= deadline) {
                return Err(Error::LockTimeout);
            }
        }
    }

    /// Gives way for all but the `firm` first locks. An error comes with the place of its lock.
    async fn gather(
        &self,
        owner: &Arc<Owner>,
        term: u64,
        locks: &[(LockName, LockMode)],
        firm: usize,
    ) -> std::result::Result<(), (usize, Error)> {
        let held_before = Some(self.count_names(owner));
        let mut gathering = Gathering { locks: self, owner, held_before };
        for (at, &(name, mode)) in locks.iter().enumerate() {
            owner.gives_way.store(at >= firm, Relaxed);
            if !self.note(owner, term, name, mode) {
                let locked = self.lock_name(owner, (term, name, mode), false, Wait::Block).await;
                locked.map_err(|error| (at, error))?;
            }
        }
        gathering.held_before.take();
        Ok(())
    }
}
