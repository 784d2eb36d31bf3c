//! The `storage` layer; see docs/design.md.
