//! The operator classes of GIN indexes: the terms under which a value is entered, and those that an
//! operator looks for.
//!
//! A search may find rows that do not match, since each is tested again. It must never miss one that does.
//! The bytes of terms are stored, so they are part of the format.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::interrupt::checkpoint;
use crate::key::{self, Order};
use crate::text_search::{Node, Operator, Query, Vector};
use crate::{Jsonb, Result, Type, Value, trigram};

/// Beyond this many bytes a term has a hash in place of the rest, so that any value can be indexed.
const MAX_PLAIN_BYTES: usize = 96;

/// One column of a key. It holds the position of the index's key, a tag, and the tag's bytes.
pub type Term = Vec<u8>;

#[derive(Clone, Copy)]
#[repr(u8)]
enum Tag {
    /// An array's element.
    Element = b'e',
    /// An array without elements, which every array contains.
    EmptyArray = b'0',
    /// A string for which `?` is true of a document.
    Key = b'k',
    /// A hash of the keys that lead to a scalar in a document, and then the scalar.
    Scalar = b's',
    Lexeme = b'l',
    Trigram = b't',
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Array,
    Jsonb,
    /// It lacks the terms of [`Class::Jsonb`] that serve `?`, `?|` and `?&`.
    JsonbPath,
    TsVector,
    /// That of the extension `pg_trgm`. It is no type's default.
    Trigram,
}

/// What a condition asks of an indexed value, as an operator that has the value on its left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    Contains,
    ContainedBy,
    Overlaps,
    Equals,
    HasKey,
    HasAnyKey,
    HasAllKeys,
    Matches,
    Like,
    Ilike,
}

/// The rows that may pass a condition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Search {
    /// No term rules a row out. This is never a part of another search.
    EveryRow,
    Term(Term),
    /// Any term that begins with these bytes.
    Prefix(Vec<u8>),
    All(Vec<Search>),
    Any(Vec<Search>),
}

impl Search {
    pub const NO_ROW: Search = Search::Any(Vec::new());

    pub fn all(parts: impl IntoIterator<Item = Search>) -> Search {
        let parts: Vec<_> = parts.into_iter().filter(|part| *part != Search::EveryRow).collect();
        if parts.is_empty() { Search::EveryRow } else { Search::joined(parts, Search::All) }
    }

    pub fn any(parts: impl IntoIterator<Item = Search>) -> Search {
        let parts: Vec<_> = parts.into_iter().collect();
        match parts.contains(&Search::EveryRow) {
            true => Search::EveryRow,
            false => Search::joined(parts, Search::Any),
        }
    }

    fn joined(mut parts: Vec<Search>, join: fn(Vec<Search>) -> Search) -> Search {
        sort_distinct(&mut parts);
        if parts.len() == 1 { parts.remove(0) } else { join(parts) }
    }
}

/// Sorts a list and removes its repeats, in a way that a cancel can end.
pub fn sort_distinct<T: Ord>(items: &mut Vec<T>) {
    items.sort_unstable_by(|a, b| {
        checkpoint();
        a.cmp(b)
    });
    items.dedup();
}

impl Strategy {
    pub fn operator(self) -> &'static str {
        match self {
            Strategy::Contains => "@>",
            Strategy::ContainedBy => "<@",
            Strategy::Overlaps => "&&",
            Strategy::Equals => "=",
            Strategy::HasKey => "?",
            Strategy::HasAnyKey => "?|",
            Strategy::HasAllKeys => "?&",
            Strategy::Matches => "@@",
            Strategy::Like => "~~",
            Strategy::Ilike => "~~*",
        }
    }

    /// Returns the operator that asks the same with the indexed value on its right, if there is one.
    pub fn commuted_operator(self) -> Option<&'static str> {
        match self {
            Strategy::Contains => Some("<@"),
            Strategy::ContainedBy => Some("@>"),
            Strategy::HasKey | Strategy::HasAnyKey | Strategy::HasAllKeys => None,
            Strategy::Like | Strategy::Ilike => None,
            symmetric => Some(symmetric.operator()),
        }
    }
}

impl Class {
    pub const ALL: [Class; 5] =
        [Class::Array, Class::Jsonb, Class::JsonbPath, Class::TsVector, Class::Trigram];

    pub fn name(self) -> &'static str {
        match self {
            Class::Array => "array_ops",
            Class::Jsonb => "jsonb_ops",
            Class::JsonbPath => "jsonb_path_ops",
            Class::TsVector => "tsvector_ops",
            Class::Trigram => "gin_trgm_ops",
        }
    }

    pub fn input_type(self) -> Type {
        match self {
            Class::Array => Type::AnyArray,
            Class::Jsonb | Class::JsonbPath => Type::Jsonb,
            Class::TsVector => Type::TsVector,
            Class::Trigram => Type::Text,
        }
    }

    pub fn accepts(self, ty: &Type) -> bool {
        let ty = ty.base();
        match self {
            Class::Array => ty.element().is_some(),
            Class::Trigram => matches!(ty, Type::Text | Type::Varchar),
            _ => self.input_type() == *ty,
        }
    }

    pub fn is_default(self) -> bool {
        !matches!(self, Class::JsonbPath | Class::Trigram)
    }

    pub fn named(name: &str) -> Option<Class> {
        Class::ALL.into_iter().find(|class| class.name() == name)
    }

    pub fn default_for(ty: &Type) -> Option<Class> {
        Class::ALL.into_iter().find(|class| class.is_default() && class.accepts(ty))
    }

    pub fn strategies(self) -> &'static [Strategy] {
        use Strategy::*;
        match self {
            Class::Array => &[Contains, ContainedBy, Overlaps, Equals],
            Class::Jsonb => &[Contains, HasKey, HasAnyKey, HasAllKeys],
            Class::JsonbPath => &[Contains],
            Class::TsVector => &[Matches],
            Class::Trigram => &[Like, Ilike, Equals],
        }
    }
}

/// One key of a GIN index.
#[derive(Clone, Copy, Debug)]
pub struct Key {
    pub position: u8,
    pub class: Class,
}

impl Key {
    /// Adds a value's terms to `out`, perhaps with repeats. A null has none.
    pub fn add_terms(self, value: &Value, out: &mut Vec<Term>) -> Result<()> {
        match value {
            Value::Null => {}
            Value::Array(array) if array.items().is_empty() => {
                out.push(self.term(Tag::EmptyArray, &[]))
            }
            Value::Array(array) => out.extend(array.items().iter().map(|it| self.element(it))),
            Value::Jsonb(json) => self.add_document(json, out),
            Value::Text(text) if self.class == Class::Trigram => {
                out.extend(trigram::of_text(text).into_iter().map(|it| self.trigram(it)))
            }
            Value::Text(vector) => {
                let words = Vector::parse(vector)?.words;
                out.extend(words.iter().map(|word| self.term(Tag::Lexeme, word.lexeme.as_bytes())));
            }
            _ => return Err(value.mistyped()),
        }
        Ok(())
    }

    /// Returns where to look for the values that a strategy relates to `operand`.
    pub fn search(self, strategy: Strategy, operand: &Value) -> Result<Search> {
        let items = operand.as_array().map_or(&[][..], |array| array.items());
        let elements = items.iter().map(|item| Search::Term(self.element(item)));
        let empty = || Search::Term(self.term(Tag::EmptyArray, &[]));
        let key = |name: &str| Search::Term(self.term(Tag::Key, name.as_bytes()));
        let keys = items.iter().filter_map(Value::as_str).map(key);
        Ok(match (strategy, operand) {
            (_, Value::Null) => Search::NO_ROW,
            (Strategy::Contains, Value::Jsonb(json)) => {
                let mut terms = Vec::new();
                self.add_scalars(json, 0, &mut terms);
                // A key is in far more rows than any of its values, so it helps only where there is none.
                if terms.is_empty() {
                    self.add_document(json, &mut terms);
                }
                Search::all(terms.into_iter().map(Search::Term))
            }
            (Strategy::Equals, Value::Array(_)) if items.is_empty() => empty(),
            (Strategy::Contains | Strategy::Equals, Value::Array(_)) => Search::all(elements),
            (Strategy::ContainedBy, Value::Array(_)) => Search::any(elements.chain([empty()])),
            (Strategy::Overlaps, Value::Array(_)) => Search::any(elements),
            (Strategy::HasKey, Value::Text(name)) => key(name),
            (Strategy::HasAnyKey, Value::Array(_)) => Search::any(keys),
            (Strategy::HasAllKeys, Value::Array(_)) => Search::all(keys),
            (Strategy::Matches, Value::Text(query)) => {
                self.search_text(&Query::parse(query, None)?)
            }
            (Strategy::Like | Strategy::Ilike | Strategy::Equals, Value::Text(text)) => {
                let read = if strategy == Strategy::Equals {
                    trigram::of_text
                } else {
                    trigram::of_pattern
                };
                Search::all(read(text).into_iter().map(|it| Search::Term(self.trigram(it))))
            }
            _ => return Err(operand.mistyped()),
        })
    }

    fn search_text(self, query: &Query) -> Search {
        /// A search is walked by recursion, so a part that is nested deeper than this rules no row out.
        const MAX_DEPTH: usize = 16;
        let search =
            query.fold(|node: Node<'_, (Search, usize)>| match node {
                Node::Operand(operand) if operand.is_prefix => {
                    let lexeme = operand.lexeme.as_bytes();
                    // The next byte must be one of text and not of a hash, since a scan ends before 0xff.
                    let mut prefix =
                        self.term(Tag::Lexeme, &lexeme[..lexeme.len().min(MAX_PLAIN_BYTES - 1)]);
                    prefix.pop();
                    (Search::Prefix(prefix), 0)
                }
                Node::Operand(operand) => {
                    (Search::Term(self.term(Tag::Lexeme, operand.lexeme.as_bytes())), 0)
                }
                Node::Not(_) => (Search::EveryRow, 0),
                Node::Join(operator, (Search::EveryRow, _), other)
                | Node::Join(operator, other, (Search::EveryRow, _)) => {
                    if operator == Operator::Or { (Search::EveryRow, 0) } else { other }
                }
                Node::Join(operator, left, right) => {
                    let is_union = operator == Operator::Or;
                    let [(mut parts, left), (more, right)] =
                        [left, right].map(|(side, depth)| match (side, is_union) {
                            (Search::Any(parts), true) | (Search::All(parts), false) => {
                                (parts, depth)
                            }
                            (other, _) => (vec![other], depth + 1),
                        });
                    parts.extend(more);
                    match left.max(right) {
                        depth if depth > MAX_DEPTH => (Search::EveryRow, 0),
                        depth => {
                            (if is_union { Search::Any(parts) } else { Search::All(parts) }, depth)
                        }
                    }
                }
            });
        search.map_or(Search::NO_ROW, |(search, _)| search)
    }

    fn add_document(self, json: &Jsonb, out: &mut Vec<Term>) {
        self.add_scalars(json, 0, out);
        let key = |name: &str| self.term(Tag::Key, name.as_bytes());
        let string = |it: &Jsonb| if let Jsonb::String(text) = it { Some(key(text)) } else { None };
        match json {
            _ if self.class == Class::JsonbPath => {}
            Jsonb::Object(pairs) => out.extend(pairs.iter().map(|(name, _)| key(name))),
            Jsonb::Array(items) => out.extend(items.iter().filter_map(string)),
            scalar => out.extend(string(scalar)),
        }
    }

    /// An array adds nothing to the path, since at the top it may contain a bare scalar.
    fn add_scalars(self, json: &Jsonb, path: u64, out: &mut Vec<Term>) {
        match json {
            Jsonb::Object(pairs) => {
                for (name, value) in pairs {
                    self.add_scalars(value, xxh3_64_with_seed(name.as_bytes(), path), out);
                }
            }
            Jsonb::Array(items) => {
                for item in items {
                    self.add_scalars(item, path, out);
                }
            }
            scalar => {
                let mut bytes = (path as u32).to_be_bytes().to_vec();
                key::put_json(&mut bytes, scalar);
                out.push(self.term(Tag::Scalar, &bytes));
            }
        }
    }

    fn trigram(self, letters: [char; 3]) -> Term {
        self.term(Tag::Trigram, String::from_iter(letters).as_bytes())
    }

    fn element(self, item: &Value) -> Term {
        let mut bytes = Vec::new();
        key::encode(&mut bytes, item, Order::ASC);
        self.term(Tag::Element, &bytes)
    }

    fn term(self, tag: Tag, bytes: &[u8]) -> Term {
        checkpoint();
        let plain = &bytes[..bytes.len().min(MAX_PLAIN_BYTES)];
        // Keys spend two bytes on a 0 or a 1.
        let mut whole = [&[self.position + 2, tag as u8], plain].concat();
        if plain.len() < bytes.len() {
            whole.extend(xxh3_64(bytes).to_be_bytes());
        }
        let mut term = Vec::with_capacity(whole.len() + 4);
        key::put_string(&mut term, &whole);
        term
    }
}
