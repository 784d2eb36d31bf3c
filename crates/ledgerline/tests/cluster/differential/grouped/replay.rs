//! Runs a serial history's transactions on PostgreSQL, one at a time, in the order of their receipts.
//!
//! A read or a failed call leaves no receipt. It *floats*: there must be some place in the order, between its
//! connection's calls before and after it and between its request and its reply, where PostgreSQL answers it likewise.

use std::collections::VecDeque;

use futures::future::join_all;

use super::crowd::{DATABASE, History};
use super::record::{Entry, Record};
use super::replies::{hide_drawn, shortened};
use super::wire::{Call, Connection, Reply};
use super::{Servers, Way, connect, contents};

/// The statements that only frame or delay a block, by their first words. These are also their tags' first words.
const FRAMES: [&str; 5] = ["BEGIN", "COMMIT", "LOCK ", "DO", "SET CONSTRAINTS"];

struct Floating<'a> {
    entry: &'a Entry,
    /// The fewest and the most commits that can have come before it.
    earliest: usize,
    latest: usize,
}

pub async fn replay(
    servers: &Servers,
    history: &History,
    record: &Record,
    order: &[usize],
) -> Result<(), String> {
    let mut owner = connect(servers, Way::Postgres, DATABASE).await;
    super::define(&mut owner, history.definitions.iter()).await;
    let log_in = async |settings: &str| {
        let mut connection = connect(servers, Way::Postgres, DATABASE).await;
        connection.must(settings).await;
        connection
    };
    let mut connections = join_all(history.sessions.iter().map(|it| log_in(&it.settings))).await;
    let mut floating = floating(history, record, order);
    let context = |place: usize, entry: &Entry, theirs: &Reply| {
        let before: String = order[place.saturating_sub(3)..place]
            .iter()
            .map(|&at| record.entries[at].to_string())
            .collect();
        let (theirs, settings) =
            (shortened(&theirs.exactly().join(" / ")), &history.sessions[entry.session].settings);
        format!(
            "{entry}\n    PostgreSQL: {theirs}\n    with {settings}\n  after {place} commits, of which the last were:{before}"
        )
    };

    for place in 0..=order.len() {
        for (queue, connection) in floating.iter_mut().zip(&mut connections) {
            while let Some(next) = queue.front().filter(|it| it.earliest <= place) {
                let theirs = run(connection, next.entry, "ROLLBACK").await;
                if shown(&theirs) == shown(&next.entry.reply) {
                    queue.pop_front();
                } else if next.latest <= place {
                    return Err(format!(
                        "no place since {} explains this:{}",
                        next.earliest,
                        context(place, next.entry, &theirs)
                    ));
                } else {
                    break;
                }
            }
        }
        let Some(entry) = order.get(place).map(|&at| &record.entries[at]) else { break };
        let theirs = run(&mut connections[entry.session], entry, "COMMIT").await;
        if !theirs.is_success()
            || (entry.reply.is_success() && shown(&theirs) != shown(&entry.reply))
        {
            return Err(format!(
                "in its place it has another answer:{}",
                context(place, entry, &theirs)
            ));
        }
    }

    let ours =
        contents(&mut connect(servers, Way::Ungrouped, DATABASE).await, &history.schema).await;
    let [ours, theirs] = [ours, contents(&mut owner, &history.schema).await]
        .map(|rows| rows.iter().map(|row| hide_drawn(row)).collect::<Vec<_>>());
    let only = |these: &[String], those: &[String]| {
        these.iter().find(|it| !those.contains(it)).map(|it| shortened(it))
    };
    if ours != theirs {
        return Err(format!(
            "the tables differ\n  Ledgerline: {:?}\n  PostgreSQL: {:?}",
            only(&ours, &theirs),
            only(&theirs, &ours)
        ));
    }
    Ok(())
}

/// Each session's floating entries, in its order.
fn floating<'a>(
    history: &History,
    record: &'a Record,
    order: &[usize],
) -> Vec<VecDeque<Floating<'a>>> {
    let mut queues: Vec<_> = history.sessions.iter().map(|_| VecDeque::new()).collect();
    for (at, entry) in record.entries.iter().enumerate() {
        if order.contains(&at) || !entry.has_own_answer() {
            continue;
        }
        let is_neighbour = |other: usize| record.entries[other].session == entry.session;
        let is_before = |&other: &usize| {
            (is_neighbour(other) && other < at) || record.entries[other].ended_before(entry.sent)
        };
        let is_after = |&other: &usize| {
            (is_neighbour(other) && other > at) || entry.ended_before(record.entries[other].sent)
        };
        let earliest = order.iter().rposition(is_before).map_or(0, |place| place + 1);
        let latest = order.iter().position(is_after).unwrap_or(order.len());
        queues[entry.session].push_back(Floating { entry, earliest, latest });
    }
    queues
}

/// Runs an entry in a block of its own, which ends with `end`.
async fn run(connection: &mut Connection, entry: &Entry, end: &str) -> Reply {
    let calls = entry.request.iter().filter(|call| !is_frame(&call.sql));
    let mut request = vec![Call::unnamed("BEGIN")];
    request.extend(calls.cloned());
    request.push(Call::unnamed("SET CONSTRAINTS ALL IMMEDIATE"));
    connection.pipeline(&[request, vec![Call::simple(end)]]).await.remove(0)
}

fn is_frame(text: &str) -> bool {
    FRAMES.iter().any(|frame| text.starts_with(frame))
}

fn shown(reply: &Reply) -> Vec<String> {
    reply.portably().iter().filter(|line| !is_frame(line)).map(|line| hide_drawn(line)).collect()
}
