//! Storing the SQL of views, defaults, checks and indexes, and keeping its meaning through later DDL.

pub(crate) mod bound_body;
pub(super) mod deparse;
pub(crate) mod meaning;
pub(super) mod pin;
pub(super) mod shown;
pub(super) mod stored_sql;
pub(super) mod view_columns;
pub(super) mod view_groups;
pub(super) mod view_rows;
