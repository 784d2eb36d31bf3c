//! Particular stories, each told step by step, under the same referee as the random seeds.
//!
//! Time here is simulated and work takes none, so a bound on it tests the protocol's waits and
//! timeouts, and says nothing of any machine's speed.

mod abandoned_cuts;
mod adoption;
mod allowances;
mod archive;
mod archive_costs;
mod archive_damage;
mod archive_expiry;
mod archive_mounts;
mod archive_room;
mod archive_veto;
mod bulk;
mod client;
mod clocks;
mod confirmations;
mod disks;
mod doubt;
mod failover;
mod feed;
mod generations;
mod growth;
mod handover;
mod hypervisors;
mod lapses;
mod lending;
mod long_history;
mod membership;
mod namesakes;
mod new_stores;
mod overload;
mod planted;
mod rebuilding;
mod recovery;
mod restarts;
mod restore;
mod rivals;
mod rollback;
mod room;
mod seeds;
mod slow_links;
mod slow_voters;
mod snapshots;
mod stage;
mod standbys;
mod stewardship;
mod storms;
mod stripes;
mod ties;
mod traffic;
mod unaided;
mod witnesses;
mod written_off;
