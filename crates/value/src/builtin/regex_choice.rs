//! Which of the possible matches a regular expression takes, and how its groups divide it.
//!
//! `regex-automata` chooses as Perl does, by the order of alternatives. PostgreSQL chooses by length:
//! the whole pattern, and then each part from the left, takes as much or as little as it can while
//! the rest still matches (its manual, 9.7.3.5). So the library is only asked what can match.

use std::cell::OnceCell;
use std::iter::Peekable;
use std::ops::Range;

use regex_automata::{Anchored, Input, MatchKind, meta};

use super::regex::{Flags, engine, refused};
use crate::{Result, bail};

/// The most parts that an expression may have. Each part may need an automaton of its own.
const MAX_PARTS: usize = 200;
/// A match cannot be cancelled, and dividing one can take the square of its length.
const MAX_STEPS: usize = 1 << 30;
/// What starting a search costs, in bytes searched.
const STEPS_PER_SEARCH: usize = 16;

/// Atoms are in the library's syntax.
pub(super) enum Token {
    Atom(String),
    Open { captures: bool },
    Close,
    Or,
    Repeat(Repeat),
}

#[derive(Clone, Copy)]
pub(super) struct Repeat {
    pub min: u32,
    pub max: Option<u32>,
    /// Whether the repetition takes the most or the least. It is `None` for `{n}`, which keeps the
    /// greed of its atom.
    pub greed: Option<Greed>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greed {
    Most,
    Least,
}

pub(super) struct Part {
    pattern: String,
    /// Whether the part prefers its longest or its shortest match. It is `None` if all its matches
    /// are equally long.
    greed: Option<Greed>,
    /// Whether both kinds of greed occur in it.
    is_mixed: bool,
    captures: bool,
    shape: Shape,
    longest: OnceCell<meta::Regex>,
}

enum Shape {
    Opaque,
    Group(usize, Box<Part>),
    Either(Vec<Part>),
    Sequence(Box<[Part; 2]>),
    /// An atom that may occur any number of times, or if not `many`, at most once.
    Optional {
        atom: Box<Part>,
        many: bool,
    },
    /// A group that is repeated `{0,n}` times.
    Counted,
}

impl Part {
    fn opaque(pattern: String, greed: Option<Greed>) -> Part {
        let shape = Shape::Opaque;
        let longest = OnceCell::new();
        Part { pattern, greed, is_mixed: false, captures: false, shape, longest }
    }

    fn clashes_with(&self, greed: Option<Greed>) -> bool {
        self.is_mixed || self.greed.zip(greed).is_some_and(|(own, other)| own != other)
    }

    fn then(self, next: Part) -> Part {
        let pattern = format!("{}{}", self.pattern, next.pattern);
        let whole = Part::opaque(pattern, self.greed.or(next.greed));
        let is_mixed = self.is_mixed || next.clashes_with(self.greed);
        let captures = self.captures || next.captures;
        let shape = if captures { Shape::Sequence(Box::new([self, next])) } else { Shape::Opaque };
        Part { is_mixed, captures, shape, ..whole }
    }

    fn repeated(self, Repeat { min, max, greed }: Repeat) -> Part {
        let times = |min: u32, max: Option<u32>| {
            let max = max.map(|max| max.to_string()).unwrap_or_default();
            let pattern = format!("(?:{}){{{min},{max}}}", self.pattern);
            Part::opaque(pattern, greed.or(self.greed))
        };
        let whole = Part { is_mixed: self.clashes_with(greed), ..times(min, max) };
        let shape = match (min, max) {
            (_, Some(0)) => return Part::opaque(String::new(), None),
            _ if !self.captures => return whole,
            // Groups keep what the last round matched.
            (1.., _) => {
                let earlier = times(min - 1, max.map(|max| max - 1));
                Shape::Sequence(Box::new([earlier, self]))
            }
            (0, None | Some(1)) => Shape::Optional { atom: Box::new(self), many: max.is_none() },
            (0, _) => Shape::Counted,
        };
        Part { captures: true, shape, ..whole }
    }
}

/// Gives the whole pattern and its number of groups. The library must have accepted it, which
/// bounds its depth.
pub(super) fn parse(tokens: Vec<Token>) -> Result<(Part, usize)> {
    let mut parser = Parser { tokens: tokens.into_iter().peekable(), groups: 0, parts: 0 };
    Ok((parser.alternatives()?, parser.groups))
}

struct Parser {
    tokens: Peekable<std::vec::IntoIter<Token>>,
    groups: usize,
    parts: usize,
}

impl Parser {
    /// Takes the closing parenthesis too.
    fn alternatives(&mut self) -> Result<Part> {
        let mut branches = vec![self.branch()?];
        while let Some(Token::Or) = self.tokens.next() {
            branches.push(self.branch()?);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let patterns: Vec<_> = branches.iter().map(|branch| &branch.pattern[..]).collect();
        let whole = Part::opaque(format!("(?:{})", patterns.join("|")), Some(Greed::Most));
        let is_mixed = branches.iter().any(|branch| branch.clashes_with(whole.greed));
        let captures = branches.iter().any(|branch| branch.captures);
        if captures {
            self.count_parts(branches.len())?;
        }
        let shape = if captures { Shape::Either(branches) } else { Shape::Opaque };
        Ok(Part { is_mixed, captures, shape, ..whole })
    }

    /// Parses one branch of an alternation. A run of atoms with no group and no clash of greed is
    /// one part.
    fn branch(&mut self) -> Result<Part> {
        let empty = || Part::opaque(String::new(), None);
        let mut parts = Vec::new();
        let mut run = empty();
        while let Some(atom) = self.atom()? {
            if atom.captures || atom.clashes_with(run.greed) {
                self.count_parts(2)?;
                parts.extend([std::mem::replace(&mut run, empty()), atom]);
            } else {
                run.pattern.push_str(&atom.pattern);
                run.greed = run.greed.or(atom.greed);
            }
        }
        let parts =
            parts.into_iter().chain([run]).filter(|it| it.captures || !it.pattern.is_empty());
        Ok(parts.rev().reduce(|rest, part| part.then(rest)).unwrap_or_else(empty))
    }

    fn atom(&mut self) -> Result<Option<Part>> {
        let atom = match self.tokens.next_if(|token| !matches!(token, Token::Or | Token::Close)) {
            Some(Token::Atom(pattern)) => Part::opaque(pattern, None),
            Some(Token::Open { captures: false }) => self.alternatives()?,
            Some(Token::Open { captures: true }) => {
                self.groups += 1;
                let number = self.groups;
                let inner = self.alternatives()?;
                let whole = Part::opaque(inner.pattern.clone(), inner.greed);
                let is_mixed = inner.is_mixed;
                let shape = Shape::Group(number, Box::new(inner));
                Part { is_mixed, captures: true, shape, ..whole }
            }
            _ => return Ok(None),
        };
        let repeat = self.tokens.next_if(|token| matches!(token, Token::Repeat(_)));
        let ends_branch = matches!(self.tokens.peek(), None | Some(Token::Or | Token::Close));
        Ok(Some(match repeat {
            // There PostgreSQL drops `{1,1}` and its greed, unless the atom has one of its own.
            Some(Token::Repeat(Repeat { min: 1, max: Some(1), .. }))
                if ends_branch && atom.captures && atom.greed.is_none() =>
            {
                atom
            }
            Some(Token::Repeat(repeat)) => atom.repeated(repeat),
            _ => atom,
        }))
    }

    fn count_parts(&mut self, more: usize) -> Result<()> {
        self.parts += more;
        if self.parts > MAX_PARTS { Err(refused("so many groups")) } else { Ok(()) }
    }
}

/// The choices for one text.
pub(super) struct Chooser<'a> {
    text: &'a str,
    flags: Flags,
    steps: usize,
}

impl<'a> Chooser<'a> {
    pub fn new(text: &'a str, flags: Flags) -> Self {
        Chooser { text, flags, steps: 0 }
    }

    /// Finds the end of the match that starts at `start`.
    pub fn end(&mut self, part: &Part, start: usize) -> Result<Option<usize>> {
        if part.greed != Some(Greed::Least) {
            return self.longest(part, start..self.text.len());
        }
        // Doubling and then halving, so that a short match in a long text costs little.
        let mut none_before = start;
        let mut reach = 1;
        let mut shortest = loop {
            let limit = self.text.len().min(start + reach);
            match self.longest(part, start..limit)? {
                Some(end) => break end,
                None if limit == self.text.len() => return Ok(None),
                None => (none_before, reach) = (limit, reach * 2),
            }
        };
        while none_before < shortest {
            let middle = none_before.midpoint(shortest);
            match self.longest(part, start..middle)? {
                Some(end) => shortest = end,
                None => none_before = middle + 1,
            }
        }
        Ok(Some(shortest))
    }

    /// Sets the groups of a part that matches all of `span`.
    pub fn divide(
        &mut self,
        part: &Part,
        mut span: Range<usize>,
        groups: &mut [Option<&'a str>],
    ) -> Result<()> {
        match &part.shape {
            Shape::Opaque => {}
            Shape::Group(number, inner) => {
                groups[*number] = Some(&self.text[span.clone()]);
                self.divide(inner, span, groups)?;
            }
            Shape::Either(branches) => {
                // The first branch that matches the whole span takes it.
                for branch in branches {
                    if self.fits(branch, span.clone())? {
                        return self.divide(branch, span, groups);
                    }
                }
            }
            Shape::Sequence(both) => {
                let middle = self.split(&both[0], &both[1], span.clone(), span.start)?;
                self.divide(&both[0], span.start..middle, groups)?;
                self.divide(&both[1], middle..span.end, groups)?;
            }
            Shape::Optional { atom, .. } if span.is_empty() => {
                if atom.greed != Some(Greed::Least) && self.fits(atom, span.clone())? {
                    self.divide(atom, span, groups)?;
                }
            }
            Shape::Optional { atom, many } => {
                // Only the last repetition captures, so skip the ones before it.
                while *many
                    && let middle = self.split(atom, part, span.clone(), span.start + 1)?
                    && middle < span.end
                {
                    span.start = middle;
                }
                self.divide(atom, span, groups)?;
            }
            Shape::Counted => return Err(refused("a group that is repeated {0,n} times")),
        }
        Ok(())
    }

    /// Finds where `left` ends and `right` begins, from `earliest` on, given that together they
    /// match `span`.
    fn split(
        &mut self,
        left: &Part,
        right: &Part,
        span: Range<usize>,
        earliest: usize,
    ) -> Result<usize> {
        let is_lazy = left.greed == Some(Greed::Least);
        let latest = if is_lazy { Some(span.end) } else { self.longest(left, span.clone())? };
        let latest = latest.unwrap_or(span.end);
        let mut places = earliest..=latest;
        while left.greed.is_some()
            && let Some(middle) = if is_lazy { places.next() } else { places.next_back() }
        {
            if self.text.is_char_boundary(middle)
                && self.fits(right, middle..span.end)?
                && self.fits(left, span.start..middle)?
            {
                return Ok(middle);
            }
        }
        Ok(latest)
    }

    fn fits(&mut self, part: &Part, span: Range<usize>) -> Result<bool> {
        Ok(self.longest(part, span.clone())? == Some(span.end))
    }

    /// Returns the end of the longest match that starts where `span` does, and lies within it.
    fn longest(&mut self, part: &Part, span: Range<usize>) -> Result<Option<usize>> {
        crate::interrupt::checkpoint();
        let regex = match part.longest.get() {
            Some(regex) => regex,
            None => {
                let regex = engine(&part.pattern, self.flags, MatchKind::All)?;
                part.longest.get_or_init(|| regex)
            }
        };
        let input = Input::new(self.text).range(span.clone()).anchored(Anchored::Yes);
        let end = regex.search_half(&input).map(|found| found.offset());
        // How far a search went beyond its match is not known, so this is an estimate.
        self.steps += STEPS_PER_SEARCH + end.map_or(span.len() >> 10, |end| end - span.start);
        if self.steps > MAX_STEPS {
            bail!(PROGRAM_LIMIT_EXCEEDED, "this regular expression takes too long to match");
        }
        Ok(end)
    }
}
