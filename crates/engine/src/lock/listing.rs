//! Who holds locks and who waits for them, for those who watch.
//!
//! Owners are looked at one after another, so a listing is exact only for waits that outlast it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::wait::Waiting;
use super::{LockMode, LockName, Locks, Owner, Owners};
use crate::TreeId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockInfo {
    /// The lock's name, or `None` if it is on a row.
    pub name: Option<LockName>,
    /// The tree of that row, and a number that tells it from the listing's other rows.
    pub row: Option<(TreeId, usize)>,
    pub client: i32,
    /// Tells the client's transaction from its others.
    pub transaction: u64,
    pub mode: LockMode,
    pub granted: bool,
    /// Zero if it is granted.
    pub waited: Duration,
}

/// One client's wait, and the first that is in its way.
#[derive(Clone, Debug)]
pub struct LockWait {
    pub client: i32,
    /// Tells this wait from the client's others.
    pub serial: u64,
    pub blocker: i32,
    pub name: Option<LockName>,
    pub tree: Option<TreeId>,
    pub mode: LockMode,
    /// Whether the lock is to outlast the transaction.
    pub is_for_session: bool,
    pub waited: Duration,
}

impl Locks {
    /// Lists all named locks, and those on the rows that somebody waits for.
    pub fn list(&self) -> Vec<LockInfo> {
        let owners = self.copy_owners();
        let mut locks = Vec::new();
        let mut rows = BTreeMap::new();
        for owner in owners.values() {
            let state = owner.state.lock();
            let named = state.named.iter().chain(state.session.values().map(|(named, _)| named));
            let info = |mode| held(owner, state.clearings, mode);
            locks.extend(named.map(|it| LockInfo { name: Some(it.name), ..info(it.request.mode) }));
            let Some(Waiting { name, tree, request, since, .. }) =
                state.waiting.filter(|it| self.concerns_clients(owner, it))
            else {
                continue;
            };
            let number = rows.len() + 1;
            let row = tree.map(|tree| *rows.entry(request.key).or_insert((tree, number)));
            let waited = self.host.now().since(since);
            locks.push(LockInfo { name, row, granted: false, waited, ..info(request.mode) });
        }
        for (key, row) in rows {
            for (id, mode) in self.table.holders(key) {
                let Some(owner) = owners.get(&id) else { continue };
                let transaction = owner.state.lock().clearings;
                locks.push(LockInfo { row: Some(row), ..held(owner, transaction, mode) });
            }
        }
        locks
    }

    /// Lists the waits. Each has one blocker, since all of them would take the square of a queue's length.
    pub fn waits(&self) -> Vec<LockWait> {
        let owners = self.copy_owners();
        let wait = |owner: &Arc<Owner>| {
            let Waiting { name, tree, request, since, serial } = self.wait_of(owner)?;
            Some(LockWait {
                client: owner.label,
                serial,
                blocker: owners.get(&self.table.first_blocker(owner.id, request)?)?.label,
                name,
                tree,
                mode: request.mode,
                is_for_session: request.session,
                waited: self.host.now().since(since),
            })
        };
        owners.values().filter_map(wait).collect()
    }

    /// The clients that hold what `owner` waits for, or that it may not pass in the queue.
    pub fn blocking_clients(&self, owner: &Owner) -> Vec<i32> {
        let Some(waiting) = self.wait_of(owner) else { return Vec::new() };
        let blockers = self.table.blockers(owner.id, waiting.request, true);
        let owners = self.owners.lock();
        let mut clients =
            Vec::from_iter(blockers.iter().filter_map(|id| Some(owners.get(id)?.label)));
        drop(owners);
        clients.sort_unstable();
        clients.dedup();
        clients
    }

    /// A listing works on a copy, since logins and searches for deadlocks wait for the original.
    fn copy_owners(&self) -> Owners {
        self.owners.lock().clone()
    }

    fn wait_of(&self, owner: &Owner) -> Option<Waiting> {
        owner.state.lock().waiting.filter(|it| self.concerns_clients(owner, it))
    }

    /// A wait for a reservation, or behind one, ends by itself and concerns no client.
    fn concerns_clients(&self, owner: &Owner, waiting: &Waiting) -> bool {
        waiting.name.is_some()
            || !waiting.is_for_reservation()
                && !self.table.is_only_reserved(owner.id, waiting.request)
    }
}

fn held(owner: &Owner, transaction: u64, mode: LockMode) -> LockInfo {
    let (client, waited) = (owner.label, Duration::ZERO);
    LockInfo { name: None, row: None, client, transaction, mode, granted: true, waited }
}
