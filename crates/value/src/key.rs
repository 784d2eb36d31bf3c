#![allow(unused)]
use crate::{Result, Type, Value};
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
}
impl Order {
    pub const ASC: Order = Order { descending: false, nulls_first: false };
    pub const DESC: Order = Order { descending: true, nulls_first: true };
}
/// Appends one column. Bytes order as values do, equal values give equal bytes, and no encoding is a
/// prefix of another. No column starts with 0xff, so `prefix + [0xff]` is above all keys with that prefix.
pub fn encode(out: &mut Vec<u8>, value: &Value, order: Order) {
    todo!()
}
/// Appends a bound that is above (or, if nulls come last, below) nulls and beside every other value: where a range scan that excludes nulls begins or ends.
pub fn encode_null_boundary(out: &mut Vec<u8>, order: Order) {
    todo!()
}
/// Whether [`decode`] gives the value back exactly, so that a row need not repeat the column.
pub fn is_exact(ty: &Type) -> bool {
    todo!()
}
/// Takes one column of an exact type off the front.
pub fn decode(input: &mut &[u8], ty: &Type, order: Order) -> Result<Value> {
    todo!()
}
/// Passes over one column of any type.
pub fn skip(input: &mut &[u8], order: Order) -> Result<()> {
    todo!()
}
