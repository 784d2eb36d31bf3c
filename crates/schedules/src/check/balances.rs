//! Each balance that a statement shows is within its bounds, and is the sum of the increments that the
//! statement may see.

use std::collections::BTreeMap;

use super::Violation;
use crate::action::{Effect, MOST_BALANCE, OPENING_BALANCE};
use crate::history::{History, Operation, Rounds};
use crate::schedule::Level;

pub fn check(history: &History) -> Option<Violation> {
    let mut readers =
        history.operations.iter().filter(|it| it.action.effect == Effect::ShowsBalances);
    readers.find_map(|reader| reader.result.iter().find_map(|row| check_row(history, reader, row)))
}

fn check_row(history: &History, reader: &Operation, row: &str) -> Option<Violation> {
    let numbers = row.split_once(',').and_then(|(id, n)| id.parse().ok().zip(n.parse().ok()));
    let Some((id, balance)) = numbers else {
        return Some(Violation::new("malformed-row", format!("a balance, not ({row})")));
    };
    if !(0..=MOST_BALANCE).contains(&balance) {
        return Some(Violation::new("balance-out-of-bounds", format!("no ({row})")));
    }
    let possible = possible_balances(history, reader, id);
    let detail = format!("one of {possible:?}, not ({row}), from: {}", reader.action.sql);
    (!possible.contains(&balance)).then(|| Violation::new("increments-do-not-add-up", detail))
}

/// Each transaction that committed while the snapshot may have been taken is in it whole, or not at all.
fn possible_balances(history: &History, reader: &Operation, account: i32) -> Vec<i32> {
    let when = snapshot(history, reader);
    let (mut certain, mut uncertain) = (OPENING_BALANCE, BTreeMap::<usize, i32>::new());
    for writer in &history.operations {
        let Effect::Adds { id, amount } = writer.action.effect else { continue };
        if id.is_some_and(|id| id != account) {
            continue;
        }
        if history.must_see(reader, writer, when) {
            certain += amount;
        } else if history.may_see(reader, writer, when) {
            *uncertain.entry(writer.transaction).or_default() += amount;
        }
    }
    let mut sums = vec![certain];
    for amount in uncertain.into_values() {
        sums.extend(sums.clone().iter().map(|sum| sum + amount));
    }
    sums
}

fn snapshot(history: &History, reader: &Operation) -> Rounds {
    let transaction = history.transaction(reader);
    if transaction.level == Level::ReadCommitted {
        return reader.ran;
    }
    let mut own = history.operations.iter().filter(|it| it.transaction == reader.transaction);
    let first_query = own.find(|it| it.action.uses_balances()).unwrap_or(reader);
    Rounds { first: transaction.began, last: first_query.ran.last }
}
