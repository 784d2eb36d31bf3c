//! The text forms of arrays and records.

use super::{is_space, parse_field, parse_literal, show, to_text, trim, write_text};
use crate::array::{MAX_DIMENSIONS, MAX_ITEMS, too_large};
use crate::extent::Extent;
use crate::interrupt::{checkpoint, in_pieces};
use crate::{Array, CompositeType, Context, Dimension, Record, Result, Type, Value, bail, error};

pub(super) fn parse_array(
    context: &Context,
    element: &Type,
    typmod: i32,
    text: &str,
) -> Result<Array> {
    let malformed = || error!(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"{text}\"");
    let mut reader =
        ArrayReader { rest: trim(text), lengths: Vec::new(), depth: None, items: Vec::new() };
    let declared = reader.bounds().ok_or_else(malformed)?;
    if reader.rest.chars().take_while(|&c| c == '{').count() > MAX_DIMENSIONS {
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "number of array dimensions exceeds the maximum allowed ({MAX_DIMENSIONS})"
        );
    }
    match reader.list(0) {
        _ if reader.items.len() > MAX_ITEMS => return Err(too_large()),
        Some(()) if reader.rest.is_empty() => {}
        _ => return Err(malformed()),
    }
    let found = reader.lengths.iter().flatten().map(|&length| Dimension { lower: 1, length });
    let dimensions: Vec<_> = match declared.is_empty() {
        true => found.collect(),
        false if declared.iter().map(|d| d.length).eq(found.map(|d| d.length)) => declared,
        false => return Err(malformed()),
    };
    // A number's text can be far longer written out than as it was given.
    let mut extent = Extent::default();
    let items = reader.items.iter().map(|item| {
        checkpoint();
        let item = item
            .as_ref()
            .map_or(Ok(Value::Null), |it| parse_literal(context, element, typmod, it))?;
        extent.add(&item).map(|()| item)
    });
    Array::shaped(dimensions, items.collect::<Result<_>>()?)
}

/// Every method gives `None` for malformed text.
struct ArrayReader<'a> {
    rest: &'a str,
    /// The length that all lists at each depth must have.
    lengths: Vec<Option<i32>>,
    /// The depth that all items must have.
    depth: Option<usize>,
    items: Vec<Option<String>>,
}

impl ArrayReader<'_> {
    fn eat(&mut self, wanted: char) -> bool {
        self.rest = self.rest.trim_start_matches(is_space);
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    /// Reads an array's explicit bounds, such as `[0:2][1:3]=`, if they are present.
    fn bounds(&mut self) -> Option<Vec<Dimension>> {
        let mut dimensions = Vec::new();
        while self.eat('[') {
            let (bounds, rest) = self.rest.split_once(']')?;
            let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
            let lower = lower.parse::<i32>().ok()?;
            let upper = upper.parse::<i32>().ok()?;
            dimensions.push(Dimension { lower, length: upper.checked_sub(lower)?.checked_add(1)? });
            self.rest = rest;
        }
        (dimensions.is_empty() || self.eat('=')).then_some(dimensions)
    }

    fn list(&mut self, depth: usize) -> Option<()> {
        (depth < MAX_DIMENSIONS && self.eat('{')).then_some(())?;
        self.lengths.resize(self.lengths.len().max(depth + 1), None);
        let mut length = 0;
        while !self.eat('}') {
            checkpoint();
            (self.items.len() <= MAX_ITEMS && (length == 0 || self.eat(','))).then_some(())?;
            self.rest = self.rest.trim_start_matches(is_space);
            if self.rest.starts_with('{') {
                self.list(depth + 1)?;
            } else {
                (*self.depth.get_or_insert(depth) == depth).then_some(())?;
                self.item()?;
            }
            length += 1;
        }
        let even = *self.lengths[depth].get_or_insert(length) == length;
        (even && self.depth.is_none_or(|items| depth <= items)).then_some(())
    }

    fn item(&mut self) -> Option<()> {
        let quoted = self.eat('"');
        let mut text = String::new();
        let mut kept = 0;
        let mut escaped = false;
        let mut chars = self.rest.chars();
        loop {
            checkpoint();
            self.rest = chars.as_str();
            match chars.next()? {
                '\\' => {
                    text.push(chars.next()?);
                    kept = text.len();
                    escaped = true;
                }
                '"' if quoted => break self.rest = chars.as_str(),
                ',' | '}' if !quoted => break,
                '"' | '{' if !quoted => return None,
                c => {
                    text.push(c);
                    kept = if quoted || !is_space(c) { text.len() } else { kept };
                }
            }
        }
        text.truncate(kept);
        (quoted || !text.is_empty()).then_some(())?;
        self.items.push((quoted || escaped || !text.eq_ignore_ascii_case("null")).then_some(text));
        Some(())
    }
}

pub(super) fn write_array(context: &Context, array: &Array, out: &mut Vec<u8>) {
    if array.is_vector() {
        let items: Vec<_> = array.items().iter().map(|item| to_text(context, item)).collect();
        return show(out, items.join(" "));
    }
    if array.dimensions().iter().any(|dimension| dimension.lower != 1) {
        for dimension in array.dimensions() {
            show(out, format_args!("[{}:{}]", dimension.lower, dimension.upper()));
        }
        out.push(b'=');
    }
    write_list(context, array.dimensions(), array.items(), out);
}

fn write_list(context: &Context, dimensions: &[Dimension], items: &[Value], out: &mut Vec<u8>) {
    out.push(b'{');
    if let [outer, inner @ ..] = dimensions {
        for (index, part) in items.chunks(items.len() / outer.length as usize).enumerate() {
            checkpoint();
            if index > 0 {
                out.push(b',');
            }
            match (inner, &part[0]) {
                ([_, ..], _) => write_list(context, inner, part, out),
                (_, Value::Null) => show(out, "NULL"),
                (_, item) => write_quoted(context, item, true, out),
            }
        }
    }
    out.push(b'}');
}

/// Writes an item of an array or a record, in quotes if it needs them. Arrays escape with a
/// backslash, and records by doubling.
fn write_quoted(context: &Context, value: &Value, in_array: bool, out: &mut Vec<u8>) {
    let start = out.len();
    write_text(context, value, out);
    let special: &[u8] = if in_array { b"\"\\,{}" } else { b"\"\\,()" };
    let text = &out[start..];
    if text.is_empty()
        || (in_array && text.eq_ignore_ascii_case(b"null"))
        || in_pieces(text).flatten().any(|&byte| special.contains(&byte) || is_space(byte.into()))
    {
        let text = out.split_off(start);
        out.push(b'"');
        for &byte in in_pieces(&text).flatten() {
            if matches!(byte, b'"' | b'\\') {
                out.push(if in_array { b'\\' } else { byte });
            }
            out.push(byte);
        }
        out.push(b'"');
    }
}

pub(super) fn write_record(context: &Context, record: &Record, out: &mut Vec<u8>) {
    out.push(b'(');
    for (index, value) in record.values.iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        if !value.is_null() {
            write_quoted(context, value, false, out);
        }
    }
    out.push(b')');
}

pub(super) fn parse_record(context: &Context, ty: &CompositeType, text: &str) -> Result<Value> {
    let fields = &ty.fields;
    let rest = trim(text).strip_prefix('(');
    let Some(parts) = rest.and_then(|rest| split_fields(rest, fields.len(), &[')'])) else {
        bail!(INVALID_TEXT_REPRESENTATION, "malformed record literal: \"{text}\"");
    };
    let values = parts.iter().zip(fields.iter()).map(|(part, field)| match part {
        Some(text) => parse_field(context, &field.ty, field.typmod, text),
        None => Ok(Value::Null),
    });
    ty.record(values.collect::<Result<_>>()?, false)
}

/// Splits what follows the opening bracket of a record or a range, which must end with one of `closers`.
pub(super) fn split_fields(
    text: &str,
    count: usize,
    closers: &[char],
) -> Option<Vec<Option<String>>> {
    let mut chars = text.chars().peekable();
    let mut parts = Vec::new();
    let mut part = None::<String>;
    let mut quoted = false;
    while parts.len() < count {
        checkpoint();
        match chars.next()? {
            end if !quoted && (end == ',' || closers.contains(&end)) => {
                parts.push(part.take());
                ((end != ',') == (parts.len() == count)).then_some(())?;
            }
            '\\' => part.get_or_insert_default().push(chars.next()?),
            '"' if quoted && chars.next_if_eq(&'"').is_some() => {
                part.get_or_insert_default().push('"')
            }
            '"' => {
                part.get_or_insert_default();
                quoted = !quoted;
            }
            c => part.get_or_insert_default().push(c),
        }
    }
    chars.next().is_none().then_some(parts)
}
