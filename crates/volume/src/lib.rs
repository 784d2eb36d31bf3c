//! The `volume` layer; see docs/design.md.
