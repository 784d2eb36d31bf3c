//! `CONNECTION LIMIT`: how many sessions each role and each database has on this node.

use std::collections::hash_map::Entry;

use ledgerline_catalog::{Database, DatabaseId, Oid, Role};
use ledgerline_value::{Result, bail};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Census {
    /// What each session counts against, by its pid.
    sessions: FxHashMap<i32, [Subject; 2]>,
    /// No count is zero.
    counts: FxHashMap<Subject, u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Role(Oid),
    Database(DatabaseId),
}

impl Census {
    pub fn check_room(&self, role: &Role, database: &Database) -> Result<()> {
        let subjects = [Subject::Role(role.oid), Subject::Database(database.id)];
        let is_full = |subject, limit: Option<u32>| {
            let count = self.counts.get(subject).copied().unwrap_or(0);
            !role.superuser && limit.is_some_and(|limit| count >= limit)
        };
        if is_full(&subjects[0], role.connection_limit) {
            bail!(TOO_MANY_CONNECTIONS, "too many connections for role \"{}\"", role.name);
        }
        if is_full(&subjects[1], database.connection_limit) {
            bail!(TOO_MANY_CONNECTIONS, "too many connections for database \"{}\"", database.name);
        }
        Ok(())
    }

    pub fn enter(&mut self, pid: i32, role: &Role, database: &Database) {
        let subjects = [Subject::Role(role.oid), Subject::Database(database.id)];
        self.leave(pid);
        for subject in subjects {
            *self.counts.entry(subject).or_default() += 1;
        }
        self.sessions.insert(pid, subjects);
    }

    pub fn leave(&mut self, pid: i32) {
        for subject in self.sessions.remove(&pid).into_iter().flatten() {
            if let Entry::Occupied(mut count) = self.counts.entry(subject) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}
