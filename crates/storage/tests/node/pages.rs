//! Page reads through flushes, merges and folding (R4, R6).

use ledgerline_log::{Lsn, Page, PageId};
use ledgerline_protocol::message::{ListChanges, ReadPage, Refusal, ReplyBody, RequestBody};

use crate::fleet::{Fleet, simulate};
use crate::model::{HOT_PAGE, group_of, groups, inherited_page};

#[test]
fn pages_are_the_writers_byte_for_byte_before_and_after_a_restart() {
    simulate(1, 1, async |fleet| {
        for _ in 0..8 {
            fleet.churn(250, &[0]).await;
            let (floor, head) = (fleet.floor, fleet.durable);
            fleet.check_pages(0, floor).await;
            fleet.check_pages(0, head).await;
        }
        assert!(fleet.metric(0, "storage_pages_folded") > 100);
        fleet.machines[0].power_off();
        fleet.start(0).await;
        let head = fleet.durable;
        fleet.check_pages(0, head).await;
    });
}

#[test]
fn every_state_above_the_floor_stays_readable_and_none_below_it_is_served_wrong() {
    simulate(2, 1, async |fleet| {
        fleet.churn(300, &[0]).await;
        let snapshot = fleet.floor;
        fleet.commit(900, &[0]).await;
        let points: Vec<Lsn> = fleet.model.batches.iter().map(|it| it.lsn()).step_by(97).collect();
        for &at in points.iter().filter(|&&at| at >= snapshot).chain([&snapshot]) {
            fleet.check_pages(0, at).await;
        }
        fleet.churn(300, &[0]).await;
        assert_eq!(fleet.read(0, HOT_PAGE, snapshot).await, Err(Refusal::TooOld));
        for at in points {
            assert_ne!(fleet.read(0, PageId(5), at).await, Err(Refusal::TryAnother));
        }
    });
}

#[test]
fn a_segment_that_lacks_the_slice_refuses_the_read() {
    simulate(3, 2, async |fleet| {
        fleet.commit(5, &[0, 1]).await;
        fleet.commit(1, &[0]).await;
        let head = fleet.durable;
        assert_eq!(fleet.read(1, HOT_PAGE, head).await, Err(Refusal::TryAnother));
    });
}

#[test]
fn records_that_lack_an_image_outlast_merges_and_give_the_page_from_its_parents() {
    async fn ask(fleet: &mut Fleet, start: Option<&Page>) -> Result<Page, Refusal> {
        let (id, group) = (fleet.durable.0 + u64::from(start.is_some()), group_of(HOT_PAGE));
        let read = ReadPage { id, group, page: HOT_PAGE, upto: fleet.durable };
        let body = start.map_or(RequestBody::ReadPage(read), |start| RequestBody::ReadPageFrom {
            read,
            start: start.pack(bytes::Bytes::copy_from_slice),
        });
        let pick = |answer: &ReplyBody| match answer {
            ReplyBody::Page { id, page } if start.is_none() && *id == read.id => Some(page.clone()),
            ReplyBody::PageFrom { id, page } if *id == read.id => Some(page.clone()),
            _ => None,
        };
        Ok(Page::unpack(&fleet.call(0, fleet.request(0, body), pick).await?).unwrap())
    }
    simulate(5, 1, async |fleet| {
        let right =
            |fleet: &Fleet| Ok(fleet.model.page_from(inherited_page(), HOT_PAGE, fleet.durable));
        fleet.model.lacks_image = true;
        for batches in [2, 300, 900] {
            fleet.churn(batches, &[0]).await;
            assert!(ask(fleet, Some(&inherited_page())).await == right(fleet));
            assert_eq!(ask(fleet, None).await.err(), Some(Refusal::Unbuildable));
        }
        fleet.model.lacks_image = false;
        for batches in [2, 20, 300, 900] {
            fleet.churn(batches, &[0]).await;
            assert!(ask(fleet, None).await == right(fleet));
        }
    });
}

#[test]
fn layers_and_files_stay_few_however_long_the_log() {
    simulate(4, 1, async |fleet| {
        fleet.churn(3000, &[0]).await;
        fleet.until_flushed(0).await;
        assert!(fleet.metric(0, "storage_layers") <= 4 * 6);
        assert!(fleet.files(0, "layers").len() <= 4 * 6);
    });
}

#[test]
fn a_removed_segment_gives_its_files_back() {
    simulate(5, 1, async |fleet| {
        fleet.churn(300, &[0]).await;
        let mut assign = fleet.assignment(0);
        assign.segments.clear();
        fleet.impose(0, assign).await;
        fleet.until("removal", || {}, || fleet.files(0, "layers").is_empty().then_some(())).await;
    });
}

#[test]
fn changed_pages_are_listed_from_memory_and_from_layers() {
    simulate(6, 1, async |fleet| {
        fleet.churn(200, &[0]).await;
        let head = fleet.durable;
        for back in [2, 20, 60, 199] {
            let after = fleet.model.batches[199 - back].lsn();
            let tails = groups().map(|group| (group, fleet.model.tail(group, head))).collect();
            let list = fleet
                .request(0, RequestBody::ListChanges(ListChanges { id: 1, after, groups: tails }));
            let pick = |answer: &ReplyBody| match answer {
                ReplyBody::Changes { groups, .. } => Some(groups.clone()),
                _ => None,
            };
            for (group, pages) in fleet.call(0, list, pick).await {
                assert_eq!(pages, Some(fleet.model.changed(group, after, head)));
            }
        }
    });
}
