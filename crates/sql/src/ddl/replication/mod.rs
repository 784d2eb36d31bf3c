//! DDL for publications and subscriptions.

pub(crate) mod captured;
pub(super) mod publication;
pub(crate) mod subscription;
