//! `jsonpath`, the language of `@?`, `@@` and `jsonb_path_query`.
//!
//! `$.fares[*] ? (@ > 500)` gives each item of the array `fares` that is over 500. A value of the type is its text in
//! PostgreSQL's canonical form, which reads back as the same tree.

mod evaluate;
mod lexer;
mod parser;
mod print;

pub(crate) use evaluate::{Evaluator, Stop};

use crate::{Comparison, Jsonb, Result, Text, Value};

pub(crate) struct JsonPath {
    /// A lax path looks into arrays by itself, and passes over what a document lacks.
    is_lax: bool,
    root: Node,
}

enum Node {
    Literal(Jsonb),
    Variable(Text),
    Root,
    Current,
    /// The last subscript of the array at hand.
    Last,
    /// It has at least one step, and its start is no chain.
    Chain(Box<Node>, Vec<Step>),
    /// `+` or `-`.
    Sign(char, Box<Node>),
    Arithmetic(char, Box<[Node; 2]>),
    Test(Box<Test>),
}

enum Test {
    Or(Box<[Test; 2]>),
    And(Box<[Test; 2]>),
    Not(Box<Test>),
    IsUnknown(Box<Test>),
    Exists(Node),
    Compare(Comparison, [Node; 2]),
    StartsWith([Node; 2]),
    /// The flags are among `ismq`, in that order.
    LikeRegex {
        subject: Node,
        pattern: Text,
        flags: String,
    },
}

enum Step {
    Key(Text),
    AnyKey,
    AnyItem,
    /// Each is one subscript, or the first and the last of a range.
    Subscripts(Vec<(Node, Option<Node>)>),
    /// `.**`, with its first and its last level.
    Descendants(u32, u32),
    Filter(Test),
    Method(Method),
}

/// The level that is written `last`.
const LAST_LEVEL: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq)]
enum Method {
    Type,
    Size,
    Abs,
    Floor,
    Ceiling,
    Double,
}

impl Method {
    const ALL: [Method; 6] =
        [Method::Type, Method::Size, Method::Abs, Method::Floor, Method::Ceiling, Method::Double];

    fn name(self) -> &'static str {
        ["type", "size", "abs", "floor", "ceiling", "double"][self as usize]
    }
}

impl JsonPath {
    /// Reads a value of the type from any spelling.
    pub fn to_value(text: &str) -> Result<Value> {
        let canonical = JsonPath::parse(text)?.to_string();
        crate::value::check_size(canonical.len())?;
        // Its parentheses may make it too deep, and a stored value must be readable.
        JsonPath::parse(&canonical)?;
        Ok(canonical.into())
    }
}
