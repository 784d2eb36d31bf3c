//! A path's canonical text. It is PostgreSQL's, but keeps the parentheses that PostgreSQL loses before a step.

use std::fmt::{self, Display, Formatter, Write};

use super::{JsonPath, LAST_LEVEL, Node, Step, Test};
use crate::stack::with_stack;
use crate::{Comparison, Jsonb, Text};

/// How tightly all that is no operator binds.
const TIGHTEST: u8 = 6;

impl Display for JsonPath {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        out.write_str(if self.is_lax { "" } else { "strict " })?;
        self.root.write(out, true)
    }
}

fn quoted(text: &Text) -> Jsonb {
    Jsonb::String(text.clone())
}

fn enclosed(
    out: &mut Formatter,
    is_enclosed: bool,
    write: impl FnOnce(&mut Formatter) -> fmt::Result,
) -> fmt::Result {
    out.write_str(if is_enclosed { "(" } else { "" })?;
    crate::interrupt::checkpoint();
    with_stack(|| write(out))?;
    out.write_str(if is_enclosed { ")" } else { "" })
}

fn infix(
    out: &mut Formatter,
    [left, right]: &[Node; 2],
    operator: impl Display,
    strength: u8,
) -> fmt::Result {
    left.write(out, left.strength() <= strength)?;
    write!(out, " {operator} ")?;
    right.write(out, right.strength() <= strength)
}

impl Node {
    fn strength(&self) -> u8 {
        match self {
            Node::Arithmetic('+' | '-', _) => 3,
            Node::Arithmetic(..) => 4,
            Node::Sign(..) => 5,
            _ => TIGHTEST,
        }
    }

    /// `encloses` says whether an operator gets parentheses.
    fn write(&self, out: &mut Formatter, encloses: bool) -> fmt::Result {
        match self {
            Node::Literal(value) => write!(out, "{value}"),
            Node::Variable(name) => write!(out, "${}", quoted(name)),
            Node::Root => out.write_char('$'),
            Node::Current => out.write_char('@'),
            Node::Last => out.write_str("last"),
            Node::Chain(start, steps) => {
                let is_open = start.strength() < TIGHTEST
                    || matches!(**start, Node::Literal(Jsonb::Number(_)) | Node::Test(_));
                enclosed(out, is_open, |out| start.write(out, false))?;
                steps.iter().try_for_each(|step| step.write(out))
            }
            Node::Sign(sign, operand) => enclosed(out, encloses, |out| {
                out.write_char(*sign)?;
                operand.write(out, operand.strength() <= self.strength())
            }),
            Node::Arithmetic(operator, operands) => {
                enclosed(out, encloses, |out| infix(out, operands, operator, self.strength()))
            }
            Node::Test(test) => test.write(out, encloses),
        }
    }
}

impl Test {
    fn strength(&self) -> u8 {
        match self {
            Test::Or(_) => 0,
            Test::And(_) => 1,
            Test::Compare(..) | Test::StartsWith(_) => 2,
            _ => TIGHTEST,
        }
    }

    fn write(&self, out: &mut Formatter, encloses: bool) -> fmt::Result {
        let strength = self.strength();
        let is_operator = strength < TIGHTEST || matches!(self, Test::LikeRegex { .. });
        enclosed(out, encloses && is_operator, |out| match self {
            Test::Or(both) | Test::And(both) => {
                both[0].write(out, both[0].strength() <= strength)?;
                out.write_str(if matches!(self, Test::Or(_)) { " || " } else { " && " })?;
                both[1].write(out, both[1].strength() <= strength)
            }
            Test::Not(test) => {
                out.write_char('!')?;
                enclosed(out, true, |out| test.write(out, false))
            }
            Test::IsUnknown(test) => {
                enclosed(out, true, |out| test.write(out, false))?;
                out.write_str(" is unknown")
            }
            Test::Exists(operand) => {
                out.write_str("exists ")?;
                enclosed(out, true, |out| operand.write(out, false))
            }
            Test::Compare(Comparison::Eq, operands) => infix(out, operands, "==", strength),
            Test::Compare(Comparison::Ne, operands) => infix(out, operands, "!=", strength),
            Test::Compare(comparison, operands) => {
                infix(out, operands, comparison.symbol(), strength)
            }
            Test::StartsWith(operands) => infix(out, operands, "starts with", strength),
            Test::LikeRegex { subject, pattern, flags } => {
                subject.write(out, true)?;
                write!(out, " like_regex {}", quoted(pattern))?;
                if flags.is_empty() { Ok(()) } else { write!(out, " flag \"{flags}\"") }
            }
        })
    }
}

impl Step {
    fn write(&self, out: &mut Formatter) -> fmt::Result {
        let level =
            |level: u32| if level == LAST_LEVEL { "last".into() } else { level.to_string() };
        match self {
            Step::Key(key) => write!(out, ".{}", quoted(key)),
            Step::AnyKey => out.write_str(".*"),
            Step::AnyItem => out.write_str("[*]"),
            Step::Subscripts(all) => {
                for (at, (first, last)) in all.iter().enumerate() {
                    out.write_char(if at == 0 { '[' } else { ',' })?;
                    first.write(out, false)?;
                    if let Some(last) = last {
                        out.write_str(" to ")?;
                        last.write(out, false)?;
                    }
                }
                out.write_char(']')
            }
            Step::Descendants(0, LAST_LEVEL) => out.write_str(".**"),
            Step::Descendants(first, last) if first == last => {
                write!(out, ".**{{{}}}", level(*first))
            }
            Step::Descendants(first, last) => {
                write!(out, ".**{{{} to {}}}", level(*first), level(*last))
            }
            Step::Filter(test) => {
                out.write_char('?')?;
                enclosed(out, true, |out| test.write(out, false))
            }
            Step::Method(method) => write!(out, ".{}()", method.name()),
        }
    }
}
