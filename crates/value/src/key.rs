//! Keys: bytes that sort as their values do, for indexes, sorting and hashing.
//!
//! A key is its columns one after another. A column's first byte says how to find its end, so it
//! can be skipped without its type. A descending column is the ascending one with every bit
//! flipped, which reverses the order because no encoding is a prefix of another.

use crate::json::Jsonb;
use crate::value::{float_order, unpadded};
use crate::{Numeric, Result, SqlError, Type, Value, collation, error};

/// Ends a string or a list, and is below whatever could continue one.
const END: u8 = 0x00;
/// In a string, bytes 0 and 1 are written as this, then the byte plus one.
const ESCAPE: u8 = 0x01;
const NULL_LOW: u8 = 0x01;
/// `NEGATIVE - n` starts a negative integer of `n` bytes.
const NEGATIVE: u8 = 0x18;
/// Integers from 0 to `POSITIVE - ZERO` are their first byte alone.
const ZERO: u8 = 0x18;
/// `POSITIVE + n` starts a larger integer of `n` bytes.
const POSITIVE: u8 = 0xd7;
const STRING: u8 = 0xe0;
const FIXED_8: u8 = 0xe1;
const FIXED_16: u8 = 0xe2;
const LIST: u8 = 0xe3;
/// Starts a string that is a text's [`collation::sort_key`].
const IN_LOCALE: u8 = 0xe4;
const NULL_HIGH: u8 = 0xfe;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
    /// Whether text has the order of [`collation`], and not that of its bytes. Only encoding needs to know.
    pub is_in_locale: bool,
}

impl Order {
    pub const ASC: Order = Order { descending: false, nulls_first: false, is_in_locale: false };
    pub const DESC: Order = Order { descending: true, nulls_first: true, is_in_locale: false };

    pub const fn in_locale(self, is_in_locale: bool) -> Order {
        Order { is_in_locale, ..self }
    }

    #[inline]
    fn mask(self) -> u8 {
        if self.descending { 0xff } else { 0 }
    }
}

/// Appends one column to a key. Equal values give equal bytes. No column starts with 0xff, so a
/// prefix of whole columns followed by 0xff is above every key with that prefix.
#[inline]
pub fn encode(out: &mut Vec<u8>, value: &Value, order: Order) {
    let start = out.len();
    match value {
        Value::Int(value) => put_int(out, *value),
        Value::Null => return out.push(if order.nulls_first { NULL_LOW } else { NULL_HIGH }),
        _ => put(out, value, order.is_in_locale),
    }
    if order.descending {
        flip(&mut out[start..]);
    }
}

/// Whether [`decode`] gives the value back exactly, so that a row need not repeat the column. It
/// cannot where equal values differ: `1.0` and `1.00`, `0` and `-0`, `1 day` and `24 hours`.
pub fn is_exact(ty: &Type) -> bool {
    use Type::*;
    let ty = ty.base();
    ty.is_integer()
        || matches!(ty, Bool | Oid | Text | Varchar | Name | Char | Bytea | Uuid | Enum(_))
        || matches!(ty, Date | Time | Timestamp | TimestampTz | Bit | VarBit)
}

/// Takes one column of an exact type off the front.
#[inline]
pub fn decode(input: &mut &[u8], ty: &Type, order: Order) -> Result<Value> {
    let mask = order.mask();
    match input.split_off_first().ok_or_else(damaged)? ^ mask {
        NULL_LOW | NULL_HIGH => Ok(Value::Null),
        first @ ..STRING => crate::row::from_int(take_int(input, first, mask)?, ty),
        first => decode_bytes(input, first, mask, ty),
    }
}

fn decode_bytes(input: &mut &[u8], first: u8, mask: u8, ty: &Type) -> Result<Value> {
    let raw = match first {
        STRING | IN_LOCALE => take_string(input, mask)?,
        FIXED_16 => input.split_off(..16).ok_or_else(damaged)?,
        _ => return Err(damaged()),
    };
    if mask == 0 && first != IN_LOCALE && !raw.contains(&ESCAPE) {
        return crate::row::from_bytes(raw, ty);
    }
    let mut raw = raw.iter().map(|byte| byte ^ mask);
    let unescaped = std::iter::from_fn(|| match raw.next()? {
        ESCAPE if first != FIXED_16 => raw.next().map(|byte| byte.wrapping_sub(1)),
        byte => Some(byte),
    });
    let bytes =
        if first == IN_LOCALE { collation::text_of(unescaped) } else { unescaped.collect() };
    crate::row::from_bytes(&bytes, ty)
}

/// Returns the length of a key's first column, taken to be ascending. For a descending one the
/// answer means nothing, but it is always the same for the same bytes, which is all that the engine
/// needs: its summaries of leaves depend on this function, so it is part of the stored format.
#[inline]
pub fn first_column(key: &[u8]) -> Option<usize> {
    let mut rest = key;
    try_skip(&mut rest, Order::ASC.mask()).map(|()| key.len() - rest.len())
}

/// Passes over one column of any type.
#[inline]
pub fn skip(input: &mut &[u8], order: Order) -> Result<()> {
    try_skip(input, order.mask()).ok_or_else(damaged)
}

#[inline]
fn try_skip(input: &mut &[u8], mask: u8) -> Option<()> {
    let mut open_lists = 0usize;
    loop {
        let length = match input.split_off_first()? ^ mask {
            NULL_LOW | NULL_HIGH => 0,
            END if open_lists > 0 => {
                open_lists -= 1;
                0
            }
            LIST => {
                open_lists += 1;
                0
            }
            STRING | IN_LOCALE => memchr::memchr(END ^ mask, input)? + 1,
            FIXED_8 => 8,
            FIXED_16 => 16,
            first => int_length(first)?,
        };
        input.split_off(..length)?;
        if open_lists == 0 {
            return Some(());
        }
    }
}

fn put(out: &mut Vec<u8>, value: &Value, is_in_locale: bool) {
    let mut fixed = |first: u8, bytes: &[u8]| {
        out.push(first);
        out.extend_from_slice(bytes);
    };
    match value {
        Value::Null => out.push(NULL_HIGH),
        Value::Bool(value) => put_int(out, i64::from(*value)),
        Value::Int(n) | Value::Time(n) | Value::Timestamp(n) | Value::TimestampTz(n) => {
            put_int(out, *n)
        }
        Value::Date(days) => put_int(out, i64::from(*days)),
        Value::Reg(oid, _) => put_int(out, i64::from(*oid)),
        Value::Enum(label) => put_string(out, &label.rank),
        Value::Float4(value) => fixed(FIXED_8, &float_order(f64::from(*value)).to_be_bytes()),
        Value::Float8(value) => fixed(FIXED_8, &float_order(*value).to_be_bytes()),
        Value::Lsn(position) => fixed(FIXED_8, &position.0.to_be_bytes()),
        Value::Uuid(bytes) => fixed(FIXED_16, bytes),
        Value::Interval(interval) => fixed(FIXED_16, &(interval.span() ^ i128::MIN).to_be_bytes()),
        Value::Text(text) => put_text(out, text, is_in_locale),
        Value::Json(text) => put_string(out, text.as_bytes()),
        Value::BpChar(text) => put_text(out, unpadded(text), is_in_locale),
        Value::Bytea(bytes) => put_string(out, bytes),
        Value::Inet(address) => put_string(out, &address.sort_key()),
        Value::Numeric(number) => put_numeric(out, number),
        Value::Jsonb(json) => put_list(out, |out| {
            put_int(out, i64::from(!json.is_empty_array()));
            put_json_in(out, json, is_in_locale);
        }),
        Value::Array(array) => put_list(out, |out| {
            put_list(out, |out| array.items().iter().for_each(|item| put(out, item, is_in_locale)));
            for number in array.shape() {
                put_int(out, number.into());
            }
        }),
        Value::Record(record) => put_list(out, |out| {
            record.values.iter().for_each(|field| put(out, field, is_in_locale))
        }),
    }
}

#[inline]
fn put_int(out: &mut Vec<u8>, value: i64) {
    if (0..=i64::from(POSITIVE - ZERO)).contains(&value) {
        return out.push(ZERO + value as u8);
    }
    let magnitude = if value < 0 { !value } else { value };
    let length = 8 - ((magnitude | 1).leading_zeros() / 8) as u8;
    out.push(if value < 0 { NEGATIVE - length } else { POSITIVE + length });
    // A copy of fixed size, then cut, is much quicker than one of varying size.
    out.extend_from_slice(&(value << (64 - 8 * length)).to_be_bytes());
    out.truncate(out.len() - usize::from(8 - length));
}

#[inline]
fn int_length(first: u8) -> Option<usize> {
    let length = if first < ZERO { NEGATIVE - first } else { first.saturating_sub(POSITIVE) };
    (length <= 8).then_some(length.into())
}

#[inline]
fn take_int(input: &mut &[u8], first: u8, mask: u8) -> Result<i64> {
    if (ZERO..=POSITIVE).contains(&first) {
        return Ok(i64::from(first - ZERO));
    }
    let bytes =
        int_length(first).and_then(|length| input.split_off(..length)).ok_or_else(damaged)?;
    let sign = if first < ZERO { -1 } else { 0 };
    Ok(bytes.iter().fold(sign, |value, byte| value << 8 | i64::from(byte ^ mask)))
}

#[inline]
fn put_text(out: &mut Vec<u8>, text: &str, is_in_locale: bool) {
    if !is_in_locale {
        return put_string(out, text.as_bytes());
    }
    let start = out.len();
    put_string(out, &collation::sort_key(text));
    out[start] = IN_LOCALE;
}

pub(crate) fn put_string(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(STRING);
    out.reserve(bytes.len() + 1);
    let mut rest = bytes;
    while let Some(at) = memchr::memchr2(END, ESCAPE, rest) {
        out.extend_from_slice(&rest[..at]);
        out.extend_from_slice(&[ESCAPE, rest[at] + 1]);
        rest = &rest[at + 1..];
    }
    out.extend_from_slice(rest);
    out.push(END);
}

fn take_string<'a>(input: &mut &'a [u8], mask: u8) -> Result<&'a [u8]> {
    let length = memchr::memchr(END ^ mask, input).ok_or_else(damaged)?;
    let string = &input[..length];
    *input = &input[length + 1..];
    Ok(string)
}

fn put_list(out: &mut Vec<u8>, items: impl FnOnce(&mut Vec<u8>)) {
    out.push(LIST);
    items(out);
    out.push(END);
}

/// Writes a number as its sign, its exponent and then pairs of digits. For a negative number, all
/// after the sign is flipped.
fn put_numeric(out: &mut Vec<u8>, number: &Numeric) {
    let digits = number.digits();
    let distance = if number.is_nan() { 3 } else { 1 + i64::from(digits.is_none()) };
    let mut bytes = vec![(4 + number.signum() * distance) as u8];
    if let Some(digits) = digits {
        put_int(&mut bytes, digits.point.into());
        let pairs = digits.significant.chunks(2);
        bytes.extend(pairs.map(|pair| 2 + pair[0] * 10 + pair.get(1).unwrap_or(&0)));
        if digits.negative {
            bytes.push(END);
            flip(&mut bytes[1..]);
        }
    }
    put_string(out, &bytes);
}

pub(crate) fn put_json(out: &mut Vec<u8>, json: &Jsonb) {
    put_json_in(out, json, false);
}

fn put_json_in(out: &mut Vec<u8>, json: &Jsonb, is_in_locale: bool) {
    put_int(out, json.rank().into());
    match json {
        Jsonb::Null => {}
        Jsonb::Bool(value) => put_int(out, i64::from(*value)),
        Jsonb::Number(number) => put_numeric(out, number),
        Jsonb::String(text) => put_text(out, text, is_in_locale),
        Jsonb::Array(items) => {
            put_int(out, items.len() as i64);
            for item in items.iter() {
                put_json_in(out, item, is_in_locale);
            }
        }
        Jsonb::Object(pairs) => {
            put_int(out, pairs.len() as i64);
            for (key, value) in pairs {
                put_text(out, key, is_in_locale);
                put_json_in(out, value, is_in_locale);
            }
        }
    }
}

fn flip(bytes: &mut [u8]) {
    for byte in bytes.iter_mut() {
        *byte = !*byte;
    }
}

#[cold]
fn damaged() -> SqlError {
    error!(DATA_CORRUPTED, "a stored key is malformed")
}
