//! PostgreSQL's regular expressions, translated for `regex-automata`, which runs in linear time
//! whatever the pattern. What it cannot do (back references, look-around) is refused.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::rc::Rc;
use std::str::Chars;
use std::sync::{Arc, LazyLock};

use regex_automata::util::syntax;
use regex_automata::{Input, MatchKind, meta};

use super::regex_choice::{self, Chooser, Greed, Part, Repeat, Token};
use crate::interrupt::{checkpoint, in_background_unpausable};
use crate::locale::CharSet;
use crate::{Locale, Result, SqlError, bail, error};

const CACHED_PER_THREAD: usize = 32;
const CACHED_BYTES_PER_THREAD: usize = 64 << 20;
const MAX_COMPILED_BYTES: usize = 1 << 20;
/// A class of all Unicode's letters takes tens of kilobytes, and `\w{1,255}` has a copy for each repeat.
const MAX_COMPILED_UNICODE_BYTES: usize = 16 << 20;
/// Reading such a class takes a while, and cannot be interrupted.
const MAX_UNICODE_CLASSES: usize = 256;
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
    locale: Locale,
    /// The text has no later character, so named classes can leave those out.
    last_char: Option<char>,
}

impl Flags {
    pub fn parse(locale: Locale, letters: &str) -> Result<Flags> {
        let mut flags = Flags { locale, ..Flags::default() };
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

/// Compiles a pattern that is about to be searched for in `text`.
pub(super) fn compile_for(text: &str, pattern: &str, mut flags: Flags) -> Result<Rc<Regex>> {
    // The library finds the edges of words by its own `\w`, which also has combining marks, for example.
    static DISPUTED: LazyLock<CharSet> =
        LazyLock::new(|| CharSet::new(&format!(r"[\w~~{}]", Locale::CUtf8.class("word"))));
    if flags.locale != Locale::C {
        // Nearly all of a class's size is in the characters that take three or four bytes.
        flags.last_char = match text.bytes().max() {
            None | Some(..0x80) => Some('\u{7f}'),
            Some(..0xe0) => Some('\u{7ff}'),
            Some(_) => None,
        };
    }
    let regex = compile(pattern, flags)?;
    if regex.has_unicode_edges
        && let Some(c) = text.chars().find(|&c| !c.is_ascii() && DISPUTED.contains(c))
    {
        return Err(refused(&format!("finding the edge of a word beside U+{:04X}", u32::from(c)))
            .with_hint("Use \\W, ^ and $ in place of \\y, \\m and \\M."));
    }
    Ok(regex)
}

fn compile(pattern: &str, flags: Flags) -> Result<Rc<Regex>> {
    thread_local! {
        static CACHE: RefCell<VecDeque<(String, Flags, Rc<Regex>)>> = RefCell::default();
    }
    CACHE.with_borrow_mut(|cache| {
        if let Some((.., regex)) = cache.iter().find(|entry| entry.0 == pattern && entry.1 == flags)
        {
            return Ok(regex.clone());
        }
        let regex = Rc::new(build(pattern, flags)?);
        let mut bytes = regex.size * BYTES_PER_STATE;
        cache.truncate(CACHED_PER_THREAD - 1);
        cache.retain(|(.., older)| {
            bytes += older.size * BYTES_PER_STATE;
            bytes <= CACHED_BYTES_PER_THREAD
        });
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
    let mut translator =
        Translator { input, out, tokens, flags, classes: 0, has_unicode_edges: false };
    translator.run()?;
    let leftmost = engine(&translator.out, flags, MatchKind::LeftmostFirst)?;
    let size = leftmost.memory_usage() / BYTES_PER_STATE;
    Ok(Regex {
        leftmost,
        size,
        flags,
        has_unicode_edges: translator.has_unicode_edges,
        whole: regex_choice::parse(translator.tokens),
    })
}

pub(super) fn engine(translated: &str, flags: Flags, kind: MatchKind) -> Result<meta::Regex> {
    let syntax =
        syntax::Config::new().multi_line(flags.by_line).dot_matches_new_line(!flags.by_line);
    let limit =
        if flags.locale == Locale::C { MAX_COMPILED_BYTES } else { MAX_COMPILED_UNICODE_BYTES };
    let config = meta::Config::new().match_kind(kind).nfa_size_limit(Some(limit));
    meta::Builder::new().configure(config).syntax(syntax).build(translated).map_err(|error| {
        match error.size_limit() {
            Some(_) => error!(INVALID_REGULAR_EXPRESSION, "regular expression is too complex"),
            None => invalid(),
        }
    })
}

pub(super) struct Regex {
    /// Says whether there is a match, and where the first one starts.
    leftmost: meta::Regex,
    /// Roughly its number of states, which at worst are all visited for each byte.
    size: usize,
    flags: Flags,
    /// Whether it looks for the edges of words in a locale other than C.
    has_unicode_edges: bool,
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
    /// How many named classes have been written.
    classes: usize,
    has_unicode_edges: bool,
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
        self.single(c);
        self.out.push(']');
    }

    fn push_range(&mut self, from: char, to: char) {
        self.out.push_str(&format!("\\x{{{:x}}}-\\x{{{:x}}}", u32::from(from), u32::from(to)));
    }

    /// Writes a member of a class. Case is folded here, since the library does not know our locales. As in
    /// PostgreSQL, a letter stands for its two cases, so the title case `ǅ` does not match itself.
    fn single(&mut self, c: char) {
        let Flags { locale, ignore_case, .. } = self.flags;
        if ignore_case {
            self.push_range(locale.lower(c), locale.lower(c));
            self.push_range(locale.upper(c), locale.upper(c));
        } else {
            self.push_range(c, c);
        }
    }

    fn range(&mut self, from: char, to: char) {
        self.push_range(from, to);
        if !self.flags.ignore_case {
            return;
        }
        checkpoint();
        let (locale, range) = (self.flags.locale, from..=to);
        for &letter in locale.cased().iter().filter(|&letter| range.contains(letter)) {
            for other in [locale.lower(letter), locale.upper(letter)] {
                if !range.contains(&other) {
                    self.push_range(other, other);
                }
            }
        }
    }

    fn named_class(&mut self, name: &str, is_negated: bool) -> Result<Option<char>> {
        self.classes += 1;
        if self.flags.locale != Locale::C && self.classes > MAX_UNICODE_CLASSES {
            bail!(
                INVALID_REGULAR_EXPRESSION,
                "regular expression has more than {MAX_UNICODE_CLASSES} named classes"
            );
        }
        let mut class = self.flags.locale.class(name);
        if let Some(last) = self.flags.last_char {
            class = format!(r"[{class}&&[\x00-\x{{{:x}}}]]", u32::from(last));
        }
        self.out.push_str(&if is_negated { format!("[^{class}]") } else { class });
        Ok(None)
    }

    fn word_edge(&mut self, edge: &str) -> Result<Option<char>> {
        self.has_unicode_edges = self.flags.locale != Locale::C;
        let unicode = if self.has_unicode_edges { "u" } else { "-u" };
        self.out.push_str(&format!("(?{unicode}:{edge})"));
        Ok(None)
    }

    /// Gives the character that an escape stands for, or writes out its class or constraint.
    fn escape(&mut self) -> Result<Option<char>> {
        let c = self.input.next().ok_or_else(invalid)?;
        let special = match c {
            'd' => "[[:digit:]]",
            'D' => "[[:^digit:]]",
            's' | 'S' => return self.named_class("space", c == 'S'),
            'w' | 'W' => return self.named_class("word", c == 'W'),
            'A' => "\\A",
            'Z' => "\\z",
            'y' => return self.word_edge("\\b"),
            'm' => return self.word_edge("\\b{start}"),
            'M' => return self.word_edge("\\b{end}"),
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
                if is_range {
                    let to = self.input.next().and(self.class_member()?).ok_or_else(invalid)?;
                    self.range(from, to);
                } else {
                    self.single(from);
                }
            }
            if self.out.len() > MAX_COMPILED_UNICODE_BYTES {
                return Err(invalid());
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
                self.named_class(if folded { "alpha" } else { name }, false)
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
