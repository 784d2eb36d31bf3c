//! Probes, which ask whether a page may hold a key, and the filters that answer them (R14).

use std::time::Duration;

use ledgerline_log::page::KeyHash;
use ledgerline_log::port::Doubt;
use ledgerline_log::{Lsn, PageId};

use crate::fleet::{Fleet, simulate};
use crate::model::{GROUPS, PAGES};

const PROBES_BY_PAGE: &str = r#"storage_probes_total{by="page"}"#;

async fn start_with_keys(fleet: &mut Fleet) {
    fleet.model.has_keys = true;
    fleet.machines[0].kill();
    fleet.limits.cache_bytes = 4 << 20;
    fleet.start_and_admit(0).await;
    fleet.churn(1500, &[0]).await;
}

/// Probes each page for a key that it lacks, and then for its latest keys. Says how many of the former
/// took a read of the page.
async fn probe_all(fleet: &mut Fleet, at: Lsn) -> u64 {
    let before = fleet.metric(0, PROBES_BY_PAGE);
    for page in (0..PAGES).map(PageId) {
        let new_key = KeyHash(fleet.sim.rng().next_u64());
        assert_eq!(fleet.probe(0, (page, new_key), at).await, Ok(false));
    }
    let reads = fleet.metric(0, PROBES_BY_PAGE) - before;
    for page in (0..PAGES).map(PageId) {
        let keys: Vec<_> = fleet.model.page(page, at).key_hashes().take(3).collect();
        for key in keys {
            assert_eq!(fleet.probe(0, (page, key), at).await, Ok(true));
        }
    }
    reads
}

#[test]
fn a_page_is_read_for_its_first_probe_only_and_its_filter_follows_it_through_flushes() {
    simulate(1, 1, async |fleet| {
        fleet.limits.unfiltered_probes = u64::MAX;
        start_with_keys(fleet).await;
        let mut all_reads = 0;
        for turn in 0..5 {
            let head = fleet.durable;
            let reads = probe_all(fleet, head).await;
            all_reads += reads;
            assert!(if turn == 0 { reads == PAGES } else { reads < PAGES * 2 / 10 }, "{reads}");
            fleet.churn(60, &[0]).await;
            fleet.until_flushed(0).await;
        }
        assert_eq!(fleet.metric(0, "storage_unfiltered_probes"), PAGES);
        assert_eq!(fleet.metric(0, "storage_false_positives"), all_reads - PAGES);
    });
}

#[test]
fn a_probe_of_a_filter_reads_no_page_and_never_takes_a_key_that_is_there_for_absent() {
    simulate(1, 1, async |fleet| {
        fleet.limits.unfiltered_probes = u64::MAX;
        start_with_keys(fleet).await;
        let head = fleet.durable;
        let doubt = fleet.probe_filter((PageId(0), KeyHash(7)), head).await;
        assert_eq!((doubt, fleet.metric(0, PROBES_BY_PAGE)), (Some(Doubt::NoFilter), 0));
        probe_all(fleet, head).await;
        let (before, mut absent) = (fleet.metric(0, PROBES_BY_PAGE), 0);
        for page in (0..PAGES).map(PageId) {
            let new_key = KeyHash(fleet.sim.rng().next_u64());
            absent += u64::from(fleet.probe_filter((page, new_key), head).await.is_none());
            for key in Vec::from_iter(fleet.model.page(page, head).key_hashes().take(3)) {
                assert_eq!(fleet.probe_filter((page, key), head).await, Some(Doubt::FilterMatches));
            }
        }
        assert!(absent > PAGES * 8 / 10, "{absent}");
        assert_eq!(fleet.metric(0, PROBES_BY_PAGE), before);
    });
}

#[test]
fn filters_stay_true_for_probes_before_and_after_the_point_that_they_were_made_at() {
    for seed in 0..4 {
        simulate(seed, 1, async |fleet| {
            start_with_keys(fleet).await;
            let old = fleet.durable;
            fleet.commit(100, &[0]).await;
            let (head, page) = (fleet.durable, PageId(fleet.sim.rng().range(0..PAGES)));
            // The filters of this page's segment are then ahead of the probes that follow.
            fleet.probe(0, (page, KeyHash(0)), head).await.unwrap();
            for at in if seed % 2 == 0 { [old, head] } else { [head, old] } {
                probe_all(fleet, at).await;
            }
        });
    }
}

#[test]
fn probes_that_keep_finding_no_filter_have_those_of_the_other_leaves_made_in_bulk() {
    for seed in 0..4 {
        simulate(seed, 1, async |fleet| {
            start_with_keys(fleet).await;
            fleet.until_flushed(0).await;
            // These stay in the tails, which the new filters must take in.
            fleet.commit(20, &[0]).await;
            let head = fleet.durable;
            for page in (0..GROUPS.into()).map(PageId) {
                fleet.probe(0, (page, KeyHash(0)), head).await.unwrap();
                fleet.sim.sleep(Duration::from_millis(150)).await;
            }
            assert!(probe_all(fleet, head).await < PAGES * 2 / 10);
        });
    }
}

#[test]
fn filters_that_were_made_in_bulk_and_are_never_used_give_their_room_back() {
    simulate(1, 1, async |fleet| {
        start_with_keys(fleet).await;
        fleet.until_flushed(0).await;
        for _ in 0..20 {
            let head = fleet.durable;
            fleet.probe(0, (PageId(1), KeyHash(0)), head).await.unwrap();
            fleet.sim.sleep(Duration::from_millis(150)).await;
            fleet.churn(10, &[0]).await;
            fleet.until_flushed(0).await;
        }
        assert!(fleet.metric(0, "storage_filters_made_ahead") > PAGES / u64::from(GROUPS) / 2);
        assert_eq!(fleet.metric(0, PROBES_BY_PAGE), 1);
        let head = fleet.durable;
        fleet.probe(0, (PageId(1 + u64::from(GROUPS)), KeyHash(0)), head).await.unwrap();
        assert_eq!(fleet.metric(0, PROBES_BY_PAGE), 2);
    });
}

/// In a large tree, most leaves wait for many flushes until they are probed.
#[test]
fn filters_that_were_made_in_bulk_stay_while_probes_keep_coming_to_new_ones() {
    simulate(1, 1, async |fleet| {
        start_with_keys(fleet).await;
        fleet.until_flushed(0).await;
        for leaf in 0..PAGES / u64::from(GROUPS) {
            let (head, page) = (fleet.durable, PageId(1 + leaf * u64::from(GROUPS)));
            fleet.probe(0, (page, KeyHash(0)), head).await.unwrap();
            fleet.sim.sleep(Duration::from_millis(150)).await;
            fleet.churn(10, &[0]).await;
            fleet.until_flushed(0).await;
        }
        assert_eq!(fleet.metric(0, PROBES_BY_PAGE), 1);
    });
}

#[test]
fn a_damaged_layer_denies_no_key_and_filters_are_true_after_its_repair() {
    for seed in 0..4 {
        simulate(seed, 2, async |fleet| {
            fleet.model.has_keys = true;
            fleet.churn(1500, &[0, 1]).await;
            for node in [0, 1] {
                fleet.until_flushed(node).await;
            }
            fleet.machines[1].pause();
            fleet.machines[0].power_off();
            // The newest layers have the newest keys, and a filter made without them would lack those.
            let drive = fleet.machines[0].drive();
            let files = drive.files().into_iter().filter(|(name, _)| name.contains("layers"));
            for (name, size) in files.rev().take(1 + seed as usize) {
                (0..size / 2).step_by(64).for_each(|offset| drive.flip_bit(&name, offset, 3));
            }
            fleet.limits.cache_bytes = 4 << 20;
            fleet.start_and_admit(0).await;

            let (head, mut refused) = (fleet.durable, 0);
            for page in (0..PAGES).map(PageId) {
                for key in Vec::from_iter(fleet.model.page(page, head).key_hashes()) {
                    refused += u64::from(fleet.probe(0, (page, key), head).await.is_err());
                }
            }
            assert!(refused > 0);

            fleet.machines[1].resume();
            fleet.until_pages_are_served(0).await;
            fleet.churn(60, &[0, 1]).await;
            let head = fleet.durable;
            probe_all(fleet, head).await;
        });
    }
}

async fn edit_leaf(fleet: &mut Fleet, page: PageId, removed: usize, added: usize) -> Lsn {
    let batch = fleet.model.edit_leaf(page, removed, added);
    let head = batch.header.lsn;
    fleet.send(0, fleet.append(vec![batch]));
    fleet.until_it_has(0, head).await;
    fleet.durable = head;
    head
}

#[test]
fn a_leaf_that_is_read_and_then_split_has_a_filter_of_just_the_keys_that_stay() {
    // The read comes before or after the filters have taken in a later record, or is itself ahead of them.
    let orders = [(false, false), (false, true), (true, false)];
    // Finding a key renews the filter, so each run asks for the key of just one record.
    for ((reads_at_head, is_probed_first), record) in
        orders.into_iter().flat_map(|order| (1..6).map(move |it| (order, it)))
    {
        simulate(1, 1, async |fleet| {
            fleet.limits.unfiltered_probes = u64::MAX;
            fleet.machines[0].kill();
            fleet.start_and_admit(0).await;
            let page = PageId(1);
            let first = edit_leaf(fleet, page, 0, 100).await;
            fleet.probe(0, (page, KeyHash(7)), first).await.unwrap();
            let full = edit_leaf(fleet, page, 0, 160).await;
            let head = edit_leaf(fleet, page, 0, 10).await;
            if is_probed_first {
                fleet.probe(0, (page, KeyHash(7)), head).await.unwrap();
            }
            fleet.read(0, page, if reads_at_head { head } else { full }).await.unwrap();
            let before_split = edit_leaf(fleet, page, 0, 10).await;
            edit_leaf(fleet, page, 140, 1).await;
            let head = edit_leaf(fleet, page, 0, 10).await;

            let keys_at = |lsn| Vec::from_iter(fleet.model.page(page, lsn).key_hashes());
            let (old, new) = (keys_at(before_split), keys_at(head));
            let [earlier, later] =
                [record - 1, record].map(|it| keys_at(fleet.model.batches[it].lsn()));
            let key = *new.iter().find(|it| later.contains(it) && !earlier.contains(it)).unwrap();
            let reads_before = fleet.metric(0, PROBES_BY_PAGE);
            for &key in &old[..20] {
                assert_eq!(fleet.probe(0, (page, key), head).await, Ok(false));
            }
            assert_eq!(fleet.metric(0, PROBES_BY_PAGE), reads_before);
            assert_eq!(fleet.probe(0, (page, key), head).await, Ok(true));
            assert_eq!(fleet.probe(0, (page, old[0]), before_split).await, Ok(true));
        });
    }
}

/// The writer probes a new leaf while the split that makes it is in flight, and such a probe may come late.
#[test]
fn a_probe_from_before_a_leaf_was_made_does_not_spoil_its_filter() {
    for is_late in [false, true] {
        simulate(1, 1, async |fleet| {
            fleet.limits.unfiltered_probes = u64::MAX;
            fleet.machines[0].kill();
            fleet.start_and_admit(0).await;
            let (old, new) = (PageId(1), PageId(1 + u64::from(GROUPS)));
            let before = edit_leaf(fleet, old, 0, 1).await;
            fleet.probe(0, (old, KeyHash(7)), before).await.unwrap();
            let head = edit_leaf(fleet, new, 0, 140).await;
            for at in if is_late { [head, before] } else { [before, before] } {
                assert_eq!(fleet.probe(0, (new, KeyHash(7)), at).await, Ok(false));
            }
            for _ in 0..20 {
                let key = KeyHash(fleet.sim.rng().next_u64());
                assert_eq!(fleet.probe(0, (new, key), head).await, Ok(false));
            }
            assert_eq!(fleet.metric(0, "storage_false_positives"), 0);
        });
    }
}

/// Only a recovery that loses commits cuts off a slice at which the writer has probed.
#[test]
fn neither_a_filter_nor_a_remembered_page_lacks_a_key_that_only_an_annulled_slice_removed() {
    simulate(1, 1, async |fleet| {
        fleet.limits.unfiltered_probes = u64::MAX;
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        let page = PageId(1);
        let cut = edit_leaf(fleet, page, 0, 100).await;
        let lost = edit_leaf(fleet, page, 50, 0).await;
        fleet.durable = cut;
        fleet.probe(0, (page, KeyHash(7)), lost).await.unwrap();

        fleet.claim().await;
        fleet.cut(cut).await;
        fleet.assign(0).await;
        let head = edit_leaf(fleet, page, 0, 1).await;
        let key = fleet.model.page(page, cut).key_hashes().next().unwrap();
        assert_eq!(fleet.probe(0, (page, key), head).await, Ok(true));
    });
}
