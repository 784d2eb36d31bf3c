//! The `meta` layer; see docs/design.md.
