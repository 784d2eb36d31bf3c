//! The client protocol, over a socket to the shipped server.
//!
//! The first byte says whether to log in first (1), and whether the rest is sent as it is or is
//! cut at each `SEPARATOR` into messages that are given their right lengths (2).
#![no_main]

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};

use bytes::BytesMut;
use ledgerline_fuzz::database::{self, DATABASE, TIME_SLICE, USER};
use ledgerline_server::{Config, Server, Superuser};
use libfuzzer_sys::fuzz_target;
use parking_lot::Mutex;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;

const SEPARATOR: u8 = 0x1e;
/// A server is replaced after this many, or when an input has locked the user out.
const INPUTS_PER_SERVER: u32 = 200;

struct Node {
    server: Server,
    inputs: u32,
    _engine_tasks: tokio::runtime::Runtime,
}

static NODE: Mutex<Option<Node>> = Mutex::new(None);

fuzz_target!(|input: &[u8]| {
    let Some((&mode, input)) = input.split_first() else { return };
    let (logs_in, is_framed) = (mode & 1 != 0, mode & 2 != 0);
    let mut slot = NODE.lock();
    slot.take_if(|node| node.inputs == INPUTS_PER_SERVER);
    let node = slot.get_or_insert_with(Node::start);
    node.inputs += 1;
    let address = node.server.local_addr();
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    let Some(key) = (if logs_in { log_in(&mut socket) } else { Some(Vec::new()) }) else {
        assert!(slot.take().unwrap().inputs > 1, "a new server refused the login");
        return;
    };
    _ = socket.write_all(&if is_framed { frame(input, !logs_in) } else { input.to_vec() });
    _ = socket.shutdown(Shutdown::Write);
    drain(socket, address, &key);
});

impl Node {
    fn start() -> Node {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.unwrap();
        let _inside = runtime.enter();
        let superuser = Superuser { name: USER.into(), password: USER.to_owned().into() };
        let config = Config { threads: 1, ..Config::new(([127, 0, 0, 1], 0).into(), superuser) };
        let server = Server::start(database::writer(), config).unwrap();
        Node { server, inputs: 0, _engine_tasks: runtime }
    }
}

fn frame(input: &[u8], mut is_startup: bool) -> Vec<u8> {
    let mut out = Vec::new();
    for message in input.split(|&byte| byte == SEPARATOR) {
        let Some((kind, body)) = message.split_at_checked(usize::from(!is_startup)) else {
            continue;
        };
        out.extend([kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat());
        // Requests for encryption are followed by another message without a type.
        is_startup &= body.len() == 4;
    }
    out
}

/// The body of the next message of this kind.
fn receive(socket: &mut TcpStream, kind: u8) -> Option<Vec<u8>> {
    loop {
        let mut header = [0; 5];
        socket.read_exact(&mut header).ok()?;
        let mut body = vec![0; u32::from_be_bytes(*header.last_chunk()?) as usize - 4];
        socket.read_exact(&mut body).ok()?;
        if header[0] == kind {
            return Some(body);
        }
    }
}

/// Gives the key for cancelling.
fn log_in(socket: &mut TcpStream) -> Option<Vec<u8>> {
    let mut scram = ScramSha256::new(USER.as_bytes(), ChannelBinding::unsupported());
    let mut out = BytesMut::new();
    frontend::startup_message([("user", USER), ("database", DATABASE)], &mut out).ok()?;
    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut out).ok()?;
    socket.write_all(&out.split()).ok()?;
    receive(socket, b'R')?;
    scram.update(&receive(socket, b'R')?[4..]).ok()?;
    frontend::sasl_response(scram.message(), &mut out).ok()?;
    socket.write_all(&out).ok()?;
    receive(socket, b'K')
}

/// Reads until the server closes, and cancels whatever takes long.
fn drain(mut socket: TcpStream, address: SocketAddr, key: &[u8]) {
    socket.set_read_timeout(Some(TIME_SLICE)).unwrap();
    let (mut buffer, mut since) = ([0; 16 << 10], std::time::Instant::now());
    loop {
        match socket.read(&mut buffer).map_err(|error| error.kind()) {
            Ok(1..) | Err(ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Ok(0) | Err(_) => return,
        }
        if since.elapsed() >= TIME_SLICE {
            let request = [&16_u32.to_be_bytes(), &80877102_u32.to_be_bytes(), key].concat();
            _ = TcpStream::connect(address).unwrap().write_all(&request);
            since = std::time::Instant::now();
        }
    }
}
