//! The order of text in a locale such as `en_US.UTF-8`.
//!
//! `alice`, `de Luca`, `Dean` and `Zoe` sort as `alice`, `Dean`, `de Luca`, `Zoe`. Letters and digits decide first, then
//! accents, then case, and only then spaces and punctuation, as in glibc. The first three come from ICU4X's root order.
//! The last step compares the bytes themselves, with ASCII's punctuation first, so only equal texts compare equal.
//!
//! Indexes store these keys, so they must never change. Other data or options would be another version, which each index records.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::LazyLock;

use icu_collator::CollatorBorrowed;
use icu_collator::options::{AlternateHandling, CollatorOptions, MaxVariable, Strength};
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;

use crate::Value;
use crate::interrupt::checkpoint;
use crate::key::{self, Order};
use crate::value::unpadded;

/// Ends the library's part of a key, and is below every byte of that.
const SEPARATOR: u8 = 0;

/// The longest run of combining marks that the library is given. Its time grows with the square of a run's length,
/// and it cannot be interrupted. The number is that of Unicode's stream-safe format (UAX 15).
const MAX_MARKS: usize = 30;
/// Ends a run of marks, and has no weight.
const GRAPHEME_JOINER: char = '\u{34f}';
/// Texts that start with this many equal bytes are compared by their keys. The library steps back through a shared start
/// to a safe boundary, and its time grows with the square of those steps.
const MAX_SHARED_BYTES: usize = 256;

static COLLATOR: LazyLock<CollatorBorrowed<'static>> = LazyLock::new(|| {
    let mut options = CollatorOptions::default();
    options.strength = Some(Strength::Tertiary);
    options.alternate_handling = Some(AlternateHandling::Shifted);
    options.max_variable = Some(MaxVariable::Symbol);
    CollatorBorrowed::try_new(Default::default(), options).expect("the root order is compiled in")
});

/// The bytes in the order of the last step, and each byte's place in that order.
const BYTES_AND_PLACES: ([u8; 256], [u8; 256]) = {
    let (mut bytes, mut places) = ([0; 256], [0; 256]);
    let (mut step, mut place) = (0, 0);
    // The first pass takes the bytes that the library passes over, and the second the rest.
    while step < 512 {
        let byte = step as u8;
        let is_passed_over = byte.is_ascii() && !byte.is_ascii_alphanumeric() && byte != b'$';
        if is_passed_over == (step < 256) {
            (bytes[place], places[byte as usize]) = (byte, place as u8);
            place += 1;
        }
        step += 1;
    }
    (bytes, places)
};

fn places(text: &str) -> impl Iterator<Item = u8> {
    text.bytes().map(|byte| BYTES_AND_PLACES.1[usize::from(byte)])
}

fn is_mark(c: char) -> bool {
    // These Tibetan vowels have no class of their own, but decompose into marks.
    CanonicalCombiningClassMapBorrowed::new().get_u8(c) != 0
        || matches!(c, '\u{f73}' | '\u{f75}' | '\u{f81}')
}

/// Breaks each run of more than [`MAX_MARKS`] marks, which no language has.
fn with_short_runs(text: &str) -> Cow<'_, str> {
    if text.len() <= MAX_MARKS || text.is_ascii() {
        return text.into();
    }
    let (mut broken, mut copied, mut marks) = (String::new(), 0, 0);
    for (at, c) in text.char_indices() {
        marks = if !c.is_ascii() && is_mark(c) { marks + 1 } else { 0 };
        if marks > MAX_MARKS {
            checkpoint();
            broken.push_str(&text[copied..at]);
            broken.push(GRAPHEME_JOINER);
            (copied, marks) = (at, 1);
        }
    }
    if copied == 0 { text.into() } else { (broken + &text[copied..]).into() }
}

/// Returns bytes that sort as the text does, and from which [`text_of`] gives it back.
pub(crate) fn sort_key(text: &str) -> Vec<u8> {
    let mut key = Vec::with_capacity(2 * text.len() + 16);
    let Ok(()) = COLLATOR.write_sort_key_to(&with_short_runs(text), &mut key);
    key.push(SEPARATOR);
    key.extend(places(text));
    key
}

pub(crate) fn text_of(key: impl Iterator<Item = u8>) -> Vec<u8> {
    let places = key.skip_while(|&byte| byte != SEPARATOR).skip(1);
    places.map(|place| BYTES_AND_PLACES.0[usize::from(place)]).collect()
}

fn compare_text(left: &str, right: &str) -> Ordering {
    let start = left.as_bytes().get(..MAX_SHARED_BYTES);
    if start.is_some_and(|start| right.as_bytes().starts_with(start)) {
        return sort_key(left).cmp(&sort_key(right));
    }
    let by_weights = COLLATOR.compare(&with_short_runs(left), &with_short_runs(right));
    by_weights.then_with(|| places(left).cmp(places(right)))
}

/// As [`Value::cmp`], but all text is in this order, also within arrays, records and `jsonb`.
pub fn compare(left: &Value, right: &Value) -> Ordering {
    let key_of = |value| {
        let mut key = Vec::new();
        key::encode(&mut key, value, Order::ASC.in_locale(true));
        key
    };
    match (left, right) {
        (Value::Text(left), Value::Text(right)) => compare_text(left, right),
        (Value::BpChar(left), Value::BpChar(right)) => {
            compare_text(unpadded(left), unpadded(right))
        }
        _ => key_of(left).cmp(&key_of(right)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use xxhash_rust::xxh3::Xxh3;

    use super::*;
    use crate::Type;

    /// Stored indexes rest on these keys. If a new library changes one, keep the old library. Do not take the new digest.
    #[test]
    fn the_keys_of_version_1_never_change() {
        let mut digest = Xxh3::new();
        for c in '\u{1}'..=char::MAX {
            digest.update(&sort_key(&format!("{c}")));
            digest.update(&sort_key(&format!("aÉ{c}\u{301}-и\u{306}{c}")));
        }
        assert_eq!(digest.digest(), 3030348808288805944);
    }

    /// Given whole to the library, each of these would take it minutes or hours.
    #[test]
    fn a_long_run_of_marks_is_broken_and_its_text_comes_back() {
        for marks in ["\u{f71}", "\u{f73}", "\u{301}\u{323}"] {
            let text = marks.repeat(200_000);
            let given = with_short_runs(&text);
            assert!(given.split(GRAPHEME_JOINER).all(|run| run.chars().count() <= MAX_MARKS));
            let longer = format!("{text}b");
            assert!(compare_text(&text, &longer).is_lt() && sort_key(&text) < sort_key(&longer));
            assert_eq!(text_of(sort_key(&text).into_iter()), text.as_bytes());
        }
        // These are no marks, but the library finds no safe boundary among them.
        for unsafe_letter in ["\u{ad}", "\u{e40}"] {
            let text = unsafe_letter.repeat(1_000_000);
            assert!(compare_text(&format!("{text}a"), &format!("{text}B")).is_lt());
        }
        let most = format!("a{}", "\u{301}".repeat(MAX_MARKS)).repeat(3);
        assert_eq!(with_short_runs(&most), most);
    }

    const TEXT: &str = "[aAbl1 _$\\-\u{1}\u{7f}éÉ·ß’иı\u{300}\u{301}\u{306}\u{323}\u{ad}\u{fffe}\u{ffff}เก가\u{1100}\u{1161}日😀]{0,5}";

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// A filter compares, and an index or a sort goes by keys, so the two must agree.
        #[test]
        fn keys_sort_as_their_texts_compare_and_give_them_back(
            start in TEXT, left in TEXT, right in TEXT, descending: bool
        ) {
            let order = Order { descending, ..Order::ASC }.in_locale(true);
            let [left, right] = [left, right].map(|end| Value::text(format!("{start}{end}")));
            let [left_key, right_key] = [&left, &right].map(|value| {
                let mut key = Vec::new();
                key::encode(&mut key, value, order);
                key
            });
            let expected = if descending { compare(&right, &left) } else { compare(&left, &right) };
            prop_assert_eq!(left_key.cmp(&right_key), expected);
            prop_assert_eq!(expected.is_eq(), left == right);
            let (mut decoded, mut skipped) = (&left_key[..], &left_key[..]);
            prop_assert_eq!(key::decode(&mut decoded, &Type::Text, order).unwrap(), left);
            key::skip(&mut skipped, order).unwrap();
            prop_assert!(decoded.is_empty() && skipped.is_empty());
        }
    }
}
