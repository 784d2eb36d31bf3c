//! Which nodes hold each group, and how a lost copy is replaced.

pub mod assignment;
pub mod catch_up;
pub mod creation;
pub mod membership;
pub mod outlook;
pub mod placement;
pub mod progress;
pub mod promptness;
pub mod relief;
pub mod repair;
pub mod roster;
pub mod stand_ins;
pub mod standby;
