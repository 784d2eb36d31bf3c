//! Bit strings. A value is held as its text of `0`s and `1`s, which sorts as the bits do.

use crate::value::check_size;
use crate::{Result, Type, Value, bail};

/// Reads binary digits, which may follow a `b`, or hexadecimal ones after an `x`.
pub(crate) fn parse(text: &str) -> Result<Value> {
    let (digits, radix, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 2, "binary"),
    };
    if let Some(bad) = digits.chars().find(|digit| !digit.is_digit(radix)) {
        bail!(INVALID_TEXT_REPRESENTATION, "\"{bad}\" is not a valid {name} digit");
    }
    let width = radix.ilog2();
    check_size(digits.len() * width as usize)?;
    let numbers = digits.chars().filter_map(|digit| digit.to_digit(radix));
    Ok(collect(numbers.flat_map(|number| (0..width).rev().map(move |at| number >> at & 1 == 1))))
}

pub(crate) fn each(bits: &str) -> impl Iterator<Item = bool> {
    bits.bytes().map(|digit| digit == b'1')
}

pub(crate) fn collect(bits: impl Iterator<Item = bool>) -> Value {
    bits.map(|is_set| if is_set { '1' } else { '0' }).collect::<String>().into()
}

/// Takes exactly `length` bits, with zeros after the last.
pub(crate) fn padded(bits: impl Iterator<Item = bool>, length: usize) -> Value {
    collect(bits.chain(std::iter::repeat(false)).take(length))
}

/// Packs eight bits into each byte, from the most significant end.
pub(crate) fn to_bytes(bits: &str) -> impl Iterator<Item = u8> {
    let pack =
        |digits: &[u8]| digits.iter().zip((0..8).rev()).map(|(digit, at)| (digit & 1) << at).sum();
    bits.as_bytes().chunks(8).map(pack)
}

/// The reverse of [`to_bytes`].
pub(crate) fn from_bytes(length: i32, bytes: &[u8]) -> Result<Value> {
    let Some(length) = usize::try_from(length).ok().filter(|it| it.div_ceil(8) == bytes.len())
    else {
        bail!(INVALID_BINARY_REPRESENTATION, "invalid length in external bit string");
    };
    check_size(length)?;
    Ok(collect((0..length).map(|at| bytes[at / 8] << (at % 8) >= 0x80)))
}

/// Returns the low `length` bits of a number, whose sign fills any beyond its own.
pub(crate) fn from_int(number: i64, length: usize) -> Result<Value> {
    check_size(length)?;
    Ok(collect((0..length).rev().map(|at| number >> at.min(63) & 1 == 1)))
}

/// `ty` is `integer` or `bigint`. A string of its full width may give a negative number.
pub(crate) fn to_int(bits: &str, ty: &Type) -> Result<Value> {
    if bits.len() > 8 * ty.length() as usize {
        return Err(crate::builtin::out_of_range(ty));
    }
    let number = each(bits).fold(0, |number, bit| number << 1 | i64::from(bit));
    Ok(if *ty == Type::Int4 { (number as i32).into() } else { number.into() })
}

/// Fits a string to the length that its type declares. Only an `explicit` cast cuts or pads it.
pub(crate) fn fit(bits: &str, ty: &Type, length: usize, explicit: bool) -> Result<Value> {
    let given = bits.len();
    match ty {
        _ if given == length => Ok(bits.into()),
        Type::VarBit if given < length => Ok(bits.into()),
        _ if explicit => check_size(length).map(|()| padded(each(bits), length)),
        Type::VarBit => bail!(
            STRING_DATA_RIGHT_TRUNCATION,
            "bit string too long for type bit varying({length})"
        ),
        _ => bail!(
            STRING_DATA_LENGTH_MISMATCH,
            "bit string length {given} does not match type bit({length})"
        ),
    }
}

/// Applies an operator to each pair of bits.
pub(crate) fn combine(left: &str, right: &str, operator: fn(bool, bool) -> bool) -> Result<Value> {
    if left.len() != right.len() {
        bail!(STRING_DATA_LENGTH_MISMATCH, "cannot combine bit strings of different sizes");
    }
    Ok(collect(each(left).zip(each(right)).map(|(a, b)| operator(a, b))))
}
