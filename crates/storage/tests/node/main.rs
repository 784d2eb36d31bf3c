//! Storage nodes driven message by message, as a writer would, against a model of the log.

mod bad_blocks;
mod chaos;
mod copies;
mod disks;
mod fencing;
mod fleet;
mod freed_pages;
mod fuzz;
mod holder;
mod holes;
mod hot_pages;
mod largest_allocation;
mod model;
mod pages;
mod reads;
mod real_files;
mod relays;
mod removed_files;
