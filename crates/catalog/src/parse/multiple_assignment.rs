//! The bound on what `SET (a, b, …) = source` adds to a parse tree.
//!
//! The parser's output has a whole copy of the source for each column. A long list therefore makes a
//! tree that grows with the square of the text, and such assignments inside one another make one
//! that grows exponentially. The parser cannot be stopped, so this is judged from the tokens.

use ledgerline_value::{Result, bail};
use pg_query::protobuf::Token;

use super::MAX_TOKENS;

/// A long string takes as much memory as one token for each so many bytes.
const BYTES_PER_TOKEN: usize = 256;

// The scanner names a mark by its code.
const OPENING_ROUND: Token = Token::Ascii40;
pub(super) const CLOSING_ROUND: Token = Token::Ascii41;
pub(super) const COMMA: Token = Token::Ascii44;
const DOT: Token = Token::Ascii46;
const SEMICOLON: Token = Token::Ascii59;
const EQUALS: Token = Token::Ascii61;
const OPENING_SQUARE: Token = Token::Ascii91;
const CLOSING_SQUARE: Token = Token::Ascii93;

/// What is known of the text between a pair of brackets.
#[derive(Clone, Copy)]
struct Bracket {
    /// How many times the tree will hold the bracket itself.
    copies: usize,
    /// The columns of the assignment whose source is being read, or 1 outside such a source.
    columns: usize,
    items: usize,
    has_set_clause: bool,
    /// Whether it opened where an assignment of a `SET` clause begins.
    is_column_list: bool,
}

impl Bracket {
    fn new(copies: usize, is_column_list: bool) -> Bracket {
        Bracket { copies, columns: 1, items: 1, has_set_clause: false, is_column_list }
    }
}

/// Tells cheaply whether the text may assign to a list of columns, which spares nearly all
/// statements the scan. A comment may stand before the `=`.
fn may_assign_a_list(sql: &str) -> bool {
    sql.split(')').skip(1).any(|rest| {
        let rest = rest.trim_start();
        rest.starts_with('=') || rest.starts_with("--") || rest.starts_with("/*")
    })
}

/// Gives the number of tokens that the copies add.
pub(super) fn count_copies(sql: &str) -> Result<usize> {
    if !may_assign_a_list(sql) {
        return Ok(0);
    }
    let mut enclosing = Vec::new();
    let mut current = Bracket::new(1, false);
    let mut previous = Token::Nul;
    let mut copied = 0usize;
    // The length of the list of columns that the last closing bracket ended, if it ended one.
    let mut listed = 1;
    // If the text cannot be scanned, the parser will say why.
    for token in pg_query::scan_tokens(sql).unwrap_or_default() {
        let copies = current.copies.saturating_mul(current.columns);
        let weight = 1 + (token.end - token.start) as usize / BYTES_PER_TOKEN;
        copied = copied.saturating_add((copies - 1).saturating_mul(weight));
        match (previous, token.token()) {
            (_, Token::SqlComment | Token::CComment) => continue,
            (_, OPENING_ROUND | OPENING_SQUARE) => {
                let is_list = current.has_set_clause && matches!(previous, Token::Set | COMMA);
                enclosing.push(std::mem::replace(&mut current, Bracket::new(copies, is_list)));
            }
            (_, CLOSING_ROUND | CLOSING_SQUARE) => {
                listed = if current.is_column_list { current.items } else { 1 };
                current = enclosing.pop().unwrap_or(current);
            }
            (CLOSING_ROUND, EQUALS) => current.columns = current.columns.max(listed),
            (_, COMMA) => (current.items, current.columns) = (current.items + 1, 1),
            (_, SEMICOLON) => current = Bracket::new(current.copies, false),
            // Neither a field's name nor `IS DISTINCT FROM` ends the source.
            (DOT, _) | (Token::Distinct, Token::From) => {}
            (_, Token::From | Token::Where | Token::Returning) => current.columns = 1,
            (_, Token::Set) => current.has_set_clause = true,
            _ => {}
        }
        previous = token.token();
    }
    if copied > MAX_TOKENS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "an assignment to a list of columns is too large");
    }
    Ok(copied)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_source_of_an_assignment_counts() {
        let columns = ", a".repeat(99);
        let list = ", 1".repeat(50_000);
        let check = |rest: String| count_copies(&format!("UPDATE t SET (a{columns}) = {rest}"));
        assert!(check(format!("ROW(v.*) FROM (VALUES (1{list})) v")).is_ok());
        assert!(check(format!("ROW(v.*), b = ARRAY[1{list}]")).is_ok());
        assert!(check(format!("ROW(1{list})")).is_err());
        assert!(check(format!("v.from IS DISTINCT FROM ARRAY[1{list}]")).is_err());
    }
}
