//! SERIALIZABLE transactions give the same answers when they are run again one at a time.
//!
//! The replay leaves out everything that was undone, so it also shows that undone work left no trace.

use anyhow::Result;

use super::Violation;
use crate::action::Effect;
use crate::history::{History, Operation};
use crate::run::Runner;
use crate::schedule::Level;

const RULE: &str = "no-serial-order";

/// Bounds the search. Nearly always the first order that is tried is the right one.
const MAX_REPLAYS: usize = 2000;

/// The acknowledged work of one transaction.
struct Unit<'a> {
    session: usize,
    /// Where it most likely belongs: a writer at its commit, and a reader at its snapshot.
    likely_round: usize,
    operations: Vec<&'a Operation<'a>>,
}

/// A function's new body is used at once by transactions that are under way, here as in PostgreSQL,
/// so a schedule that replaces one in the middle of another transaction need have no serial order.
pub fn applies(history: &History) -> bool {
    let last = history.transactions.len() - 1;
    let mut kept = history.operations.iter().filter(|it| history.is_acknowledged(it));
    kept.all(|operation| {
        let transaction = history.transaction(operation);
        let overlaps = history.transactions.iter().any(|other| {
            other.session != transaction.session
                && other.began <= transaction.ended.last
                && other.ended.last >= transaction.began
        });
        let is_isolated = transaction.level == Level::Serializable
            && operation.action.effect != Effect::ReplacesFunction;
        is_isolated || !overlaps || operation.transaction == last
    })
}

pub async fn check(runner: &mut Runner, history: &History<'_>) -> Result<Option<Violation>> {
    let mut units = units(history);
    units.sort_by_key(|unit| unit.likely_round);
    let mut order: Vec<usize> = (0..units.len()).collect();
    let mut first_difference = None;
    for _ in 0..MAX_REPLAYS {
        let Some((failed, difference)) = replay(runner, &units, &order).await? else {
            return Ok(None);
        };
        let first = first_difference.get_or_insert(difference);
        if !next_order(&mut order, failed, &units) {
            return Ok(Some(Violation::new(RULE, first.clone())));
        }
    }
    let caveat = format!("only the first {MAX_REPLAYS} orders were tried");
    Ok(first_difference.map(|first| Violation::new(RULE, format!("{first} ({caveat})"))))
}

fn units<'a>(history: &'a History) -> Vec<Unit<'a>> {
    // A rollback does not move a cursor back, so an undone `FETCH` shows in later ones. The replay
    // then does without cursors.
    let cursors_moved = history.operations.iter().any(|operation| {
        matches!(operation.action.effect, Effect::Fetches(_)) && !history.is_acknowledged(operation)
    });
    let mut units = Vec::new();
    for (at, transaction) in history.transactions.iter().enumerate() {
        let operations = history.operations.iter().filter(|it| {
            it.transaction == at
                && history.is_acknowledged(it)
                && it.action.replayed
                && !(cursors_moved
                    && matches!(it.action.effect, Effect::OpensCursor | Effect::Fetches(_)))
        });
        let operations: Vec<_> = operations.collect();
        let Some(first) = operations.first() else { continue };
        let writes = operations.iter().any(|it| match it.action.effect {
            Effect::Writes(..) | Effect::Deletes(..) => !it.rows.is_empty(),
            Effect::Adds { .. } => true,
            _ => it.action.is_ddl(),
        });
        // Whoever waited for a commit is answered in the same round, and comes after it.
        let likely_round = if writes {
            2 * transaction.ended.last
                + usize::from(transaction.ended.first < transaction.ended.last)
        } else {
            2 * transaction.first_query.unwrap_or(first.ran.first)
        };
        units.push(Unit { session: transaction.session, likely_round, operations });
    }
    units
}

/// Returns the position in `order` of the first transaction that answers differently, and how.
async fn replay(
    runner: &mut Runner,
    units: &[Unit<'_>],
    order: &[usize],
) -> Result<Option<(usize, String)>> {
    runner.reset().await?;
    for (position, &unit) in order.iter().enumerate() {
        let operations = &units[unit].operations;
        let statements: Vec<&str> = operations.iter().map(|it| &*it.action.sql).collect();
        let answer = runner.ask(&format!("begin; {}; commit", statements.join("; "))).await?;
        if let Some(error) = answer.error {
            return Ok(Some((position, format!("{error}, when run serially"))));
        }
        let queries = operations.iter().filter(|it| it.action.returns_rows());
        if let Some((query, rows)) =
            queries.zip(&answer.results).find(|(it, rows)| it.result != **rows)
        {
            return Ok(Some((
                position,
                format!("{rows:?}, when run serially: {}", query.action.sql),
            )));
        }
    }
    Ok(None)
}

/// Moves to the next order that differs at or before `failed`, keeps each session's transactions in
/// sequence, and ends with the final read. Tells whether there is one.
fn next_order(order: &mut [usize], failed: usize, units: &[Unit]) -> bool {
    let movable = order.len() - 1;
    for position in (0..movable.min(failed + 1)).rev() {
        let rest = &mut order[position..movable];
        let tried = rest[0];
        rest.sort_unstable();
        let is_next_of_session =
            |at: usize| rest[..at].iter().all(|&it| units[it].session != units[rest[at]].session);
        if let Some(at) = (0..rest.len()).find(|&at| rest[at] > tried && is_next_of_session(at)) {
            rest[..=at].rotate_right(1);
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::Action;
    use crate::run::{Answer, Request};
    use crate::schedule::{Block, CAUGHT, Command, Handler, Step};

    fn actions(effect: Effect) -> Vec<Action> {
        vec![Action { label: 1, sql: String::new(), effect, restricted: false, replayed: true }]
    }

    /// A reader that is placed after a dozen writers that it did not see is out of the search's reach.
    #[test]
    fn a_reader_is_placed_at_a_snapshot_that_undone_work_took() {
        let undone = Block { actions: actions(Effect::Shows), handler: Handler::CatchesOwnError };
        let steps = [
            (0, Command::Begin(Level::Serializable), None),
            (0, Command::Do(vec![undone]), Some(format!("{CAUGHT} 0 P0001"))),
            (1, Command::Statements(actions(Effect::Defines)), None),
            (0, Command::Statements(actions(Effect::Shows)), None),
            (0, Command::Commit, None),
        ];
        let mut requests = Vec::new();
        for (round, (session, command, notice)) in steps.into_iter().enumerate() {
            let answer = Answer { notices: notice.into_iter().collect(), ..Answer::default() };
            let step = Step { session, command };
            requests.push(Request { step, sent: round, answered: round, answer });
        }

        let history = History::new(&requests).unwrap();
        let [reader, writer] = &units(&history)[..] else { panic!("two transactions ran") };
        assert!(reader.likely_round < writer.likely_round);
    }
}
