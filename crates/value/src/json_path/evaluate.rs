//! Finding the items of a document that a path names.
//!
//! Each item goes to a sink as soon as it is found. So nothing is copied on the way, and a search for any item ends
//! at the first, before an error that a later one would cause.

use super::{JsonPath, LAST_LEVEL, Method, Node, Step, Test};
use crate::builtin::like_regex;
use crate::interrupt::checkpoint;
use crate::stack::with_stack;
use crate::{Comparison, Jsonb, Locale, Numeric, SqlError, Type, error, wire};

/// Why a search ends early.
pub(crate) enum Stop {
    /// The sink wants no more.
    Enough,
    /// The document does not fit the path. That makes a condition unknown, and `silent` hides it.
    Mismatch(SqlError),
    Failure(SqlError),
}

type Flow<T = ()> = Result<T, Stop>;
type Sink<'s> = &'s mut dyn FnMut(&Jsonb) -> Flow;

macro_rules! mismatch {
    ($($error:tt)*) => { Err(Stop::Mismatch(error!($($error)*))) };
}

#[derive(Clone, Copy)]
pub(crate) struct Evaluator<'a> {
    locale: Locale,
    is_lax: bool,
    root: &'a Jsonb,
    /// Without an object of them, every variable is null.
    variables: Option<&'a Jsonb>,
    /// The values of `@` and of `last`.
    current: &'a Jsonb,
    last: i64,
    /// Whether what the document lacks is passed over. That is so in a lax path, and in any path after `.**`.
    is_lenient: bool,
}

/// Turns a mismatch into `None`.
fn unless_mismatch<T>(flow: Flow<T>) -> Flow<Option<T>> {
    if let Err(Stop::Mismatch(_)) = flow { Ok(None) } else { flow.map(Some) }
}

impl<'a> Evaluator<'a> {
    pub fn new(
        path: &JsonPath,
        root: &'a Jsonb,
        variables: Option<&'a Jsonb>,
        locale: Locale,
    ) -> Self {
        let is_lax = path.is_lax;
        Evaluator { locale, is_lax, root, variables, current: root, last: -1, is_lenient: is_lax }
    }

    pub fn query(self, path: &JsonPath, sink: Sink) -> Flow {
        self.node(&path.root, sink)
    }

    pub fn has_any(self, path: &JsonPath) -> Flow<bool> {
        self.exists(&path.root)
    }

    /// A strict path is followed to its end, to see that all of the document fits.
    fn exists(self, node: &Node) -> Flow<bool> {
        if let (Node::Sign(_, operand), true) = (node, self.is_lax) {
            return Ok(self
                .operands(operand, true)?
                .iter()
                .any(|it| matches!(it, Jsonb::Number(_))));
        }
        let mut has_any = false;
        let flow = self.node(node, &mut |_| {
            has_any = true;
            if self.is_lax { Err(Stop::Enough) } else { Ok(()) }
        });
        if let Err(Stop::Enough) = flow { Ok(true) } else { flow.map(|()| has_any) }
    }

    fn node(self, node: &Node, sink: Sink) -> Flow {
        checkpoint();
        with_stack(|| match node {
            Node::Literal(value) => sink(value),
            Node::Variable(name) => {
                match self.variables.map_or(Some(&Jsonb::Null), |all| all.field(name)) {
                    Some(value) => sink(value),
                    None => Err(Stop::Failure(error!(
                        UNDEFINED_OBJECT,
                        "could not find jsonpath variable \"{name}\""
                    ))),
                }
            }
            Node::Root => sink(self.root),
            Node::Current => sink(self.current),
            Node::Last => sink(&Jsonb::Number(self.last.into())),
            Node::Chain(start, steps) => {
                self.node(start, &mut |item| self.steps(steps, item, sink))
            }
            Node::Sign(sign, operand) => {
                self.operands(operand, true)?.iter().try_for_each(|item| match item {
                    Jsonb::Number(number) if *sign == '-' => sink(&Jsonb::Number(number.negate())),
                    Jsonb::Number(_) => sink(item),
                    _ => mismatch!(
                        SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator {sign} is not a numeric value"
                    ),
                })
            }
            Node::Arithmetic(operator, operands) => {
                sink(&Jsonb::Number(self.arithmetic(*operator, operands)?))
            }
            Node::Test(test) => sink(&self.test(test)?.map_or(Jsonb::Null, Jsonb::Bool)),
        })
    }

    /// Collects an operator's operands. No operator looks into an array or an object, so those are left empty.
    fn operands(self, node: &Node, opens_arrays: bool) -> Flow<Vec<Jsonb>> {
        let mut all = Vec::new();
        let mut add = |item: &Jsonb| {
            checkpoint();
            all.push(if item.is_scalar() { item.clone() } else { Jsonb::Array(Vec::new()) });
        };
        self.node(node, &mut |item| {
            match item {
                Jsonb::Array(items) if opens_arrays && self.is_lax => {
                    items.iter().for_each(&mut add)
                }
                _ => add(item),
            }
            Ok(())
        })?;
        Ok(all)
    }

    fn arithmetic(self, operator: char, [left, right]: &[Node; 2]) -> Flow<Numeric> {
        let (left, right) = (self.operands(left, true)?, self.operands(right, true)?);
        let ([Jsonb::Number(left)], [Jsonb::Number(right)]) = (&left[..], &right[..]) else {
            return mismatch!(
                SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "an operand of jsonpath operator {operator} is not a single numeric value"
            );
        };
        let result = match operator {
            '+' => left.add(right),
            '-' => left.sub(right),
            '*' => left.mul(right),
            '/' => left.div(right),
            _ => left.rem(right),
        };
        result.map_err(Stop::Mismatch)
    }

    fn steps(self, steps: &[Step], item: &Jsonb, sink: Sink) -> Flow {
        checkpoint();
        let Some((step, rest)) = steps.split_first() else { return sink(item) };
        let takes_arrays = matches!(
            step,
            Step::AnyItem
                | Step::Subscripts(_)
                | Step::Descendants(..)
                | Step::Method(Method::Type | Method::Size)
        );
        with_stack(|| match item {
            Jsonb::Array(items) if self.is_lax && !takes_arrays => {
                items.iter().try_for_each(|item| self.step(step, rest, item, sink))
            }
            _ => self.step(step, rest, item, sink),
        })
    }

    fn step(self, step: &Step, rest: &[Step], item: &Jsonb, sink: Sink) -> Flow {
        checkpoint();
        let mut next = |item: &Jsonb| self.steps(rest, item, sink);
        // A lax path takes any other item for an array of one.
        let items = match item {
            Jsonb::Array(items) => Some(&items[..]),
            _ => self.is_lax.then_some(std::slice::from_ref(item)),
        };
        match (step, item, items) {
            (Step::Key(key), ..) if let Some(value) = item.field(key) => next(value),
            (Step::AnyKey, Jsonb::Object(pairs), _) => {
                pairs.iter().try_for_each(|(_, value)| next(value))
            }
            (Step::AnyItem, _, Some(items)) => items.iter().try_for_each(next),
            (Step::Subscripts(all), _, Some(items)) => self.subscripts(all, items, rest, sink),
            (&Step::Descendants(first, last), ..) => {
                let lenient = Evaluator { is_lenient: true, ..self };
                descend(item, 0, [first, last], &mut |item| lenient.steps(rest, item, sink))
            }
            (Step::Filter(test), ..) => match (Evaluator { current: item, ..self }).test(test)? {
                Some(true) => next(item),
                _ => Ok(()),
            },
            (Step::Method(Method::Type), ..) => next(&Jsonb::String(item.kind().into())),
            (Step::Method(Method::Size), _, Some(items)) => {
                next(&Jsonb::Number((items.len() as i64).into()))
            }
            (&Step::Method(method), ..) if method != Method::Size => {
                next(&Jsonb::Number(numeric_method(method, item)?))
            }
            _ if self.is_lenient => Ok(()),
            (Step::Key(key), ..) => {
                mismatch!(SQL_JSON_MEMBER_NOT_FOUND, "JSON item does not contain key \"{key}\"")
            }
            (Step::AnyKey, ..) => {
                mismatch!(
                    SQL_JSON_OBJECT_NOT_FOUND,
                    "jsonpath wildcard member accessor can only be applied to an object"
                )
            }
            _ => mismatch!(
                SQL_JSON_ARRAY_NOT_FOUND,
                "this jsonpath accessor can only be applied to an array"
            ),
        }
    }

    fn subscripts(
        self,
        all: &[(Node, Option<Node>)],
        items: &[Jsonb],
        rest: &[Step],
        sink: Sink,
    ) -> Flow {
        let within = Evaluator { last: items.len() as i64 - 1, ..self };
        for (first, last) in all {
            let first = within.subscript(first)?;
            let last = last.as_ref().map_or(Ok(first), |last| within.subscript(last))?;
            if !self.is_lenient && (first < 0 || first > last || last > within.last) {
                return mismatch!(
                    INVALID_SQL_JSON_SUBSCRIPT,
                    "jsonpath array subscript is out of bounds"
                );
            }
            for at in first.max(0)..=last.min(within.last) {
                within.steps(rest, &items[at as usize], sink)?;
            }
        }
        Ok(())
    }

    fn subscript(self, node: &Node) -> Flow<i64> {
        if let [Jsonb::Number(number)] = &self.operands(node, false)?[..]
            && let Ok(subscript) = number.trunc(0).and_then(|it| it.to_int::<i32>("integer"))
        {
            return Ok(subscript.into());
        }
        mismatch!(
            INVALID_SQL_JSON_SUBSCRIPT,
            "jsonpath array subscript is not a single number in integer range"
        )
    }

    /// Returns `None` for unknown.
    fn test(self, test: &Test) -> Flow<Option<bool>> {
        with_stack(|| match test {
            Test::Or(both) | Test::And(both) => {
                let decisive = Some(matches!(test, Test::Or(_)));
                let first = self.test(&both[0])?;
                let second = if first == decisive { first } else { self.test(&both[1])? };
                Ok(if second == decisive { second } else { first.and(second) })
            }
            Test::Not(test) => Ok(self.test(test)?.map(|truth| !truth)),
            Test::IsUnknown(test) => Ok(Some(self.test(test)?.is_none())),
            Test::Exists(node) => unless_mismatch(self.exists(node)),
            Test::Compare(comparison, [left, right]) => {
                self.any_pair(left, (right, true), |left, right| {
                    Ok(compare(*comparison, left, right))
                })
            }
            Test::StartsWith([subject, start]) => {
                self.any_pair(subject, (start, false), |subject, start| {
                    let (Jsonb::String(subject), Jsonb::String(start)) = (subject, start) else {
                        return Ok(None);
                    };
                    Ok(Some(subject.starts_with(&**start)))
                })
            }
            Test::LikeRegex { subject, pattern, flags } => {
                self.any_pair(subject, (&Node::Literal(Jsonb::Null), false), |subject, _| {
                    let Jsonb::String(text) = subject else { return Ok(None) };
                    like_regex(self.locale, text, pattern, flags).map(Some).map_err(Stop::Failure)
                })
            }
        })
    }

    /// Whether any pair of operands passes. An unknown pair outweighs a true one only in a strict path.
    fn any_pair(
        self,
        left: &Node,
        (right, opens_arrays): (&Node, bool),
        passes: impl Fn(&Jsonb, &Jsonb) -> Flow<Option<bool>>,
    ) -> Flow<Option<bool>> {
        let Some(lefts) = unless_mismatch(self.operands(left, true))? else { return Ok(None) };
        let Some(rights) = unless_mismatch(self.operands(right, opens_arrays))? else {
            return Ok(None);
        };
        let (decisive, mut outcome) = (self.is_lax.then_some(true), Some(false));
        for left in &lefts {
            for right in &rights {
                checkpoint();
                match passes(left, right)? {
                    truth if truth == decisive => return Ok(truth),
                    Some(false) => {}
                    truth => outcome = truth,
                }
            }
        }
        Ok(outcome)
    }
}

/// The levels `last` to `last` stand for all the scalars within the item.
fn descend(item: &Jsonb, level: u32, levels @ [first, last]: [u32; 2], sink: Sink) -> Flow {
    checkpoint();
    if level >= first || levels == [LAST_LEVEL; 2] && level > 0 && item.is_scalar() {
        sink(item)?;
    }
    let mut deeper = |child| with_stack(|| descend(child, level + 1, levels, sink));
    match item {
        Jsonb::Array(items) if level < last => items.iter().try_for_each(deeper),
        Jsonb::Object(pairs) if level < last => {
            pairs.iter().try_for_each(|(_, value)| deeper(value))
        }
        _ => Ok(()),
    }
}

fn compare(comparison: Comparison, left: &Jsonb, right: &Jsonb) -> Option<bool> {
    let order = match (left, right) {
        (Jsonb::Null, Jsonb::Null) => std::cmp::Ordering::Equal,
        (Jsonb::Null, _) | (_, Jsonb::Null) => return Some(comparison == Comparison::Ne),
        (Jsonb::Bool(left), Jsonb::Bool(right)) => left.cmp(right),
        (Jsonb::Number(left), Jsonb::Number(right)) => left.cmp(right),
        (Jsonb::String(left), Jsonb::String(right)) => left.cmp(right),
        _ => return None,
    };
    Some(comparison.holds(order))
}

fn numeric_method(method: Method, item: &Jsonb) -> Flow<Numeric> {
    /// The digits of a `double precision`.
    const PRECISION: usize = 15;
    let float = |text: &str| {
        wire::float::parse::<f64>(&Type::Float8, text).ok().filter(|it| it.is_finite())
    };
    let result = match (method, item) {
        (Method::Abs, Jsonb::Number(number)) => Ok(number.abs()),
        (Method::Floor, Jsonb::Number(number)) => number.floor(),
        (Method::Ceiling, Jsonb::Number(number)) => number.ceil(),
        (Method::Double, Jsonb::Number(number)) if float(&number.to_string()).is_some() => {
            Ok(number.clone())
        }
        (Method::Double, Jsonb::String(text)) if let Some(value) = float(text) => {
            Numeric::from_float(value, PRECISION)
        }
        _ => {
            let name = method.name();
            return mismatch!(
                NON_NUMERIC_SQL_JSON_ITEM,
                "jsonpath item method .{name}() cannot be applied to this value"
            );
        }
    };
    result.map_err(Stop::Mismatch)
}
