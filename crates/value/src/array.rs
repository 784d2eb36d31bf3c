//! Arrays: a flat list of items under up to six dimensions.

use std::cmp::Ordering;

use crate::extent::Extent;
use crate::{MAX_VALUE_BYTES, Result, SqlError, Value, bail, error};

pub(crate) const MAX_DIMENSIONS: usize = 6;
pub(crate) const MAX_ITEMS: usize = MAX_VALUE_BYTES / size_of::<Value>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dimension {
    pub lower: i32,
    pub length: i32,
}

impl Dimension {
    pub fn upper(self) -> i32 {
        self.lower + (self.length - 1)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Array {
    /// The array's dimensions, of which there are none exactly if there are no items. Otherwise the
    /// product of their lengths is the number of items.
    dimensions: Vec<Dimension>,
    items: Vec<Value>,
    /// An `int2vector` or `oidvector`, which is written without braces.
    vector: bool,
}

impl Array {
    /// Makes an array of one dimension, numbered from 1.
    pub fn new(items: Vec<Value>) -> Array {
        let only = Dimension { lower: 1, length: items.len() as i32 };
        let dimensions = if items.is_empty() { Vec::new() } else { vec![only] };
        Array { dimensions, items, vector: false }
    }

    /// Returns an `int2vector` or `oidvector`, numbered from 0.
    pub fn vector(items: Vec<Value>) -> Array {
        let mut array = Array::new(items);
        array.vector = true;
        for dimension in &mut array.dimensions {
            dimension.lower = 0;
        }
        array
    }

    pub fn shaped(dimensions: Vec<Dimension>, items: Vec<Value>) -> Result<Array> {
        if Array::count(&dimensions)? != items.len() {
            return Err(ragged());
        }
        Extent::of(&items)?;
        let dimensions = if items.is_empty() { Vec::new() } else { dimensions };
        Ok(Array { dimensions, items, vector: false })
    }

    /// Returns how many items this shape holds, if it is allowed.
    pub(crate) fn count(dimensions: &[Dimension]) -> Result<usize> {
        if dimensions.len() > MAX_DIMENSIONS {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "number of array dimensions ({}) exceeds the maximum allowed ({MAX_DIMENSIONS})",
                dimensions.len()
            );
        }
        dimensions.iter().try_fold(usize::from(!dimensions.is_empty()), |count, dimension| {
            dimension.lower.checked_add(dimension.length).ok_or_else(too_large)?;
            let length = usize::try_from(dimension.length).map_err(|_| too_large())?;
            Some(count * length).filter(|&count| count <= MAX_ITEMS).ok_or_else(too_large)
        })
    }

    /// Builds `ARRAY[a, b]` where `a` and `b` are arrays, or null. The result has one more
    /// dimension.
    pub fn stack(parts: &[Value]) -> Result<Array> {
        let shape = |part| Value::as_array(part).map_or(&[][..], Array::dimensions);
        let inner = parts.first().map_or(&[][..], shape);
        if parts.iter().any(|part| shape(part) != inner) {
            return Err(ragged());
        }
        if inner.is_empty() {
            return Ok(Array::default());
        }
        let dimensions = [&[Dimension { lower: 1, length: parts.len() as i32 }], inner].concat();
        Array::count(&dimensions)?;
        let items = parts.iter().filter_map(Value::as_array).flat_map(Array::items);
        Array::shaped(dimensions, items.cloned().collect())
    }

    pub fn items(&self) -> &[Value] {
        &self.items
    }

    pub fn dimensions(&self) -> &[Dimension] {
        &self.dimensions
    }

    pub fn is_vector(&self) -> bool {
        self.vector
    }

    /// Makes an array of the same shape by applying `change` to each item.
    pub fn map(&self, change: impl FnMut(&Value) -> Result<Value>) -> Result<Array> {
        let mut extent = Extent::default();
        let counted = |item: Result<Value>| item.and_then(|item| extent.add(&item).map(|()| item));
        let items = self.items.iter().map(change).map(counted).collect::<Result<_>>()?;
        Ok(Array { dimensions: self.dimensions.clone(), items, vector: false })
    }

    fn offset(&self, subscripts: &[i64]) -> Option<usize> {
        if subscripts.len() != self.dimensions.len() || self.items.is_empty() {
            return None;
        }
        self.dimensions.iter().zip(subscripts).try_fold(0, |offset, (dimension, subscript)| {
            let index = usize::try_from(subscript.checked_sub(dimension.lower.into())?).ok()?;
            let length = dimension.length as usize;
            (index < length).then(|| offset * length + index)
        })
    }

    /// Returns the element `a[i][j]`, or null if it is outside the bounds.
    pub fn get(&self, subscripts: &[i64]) -> Value {
        self.offset(subscripts).map_or(Value::Null, |offset| self.items[offset].clone())
    }

    /// Returns the slice `a[i:j]`. `None` stands for a bound that is left out.
    pub fn slice(&self, bounds: &[(Option<i64>, Option<i64>)]) -> Array {
        if bounds.len() > self.dimensions.len() || self.items.is_empty() {
            return Array::default();
        }
        let mut dimensions = Vec::new();
        let mut offsets = vec![0];
        for (index, dimension) in self.dimensions.iter().enumerate() {
            let lower = i64::from(dimension.lower);
            let upper = i64::from(dimension.upper());
            let (from, to) = bounds.get(index).copied().unwrap_or_default();
            let from = from.unwrap_or(lower).max(lower);
            let to = to.unwrap_or(upper).min(upper);
            if from > to {
                return Array::default();
            }
            dimensions.push(Dimension { lower: 1, length: (to - from + 1) as i32 });
            let row = |outer| (from..=to).map(move |i| outer * (upper - lower + 1) + i - lower);
            offsets = offsets.into_iter().flat_map(row).collect();
        }
        let items = offsets.into_iter().map(|offset| self.items[offset as usize].clone());
        Array { dimensions, items: items.collect(), vector: false }
    }

    /// Performs the assignment `a[i] := value`. An array of one dimension grows to fit, with nulls
    /// in any gap.
    pub fn set(&mut self, subscripts: &[i64], value: Value) -> Result<()> {
        let dimension = |lower: i64, upper: i64| -> Result<Dimension> {
            let fit = |number| i32::try_from(number).map_err(|_| too_large());
            Ok(Dimension {
                lower: fit(lower)?,
                length: fit(upper.saturating_sub(lower).saturating_add(1))?,
            })
        };
        if self.items.is_empty() {
            let dimensions = subscripts.iter().map(|&at| dimension(at, at));
            *self = Array::shaped(dimensions.collect::<Result<_>>()?, vec![value])?;
            return Ok(());
        }
        if subscripts.len() != self.dimensions.len() {
            bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
        }
        if let (&[old], &[at]) = (&self.dimensions[..], subscripts) {
            let new = dimension(at.min(old.lower.into()), at.max(old.upper().into()))?;
            self.items.resize(Array::count(&[new])?, Value::Null);
            self.items.rotate_right((old.lower - new.lower) as usize);
            self.dimensions[0] = new;
        }
        let Some(offset) = self.offset(subscripts) else {
            bail!(ARRAY_SUBSCRIPT_ERROR, "array subscript out of range");
        };
        // Only an item that is above its share calls for a look at all the others.
        if Extent::of(std::slice::from_ref(&value))?.0 * self.items.len() > MAX_VALUE_BYTES {
            Extent::of(&self.items)?.add(&value)?;
        }
        self.items[offset] = value;
        Ok(())
    }

    /// Performs the assignment `a[i:j] := source`. `None` stands for a bound that is left out.
    pub fn set_slice(&mut self, bounds: [Option<i64>; 2], source: &Array) -> Result<()> {
        let (from, to) = match (&self.dimensions[..], bounds) {
            ([], [Some(from), Some(to)]) => (from, to),
            ([], _) => {
                bail!(ARRAY_SUBSCRIPT_ERROR, "array slice subscript must provide both boundaries")
            }
            ([only], [from, to]) => {
                (from.unwrap_or(only.lower.into()), to.unwrap_or(only.upper().into()))
            }
            _ => return Err(SqlError::unsupported("assigning to a slice of several dimensions")),
        };
        if from > to {
            bail!(ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
        }
        let Some(items) = source.items.get(..=(to - from) as usize) else {
            bail!(ARRAY_SUBSCRIPT_ERROR, "source array too small");
        };
        self.set(&[from], Value::Null)?;
        self.set(&[to], Value::Null)?;
        let start = (from - i64::from(self.dimensions[0].lower)) as usize;
        self.items[start..][..items.len()].clone_from_slice(items);
        Extent::of(&self.items).map(drop)
    }

    /// Compares two arrays by their items first, and then by their shape.
    pub(crate) fn cmp(&self, other: &Array) -> Ordering {
        self.items.cmp(&other.items).then_with(|| self.shape().cmp(other.shape()))
    }

    /// Returns the number of dimensions, their lengths, then their lower bounds.
    pub(crate) fn shape(&self) -> impl Iterator<Item = i32> {
        std::iter::once(self.dimensions.len() as i32)
            .chain(self.dimensions.iter().map(|dimension| dimension.length))
            .chain(self.dimensions.iter().map(|dimension| dimension.lower))
    }
}

fn ragged() -> SqlError {
    error!(
        ARRAY_SUBSCRIPT_ERROR,
        "multidimensional arrays must have array expressions with matching dimensions"
    )
}

pub(crate) fn too_large() -> SqlError {
    error!(PROGRAM_LIMIT_EXCEEDED, "array size exceeds the maximum allowed ({MAX_ITEMS})")
}
