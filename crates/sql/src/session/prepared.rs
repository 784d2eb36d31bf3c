//! A session's prepared statements, and which of them have changed since its gateway was told.

use std::ops::Deref;

use ledgerline_log::prefetch::WorkingSet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::requests::Prepared;

/// It can be read as a map, and changed only through the methods that keep count.
#[derive(Default)]
pub(crate) struct PreparedStatements {
    by_name: FxHashMap<String, Prepared>,
    /// This is `None` unless a gateway carries the session.
    changes: Option<Box<Changes>>,
}

/// The unnamed statement is left out, since it changes with most requests.
#[derive(Default)]
pub(super) struct Changes {
    /// The names of statements that the gateway knows, and that are gone. Some may be in `added` too.
    pub removed: Vec<String>,
    pub added: FxHashSet<String>,
}

impl PreparedStatements {
    pub fn insert(&mut self, name: String, prepared: Prepared) {
        if let Some(changes) = self.changes.as_mut().filter(|_| !name.is_empty()) {
            changes.added.insert(name.clone());
        }
        self.by_name.insert(name, prepared);
    }

    #[inline]
    pub fn remove(&mut self, name: &str) {
        if self.by_name.remove(name).is_some()
            && let Some(changes) = self.changes.as_mut().filter(|_| !name.is_empty())
            && !changes.added.remove(name)
        {
            changes.removed.push(name.to_owned());
        }
    }

    pub fn remove_named(&mut self) {
        for name in Vec::from_iter(self.by_name.keys().filter(|name| !name.is_empty()).cloned()) {
            self.remove(&name);
        }
    }

    /// Gives a statement in order to compile it again, which changes nothing that its client knows.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut Prepared> {
        self.by_name.get_mut(name)
    }

    pub(super) fn add_working_set(&self, set: &mut WorkingSet) {
        set.add(self);
        if let Some(changes) = &self.changes {
            set.add(&**changes);
        }
    }

    pub(super) fn start_counting_changes(&mut self) {
        self.changes = Some(Box::default());
    }

    #[inline]
    pub(super) fn take_changes(&mut self) -> Option<Changes> {
        let changes = self.changes.as_deref_mut()?;
        let is_empty = changes.removed.is_empty() && changes.added.is_empty();
        (!is_empty).then(|| std::mem::take(changes))
    }
}

impl Deref for PreparedStatements {
    type Target = FxHashMap<String, Prepared>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.by_name
    }
}
