//! `format`, and quoting for SQL that is built as text.

use std::sync::LazyLock;

use rustc_hash::FxHashSet;

use super::text::{as_text, length};
use super::{Args, Registry, out_of_range};
use crate::interrupt::in_pieces;
use crate::value::check_size;
use crate::{Context, Result, Value, bail, error, wire};

/// The key words that cannot be used bare as every kind of name: PostgreSQL 15's, and `system_user`,
/// which our later parser reserves.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema \
    current_time current_timestamp current_user dec decimal default deferrable desc distinct do \
    else end except exists extract false fetch float for foreign freeze from full grant greatest \
    group grouping having ilike in initially inner inout int integer intersect interval into is \
    isnull join lateral leading least left like limit localtime localtimestamp national natural \
    nchar none normalize not notnull null nullif numeric offset on only or order out outer \
    overlaps overlay placing position precision primary real references returning right row \
    select session_user setof similar smallint some substring symmetric system_user table \
    tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists \
    xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub(super) fn register(r: &mut Registry) {
    r.scalar("quote_ident(text) text", |_, a| Ok(quote_ident(a.str(0)?).into()));
    r.scalar("parse_ident(text, bool?) text[]", |_, a| parse_ident(a.str(0)?, a.flag(1, true)));
    r.scalar("nameconcatoid(name, oid) name", |_, a| {
        /// The most bytes of a name.
        const LONGEST: usize = 63;
        let (name, suffix) = (a.str(0)?, format!("_{}", a.int(1)?));
        Ok(format!("{}{suffix}", &name[..name.floor_char_boundary(LONGEST - suffix.len())]).into())
    });
    for ty in ["text", "anyelement"] {
        r.scalar(format!("quote_literal({ty}) text"), |cx, a| {
            Ok(quote_literal(&as_text(cx, &a[0])).into())
        })
        .casts_to_text();
        r.scalar(format!("quote_nullable({ty}) text"), |cx, a| match &a[0] {
            Value::Null => Ok("NULL".into()),
            value => Ok(quote_literal(&as_text(cx, value)).into()),
        })
        .takes_nulls()
        .casts_to_text();
    }
    r.scalar("format(text, any...?) text", |cx, a| {
        a.optional_str(0).map_or(Ok(Value::Null), |template| format(cx, template, &a[1..]))
    })
    .takes_nulls()
    .stable();
}

/// Splits a qualified name. Unless `is_strict`, anything may follow it.
fn parse_ident(text: &str, is_strict: bool) -> Result<Value> {
    let invalid =
        || error!(INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"{text}\"");
    let is_start = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    let (mut rest, mut parts) = (text.trim_ascii_start(), Vec::new());
    loop {
        crate::interrupt::checkpoint();
        let mut part = String::new();
        if rest.starts_with(is_start) {
            let end =
                rest.find(|c| !is_start(c) && !matches!(c, '0'..='9' | '$')).unwrap_or(rest.len());
            (part, rest) = (rest[..end].to_ascii_lowercase(), &rest[end..]);
        } else {
            while let Some(quoted) = rest.strip_prefix('"') {
                let (piece, after) = quoted.split_once('"').ok_or_else(invalid)?;
                part.extend([piece, if after.starts_with('"') { "\"" } else { "" }]);
                rest = after;
            }
        }
        if part.is_empty() {
            return Err(invalid());
        }
        parts.push(part.into());
        match rest.trim_ascii_start().strip_prefix('.') {
            Some(after) => rest = after.trim_ascii_start(),
            None if is_strict && !rest.trim_ascii().is_empty() => return Err(invalid()),
            None => return Value::array(parts).bounded(),
        }
    }
}

/// Quotes an identifier if it needs it.
pub fn quote_ident(name: &str) -> String {
    static RESERVED: LazyLock<FxHashSet<&str>> = LazyLock::new(|| KEYWORDS.split(' ').collect());
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|c| matches!(c, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESERVED.contains(name);
    if plain { name.into() } else { quoted("", name, b'"', b"\"") }
}

pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    quoted(prefix, text, b'\'', b"'\\")
}

fn quoted(prefix: &str, text: &str, quote: u8, doubled: &[u8]) -> String {
    let mut out = [prefix.as_bytes(), &[quote]].concat();
    for &byte in in_pieces(text.as_bytes()).flatten() {
        out.extend(doubled.contains(&byte).then_some(byte));
        out.push(byte);
    }
    out.push(quote);
    String::from_utf8(out).expect("only ASCII was added")
}

/// Fills in a template as SQL's `format` does. Specifiers are `%[position$][-][width]type`, where a
/// width of `*[position$]` is an argument.
fn format(context: &Context, template: &str, args: &[Value]) -> Result<Value> {
    let mut out = String::new();
    let mut specifier = Specifier { rest: template, args, next: 0 };
    while let Some((literal, rest)) = specifier.rest.split_once('%') {
        out.push_str(literal);
        specifier.rest = rest;
        if specifier.eat('%') {
            out.push('%');
            continue;
        }
        let position = specifier.position()?;
        let mut align_left = false;
        while specifier.eat('-') {
            align_left = true;
        }
        let width = specifier.width(context)?;
        let text = specifier.convert(context, position)?;
        let missing = (width.abs() - length(&text)).max(0) as usize;
        check_size(out.len() + text.len() + missing)?;
        let fill = " ".repeat(missing);
        out.extend(if align_left || width < 0 { [text, fill] } else { [fill, text] });
    }
    Ok((out + specifier.rest).into())
}

struct Specifier<'a> {
    rest: &'a str,
    args: &'a [Value],
    next: usize,
}

impl<'a> Specifier<'a> {
    fn eat(&mut self, wanted: char) -> bool {
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self) -> Result<Option<i32>> {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.bytes().take_while(u8::is_ascii_digit).count());
        (!digits.is_empty())
            .then(|| digits.parse().map_err(|_| out_of_range("number is")))
            .transpose()
    }

    fn position(&mut self) -> Result<Option<usize>> {
        let before = self.rest;
        match self.number()? {
            Some(0) if self.eat('$') => {
                bail!(INVALID_PARAMETER_VALUE, "format() arguments are numbered from 1")
            }
            Some(position) if self.eat('$') => Ok(Some(position as usize - 1)),
            _ => {
                self.rest = before;
                Ok(None)
            }
        }
    }

    fn argument(&mut self, position: Option<usize>) -> Result<&'a Value> {
        self.next = position.unwrap_or(self.next) + 1;
        self.args
            .get(self.next - 1)
            .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "too few arguments for format()"))
    }

    fn width(&mut self, context: &Context) -> Result<i64> {
        if !self.eat('*') {
            return Ok(self.number()?.unwrap_or(0).into());
        }
        let position = self.position()?;
        match self.argument(position)? {
            Value::Null => Ok(0),
            width => {
                [wire::parse_text(context, &crate::Type::Int4, &wire::to_text(context, width))?]
                    .int(0)
            }
        }
    }

    fn convert(&mut self, context: &Context, position: Option<usize>) -> Result<String> {
        let Some(kind) = ['s', 'I', 'L'].into_iter().find(|&kind| self.eat(kind)) else {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized or unterminated format() type specifier");
        };
        Ok(match (kind, self.argument(position)?) {
            ('I', Value::Null) => {
                bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null values cannot be formatted as an SQL identifier"
                )
            }
            ('L', Value::Null) => "NULL".into(),
            ('I', value) => quote_ident(&wire::to_text(context, value)),
            ('L', value) => quote_literal(&wire::to_text(context, value)),
            (_, value) => wire::to_text(context, value),
        })
    }
}
