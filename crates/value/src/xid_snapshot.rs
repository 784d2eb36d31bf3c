//! `pg_snapshot` and `txid_snapshot`: which transaction ids had ended at some moment. A value of those
//! types is kept as its text, in one spelling.

use std::fmt;

use crate::Value;

#[derive(Debug, PartialEq)]
pub struct XidSnapshot {
    /// Every lower id had ended.
    pub xmin: i64,
    /// No id from this one on had.
    pub xmax: i64,
    /// The ids between those that had not, in rising order.
    pub open: Vec<i64>,
}

impl XidSnapshot {
    fn checked(xmin: i64, xmax: i64, mut open: Vec<i64>) -> Option<XidSnapshot> {
        open.dedup();
        let is_between = open.is_sorted() && open.iter().all(|id| (xmin..xmax).contains(id));
        (0 < xmin && xmin <= xmax && is_between).then_some(XidSnapshot { xmin, xmax, open })
    }

    pub fn parse(text: &str) -> Option<XidSnapshot> {
        let number = |text: &str| text.trim_start().parse().ok();
        let (xmin, rest) = text.split_once(':')?;
        let (xmax, open) = rest.split_once(':')?;
        let open = open.split_terminator(',').map(number).collect::<Option<_>>()?;
        XidSnapshot::checked(number(xmin)?, number(xmax)?, open)
    }

    pub(crate) fn from_binary(bytes: &[u8]) -> Option<XidSnapshot> {
        let (count, ids) = bytes.split_first_chunk()?;
        let ([xmin, xmax, open @ ..], []) = ids.as_chunks() else { return None };
        let number = |id: &[u8; 8]| i64::from_be_bytes(*id);
        let snapshot =
            XidSnapshot::checked(number(xmin), number(xmax), open.iter().map(number).collect());
        snapshot.filter(|_| u32::from_be_bytes(*count) as usize == open.len())
    }

    pub(crate) fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.open.len() as u32).to_be_bytes());
        out.extend(
            [&self.xmin, &self.xmax].into_iter().chain(&self.open).flat_map(|id| id.to_be_bytes()),
        );
    }

    pub fn has_ended(&self, id: i64) -> bool {
        id < self.xmax && self.open.binary_search(&id).is_err()
    }
}

impl fmt::Display for XidSnapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let open: Vec<_> = self.open.iter().map(i64::to_string).collect();
        write!(f, "{}:{}:{}", self.xmin, self.xmax, open.join(","))
    }
}

impl From<XidSnapshot> for Value {
    fn from(snapshot: XidSnapshot) -> Value {
        snapshot.to_string().into()
    }
}
