//! What a group holds from its check until its commit: its turn, and its row locks.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tokio::sync::Notify;

use crate::Client;
use crate::lock::HeldRow;

/// Some microseconds. A turn that has longer to go is slept through.
const SPINS_FOR_TURN: usize = 256;

/// Lets one group at a time lock its busy rows and commit. It only spares groups from refusing each other's
/// rows, and nothing else rests on it. It is not fair, so a waiter whose thread is busy holds nobody up.
#[derive(Default)]
pub(crate) struct Turns {
    is_taken: AtomicBool,
    freed: Notify,
}

/// Dropping this frees all that it holds.
pub(super) struct Holdings {
    client: Client,
    locks: Vec<HeldRow>,
    /// Set once it has the turn: how many of the locks it had taken before.
    turn: Option<usize>,
}

impl Holdings {
    pub fn new(client: &Client) -> Self {
        // Whoever finds one of these locks must wait for it, and not take it for a mere lock.
        client.owner().written.add_all();
        Self { client: client.clone(), locks: Vec::with_capacity(256), turn: None }
    }

    #[inline]
    pub fn add(&mut self, lock: HeldRow) {
        self.locks.push(lock);
    }

    /// Says whether it has the turn now.
    pub fn try_turn(&mut self) -> bool {
        let is_taken = &self.client.engine().locks.group_turns.is_taken;
        if self.turn.is_none() && !is_taken.load(Relaxed) && !is_taken.swap(true, Acquire) {
            self.turn = Some(self.locks.len());
        }
        self.turn.is_some()
    }

    pub async fn take_turn(&mut self) {
        for _ in 0..SPINS_FOR_TURN {
            if self.try_turn() {
                return;
            }
            std::hint::spin_loop();
        }
        let client = self.client.clone();
        let freed = &client.engine().locks.group_turns.freed;
        crate::wait_until(freed, || self.try_turn().then_some(())).await;
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        let (early, in_turn) = self.locks.split_at(self.turn.unwrap_or(0));
        in_turn.iter().for_each(|&row| locks.unlock_row(owner, row));
        if self.turn.is_some() {
            locks.group_turns.is_taken.store(false, Release);
            locks.group_turns.freed.notify_waiters();
        }
        early.iter().for_each(|&row| locks.unlock_row(owner, row));
        owner.written.clear();
    }
}
