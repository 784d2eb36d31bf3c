//! From an accepted socket to a session: TLS, the startup message, SCRAM, and cancel requests.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use ledgerline_catalog::ScramVerifier;
use ledgerline_link::startup::{
    CANCEL_REQUEST, GSS_REQUEST, TLS_HANDSHAKE, TLS_REQUEST, tls_for_clients,
};
use ledgerline_link::{LINK_REQUEST, MAX_STATE_BYTES, WITHDRAWN, decode_state, state_cost};
use ledgerline_sql::session::{Interrupt, Refusal, Session};
use ledgerline_value::{Result, SqlError, bail, error, state};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, ScramServerAuth};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::balancer::{LoopAssignment, MovableStream};
use crate::carried::{Bearer, Carried};
use crate::links::{self, Arrival, SMALL_STATE_BYTES};
use crate::login_queue::LoginQueue;
use crate::login_record::Attempt;
use crate::loops::Loop;
use crate::own_verifier::OwnVerifier;
use crate::replies::Replies;
use crate::requests::{Fields, MAX_SMALL_MESSAGE_BYTES, take_frame, violation};
use crate::socket::Stream;
use crate::vanished::Peer;
use crate::{Config, Shared, Superuser, Tls, resuming};

const SCRAM: &str = "SCRAM-SHA-256";
const SCRAM_PLUS: &str = "SCRAM-SHA-256-PLUS";
/// A gateway's client has no other host to go on to, so its login waits this long for a change of roles to end.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(2);
const HANDOVER_POLL: Duration = Duration::from_millis(20);

/// Holds what all logins share.
pub struct Authenticator {
    /// Makes up a steady salt for each name that is no role's, until the volume has a key for that.
    decoy_key: RandomState,
    /// The verifier to use in place of the superuser's own, while the data is another cluster's.
    overridden: (ledgerline_sql::session::Provenance, OwnVerifier),
}

/// A client that has not logged in yet.
pub struct Handshake {
    pub stream: Box<dyn Stream>,
    pub peers: Vec<Peer>,
    pub input: BytesMut,
    pub replies: Replies,
    is_secure: bool,
    /// This is bound to the certificate that this client saw, which may have been replaced since.
    scram: ScramServerAuth,
    /// This is set if a gateway carries the client. That decides whether it needs TLS.
    bearer: Option<Arc<Bearer>>,
    /// What each part of a resumed session's state costs its gateway.
    pub state_costs: HashMap<Box<[u8]>, usize>,
    /// This is set once a gateway's client has logged in.
    pub carried: Option<Box<Carried>>,
}

pub enum Admitted {
    Client(Box<(Handshake, Session)>),
    Gateway(Arrival),
}

#[derive(Default)]
struct Startup {
    user: String,
    database: String,
    settings: Vec<(String, String)>,
    is_for_replication: bool,
}

impl Authenticator {
    pub fn new(config: &Config) -> Authenticator {
        let (tls, Superuser { password, .. }) = (config.tls.as_ref(), &config.superuser);
        let overridden = (config.provenance(), OwnVerifier::new(password.clone()));
        // Some signature algorithms, such as Ed25519, name no hash for channel binding to use.
        if let Some(tls) = tls
            && let Err(error) =
                ScramServerAuth::new().configure_certificate(&tls.certificate.get().pem)
        {
            tracing::warn!(%error, "this certificate does not allow SCRAM channel binding");
        }
        Authenticator { decoy_key: RandomState::new(), overridden }
    }

    /// Returns the role's SCRAM secret, or a decoy if it has none. A role that does not exist fails
    /// as late, and in the same way, as a wrong password.
    fn secret(
        &self,
        session: &Session,
        user: &str,
        verifier: Option<ScramVerifier>,
    ) -> ScramSecret {
        let own_salt = || {
            (0..2).flat_map(|half| self.decoy_key.hash_one((half, user)).to_le_bytes()).collect()
        };
        let decoy_salt = session.decoy_salt(user).map_or_else(own_salt, Vec::from);
        let (provenance, own) = &self.overridden;
        let overrides = provenance.superuser == user && provenance.is_foreign();
        let verifier = if overrides { Some(own.get()) } else { verifier };
        let ScramVerifier { iterations, salt, stored_key, server_key } =
            verifier.unwrap_or_else(|| ScramVerifier {
                iterations: SCRAM_ITERATIONS as u32,
                salt: decoy_salt,
                stored_key: rand::random(),
                server_key: rand::random(),
            });
        let stored_key = stored_key.to_vec();
        let server_key = server_key.to_vec();
        ScramSecret::Verifier { salt, iterations: iterations as usize, stored_key, server_key }
    }
}

/// Takes a new connection through TLS and login. Gives `None` if the client has been turned away,
/// or only came to cancel.
pub async fn admit(
    stream: TcpStream,
    attempt: &mut Attempt,
    queue: &LoginQueue,
    arrival: u64,
    shared: &Shared,
    assignment: &Arc<LoopAssignment>,
) -> Option<Admitted> {
    // The first bytes show whether the client begins TLS at once, or only comes to cancel.
    let (limit, mut first) = (shared.config.login_timeout, [0; 8]);
    timeout(limit, stream.peek(&mut first)).await.ok()?.ok().filter(|&count| count > 0)?;
    attempt.is_open = true;
    let stream = MovableStream::new(stream, assignment.clone());
    if first[4..] == LINK_REQUEST.to_be_bytes() {
        let arrival = queue.run(arrival, limit, Box::pin(links::admit(stream, shared))).await;
        let arrival = arrival.and_then(io::Result::ok);
        if arrival.is_none() {
            attempt.record("a gateway's link could not be set up");
        }
        return arrival.map(Admitted::Gateway);
    }
    let peers = vec![Peer::Socket(stream.handle())];
    let handshake = Handshake::new(Box::new(stream), peers);
    let is_tls = first[0] == TLS_HANDSHAKE;
    let steps = Box::pin(negotiate(handshake, is_tls, attempt, shared, assignment));
    // A cancel in the clear costs next to nothing, and is of no use if it is late.
    let outcome = if !is_tls && first[4..] == CANCEL_REQUEST.to_be_bytes() {
        timeout(limit, steps).await.ok()
    } else {
        queue.run(arrival, limit, steps).await
    };
    match &outcome {
        None => attempt.record("the client took too long"),
        // A client that was turned away with an error has had its line.
        Some(None) => attempt.record("TLS could not be set up"),
        Some(Some(_)) => {}
    }
    outcome.flatten().map(|client| Admitted::Client(Box::new(client)))
}

/// Logs in a gateway's client, or takes up its session from another node.
pub async fn admit_carried(
    mut handshake: Handshake,
    attempt: &mut Attempt,
    shared: &Shared,
    assignment: &Loop,
) -> Option<(Handshake, Session)> {
    attempt.is_open = true;
    let outcome = async {
        if let Some(bearer) = handshake.bearer.clone().filter(|bearer| bearer.opening.resumes) {
            return handshake.resume(&bearer, attempt, shared).await;
        }
        let mut packet = handshake.first_message(MAX_SMALL_MESSAGE_BYTES).await?;
        handshake.log_in(packet.get_i32(), Fields(&packet), attempt, shared, assignment).await
    };
    let outcome = outcome.await;
    handshake.conclude(outcome, attempt).await
}

async fn negotiate(
    mut handshake: Handshake,
    is_tls: bool,
    attempt: &mut Attempt,
    shared: &Shared,
    assignment: &Loop,
) -> Option<(Handshake, Session)> {
    if is_tls {
        handshake = handshake.secure(shared.config.tls.as_ref()?).await?;
    }
    // Answer requests for encryption until a startup message or a cancel request comes.
    let mut requests = 0;
    let outcome = loop {
        let mut packet = match handshake.first_message(MAX_SMALL_MESSAGE_BYTES).await {
            Ok(packet) => packet,
            Err(error) => break Err(error),
        };
        requests += 1;
        match (packet.get_i32(), &shared.config.tls) {
            (CANCEL_REQUEST, _) => {
                attempt.is_open = false;
                let mut fields = Fields(&packet);
                if let (Ok(pid), Ok(secret)) = (fields.i32(), fields.i32()) {
                    cancel(shared, pid, secret as u32, 0);
                }
                // libpq takes TLS that ends without `close_notify` for a failure of the cancel.
                return handshake.stream.shutdown().await.ok().and(None);
            }
            (TLS_REQUEST, Some(tls)) if !handshake.is_secure => {
                handshake.stream.write_all(b"S").await.ok()?;
                handshake = handshake.secure(tls).await?;
            }
            (TLS_REQUEST | GSS_REQUEST, _) if requests <= 2 => {
                handshake.replies.0.push(b'N');
                handshake.flush().await.ok()?;
            }
            (version, _) => {
                break handshake
                    .log_in(version, Fields(&packet), attempt, shared, assignment)
                    .await;
            }
        }
    };
    handshake.conclude(outcome, attempt).await
}

/// A gateway also says how many of its channel's `bytes` the cancel concerns.
pub fn cancel(shared: &Shared, pid: i32, secret: u32, bytes: u64) {
    if let Some(backend) = shared.node.backend(pid).filter(|backend| backend.secret == secret) {
        backend.cancelled_bytes.store(bytes, Ordering::SeqCst);
        backend.interrupt(Interrupt::Cancel);
    }
}

fn wrong_password(user: &str) -> SqlError {
    error!(INVALID_PASSWORD, "password authentication failed for user \"{user}\"")
}

/// Pauses and says so, if a step of a login that has failed with `error` is to be tried again.
async fn outwaits_handover(error: &SqlError, until: Instant) -> bool {
    let is_limit = error.state == state::TOO_MANY_CONNECTIONS;
    let tries_again = error.state.is_passing() && !is_limit && Instant::now() < until;
    if tries_again {
        sleep(HANDOVER_POLL).await;
    }
    tries_again
}

fn lost(error: io::Error) -> SqlError {
    error!(CONNECTION_FAILURE, "the connection was lost: {error}")
}

impl Handshake {
    fn new(stream: Box<dyn Stream>, peers: Vec<Peer>) -> Self {
        Self {
            stream,
            peers,
            input: BytesMut::new(),
            replies: Replies::default(),
            is_secure: false,
            scram: ScramServerAuth::new(),
            bearer: None,
            state_costs: HashMap::new(),
            carried: None,
        }
    }

    /// `scram` is given if the client speaks TLS to its gateway, and is bound to that one's certificate.
    pub fn carried(
        stream: Box<dyn Stream>,
        peers: Vec<Peer>,
        scram: Option<ScramServerAuth>,
        bearer: Arc<Bearer>,
    ) -> Self {
        let (is_secure, scram) = (scram.is_some(), scram.unwrap_or_default());
        Self { is_secure, scram, bearer: Some(bearer), ..Self::new(stream, peers) }
    }

    /// Tells a client that is turned away why, before its connection is closed.
    async fn conclude(
        mut self,
        outcome: Result<Session>,
        attempt: &mut Attempt,
    ) -> Option<(Handshake, Session)> {
        match outcome {
            Ok(session) => Some((self, session)),
            Err(error) => {
                attempt.record_error(&error);
                self.replies.error(&error, true);
                self.flush().await.ok()?;
                self.stream.shutdown().await.ok().and(None)
            }
        }
    }

    /// A gateway's client may finish its login, since its session then moves to another node.
    fn refuse_if_closing(&self, shared: &Shared) -> Result<()> {
        let is_carried_login = self.bearer.as_ref().is_some_and(|bearer| !bearer.opening.resumes);
        if shared.is_closing.load(Ordering::SeqCst) && !is_carried_login {
            bail!(CANNOT_CONNECT_NOW, "the database system is shutting down");
        }
        Ok(())
    }

    fn new_session(&self, attempt: &Attempt, shared: &Shared) -> Result<Session> {
        self.refuse_if_closing(shared)?;
        let session = Session::new(&shared.node, Some(attempt.peer));
        if let Some(bearer) = &self.bearer {
            bearer.mark(&session);
        }
        Ok(session)
    }

    /// Ends a login with the key for cancels.
    fn welcome(&mut self, session: Session, shared: &Shared) -> Result<Session> {
        // A shutdown ends the sessions that it can see, and it could not see this one until now.
        self.refuse_if_closing(shared)?;
        let backend = session.backend();
        self.replies.message(b'K', |body| {
            body.extend([backend.pid as u32, backend.secret].map(u32::to_be_bytes).concat())
        });
        Ok(session)
    }

    async fn resume(
        &mut self,
        bearer: &Bearer,
        attempt: &Attempt,
        shared: &Shared,
    ) -> Result<Session> {
        let _room = match self.first_length().await? > SMALL_STATE_BYTES {
            true => shared.links.resumes.large.acquire().await.ok(),
            false => None,
        };
        let state = self.first_message(MAX_STATE_BYTES).await?;
        let parts = decode_state(&state).map_err(violation)?;
        let kept = parts.iter().filter(|(key, _)| *key != WITHDRAWN);
        self.state_costs = kept.map(|&(key, value)| (key.into(), state_cost(key, value))).collect();
        self.input = BytesMut::new();
        self.refuse_if_closing(shared)?;
        let steps = async {
            resuming::resume(&parts, bearer, attempt.peer, shared)
                .await
                .map_err(Refusal::into_error)
        };
        let session = shared.gate.pass(shared.config.login_timeout / 2, steps).await?;
        self.welcome(session, shared)
    }

    async fn secure(mut self, tls: &Tls) -> Option<Handshake> {
        // Bytes sent before the handshake would pass for having come through it.
        if !self.input.is_empty() {
            return None;
        }
        let certificate = tls.certificate.get();
        // A certificate that allows no channel binding leaves plain SCRAM.
        self.scram.configure_certificate(&certificate.pem).ok();
        let stream = TlsAcceptor::from(tls_for_clients(&certificate.server))
            .accept(self.stream)
            .await
            .ok()?;
        Some(Handshake { stream: Box::new(stream), is_secure: true, ..self })
    }

    async fn flush(&mut self) -> Result<()> {
        self.stream.write_all(&std::mem::take(&mut self.replies.0)).await.map_err(lost)?;
        self.stream.flush().await.map_err(lost)
    }

    async fn read_more(&mut self) -> Result<()> {
        self.input.reserve(512);
        match self.stream.read_buf(&mut self.input).await.map_err(lost)? {
            0 => Err(lost(io::ErrorKind::UnexpectedEof.into())),
            _ => Ok(()),
        }
    }

    /// Reads a message that has no type byte, as a client's first ones do. It has at least four
    /// bytes.
    async fn first_message(&mut self, limit: usize) -> Result<BytesMut> {
        let length = self.first_length().await?;
        if !(8..=limit).contains(&length) {
            return Err(violation("invalid length of startup packet"));
        }
        while self.input.len() < length {
            self.read_more().await?;
        }
        Ok(self.input.split_to(length).split_off(4))
    }

    async fn first_length(&mut self) -> Result<usize> {
        loop {
            match self.input.first_chunk() {
                Some(length) => return Ok(u32::from_be_bytes(*length) as usize),
                None => self.read_more().await?,
            }
        }
    }

    async fn challenge(&mut self, step: u32, data: &[u8]) -> Result<BytesMut> {
        self.replies.authentication(step, data);
        self.flush().await?;
        loop {
            match take_frame(&mut self.input, false)? {
                Some(frame) => return Ok(frame.body),
                None => self.read_more().await?,
            }
        }
    }

    /// Leaves its last replies for the caller, since they too must wait for a clearance.
    async fn log_in(
        &mut self,
        version: i32,
        fields: Fields<'_>,
        attempt: &mut Attempt,
        shared: &Shared,
        assignment: &Loop,
    ) -> Result<Session> {
        let startup = self.read_startup(version, fields)?;
        // A login that is refused before its role is looked up is named by what the node knew before.
        let known = shared.node.catalogs.newest_cached();
        if known.is_some_and(|catalog| catalog.role_named(&startup.user).is_some()) {
            attempt.role = Some(startup.user.clone());
        }
        let needs_tls = shared.config.tls.as_ref().is_some_and(|tls| tls.required);
        if needs_tls && !self.is_secure && self.bearer.is_none() {
            return Err(error!(INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS")
                .with_hint("Connect with sslmode=require, or stricter."));
        }
        let patience = if self.bearer.is_some() { HANDOVER_PATIENCE } else { Duration::ZERO };
        let until = Instant::now() + patience;
        let (mut session, verifier) = loop {
            match self.look_up_role(&startup.user, attempt, shared).await {
                Err(error) if outwaits_handover(&error, until).await => {}
                found => break found?,
            }
        };
        attempt.role = session.knows_role(&startup.user).then(|| startup.user.clone());
        let secret = shared.authenticator.secret(&session, &startup.user, verifier.clone());
        shared.password_requests.fetch_add(1, Ordering::Relaxed);
        if !self.authenticate(secret, attempt).await? {
            assignment.counters.failed_logins.fetch_add(1, Ordering::Relaxed);
            return Err(wrong_password(&startup.user));
        }
        self.replies.authentication(0, &[]);
        let (until, mut is_fresh) = (Instant::now() + patience, true);
        loop {
            let entered = async {
                if !std::mem::take(&mut is_fresh) {
                    let present;
                    (session, present) = self.look_up_role(&startup.user, attempt, shared).await?;
                    if present != verifier {
                        return Err(wrong_password(&startup.user));
                    }
                }
                if startup.is_for_replication {
                    session.take_replication_commands();
                }
                session.log_in(&startup.user, &startup.database, &startup.settings).await
            };
            match entered.await {
                Err(error) if outwaits_handover(&error, until).await => {}
                outcome => return outcome.and_then(|()| self.welcome(session, shared)),
            }
        }
    }

    /// Makes a session that has the newest roles, and gives `user`'s verifier.
    async fn look_up_role(
        &mut self,
        user: &str,
        attempt: &Attempt,
        shared: &Shared,
    ) -> Result<(Session, Option<ScramVerifier>)> {
        let mut session = self.new_session(attempt, shared)?;
        let steps = async {
            shared.bootstrap().await;
            shared.catalog_reader.catch_up().await;
            session.verifier(user).await
        };
        let verifier = shared.gate.pass(shared.config.login_timeout / 2, steps).await?;
        Ok((session, verifier))
    }

    fn read_startup(&mut self, version: i32, mut fields: Fields) -> Result<Startup> {
        let major = version >> 16;
        let minor = version & 0xffff;
        if major != 3 {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "unsupported frontend protocol {major}.{minor}: server supports 3.0"
            );
        }
        let mut startup = Startup::default();
        let mut unknown = Vec::new();
        while let Some(name) = Some(fields.string()?).filter(|name| !name.is_empty()) {
            match (name, fields.string()?) {
                ("user", user) => startup.user = user.to_owned(),
                ("database", database) => startup.database = database.to_owned(),
                ("options", options) => drop(startup.settings.splice(..0, split_options(options)?)),
                ("replication", "false" | "off" | "no" | "0") => {}
                ("replication", "database") => startup.is_for_replication = true,
                ("replication", _) => {
                    return Err(SqlError::unsupported("physical replication")
                        .with_hint("For logical replication, connect with replication=database."));
                }
                _ if name.starts_with("_pq_.") => unknown.push(name),
                (name, value) => startup.settings.push((name.to_owned(), value.to_owned())),
            }
        }
        if minor > 0 || !unknown.is_empty() {
            self.replies.message(b'v', |body| {
                body.extend([3 << 16, unknown.len() as u32].map(u32::to_be_bytes).concat());
                body.extend(unknown.iter().flat_map(|name| name.bytes().chain([0])));
            });
        }
        if startup.user.is_empty() {
            bail!(INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        } else if startup.database.is_empty() {
            startup.database = startup.user.clone();
        }
        fields.end(startup)
    }

    /// Checks whether the client knows the password.
    async fn authenticate(&mut self, secret: ScramSecret, attempt: &mut Attempt) -> Result<bool> {
        let mut scram = self.scram.clone();
        scram.set_channel_binding_supported(self.is_secure);
        let offered =
            if scram.supports_channel_binding() { &[SCRAM_PLUS, SCRAM][..] } else { &[SCRAM] };
        let initial = self.challenge(10, format!("{}\0\0", offered.join("\0")).as_bytes()).await?;
        attempt.has_answered = true;
        let mut fields = Fields(&initial);
        let (mechanism, length) = (fields.string()?, fields.i32()?);
        let first = fields.bytes(length as usize)?;
        if !offered.contains(&mechanism) || first.starts_with(b"p=") != (mechanism == SCRAM_PLUS) {
            return Err(violation("client selected an invalid SASL authentication mechanism"));
        }
        let (answer, exchange) =
            scram.on_client_first_message_with_secret(first, secret).map_err(violation)?;
        let proof = self.challenge(11, answer.as_bytes()).await?;
        let signature = exchange.on_client_final_message(&proof);
        Ok(signature.map(|signature| self.replies.authentication(12, signature.as_bytes())).is_ok())
    }
}

/// libpq's `options`: `-c name=value` or `--name=value`, with a backslash before a space in a word.
fn split_options(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let last = words.len() - 1;
        match character {
            '\\' => words[last].extend(characters.next()),
            _ if character.is_whitespace() => words.push(String::new()),
            _ => words[last].push(character),
        }
    }
    let (mut words, mut settings) = (words.iter().filter(|word| !word.is_empty()), Vec::new());
    while let Some(word) = words.next() {
        let setting = match word.as_str() {
            "-c" => words.next().map(String::as_str),
            word => word.strip_prefix("-c").or(word.strip_prefix("--")),
        };
        let Some((name, value)) = setting.and_then(|setting| setting.split_once('=')) else {
            bail!(SYNTAX_ERROR, "invalid command-line argument for server process: {word}");
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}
