//! The hash by which PostgreSQL chooses a row's hash partition.
//!
//! A dump loads rows straight into each partition, so every bit must be PostgreSQL's. Stored rows lie
//! where it put them, so it is part of the stored format too.

use super::bytes::lookup3;
use crate::value::unpadded;
use crate::{Numeric, Type, Value};

const SEED: u64 = 0x7a5b_2236_7996_dcfd;

/// The hash of the columns of a partition key, taken in order.
#[derive(Clone, Copy, Default)]
pub struct PartitionHash(pub u64);

impl PartitionHash {
    pub fn supports(ty: &Type) -> bool {
        use Type::*;
        let ty = ty.base();
        ty.is_integer()
            || matches!(ty, Bool | Oid | Float4 | Float8 | Numeric | Bytea | Uuid)
            || matches!(ty, Text | Varchar | Name | BpChar | Date | Time | Timestamp | TimestampTz)
    }

    /// Takes in the next column. A null leaves the hash as it is.
    #[inline]
    pub fn with(self, value: &Value) -> PartitionHash {
        let Some(hash) = hash_of(value) else { return self };
        let mixed = hash.wrapping_add(0x49a0_f4dd_15e5_a8e3);
        PartitionHash(self.0 ^ mixed.wrapping_add(self.0 << 54).wrapping_add(self.0 >> 7))
    }
}

fn hash_of(value: &Value) -> Option<u64> {
    Some(match value {
        Value::Int(n) | Value::Time(n) | Value::Timestamp(n) | Value::TimestampTz(n) => integer(*n),
        Value::Bool(value) => integer((*value).into()),
        Value::Date(days) => integer((*days).into()),
        Value::Reg(oid, _) => integer((*oid).into()),
        Value::Float4(number) => float((*number).into()),
        Value::Float8(number) => float(*number),
        Value::Numeric(number) => numeric(number),
        Value::Text(text) => lookup3(text.as_bytes(), SEED),
        Value::BpChar(text) => lookup3(unpadded(text).as_bytes(), SEED),
        Value::Bytea(bytes) => lookup3(bytes, SEED),
        Value::Uuid(bytes) => lookup3(bytes, SEED),
        _ => return None,
    })
}

/// The halves are folded so that a number has one hash in every width that can hold it.
fn integer(number: i64) -> u64 {
    let high = (number >> 32) as u32;
    let folded = number as u32 ^ if number < 0 { !high } else { high };
    lookup3(&folded.to_le_bytes(), SEED)
}

fn float(number: f64) -> u64 {
    let number = if number.is_nan() { f64::NAN } else { number };
    if number == 0.0 { SEED } else { lookup3(&number.to_le_bytes(), SEED) }
}

/// Hashes the digits in base 10,000, without the zeros at either end, and the weight of the first.
fn numeric(number: &Numeric) -> u64 {
    if !number.is_finite() {
        return SEED;
    }
    let text = number.abs().to_string();
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let zeros = |part: &str| "0".repeat(part.len().next_multiple_of(4) - part.len());
    let padded = format!("{}{whole}{fraction}{}", zeros(whole), zeros(fraction));
    let digit = |four: &[u8]| four.iter().fold(0, |sum, it| sum * 10 + u16::from(it - b'0'));
    let digits: Vec<u16> = padded.as_bytes().chunks(4).map(digit).collect();
    let is_set = |digit: &u16| *digit != 0;
    let Some((first, last)) = digits.iter().position(is_set).zip(digits.iter().rposition(is_set))
    else {
        return SEED - 1;
    };
    let bytes: Vec<u8> = digits[first..=last].iter().flat_map(|it| it.to_le_bytes()).collect();
    let weight = whole.len().div_ceil(4) as i64 - 1 - first as i64;
    lookup3(&bytes, SEED) ^ weight as u64
}
