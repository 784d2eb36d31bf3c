//! The bytes in which a session's state goes from one node to another, through its gateway.
//!
//! The state is a set of parts, each under a key, so that only what has changed is sent. Each part is
//! [`STATE_VERSION`] and then a value in `postcard`. The two nodes are of different releases in just the
//! switchover that an upgrade makes, so the tests below pin those bytes.
//!
//! The ticket has all that gives the session any right, and the server signs it. The other parts give
//! no right that the session lacks.

use std::collections::BTreeMap;

use ledgerline_catalog::{DatabaseId, Membership, Oid, Role, ScramVerifier};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::settings::MovedSettings;

/// Raise this with any change to a part or to its meaning. A node ends a session that has a version
/// which it cannot read.
pub const STATE_VERSION: u8 = 1;

/// The key of a session's ticket.
pub const TICKET: &[u8] = b"T";
/// The key of `currval`'s values, each with its sequence's oid and lap.
pub(super) const SEQUENCES: &[u8] = b"q";
/// The key of the ids of the sequences that the session has been shown on a replica, in rising order.
pub(super) const SEEN_AHEAD: &[u8] = b"a";
/// The key of a [`MovedStatement`] is this and its name.
pub(super) const STATEMENT: u8 = b's';

#[derive(Serialize, Deserialize)]
pub(super) struct SessionTicket {
    pub login: Login,
    pub database: DatabaseId,
    pub settings: MovedSettings,
    /// Each role that the session has acted as, with its lap.
    pub roles_taken: BTreeMap<Oid, u32>,
    /// The settings as the client has been told them, by name.
    pub reported: BTreeMap<String, Box<str>>,
}

/// A role as it was when its password was proved.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Login {
    pub role: Oid,
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub(super) struct MovedStatement<'a> {
    pub text: &'a str,
    /// If `PREPARE` made it, this is where that is in `text`.
    pub from_sql: Option<(usize, usize)>,
    pub created: i64,
    pub declared: Vec<Oid>,
    /// This is `None` if no other node could give the statement the same meaning.
    pub meaning: Option<Meaning>,
}

/// What a client relies on in a statement that it has prepared.
#[derive(Serialize, Deserialize)]
pub(super) struct Meaning {
    pub param_types: Vec<Oid>,
    /// A hash of the columns' names and types.
    pub columns: u64,
    /// The time zone and the order of dates, if a literal may depend on them.
    pub literals: Option<(String, bool)>,
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![STATE_VERSION])
        .expect("a session's state has no part of unknown length")
}

/// The error completes "the session cannot move because …".
pub(super) fn decode<'a, T: Deserialize<'a>>(part: &'a [u8]) -> Result<T, &'static str> {
    let [STATE_VERSION, value @ ..] = part else {
        return Err("its last node runs another release");
    };
    postcard::from_bytes(value).or(Err("its state is malformed"))
}

impl Meaning {
    /// Says whether a statement that has been compiled anew means what it did `before`.
    pub fn keeps(&self, before: &Meaning) -> bool {
        let Meaning { param_types, columns, literals } = self;
        (param_types, columns) == (&before.param_types, &before.columns)
            && (literals.is_none() || *literals == before.literals)
    }
}

impl Login {
    pub fn of(role: &Role) -> Self {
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
            // These concern only new logins, or give no right.
            valid_until: _,
            connection_limit: _,
            settings: _,
            comment: _,
        } = role;
        let rights =
            [superuser, inherit, create_role, create_db, login, replication, bypass_row_security];
        let password = verifier.as_ref().map(|ScramVerifier { stored_key, .. }| stored_key);
        let memberships =
            member_of.iter().map(|Membership { role, grantor, admin }| (role, grantor, admin));
        let facts = encode(&(lap, name, rights, password, Vec::from_iter(memberships)));
        let digest = digest(&SHA256, &facts).as_ref().try_into().expect("SHA-256 gives 32 bytes");
        Self { role: *oid, digest }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Checks that `bytes` are read as `value`, and written again exactly.
    fn check<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8], value: Value) {
        let part: T = decode(bytes).unwrap();
        assert_eq!(serde_json::to_value(&part).unwrap(), value, "raise STATE_VERSION");
        assert_eq!(encode(&part), bytes, "raise STATE_VERSION");
    }

    #[test]
    fn every_part_keeps_its_bytes() {
        let settings = b"\x01\x01a\x01b\x0b\x00\x01\x01a\x01c\x0c\x01\x0d\x01\x03x.y";
        let ticket =
            [b"\x01\x0a", &[7; 32][..], b"\x05", settings, b"\x01\x0d\x02\x01\x01n\x01v"].concat();
        check::<SessionTicket>(
            &ticket,
            json!({
                "login": {"role": 10, "digest": ([7; 32])},
                "database": 5,
                "settings": {
                    "at_login": {"text": {"a": "b"}, "session_role": 11, "role": null},
                    "now": {"text": {"a": "c"}, "session_role": 12, "role": 13},
                    "custom": ["x.y"],
                },
                "roles_taken": {"13": 2},
                "reported": {"n": "v"},
            }),
        );
        check::<MovedStatement>(
            b"\x01\x03END\x01\x00\x03\x08\x01\x17\x01\x01\x19\x09\x01\x03UTC\x01",
            json!({
                "text": "END",
                "from_sql": [0, 3],
                "created": 4,
                "declared": [23],
                "meaning": {"param_types": [25], "columns": 9, "literals": ["UTC", true]},
            }),
        );
    }

    #[test]
    fn a_roles_digest_keeps_its_bytes() {
        let role = serde_json::from_value(json!({
            "oid": 10, "name": "teller", "superuser": false, "inherit": true, "create_role": false,
            "create_db": false, "login": true, "settings": [], "comment": null,
            "member_of": [{"role": 11, "grantor": 12, "admin": true}],
            "verifier": {"iterations": 1, "salt": [2], "stored_key": ([3; 32]), "server_key": ([4; 32])},
        }));
        assert_eq!(Login::of(&role.unwrap()).digest[..4], [195, 4, 225, 120]);
    }

    #[test]
    fn a_part_of_another_version_is_refused() {
        assert_eq!(decode::<u8>(&[STATE_VERSION, 3]), Ok(3));
        assert_eq!(
            decode::<u8>(&[STATE_VERSION + 1, 3]),
            Err("its last node runs another release")
        );
    }
}
