//! `pg_lsn`: a position in the change log.

use std::fmt;

use crate::wire::bad_syntax;
use crate::{Result, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PgLsn(pub u64);

impl PgLsn {
    pub fn parse(text: &str) -> Result<PgLsn> {
        let half = |digits: &str| {
            let is_plain = digits.len() <= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit());
            u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
        };
        let parsed =
            text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        parsed.map(PgLsn).ok_or_else(|| bad_syntax(Type::PgLsn, text))
    }
}

impl fmt::Display for PgLsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl From<PgLsn> for Value {
    fn from(position: PgLsn) -> Value {
        Value::Lsn(position)
    }
}
