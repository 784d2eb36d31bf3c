//! Which of the users' types and functions some SQL relies on. No lock guards those.

use ledgerline_catalog::{FIRST_USER_OID, Oid};
use ledgerline_value::Type;
use rustc_hash::FxHashSet;

#[derive(Clone, Default)]
pub struct Definitions(FxHashSet<Oid>);

impl Definitions {
    /// Says whether it is new.
    pub fn add(&mut self, oid: Oid) -> bool {
        oid >= FIRST_USER_OID && self.0.insert(oid)
    }

    /// Adds the types that it is made of too.
    pub fn add_type(&mut self, ty: &Type) {
        ty.any_part(&mut |part| {
            self.add(part.oid());
            false
        });
    }

    pub fn add_all(&mut self, more: &Definitions) {
        self.0.extend(&more.0);
    }

    pub fn oids(&self) -> impl Iterator<Item = Oid> {
        self.0.iter().copied()
    }
}
