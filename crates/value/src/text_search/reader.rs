//! What the written forms of `tsvector` and `tsquery` share: lexemes, quoted or bare.

use std::borrow::Cow;

use super::vector::MAX_LEXEME_BYTES;
use crate::interrupt::checkpoint;
use crate::{Result, SqlError, Type, bail, error};

pub(super) struct Reader<'a> {
    ty: Type,
    whole: &'a str,
    pub rest: &'a str,
}

pub(super) fn is_operator(c: char) -> bool {
    matches!(c, '!' | '&' | '|' | '(' | ')' | '<')
}

impl<'a> Reader<'a> {
    pub fn new(ty: Type, whole: &'a str) -> Reader<'a> {
        Reader { ty, whole, rest: whole }
    }

    pub fn bad_syntax(&self) -> SqlError {
        error!(SYNTAX_ERROR, "syntax error in {}: \"{}\"", self.ty, self.whole)
    }

    /// Passes over spaces, and tells whether anything follows.
    pub fn has_more(&mut self) -> bool {
        checkpoint();
        self.rest = self.rest.trim_start();
        !self.rest.is_empty()
    }

    pub fn take(&mut self, expected: char) -> bool {
        self.take_as(|c| (c == expected).then_some(())).is_some()
    }

    /// Takes the next character, if `read` makes something of it.
    pub fn take_as<T>(&mut self, read: impl FnOnce(char) -> Option<T>) -> Option<T> {
        let mut chars = self.rest.chars();
        let found = read(chars.next()?)?;
        self.rest = chars.as_str();
        Some(found)
    }

    /// A number that is too large is read as the largest.
    pub fn number(&mut self) -> Option<u32> {
        let digits = std::iter::from_fn(|| self.take_as(|c| c.to_digit(10)));
        digits.reduce(|number, digit| number.saturating_mul(10).saturating_add(digit))
    }

    pub fn lexeme(&mut self) -> Result<Cow<'a, str>> {
        let is_quoted = self.take('\'');
        if is_quoted
            && let Some(end @ 1..) = memchr::memchr2(b'\'', b'\\', self.rest.as_bytes())
            && let Some(after) =
                self.rest[end..].strip_prefix('\'').filter(|it| !it.starts_with('\''))
        {
            return Ok(Cow::Borrowed(&std::mem::replace(&mut self.rest, after)[..end]));
        }
        let (mut lexeme, is_query) = (String::new(), self.ty == Type::TsQuery);
        loop {
            let ends = |c: char| {
                c.is_whitespace()
                    || c == ':' && (is_query || !lexeme.is_empty())
                    || is_query && is_operator(c)
            };
            match self.take_as(|c| (is_quoted || !ends(c)).then_some(c)) {
                Some('\\') => match self.take_as(Some) {
                    Some(escaped) => lexeme.push(escaped),
                    None => {
                        bail!(SYNTAX_ERROR, "there is no escaped character: \"{}\"", self.whole)
                    }
                },
                Some('\'') if is_quoted && !self.take('\'') => break,
                Some(c) => lexeme.push(c),
                None if is_quoted => return Err(self.bad_syntax()),
                None => break,
            }
        }
        if lexeme.is_empty() { Err(self.bad_syntax()) } else { Ok(lexeme.into()) }
    }
}

pub(super) fn write_lexeme(out: &mut String, lexeme: &str) {
    checkpoint();
    out.push('\'');
    for c in lexeme.chars() {
        out.extend(std::iter::repeat_n(c, if matches!(c, '\'' | '\\') { 2 } else { 1 }));
    }
    out.push('\'');
}

/// Applies PostgreSQL's limits on the lexemes of one value.
pub(super) fn check_lexemes<'a>(ty: &Type, lexemes: impl Iterator<Item = &'a str>) -> Result<()> {
    const MAX_TOTAL_BYTES: usize = (1 << 20) - 1;
    let mut total = 0;
    for bytes in lexemes.map(str::len) {
        if bytes > MAX_LEXEME_BYTES {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "word is too long ({bytes} bytes, max {MAX_LEXEME_BYTES} bytes)"
            );
        }
        total += bytes;
    }
    if total > MAX_TOTAL_BYTES {
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "string is too long for {ty} ({total} bytes, max {MAX_TOTAL_BYTES} bytes)"
        );
    }
    Ok(())
}
