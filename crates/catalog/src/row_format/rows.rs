//! A batch of rows.

use ledgerline_log::prefetch::WorkingSet;
use ledgerline_value::Value;

/// Rows of one width, end to end in one buffer. Reusing it makes small results free of allocation.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    values: Vec<Value>,
    /// The number of rows, which is kept apart from `values` because a row may have no columns.
    len: usize,
    width: usize,
    /// What the rows added since it was last empty hold beyond their own words.
    heap_bytes: usize,
}

impl Rows {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn clear(&mut self) {
        self.values.clear();
        self.len = 0;
        self.heap_bytes = 0;
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add_buffer(&self.values, self.values.capacity().min(1));
    }

    /// Returns about how much memory the rows take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.values[..]) + self.heap_bytes
    }

    /// Whether a batch that may have `want` rows can take another. Large values make for few rows.
    #[inline]
    pub fn has_room(&self, want: usize) -> bool {
        const BATCH_BYTES: usize = 1 << 20;
        self.len < want && self.heap_bytes < BATCH_BYTES
    }

    #[inline]
    pub fn row(&self, index: usize) -> &[Value] {
        &self.values[index * self.width..][..self.width]
    }

    #[inline]
    pub fn row_mut(&mut self, index: usize) -> &mut [Value] {
        &mut self.values[index * self.width..][..self.width]
    }

    /// Moves a row's values out, and leaves nulls.
    #[inline]
    pub fn take_row(&mut self, index: usize) -> impl Iterator<Item = Value> {
        self.row_mut(index).iter_mut().map(std::mem::take)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[Value]> {
        (0..self.len).map(|index| self.row(index))
    }

    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) {
        self.values.extend(row);
        self.end_row();
    }

    /// Adds a value to the row that [`Rows::end_row`] will complete.
    #[inline]
    pub fn push_value(&mut self, value: Value) {
        self.values.push(value);
    }

    #[inline]
    pub fn end_row(&mut self) {
        if self.len == 0 {
            self.width = self.values.len();
        }
        self.len += 1;
        assert_eq!(self.values.len(), self.len * self.width, "rows of differing widths");
        let others = self.last().iter().filter(|value| !matches!(value, Value::Int(_)));
        self.heap_bytes += others.map(Value::heap_bytes).sum::<usize>();
    }

    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        self.values.truncate(self.len * self.width);
        if self.len == 0 {
            self.heap_bytes = 0;
        }
    }

    /// Moves all of `other`'s rows to the end.
    pub fn append(&mut self, other: &mut Rows) {
        if self.is_empty() {
            std::mem::swap(self, other);
        } else {
            self.values.append(&mut other.values);
            self.len += other.len;
            self.heap_bytes += other.heap_bytes;
        }
        other.clear();
    }

    /// Moves a row towards the front, for filtering in place.
    #[inline]
    pub fn move_row(&mut self, from: usize, to: usize) {
        if from != to {
            let (front, back) = self.values.split_at_mut(from * self.width);
            front[to * self.width..][..self.width].swap_with_slice(&mut back[..self.width]);
        }
    }

    #[inline]
    pub fn last(&self) -> &[Value] {
        self.row(self.len - 1)
    }

    #[inline]
    pub fn pop(&mut self) {
        self.truncate(self.len - 1);
    }
}

/// Returns about how much memory a copy of a row takes.
pub fn row_bytes(row: &[Value]) -> usize {
    size_of_val(row) + row.iter().map(Value::heap_bytes).sum::<usize>()
}
