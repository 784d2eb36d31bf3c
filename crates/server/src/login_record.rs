//! The line that each failed login leaves in the log.
//!
//! ```text
//! WARN a login failed peer=192.0.2.7 port=51234 user="teller" state="28P01" reason="the password is wrong"
//! ```
//!
//! People type passwords in the wrong field, and errors quote what they were given. So the only text
//! of a client's that is logged is the name of a role that exists, as a string that the log escapes.

use std::net::SocketAddr;

use ledgerline_value::{SqlError, state};

/// The target of these lines. Strangers decide how many there are, so nobody waits for one.
pub const LOGIN_LOG: &str = module_path!();

/// What is known of one login so far.
pub struct Attempt {
    pub peer: SocketAddr,
    /// The name that the client gave, if it is a role's.
    pub role: Option<String>,
    /// Whether a failure would need a line. A connection that never asks for anything is no login,
    /// and nor is a cancel request.
    pub is_open: bool,
    /// Whether it has answered the request for a password. Health checks such as `pg_isready` leave
    /// before that, and so does `psql` in order to ask its user.
    pub has_answered: bool,
}

impl Attempt {
    pub fn new(peer: SocketAddr) -> Self {
        Self { peer, role: None, is_open: false, has_answered: false }
    }

    pub fn record_error(&mut self, error: &SqlError) {
        let reason = match error.state {
            state::INVALID_PASSWORD if self.role.is_some() => "the password is wrong",
            state::INVALID_PASSWORD => "there is no such role",
            state::INVALID_CATALOG_NAME => "there is no such database",
            state::INSUFFICIENT_PRIVILEGE => "permission is denied",
            state::CONNECTION_FAILURE if !self.has_answered => return self.is_open = false,
            state::CONNECTION_FAILURE => "the client left",
            state::ADMIN_SHUTDOWN => "a gateway's session could not move here",
            state::PROTOCOL_VIOLATION => "the client broke the protocol",
            // These messages are the server's own words, with at most a role's name.
            state::INVALID_AUTHORIZATION_SPECIFICATION
            | state::CANNOT_CONNECT_NOW
            | state::TOO_MANY_CONNECTIONS => &error.message,
            _ => "the session could not be started as asked",
        };
        self.write(Some(error.state.as_str()), reason);
    }

    /// Records a failure of which the client is not told.
    pub fn record(&mut self, reason: &'static str) {
        self.write(None, reason);
    }

    fn write(&mut self, state: Option<&str>, reason: &str) {
        if std::mem::take(&mut self.is_open) {
            let (peer, port, user) = (self.peer.ip(), self.peer.port(), self.role.as_deref());
            tracing::warn!(target: LOGIN_LOG, %peer, port, user, state, reason, "a login failed");
        }
    }
}
