//! Which of the users' types and functions some SQL relies on. No lock guards those.

use std::sync::Arc;

use ledgerline_catalog::{FIRST_USER_OID, Oid};
use ledgerline_value::Type;
use rustc_hash::FxHashSet;

#[derive(Clone, Default)]
pub struct Definitions {
    oids: FxHashSet<Oid>,
    /// The names that it calls. A new function could take such a call, even from a built-in.
    called: FxHashSet<Arc<str>>,
}

impl Definitions {
    /// Says whether it is new.
    pub fn add(&mut self, oid: Oid) -> bool {
        oid >= FIRST_USER_OID && self.oids.insert(oid)
    }

    /// Adds the types that it is made of too.
    pub fn add_type(&mut self, ty: &Type) {
        ty.any_part(&mut |part| {
            self.add(part.oid());
            false
        });
    }

    pub fn add_call(&mut self, name: &str) {
        if !self.called.contains(name) {
            self.called.insert(name.into());
        }
    }

    pub fn add_all(&mut self, more: &Definitions) {
        self.oids.extend(&more.oids);
        self.called.extend(more.called.iter().cloned());
    }

    pub fn oids(&self) -> impl Iterator<Item = Oid> {
        self.oids.iter().copied()
    }

    pub fn called(&self) -> &FxHashSet<Arc<str>> {
        &self.called
    }
}
