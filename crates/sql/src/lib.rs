//! The `sql` layer; see docs/design.md.
