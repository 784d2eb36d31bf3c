//! Finding objects for DDL whose snapshot is older than the newest catalog.
//!
//! Above READ COMMITTED a statement has its snapshot's objects, where PostgreSQL's has the newest.
//! Claims catch a change to anything that the statement saves or erases. They do not cover what it
//! leaves alone, because `IF EXISTS` did not find it, say, or `ALL TABLES` did not list it.

use std::sync::Arc;

use ledgerline_catalog::{Object, Relation, altered_concurrently};
use ledgerline_value::Result;

use super::syntax::Name;
use crate::Context;

impl Context {
    /// Runs `find`, which decides what a statement acts on. Fails with 40001 if it would give
    /// another answer in the newest catalog.
    pub(super) fn look_up<T: PartialEq>(
        &mut self,
        find: impl Fn(&Context) -> Result<T>,
    ) -> Result<T> {
        let found = find(self);
        let Some(newest) = self.catalog.newest_with_changes() else { return found };
        let in_newest = self.with_catalog(newest, find);
        let is_same = match (&found, &in_newest) {
            (Ok(found), Ok(in_newest)) => found == in_newest,
            (Err(error), Err(in_newest)) => error.state == in_newest.state,
            _ => false,
        };
        if is_same { found } else { Err(altered_concurrently()) }
    }

    /// Runs [`Context::find_relation`] as a [`Context::look_up`].
    pub(super) fn look_up_relation(&mut self, name: Name) -> Result<Arc<Relation>> {
        self.look_up(|cx| Ok(cx.find_relation(name)?.oid))?;
        self.find_relation(name)
    }

    /// Makes a [`Context::look_up`] of several objects. Which they are counts, and not their
    /// definitions.
    pub(super) fn look_up_objects(
        &mut self,
        find: impl Fn(&Context) -> Result<Vec<Object>>,
    ) -> Result<Vec<Object>> {
        self.look_up(|cx| Ok(find(cx)?.iter().map(Object::oid).collect::<Vec<_>>()))?;
        find(self)
    }

    /// Whether a statement should go on to create an object. `check_free` fails if its name is taken.
    pub(super) fn should_create(
        &mut self,
        if_not_exists: bool,
        check_free: impl Fn(&Context) -> Result<()>,
    ) -> Result<bool> {
        let free = self.look_up(check_free);
        Ok(self.or_skip(if_not_exists, free)?.is_some())
    }
}
