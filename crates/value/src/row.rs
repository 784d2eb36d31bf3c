#![allow(unused)]
use crate::{Result, Type, Value};
/// Appends one column. A row is its columns one after another, with no header, so input that is
/// empty before a column means that the column was added after the row was written.
pub fn encode(out: &mut Vec<u8>, value: &Value) {
    todo!()
}
/// Takes one column off the front.
pub fn decode(input: &mut &[u8], ty: &Type) -> Result<Value> {
    todo!()
}
/// Passes over one column of any type, and returns its bytes (to copy it into a changed row).
pub fn skip<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    todo!()
}
/// Like [`encode`], but [`decode_untyped`] needs no type: for spill files and stored constants.
pub fn encode_untyped(out: &mut Vec<u8>, value: &Value) {
    todo!()
}
pub fn decode_untyped(input: &mut &[u8]) -> Result<Value> {
    todo!()
}
