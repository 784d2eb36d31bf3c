//! Functions on text. Lengths and positions count characters.

use std::ops::Range;

use std::collections::{BTreeMap, BTreeSet};

use super::{Args, MAX_SCANNED, Registry, out_of_range};
use crate::interrupt::checkpoint;
use crate::value::{check_size, unpadded};
use crate::{Context, Result, Value, bail, wire};

pub(super) fn register(r: &mut Registry) {
    // Register concatenation.
    r.scalar("||(text, text) text", |_, a| join([a.str(0)?, a.str(1)?], ""));
    for pair in ["anynonarray, text", "text, anynonarray"] {
        r.scalar(format!("||({pair}) text"), |cx, a| {
            join(a.iter().map(|arg| as_text(cx, arg)), "")
        })
        .casts_to_text();
    }
    r.scalar("concat(any...) text", |cx, a| join(shown(cx, a), "")).takes_nulls().stable();
    r.scalar("concat_ws(text, any...) text", |cx, a| {
        a.optional_str(0).map_or(Ok(Value::Null), |separator| join(shown(cx, &a[1..]), separator))
    })
    .takes_nulls()
    .stable();

    // Register the functions that measure or convert one value.
    r.scalar("length,char_length,character_length(text) int4", |_, a| Ok(length(a.str(0)?).into()));
    r.scalar("length,char_length,character_length(bpchar) int4", |_, a| {
        Ok(length(unpadded(a.str(0)?)).into())
    });
    for ty in ["text", "bpchar"] {
        r.scalar(format!("octet_length({ty}) int4"), |_, a| Ok((a.str(0)?.len() as i64).into()))
            .constant_time();
    }
    r.scalar("bit_length(text) int4", |_, a| Ok((8 * a.str(0)?.len() as i64).into()))
        .constant_time();
    r.scalar("reverse(text) text", |_, a| {
        Ok(a.str(0)?.chars().rev().inspect(|_| checkpoint()).collect::<String>().into())
    });
    r.scalar("ascii(text) int4", |_, a| Ok(a.str(0)?.chars().next().map_or(0, u32::from).into()));
    r.scalar("chr(int4) text", |_, a| chr(a.int(0)?));

    // Register the functions that work with positions in a string.
    r.scalar("substr,substring(text, int4, int4?) text", |_, a| {
        Ok(chars(a.str(0)?, wanted_range(a)?).into())
    });
    r.scalar("left(text, int4) text", |_, a| {
        let text = a.str(0)?;
        let count = a.int(1)?;
        Ok(chars(text, 0..if count < 0 { length(text) + count } else { count }).into())
    });
    r.scalar("right(text, int4) text", |_, a| {
        let text = a.str(0)?;
        let count = a.int(1)?;
        Ok(chars(text, if count < 0 { -count } else { length(text) - count }..i64::MAX).into())
    });
    r.scalar("overlay(text, text, int4, int4?) text", |_, a| {
        let text = a.str(0)?;
        let replaced = overlaid_range(a, length(a.str(1)?))?;
        join([chars(text, 0..replaced.start), a.str(1)?, chars(text, replaced.end..i64::MAX)], "")
    });
    r.scalar("strpos,position(text, text) int4", |_, a| {
        let text = a.str(0)?;
        Ok(text.find(a.str(1)?).map_or(0, |at| length(&text[..at]) + 1).into())
    });
    r.scalar("^@,starts_with(text, text) bool", |_, a| Ok(a.str(0)?.starts_with(a.str(1)?).into()));

    // Register trimming, padding, replacing and splitting.
    r.scalar("btrim(text, text?) text", |_, a| Ok(a.str(0)?.trim_matches(trimmed(a)).into()));
    r.scalar("ltrim(text, text?) text", |_, a| Ok(a.str(0)?.trim_start_matches(trimmed(a)).into()));
    r.scalar("rtrim(text, text?) text", |_, a| Ok(a.str(0)?.trim_end_matches(trimmed(a)).into()));
    r.scalar("lpad(text, int4, text?) text", |_, a| {
        pad(a).and_then(|(text, fill)| join([&fill, text], ""))
    })
    .working_through(|a| text_bytes(a) + count(a));
    r.scalar("rpad(text, int4, text?) text", |_, a| {
        pad(a).and_then(|(text, fill)| join([text, &fill], ""))
    })
    .working_through(|a| text_bytes(a) + count(a));
    r.scalar("repeat(text, int4) text", |_, a| {
        let text = a.str(0)?;
        let times = a.int(1)?.max(0) as usize;
        check_size(text.len() * times).map(|()| text.repeat(times).into())
    })
    .working_through(|a| text_bytes(a).saturating_mul(count(a)));
    r.scalar("replace(text, text, text) text", |_, a| join(split(a.str(0)?, a.str(1)?), a.str(2)?));
    r.scalar("translate(text, text, text) text", |_, a| {
        let mut changes = BTreeMap::new();
        let mut to = a.str(2)?.chars();
        for from in a.str(1)?.chars() {
            _ = changes.entry(from).or_insert(to.next());
        }
        let change = |c| changes.get(&c).copied().unwrap_or(Some(c));
        Ok(a.str(0)?
            .chars()
            .inspect(|_| checkpoint())
            .filter_map(change)
            .collect::<String>()
            .into())
    });
    r.scalar("split_part(text, text, int4) text", |_, a| {
        let text = a.str(0)?;
        let separator = a.str(1)?;
        let index = match a.int(2)? {
            0 => bail!(INVALID_PARAMETER_VALUE, "field position must not be zero"),
            from_end @ ..0 => split(text, separator).count() as i64 + from_end,
            position => position - 1,
        };
        Ok(usize::try_from(index)
            .ok()
            .and_then(|index| split(text, separator).nth(index))
            .unwrap_or("")
            .into())
    });
}

pub(super) fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Returns the characters in a range, counted from 0, as far as there are any.
pub(super) fn chars(text: &str, range: Range<i64>) -> &str {
    let offset = |text: &str, count: i64| {
        text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(at, _)| at)
    };
    let rest = &text[offset(text, range.start)..];
    &rest[..offset(rest, range.end - range.start.max(0))]
}

/// Returns what `substr(_, from, count)` asks for, counted from 0.
pub(super) fn wanted_range(args: &[Value]) -> Result<Range<i64>> {
    let start = args.int(1)? - 1;
    match args.get(2).and_then(Value::as_int) {
        Some(..0) => bail!(SUBSTRING_ERROR, "negative substring length not allowed"),
        count => Ok(start..count.map_or(i64::MAX, |count| start + count)),
    }
}

/// Returns what `overlay(_, _, from, count)` replaces, counted from 0.
pub(super) fn overlaid_range(args: &[Value], default_count: i64) -> Result<Range<i64>> {
    let from = args.int(2)?;
    let count = args.get(3).and_then(Value::as_int).unwrap_or(default_count);
    if from <= 0 {
        bail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    i32::try_from(from + count).map_err(|_| out_of_range("integer"))?;
    Ok(from - 1..from - 1 + count)
}

/// Splits text at a separator. An empty separator splits nothing.
pub(super) fn split<'a>(text: &'a str, separator: &'a str) -> impl Iterator<Item = &'a str> {
    text.splitn(if separator.is_empty() { 1 } else { usize::MAX }, separator)
        .inspect(|_| checkpoint())
}

pub(super) fn join(parts: impl IntoIterator<Item: AsRef<str>>, separator: &str) -> Result<Value> {
    let mut joined = String::new();
    for (index, part) in parts.into_iter().enumerate() {
        joined.push_str(if index > 0 { separator } else { "" });
        joined.push_str(part.as_ref());
        check_size(joined.len())?;
    }
    Ok(joined.into())
}

/// Returns the text forms of the values that are not null.
pub(super) fn shown(context: &Context, values: &[Value]) -> impl Iterator<Item = String> {
    values.iter().filter(|value| !value.is_null()).map(|value| wire::to_text(context, value))
}

/// Returns what a cast to `text` gives.
pub(super) fn as_text(context: &Context, value: &Value) -> String {
    match value {
        Value::Bool(value) => value.to_string(),
        Value::Inet(address) => format!("{address:#}"),
        Value::BpChar(text) => unpadded(text).into(),
        _ => wire::to_text(context, value),
    }
}

fn trimmed(args: &[Value]) -> impl Fn(char) -> bool {
    let set = args.optional_str(1).unwrap_or(" ");
    let sorted = (set.len() > MAX_SCANNED).then(|| BTreeSet::from_iter(set.chars()));
    move |c| {
        checkpoint();
        sorted.as_ref().map_or_else(|| set.contains(c), |sorted| sorted.contains(&c))
    }
}

/// Returns the text, cut to the width, and the filling that it still needs.
fn pad(args: &[Value]) -> Result<(&str, String)> {
    let width = args.int(1)?.max(0);
    check_size(width as usize)?;
    let text = chars(args.str(0)?, 0..width);
    let fill = args.optional_str(2).unwrap_or(" ");
    let missing = width - length(text);
    let fill_length = length(fill).max(1);
    let filling = fill.repeat((missing / fill_length) as usize);
    Ok((text, filling + chars(fill, 0..missing % fill_length)))
}

fn text_bytes(args: &[Value]) -> usize {
    args.iter().filter_map(Value::as_str).map(str::len).sum()
}

/// Returns the second argument of `repeat` or `lpad`.
fn count(args: &[Value]) -> usize {
    args[1].as_int().unwrap_or(0).max(0) as usize
}

fn chr(code: i64) -> Result<Value> {
    match u32::try_from(code).map(char::from_u32) {
        Err(_) => bail!(INVALID_PARAMETER_VALUE, "character number must be positive"),
        Ok(None | Some('\0')) => {
            bail!(PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: {code}")
        }
        Ok(Some(c)) => Ok(c.to_string().into()),
    }
}
