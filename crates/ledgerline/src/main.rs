//! The one binary: every role of a node, and every operator's tool.
//!
#![doc = include_str!("../README.md")]

// Its printing macros ignore a closed pipe, where the standard ones of the same names panic.
#[macro_use(eprint, eprintln, print, println)]
extern crate anstream;

mod allocator;
mod commands;
mod config;
mod node;
mod printable;
mod process;
mod status;
mod version;

use std::process::ExitCode;

use ledgerline_storage::StartError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

fn main() -> ExitCode {
    allocator::keep_memory();
    // A writer has a socket for each client and two for each storage node.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).ok();
    // A broken invariant stops the process and not just one thread. Only a bug in one SQL
    // statement does not.
    ledgerline_server::install_panic_hook();

    match commands::run(commands::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            node::logging::before_last_words();
            eprintln!("error: {error:#}");
            match error.downcast_ref() {
                Some(StartError::Namesake { .. } | StartError::Copied { .. }) => {
                    ledgerline_host::EXIT_FOR_GOOD.into()
                }
                _ => ExitCode::FAILURE,
            }
        }
    }
}
