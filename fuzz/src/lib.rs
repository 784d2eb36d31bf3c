//! What the targets share. `README.md` beside this crate says what each one does.

pub mod cluster;
pub mod database;
pub mod draw;
pub mod edit;
pub mod lone;
pub mod plausible;
pub mod tokens;
