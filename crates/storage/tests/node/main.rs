//! Storage nodes driven message by message, as a writer would, against a model of the log.

mod archiving;
mod bad_blocks;
mod chaos;
mod copies;
mod disks;
mod fencing;
mod fleet;
mod freed_pages;
mod fuzz;
mod holes;
mod hot_pages;
mod largest_allocation;
mod leader;
mod model;
mod pages;
mod pins;
mod probes;
mod reads;
mod real_files;
mod relays;
mod removed_files;
mod saved_filters;
