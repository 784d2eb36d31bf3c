//! The proof with which a gateway takes a session to another node, since SCRAM cannot be replayed.
//!
//! A ticket holds all of a session's state that gives it any right: its roles, its database and its
//! settings. It is signed with a key that is derived from a secret of the volume's, from the role as
//! it was at the login, and from the gateway's certificate and its name for the session. If any of
//! those differs on the next node, that node derives another key, and the ticket is void.

use ledgerline_catalog::{Catalog, DatabaseId, Oid, Role};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::settings::MovedSettings;

/// A ticket is good for an hour, in microseconds.
pub(super) const LIFE: i64 = 3_600_000_000;
const SIGNATURE_BYTES: usize = 32;
/// These complete "the session cannot move because …".
pub(super) const VOID: &str = "its password, its role or the gateway's certificate has changed";
const EXPIRED: &str = "its ticket has expired";

#[derive(Serialize, Deserialize)]
pub(super) struct SessionTicket {
    pub user: String,
    pub database: DatabaseId,
    pub expires: i64,
    pub settings: MovedSettings,
    /// Each role that the session has acted as, with its lap.
    pub roles_taken: Vec<(Oid, u32)>,
    /// The settings as the client has been told them.
    pub reported: Vec<Option<Box<str>>>,
}

pub(super) struct TicketKey(hmac::Tag);

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a session's state has no part of unknown length")
}

impl TicketKey {
    /// `bearer` names the gateway and the session. Gives `None` if the volume has no secret yet.
    pub fn derive(catalog: &Catalog, role: &Role, bearer: &[u8]) -> Option<Self> {
        let Role {
            oid,
            name,
            superuser,
            inherit,
            create_role,
            create_db,
            login,
            replication,
            bypass_row_security,
            verifier,
            member_of,
            lap,
            // Each login checks these two anew, and the others give no right.
            valid_until: _,
            connection_limit: _,
            settings: _,
            comment: _,
        } = role;
        let rights =
            [superuser, inherit, create_role, create_db, login, replication, bypass_row_security];
        // Strangers can have this secret sign any user's name, for a decoy's salt. No name has a zero.
        let message = encode(&(0u8, oid, lap, name, rights, verifier, member_of, bearer));
        let secret = hmac::Key::new(hmac::HMAC_SHA256, &catalog.first_database().decoy_key?);
        Some(Self(hmac::sign(&secret, &message)))
    }

    fn key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.0.as_ref())
    }

    pub fn sign(&self, ticket: &SessionTicket) -> Vec<u8> {
        let mut signed = encode(ticket);
        signed.extend(hmac::sign(&self.key(), &signed).as_ref());
        signed
    }

    /// Gives the ticket if this key has signed it and it is good at `now`, and otherwise the reason.
    pub fn open(&self, signed: &[u8], now: i64) -> Result<SessionTicket, &'static str> {
        let (body, signature) = signed.split_last_chunk::<SIGNATURE_BYTES>().ok_or(VOID)?;
        hmac::verify(&self.key(), body, signature).or(Err(VOID))?;
        let ticket: SessionTicket = postcard::from_bytes(body).or(Err(VOID))?;
        if ticket.expires < now { Err(EXPIRED) } else { Ok(ticket) }
    }
}

/// Gives the role that a ticket claims to be for, which decides the key to check it with.
pub(super) fn claimed_user(signed: &[u8]) -> Option<&str> {
    postcard::from_bytes(signed).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_expires_and_takes_no_later_end_from_its_bearer() {
        let key = TicketKey(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"secret"), b"role"));
        // Zeros are a ticket whose every field is empty.
        let mut ticket: SessionTicket = postcard::from_bytes(&[0; 32]).unwrap();
        ticket.expires = LIFE;
        let signed = key.sign(&ticket);
        assert_eq!(key.open(&signed, LIFE).err(), None);
        assert_eq!(key.open(&signed, LIFE + 1).err(), Some(EXPIRED));

        ticket.expires = 2 * LIFE;
        let extended = [&encode(&ticket), &signed[signed.len() - SIGNATURE_BYTES..]].concat();
        assert_eq!(key.open(&extended, LIFE + 1).err(), Some(VOID));
    }
}
