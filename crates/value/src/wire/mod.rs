//! Values as clients send and receive them, in PostgreSQL's text and binary formats.

mod binary;
mod container;
pub(crate) mod float;
mod scalar;

use std::fmt::Display;
use std::io::Write;
use std::sync::Arc;

pub use binary::{parse_binary, write_binary};
pub(crate) use scalar::{char_byte, char_value, hex, parse_bytea_escapes, parse_hex};

use crate::datetime::{self, IntervalFields};
use crate::text_search::{Config, Query, Vector};
use crate::{Context, Jsonb, Numeric, Oid, Result, SqlError, Type, Value, bail, error, json};

/// A value of type `name` holds at most this many bytes.
const MAX_NAME_BYTES: usize = 63;

/// As much of an identifier as counts.
pub fn cut_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

pub fn parse_text(context: &Context, ty: &Type, text: &str) -> Result<Value> {
    use Type::*;
    Ok(match ty {
        Int2 | Int4 | Int8 | Oid | Xid | Xid8 => Value::Int(scalar::parse_int(ty, text)?),
        Text | Varchar | Unknown | AclItem | PgNodeTree => Value::text(text),
        PgSnapshot | TxidSnapshot => crate::XidSnapshot::parse(text)
            .ok_or_else(|| bad_syntax(Type::PgSnapshot, text))?
            .into(),
        JsonPath => crate::json_path::JsonPath::to_value(text)?,
        TsVector => Vector::parse(text)?.to_value()?,
        TsQuery => Query::parse(text, None)?.to_value()?,
        Bool => Value::Bool(scalar::parse_bool(text)?),
        Float4 => Value::Float4(float::parse(ty, text)?),
        Float8 => Value::Float8(float::parse(ty, text)?),
        Numeric => Value::Numeric(self::Numeric::parse(text)?),
        BpChar => Value::BpChar(text.into()),
        Name => Value::text(cut_name(text)),
        Char => char_value(char_byte(text))?,
        Bytea => Value::Bytea(match text.strip_prefix("\\x") {
            Some(digits) => parse_hex(digits)?.into(),
            None => parse_bytea_escapes(text)?.into(),
        }),
        Uuid => Value::Uuid(scalar::parse_uuid(text).ok_or_else(|| bad_syntax(ty, text))?),
        Bit | VarBit => crate::bits::parse(text)?,
        PgLsn => Value::Lsn(crate::PgLsn::parse(text)?),
        Inet => Value::Inet(crate::Inet::parse(text)?),
        Date | Time | Timestamp | TimestampTz => datetime::parse(context, ty, text)?,
        Interval => datetime::parse_interval(text, IntervalFields::ALL)?.into(),
        Json => json::validate(text).map(|()| Value::Json(text.into()))?,
        Jsonb => self::Jsonb::parse(text)?.into(),
        Enum(ty) => ty.by_name(text)?,
        Domain(domain) => {
            let value = parse_field(context, &domain.under, domain.typmod, text)?;
            crate::apply_typmod(value, &domain.under, domain.typmod, false)?
        }
        Array(element) => container::parse_array(context, element, crate::NO_TYPMOD, text)?.into(),
        Composite(composite) => container::parse_record(context, composite, text)?,
        Int2Vector | OidVector => {
            let element = ty.element().unwrap_or(ty);
            let items = text.split_whitespace().map(|item| parse_text(context, element, item));
            crate::Array::vector(items.collect::<Result<_>>()?).into()
        }
        Void => Value::VOID,
        _ if ty.is_reg() => reg_value(context, ty, parse_reg(context, ty, text)?),
        _ => return Err(SqlError::unsupported(format_args!("input of type {ty}"))),
    })
}

/// Reads a literal whose type has a modifier, which can change its meaning: `interval '2' day`.
/// The modifier must still be applied afterwards.
pub fn parse_literal(context: &Context, ty: &Type, typmod: i32, text: &str) -> Result<Value> {
    match ty {
        Type::Interval => {
            datetime::parse_interval(text, IntervalFields::of(typmod)).map(Value::from)
        }
        _ => parse_text(context, ty, text),
    }
}

/// The same for a field of a record or of `COPY`, where the modifier reaches an array's items too.
pub fn parse_field(context: &Context, ty: &Type, typmod: i32, text: &str) -> Result<Value> {
    match ty {
        Type::Array(element) => {
            container::parse_array(context, element, typmod, text).map(Value::from)
        }
        _ => parse_literal(context, ty, typmod, text),
    }
}

fn parse_reg(context: &Context, ty: &Type, text: &str) -> Result<Oid> {
    match (&context.names, text) {
        (_, "-") => Ok(0),
        _ if !text.is_empty() && text.bytes().all(|c| c.is_ascii_digit()) => {
            scalar::parse_int(&Type::Oid, text).map(|oid| oid as Oid)
        }
        _ if *ty == Type::RegConfig => Config::named(text).map(Config::oid),
        (Some(names), _) => names.oid_of(ty, text),
        (None, _) => Err(SqlError::unsupported(format_args!("a {ty} name here"))),
    }
}

pub(crate) fn reg_value(context: &Context, ty: &Type, oid: Oid) -> Value {
    let name = match ty {
        Type::RegConfig => Config::of(&oid.into()).ok().map(|config| config.name().to_owned()),
        _ => context.names.as_ref().and_then(|names| names.name_of(ty, oid)),
    };
    Value::Reg(
        oid,
        Arc::new(name.unwrap_or_else(|| if oid == 0 { "-".into() } else { oid.to_string() })),
    )
}

/// Checks that a client's bytes are UTF-8 without a zero byte (22021).
pub fn check_text(bytes: &[u8]) -> Result<&str> {
    let bad = match std::str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    bail!(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}")
}

/// Appends the text form; nothing for a null.
pub fn write_text(context: &Context, value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => {}
        Value::Bool(value) => out.push(if *value { b't' } else { b'f' }),
        Value::Int(value) => out.extend_from_slice(itoa::Buffer::new().format(*value).as_bytes()),
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::BpChar(text) | Value::Json(text) => out.extend_from_slice(text.as_bytes()),
        Value::Enum(label) => out.extend_from_slice(label.name.as_bytes()),
        Value::Reg(_, name) => out.extend_from_slice(name.as_bytes()),
        Value::Float4(value) => float::write(*value, out),
        Value::Float8(value) => float::write(*value, out),
        Value::Numeric(number) => show(out, number),
        Value::Bytea(bytes) => show(out, format_args!("\\x{}", hex(bytes))),
        Value::Uuid(bytes) => {
            let parts = [&bytes[..4], &bytes[4..6], &bytes[6..8], &bytes[8..10], &bytes[10..]];
            show(out, parts.map(hex).join("-"));
        }
        Value::Date(_) | Value::Time(_) | Value::Timestamp(_) | Value::TimestampTz(_) => {
            show(out, datetime::Shown { value, zone: &context.time_zone, json: false });
        }
        Value::Interval(interval) if context.iso_intervals => {
            show(out, format_args!("{interval:#}"))
        }
        Value::Interval(interval) => show(out, interval),
        Value::Jsonb(json) => show(out, json),
        Value::Inet(address) => show(out, address),
        Value::Lsn(position) => show(out, position),
        Value::Array(array) => container::write_array(context, array, out),
        Value::Record(record) => container::write_record(context, record, out),
    }
}

/// [`write_text`] for a client's result. A cancel ends it, and leaves a part of the text in `out`.
#[inline]
pub fn write_result(context: &Context, value: &Value, out: &mut Vec<u8>) -> Result<()> {
    let mut write = || {
        write_text(context, value, out);
        Ok(())
    };
    match value {
        Value::Array(_) | Value::Record(_) | Value::Jsonb(_) | Value::Bytea(_) => {
            crate::interrupt::interruptible(write)
        }
        _ => write(),
    }
}

pub fn to_text(context: &Context, value: &Value) -> String {
    let mut out = Vec::new();
    write_text(context, value, &mut out);
    String::from_utf8(out).expect("text forms are UTF-8")
}

/// A value as an error quotes it: `null`, or its text up to `most_bytes` and then `...`. A cancel or a lack of
/// memory leaves only the dots, so the error itself is still the one reported.
pub fn excerpt(context: &Context, value: &Value, most_bytes: usize) -> String {
    if value.is_null() {
        return "null".into();
    }
    let mut out = Vec::new();
    if write_result(context, value, &mut out).is_err() {
        return "...".into();
    }
    let text = String::from_utf8(out).expect("text forms are UTF-8");
    if text.len() <= most_bytes {
        return text;
    }
    format!("{}...", &text[..text.floor_char_boundary(most_bytes)])
}

fn show(out: &mut Vec<u8>, value: impl Display) {
    write!(out, "{value}").expect("writing to memory cannot fail");
}

pub(crate) fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Whether there is a minus sign, and what follows the sign if any.
pub(crate) fn split_sign(text: &str) -> (bool, &str) {
    (text.starts_with('-'), text.strip_prefix(['-', '+']).unwrap_or(text))
}

pub(crate) fn bad_syntax(ty: impl Display, text: &str) -> SqlError {
    error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type {ty}: \"{text}\"")
}
