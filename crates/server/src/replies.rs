//! The server's messages, written straight into the buffer that is sent.

use ledgerline_sql::ResultColumn;
use ledgerline_sql::session::{Block, Formats, Tag, write_row};
use ledgerline_value::{self as value, Result, SqlError, Type, Value};

/// The type bytes of the replies that have no body.
pub const PARSE_COMPLETE: u8 = b'1';
pub const BIND_COMPLETE: u8 = b'2';
pub const CLOSE_COMPLETE: u8 = b'3';

#[derive(Default)]
pub struct Replies(pub Vec<u8>);

impl Replies {
    #[inline]
    pub fn message(&mut self, kind: u8, body: impl FnOnce(&mut Vec<u8>)) {
        self.0.push(kind);
        let start = self.0.len();
        self.0.extend_from_slice(&[0; 4]);
        body(&mut self.0);
        let length = i32::try_from(self.0.len() - start).expect("a message is under 2 GiB");
        self.0[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    /// Removes the message that a panic interrupted, if any. Its length is still zero.
    pub fn drop_unfinished(&mut self) {
        let mut end = 0;
        while let Some(&[_, a, b, c, d]) = self.0[end..].first_chunk()
            && let length @ 4.. = u32::from_be_bytes([a, b, c, d])
        {
            end += 1 + length as usize;
        }
        self.0.truncate(end);
    }

    #[inline]
    pub fn bare(&mut self, kind: u8) {
        self.0.extend_from_slice(&[kind, 0, 0, 0, 4]);
    }

    pub fn authentication(&mut self, step: u32, data: &[u8]) {
        self.message(b'R', |body| {
            body.extend(step.to_be_bytes());
            body.extend(data);
        });
    }

    pub fn setting(&mut self, name: &str, value: &str) {
        self.message(b'S', |body| {
            [name, value].into_iter().for_each(|text| put_string(body, text))
        });
    }

    pub fn notification(&mut self, sender: i32, channel: &str, payload: &str) {
        self.message(b'A', |body| {
            body.extend(sender.to_be_bytes());
            [channel, payload].into_iter().for_each(|text| put_string(body, text));
        });
    }

    #[inline]
    pub fn ready(&mut self, block: Block) {
        let status = match block {
            Block::None => b'I',
            Block::Open => b'T',
            Block::Failed => b'E',
        };
        self.0.extend_from_slice(&[b'Z', 0, 0, 0, 5, status]);
    }

    pub fn parameters(&mut self, types: &[Type]) {
        self.message(b't', |body| {
            body.extend((types.len() as u16).to_be_bytes());
            body.extend(types.iter().flat_map(|ty| ty.oid().to_be_bytes()));
        });
    }

    /// Describes a result's columns to the client. `columns` is `None` for a statement that gives
    /// no rows.
    pub fn columns(&mut self, columns: Option<(&[ResultColumn], &Formats)>) {
        let Some((columns, formats)) = columns else { return self.bare(b'n') };
        self.message(b'T', |body| {
            body.extend((columns.len() as u16).to_be_bytes());
            for (index, column) in columns.iter().enumerate() {
                put_string(body, &column.name);
                body.extend(column.origin.0.to_be_bytes());
                body.extend(column.origin.1.to_be_bytes());
                // A client is told the type beneath a domain, which is one that it can decode.
                let (ty, typmod) = column.ty.base_with(column.typmod);
                body.extend(ty.oid().to_be_bytes());
                body.extend(column.ty.length().to_be_bytes());
                body.extend(typmod.to_be_bytes());
                body.extend([0, formats.is_binary(index).into()]);
            }
        });
    }

    /// Writes all of the row or none of it.
    pub fn row(
        &mut self,
        env: &value::Context,
        columns: &[ResultColumn],
        formats: &Formats,
        row: &[Value],
    ) -> Result<()> {
        let before = self.0.len();
        let mut result = Ok(());
        self.message(b'D', |body| result = write_row(body, env, columns, formats, row));
        result.inspect_err(|_| self.0.truncate(before))
    }

    pub fn complete(&mut self, tag: &Tag) {
        match tag {
            Tag::Empty => self.bare(b'I'),
            Tag::Suspended => self.bare(b's'),
            Tag::Plain(tag) => self.message(b'C', |body| put_string(body, tag)),
            Tag::Other(tag) => self.message(b'C', |body| put_string(body, tag)),
            Tag::Counted(verb, count) => self.message(b'C', |body| {
                body.extend_from_slice(verb.as_bytes());
                body.push(b' ');
                put_string(body, itoa::Buffer::new().format(*count));
            }),
        }
    }

    pub fn error(&mut self, error: &SqlError, is_fatal: bool) {
        self.report(b'E', if is_fatal { "FATAL" } else { "ERROR" }, error);
    }

    pub fn report(&mut self, kind: u8, severity: &str, error: &SqlError) {
        let position = error.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.state.as_str())),
            (b'M', Some(error.message.as_str())),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', error.context.as_deref()),
            (b's', error.schema.as_deref()),
            (b't', error.table.as_deref()),
            (b'c', error.column.as_deref()),
            (b'd', error.data_type.as_deref()),
            (b'n', error.constraint.as_deref()),
            (b'R', error.routine),
        ];
        self.message(kind, |body| {
            for (code, text) in fields {
                if let Some(text) = text {
                    body.push(code);
                    // A message may quote a client's bytes, and a zero would end the field.
                    body.extend(text.bytes().filter(|&byte| byte != 0).chain([0]));
                }
            }
            body.push(0);
        });
    }

    pub fn start_copy(&mut self, from_client: bool, binary: bool, columns: usize) {
        self.message(if from_client { b'G' } else { b'H' }, |body| {
            body.push(binary.into());
            body.extend((columns as u16).to_be_bytes());
            body.extend((0..columns).flat_map(|_| [0, binary.into()]));
        });
    }
}

#[inline]
fn put_string(body: &mut Vec<u8>, text: &str) {
    body.extend_from_slice(text.as_bytes());
    body.push(0);
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn a_message_that_a_panic_interrupted_is_not_sent() {
        let mut replies = Replies::default();
        replies.setting("name", "value");
        let whole = replies.0.clone();
        let half_written = |body: &mut Vec<u8>| {
            body.extend(b"half a row");
            panic!("a bug in printing a value");
        };
        assert!(catch_unwind(AssertUnwindSafe(|| replies.message(b'D', half_written))).is_err());
        replies.drop_unfinished();
        assert_eq!(replies.0, whole);
    }
}
