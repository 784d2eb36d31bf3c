//! Volumes that live on another's archive: standby regions, with their promotion, and clones.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod archived;
mod chain;
mod feeding;
mod following;
mod handover;
mod inheriting;
mod lineage;
mod orders;
mod past;
mod ports;
mod promoting;
mod reigning;
mod rejoining;
mod replica_lag;
mod rewinding;
mod skipping;
mod standing;
mod switch;
mod term;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64};

pub use archived::ArchivedPages;
pub use handover::{Objection, must_outwait};
use ledgerline_archive::Location;
use ledgerline_engine::Engine;
use ledgerline_host::{BoxFuture, Host};
use ledgerline_log::port::{Compute, Pages};
use ledgerline_meta::Store;
use ledgerline_volume::Volume;
pub use lineage::{LINEAGE_PAGE, Lineage, Predecessor, Title};
pub use orders::{Answer, MOST_LAG, Manner, Order, Status};
pub use past::snapshot;
pub use standing::{
    Duty, MOST_SOURCE_BYTES, Promotion, STANDING_PAGE, Source, Standing, Stop, Upstream,
};

use crate::inheriting::VolumePages;
use crate::ports::StandbyPages;
use crate::switch::Switch;

/// What a region needs of the node around it.
pub trait Surroundings: Send + Sync {
    /// Opens the store of a source, and reads its key.
    fn locate(&self, source: &Source) -> Result<Location, String>;
    /// Opens the store to which this cluster is backed up, if the node knows of one.
    fn own_archive(&self) -> Option<Location>;
    /// Returns the settings of the engine that [`Self::prepare`] is given.
    fn private_engine(&self) -> ledgerline_engine::Config;
    /// Returns the values that [`Self::prepare`] has a wide sequence skip for each margin.
    fn margin(&self) -> u64;
    /// Makes a promoted volume ready for clients, through a writer that none of them can reach. It may be
    /// interrupted, and is then called again. It is also repeated for each margin that sequences must skip.
    /// `skip` is `None` if they skip nothing, and otherwise the values that they skip besides the margin.
    fn prepare(
        &self,
        engine: Arc<Engine>,
        skip: Option<u64>,
    ) -> BoxFuture<'static, Result<(), String>>;
    /// Bounds the source's log that is held in memory at once.
    fn replay_bytes(&self) -> usize {
        64 << 20
    }
}

/// Stands between a database node's volume and its engine.
#[derive(Clone)]
pub struct Region(Arc<Switch>);

impl Region {
    /// `new_engine` makes the node's engine on the pages that it is given.
    pub fn new(
        (host, store): (Host, Arc<dyn Store>),
        volume: Volume,
        surroundings: Arc<dyn Surroundings>,
        new_engine: impl FnOnce(Arc<dyn Pages>) -> Arc<Engine>,
    ) -> Self {
        let inner = VolumePages::new(&host, volume.pages(), surroundings.clone());
        let pages = Arc::new(StandbyPages { inner, relay: Default::default() });
        let engine = new_engine(pages.clone());
        let switch = Switch::new((host, store), volume, surroundings, (engine, pages));
        let watched = switch.clone();
        switch.host.spawn(async move {
            futures::join!(watched.clone().keep_standing_known(), watched.keep_lag_known());
        });
        Self(switch)
    }

    pub fn engine(&self) -> Arc<Engine> {
        self.0.engine.clone()
    }

    /// Returns what the volume is to be started with.
    pub fn compute(&self) -> Arc<dyn Compute> {
        self.0.clone()
    }

    /// Returns a flag that is set while the volume has another region's roles and slots.
    pub fn follows(&self) -> Arc<AtomicBool> {
        self.0.follows.clone()
    }

    /// Returns the time up to which a standby has the commits of the region that takes them, or `i64::MIN`.
    pub fn as_of(&self) -> Arc<AtomicI64> {
        self.0.as_of.clone()
    }

    /// Returns a flag that is set while the region has stopped, from before any read can show that state.
    pub fn has_stopped(&self) -> Arc<AtomicBool> {
        self.0.has_stopped.clone()
    }

    /// Returns the pages that the volume has inherited, once it is known to be a clone.
    pub fn parent(&self) -> Option<&ArchivedPages> {
        self.0.pages.inner.parent()
    }

    /// Returns `None` for a volume that has never followed, and never stopped for another.
    pub fn status(&self) -> Option<Status> {
        self.0.status()
    }

    /// Takes a step towards what an operator asks for. It is to be repeated while the answer says to wait.
    /// A node that does not lead has no answer.
    pub async fn order(&self, order: Order) -> Option<Answer> {
        self.0.order(order).await
    }
}
