//! The server as its clients meet it: real sockets, over a volume in memory.

mod bad_input;
mod balancing;
mod barrier_upserts;
mod catalog_loads;
mod catalog_size;
mod cold_keys;
mod commutative;
mod concurrent_ddl;
mod databases;
mod earlier_builds;
mod early_key_checks;
mod element_assignments;
mod explain;
mod extended;
mod generated_calls;
mod gin;
mod grouping_keys;
mod handshakes;
mod held_columns;
mod held_replies;
mod hidden_rows;
mod immediate_commits;
mod imported_snapshots;
mod interrupts;
mod isolation;
mod key_waits;
mod large;
mod large_inputs;
mod literals;
mod login;
mod long_lists;
mod lost_advisory_locks;
mod memory;
mod monitoring;
mod moving_rows;
mod node;
mod notify;
mod oids;
mod outcomes;
mod panics;
mod parallel;
mod parallel_maintenance;
mod passed_over_rows;
mod raw;
mod refusals;
mod replication;
mod roles;
mod routine_corners;
mod row_security;
mod schedules;
mod scripts;
mod security;
mod short_of_room;
mod slot_moves;
mod spills;
mod stable_deferred_triggers;
mod stale_catalogs;
mod starved;
mod statistics;
mod stored_meanings;
mod subscription_workers;
mod subscriptions;
mod temporary;
mod transaction_ids;
mod unlike_types;
mod user_types;
mod verify;
mod volatile_calls;
mod writing_calls;

use ledgerline_memory::meter::Metered;
use mimalloc::MiMalloc;

/// The product's own. The system's allocator changes the process's mappings for each few kilobytes that
/// a thread's heap grows by, and all the tests here would queue for the kernel's one lock on those.
#[global_allocator]
static ALLOCATOR: Metered<MiMalloc> = Metered(MiMalloc);
