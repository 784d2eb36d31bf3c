//! The `value` layer; see docs/design.md.
