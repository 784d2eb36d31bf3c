//! What the region's switch is told of a cluster that follows none, and that none follows.

use std::sync::Arc;

use ledgerline_archive::Location;
use ledgerline_engine::Engine;
use ledgerline_host::BoxFuture;
use ledgerline_region::{Source, Surroundings};

/// Standby regions and clones have a simulation of their own, in `tests/regions`.
pub struct OnlyRegion {
    pub archive: Option<Location>,
}

impl Surroundings for OnlyRegion {
    fn locate(&self, _source: &Source) -> Result<Location, String> {
        unreachable!("the volume has no source")
    }

    fn own_archive(&self) -> Option<Location> {
        self.archive.clone()
    }

    fn private_engine(&self) -> ledgerline_engine::Config {
        unreachable!("the volume is never promoted")
    }

    fn margin(&self) -> u64 {
        unreachable!("the volume is never promoted")
    }

    fn prepare(&self, _: Arc<Engine>, _: Option<u64>) -> BoxFuture<'static, Result<(), String>> {
        unreachable!("the volume is never promoted")
    }
}
