//! Running a group's calls on the values that its busy rows are going to have.
//!
//! Calls that use a busy row's value, as a running balance does, are stale by the time of their turn. If they
//! ran only in the turn, all of them would share one core. So such a group runs once to learn what it does to
//! each row, and joins a queue with that *intent*. It then applies the intents ahead of it to the committed
//! rows, and runs again beside those groups.
//!
//! ```text
//! committed    group A: 100 → 130    group B: 100 → 110    group C
//!    100       runs on 100           runs on 130           runs on 140
//! ```
//!
//! A forecast is only a guess. The check compares it with the committed row, as it would a value that was read.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use hashbrown::HashTable;

use super::{Checked, Group, MAX_BYTES, Reliance, Span, Stage};
use crate::commit::RowKey;
use crate::transaction::Transaction;
use crate::{Result, TreeId};

/// What a group in the queue expects to do.
pub(super) struct Intent {
    /// Rows are known by their hashes alone, since a collision only spoils a guess.
    updates: HashTable<Update>,
    values: Vec<u8>,
    draws: Vec<(u64, u32)>,
    /// Set once the group has committed or given up.
    is_over: AtomicBool,
}

struct Update {
    hash: u64,
    old: Span,
    new: Span,
}

/// One group's update of a row, and the value that the row is expected to have before that.
pub struct Foreseen<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    /// The value that the group ran on, and what it made of it.
    pub old: &'a [u8],
    pub new: &'a [u8],
    pub before: &'a [u8],
}

impl Intent {
    pub fn is_over(&self) -> bool {
        self.is_over.load(Acquire)
    }

    pub fn end(&self) {
        self.is_over.store(true, Release);
    }
}

impl Group {
    /// Joins the queue with what the calls have done, and with how many values they will draw from each counter.
    /// It calls `in_turn` at a moment when none of the groups ahead has begun to commit. From now on the caller
    /// must wait for nothing but [`Group::check`], which waits for those groups. A read-only group stays out of it.
    pub async fn join_queue(
        &mut self,
        txn: &mut Transaction,
        draws: Vec<(u64, u32)>,
        in_turn: impl FnOnce(&Transaction),
    ) -> Result<()> {
        if self.is_read_only {
            return Ok(());
        }
        self.unlock();
        let intent = Arc::new(self.intent(draws));
        let mut checked = self.checked.unwrap_or(Checked::Current);
        if !self.prepare_to_lock(txn)?.try_turn() {
            checked = checked.max(self.catch_up(txn)?);
            self.prepare_to_lock(txn)?.take_turn().await;
        }
        checked = checked.max(self.catch_up(txn)?);
        in_turn(txn);
        self.prepare_to_lock(txn)?.trade_turn_for_place(intent);
        self.checked = (checked != Checked::Current).then_some(checked);
        Ok(())
    }

    /// How many groups were in the queue when this one joined it.
    pub fn groups_ahead(&self) -> usize {
        self.holdings.as_ref().map_or(0, |holdings| holdings.ahead().len())
    }

    /// How many values the groups ahead in the queue will draw from a counter.
    pub fn draws_ahead(&self, counter: u64) -> u32 {
        let ahead = self.holdings.iter().flat_map(|holdings| holdings.ahead());
        let draws = ahead.flat_map(|intent| &intent.draws);
        draws.filter(|(id, _)| *id == counter).map(|(_, count)| count).sum()
    }

    /// Gives each row whose value the calls have used the one that the groups ahead will leave. `apply` appends
    /// its guess at one update's outcome to an empty buffer, or gives false. Says whether the calls must run again.
    pub fn forecast(&mut self, mut apply: impl FnMut(Foreseen<'_>, &mut Vec<u8>) -> bool) -> bool {
        let Self { rows, keys, values, holdings, forecast, .. } = self;
        let ahead = holdings.as_ref().map_or(&[][..], |holdings| holdings.ahead());
        let (mut value, mut next) = (Vec::new(), Vec::new());
        for (at, row) in rows.iter_mut().enumerate() {
            let is_used = row.used.rests_on == Reliance::Value && row.stage == Stage::Read;
            let Some(committed) = row.committed.of(values).filter(|_| is_used) else { continue };
            let (RowKey { tree, key, hash }, mut is_changed) = (row.key(keys), false);
            for intent in ahead {
                let Some(update) = intent.updates.find(hash, |it| it.hash == hash) else {
                    continue;
                };
                let [old, new] = [update.old, update.new].map(|it| it.of(&intent.values));
                let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
                let before = if is_changed { &value } else { committed };
                next.clear();
                if before == old {
                    next.extend_from_slice(new);
                } else if !apply(Foreseen { tree, key, old, new, before }, &mut next) {
                    continue;
                }
                std::mem::swap(&mut value, &mut next);
                is_changed = true;
            }
            if is_changed && values.len() < MAX_BYTES {
                row.forecast = Span::store(values, Some(&value));
                forecast.push(at as u32);
                self.checked = Some(Checked::Stale);
            }
        }
        self.checked == Some(Checked::Stale)
    }

    /// Ends the forecasts, and says whether they have come true. The rows must be up to date.
    pub(super) fn check_forecasts(&mut self) -> Checked {
        let mut checked = Checked::Current;
        for at in self.forecast.drain(..) {
            let row = &mut self.rows[at as usize];
            let guess = std::mem::replace(&mut row.forecast, Span::NONE);
            let is_wrong = guess.of(&self.values) != row.committed.of(&self.values);
            if is_wrong && row.used.rests_on > Reliance::Nothing {
                checked = Checked::Stale;
            }
        }
        checked
    }

    fn intent(&self, draws: Vec<(u64, u32)>) -> Intent {
        let is_updated = |row: &&super::Row| {
            row.used.is_written && row.committed.is_some() && row.used.value.is_some()
        };
        let updated = || self.rows.iter().filter(is_updated);
        let count = updated().count();
        let (mut updates, mut values) = (HashTable::with_capacity(count), Vec::new());
        for row in updated() {
            let [old, new] = [row.committed, row.used.value]
                .map(|value| Span::store(&mut values, value.of(&self.values)));
            updates.insert_unique(row.hash, Update { hash: row.hash, old, new }, |it| it.hash);
        }
        Intent { updates, values, draws, is_over: AtomicBool::new(false) }
    }
}
