//! What a group holds from its check until its commit: its turn, its row locks, and any place in the queue.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use ledgerline_host::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::forecast::Intent;
use crate::lock::HeldRow;
use crate::{Client, Padded};

/// About as long as a full group's turn. Waking a thread takes a good part of that, for which nobody would commit.
const SPINS_FOR_TURN: usize = 8192;
/// Bounds the queue, and so the intents that one forecast applies.
const MAX_QUEUED: usize = 64;

/// Lets one group at a time lock its busy rows and commit. It only spares groups from refusing each other's
/// rows, and nothing else rests on it. It is not fair, so a waiter whose thread is busy holds nobody up.
#[derive(Default)]
pub(crate) struct Turns {
    is_taken: AtomicBool,
    /// Whether a group that is not in the queue spins for the next turn. The others sleep.
    has_spinner: Padded<AtomicBool>,
    freed: Notify,
    /// The groups that take their turns in this order (`forecast.rs`), and some that have had them. Only the
    /// holder of the turn uses it. Groups that are not in it take their turns in between.
    queue: Mutex<Vec<Arc<Intent>>>,
}

struct Place {
    ahead: Vec<Arc<Intent>>,
    own: Arc<Intent>,
}

/// Dropping this frees all that it holds.
pub(super) struct Holdings {
    client: Client,
    locks: Vec<HeldRow>,
    /// When its turn began, once it has.
    turn: Option<Instant>,
    place: Option<Place>,
}

impl Holdings {
    pub fn new(client: &Client) -> Self {
        // Whoever finds one of these locks must wait for it, and not take it for a mere lock.
        client.owner().written.add_all();
        Self { client: client.clone(), locks: Vec::with_capacity(64), turn: None, place: None }
    }

    #[inline]
    pub fn add(&mut self, lock: HeldRow) {
        self.locks.push(lock);
    }

    /// The groups that were in the queue when this one joined it.
    pub fn ahead(&self) -> &[Arc<Intent>] {
        self.place.as_ref().map_or(&[], |place| &place.ahead)
    }

    /// Says whether it has the turn now.
    pub fn try_turn(&mut self) -> bool {
        let is_taken = &self.client.engine().locks.group_turns.is_taken;
        if self.turn.is_none()
            && self.count_ahead() == 0
            && !is_taken.load(Relaxed)
            && !is_taken.swap(true, Acquire)
        {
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
            if self.place.is_some() {
                if self.count_ahead() <= 1 {
                    self.spin_for_turn();
                }
            } else if !has_spinner.swap(true, Acquire) {
                self.spin_for_turn();
                has_spinner.store(false, Release);
            }
            self.turn.map(drop)
        };
        crate::wait_until(freed, attempt).await;
    }

    /// Gives up the turn, which it must have, until the groups that are in the queue have had theirs. If the queue
    /// is full it keeps the turn.
    pub fn trade_turn_for_place(&mut self, own: Arc<Intent>) {
        let mut queue = self.client.engine().locks.group_turns.queue.lock();
        queue.retain(|intent| !intent.is_over());
        if queue.len() < MAX_QUEUED {
            self.place = Some(Place { ahead: queue.clone(), own: own.clone() });
            queue.push(own);
            drop(queue);
            self.free_turn();
        }
    }

    fn count_ahead(&self) -> usize {
        self.ahead().iter().filter(|intent| !intent.is_over()).count()
    }

    fn spin_for_turn(&mut self) {
        for _ in 0..SPINS_FOR_TURN {
            std::hint::spin_loop();
            if self.try_turn() {
                break;
            }
        }
    }

    /// Wakes the waiters even if it did not have the turn, since they may have waited for its place.
    fn free_turn(&mut self) {
        let engine = self.client.engine();
        if let Some(began) = self.turn.take() {
            engine.locks.group_turns.is_taken.store(false, Release);
            engine.counters.group_turns.observe(engine.host.now().since(began));
        }
        engine.locks.group_turns.freed.notify_waiters();
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        self.locks.iter().for_each(|&row| locks.unlock_row(owner, row));
        if let Some(place) = &self.place {
            place.own.end();
        }
        self.free_turn();
        self.client.owner().written.clear();
    }
}
