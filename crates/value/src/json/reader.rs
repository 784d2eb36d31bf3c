//! Reading JSON text: into a tree, or just far enough to find where its parts lie.

use super::{Jsonb, MAX_DEPTH, is_escaped, position, too_deep};
use crate::interrupt::{checkpoint, in_pieces};
use crate::value::check_size;
use crate::{Numeric, Result, SqlError, Text, bail, error};

pub(crate) fn validate(text: &str) -> Result<()> {
    let mut reader = Reader::new(text);
    reader.skip_value()?;
    reader.finish()
}

impl Jsonb {
    pub fn parse(text: &str) -> Result<Jsonb> {
        let mut reader = Reader::new(text);
        let json = reader.value()?;
        reader.finish().map(|()| json)
    }
}

/// One value of a valid `json` document, as it was written.
#[derive(Clone, Copy)]
pub(crate) struct Raw<'a>(pub &'a str);

impl<'a> Raw<'a> {
    pub fn new(document: &'a str) -> Raw<'a> {
        Raw(document.trim_matches(SPACES))
    }

    pub fn kind(self) -> &'static str {
        match self.0.bytes().next() {
            Some(b'{') => "object",
            Some(b'[') => "array",
            Some(b'"') => "string",
            Some(b't' | b'f') => "boolean",
            Some(b'n') => "null",
            _ => "number",
        }
    }

    /// Returns an object's pairs, or an array's items with empty keys.
    pub fn members(self) -> Result<Vec<(Text, Raw<'a>)>> {
        let mut members = Vec::new();
        Reader::new(self.0).container(|reader, key| {
            members.push((unescape(key)?, reader.skip_value()?));
            Ok(())
        })?;
        Ok(members)
    }

    pub fn field(self, key: &str) -> Result<Option<Raw<'a>>> {
        let members = if self.kind() == "object" { self.members()? } else { Vec::new() };
        Ok(members.iter().rfind(|(own, _)| own == key).map(|&(_, value)| value))
    }

    pub fn item(self, index: i64) -> Result<Option<Raw<'a>>> {
        let members = if self.kind() == "array" { self.members()? } else { Vec::new() };
        Ok(position(index, members.len()).map(|index| members[index].1))
    }

    pub fn step(self, step: &str) -> Result<Option<Raw<'a>>> {
        match step.parse::<i32>() {
            Ok(index) if self.kind() == "array" => self.item(index.into()),
            _ => self.field(step),
        }
    }

    /// Converts the value to text as `->>` does: a string is unescaped, and JSON's null gives
    /// `None`.
    pub fn to_text(self) -> Result<Option<Text>> {
        match self.kind() {
            "null" => Ok(None),
            "string" => unescape(Reader::new(self.0).string()?).map(Some),
            _ => Ok(Some(self.0.into())),
        }
    }
}

const SPACES: [char; 4] = [' ', '\t', '\n', '\r'];

struct Reader<'a> {
    rest: &'a str,
    depth: usize,
    nodes: usize,
}

impl<'a> Reader<'a> {
    fn new(text: &'a str) -> Reader<'a> {
        Reader { rest: text, depth: 0, nodes: 0 }
    }

    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_start_matches(SPACES);
        self.rest.bytes().next()
    }

    fn eat(&mut self, wanted: u8) -> bool {
        let found = self.peek() == Some(wanted);
        self.rest = &self.rest[usize::from(found)..];
        found
    }

    fn expect(&mut self, wanted: u8) -> Result<()> {
        if self.eat(wanted) { Ok(()) } else { Err(invalid()) }
    }

    fn finish(&mut self) -> Result<()> {
        if self.peek().is_none() { Ok(()) } else { Err(invalid()) }
    }

    /// Calls `member` before each value of an array or object, with its key still escaped.
    fn container(
        &mut self,
        mut member: impl FnMut(&mut Self, &'a str) -> Result<()>,
    ) -> Result<()> {
        let is_object = self.eat(b'{');
        if !is_object {
            self.expect(b'[')?;
        }
        let close = if is_object { b'}' } else { b']' };
        self.depth += 1;
        if self.depth > MAX_DEPTH + 1 {
            return Err(too_deep());
        }
        if !self.eat(close) {
            loop {
                checkpoint();
                let mut key = "";
                if is_object {
                    key = self.string()?;
                    self.expect(b':')?;
                }
                member(self, key)?;
                if !self.eat(b',') {
                    break self.expect(close)?;
                }
            }
        }
        self.depth -= 1;
        Ok(())
    }

    /// Reads a string, and returns what lies between its quotes.
    fn string(&mut self) -> Result<&'a str> {
        self.expect(b'"')?;
        let mut length = 0;
        loop {
            checkpoint();
            let unread = &self.rest.as_bytes()[length..];
            length += match unread {
                [b'"', ..] => break,
                [b'\\', b'u', digits @ ..]
                    if digits.get(..4).is_some_and(|d| d.iter().all(u8::is_ascii_hexdigit)) =>
                {
                    6
                }
                [b'\\', escape, ..] if b"\"\\/bfnrt".contains(escape) => 2,
                [] | [b'\\' | ..b' ', ..] => return Err(invalid()),
                _ => in_pieces(unread).flatten().position(is_escaped).ok_or_else(invalid)?,
            };
        }
        let string = &self.rest[..length];
        self.rest = &self.rest[length + 1..];
        Ok(string)
    }

    /// Reads a number, `true`, `false` or `null`.
    fn word(&mut self) -> Result<&'a str> {
        let length = self
            .rest
            .bytes()
            .take_while(|c| c.is_ascii_alphanumeric() || b"+-.".contains(c))
            .count();
        let word;
        (word, self.rest) = self.rest.split_at(length);
        if matches!(word, "true" | "false" | "null") || is_number(word) {
            Ok(word)
        } else {
            Err(invalid())
        }
    }

    fn skip_value(&mut self) -> Result<Raw<'a>> {
        let first = self.peek();
        let start = self.rest;
        match first {
            Some(b'{' | b'[') => self.container(|reader, _| reader.skip_value().map(drop))?,
            Some(b'"') => self.string().map(drop)?,
            _ => self.word().map(drop)?,
        }
        Ok(Raw(&start[..start.len() - self.rest.len()]))
    }

    fn value(&mut self) -> Result<Jsonb> {
        self.nodes += 1;
        check_size(self.nodes * size_of::<Jsonb>())?;
        Ok(match self.peek() {
            Some(b'{') => {
                let mut pairs = Vec::new();
                self.container(|reader, key| {
                    pairs.push((unescape(key)?, reader.value()?));
                    Ok(())
                })?;
                Jsonb::object(pairs)
            }
            Some(b'[') => {
                let mut items = Vec::new();
                self.container(|reader, _| reader.value().map(|item| items.push(item)))?;
                Jsonb::Array(items)
            }
            Some(b'"') => Jsonb::String(unescape(self.string()?)?),
            _ => match self.word()? {
                "null" => Jsonb::Null,
                word @ ("true" | "false") => Jsonb::Bool(word == "true"),
                word => {
                    let number = Numeric::parse(word)?;
                    self.nodes += number.heap_bytes() / size_of::<Jsonb>();
                    Jsonb::Number(number)
                }
            },
        })
    }
}

pub(super) fn is_number(word: &str) -> bool {
    let digits = |part: &str| !part.is_empty() && part.bytes().all(|c| c.is_ascii_digit());
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    digits(whole)
        && (whole == "0" || !whole.starts_with('0'))
        && digits(fraction)
        && digits(crate::wire::split_sign(exponent).1)
}

/// Undoes a string's escapes. `escaped` has passed [`Reader::string`], so each escape is whole.
fn unescape(escaped: &str) -> Result<Text> {
    if !escaped.contains('\\') {
        return Ok(escaped.into());
    }
    let mut text = String::new();
    let mut rest = escaped;
    while let Some((before, after)) = rest.split_once('\\') {
        checkpoint();
        text.push_str(before);
        rest = &rest[before.len()..];
        let mut units = Vec::new();
        while let Some(digits) = rest.strip_prefix("\\u") {
            checkpoint();
            units.push(u16::from_str_radix(&digits[..4], 16).map_err(|_| invalid())?);
            rest = &digits[4..];
        }
        if units.contains(&0) {
            bail!(UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
        } else if units.is_empty() {
            text.push(match after.as_bytes()[0] {
                b'b' => '\x08',
                b'f' => '\x0c',
                b'n' => '\n',
                b'r' => '\r',
                b't' => '\t',
                byte => byte.into(),
            });
            rest = &after[1..];
        }
        text.push_str(&String::from_utf16(&units).map_err(|_| invalid())?);
    }
    Ok((text + rest).into())
}

fn invalid() -> SqlError {
    error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
}
