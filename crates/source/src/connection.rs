//! Queries and `COPY` on a session of the source's.

use std::fmt::Display;

use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use ledgerline_value::{Result, SqlError, SqlState, bail, error, state};
use postgres_protocol::message::backend::{
    COPY_DATA_TAG, DataRowBody, ErrorResponseBody, Header, Message,
};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const READ_BYTES: usize = 128 << 10;
/// PostgreSQL sends nothing longer. Room is only ever made for bytes that have come.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A message's tag and length.
const HEADER_BYTES: usize = 5;
/// The one tag that `postgres-protocol` does not know.
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for T {}

/// A query's row as text, in which a null is empty.
pub type Row<const WIDTH: usize> = [String; WIDTH];

pub struct Connection {
    stream: Box<dyn Stream>,
    input: BytesMut,
    pub(crate) output: BytesMut,
}

/// What comes next in a `COPY` from the source.
pub enum Copied {
    /// One row of a table, or one message of a replication stream.
    Data(Bytes),
    /// Nothing, until [`Connection::receive`] has got more.
    Pending,
    /// The command has succeeded, and the session is ready for another.
    End,
}

enum Incoming {
    CopyStart,
    CopyData(Bytes),
    Other(Message),
}

impl Connection {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Connection {
        Connection { stream, input: BytesMut::new(), output: BytesMut::new() }
    }

    /// Runs a query string. The session can be used again after an error that the server reports.
    pub async fn query<const WIDTH: usize>(&mut self, sql: &str) -> Result<Vec<Row<WIDTH>>> {
        frontend::query(sql, &mut self.output).map_err(malformed)?;
        self.rows_until_ready().await
    }

    pub async fn query_one<const WIDTH: usize>(&mut self, sql: &str) -> Result<Row<WIDTH>> {
        self.query(sql).await?.pop().ok_or_else(|| malformed("a reply has no row"))
    }

    /// Runs a query string that gives no rows.
    pub async fn execute(&mut self, sql: &str) -> Result<()> {
        self.query::<0>(sql).await.map(drop)
    }

    /// Runs `COPY … TO STDOUT` or `START_REPLICATION`, up to its first data.
    pub async fn start_copy(&mut self, command: &str) -> Result<()> {
        frontend::query(command, &mut self.output).map_err(malformed)?;
        match self.next().await? {
            Incoming::CopyStart => Ok(()),
            other => Err(unexpected(other)),
        }
    }

    /// Runs `COPY … FROM STDIN` with the rows of the copy that `from` has started.
    pub async fn copy_from(&mut self, sql: &str, from: &mut Connection) -> Result<()> {
        frontend::query(sql, &mut self.output).map_err(malformed)?;
        match self.next().await? {
            Incoming::Other(Message::CopyInResponse(_)) => {}
            other => return Err(unexpected(other)),
        }
        while let Some(row) = from.next_copied().await? {
            frontend::CopyData::new(row).map_err(malformed)?.write(&mut self.output);
            if self.output.len() >= READ_BYTES {
                self.flush().await?;
            }
        }
        frontend::copy_done(&mut self.output);
        self.rows_until_ready::<0>().await.map(drop)
    }

    pub fn take_copied(&mut self) -> Result<Copied> {
        loop {
            match self.take()? {
                None => return Ok(Copied::Pending),
                Some(Incoming::CopyData(data)) => return Ok(Copied::Data(data)),
                Some(Incoming::Other(Message::CopyDone | Message::CommandComplete(_))) => {}
                Some(Incoming::Other(Message::ReadyForQuery(_))) => return Ok(Copied::End),
                Some(other) => return Err(unexpected(other)),
            }
        }
    }

    /// Waits for the next data of a `COPY`, and gives `None` at its end.
    pub async fn next_copied(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.take_copied()? {
                Copied::Data(data) => return Ok(Some(data)),
                Copied::Pending => self.receive().await?,
                Copied::End => return Ok(None),
            }
        }
    }

    pub async fn send_copy_data(&mut self, data: &[u8]) -> Result<()> {
        frontend::CopyData::new(data).map_err(malformed)?.write(&mut self.output);
        self.flush().await
    }

    /// Waits for more bytes. It is safe to cancel.
    pub async fn receive(&mut self) -> Result<()> {
        self.input.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.input).await.map_err(lost)? {
            0 => Err(lost("the server hung up")),
            _ => Ok(()),
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.input.capacity()
    }

    async fn flush(&mut self) -> Result<()> {
        self.stream.write_all_buf(&mut self.output).await.map_err(lost)?;
        self.stream.flush().await.map_err(lost)
    }

    /// Gives the next message, if all of it has come, and leaves out those that only inform.
    fn take(&mut self) -> Result<Option<Incoming>> {
        while let Some(header) = Header::parse(&self.input).map_err(malformed)? {
            let size = 1 + header.len() as usize;
            if size > MAX_MESSAGE_BYTES {
                bail!(PROTOCOL_VIOLATION, "the source sent a message of {size} bytes");
            } else if size > self.input.len() {
                break;
            }
            let mut whole = self.input.split_to(size);
            match header.tag() {
                COPY_BOTH_RESPONSE_TAG => return Ok(Some(Incoming::CopyStart)),
                COPY_DATA_TAG => {
                    whole.advance(HEADER_BYTES);
                    return Ok(Some(Incoming::CopyData(whole.freeze())));
                }
                _ => match Message::parse(&mut whole).map_err(malformed)? {
                    Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => {}
                    Some(Message::CopyOutResponse(_)) => return Ok(Some(Incoming::CopyStart)),
                    other => return Ok(other.map(Incoming::Other)),
                },
            }
        }
        Ok(None)
    }

    async fn next(&mut self) -> Result<Incoming> {
        self.flush().await?;
        loop {
            match self.take()? {
                Some(incoming) => return Ok(incoming),
                None => self.receive().await?,
            }
        }
    }

    pub(crate) async fn next_message(&mut self) -> Result<Message> {
        match self.next().await? {
            Incoming::Other(message) if !matches!(message, Message::ErrorResponse(_)) => {
                Ok(message)
            }
            other => Err(unexpected(other)),
        }
    }

    pub(crate) async fn rows_until_ready<const WIDTH: usize>(&mut self) -> Result<Vec<Row<WIDTH>>> {
        let (mut rows, mut failure) = (Vec::new(), None);
        loop {
            // After a fatal error the server hangs up, and the error says more than that does.
            match self.next().await.map_err(|loss| failure.take().unwrap_or(loss))? {
                Incoming::Other(Message::DataRow(row)) => rows.push(text_row(&row)?),
                Incoming::Other(Message::ErrorResponse(body)) => failure = Some(reported(&body)),
                Incoming::Other(Message::ReadyForQuery(_)) => return failure.map_or(Ok(rows), Err),
                Incoming::Other(_) => {}
                other => return Err(unexpected(other)),
            }
        }
    }
}

fn text_row<const WIDTH: usize>(row: &DataRowBody) -> Result<Row<WIDTH>> {
    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
    let fields = row.ranges().map(|range| Ok(range.map(text).unwrap_or_default()));
    let fields: Vec<String> = fields.collect().map_err(malformed)?;
    fields.try_into().map_err(|_| malformed("a row has the wrong number of columns"))
}

fn reported(body: &ErrorResponseBody) -> SqlError {
    let (mut error, mut fields) = (SqlError::new(state::CONNECTION_FAILURE, ""), body.fields());
    while let Ok(Some(field)) = fields.next() {
        let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
        match field.type_() {
            b'C' => error.state = SqlState::parse(&text).unwrap_or(error.state),
            b'M' => error.message = text,
            b'D' => error.detail = Some(text),
            b'H' => error.hint = Some(text),
            _ => {}
        }
    }
    error.with_context("reported by the source")
}

fn unexpected(incoming: Incoming) -> SqlError {
    match incoming {
        Incoming::Other(Message::ErrorResponse(body)) => reported(&body),
        _ => malformed("it is out of place"),
    }
}

pub(crate) fn malformed(cause: impl Display) -> SqlError {
    error!(PROTOCOL_VIOLATION, "invalid message from the source: {cause}")
}

pub(crate) fn lost(cause: impl Display) -> SqlError {
    error!(CONNECTION_FAILURE, "the connection was lost: {cause}")
}

/// Whether an error comes of a lost connection, a failover or a conflict, and needs no operator.
pub fn is_passing(error: &SqlError) -> bool {
    let codes = ["08", "40", "53", "57", "25006", "55006"];
    error.state != state::PROTOCOL_VIOLATION
        && codes.iter().any(|code| error.state.as_str().starts_with(code))
}
