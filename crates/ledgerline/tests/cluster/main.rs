//! Whole clusters of real processes, driven only through the command line and their sockets.
//! One binary, because each one is slow to link.

mod access;
mod applications;
mod audit;
mod backups;
mod bad_disks;
mod bad_input;
mod certificates;
mod clients;
mod commands;
mod console;
mod crowds;
mod differential;
mod exported_snapshots;
mod failover;
mod formats;
mod haproxy;
mod health;
mod large;
mod loads;
mod logs;
mod main_job;
mod monitoring;
mod notify;
mod operations;
mod repair;
mod replicas;
mod replication;
mod rollback;
mod schema_changes;
mod slips;
mod small_cache;
mod switchover;
mod tools;
mod verify;
mod vouch;
