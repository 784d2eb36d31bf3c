//! A cursor over a body's tokens, as PostgreSQL's own scanner cuts them.

use ledgerline_catalog::parse::{Reservation, parse_expression};
use ledgerline_value::{Result, SqlError, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{Token as Kind, a_const::Val};

struct Token {
    start: usize,
    end: usize,
    line: u32,
    class: Class,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// A keyword, an identifier or a `$n`.
    Name,
    String,
    Other,
}

pub struct Tokens<'a> {
    source: &'a str,
    tokens: Vec<Token>,
    pub at: usize,
}

impl<'a> Tokens<'a> {
    pub fn new(source: &'a str) -> Result<Tokens<'a>> {
        let _reservation = Reservation::for_scanning(source)?;
        let scanned = pg_query::scan(source).map_err(|error| match error {
            pg_query::Error::Scan(message) => error!(SYNTAX_ERROR, "{message}"),
            other => error!(SYNTAX_ERROR, "{other}"),
        })?;
        let mut tokens = Vec::new();
        let mut line = 1;
        let mut counted = 0;
        for token in scanned.tokens {
            let start = token.start as usize;
            let end = token.end as usize;
            if source.get(counted..start).is_none() || source.get(start..end).is_none() {
                return Err(SqlError::unsupported("this kind of literal in PL/pgSQL"));
            }
            line += source[counted..start].matches('\n').count() as u32;
            counted = start;
            let class = match token.token() {
                Kind::SqlComment | Kind::CComment => continue,
                Kind::Ident | Kind::Param => Class::Name,
                Kind::Sconst => Class::String,
                _ if token.keyword_kind != 0 => Class::Name,
                _ => Class::Other,
            };
            tokens.push(Token { start, end, line, class });
        }
        Ok(Tokens { source, tokens, at: 0 })
    }

    /// Returns the text of the token `ahead` places on, or an empty string past the end.
    pub fn peek(&self, ahead: usize) -> &'a str {
        self.tokens.get(self.at + ahead).map_or("", |token| &self.source[token.start..token.end])
    }

    pub fn line(&self) -> u32 {
        self.tokens.get(self.at).or(self.tokens.last()).map_or(1, |token| token.line)
    }

    pub fn is(&self, word: &str) -> bool {
        self.peek(0).eq_ignore_ascii_case(word)
    }

    pub fn is_any(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.is(word))
    }

    /// Takes these space-separated words if all of them come next.
    pub fn take(&mut self, words: &str) -> bool {
        let all =
            words.split(' ').enumerate().all(|(i, word)| self.peek(i).eq_ignore_ascii_case(word));
        self.at += if all { words.split(' ').count() } else { 0 };
        all
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.take(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn unexpected(&self) -> SqlError {
        match self.peek(0) {
            "" => error!(SYNTAX_ERROR, "syntax error at end of input"),
            token => error!(SYNTAX_ERROR, "syntax error at or near \"{token}\""),
        }
    }

    fn take_class(&mut self, class: Class) -> Option<&'a str> {
        let text = self.peek(0);
        self.tokens.get(self.at).filter(|token| token.class == class)?;
        self.at += 1;
        Some(text)
    }

    pub fn take_name(&mut self) -> Option<String> {
        let text = self.take_class(Class::Name)?;
        Some(match text.strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => text.to_ascii_lowercase(),
        })
    }

    pub fn name(&mut self) -> Result<String> {
        self.take_name().ok_or_else(|| self.unexpected())
    }

    pub fn dotted_name(&mut self) -> Result<Vec<String>> {
        let mut names = vec![self.name()?];
        while self.take(".") {
            names.push(self.name()?);
        }
        Ok(names)
    }

    pub fn take_string(&mut self) -> Result<Option<String>> {
        let Some(literal) = self.take_class(Class::String) else { return Ok(None) };
        match parse_expression(literal)?.node {
            Some(NodeEnum::AConst(constant)) => match constant.val {
                Some(Val::Sval(string)) => Ok(Some(string.sval)),
                _ => Err(self.unexpected()),
            },
            _ => Err(self.unexpected()),
        }
    }

    /// Reads the source up to the first of `stops` that is outside brackets and `CASE`. That token
    /// is left to be read.
    pub fn text_until(&mut self, stops: &[&str]) -> Result<&'a str> {
        let first = self.at;
        let mut depth = 0u32;
        let mut cases = 0u32;
        while depth + cases > 0 || !self.is_any(stops) {
            let is_label = self.at > first && self.after(&[".", "as"]);
            match self.peek(0) {
                "" => return Err(self.unexpected()),
                ";" if depth == 0 && self.is_any(stops) => break,
                ";" => return Err(self.unexpected()),
                "(" | "[" => depth += 1,
                ")" | "]" => depth = depth.checked_sub(1).ok_or_else(|| self.unexpected())?,
                _ if self.is("case") && !is_label => cases += 1,
                _ if self.is("end") && !is_label => cases = cases.saturating_sub(1),
                _ => {}
            }
            self.at += 1;
        }
        Ok(if self.at == first {
            ""
        } else {
            &self.source[self.tokens[first].start..self.tokens[self.at - 1].end]
        })
    }

    /// Whether the token before the next is one of these.
    pub fn after(&self, words: &[&str]) -> bool {
        let previous = self.at.checked_sub(1).and_then(|at| self.tokens.get(at));
        let text = previous.map_or("", |token| &self.source[token.start..token.end]);
        words.iter().any(|word| text.eq_ignore_ascii_case(word))
    }
}
