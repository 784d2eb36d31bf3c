//! JSON documents. `json` is checked text; `jsonb` is the tree below.
//!
//! The reader is our own because `json` must keep spacing and duplicate keys, and `jsonb` must keep
//! numbers exact, each with PostgreSQL's errors.

mod convert;
mod document;
mod edit;
mod reader;

use std::cmp::Ordering;
use std::fmt::{self, Write};

pub(crate) use convert::{from_value, key_text, write_value};
pub use document::Document;
pub(crate) use document::Printed;
pub(crate) use edit::Edit;
pub(crate) use reader::{Raw, validate};

use crate::interrupt::{checkpoint, in_pieces};
use crate::{Numeric, Result, SqlError, Text, error};

/// Everything that walks a document recurses, so none is let in or built deeper than this.
const MAX_DEPTH: usize = 256;
const INDENT: &str = "    ";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Jsonb {
    Null,
    Bool(bool),
    Number(Numeric),
    String(Text),
    Array(Vec<Jsonb>),
    /// Keys are unique, and in order of length, then of bytes.
    Object(Vec<(Text, Jsonb)>),
}

fn key_order(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

/// Returns the position that an index names, counting from the end if it is negative.
pub(crate) fn position(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { index + length as i64 } else { index };
    usize::try_from(index).ok().filter(|&index| index < length)
}

impl Jsonb {
    /// Makes an object from pairs in any order. Of pairs with one key, the last is kept.
    pub fn object(mut pairs: Vec<(Text, Jsonb)>) -> Jsonb {
        pairs.reverse();
        pairs.sort_by(|a, b| {
            checkpoint();
            key_order(&a.0, &b.0)
        });
        pairs.dedup_by(|a, b| a.0 == b.0);
        Jsonb::Object(pairs)
    }

    /// Returns the name of the value's kind, as `jsonb_typeof` does.
    pub fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    /// Ranks the kinds of value in the order in which they sort.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Jsonb::Null => 0,
            Jsonb::String(_) => 1,
            Jsonb::Number(_) => 2,
            Jsonb::Bool(_) => 3,
            Jsonb::Array(_) => 4,
            Jsonb::Object(_) => 5,
        }
    }

    pub(crate) fn is_scalar(&self) -> bool {
        !matches!(self, Jsonb::Array(_) | Jsonb::Object(_))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.children().next().is_none()
    }

    pub(crate) fn is_empty_array(&self) -> bool {
        matches!(self, Jsonb::Array(items) if items.is_empty())
    }

    pub fn field(&self, key: &str) -> Option<&Jsonb> {
        let Jsonb::Object(pairs) = self else { return None };
        pairs.binary_search_by(|pair| key_order(&pair.0, key)).ok().map(|index| &pairs[index].1)
    }

    pub fn item(&self, index: i64) -> Option<&Jsonb> {
        let Jsonb::Array(items) = self else { return None };
        position(index, items.len()).map(|index| &items[index])
    }

    /// Follows one step of a path, which is a key or an index written as text.
    pub fn step(&self, step: &str) -> Option<&Jsonb> {
        self.field(step).or_else(|| self.item(step.parse::<i32>().ok()?.into()))
    }

    /// Tells whether this has the key, or is or holds the string, as the operator `?` does.
    pub(crate) fn has(&self, key: &str) -> bool {
        checkpoint();
        let is_key = |item: &Jsonb| matches!(item, Jsonb::String(text) if text == key);
        match self {
            Jsonb::Array(items) => items.iter().any(is_key),
            _ => is_key(self) || self.field(key).is_some(),
        }
    }

    /// Tests containment, as the operator `@>` does. Only at the top may an array contain a bare
    /// scalar.
    pub(crate) fn contains(&self, other: &Jsonb) -> bool {
        match self {
            Jsonb::Array(items) if other.is_scalar() => items.contains(other),
            _ => self.covers(other),
        }
    }

    fn covers(&self, other: &Jsonb) -> bool {
        checkpoint();
        match (self, other) {
            (Jsonb::Object(_), Jsonb::Object(wanted)) => wanted
                .iter()
                .all(|(key, value)| self.field(key).is_some_and(|own| own.covers(value))),
            (Jsonb::Array(items), Jsonb::Array(wanted)) => {
                wanted.iter().all(|value| items.iter().any(|own| own.covers(value)))
            }
            _ => self == other,
        }
    }

    /// Compares whole documents in PostgreSQL's order, in which an empty array comes even before
    /// null.
    pub(crate) fn cmp_document(&self, other: &Jsonb) -> Ordering {
        other.is_empty_array().cmp(&self.is_empty_array()).then_with(|| self.cmp_nested(other))
    }

    fn cmp_nested(&self, other: &Jsonb) -> Ordering {
        fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        }
        match (self, other) {
            (Jsonb::String(a), Jsonb::String(b)) => a.cmp(b),
            (Jsonb::Number(a), Jsonb::Number(b)) => a.cmp(b),
            (Jsonb::Bool(a), Jsonb::Bool(b)) => a.cmp(b),
            (Jsonb::Array(a), Jsonb::Array(b)) => a
                .len()
                .cmp(&b.len())
                .then_with(|| first_difference(a.iter().zip(b).map(|(a, b)| a.cmp_nested(b)))),
            (Jsonb::Object(a), Jsonb::Object(b)) => a.len().cmp(&b.len()).then_with(|| {
                first_difference(
                    a.iter().zip(b).map(|(a, b)| a.0.cmp(&b.0).then_with(|| a.1.cmp_nested(&b.1))),
                )
            }),
            _ => self.rank().cmp(&other.rank()),
        }
    }

    fn children(&self) -> impl Iterator<Item = &Jsonb> {
        let items = if let Jsonb::Array(items) = self { &items[..] } else { &[] };
        let pairs = if let Jsonb::Object(pairs) = self { &pairs[..] } else { &[] };
        items.iter().chain(pairs.iter().map(|(_, value)| value))
    }

    /// Returns what is left of `room` after its bytes, if they fit.
    pub(crate) fn room_left(&self, room: usize) -> Option<usize> {
        let text_bytes = match self {
            Jsonb::String(text) => text.len(),
            Jsonb::Number(number) => number.heap_bytes(),
            Jsonb::Object(pairs) if pairs.len() < room => {
                pairs.iter().map(|(key, _)| key.len()).sum()
            }
            _ => 0,
        };
        let room = room.checked_sub(size_of::<Jsonb>() + text_bytes)?;
        self.children().try_fold(room, |room, child| child.room_left(room))
    }

    fn depth(&self) -> usize {
        self.children().map(|child| child.depth() + 1).max().unwrap_or(0)
    }

    /// Checks a document that was built out of others, and so may have grown too deep or too large.
    pub(crate) fn bounded(self) -> Result<Jsonb> {
        crate::value::check_size(self.heap_bytes())?;
        if self.depth() > MAX_DEPTH { Err(too_deep()) } else { Ok(self) }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        crate::interrupt::checkpoint();
        let own = match self {
            Jsonb::String(text) => text.len(),
            Jsonb::Number(number) => number.heap_bytes(),
            Jsonb::Object(pairs) => {
                pairs.iter().map(|(key, _)| size_of::<Text>() + key.len()).sum()
            }
            _ => 0,
        };
        size_of::<Jsonb>() + own + self.children().map(Jsonb::heap_bytes).sum::<usize>()
    }

    /// What `jsonb_pretty` gives. Indentation can make that far longer than the value.
    pub(crate) fn pretty(&self) -> Result<String> {
        crate::value::check_size(self.indentation_bytes(0))?;
        Ok(format!("{self:#}"))
    }

    fn indentation_bytes(&self, depth: usize) -> usize {
        let inner = self.children().map(|child| child.indentation_bytes(depth + 1));
        depth * INDENT.len() + inner.sum::<usize>()
    }

    /// Writes the document as text. If `indent` is given, it writes one item a line, at that depth.
    fn write(&self, out: &mut impl Write, indent: Option<usize>) -> fmt::Result {
        let (open, close) = match self {
            Jsonb::Null => return out.write_str("null"),
            Jsonb::Bool(value) => return write!(out, "{value}"),
            Jsonb::Number(number) => return write!(out, "{number}"),
            Jsonb::String(text) => return write!(out, "{}", Quoted(text)),
            Jsonb::Array(_) => ('[', ']'),
            Jsonb::Object(_) => ('{', '}'),
        };
        out.write_char(open)?;
        for (index, child) in self.children().enumerate() {
            checkpoint();
            if index > 0 {
                out.write_str(if indent.is_some() { "," } else { ", " })?;
            }
            if let Some(depth) = indent {
                write!(out, "\n{}", INDENT.repeat(depth + 1))?;
            }
            if let Jsonb::Object(pairs) = self {
                write!(out, "{}: ", Quoted(&pairs[index].0))?;
            }
            child.write(out, indent.map(|depth| depth + 1))?;
        }
        if let Some(depth) = indent {
            write!(out, "\n{}", INDENT.repeat(depth))?;
        }
        out.write_char(close)
    }
}

/// The alternate form, `{:#}`, is `jsonb_pretty`.
impl fmt::Display for Jsonb {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let indent = f.alternate().then_some(0);
        self.write(f, indent)
    }
}

/// Displays as a JSON string.
pub(crate) struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_char('"')?;
        let mut rest = self.0;
        while let Some(at) = in_pieces(rest.as_bytes()).flatten().position(is_escaped) {
            checkpoint();
            f.write_str(&rest[..at])?;
            match rest.as_bytes()[at] {
                b'\x08' => f.write_str("\\b"),
                b'\x0c' => f.write_str("\\f"),
                b'\n' => f.write_str("\\n"),
                b'\r' => f.write_str("\\r"),
                b'\t' => f.write_str("\\t"),
                control @ ..b' ' => write!(f, "\\u{control:04x}"),
                byte => write!(f, "\\{}", char::from(byte)),
            }?;
            rest = &rest[at + 1..];
        }
        write!(f, "{rest}\"")
    }
}

/// Whether a string cannot hold this byte as it is.
fn is_escaped(byte: &u8) -> bool {
    matches!(byte, ..b' ' | b'"' | b'\\')
}

fn too_deep() -> SqlError {
    error!(STATEMENT_TOO_COMPLEX, "JSON is nested more than {MAX_DEPTH} deep")
}
