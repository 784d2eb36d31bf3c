#![doc = include_str!("../README.md")]

pub mod bind;
mod command;
mod env;
pub mod expr;
pub mod logical;
pub mod moment;
pub mod partitions;
pub mod plan;
mod statement;
mod variables;
pub mod write_rules;
mod writing_calls;

pub use command::Command;
pub use env::{PlanEnv, SystemFunction};
pub use statement::{Body, PlannedStatement, ResultColumn, plan_statement};
pub use variables::{Variable, Variables};
