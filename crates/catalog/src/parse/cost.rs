//! The memory that reading a text may take, which is charged beforehand.
//!
//! The scanner and the parser are in C, so their allocations are not metered, and they have no
//! checkpoints. What they take is in proportion to the tokens, and the factors here are measured.

use ledgerline_memory::{Charge, meter};
use ledgerline_value::{Result, SqlError, state};
use pg_query::protobuf::Token;

use super::MAX_TOKENS;
use super::multiple_assignment::{CLOSING_ROUND, COMMA};

/// Counting tokens takes memory too. Of any two in a row, one has such a mark in or before it.
const MAX_MARKS: usize = 8_000_000;
/// A shorter text is read in too little time and memory to be worth a charge.
const FREE_TEXT_BYTES: usize = 4 << 10;
const SCAN_BYTES_PER_TOKEN: usize = 128;
/// The parser's own tree, its copy as messages, their encoding, and the decoded tree.
const PARSE_BYTES_PER_TOKEN: usize = 3000;
/// The memory that parsing takes for a constant or a separator. The longest statements are made of
/// such tokens.
const PARSE_BYTES_PER_PLAIN_TOKEN: usize = 500;
/// A long literal is in each of those trees, and in the scanner's buffers.
const TEXT_COPIES: usize = 6;

/// Covers one pass of the library over a text, until it is dropped.
pub struct Reservation {
    /// The memory charged for the parse. It is `None` for a short text, and outside any session.
    charge: Option<Charge>,
    /// An upper bound on the number of tokens in the text.
    tokens: usize,
}

impl Reservation {
    pub fn for_scanning(text: &str) -> Result<Reservation> {
        if text.len() <= FREE_TEXT_BYTES {
            return Ok(Reservation { charge: None, tokens: text.len() });
        }
        let is_mark = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
        let marks = text.bytes().filter(is_mark).count();
        if marks > MAX_MARKS {
            return Err(too_long());
        }
        let tokens = text.len().min(2 * marks + 1);
        let mut reservation = Reservation { charge: meter::charge(), tokens };
        reservation.cover(text.len() * TEXT_COPIES + tokens * SCAN_BYTES_PER_TOKEN)?;
        Ok(reservation)
    }

    pub(super) fn for_parsing(text: &str) -> Result<Reservation> {
        let mut reservation = Reservation::for_scanning(text)?;
        let Reservation { charge, tokens } = &mut reservation;
        let most = *tokens * PARSE_BYTES_PER_TOKEN;
        let with_text = |tree_bytes| text.len() * TEXT_COPIES + tree_bytes;
        if *tokens <= MAX_TOKENS
            && charge.as_mut().is_none_or(|charge| charge.cover_if_plenty(with_text(most)))
        {
            return Ok(reservation);
        }
        // The marks may all be inside one literal, but it takes a scan to know. If the text cannot
        // be scanned, the parser will say why, but only after it has built a tree for what is before.
        let (tokens, tree_bytes) = pg_query::scan(text).map_or((*tokens, most), |scanned| {
            (scanned.tokens.len(), scanned.tokens.iter().map(|it| parse_bytes(it.token())).sum())
        });
        if tokens > MAX_TOKENS {
            return Err(too_long());
        }
        reservation.cover(with_text(tree_bytes))?;
        Ok(reservation)
    }

    /// Charges memory for tokens that the tree will have more than once.
    pub(super) fn add_copies(&mut self, copies: usize) -> Result<()> {
        if copies == 0 {
            return Ok(());
        }
        self.charge = self.charge.take().or_else(meter::charge);
        let bytes = copies * PARSE_BYTES_PER_TOKEN;
        Ok(self.charge.as_mut().map_or(Ok(()), |charge| charge.add(bytes))?)
    }

    fn cover(&mut self, bytes: usize) -> Result<()> {
        Ok(self.charge.as_mut().map_or(Ok(()), |charge| charge.set(bytes))?)
    }
}

fn parse_bytes(token: Token) -> usize {
    match token {
        Token::Iconst | Token::Fconst | Token::Sconst | Token::Param | Token::NullP => {
            PARSE_BYTES_PER_PLAIN_TOKEN
        }
        COMMA | CLOSING_ROUND => PARSE_BYTES_PER_PLAIN_TOKEN,
        _ => PARSE_BYTES_PER_TOKEN,
    }
}

fn too_long() -> SqlError {
    SqlError::new(state::PROGRAM_LIMIT_EXCEEDED, "the query string is too long")
        .with_hint("Split it, pass long values as parameters, or use COPY.")
}
