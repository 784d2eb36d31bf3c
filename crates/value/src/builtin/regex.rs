//! PostgreSQL's regular expressions, translated for `regex-automata`, which runs in linear time
//! whatever the pattern. What it cannot do (back references, look-around) is refused.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::rc::Rc;
use std::str::Chars;
use std::sync::Arc;

use regex_automata::util::syntax;
use regex_automata::{Input, MatchKind, meta};

use super::regex_choice::{self, Chooser, Greed, Part, Repeat, Token};
use crate::interrupt::{checkpoint, in_background_unpausable};
use crate::{Result, SqlError, bail, error};

const CACHED_PER_THREAD: usize = 32;
const MAX_COMPILED_BYTES: usize = 1 << 20;
const BYTES_PER_STATE: usize = 64;
/// A search cannot be interrupted, so one that may take this many steps runs on another thread.
const BACKGROUND_STEPS: usize = 16 << 20;
const SEARCH_STACK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Flags {
    pub global: bool,
    ignore_case: bool,
    by_line: bool,
    literal: bool,
}

impl Flags {
    pub fn parse(letters: &str) -> Result<Flags> {
        let mut flags = Flags::default();
        for letter in letters.chars() {
            match letter {
                'g' => flags.global = true,
                'i' | 'c' => flags.ignore_case = letter == 'i',
                'n' | 'm' | 's' => flags.by_line = letter != 's',
                'q' => flags.literal = true,
                't' => {}
                'b' | 'e' | 'p' | 'w' | 'x' => {
                    return Err(refused(&format!("option \"{letter}\"")));
                }
                _ => bail!(
                    INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"{letter}\""
                ),
            }
        }
        Ok(flags)
    }
}

pub(super) fn compile(pattern: &str, flags: Flags) -> Result<Rc<Regex>> {
    thread_local! {
        static CACHE: RefCell<VecDeque<(String, Flags, Rc<Regex>)>> = RefCell::default();
    }
    CACHE.with_borrow_mut(|cache| {
        if let Some((.., regex)) = cache.iter().find(|entry| entry.0 == pattern && entry.1 == flags)
        {
            return Ok(regex.clone());
        }
        let regex = Rc::new(build(pattern, flags)?);
        cache.truncate(CACHED_PER_THREAD - 1);
        cache.push_front((pattern.into(), flags, regex.clone()));
        Ok(regex)
    })
}

fn build(mut pattern: &str, mut flags: Flags) -> Result<Regex> {
    if let Some(rest) = pattern.strip_prefix("(?i)") {
        pattern = rest;
        flags.ignore_case = true;
    }
    let input = pattern.chars().peekable();
    let out = String::new();
    let tokens = Vec::new();
    let mut translator = Translator { input, out, tokens, flags };
    translator.run()?;
    let leftmost = engine(&translator.out, flags, MatchKind::LeftmostFirst)?;
    let size = leftmost.memory_usage() / BYTES_PER_STATE;
    Ok(Regex { leftmost, size, flags, whole: regex_choice::parse(translator.tokens) })
}

pub(super) fn engine(translated: &str, flags: Flags, kind: MatchKind) -> Result<meta::Regex> {
    let syntax =
        syntax::Config::new().multi_line(flags.by_line).dot_matches_new_line(!flags.by_line);
    let config = meta::Config::new().match_kind(kind).nfa_size_limit(Some(MAX_COMPILED_BYTES));
    meta::Builder::new().configure(config).syntax(syntax).build(translated).map_err(|_| invalid())
}

pub(super) struct Regex {
    /// Says whether there is a match, and where the first one starts.
    leftmost: meta::Regex,
    /// Roughly its number of states, which at worst are all visited for each byte.
    size: usize,
    flags: Flags,
    /// The whole expression as a tree of parts, with its number of groups.
    whole: Result<(Part, usize)>,
}

pub(super) struct Match<'a> {
    pub range: Range<usize>,
    /// The whole match, then each group if they were asked for.
    pub groups: Vec<Option<&'a str>>,
}

impl Regex {
    pub fn is_match(&self, text: &str) -> bool {
        if text.len().saturating_mul(self.size) < BACKGROUND_STEPS {
            return self.leftmost.is_match(text);
        }
        let regex = self.leftmost.clone();
        let text = Arc::<str>::from(text);
        in_background_unpausable(SEARCH_STACK_BYTES, move || regex.is_match(&*text))
    }

    /// Finds where the first match starts.
    fn first_start(&self, text: &str) -> Option<usize> {
        if text.len().saturating_mul(self.size) < BACKGROUND_STEPS {
            return self.leftmost.find(text).map(|found| found.start());
        }
        let regex = self.leftmost.clone();
        let text = Arc::<str>::from(text);
        in_background_unpausable(SEARCH_STACK_BYTES, move || {
            regex.find(&*text).map(|found| found.start())
        })
    }

    /// Lists the matches in `text`, one after another. An empty match may come just after another.
    pub fn matches<'a>(
        &self,
        text: &'a str,
        with_groups: bool,
    ) -> impl Iterator<Item = Result<Match<'a>>> {
        let mut from = Some(0);
        let mut chooser = Chooser::new(text, self.flags);
        std::iter::from_fn(move || {
            checkpoint();
            // Later searches stay on this thread, since there may be one for each character.
            let start = match from.take()? {
                0 => self.first_start(text)?,
                from => self.leftmost.find(Input::new(text).range(from..))?.start(),
            };
            let mut choose = || {
                let (whole, count) = self.whole.as_ref().map_err(SqlError::clone)?;
                let range = start..chooser.end(whole, start)?.ok_or_else(invalid)?;
                let mut groups = vec![Some(&text[range.clone()])];
                if with_groups {
                    groups.resize(1 + count, None);
                    chooser.divide(whole, range.clone(), &mut groups)?;
                }
                from = match range.is_empty() {
                    true => text[range.end..].chars().next().map(|c| range.end + c.len_utf8()),
                    false => Some(range.end),
                };
                Ok(Match { range, groups })
            };
            Some(choose())
        })
    }
}

struct Translator<'a> {
    input: Peekable<Chars<'a>>,
    out: String,
    /// The same translation as `out`, divided into tokens.
    tokens: Vec<Token>,
    flags: Flags,
}

impl Translator<'_> {
    fn run(&mut self) -> Result<()> {
        let mut repeatable = false;
        while let Some(c) = self.input.next() {
            let is_bound = c == '{' && self.input.peek().is_some_and(char::is_ascii_digit);
            let is_repeat = !self.flags.literal && (is_bound || matches!(c, '*' | '+' | '?'));
            let start = self.out.len();
            // Translate one element of the pattern into the library's syntax.
            match c {
                _ if self.flags.literal => self.literal(c),
                _ if is_repeat && !repeatable => return Err(invalid()),
                _ if is_repeat => {
                    self.out.push(c);
                    while is_bound && !self.out.ends_with('}') {
                        self.out.push(self.input.next().ok_or_else(invalid)?);
                    }
                    self.out.extend(self.input.next_if_eq(&'?'));
                }
                '(' if self.input.next_if_eq(&'?').is_some() => match self.input.next() {
                    Some(':') => self.out.push_str("(?:"),
                    _ => return Err(refused("look-around or embedded options")),
                },
                '(' | ')' | '|' | '^' | '$' | '.' => self.out.push(c),
                '[' => self.class()?,
                '\\' => {
                    if let Some(c) = self.escape()? {
                        self.literal(c);
                    }
                }
                _ => self.literal(c),
            }
            if self.out.len() > MAX_COMPILED_BYTES {
                return Err(invalid());
            }
            // Record what was just written as a token, and whether a quantifier may follow it.
            self.tokens.push(match &self.out[start..] {
                text if is_repeat => Token::Repeat(repeat(text).ok_or_else(invalid)?),
                text @ ("(" | "(?:") => Token::Open { captures: text == "(" },
                ")" => Token::Close,
                "|" => Token::Or,
                text => Token::Atom(text.into()),
            });
            repeatable = !is_repeat && !matches!(c, '(' | '|' | '^' | '$');
        }
        Ok(())
    }

    fn literal(&mut self, c: char) {
        self.out.push('[');
        self.range(c, c);
        self.out.push(']');
    }

    /// Writes a range of characters. Case is folded here, since the C locale knows only ASCII's.
    fn range(&mut self, from: char, to: char) {
        let mut push =
            |from: u32, to: u32| self.out.push_str(&format!("\\x{{{from:x}}}-\\x{{{to:x}}}"));
        push(from.into(), to.into());
        if self.flags.ignore_case {
            for letter in (from..=to.min('z')).filter(char::is_ascii_alphabetic).map(u32::from) {
                push(letter ^ 0x20, letter ^ 0x20);
            }
        }
    }

    /// Gives the character that an escape stands for, or writes out its class or constraint.
    fn escape(&mut self) -> Result<Option<char>> {
        let c = self.input.next().ok_or_else(invalid)?;
        let special = match c {
            'd' => "[[:digit:]]",
            'D' => "[[:^digit:]]",
            's' => "[[:space:]]",
            'S' => "[[:^space:]]",
            'w' => "[[:word:]]",
            'W' => "[[:^word:]]",
            'A' => "\\A",
            'Z' => "\\z",
            'y' => "(?-u:\\b)",
            'm' => "(?-u:\\b{start})",
            'M' => "(?-u:\\b{end})",
            'u' => {
                let code =
                    u32::from_str_radix(&self.input.by_ref().take(4).collect::<String>(), 16);
                return code.ok().and_then(char::from_u32).map(Some).ok_or_else(invalid);
            }
            '0'..='9' | 'c' | 'x' | 'U' | 'Y' => return Err(refused(&format!("\\{c}"))),
            _ => {
                return match "abBefnrtv".find(c) {
                    Some(index) => Ok("\x07\x08\\\x1b\x0c\n\r\t\x0b".chars().nth(index)),
                    None if c.is_ascii_alphabetic() => Err(invalid()),
                    None => Ok(Some(c)),
                };
            }
        };
        self.out.push_str(special);
        Ok(None)
    }

    fn class(&mut self) -> Result<()> {
        self.out.push('[');
        if self.input.next_if_eq(&'^').is_some() {
            self.out.push_str(if self.flags.by_line { "^\\n" } else { "^" });
        }
        loop {
            if let Some(from) = self.class_member()? {
                let mut ahead = self.input.clone();
                let is_range = ahead.next() == Some('-') && ahead.next() != Some(']');
                let to = match is_range {
                    true => self.input.next().and(self.class_member()?).ok_or_else(invalid)?,
                    false => from,
                };
                self.range(from, to);
            }
            if self.input.next_if_eq(&']').is_some() {
                self.out.push(']');
                return Ok(());
            }
        }
    }

    fn class_member(&mut self) -> Result<Option<char>> {
        match (self.input.next().ok_or_else(invalid)?, self.input.peek()) {
            ('\\', _) => self.escape(),
            ('[', Some('.' | '=')) => Err(refused("a collating element")),
            ('[', Some(':')) => {
                let name: String = self.input.by_ref().take_while(|&c| c != ']').collect();
                let known = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
                let name = known
                    .split(' ')
                    .find(|known| name == format!(":{known}:"))
                    .ok_or_else(invalid)?;
                let folded = self.flags.ignore_case && matches!(name, "lower" | "upper");
                self.out.push_str(&format!("[:{}:]", if folded { "alpha" } else { name }));
                Ok(None)
            }
            (c, _) => Ok(Some(c)),
        }
    }
}

fn repeat(quantifier: &str) -> Option<Repeat> {
    let is_lazy = quantifier.len() > 1 && quantifier.ends_with('?');
    let greed = Some(if is_lazy { Greed::Least } else { Greed::Most });
    let count = |digits: &str| digits.parse::<u8>().ok().map(u32::from);
    let (min, max, greed) = match &quantifier[..quantifier.len() - usize::from(is_lazy)] {
        "*" => (0, None, greed),
        "+" => (1, None, greed),
        "?" => (0, Some(1), greed),
        bound => match (&bound[1..bound.len() - 1], bound[1..bound.len() - 1].split_once(',')) {
            (times, None) => (count(times)?, count(times), None),
            (_, Some((min, ""))) => (count(min)?, None, greed),
            (_, Some((min, max))) => (count(min)?, Some(count(max)?), greed),
        },
    };
    Some(Repeat { min, max, greed })
}

pub(super) fn refused(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what} in a regular expression"))
}

fn invalid() -> SqlError {
    error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression")
}
