//! What a long queue costs, in steps, and whether the searches that skip most of it still find every path.

use std::cell::Cell;
use std::collections::BTreeSet;

use ledgerline_simhost::Sim;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::LockMode::*;
use super::*;

thread_local! {
    /// See [`count_step`].
    pub(super) static STEPS: Cell<u64> = const { Cell::new(0) };
}

const ADVISORY: LockName = LockName::Advisory { space: 0, key: 1 };
const TABLE: LockName = LockName::Object(1);
const MODES: [LockMode; 8] = [
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
];

#[derive(Clone, Copy, Debug)]
enum Lock {
    Named(LockName, LockMode),
    Row(RowLock),
}

impl Lock {
    async fn take(self, locks: &Locks, owner: &Arc<Owner>) -> Result<()> {
        match self {
            Lock::Named(name, mode) => {
                locks.lock_name(owner, (1, name, mode), false, Wait::Block).await
            }
            Lock::Row(lock) => {
                let row = HeldRow { key: 7, lock };
                locks.wait_for_row(owner, TreeId::CATALOG, row, Wait::Block).await.map(|_| ())
            }
        }
    }

    fn free(self, locks: &Locks, owner: &Owner) {
        match self {
            Lock::Named(..) => locks.unlock_names(owner, 0),
            Lock::Row(lock) => locks.unlock_row(owner, HeldRow { key: 7, lock }),
        }
    }
}

fn locks_on(host: &Host) -> Arc<Locks> {
    Arc::new(Locks::new(host.clone(), Arc::new(Counters::new(&host.metrics))))
}

/// Has `count` owners queue behind `held` for four seconds, for each of `wanted` in turn. A third of them
/// time out, and the others then get the lock.
fn steps_per_waiter(count: usize, held: Lock, wanted: &'static [Lock]) -> u64 {
    let sim = Sim::new(1);
    let machine = sim.machine("db");
    sim.run(async {
        let host = machine.start().host();
        let locks = locks_on(&host);
        let holder = locks.add_owner(0);
        held.take(&locks, &holder).await.unwrap();
        let owners = Vec::from_iter((0..count).map(|_| locks.add_owner(0)));
        let (done, mut outcomes) = tokio::sync::mpsc::unbounded_channel();
        STEPS.set(0);
        for (number, owner) in owners.into_iter().enumerate() {
            let (locks, done, lock) = (locks.clone(), done.clone(), wanted[number % wanted.len()]);
            owner.state.lock().timeout = (number % 3 == 2).then_some(Duration::from_secs(2));
            host.spawn(async move {
                locks
                    .host
                    .sleep(Duration::from_secs(1).mul_f64(number as f64 / count as f64))
                    .await;
                let outcome = lock.take(&locks, &owner).await;
                if outcome.is_ok() {
                    lock.free(&locks, &owner);
                }
                done.send(outcome).unwrap();
            });
        }
        host.sleep(Duration::from_secs(4)).await;
        held.free(&locks, &holder);
        let mut timeouts = 0;
        for _ in 0..count {
            match outcomes.recv().await.unwrap() {
                Ok(()) => {}
                Err(Error::LockTimeout) => timeouts += 1,
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(timeouts, count / 3);
        STEPS.get() / count as u64
    })
}

#[test]
fn each_of_ten_thousand_waiters_costs_what_each_of_a_hundred_does() {
    use Lock::{Named, Row};
    let queues: [(Lock, &[Lock]); 7] = [
        (Named(ADVISORY, Exclusive), &[Named(ADVISORY, Exclusive)]),
        (Named(ADVISORY, Exclusive), &[Named(ADVISORY, Share)]),
        (Named(TABLE, AccessShare), &[Named(TABLE, AccessExclusive)]),
        (Named(TABLE, Share), &[Named(TABLE, Exclusive), Named(TABLE, RowShare)]),
        (Row(RowLock::Update), &[Row(RowLock::Update)]),
        (Row(RowLock::Update), &[Row(RowLock::Increment)]),
        (Row(RowLock::Update), &[Row(RowLock::Share), Row(RowLock::NoKeyUpdate)]),
    ];
    for (held, wanted) in queues {
        let few = steps_per_waiter(100, held, wanted);
        // The shorter queue comes first, since a cubic cost would never get through the longer.
        for count in [400, 10_000] {
            let many = steps_per_waiter(count, held, wanted);
            assert!(many <= 2 * few, "{wanted:?}: {many} steps each of {count}, and {few} of 100");
        }
    }
}

/// Every owner that `start` waits for, found by following every wait.
fn reached_naively(locks: &Locks, start: u32, through_queues: bool) -> BTreeSet<u32> {
    let (owners, mut reached, mut unexplored) = (locks.owners.lock(), BTreeSet::new(), vec![start]);
    while let Some(id) = unexplored.pop() {
        if let Some(waiting) = owners[&id].state.lock().waiting {
            let blockers = locks.table.blockers(id, waiting.request, through_queues);
            unexplored.extend(blockers.into_iter().filter(|blocker| reached.insert(*blocker)));
        }
    }
    reached
}

#[test]
fn a_search_finds_whatever_following_every_wait_does() {
    let sim = Sim::new(1);
    let machine = sim.machine("db");
    sim.run(async {
        let host = machine.start().host();
        let mut cycles = 0;
        for seed in 0..400 {
            let (rng, locks) = (&mut StdRng::seed_from_u64(seed), locks_on(&host));
            let owners = Vec::from_iter((0..12).map(|_| locks.add_owner(0)));
            let mut waits = Vec::new();
            for _ in 0..24 {
                let owner = owners.choose(rng).unwrap();
                if owner.state.lock().waiting.is_some() {
                    continue;
                }
                let (key, mode) = (rng.random_range(0..3), *MODES.choose(rng).unwrap());
                let request = Request { key, mode, session: false };
                let stance = *[Stance::Queue, Stance::Insist, Stance::Insist].choose(rng).unwrap();
                let outcome = locks.table.attempt(owner, request, stance, false);
                if matches!(outcome, Outcome::Busy | Outcome::Behind) {
                    let since = host.now();
                    owner.state.lock().waiting =
                        Some(Waiting { request, name: None, tree: None, since, serial: 1 });
                    waits.push((owner, request));
                }
            }
            for (owner, request) in waits {
                for through_queues in [false, true] {
                    let reached = reached_naively(&locks, owner.id, through_queues);
                    let all = locks.owners.lock();
                    for &goal in all.keys() {
                        let path = locks.find_path(&all, owner.id, goal, through_queues);
                        assert_eq!(path.is_some(), reached.contains(&goal), "seed {seed}");
                    }
                    if reached.contains(&owner.id) {
                        assert!(!locks.survey(&all, owner, request), "seed {seed}");
                        cycles += 1;
                    }
                }
            }
        }
        assert!(cycles > 100, "only {cycles} cycles were drawn");
    });
}
