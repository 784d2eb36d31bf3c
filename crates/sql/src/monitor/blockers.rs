//! Finding the transactions that others wait behind, from a sample of the lock waits each second.

use std::cell::RefCell;
use std::cmp::Reverse;

use ledgerline_catalog::Catalog;
use ledgerline_engine::LockWait;
use ledgerline_value::datetime;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::locks::{Tables, lock_type};
use super::log::log_left_out;
use super::text::{for_log, normalize, shorten};
use crate::session::backend::Activity;
use crate::session::{SESSION_LOG, SharedState};

/// A transaction stalls the node once this many sessions have waited behind it in this many samples.
/// The length of each wait does not count, since clients with a `lock_timeout` never wait long.
const STALLED_SESSIONS: usize = 3;
const STALLED_SAMPLES: u32 = 3;
/// Bound the size of a node's report, and the lines that one sample logs.
const MAX_BLOCKERS: usize = 5;
const MAX_WAITERS: usize = 5;
const MAX_LOGGED_WAITS: usize = 20;

/// A session that waits for no lock itself, and that others wait behind. Statements have no constants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blocker {
    pub pid: i32,
    pub user: String,
    pub database: String,
    pub application: String,
    /// As in `pg_stat_activity`.
    pub state: String,
    /// What it is running, or ran last.
    pub statement: String,
    /// Absent if it is in no transaction, and holds an advisory lock.
    pub transaction_seconds: Option<u64>,
    /// How many sessions wait for it, directly or behind others.
    pub waiting: usize,
    /// Whether so many have waited for so long that somebody should act.
    pub is_stalling: bool,
    /// Those that have waited longest.
    pub waiters: Vec<Waiter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub pid: i32,
    /// The session that is directly in its way.
    pub behind: i32,
    pub lock: String,
    pub seconds: u64,
    pub statement: String,
}

/// What is remembered from one sample to the next.
#[derive(Default)]
pub(super) struct Watch {
    /// For each blocker, by its pid and its transaction's start: in how many samples many waited.
    crowded_samples: FxHashMap<(i32, Option<i64>), u32>,
    /// The waits that have been logged, by pid and serial.
    logged: FxHashSet<(i32, u64)>,
}

struct Sample<'a> {
    node: &'a SharedState,
    /// Any database's, for the names of roles and databases.
    catalog: &'a Catalog,
    tables: RefCell<Tables>,
}

impl Watch {
    /// Logs the waits that have grown long, and gives the blockers that the last sample had too.
    pub fn sample(&mut self, node: &SharedState, catalog: &Catalog) -> Vec<Blocker> {
        let mut waits = node.engine.lock_waits();
        waits.sort_by_key(|wait| Reverse(wait.waited));
        let sample = Sample { node, catalog, tables: RefCell::default() };
        self.log_long_waits(&sample, &waits);

        // A transaction is remembered until it ends, since its waiters may come and go.
        self.crowded_samples.retain(|&(pid, started), _| {
            let is_same = sample.activity(pid).is_some_and(|it| it.transaction_started == started);
            is_same && (started.is_some() || waits.iter().any(|wait| wait.blocker == pid))
        });
        let mut found = Vec::new();
        for (pid, waits) in by_root(&waits) {
            let Some(activity) = sample.activity(pid) else { continue };
            let key = (pid, activity.transaction_started);
            let is_known = self.crowded_samples.contains_key(&key);
            // Programs elect a leader by waiting for a session's advisory lock, for as long as it lives.
            let is_crowded =
                waits.iter().filter(|it| !it.is_for_session).count() >= STALLED_SESSIONS;
            let samples = self.crowded_samples.entry(key).or_default();
            *samples += u32::from(is_crowded);
            found.extend(is_known.then_some((*samples >= STALLED_SAMPLES, pid, activity, waits)));
        }
        found
            .sort_by_key(|(is_stalling, pid, _, waits)| (!is_stalling, Reverse(waits.len()), *pid));
        found.truncate(MAX_BLOCKERS);
        let describe = |(is_stalling, pid, activity, waits): (_, _, _, Vec<_>)| {
            sample.blocker(pid, &activity, &waits, is_stalling)
        };
        found.into_iter().map(describe).collect()
    }

    fn log_long_waits(&mut self, sample: &Sample<'_>, waits: &[LockWait]) {
        let logged_before = std::mem::take(&mut self.logged);
        let mut due = 0;
        for wait in waits {
            let is_due =
                |it: &Activity| it.logs_waits_after.is_some_and(|after| wait.waited >= after);
            let Some(waiter) = sample.activity(wait.client).filter(is_due) else { continue };
            self.logged.insert((wait.client, wait.serial));
            if logged_before.contains(&(wait.client, wait.serial)) {
                continue;
            }
            due += 1;
            if due <= MAX_LOGGED_WAITS {
                let blocker = sample.activity(wait.blocker).unwrap_or_default();
                tracing::info!(
                    target: SESSION_LOG,
                    pid = wait.client,
                    user = sample.user(&waiter),
                    database = sample.database(&waiter),
                    lock = sample.lock(wait),
                    waited_ms = wait.waited.as_millis() as u64,
                    statement = waiter.query.as_deref().map(for_log),
                    blocker = wait.blocker,
                    blocker_state = blocker.state,
                    blocker_statement = blocker.parsed_query().map(for_log),
                    "a statement is waiting for a lock"
                );
            }
        }
        log_left_out(due.saturating_sub(MAX_LOGGED_WAITS) as u64, "lock waits");
    }
}

/// Groups the waits by the session at the end of their chain, and keeps their order. Those that lead
/// into a cycle are left out, since the search for deadlocks is about to end it.
fn by_root(waits: &[LockWait]) -> FxHashMap<i32, Vec<&LockWait>> {
    let blockers = FxHashMap::from_iter(waits.iter().map(|wait| (wait.client, wait.blocker)));
    let mut roots = FxHashMap::<i32, Option<i32>>::default();
    let mut groups = FxHashMap::<i32, Vec<_>>::default();
    for wait in waits {
        let (mut at, mut path) = (wait.client, Vec::new());
        let root = loop {
            let Some(&next) = blockers.get(&at) else { break Some(at) };
            if let Some(&known) = roots.get(&at) {
                break known;
            }
            roots.insert(at, None);
            path.push(std::mem::replace(&mut at, next));
        };
        roots.extend(path.into_iter().map(|pid| (pid, root)));
        if let Some(root) = root {
            groups.entry(root).or_default().push(wait);
        }
    }
    groups
}

impl Sample<'_> {
    fn activity(&self, pid: i32) -> Option<Activity> {
        Some(self.node.backend(pid)?.activity.lock().clone())
    }

    fn user(&self, activity: &Activity) -> &str {
        self.catalog.role(activity.role).map_or("", |role| &role.name)
    }

    fn database(&self, activity: &Activity) -> &str {
        self.catalog.database_with(activity.database).map_or("", |database| &database.name)
    }

    fn lock(&self, wait: &LockWait) -> String {
        let database = self.node.backend(wait.client).map(|it| it.database()).unwrap_or_default();
        let table = self.tables.borrow_mut().of_lock(self.node, database, wait.name, wait.tree);
        let catalog = self.node.catalogs_of(database).newest_cached().unwrap_or_default();
        match (table.and_then(|oid| catalog.relation(oid)), wait.name) {
            (Some(table), None) => format!("a row of {}", table.name),
            (Some(table), Some(_)) => format!("{:?}Lock on {}", wait.mode, table.name),
            (None, name) => format!("{:?}Lock of type {}", wait.mode, lock_type(name)),
        }
    }

    fn blocker(
        &self,
        pid: i32,
        activity: &Activity,
        waits: &[&LockWait],
        is_stalling: bool,
    ) -> Blocker {
        let statement = |it: &Activity| normalize(it.parsed_query().unwrap_or_default()).0;
        let waiter = |wait: &&LockWait| Waiter {
            pid: wait.client,
            behind: wait.blocker,
            lock: self.lock(wait),
            seconds: wait.waited.as_secs(),
            statement: statement(&self.activity(wait.client).unwrap_or_default()),
        };
        let age = |started: i64| (datetime::now() - started).max(0) as u64 / 1_000_000;
        Blocker {
            pid,
            user: self.user(activity).to_owned(),
            database: self.database(activity).to_owned(),
            application: shorten(activity.application.for_others()).to_owned(),
            state: activity.state.to_owned(),
            statement: statement(activity),
            transaction_seconds: activity.transaction_started.map(age),
            waiting: waits.len(),
            is_stalling,
            waiters: waits.iter().take(MAX_WAITERS).map(waiter).collect(),
        }
    }
}

impl Activity {
    /// Its text, unless that has failed. A password in a text that does not parse may be no constant.
    fn parsed_query(&self) -> Option<&str> {
        self.query.as_deref().filter(|_| !self.has_failed)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_engine::LockMode;

    use super::*;

    #[test]
    fn chains_of_waits_end_at_their_root_and_cycles_at_none() {
        let wait = |(client, blocker)| LockWait {
            client,
            serial: 0,
            blocker,
            name: None,
            tree: None,
            mode: LockMode::Exclusive,
            is_for_session: false,
            waited: Default::default(),
        };
        let waits = [(4, 3), (2, 1), (3, 2), (5, 6), (6, 7), (7, 6), (9, 8)].map(wait);
        let groups = by_root(&waits);
        let clients = |root| Vec::from_iter(groups[&root].iter().map(|wait| wait.client));
        assert_eq!((groups.len(), clients(1), clients(8)), (2, vec![4, 2, 3], vec![9]));
    }
}
