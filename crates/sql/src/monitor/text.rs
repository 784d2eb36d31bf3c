//! A statement's text as others may see it: without its constants, or at least without its strings.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::statement::tokens::{Token, tokens};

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

    #[test]
    fn a_string_is_hidden_whatever_stands_just_before_it() {
        for before in ["1..E'", ".1.E'", "1e1E'", "1.e'", "1e'"] {
            let shown = for_log(&format!(r"{before}\'secret'"));
            assert!(!shown.contains("secret"), "{shown}");
        }
        // Only white space with a line's end continues a string, and with it the meaning of a backslash.
        for (between, rest) in
            [(" ", r"'\''secret'"), ("\x01\n", r"'\''secret'"), ("\n", r"'\'secret'")]
        {
            let shown = for_log(&format!("E''{between}{rest}"));
            assert!(!shown.contains("secret"), "{shown}");
        }
    }

    const PIECES: &[&str] = &[
        "'", "''", "\"", " ", "\n", "--", "/*", "*/", "1", ".", "e", "E'", "U&", "x", "$", "$$",
        "$a$", "\\", ";", "é", "'Z'", "Z", "1.", "\x01", "\x0b", "\r", "E''", r"'\'", r"\'Z'", "+",
        "_",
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
