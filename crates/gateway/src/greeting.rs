//! From an accepted socket to a client's startup message: TLS, and requests to cancel.

use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use ledgerline_host::real::client_socket::{self, SocketHandle};
use ledgerline_link::CancelKey;
use ledgerline_link::startup::{
    CANCEL_REQUEST, GSS_REQUEST, TLS_HANDSHAKE, TLS_REQUEST, tls_for_clients,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use crate::farewell::{self, Farewell};
use crate::{Identity, Shared};

const GREETING_LIMIT: Duration = Duration::from_secs(10);
const MAX_STARTUP_BYTES: usize = 10_000;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A client that wants to log in.
pub struct Client {
    pub stream: Box<dyn Stream>,
    pub socket: SocketHandle,
    pub is_secure: bool,
    /// The gateway's certificate when the client came. Its login and its tickets are bound to that.
    pub identity: Option<Arc<Identity>>,
    pub startup: Vec<u8>,
}

/// Gives `None` if the client has been turned away, or only came to cancel.
pub async fn greet(
    stream: std::net::TcpStream,
    requires_tls: bool,
    shared: &Shared,
) -> Option<Client> {
    client_socket::tune((&stream).into()).ok()?;
    let steps = negotiate(TcpStream::from_std(stream).ok()?, requires_tls, shared);
    tokio::time::timeout(GREETING_LIMIT, steps).await.ok()?
}

async fn negotiate(stream: TcpStream, requires_tls: bool, shared: &Shared) -> Option<Client> {
    let mut first = [0];
    stream.peek(&mut first).await.ok()?;
    let mut client = Client {
        socket: SocketHandle::new(&stream),
        stream: Box::new(stream),
        is_secure: false,
        identity: shared.identity(),
        startup: Vec::new(),
    };
    if first == [TLS_HANDSHAKE] {
        client = client.secure().await?;
    }
    let mut requests = 0;
    let farewell = loop {
        // Nothing is read ahead, so no byte from before a handshake can pass for having come through it.
        let length = client.stream.read_u32().await.ok()?;
        if !(8..=MAX_STARTUP_BYTES).contains(&(length as usize)) {
            break Farewell::BadStartup;
        }
        let mut body = vec![0; length as usize - 4];
        client.stream.read_exact(&mut body).await.ok()?;
        let mut fields = &body[..];
        requests += 1;
        match fields.get_i32() {
            CANCEL_REQUEST => {
                let (pid, secret) = (fields.try_get_i32().ok()?, fields.try_get_u32().ok()?);
                shared.cancels.raise(CancelKey { pid, secret });
                // libpq takes TLS that ends without `close_notify` for a failure of the cancel.
                return client.stream.shutdown().await.ok().and(None);
            }
            TLS_REQUEST if client.identity.is_some() && !client.is_secure => {
                client.stream.write_all(b"S").await.ok()?;
                client = client.secure().await?;
            }
            TLS_REQUEST | GSS_REQUEST if requests <= 2 => {
                client.stream.write_all(b"N").await.ok()?;
                client.stream.flush().await.ok()?;
            }
            _ if requires_tls && !client.is_secure => break Farewell::TlsRequired,
            _ => {
                return Some(Client {
                    startup: [&length.to_be_bytes(), &*body].concat(),
                    ..client
                });
            }
        }
    };
    farewell::close(&mut client.stream, &farewell.encode()).await;
    None
}

impl Client {
    async fn secure(self) -> Option<Self> {
        let server = tls_for_clients(&self.identity.as_ref()?.clients);
        let stream = TlsAcceptor::from(server).accept(self.stream).await.ok()?;
        Some(Self { stream: Box::new(stream), is_secure: true, ..self })
    }
}
