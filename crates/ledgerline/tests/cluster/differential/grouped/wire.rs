//! A client that pipelines requests in each driver's manner, and keeps every message of their replies.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use bytes::{Buf, BufMut, BytesMut};
use ledgerline_testbed::PATIENCE;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio_postgres::config::{Config, Host};

use super::values::Value;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    /// Bind and Execute of a named statement, as pgx and tokio-postgres send.
    Named,
    /// The same with a Describe, as libpq sends.
    Described,
    /// An Execute that asks for one row, as asyncpg's `fetchrow` sends.
    OneRow,
    /// Parse, Bind, Describe and Execute each time.
    Unnamed,
    /// A Query with the arguments as literals.
    Simple,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub sql: String,
    pub arguments: Vec<Value>,
    pub style: Style,
    /// For the arguments and the results.
    pub is_binary: bool,
}

/// Calls that share one Sync, and so one transaction. A simple query stands alone.
pub type Request = Vec<Call>;

#[derive(Clone, Debug, Default)]
pub struct Reply {
    pub messages: Vec<(u8, BytesMut)>,
    /// When its ReadyForQuery came. `None` if the connection ended first.
    pub ended: Option<Instant>,
}

pub struct Connection {
    input: Input,
    output: OwnedWriteHalf,
    /// The name of each statement that has been prepared.
    names: BTreeMap<String, String>,
    pub pid: i32,
}

struct Input {
    socket: OwnedReadHalf,
    buffer: BytesMut,
}

impl Call {
    pub fn simple(sql: impl Into<String>) -> Call {
        Call { sql: sql.into(), arguments: Vec::new(), style: Style::Simple, is_binary: false }
    }

    /// Has no arguments, and can share a request with other calls.
    pub fn unnamed(sql: impl Into<String>) -> Call {
        Call { style: Style::Unnamed, ..Call::simple(sql) }
    }

    fn with_literals(&self) -> String {
        let numbered = self.arguments.iter().enumerate().rev();
        numbered.fold(self.sql.clone(), |sql, (at, value)| {
            sql.replace(&format!("${}", at + 1), &value.literal())
        })
    }

    fn parse(&self, name: &str, out: &mut BytesMut) {
        frontend::parse(name, &self.sql, self.arguments.iter().map(|it| it.kind.oid()), out)
            .unwrap();
    }

    fn bind(&self, name: &str, out: &mut BytesMut) {
        let encode = |value: &Value| match value.binary().filter(|_| self.is_binary) {
            Some(bytes) => (1, Some(bytes)),
            None => (0, value.text.clone().map(String::into_bytes)),
        };
        let (formats, values): (Vec<i16>, Vec<_>) = self.arguments.iter().map(encode).unzip();
        let write = |value: Option<Vec<u8>>, out: &mut BytesMut| {
            let Some(bytes) = value else { return Ok(postgres_protocol::IsNull::Yes) };
            out.put_slice(&bytes);
            Ok(postgres_protocol::IsNull::No)
        };
        assert!(
            frontend::bind("", name, formats, values, write, [i16::from(self.is_binary)], out)
                .is_ok()
        );
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sql = super::replies::shortened(&self.with_literals());
        write!(f, "{sql}; -- {:?}{}", self.style, if self.is_binary { ", binary" } else { "" })
    }
}

impl Input {
    async fn next(&mut self) -> Option<(u8, BytesMut)> {
        loop {
            let length = self.buffer.get(1..5).map(|mut length| length.get_u32() as usize);
            if let Some(length) = length.filter(|&length| self.buffer.len() > length) {
                let mut message = self.buffer.split_to(length + 1);
                return Some((message[0], message.split_off(5)));
            }
            let read = tokio::time::timeout(PATIENCE, self.socket.read_buf(&mut self.buffer));
            read.await.expect("no reply came").ok().filter(|&count| count > 0)?;
        }
    }

    async fn reply(&mut self) -> Reply {
        let mut reply = Reply::default();
        while let Some((kind, body)) = self.next().await {
            reply.messages.push((kind, body));
            if kind == b'Z' {
                reply.ended = Some(Instant::now());
                break;
            }
        }
        reply
    }
}

impl Connection {
    /// Tries each of the address's hosts once, and takes the first that can write.
    pub async fn to_writer(dsn: &str, database: &str) -> Option<Connection> {
        let config: Config = dsn.parse().unwrap();
        for (host, &port) in config.get_hosts().iter().zip(config.get_ports()) {
            let Host::Tcp(host) = host else { continue };
            let Some(mut connection) = Connection::log_in(&config, (host, port), database).await
            else {
                continue;
            };
            if connection.ask("SELECT pg_is_in_recovery()").await.rows() == ["f"] {
                return Some(connection);
            }
        }
        None
    }

    pub async fn log_in(
        config: &Config,
        address: (&str, u16),
        database: &str,
    ) -> Option<Connection> {
        let stream = TcpStream::connect(address).await.ok()?;
        stream.set_nodelay(true).ok()?;
        let (socket, output) = stream.into_split();
        let input = Input { socket, buffer: BytesMut::new() };
        let mut connection = Connection { input, output, names: BTreeMap::new(), pid: 0 };
        let mut scram = ScramSha256::new(
            config.get_password().unwrap_or_default(),
            ChannelBinding::unsupported(),
        );
        let mut out = BytesMut::new();
        frontend::startup_message([("user", config.get_user()?), ("database", database)], &mut out)
            .ok()?;
        loop {
            connection.output.write_all(&out.split()).await.ok()?;
            match connection.input.next().await? {
                (b'R', mut body) => match body.get_u32() {
                    10 => {
                        frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), &mut out)
                            .ok()?
                    }
                    11 => {
                        scram.update(&body).ok()?;
                        frontend::sasl_response(scram.message(), &mut out).ok()?;
                    }
                    _ => {}
                },
                (b'K', mut body) => connection.pid = body.get_i32(),
                (b'Z', _) => return Some(connection),
                _ => {}
            }
        }
    }

    /// Sends them all without waiting, and gives a reply for each.
    pub async fn pipeline(&mut self, requests: &[Request]) -> Vec<Reply> {
        let mut out = BytesMut::new();
        for request in requests {
            for call in request {
                self.encode(call, &mut out).await;
            }
            if request[0].style != Style::Simple {
                frontend::sync(&mut out);
            }
        }
        self.exchange(&out, requests.len()).await
    }

    async fn exchange(&mut self, bytes: &[u8], count: usize) -> Vec<Reply> {
        let receive = async {
            let mut replies = Vec::new();
            for _ in 0..count {
                replies.push(self.input.reply().await);
            }
            replies
        };
        // A failure to send shows as replies that never end.
        tokio::join!(self.output.write_all(bytes), receive).1
    }

    async fn encode(&mut self, call: &Call, out: &mut BytesMut) {
        if call.style == Style::Simple {
            return frontend::query(&call.with_literals(), out).unwrap();
        }
        let name = if call.style == Style::Unnamed { None } else { self.prepare(call).await };
        if name.is_none() {
            call.parse("", out);
        }
        call.bind(name.as_deref().unwrap_or(""), out);
        if matches!(call.style, Style::Described | Style::Unnamed) {
            frontend::describe(b'P', "", out).unwrap();
        }
        frontend::execute("", i32::from(call.style == Style::OneRow), out).unwrap();
    }

    /// Gives no name if the Parse fails, so that the call is sent whole and gets that error itself.
    async fn prepare(&mut self, call: &Call) -> Option<String> {
        let types: Vec<u32> = call.arguments.iter().map(|value| value.kind.oid()).collect();
        let key = format!("{types:?} {}", call.sql);
        if !self.names.contains_key(&key) {
            let (name, mut out) = (format!("s{}", self.names.len()), BytesMut::new());
            frontend::close(b'S', &name, &mut out).unwrap();
            call.parse(&name, &mut out);
            frontend::sync(&mut out);
            if self.exchange(&out, 1).await[0].is_success() {
                self.names.insert(key.clone(), name);
            }
        }
        self.names.get(&key).cloned()
    }

    pub async fn ask(&mut self, sql: &str) -> Reply {
        self.pipeline(&[vec![Call::simple(sql)]]).await.remove(0)
    }

    /// The rows of a script that must succeed.
    pub async fn must(&mut self, sql: &str) -> Vec<String> {
        let reply = self.ask(sql).await;
        assert!(reply.is_success(), "{sql}\n{:#?}", reply.exactly());
        reply.rows()
    }
}
