//! SQL's values: types, errors, wire and storage formats, casts, operators and functions.
//!
//! Nothing here knows of a catalog, a session or a disk.
//!
#![doc = include_str!("../README.md")]

mod aggregate;
mod array;
mod bits;
pub mod builtin;
mod cast;
pub mod collation;
mod context;
pub mod datetime;
mod error;
mod extent;
mod full_type;
pub mod gin;
mod holdings;
mod inet;
pub mod interrupt;
pub mod json;
mod json_path;
pub mod key;
mod locale;
mod lsn;
mod nesting;
mod numeric;
pub mod panics;
pub mod pause;
mod resolve;
pub mod row;
pub mod stack;
pub mod state;
pub mod text_search;
mod trigram;
mod types;
mod typmod;
mod value;
pub mod wire;
mod xid_snapshot;

pub use aggregate::{Accumulator, Aggregate};
pub use array::{Array, Dimension};
pub use builtin::{Body, Builtin, Comparison, IntOp, Rows, ScalarFn, SetFn, Volatility};
pub use cast::{Cast, Coercion};
pub use context::{Context, ObjectNames, TimeZone};
pub use datetime::Interval;
pub use error::{ErrorFields, Reason, Result, SqlError, SqlState};
pub use full_type::{Collation, FullType};
pub use holdings::{Holdings, LARGE_BYTES};
pub use inet::Inet;
pub use json::{Document, Jsonb};
pub use locale::Locale;
pub use lsn::PgLsn;
pub use nesting::DomainType;
pub use numeric::Numeric;
pub use resolve::{
    Resolved, Signature, TypeBindings, common_type, resolve_function, resolve_operator,
};
pub use types::{Category, CompositeType, EnumLabel, EnumType, Field, Oid, Type};
pub use typmod::{NO_TYPMOD, apply_typmod, numeric_precision_and_scale};
pub use value::{MAX_VALUE_BYTES, Record, Text, Value};
pub use xid_snapshot::XidSnapshot;
