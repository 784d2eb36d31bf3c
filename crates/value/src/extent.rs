//! The bound on arrays and records.
//!
//! Their items are shared, so one that is small in memory can be far too large or too deep to
//! print, compare, store or drop, and none of those can stop half-way. So it is never built.

use crate::value::check_size;
use crate::{Result, Value};

/// About how long the text of some items is at worst. Each level of nesting may double every
/// quote inside it, so this bounds depth as well.
#[derive(Default)]
pub(crate) struct Extent(pub usize);

impl Extent {
    pub fn of(items: &[Value]) -> Result<Extent> {
        let mut extent = Extent::default();
        items.iter().try_for_each(|item| extent.add(item)).map(|()| extent)
    }

    #[inline]
    pub fn add(&mut self, item: &Value) -> Result<()> {
        self.add_nested(item, 0)
    }

    fn add_nested(&mut self, item: &Value, depth: u32) -> Result<()> {
        let (bytes, inner) = match item {
            Value::Array(array) => (0, array.items()),
            Value::Record(record) => (0, &record.values[..]),
            _ => (item.as_str().map_or_else(|| item.heap_bytes(), str::len), &[][..]),
        };
        self.0 += (bytes + 2) << depth;
        check_size(self.0)?;
        inner.iter().try_for_each(|item| self.add_nested(item, depth + 1))
    }
}

impl Value {
    /// Checks the limits on an array or a record that was built out of other values.
    pub fn bounded(self) -> Result<Value> {
        match &self {
            Value::Array(array) => Extent::of(array.items())?,
            Value::Record(record) => Extent::of(&record.values)?,
            _ => return Ok(self),
        };
        Ok(self)
    }
}
