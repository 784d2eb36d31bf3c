//! Typed access to a call's arguments.

use crate::{Array, Interval, Jsonb, Numeric, Result, Value};

macro_rules! accessors {
    ($($name:ident -> $ty:ty { $($pattern:pat => $result:expr),* })*) => {
        /// Typed accessors for a function's arguments. Each fails with an internal error if the
        /// argument is not what the signature promised.
        pub(crate) trait Args {
            $(fn $name(&self, index: usize) -> Result<$ty>;)*
            /// Reads an optional boolean argument, which is `default` if it was not given.
            fn flag(&self, index: usize, default: bool) -> bool;
            /// Reads a text argument that is optional, or that may be null.
            fn optional_str(&self, index: usize) -> Option<&str>;
        }

        impl Args for [Value] {
            $(#[inline]
            fn $name(&self, index: usize) -> Result<$ty> {
                match self.get(index).unwrap_or(&Value::Null) {
                    $($pattern => Ok($result),)*
                    other => Err(other.mistyped()),
                }
            })*

            fn flag(&self, index: usize, default: bool) -> bool {
                self.get(index).map_or(default, Value::is_true)
            }

            fn optional_str(&self, index: usize) -> Option<&str> {
                self.get(index).and_then(Value::as_str)
            }
        }
    };
}

accessors! {
    int -> i64 { Value::Int(value) => *value }
    float -> f64 { Value::Float8(value) => *value, Value::Float4(value) => f64::from(*value) }
    numeric -> &Numeric { Value::Numeric(number) => number }
    str -> &str { Value::Text(text) => text, Value::BpChar(text) | Value::Json(text) => text }
    bytes -> &[u8] { Value::Bytea(bytes) => bytes }
    date -> i32 { Value::Date(days) => *days }
    micros -> i64 { Value::Time(n) | Value::Timestamp(n) | Value::TimestampTz(n) => *n }
    interval -> Interval { Value::Interval(interval) => *interval }
    lsn -> crate::PgLsn { Value::Lsn(position) => *position }
    inet -> crate::Inet { Value::Inet(address) => *address }
    jsonb -> &Jsonb { Value::Jsonb(json) => json }
    range -> &crate::Range { Value::Range(range) => range }
    array -> &Array { Value::Array(array) => array }
}
