//! What a newer release does, once, to a volume that an older one wrote.

pub(crate) mod outdated_indexes;
pub(crate) mod system_shapes;
pub(crate) mod upgrade;
