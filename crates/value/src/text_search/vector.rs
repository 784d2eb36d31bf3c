//! `tsvector`: a document's distinct lexemes, each with the positions at which it occurs.

use std::borrow::Cow;
use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::Config;
use super::query::Operand;
use super::reader::{Reader, check_lexemes, write_lexeme};
use crate::interrupt::checkpoint;
use crate::{Result, Type, Value, bail};

// These limits are PostgreSQL's.
pub(super) const MAX_LEXEME_BYTES: usize = 2046;
pub(super) const MAX_PLACE: u16 = 16383;
const MAX_POSITIONS: usize = 256;

/// The letters of the weights, from the lowest.
pub(super) const WEIGHT_LETTERS: [char; 4] = ['D', 'C', 'B', 'A'];

pub fn weight_named(letter: char) -> Option<u8> {
    WEIGHT_LETTERS.iter().position(|it| it.eq_ignore_ascii_case(&letter)).map(|it| it as u8)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub place: u16,
    pub weight: u8,
}

impl Position {
    pub fn letter(self) -> char {
        WEIGHT_LETTERS[usize::from(self.weight)]
    }

    fn new(place: u32, weight: u8) -> Position {
        Position { place: place.min(MAX_PLACE.into()) as u16, weight }
    }
}

pub struct Word<'a> {
    pub lexeme: Cow<'a, str>,
    /// These are in order, and there are none once the word has been stripped.
    pub positions: Vec<Position>,
}

pub struct Vector<'a> {
    /// These are distinct, and in order.
    pub words: Vec<Word<'a>>,
}

impl<'a> Vector<'a> {
    /// Makes a vector from lexemes and positions in any order, and with repeats.
    pub fn new(words: impl IntoIterator<Item = (Cow<'a, str>, Vec<Position>)>) -> Vector<'a> {
        let mut words: Vec<_> =
            words.into_iter().map(|(lexeme, positions)| Word { lexeme, positions }).collect();
        words.sort_by(|a, b| {
            checkpoint();
            a.lexeme.cmp(&b.lexeme)
        });
        words.dedup_by(|later, kept| {
            let is_repeat = later.lexeme == kept.lexeme;
            if is_repeat {
                kept.positions.append(&mut later.positions);
            }
            is_repeat
        });
        for Word { positions, .. } in &mut words {
            positions.sort_by_key(|it| (it.place, Reverse(it.weight)));
            positions.dedup_by_key(|it| it.place);
            positions.truncate(MAX_POSITIONS);
        }
        Vector { words }
    }

    pub fn parse(text: &'a str) -> Result<Vector<'a>> {
        Vector::parse_only(text, |_| true)
    }

    /// Reads only the `wanted` lexemes. The positions of the others are not checked.
    pub fn parse_only(text: &'a str, wanted: impl Fn(&str) -> bool) -> Result<Vector<'a>> {
        let (mut reader, mut words) = (Reader::new(Type::TsVector, text), Vec::new());
        while reader.has_more() {
            let (lexeme, has_positions) = (reader.lexeme()?, reader.take(':'));
            if wanted(&lexeme) {
                words.push((
                    lexeme,
                    if has_positions { read_positions(&mut reader)? } else { Vec::new() },
                ));
            } else if has_positions {
                reader.rest = reader.rest.trim_start_matches(|c| c != ' ');
            }
        }
        Ok(Vector::new(words))
    }

    pub fn to_value(&self) -> Result<Value> {
        check_lexemes(&Type::TsVector, self.words.iter().map(|word| &*word.lexeme))?;
        let mut out = String::new();
        for Word { lexeme, positions } in &self.words {
            out.extend((!out.is_empty()).then_some(' '));
            write_lexeme(&mut out, lexeme);
            for (at, position) in positions.iter().enumerate() {
                out.push(if at == 0 { ':' } else { ',' });
                out.push_str(itoa::Buffer::new().format(position.place));
                out.extend((position.weight > 0).then(|| position.letter()));
            }
            crate::value::check_size(out.len())?;
        }
        Ok(Value::text(out))
    }

    /// Appends a document, whose positions then follow this one's.
    pub fn followed_by(self, mut other: Vector<'a>) -> Vector<'a> {
        let last =
            self.words.iter().flat_map(|it| &it.positions).map(|it| it.place).max().unwrap_or(0);
        for position in other.words.iter_mut().flat_map(|it| &mut it.positions) {
            *position = Position::new((position.place + last).into(), position.weight);
        }
        Vector::new(self.words.into_iter().chain(other.words).map(|it| (it.lexeme, it.positions)))
    }

    /// Returns the words that an operand names, whatever their weights.
    pub(super) fn find(&self, operand: &Operand) -> &[Word<'a>] {
        let from = &self.words[self.words.partition_point(|it| *it.lexeme < *operand.lexeme)..];
        &from[..from.partition_point(|it| operand.names(&it.lexeme))]
    }
}

fn read_positions(reader: &mut Reader<'_>) -> Result<Vec<Position>> {
    let mut positions = Vec::new();
    while positions.is_empty() || reader.take(',') {
        checkpoint();
        let place = reader.number().ok_or_else(|| reader.bad_syntax())?;
        if place == 0 {
            bail!(SYNTAX_ERROR, "wrong position info in tsvector: positions count from 1");
        }
        let weight = reader.take_as(|c| weight_named(if c == '*' { 'A' } else { c }));
        positions.push(Position::new(place, weight.unwrap_or(0)));
    }
    if reader.rest.starts_with(|c: char| !c.is_whitespace()) {
        return Err(reader.bad_syntax());
    }
    Ok(positions)
}

/// Makes a `tsvector` from one text after another.
pub struct VectorBuilder {
    config: Config,
    words: FxHashMap<String, Vec<Position>>,
    last_place: u32,
}

impl VectorBuilder {
    pub fn new(config: Config) -> VectorBuilder {
        VectorBuilder { config, words: FxHashMap::default(), last_place: 0 }
    }

    /// Returns whether the text had any lexeme.
    pub fn add(&mut self, text: &str) -> bool {
        let mut has_any = false;
        for lexeme in self.config.lexemes(text) {
            self.last_place = self.last_place.saturating_add(1);
            let Some(lexeme) = lexeme else { continue };
            has_any = true;
            let positions = self.words.entry(lexeme).or_default();
            if positions.len() < MAX_POSITIONS - 1 {
                positions.push(Position::new(self.last_place, 0));
            }
        }
        has_any
    }

    /// Adds a text and then a gap, so that no phrase runs on into the next.
    pub(crate) fn add_apart(&mut self, text: &str) {
        if self.add(text) {
            self.last_place = self.last_place.saturating_add(1);
        }
    }

    pub fn finish(self) -> Result<Value> {
        check_lexemes(&Type::TsVector, self.words.keys().map(String::as_str))?;
        Vector::new(self.words.into_iter().map(|(lexeme, positions)| (lexeme.into(), positions)))
            .to_value()
    }
}
