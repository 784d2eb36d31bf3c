//! A client's messages. They borrow from the bytes that were read, so decoding allocates nothing.

use bytes::{Buf, BytesMut};
use ledgerline_sql::session::{Formats, Message};
use ledgerline_value::{Oid, Result, SqlError, error, wire};
use smallvec::SmallVec;

/// The type bytes of a client's messages, by their names in PostgreSQL's protocol.
pub mod kind {
    pub const BIND: u8 = b'B';
    pub const CLOSE: u8 = b'C';
    pub const DESCRIBE: u8 = b'D';
    pub const EXECUTE: u8 = b'E';
    pub const FUNCTION_CALL: u8 = b'F';
    pub const FLUSH: u8 = b'H';
    pub const PARSE: u8 = b'P';
    pub const QUERY: u8 = b'Q';
    pub const SYNC: u8 = b'S';
    pub const TERMINATE: u8 = b'X';
    pub const PASSWORD: u8 = b'p';
    pub const COPY_DATA: u8 = b'd';
    pub const COPY_DONE: u8 = b'c';
    pub const COPY_FAIL: u8 = b'f';
}

/// A statement with its values, or a piece of `COPY` data. The buffer grows only as bytes arrive.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// This limit applies to the kinds of message that may not be large, and to all that a client can
/// send before it has logged in.
pub const MAX_SMALL_MESSAGE_BYTES: usize = 10_000;

pub struct Frame {
    pub kind: u8,
    pub body: BytesMut,
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub param_formats: Formats,
    pub params: SmallVec<[Option<&'a [u8]>; 8]>,
    pub result_formats: Formats,
}

pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

/// Reads the fields of one message.
pub struct Fields<'a>(pub &'a [u8]);

/// Makes the error for a violation of the protocol. Such an error ends the connection.
pub fn violation(message: impl std::fmt::Display) -> SqlError {
    error!(PROTOCOL_VIOLATION, "{message}")
}

/// Takes the next whole message off the front of `input`, if one is there.
#[inline]
pub fn take_frame(input: &mut BytesMut, logged_in: bool) -> Result<Option<Frame>> {
    let Some(&[kind, a, b, c, d]) = input.first_chunk() else { return Ok(None) };
    let limit = match kind {
        kind::PASSWORD if !logged_in => MAX_SMALL_MESSAGE_BYTES,
        kind::BIND | kind::PARSE | kind::QUERY | kind::COPY_DATA | kind::FUNCTION_CALL
            if logged_in =>
        {
            MAX_MESSAGE_BYTES
        }
        kind::EXECUTE
        | kind::SYNC
        | kind::DESCRIBE
        | kind::CLOSE
        | kind::FLUSH
        | kind::TERMINATE
        | kind::COPY_DONE
        | kind::COPY_FAIL
            if logged_in =>
        {
            MAX_SMALL_MESSAGE_BYTES
        }
        _ => return Err(violation(format_args!("invalid frontend message type {kind}"))),
    };
    let length = u32::from_be_bytes([a, b, c, d]) as usize;
    if !(4..=limit).contains(&length) {
        return Err(violation(format_args!(
            "invalid message length {length}; the limit is {limit}"
        )));
    } else if input.len() <= length {
        return Ok(None);
    }
    input.advance(5);
    Ok(Some(Frame { kind, body: input.split_to(length - 4) }))
}

impl Frame {
    /// How many bytes it took, with its type and its length.
    pub fn length(&self) -> usize {
        1 + 4 + self.body.len()
    }

    /// `None` for the other kinds of message, and for a malformed one.
    pub fn message(&self) -> Option<Message<'_>> {
        let mut fields = Fields(&self.body);
        let mut next = || fields.string().ok();
        match self.kind {
            b'Q' => Some(Message::Query { text: next()? }),
            b'P' => Some(Message::Parse { name: next()?, text: next()? }),
            b'B' => Some(Message::Bind { statement: next().and(next())? }),
            _ => None,
        }
    }
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(|| violation("insufficient data left in message"))
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16> {
        Ok(self.bytes(2)?.get_u16())
    }

    #[inline]
    pub fn i32(&mut self) -> Result<i32> {
        Ok(self.bytes(4)?.get_i32())
    }

    /// Text that is not UTF-8 is the statement's error, not the connection's.
    #[inline]
    pub fn string(&mut self) -> Result<&'a str> {
        let end = self
            .0
            .iter()
            .position(|&byte| byte == 0)
            .ok_or_else(|| violation("invalid string in message"))?;
        wire::check_text(&self.bytes(end + 1)?[..end])
    }

    /// Gives `value` if nothing is left.
    #[inline]
    pub fn end<T>(&self, value: T) -> Result<T> {
        if self.0.is_empty() { Ok(value) } else { Err(violation("invalid message format")) }
    }

    fn formats(&mut self) -> Result<Formats> {
        let mut formats = Formats::default();
        for _ in 0..self.u16()? {
            match self.u16()? {
                code @ (0 | 1) => formats.0.push(code == 1),
                code => {
                    return Err(error!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}"));
                }
            }
        }
        Ok(formats)
    }

    pub fn query(mut self) -> Result<&'a str> {
        let text = self.string()?;
        self.end(text)
    }

    /// Decodes a Parse message into the name, the text and the parameters' types.
    pub fn parse(mut self) -> Result<(&'a str, &'a str, SmallVec<[Oid; 8]>)> {
        let (name, text) = (self.string()?, self.string()?);
        let types = (0..self.u16()?).map(|_| Ok(self.i32()? as Oid)).collect::<Result<_>>()?;
        self.end((name, text, types))
    }

    pub fn bind(mut self) -> Result<Bind<'a>> {
        let (portal, statement, param_formats) = (self.string()?, self.string()?, self.formats()?);
        let mut params = SmallVec::new();
        for _ in 0..self.u16()? {
            params.push(match self.i32()? {
                -1 => None,
                length => Some(self.bytes(length as usize)?),
            });
        }
        let result_formats = self.formats()?;
        self.end(Bind { portal, statement, param_formats, params, result_formats })
    }

    /// Decodes an Execute message into the portal, and the most rows that it may give.
    pub fn execute(mut self) -> Result<(&'a str, usize)> {
        let (portal, limit) = (self.string()?, self.i32()?);
        self.end((portal, if limit > 0 { limit as usize } else { usize::MAX }))
    }

    /// Decodes the statement or portal that a Describe or a Close names.
    pub fn target(mut self) -> Result<Target<'a>> {
        match (self.bytes(1)?, self.string()?) {
            (b"S", name) => self.end(Target::Statement(name)),
            (b"P", name) => self.end(Target::Portal(name)),
            _ => Err(violation("invalid message subtype")),
        }
    }
}
