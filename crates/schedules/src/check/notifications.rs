//! A listener hears exactly the notifications that were committed, in the order of their commits.

use super::Violation;
use crate::features::notification;
use crate::history::{History, Operation};

/// `heard` has the payloads as they came, each of which is the label of the action that sent it.
pub fn check(history: &History, heard: &[String]) -> Option<Violation> {
    let mut committed: Vec<&Operation> = (history.operations.iter())
        .filter(|it| it.action.sql == notification(it.action.label) && history.is_acknowledged(it))
        .collect();
    let label = |operation: &Operation| operation.action.label.to_string();
    committed.sort_by_key(|it| heard.iter().position(|payload| *payload == label(it)));
    let expected: Vec<String> = committed.iter().map(|it| label(it)).collect();
    if expected != heard {
        let detail = format!("the notifications {expected:?}, and not {heard:?}");
        return Some(Violation::new("notifications-differ", detail));
    }
    let must_precede = |first: &Operation, second: &Operation| {
        if first.transaction == second.transaction {
            return first.position < second.position;
        }
        history.transaction(first).ended.last < history.transaction(second).ended.first
    };
    committed.iter().enumerate().find_map(|(at, early)| {
        let late = committed[at + 1..].iter().find(|late| must_precede(late, early))?;
        let detail = format!("notification {} before {}", label(late), label(early));
        Some(Violation::new("notifications-out-of-order", detail))
    })
}
