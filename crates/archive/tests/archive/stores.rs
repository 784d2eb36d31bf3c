//! The ways in which object stores differ, and what upkeep asks of one.

use ledgerline_archive::{Archive, Error, Target};

use crate::model::{GROUPS, lsn, run};

#[test]
fn a_store_that_lists_out_of_order_and_in_short_pages_hides_nothing() {
    run(0, None, async |model| {
        model.bucket.list_oddly();
        for _ in 0..6 {
            model.rounds(2).await;
            model.merge(1).await;
        }
        model.rounds(9).await;
        let cluster = model.archive().await.id().cluster;
        let end = Archive::find_end(&model.host, &model.settings.location, cluster).await.unwrap();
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
