//! Plain names of PostgreSQL 15 that the parser, a later version's, takes for key words.
//!
//! `pg_dump` 15 writes them without quotes. Adding quotes would shift every position in the tree, so
//! one byte of each is masked while the parser runs.

use std::borrow::Cow;

const WORDS: [&str; 12] = [
    "json_array",
    "json_arrayagg",
    "json_exists",
    "json_object",
    "json_objectagg",
    "json_query",
    "json_scalar",
    "json_serialize",
    "json_table",
    "json_value",
    "merge_action",
    "system_user",
];
/// The parts of those before their underscores.
const STEMS: [&[u8]; 3] = [b"json", b"merge", b"system"];
/// Stands for the underscore. The scanner takes it for a letter, but no UTF-8 has it, and no field of
/// an encoded tree starts with it.
const MASK: u8 = 0xff;

fn ends_with_stem(text: &[u8]) -> bool {
    STEMS
        .iter()
        .any(|stem| text[text.len().saturating_sub(stem.len())..].eq_ignore_ascii_case(stem))
}

/// Returns the text for the parser, or `None` if it needs no change.
pub(super) fn mask(sql: &str) -> Option<Vec<u8>> {
    sql.match_indices('_').find(|(at, _)| ends_with_stem(&sql.as_bytes()[..*at]))?;
    let mut masked = None;
    for token in pg_query::scan_tokens(sql).ok()? {
        let start = token.start as usize;
        let text = sql.get(start..token.end as usize).unwrap_or_default();
        if WORDS.iter().any(|word| word.eq_ignore_ascii_case(text)) {
            masked.get_or_insert_with(|| sql.as_bytes().to_vec())[start + text.find('_')?] = MASK;
        }
    }
    masked
}

/// Puts the underscores back in an encoded tree or an error's message, if its text `was_masked`.
pub(super) fn unmask(output: &[u8], was_masked: bool) -> Cow<'_, [u8]> {
    let mut plain = Cow::Borrowed(output);
    if was_masked {
        for (at, byte) in output.iter().enumerate() {
            if *byte == MASK && ends_with_stem(&output[..at]) {
                plain.to_mut()[at] = b'_';
            }
        }
    }
    plain
}
