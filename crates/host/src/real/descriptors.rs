//! Shares out the process's limit on open files, so that a crowd at one port cannot close the others,
//! or leave none for links to storage and for temporary files.

use rustix::process::{Resource, getrlimit};

/// Covers two links to each of a thousand storage nodes, the other ports' crowds, and temporary files.
const MOST_KEPT_FROM_CLIENTS: usize = 8192;
/// Covers an event loop, and its share of the loops for logins and slow statements.
const PER_EVENT_LOOP: usize = 8;

pub fn limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// How many sockets the SQL port may have open.
pub fn for_clients(event_loops: usize) -> usize {
    let free = limit().saturating_sub(event_loops * PER_EVENT_LOOP);
    free - MOST_KEPT_FROM_CLIENTS.min(free / 2)
}

/// How many connections without a credential any other port may hold, if it would like `wanted`.
pub fn for_strangers(wanted: usize) -> usize {
    (limit() / 16).clamp(1, wanted)
}
