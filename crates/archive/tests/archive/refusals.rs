//! A store that withholds some of what it has, and gives the rest.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_archive::Scrubber;
use ledgerline_host::{Listing, ObjectError, ObjectResult, ObjectStore};
use ledgerline_simhost::{Bucket, BucketConditions};

use crate::model::{Model, run};

/// Fails each read and listing of a name that has this part.
struct Withholding(Bucket, &'static str);

impl Withholding {
    fn check(&self, name: &str) -> ObjectResult<()> {
        match name.contains(self.1) {
            true => Err(ObjectError::Unavailable("Input/output error".to_owned())),
            false => Ok(()),
        }
    }
}

impl ObjectStore for Withholding {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.put(name, bytes)
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        Box::pin(async { self.check(name).and(self.0.get(name, range).await) })
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        Box::pin(async move { self.check(folder).and(self.0.list(folder, page).await) })
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.delete(name)
    }
}

impl Model {
    fn withhold(&mut self, part: &'static str) {
        self.settings.location.store = Arc::new(Withholding(self.bucket.clone(), part));
    }

    async fn scrub_long_under(&self, conditions: BucketConditions) {
        let (archive, mut scrubber) = (self.archive().await, Scrubber::default());
        scrubber.handle_catalog(&archive.catalog().await.unwrap());
        self.bucket.set_conditions(conditions);
        for _ in 0..40 {
            scrubber.step(&archive, &self.settings, true).await.ok();
            self.host.sleep(Duration::from_secs(4)).await;
        }
        self.bucket.set_conditions(BucketConditions::default());
    }

    async fn groups_without_base(&self) -> u32 {
        self.archive().await.catalog().await.unwrap().survey().await.unwrap().groups_without_base
    }
}

#[test]
fn a_layer_that_is_never_given_is_a_gap_and_an_outage_is_none() {
    run(0, None, async |model| {
        model.rounds(2).await;
        model.merge(1).await;
        model.scrub_long_under(BucketConditions { down: true, ..Default::default() }).await;
        assert_eq!(model.groups_without_base().await, 0);

        let first_runs = "-ffffffffffffffff-01-";
        model.withhold(first_runs);
        model.scrub_long_under(BucketConditions::default()).await;
        assert_eq!(model.groups_without_base().await, 2);

        model.write_bases().await;
        model.rounds(2).await;
        model.merge(1).await;
        model.settings.retention = Duration::from_secs(1);
        model.host.sleep(Duration::from_secs(5)).await;
        model.collect().await;
        // The first took the manifests that still named their parts.
        model.collect().await;
        assert_eq!(model.count(first_runs), 0);
    });
}

#[test]
fn holds_that_cannot_be_listed_stop_only_expiry() {
    run(0, None, async |model| {
        model.rounds(3).await;
        model.merge(1).await;
        model.write_bases().await;
        model.rounds(2).await;
        model.settings.retention = Duration::from_secs(1);
        model.host.sleep(Duration::from_secs(5)).await;
        model.withhold("/holds");
        let catalog = model.archive().await.catalog().await.unwrap();
        assert!(catalog.collect(model.settings.retention).await.is_err());
        assert_eq!(model.count("/manifests/"), 3);
        model.check([1]).await;
    });
}
