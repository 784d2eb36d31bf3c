//! The binary forms.

use super::{char_byte, char_value, check_text, parse_text, reg_value, show};
use crate::numeric::Digits;
use crate::text_search::{Query, Vector};
use crate::{
    Array, Context, Dimension, Interval, Numeric, Result, SqlError, Type, Value, bail, datetime,
    error,
};

const JSONB_VERSION: u8 = 1;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

pub fn parse_binary(context: &Context, ty: &Type, mut bytes: &[u8]) -> Result<Value> {
    let value = read(context, ty, &mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(malformed()) }
}

fn read(context: &Context, ty: &Type, input: &mut &[u8]) -> Result<Value> {
    Ok(match ty {
        Type::Int8 => i64::from_be_bytes(take(input)?).into(),
        Type::Int4 => i32::from_be_bytes(take(input)?).into(),
        Type::Int2 => i16::from_be_bytes(take(input)?).into(),
        Type::Oid | Type::Xid => u32::from_be_bytes(take(input)?).into(),
        Type::Xid8 => match i64::from_be_bytes(take(input)?) {
            id @ 0.. => id.into(),
            _ => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value is out of range for type xid8"),
        },
        Type::PgSnapshot | Type::TxidSnapshot => {
            crate::XidSnapshot::from_binary(std::mem::take(input)).ok_or_else(malformed)?.into()
        }
        Type::TsVector => Vector::read_binary(input).ok_or_else(malformed)?.to_value()?,
        Type::TsQuery => Query::read_binary(input).ok_or_else(malformed)?.to_value()?,
        Type::Bool => Value::Bool(take(input)? != [0]),
        Type::Char => char_value(u8::from_be_bytes(take(input)?))?,
        Type::Float4 => f32::from_be_bytes(take(input)?).into(),
        Type::Float8 => f64::from_be_bytes(take(input)?).into(),
        Type::Numeric => read_numeric(input)?.into(),
        Type::Bytea => Value::Bytea(std::mem::take(input).into()),
        Type::PgLsn => Value::Lsn(crate::PgLsn(u64::from_be_bytes(take(input)?))),
        Type::Bit | Type::VarBit => {
            crate::bits::from_bytes(take_i32(input)?, std::mem::take(input))?
        }
        Type::Uuid => Value::Uuid(take(input)?),
        Type::Inet => match crate::Inet::from_bytes(std::mem::take(input)) {
            Some(address) => Value::Inet(address),
            None => crate::bail!(INVALID_BINARY_REPRESENTATION, "invalid external \"inet\" value"),
        },
        Type::Date => Value::Date(match i32::from_be_bytes(take(input)?) {
            infinite @ (i32::MIN | i32::MAX) => infinite,
            days => datetime::check_date(days.into())?,
        }),
        Type::Time => match i64::from_be_bytes(take(input)?) {
            micros @ 0..=datetime::MICROS_PER_DAY => Value::Time(micros),
            _ => bail!(DATETIME_FIELD_OVERFLOW, "time out of range"),
        },
        Type::Timestamp => Value::Timestamp(read_timestamp(input)?),
        Type::TimestampTz => Value::TimestampTz(read_timestamp(input)?),
        Type::Interval => Value::Interval(Interval {
            micros: i64::from_be_bytes(take(input)?),
            days: take_i32(input)?,
            months: take_i32(input)?,
        }),
        Type::Jsonb | Type::JsonPath if take(input)? != [JSONB_VERSION] => return Err(malformed()),
        Type::Array(element) => read_array(context, element, input)?.into(),
        Type::Int2Vector | Type::OidVector => {
            Array::vector(read_array(context, ty.element().unwrap_or(ty), input)?.items().into())
                .into()
        }
        Type::Domain(domain) => {
            let value = read(context, &domain.under, input)?;
            crate::apply_typmod(value, &domain.under, domain.typmod, false)?
        }
        Type::Composite(composite) => {
            if take_i32(input)? as usize != composite.fields.len() {
                bail!(DATATYPE_MISMATCH, "wrong number of columns in a record of type {ty}");
            }
            let values = composite.fields.iter().map(|field| {
                take_oid(input, &field.ty)?;
                read_item(context, &field.ty, input)
            });
            composite.record(values.collect::<Result<_>>()?, false)?
        }
        _ if ty.is_reg() => reg_value(context, ty, u32::from_be_bytes(take(input)?)),
        // For the remaining types, the rest of the input is the value's text.
        _ => parse_text(context, ty, check_text(std::mem::take(input))?)?,
    })
}

fn read_timestamp(input: &mut &[u8]) -> Result<i64> {
    let micros = i64::from_be_bytes(take(input)?);
    if datetime::is_finite(micros) { datetime::check_timestamp(micros.into()) } else { Ok(micros) }
}

fn read_numeric(input: &mut &[u8]) -> Result<Numeric> {
    let mut word = || take(input).map(u16::from_be_bytes);
    let count = word()?;
    let weight = word()? as i16;
    let sign = word()?;
    let scale = word()?;
    let mut digits = Vec::new();
    for _ in 0..count {
        let group = Some(word()?).filter(|&group| group < 10_000).ok_or_else(malformed)?;
        digits.extend([1000, 100, 10, 1].map(|unit| (group / unit % 10) as u8));
    }
    match sign {
        NAN => Ok(Numeric::NAN),
        INFINITY | NEGATIVE_INFINITY => Ok(Numeric::infinity(sign == NEGATIVE_INFINITY)),
        0 | NEGATIVE => Digits::new(sign == NEGATIVE, digits, 4 * (i32::from(weight) + 1), 0)
            .rescale(scale.into(), false)
            .to_numeric(),
        _ => Err(malformed()),
    }
}

fn read_array(context: &Context, element: &Type, input: &mut &[u8]) -> Result<Array> {
    let count = take_i32(input)?;
    let _has_nulls = take_i32(input)?;
    take_oid(input, element)?;
    let dimension = |_| Ok(Dimension { length: take_i32(input)?, lower: take_i32(input)? });
    let dimensions = (0..count).map(dimension).collect::<Result<Vec<_>>>()?;
    let items = (0..Array::count(&dimensions)?).map(|_| read_item(context, element, input));
    Array::shaped(dimensions, items.collect::<Result<_>>()?)
}

fn read_item(context: &Context, ty: &Type, input: &mut &[u8]) -> Result<Value> {
    match take_i32(input)? {
        -1 => Ok(Value::Null),
        length => {
            parse_binary(context, ty, input.split_off(..length as usize).ok_or_else(malformed)?)
        }
    }
}

fn take<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let Some((bytes, rest)) = input.split_first_chunk() else {
        bail!(PROTOCOL_VIOLATION, "insufficient data left in message");
    };
    *input = rest;
    Ok(*bytes)
}

fn take_i32(input: &mut &[u8]) -> Result<i32> {
    take(input).map(i32::from_be_bytes)
}

/// Only built-in types are compared. Other OIDs differ between databases, and drivers give a domain its
/// base type's.
fn take_oid(input: &mut &[u8], expected: &Type) -> Result<()> {
    const FIRST_VARYING_OID: u32 = 10_000;
    match u32::from_be_bytes(take(input)?) {
        oid if oid == expected.oid() || oid.max(expected.oid()) >= FIRST_VARYING_OID => Ok(()),
        oid => bail!(DATATYPE_MISMATCH, "binary data has type {oid} instead of {expected}"),
    }
}

fn malformed() -> SqlError {
    error!(INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}

/// Appends the binary form, without a length; nothing for a null.
pub fn write_binary(ty: &Type, value: &Value, out: &mut Vec<u8>) -> Result<()> {
    let ty = ty.base();
    match value {
        Value::Null => {}
        Value::Int(value) => match ty.length() {
            8 => out.extend(value.to_be_bytes()),
            2 => out.extend((*value as i16).to_be_bytes()),
            _ => out.extend((*value as i32).to_be_bytes()),
        },
        Value::Bool(value) => out.push(u8::from(*value)),
        Value::Text(bits) if matches!(ty, Type::Bit | Type::VarBit) => {
            out.extend((bits.len() as i32).to_be_bytes());
            out.extend(crate::bits::to_bytes(bits));
        }
        Value::Text(text) if *ty == Type::Char => out.push(char_byte(text)),
        Value::Text(text) if matches!(ty, Type::PgSnapshot | Type::TxidSnapshot) => {
            crate::XidSnapshot::parse(text).ok_or_else(|| value.mistyped())?.write_binary(out);
        }
        Value::Text(text) if *ty == Type::TsVector => Vector::parse(text)?.write_binary(out),
        Value::Text(text) if *ty == Type::TsQuery => Query::parse(text, None)?.write_binary(out),
        Value::Text(text) if *ty == Type::JsonPath => {
            out.extend([JSONB_VERSION].iter().chain(text.as_bytes()))
        }
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::BpChar(text) | Value::Json(text) => out.extend_from_slice(text.as_bytes()),
        Value::Enum(label) => out.extend_from_slice(label.name.as_bytes()),
        Value::Reg(oid, _) => out.extend(oid.to_be_bytes()),
        Value::Float4(value) => out.extend(value.to_be_bytes()),
        Value::Float8(value) => out.extend(value.to_be_bytes()),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Bytea(bytes) => out.extend_from_slice(bytes),
        Value::Lsn(position) => out.extend(position.0.to_be_bytes()),
        Value::Uuid(bytes) => out.extend(bytes),
        Value::Inet(address) => out.extend(address.to_bytes()),
        Value::Date(days) => out.extend(days.to_be_bytes()),
        Value::Time(n) | Value::Timestamp(n) | Value::TimestampTz(n) => out.extend(n.to_be_bytes()),
        Value::Interval(interval) => {
            out.extend(interval.micros.to_be_bytes());
            out.extend(interval.days.to_be_bytes());
            out.extend(interval.months.to_be_bytes());
        }
        Value::Jsonb(json) => {
            out.push(JSONB_VERSION);
            show(out, json);
        }
        Value::Array(array) => {
            // An array has a header, each dimension's length and lower bound, and then its items.
            let element = ty.element().ok_or_else(|| value.mistyped())?;
            let has_nulls = array.items().iter().any(Value::is_null);
            let header = [array.dimensions().len() as i32, has_nulls.into(), element.oid() as i32];
            let bounds = array.dimensions().iter().flat_map(|d| [d.length, d.lower]);
            out.extend(header.into_iter().chain(bounds).flat_map(i32::to_be_bytes));
            array.items().iter().try_for_each(|item| write_item(element, item, out))?;
        }
        Value::Record(record) => {
            // A record has its number of fields, and then each field's type and value.
            out.extend((record.values.len() as i32).to_be_bytes());
            for (field, value) in record.fields.iter().zip(&record.values) {
                out.extend(field.ty.oid().to_be_bytes());
                write_item(&field.ty, value, out)?;
            }
        }
    }
    Ok(())
}

fn write_item(ty: &Type, value: &Value, out: &mut Vec<u8>) -> Result<()> {
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        write_binary(ty, value, out)?;
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

/// Writes a number as groups of four digits, aligned at the point. The weight is the first group's
/// power of 10,000.
fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let words = match number.digits() {
        None if number.is_nan() => vec![0, 0, NAN, 0],
        None => vec![0, 0, if number.signum() < 0 { NEGATIVE_INFINITY } else { INFINITY }, 32],
        Some(digits) if digits.significant.is_empty() => vec![0, 0, 0, digits.scale as u16],
        Some(digits) => {
            let weight = digits.weight();
            let last = (digits.point - digits.significant.len() as i32).div_euclid(4);
            let sign = if digits.negative { NEGATIVE } else { 0 };
            let header = [(weight - last + 1) as u16, weight as u16, sign, digits.scale as u16];
            header
                .into_iter()
                .chain((last..=weight).rev().map(|weight| digits.group(weight)))
                .collect()
        }
    };
    out.extend(words.into_iter().flat_map(u16::to_be_bytes));
}
