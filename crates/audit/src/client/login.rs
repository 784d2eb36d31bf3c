//! From a socket to a session: TLS, the start-up message and authentication.

use std::io;
use std::time::Duration;

use bytes::Buf;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::message::frontend;
use rustix::net::sockopt;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::scram::Scram;
use super::{Connection, Error, ServerError, Stream, Target};

const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
/// A quiet connection is probed this often, so a machine that has restarted soon resets it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// A connection is given up when the other machine's kernel has acknowledged nothing for this long.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

impl Connection {
    pub async fn open(target: &Target, address: &str) -> Result<Self, Error> {
        let mut connection = Self::new(dial(target, address).await?);
        let parameters = [("user", &*target.user), ("database", &*target.database)];
        frontend::startup_message(parameters, &mut connection.output)?;
        let mut scram = None;
        loop {
            match connection.next_message().await? {
                (b'R', body) => connection.authenticate(target, &body, &mut scram)?,
                (b'E', body) => return Err(ServerError::parse(&body).into()),
                (b'Z', _)
                    if target.node_name.is_some()
                        && !scram.as_ref().is_some_and(Scram::is_proved) =>
                {
                    return Err(impostor());
                }
                (b'Z', _) => return Ok(connection),
                _ => {}
            }
        }
    }

    /// Succeeds if the server asks for a password, or needs none, as `pg_isready` does.
    pub async fn ping(target: &Target, address: &str) -> Result<(), Error> {
        let mut connection = Self::new(dial(target, address).await?);
        let parameters = [("user", &*target.user), ("database", &*target.database)];
        frontend::startup_message(parameters, &mut connection.output)?;
        match connection.next_message().await? {
            (b'R', _) => Ok(()),
            (b'E', body) => Err(ServerError::parse(&body).into()),
            _ => Err(Error::Protocol),
        }
    }

    fn authenticate(
        &mut self,
        target: &Target,
        mut request: &[u8],
        scram: &mut Option<Scram>,
    ) -> Result<(), Error> {
        let output = &mut self.output;
        match (request.try_get_u32().map_err(|_| Error::Protocol)?, scram.as_mut()) {
            (0, _) => {}
            (3 | 5, _) if target.node_name.is_some() => return Err(impostor()),
            (3, _) => frontend::password_message(target.password.as_bytes(), output)?,
            (5, _) => {
                let salt = request.try_into().map_err(|_| Error::Protocol)?;
                let hash = md5_hash(target.user.as_bytes(), target.password.as_bytes(), salt);
                frontend::password_message(hash.as_bytes(), output)?;
            }
            (10, _) => {
                let first = scram.insert(Scram::new()).first_message();
                frontend::sasl_initial_response("SCRAM-SHA-256", first.as_bytes(), output)?;
            }
            (11, Some(scram)) => {
                let proof = scram.prove(&target.password, request).ok_or(Error::Protocol)?;
                frontend::sasl_response(proof.as_bytes(), output)?;
            }
            (12, Some(scram)) => scram.check_server(request).ok_or(Error::Protocol)?,
            (method, _) => {
                return Err(Error::Setup(format!("authentication method {method} is unsupported")));
            }
        }
        Ok(())
    }
}

fn impostor() -> Error {
    Error::Setup("the server does not log in by SCRAM, so it is no node of this cluster".into())
}

async fn dial(target: &Target, address: &str) -> Result<Box<dyn Stream>, Error> {
    let mut socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    watch_for_dead_peer(&socket)?;
    let Some(tls) = &target.tls else { return Ok(Box::new(socket)) };
    socket.write_all(&SSL_REQUEST).await?;
    if socket.read_u8().await? != b'S' {
        if target.tls_required {
            return Err(Error::Setup(format!("{address} does not offer TLS")));
        }
        return Ok(Box::new(socket));
    }
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let name = ServerName::try_from(target.node_name.unwrap_or(host).to_owned())
        .map_err(|_| Error::Setup(format!("{host} is not a host name")))?;
    Ok(Box::new(tokio_rustls::TlsConnector::from(tls.clone()).connect(name, socket).await?))
}

/// A machine that loses power closes no connection, so a client that awaits a reply would wait for
/// ever. A limit on replies would also end the wait, but would hide how long a slow server takes.
fn watch_for_dead_peer(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_user_timeout(socket, SILENCE_LIMIT.as_millis() as u32)?)
}
