//! The one binary: every role of a node, and every operator's tool.
//!
#![doc = include_str!("../README.md")]

mod allocator;
mod commands;
mod config;
mod node;
mod process;
mod status;

use std::process::ExitCode;

use anstream::eprintln;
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
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
