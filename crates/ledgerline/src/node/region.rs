//! What a database node gives its region: the way to a source's archive, and the last steps of a promotion.

use std::path::Path;
use std::sync::Arc;

use ledgerline_archive::Location;
use ledgerline_engine::Engine;
use ledgerline_host::real::Current;
use ledgerline_host::{BoxFuture, Metrics};
use ledgerline_region::{Duty, Region, Source, Status, Surroundings};

use crate::config::Cluster;
use crate::config::archive::location;
use crate::config::secrets::SUPERUSER;

/// The private writer reads the catalog, and little else.
const PRIVATE_CACHE_BYTES: usize = 64 << 20;

pub struct RealSurroundings {
    pub password: Current<String>,
    pub cluster: Cluster,
}

impl Surroundings for RealSurroundings {
    fn locate(&self, source: &Source) -> Result<Location, String> {
        location(&source.url, source.key_file.as_deref().map(Path::new))
            .map_err(|error| format!("{error:#}"))
    }

    fn own_archive(&self) -> Option<Location> {
        self.cluster.archive_location().ok()?
    }

    fn private_engine(&self) -> ledgerline_engine::Config {
        ledgerline_server::engine_config(PRIVATE_CACHE_BYTES)
    }

    fn margin(&self) -> u64 {
        ledgerline_server::PROMOTION_MARGIN.unsigned_abs()
    }

    fn prepare(
        &self,
        engine: Arc<Engine>,
        skip: Option<u64>,
    ) -> BoxFuture<'static, Result<(), String>> {
        let password = self.password.get();
        let steps = async move {
            ledgerline_catalog::adopt_superuser(&engine, SUPERUSER, &password).await?;
            ledgerline_server::suspend_subscriptions(&engine).await?;
            match skip {
                Some(besides) => ledgerline_server::skip_sequences(&engine, besides).await,
                None => Ok(()),
            }
        };
        Box::pin(async move { steps.await.map_err(|error| error.to_string()) })
    }
}

pub fn export(region: &Region, metrics: &Metrics) {
    let gauge = |name, help, read: fn(Status) -> f64| {
        let region = region.clone();
        metrics.sampled(name, help, move || region.status().map_or(0.0, read));
    };
    gauge("region_follows", "1 while this cluster is a standby region", |status| {
        matches!(status.duty, Duty::Follows(_)).into()
    });
    gauge("region_lag_seconds", "How far a standby's leader is behind its source", |status| {
        let is_unknown =
            status.is_too_old && status.duty.upstream().is_some_and(|it| it.as_of.is_none());
        status.lag.map_or(if is_unknown { f64::INFINITY } else { 0.0 }, |lag| lag.as_secs_f64())
    });
    gauge("region_stuck", "1 while a standby's leader cannot go on", |status| {
        status.problem.is_some().into()
    });
    gauge("region_stopped", "1 once this cluster has stopped writing, for another", |status| {
        matches!(status.duty, Duty::Stopped(_)).into()
    });
}
