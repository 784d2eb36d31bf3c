//! A `jsonb` value, which is parsed only if its whole tree is needed.
//!
//! A row holds `jsonb` as the text that it prints as. Most queries only return that text, or look at a
//! field or two, and finding those in the text takes a small part of the time of building the tree.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use super::{Jsonb, Raw};
use crate::{Result, Value};

/// A longer text is parsed at once, where running out of memory can be reported.
const MAX_UNPARSED_BYTES: usize = 8 << 10;
/// A text is counted as this many times its length, for the tree that may be built from it later.
const BYTES_PER_TEXT_BYTE: usize = 5;

#[derive(Debug)]
pub struct Document {
    /// The text as [`Jsonb`] prints it. If there is none, `tree` is set.
    text: Option<Box<str>>,
    tree: OnceLock<Jsonb>,
}

/// One value within such a text.
#[derive(Clone, Copy)]
pub(crate) struct Printed<'a>(&'a str);

impl Document {
    /// `text` must be as a [`Jsonb`] printed it.
    pub(crate) fn from_printed(text: &str) -> Result<Value> {
        if text.len() > MAX_UNPARSED_BYTES {
            return Jsonb::parse(text).map(Value::from);
        }
        Ok(Value::Jsonb(Arc::new(Document { text: Some(text.into()), tree: OnceLock::new() })))
    }

    pub(crate) fn printed(&self) -> Option<Printed<'_>> {
        self.text.as_deref().map(Printed)
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        match &self.text {
            Some(text) => size_of::<Document>() + text.len() * BYTES_PER_TEXT_BYTE,
            None => Jsonb::heap_bytes(self),
        }
    }

    pub(crate) fn room_left(&self, room: usize) -> Option<usize> {
        match &self.text {
            Some(_) => room.checked_sub(self.heap_bytes()),
            None => Jsonb::room_left(self, room),
        }
    }
}

impl From<Jsonb> for Document {
    fn from(tree: Jsonb) -> Document {
        Document { text: None, tree: tree.into() }
    }
}

impl Deref for Document {
    type Target = Jsonb;

    fn deref(&self) -> &Jsonb {
        self.tree.get().unwrap_or_else(|| {
            // Parsing may be paused or cancelled, so no other thread must be waiting for it.
            let tree = Jsonb::parse(self.text.as_deref().unwrap_or_default());
            let tree = tree.expect("a printed document can be read");
            self.tree.get_or_init(|| tree)
        })
    }
}

impl fmt::Display for Document {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.text {
            Some(text) if !f.alternate() => f.write_str(text),
            _ => Jsonb::fmt(self, f),
        }
    }
}

impl<'a> Printed<'a> {
    pub fn field(self, key: &str) -> Result<Option<Printed<'a>>> {
        let Some(mut rest) = self.0.strip_prefix('{') else { return Ok(None) };
        while rest.starts_with('"') {
            let (name, after) = split_value(rest);
            let (value, after) = split_value(after.get(": ".len()..).unwrap_or_default());
            // An escape makes a name longer than the key that it stands for.
            let is_key = match name.bytes().any(|byte| byte == b'\\') {
                _ if name.len() < key.len() + 2 => false,
                true => Raw(name).to_text()?.is_some_and(|name| name == key),
                false => name.get(1..name.len() - 1) == Some(key),
            };
            if is_key {
                return Ok(Some(Printed(value)));
            }
            rest = after.get(", ".len()..).unwrap_or_default();
        }
        Ok(None)
    }

    /// As [`Jsonb::contains`], for a value within a document, or a `wanted` object.
    pub fn covers(self, wanted: &Jsonb) -> Result<bool> {
        let Jsonb::Object(pairs) = wanted else { return Ok(Jsonb::parse(self.0)?.covers(wanted)) };
        for (key, value) in pairs {
            if !self.field(key)?.map_or(Ok(false), |own| own.covers(value))? {
                return Ok(false);
            }
        }
        Ok(self.0.starts_with('{'))
    }

    /// Returns it as `->>` does if `as_text`, and otherwise as `jsonb`.
    pub fn to_value(self, as_text: bool) -> Result<Value> {
        if as_text {
            Raw(self.0).to_text().map(Value::from)
        } else {
            Document::from_printed(self.0)
        }
    }
}

/// Splits a text after the value or the key with which it begins.
#[inline]
fn split_value(text: &str) -> (&str, &str) {
    let (bytes, mut at, mut depth) = (text.as_bytes(), 0, 0);
    while let Some(byte) = bytes.get(at) {
        match byte {
            b'"' => {
                at += 1;
                while let Some(byte) = bytes.get(at).filter(|byte| **byte != b'"') {
                    at += if *byte == b'\\' { 2 } else { 1 };
                }
            }
            b'{' | b'[' => depth += 1,
            b'}' | b']' | b',' | b':' if depth == 0 => break,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    text.split_at_checked(at).unwrap_or((text, ""))
}
