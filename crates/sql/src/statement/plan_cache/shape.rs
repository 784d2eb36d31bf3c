//! A query string's statements without their literals, found far more quickly than by parsing.
//!
//! Two statements of one shape have the same tokens, except for the values of literals that are of
//! the same type. This scanner knows only the plainest forms, and gives up at any other.

use std::ops::Range;

use ledgerline_value::{self as value, Type, Value, wire};
use smallvec::SmallVec;

#[derive(Default)]
pub struct Shape {
    /// The statement without its comments, and with a zero byte and a [`Class`] for each literal.
    pub outline: Vec<u8>,
    pub literals: Vec<Literal>,
    /// From its first token to its last, in the query string.
    pub range: Range<usize>,
}

pub struct Literal {
    /// In the query string, with any quotes.
    pub range: Range<usize>,
    /// Where a minus sign directly before it is. The grammar may take that for part of it.
    pub minus: Option<usize>,
    class: Class,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Int4,
    Int8,
    Numeric,
    String,
}

pub type Shapes = SmallVec<[Shape; 1]>;

pub fn continues_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

/// One for each statement that is not empty.
pub fn scan(text: &str) -> Option<Shapes> {
    let bytes = text.as_bytes();
    let mut shapes = Shapes::new();
    let mut shape = Shape::default();
    shape.outline.reserve(bytes.len());
    let skip = |from: usize, test: fn(u8) -> bool| {
        from + bytes[from..].iter().take_while(|&&byte| test(byte)).count()
    };
    // Where the last token that was no space or comment began.
    let mut at = 0;
    let mut previous = None::<usize>;
    while let Some(&first) = bytes.get(at) {
        let before = at.checked_sub(1).map(|before| bytes[before]);
        let (end, class) = match (first, bytes.get(at + 1)) {
            (b' ' | b'\t' | b'\n' | b'\r', _) | (b'-', Some(b'-')) | (b'/', Some(b'*')) => {
                at = skip_blank(bytes, at)?;
                shape.outline.extend(previous.map(|_| b' '));
                continue;
            }
            (b';', _) => {
                shapes.extend(previous.take().map(|_| std::mem::take(&mut shape)));
                at += 1;
                continue;
            }
            // A prefix changes how a string is read, and two strings in a row may be one.
            (b'\'', _) if before.is_some_and(|byte| continues_word(byte) || byte == b'&') => {
                return None;
            }
            (b'\'', _) if previous.is_some_and(|token| bytes[token] == b'\'') => return None,
            (b'\'', _) => (skip_quoted(bytes, at)?, Some(Class::String)),
            (b'"', _) => (skip_quoted(bytes, at)?, None),
            (b'0'..=b'9', _) => {
                let mut end = skip(at, |byte| byte.is_ascii_digit());
                if bytes.get(end) == Some(&b'.') {
                    end = skip(end + 1, |byte| byte.is_ascii_digit());
                }
                let joins = |byte: &u8| continues_word(*byte) || *byte == b'.';
                if before == Some(b'.') || bytes.get(end).is_some_and(joins) {
                    return None;
                }
                (end, Some(Class::of_number(&text[at..end])?))
            }
            (b'$', Some(b'0'..=b'9')) => (skip(at + 1, |byte| byte.is_ascii_digit()), None),
            (b'$' | ..b' ', _) => return None,
            _ if continues_word(first) => (skip(at, continues_word), None),
            _ => (at + 1, None),
        };
        match class {
            Some(class) => {
                let minus = previous.filter(|&it| bytes[it] == b'-' && class != Class::String);
                shape.outline.extend([0, class as u8]);
                shape.literals.push(Literal { range: at..end, minus, class });
            }
            None => shape.outline.extend_from_slice(&bytes[at..end]),
        }
        shape.range = previous.map_or(at, |_| shape.range.start)..end;
        previous = Some(at);
        at = end;
    }
    shapes.extend(previous.map(|_| shape));
    Some(shapes)
}

/// Passes one space or one comment.
pub fn skip_blank(bytes: &[u8], mut at: usize) -> Option<usize> {
    match bytes[at] {
        b'-' => Some(at + bytes[at..].iter().take_while(|b| !matches!(b, b'\n' | b'\r')).count()),
        b'/' => {
            let mut depth = 0;
            loop {
                (depth, at) = match bytes.get(at..at + 2)? {
                    b"/*" => (depth + 1, at + 2),
                    b"*/" if depth == 1 => return Some(at + 2),
                    b"*/" => (depth - 1, at + 2),
                    _ => (depth, at + 1),
                };
            }
        }
        _ => Some(at + 1),
    }
}

pub fn skip_quoted(bytes: &[u8], mut at: usize) -> Option<usize> {
    let quote = bytes[at];
    while bytes.get(at) == Some(&quote) {
        at += 2 + bytes[at + 1..].iter().position(|&byte| byte == quote)?;
    }
    Some(at)
}

impl Class {
    /// `None` for an integer whose type depends on its sign, or that is too large for any.
    fn of_number(digits: &str) -> Option<Class> {
        if digits.contains('.') {
            return Some(Class::Numeric);
        }
        match digits.parse::<i64>().ok()? - i64::from(i32::MAX) {
            ..=0 => Some(Class::Int4),
            1 => None,
            _ => Some(Class::Int8),
        }
    }
}

impl Literal {
    pub fn ty(&self) -> Type {
        match self.class {
            Class::Int4 => Type::Int4,
            Class::Int8 => Type::Int8,
            Class::Numeric => Type::Numeric,
            Class::String => Type::Unknown,
        }
    }

    /// `text` is the query string that it was found in.
    pub fn value(&self, env: &value::Context, text: &str, negated: bool) -> Option<Value> {
        let written = &text[self.range.clone()];
        match self.class {
            Class::Int4 | Class::Int8 => {
                written.parse().ok().map(|n: i64| Value::Int(if negated { -n } else { n }))
            }
            Class::Numeric if negated => {
                wire::parse_text(env, &Type::Numeric, &format!("-{written}")).ok()
            }
            Class::Numeric => wire::parse_text(env, &Type::Numeric, written).ok(),
            Class::String => Some(match &written[1..written.len() - 1] {
                inner if inner.contains('\'') => inner.replace("''", "'").as_str().into(),
                inner => inner.into(),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use pg_query::protobuf::Token;
    use proptest::prelude::*;

    use super::*;

    fn outlines(text: &str) -> Option<Vec<Vec<u8>>> {
        Some(scan(text)?.into_iter().map(|shape| shape.outline).collect())
    }

    #[test]
    fn statements_have_one_shape_if_only_their_values_and_comments_differ() {
        let shape = outlines("SELECT a1, \"x;'\" FROM t WHERE b = 'it''s' AND c < 5 /* a */;");
        assert_eq!(shape.as_ref().map(Vec::len), Some(1));
        assert_eq!(outlines(" SELECT a1, \"x;'\" FROM t WHERE b = ';' AND c < 77 -- b"), shape);
        for other in ["5.0", "'5'", "5000000000", "-5", "$5"] {
            let text = format!("SELECT a1, \"x;'\" FROM t WHERE b = '' AND c < {other} /* a */");
            assert_ne!(outlines(&text), shape);
        }
    }

    const PIECES: &[&str] = &[
        "'", "''", "\"", " ", "\n", "-", "--", "/*", "*/", "*", "/", "1", "23", ".", "e", "E",
        "U&", "x", "_", "$", "$$", "\\", ";", "é", "+", "<", "'a'", "(", ":",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(50_000))]
        #[test]
        fn the_literals_found_are_those_that_the_parser_finds(
            pieces in prop::collection::vec(prop::sample::select(PIECES), 0..9),
        ) {
            let text = pieces.concat();
            if let (Some(shapes), Ok(theirs)) = (scan(&text), pg_query::scan(&text)) {
                let kinds = [Token::Iconst, Token::Fconst, Token::Sconst, Token::Usconst];
                let theirs = theirs.tokens.iter().filter(|token| kinds.contains(&token.token()));
                let theirs: Vec<_> = theirs.map(|it| it.start as usize..it.end as usize).collect();
                let ours = shapes.into_iter().flat_map(|shape| shape.literals);
                prop_assert_eq!(ours.map(|literal| literal.range).collect::<Vec<_>>(), theirs);
            }
        }
    }
}
