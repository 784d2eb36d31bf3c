//! Hand-made histories: one that keeps every promise, and a flaw of each kind laid on top of it.

use super::Anomaly::{self, *};
use super::check;
use crate::client::ServerError;
use crate::history::Outcome::{Abandoned, Committed, Duplicate, Silence};
use crate::history::*;

const MS: Micros = SECOND / 1000;
const WRITER: usize = 0;
const REPLICA: usize = 1;
/// Two payers have each made this many transfers in a healthy history.
const MADE: usize = 20;
const X: u64 = 1;
const Y: u64 = 2;

/// Each call has a connection of its own, takes a millisecond, and begins after the last has ended.
#[derive(Default)]
struct History {
    events: Vec<Event>,
    now: Micros,
    end: FinalState,
}

impl History {
    fn healthy() -> Self {
        let mut history = Self::default();
        history.events.push(Event::Start { unix_seconds: 0.0, nodes: Vec::new(), payers: 2 });
        for number in 1..=MADE {
            for payer in [0, 1] {
                history.pay(payer, number, Committed, true).epoch = Some(1);
            }
            let call = history.pay(0, number, Duplicate, false).call.id;
            history.read(WRITER, [number; 2]);
            history.read(REPLICA, [number; 2]).follows = Some(call);
            for level in Level::ALL {
                let key = 100 + history.now;
                history.transact(level, [append(key, 1), read(key, &[1])], Committed);
                history.end.lists.insert(key, vec![1]);
            }
        }
        history
    }

    fn call(&mut self, node: usize) -> Call {
        self.now += 2 * MS;
        Call { id: self.now, node, connection: self.now, sent: self.now, done: self.now + MS }
    }

    fn pay(&mut self, payer: usize, number: usize, outcome: Outcome, stays: bool) -> &mut Attempt {
        let (call, transfer) = (self.call(WRITER), Transfer { payer, number });
        self.end.transfers.extend(stays.then_some((transfer, call.id)));
        self.events.push(Event::Attempt(Attempt { call, transfer, epoch: None, outcome }));
        let Some(Event::Attempt(attempt)) = self.events.last_mut() else { unreachable!() };
        attempt
    }

    fn snapshot(&mut self, node: usize, state: [usize; 2]) -> Snapshot {
        let (mut latest, mut balances) = (vec![0; 2], vec![0; ACCOUNTS]);
        for (transfer, id) in
            self.end.transfers.iter().filter(|(it, _)| it.number <= state[it.payer])
        {
            latest[transfer.payer] = *id;
            transfer.legs().into_iter().for_each(|(account, amount)| balances[account] += amount);
        }
        let call = self.call(node);
        Snapshot { call, writer: node == WRITER, latest, balances, ..Snapshot::default() }
    }

    fn read(&mut self, node: usize, state: [usize; 2]) -> &mut Snapshot {
        let snapshot = self.snapshot(node, state);
        self.events.push(Event::Snapshot(snapshot));
        let Some(Event::Snapshot(snapshot)) = self.events.last_mut() else { unreachable!() };
        snapshot
    }

    fn transact(&mut self, level: Level, steps: impl Into<Vec<Step>>, outcome: Outcome) {
        let (call, steps) = (self.call(WRITER), steps.into());
        self.events.push(Event::Lists(ListTransaction {
            call,
            level,
            steps,
            outcome,
            unconfirmed: false,
        }));
    }

    fn anomalies(mut self) -> Vec<Anomaly> {
        self.end.stopped = self.now;
        self.end.snapshot = self.snapshot(WRITER, [usize::MAX; 2]);
        self.events.push(Event::End(self.end));
        check(&self.events).anomalies.into_keys().collect()
    }
}

fn after<T>(story: impl FnOnce(&mut History) -> T) -> Vec<Anomaly> {
    let mut history = History::healthy();
    story(&mut history);
    history.anomalies()
}

fn error(code: &str) -> Outcome {
    Outcome::Error(ServerError { code: code.into(), message: String::new() })
}

fn append(key: u64, item: u64) -> Step {
    Step::Append { key, item }
}

fn read(key: u64, items: &[u64]) -> Step {
    Step::Read { key, items: items.to_vec() }
}

/// What is found at each level, when these transactions all commit and the lists end so.
fn at_each_level(transactions: &[&[Step]], x: &[u64], y: &[u64]) -> [Vec<Anomaly>; 3] {
    Level::ALL.map(|level| {
        after(|it| {
            transactions.iter().for_each(|&steps| it.transact(level, steps, Committed));
            it.end.lists.extend([(X, x.to_vec()), (Y, y.to_vec())]);
        })
    })
}

#[test]
fn a_history_that_keeps_the_promises_passes() {
    assert_eq!(after(|_| ()), []);
}

#[test]
fn an_unknown_outcome_may_go_either_way() {
    for outcome in [Silence, error("08007"), error("40003")] {
        for stays in [true, false] {
            assert_eq!(after(|it| _ = it.pay(0, MADE + 1, outcome.clone(), stays)), []);
        }
    }
}

#[test]
fn a_lost_commit_is_found_even_if_a_retry_made_it_again() {
    assert_eq!(after(|it| _ = it.pay(0, MADE + 1, Committed, false)), [LostCommit]);
    let remade = after(|it| {
        it.pay(0, MADE + 1, Committed, false);
        it.pay(0, MADE + 1, Silence, true);
    });
    assert!(remade.contains(&LostCommit));
    assert_eq!(
        after(|it| it.transact(Level::Serializable, [append(X, 1)], Committed)),
        [LostCommit]
    );
}

#[test]
fn a_doubled_commit_is_found() {
    assert!(after(|it| _ = it.pay(0, MADE, Committed, false)).contains(&DoubledCommit));
    assert!(after(|it| _ = it.pay(0, MADE, Silence, true)).contains(&DoubledCommit));
    assert_eq!(at_each_level(&[&[append(X, 1)]], &[1, 1], &[])[0], [DoubledCommit]);
}

#[test]
fn a_refusal_of_what_did_commit_is_found() {
    for outcome in [Abandoned, error("57014"), error("40001"), error("25006"), Duplicate] {
        assert_eq!(
            after(|it| _ = it.pay(0, MADE + 1, outcome.clone(), true)),
            [RefusedButCommitted]
        );
        let found = after(|it| {
            it.transact(Level::ReadCommitted, [append(X, 1)], outcome);
            it.end.lists.insert(X, vec![1]);
        });
        assert_eq!(found, [RefusedButCommitted]);
    }
}

#[test]
fn part_of_a_transaction_is_found() {
    assert_eq!(after(|it| it.read(REPLICA, [MADE; 2]).balances[3] += 1), [PartialTransaction]);
    assert_eq!(after(|it| it.read(REPLICA, [MADE; 2]).latest.pop()), [PartialTransaction]);
    let miscounted = after(|it| it.read(REPLICA, [MADE; 2]).counted = Some((1, MADE - 1)));
    assert_eq!(miscounted, [PartialTransaction]);
    assert_eq!(at_each_level(&[&[append(X, 1), append(Y, 2)]], &[1], &[])[0], [PartialTransaction]);
    let between = at_each_level(&[&[append(X, 1), append(X, 2)], &[read(X, &[1])]], &[1, 2], &[]);
    assert_eq!(between[0], [PartialTransaction]);
}

#[test]
fn a_state_that_is_no_prefix_is_found() {
    assert_eq!(after(|it| _ = it.read(REPLICA, [MADE, MADE - 1])), []);
    assert_eq!(after(|it| _ = it.read(REPLICA, [MADE - 1, MADE])), [NoPrefix]);
    assert!(after(|it| _ = it.pay(0, MADE + 2, Silence, true)).contains(&NoPrefix));
}

#[test]
fn a_reply_that_showed_what_was_later_lost_is_found() {
    let rows = after(|it| {
        let lost = it.pay(0, MADE + 1, Silence, false).call.id;
        it.read(WRITER, [MADE; 2]).latest[0] = lost;
        it.pay(0, MADE + 1, Committed, true);
    });
    assert_eq!(rows, [ShownThenLost]);
    let duplicate_key = after(|it| {
        it.pay(0, MADE + 1, Silence, false);
        it.pay(0, MADE + 1, Duplicate, false);
        it.pay(0, MADE + 1, Committed, true);
    });
    assert_eq!(duplicate_key, [ShownThenLost]);
    let inside_a_transaction = after(|it| {
        it.transact(Level::ReadCommitted, [append(X, 1)], Silence);
        it.transact(Level::ReadCommitted, [read(X, &[1])], Abandoned);
    });
    assert_eq!(inside_a_transaction, [ShownThenLost]);
}

#[test]
fn an_early_result_may_be_lost_only_with_its_transaction() {
    let early = |steps: Vec<Step>, outcome: Outcome, unconfirmed, end: Vec<u64>| {
        after(|it| {
            it.transact(Level::ReadCommitted, [append(X, 1)], Silence);
            let (call, level) = (it.call(WRITER), Level::ReadCommitted);
            it.events.push(Event::Lists(ListTransaction {
                call,
                level,
                steps,
                outcome,
                unconfirmed,
            }));
            it.end.lists.insert(X, end);
        })
    };
    let locked = || vec![append(X, 2), read(X, &[1, 2])];
    assert_eq!(early(locked(), Silence, true, vec![]), []);
    assert_eq!(early(locked(), Silence, true, vec![2]), [ShownThenLost]);
    assert_eq!(early(locked(), Abandoned, false, vec![]), [ShownThenLost]);
    assert_eq!(early(vec![read(X, &[1])], Silence, true, vec![]), [ShownThenLost]);
    let never_sent = vec![append(X, 2), read(X, &[9, 2])];
    assert_eq!(early(never_sent, Silence, true, vec![]), [ShownThenLost]);
}

#[test]
fn what_nobody_had_sent_is_found() {
    assert_eq!(after(|it| it.end.lists.insert(X, vec![1])), [Invented]);
    let transfer = Transfer { payer: 0, number: MADE + 1 };
    assert!(after(|it| it.end.transfers.push((transfer, 7))).contains(&Invented));
}

#[test]
fn a_deposed_writers_commit_is_found() {
    let take_over = |it: &mut History, epoch| {
        let successor = it.pay(0, MADE + 1, Committed, true);
        (successor.epoch, successor.call.node) = (Some(epoch), REPLICA);
    };
    assert_eq!(after(|it| take_over(it, 2)), []);
    assert_eq!(after(|it| take_over(it, 1)), [DeposedWriter]);
    let begun_later = after(|it| {
        take_over(it, 2);
        it.pay(1, MADE + 1, Committed, true).epoch = Some(1);
    });
    assert_eq!(begun_later, [DeposedWriter]);
    let landed_later = after(|it| {
        it.pay(1, MADE + 1, Silence, true).epoch = Some(1);
        take_over(it, 2);
        it.read(REPLICA, [MADE + 1, MADE]);
    });
    assert_eq!(landed_later, [DeposedWriter]);
}

#[test]
fn a_long_stall_beside_a_quorum_is_found() {
    let stall_of = |length| {
        after(|it| it.events.push(Event::QuorumKept { from: it.now, until: it.now + length }))
    };
    assert_eq!(stall_of(3 * SECOND), []);
    assert_eq!(stall_of(11 * SECOND), [LongStall]);
}

#[test]
fn a_neighbour_may_neither_hold_one_call_up_nor_depose_the_writer() {
    let beside_neighbour = |wait, epoch| {
        after(|it| {
            let from = it.now;
            let slow = it.pay(0, MADE + 1, Committed, true);
            slow.epoch = Some(1);
            slow.call.done += wait;
            it.now += wait;
            it.pay(1, MADE + 1, Committed, true).epoch = Some(epoch);
            it.events.push(Event::Neighbour { from, until: it.now + SECOND });
        })
    };
    assert_eq!(beside_neighbour(SECOND, 1), []);
    assert_eq!(beside_neighbour(6 * SECOND, 1), [HurtByNeighbour]);
    assert_eq!(beside_neighbour(SECOND, 2), [HurtByNeighbour]);
}

#[test]
fn a_neighbour_may_not_use_up_what_the_others_need() {
    let found = after(|it| {
        it.events.push(Event::Neighbour { from: it.now, until: it.now + SECOND });
        it.pay(0, MADE + 1, error("53200"), false);
    });
    assert_eq!(found, [HurtByNeighbour]);
}

#[test]
fn a_commit_without_four_copies_is_found() {
    let found = after(|it| {
        it.events.push(Event::Blackout { from: it.now + MS, until: it.now + SECOND });
        it.pay(0, MADE + 1, Committed, true);
    });
    assert_eq!(found, [CommitWithoutQuorum]);
}

#[test]
fn a_replica_may_lag_a_second_and_a_writer_not_at_all() {
    for (node, delay, expected) in [
        (REPLICA, 998 * MS, &[][..]),
        (REPLICA, 1001 * MS, &[StaleReplica]),
        (WRITER, 0, &[StaleWriter]),
    ] {
        let found = after(|it| {
            it.pay(0, MADE + 1, Committed, true);
            it.now += delay;
            it.read(node, [MADE; 2]);
        });
        assert_eq!(found, expected);
        let glanced = after(|it| {
            let latest = it.snapshot(node, [MADE; 2]).latest[0];
            it.pay(0, MADE + 1, Committed, true);
            it.now += delay;
            let (call, writer) = (it.call(node), node == WRITER);
            it.events.push(Event::PointRead(PointRead { call, writer, payer: 0, latest }));
        });
        assert_eq!(glanced, expected);
    }
}

#[test]
fn a_connection_that_goes_backwards_is_found() {
    let after_a_read = after(|it| {
        it.read(REPLICA, [MADE; 2]).call.connection = 1;
        it.read(REPLICA, [MADE - 1; 2]).call.connection = 1;
    });
    assert_eq!(after_a_read, [WentBackwards]);
    let after_a_write = after(|it| {
        it.pay(0, MADE + 1, Committed, true).call.connection = 1;
        it.read(REPLICA, [MADE; 2]).call.connection = 1;
    });
    assert_eq!(after_a_write, [WentBackwards]);
}

#[test]
fn a_position_that_is_ignored_is_found() {
    let found = after(|it| {
        let write = it.pay(0, MADE + 1, Committed, true).call.id;
        it.read(REPLICA, [MADE; 2]).follows = Some(write);
    });
    assert_eq!(found, [HandOffIgnored]);
}

#[test]
fn replicas_that_disagree_on_the_order_of_commits_are_found() {
    let found = after(|it| {
        it.pay(0, MADE + 1, Silence, true);
        it.pay(1, MADE + 1, Silence, true);
        it.read(REPLICA, [MADE + 1, MADE]);
        it.read(REPLICA, [MADE, MADE + 1]);
    });
    assert_eq!(found, [OrdersDisagree]);
}

#[test]
fn a_read_that_misses_its_own_write_or_leaves_its_snapshot_is_found() {
    let moved = after(|it| {
        let first = it.read(REPLICA, [MADE - 1; 2]).call.id;
        it.read(REPLICA, [MADE; 2]).repeats = Some(first);
    });
    assert_eq!(moved, [UnstableRead]);
    let unstable = || vec![UnstableRead];
    let own = at_each_level(&[&[append(X, 1), read(X, &[])]], &[1], &[]);
    assert_eq!(own, [unstable(), unstable(), unstable()]);
    let fuzzy = at_each_level(&[&[append(X, 1)], &[read(X, &[]), read(X, &[1])]], &[1], &[]);
    assert_eq!(fuzzy, [vec![], unstable(), unstable()]);
}

#[test]
fn each_level_forbids_exactly_its_own_cycles() {
    let forbidden = |found: [Vec<Anomaly>; 3]| {
        assert!(found.iter().flatten().all(|&anomaly| anomaly == IsolationCycle), "{found:?}");
        found.map(|found| !found.is_empty())
    };
    let (x1, x2, y1, y2) = (|| append(X, 1), || append(X, 2), || append(Y, 1), || append(Y, 2));
    let (no_x, no_y) = (|| read(X, &[]), || read(Y, &[]));
    let (saw_x, saw_y) = (|| read(X, &[1]), || read(Y, &[1]));

    let dirty_write = at_each_level(&[&[x1(), y1()], &[x2(), y2()]], &[1, 2], &[2, 1]);
    assert_eq!(forbidden(dirty_write), [true, true, true]);
    let circular_reads = at_each_level(&[&[x1(), saw_y()], &[y1(), saw_x()]], &[1], &[1]);
    assert_eq!(forbidden(circular_reads), [true, true, true]);
    let lost_update = at_each_level(&[&[no_x(), x1()], &[no_x(), x2()]], &[1, 2], &[]);
    assert_eq!(forbidden(lost_update), [false, true, true]);
    let read_skew = at_each_level(&[&[x1(), y1()], &[no_x(), saw_y()]], &[1], &[1]);
    assert_eq!(forbidden(read_skew), [false, true, true]);
    let long_fork = [&[x1()][..], &[y1()], &[saw_x(), no_y()], &[no_x(), saw_y()]];
    assert_eq!(forbidden(at_each_level(&long_fork, &[1], &[1])), [false, true, true]);
    let write_skew = at_each_level(&[&[no_y(), x1()], &[no_x(), y1()]], &[1], &[1]);
    assert_eq!(forbidden(write_skew), [false, false, true]);
    let serial = at_each_level(&[&[no_y(), x1()], &[saw_x(), y1()]], &[1], &[1]);
    assert_eq!(forbidden(serial), [false, false, false]);
}

#[test]
fn a_crash_or_an_error_that_does_not_say_retry_is_found() {
    assert_eq!(after(|it| _ = it.pay(0, MADE + 1, error("XX000"), false)), [UnexpectedError]);
    assert_eq!(after(|it| it.events.push(Event::Crash { at: 0, node: "db-1".into() })), [Crash]);
}

#[test]
fn a_run_with_too_little_progress_fails() {
    assert_eq!(after(|it| it.now += 60 * SECOND), [TooLittleProgress]);
    let without = |unwanted: fn(&Event) -> bool| after(|it| it.events.retain(|it| !unwanted(it)));
    assert_eq!(without(|it| matches!(it, Event::Snapshot(_))), [TooLittleProgress]);
    let stuck = Event::Stuck { at: 0, why: String::new() };
    assert_eq!(after(|it| it.events.push(stuck)), [TooLittleProgress]);
    assert!(!check(&History::healthy().events).passed(), "it has no final state");
    assert!(!check(&[]).passed());
}

#[test]
fn purses_must_keep_their_bounds_and_agree_with_their_shares() {
    let after_reading = |first_two: [(i64, i64); 2]| {
        after(|history| {
            let all = first_two.into_iter().chain([(OPENING_COINS, 0); PURSES - 2]);
            let purses = all.map(|(coins, shares)| Purse { coins, shares }).collect();
            let call = history.call(REPLICA);
            history.events.push(Event::Purses { call, purses });
        })
    };
    assert_eq!(after_reading([(0, -20), (40, 20)]), []);
    assert_eq!(after_reading([(-1, -21), (41, 21)]), [BoundBroken]);
    assert_eq!(after_reading([(15, -6), (25, 6)]), [IncrementsDisagree]);
    assert_eq!(after_reading([(15, -5), (20, 0)]), [PartialTransaction]);
}

/// What is found if a restore to the moment between two transfers, and two appends, has so many of each.
fn restored_with(transfers: usize, items: &[u64]) -> Vec<Anomaly> {
    after(|it| {
        it.pay(0, MADE + 1, Committed, true);
        it.transact(Level::Serializable, [append(X, 1)], Committed);
        let (moment, mut lists) = (it.call(WRITER).sent, it.end.lists.clone());
        it.pay(0, MADE + 2, Committed, true);
        it.transact(Level::Serializable, [append(X, 2)], Committed);
        it.end.lists.insert(X, vec![1, 2]);
        lists.insert(X, items.to_vec());

        let mut snapshot = it.snapshot(WRITER, [MADE + transfers, MADE]);
        (snapshot.call.sent, snapshot.call.done, snapshot.writer) = (moment, moment, false);
        let mut rows = it.end.transfers.clone();
        rows.retain(|(transfer, _)| transfer.number <= MADE + transfers);
        it.events.push(Event::Restored(Restored { snapshot, transfers: rows, lists }));
    })
}

#[test]
fn a_restore_has_what_was_shown_by_its_moment_and_nothing_sent_later() {
    assert_eq!(restored_with(1, &[1]), []);
    for (transfers, items) in [(0, &[1][..]), (2, &[1]), (1, &[]), (1, &[1, 2]), (1, &[2])] {
        assert!(restored_with(transfers, items).contains(&WrongRestore), "{transfers} {items:?}");
    }
}
