//! The tokens of a path.

use crate::interrupt::checkpoint;
use crate::{Numeric, Result, SqlError, Text, bail, error};

const SPECIAL: &str = "?%$.[]{}()|&!=<>@#,*:-+/";
const BLANK: [char; 5] = [' ', '\t', '\n', '\r', '\u{c}'];
const LONG_SYMBOLS: [&str; 8] = ["&&", "||", "**", "<=", ">=", "==", "<>", "!="];

#[derive(Clone, PartialEq)]
pub(super) enum Token<'a> {
    Symbol(&'a str),
    /// A key or a keyword.
    Word(Text),
    String(Text),
    Variable(Text),
    /// With whether it is written as an integer.
    Number(Numeric, bool),
    End,
}

pub(super) fn syntax_error() -> SqlError {
    error!(SYNTAX_ERROR, "syntax error in jsonpath input")
}

fn is_in_word(c: char) -> bool {
    !SPECIAL.contains(c) && !BLANK.contains(&c) && c != '"' && c != '\\'
}

fn word_length(text: &str) -> usize {
    text.find(|c| !is_in_word(c)).unwrap_or(text.len())
}

/// Takes one token off the front.
pub(super) fn next<'a>(rest: &mut &'a str) -> Result<Token<'a>> {
    checkpoint();
    *rest = rest.trim_start_matches(BLANK);
    while let Some(comment) = rest.strip_prefix("/*") {
        *rest = comment.split_once("*/").ok_or_else(syntax_error)?.1.trim_start_matches(BLANK);
    }
    let (text, digits) = (*rest, number_length(rest));
    let mut take = |length: usize| {
        *rest = &text[length..];
        &text[..length]
    };
    // The longest reading wins, so `1ab` is a key, while `1a` is a bad number.
    if digits > 0 && word_length(text) <= digits + 1 {
        if text[digits..].starts_with(is_in_word) {
            return Err(syntax_error());
        }
        let number = take(digits);
        return Ok(Token::Number(
            Numeric::parse(number)?,
            number.bytes().all(|it| it.is_ascii_digit()),
        ));
    }
    Ok(match text.chars().next() {
        None => Token::End,
        Some('"') => Token::String(quoted(rest)?),
        Some('$') if text[1..].starts_with('"') => {
            take(1);
            Token::Variable(quoted(rest)?)
        }
        Some('$') if text[1..].starts_with(is_in_word) => {
            Token::Variable(take(1 + word_length(&text[1..]))[1..].into())
        }
        Some(first) if SPECIAL.contains(first) => {
            Token::Symbol(take(if LONG_SYMBOLS.iter().any(|it| text.starts_with(it)) {
                2
            } else {
                1
            }))
        }
        Some(_) => Token::Word(unescaped(rest, is_in_word)?),
    })
}

fn number_length(text: &str) -> usize {
    let digits_at = |at: usize| text.bytes().skip(at).take_while(u8::is_ascii_digit).count();
    let byte = |at: usize| text.as_bytes().get(at).copied();
    let mut length = if text.starts_with('0') { 1 } else { digits_at(0) };
    if byte(length) == Some(b'.') && (length > 0 || digits_at(1) > 0) {
        length += 1 + digits_at(length + 1);
    }
    if length > 0 && matches!(byte(length), Some(b'e' | b'E')) {
        let start = length + 1 + usize::from(matches!(byte(length + 1), Some(b'+' | b'-')));
        if digits_at(start) > 0 {
            length = start + digits_at(start);
        }
    }
    length
}

fn quoted(rest: &mut &str) -> Result<Text> {
    *rest = &rest[1..];
    let text = unescaped(rest, |c| c != '"')?;
    *rest = rest.strip_prefix('"').ok_or_else(syntax_error)?;
    Ok(text)
}

/// Takes escapes, and the characters that pass the test.
fn unescaped(rest: &mut &str, goes_on: fn(char) -> bool) -> Result<Text> {
    let mut text = String::new();
    while let Some(c) = rest.chars().next().filter(|&c| c == '\\' || goes_on(c)) {
        checkpoint();
        *rest = &rest[c.len_utf8()..];
        text.push(if c == '\\' { escape(rest)? } else { c });
    }
    Ok(text.into())
}

fn escape(rest: &mut &str) -> Result<char> {
    let letter = rest.chars().next().filter(|&c| c != '\n').ok_or_else(syntax_error)?;
    *rest = &rest[letter.len_utf8()..];
    let bad_pair = || error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type jsonpath");
    let code = match letter {
        'x' => hexadecimal(rest, 2)?,
        'u' => match code_point(rest)? {
            high @ 0xd800..0xdc00 => {
                *rest = rest.strip_prefix("\\u").ok_or_else(bad_pair)?;
                let low = code_point(rest)?.checked_sub(0xdc00).filter(|low| *low < 0x400);
                0x10000 + ((high - 0xd800) << 10) + low.ok_or_else(bad_pair)?
            }
            0xdc00..0xe000 => return Err(bad_pair()),
            code => code,
        },
        _ => "btnvfr".find(letter).map_or(letter.into(), |at| 8 + at as u32),
    };
    if code == 0 {
        bail!(UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    char::from_u32(code).ok_or_else(syntax_error)
}

fn code_point(rest: &mut &str) -> Result<u32> {
    let Some(braced) = rest.strip_prefix('{') else { return hexadecimal(rest, 4) };
    let (mut digits, after) =
        braced.split_once('}').filter(|it| it.0.len() <= 6).ok_or_else(syntax_error)?;
    *rest = after;
    let length = digits.len();
    hexadecimal(&mut digits, length)
}

fn hexadecimal(rest: &mut &str, length: usize) -> Result<u32> {
    let (digits, after) = rest
        .split_at_checked(length)
        .filter(|it| !it.0.starts_with('+'))
        .ok_or_else(syntax_error)?;
    *rest = after;
    u32::from_str_radix(digits, 16).map_err(|_| syntax_error())
}
