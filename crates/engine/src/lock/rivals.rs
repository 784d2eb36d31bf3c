//! Waiting for those who hold a lock now, without queueing for it, so that nobody waits behind.
//!
//! The waiter enters a lock in the table on its rival's behalf, which goes when the rival's own lock does, and
//! queues for that. So the wait is listed, timed, cancelled and searched for deadlocks like any other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;

use super::table::Request;
use super::{LockMode, LockName, Locks, Named, Owner, OwnerState, Wanted};
use crate::Result;

/// The transactions whose locks conflicted with some others at one moment.
pub(crate) struct Rivals(Vec<Rival>);

struct Rival {
    owner: Arc<Owner>,
    /// Its [`OwnerState::clearings`] at that moment.
    transaction: u64,
    /// The place and the key of its oldest such lock, which is the last that it frees.
    place: usize,
    key: u64,
}

impl Rival {
    fn remains(&self, state: &OwnerState) -> bool {
        state.clearings == self.transaction
            && state.named.get(self.place).is_some_and(|held| held.request.key == self.key)
    }
}

impl Rivals {
    /// Whether any of them still has its lock. A later transaction of the same client does not count.
    pub fn remain(&self) -> bool {
        self.0.iter().any(|rival| rival.remains(&rival.owner.state.lock()))
    }
}

impl Locks {
    pub fn rivals(&self, asker: &Owner, term: u64, locks: &[(LockName, LockMode)]) -> Rivals {
        let mut wanted = FxHashMap::default();
        for (name, mode) in locks {
            *wanted.entry(name.key(term, asker.scope.load(Relaxed))).or_insert(0) |=
                mode.bit(false);
        }
        let conflicts = |Named { request, .. }: &Named| {
            wanted.get(&request.key).is_some_and(|modes| request.mode.conflicts_with(*modes))
        };
        let rival = |owner: &Arc<Owner>| {
            let state = owner.state.lock();
            let place = state.named.iter().position(conflicts)?;
            let key = state.named[place].request.key;
            Some(Rival { owner: owner.clone(), transaction: state.clearings, place, key })
        };
        let owners = self.owners.lock();
        Rivals(owners.values().filter(|it| it.id != asker.id).filter_map(rival).collect())
    }

    pub async fn outwait(&self, owner: &Arc<Owner>, rivals: Rivals) -> Result<()> {
        for rival in rivals.0 {
            let name = LockName::Transaction(rival.transaction);
            let key = name.key(rival.place as u64, rival.owner.id);
            if self.lock_for(&rival, key) {
                let request = Request { key, mode: LockMode::Share, session: false };
                self.wait(owner, request, Wanted::Name(name)).await?;
                self.table.release(owner.id, request);
            }
        }
        Ok(())
    }

    /// Makes the rival the holder of `key`. Returns false if it is no rival any more.
    fn lock_for(&self, rival: &Rival, key: u64) -> bool {
        let mut state = rival.owner.state.lock();
        let remains = rival.remains(&state);
        if remains && !state.awaited.contains(&(rival.place, key)) {
            state.awaited.push((rival.place, key));
            self.table.adopt(rival.owner.id, key, LockMode::Exclusive);
        }
        remains
    }

    /// Ends the waits for all but the first `keep` of the owner's named locks.
    #[cold]
    pub(super) fn release_awaited(&self, owner: &Owner, state: &mut OwnerState, keep: usize) {
        for (_, key) in state.awaited.extract_if(.., |(place, _)| *place >= keep) {
            self.table
                .release(owner.id, Request { key, mode: LockMode::Exclusive, session: false });
        }
    }
}
