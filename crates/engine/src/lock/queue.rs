//! One lock that is shared or waited for: who may have it next, and who is woken for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;

use super::deadlock::Survey;
use super::mode::Modes;
use super::table::{Outcome, Request, Stance, add_mode};
use super::waiters::{BACK, FRONT, Line, Place, Waiter, Waiters};
use super::{LockMode, Owner};

/// The [`Queue::streak`] from which a release wakes two waiters.
const LUCKY_STREAK: u32 = 4;
/// Bounds the waiters for one lock that have been woken and have not run yet.
const MAX_AWAKE: usize = 128;
/// How many sharers may join those that keep the first waiter out, before it can come to insist.
const MAX_JOINERS: u8 = 8;

pub(super) struct Queue {
    pub holders: SmallVec<[(u32, Modes); 2]>,
    pub waiters: Waiters,
    /// How many woken waiters in a row have got the lock. While they do, more and more are awake at
    /// once, so the queue behind a holder that was descheduled clears in a few wake-ups' time; and
    /// a lock that is held for long has few waiters woken in vain.
    streak: u32,
    /// What the last search for deadlocks on behalf of all the waiters found.
    pub survey: Option<Survey>,
}

impl Queue {
    pub fn held_by(holder: u32, modes: Modes) -> Self {
        let holders = smallvec::smallvec![(holder, modes)];
        Self { holders, waiters: Waiters::default(), streak: 0, survey: None }
    }

    pub fn attempt(
        &mut self,
        owner: &Arc<Owner>,
        request: Request,
        stance: Stance,
        queued: bool,
    ) -> Outcome {
        // Grant the lock, unless a holder or a waiter that may not be passed is in the way.
        let mode = request.mode;
        let place = if queued { self.waiters.place(owner.id) } else { None };
        let passes = self.passes_as_holder(owner.id, mode) || stance == Stance::Jump;
        let ahead = if passes { FRONT } else { place.unwrap_or(BACK) };
        let outcome = if self.waiters.first_in_the_way(mode, ahead).is_some() {
            Outcome::Behind
        } else if self.holders_in_the_way(owner.id, mode).next().is_some() {
            Outcome::Busy
        } else {
            if let Some(place) = place {
                self.waiters.remove(place);
                self.streak = self.streak.saturating_add(1);
            }
            self.note_joiner(owner.id, mode);
            if self.waiters.first().is_some_and(|(_, it)| mode.conflicts_with(it.mode.bit(false))) {
                owner.blocks_others.store(true, Relaxed);
            }
            return self.grant(owner.id, mode.bit(request.session));
        };
        // Otherwise join the queue, or renew the owner's place in it.
        if stance != Stance::Leave {
            let is_first = self.waiters.first().is_none_or(|(first, _)| ahead <= first);
            // Behind increments a waiter is never woken in vain, so it would never come to insist.
            let insists = stance != Stance::Queue && (stance != Stance::InsistIfFirst || is_first)
                || self
                    .holders
                    .iter()
                    .any(|(_, held)| held & LockMode::RowExclusive.bit(false) != 0);
            let mut waiter = match place {
                Some(place) => self.waiters.remove(place),
                None => Waiter {
                    owner: owner.clone(),
                    id: owner.id,
                    mode,
                    session: request.session,
                    insists,
                    woken: false,
                    elders: match stance {
                        // It insists from the start, so it cannot be starved.
                        Stance::Insist => SmallVec::new(),
                        _ => self.holders_in_the_way(owner.id, mode).collect(),
                    },
                    joiners: 0,
                    starved: false,
                },
            };
            if std::mem::take(&mut waiter.woken) {
                self.streak = 0;
            }
            waiter.insists = insists || waiter.starved;
            self.waiters.insert(ahead, waiter);
        }
        outcome
    }

    /// Behind sharers that overlap, a waiter is never woken in vain. So it comes to insist here, as
    /// another is about to be granted the lock. It does not while an older holder keeps it out
    /// anyway, or one idle transaction would stop every sharer.
    fn note_joiner(&mut self, owner: u32, mode: LockMode) {
        let Some((place, first)) = self.waiters.first() else { return };
        if self.holders.iter().any(|it| it.0 == owner && first.mode.conflicts_with(it.1)) {
            return;
        }
        let (waiter, wanted) = (first.id, first.mode);
        let in_the_way = || {
            let others = self.holders.iter().filter(|(holder, _)| *holder != waiter);
            others.filter(|(_, held)| wanted.conflicts_with(*held)).map(|(holder, _)| holder)
        };
        self.waiters.change(place, |first| {
            first.elders.retain(|elder| *elder != owner);
            if first.insists || first.session || !first.mode.conflicts_with(mode.bit(false)) {
                return;
            }
            if in_the_way().next().is_none() {
                return;
            }
            first.joiners = first.joiners.saturating_add(1);
            if first.joiners >= MAX_JOINERS && !in_the_way().any(|it| first.elders.contains(it)) {
                (first.starved, first.insists) = (true, true);
            }
        });
    }

    /// A holder does not queue behind those who may be waiting for it. For an increment they must
    /// really be, or a stream of transactions that each check a foreign key first would starve them.
    /// Such a stream that goes on to share the row does not pass the waiter that it has starved.
    fn passes_as_holder(&self, owner: u32, mode: LockMode) -> bool {
        let Some(&(_, held)) = self.holders.iter().find(|(holder, _)| *holder == owner) else {
            return false;
        };
        let starves = |(_, first): (Place, &Waiter)| {
            first.starved
                && first.mode.conflicts_with(mode.bit(false))
                && !first.mode.conflicts_with(held)
        };
        if mode == LockMode::Share && self.waiters.first().is_some_and(starves) {
            return false;
        }
        mode != LockMode::RowExclusive || self.waiters.has_other_against(owner, held)
    }

    pub fn grant(&mut self, owner: u32, bit: Modes) -> Outcome {
        match self.holders.iter_mut().find(|(holder, _)| *holder == owner) {
            Some((_, modes)) => add_mode(modes, bit),
            None => {
                self.holders.push((owner, bit));
                Outcome::Granted
            }
        }
    }

    /// Marks as woken, and returns, the waiters that could have the lock now, and have not been
    /// told. Those that were told earlier are passed over: their threads may be busy for longer
    /// than a thousand holders take.
    ///
    /// Once a waiter is found to be kept out, or to be awake already, the rest of its
    /// line could add nothing, and is skipped. Only the holder that keeps it out may yet get in.
    pub fn wake(&mut self) -> SmallVec<[Arc<Owner>; 2]> {
        let mut woken = SmallVec::new();
        let mut claimed = 0;
        let mut wanted = 0;
        let mut rivals = 1 + usize::from(self.streak >= LUCKY_STREAK);
        let mut skipped = SmallVec::<[Line; 4]>::new();
        let mut waiting_holders = SmallVec::<[Place; 2]>::new();
        let mut place = FRONT;
        loop {
            let holders = waiting_holders.iter().copied().filter(|holder| *holder > place);
            let Some(next) = holders.chain(self.waiters.next_after(place, &skipped)).min() else {
                break;
            };
            place = next;
            let waiter = self.waiters.at(place);
            let (mode, insists, line) = (waiter.mode, waiter.insists, waiter.line());
            let yields_to = if mode == LockMode::RowExclusive { wanted } else { claimed };
            wanted |= mode.bit(false);
            let holder = self.holders_in_the_way(waiter.id, mode).next();
            waiting_holders.extend(holder.and_then(|holder| self.waiters.place(holder)));
            let blocked = mode.conflicts_with(yields_to) || holder.is_some();
            let is_news = !blocked && !waiter.woken;
            if is_news {
                woken.push(waiter.owner.clone());
                self.waiters.change(place, |waiter| waiter.woken = true);
            }
            if !blocked && mode >= LockMode::Exclusive {
                rivals -= usize::from(is_news);
                // Whoever is behind is woken by that waiter's release.
                if rivals == 0 || insists || self.waiters.count_woken() >= MAX_AWAKE {
                    break;
                }
            } else if !blocked || insists {
                claimed |= mode.bit(false);
            }
            if !is_news {
                skipped.push(line);
            }
        }
        woken
    }

    pub fn holders_in_the_way(&self, owner: u32, mode: LockMode) -> impl Iterator<Item = u32> {
        let others = self.holders.iter().filter(move |(holder, _)| *holder != owner);
        others.filter(move |(_, modes)| mode.conflicts_with(*modes)).map(|(holder, _)| *holder)
    }
}
