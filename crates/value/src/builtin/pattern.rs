//! `LIKE`, `SIMILAR TO` and the functions on regular expressions.

use std::rc::Rc;

use super::array::collect;
use super::regex::{Flags, Match, Regex, compile_for};
use super::{Args, InLocale, Registry, rows};
use crate::interrupt::checkpoint;
use crate::value::check_size;
use crate::{Locale, Result, Value, bail, error};

/// A match may take as many steps as the product of the two lengths.
const MAX_LIKE_STEPS: usize = 4 * crate::MAX_VALUE_BYTES;
const LIKE_STEPS_PER_CHECKPOINT: usize = 4096;

pub(super) fn register(r: &mut Registry) {
    for ty in ["text", "name", "bpchar"] {
        let operands = format!("({ty}, text) bool");
        r.scalar(format!("~~{operands}"), |_, a| Ok(like(a.str(0)?, a.str(1)?, false)?.into()));
        r.scalar(format!("!~~{operands}"), |_, a| Ok((!like(a.str(0)?, a.str(1)?, false)?).into()));
    }
    // Register the functions to which the parser turns `ESCAPE` and `SIMILAR TO`.
    r.scalar("like_escape(text, text) text", |_, a| {
        Ok(like_escape(a.str(0)?, escape_char(a.str(1)?)?).into())
    });
    r.scalar("similar_to_escape(text, text?) text", |_, a| {
        similar_to_regex(a.str(0)?, escape_char(a.optional_str(1).unwrap_or("\\"))?)
            .map(Value::from)
    });
}

pub(super) fn register_in<L: InLocale>(r: &mut Registry) {
    // Register the operators for `ILIKE` and regular expressions.
    for ty in ["text", "name", "bpchar"] {
        let operands = format!("({ty}, text) bool");
        r.scalar(format!("~~*{operands}"), |_, a| Ok(ilike(a, L::LOCALE)?.into()));
        r.scalar(format!("!~~*{operands}"), |_, a| Ok((!ilike(a, L::LOCALE)?).into()));
        r.scalar(format!("~{operands}"), |_, a| Ok(is_match(a, "", L::LOCALE)?.into()));
        r.scalar(format!("!~{operands}"), |_, a| Ok((!is_match(a, "", L::LOCALE)?).into()));
        r.scalar(format!("~*{operands}"), |_, a| Ok(is_match(a, "i", L::LOCALE)?.into()));
        r.scalar(format!("!~*{operands}"), |_, a| Ok((!is_match(a, "i", L::LOCALE)?).into()));
    }

    r.scalar("ledgerline_similarity(text, text) float4", |_, a| {
        Ok(crate::trigram::similarity(L::LOCALE, a.str(0)?, a.str(1)?).into())
    });

    // Register the functions that take a pattern.
    r.scalar("substring(text, text) text", |_, a| first_group(L::LOCALE, a.str(0)?, a.str(1)?));
    r.scalar("substring(text, text, text) text", |_, a| {
        first_group(L::LOCALE, a.str(0)?, &similar_to_regex(a.str(1)?, escape_char(a.str(2)?)?)?)
    });
    r.scalar("regexp_like(text, text, text?) bool", |_, a| {
        Ok(once(a, L::LOCALE)?.is_match(a.str(0)?).into())
    });
    r.scalar("regexp_substr(text, text) text", |_, a| {
        let found = once(a, L::LOCALE)?.matches(a.str(0)?, false).next().transpose()?;
        Ok(found.map(|found| found.groups[0]).into())
    });
    r.scalar("regexp_count(text, text) int4", |_, a| {
        once(a, L::LOCALE)?
            .matches(a.str(0)?, false)
            .map(|found| found.map(|_| 1))
            .sum::<Result<_>>()
            .map(Value::Int)
    });
    r.scalar("regexp_match(text, text, text?) text[]", |_, a| {
        Ok(once(a, L::LOCALE)?.matches(a.str(0)?, true).next().transpose()?.map(groups).into())
    });
    r.set("regexp_matches(text, text, text?) text[]", |_, a| {
        let (regex, limit) = repeated(a, 2, L::LOCALE)?;
        collect_all(regex.matches(a.str(0)?, true).take(limit).map(|found| found.map(groups)))
            .map(rows)
    });
    r.scalar("regexp_replace(text, text, text, text?) text", |_, a| replace(a, L::LOCALE));
    r.scalar("regexp_split_to_array(text, text, text?) text[]", |_, a| {
        split(a, L::LOCALE).map(Value::array)
    });
    r.set("regexp_split_to_table(text, text, text?) text", |_, a| split(a, L::LOCALE).map(rows));
}

fn ilike(args: &[Value], locale: Locale) -> Result<bool> {
    let (text, pattern) = (args.str(0)?, args.str(1)?);
    if locale == Locale::C || text.is_ascii() && pattern.is_ascii() {
        return like(text, pattern, true);
    }
    like(&locale.lowercase(text), &locale.lowercase(pattern), false)
}

/// Matches text against a `LIKE` pattern. On a mismatch only the latest `%` need take more, so this
/// neither recurses nor allocates.
fn like(text: &str, pattern: &str, ignore_ascii_case: bool) -> Result<bool> {
    let mut text = text.chars();
    let mut pattern = pattern.chars();
    let mut retry = None;
    for steps in 1..=MAX_LIKE_STEPS {
        if steps % LIKE_STEPS_PER_CHECKPOINT == 0 {
            checkpoint();
        }
        let matched = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some(wanted) => {
                let Some(found) = text.next() else { return Ok(false) };
                let literal = if wanted == '\\' { pattern.next() } else { Some(wanted) };
                let literal = literal.ok_or_else(|| {
                    error!(
                        INVALID_ESCAPE_SEQUENCE,
                        "LIKE pattern must not end with escape character"
                    )
                })?;
                wanted == '_'
                    || literal == found
                    || (ignore_ascii_case && literal.eq_ignore_ascii_case(&found))
            }
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
        };
        if !matched {
            let Some((from, after_percent)) = &mut retry else { return Ok(false) };
            from.next();
            *from =
                skip_to_candidate(from.as_str(), after_percent.as_str(), ignore_ascii_case).chars();
            text = from.clone();
            pattern = after_percent.clone();
        }
    }
    bail!(PROGRAM_LIMIT_EXCEEDED, "this LIKE pattern takes too long to match")
}

/// Drops the start of `text` up to where the first character of `pattern` might match.
fn skip_to_candidate<'t>(text: &'t str, pattern: &str, ignore_case: bool) -> &'t str {
    let found = match pattern.bytes().next() {
        None | Some(b'%' | b'_' | b'\\') => return text,
        Some(first) if ignore_case => {
            memchr::memchr2(first.to_ascii_lowercase(), first.to_ascii_uppercase(), text.as_bytes())
        }
        Some(first) => memchr::memchr(first, text.as_bytes()),
    };
    &text[found.unwrap_or(text.len())..]
}

fn escape_char(text: &str) -> Result<Option<char>> {
    if text.chars().count() > 1 {
        bail!(INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    Ok(text.chars().next())
}

/// Rewrites a pattern to escape with a backslash.
fn like_escape(pattern: &str, escape: Option<char>) -> String {
    let mut out = String::new();
    let mut escaped = false;
    for c in pattern.chars() {
        checkpoint();
        let escapes = !escaped && Some(c) == escape;
        match c {
            _ if escapes => out.push('\\'),
            '\\' if !escaped => out.push_str("\\\\"),
            _ => out.push(c),
        }
        escaped = escapes;
    }
    out
}

/// Translates a `SIMILAR TO` pattern to a regular expression. An escaped `"` starts or ends the
/// part that `substring` returns.
fn similar_to_regex(pattern: &str, escape: Option<char>) -> Result<String> {
    let mut out = String::from("^(?:");
    let mut chars = pattern.chars();
    let mut brackets = 0;
    let mut markers = ["){1,1}?(", "){1,1}(?:"].into_iter();
    while let Some(c) = chars.next() {
        checkpoint();
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if brackets == 0 => out.push_str(markers.next().ok_or_else(|| {
                    error!(
                        INVALID_USE_OF_ESCAPE_CHARACTER,
                        "a pattern may have only two escape-double-quote separators"
                    )
                })?),
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => out.push_str("\\\\"),
            _ if brackets > 0 || c == '[' => {
                // A bracket that comes first in a class is one of its members.
                let closes = c == ']' && !out.ends_with('[') && !out.ends_with("[^");
                brackets += i32::from(c == '[') - i32::from(closes);
                out.push(c);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    Ok(out + ")$")
}

fn is_match(args: &[Value], flags: &str, locale: Locale) -> Result<bool> {
    Ok(compile_for(args.str(0)?, args.str(1)?, Flags::parse(locale, flags)?)?
        .is_match(args.str(0)?))
}

/// Returns the second argument compiled, and how many matches the flags ask for.
fn repeated(args: &[Value], flags_at: usize, locale: Locale) -> Result<(Rc<Regex>, usize)> {
    let flags = Flags::parse(locale, args.optional_str(flags_at).unwrap_or(""))?;
    Ok((compile_for(args.str(0)?, args.str(1)?, flags)?, if flags.global { usize::MAX } else { 1 }))
}

fn once(args: &[Value], locale: Locale) -> Result<Rc<Regex>> {
    let flags = Flags::parse(locale, args.optional_str(2).unwrap_or(""))?;
    if flags.global {
        bail!(INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
    }
    compile_for(args.str(0)?, args.str(1)?, flags)
}

/// Returns the groups, or the whole match if there are none.
fn groups(found: Match) -> Value {
    Value::array(
        found.groups.iter().skip(usize::from(found.groups.len() > 1)).map(|&group| group.into()),
    )
}

fn first_group(locale: Locale, text: &str, pattern: &str) -> Result<Value> {
    let found = compile_for(text, pattern, Flags::parse(locale, "")?)?
        .matches(text, true)
        .next()
        .transpose()?;
    Ok(found.and_then(|found| found.groups[usize::from(found.groups.len() > 1)]).into())
}

fn replace(args: &[Value], locale: Locale) -> Result<Value> {
    let (text, replacement, (regex, limit)) =
        (args.str(0)?, args.str(2)?, repeated(args, 3, locale)?);
    let mut out = String::new();
    let mut copied = 0;
    for found in regex.matches(text, replacement.contains('\\')).take(limit) {
        let Match { range: whole, groups } = found?;
        out.push_str(&text[copied..whole.start]);
        copied = whole.end;
        let mut chars = replacement.chars().peekable();
        while let Some(c) = chars.next() {
            match chars.next_if(|next| c == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                None | Some('\\') => out.push(c),
                Some(group) => {
                    let group = groups.get(group.to_digit(10).unwrap_or(0) as usize);
                    out.push_str(group.copied().flatten().unwrap_or(""));
                }
            }
            check_size(out.len())?;
        }
    }
    Ok((out + &text[copied..]).into())
}

/// Splits text at the matches of a regular expression. Empty matches split nothing at either end,
/// or just after another match.
fn split(args: &[Value], locale: Locale) -> Result<Vec<Value>> {
    let text = args.str(0)?;
    let regex = once(args, locale)?;
    let mut last_end = 0;
    let separators = regex.matches(text, false).map(|found| found.map(|found| found.range));
    let separators = separators.filter(|found| {
        let Ok(found) = found else { return true };
        found.end > std::mem::replace(&mut last_end, found.end) && found.start < text.len()
    });
    let mut start = 0;
    collect_all(separators.chain([Ok(text.len()..text.len())]).map(|separator| {
        let separator = separator?;
        Ok(text[std::mem::replace(&mut start, separator.end)..separator.start].into())
    }))
}

fn collect_all(items: impl Iterator<Item = Result<Value>>) -> Result<Vec<Value>> {
    let mut outcome = Ok(());
    let items = collect(items.map_while(|item| item.map_err(|error| outcome = Err(error)).ok()));
    outcome.and(items)
}
