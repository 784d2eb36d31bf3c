//! The text and binary forms of ranges.

use super::binary::{malformed, read_item, take, write_item};
use super::container::split_fields;
use super::{is_space, parse_text, to_text, trim};
use crate::{Context, Range, Result, Type, Value, bail};

/// The flags that begin the binary form. The pairs are for the lower bound and the upper.
const EMPTY: u8 = 1;
const INCLUDED: [u8; 2] = [2, 4];
const UNLIMITED: [u8; 2] = [8, 16];

pub(super) fn parse(context: &Context, subtype: &Type, text: &str) -> Result<Range> {
    let trimmed = trim(text);
    if trimmed.eq_ignore_ascii_case("empty") {
        return Ok(Range::EMPTY);
    }
    let rest = trimmed.strip_prefix(['[', '(']);
    let Some(parts) = rest.and_then(|rest| split_fields(rest, 2, &[']', ')'])) else {
        bail!(INVALID_TEXT_REPRESENTATION, "malformed range literal: \"{text}\"");
    };
    let value = |at: usize| {
        parts[at].as_ref().map_or(Ok(Value::Null), |text| parse_text(context, subtype, text))
    };
    Range::new(subtype, (value(0)?, trimmed.starts_with('[')), (value(1)?, trimmed.ends_with(']')))
}

pub(super) fn write_text(context: &Context, range: &Range, out: &mut Vec<u8>) {
    let Some([lower, upper]) = range.bounds() else { return out.extend(b"empty") };
    // Only a timestamp's or a date's spaces need quotes, and nothing needs an escape.
    let texts = [lower.0, upper.0].map(|value| match to_text(context, value) {
        text if text.contains(is_space) => format!("\"{text}\""),
        text => text,
    });
    out.push(if lower.1 { b'[' } else { b'(' });
    out.extend(texts.join(",").bytes());
    out.push(if upper.1 { b']' } else { b')' });
}

pub(super) fn read(context: &Context, subtype: &Type, input: &mut &[u8]) -> Result<Range> {
    let [flags] = take(input)?;
    if flags & EMPTY != 0 {
        return Ok(Range::EMPTY);
    }
    let mut bound = |end: usize| {
        if flags & UNLIMITED[end] != 0 {
            return Ok((Value::Null, false));
        }
        match read_item(context, subtype, input)? {
            Value::Null => Err(malformed()),
            value => Ok((value, flags & INCLUDED[end] != 0)),
        }
    };
    Range::new(subtype, bound(0)?, bound(1)?)
}

pub(super) fn write_binary(subtype: &Type, range: &Range, out: &mut Vec<u8>) -> Result<()> {
    let flags = out.len();
    out.push(if range.ends().is_none() { EMPTY } else { 0 });
    for (end, (value, is_included)) in range.bounds().into_iter().flatten().enumerate() {
        if is_included {
            out[flags] |= INCLUDED[end];
        }
        match value {
            Value::Null => out[flags] |= UNLIMITED[end],
            value => write_item(subtype, value, out)?,
        }
    }
    Ok(())
}
