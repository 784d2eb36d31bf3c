//! Watching those who hold a lock now, without queueing for it.

use std::sync::Arc;

use super::{LockMode, LockName, Locks, Owner, OwnerState};

/// The transactions whose locks on a name conflicted with a mode at one moment.
pub struct Rivals {
    name: LockName,
    mode: LockMode,
    /// Each with its [`OwnerState::clearings`] at that moment.
    owners: Vec<(Arc<Owner>, u64)>,
}

impl Locks {
    pub fn rivals(&self, asker: &Owner, name: LockName, mode: LockMode) -> Rivals {
        let mut rivals = Rivals { name, mode, owners: Vec::new() };
        let scope = |owner: &Owner| owner.scope.load(std::sync::atomic::Ordering::Relaxed);
        let is_other = |owner: &&Arc<Owner>| owner.id != asker.id && scope(owner) == scope(asker);
        for owner in self.owners.lock().values().filter(is_other) {
            let state = owner.state.lock();
            if rivals.conflicts_with(&state) {
                rivals.owners.push((owner.clone(), state.clearings));
            }
        }
        rivals
    }

    /// Whether any of `waiters`, which are sorted, waits for `holder`, even through others. As with
    /// a deadlock, a chain of waits is real if it is found twice.
    pub fn holds_up(&self, holder: &Owner, waiters: &[u32]) -> bool {
        let owners = self.owners.lock();
        let find = || self.find_path(&owners, waiters, holder.id, true);
        find().is_some_and(|path| Some(path) == find())
    }
}

impl Rivals {
    /// Whether any of them still has its lock. A later transaction of the same client does not count.
    pub fn remain(&self) -> bool {
        self.remaining().next().is_some()
    }

    /// The ids of those that remain, in order.
    pub(crate) fn remaining(&self) -> impl Iterator<Item = u32> {
        self.owners.iter().filter_map(|(owner, clearings)| {
            let state = owner.state.lock();
            (state.clearings == *clearings && self.conflicts_with(&state)).then_some(owner.id)
        })
    }

    fn conflicts_with(&self, state: &OwnerState) -> bool {
        let mut held = state.named.iter().filter(|held| held.name == self.name);
        held.any(|held| self.mode.conflicts_with(held.request.mode.bit(false)))
    }
}
