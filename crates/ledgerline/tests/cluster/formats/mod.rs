//! Bytes that an earlier build wrote, which every build must read (`docs/internals/formats.md`).
//!
//! `make pin-formats` runs these tests with `PIN_FORMATS` set. They then add the samples that are
//! missing, and replace those of a format whose version was raised. They still fail, and write
//! nothing, if a sample no longer reads and its version is unchanged.

mod generator;
mod samples;
mod undecodable;
mod volume;

use std::path::{Path, PathBuf};

fn is_pinning() -> bool {
    std::env::var_os("PIN_FORMATS").is_some()
}

fn pinned_file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(name)
}
