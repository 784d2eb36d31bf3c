//! What the database nodes say of their sessions, put together.

use ledgerline_server::{Blocker, TopStatement};
use serde::Serialize;

use super::render::{count, span};
use super::{DbReport, Problem};

const SHOWN_STATEMENTS: usize = 10;
/// How much of a statement a problem quotes. `blockers` has more of it.
const QUOTED_BYTES: usize = 200;

#[derive(Clone, Serialize)]
pub struct OnNode<T> {
    node: String,
    #[serde(flatten)]
    item: T,
}

fn on_node<T: Clone>(db: &DbReport, items: &[T]) -> Vec<OnNode<T>> {
    items.iter().map(|item| OnNode { node: db.volume.name.clone(), item: item.clone() }).collect()
}

pub(super) fn blockers(databases: &[&DbReport]) -> Vec<OnNode<Blocker>> {
    databases.iter().flat_map(|db| on_node(db, &db.blockers)).collect()
}

pub(super) fn top_statements(databases: &[&DbReport]) -> Vec<OnNode<TopStatement>> {
    let of_node = |db: &&DbReport| Some(on_node(db, &db.overview.as_ref()?.statements));
    let mut all = Vec::from_iter(databases.iter().filter_map(of_node).flatten());
    all.sort_by(|a, b| b.item.total_ms.total_cmp(&a.item.total_ms));
    all.truncate(SHOWN_STATEMENTS);
    all
}

pub(super) fn stall(OnNode { node, item: blocker }: &OnNode<Blocker>) -> Option<Problem> {
    let Blocker { pid, user, state, statement, .. } = blocker;
    let lock = &blocker.waiters.first().filter(|_| blocker.is_stalling)?.lock;
    let waiting = count(blocker.waiting, "session");
    let age = blocker.transaction_seconds.map(|age| format!(", begun {} ago", span(age)));
    let age = age.unwrap_or_default();
    let statement = &statement[..statement.floor_char_boundary(QUOTED_BYTES)];
    let what = format!(
        "Process {pid} on {node} ({user}, {state}{age}) keeps {waiting} waiting, the first for \
         {lock}. Its last statement: {statement}"
    );
    Some(Problem {
        // A client chose the names, and must not be able to send codes to the operator's terminal.
        what: what.replace(char::is_control, " "),
        remedy: format!(
            "`SELECT pg_terminate_backend({pid})` on {node} ends it, and rolls its transaction \
             back. See SessionsStalled in the runbook."
        ),
    })
}
