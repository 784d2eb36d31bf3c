//! A statement's text as others may see it: without its constants, or at least without its strings.
//!
//! PostgreSQL's scanner is of no use here, since a text that it refuses must be logged too.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::statement::plan_cache::shape::{continues_word, skip_blank, skip_quoted};

/// Bounds a statement's text in the log and in `pg_stat_statements`.
const MAX_SHOWN_BYTES: usize = 4 << 10;
/// Statements that are alike this far count as one.
const MAX_COMPARED_BYTES: usize = 64 << 10;

/// Says where a statement is in its query string, and under what name it is counted.
#[derive(Clone, Default)]
pub struct Label {
    pub range: Range<usize>,
    /// The same for statements that differ only in constants, comments, spacing and case, on any node.
    pub query_id: i64,
    /// The text with a parameter for each constant, and no comments.
    pub normalized: Arc<str>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Token {
    Blank,
    String,
    Number,
    Parameter,
    Word,
    Other,
}

impl Label {
    pub fn new(query_string: &str, range: Range<usize>) -> Label {
        let (normalized, query_id) = normalize(&query_string[range.clone()]);
        Label { range, query_id, normalized: normalized.into() }
    }
}

/// Gives [`Label::normalized`] and [`Label::query_id`] for any text.
pub(super) fn normalize(text: &str) -> (String, i64) {
    hide_constants(text, false)
}

/// A text without its strings and comments. Nothing tells a password or a key from any other string.
pub fn for_log(text: &str) -> String {
    hide_constants(text, true).0
}

fn hide_constants(text: &str, keeps_numbers: bool) -> (String, i64) {
    let text = start_of(text, MAX_COMPARED_BYTES).trim_end().trim_end_matches(';');
    let parameters = tokens(text).filter(|(token, _)| *token == Token::Parameter);
    let numbers = parameters.filter_map(|(_, written)| written[1..].parse::<u16>().ok());
    let mut last_number = usize::from(numbers.max().unwrap_or(0));
    let mut shown = String::with_capacity(text.len());
    let mut compared = Vec::with_capacity(text.len());
    for (token, written) in tokens(text) {
        match token {
            Token::Blank if shown.is_empty() || shown.ends_with(' ') => {}
            Token::Blank => shown.push(' '),
            Token::Number if keeps_numbers => shown.push_str(written),
            Token::String | Token::Number => {
                last_number += 1;
                write!(shown, "${last_number}").expect("writing to a string cannot fail");
            }
            _ => shown.push_str(written),
        }
        match token {
            Token::Blank => continue,
            Token::String | Token::Number | Token::Parameter => {}
            Token::Word => compared.extend(written.bytes().map(|it| it.to_ascii_lowercase())),
            Token::Other => compared.extend(written.bytes()),
        }
        compared.push(0);
    }
    (shorten(shown.trim_end()).to_owned(), xxh3_64(&compared) as i64)
}

pub(super) fn shorten(text: &str) -> &str {
    start_of(text, MAX_SHOWN_BYTES)
}

fn start_of(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}

/// Splits any text. A string or a comment that is not closed takes all the rest.
fn tokens(text: &str) -> impl Iterator<Item = (Token, &str)> {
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
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
            (Token::Number, Some(run(|it| matches!(it, b'0'..=b'9' | b'.' | b'e' | b'E'))))
        }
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

/// Passes a string such as `E'it\'s'`, with any that continue it on later lines.
fn skip_escaped(bytes: &[u8]) -> Option<usize> {
    let mut at = 2;
    loop {
        match bytes.get(at)? {
            b'\\' => at += 2,
            b'\'' => {
                let mut next = at + 1;
                while matches!(bytes[next..], [..=b' ', ..] | [b'-', b'-', ..]) {
                    next = skip_blank(bytes, next)?;
                }
                if bytes.get(next) != Some(&b'\'') {
                    return Some(at + 1);
                }
                at = next + 1;
            }
            _ => at += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use pg_query::protobuf::Token::{Bconst, Sconst, Usconst, Xconst};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn constants_become_parameters_after_the_statements_own() {
        let (text, id) = normalize("SELECT a1, $2 /* c */ FROM \"T\"\n WHERE b = 'x' AND c < 1.5;");
        assert_eq!(text, "SELECT a1, $2 FROM \"T\" WHERE b = $3 AND c < $4");
        assert_eq!(id, normalize("select A1,7 from \"T\" where b=$$y$$ and c<$1").1);
        assert_ne!(id, normalize("select a1,7 from \"t\" where b=$$y$$ and c<$1").1);
    }

    const PIECES: &[&str] = &[
        "'", "''", "\"", " ", "\n", "--", "/*", "*/", "1", ".", "e", "E'", "U&", "x", "$", "$$",
        "$a$", "\\", ";", "é", "'Z'", "Z",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(50_000))]
        #[test]
        fn nothing_that_postgresql_reads_as_a_string_is_shown(
            pieces in prop::collection::vec(prop::sample::select(PIECES), 0..10),
        ) {
            let text = pieces.concat();
            let shown = for_log(&text).matches('Z').count();
            if let Ok(scanned) = pg_query::scan(&text) {
                let strings = [Sconst, Usconst, Bconst, Xconst];
                let others = scanned.tokens.iter().filter(|it| !strings.contains(&it.token()));
                let others = others.filter_map(|it| text.get(it.start as usize..it.end as usize));
                // The scanner gives no end for a name with Unicode escapes.
                prop_assume!(!text.contains("U&\""));
                prop_assert!(shown <= others.map(|it| it.matches('Z').count()).sum());
            }
        }
    }
}
