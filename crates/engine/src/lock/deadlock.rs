//! Finding and breaking deadlocks, at a cost to each waiter that does not grow with its queue.
//!
//! With 10,000 waiters for one lock, each waits for all those ahead of it, and each looks for a deadlock every
//! second. Following every such wait would take 10^12 steps a second. Two things prevent that:
//!
//! - A waiter waits for one lock only, so it leads to nothing that a later waiter for the same mode does not.
//!   A [`Search`] therefore follows only the last of each line (`waiters.rs`).
//! - A cycle through a queue must leave it by a holder, and come back to it. One [`Survey`] of where the holders
//!   lead therefore answers for all the waiters, however many holders there are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_host::Instant;
use rustc_hash::FxHashSet;

use super::queue::Queue;
use super::table::Request;
use super::wait::{DEADLOCK_CHECKS, Waiting};
use super::waiters::{FRONT, Place};
use super::{LockMode, LockName, Locks, Owner, Owners};

/// For this long after a deadlock, every wait begins with a check. Behind one cycle on a busy row,
/// everyone queues with a lock in hand, and so makes the next.
const WARY_FOR: Duration = Duration::from_secs(5);

/// Which of a lock's waiters may be on a cycle.
#[derive(Clone, Copy)]
pub(super) struct Survey {
    began: Instant,
    /// The last waiter to which the lock's holders lead back. Nobody behind it is on a cycle.
    last_suspect: Place,
}

impl Survey {
    fn clears(self, queue: &Queue, owner: &Owner) -> bool {
        queue.waiters.place(owner.id).is_none_or(|place| place > self.last_suspect)
    }
}

/// One walk from waiters to those whom they wait for.
struct Search {
    goal: Option<u32>,
    /// Whether a waiter also waits for the waiters that it may not pass.
    through_queues: bool,
    /// For each lock and mode, the furthest place whose leads have been given.
    explored: BTreeMap<(u64, LockMode), Place>,
}

impl Search {
    /// Those whom `waiter` waits for, less any that could lead to nobody new.
    fn leads(
        &mut self,
        queue: &Queue,
        waiter: u32,
        Request { key, mode, .. }: Request,
    ) -> Vec<u32> {
        let mut leads = Vec::new();
        let Some(place) = queue.waiters.place(waiter) else { return leads };
        let explored = self.explored.get(&(key, mode)).copied();
        if explored.is_none() {
            leads.extend(queue.holders_in_the_way(waiter, mode));
        }
        if explored.is_some_and(|explored| explored >= place) {
            return leads;
        }
        if self.through_queues {
            leads.extend(queue.waiters.last_in_the_way(mode, place).map(|last| last.id));
            leads.extend(self.goal.filter(|goal| queue.waiters.is_in_the_way(*goal, mode, place)));
        }
        // A waiter is not among its own leads, though it may hold the lock in the way of the others.
        if self.goal != Some(waiter) {
            self.explored.insert((key, mode), place);
        }
        leads
    }
}

fn wait_of(owners: &Owners, id: u32) -> Option<Waiting> {
    super::count_step();
    owners.get(&id)?.state.lock().waiting
}

impl Locks {
    /// Breaks any deadlock that the owner is in. Returns true if the owner waits for itself only
    /// through the order of a queue, which can be changed.
    pub(super) fn check_for_deadlock(
        &self,
        owner: &Owner,
        request: Request,
        joined: Instant,
    ) -> bool {
        let clears = || self.survey_clears(owner, request, joined);
        if clears() == Some(true) {
            return false;
        }
        let owners = self.owners.lock();
        // Another waiter may have made a survey while this one waited for the mutex.
        if clears().unwrap_or_else(|| self.survey(&owners, owner, request)) {
            return false;
        }
        self.check_holders(&owners, owner)
            && self.find_path(&owners, owner.id, owner.id, true).is_some()
    }

    /// Whether the queue's survey shows that the owner is on no cycle. `None` if there is no survey that is
    /// recent, and that began after the owner `joined`.
    fn survey_clears(&self, owner: &Owner, request: Request, joined: Instant) -> Option<bool> {
        let now = self.host.now();
        let is_usable =
            |survey: &Survey| survey.began > joined && now < survey.began + DEADLOCK_CHECKS[0];
        let clears = |queue: &mut Queue| Some(queue.survey.filter(is_usable)?.clears(queue, owner));
        self.table.with_queue(request.key, clears).flatten()
    }

    /// Surveys the owner's queue, and says whether that clears the owner.
    pub(super) fn survey(
        &self,
        owners: &Owners,
        owner: &Owner,
        Request { key, .. }: Request,
    ) -> bool {
        let mut survey = Survey { began: self.host.now(), last_suspect: FRONT };
        let awaited_holders = |queue: &mut Queue| {
            let is_awaited = |held| queue.waiters.modes().any(|mode| mode.conflicts_with(held));
            let awaited = queue.holders.iter().filter(|(_, held)| is_awaited(*held));
            Vec::from_iter(awaited.map(|(holder, _)| *holder))
        };
        let mut unexplored = self.table.with_queue(key, awaited_holders).unwrap_or_default();
        let mut reached = FxHashSet::from_iter(unexplored.iter().copied());
        let mut search = Search { goal: None, through_queues: true, explored: Default::default() };
        while let Some(id) = unexplored.pop() {
            let Some(Waiting { request, .. }) = wait_of(owners, id) else { continue };
            self.table.with_queue(request.key, |queue| {
                if request.key == key {
                    let place = queue.waiters.place(id).unwrap_or(FRONT);
                    survey.last_suspect = survey.last_suspect.max(place);
                } else {
                    let leads = search.leads(queue, id, request);
                    unexplored.extend(leads.into_iter().filter(|lead| reached.insert(*lead)));
                }
            });
        }
        let record = |queue: &mut Queue| {
            queue.survey = Some(survey);
            survey.clears(queue, owner)
        };
        self.table.with_queue(key, record).unwrap_or(true)
    }

    /// Breaks a cycle through holders that the owner is on, by ending a member's wait. Returns true
    /// if there was none. `owners` is locked throughout, so that two do not both give up.
    pub(super) fn check_holders(&self, owners: &Owners, owner: &Owner) -> bool {
        // The search is not atomic. But owners that were in the same waits during two searches
        // released nothing in between, so a cycle that is found twice is real.
        let cycle = self.find_path(owners, owner.id, owner.id, false);
        if let Some(members) = &cycle
            && cycle == self.find_path(owners, owner.id, owner.id, false)
        {
            // One that waits for a reservation or gives way gives up, as that fails no statement. Next is one
            // that outwaits another, since upkeep can better be repeated than a payment.
            // Otherwise it is whoever is in the longest queue, so that the holder of a busy row gets on.
            // The last member, which is this owner, loses a tie.
            let queue = |member: &&Arc<Owner>| {
                let waiting = member.state.lock().waiting;
                let gives_way = member.gives_way.load(Relaxed);
                waiting.map(|it| {
                    let outwaits = matches!(it.name, Some(LockName::Transaction(_)));
                    (
                        it.is_for_reservation(),
                        gives_way,
                        outwaits,
                        self.table.count_waiters(it.request.key),
                    )
                })
            };
            let (victim, serial) = (members.iter().map(|(id, serial)| (&owners[id], *serial)))
                .max_by_key(|(member, _)| queue(member))
                .expect("a cycle has members");
            victim.state.lock().waiting.take_if(|waiting| waiting.serial == serial);
            victim.wake.notify_one();
            self.wary_until.store((self.host.now() + WARY_FOR).as_nanos(), Relaxed);
        }
        cycle.is_none()
    }

    /// Whether `waiter` waits for `holder`, even through others. As with a deadlock, a chain of waits
    /// is real if it is found twice.
    pub fn holds_up(&self, holder: &Owner, waiter: &Owner) -> bool {
        let owners = self.owners.lock();
        let find = || self.find_path(&owners, waiter.id, holder.id, true);
        find().is_some_and(|path| Some(path) == find())
    }

    /// Finds a chain of waiting owners from `start` to `goal`. Each comes with the serial of its wait.
    pub(super) fn find_path(
        &self,
        owners: &Owners,
        start: u32,
        goal: u32,
        through_queues: bool,
    ) -> Option<Vec<(u32, u64)>> {
        let mut search = Search { goal: Some(goal), through_queues, explored: Default::default() };
        // For each owner reached: who led to it, and that one's wait.
        let mut reached = BTreeMap::new();
        let mut unexplored = vec![start];
        while let Some(id) = unexplored.pop() {
            let Some(Waiting { request, serial, .. }) = wait_of(owners, id) else { continue };
            let leads =
                self.table.with_queue(request.key, |queue| search.leads(queue, id, request));
            for blocker in leads.unwrap_or_default() {
                if blocker == goal {
                    let back = |(id, _): &(u32, u64)| reached.get(id).copied();
                    return Some(std::iter::successors(Some((id, serial)), back).collect());
                }
                if blocker != start {
                    reached.entry(blocker).or_insert_with(|| {
                        unexplored.push(blocker);
                        (id, serial)
                    });
                }
            }
        }
        None
    }
}
