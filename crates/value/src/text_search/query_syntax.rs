//! Reading a query: as a `tsquery` is written, as plain text, or as people write to a search engine.

use super::Config;
use super::query::{Item, MAX_DISTANCE, Operand, Operator, Query, check_length};
use super::reader::{Reader, is_operator};
use super::vector::weight_named;
use crate::{Result, Type};

const FOLLOWED_BY: Operator = Operator::Phrase(1);

/// What remains of an expression without its stop words.
#[derive(Clone, Copy, Default)]
struct Remains {
    has_items: bool,
    /// How many places the stop words at each end took up. A phrase around it must leave room for them.
    before: u16,
    after: u16,
}

/// Takes operands and operators in the order in which they are written.
#[derive(Default)]
struct Builder {
    items: Vec<Item>,
    /// One for each expression that awaits its operator.
    operands: Vec<Remains>,
    /// The operators that await their right sides, with `None` for an open parenthesis.
    pending: Vec<Option<Item>>,
}

impl Builder {
    /// `None` is a stop word.
    fn operand(&mut self, operand: Option<Operand>) -> Result<()> {
        self.operands.push(Remains { has_items: operand.is_some(), ..Remains::default() });
        self.items.extend(operand.map(Item::Operand));
        check_length(self.items.len())
    }

    /// Adds the lexemes of a text as one operand. Each has the weights and the prefix mark of `model`.
    fn text(
        &mut self,
        config: Config,
        text: &str,
        between: Operator,
        model: &Operand,
    ) -> Result<()> {
        let mut operands =
            config.lexemes(text).map(|it| it.map(|lexeme| Operand { lexeme, ..*model }));
        self.operand(operands.next().flatten())?;
        for operand in operands {
            self.operand(operand)?;
            self.join(between);
        }
        Ok(())
    }

    /// Begins a negation, or with `None` a parenthesis.
    fn open(&mut self, item: Option<Item>) -> Result<()> {
        self.pending.push(item);
        check_length(self.pending.len())
    }

    fn operator(&mut self, operator: Operator) {
        self.apply_pending(operator.precedence());
        self.pending.push(Some(Item::Join(operator)));
    }

    /// Applies the operators since the last open parenthesis that bind at least so tightly.
    fn apply_pending(&mut self, least: u8) {
        while let Some(Some(item)) = self.pending.last() {
            match *item {
                Item::Join(operator) if operator.precedence() < least => return,
                Item::Join(operator) => self.join(operator),
                _ if self.operands.last().is_some_and(|it| it.has_items) => {
                    self.items.push(Item::Not)
                }
                _ => {}
            }
            self.pending.pop();
        }
    }

    fn join(&mut self, mut operator: Operator) {
        let [right, left] = [(); 2].map(|()| self.operands.pop().expect("it has two operands"));
        let mut joined =
            Remains { has_items: left.has_items || right.has_items, ..Remains::default() };
        let sides = (left.has_items, right.has_items);
        (joined.before, joined.after) = match &mut operator {
            Operator::Phrase(distance) => {
                *distance = (left.after + *distance + right.before).min(MAX_DISTANCE);
                (
                    if sides.0 { left.before } else { *distance },
                    if sides.1 { right.after } else { *distance },
                )
            }
            _ => match sides {
                (true, true) => (0, 0),
                (true, false) => (left.before, left.after),
                (false, true) => (right.before, right.after),
                (false, false) => (left.before.max(right.before), left.after.max(right.after)),
            },
        };
        self.items.extend((sides == (true, true)).then_some(Item::Join(operator)));
        self.operands.push(joined);
    }

    /// Ends a parenthesis, or the whole query. Returns whether a parenthesis was open.
    fn close(&mut self) -> bool {
        self.apply_pending(0);
        self.pending.pop().is_some()
    }
}

impl Query {
    /// Reads operators and operands. With a configuration, each operand is a text to be made into lexemes.
    pub fn parse(text: &str, config: Option<Config>) -> Result<Query> {
        let (mut reader, mut builder) = (Reader::new(Type::TsQuery, text), Builder::default());
        let mut wants_operand = reader.has_more();
        while reader.has_more() {
            if !wants_operand {
                if !reader.take(')') {
                    builder.operator(read_operator(&mut reader)?);
                    wants_operand = true;
                } else if !builder.close() {
                    return Err(reader.bad_syntax());
                }
            } else if reader.take('!') {
                builder.open(Some(Item::Not))?;
            } else if reader.take('(') {
                builder.open(None)?;
            } else {
                let (lexeme, model) = (reader.lexeme()?, read_marks(&mut reader));
                match config {
                    Some(config) => builder.text(config, &lexeme, FOLLOWED_BY, &model)?,
                    None => builder.operand(Some(Operand { lexeme: lexeme.into(), ..model }))?,
                }
                wants_operand = false;
            }
        }
        if wants_operand || builder.close() {
            return Err(reader.bad_syntax());
        }
        Ok(Query { items: builder.items })
    }

    /// Joins all the lexemes of a text by one operator.
    pub fn of_plain_text(config: Config, text: &str, between: Operator) -> Result<Query> {
        let mut builder = Builder::default();
        builder.text(config, text, between, &Operand::default())?;
        Ok(Query { items: builder.items })
    }

    /// Reads words, "quoted phrases", `or` and `-`. Nothing is a syntax error.
    pub fn of_web_search(config: Config, text: &str) -> Result<Query> {
        let (mut reader, mut builder) = (Reader::new(Type::TsQuery, text), Builder::default());
        let mut wants_operand = true;
        while reader.has_more() {
            if reader.take_as(|c| is_operator(c).then_some(())).is_some() {
                continue;
            }
            if !wants_operand {
                builder.operator(if take_or(&mut reader) { Operator::Or } else { Operator::And });
                wants_operand = true;
            } else if reader.take('-') {
                builder.open(Some(Item::Not))?;
            } else {
                builder.text(
                    config,
                    take_web_operand(&mut reader),
                    FOLLOWED_BY,
                    &Operand::default(),
                )?;
                wants_operand = false;
            }
        }
        if wants_operand {
            builder.operand(None)?;
        }
        builder.close();
        Ok(Query { items: builder.items })
    }
}

fn read_operator(reader: &mut Reader<'_>) -> Result<Operator> {
    match reader.take_as(Some) {
        Some('&') => Ok(Operator::And),
        Some('|') => Ok(Operator::Or),
        Some('<') => {
            let distance = if reader.take('-') { Some(1) } else { reader.number() };
            let operator = distance.map(|it| Operator::phrase(it.into())).transpose()?;
            operator.filter(|_| reader.take('>')).ok_or_else(|| reader.bad_syntax())
        }
        _ => Err(reader.bad_syntax()),
    }
}

/// Reads the weights and the star that may follow a lexeme.
fn read_marks(reader: &mut Reader<'_>) -> Operand {
    let mut operand = Operand::default();
    if !reader.take(':') {
        return operand;
    }
    loop {
        match reader.take_as(weight_named) {
            Some(weight) => operand.weights |= 1 << weight,
            None if reader.take('*') => operand.is_prefix = true,
            None => return operand,
        }
    }
}

/// Takes the word `or`, if something follows it.
fn take_or(reader: &mut Reader<'_>) -> bool {
    let Some((word, rest)) = reader.rest.split_at_checked(2) else { return false };
    let beyond = rest.strip_prefix(|c: char| !c.is_alphanumeric() && !matches!(c, '-' | '_'));
    let is_or =
        word.eq_ignore_ascii_case("or") && beyond.is_some_and(|it| !it.trim_start().is_empty());
    if is_or {
        reader.rest = rest;
    }
    is_or
}

fn take_web_operand<'a>(reader: &mut Reader<'a>) -> &'a str {
    let (is_quoted, text) = (reader.take('"'), reader.rest);
    let ends = |c: char| c.is_whitespace() || is_operator(c) || matches!(c, '"' | ':');
    let (operand, rest) = match is_quoted {
        true => text.split_once('"').unwrap_or((text, "")),
        false => text.split_at(
            text.char_indices().skip(1).find(|it| ends(it.1)).map_or(text.len(), |it| it.0),
        ),
    };
    reader.rest = rest;
    operand
}
