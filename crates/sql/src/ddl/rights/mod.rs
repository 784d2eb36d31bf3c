//! DDL for roles, grants, owners and policies.

pub(super) mod access_list;
pub(super) mod grant;
pub(super) mod owner;
pub(super) mod policy;
mod revocation;
pub(super) mod role;
