//! What a query string would do to its session, told from its statements' first words.
//!
//! This is asked of requests that are refused, so it neither parses nor allocates.

use crate::statement::tokens::{Token, tokens};

/// Whether a transaction block is open after the string has run. `None` if it leaves that as it was.
pub(super) fn leaves_block_open(text: &str) -> Option<bool> {
    let (mut is_open, mut was_open) = (None, None);
    // The statement's first word, and its latest.
    let (mut verb, mut previous) = (None::<&str>, "");
    // The `END` of a routine's `BEGIN ATOMIC` begins what looks like a statement.
    let mut in_body = false;
    for word in words(text) {
        let ends_block = |word| is_one_of(word, &["commit", "end", "rollback", "abort"]);
        let follows = |first, second| is_one_of(previous, &[first]) && is_one_of(word, &[second]);
        match verb {
            _ if word == ";" => verb = None,
            None => {
                verb = Some(word);
                if in_body && is_one_of(word, &["end"]) {
                    in_body = false;
                } else if is_one_of(word, &["begin", "start"]) {
                    is_open = Some(true);
                } else if ends_block(word) {
                    was_open = is_open.replace(false);
                }
            }
            Some(verb) if ends_block(verb) && follows("and", "chain") => is_open = Some(true),
            Some(verb) if ends_block(verb) && is_one_of(word, &["to"]) => is_open = was_open,
            Some(create) if is_one_of(create, &["create"]) && follows("begin", "atomic") => {
                (in_body, verb) = (true, None);
            }
            Some(_) => {}
        }
        previous = word;
    }
    is_open
}

/// Whether the string begins by changing the role, the search path or another setting.
pub(super) fn changes_settings(text: &str) -> bool {
    words(text).next().is_some_and(|verb| is_one_of(verb, &["set", "reset", "discard"]))
}

fn is_one_of(word: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword))
}

/// The unquoted words and the semicolons, up to any string or comment that never ends.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_wanted = |&(token, written): &(Token, &str)| token == Token::Word || written == ";";
    tokens(text).filter(is_wanted).map(|(_, written)| written)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_last_transaction_command_decides() {
        let function = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; END";
        for (text, expected) in [
            ("/* a */ begin isolation level serializable", Some(true)),
            ("COMMIT; START TRANSACTION; SELECT 'x; commit'", Some(true)),
            ("ROLLBACK WORK AND CHAIN", Some(true)),
            ("BEGIN; SAVEPOINT s; ROLLBACK TO s", Some(true)),
            (&format!("BEGIN; {function}"), Some(true)),
            ("BEGIN; CREATE PROCEDURE p() BEGIN ATOMIC END", Some(true)),
            (&format!("BEGIN; {function}; END"), Some(false)),
            ("BEGIN; SELECT 1; COMMIT AND NO CHAIN", Some(false)),
            ("BEGIN; SELECT begin atomic FROM t; END", Some(false)),
            ("DO $x$ DECLARE n int; BEGIN NULL; END $x$", None),
            (r"SELECT E'' '\'; BEGIN", Some(true)),
            ("SELECT E'\\'; begin', $1, a$b$; SELECT start -- ; begin", None),
        ] {
            assert_eq!(leaves_block_open(text), expected, "{text}");
        }
    }

    const PIECES: &[&str] = &[
        "'", "''", "\"", " ", "\n", "-", "--", "/*", "*/", "1", "e", "E'", "x", "$", "$$", "$x$",
        "\\", ";", "é",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(50_000))]
        #[test]
        fn the_semicolons_found_are_those_that_the_parser_finds(
            pieces in prop::collection::vec(prop::sample::select(PIECES), 0..9),
        ) {
            let text = pieces.concat();
            let ours = words(&text).filter(|word| *word == ";").count();
            if let Ok(tokens) = pg_query::scan_tokens(&text) {
                let theirs = tokens.iter().filter(|token| token.token == i32::from(b';'));
                prop_assert_eq!(ours, theirs.count());
            }
        }
    }
}
