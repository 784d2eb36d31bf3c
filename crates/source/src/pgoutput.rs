//! The messages of a replication stream, in version 1 of `pgoutput`'s protocol, with values as text.

use bytes::{Buf, BufMut};
use ledgerline_value::{Result, SqlError, datetime};

use crate::connection::malformed;

#[derive(Debug, PartialEq)]
pub enum Message<'a> {
    /// Between transactions, it says that all which commit before `position` have been sent.
    Keepalive {
        position: u64,
        wants_reply: bool,
    },
    /// `commit` is where the transaction's commit record starts, and `time` is the time in that record.
    Begin {
        commit: u64,
        time: i64,
    },
    /// `end` is where that record ends. A stream that starts there has only later transactions.
    Commit {
        commit: u64,
        end: u64,
    },
    Relation(Relation),
    Change(Change<'a>),
    Truncate {
        relations: Vec<u32>,
        restarts_identity: bool,
    },
    /// A type's or an origin's name, which a reader of text has no need of.
    Label,
}

/// Describes a table for the changes that follow.
#[derive(Debug, PartialEq)]
pub struct Relation {
    pub id: u32,
    pub schema: String,
    pub name: String,
    /// Whether its replica identity is `FULL`.
    pub is_full: bool,
    pub columns: Vec<Column>,
}

#[derive(Debug, PartialEq)]
pub struct Column {
    pub name: String,
    pub is_in_identity: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Change<'a> {
    pub relation: u32,
    /// Has the replica identity of the row to change. `None` for an insert.
    pub old: Option<Tuple<'a>>,
    /// `None` for a delete.
    pub new: Option<Tuple<'a>>,
}

/// A row's fields, which are known to be well formed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuple<'a> {
    pub width: usize,
    bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field<'a> {
    Null,
    /// A long value that an update has left as it was.
    Unchanged,
    Text(&'a [u8]),
}

impl<'a> Tuple<'a> {
    pub fn fields(self) -> impl Iterator<Item = Field<'a>> {
        let mut input = Input(self.bytes);
        (0..self.width).map_while(move |_| input.field())
    }
}

impl Message<'_> {
    pub fn parse(data: &[u8]) -> Result<Message<'_>> {
        /// Two positions and a time come before each message of the plugin's.
        const PREFIX_BYTES: usize = 24;
        let (kind, mut input, message);
        match data {
            [b'k', rest @ ..] => {
                (kind, input) = (b'k', Input(rest));
                message = input.keepalive();
            }
            [b'w', rest @ ..] if rest.len() > PREFIX_BYTES => {
                (kind, input) = (rest[PREFIX_BYTES], Input(&rest[PREFIX_BYTES + 1..]));
                message = match kind {
                    b'B' => input.begin(),
                    b'C' => input.commit(),
                    b'R' => input.relation().map(Message::Relation),
                    b'I' | b'U' | b'D' => input.change(kind).map(Message::Change),
                    b'T' => input.truncate(),
                    b'O' => input.label(8, 1),
                    b'Y' => input.label(4, 2),
                    _ => {
                        let what =
                            format!("the source's message of type \"{}\"", kind.escape_ascii());
                        return Err(SqlError::unsupported(what));
                    }
                };
            }
            _ => return Err(malformed("it is neither a change nor a keepalive")),
        }
        message.filter(|_| input.0.is_empty()).ok_or_else(|| {
            malformed(format_args!("one of type \"{}\" is malformed", kind.escape_ascii()))
        })
    }
}

/// Tells the source that it may forget all that commits before `durable`.
pub fn status_update(received: u64, durable: u64, wants_reply: bool) -> Vec<u8> {
    let mut update = vec![b'r'];
    for position in [received, durable, durable] {
        update.put_u64(position);
    }
    update.put_i64(datetime::now());
    update.put_u8(wants_reply.into());
    update
}

/// What is left of a message. Its methods give `None` if that is not what they read.
struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn byte(&mut self) -> Option<u8> {
        self.0.try_get_u8().ok()
    }

    fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    fn name(&mut self) -> Option<String> {
        let length = self.0.iter().position(|&byte| byte == 0)?;
        String::from_utf8(self.bytes(length + 1)?[..length].to_vec()).ok()
    }

    fn keepalive(&mut self) -> Option<Message<'a>> {
        let (position, _time) = (self.0.try_get_u64().ok()?, self.bytes(8)?);
        Some(Message::Keepalive { position, wants_reply: self.byte()? != 0 })
    }

    fn begin(&mut self) -> Option<Message<'a>> {
        let (commit, time) = (self.0.try_get_u64().ok()?, self.0.try_get_i64().ok()?);
        let _transaction_id = self.bytes(4)?;
        Some(Message::Begin { commit, time })
    }

    fn commit(&mut self) -> Option<Message<'a>> {
        let (flags, commit) = (self.byte()?, self.0.try_get_u64().ok()?);
        let (end, _time) = (self.0.try_get_u64().ok()?, self.bytes(8)?);
        (flags == 0 && commit < end).then_some(Message::Commit { commit, end })
    }

    fn label(&mut self, number_bytes: usize, names: usize) -> Option<Message<'a>> {
        self.bytes(number_bytes)?;
        (0..names).all(|_| self.name().is_some()).then_some(Message::Label)
    }

    fn relation(&mut self) -> Option<Relation> {
        let (id, schema, name) = (self.0.try_get_u32().ok()?, self.name()?, self.name()?);
        let (is_full, width) = (self.byte()? == b'f', self.0.try_get_u16().ok()?);
        let column = |_| {
            let (flags, name, _type) = (self.byte()?, self.name()?, self.bytes(8)?);
            Some(Column { name, is_in_identity: is_full || flags & 1 != 0 })
        };
        let columns = (0..width).map(column).collect::<Option<_>>()?;
        Some(Relation { id, schema, name, is_full, columns })
    }

    fn change(&mut self, kind: u8) -> Option<Change<'a>> {
        let (relation, mark, first) = (self.0.try_get_u32().ok()?, self.byte()?, self.tuple()?);
        let (old, new) = match (kind, mark) {
            (b'I', b'N') => (None, Some(first)),
            (b'U', b'N') => (Some(first), Some(first)),
            (b'U', b'K' | b'O') if self.byte()? == b'N' => (Some(first), Some(self.tuple()?)),
            (b'D', b'K' | b'O') => (Some(first), None),
            _ => return None,
        };
        Some(Change { relation, old, new })
    }

    fn tuple(&mut self) -> Option<Tuple<'a>> {
        let (width, start) = (self.0.try_get_u16().ok()?.into(), self.0);
        for _ in 0..width {
            self.field()?;
        }
        Some(Tuple { width, bytes: &start[..start.len() - self.0.len()] })
    }

    #[inline]
    fn field(&mut self) -> Option<Field<'a>> {
        match self.byte()? {
            b'n' => Some(Field::Null),
            b'u' => Some(Field::Unchanged),
            b't' => {
                let length = self.0.try_get_u32().ok()?;
                self.bytes(length as usize).map(Field::Text)
            }
            _ => None,
        }
    }

    fn truncate(&mut self) -> Option<Message<'a>> {
        let (count, options) = (self.0.try_get_u32().ok()?, self.byte()?);
        let relations = (0..count).map(|_| self.0.try_get_u32().ok()).collect::<Option<_>>()?;
        Some(Message::Truncate { relations, restarts_identity: options & 2 != 0 })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const UPDATE: &[u8] = b"U\0\0\0\x07K\0\x01t\0\0\0\x011N\0\x03t\0\0\0\x0222nu";
    const RELATION: &[u8] = b"R\0\0\0\x07public\0t\0d\0\x01\x01id\0\0\0\0\x17\xff\xff\xff\xff";
    const SAMPLES: [&[u8]; 4] =
        [UPDATE, RELATION, b"T\0\0\0\x01\x02\0\0\0\x07", b"Y\0\0\0\x01a\0b\0"];

    fn framed(message: &[u8]) -> Vec<u8> {
        [b"w", &[0; 24][..], message].concat()
    }

    #[test]
    fn an_update_gives_its_old_key_and_its_new_fields() {
        let data = framed(UPDATE);
        let Ok(Message::Change(change)) = Message::parse(&data) else { panic!("not a change") };
        let [old, new] =
            [change.old, change.new].map(|it| it.unwrap().fields().collect::<Vec<_>>());
        assert_eq!((change.relation, old), (7, vec![Field::Text(b"1")]));
        assert_eq!(new, [Field::Text(b"22"), Field::Null, Field::Unchanged]);
    }

    #[test]
    fn a_message_that_is_short_or_too_long_is_an_error() {
        for whole in SAMPLES.map(framed) {
            assert!(Message::parse(&whole).is_ok());
            assert!((0..whole.len()).all(|length| Message::parse(&whole[..length]).is_err()));
            assert!(Message::parse(&[&whole[..], b"n"].concat()).is_err());
        }
    }

    proptest! {
        #[test]
        fn a_damaged_change_that_is_accepted_has_all_its_fields(
            sample in 0..SAMPLES.len(),
            at: prop::sample::Index,
            byte: u8,
        ) {
            let mut data = framed(SAMPLES[sample]);
            *at.get_mut(&mut data) = byte;
            if let Ok(Message::Change(change)) = Message::parse(&data) {
                for tuple in change.old.into_iter().chain(change.new) {
                    prop_assert_eq!(tuple.fields().count(), tuple.width);
                }
            }
        }
    }
}
