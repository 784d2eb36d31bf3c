//! Splitting text into the tokens of PostgreSQL's default parser: words, numbers, addresses and paths.
//!
//! Each function that recognises something takes an offset in the text, and returns the offset of its end.

use std::collections::VecDeque;

use super::markup::{entity_length, tag_length};
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};

use crate::interrupt::checkpoint;

/// The numbers are those that `ts_parse` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    AsciiWord = 1,
    Word,
    NumberedWord,
    Email,
    Url,
    Host,
    Scientific,
    Version,
    NumberedPart,
    Part,
    AsciiPart,
    Blank,
    Tag,
    Protocol,
    NumberedCompound,
    AsciiCompound,
    Compound,
    UrlPath,
    File,
    Decimal,
    Signed,
    Unsigned,
    Entity,
}

impl Kind {
    /// Whether the tokens that follow give the same text again, in parts.
    pub fn has_parts(self) -> bool {
        matches!(self, Kind::Url | Kind::NumberedCompound | Kind::AsciiCompound | Kind::Compound)
    }
}

#[derive(Clone, Copy)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
}

/// A token's kind and its end.
type Found = (Kind, usize);

pub struct Tokens<'a> {
    text: &'a str,
    at: usize,
    /// The parts of the last token that have not been given yet.
    parts: VecDeque<Token<'a>>,
    /// Whether this is within `<script>` or `<style>`, where all but tags is blank.
    is_in_script: bool,
    /// A search for a host has failed here, so none that begins earlier need be repeated.
    no_host_before: usize,
    /// The same for a path.
    no_file_before: usize,
    /// Whether a comment has been found to have no end, so that no later one has.
    has_open_comment: bool,
    /// How many `@` the host that is being sought comes after.
    at_signs: u8,
}

/// The digits of other scripts count as letters.
fn begins_word(c: char) -> bool {
    c.is_alphabetic() || !c.is_ascii() && c.general_category() == GeneralCategory::DecimalNumber
}

/// Whether a character continues a word. Combining marks do, though they are no letters.
fn is_letter(c: char) -> bool {
    begins_word(c) || !c.is_ascii() && c.general_category_group() == GeneralCategoryGroup::Mark
}

fn is_letter_or_digit(c: char) -> bool {
    c.is_ascii_digit() || is_letter(c)
}

/// Chooses among the kinds for ASCII letters, for any letters, and for letters with digits.
fn by_characters(word: &str, [ascii, letters, numbered]: [Kind; 3]) -> Kind {
    match word {
        _ if word.bytes().any(|c| c.is_ascii_digit()) => numbered,
        _ if word.is_ascii() => ascii,
        _ => letters,
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        checkpoint();
        if let Some(part) = self.parts.pop_front() {
            return Some(part);
        }
        let start = self.at;
        let first = self.text[start..].chars().next()?;
        let (kind, end) =
            self.token(start, first).unwrap_or_else(|| self.blank(start + first.len_utf8()));
        self.at = end;
        let token = Token { kind, text: &self.text[start..end] };
        if kind.has_parts() {
            self.queue_parts(token);
        }
        Some(token)
    }
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Tokens<'a> {
        Tokens {
            text,
            at: 0,
            parts: VecDeque::new(),
            is_in_script: false,
            no_host_before: 0,
            no_file_before: 0,
            has_open_comment: false,
            at_signs: 0,
        }
    }

    /// Returns zero beyond the end.
    fn byte(&self, at: usize) -> u8 {
        self.text.as_bytes().get(at).copied().unwrap_or(0)
    }

    fn run(&self, at: usize, test: impl Fn(char) -> bool) -> usize {
        checkpoint();
        self.text[at..].find(|c| !test(c)).map_or(self.text.len(), |length| at + length)
    }

    fn digits(&self, at: usize) -> Option<usize> {
        self.byte(at).is_ascii_digit().then(|| self.run(at, |c| c.is_ascii_digit()))
    }

    fn token(&mut self, start: usize, first: char) -> Option<Found> {
        match first {
            '<' if self.text[start..].starts_with("<!--") => self.comment(start + "<!--".len()),
            '<' => {
                Some((Kind::Tag, start + tag_length(&self.text[start..], &mut self.is_in_script)?))
            }
            _ if self.is_in_script => None,
            '&' => Some((Kind::Entity, start + entity_length(&self.text[start..])?)),
            '-' | '+' => {
                let end = self.digits(start + 1)?;
                Some(self.fraction(end).unwrap_or((Kind::Signed, end)))
                    .filter(|it| it.0 != Kind::Version)
            }
            '~' | '/' | '.' => self.file(start, true),
            '0'..='9' => Some(self.after_digits(start, self.digits(start)?)),
            _ if first.is_ascii_alphabetic() => {
                Some(self.after_ascii(start, self.run(start, |c| c.is_ascii_alphabetic())))
            }
            _ if begins_word(first) => Some(self.word(start)),
            _ => None,
        }
    }

    fn comment(&mut self, at: usize) -> Option<Found> {
        let length = if self.has_open_comment { None } else { self.text[at..].find("-->") };
        self.has_open_comment = length.is_none();
        Some((Kind::Tag, at + length? + "-->".len()))
    }

    fn blank(&self, at: usize) -> Found {
        let may_begin = |c: char| begins_word(c) || matches!(c, '0'..='9' | '-' | '+' | '&' | '/');
        (Kind::Blank, self.run(at, |c| c != '<' && (self.is_in_script || !may_begin(c))))
    }

    fn after_ascii(&mut self, start: usize, end: usize) -> Found {
        if self.text[end..].starts_with("://") {
            return (Kind::Protocol, end + 3);
        }
        self.host(end).or_else(|| self.file(end, false)).unwrap_or_else(|| self.word(start))
    }

    fn after_digits(&mut self, start: usize, end: usize) -> Found {
        match self.exponent(end).or_else(|| self.host(end)).or_else(|| self.fraction(end)) {
            Some(found) => found,
            None if self.text[end..].starts_with(is_letter) => self.word(start),
            None if self.byte(end) == b'/' => {
                self.file(end, false).unwrap_or((Kind::Unsigned, end))
            }
            None => (Kind::Unsigned, end),
        }
    }

    /// Reads what may follow an integer: a fraction, an exponent, or the rest of a version.
    fn fraction(&self, mut end: usize) -> Option<Found> {
        let mut points = 0;
        while self.byte(end) == b'.'
            && let Some(next) = self.digits(end + 1)
        {
            (end, points) = (next, points + 1);
        }
        match points {
            0 => self.exponent(end),
            1 => self.exponent(end).or(Some((Kind::Decimal, end))),
            _ => Some((Kind::Version, end)),
        }
    }

    fn exponent(&self, at: usize) -> Option<Found> {
        if !matches!(self.byte(at), b'e' | b'E') {
            return None;
        }
        let sign = usize::from(matches!(self.byte(at + 1), b'+' | b'-'));
        Some((Kind::Scientific, self.digits(at + 1 + sign)?))
    }

    /// Reads letters and digits, with any further words that hyphens join to them.
    fn word(&mut self, start: usize) -> Found {
        let first_end = self.run(start, is_letter_or_digit);
        let kind = by_characters(
            &self.text[start..first_end],
            [Kind::AsciiWord, Kind::Word, Kind::NumberedWord],
        );
        if kind == Kind::NumberedWord
            && let Some(found) = self.email(first_end).or_else(|| self.file(first_end, false))
        {
            return found;
        }
        let mut end = first_end;
        while self.byte(end) == b'-' {
            let next = self.run(end + 1, is_letter_or_digit);
            let part = &self.text[end + 1..next];
            if !part.contains(begins_word)
                || !part.starts_with(|c: char| begins_word(c) || c.is_ascii_digit())
            {
                break;
            }
            end = next;
        }
        if end == first_end {
            return (kind, end);
        }
        let kinds = [Kind::AsciiCompound, Kind::Compound, Kind::NumberedCompound];
        (by_characters(&self.text[start..end], kinds), end)
    }

    /// Reads the rest of a host, a URL or an email address, from within its first label. A host ends with
    /// its last label that follows a dot and has only letters, at least two.
    fn host(&mut self, from: usize) -> Option<Found> {
        if from < self.no_host_before {
            return None;
        }
        let (mut at, mut host) = (self.run(from, |c| c.is_ascii_alphanumeric()), None);
        while matches!(self.byte(at), b'.' | b'-' | b'_')
            && self.byte(at + 1).is_ascii_alphanumeric()
        {
            let end = self.run(at + 1, |c| c.is_ascii_alphanumeric());
            let label = &self.text.as_bytes()[at + 1..end];
            if self.byte(at) == b'.' && label.len() > 1 && label.iter().all(u8::is_ascii_alphabetic)
            {
                host = Some(end);
            }
            at = end;
        }
        if let Some(email) = self.email(at) {
            return Some(email);
        }
        if host.is_none() && self.at_signs == 0 {
            self.no_host_before = at;
        }
        let mut end = host?;
        if self.byte(end) == b':' {
            end = self.digits(end + 1).unwrap_or(end);
        }
        if self.byte(end) == b'/' && self.at_signs == 0 {
            let path = self.run(end, |c| c.is_ascii_graphic() && !"\"<>\\^`{|}".contains(c));
            if path > end + 1 {
                return Some((Kind::Url, path));
            }
        }
        Some((Kind::Host, end))
    }

    fn email(&mut self, at: usize) -> Option<Found> {
        /// What follows `@` is no host if it is itself an address. This bounds that recursion.
        const MAX_AT_SIGNS: u8 = 4;
        let first = self.byte(at + 1);
        if self.byte(at) != b'@' || !first.is_ascii_alphanumeric() || self.at_signs == MAX_AT_SIGNS
        {
            return None;
        }
        self.at_signs += 1;
        let found = self.token(at + 1, first.into());
        self.at_signs -= 1;
        found.filter(|(kind, _)| *kind == Kind::Host).map(|(_, end)| (Kind::Email, end))
    }

    /// Reads a path, from its start or from the end of its first name.
    fn file(&mut self, mut at: usize, is_start: bool) -> Option<Found> {
        #[derive(Clone, Copy, PartialEq)]
        enum After {
            Nothing,
            FirstName,
            Name,
            DotInName,
            Slash,
            Tilde,
            FirstDot,
            Dot,
            TwoDots,
        }
        use After::*;
        if at < self.no_file_before {
            return None;
        }
        let (mut state, mut end) = (if is_start { Nothing } else { FirstName }, None);
        loop {
            let byte = self.byte(at);
            if state == Name || state == TwoDots && matches!(byte, 0 | b'/' | b' ' | b'\t'..=b'\r')
            {
                end = Some(at);
            }
            let is_name = byte.is_ascii_alphanumeric() || byte == b'_';
            state = match (state, byte) {
                (Name | DotInName | Slash | Tilde | Dot, _) if is_name => Name,
                (Name, b'-') => Name,
                (FirstName | Name, b'.') => DotInName,
                (Nothing, b'.') => FirstDot,
                (Slash, b'.') => Dot,
                (FirstDot | Dot, b'.') => TwoDots,
                (Nothing | Slash, b'~') => Tilde,
                (_, b'/') if !matches!(state, DotInName | Slash) => Slash,
                _ => {
                    // A path that began among the last few dots and slashes might still go on.
                    if self.at_signs == 0 {
                        self.no_file_before = at.saturating_sub("../..".len());
                    }
                    return Some((Kind::File, end?));
                }
            };
            at += 1;
        }
    }

    fn queue_parts(&mut self, Token { kind, text }: Token<'a>) {
        if kind == Kind::Url {
            let (host, path) = text.split_at(text.find('/').expect("a URL has a path"));
            self.parts.extend([
                Token { kind: Kind::Host, text: host },
                Token { kind: Kind::UrlPath, text: path },
            ]);
            return;
        }
        for text in text.split('-') {
            checkpoint();
            let kind = by_characters(text, [Kind::AsciiPart, Kind::Part, Kind::NumberedPart]);
            self.parts.extend([Token { kind, text }, Token { kind: Kind::Blank, text: "-" }]);
        }
        // A hyphen between a compound and a number is no minus sign.
        if self.byte(self.at) == b'-' && self.byte(self.at + 1).is_ascii_digit() {
            self.at += 1;
        } else {
            self.parts.pop_back();
        }
    }
}
