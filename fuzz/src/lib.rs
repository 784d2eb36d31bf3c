//! What the targets share. `README.md` beside this crate says what each one does.

pub mod cluster;
pub mod database;
pub mod edit;
pub mod tokens;
