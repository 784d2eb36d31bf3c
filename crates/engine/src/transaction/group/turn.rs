//! What a group holds from its check until its commit: its turn and its row locks.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use ledgerline_host::Instant;
use tokio::sync::Notify;

use crate::lock::HeldRow;
use crate::{Client, Padded};

/// About as long as a full group's turn. Waking a thread takes a good part of that, for which nobody would commit.
const SPINS_FOR_TURN: usize = 8192;

/// Lets one group at a time lock its busy rows and commit. It only spares groups from refusing each other's
/// rows, and nothing else rests on it. It is not fair, so a waiter whose thread is busy holds nobody up.
#[derive(Default)]
pub(crate) struct Turns {
    is_taken: AtomicBool,
    /// Whether a group spins for the next turn. The others sleep.
    has_spinner: Padded<AtomicBool>,
    freed: Notify,
}

/// Dropping this frees all that it holds.
pub(super) struct Holdings {
    client: Client,
    locks: Vec<HeldRow>,
    /// When its turn began, once it has.
    turn: Option<Instant>,
}

impl Holdings {
    pub fn new(client: &Client) -> Self {
        // Whoever finds one of these locks must wait for it, and not take it for a mere lock.
        client.owner().written.add_all();
        Self { client: client.clone(), locks: Vec::with_capacity(64), turn: None }
    }

    #[inline]
    pub fn add(&mut self, lock: HeldRow) {
        self.locks.push(lock);
    }

    /// Says whether it has the turn now.
    pub fn try_turn(&mut self) -> bool {
        let is_taken = &self.client.engine().locks.group_turns.is_taken;
        if self.turn.is_none() && !is_taken.load(Relaxed) && !is_taken.swap(true, Acquire) {
            self.turn = Some(self.client.engine().host.now());
        }
        self.turn.is_some()
    }

    pub async fn take_turn(&mut self) {
        let client = self.client.clone();
        let locks = &client.engine().locks;
        let Turns { has_spinner, freed, .. } = &*locks.group_turns;
        let attempt = || {
            if self.try_turn() || !locks.parallel {
                return self.turn.map(drop);
            }
            if !has_spinner.swap(true, Acquire) {
                self.spin_for_turn();
                has_spinner.store(false, Release);
            }
            self.turn.map(drop)
        };
        crate::wait_until(freed, attempt).await;
    }

    fn spin_for_turn(&mut self) {
        for _ in 0..SPINS_FOR_TURN {
            std::hint::spin_loop();
            if self.try_turn() {
                break;
            }
        }
    }

    fn free_turn(&mut self) {
        let engine = self.client.engine();
        if let Some(began) = self.turn.take() {
            engine.locks.group_turns.is_taken.store(false, Release);
            engine.counters.group_turns.observe(engine.host.now().since(began));
            engine.locks.group_turns.freed.notify_waiters();
        }
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        self.locks.iter().for_each(|&row| locks.unlock_row(owner, row));
        self.free_turn();
        self.client.owner().written.clear();
    }
}
