//! Polymorphic functions. A call gets a copy of the function with its own types in place of `anyelement`
//! and its kin, so nothing that runs a function meets a polymorphic type. A call with text that is collated C gets
//! a copy too, since the body's variables take that collation.

use std::sync::Arc;

use ledgerline_value::{Result, Type, TypeBindings};

use crate::{Catalog, Collation, Function};

/// Marks such a copy, which is never stored.
#[derive(Clone, Debug, PartialEq)]
pub struct Instance {
    pub declared: Arc<Function>,
    /// Tells it from the function's copies for other types.
    pub key: Arc<str>,
    /// The collation that the call gives the routine's variables. `None` leaves each that of its type.
    pub collation: Option<Collation>,
}

impl Function {
    pub fn is_polymorphic(&self) -> bool {
        self.inputs().any(|input| input.ty.is_polymorphic())
    }

    /// Whether both are one function, for the same types if it is polymorphic.
    pub fn is_same_instance(&self, other: &Function) -> bool {
        let [a, b] = [self, other].map(|it| (it.oid, it.instance.as_ref().map(|it| &it.key)));
        a == b
    }

    pub fn instantiate(self: &Arc<Function>, bindings: &TypeBindings) -> Result<Function> {
        let (mut copy, mut key) = (Function::clone(self), String::new());
        for ty in copy.types_mut() {
            *ty = bindings.substitute(ty)?;
            // Anonymous records share one oid, whatever their fields.
            key += &match ty.element().unwrap_or(ty).oid() == Type::Record.oid() {
                true => format!("{ty:?} "),
                false => format!("{} ", ty.oid()),
            };
        }
        copy.instance = Some(Instance {
            declared: self.clone(),
            key: key.into(),
            collation: Some(Collation::Default),
        });
        Ok(copy)
    }

    /// Returns the copy, of a function or of its instance, for a call with this collation.
    pub fn collated(self: &Arc<Function>, collation: Option<Collation>) -> Function {
        let (declared, key) = match &self.instance {
            Some(instance) => (instance.declared.clone(), &*instance.key),
            None => (self.clone(), ""),
        };
        let instance = Instance { declared, key: format!("{key}{collation:?}").into(), collation };
        Function { instance: Some(instance), ..Function::clone(self) }
    }
}

impl Catalog {
    /// Whether a function is as this catalog defines it. An instance's types must be so too.
    pub fn has_current(&self, function: &Function) -> bool {
        let known = self.function(function.oid);
        match &function.instance {
            None => known.is_some_and(|known| **known == *function),
            Some(instance) => {
                known == Some(&instance.declared)
                    && function.types().all(|ty| self.has_current_type(ty))
            }
        }
    }

    fn has_current_type(&self, ty: &Type) -> bool {
        match (ty, &*self.renewed(ty)) {
            (Type::Array(element), _) => self.has_current_type(element),
            (Type::Enum(held), Type::Enum(now)) => {
                held.labels.iter().map(|it| &it.name).eq(now.labels.iter().map(|it| &it.name))
            }
            (Type::Composite(held), Type::Composite(now)) => {
                held.fields == now.fields
                    && held.fields.iter().zip(&*now.fields).all(|(a, b)| {
                        (a.full_type(), a.column) == (b.full_type(), b.column)
                            && self.has_current_type(&a.ty)
                    })
            }
            _ => true,
        }
    }
}
