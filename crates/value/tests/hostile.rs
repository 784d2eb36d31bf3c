//! Whatever a client sends, the outcome is a value or an error. Release builds abort on a panic.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use ledgerline_value::interrupt::{Watch, interruptible};
use ledgerline_value::{Body, Context, TimeZone, Type, Value, builtin, state, wire};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const FRAGMENTS: &str = "0|1|-1|7|12|24|60|2024|32767|2147483647|-2147483648|9223372036854775807|\
    -9223372036854775808|1e308|1e-300|1e4000|.|.5|-|+|:|/| |,|é|日|{|}|[|]|(|)|\"|\\|=|%|$|*|_|T|P|Y|M|e|u|x|a|t|\
    null|NaN|infinity|-infinity|day|year|ago|bc|pm|jan|UTC|epoch|week|hex|g|YYYY|MM|DD|HH12|TZH|US|FM|TH|999|%s|\
    294276-12-31 23:59:59|4714-11-24 BC|5874897-12-31|178000000 years|-2147483648 days|2562047788 hours|\
    {}|{1,NULL}|{{1},{2}}|[2147483646:2147483646]={1}|[1]|{\"a\":[1]}";

fn random_text(rng: &mut SmallRng) -> String {
    let fragments: Vec<_> = FRAGMENTS.split('|').collect();
    let count = *[1, 1, 2, 3, 5, 8].choose(rng).expect("a count");
    (0..count).map(|_| *fragments.choose(rng).expect("a fragment")).collect()
}

#[test]
fn no_text_and_no_arguments_make_a_builtin_panic() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut context = Context::new();
    context.time_zone = TimeZone::parse("Pacific/Apia").expect("a known zone");
    let types = Type::BUILTIN.iter().cloned().chain([Type::Int4.array(), Type::Text.array()]);
    let samples: Vec<(Type, Vec<Value>)> = types
        .map(|ty| {
            let parsed = (0..5000)
                .filter_map(|_| wire::parse_text(&context, &ty, &random_text(&mut rng)).ok());
            let values = parsed.collect();
            (ty, values)
        })
        .collect();

    // These are bounded, but take seconds to reach their bounds; the next test covers them.
    let slow = ["repeat", "lpad", "rpad", "array_fill", "factorial"];
    for function in builtin::all().filter(|function| !slow.contains(&function.name)) {
        for _ in 0..300 {
            let argument = |param: &Type| {
                let ty = match param {
                    Type::AnyArray | Type::AnyCompatibleArray => Type::Int4.array(),
                    _ if param.is_polymorphic() || *param == Type::Any => Type::Int4,
                    _ => param.clone(),
                };
                let value = samples.iter().find(|(known, _)| *known == ty)?.1.choose(&mut rng)?;
                Some(if !function.strict && rng.random_ratio(1, 5) {
                    Value::Null
                } else {
                    value.clone()
                })
            };
            let Some(args) =
                function.signature.params.iter().map(argument).collect::<Option<Vec<_>>>()
            else {
                break;
            };
            let outcome = match function.body {
                Body::Scalar(call) => call(&context, &args),
                Body::Set(call) => call(&context, &args)
                    .and_then(|rows| rows.take(3).last().unwrap_or(Ok(Value::Null))),
                Body::Aggregate(aggregate) => {
                    let mut group = aggregate.start();
                    (0..3)
                        .try_for_each(|_| group.update(&context, &args))
                        .and_then(|()| group.finish(&context))
                }
            };
            match outcome {
                Ok(value) => drop(wire::to_text(&context, &value)),
                Err(error) => {
                    assert_ne!(error.state, state::INTERNAL_ERROR, "{}{args:?}", function.name)
                }
            }
        }
    }
}

#[test]
fn huge_results_are_refused_before_they_are_built() {
    let (text, huge) = (Value::text("ab"), Value::from(i32::MAX));
    for (name, types, args) in [
        ("repeat", [Type::Text, Type::Int4], [text.clone(), huge.clone()]),
        ("lpad", [Type::Text, Type::Int4], [text.clone(), huge.clone()]),
        ("format", [Type::Text, Type::Text], [Value::text("%2000000000s"), text.clone()]),
        (
            "array_fill",
            [Type::Text, Type::Int4.array()],
            [text, Value::array([huge.clone(), huge])],
        ),
    ] {
        let Body::Scalar(call) = builtin::function(name, &types).expect("a built-in").target.body
        else {
            unreachable!()
        };
        assert_eq!(
            call(&Context::new(), &args).map_err(|error| error.state),
            Err(state::PROGRAM_LIMIT_EXCEEDED)
        );
    }
}

#[test]
fn a_like_that_would_run_for_hours_gives_up() {
    let like = builtin::operator("~~", &[Type::Text, Type::Text]).expect("a built-in");
    let Body::Scalar(call) = like.target.body else { unreachable!() };
    let args = ["a".repeat(10_000_000), format!("%{}b", "_".repeat(1_000_000))].map(Value::text);
    let outcome = call(&Context::new(), &args).map_err(|error| error.state);
    assert_eq!(outcome, Err(state::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn deep_nesting_is_an_error_and_not_a_stack_overflow() {
    for (ty, open) in [(Type::Json, "["), (Type::Jsonb, "{\"a\":"), (Type::Int4.array(), "{ ")] {
        assert!(wire::parse_text(&Context::new(), &ty, &open.repeat(1_000_000)).is_err());
    }
}

#[test]
fn a_cancel_ends_a_slow_pass_over_one_value() {
    let (context, long) = (Context::new(), "a".repeat(1 << 20));
    let slow =
        ["translate", "reverse", "initcap", "btrim", "split_part", "md5", "sha256", "sha512"];
    for function in builtin::all().filter(|function| slow.contains(&function.name)) {
        let argument = |(at, param): (usize, &Type)| match (param, at) {
            (Type::Text, 0) => Some(long.as_str().into()),
            (Type::Text, _) => Some("a".into()),
            (Type::Bytea, 0) => Some(Value::Bytea(long.as_bytes().into())),
            (Type::Int4, _) => wire::parse_text(&context, param, "-1").ok(),
            _ => None,
        };
        let args: Option<Vec<_>> =
            function.signature.params.iter().enumerate().map(argument).collect();
        // Trimming spaces from letters takes no time.
        let is_quick = function.name == "btrim" && function.signature.params.len() == 1;
        let (Body::Scalar(call), Some(args), false) = (function.body, args, is_quick) else {
            continue;
        };
        let flag = Arc::new(AtomicU8::new(0));
        let outcome = Watch::new(flag.clone()).during(|| {
            interruptible(|| {
                flag.store(1, Ordering::Relaxed);
                call(&context, &args).map(drop)
            })
        });
        assert_eq!(outcome.map_err(|it| it.state), Err(state::QUERY_CANCELED), "{}", function.name);
    }
}

#[test]
fn a_cancel_ends_the_quoting_and_the_encoding_of_one_value() {
    let (context, long) = (Context::new(), "a".repeat(1 << 20));
    let text = (Type::Text, Value::from(long.as_str()));
    let bytes = (Type::Bytea, Value::Bytea(long.as_bytes().into()));
    let word = |word: &str| (Type::Text, Value::from(word));
    let mut calls = vec![
        ("quote_literal", vec![text.clone()]),
        ("quote_nullable", vec![text.clone()]),
        ("quote_ident", vec![word(&long.to_uppercase())]),
        ("like_escape", vec![text.clone(), word("#")]),
        ("similar_to_escape", vec![text.clone()]),
        ("ledgerline_digest", vec![bytes.clone(), word("sha1")]),
        ("ledgerline_digest", vec![bytes.clone(), word("sha1"), bytes.clone()]),
    ];
    // A wrong last character ends these before they check their result's size, which is a checkpoint.
    for encoding in ["hex", "base64", "escape"] {
        calls.push(("decode", vec![word(&format!("{long}\\")), word(encoding)]));
    }
    let cancelled = |work: &dyn Fn() -> ledgerline_value::Result<()>| {
        let flag = Arc::new(AtomicU8::new(0));
        let outcome = Watch::new(flag.clone()).during(|| {
            interruptible(|| {
                flag.store(1, Ordering::Relaxed);
                work()
            })
        });
        outcome.is_err_and(|it| it.state == state::QUERY_CANCELED)
    };
    for (name, args) in calls {
        let (types, args): (Vec<_>, Vec<_>) = args.into_iter().unzip();
        let Body::Scalar(call) = builtin::function(name, &types).unwrap().target.body else {
            unreachable!()
        };
        assert!(cancelled(&|| call(&context, &args).map(drop)), "{name}");
    }
    let write = || {
        wire::to_text(&context, &bytes.1);
        Ok(())
    };
    assert!(cancelled(&write));
    let string = format!("\"{long}\"");
    assert!(cancelled(&|| wire::parse_text(&context, &Type::Json, &string).map(drop)));
    let json = wire::parse_text(&context, &Type::Jsonb, &string).unwrap();
    assert!(cancelled(&|| {
        wire::to_text(&context, &json);
        Ok(())
    }));
    assert!(cancelled(&|| wire::parse_text(&context, &Type::Bytea, &long).map(drop)));
}
