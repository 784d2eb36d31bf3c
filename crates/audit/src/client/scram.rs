//! SCRAM-SHA-256 (RFC 5802), remembering the salted password. Deriving it takes milliseconds by
//! design, and a thousand clients reconnecting would charge that to the failover being measured.

use std::num::NonZeroU32;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use ring::{digest, hmac, pbkdf2};

#[derive(Clone)]
pub(super) struct Password {
    bytes: Vec<u8>,
    last: Arc<Mutex<Option<Salted>>>,
}

struct Salted {
    salt: Vec<u8>,
    rounds: NonZeroU32,
    key: [u8; 32],
}

impl Password {
    pub(super) fn new(bytes: Vec<u8>) -> Self {
        Self { bytes, last: Arc::default() }
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn salted(&self, salt: Vec<u8>, rounds: NonZeroU32) -> [u8; 32] {
        let mut last = self.last.lock();
        if let Some(last) = last.as_ref().filter(|last| last.salt == salt && last.rounds == rounds)
        {
            return last.key;
        }
        let mut key = [0; 32];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, &salt, &self.bytes, &mut key);
        last.insert(Salted { salt, rounds, key }).key
    }
}

pub(super) struct Scram {
    nonce: String,
    server_signature: Option<hmac::Tag>,
    is_proved: bool,
}

fn sign(key: &[u8], text: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes())
}

impl Scram {
    pub(super) fn new() -> Self {
        let nonce = BASE64_STANDARD.encode(rand::random::<[u8; 18]>());
        Self { nonce, server_signature: None, is_proved: false }
    }

    /// Whether the server has shown that it knows the password.
    pub(super) fn is_proved(&self) -> bool {
        self.is_proved
    }

    pub(super) fn first_message(&self) -> String {
        format!("n,,n=,r={}", self.nonce)
    }

    pub(super) fn prove(&mut self, password: &Password, challenge: &[u8]) -> Option<String> {
        let challenge = std::str::from_utf8(challenge).ok()?;
        let field = |name| challenge.split(',').find_map(|field| field.strip_prefix(name));
        let nonce = field("r=").filter(|nonce| nonce.starts_with(&self.nonce))?;
        let salt = BASE64_STANDARD.decode(field("s=")?).ok()?;
        let salted = password.salted(salt, field("i=")?.parse().ok()?);

        let reply = format!("c=biws,r={nonce}");
        let transcript = format!("n=,r={},{challenge},{reply}", self.nonce);
        let client_key = sign(&salted, "Client Key");
        let stored_key = digest::digest(&digest::SHA256, client_key.as_ref());
        let signature = sign(stored_key.as_ref(), &transcript);
        let proof: Vec<u8> =
            client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b).collect();
        self.server_signature = Some(sign(sign(&salted, "Server Key").as_ref(), &transcript));
        Some(format!("{reply},p={}", BASE64_STANDARD.encode(proof)))
    }

    pub(super) fn check_server(&mut self, outcome: &[u8]) -> Option<()> {
        let claimed = BASE64_STANDARD.decode(outcome.strip_prefix(b"v=")?).ok()?;
        self.is_proved = claimed == self.server_signature?.as_ref();
        self.is_proved.then_some(())
    }
}
