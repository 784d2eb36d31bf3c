//! A client that sends exactly the bytes it is told to, and shows each reply as a short word.

use std::net::SocketAddr;

use bytes::{Buf, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::node::{PASSWORD, PATIENCE, USER};

pub struct Raw {
    pub stream: TcpStream,
    input: BytesMut,
    /// The pid and the secret.
    pub key: [u8; 8],
}

pub fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn query(text: &str) -> Vec<u8> {
    message(b'Q', format!("{text}\0").as_bytes())
}

pub fn parse(name: &str, text: &str) -> Vec<u8> {
    message(b'P', format!("{name}\0{text}\0\0\0").as_bytes())
}

pub fn bind(portal: &str, statement: &str, params: &[&str]) -> Vec<u8> {
    let mut body = format!("{portal}\0{statement}\0\0\0").into_bytes();
    body.extend((params.len() as u16).to_be_bytes());
    body.extend(
        params.iter().flat_map(|it| [&(it.len() as u32).to_be_bytes(), it.as_bytes()].concat()),
    );
    message(b'B', &[&body[..], &[0, 0]].concat())
}

pub fn execute(portal: &str, rows: u32) -> Vec<u8> {
    message(b'E', &[portal.as_bytes(), &[0], &rows.to_be_bytes()].concat())
}

/// Parse, Bind and Execute.
pub fn run(text: &str) -> Vec<u8> {
    [parse("", text), bind("", "", &[]), execute("", 0)].concat()
}

pub fn sync() -> Vec<u8> {
    message(b'S', &[])
}

impl Raw {
    pub async fn connect(address: SocketAddr) -> Raw {
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        Raw { stream, input: BytesMut::new(), key: [0; 8] }
    }

    pub async fn log_in(address: SocketAddr) -> Raw {
        Raw::log_in_with(address, &[]).await
    }

    pub async fn log_in_with(address: SocketAddr, parameters: &[(&str, &str)]) -> Raw {
        let parameters = [&[("user", USER), ("database", "ledgerline")], parameters].concat();
        let (mut raw, mut out) = (Raw::connect(address).await, BytesMut::new());
        let mut scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
        frontend::startup_message(parameters, &mut out).unwrap();
        frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), &mut out).unwrap();
        raw.send(&out.split()).await;
        raw.next().await.unwrap();
        scram.update(&raw.next().await.unwrap().1[4..]).unwrap();
        raw.send(&message(b'p', scram.message())).await;
        scram.finish(&raw.next().await.unwrap().1[4..]).unwrap();
        loop {
            match raw.next().await.unwrap() {
                (b'K', key) => raw.key.copy_from_slice(&key),
                (b'Z', _) => return raw,
                _ => {}
            }
        }
    }

    pub fn pid(&self) -> i32 {
        (&self.key[..]).get_i32()
    }

    pub async fn send(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    /// Returns once the server has dealt with the request.
    pub async fn cancel(&self, key: [u8; 8]) {
        let mut other = Raw::connect(self.stream.peer_addr().unwrap()).await;
        other.send(&[&[0, 0, 0, 16, 4, 210, 22, 46], &key[..]].concat()).await;
        assert_eq!(other.replies().await, "closed");
    }

    pub async fn next(&mut self) -> Option<(u8, BytesMut)> {
        loop {
            let length = self.input.get(1..5).map(|mut length| length.get_u32() as usize);
            if let Some(length) = length.filter(|&length| self.input.len() > length) {
                let mut message = self.input.split_to(length + 1);
                return Some((message[0], message.split_off(5)));
            }
            let read = tokio::time::timeout(PATIENCE, self.stream.read_buf(&mut self.input));
            read.await.expect("no reply came").ok().filter(|&count| count > 0)?;
        }
    }

    pub async fn reply(&mut self) -> String {
        let Some((kind, body)) = self.next().await else { return "closed".into() };
        let text = String::from_utf8_lossy(&body);
        let field = |code| text.split('\0').find_map(|field| field.strip_prefix(code)).unwrap();
        match kind {
            b'A' => String::from_utf8_lossy(&body[4..body.len() - 1]).replace('\0', ":"),
            b'C' => text.trim_end_matches('\0').into(),
            b'D' => format!("({})", String::from_utf8_lossy(&body[6..])),
            b'E' | b'N' => format!("{} {}", field('S'), field('C')),
            b'S' => text.trim_end_matches('\0').replace('\0', "="),
            b'Z' => format!("ready {text}"),
            _ => char::from(kind).into(),
        }
    }

    /// Up to the next ReadyForQuery, or the end of the connection.
    pub async fn replies(&mut self) -> String {
        let mut words = vec![self.reply().await];
        while words.last().is_some_and(|last| last != "closed" && !last.starts_with("ready")) {
            words.push(self.reply().await);
        }
        words.join(", ")
    }

    pub async fn exchange(&mut self, messages: &[Vec<u8>]) -> String {
        self.send(&messages.concat()).await;
        self.replies().await
    }

    /// Every byte of the replies, up to the next ReadyForQuery.
    pub async fn exchange_verbatim(&mut self, messages: &[Vec<u8>]) -> Vec<(u8, BytesMut)> {
        self.send(&messages.concat()).await;
        let mut replies = Vec::new();
        while let Some(reply) = self.next().await.filter(|(kind, _)| *kind != b'Z') {
            replies.push(reply);
        }
        replies
    }

    pub async fn query(&mut self, text: &str) -> String {
        self.exchange(&[query(text)]).await
    }

    /// Asks the kernel, which on loopback has all that the server has written.
    pub fn is_silent(&self) -> bool {
        let peeked =
            socket2::SockRef::from(&self.stream).peek(&mut [std::mem::MaybeUninit::uninit()]);
        self.input.is_empty()
            && peeked.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    }
}
