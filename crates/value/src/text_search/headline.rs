//! `ts_headline`: an excerpt of a document, with the query's words marked.

use std::cmp::Reverse;
use std::ops::Range;

use super::config::{Config, has_position};
use super::query::Query;
use super::tokens::{Kind, Token, Tokens};
use crate::interrupt::checkpoint;
use crate::value::check_size;
use crate::wire::bad_syntax;
use crate::{Result, Type, bail, error};

/// The options of a call.
pub struct Headline {
    start_mark: String,
    stop_mark: String,
    delimiter: String,
    min_words: usize,
    max_words: usize,
    /// An excerpt should not end with a word of so few bytes.
    short_word: usize,
    max_fragments: usize,
    shows_all: bool,
}

/// Takes one `name=value` off a list that commas or spaces separate. The value may be in either kind of quotes.
fn take_option<'a>(list: &mut &'a str) -> Option<(&'a str, String)> {
    let is_separator = |c: char| c == ',' || c.is_whitespace();
    let (name, rest) = list.split_once('=')?;
    let (mut rest, mut value) = (rest.trim_start(), String::new());
    match rest.chars().next()? {
        quote @ ('"' | '\'') => {
            while let Some(inside) = rest.strip_prefix(quote) {
                let (piece, after) = inside.split_once(quote)?;
                value += piece;
                value.extend(after.starts_with(quote).then_some(quote));
                rest = after;
            }
        }
        _ => {
            let (bare, after) = rest.split_once(is_separator).unwrap_or((rest, ""));
            (value, rest) = (bare.into(), after);
        }
    }
    *list = rest.trim_start_matches(is_separator);
    Some((name.trim_matches(is_separator), value))
}

impl Headline {
    pub fn with_options(options: &str) -> Result<Headline> {
        let [mut start_mark, mut stop_mark, mut delimiter] =
            ["<b>", "</b>", " ... "].map(String::from);
        let (mut min_words, mut max_words, mut short_word, mut max_fragments) = (15, 35, 3, 0);
        let (mut rest, mut shows_all) = (options.trim(), false);
        while !rest.is_empty() {
            checkpoint();
            let (name, value) = take_option(&mut rest).ok_or_else(|| {
                error!(SYNTAX_ERROR, "invalid parameter list format: \"{options}\"")
            })?;
            let number = || value.parse::<i32>().map_err(|_| bad_syntax(Type::Int4, &value));
            match &*name.to_ascii_lowercase() {
                "minwords" => min_words = number()?,
                "maxwords" => max_words = number()?,
                "shortword" => short_word = number()?,
                "maxfragments" => max_fragments = number()?,
                "startsel" => start_mark = value,
                "stopsel" => stop_mark = value,
                "fragmentdelimiter" => delimiter = value,
                "highlightall" => {
                    shows_all = matches!(
                        &*value.to_ascii_lowercase(),
                        "1" | "on" | "true" | "t" | "y" | "yes"
                    )
                }
                _ => bail!(INVALID_PARAMETER_VALUE, "unrecognized headline parameter: \"{name}\""),
            }
        }
        let faults = [
            (min_words >= max_words, "MinWords should be less than MaxWords"),
            (min_words <= 0, "MinWords should be positive"),
            (short_word < 0, "ShortWord should be >= 0"),
            (max_fragments < 0, "MaxFragments should be >= 0"),
        ];
        if let Some((_, fault)) = faults.iter().find(|(is_found, _)| *is_found && !shows_all) {
            bail!(INVALID_PARAMETER_VALUE, "{fault}");
        }
        let [min_words, max_words, short_word, max_fragments] =
            [min_words, max_words, short_word, max_fragments].map(|it| it.max(0) as usize);
        Ok(Headline {
            start_mark,
            stop_mark,
            delimiter,
            min_words,
            max_words,
            short_word,
            max_fragments,
            shows_all,
        })
    }

    pub fn of(&self, config: Config, text: &str, query: &Query) -> Result<String> {
        let document = Document::new(self, config, text, query);
        let mut excerpts = match self.max_fragments {
            _ if self.shows_all => Vec::from_iter(Some(0..document.pieces.len())),
            0 => Vec::from_iter(document.best_excerpt()),
            _ => document.best_fragments(),
        };
        if excerpts.is_empty() {
            excerpts.push(0..document.end_after(0, self.min_words));
        }
        let mut out = String::new();
        for (number, excerpt) in excerpts.iter().enumerate() {
            if number > 0 && excerpts[number - 1].end < excerpt.start {
                out += &self.delimiter;
            }
            for Piece { token, found, .. } in &document.pieces[excerpt.clone()] {
                checkpoint();
                match token.kind {
                    kind if kind.has_parts() => {}
                    Kind::Tag if !self.shows_all => out.push(' '),
                    _ if found.is_some() => {
                        out.extend([&*self.start_mark, token.text, &*self.stop_mark])
                    }
                    _ => out += token.text,
                }
                check_size(out.len())?;
            }
        }
        Ok(out)
    }
}

struct Piece<'a> {
    token: Token<'a>,
    /// Its lexeme and its place, if the query names it.
    found: Option<(String, u32)>,
}

struct Document<'a> {
    options: &'a Headline,
    query: &'a Query,
    pieces: Vec<Piece<'a>>,
    /// How many words come before each piece, and before the end.
    words_before: Vec<usize>,
    /// The pieces that the query names.
    hits: Vec<usize>,
}

impl<'a> Document<'a> {
    fn new(options: &'a Headline, config: Config, text: &'a str, query: &'a Query) -> Self {
        let (mut pieces, mut words_before, mut hits) = (Vec::new(), vec![0], Vec::new());
        let (mut place, mut words) = (0, 0);
        for token in Tokens::new(text) {
            place += u32::from(has_position(&token));
            words += usize::from(
                !token.kind.has_parts() && !matches!(token.kind, Kind::Blank | Kind::Tag),
            );
            let lexeme = Some(token).filter(has_position).and_then(|token| config.lexeme(token));
            let lexeme = lexeme.filter(|lexeme| query.operands().any(|it| it.names(lexeme)));
            hits.extend(lexeme.is_some().then_some(pieces.len()));
            pieces.push(Piece { token, found: lexeme.map(|lexeme| (lexeme, place)) });
            words_before.push(words);
        }
        Document { options, query, pieces, words_before, hits }
    }

    fn words(&self, range: Range<usize>) -> usize {
        self.words_before[range.end] - self.words_before[range.start]
    }

    fn hits_in(&self, range: &Range<usize>) -> &[usize] {
        let [from, to] =
            [range.start, range.end].map(|end| self.hits.partition_point(|&at| at < end));
        &self.hits[from..to]
    }

    /// Returns where so many words from `start` end, or where the document does.
    fn end_after(&self, start: usize, words: usize) -> usize {
        let total = self.words_before[start] + words;
        self.words_before.partition_point(|&it| it < total).clamp(start, self.pieces.len())
    }

    /// Returns where so many words before `end` start, or where the document does.
    fn start_before(&self, end: usize, words: usize) -> usize {
        let total = self.words_before[end].checked_sub(words);
        total.map_or(0, |total| (self.words_before.partition_point(|&it| it <= total) - 1).min(end))
    }

    /// Whether an excerpt may begin or end with this piece.
    fn is_good_edge(&self, at: usize) -> bool {
        use Kind::*;
        let Piece { token: Token { kind, text }, found } = &self.pieces[at];
        let is_number = matches!(kind, Scientific | Version | Decimal | Signed | Unsigned);
        let is_word =
            self.words(at..at + 1) == 1 && !is_number && !matches!(kind, Protocol | Entity);
        found.is_some() || is_word && text.len() > self.options.short_word
    }

    /// Returns, for each hit, the shortest stretch from it that matches the query, unless that is very long.
    fn covers(&self) -> impl Iterator<Item = Range<usize>> {
        let longest = (self.options.max_words * 10)
            .max(100)
            .saturating_mul(self.options.max_fragments.max(1));
        self.hits.iter().filter_map(move |&first| {
            let near = self.hits_in(&(first..first.saturating_add(longest)));
            let holds = |last: usize| {
                let found =
                    || near[..=last].iter().filter_map(|&at| self.pieces[at].found.as_ref());
                self.query.holds(|operand| {
                    Some(found().filter(|it| operand.names(&it.0)).map(|it| it.1).collect())
                })
            };
            Some(first..near[self.query.shortest(near.len(), holds)?] + 1)
        })
    }

    /// Prefers an excerpt with a whole cover, then one with more hits, then one that ends well.
    fn best_excerpt(&self) -> Option<Range<usize>> {
        let scored = self.covers().map(|cover| {
            let excerpt = self.excerpt_around(cover.clone());
            let score = (
                excerpt.end >= cover.end,
                self.hits_in(&excerpt).len(),
                self.is_good_edge(excerpt.end - 1),
            );
            (Reverse(score), excerpt)
        });
        scored.min_by_key(|(score, _)| *score).map(|(_, excerpt)| excerpt)
    }

    fn excerpt_around(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        let Headline { min_words, max_words, .. } = *self.options;
        let (least, most) = (self.end_after(start, min_words), self.end_after(start, max_words));
        if self.words(start..end) >= max_words {
            // If no end is good, PostgreSQL keeps all that precedes the first word beyond the minimum.
            let beyond = self.end_after(start, min_words + 1);
            let good = (beyond..=most).rfind(|end| self.is_good_edge(end - 1));
            return start..good.unwrap_or(beyond - 1);
        }
        let end = (least.max(end)..most).find(|end| self.is_good_edge(end - 1)).unwrap_or(most);
        if self.words(start..end) >= min_words {
            return start..end;
        }
        let (earliest, latest) =
            (self.start_before(end, max_words), self.start_before(end, min_words));
        (earliest..=latest).rfind(|&start| self.is_good_edge(start)).unwrap_or(earliest)..end
    }

    /// Cuts the covers to size, takes those with the most hits in the fewest words, and adds words around each.
    fn best_fragments(&self) -> Vec<Range<usize>> {
        let Headline { max_words, max_fragments, .. } = *self.options;
        let mut fragments = Vec::new();
        for mut cover in self.covers() {
            while let Some(&first) = self.hits_in(&cover).first() {
                let fitting =
                    self.hits_in(&(first..self.end_after(first, max_words).min(cover.end)));
                cover.start = fitting.last().unwrap_or(&first) + 1;
                fragments.push(first..cover.start);
            }
        }
        fragments
            .sort_by_cached_key(|it| (Reverse(self.hits_in(it).len()), self.words(it.clone())));
        let mut chosen: Vec<Range<usize>> = Vec::new();
        for Range { start, end } in fragments {
            checkpoint();
            let at = chosen.partition_point(|other| other.end <= start);
            let floor = chosen[..at].last().map_or(0, |it| it.end);
            let ceiling = chosen.get(at).map_or(self.pieces.len(), |it| it.start);
            if chosen.len() < max_fragments && end <= ceiling {
                let spare = |start| max_words.saturating_sub(self.words(start..end));
                let earliest = self.start_before(start, spare(start) / 2).max(floor);
                let start = (earliest..start).find(|&it| self.is_good_edge(it)).unwrap_or(start);
                let latest = self.end_after(end, spare(start)).min(ceiling);
                chosen.insert(
                    at,
                    start..(end..=latest).rfind(|it| self.is_good_edge(it - 1)).unwrap_or(end),
                );
            }
        }
        chosen
    }
}
