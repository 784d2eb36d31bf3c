//! From a path's tokens to its tree. A condition is read like any other expression, and is then found to be one.

use super::lexer::{self, Token, syntax_error};
use super::{JsonPath, LAST_LEVEL, Method, Node, Step, Test};
use crate::builtin::like_regex;
use crate::stack::with_stack;
use crate::{Comparison, Jsonb, Locale, Result, SqlError, Text, bail};

/// Printing, evaluating and dropping a tree all recurse, so none is deeper than this.
const MAX_DEPTH: usize = 200;

struct Parser<'a> {
    rest: &'a str,
    token: Token<'a>,
    /// The most that any part of the operand at hand can lie below the root.
    depth: usize,
    open_filters: usize,
    open_subscripts: usize,
    /// A misplaced `@` or `last` is reported only if the rest is well formed.
    misplaced: Option<&'static str>,
}

impl JsonPath {
    pub fn parse(text: &str) -> Result<JsonPath> {
        let mut parser = Parser {
            rest: text,
            token: Token::End,
            depth: 0,
            open_filters: 0,
            open_subscripts: 0,
            misplaced: None,
        };
        parser.advance()?;
        if parser.token == Token::End {
            bail!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type jsonpath: \"{text}\""
            );
        }
        let is_lax = parser.take_word("lax")? || !parser.take_word("strict")?;
        let root = parser.binary(0)?.into_node();
        match (parser.token, parser.misplaced) {
            (Token::End, None) => Ok(JsonPath { is_lax, root }),
            (Token::End, Some(message)) => bail!(SYNTAX_ERROR, "{message}"),
            _ => Err(syntax_error()),
        }
    }
}

enum Parsed {
    Value(Node),
    /// With whether it is in parentheses or is an `exists`, as the operand of `!` must be.
    Test(Test, bool),
}

impl Parsed {
    fn into_node(self) -> Node {
        match self {
            Parsed::Value(node) => node,
            Parsed::Test(test, _) => Node::Test(Box::new(test)),
        }
    }

    fn value(self) -> Result<Node> {
        if let Parsed::Value(node) = self { Ok(node) } else { Err(syntax_error()) }
    }

    fn test(self) -> Result<Test> {
        if let Parsed::Test(test, _) = self { Ok(test) } else { Err(syntax_error()) }
    }
}

impl<'a> Parser<'a> {
    fn advance(&mut self) -> Result<Token<'a>> {
        Ok(std::mem::replace(&mut self.token, lexer::next(&mut self.rest)?))
    }

    fn take_if(&mut self, is_wanted: bool) -> Result<bool> {
        if is_wanted { self.advance().map(|_| true) } else { Ok(false) }
    }

    fn take(&mut self, symbol: &str) -> Result<bool> {
        self.take_if(self.token == Token::Symbol(symbol))
    }

    fn is_word(&self, word: &str) -> bool {
        matches!(&self.token, Token::Word(it) if it.eq_ignore_ascii_case(word))
    }

    fn take_word(&mut self, word: &str) -> Result<bool> {
        self.take_if(self.is_word(word))
    }

    fn expect(&mut self, text: &str) -> Result<()> {
        if self.take(text)? || self.take_word(text)? { Ok(()) } else { Err(syntax_error()) }
    }

    fn string(&mut self) -> Result<Text> {
        if let Token::String(text) = self.advance()? { Ok(text) } else { Err(syntax_error()) }
    }

    fn deepen(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            bail!(STATEMENT_TOO_COMPLEX, "a jsonpath may be at most {MAX_DEPTH} levels deep");
        }
        Ok(())
    }

    /// Returns how tightly the token binds, if it is a binary operator.
    fn strength(&self) -> Option<u8> {
        match self.token {
            Token::Symbol("||") => Some(0),
            Token::Symbol("&&") => Some(1),
            Token::Symbol("==" | "!=" | "<>" | "<" | "<=" | ">" | ">=") => Some(2),
            Token::Symbol("+" | "-") => Some(3),
            Token::Symbol("*" | "/" | "%") => Some(4),
            _ => (self.is_word("starts") || self.is_word("like_regex")).then_some(2),
        }
    }

    /// Reads operands for as long as the operators between them bind at least this tightly.
    fn binary(&mut self, least: u8) -> Result<Parsed> {
        let outer = self.depth;
        let mut left = self.unary()?;
        while let Some(strength) = self.strength().filter(|it| *it >= least) {
            // Each operator pushes all that came before it one level down.
            self.deepen()?;
            let deepest = std::mem::replace(&mut self.depth, outer + 1);
            left = self.operation(left, strength)?;
            self.depth = self.depth.max(deepest);
        }
        Ok(left)
    }

    fn operation(&mut self, left: Parsed, strength: u8) -> Result<Parsed> {
        let is_pattern = self.is_word("like_regex");
        let Token::Symbol(symbol) = self.advance()? else {
            let test = if is_pattern {
                self.like_regex(left.value()?)?
            } else {
                self.starts_with(left.value()?)?
            };
            return Ok(Parsed::Test(test, false));
        };
        let right = self.binary(strength + 1)?;
        let comparison = match symbol {
            "||" | "&&" => {
                let both = Box::new([left.test()?, right.test()?]);
                return Ok(Parsed::Test(
                    if symbol == "||" { Test::Or(both) } else { Test::And(both) },
                    false,
                ));
            }
            "==" => Comparison::Eq,
            "!=" | "<>" => Comparison::Ne,
            "<" => Comparison::Lt,
            "<=" => Comparison::Le,
            ">" => Comparison::Gt,
            ">=" => Comparison::Ge,
            _ => {
                let operands = Box::new([left.value()?, right.value()?]);
                return Ok(Parsed::Value(Node::Arithmetic(symbol.as_bytes()[0].into(), operands)));
            }
        };
        Ok(Parsed::Test(Test::Compare(comparison, [left.value()?, right.value()?]), false))
    }

    fn starts_with(&mut self, subject: Node) -> Result<Test> {
        self.expect("with")?;
        let start = match self.advance()? {
            Token::String(text) => Node::Literal(Jsonb::String(text)),
            Token::Variable(name) => Node::Variable(name),
            _ => return Err(syntax_error()),
        };
        Ok(Test::StartsWith([subject, start]))
    }

    fn like_regex(&mut self, subject: Node) -> Result<Test> {
        let pattern = self.string()?;
        let given = if self.take_word("flag")? { self.string()? } else { Text::default() };
        if given.chars().any(|flag| !"ismxq".contains(flag)) {
            bail!(
                SYNTAX_ERROR,
                "invalid input syntax for type jsonpath: unrecognized flag of like_regex"
            );
        } else if given.contains('x') {
            return Err(SqlError::unsupported("the flag \"x\" of like_regex"));
        }
        let flags: String = "ismq".chars().filter(|flag| given.contains(*flag)).collect();
        like_regex(Locale::C, "", &pattern, &flags)?;
        Ok(Test::LikeRegex { subject, pattern, flags })
    }

    fn unary(&mut self) -> Result<Parsed> {
        self.deepen()?;
        with_stack(|| {
            for (symbol, sign) in [("+", '+'), ("-", '-')] {
                if self.take(symbol)? {
                    return Ok(Parsed::Value(match self.unary()?.value()? {
                        Node::Literal(Jsonb::Number(it)) => {
                            Node::Literal(Jsonb::Number(if sign == '-' { it.negate() } else { it }))
                        }
                        operand => Node::Sign(sign, Box::new(operand)),
                    }));
                }
            }
            if self.take("!")? {
                let Parsed::Test(test, true) = self.unary()? else { return Err(syntax_error()) };
                return Ok(Parsed::Test(Test::Not(Box::new(test)), false));
            } else if self.take_word("exists")? {
                self.expect("(")?;
                let operand = self.binary(0)?.value()?;
                self.expect(")")?;
                return Ok(Parsed::Test(Test::Exists(operand), true));
            }
            let start = self.primary()?;
            self.chain(start)
        })
    }

    fn primary(&mut self) -> Result<Parsed> {
        Ok(Parsed::Value(match self.advance()? {
            Token::Symbol("(") => {
                let inner = self.binary(0)?;
                self.expect(")")?;
                return Ok(match inner {
                    Parsed::Test(test, _) => Parsed::Test(test, true),
                    value => value,
                });
            }
            Token::Symbol("$") => Node::Root,
            Token::Symbol("@") => {
                if self.open_filters == 0 {
                    self.misplaced = Some("@ is not allowed in root expressions");
                }
                Node::Current
            }
            Token::Variable(name) => Node::Variable(name),
            Token::String(text) => Node::Literal(Jsonb::String(text)),
            Token::Number(number, _) => Node::Literal(Jsonb::Number(number)),
            Token::Word(word) if word == "null" => Node::Literal(Jsonb::Null),
            Token::Word(word) if word == "true" || word == "false" => {
                Node::Literal(Jsonb::Bool(word == "true"))
            }
            Token::Word(word) if word.eq_ignore_ascii_case("last") => {
                if self.open_subscripts == 0 {
                    self.misplaced = Some("LAST is allowed only in array subscripts");
                }
                Node::Last
            }
            _ => return Err(syntax_error()),
        }))
    }

    fn chain(&mut self, start: Parsed) -> Result<Parsed> {
        if self.take_word("is")? {
            self.expect("unknown")?;
            return Ok(Parsed::Test(Test::IsUnknown(Box::new(start.test()?)), false));
        }
        let mut steps = Vec::new();
        while let Some(step) = self.step()? {
            self.deepen()?;
            steps.push(step);
        }
        Ok(match start {
            _ if steps.is_empty() => start,
            Parsed::Value(Node::Chain(first, mut earlier)) => {
                earlier.append(&mut steps);
                Parsed::Value(Node::Chain(first, earlier))
            }
            _ => Parsed::Value(Node::Chain(Box::new(start.into_node()), steps)),
        })
    }

    fn step(&mut self) -> Result<Option<Step>> {
        if self.take("?")? {
            self.expect("(")?;
            self.open_filters += 1;
            let test = self.binary(0)?.test()?;
            self.open_filters -= 1;
            self.expect(")").map(|()| Some(Step::Filter(test)))
        } else if self.take("[")? {
            let step = if self.take("*")? { Step::AnyItem } else { self.subscripts()? };
            self.expect("]").map(|()| Some(step))
        } else if self.take(".")? {
            self.member().map(Some)
        } else {
            Ok(None)
        }
    }

    fn subscripts(&mut self) -> Result<Step> {
        let (mut all, outer, mut deepest) = (Vec::new(), self.depth, self.depth);
        self.open_subscripts += 1;
        while all.is_empty() || self.take(",")? {
            self.depth = outer;
            let first = self.binary(0)?.value()?;
            let last = if self.take_word("to")? { Some(self.binary(0)?.value()?) } else { None };
            all.push((first, last));
            deepest = deepest.max(self.depth);
        }
        (self.open_subscripts, self.depth) = (self.open_subscripts - 1, deepest);
        Ok(Step::Subscripts(all))
    }

    fn member(&mut self) -> Result<Step> {
        Ok(match self.advance()? {
            Token::Symbol("*") => Step::AnyKey,
            Token::Symbol("**") if !self.take("{")? => Step::Descendants(0, LAST_LEVEL),
            Token::Symbol("**") => {
                let first = self.level()?;
                let last = if self.take_word("to")? { self.level()? } else { first };
                self.expect("}")?;
                Step::Descendants(first, last)
            }
            Token::Word(name) if self.take("(")? => {
                let name = name.to_ascii_lowercase();
                if matches!(&*name, "datetime" | "keyvalue") {
                    return Err(SqlError::unsupported(format_args!(
                        "the jsonpath method .{name}()"
                    )));
                }
                self.expect(")")?;
                Step::Method(
                    Method::ALL
                        .into_iter()
                        .find(|it| it.name() == name)
                        .ok_or_else(syntax_error)?,
                )
            }
            Token::Word(key) | Token::String(key) => Step::Key(key),
            _ => return Err(syntax_error()),
        })
    }

    fn level(&mut self) -> Result<u32> {
        if self.take_word("last")? {
            return Ok(LAST_LEVEL);
        }
        let Token::Number(level, true) = self.advance()? else { return Err(syntax_error()) };
        Ok(level.to_int::<i32>("integer")?.unsigned_abs())
    }
}
