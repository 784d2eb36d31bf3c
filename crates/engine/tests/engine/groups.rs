//! Groups of calls, beside ordinary transactions.

use ledgerline_engine::{
    Checked, Columns, Error, Followed, Group, GroupRow, Purpose, RowLock, Unavailable, Wait,
};
use rand::prelude::*;

use crate::*;

fn start(engine: &Arc<Engine>) -> (Transaction, Group) {
    let (mut transaction, mut group) = (begin(engine), Group::default());
    group.begin(&mut transaction, false).unwrap();
    (transaction, group)
}

fn read(group: &mut Group, tree: TreeId, key: &str) -> GroupRow {
    let row = group.row(tree, key.as_bytes(), Purpose::Read);
    group.read_cached().unwrap();
    row
}

fn number(value: &[u8]) -> i64 {
    str::from_utf8(value).unwrap().trim().parse().unwrap()
}

fn add_note(amount: u64, (_, old): (&[u8], &[u8]), new: &mut Vec<u8>) -> bool {
    // The size changes, so that updates split pages.
    let sum = number(old) + amount as i64;
    new.extend(format!("{sum:0$}", sum.unsigned_abs() as usize % 7 * 40).bytes());
    true
}

fn add(group: &mut Group, row: GroupRow, amount: i64) -> Result<(), Unavailable> {
    let mut value = Vec::new();
    add_note(amount as u64, group.get_to_amend(row)?.unwrap(), &mut value);
    group.amend(row, amount as u64, (&value, Columns::ALL), None)
}

async fn finish(mut transaction: Transaction, mut group: Group) {
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
    group.commit(&mut transaction).unwrap().unwrap().wait().await.unwrap();
}

async fn value(engine: &Arc<Engine>, tree: TreeId, key: &str) -> Option<i64> {
    get(&mut begin(engine), tree, key).await.unwrap().map(|value| number(value.as_bytes()))
}

#[tokio::test]
async fn calls_see_those_before_them_and_one_is_undone_alone() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["a", "b"]).await;
    let (transaction, mut group) = start(&engine);
    let [a, b, c] = ["a", "b", "c"].map(|key| read(&mut group, tree, key));
    add(&mut group, a, 1).unwrap();
    group.end_call(true);
    add(&mut group, a, 10).unwrap();
    group.delete(b).unwrap();
    group.put(c, b"5").unwrap();
    group.end_call(false);
    assert_eq!((group.exists(b), group.exists(c)), (Ok(true), Ok(false)));
    add(&mut group, a, 100).unwrap();
    group.end_call(true);
    finish(transaction, group).await;
    for (key, expected) in [("a", Some(101)), ("b", Some(0)), ("c", None)] {
        assert_eq!(value(&engine, tree, key).await, expected);
    }
}

#[tokio::test]
async fn a_stale_group_cannot_commit_until_it_has_been_repaired_or_run_again() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["fee", "shown"]).await;
    let (mut transaction, mut group) = start(&engine);
    let [fee, shown] = ["fee", "shown"].map(|key| read(&mut group, tree, key));
    for amount in [1, 2] {
        add(&mut group, fee, amount).unwrap();
        group.end_call(true);
    }
    put(&engine, tree, "fee", "100").await;
    assert!(group.commit(&mut transaction).unwrap().is_none());
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Repairable));
    assert!(group.commit(&mut transaction).unwrap().is_none());
    assert!(group.repair(add_note));
    group.commit(&mut transaction).unwrap().unwrap();
    assert_eq!(value(&engine, tree, "fee").await, Some(103));

    group.get(shown).unwrap();
    add(&mut group, fee, 1).unwrap();
    group.end_call(true);
    put(&engine, tree, "shown", "7").await;
    for _ in 0..2 {
        assert_eq!(group.check(&mut transaction).await, Ok(Checked::Stale));
        assert!(!group.repair(add_note) && group.commit(&mut transaction).unwrap().is_none());
    }
    group.forget_calls();
    assert_eq!(group.get(shown).unwrap().unwrap().1, b"7");
    group.end_call(true);
    finish(transaction, group).await;
}

#[tokio::test]
async fn a_read_without_a_lock_is_checked_again_as_the_group_is_ordered() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["a", "b"]).await;
    for (key, lock) in [("a", None), ("a", Some(RowLock::KeyShare)), ("absent", None)] {
        let (mut transaction, mut group) = start(&engine);
        let [seen, written] = [key, "b"].map(|key| read(&mut group, tree, key));
        group.get(seen).unwrap();
        lock.inspect(|&lock| group.lock(seen, lock).unwrap());
        group.put(written, b"1").unwrap();
        group.end_call(true);
        assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
        put(&engine, tree, key, "2").await;
        assert!(group.commit(&mut transaction).unwrap().is_none());
    }
    assert_eq!(value(&engine, tree, "b").await, Some(0));
}

#[tokio::test]
async fn a_row_that_another_has_locked_is_refused_and_the_other_calls_go_on() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["held", "parent", "free"]).await;
    let mut holder = begin(&engine);
    holder.lock_row(tree, b"held", RowLock::Share, Wait::Block).await.unwrap();
    holder.put(tree, b"parent", b"1").await.unwrap();
    // So many rising keys are locked in a run, and not in the table.
    for key in 0..5000 {
        holder.insert(tree, format!("run {key:04}").as_bytes(), b"0").await.unwrap();
    }
    let (mut transaction, mut group) = start(&engine);
    let [held, parent, free, in_run] =
        ["held", "parent", "free", "run 4990"].map(|key| read(&mut group, tree, key));
    let run = |group: &mut Group| {
        [held, free, in_run].map(|row| {
            group.exists(parent).unwrap();
            group.lock(parent, RowLock::KeyShare).unwrap();
            let outcome = group.put(row, b"9");
            group.end_call(outcome.is_ok());
            outcome
        })
    };
    assert_eq!(run(&mut group), [Ok(()); 3]);
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Stale));
    group.forget_calls();
    assert_eq!(run(&mut group), [Err(Unavailable::Refused), Ok(()), Err(Unavailable::Refused)]);
    finish(transaction, group).await;
    commit(holder).await;
    for (key, expected) in [("held", 0), ("parent", 1), ("free", 9), ("run 4990", 0)] {
        assert_eq!(value(&engine, tree, key).await, Some(expected));
    }
    assert!(engine.locks().is_empty());
}

#[tokio::test]
async fn calls_that_share_a_locked_row_wait_for_it_a_few_times() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["fee"]).await;
    for (held_for, outcome) in [(2, Ok(())), (usize::MAX, Err(Unavailable::Refused))] {
        let mut holder = Some(begin(&engine));
        holder.as_mut().unwrap().put(tree, b"fee", b"100").await.unwrap();
        let (mut transaction, mut group) = start(&engine);
        let fee = read(&mut group, tree, "fee");
        let run = |group: &mut Group| {
            [1, 2].map(|amount| {
                let outcome = add(group, fee, amount);
                group.end_call(outcome.is_ok());
                outcome
            })
        };
        for waits in 1.. {
            assert_eq!(run(&mut group), [Ok(()); 2]);
            if group.check(&mut transaction).await == Ok(Checked::Current) {
                break;
            }
            group.forget_calls();
            if run(&mut group) != [Err(Unavailable::Cold); 2] {
                break;
            }
            if let Some(holder) = holder.take_if(|_| waits == held_for) {
                commit(holder).await;
            }
            group.read_needed(&mut transaction).await.unwrap();
        }
        assert_eq!(run(&mut group), [outcome; 2]);
        finish(transaction, group).await;
        assert_eq!(value(&engine, tree, "fee").await, Some(106));
    }
}

#[tokio::test]
async fn commits_that_come_while_a_group_waits_for_its_turn_are_found() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["fee"]).await;
    let (mut ahead_transaction, mut ahead) = start(&engine);
    ahead.take_turn(&mut ahead_transaction).await.unwrap();
    let (mut transaction, mut group) = start(&engine);
    let new = group.row(tree, b"new", Purpose::Insert);
    let fee = read(&mut group, tree, "fee");
    assert_eq!(group.exists(new), Ok(false));
    group.put(new, b"1").unwrap();
    add(&mut group, fee, 1).unwrap();
    group.end_call(true);
    put(&engine, tree, "new", "2").await;
    let end_turn = async {
        put(&engine, tree, "fee", "50").await;
        drop(ahead);
    };
    assert_eq!(tokio::join!(biased; group.check(&mut transaction), end_turn).0, Ok(Checked::Stale));
    group.forget_calls();
    assert_eq!(group.get(new).unwrap().unwrap().1, b"2");
    assert_eq!(group.get(fee).unwrap().unwrap().1, b"50");
}

#[tokio::test]
async fn a_row_that_is_locked_or_written_after_the_check_stops_the_commit() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["a"]).await;
    for has_committed in [false, true] {
        let (mut transaction, mut group) = start(&engine);
        let row = read(&mut group, tree, "a");
        add(&mut group, row, 1).unwrap();
        group.end_call(true);
        assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
        let mut other = Some(begin(&engine));
        other.as_mut().unwrap().put(tree, b"a", b"100").await.unwrap();
        if let Some(other) = other.take_if(|_| has_committed) {
            commit(other).await;
        }
        assert!(group.commit(&mut transaction).unwrap().is_none() && group.needs_check());
        let checked = group.check(&mut transaction).await.unwrap();
        assert_eq!(checked, if has_committed { Checked::Repairable } else { Checked::Stale });
        if has_committed {
            let locked = begin(&engine).lock_key(tree, b"a", Wait::No).await;
            assert_eq!(locked, Err(Error::LockNotAvailable));
            assert!(group.repair(add_note));
            group.commit(&mut transaction).unwrap().unwrap();
        }
    }
    assert_eq!(value(&engine, tree, "a").await, Some(101));
}

#[tokio::test]
async fn a_run_that_starts_after_the_check_stops_the_commit() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &[]).await;
    let (mut transaction, mut group) = start(&engine);
    let row = read(&mut group, tree, "run 4990");
    group.put(row, b"1").unwrap();
    group.end_call(true);
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
    let mut load = begin(&engine);
    for key in 0..5000 {
        load.insert(tree, format!("run {key:04}").as_bytes(), b"0").await.unwrap();
    }
    assert!(group.commit(&mut transaction).unwrap().is_none());
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Stale));
}

#[tokio::test]
async fn a_long_value_is_neither_read_nor_written() {
    let engine = MemoryVolume::new().writer();
    let (tree, long) = (tree_with(&engine, &["short"]).await, "1".repeat(20_000));
    put(&engine, tree, "long", &long).await;
    let (_transaction, mut group) = start(&engine);
    let [short, long_row] = ["short", "long"].map(|key| read(&mut group, tree, key));
    assert_eq!(group.get(long_row), Err(Unavailable::Refused));
    assert_eq!(group.put(short, long.as_bytes()), Err(Unavailable::Refused));
}

#[tokio::test]
async fn older_snapshots_find_that_a_group_has_replaced_or_changed_their_rows() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &["replaced", "changed"]).await;
    let mut follower = begin(&engine);
    let snapshot = follower.statement().unwrap();
    let mut repeatable = engine.connect(0).begin(Isolation::RepeatableRead);
    let mut serializable = engine.connect(0).begin(Isolation::Serializable);
    repeatable.statement().unwrap();
    get(&mut serializable, tree, "changed").await.unwrap();

    let (transaction, mut group) = start(&engine);
    let [replaced, changed] = ["replaced", "changed"].map(|key| read(&mut group, tree, key));
    group.delete(replaced).unwrap();
    group.end_call(true);
    group.put(replaced, b"1").unwrap();
    add(&mut group, changed, 1).unwrap();
    group.end_call(true);
    finish(transaction, group).await;

    let (mut key, lock) = (b"replaced".to_vec(), RowLock::Update);
    let followed = follower.follow_and_lock(&snapshot, tree, &mut key, lock, Wait::Block).await;
    assert!(!matches!(followed.unwrap(), Followed::Locked(_)));
    let locked = repeatable.lock_row(tree, b"changed", lock, Wait::Block).await;
    assert_eq!(locked, Err(Error::ConcurrentUpdate));
    drop(repeatable);
    serializable.put(tree, b"other", b"0").await.unwrap();
    assert_eq!(serializable.commit().await.err(), Some(Error::Serialization));
    assert_eq!(value(&engine, tree, "replaced").await, Some(1));
}

const ACCOUNTS: u64 = 3000;

async fn accounts(engine: &Arc<Engine>) -> TreeId {
    let tree = tree_with(engine, &[]).await;
    let mut load = begin(engine);
    for account in 0..ACCOUNTS {
        let value = format!("{:200}", 0);
        load.put(tree, format!("{account:05}").as_bytes(), value.as_bytes()).await.unwrap();
    }
    commit(load).await;
    tree
}

#[tokio::test]
async fn cold_rows_are_fetched_side_by_side() {
    let volume = MemoryVolume::new();
    let tree = accounts(&volume.writer()).await;
    let engine = tiny_writer(&volume);
    value(&engine, tree, "00000").await;
    let (mut transaction, mut group) = start(&engine);
    let rows = Vec::from_iter((1..9).map(|at| read(&mut group, tree, &format!("{:05}", at * 300))));
    assert!(rows.iter().all(|&row| group.get(row) == Err(Unavailable::Cold)));
    volume.hold_reads(true);
    let release = async {
        eventually(|| volume.reads_held() == rows.len()).await;
        volume.hold_reads(false);
    };
    tokio::join!(group.read_needed(&mut transaction), release).0.unwrap();
    assert!(rows.iter().all(|&row| group.exists(row) == Ok(true)));
}

/// Runs transfers as one group, and returns how many it has committed.
async fn transfer_in_group(engine: &Arc<Engine>, tree: TreeId, mut calls: Vec<[u64; 2]>) -> i64 {
    let ((mut transaction, mut group), mut committed) = (start(engine), 0);
    while !calls.is_empty() {
        let mut parked = Vec::new();
        let mut kept = 0;
        for &[from, to] in &calls {
            let mut legs = [(from, -8), (to, 7), (0, 1)].into_iter();
            let outcome = legs.try_for_each(|(account, amount)| {
                let row = read(&mut group, tree, &format!("{account:05}"));
                add(&mut group, row, amount)
            });
            group.end_call(outcome.is_ok());
            kept += i64::from(outcome.is_ok());
            parked.extend((outcome == Err(Unavailable::Cold)).then_some([from, to]));
        }
        if group.check(&mut transaction).await.unwrap() == Checked::Repairable {
            group.repair(add_note);
        }
        if group.commit(&mut transaction).unwrap().is_none() {
            group.forget_calls();
            continue;
        }
        (calls, committed) = (parked, committed + kept);
        group.read_needed(&mut transaction).await.unwrap();
    }
    committed
}

async fn transfer_alone(engine: &Arc<Engine>, tree: TreeId, [from, to]: [u64; 2]) {
    let (mut transaction, mut legs) = (begin(engine), [(from, -8), (to, 7), (0, 1)]);
    legs.sort_unstable_by(|left, right| right.cmp(left));
    for (account, amount) in legs {
        let (key, mut new) = (format!("{account:05}").into_bytes(), Vec::new());
        let old = transaction.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await;
        add_note(amount as u64, (&key, &old.unwrap().unwrap()), &mut new);
        transaction.put(tree, &key, &new).await.unwrap();
    }
    transaction.commit().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn groups_and_transactions_on_many_threads_lose_no_update() {
    for is_cold in [false, true] {
        let volume = MemoryVolume::new();
        let engine = if is_cold { tiny_writer(&volume) } else { volume.writer() };
        let tree = accounts(&engine).await;
        let client = |seed: u64| {
            let (engine, mut rng) = (engine.clone(), StdRng::seed_from_u64(seed));
            tokio::spawn(async move {
                let (mut alone, mut grouped) = (0, 0);
                for _ in 0..150 {
                    let mut call = || [20, ACCOUNTS].map(|most| rng.random_range(1..most));
                    if seed < 2 {
                        transfer_alone(&engine, tree, call()).await;
                        alone += 1;
                    } else {
                        let calls = (0..20).map(|_| call()).collect();
                        grouped += transfer_in_group(&engine, tree, calls).await;
                    }
                    let rows = all_rows(&mut begin(&engine), tree).await.unwrap();
                    assert_eq!(rows.iter().map(|(_, value)| number(value)).sum::<i64>(), 0);
                }
                (alone, grouped)
            })
        };
        let (mut alone, mut grouped) = (0, 0);
        for task in Vec::from_iter((0..6).map(client)) {
            let counts = task.await.unwrap();
            (alone, grouped) = (alone + counts.0, grouped + counts.1);
        }
        assert!(grouped > 0);
        assert_eq!(value(&engine, tree, "00000").await, Some(alone + grouped));
    }
}

/// No two calls of a group share a row here, so the groups enter none in the lock table at first. Their many
/// rows make each instant long.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_transaction_that_locks_a_row_during_a_groups_instant_loses_no_update() {
    const ROWS: usize = 400;
    let engine = MemoryVolume::new().writer();
    let tree = accounts(&engine).await;
    let (writer, keys) = (engine.clone(), || (0..ROWS).map(|at| format!("{at:05}")));
    let groups = tokio::spawn(async move {
        let mut added = 0;
        for _ in 0..600 {
            let (mut transaction, mut group) = start(&writer);
            let rows =
                Vec::from_iter(keys().map(|it| group.row(tree, it.as_bytes(), Purpose::Read)));
            group.read_cached().unwrap();
            rows.iter().for_each(|&row| add(&mut group, row, 1).unwrap());
            group.end_call(true);
            if group.check(&mut transaction).await.unwrap() == Checked::Repairable {
                group.repair(add_note);
            }
            let ticket = group.commit(&mut transaction).unwrap();
            group.end(&transaction);
            if let Some(ticket) = ticket {
                ticket.wait().await.unwrap();
                added += ROWS as i64;
            }
        }
        added
    });
    let (mut rng, mut alone) = (StdRng::seed_from_u64(1), 0);
    while !groups.is_finished() {
        let (key, mut new) = (format!("{:05}", rng.random_range(0..8)).into_bytes(), Vec::new());
        let mut transaction = begin(&engine);
        let old = transaction.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await;
        add_note(1, (&key, &old.unwrap().unwrap()), &mut new);
        transaction.put(tree, &key, &new).await.unwrap();
        transaction.commit().await.unwrap();
        alone += 1;
        std::thread::sleep(std::time::Duration::from_micros(rng.random_range(0..500)));
    }
    let (grouped, rows) =
        (groups.await.unwrap(), all_rows(&mut begin(&engine), tree).await.unwrap());
    assert!(grouped > 0 && alone > 0);
    assert_eq!(rows.iter().map(|(_, value)| number(value)).sum::<i64>(), grouped + alone);
}

/// Has another thread give all of many rows the same new number, again and again, while `read` gives what it finds in the
/// first and the last row. So many rows make it take long to add a commit to the overlay.
async fn race_wide_commits(read: impl AsyncFn(&Arc<Engine>, TreeId, [&str; 2]) -> [i64; 2]) {
    const COMMITS: i64 = 4000;
    let keys = Vec::from_iter((0..250).map(|at| format!("{at:03}")));
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &Vec::from_iter(keys.iter().map(String::as_str))).await;
    let (writer, written) = (engine.clone(), keys.clone());
    let commits = tokio::spawn(async move {
        for number in 1..=COMMITS {
            let (mut transaction, value) = (begin(&writer), number.to_string());
            for key in &written {
                transaction.put(tree, key.as_bytes(), value.as_bytes()).await.unwrap();
            }
            transaction.commit().await.unwrap();
        }
    });
    // A group looks among the later commits only if there is a whole one, so these keep it looking.
    let writer = engine.clone();
    let small_commits = tokio::spawn(async move {
        loop {
            let mut transaction = begin(&writer);
            transaction.put(tree, b"other", b"0").await.unwrap();
            transaction.commit().await.unwrap();
            tokio::task::yield_now().await;
        }
    });
    while !commits.is_finished() {
        let [first, last] = read(&engine, tree, [&keys[0], &keys[keys.len() - 1]]).await;
        assert!(first <= last, "commit {first} was seen in one row, and then not in another");
    }
    small_commits.abort();
    commits.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_group_that_could_write_and_does_not_answers_from_one_snapshot() {
    race_wide_commits(async |engine, tree, keys| {
        let (mut transaction, mut group) = start(engine);
        let rows = keys.map(|key| read(&mut group, tree, key));
        loop {
            let found = rows.map(|row| group.get(row).map(|found| number(found.unwrap().1)));
            group.end_call(true);
            let [Ok(first), Ok(last)] = found else { return [0, 0] };
            group.check(&mut transaction).await.unwrap();
            if group.commit(&mut transaction).unwrap().is_some() {
                assert_eq!(first, last);
                return [first, last];
            }
            group.forget_calls();
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_lock_that_keeps_no_writer_out_shows_no_part_of_a_commit() {
    race_wide_commits(async |engine, tree, [first, last]| {
        let mut transaction = begin(engine);
        let locked = transaction.lock_row(tree, first.as_bytes(), RowLock::KeyShare, Wait::Block);
        let first = number(&locked.await.unwrap().unwrap());
        [first, number(get(&mut transaction, tree, last).await.unwrap().unwrap().as_bytes())]
    })
    .await;
}

#[tokio::test]
async fn a_group_stores_no_row_unless_all_could_fit_above_the_reserve() {
    let volume = MemoryVolume::new();
    let engine = volume.writer();
    let tree = tree_with(&engine, &["old"]).await;
    let commit_rows = async |count: usize| {
        let (mut transaction, mut group) = start(&engine);
        for key in 0..count {
            let row = read(&mut group, tree, &key.to_string());
            group.put(row, b"1").unwrap();
        }
        let old = read(&mut group, tree, "old");
        group.delete(old).unwrap();
        group.end_call(true);
        assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
        group.commit(&mut transaction).map(drop)
    };
    volume.set_short_of_room(true);
    assert_eq!([commit_rows(1).await, commit_rows(0).await], [Err(Error::DiskFull), Ok(())]);
    volume.set_room(ledgerline_log::port::Room { for_growth: 1 << 20, for_upkeep: 1 << 30 });
    assert_eq!([commit_rows(1000).await, commit_rows(1).await], [Err(Error::DiskFull), Ok(())]);
    volume.set_outgrown(true);
    assert_eq!(commit_rows(1).await, Err(Error::CannotGrow));
}

/// A key that is inserted and deleted again serves as a lock, under which ids are drawn in order.
#[tokio::test]
async fn a_group_that_inserts_a_key_is_stale_if_that_has_come_and_gone() {
    let engine = MemoryVolume::new().writer();
    let tree = tree_with(&engine, &[]).await;
    let (mut transaction, mut group) = start(&engine);
    let row = read(&mut group, tree, "mutex");
    assert_eq!(group.exists(row), Ok(false));
    group.put(row, b"1").unwrap();
    group.delete(row).unwrap();
    group.end_call(true);
    let mut other = begin(&engine);
    other.insert(tree, b"mutex", b"2").await.unwrap();
    other.delete(tree, b"mutex").await.unwrap();
    commit(other).await;
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Stale));
}

#[tokio::test]
async fn a_group_is_promised_a_page_for_each_leaf_that_it_may_split() {
    let volume = MemoryVolume::new();
    let engine = volume.writer();
    let tree = tree_with(&engine, &[]).await;
    volume.set_most_pages(200);
    put(&engine, tree, "counts the free pages", "0").await;
    for (rows, outcome) in [(500, Err(Error::VolumeFull)), (5, Ok(()))] {
        let (mut transaction, mut group) = start(&engine);
        for key in 0..rows {
            let row = read(&mut group, tree, &key.to_string());
            group.put(row, b"1").unwrap();
        }
        group.end_call(true);
        assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
        assert_eq!(group.commit(&mut transaction).map(drop), outcome);
    }
}
