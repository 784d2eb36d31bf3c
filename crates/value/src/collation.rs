//! The order of text in a locale such as `en_US.UTF-8`.
//!
//! `alice`, `de Luca`, `Dean` and `Zoe` sort as `alice`, `Dean`, `de Luca`, `Zoe`. Letters and digits decide first, then
//! accents, then case, and only then spaces and punctuation, as in glibc. The first three come from ICU4X's root order.
//! The last step compares the bytes themselves, with ASCII's punctuation first, so only equal texts compare equal.
//!
//! Indexes store these keys, so they must never change. Other data or options would be another version, which each index records.

use std::cmp::Ordering;
use std::sync::LazyLock;

use icu_collator::CollatorBorrowed;
use icu_collator::options::{AlternateHandling, CollatorOptions, MaxVariable, Strength};

use crate::Value;
use crate::key::{self, Order};
use crate::value::unpadded;

/// Ends the library's part of a key, and is below every byte of that.
const SEPARATOR: u8 = 0;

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

/// Returns bytes that sort as the text does, and from which [`text_of`] gives it back.
pub(crate) fn sort_key(text: &str) -> Vec<u8> {
    let mut key = Vec::with_capacity(2 * text.len() + 16);
    let Ok(()) = COLLATOR.write_sort_key_to(text, &mut key);
    key.push(SEPARATOR);
    key.extend(places(text));
    key
}

pub(crate) fn text_of(key: impl Iterator<Item = u8>) -> Vec<u8> {
    let places = key.skip_while(|&byte| byte != SEPARATOR).skip(1);
    places.map(|place| BYTES_AND_PLACES.0[usize::from(place)]).collect()
}

fn compare_text(left: &str, right: &str) -> Ordering {
    COLLATOR.compare(left, right).then_with(|| places(left).cmp(places(right)))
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
