//! Both backends against one contract, and then each against its own faults.

mod contract;
mod embedded;
#[cfg(feature = "etcd")]
mod etcd;
