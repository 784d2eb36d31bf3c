//! Clients that read and append to a few lists at one isolation level. A list's final order is the
//! order of its writes, so every dependency between these transactions can be told afterwards.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{random_range, random_ratio};

use super::link::{Failure, Link};
use super::payers::commit;
use super::tables::parse_list;
use super::{Pace, Shared};
use crate::history::{Call, Event, Level, ListTransaction, Outcome, Step};

pub const LISTS_IN_USE: u64 = 6;
/// Lists are retired at about this length, since every read records the whole of one.
const APPENDS_PER_LIST: u64 = 24;

/// How one transaction goes about its steps.
#[derive(Clone, Copy)]
struct Manner {
    level: Level,
    only_reads: bool,
    early_results: bool,
}

pub async fn transact(shared: Arc<Shared>, level: Level) {
    let mut links = Link::to_each_node(&shared, Duration::from_secs(3));
    while shared.rest(Pace::Busy).await {
        // As in PostgreSQL, a replica is not asked for SERIALIZABLE.
        let only_reads = level != Level::Serializable && random_ratio(1, 4);
        let node =
            if only_reads { random_range(0..shared.nodes()) } else { shared.writer.load(Relaxed) };
        let link = &mut links[node];
        let Some(call) = link.begin().await else { continue };
        let mut steps = Vec::new();
        // Other servers have no such setting.
        let early_results = shared.has_positions && !only_reads && random_ratio(1, 3);
        let manner = Manner { level, only_reads, early_results };
        let outcome = match take_steps(&shared, link, manner, &mut steps).await {
            Ok(()) if random_ratio(1, if early_results { 4 } else { 20 }) => Outcome::Abandoned,
            Ok(()) => commit(link, "COMMIT").await,
            Err(failure) => failure.outcome(false),
        };
        end(&shared, link, call, manner, steps, outcome).await;
    }
}

/// Appends to one of the lists in use, is shown it as an early result, and commits after `hold`.
pub async fn append_early(
    shared: &Shared,
    link: &mut Link,
    level: Level,
    list: u64,
    hold: impl Future,
) {
    let Some(call) = link.begin().await else { return };
    let manner = Manner { level, only_reads: false, early_results: true };
    let (key, item) = (key_of(level, oldest_list(shared, level) + list), shared.history.unique());
    let mut steps = vec![Step::Append { key, item }];
    let append = async {
        begin(link, manner).await?;
        let sql = shared.tables.append(key, item) + " RETURNING items";
        read(link, key, &sql).await
    };
    let outcome = match append.await {
        Ok(shown) => {
            steps.push(shown);
            hold.await;
            commit(link, "COMMIT").await
        }
        Err(failure) => failure.outcome(false),
    };
    end(shared, link, call, manner, steps, outcome).await;
}

fn oldest_list(shared: &Shared, level: Level) -> u64 {
    shared.appends[level as usize].load(Relaxed) / APPENDS_PER_LIST
}

fn key_of(level: Level, list: u64) -> u64 {
    list * Level::ALL.len() as u64 + level as u64
}

async fn begin(link: &mut Link, manner: Manner) -> Result<(), Failure> {
    link.query(&format!("BEGIN ISOLATION LEVEL {}", manner.level.sql())).await?;
    if manner.early_results {
        link.query("SET LOCAL ledgerline.early_results = on").await?;
    }
    Ok(())
}

async fn read(link: &mut Link, key: u64, sql: &str) -> Result<Step, Failure> {
    let rows = link.query(sql).await?;
    let items = parse_list(&rows).ok_or_else(|| Failure::garbled(rows))?;
    Ok(Step::Read { key, items })
}

/// Rolls the transaction back unless it has committed, and records it.
async fn end(
    shared: &Shared,
    link: &mut Link,
    call: Call,
    Manner { level, early_results, .. }: Manner,
    steps: Vec<Step>,
    outcome: Outcome,
) {
    let (call, committed) = (link.end(call), matches!(outcome, Outcome::Committed));
    if !committed {
        link.roll_back().await;
    }
    // A connection that is still there has had its ROLLBACK acknowledged. An error before that
    // excuses nothing, since it too waits for all that the transaction saw.
    let is_ended = committed || link.is_connected();
    let unconfirmed = early_results && !is_ended;
    shared.history.write(Event::Lists(ListTransaction {
        call,
        level,
        steps,
        outcome,
        unconfirmed,
    }));
}

async fn take_steps(
    shared: &Shared,
    link: &mut Link,
    manner: Manner,
    steps: &mut Vec<Step>,
) -> Result<(), Failure> {
    let Manner { level, only_reads, early_results } = manner;
    let (appended, oldest) = (&shared.appends[level as usize], oldest_list(shared, level));
    begin(link, manner).await?;
    let mut highest_written = 0;
    for _ in 0..random_range(2..=5) {
        let key = key_of(level, oldest + random_range(0..LISTS_IN_USE));
        // Deadlocks are welcome, but each one takes a while to be noticed.
        let in_order = key >= highest_written || random_ratio(1, 100);
        let sql = if !only_reads && in_order && random_ratio(1, 2) {
            let item = shared.history.unique();
            highest_written = key;
            appended.fetch_add(1, Relaxed);
            steps.push(Step::Append { key, item });
            let append = shared.tables.append(key, item);
            if random_ratio(if early_results { 1 } else { 3 }, 4) {
                link.query(&append).await?;
                continue;
            }
            append + " RETURNING items"
        } else {
            shared.tables.read_list(key)
        };
        steps.push(read(link, key, &sql).await?);
    }
    Ok(())
}
