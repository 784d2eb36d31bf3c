//! A small PostgreSQL client that costs little for each request: no task, channel or allocation
//! stands between a caller and the socket, and the caller decides what shares a packet.

mod login;
mod scram;
mod target;

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use target::Target;

const INT8_OID: u32 = 20;
const READ_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The connection is gone, and the outcome of what was in flight is unknown.
    #[error("{0}")]
    Lost(#[from] io::Error),
    #[error("{0}")]
    Server(#[from] ServerError),
    #[error("the server broke the protocol")]
    Protocol,
    /// Trying again will not help.
    #[error("{0}")]
    Setup(String),
}

#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{code}: {message}")]
pub struct ServerError {
    pub code: String,
    pub message: String,
}

impl ServerError {
    /// Reads the body of an ErrorResponse or a NoticeResponse.
    pub fn parse(body: &[u8]) -> Self {
        let field = |tag: &[u8]| {
            let value = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(tag));
            String::from_utf8_lossy(value.unwrap_or_default()).into_owned()
        };
        Self { code: field(b"C"), message: field(b"M") }
    }

    /// Whether the same request may succeed later or elsewhere.
    pub fn is_transient(&self) -> bool {
        let classes = ["08", "40", "53", "57", "58", "72", "25006", "55P03"];
        classes.iter().any(|class| self.code.starts_with(class))
    }
}

/// All that came back for one call, up to its ReadyForQuery.
#[derive(Default)]
pub struct Reply {
    /// The count in the command tag.
    pub rows: u64,
    /// The first byte of the last row's first column, in text: enough to read a boolean.
    pub first_byte: Option<u8>,
    pub error: Option<ServerError>,
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub struct Connection {
    stream: Box<dyn Stream>,
    input: BytesMut,
    output: BytesMut,
    partial: Reply,
}

impl Connection {
    fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, input: BytesMut::new(), output: BytesMut::new(), partial: Reply::default() }
    }

    /// Runs a script by the simple protocol, and returns its rows as text, with NULL as "".
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Error> {
        self.queue_query(sql)?;
        self.rows_until_ready().await
    }

    /// Queues a script for a caller that reads the messages of its reply with `take_message`.
    pub fn queue_query(&mut self, sql: &str) -> Result<(), Error> {
        Ok(frontend::query(sql, &mut self.output)?)
    }

    /// The type and the body of the next message, if all of it has been received.
    pub fn take_message(&mut self) -> Result<Option<(u8, BytesMut)>, Error> {
        let size = self.whole_message()?;
        Ok(size.map(|size| (self.input[0], self.input.split_to(size).split_off(5))))
    }

    /// Prepares statements whose parameters are all bigints. Each is then called by its position.
    pub async fn prepare(&mut self, statements: &[&str]) -> Result<(), Error> {
        for (at, sql) in statements.iter().enumerate() {
            let name = char::from(b'a' + at as u8).to_string();
            let types = (1..).take_while(|n| sql.contains(&format!("${n}"))).map(|_| INT8_OID);
            frontend::parse(&name, sql, types, &mut self.output)?;
        }
        frontend::sync(&mut self.output);
        self.rows_until_ready().await.map(drop)
    }

    /// Queues Bind, Execute and Sync, with binary parameters and text results.
    pub fn call(&mut self, statement: u8, parameters: &[i64]) {
        let output = &mut self.output;
        output.put_u8(b'B');
        output.put_u32(15 + 12 * parameters.len() as u32);
        output.put_slice(&[0, b'a' + statement, 0, 0, 1, 0, 1]);
        output.put_u16(parameters.len() as u16);
        for &parameter in parameters {
            output.put_u32(8);
            output.put_i64(parameter);
        }
        output.put_slice(b"\0\0E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04");
    }

    /// Whether anything is queued and not yet sent.
    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        if !self.output.is_empty() {
            self.stream.write_all_buf(&mut self.output).await?;
            self.stream.flush().await?;
        }
        Ok(())
    }

    /// Waits for more bytes. Safe to cancel.
    pub async fn receive(&mut self) -> Result<(), Error> {
        self.input.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.input).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server hung up").into()),
            _ => Ok(()),
        }
    }

    /// The reply to the oldest call, if all of it has been received.
    pub fn take_reply(&mut self) -> Result<Option<Reply>, Error> {
        while let Some(size) = self.whole_message()? {
            let (tag, body) = (self.input[0], &self.input[5..size]);
            match tag {
                b'D' => self.partial.first_byte = body.get(6).copied(),
                b'C' => {
                    let digits = body.rsplit(|&byte| byte == b' ').next().unwrap_or_default();
                    let digits = digits.iter().take_while(|byte| byte.is_ascii_digit());
                    self.partial.rows = digits.fold(0, |n, digit| n * 10 + u64::from(digit - b'0'));
                }
                b'E' => self.partial.error = Some(ServerError::parse(body)),
                _ => {}
            }
            self.input.advance(size);
            if tag == b'Z' {
                return Ok(Some(std::mem::take(&mut self.partial)));
            }
        }
        Ok(None)
    }

    /// Sends what is queued, and waits for the reply to the oldest call.
    pub async fn reply(&mut self) -> Result<Reply, Error> {
        self.flush().await?;
        loop {
            match self.take_reply()? {
                Some(reply) => return Ok(reply),
                None => self.receive().await?,
            }
        }
    }

    fn whole_message(&self) -> Result<Option<usize>, Error> {
        let Some(mut length) = self.input.get(1..5) else { return Ok(None) };
        match 1 + length.get_u32() as usize {
            ..5 => Err(Error::Protocol),
            size => Ok((size <= self.input.len()).then_some(size)),
        }
    }

    async fn next_message(&mut self) -> Result<(u8, BytesMut), Error> {
        self.flush().await?;
        loop {
            match self.take_message()? {
                Some(message) => return Ok(message),
                None => self.receive().await?,
            }
        }
    }

    async fn rows_until_ready(&mut self) -> Result<Vec<Vec<String>>, Error> {
        let (mut rows, mut error) = (Vec::new(), None);
        loop {
            match self.next_message().await? {
                (b'D', body) => rows.push(text_row(&body).ok_or(Error::Protocol)?),
                (b'E', body) => error = Some(ServerError::parse(&body)),
                (b'Z', _) => return error.map_or(Ok(rows), |error| Err(error.into())),
                _ => {}
            }
        }
    }
}

/// Reads the body of a DataRow, with NULL as "".
pub fn text_row(mut body: &[u8]) -> Option<Vec<String>> {
    let columns = body.try_get_u16().ok()?;
    let column = |_| {
        let length = usize::try_from(body.try_get_i32().ok()?).unwrap_or(0);
        Some(String::from_utf8_lossy(body.split_off(..length)?).into_owned())
    };
    (0..columns).map(column).collect()
}
