//! The server as its clients meet it: real sockets, over a volume in memory.

mod bad_input;
mod balancing;
mod cold_keys;
mod commutative;
mod concurrent_ddl;
mod extended;
mod held_columns;
mod held_replies;
mod interrupts;
mod isolation;
mod large;
mod literals;
mod login;
mod long_lists;
mod memory;
mod moving_rows;
mod node;
mod notify;
mod panics;
mod raw;
mod roles;
mod schedules;
mod scripts;
mod security;
mod short_of_room;
mod stale_catalogs;
mod temporary;
mod verify;

use std::alloc::System;

use ledgerline_memory::meter::Metered;

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);
