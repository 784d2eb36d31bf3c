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
use crate::history::{Event, Level, ListTransaction, Outcome, Step};

const LISTS_IN_USE: u64 = 6;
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
        let (call, committed) = (link.end(call), matches!(outcome, Outcome::Committed));
        if !committed {
            link.roll_back().await;
        }
        // A connection that is still there has had its ROLLBACK acknowledged. An error before that
        // excuses nothing, since it too waits for all that the transaction saw.
        let is_ended = committed || link.is_connected();
        let unconfirmed = early_results && !is_ended;
        shared.tape.write(Event::Lists(ListTransaction {
            call,
            level,
            steps,
            outcome,
            unconfirmed,
        }));
    }
}

async fn take_steps(
    shared: &Shared,
    link: &mut Link,
    Manner { level, only_reads, early_results }: Manner,
    steps: &mut Vec<Step>,
) -> Result<(), Failure> {
    let appended = &shared.appends[level as usize];
    let oldest = appended.load(Relaxed) / APPENDS_PER_LIST;
    link.ask(&format!("BEGIN ISOLATION LEVEL {}", level.sql())).await?;
    if early_results {
        link.ask("SET LOCAL ledgerline.early_results = on").await?;
    }
    let mut highest_written = 0;
    for _ in 0..random_range(2..=5) {
        let key = (oldest + random_range(0..LISTS_IN_USE)) * Level::ALL.len() as u64 + level as u64;
        // Deadlocks are welcome, but each one takes a while to be noticed.
        let in_order = key >= highest_written || random_ratio(1, 100);
        let sql = if !only_reads && in_order && random_ratio(1, 2) {
            let item = shared.tape.unique();
            highest_written = key;
            appended.fetch_add(1, Relaxed);
            steps.push(Step::Append { key, item });
            let append = shared.tables.append(key, item);
            if random_ratio(if early_results { 1 } else { 3 }, 4) {
                link.ask(&append).await?;
                continue;
            }
            append + " RETURNING items"
        } else {
            shared.tables.read_list(key)
        };
        let rows = link.ask(&sql).await?;
        let items = parse_list(&rows).ok_or_else(|| Failure::garbled(rows))?;
        steps.push(Step::Read { key, items });
    }
    Ok(())
}
