//! Clients that move coins between a few small purses, by increments that run side by side.
//!
//! A purse's `coins` is commutative where the server has that option. Each spender also keeps its own
//! share of each purse in an ordinary row, so any snapshot says what every purse must hold.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{random_range, random_ratio};

use super::link::{Failure, Link};
use super::payers::commit;
use super::tables::parse_purses;
use super::{Pace, Shared};
use crate::history::{Event, Level, OPENING_COINS, Outcome, PURSES};

const CHECK_VIOLATION: &str = "23514";

pub async fn spend(shared: Arc<Shared>, spender: usize) {
    let mut links = Link::to_each_node(&shared, Duration::from_secs(3));
    while shared.rest(Pace::Busy).await {
        if random_ratio(1, 4) {
            count_coins(&shared, &mut links[random_range(0..shared.nodes())]).await;
            continue;
        }
        let link = &mut links[shared.writer.load(Relaxed)];
        spend_once(&shared, link, spender, async {}).await;
    }
}

/// Runs one transaction that moves coins, and keeps it open until `hold` is over.
pub async fn spend_once(shared: &Shared, link: &mut Link, spender: usize, hold: impl Future) {
    let Some(call) = link.begin().await else { return };
    let outcome = match move_coins(shared, link, spender).await {
        Ok(()) if random_ratio(1, 10) => Outcome::Abandoned,
        Ok(()) => {
            hold.await;
            commit(link, "COMMIT").await
        }
        Err(failure) => match failure.outcome(false) {
            Outcome::Error(error) if error.code == CHECK_VIOLATION => Outcome::Abandoned,
            outcome => outcome,
        },
    };
    let (call, committed) = (link.end(call), matches!(outcome, Outcome::Committed));
    shared.history.write(Event::Spending { call, outcome });
    if !committed {
        link.roll_back().await;
    }
}

async fn move_coins(shared: &Shared, link: &mut Link, spender: usize) -> Result<(), Failure> {
    let level = Level::ALL[random_range(0..Level::ALL.len())];
    link.query(&format!("BEGIN ISOLATION LEVEL {}", level.sql())).await?;
    let (first, coins) =
        (random_range(0..PURSES - 1), random_range(-OPENING_COINS..=OPENING_COINS) / 2);
    for (purse, coins) in [(first, coins), (random_range(first + 1..PURSES), -coins)] {
        let add = shared.tables.add_coins(spender, purse, coins);
        if random_ratio(1, 10) {
            link.query(&format!("SAVEPOINT s; {add}; ROLLBACK TO s")).await?;
        }
        link.query(&add).await?;
    }
    Ok(())
}

async fn count_coins(shared: &Shared, link: &mut Link) {
    let Some(call) = link.begin().await else { return };
    let rows = link.query(&shared.tables.all_purses()).await;
    let purses = rows.and_then(|rows| parse_purses(&rows).ok_or_else(|| Failure::garbled(rows)));
    let call = link.end(call);
    match purses.map_err(|failure| failure.outcome(false)) {
        Ok(purses) => shared.history.write(Event::Purses { call, purses }),
        Err(Outcome::Error(error)) => shared.history.write(Event::Refusal { call, error }),
        Err(_) => {}
    }
}
