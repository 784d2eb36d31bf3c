//! From a list of hosts to a session: TLS, the start-up message and authentication.

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use ledgerline_value::{Result, SqlError, bail, error, state};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::connection::{Stream, lost, malformed};
use crate::conninfo::invalid;
use crate::{ConnInfo, Connection, tls};

/// A machine that loses power closes no connection, so a quiet one is probed this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Whatever the source's defaults are, its values must be exact and in a form that is read here, its
/// rows must all be shown, and a long copy must not be cut short.
const SETTINGS: [(&str, &str); 12] = [
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "3"),
    ("standard_conforming_strings", "on"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
];

/// The same, for the settings that some versions lack. The session reads tables by their names, with
/// more rights than their owners have, so it must not run a view that has taken such a name.
const NEWER_SETTINGS: &str = "SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
    ('restrict_nonsystem_relation_kind', 'view, foreign-table'),
    ('transaction_timeout', '0'),
    ('idle_session_timeout', '0')) AS newer (name, wanted) USING (name)";

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Sql,
    /// The session also takes the commands of the replication protocol.
    Replication,
    /// The session keeps the server's settings, so that it can show them. It must read no table.
    Plain,
}

impl Connection {
    /// Tries the hosts in their order. The error tells what each of them did.
    pub async fn open(info: &ConnInfo, mode: Mode) -> Result<Connection> {
        let mut failures = Vec::new();
        for (host, port) in info.addresses()? {
            let attempt = Connection::open_at(info, mode, host, port);
            let cause = match tokio::time::timeout(info.connect_timeout()?, attempt).await {
                Ok(Ok(connection)) => return Ok(connection),
                Ok(Err(error)) => error.message.clone(),
                Err(_) => "timeout expired".into(),
            };
            failures.push(format!("{host}, port {port}: {cause}"));
        }
        if failures.is_empty() {
            return Err(invalid("it names no host"));
        }
        bail!(CONNECTION_FAILURE, "could not connect to {}", failures.join("; "))
    }

    async fn open_at(info: &ConnInfo, mode: Mode, host: &str, port: u16) -> Result<Connection> {
        let user = info.get("user").ok_or_else(|| invalid("it names no user"))?;
        let mut parameters = vec![("user", user), ("database", info.get("dbname").unwrap_or(user))];
        for keyword in ["application_name", "options"] {
            parameters.extend(info.get(keyword).map(|value| (keyword, value)));
        }
        let is_kept = |(name, _): &(&str, &str)| mode != Mode::Plain || *name == "client_encoding";
        parameters.extend(SETTINGS.into_iter().filter(is_kept));
        parameters.extend((mode == Mode::Replication).then_some(("replication", "database")));

        let mut connection = Connection::new(dial(info, host, port).await?);
        frontend::startup_message(parameters, &mut connection.output).map_err(unsendable)?;
        connection.authenticate(user, info).await?;
        connection.rows_until_ready::<0>().await?;
        if mode != Mode::Plain {
            connection.query::<1>(NEWER_SETTINGS).await?;
        }
        if info.get("target_session_attrs").is_some_and(|wanted| wanted != "any")
            && connection.query_one("SELECT pg_catalog.pg_is_in_recovery()").await? != ["f"]
        {
            bail!(CONNECTION_FAILURE, "the server is a standby");
        }
        Ok(connection)
    }

    async fn authenticate(&mut self, user: &str, info: &ConnInfo) -> Result<()> {
        let missing = || error!(INVALID_PASSWORD, "no password supplied");
        let password = info.get("password").map(str::as_bytes).ok_or_else(missing);
        match self.next_message().await? {
            Message::AuthenticationSasl(_) => self.scram(password?).await?,
            _ if info.get("require_auth").is_some() => {
                bail!(CONNECTION_FAILURE, "the server does not log in by SCRAM")
            }
            Message::AuthenticationOk => return Ok(()),
            Message::AuthenticationCleartextPassword => {
                frontend::password_message(password?, &mut self.output).map_err(unsendable)?;
            }
            Message::AuthenticationMd5Password(request) => {
                let hash = md5_hash(user.as_bytes(), password?, request.salt());
                frontend::password_message(hash.as_bytes(), &mut self.output)
                    .map_err(unsendable)?;
            }
            _ => return Err(SqlError::unsupported("the source's method of authentication")),
        }
        match self.next_message().await? {
            Message::AuthenticationOk => Ok(()),
            _ => Err(malformed("authentication did not end")),
        }
    }

    async fn scram(&mut self, password: &[u8]) -> Result<()> {
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut self.output)
            .map_err(unsendable)?;
        let Message::AuthenticationSaslContinue(challenge) = self.next_message().await? else {
            return Err(malformed("SCRAM's challenge is missing"));
        };
        scram.update(challenge.data()).map_err(malformed)?;
        frontend::sasl_response(scram.message(), &mut self.output).map_err(unsendable)?;
        let Message::AuthenticationSaslFinal(proof) = self.next_message().await? else {
            return Err(malformed("SCRAM's proof is missing"));
        };
        scram.finish(proof.data()).map_err(malformed)
    }
}

fn unsendable(_: io::Error) -> SqlError {
    invalid("it has a zero byte")
}

async fn dial(info: &ConnInfo, host: &str, port: u16) -> Result<Box<dyn Stream>> {
    let failed = |cause: io::Error| SqlError::new(state::CONNECTION_FAILURE, cause.to_string());
    let mut socket = TcpStream::connect((host, port)).await.map_err(failed)?;
    socket.set_nodelay(true).map_err(failed)?;
    let probes =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&probes).map_err(failed)?;
    if tls::mode(info) == "disable" {
        return Ok(Box::new(socket));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await.map_err(lost)?;
    match socket.read_u8().await.map_err(lost)? {
        b'S' => {}
        b'N' if tls::mode(info) == "prefer" => return Ok(Box::new(socket)),
        _ => bail!(CONNECTION_FAILURE, "the server does not offer TLS"),
    }
    let name = ServerName::try_from(info.certified_name.unwrap_or(host).to_owned())
        .map_err(|_| invalid("a host has a bad name"))?;
    let connector = TlsConnector::from(tls::config(info)?);
    Ok(Box::new(connector.connect(name, socket).await.map_err(failed)?))
}
