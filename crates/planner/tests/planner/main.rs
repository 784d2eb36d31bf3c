//! The binder and the planner on a catalog that is built by hand. Nothing here has an engine.

mod access_paths;
mod conditions;
mod fixture;
mod joins;
mod names;
mod types;
mod writes;
