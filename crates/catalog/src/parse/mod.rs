//! SQL text to PostgreSQL's own parse tree, with a bound on nesting and with error positions.

mod cost;
mod multiple_assignment;
mod newer_keywords;
mod visit;

use std::ffi::{CStr, CString, c_char, c_int};
use std::ops::Range;
use std::sync::Arc;

use ledgerline_memory::meter::{self, Footprint};
use ledgerline_value::interrupt::in_background_in_turn;
use ledgerline_value::{Result, SqlError, state};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ParseResult, Token};
use prost::Message;
pub use visit::visit_nodes;

pub use self::cost::Reservation;
use ledgerline_value::panics::pure;
use ledgerline_value::stack::{IS_UNOPTIMISED, STACK_BYTES};

/// Every pass over a parse tree recurses, down to its `Drop`. A level of SQL nesting is two or
/// three messages, so this admits some 500 nested operators and keeps hostile SQL off the stack.
const MAX_MESSAGE_DEPTH: usize = 1000;
/// The scanner and the parser cannot be interrupted, so a text of this length is parsed on another thread.
const BACKGROUND_BYTES: usize = 64 << 10;
/// A tree takes some hundreds of bytes for a token, or some thousands.
const MAX_TOKENS: usize = 2_000_000;
/// The most stack that parsing and decoding take for one byte of SQL, in an unoptimised build.
const STACK_PER_BYTE: usize = if IS_UNOPTIMISED { 64 << 10 } else { 2 << 10 };
const LEAST_STACK: usize = 256 << 10;
const MOST_STACK: usize = if IS_UNOPTIMISED { 128 << 20 } else { 16 << 20 };

/// One statement of a query string.
#[derive(Clone, Debug)]
pub struct Statement {
    pub node: NodeEnum,
    /// Where its text lies in the string, in bytes.
    pub range: Range<usize>,
    /// The memory of the whole string and its trees. Keep it with any of them.
    pub footprint: Arc<Footprint>,
}

/// Which production of the grammar the text must match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Statements = 0,
    /// What follows `SELECT`, as PL/pgSQL allows for an expression. Gives a `SelectStmt`.
    Expression = 2,
}

pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    parse_with(sql, Mode::Statements)
}

pub fn parse_with(sql: &str, mode: Mode) -> Result<Vec<Statement>> {
    let (tree, bytes) = meter::measure(|| {
        if sql.len() < BACKGROUND_BYTES {
            return parse_here(sql, mode);
        }
        let sql = Arc::<str>::from(sql);
        pure(|| in_background_in_turn(STACK_BYTES, move || parse_here(&sql, mode)))
    });
    let tree = tree?;
    let footprint = Arc::new(Footprint::new(sql.len() + bytes)?);
    let statements = tree.stmts.into_iter().filter_map(|raw| {
        let start = raw.stmt_location.max(0) as usize;
        let end = if raw.stmt_len == 0 { sql.len() } else { start + raw.stmt_len as usize };
        Some(Statement { node: raw.stmt?.node?, range: start..end, footprint: footprint.clone() })
    });
    Ok(statements.collect())
}

fn parse_here(sql: &str, mode: Mode) -> Result<ParseResult> {
    let mut reservation = Reservation::for_parsing(sql)?;
    check_numbers(sql)?;
    check_escapes(sql)?;
    reservation.add_copies(multiple_assignment::count_copies(sql)?)?;
    let stack = (LEAST_STACK + sql.len() * STACK_PER_BYTE).min(MOST_STACK);
    stacker::maybe_grow(stack, MOST_STACK, || pure(|| raw_parse(sql, mode)))
}

/// Checks the numbers in the text. The parser is a later version's, which also reads `0x10` and
/// `1_000`.
fn check_numbers(sql: &str) -> Result<()> {
    let is_newer = |pair: &[u8]| {
        matches!(pair, [b'0'..=b'9', b'_'] | [b'0', b'x' | b'X' | b'o' | b'O' | b'b' | b'B'])
    };
    if !sql.as_bytes().windows(2).any(is_newer) {
        return Ok(());
    }
    for token in pg_query::scan_tokens(sql).unwrap_or_default() {
        let text = sql.get(token.start as usize..token.end as usize).unwrap_or_default();
        if matches!(token.token(), Token::Iconst | Token::Fconst)
            && text.as_bytes().windows(2).any(is_newer)
        {
            let message = format!("trailing junk after numeric literal at or near \"{text}\"");
            return Err(SqlError::new(state::SYNTAX_ERROR, message).at(token.start));
        }
    }
    Ok(())
}

/// It also reads `E'\v'` as a vertical tab, where PostgreSQL 15 reads a `v`.
fn check_escapes(sql: &str) -> Result<()> {
    if !sql.contains("\\v") {
        return Ok(());
    }
    for token in pg_query::scan_tokens(sql).unwrap_or_default() {
        let text = sql.get(token.start as usize..token.end as usize).unwrap_or_default();
        if token.token() == Token::Sconst
            && text.starts_with(['e', 'E'])
            && text.split("\\\\").any(|part| part.contains("\\v"))
        {
            let hint = "Write v for the letter, or \\013 for a vertical tab.";
            return Err(SqlError::unsupported("the escape \\v").with_hint(hint).at(token.start));
        }
    }
    Ok(())
}

/// Parses one scalar expression, such as the catalog stores for a default or a check.
pub fn parse_expression(sql: &str) -> Result<Node> {
    if let Some(NodeEnum::SelectStmt(mut select)) =
        parse_with(sql, Mode::Expression)?.pop().map(|statement| statement.node)
        && select.target_list.len() == 1
        && select.from_clause.is_empty()
        && let Some(NodeEnum::ResTarget(target)) = select.target_list.remove(0).node
        && let Some(value) = target.val
    {
        return Ok(*value);
    }
    Err(SqlError::new(state::SYNTAX_ERROR, format!("\"{sql}\" is not a single expression")))
}

#[repr(C)]
struct RawError {
    message: *const c_char,
    function: *const c_char,
    file: *const c_char,
    line: c_int,
    /// The error's position, in characters counted from 1.
    position: c_int,
    context: *const c_char,
}

#[repr(C)]
struct RawResult {
    length: usize,
    data: *const u8,
    warnings: *const c_char,
    error: *const RawError,
}

// The `pg_query` crate's own entry point drops the error's position, and decodes and walks the
// tree before we could check its depth. So we call the C library that it links.
#[allow(unsafe_code)]
unsafe extern "C" {
    fn pg_query_parse_protobuf_opts(input: *const c_char, options: c_int) -> RawResult;
    fn pg_query_free_protobuf_parse_result(result: RawResult);
}

#[allow(unsafe_code)]
fn raw_parse(sql: &str, mode: Mode) -> Result<ParseResult> {
    let masked = newer_keywords::mask(sql);
    let input = CString::new(masked.as_deref().unwrap_or(sql.as_bytes())).map_err(|_| {
        SqlError::new(
            state::CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\": 0x00",
        )
    })?;
    // SAFETY: the structs above mirror pg_query.h. The library returns either an error with a
    // message or `length` bytes at `data`; both live until the result is freed, which is done
    // once, after they have been copied.
    unsafe {
        let raw = pg_query_parse_protobuf_opts(input.as_ptr(), mode as c_int);
        let tree = match raw.error.as_ref() {
            Some(error) => {
                let message = CStr::from_ptr(error.message).to_bytes();
                let message = newer_keywords::unmask(message, masked.is_some());
                Err(syntax_error(sql, &String::from_utf8_lossy(&message), error.position))
            }
            None => {
                let encoded = std::slice::from_raw_parts(raw.data, raw.length);
                decode(&newer_keywords::unmask(encoded, masked.is_some()))
            }
        };
        pg_query_free_protobuf_parse_result(raw);
        tree
    }
}

fn syntax_error(sql: &str, message: &str, position: c_int) -> SqlError {
    if message.starts_with("stack depth limit") || message.contains("nested too deeply") {
        return too_deep();
    }
    if message.starts_with("invalid byte sequence for encoding") {
        return SqlError::new(state::CHARACTER_NOT_IN_REPERTOIRE, message);
    }
    // The library does not pass on the SQLSTATE, and the grammar raises just these two often.
    let refused = message.contains("not implemented") || message.contains("not supported");
    let code = if refused { state::FEATURE_NOT_SUPPORTED } else { state::SYNTAX_ERROR };
    let error = SqlError::new(code, message);
    match usize::try_from(position - 1) {
        Ok(characters) => {
            let offset = sql.char_indices().nth(characters).map_or(sql.len(), |(at, _)| at);
            error.at(offset as i32)
        }
        Err(_) => error,
    }
}

pub fn too_deep() -> SqlError {
    SqlError::new(state::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
}

fn decode(encoded: &[u8]) -> Result<ParseResult> {
    if nests_too_deeply(encoded) {
        return Err(too_deep());
    }
    ParseResult::decode(encoded).map_err(|error| {
        SqlError::new(state::SYNTAX_ERROR, format!("could not read the parse tree: {error}"))
    })
}

/// Walks the encoded tree without its schema and without recursion. A string may be taken for a
/// message, which can only make the depth seem greater.
fn nests_too_deeply(encoded: &[u8]) -> bool {
    use prost::encoding::decode_varint;
    if encoded.len() < 2 * MAX_MESSAGE_DEPTH {
        return false;
    }
    let mut open = vec![encoded];
    while let Some(mut rest) = open.pop() {
        let (Ok(tag), Ok(number)) = (decode_varint(&mut rest), decode_varint(&mut rest)) else {
            continue;
        };
        match (tag & 7, rest.split_at_checked(number as usize)) {
            (0, _) => open.push(rest),
            (2, Some((inner, after))) => open.extend([after, inner]),
            _ => {}
        }
        if open.len() > MAX_MESSAGE_DEPTH {
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_whose_tree_would_fill_the_memory_is_refused() {
        for items in [MAX_TOKENS, 40 * MAX_TOKENS] {
            let list = format!("SELECT ARRAY[1{}]", ",1".repeat(items));
            assert_eq!(parse(&list).unwrap_err().state, state::PROGRAM_LIMIT_EXCEEDED);
        }
        assert!(parse(&format!("SELECT '{}'", ",1".repeat(MAX_TOKENS))).is_ok());
    }

    #[test]
    fn hostile_nesting_is_an_error_and_not_a_crash() {
        for terms in [600, 4_000, 200_000] {
            let sum = format!("SELECT 1{}", "+1".repeat(terms));
            assert_eq!(parse(&sum).unwrap_err().state, state::STATEMENT_TOO_COMPLEX);
        }
        assert!(parse(&format!("SELECT 1{}", "+1".repeat(400))).is_ok());
        assert!(parse(&format!("SELECT {}1", "(".repeat(100_000))).is_err());
    }
}
