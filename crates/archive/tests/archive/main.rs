//! The archive by itself, written round by round without a cluster. The simulator tests it with one.

mod backlog;
mod clones;
mod costs;
mod expiry;
mod formats;
mod handovers;
mod holds;
mod model;
mod mount_points;
mod named;
mod refusals;
mod scrubbing;
mod stand_ins;
mod stores;
mod timelines;
mod upkeep;
