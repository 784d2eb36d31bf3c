//! Random expressions. They are drawn from the registry of built-ins, so a new function is compared
//! with PostgreSQL's as soon as it exists.

use std::fmt;

use ledgerline_value::{Body, Builtin, Cast, Category, Coercion, Type, Volatility, builtin};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::literal::{argument, literal, pick};

/// Functions of the clock, which two servers never agree on; and `age` with one argument is one.
const OF_THE_CLOCK: [&str; 3] = ["now", "transaction_timestamp", "statement_timestamp"];
/// Cube roots differ in the last digit from one C library to the next.
const INEXACT: [&str; 2] = ["cbrt", "||/"];
/// Their arguments are kept small: either they are sizes, or PostgreSQL 15 overflows in silence.
const SIZED: [&str; 12] = [
    "width_bucket",
    "date_bin",
    "bit",
    "repeat",
    "lpad",
    "rpad",
    "array_fill",
    "factorial",
    "generate_series",
    "make_interval",
    "right",
    "age",
];
/// PostgreSQL finds a bare literal ambiguous here, because of types that Ledgerline lacks.
const NEED_TYPES: [&str; 5] = ["trunc", "unnest", "&&", "@>", "<@"];

pub enum Expression {
    /// Of type `unknown`.
    Literal(Option<String>),
    Cast(Box<Expression>, Type, Vec<i32>),
    Call(&'static str, Vec<Expression>),
}

pub struct Expressions {
    types: Vec<Type>,
    builtins: Vec<&'static Builtin>,
}

impl Expressions {
    pub fn new() -> Expressions {
        let names = "bool int2 int4 int8 oid numeric float4 float8 text varchar bpchar name bytea uuid date time \
                     timestamp timestamptz interval json jsonb inet _int4 _int8 _text _numeric _timestamptz";
        let types: Vec<_> = names.split(' ').filter_map(Type::from_name).collect();
        let can_make = |ty: &Type| {
            types.contains(ty) || *ty == Type::Any || (ty.is_polymorphic() && *ty != Type::AnyEnum)
        };
        let mut builtins: Vec<_> = builtin::all()
            .filter(|f| {
                !matches!(f.body, Body::Aggregate(_)) && f.volatility != Volatility::Volatile
            })
            .filter(|f| !f.name.starts_with("ledgerline_"))
            .filter(|f| !INEXACT.contains(&f.name) && f.signature.returns != Type::Record)
            .filter(|f| !OF_THE_CLOCK.contains(&f.name) && f.signature.params.iter().all(can_make))
            .collect();
        builtins.sort_by_cached_key(|f| format!("{} {:?}", f.name, f.signature));
        Expressions { types, builtins }
    }

    /// A call or a cast.
    pub fn any(&self, rng: &mut SmallRng) -> Expression {
        if rng.random_ratio(1, 6) {
            let to = self.any_type(rng);
            return self.cast(rng, &to, 2);
        }
        // Comparisons are many and much alike.
        loop {
            let function = self.builtins.choose(rng).expect("there are built-ins");
            if function.comparison.is_none() || rng.random_ratio(1, 2) {
                return self.call(rng, function, 2);
            }
        }
    }

    fn any_type(&self, rng: &mut SmallRng) -> Type {
        self.types.choose(rng).expect("there are types").clone()
    }

    fn of_type(&self, rng: &mut SmallRng, ty: &Type, depth: u32) -> Expression {
        let makers: Vec<_> = (self.builtins.iter())
            .filter(|f| f.signature.returns == *ty && matches!(f.body, Body::Scalar(_)))
            .collect();
        match (if depth == 0 { 9 } else { rng.random_range(0..10) }, makers.choose(rng)) {
            (0 | 1, Some(function)) => self.call(rng, function, depth - 1),
            (2, _) => self.cast(rng, ty, depth - 1),
            _ => typed((!rng.random_ratio(1, 25)).then(|| literal(rng, ty)), ty),
        }
    }

    fn cast(&self, rng: &mut SmallRng, to: &Type, depth: u32) -> Expression {
        let from = loop {
            let from = self.any_type(rng);
            // PostgreSQL finds dates in far more than is documented; random text is not offered.
            let misread =
                from.element().unwrap_or(&from).category() == Category::String && is_temporal(to);
            if !misread
                && (Cast::find(&from, to, Coercion::Explicit).is_some() || rng.random_ratio(1, 100))
            {
                break from;
            }
        };
        let modifiers = match to {
            _ if rng.random_ratio(2, 3) => vec![],
            Type::Numeric => vec![rng.random_range(1..12), rng.random_range(-2..6)],
            Type::Varchar | Type::BpChar | Type::Time | Type::Timestamp | Type::TimestampTz => {
                vec![rng.random_range(1..6)]
            }
            _ => vec![],
        };
        Expression::Cast(Box::new(self.of_type(rng, &from, depth)), to.clone(), modifiers)
    }

    fn call(&self, rng: &mut SmallRng, function: &Builtin, depth: u32) -> Expression {
        let (name, signature) = (function.name, &function.signature);
        let optional = if name == "age" { 0 } else { signature.defaults };
        let count = rng.random_range(
            signature.params.len() - optional
                ..=signature.params.len() + 3 * usize::from(signature.variadic),
        );
        let element =
            Type::from_name(pick(rng, "int4|int8|text|numeric|timestamptz")).expect("a type");
        let arg = |position: usize| {
            let ty = match &signature.params[position.min(signature.params.len() - 1)] {
                Type::AnyArray | Type::AnyCompatibleArray => element.clone().array(),
                Type::AnyElement | Type::AnyNonArray if signature.params.len() == 1 => {
                    self.any_type(rng)
                }
                Type::Any => self.any_type(rng),
                ty if ty.is_polymorphic() => element.clone(),
                ty => ty.clone(),
            };

            let special = match &ty {
                Type::Text | Type::Name => argument(rng, name, position, &signature.params[0]),
                Type::Array(element)
                    if **element == Type::Text
                        && matches!(signature.params[0], Type::Json | Type::Jsonb) =>
                {
                    Some(pick(rng, "{}|{a}|{0}|{-1}|{a,b}|{0,a}|{a,1}|{b,NULL}|{9}").into())
                }
                Type::Interval if name == "timezone" => {
                    Some(pick(rng, "05:30|-8 hours|0|1 day").into())
                }
                _ if SIZED.contains(&name) => small(rng, &ty),
                _ => None,
            };
            match (special, rng.random_range(0..12)) {
                (Some(text), _) => typed(Some(text), &ty),
                // These two leave the choice of overload to be made.
                (None, 0)
                    if !NEED_TYPES.contains(&name) && !signature.params.iter().any(is_temporal) =>
                {
                    Expression::Literal(Some(literal(rng, &ty)))
                }
                (None, 1) if ty.category() == Category::Numeric => {
                    let other = Type::from_name(pick(rng, "int2|int4|int8|numeric|float4|float8"))
                        .expect("a type");
                    self.of_type(rng, &other, depth)
                }
                _ => self.of_type(rng, &ty, depth),
            }
        };
        Expression::Call(name, (0..count).map(arg).collect())
    }
}

fn is_temporal(ty: &Type) -> bool {
    matches!(ty.element().unwrap_or(ty).category(), Category::DateTime | Category::Timespan)
}

fn small(rng: &mut SmallRng, ty: &Type) -> Option<String> {
    let alternatives = match ty {
        Type::Int4 | Type::Int8 => "-2|0|1|3|7|25",
        Type::Numeric => "-1.5|0|0.25|3|4.50",
        Type::Timestamp | Type::TimestampTz => "2024-01-31|2024-03-09 02:30|2024-03-12",
        Type::Interval => "1 day|-36 hours|1 month|0",
        Type::Float8 => "0|1.5|-61",
        Type::Array(_) => "{2}|{0}|{2,3}|{NULL}|{}",
        _ => return None,
    };
    Some(pick(rng, alternatives).into())
}

fn typed(text: Option<String>, ty: &Type) -> Expression {
    Expression::Cast(Box::new(Expression::Literal(text)), ty.clone(), Vec::new())
}

impl Expression {
    /// Each part that has parts of its own, innermost first, and then the whole.
    pub fn parts(&self) -> Vec<&Expression> {
        let mut parts = match self {
            Expression::Literal(_) => return Vec::new(),
            Expression::Cast(inner, ..) => inner.parts(),
            Expression::Call(_, args) => args.iter().flat_map(Expression::parts).collect(),
        };
        parts.push(self);
        parts
    }
}

impl fmt::Display for Expression {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Expression::Literal(None) => f.write_str("NULL"),
            Expression::Literal(Some(text)) => write!(f, "'{}'", text.replace('\'', "''")),
            Expression::Cast(inner, ty, modifiers) => {
                write!(
                    f,
                    "{inner}::{}",
                    ty.with_typmod(ty.typmod(modifiers).expect("a valid modifier"))
                )
            }
            Expression::Call(name, args) => match &args[..] {
                _ if name.starts_with(char::is_alphabetic) => {
                    let args: Vec<_> = args.iter().map(Expression::to_string).collect();
                    write!(f, "{}({})", builtin::quote_ident(name), args.join(", "))
                }
                [left, right] => write!(f, "({left} {name} {right})"),
                _ => write!(f, "({name} {})", args[0]),
            },
        }
    }
}
