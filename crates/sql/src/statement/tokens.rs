//! Splits any text into tokens, so that its strings and comments end where PostgreSQL's do.
//!
//! PostgreSQL's own scanner is of no use here, since a text that it refuses must be split too. The log
//! hides strings by this, so a mistake shows a secret: in `1..E'\'x'` the `E` belongs to the string, and
//! a scanner that gave it to the number would take `x` for a word.

use super::plan_cache::shape::{continues_word, skip_blank, skip_quoted};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Token {
    Blank,
    String,
    Number,
    Parameter,
    Word,
    Other,
}

/// A string or a comment that is not closed takes all the rest.
pub fn tokens(text: &str) -> impl Iterator<Item = (Token, &str)> {
    let mut rest = text;
    std::iter::from_fn(move || {
        let (token, length) = first_token(rest)?;
        let written;
        (written, rest) = rest.split_at(length.unwrap_or(rest.len()));
        Some((token, written))
    })
}

fn first_token(text: &str) -> Option<(Token, Option<usize>)> {
    let bytes = text.as_bytes();
    let run = |test: fn(u8) -> bool| 1 + bytes[1..].iter().take_while(|&&it| test(it)).count();
    Some(match bytes {
        [] => return None,
        [..=b' ', ..] | [b'-', b'-', ..] | [b'/', b'*', ..] => (Token::Blank, skip_blank(bytes, 0)),
        [b'\'', ..] => (Token::String, skip_quoted(bytes, 0)),
        [b'e' | b'E', b'\'', ..] => (Token::String, skip_escaped(bytes)),
        [b'b' | b'B' | b'x' | b'X' | b'n' | b'N', b'\'', ..] => {
            (Token::String, skip_quoted(bytes, 1))
        }
        [b'u' | b'U', b'&', b'\'', ..] => (Token::String, skip_quoted(bytes, 2)),
        [b'"', ..] => (Token::Other, skip_quoted(bytes, 0)),
        [b'.', b'.', ..] => (Token::Other, Some(2)),
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (Token::Number, Some(skip_number(bytes))),
        [b'$', b'0'..=b'9', ..] => (Token::Parameter, Some(run(|it| it.is_ascii_digit()))),
        [b'$', ..] => match text.split_at_checked(run(|it| it != b'$' && continues_word(it)) + 1) {
            Some((tag, body)) if tag.ends_with('$') => {
                (Token::String, body.find(tag).map(|length| length + 2 * tag.len()))
            }
            _ => (Token::Other, Some(1)),
        },
        [first, ..] if continues_word(*first) => (Token::Word, Some(run(continues_word))),
        _ => (Token::Other, Some(1)),
    })
}

/// Passes digits, one point that no other follows, and an exponent that has digits.
fn skip_number(bytes: &[u8]) -> usize {
    let skip_digits = |mut at: usize| loop {
        match bytes[at..] {
            [b'0'..=b'9', ..] => at += 1,
            [b'_', b'0'..=b'9', ..] => at += 2,
            _ => return at,
        }
    };
    let mut end = skip_digits(0);
    if bytes[end..].starts_with(b".") && !bytes[end..].starts_with(b"..") {
        end = skip_digits(end + 1);
    }
    match bytes[end..] {
        [b'e' | b'E', b'0'..=b'9', ..] => skip_digits(end + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => skip_digits(end + 2),
        _ => end,
    }
}

/// Passes a string such as `E'it\'s'`, with any that continue it on later lines.
fn skip_escaped(bytes: &[u8]) -> Option<usize> {
    let mut at = 2;
    loop {
        match bytes.get(at..)? {
            [] => return None,
            [b'\\', ..] | [b'\'', b'\'', ..] => at += 2,
            [b'\'', ..] => match continuation(bytes, at + 1) {
                Some(quote) => at = quote + 1,
                None => return Some(at + 1),
            },
            _ => at += 1,
        }
    }
}

/// Finds the quote that continues a string which ended before `at`. A line must end between the two.
fn continuation(bytes: &[u8], mut at: usize) -> Option<usize> {
    let mut has_line_ended = false;
    loop {
        match bytes[at..] {
            [b'\n' | b'\r', ..] => has_line_ended = true,
            [b' ' | b'\t' | 0x0b | 0x0c, ..] | [b'-', b'-', ..] => {}
            [b'\'', ..] if has_line_ended => return Some(at),
            _ => return None,
        }
        at = skip_blank(bytes, at)?;
    }
}
