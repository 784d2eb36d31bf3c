#![doc = include_str!("../README.md")]

pub mod bind;
mod command;
mod definitions;
mod env;
pub mod expr;
pub mod labels;
pub mod logical;
pub mod moment;
pub mod partitions;
pub mod plan;
mod rule_owners;
mod statement;
mod statistics;
mod value_probes;
mod variables;
mod visibility;
mod write_effects;
pub mod write_rules;
mod writing_calls;

pub use bind::collations::is_collatable;
pub use command::Command;
pub use definitions::Definitions;
pub use env::{PlanEnv, SystemFunction};
pub use rule_owners::{RuleUse, authors_of_rules, has_rights_of, role_for_rules};
pub use statement::{
    Body, BoundStatement, Operators, PlannedStatement, ResultColumn, plan_statement,
};
pub use statistics::{ColumnStatistics, TableStatistics};
pub use value_probes::ValueProbes;
pub use variables::{Variable, Variables};
pub use visibility::Visibility;
pub use write_effects::WriteEffects;
