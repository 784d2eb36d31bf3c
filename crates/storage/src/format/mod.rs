//! The files in a node's folder, and the values in the small ones (`docs/internals/formats.md`).
//!
//! The journal's frames and a layer's blocks are defined beside the code that reads them, in
//! `journal` and `layer`.

pub mod damage_note;
pub mod files;
pub mod filter_file;
pub mod hard_state;
pub mod manifest;
pub mod parity;
