#![allow(unused)]
use crate::{Result, Type, Value};
pub const NO_TYPMOD: i32 = -1;
impl Type {
    /// Encodes the numbers in `numeric(10, 2)`, as the parser gives them.
    pub fn typmod(&self, modifiers: &[i32]) -> Result<i32> {
        todo!()
    }
    /// `format_type`: `character varying(10)`.
    pub fn with_typmod(&self, typmod: i32) -> String {
        todo!()
    }
}
/// Rounds, pads or refuses. Only an `explicit` cast cuts text short.
pub fn apply_typmod(value: Value, ty: &Type, typmod: i32, explicit: bool) -> Result<Value> {
    todo!()
}
