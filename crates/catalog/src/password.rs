//! Passwords, which are kept only as SCRAM-SHA-256 verifiers (RFC 5802, RFC 7677).

use std::fmt;
use std::num::NonZeroU32;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

/// PostgreSQL's default, which every driver accepts.
const ITERATIONS: u32 = 4096;

/// What is stored of a password. It is enough to check a login, and not enough to make one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScramVerifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl ScramVerifier {
    pub fn from_password(password: &str, salt: [u8; 16]) -> ScramVerifier {
        ScramVerifier::derive(password, &salt, ITERATIONS)
    }

    /// Whether it was made from `password`. This is not timing-safe, so it is not for logins.
    pub fn is_of(&self, password: &str) -> bool {
        let other = ScramVerifier::derive(password, &self.salt, self.iterations);
        other.stored_key == self.stored_key
    }

    fn derive(password: &str, salt: &[u8], iterations: u32) -> ScramVerifier {
        // libpq uses the raw bytes of a password that SASLprep refuses or would leave empty, so the
        // server must too.
        let prepared = stringprep::saslprep(password).ok().filter(|it| !it.is_empty());
        let password = prepared.unwrap_or(password.into());
        let mut salted = [0; 32];
        let rounds = NonZeroU32::new(iterations).unwrap_or(NonZeroU32::MIN);
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, salt, password.as_bytes(), &mut salted);
        let key = hmac::Key::new(hmac::HMAC_SHA256, &salted);
        let stored_key = digest::digest(&digest::SHA256, hmac::sign(&key, b"Client Key").as_ref());
        let sized = |bytes: &[u8]| bytes.try_into().expect("SHA-256 gives 32 bytes");
        ScramVerifier {
            iterations,
            salt: salt.to_vec(),
            stored_key: sized(stored_key.as_ref()),
            server_key: sized(hmac::sign(&key, b"Server Key").as_ref()),
        }
    }

    /// Reads the form in which psql's `\password` and `pg_dumpall` send a verifier.
    pub fn parse(text: &str) -> Option<ScramVerifier> {
        let (parameters, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let (iterations, salt) = parameters.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(ScramVerifier {
            iterations: iterations.parse().ok()?,
            salt: BASE64.decode(salt).ok()?,
            stored_key: BASE64.decode(stored_key).ok()?.try_into().ok()?,
            server_key: BASE64.decode(server_key).ok()?.try_into().ok()?,
        })
    }

    /// Writes the verifier in the form that [`ScramVerifier::parse`] reads.
    pub fn to_text(&self) -> String {
        let [salt, stored, server] =
            [&self.salt[..], &self.stored_key, &self.server_key].map(|bytes| BASE64.encode(bytes));
        format!("SCRAM-SHA-256${}:{salt}${stored}:{server}", self.iterations)
    }
}

/// Prints no key, so that a verifier cannot reach a log.
impl fmt::Debug for ScramVerifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ScramVerifier")
    }
}
