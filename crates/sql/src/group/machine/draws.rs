//! The values that a call draws: from sequences, and at random. It may run several times, and only its
//! last run counts.

use std::cell::Cell;

use futures::FutureExt;
use ledgerline_catalog::{Oid, Sequence};
use ledgerline_engine::{
    Counter, Group, GroupRow, LockMode, LockName, RowLock, StepMark, Transaction,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{FAILS, Halt, Machine, Mode, Outcome};
use crate::exec::modify::{ROW_IDS, next_row_id};
use crate::group::Reason;
use crate::sequence::next_after;

const SEQUENCE_LOCK: LockMode = LockMode::RowExclusive;

/// A value from a sequence, or else the key of a row whose table has no primary key.
#[derive(Clone, Copy)]
pub(in crate::group) struct Draw<'c> {
    /// The number of the transaction that drew it.
    pub number: usize,
    pub sequence: Option<(Oid, &'c Sequence)>,
    pub value: i64,
    /// `None` until the value has been taken from the counter.
    mark: Option<StepMark>,
}

impl Draw<'_> {
    pub(super) fn counter(&self) -> u64 {
        self.sequence.map_or(ROW_IDS, |(_, sequence)| sequence.counter)
    }

    fn step(&self, position: Option<Counter>) -> Option<i64> {
        match self.sequence {
            Some((_, sequence)) => next_after(sequence, position),
            None => next_row_id(position),
        }
    }

    pub(super) fn after(&self, last: i64) -> Option<i64> {
        self.step(Some(Counter { last, called: true }))
    }
}

impl<'c> Machine<'c> {
    pub(super) fn draw(&mut self, sequence: Option<(Oid, &'c Sequence)>) -> Outcome<i64> {
        let draw = Draw { number: self.number, sequence, value: 0, mark: None };
        if sequence.is_some() {
            self.require_guards();
        }
        if self.mode != Mode::Real {
            return self.foresee(draw).ok_or(Halt::Cold);
        }
        if let Some((oid, sequence)) = sequence {
            self.lock_tables(sequence, &[(oid, SEQUENCE_LOCK)])?;
        }
        let Some(drawn) = take(&mut self.cx.txn, draw) else {
            self.cold_counter = Some(ColdCounter(sequence.map(|(oid, it)| (oid, it.clone()))));
            return Err(Halt::Cold);
        };
        let drawn = drawn?;
        self.foreseen.clear();
        self.effects.draws.push(drawn);
        Ok(drawn.value)
    }

    /// Notes a row that the ordinary path would have locked by now. Even the weakest lock counts, since whoever
    /// takes the strongest waits for every holder, and may then rely on having seen all their ids.
    #[inline]
    pub(super) fn note_guard(&mut self, row: GroupRow, lock: RowLock) {
        let lock = if lock == RowLock::Increment { RowLock::NoKeyUpdate } else { lock };
        if self.has_guessed {
            self.has_guessed_guard = true;
        } else {
            self.guards.push((row, lock));
        }
    }

    /// Notes a key that the call inserts. If no commit has that key, a rival's use of it makes the group stale. But if an
    /// earlier call has only just deleted it, others can still lock it without a trace.
    #[inline]
    pub(super) fn note_claimed_key(&mut self, row: GroupRow) {
        if !self.group.has_locked(row, RowLock::Update) {
            self.note_guard(row, RowLock::Update);
        }
    }

    /// A transaction that locks an account and then draws an id gets a later one than all who locked it before,
    /// and ledgers rely on that order. A group locks only after it has run. So a call that draws, or reads the
    /// clock, under a lock that the group lacks is undone, and the next wave takes that lock first.
    pub(super) fn require_guards(&mut self) {
        let is_held = |&(row, lock): &(GroupRow, RowLock)| self.group.has_locked(row, lock);
        if self.mode == Mode::Real && !self.guards[self.required_guards..].iter().all(is_held) {
            self.mode = Mode::Scouting;
        }
        self.required_guards = self.guards.len();
        self.expects_guards |= self.has_guessed_guard;
    }

    /// Takes the turn and the locks that calls have asked for, if there are any. Says whether there were.
    pub async fn take_wanted_locks(&mut self) -> Outcome<bool> {
        if self.spare.wanted_locks.is_empty() {
            return Ok(false);
        }
        for (row, lock) in self.spare.wanted_locks.drain(..) {
            // The call that needs a row which is not to be had will find that out.
            self.group.lock(row, lock).ok();
            self.group.end_call(true);
        }
        self.group.check(&mut self.cx.txn).await?;
        self.group.forget_calls();
        Ok(true)
    }

    /// Says what would be drawn if nobody else drew, so that the keys which are made of it can be read ahead.
    fn foresee(&mut self, draw: Draw<'c>) -> Option<i64> {
        let counter = draw.counter();
        if let Some((_, last)) = self.foreseen.iter_mut().find(|(known, _)| *known == counter) {
            *last = draw.after(*last)?;
            return Some(*last);
        }
        let value = draw.step(self.cx.txn.read_counter(counter).now_or_never()?.ok()?)?;
        self.foreseen.push((counter, value));
        Some(value)
    }

    /// Gives back the values from this place in the list on, so that a call which runs again leaves no gap.
    pub(super) fn give_back_draws(&mut self, from: usize) {
        for draw in self.effects.draws.drain(from..).rev() {
            if let Some(mark) = draw.mark {
                let step = |position| draw.step(position);
                self.cx.txn.give_back_step(draw.counter(), (draw.value, mark), step);
            }
        }
    }

    pub fn wants_locks(&self) -> bool {
        !self.spare.wanted_locks.is_empty()
    }
}

/// Takes a value from the counter. `None` if that would have to wait.
fn take<'c>(txn: &mut Transaction, draw: Draw<'c>) -> Option<Outcome<Draw<'c>>> {
    let drawn = txn.next_counter(draw.counter(), |position| draw.step(position)).now_or_never()?;
    let value = drawn.map_err(Halt::from).and_then(|value| value.ok_or(FAILS));
    Some(value.map(|value| Draw { value, mark: Some(txn.step_mark()), ..draw }))
}

/// A counter that has to be read from storage.
pub(in crate::group) struct ColdCounter(Option<(Oid, Sequence)>);

impl ColdCounter {
    /// Waits until it can be drawn from at once.
    pub async fn warm(self, group: &Group, txn: &mut Transaction) -> Outcome<()> {
        let sequence = self.0.as_ref().map(|(oid, sequence)| (*oid, sequence));
        if let Some((oid, _)) = sequence
            && !group.lock_table(txn, LockName::Object(oid.into()), SEQUENCE_LOCK)
        {
            return Err(Halt::Leave(Reason::TableLock));
        }
        let draw = Draw { number: 0, sequence, value: 0, mark: None };
        let step = |position| draw.step(position);
        if let Some(value) = txn.next_counter(draw.counter(), step).await? {
            txn.give_back_step(draw.counter(), (value, txn.step_mark()), step);
        }
        Ok(())
    }
}

/// The source of `gen_random_uuid()` in a group. Each run of a call gets the same values, so a key that
/// was read ahead is the one that is used. They follow from a secret that serves one group.
#[derive(Clone, Copy)]
pub(in crate::group) struct Entropy {
    secret: [u8; 32],
}

thread_local! {
    static SECRET: Cell<[u8; 32]> = const { Cell::new([0; 32]) };
    /// The running transaction's number, and how many values it has taken.
    static POSITION: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

impl Entropy {
    pub fn new() -> Entropy {
        Entropy { secret: rand::random() }
    }

    /// Call after each wait, since other groups may have run on this thread.
    pub fn resume(&self) {
        SECRET.set(self.secret);
    }

    #[inline]
    pub(super) fn start_transaction(number: usize) {
        POSITION.set((number as u64, 0));
    }

    pub fn next() -> u128 {
        let (mut seed, (call, taken)) = (SECRET.get(), POSITION.get());
        POSITION.set((call, taken + 1));
        let position = (u128::from(call) << 64 | u128::from(taken)).to_le_bytes();
        seed.iter_mut().zip(position).for_each(|(byte, mixed)| *byte ^= mixed);
        StdRng::from_seed(seed).random()
    }
}
