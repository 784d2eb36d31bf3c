//! Roles, and what each may do to an object.

use ledgerline_value::{Result, SqlError, error};
use serde::{Deserialize, Serialize};

use crate::predefined::{READ_ALL_DATA, WRITE_ALL_DATA};
use crate::{Catalog, FIRST_USER_OID, Function, Oid, Relation, Schema};

/// The grantee that stands for every role.
pub const PUBLIC: Oid = 0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub inherit: bool,
    pub create_role: bool,
    pub create_db: bool,
    pub login: bool,
    /// Whether it may use replication slots, and so read every change to every table.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub replication: bool,
    /// `BYPASSRLS`. Its members do not inherit that.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub bypass_row_security: bool,
    /// The verifier of the role's password. Without one, the role cannot log in.
    pub verifier: Option<crate::ScramVerifier>,
    /// The `timestamptz` from which the password is refused.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub valid_until: Option<i64>,
    /// On each node. It does not bind a superuser.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub connection_limit: Option<u32>,
    pub member_of: Vec<Membership>,
    /// The settings from `ALTER ROLE … SET`, which are applied at login.
    pub settings: Vec<(String, String)>,
    pub comment: Option<String>,
    /// The lap in which its oid was drawn. It tells the role from a dropped one that a session still has.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub lap: u32,
}

impl Role {
    /// Whether it is a superuser that can log in, for good. With none of those, nobody could ever
    /// make another.
    pub fn can_administer(&self) -> bool {
        let expires = self.valid_until.is_some_and(|until| until != i64::MAX);
        self.superuser && self.login && self.verifier.is_some() && !expires
    }

    /// Makes a role with the defaults of `CREATE ROLE`.
    pub fn new(oid: Oid, name: &str) -> Role {
        Role {
            oid,
            name: name.into(),
            superuser: false,
            inherit: true,
            create_role: false,
            create_db: false,
            login: false,
            replication: false,
            bypass_row_security: false,
            verifier: None,
            valid_until: None,
            connection_limit: None,
            member_of: Vec::new(),
            settings: Vec::new(),
            comment: None,
            lap: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    pub role: Oid,
    pub grantor: Oid,
    pub admin: bool,
}

/// A set of privileges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Self = Self(0);
    pub const INSERT: Self = Self(1);
    pub const SELECT: Self = Self(1 << 1);
    pub const UPDATE: Self = Self(1 << 2);
    pub const DELETE: Self = Self(1 << 3);
    pub const TRUNCATE: Self = Self(1 << 4);
    pub const REFERENCES: Self = Self(1 << 5);
    pub const TRIGGER: Self = Self(1 << 6);
    pub const EXECUTE: Self = Self(1 << 7);
    pub const USAGE: Self = Self(1 << 8);
    pub const CREATE: Self = Self(1 << 9);
    pub const TEMPORARY: Self = Self(1 << 10);
    pub const CONNECT: Self = Self(1 << 11);

    pub const ALL_ON_TABLE: Self = Self(0x7f);
    pub const ALL_ON_COLUMN: Self =
        Self::SELECT.with(Self::INSERT).with(Self::UPDATE).with(Self::REFERENCES);
    pub const ALL_ON_SEQUENCE: Self = Self::SELECT.with(Self::UPDATE).with(Self::USAGE);
    pub const ALL_ON_SCHEMA: Self = Self::USAGE.with(Self::CREATE);
    pub const ALL_ON_DATABASE: Self = Self::CREATE.with(Self::TEMPORARY).with(Self::CONNECT);

    /// Each privilege with its keyword and its letter in an `aclitem`, in PostgreSQL's order.
    pub const NAMED: [(Self, &'static str, char); 12] = [
        (Self::INSERT, "INSERT", 'a'),
        (Self::SELECT, "SELECT", 'r'),
        (Self::UPDATE, "UPDATE", 'w'),
        (Self::DELETE, "DELETE", 'd'),
        (Self::TRUNCATE, "TRUNCATE", 'D'),
        (Self::REFERENCES, "REFERENCES", 'x'),
        (Self::TRIGGER, "TRIGGER", 't'),
        (Self::EXECUTE, "EXECUTE", 'X'),
        (Self::USAGE, "USAGE", 'U'),
        (Self::CREATE, "CREATE", 'C'),
        (Self::TEMPORARY, "TEMPORARY", 'T'),
        (Self::CONNECT, "CONNECT", 'c'),
    ];

    pub fn from_keyword(keyword: &str) -> Option<Self> {
        let keyword = if keyword.eq_ignore_ascii_case("temp") { "temporary" } else { keyword };
        Self::NAMED.iter().find(|named| named.1.eq_ignore_ascii_case(keyword)).map(|named| named.0)
    }

    pub fn keywords(self) -> impl Iterator<Item = &'static str> {
        Self::NAMED.into_iter().filter(move |named| self.contains(named.0)).map(|named| named.1)
    }

    pub const fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub const fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub const fn common(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub const fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub const fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// Who may do what to one object. `None` until the first GRANT or REVOKE, and means the default
/// for that kind of object.
pub type Acl = Option<Vec<Grant>>;

/// A grant of privileges to one grantee. A list has one for each pair of grantee and grantor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub grantee: Oid,
    pub privileges: Privileges,
    /// Those of `privileges` that the grantee may pass on.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub options: Privileges,
    /// `None` for the object's owner, whoever that is.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub grantor: Option<Oid>,
}

impl Grant {
    /// Makes a grant by the owner, with no grant option.
    pub const fn new(grantee: Oid, privileges: Privileges) -> Grant {
        Grant { grantee, privileges, options: Privileges::NONE, grantor: None }
    }

    pub fn limited_to(self, most: Privileges) -> Grant {
        Grant {
            privileges: self.privileges.common(most),
            options: self.options.common(most),
            ..self
        }
    }

    /// Lists the grantee, and the grantor unless that is the owner.
    pub fn roles(&self) -> impl Iterator<Item = Oid> {
        self.grantor.into_iter().chain([self.grantee])
    }

    pub fn add_to(self, grants: &mut Vec<Grant>) {
        match grants.iter_mut().find(|it| (it.grantee, it.grantor) == (self.grantee, self.grantor))
        {
            Some(grant) => {
                grant.privileges = grant.privileges.with(self.privileges);
                grant.options = grant.options.with(self.options);
            }
            None => grants.push(self),
        }
    }
}

/// An object with an owner and an access list.
pub trait Secured {
    fn owner(&self) -> Oid;
    fn acl(&self) -> &Acl;
    /// Returns every privilege that makes sense for it.
    fn all_privileges(&self) -> Privileges;
    fn public_by_default(&self) -> Privileges {
        Privileges::NONE
    }
    /// Returns what the predefined roles may do to it, whatever its access list says.
    fn predefined_grants(&self) -> &'static [Grant] {
        &[]
    }
    /// Returns the object's kind and name for a message such as "permission denied for table
    /// accounts".
    fn noun_and_name(&self) -> (&'static str, &str);

    fn grants(&self) -> Vec<Grant> {
        self.acl().clone().unwrap_or_else(|| {
            let public = Grant::new(PUBLIC, self.public_by_default());
            let owner = Grant::new(self.owner(), self.all_privileges());
            [public, owner].into_iter().filter(|g| g.privileges != Privileges::NONE).collect()
        })
    }
}

impl Secured for Relation {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        if self.sequence().is_some() {
            Privileges::ALL_ON_SEQUENCE
        } else {
            Privileges::ALL_ON_TABLE
        }
    }
    fn predefined_grants(&self) -> &'static [Grant] {
        const WRITES: Privileges =
            Privileges::INSERT.with(Privileges::UPDATE).with(Privileges::DELETE);
        const READER: Grant = Grant::new(READ_ALL_DATA, Privileges::SELECT);
        const WRITER: Grant = Grant::new(WRITE_ALL_DATA, WRITES);
        if self.oid < FIRST_USER_OID { &[READER] } else { &[READER, WRITER] }
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        (self.noun(), &self.name)
    }
}

impl Secured for Function {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::EXECUTE
    }
    fn public_by_default(&self) -> Privileges {
        Privileges::EXECUTE
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        (self.noun(), &self.name)
    }
}

impl Secured for Schema {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::ALL_ON_SCHEMA
    }
    fn predefined_grants(&self) -> &'static [Grant] {
        const GRANTS: [Grant; 2] = [
            Grant::new(READ_ALL_DATA, Privileges::USAGE),
            Grant::new(WRITE_ALL_DATA, Privileges::USAGE),
        ];
        &GRANTS
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("schema", &self.name)
    }
}

impl Secured for crate::Database {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::ALL_ON_DATABASE
    }
    fn public_by_default(&self) -> Privileges {
        Privileges::CONNECT.with(Privileges::TEMPORARY)
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("database", &self.name)
    }
}

impl Secured for crate::EnumType {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::USAGE
    }
    fn public_by_default(&self) -> Privileges {
        Privileges::USAGE
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("type", &self.name)
    }
}

impl Catalog {
    pub fn is_superuser(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    pub fn manages_roles(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser || role.create_role)
    }

    /// Whether `role` may `SET ROLE` to `other`.
    pub fn is_member_of(&self, role: Oid, other: Oid) -> bool {
        self.is_superuser(role) || self.reaches(role, other, false)
    }

    /// Whether `role` has the privileges of `other` without `SET ROLE`.
    pub fn acts_as(&self, role: Oid, other: Oid) -> bool {
        self.is_superuser(role) || self.reaches(role, other, true)
    }

    /// Whether `role` may cancel or end the sessions of the role `login`.
    pub fn may_signal(&self, role: Oid, login: Oid) -> bool {
        let is_outranked = self.is_superuser(login) && !self.is_superuser(role);
        !is_outranked
            && (self.acts_as(role, login) || self.acts_as(role, crate::predefined::SIGNAL_BACKEND))
    }

    /// Whether `role` is `other` or a member of it. Being a superuser does not count.
    pub fn reaches(&self, role: Oid, other: Oid, inheriting: bool) -> bool {
        role == other || self.roles_reached(role, inheriting).contains(&other)
    }

    /// Returns `role` and every role that it is a member of, directly or not. If `inheriting`, it
    /// returns only those whose privileges it has without `SET ROLE`.
    pub(crate) fn roles_reached(&self, role: Oid, inheriting: bool) -> Vec<Oid> {
        let mut reached = vec![role];
        let mut next = 0;
        while let Some(&oid) = reached.get(next) {
            next += 1;
            let Some(role) = self.role(oid).filter(|it| it.inherit || !inheriting) else {
                continue;
            };
            if oid == self.database().owner {
                reached.push(crate::DATABASE_OWNER);
            }
            for membership in &role.member_of {
                if !reached.contains(&membership.role) {
                    reached.push(membership.role);
                }
            }
        }
        reached
    }

    /// Whether `role` is a superuser, or can become one by `SET ROLE`.
    pub fn leads_to_superuser(&self, role: Oid) -> bool {
        self.roles_reached(role, false).into_iter().any(|other| self.is_superuser(other))
    }

    /// Whether `role` was granted `other` with `ADMIN OPTION`, directly or not.
    pub fn has_admin_option(&self, role: Oid, other: Oid) -> bool {
        let holders = self.roles_reached(role, false).into_iter().filter_map(|oid| self.role(oid));
        holders.flat_map(|holder| &holder.member_of).any(|it| it.role == other && it.admin)
    }

    /// Returns all that `role` may do to `object`.
    pub fn privileges(&self, role: Oid, object: &dyn Secured) -> Privileges {
        if self.is_superuser(role) {
            return object.all_privileges();
        }
        let inherited = self.roles_reached(role, true);
        let mut held = Privileges::NONE;
        for grant in object.grants().iter().chain(object.predefined_grants()) {
            if grant.grantee == PUBLIC || inherited.contains(&grant.grantee) {
                held = held.with(grant.privileges);
            }
        }
        held.common(object.all_privileges())
    }

    /// Fails with 42501 unless `role` has all of `needed`. A plan need check only once, since it
    /// depends on the object and on the roles that this reads (`lookups.rs`).
    pub fn require(&self, role: Oid, object: &dyn Secured, needed: Privileges) -> Result<()> {
        if self.privileges(role, object).contains(needed) { Ok(()) } else { Err(denied(object)) }
    }

    pub fn require_owner(&self, role: Oid, object: &dyn Secured) -> Result<()> {
        if self.acts_as(role, object.owner()) {
            return Ok(());
        }
        let (noun, name) = object.noun_and_name();
        Err(error!(INSUFFICIENT_PRIVILEGE, "must be owner of {noun} {name}"))
    }
}

pub fn denied(object: &dyn Secured) -> SqlError {
    let (noun, name) = object.noun_and_name();
    error!(INSUFFICIENT_PRIVILEGE, "permission denied for {noun} {name}")
}
