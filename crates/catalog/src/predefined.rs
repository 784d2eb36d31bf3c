//! PostgreSQL's predefined roles. They are part of the program, and only their members are stored.

use crate::{BOOTSTRAP_SUPERUSER, DATABASE_OWNER, FIRST_USER_OID, Membership, Oid, Role};

/// Members of this role may read every table, view and sequence, and use every schema.
pub(crate) const READ_ALL_DATA: Oid = 6181;
/// Members of this role may write to every table and sequence, and use every schema.
pub(crate) const WRITE_ALL_DATA: Oid = 6182;
/// Members of this role may see what every session is doing, and the size of the database.
pub const READ_ALL_STATS: Oid = 3375;
/// Members of this role may cancel or end the session of any role that is not a superuser.
pub const SIGNAL_BACKEND: Oid = 4200;
/// Members of this role may list the log's files.
pub const MONITOR: Oid = 3373;

const READ_ALL_SETTINGS: Oid = 3374;
const STAT_SCAN_TABLES: Oid = 3377;

/// The predefined roles, each with the roles that it is a member of. Those that no code consults
/// guard what every role may do here (reading settings) or what none may (server files and
/// programs, `CHECKPOINT`).
const ROLES: [(Oid, &str, &[Oid]); 12] = [
    (DATABASE_OWNER, "pg_database_owner", &[]),
    (READ_ALL_DATA, "pg_read_all_data", &[]),
    (WRITE_ALL_DATA, "pg_write_all_data", &[]),
    (MONITOR, "pg_monitor", &[READ_ALL_SETTINGS, READ_ALL_STATS, STAT_SCAN_TABLES]),
    (READ_ALL_SETTINGS, "pg_read_all_settings", &[]),
    (READ_ALL_STATS, "pg_read_all_stats", &[]),
    (STAT_SCAN_TABLES, "pg_stat_scan_tables", &[]),
    (4569, "pg_read_server_files", &[]),
    (4570, "pg_write_server_files", &[]),
    (4571, "pg_execute_server_program", &[]),
    (SIGNAL_BACKEND, "pg_signal_backend", &[]),
    (4544, "pg_checkpoint", &[]),
];

pub fn roles() -> impl Iterator<Item = Role> {
    let membership = |&role| Membership { role, grantor: BOOTSTRAP_SUPERUSER, admin: false };
    ROLES.into_iter().map(move |(oid, name, member_of)| Role {
        member_of: member_of.iter().map(membership).collect(),
        ..Role::new(oid, name)
    })
}

pub fn is_predefined(role: Oid) -> bool {
    role < FIRST_USER_OID && role != BOOTSTRAP_SUPERUSER
}
