//! `tsvector` and `tsquery` in PostgreSQL's binary format. The readers return `None` for malformed bytes.

use super::query::{Item, Operand, Operator, Query};
use super::vector::{MAX_PLACE, Position, Vector};
use crate::interrupt::checkpoint;

const WEIGHT_SHIFT: u16 = 14;
const OPERAND: u8 = 1;
const OPERATOR: u8 = 2;
const NOT: u8 = 1;
const AND: u8 = 2;
const OR: u8 = 3;
const PHRASE: u8 = 4;

fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

fn take_lexeme<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    checkpoint();
    let length = memchr::memchr(0, input).filter(|length| *length > 0)?;
    std::str::from_utf8(&input.split_off(..=length)?[..length]).ok()
}

impl<'a> Vector<'a> {
    pub fn read_binary(input: &mut &'a [u8]) -> Option<Vector<'a>> {
        let mut words = Vec::new();
        for _ in 0..u32::from_be_bytes(take(input)?) {
            let lexeme = take_lexeme(input)?;
            let positions = (0..u16::from_be_bytes(take(input)?)).map(|_| {
                let bits = u16::from_be_bytes(take(input)?);
                Some(Position { place: bits & MAX_PLACE, weight: (bits >> WEIGHT_SHIFT) as u8 })
                    .filter(|it| it.place > 0)
            });
            words.push((lexeme.into(), positions.collect::<Option<_>>()?));
        }
        Some(Vector::new(words))
    }

    pub fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.words.len() as u32).to_be_bytes());
        for word in &self.words {
            out.extend(word.lexeme.bytes().chain([0]));
            out.extend((word.positions.len() as u16).to_be_bytes());
            for position in &word.positions {
                out.extend(
                    (position.place | (u16::from(position.weight) << WEIGHT_SHIFT)).to_be_bytes(),
                );
            }
        }
    }
}

// An operator comes first, then its right side and then its left, which is the reverse of our order.
impl Query {
    pub fn read_binary(input: &mut &[u8]) -> Option<Query> {
        let count = u32::from_be_bytes(take(input)?);
        let (mut items, mut awaited) = (Vec::new(), count.min(1));
        for _ in 0..count {
            let (item, operands) = match take(input)? {
                [OPERAND, weights @ ..16] => {
                    let is_prefix = take(input)? != [0];
                    (
                        Item::Operand(Operand {
                            lexeme: take_lexeme(input)?.into(),
                            weights,
                            is_prefix,
                        }),
                        0,
                    )
                }
                [OPERATOR, NOT] => (Item::Not, 1),
                [OPERATOR, AND] => (Item::Join(Operator::And), 2),
                [OPERATOR, OR] => (Item::Join(Operator::Or), 2),
                [OPERATOR, PHRASE] => {
                    (Item::Join(Operator::phrase(u16::from_be_bytes(take(input)?).into()).ok()?), 2)
                }
                _ => return None,
            };
            awaited = awaited.checked_sub(1)? + operands;
            items.push(item);
        }
        items.reverse();
        (awaited == 0).then_some(Query { items })
    }

    pub fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.items.len() as u32).to_be_bytes());
        for item in self.items.iter().rev() {
            match item {
                Item::Operand(Operand { lexeme, weights, is_prefix }) => {
                    out.extend([OPERAND, *weights, u8::from(*is_prefix)]);
                    out.extend(lexeme.bytes().chain([0]));
                }
                Item::Not => out.extend([OPERATOR, NOT]),
                Item::Join(Operator::And) => out.extend([OPERATOR, AND]),
                Item::Join(Operator::Or) => out.extend([OPERATOR, OR]),
                Item::Join(Operator::Phrase(distance)) => {
                    out.extend([OPERATOR, PHRASE].into_iter().chain(distance.to_be_bytes()))
                }
            }
        }
    }
}
