//! DDL for enums, domains and composite types.

pub(super) mod composite;
pub(super) mod domain;
pub(super) mod enums;
pub(super) mod stored_results;
