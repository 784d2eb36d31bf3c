//! From a batch to its durable point: slices, shipping, relays and the quorum.

pub mod batching;
pub mod durability;
pub mod quorum;
pub mod relay;
pub mod shipping;
