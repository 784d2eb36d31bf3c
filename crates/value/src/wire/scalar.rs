//! The text forms of integers, booleans, bytes and UUIDs.

use super::{bad_syntax, split_sign, trim};
use crate::interrupt::{checkpoint, in_pieces};
use crate::{Result, SqlError, Type, Value, bail, error};

pub(super) fn parse_int(ty: &Type, text: &str) -> Result<i64> {
    let range = match ty {
        Type::Int2 => i16::MIN.into()..=i16::MAX.into(),
        Type::Int4 => i32::MIN.into()..=i32::MAX.into(),
        Type::Int8 => i64::MIN..=i64::MAX,
        Type::Xid8 => 0..=i64::MAX,
        _ => i32::MIN.into()..=u32::MAX.into(),
    };
    let trimmed = trim(text);
    if let Ok(value) = trimmed.parse::<i64>()
        && range.contains(&value)
    {
        return Ok(if ty.is_integer() || value >= 0 { value } else { i64::from(value as u32) });
    }
    // Digits that overflow are reported before any rubbish after them.
    let digits = split_sign(trimmed).1;
    let (digits, rubbish) = digits.split_at(digits.bytes().take_while(u8::is_ascii_digit).count());
    let fits = digits.parse::<i64>().is_ok_and(|value| range.contains(&value) || !ty.is_integer());
    if digits.is_empty() || (fits && !rubbish.is_empty()) {
        return Err(bad_syntax(ty, text));
    }
    bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type {ty}")
}

pub(super) fn parse_bool(text: &str) -> Result<bool> {
    let word = trim(text).to_ascii_lowercase();
    let begins = |words: [&str; 4]| words.iter().any(|full| full.starts_with(&word));
    match (begins(["true", "yes", "on", "1"]), begins(["false", "no", "off", "0"])) {
        (value, opposite) if value != opposite => Ok(value),
        _ => Err(bad_syntax("boolean", text)),
    }
}

/// Returns the byte that a `"char"` holds, from its text form.
pub(crate) fn char_byte(text: &str) -> u8 {
    let octal = text.strip_prefix('\\').filter(|digits| digits.len() == 3);
    let escaped = octal.and_then(|digits| u8::from_str_radix(digits, 8).ok());
    escaped.or(text.bytes().next()).unwrap_or(0)
}

/// A `"char"` is kept as its text. That of a byte beyond ASCII, such as `\303`, would sort wrongly.
pub(crate) fn char_value(byte: u8) -> Result<Value> {
    match byte {
        0 => Ok(Value::text("")),
        1..0x80 => Ok(Value::text(char::from(byte).encode_utf8(&mut [0]))),
        _ => Err(SqlError::unsupported("a \"char\" that is not ASCII")),
    }
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    let digit = |nibble: u8| char::from(b"0123456789abcdef"[usize::from(nibble)]);
    in_pieces(bytes).flatten().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect()
}

pub(crate) fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let nibble = |c: char| {
        c.to_digit(16)
            .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"{c}\""))
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut chars = text.chars();
    while let Some(high) = chars.find(|c| !matches!(c, ' ' | '\t' | '\n' | '\r')) {
        checkpoint();
        let high = nibble(high)?;
        let Some(low) = chars.next() else {
            bail!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
        };
        bytes.push((high << 4 | nibble(low)?) as u8);
    }
    Ok(bytes)
}

pub(crate) fn parse_bytea_escapes(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        checkpoint();
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, 4)
            }
            [b'\\', ..] => {
                bail!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea")
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

/// Parses a UUID. Braces are optional, and so is a hyphen after any group of four digits.
pub(super) fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').map_or(Some(text), |inner| inner.strip_suffix('}'))?;
    let mut value = 0u128;
    for group in 0..8 {
        if group > 0 {
            rest = rest.strip_prefix('-').unwrap_or(rest);
        }
        let (digits, after) = rest.split_at_checked(4)?;
        value = digits
            .chars()
            .try_fold(value, |value, c| Some(value << 4 | u128::from(c.to_digit(16)?)))?;
        rest = after;
    }
    rest.is_empty().then(|| value.to_be_bytes())
}
