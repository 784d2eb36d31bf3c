#![allow(unused)]
use crate::{Context, Result, Value};
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aggregate;
impl Aggregate {
    pub fn start(self) -> Accumulator {
        todo!()
    }
}
/// One group's running state: four words, with no allocation for count, sum, min and max.
#[derive(Clone, Debug)]
pub struct Accumulator;
impl Accumulator {
    /// `count(*)` is the `count` with no parameters.
    pub fn update(&mut self, context: &Context, args: &[Value]) -> Result<()> {
        todo!()
    }
    /// May be called between updates, as a window does.
    pub fn finish(&self, context: &Context) -> Result<Value> {
        todo!()
    }
    pub fn heap_bytes(&self) -> usize {
        todo!()
    }
}
