//! What may be believed of disks and of metadata, either of which can have gone back in time.

pub(crate) mod boot;
pub mod disk;
pub mod dispute;
pub mod doubt;
pub mod fence;
pub mod generation;
pub mod lapse;
pub mod name;
pub mod restarts;
pub mod rollback;
pub mod votes;
