//! SQL values as JSON: `to_json` and `to_jsonb`.

use super::reader::is_number;
use super::{Jsonb, Quoted};
use crate::interrupt::checkpoint;
use crate::value::check_size;
use crate::{Context, Dimension, Result, Type, Value, bail, datetime, wire};

/// Appends what `to_json` gives.
pub(crate) fn write_value(context: &Context, value: &Value, out: &mut String) -> Result<()> {
    checkpoint();
    match value {
        Value::Null => out.push_str("null"),
        Value::Json(_) | Value::Jsonb(_) => out.push_str(&wire::to_text(context, value)),
        Value::Array(array) => write_items(context, array.dimensions(), array.items(), out)?,
        Value::Record(record) => {
            out.push('{');
            for (index, (field, value)) in record.fields.iter().zip(&record.values).enumerate() {
                out.push_str(&format!(
                    "{}{}:",
                    if index > 0 { "," } else { "" },
                    Quoted(&field.name)
                ));
                match field.ty.is_json_string_of_digits() {
                    true => write_value(context, &digits_as_text(context, value)?, out)?,
                    false => write_value(context, value, out)?,
                }
            }
            out.push('}');
        }
        _ => {
            let text = scalar_text(context, value);
            let bare = match value {
                Value::Int(_) | Value::Float4(_) | Value::Float8(_) | Value::Numeric(_) => {
                    is_number(&text)
                }
                _ => matches!(value, Value::Bool(_)),
            };
            out.push_str(&if bare { text } else { Quoted(&text).to_string() });
        }
    }
    check_size(out.len())
}

impl Type {
    /// Whether its values, or its items, are held as integers, while JSON shows them as strings.
    pub fn is_json_string_of_digits(&self) -> bool {
        matches!(self.innermost(), Type::Oid | Type::Xid | Type::Xid8)
    }
}

fn digits_as_text(context: &Context, value: &Value) -> Result<Value> {
    Ok(match value {
        Value::Null => Value::Null,
        Value::Array(array) => array.map(|item| digits_as_text(context, item))?.into(),
        _ => wire::to_text(context, value).into(),
    })
}

fn write_items(
    context: &Context,
    dimensions: &[Dimension],
    items: &[Value],
    out: &mut String,
) -> Result<()> {
    out.push('[');
    if let [outer, inner @ ..] = dimensions {
        for (index, part) in items.chunks(items.len() / outer.length as usize).enumerate() {
            if index > 0 {
                out.push(',');
            }
            match inner {
                [] => write_value(context, &part[0], out)?,
                _ => write_items(context, inner, part, out)?,
            }
        }
    }
    out.push(']');
    Ok(())
}

fn scalar_text(context: &Context, value: &Value) -> String {
    match value {
        Value::Bool(value) => value.to_string(),
        Value::Timestamp(_) | Value::TimestampTz(_) => {
            datetime::Shown { value, zone: &context.time_zone, json: true }.to_string()
        }
        _ => wire::to_text(context, value),
    }
}

/// Converts a SQL value to `jsonb`, as `to_jsonb` does.
pub(crate) fn from_value(context: &Context, value: &Value) -> Result<Jsonb> {
    checkpoint();
    Ok(match value {
        Value::Jsonb(json) => Jsonb::clone(json),
        Value::Int(number) => Jsonb::Number((*number).into()),
        Value::Text(text) => Jsonb::String(text.clone()),
        Value::Null => Jsonb::Null,
        Value::Numeric(number) if number.is_finite() => Jsonb::Number(number.clone()),
        _ => {
            let mut text = String::new();
            write_value(context, value, &mut text)?;
            Jsonb::parse(&text)?
        }
    })
}

/// Returns a value as the key of an object.
pub(crate) fn key_text(context: &Context, value: &Value) -> Result<String> {
    match value {
        Value::Null => bail!(INVALID_PARAMETER_VALUE, "key must not be null"),
        Value::Array(_) | Value::Record(_) | Value::Json(_) | Value::Jsonb(_) => {
            bail!(
                INVALID_PARAMETER_VALUE,
                "key value must be scalar, not array, composite, or json"
            )
        }
        _ => Ok(scalar_text(context, value)),
    }
}
