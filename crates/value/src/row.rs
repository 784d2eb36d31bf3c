//! Rows: columns one after another, each an integer, a string of bytes or null.
//!
//! A column's first byte gives its length, so it can be skipped or copied without its type. There
//! is no header: input that is empty before a column means that the column was added after the
//! row was written.

use std::sync::Arc;

use crate::{
    Array, Dimension, EnumLabel, Interval, Jsonb, Numeric, Result, SqlError, Type, Value, error,
};

const NULL: u8 = 0;
/// A first byte from 1 to this starts an integer of that many bytes, least significant first.
const WIDEST_INT: u8 = 8;
/// Bytes, whose length follows as an integer.
const LONG_BYTES: u8 = 9;
/// From here to `BYTES`, the first byte alone is an integer: its distance from `ZERO`.
const SMALLEST: u8 = 16;
const ZERO: u8 = 24;
/// `BYTES + n` starts `n` bytes.
const BYTES: u8 = 128;

/// Starts a numeric that is kept as text; any other first byte is the scale of a small one.
const NUMERIC_TEXT: u8 = 0xff;

enum Column<'a> {
    Null,
    Int(i64),
    Bytes(&'a [u8]),
}

/// Appends one column.
#[inline]
pub fn encode(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => out.push(NULL),
        Value::Int(n) | Value::Time(n) | Value::Timestamp(n) | Value::TimestampTz(n) => {
            put_int(out, *n)
        }
        Value::Text(text) => put_bytes(out, text.as_bytes()),
        _ => encode_other(out, value),
    }
}

fn encode_other(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Bool(value) => put_int(out, i64::from(*value)),
        Value::Date(days) => put_int(out, i64::from(*days)),
        Value::Enum(label) => put_bytes(out, &label.rank),
        Value::Float4(value) => put_int(out, i64::from(value.to_bits() as i32)),
        Value::Float8(value) => put_int(out, value.to_bits() as i64),
        Value::BpChar(text) | Value::Json(text) => put_bytes(out, text.as_bytes()),
        Value::Bytea(bytes) => put_bytes(out, bytes),
        Value::Lsn(position) => put_int(out, position.0 as i64),
        Value::Uuid(bytes) => put_bytes(out, bytes),
        Value::Inet(address) => put_bytes(out, &address.to_bytes()),
        Value::Jsonb(json) => put_bytes(out, json.to_string().as_bytes()),
        Value::Numeric(number) => put_nested(out, |out| match number.as_small() {
            Some((units, scale)) => {
                out.push(scale);
                put_int(out, units);
            }
            None => {
                out.push(NUMERIC_TEXT);
                out.extend_from_slice(number.to_string().as_bytes());
            }
        }),
        Value::Interval(Interval { months, days, micros }) => put_nested(out, |out| {
            [i64::from(*months), i64::from(*days), *micros]
                .into_iter()
                .for_each(|n| put_int(out, n));
        }),
        Value::Reg(oid, name) => put_named(out, i64::from(*oid), name),
        Value::Array(array) => put_nested(out, |out| put_array(out, array, encode)),
        Value::Record(record) => put_nested(out, |out| {
            for value in &record.values {
                encode(out, value);
            }
        }),
        _ => encode(out, value),
    }
}

/// Takes one column off the front.
#[inline]
pub fn decode(input: &mut &[u8], ty: &Type) -> Result<Value> {
    match take(input)? {
        Column::Null => Ok(Value::Null),
        Column::Int(value) => from_int(value, ty),
        Column::Bytes(bytes) => from_bytes(bytes, ty),
    }
}

/// As [`decode`], for a query. It leaves `jsonb` to be parsed when that is needed, and so does not check it.
#[inline]
pub fn decode_lazily(input: &mut &[u8], ty: &Type) -> Result<Value> {
    match (take(input)?, ty) {
        (Column::Null, _) => Ok(Value::Null),
        (Column::Int(value), _) => from_int(value, ty),
        (Column::Bytes(bytes), Type::Jsonb) => crate::Document::from_printed(utf8(bytes)?),
        (Column::Bytes(bytes), Type::Numeric) => take_numeric(bytes).map(Value::Numeric),
        (Column::Bytes(bytes), _) => from_bytes(bytes, ty),
    }
}

#[inline]
fn take_numeric(mut bytes: &[u8]) -> Result<Numeric> {
    match *bytes.split_off_first().ok_or_else(damaged)? {
        NUMERIC_TEXT => Numeric::parse(utf8(bytes)?),
        scale => Ok(Numeric::scaled(take_int(&mut bytes)?, scale)),
    }
}

/// Passes over one column of any type, and returns its bytes, to copy into a changed row.
#[inline]
pub fn skip<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let before = *input;
    take(input)?;
    Ok(&before[..before.len() - input.len()])
}

/// What [`encode_untyped`] writes first, by position. Values of one variant share an entry.
static KINDS: [Type; 22] = {
    use Type::*;
    [
        Int8,
        Text,
        Bool,
        Float4,
        Float8,
        Numeric,
        BpChar,
        Bytea,
        Uuid,
        Date,
        Time,
        Timestamp,
        TimestampTz,
        Interval,
        Json,
        Jsonb,
        RegClass,
        Record,
        AnyEnum,
        AnyArray,
        Inet,
        PgLsn,
    ]
};

/// Appends one column like [`encode`], but so that [`decode_untyped`] needs no type. Spill files
/// and stored constants use this.
pub fn encode_untyped(out: &mut Vec<u8>, value: &Value) {
    out.push(match value {
        Value::Null | Value::Int(_) => 0,
        Value::Text(_) => 1,
        Value::Bool(_) => 2,
        Value::Float4(_) => 3,
        Value::Float8(_) => 4,
        Value::Numeric(_) => 5,
        Value::BpChar(_) => 6,
        Value::Bytea(_) => 7,
        Value::Uuid(_) => 8,
        Value::Date(_) => 9,
        Value::Time(_) => 10,
        Value::Timestamp(_) => 11,
        Value::TimestampTz(_) => 12,
        Value::Interval(_) => 13,
        Value::Json(_) => 14,
        Value::Jsonb(_) => 15,
        Value::Reg(..) => 16,
        Value::Record(_) => 17,
        Value::Enum(_) => 18,
        Value::Array(_) => 19,
        Value::Inet(_) => 20,
        Value::Lsn(_) => 21,
    });
    match value {
        Value::Enum(label) => put_nested(out, |out| {
            put_bytes(out, &label.rank);
            out.extend_from_slice(label.name.as_bytes());
        }),
        Value::Array(array) => put_nested(out, |out| put_array(out, array, encode_untyped)),
        Value::Record(record) => put_nested(out, |out| {
            put_bytes(out, &postcard::to_stdvec(&record.fields).expect("types serialise"));
            for value in &record.values {
                encode_untyped(out, value);
            }
        }),
        _ => encode(out, value),
    }
}

pub fn decode_untyped(input: &mut &[u8]) -> Result<Value> {
    let kind = input.split_off_first().and_then(|&kind| KINDS.get(usize::from(kind)));
    decode(input, kind.ok_or_else(damaged)?)
}

#[inline]
pub(crate) fn from_int(value: i64, ty: &Type) -> Result<Value> {
    Ok(match ty {
        Type::Int8 | Type::Int4 | Type::Int2 | Type::Oid | Type::Xid | Type::Xid8 => {
            Value::Int(value)
        }
        Type::PgLsn => Value::Lsn(crate::PgLsn(value as u64)),
        Type::Bool => Value::Bool(value != 0),
        Type::Date => Value::Date(value as i32),
        Type::Time => Value::Time(value),
        Type::Timestamp => Value::Timestamp(value),
        Type::TimestampTz => Value::TimestampTz(value),
        Type::Float4 => Value::Float4(f32::from_bits(value as u32)),
        Type::Float8 => Value::Float8(f64::from_bits(value as u64)),
        Type::Domain(domain) => return domain_from_int(value, domain),
        _ => return Err(damaged()),
    })
}

/// Keeps the recursion out of [`from_int`], so that it can be inlined.
#[inline(never)]
fn domain_from_int(value: i64, domain: &crate::DomainType) -> Result<Value> {
    from_int(value, &domain.under)
}

pub(crate) fn from_bytes(mut bytes: &[u8], ty: &Type) -> Result<Value> {
    use Type::*;
    let input = &mut bytes;
    Ok(match ty {
        Text | Varchar | Name | Char | Unknown | AclItem | PgNodeTree | Void | PgSnapshot
        | TxidSnapshot | JsonPath | TsVector | TsQuery | Bit | VarBit => Value::text(utf8(input)?),
        BpChar => Value::BpChar(utf8(input)?.into()),
        Json => Value::Json(utf8(input)?.into()),
        Jsonb => self::Jsonb::parse(utf8(input)?)?.into(),
        Bytea => Value::Bytea(bytes.into()),
        Inet => Value::Inet(crate::Inet::from_bytes(bytes).ok_or_else(damaged)?),
        Uuid => Value::Uuid(bytes.try_into().map_err(|_| damaged())?),
        Numeric => Value::Numeric(take_numeric(bytes)?),
        Interval => Value::Interval(self::Interval {
            months: take_int(input)?,
            days: take_int(input)?,
            micros: take_int(input)?,
        }),
        Enum(ty) => ty.by_rank(bytes)?,
        Domain(domain) => from_bytes(bytes, &domain.under)?,
        AnyEnum => {
            let Column::Bytes(rank) = take(input)? else { return Err(damaged()) };
            Value::Enum(Arc::new(EnumLabel { rank: rank.to_vec(), name: utf8(input)?.into() }))
        }
        AnyArray => take_array(input, decode_untyped)?,
        Composite(row) => {
            let values = row.fields.iter().map(|field| decode(input, &field.ty));
            Value::record(row.fields.clone(), values.collect::<Result<_>>()?)
        }
        Record => {
            let Column::Bytes(fields) = take(input)? else { return Err(damaged()) };
            let fields: Arc<[_]> = postcard::from_bytes(fields).map_err(|_| damaged())?;
            let values = fields.iter().map(|_| decode_untyped(input)).collect::<Result<_>>()?;
            Value::record(fields, values)
        }
        _ if ty.is_reg() => Value::Reg(take_int(input)?, Arc::new(utf8(input)?.into())),
        _ => take_array(input, |input| decode(input, ty.element().ok_or_else(damaged)?))?,
    })
}

#[inline]
fn put_int(out: &mut Vec<u8>, value: i64) {
    if (i64::from(SMALLEST) - i64::from(ZERO)..i64::from(BYTES - ZERO)).contains(&value) {
        return out.push((value + i64::from(ZERO)) as u8);
    }
    let bits = 65 - (if value < 0 { !value } else { value }).leading_zeros() as usize;
    let length = bits.div_ceil(8);
    out.push(length as u8);
    // A copy of fixed size, then cut, is much quicker than one of varying size.
    out.extend_from_slice(&value.to_le_bytes());
    out.truncate(out.len() - (8 - length));
}

#[inline]
fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    match u8::try_from(bytes.len() + usize::from(BYTES)) {
        Ok(first) => out.push(first),
        Err(_) => {
            out.push(LONG_BYTES);
            put_int(out, bytes.len() as i64);
        }
    }
    out.extend_from_slice(bytes);
}

/// Bytes that are written in place, and moved only if they turn out long.
fn put_nested(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(BYTES);
    write(out);
    match u8::try_from(out.len() - start - 1 + usize::from(BYTES)) {
        Ok(first) => out[start] = first,
        Err(_) => {
            let written = out.split_off(start);
            put_bytes(out, &written[1..]);
        }
    }
}

fn put_named(out: &mut Vec<u8>, number: i64, name: &str) {
    put_nested(out, |out| {
        put_int(out, number);
        out.extend_from_slice(name.as_bytes());
    });
}

/// Writes an array as its number of dimensions (-1 for a vector), their bounds, and then the items.
fn put_array(out: &mut Vec<u8>, array: &Array, put_item: fn(&mut Vec<u8>, &Value)) {
    let dimensions = if array.is_vector() { &[] } else { array.dimensions() };
    put_int(out, if array.is_vector() { -1 } else { dimensions.len() as i64 });
    for dimension in dimensions {
        put_int(out, dimension.lower.into());
        put_int(out, dimension.length.into());
    }
    for item in array.items().iter() {
        put_item(out, item);
    }
}

fn take_array(input: &mut &[u8], take_item: impl Fn(&mut &[u8]) -> Result<Value>) -> Result<Value> {
    let count: i8 = take_int(input)?;
    let dimension = |_| Ok(Dimension { lower: take_int(input)?, length: take_int(input)? });
    let dimensions = (0..count).map(dimension).collect::<Result<_>>()?;
    let mut items = Vec::new();
    while !input.is_empty() {
        items.push(take_item(input)?);
    }
    Ok(if count < 0 { Array::vector(items) } else { Array::shaped(dimensions, items)? }.into())
}

#[inline]
fn take<'a>(input: &mut &'a [u8]) -> Result<Column<'a>> {
    let length = match *input.split_off_first().ok_or_else(damaged)? {
        NULL => return Ok(Column::Null),
        first @ BYTES.. => usize::from(first - BYTES),
        LONG_BYTES => take_int(input)?,
        first => return finish_int(input, first).map(Column::Int),
    };
    input.split_off(..length).map(Column::Bytes).ok_or_else(damaged)
}

fn take_int<T: TryFrom<i64>>(input: &mut &[u8]) -> Result<T> {
    let first = *input.split_off_first().ok_or_else(damaged)?;
    T::try_from(finish_int(input, first)?).map_err(|_| damaged())
}

#[inline]
fn finish_int(input: &mut &[u8], first: u8) -> Result<i64> {
    match first {
        SMALLEST..BYTES => Ok(i64::from(first) - i64::from(ZERO)),
        1..=WIDEST_INT => {
            let bytes = input.split_off(..usize::from(first)).ok_or_else(damaged)?;
            let low = bytes.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte));
            let unused = 64 - 8 * first;
            Ok(low << unused >> unused)
        }
        _ => Err(damaged()),
    }
}

fn utf8(bytes: &[u8]) -> Result<&str> {
    std::str::from_utf8(bytes).map_err(|_| damaged())
}

#[cold]
fn damaged() -> SqlError {
    error!(DATA_CORRUPTED, "a stored row is malformed")
}
