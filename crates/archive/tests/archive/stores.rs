//! The ways in which object stores differ, and what upkeep asks of one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_archive::{Archive, Error, Location, Target};
use ledgerline_host::{Listed, Listing, ObjectResult, ObjectStore};
use ledgerline_simhost::Bucket;

use crate::model::{GEOMETRY, GROUPS, lsn, run};

/// A store that falsifies its listings of manifests.
struct Falsifying(Bucket, fn(&str, &mut Listing));

impl ObjectStore for Falsifying {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.put(name, bytes)
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        self.0.get(name, range)
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        _: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        Box::pin(async move {
            let mut listing = self.0.list(folder, None).await?;
            if folder.ends_with("/manifests") {
                self.1(folder, &mut listing);
            }
            Ok(listing)
        })
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.delete(name)
    }
}

/// A store that ignores `If-None-Match`.
struct Overwriting(Bucket);

impl ObjectStore for Overwriting {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.with_objects(|all| all.remove(name));
        self.0.put(name, bytes)
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        self.0.get(name, range)
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        self.0.list(folder, page)
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        self.0.delete(name)
    }
}

#[test]
fn a_store_that_overwrites_is_refused_whether_the_archive_is_new_or_under_way() {
    for rounds in [0, 2] {
        run(0, None, async |model| {
            model.rounds(rounds).await;
            let store = Arc::new(Overwriting(model.bucket.clone()));
            let location = Location { store, ..model.settings.location.clone() };
            for _ in 0..2 {
                let (volume, history) = ((model.owner(), GEOMETRY), Default::default());
                let resumed = Archive::resume(&model.host, &location, volume, &history).await;
                assert_eq!(resumed.err(), Some(Error::Unconditional));
            }
        });
    }
}

#[test]
fn a_listing_that_never_ends_or_whose_newest_manifest_is_not_found_gives_an_error() {
    let endless: fn(&str, &mut Listing) = |_, listing| listing.next = Some("again".to_owned());
    let phantom: fn(&str, &mut Listing) = |folder, listing| {
        listing.objects.push(Listed { name: format!("{folder}/{:016x}-1-1", lsn(99).0), bytes: 9 });
    };
    for falsify in [endless, phantom] {
        run(0, None, async |model| {
            model.rounds(2).await;
            let store = Arc::new(Falsifying(model.bucket.clone(), falsify));
            let location = Location { store, ..model.settings.location.clone() };
            assert!(Archive::find_end(&model.host, &location, model.owner()).await.is_err());
            let archive = Archive::open(&model.host, &location, model.archive().await.id()).await;
            assert!(matches!(archive.unwrap().catalog().await, Err(Error::Unavailable(_))));
        });
    }
}

#[test]
fn a_store_that_lists_out_of_order_and_in_short_pages_hides_nothing() {
    run(0, None, async |model| {
        model.bucket.list_oddly();
        for _ in 0..6 {
            model.rounds(2).await;
            model.merge(1).await;
        }
        model.rounds(9).await;
        let end =
            Archive::find_end(&model.host, &model.settings.location, model.owner()).await.unwrap();
        assert_eq!(end.unwrap().1.id.lsn, lsn(model.batch));
        model.check(1..=model.batch).await;
        model.merge(1).await;
        model.collect().await;
        assert_eq!(model.count("/manifests/"), 1);
        model.check([1, model.batch]).await;
    });
}

#[test]
fn a_store_that_refuses_reads_of_missing_objects_is_read_like_any_other() {
    run(0, None, async |model| {
        model.bucket.refuse_missing();
        model.rounds(3).await;
        model.merge(1).await;
        // The manifest that is left names one that has gone.
        model.collect().await;
        model.check(1..=model.batch).await;

        model.rounds(1).await;
        model.bucket.with_objects(|all| all.retain(|name, _| !name.contains("/packs/")));
        let catalog = model.archive().await.catalog().await.unwrap();
        assert!(matches!(catalog.snapshot(Target::Latest).await, Err(Error::Missing(_))));
    });
}

#[test]
fn a_node_that_merges_packs_which_it_no_longer_holds_fetches_each_once_for_all_groups() {
    run(0, None, async |model| {
        const ROUNDS: usize = 20;
        model.settings.tuning.object_bytes = 8 << 20;
        model.rounds(ROUNDS).await;
        let archive = model.archive().await;
        let layers = archive.layers_of(&GROUPS, &archive.manifests().await.unwrap()).await.unwrap();
        let merges = Vec::from_iter(layers.iter().flat_map(|it| it.merges(&model.settings)));
        let before = model.bucket.requests();
        let merging = merges.iter().map(|merge| archive.merge(merge, model.settings.tuning));
        futures::future::try_join_all(merging).await.unwrap();
        assert_eq!(model.bucket.requests() - before, (ROUNDS + GROUPS.len()) as u64);
        model.check([1, model.batch]).await;
    });
}
