//! The `server` layer; see docs/design.md.
