//! The stored and wire formats, against the values' own order and against arbitrary bytes.

use std::hash::BuildHasher;

use ledgerline_value::key::{self, Order};
use ledgerline_value::{Cast, Coercion, Context, Interval, Type, Value, row, state, wire};
use proptest::collection::vec;
use proptest::prelude::*;

fn parsed(ty: Type, pattern: &'static str) -> BoxedStrategy<Value> {
    let parse =
        move |text: String| wire::parse_text(&Context::new(), &ty, &text).expect("valid text");
    pattern.prop_map(parse).boxed()
}

/// Of every length in bytes, and often close together.
fn integers() -> impl Strategy<Value = i64> {
    (any::<i64>(), 0..64).prop_map(|(bits, shift)| bits >> shift)
}

/// Drawn from small alphabets, so that equal values and common prefixes turn up.
fn values(ty: &Type) -> BoxedStrategy<Value> {
    let present = match ty {
        Type::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Type::Int8 => integers().prop_map(Value::Int).boxed(),
        Type::Timestamp => integers().prop_map(|micros| Value::Timestamp(micros >> 6)).boxed(),
        Type::Float8 => parsed(Type::Float8, "-?(0|1|1\\.5|1e300|1e-300|inf)|NaN"),
        Type::Numeric => {
            parsed(Type::Numeric, "-?([019]{1,3}(\\.[019]{0,3})?(e-?[23]?[01])?|inf)|NaN")
        }
        Type::Text | Type::BpChar => parsed(ty.clone(), "[\x01\x02 a\"é]{0,3}(a{130})?"),
        Type::Bytea => parsed(Type::Bytea, "\\\\x(00|01|02|fe|ff){0,4}"),
        Type::Uuid => parsed(Type::Uuid, "(00|01|ff){2}0{28}"),
        Type::Jsonb => parsed(
            Type::Jsonb,
            r#"null|true|-?1(\.0)?|"a?"|\[(1|null|\[\]|1,2)?\]|\{("(a|b|aa)":[12])?\}"#,
        ),
        Type::Interval => (-1..2, -31..31, -2..2i64)
            .prop_map(|(months, days, half_days)| {
                Interval { months, days, micros: half_days * 43_200_000_000 }.into()
            })
            .boxed(),
        Type::Array(element) => vec(values(element), 0..3).prop_map(Value::array).boxed(),
        _ => unreachable!("no values of {ty}"),
    };
    prop_oneof![1 => Just(Value::Null), 9 => present].boxed()
}

fn typed_pairs() -> impl Strategy<Value = (Type, Value, Value)> {
    let names = "bool int8 timestamp float8 numeric text bpchar bytea uuid jsonb interval _int8 _text _numeric";
    let pairs = |ty| (values(&ty), values(&ty)).prop_map(move |(a, b)| (Type::clone(&ty), a, b));
    proptest::strategy::Union::new(names.split(' ').filter_map(Type::from_name).map(pairs))
}

fn orders() -> impl Strategy<Value = Order> {
    any::<(bool, bool)>().prop_map(|(descending, nulls_first)| Order {
        descending,
        nulls_first,
        is_in_locale: false,
    })
}

fn key_of(value: &Value, order: Order) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode(&mut bytes, value, order);
    bytes
}

/// Tells apart even values that compare equal.
fn exactly(value: &Value) -> String {
    format!("{value:?}")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn keys_sort_as_their_values_whatever_follows((_, a, b) in typed_pairs(), order in orders()) {
        let expected = match a.is_null() || b.is_null() {
            true if order.nulls_first => b.cmp(&a),
            false if order.descending => b.cmp(&a),
            _ => a.cmp(&b),
        };
        let (a, b) = (key_of(&a, order), key_of(&b, order));
        prop_assert_eq!(a.cmp(&b), expected);
        prop_assert!(a == b || !(a.starts_with(&b) || b.starts_with(&a)));
        prop_assert!(a[0] != 0xff);
    }

    #[test]
    fn key_columns_can_be_skipped_and_exact_ones_read((ty, a, b) in typed_pairs(), order in orders()) {
        let bytes = [key_of(&a, order), key_of(&b, order)].concat();
        let mut input = &bytes[..];
        key::skip(&mut input, order)?;
        prop_assert_eq!(input, key_of(&b, order));
        if key::is_exact(&ty) {
            prop_assert_eq!(exactly(&key::decode(&mut input, &ty, order)?), exactly(&b));
            prop_assert!(input.is_empty());
        }
    }

    #[test]
    fn rows_give_back_exactly_what_was_stored((ty, a, b) in typed_pairs()) {
        let mut bytes = Vec::new();
        row::encode(&mut bytes, &a);
        row::encode(&mut bytes, &b);
        row::encode_untyped(&mut bytes, &a);
        let mut input = &bytes[..];
        row::skip(&mut input)?;
        prop_assert_eq!(exactly(&row::decode(&mut input, &ty)?), exactly(&b));
        prop_assert_eq!(exactly(&row::decode_untyped(&mut input)?), exactly(&a));
        prop_assert!(input.is_empty());
    }

    #[test]
    fn equal_values_hash_alike((_, a, b) in typed_pairs()) {
        let hasher = rustc_hash::FxBuildHasher;
        prop_assert!(a != b || hasher.hash_one(&a) == hasher.hash_one(&b));
    }

    #[test]
    fn both_wire_forms_read_back((ty, a, _) in typed_pairs()) {
        let (context, mut bytes) = (Context::new(), Vec::new());
        if !a.is_null() {
            wire::write_binary(&ty, &a, &mut bytes)?;
            prop_assert_eq!(exactly(&wire::parse_binary(&context, &ty, &bytes)?), exactly(&a));
            prop_assert_eq!(exactly(&wire::parse_text(&context, &ty, &wire::to_text(&context, &a))?), exactly(&a));
        }
    }

    #[test]
    fn damaged_bytes_never_panic((ty, a, _) in typed_pairs(), at: usize, byte: u8, order in orders()) {
        let damage = |mut bytes: Vec<u8>| {
            let length = bytes.len().max(1);
            bytes.get_mut(at % length).into_iter().for_each(|old| *old = byte);
            bytes
        };
        let (mut stored, mut sent) = (Vec::new(), Vec::new());
        row::encode(&mut stored, &a);
        wire::write_binary(&ty, &a, &mut sent)?;
        let _ = row::decode(&mut &damage(stored)[..], &ty);
        let _ = key::decode(&mut &damage(key_of(&a, order))[..], &ty, order);
        let _ = key::skip(&mut &damage(key_of(&a, order))[..], order);
        let _ = wire::parse_binary(&Context::new(), &ty, &damage(sent));
    }
}

#[test]
fn an_integer_takes_one_byte_more_than_it_needs_and_a_small_one_just_one() {
    for (number, bytes) in
        [(0, 1), (100, 1), (30_000, 3), (-30_000, 3), (100_000_001, 5), (i64::MIN, 9)]
    {
        let mut stored = Vec::new();
        row::encode(&mut stored, &Value::Int(number));
        assert_eq!((stored.len(), key_of(&Value::Int(number), Order::ASC).len()), (bytes, bytes));
    }
}

#[test]
fn a_char_beyond_ascii_is_refused() {
    let context = Context::new();
    let from_integer = Cast::find(&Type::Int4, &Type::Char, Coercion::Explicit).unwrap();
    for result in [
        wire::parse_text(&context, &Type::Char, "é"),
        wire::parse_text(&context, &Type::Char, "\\303"),
        wire::parse_binary(&context, &Type::Char, &[0xc3]),
        from_integer.apply(&context, Value::Int(-61)),
    ] {
        assert_eq!(result.unwrap_err().state, state::FEATURE_NOT_SUPPORTED);
    }
    assert_eq!(wire::parse_text(&context, &Type::Char, "\\177").unwrap(), Value::text("\x7f"));
}
