//! One SQL value, and how two compare.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use ledgerline_memory::meter;

use crate::{Array, EnumLabel, Field, Interval, Jsonb, Numeric, Oid, Result, SqlError, bail};

/// Up to 23 bytes lie inline; longer text is shared.
pub type Text = smol_str::SmolStr;

/// No function builds a larger value, so that one call cannot take the process's memory.
pub const MAX_VALUE_BYTES: usize = 256 << 20;
const ITEMS_PER_CHECKPOINT: usize = 4096;

/// Three words; a clone copies them and at most counts a reference.
///
/// `Eq`, `Ord` and `Hash` are those of `GROUP BY` and `ORDER BY`: nulls are equal and sort last,
/// NaN equals NaN, and `1.0` equals `1.00`. They have meaning only between values of one type,
/// where all integers and OIDs are one type, and so are both floats.
#[derive(Clone, Debug, Default)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// `smallint`, `integer`, `bigint`, `oid` and `xid`, so that widening costs nothing.
    Int(i64),
    Float4(f32),
    Float8(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `unknown`, `aclitem`, `pg_node_tree`; empty for `void`.
    Text(Text),
    /// `character(n)`, whose trailing spaces are kept but never compared.
    BpChar(Arc<str>),
    Bytea(Arc<[u8]>),
    Uuid([u8; 16]),
    Inet(crate::Inet),
    Lsn(crate::PgLsn),
    /// A date, in days since 2000-01-01. Here and in the timestamps, the extremes are the
    /// infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01 00:00.
    Timestamp(i64),
    /// Microseconds since 2000-01-01 00:00 UTC.
    TimestampTz(i64),
    Interval(Interval),
    /// Checked text, kept as it was written.
    Json(Arc<str>),
    Jsonb(Arc<crate::Document>),
    Enum(Arc<EnumLabel>),
    /// A value of `regclass` or one of its kin: an OID with the name that it is shown by. It is
    /// equal to the `Int` of that OID.
    Reg(Oid, Arc<String>),
    /// An array, or a value of `int2vector` or `oidvector`.
    Array(Arc<Array>),
    Record(Arc<Record>),
    Range(Arc<crate::Range>),
}

const _: () = assert!(size_of::<Value>() == 24 && size_of::<Result<Value>>() == 24);

#[derive(Clone, Debug)]
pub struct Record {
    pub fields: Arc<[Field]>,
    pub values: Vec<Value>,
}

impl Value {
    pub const VOID: Value = Value::Text(Text::new_inline(""));

    pub fn text(text: impl AsRef<str>) -> Value {
        Value::Text(Text::new(text))
    }

    /// Returns a one-dimensional array, numbered from 1.
    pub fn array(items: impl IntoIterator<Item = Value>) -> Value {
        Value::Array(Arc::new(Array::new(items.into_iter().collect())))
    }

    pub fn record(fields: Arc<[Field]>, values: Vec<Value>) -> Value {
        Value::Record(Arc::new(Record { fields, values }))
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// Whether a `WHERE` keeps the row: null is not true.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Value::Bool(true))
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Value::Bool(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        match self {
            Value::Int(value) => Some(*value),
            Value::Reg(oid, _) => Some(i64::from(*oid)),
            _ => None,
        }
    }

    #[inline]
    pub fn as_float(&self) -> Option<f64> {
        match self {
            Value::Float4(value) => Some(f64::from(*value)),
            Value::Float8(value) => Some(*value),
            _ => None,
        }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        match self {
            Value::Text(text) => Some(text),
            Value::BpChar(text) | Value::Json(text) => Some(text),
            _ => None,
        }
    }

    pub fn as_array(&self) -> Option<&Array> {
        if let Value::Array(array) = self { Some(array) } else { None }
    }

    pub fn as_record(&self) -> Option<&Record> {
        if let Value::Record(record) = self { Some(record) } else { None }
    }

    /// Returns about how much memory this holds beyond its own three words, for memory budgets.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Value::Text(text) if text.is_heap_allocated() => 16 + text.len(),
            Value::BpChar(text) | Value::Json(text) => 16 + text.len(),
            Value::Bytea(bytes) => 16 + bytes.len(),
            Value::Numeric(number) => number.heap_bytes(),
            Value::Jsonb(_) | Value::Array(_) | Value::Record(_) | Value::Range(_) => {
                self.nested_heap_bytes()
            }
            _ => 0,
        }
    }

    fn nested_heap_bytes(&self) -> usize {
        let all = |values: &[Value]| -> usize {
            let some = |values: &[Value]| -> usize {
                crate::interrupt::checkpoint();
                values.iter().map(Value::heap_bytes).sum()
            };
            64 + size_of_val(values) + values.chunks(ITEMS_PER_CHECKPOINT).map(some).sum::<usize>()
        };
        match self {
            Value::Jsonb(json) => json.heap_bytes(),
            Value::Array(array) => all(array.items()),
            Value::Record(record) => all(&record.values),
            Value::Range(range) => range.heap_bytes(),
            _ => 0,
        }
    }

    /// Whether it holds more than about this many bytes. It looks at no more than that to find out.
    #[inline]
    pub fn exceeds(&self, bytes: usize) -> bool {
        self.room_left(bytes).is_none()
    }

    #[inline]
    fn room_left(&self, room: usize) -> Option<usize> {
        match self {
            Value::Text(text) => room.checked_sub(text.len()),
            Value::BpChar(text) | Value::Json(text) => room.checked_sub(text.len()),
            Value::Bytea(bytes) => room.checked_sub(bytes.len()),
            Value::Numeric(number) => room.checked_sub(number.heap_bytes()),
            Value::Jsonb(json) => json.room_left(room),
            Value::Array(array) => Value::room_left_by_all(array.items(), room),
            Value::Record(record) => Value::room_left_by_all(&record.values, room),
            Value::Range(range) => room.checked_sub(range.heap_bytes()),
            _ => Some(room),
        }
    }

    fn room_left_by_all(values: &[Value], room: usize) -> Option<usize> {
        let room = room.checked_sub(size_of_val(values))?;
        values.iter().try_fold(room, |room, value| value.room_left(room))
    }

    fn cmp_other(&self, other: &Value) -> Ordering {
        use Value::*;
        match (self, other) {
            (Null, _) | (_, Null) => self.is_null().cmp(&other.is_null()),
            (Bool(a), Bool(b)) => a.cmp(b),
            (Text(a), Text(b)) => a.as_str().cmp(b),
            (Numeric(a), Numeric(b)) => a.cmp(b),
            (BpChar(a), BpChar(b)) => unpadded(a).cmp(unpadded(b)),
            (Bytea(a), Bytea(b)) => a.cmp(b),
            (Uuid(a), Uuid(b)) => a.cmp(b),
            (Lsn(a), Lsn(b)) => a.cmp(b),
            (Inet(a), Inet(b)) => a.sort_key().cmp(&b.sort_key()),
            (Date(a), Date(b)) => a.cmp(b),
            (Time(a), Time(b))
            | (Timestamp(a), Timestamp(b))
            | (TimestampTz(a), TimestampTz(b)) => a.cmp(b),
            (Interval(a), Interval(b)) => a.span().cmp(&b.span()),
            (Json(a), Json(b)) => a.cmp(b),
            (Jsonb(a), Jsonb(b)) => a.cmp_document(b),
            (Enum(a), Enum(b)) => a.rank.cmp(&b.rank),
            (Array(a), Array(b)) => a.cmp(b),
            (Range(a), Range(b)) => a.cmp(b),
            (Record(a), Record(b)) => a.values.cmp(&b.values),
            _ => match (self.as_float(), other.as_float()) {
                (Some(a), Some(b)) => float_order(a).cmp(&float_order(b)),
                _ => (self.kind(), self.as_int()).cmp(&(other.kind(), other.as_int())),
            },
        }
    }

    /// Keeps the order total even between types, as in records of differing shape.
    fn kind(&self) -> u8 {
        use Value::*;
        match self {
            Bool(_) => 0,
            Int(_) | Reg(..) => 1,
            Float4(_) | Float8(_) => 2,
            Numeric(_) => 3,
            Text(_) => 4,
            BpChar(_) => 5,
            Bytea(_) => 6,
            Uuid(_) => 7,
            Date(_) => 8,
            Time(_) => 9,
            Timestamp(_) => 10,
            TimestampTz(_) => 11,
            Interval(_) => 12,
            Json(_) => 13,
            Jsonb(_) => 14,
            Enum(_) => 15,
            Array(_) => 16,
            Record(_) => 17,
            Inet(_) => 18,
            Lsn(_) => 19,
            Range(_) => 20,
            Null => 21,
        }
    }

    /// Makes the internal error for a function that was given a value that its signature rules out.
    #[cold]
    pub(crate) fn mistyped(&self) -> SqlError {
        SqlError::internal(format!("a value of an unexpected type: {self:?}"))
    }
}

pub(crate) fn unpadded(text: &str) -> &str {
    &text[..text.bytes().rposition(|byte| byte != b' ').map_or(0, |last| last + 1)]
}

/// Bits that order as SQL orders floats: one zero, and one NaN above infinity.
pub(crate) fn float_order(value: f64) -> u64 {
    let bits = if value.is_nan() { f64::NAN.abs().to_bits() } else { (value + 0.0).to_bits() };
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

/// Whatever builds a large value from small arguments calls this as it goes, so it is a checkpoint too.
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    crate::interrupt::checkpoint();
    // The value is about to be made, and it is too late to refuse it afterwards.
    if (meter::STEP_BYTES..=MAX_VALUE_BYTES).contains(&bytes) {
        meter::pay(bytes)?;
    }
    if bytes > MAX_VALUE_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "requested length too large");
    }
    Ok(())
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            (Value::Date(a), Value::Date(b)) => a.cmp(b),
            _ => self.cmp_other(other),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Value) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Value) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        use Value::*;
        match self {
            Null => state.write_u8(0xa5),
            Bool(value) => value.hash(state),
            Int(value) | Time(value) | Timestamp(value) | TimestampTz(value) => value.hash(state),
            Reg(oid, _) => i64::from(*oid).hash(state),
            Float4(value) => float_order(f64::from(*value)).hash(state),
            Float8(value) => float_order(*value).hash(state),
            Numeric(value) => value.hash(state),
            Text(text) => text.as_str().hash(state),
            BpChar(text) => unpadded(text).hash(state),
            Json(text) => text.hash(state),
            Bytea(bytes) => bytes.hash(state),
            Uuid(bytes) => bytes.hash(state),
            Inet(address) => address.hash(state),
            Lsn(position) => position.hash(state),
            Date(days) => days.hash(state),
            Interval(interval) => interval.span().hash(state),
            Jsonb(json) => json.hash(state),
            Enum(label) => label.rank.hash(state),
            Array(array) => array.items().hash(state),
            Record(record) => record.values.hash(state),
            Range(range) => range.hash(state),
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $convert:expr,)*) => {$(
        impl From<$from> for Value {
            #[inline]
            fn from(value: $from) -> Value {
                $convert(value)
            }
        }
    )*};
}

conversions! {
    bool => Value::Bool,
    i16 => |value| Value::Int(i64::from(value)),
    i32 => |value| Value::Int(i64::from(value)),
    u32 => |value| Value::Int(i64::from(value)),
    i64 => Value::Int,
    f32 => Value::Float4,
    f64 => Value::Float8,
    Numeric => Value::Numeric,
    &str => Value::text,
    String => Value::text,
    Text => Value::Text,
    Interval => Value::Interval,
    Jsonb => |json: Jsonb| Value::Jsonb(Arc::new(json.into())),
    Array => |array| Value::Array(Arc::new(array)),
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}
