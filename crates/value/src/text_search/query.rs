//! `tsquery`: lexemes, joined by operators.
//!
//! A query is a list in postfix order, so that nothing recurses however deep it is.

use super::reader::{check_lexemes, write_lexeme};
use super::vector::{Position, WEIGHT_LETTERS};
use crate::interrupt::checkpoint;
use crate::{Result, Type, Value, bail};

pub(super) const MAX_DISTANCE: u16 = 16384;
/// Bounds the time that it takes to print a query that is nested to the right.
const MAX_ITEMS: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub struct Operand {
    pub lexeme: String,
    /// A bit for each weight that it accepts, or none if it accepts all.
    pub weights: u8,
    pub is_prefix: bool,
}

impl Operand {
    pub fn names(&self, lexeme: &str) -> bool {
        if self.is_prefix { lexeme.starts_with(&self.lexeme) } else { lexeme == self.lexeme }
    }

    pub fn accepts(&self, position: Position) -> bool {
        self.weights == 0 || self.weights & (1 << position.weight) != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Or,
    And,
    /// The right side comes this many places after the left.
    Phrase(u16),
}

/// That of `!` and of an operand, which is above that of every [`Operator`].
const TIGHTEST: u8 = 4;

impl Operator {
    pub fn phrase(distance: i64) -> Result<Operator> {
        match u16::try_from(distance) {
            Ok(distance @ ..=MAX_DISTANCE) => Ok(Operator::Phrase(distance)),
            _ => bail!(
                INVALID_PARAMETER_VALUE,
                "distance in phrase operator must be an integer value between zero and {MAX_DISTANCE} inclusive"
            ),
        }
    }

    pub(super) fn precedence(self) -> u8 {
        match self {
            Operator::Or => 1,
            Operator::And => 2,
            Operator::Phrase(_) => 3,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Item {
    Operand(Operand),
    Not,
    Join(Operator),
}

/// An item, with what [`Query::fold`] has made of its operands.
pub enum Node<'q, T> {
    Operand(&'q Operand),
    Not(T),
    Join(Operator, T, T),
}

#[derive(Default)]
pub struct Query {
    /// These make one whole expression, unless there are none.
    pub items: Vec<Item>,
}

impl Query {
    /// Works from the operands up to the root, in the order of the items. `None` if there are none.
    pub fn fold<'q, T>(&'q self, mut step: impl FnMut(Node<'q, T>) -> T) -> Option<T> {
        let mut stack = Vec::new();
        for item in &self.items {
            checkpoint();
            let node = match item {
                Item::Operand(operand) => Node::Operand(operand),
                Item::Not => Node::Not(stack.pop()?),
                Item::Join(operator) => {
                    let right = stack.pop()?;
                    Node::Join(*operator, stack.pop()?, right)
                }
            };
            stack.push(step(node));
        }
        stack.pop()
    }

    pub fn operands(&self) -> impl Iterator<Item = &Operand> {
        self.items
            .iter()
            .filter_map(|item| if let Item::Operand(it) = item { Some(it) } else { None })
    }

    /// An empty query leaves the other as it is.
    pub fn join(mut self, operator: Operator, right: Query) -> Query {
        let has_both = !self.items.is_empty() && !right.items.is_empty();
        self.items.extend(right.items.into_iter().chain(has_both.then_some(Item::Join(operator))));
        self
    }

    pub fn to_value(&self) -> Result<Value> {
        check_length(self.items.len())?;
        check_lexemes(&Type::TsQuery, self.operands().map(|it| &*it.lexeme))?;
        let within = |(text, own): (String, u8), least: u8| {
            if own < least { format!("( {text} )") } else { text }
        };
        let written = self.fold(|node| match node {
            Node::Operand(operand) => (write_operand(operand), TIGHTEST),
            Node::Not(inner) => (format!("!{}", within(inner, TIGHTEST)), TIGHTEST),
            Node::Join(operator, left, right) => {
                let own = operator.precedence();
                let mut text = within(left, own);
                match operator {
                    Operator::Or => text += " | ",
                    Operator::And => text += " & ",
                    Operator::Phrase(1) => text += " <-> ",
                    Operator::Phrase(distance) => text += &format!(" <{distance}> "),
                }
                text += &within(right, own + u8::from(matches!(operator, Operator::Phrase(_))));
                (text, own)
            }
        });
        Ok(Value::text(written.unwrap_or_default().0))
    }
}

pub(super) fn check_length(items: usize) -> Result<()> {
    if items > MAX_ITEMS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "tsquery has more than {MAX_ITEMS} lexemes and operators");
    }
    Ok(())
}

fn write_operand(Operand { lexeme, weights, is_prefix }: &Operand) -> String {
    let mut out = String::new();
    write_lexeme(&mut out, lexeme);
    out.extend((*is_prefix || *weights != 0).then_some(':'));
    out.extend(is_prefix.then_some('*'));
    out.extend(
        (0..4)
            .rev()
            .filter(|weight| weights & (1 << weight) != 0)
            .map(|it: usize| WEIGHT_LETTERS[it]),
    );
    out
}
