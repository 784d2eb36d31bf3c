//! Keeping compiled statements, so that most requests are neither parsed nor planned.
//!
//! Each thread has two caches. One finds a statement by its exact text (`statement.rs`). The other finds
//! it by its text without the literals (`shape.rs`), and binds those as parameters (`template.rs`).
//! Neither is ever invalidated: an entry is checked against the session's catalog when it is used.

mod lru;
pub(crate) mod shape;
pub(crate) mod statement;
pub(crate) mod template;
