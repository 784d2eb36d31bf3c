//! Which label an enum's literal meant when its statement was prepared.
//!
//! After `'open'` has been renamed, and another label has taken that name, a prepared `DELETE … WHERE state = 'open'`
//! must still delete the rows that it did. Any DDL has us compile it again from its text, so the statement keeps
//! the versions of the enums by which its literals were first read.

use std::sync::Arc;

use ledgerline_value::panics::Mutex;
use ledgerline_value::{CompositeType, EnumType, Field, Result, Type};

use crate::PlanEnv;

pub type Enums = Vec<Arc<EnumType>>;

/// Holds those versions within [`PlanEnv::keeping_labels`].
#[derive(Default)]
pub struct Labels(Mutex<Option<Enums>>);

/// Puts back the enclosing statement's, also if a cancel unwinds the binder.
struct Restore<'a>(&'a Labels, Option<Enums>);

impl Drop for Restore<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = self.1.take();
    }
}

impl PlanEnv<'_> {
    /// Has `compile` read its literals by the `earlier` versions of any enums among them. Also gives the versions
    /// that it has read by.
    pub fn keeping_labels<T>(
        &self,
        earlier: Enums,
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Enums)> {
        let labels = &self.moments.labels;
        let _restore = Restore(labels, labels.0.lock().replace(earlier));
        let compiled = compile()?;
        Ok((compiled, labels.0.lock().take().unwrap_or_default()))
    }

    /// Returns the version of `ty` by which a literal is to be read.
    pub(crate) fn as_first_read(&self, ty: &Type) -> Type {
        match ty {
            Type::Enum(present) => {
                let mut labels = self.moments.labels.0.lock();
                let Some(enums) = &mut *labels else { return ty.clone() };
                let at = enums.iter().position(|known| known.oid == present.oid);
                enums.extend(at.is_none().then(|| present.clone()));
                at.map_or(ty.clone(), |at| Type::Enum(enums[at].clone()))
            }
            Type::Array(element) => self.as_first_read(element).array(),
            Type::Composite(row) => {
                let field = |it: &Field| Field { ty: self.as_first_read(&it.ty), ..it.clone() };
                let fields = row.fields.iter().map(field).collect();
                Type::Composite(Arc::new(CompositeType { fields, name: row.name.clone(), ..**row }))
            }
            _ => ty.clone(),
        }
    }
}
