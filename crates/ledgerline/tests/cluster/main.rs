//! Whole clusters of real processes, driven only through the command line and their sockets.
//! One binary, because each one is slow to link.

mod audit;
mod bad_disks;
mod bad_input;
mod clients;
mod commands;
mod console;
mod crowds;
mod differential;
mod doors;
mod failover;
mod formats;
mod harness;
mod health;
mod loads;
mod logs;
mod main_job;
mod operations;
mod repair;
mod replicas;
mod rollback;
mod schema_changes;
mod slips;
mod small_cache;
mod switchover;
mod tools;
mod verify;
