//! The templates of `to_char`, `to_date` and `to_timestamp`, divided into their parts.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::LazyLock;

use crate::interrupt::checkpoint;
use crate::wire;

/// Longer patterns come before those that they start with. Each may also be in lower case.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 FX \
    HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS \
    SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

pub(super) const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

pub(super) enum Token {
    /// A space or a punctuation mark outside quotes.
    Separator(char),
    /// Any other character that is not part of a pattern.
    Literal(char),
    Pattern(Pattern),
}

pub(super) struct Pattern {
    /// The pattern's name, in upper case.
    pub key: String,
    /// The pattern as the template spells it. A word that is shown follows its case.
    pub written: &'static str,
    /// Whether the pattern has the prefix `FM`, which turns padding off.
    pub fill_mode: bool,
    /// Whether the pattern has the prefix `TM`. In the C locale that only takes the padding off
    /// names.
    pub translated: bool,
    /// The suffix `TH` or `th`.
    pub ordinal: Option<&'static str>,
}

/// Whether a character is a space or an ASCII punctuation mark.
pub(super) fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || wire::is_space(c)
}

/// Divides a template. A query uses the same few for all its rows, so each thread keeps the latest.
pub(super) fn tokens(template: &str) -> Rc<Vec<Token>> {
    const KEPT_TEMPLATES: usize = 8;
    const MAX_KEPT_BYTES: usize = 256;
    thread_local! {
        static KEPT: RefCell<Vec<(String, Rc<Vec<Token>>)>> = RefCell::default();
    }
    let known =
        KEPT.with_borrow(|kept| kept.iter().find(|it| it.0 == template).map(|it| it.1.clone()));
    known.unwrap_or_else(|| {
        let tokens = Rc::new(divide(template));
        if template.len() <= MAX_KEPT_BYTES {
            KEPT.with_borrow_mut(|kept| {
                kept.insert(0, (template.to_owned(), tokens.clone()));
                kept.truncate(KEPT_TEMPLATES);
            });
        }
        tokens
    })
}

fn divide(mut template: &str) -> Vec<Token> {
    let mut tokens = Vec::new();
    loop {
        checkpoint();
        // A prefix that no pattern follows is dropped.
        let prefix = take_one_of(&mut template, &["FM", "fm", "TM", "tm"]).unwrap_or_default();
        if let Some(written) = take_pattern(&mut template) {
            // `SP` is accepted and has no effect.
            let suffix = take_one_of(&mut template, &["TH", "th", "SP"]);
            tokens.push(Token::Pattern(Pattern {
                key: written.to_ascii_uppercase(),
                written,
                fill_mode: prefix.eq_ignore_ascii_case("fm"),
                translated: prefix.eq_ignore_ascii_case("tm"),
                ordinal: suffix.filter(|suffix| *suffix != "SP"),
            }));
            continue;
        }
        let mut chars = template.chars();
        match chars.next() {
            None => return tokens,
            Some('"') => {
                while let Some(c) = chars.next().filter(|&c| c != '"') {
                    checkpoint();
                    let escaped = if c == '\\' { chars.next() } else { None };
                    tokens.push(Token::Literal(escaped.unwrap_or(c)));
                }
            }
            Some('\\') if chars.as_str().starts_with('"') => {
                tokens.extend(chars.next().map(Token::Separator));
            }
            Some(c) if is_separator(c) => tokens.push(Token::Separator(c)),
            Some(c) => tokens.push(Token::Literal(c)),
        }
        template = chars.as_str();
    }
}

fn take_one_of(text: &mut &str, choices: &[&'static str]) -> Option<&'static str> {
    let found = choices.iter().find(|choice| text.starts_with(**choice))?;
    *text = &text[found.len()..];
    Some(found)
}

fn take_pattern(text: &mut &str) -> Option<&'static str> {
    static LOWER_CASE: LazyLock<String> = LazyLock::new(|| PATTERNS.to_ascii_lowercase());
    static SPELLINGS: LazyLock<Vec<&str>> =
        LazyLock::new(|| PATTERNS.split(' ').chain(LOWER_CASE.split(' ')).collect());
    take_one_of(text, &SPELLINGS)
}
