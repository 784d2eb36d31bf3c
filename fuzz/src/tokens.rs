//! Changes SQL a token or a bracket at a time, since few changes of single bytes still parse.

use std::ops::Range;
use std::sync::LazyLock;

use ledgerline_simhost::Rng;
use ledgerline_value::builtin;

static DICTIONARY: LazyLock<Vec<&str>> = LazyLock::new(|| {
    let lines = include_str!("../sql.dict").lines();
    lines.filter_map(|line| line.strip_prefix('"')?.strip_suffix('"')).collect()
});
static FUNCTIONS: LazyLock<Vec<(&str, usize)>> =
    LazyLock::new(|| builtin::all().map(|it| (it.name, it.signature.params.len())).collect());

/// The text that [`lengthen`] makes of one input's request, which keeps a run within its time.
const LONG_BYTES: usize = 300_000;

/// Repeats each part between `«` and `»`, all equally often. An input stays short enough to change
/// and to read, and still makes the long flat lists that the binder might turn into deep trees.
/// In each repetition `#` stands for its number from 1, and `@` for the number before.
pub fn lengthen(request: &str) -> String {
    let parts = || request.split(['«', '»']).enumerate();
    let marked: usize = parts().filter(|(at, _)| at % 2 == 1).map(|(_, part)| part.len()).sum();
    let count = LONG_BYTES / marked.max(1);
    let numbered = |part: &str, number: usize| {
        part.replace('#', &number.to_string()).replace('@', &(number - 1).to_string())
    };
    let repeated = |part: &str| -> String {
        match part.contains(['#', '@']) {
            true => (1..=count).map(|number| numbered(part, number)).collect(),
            false => part.repeat(count),
        }
    };
    parts().map(|(at, part)| if at % 2 == 1 { repeated(part) } else { part.into() }).collect()
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// Words, short strings, and single marks.
fn tokens(text: &[u8]) -> Vec<Range<usize>> {
    let (mut tokens, mut at) = (Vec::new(), 0);
    while let Some(&first) = text.get(at) {
        let rest = text[at + 1..].iter();
        let length = 1 + match first {
            b'\'' => rest.take(40).position(|&byte| byte == b'\'').map_or(0, |end| end + 1),
            _ if is_word(first) => rest.take_while(|&&byte| is_word(byte)).count(),
            _ => 0,
        };
        tokens.extend((!first.is_ascii_whitespace()).then_some(at..at + length));
        at += length;
    }
    tokens
}

/// A few tokens in a row, and as many more as close their brackets.
fn phrase(text: &[u8], rng: &mut Rng) -> Range<usize> {
    let tokens = tokens(text);
    if tokens.is_empty() {
        return 0..0;
    }
    let tokens = &tokens[rng.below(tokens.len())..];
    let (wanted, mut depth, mut end) = (*rng.pick(&[1, 1, 1, 2, 2, 3, 5, 9]), 0, tokens[0].start);
    for (index, token) in tokens.iter().enumerate() {
        match text[token.start] {
            _ if depth == 0 && index >= wanted => break,
            b')' | b']' if depth == 0 => break,
            b')' | b']' => depth -= 1,
            b'(' | b'[' => depth += 1,
            _ => {}
        }
        end = token.end;
    }
    tokens[0].start..end
}

/// A constant if there is one, since any expression may stand in its place.
fn constant(text: &[u8], rng: &mut Rng) -> Range<usize> {
    let mut tokens = tokens(text);
    tokens.retain(|token| matches!(text[token.start], b'0'..=b'9' | b'\''));
    if tokens.is_empty() { phrase(text, rng) } else { rng.pick(&tokens).clone() }
}

fn value(rng: &mut Rng) -> String {
    let values = DICTIONARY.split(|entry| *entry == "SELECT").next().unwrap();
    rng.pick(values).to_string()
}

/// Changes `text` in one place, perhaps with a piece of `donor`.
pub fn mutate(text: &[u8], donor: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (place, constant) = (phrase(text, rng), constant(text, rng));
    let piece = String::from_utf8_lossy(&donor[phrase(donor, rng)]).into_owned();
    // Such inputs are slow, so they are made seldom.
    if rng.chance(0.005) {
        let separator = *rng.pick(&["", "", ",", ",", " AND ", ";"]);
        let repeated = format!("«{separator}{}»", String::from_utf8_lossy(&text[place.clone()]));
        return [&text[..place.end], repeated.as_bytes(), &text[place.end..]].concat();
    }
    let (place, new) = match rng.below(12) {
        0 => (place, String::new()),
        1 | 2 => (place, piece),
        3 => (place.end..place.end, piece),
        4 => (constant, piece),
        5 => (place, rng.pick(&DICTIONARY).to_string()),
        6 | 7 => (place.end..place.end, rng.pick(&DICTIONARY).to_string()),
        8 | 9 => (constant, value(rng)),
        10 => {
            let &(name, count) = rng.pick(&FUNCTIONS);
            let args: Vec<_> = (0..count).map(|_| value(rng)).collect();
            (constant, format!("{name}({})", args.join(", ")))
        }
        _ => {
            let donor = String::from_utf8_lossy(donor);
            let statements: Vec<_> = donor.split("\n\n").collect();
            (text.len()..text.len(), format!("\n\n{}", rng.pick(&statements)))
        }
    };
    [&text[..place.start], b" ", new.as_bytes(), b" ", &text[place.end..]].concat()
}
