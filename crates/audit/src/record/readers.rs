//! Clients that are pinned to one node, and read the state of all transfers there.

use std::sync::Arc;
use std::time::Duration;

use rand::{random_range, random_ratio};

use super::link::{Failure, Link};
use super::tables::{ASK_ROLE, parse_snapshot};
use super::{Pace, Shared, is_straggler};
use crate::history::{CallId, Event, Level, PointRead, Snapshot};

#[derive(Clone, Copy, Default)]
struct Read {
    begin: Option<Level>,
    follows: Option<CallId>,
    repeats: Option<CallId>,
}

pub async fn watch(shared: Arc<Shared>, node: usize, pace: Pace) {
    let mut links = Link::to_each_node(&shared, super::LONG_PATIENCE);
    while shared.rest(pace).await {
        let link = &mut links[node];
        match random_range(0..10) {
            0 => read_twice(&shared, link, Level::ReadCommitted, pace).await,
            1 => read_twice(&shared, link, Level::RepeatableRead, pace).await,
            draw => {
                let seen = read(&shared, link, Read::default()).await;
                // Only stragglers wander, so that no other node can hold up a node's busy reader.
                if let Some(seen) = seen.filter(|_| draw < 5 && pace == Pace::Straggler) {
                    hand_off(&shared, &mut links, node, seen).await;
                }
            }
        }
    }
}

pub async fn point_read(shared: Arc<Shared>, node: usize) {
    let mut link = Link::to_each_node(&shared, Duration::from_secs(1)).swap_remove(node);
    let stragglers = (0..shared.under_way.len()).filter(|&payer| is_straggler(payer));
    for payer in stragglers.cycle() {
        if !shared.rest(Pace::Reader).await {
            return;
        }
        let Some(call) = link.begin().await else { continue };
        let sql = format!("{ASK_ROLE}; {}; {ASK_ROLE}", shared.tables.point_read(payer));
        let answer = link.query(&sql).await;
        let call = link.end(call);
        let parse = |rows| {
            let seen = parse_snapshot(&rows).filter(|seen| seen.latest.len() == 1);
            let seen = seen.ok_or_else(|| Failure::garbled(rows))?;
            Ok(PointRead { call, writer: seen.writer, payer, latest: seen.latest[0] })
        };
        match answer.and_then(parse) {
            Ok(point_read) => shared.history.write(Event::PointRead(point_read)),
            Err(Failure::Error(error)) => shared.history.write(Event::Refusal { call, error }),
            Err(Failure::Silence) => {}
        }
    }
}

async fn read_twice(shared: &Shared, link: &mut Link, level: Level, pace: Pace) {
    let first = read(shared, link, Read { begin: Some(level), ..Read::default() }).await;
    if first.is_some() && shared.rest(pace).await {
        let repeats = first.filter(|_| level == Level::RepeatableRead);
        read(shared, link, Read { repeats, ..Read::default() }).await;
    }
    link.roll_back().await;
}

/// Carries the position of a connection that has just finished `call` to any node, and reads there.
pub async fn hand_off(shared: &Shared, links: &mut [Link], from: usize, call: CallId) {
    let Ok(Some(position)) = links[from].position().await else { return };
    let link = &mut links[random_range(0..shared.nodes())];
    if link.begin().await.is_some()
        && link.query(&format!("SET ledgerline.min_lsn = '{position}'")).await.is_ok()
    {
        read(shared, link, Read { follows: Some(call), ..Read::default() }).await;
    }
}

async fn read(
    shared: &Shared,
    link: &mut Link,
    Read { begin, follows, repeats }: Read,
) -> Option<CallId> {
    debug_assert!(link.is_connected() || (follows, repeats) == (None, None));
    let count = random_ratio(1, 16).then(|| random_range(0..shared.under_way.len()));
    let mut sql = shared.tables.snapshot(count);
    if random_ratio(2, 3) {
        sql = format!("{ASK_ROLE}; {sql}; {ASK_ROLE}");
    }
    if let Some(level) = begin {
        sql = format!("BEGIN ISOLATION LEVEL {}; {sql}", level.sql());
    }
    let call = link.begin().await?;
    let answer = link.query(&sql).await;
    let call = link.end(call);
    match answer.and_then(|rows| parse_snapshot(&rows).ok_or_else(|| Failure::garbled(rows))) {
        Ok(seen) => {
            shared.history.write(Event::Snapshot(Snapshot { call, follows, repeats, ..seen }));
            return Some(call.id);
        }
        Err(Failure::Error(error)) => shared.history.write(Event::Refusal { call, error }),
        Err(Failure::Silence) => {}
    }
    None
}
