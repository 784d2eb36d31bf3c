#![allow(unused)]
use crate::{Context, Result, Type, Value};
pub fn parse_text(context: &Context, ty: &Type, text: &str) -> Result<Value> {
    todo!()
}
pub fn parse_binary(context: &Context, ty: &Type, bytes: &[u8]) -> Result<Value> {
    todo!()
}
/// Checks that a client's bytes are UTF-8 without a zero byte (22021).
pub fn check_text(bytes: &[u8]) -> Result<&str> {
    todo!()
}
/// Appends the text form; nothing for a null.
pub fn write_text(context: &Context, value: &Value, out: &mut Vec<u8>) {
    todo!()
}
pub fn to_text(context: &Context, value: &Value) -> String {
    todo!()
}
/// Appends the binary form, without a length; nothing for a null.
pub fn write_binary(ty: &Type, value: &Value, out: &mut Vec<u8>) -> Result<()> {
    todo!()
}
