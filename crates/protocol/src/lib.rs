//! The `protocol` layer; see docs/design.md.
