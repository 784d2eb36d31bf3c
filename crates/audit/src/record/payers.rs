//! Clients that move money, and rivals that try the payers' keys to see whether they are taken.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{random_range, random_ratio};

use super::link::{Failure, Link};
use super::{Pace, Shared, is_straggler, readers};
use crate::history::{Attempt, CallId, Event, Outcome, Transfer};

const UNIQUE_VIOLATION: &str = "23505";
/// How long a twin rests inside its call: time for the first attempt to commit.
const TWIN_LATE_MS: Range<u64> = 10..60;

pub async fn pay(shared: Arc<Shared>, payer: usize) {
    let pace = if is_straggler(payer) { Pace::Straggler } else { Pace::Busy };
    // Those that give up soon reach a new writer soon. The others are still there to hear what a
    // paused one says when it wakes.
    let patience =
        if payer.is_multiple_of(3) { Duration::from_secs(1) } else { super::LONG_PATIENCE };
    let mut links = Link::to_each_node(&shared, patience);
    let mut twin_links = Link::to_each_node(&shared, patience);
    if payer % 4 == 3 {
        links.iter_mut().for_each(|link| link.greeting = Some("SET statement_timeout = 100"));
    }
    let (mut transfer, mut node) = (Transfer { payer, number: 1 }, 0);
    while shared.rest(pace).await {
        // These write on a new writer without first having tried the old one.
        if payer % 6 == 2 && random_ratio(9, 10) {
            node = shared.writer.load(Relaxed);
        }
        shared.under_way[payer].store(transfer.number, Relaxed);
        let first = attempt(&shared, &mut links[node], transfer);
        let made = if is_straggler(payer) && random_ratio(1, 2) {
            tokio::join!(twin(&shared, &mut twin_links[node], transfer), first).1
        } else {
            first.await
        };
        let Some(made) = made else {
            node = shared.another_node(node).await;
            continue;
        };
        if random_ratio(1, 20) {
            readers::hand_off(&shared, &mut links, node, made).await;
        }
        if random_ratio(1, 20) {
            attempt(&shared, &mut links[random_range(0..shared.nodes())], transfer).await;
            attempt(&shared, &mut links[node], transfer).await;
        }
        transfer.number += 1;
    }
}

/// Tries the replicas in turn, and so commits on a new writer within moments of its opening. The
/// old one's readers must miss nothing even then (R11).
pub async fn probe_replicas(shared: Arc<Shared>, payer: usize) {
    let mut links = Link::to_each_node(&shared, Duration::from_secs(1));
    let (mut transfer, mut turns) = (Transfer { payer, number: 1 }, (0..shared.nodes()).cycle());
    while shared.rest(Pace::Busy).await {
        let writer = shared.writer.load(Relaxed);
        let Some(node) = turns.by_ref().take(2).find(|&node| node != writer) else { continue };
        shared.under_way[payer].store(transfer.number, Relaxed);
        if attempt(&shared, &mut links[node], transfer).await.is_some() {
            transfer.number += 1;
        }
    }
}

/// Returns the call if it showed the transfer to be made, by it or by an earlier one.
async fn attempt(shared: &Shared, link: &mut Link, transfer: Transfer) -> Option<CallId> {
    let call = link.begin().await?;
    let statements = shared.tables.transfer_statements(transfer, call.id);
    let (mut epoch, style) = (None, random_range(0..3));
    let outcome = match style {
        0 => call_function(link, &shared.tables.call_transfer(transfer, call.id, 0)).await,
        1 => commit(link, &statements.join("; ")).await,
        _ => match write_step_by_step(link, &statements).await {
            Ok(named) => {
                epoch = named;
                commit(link, "COMMIT").await
            }
            Err(failure) => failure.outcome(false),
        },
    };
    let (call, outcome) = (link.end(call), duplicate_if_key_taken(outcome));
    let committed = matches!(outcome, Outcome::Committed);
    let made = committed || matches!(outcome, Outcome::Duplicate);
    shared.history.write(Event::Attempt(Attempt { call, transfer, epoch, outcome }));
    if committed {
        shared.writer.store(call.node, Relaxed);
        shared.acknowledged.fetch_add(1, Relaxed);
    } else if style == 2 {
        link.roll_back().await;
    }
    made.then_some(call.id)
}

/// A retry that overlaps the first attempt. It begins while the key is free and inserts once it is
/// taken, so what the server learnt at the start of the call is no longer true (R14).
async fn twin(shared: &Shared, link: &mut Link, transfer: Transfer) {
    let Some(call) = link.begin().await else { return };
    let sql = shared.tables.call_transfer(transfer, call.id, random_range(TWIN_LATE_MS));
    let outcome = call_function(link, &sql).await;
    let call = link.end(call);
    shared.history.write(Event::Attempt(Attempt { call, transfer, epoch: None, outcome }));
}

async fn call_function(link: &mut Link, sql: &str) -> Outcome {
    match link.query(sql).await {
        Ok(rows) if rows == [["t"]] => Outcome::Committed,
        Ok(rows) if rows == [["f"]] => Outcome::Duplicate,
        Ok(rows) => Failure::garbled(rows).outcome(true),
        Err(failure) => failure.outcome(true),
    }
}

/// Returns the epoch of the writer that took them, if it was asked.
async fn write_step_by_step(link: &mut Link, writes: &[String]) -> Result<Option<u64>, Failure> {
    link.query("BEGIN").await?;
    link.query(&writes[0]).await?;
    link.query(&writes[1..].join("; ")).await?;
    // Asking may itself wait for durability, and so hide a COMMIT that does not.
    if random_ratio(1, 2) { link.epoch().await } else { Ok(None) }
}

pub async fn commit(link: &mut Link, sql: &str) -> Outcome {
    link.query(sql).await.map_or_else(|failure| failure.outcome(true), |_| Outcome::Committed)
}

fn duplicate_if_key_taken(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Error(error) if error.code == UNIQUE_VIOLATION => Outcome::Duplicate,
        other => other,
    }
}

/// A duplicate-key error, or "0 rows", shows a commit as surely as its rows would (R2).
pub async fn insert_duplicates(shared: Arc<Shared>) {
    let mut links = Link::to_each_node(&shared, Duration::from_secs(1));
    while shared.rest(Pace::Busy).await {
        let link = &mut links[shared.writer.load(Relaxed)];
        let payer = random_range(0..shared.under_way.len());
        let Some(call) = link.begin().await else { continue };
        let transfer = Transfer { payer, number: shared.under_way[payer].load(Relaxed) };
        let insert = shared.tables.claim_key(transfer, call.id);
        let clause = if random_ratio(1, 2) { "ON CONFLICT DO NOTHING" } else { "" };
        let outcome = match link.query(&format!("BEGIN; {insert} {clause} RETURNING 1")).await {
            Ok(rows) if rows.is_empty() => Outcome::Duplicate,
            Ok(_) => Outcome::Abandoned,
            Err(failure) => duplicate_if_key_taken(failure.outcome(false)),
        };
        let call = link.end(call);
        shared.history.write(Event::Attempt(Attempt { call, transfer, epoch: None, outcome }));
        link.roll_back().await;
    }
}
