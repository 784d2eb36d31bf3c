//! The feed, freshness (R10), the lease (R11), and when a replica takes over.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, Lsn};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::Shipment;
use ledgerline_protocol::reads::feed::{Feed, MapVersion, Notice, Probe, ReplicaLocation};
use ledgerline_protocol::reads::freshness::Freshness;
use ledgerline_protocol::reads::lease::Rounds;
use ledgerline_protocol::recovery::failover::Suspicion;

use crate::{at, layout};

fn probe(millis: u64, applied: u64) -> Probe {
    let (applied, map) = (Some(Lsn(applied)), MapVersion::default());
    Probe {
        claim: 0,
        reader: 1,
        name: "db-2".to_owned(),
        last_resort: false,
        unfit: false,
        is_cold: false,
        is_sick: false,
        vitals: None,
        passed_trial: None,
        has_claimed: false,
        sent: at(millis),
        received: None,
        applied,
        floor: applied,
        gaps: Vec::new(),
        map,
        rewind: false,
        place: None,
    }
}

fn published(feed: &mut Feed, head: u64) -> Vec<Notice> {
    let mut notices = Vec::new();
    feed.publish(
        at(0),
        &Tails { lsn: Lsn(head), groups: Vec::new() },
        |_| true,
        |_, notice| {
            notices.push(notice.clone());
            true
        },
    );
    notices
}

#[test]
fn a_replica_is_sent_the_batches_that_are_kept_and_skips_those_that_are_not() {
    let batch = Shipment {
        header: BatchHeader { lsn: Lsn(6), previous: Lsn(5), groups: 1 },
        slices: Bytes::new(),
    };
    let mut feed = Feed::new(at(0), Lsn(5));
    feed.push(at(0), batch.clone());
    feed.handle_probe(at(0), probe(0, 5), 0);
    assert_eq!(
        published(&mut feed, 6),
        [Notice::Batches { batches: vec![batch], pass_to: Vec::new() }]
    );
    assert_eq!(published(&mut feed, 6), []);
    feed.handle_probe(at(1), Probe { rewind: true, ..probe(1, 4) }, 0);
    assert!(matches!(published(&mut feed, 6)[..], [Notice::Skip(Tails { lsn: Lsn(6), .. })]));
}

/// A feed whose replicas 1 to 3 are in one zone and 4 in another, and have long kept up.
fn neighbours() -> Feed {
    let mut feed = Feed::new(at(0), Lsn(5));
    for millis in (0..=10_000).step_by(50) {
        (1..=4).for_each(|reader| probe_as(&mut feed, reader, millis, 5));
    }
    feed
}

fn probe_as(feed: &mut Feed, reader: u64, millis: u64, applied: u64) {
    let zone = if reader == 4 { "b" } else { "a" }.to_owned();
    let place = Some(ReplicaLocation { zone, address: reader.to_string() });
    feed.handle_probe(at(millis), Probe { reader, place, ..probe(millis, applied) }, 0);
}

/// Publishes one more batch. Says for each message who got it, its first batch, and for whom else.
fn routes(feed: &mut Feed, millis: u64, lsn: u64, takes: fn(u64) -> bool) -> Vec<String> {
    let header = BatchHeader { lsn: Lsn(lsn), previous: Lsn(lsn - 1), groups: 1 };
    feed.push(at(millis), Shipment { header, slices: Bytes::new() });
    let mut routes = Vec::new();
    feed.publish(
        at(millis),
        &Tails { lsn: Lsn(lsn), groups: Vec::new() },
        |_| true,
        |reader, notice| {
            let Notice::Batches { batches, pass_to } = notice else { panic!("{notice:?}") };
            let route = format!("{reader}<{}>{}", batches[0].header.lsn.0, pass_to.join(","));
            routes.extend(takes(reader).then_some(route));
            takes(reader)
        },
    );
    routes
}

#[test]
fn the_replicas_of_a_zone_share_one_message() {
    assert_eq!(routes(&mut neighbours(), 10_000, 6, |_| true), ["1<6>2,3", "4<6>"]);
}

#[test]
fn a_replica_that_cannot_be_sent_to_holds_up_no_neighbour() {
    assert_eq!(routes(&mut neighbours(), 10_000, 6, |it| it != 1), ["2<6>", "3<6>", "4<6>"]);
}

#[test]
fn what_a_neighbour_did_not_pass_on_is_sent_again_directly() {
    let mut feed = neighbours();
    routes(&mut feed, 10_000, 6, |_| true);
    for millis in [10_100, 10_200] {
        for (reader, applied) in [(1, 6), (2, 6), (3, 5), (4, 6)] {
            probe_as(&mut feed, reader, millis, applied);
        }
    }
    assert_eq!(routes(&mut feed, 10_200, 7, |_| true), ["1<7>2", "3<6>", "4<7>"]);
}

#[test]
fn a_replica_that_is_only_slow_to_apply_its_batches_goes_on_sharing_them() {
    let mut feed = neighbours();
    routes(&mut feed, 10_000, 6, |_| true);
    for millis in [10_100, 10_200, 10_300] {
        [1, 2, 4].into_iter().for_each(|reader| probe_as(&mut feed, reader, millis, 6));
        let slow = Probe { reader: 3, received: Some(Lsn(6)), ..probe(millis, 5) };
        feed.handle_probe(at(millis), slow, 0);
    }
    assert_eq!(routes(&mut feed, 10_300, 7, |_| true), ["1<7>2,3", "4<7>"]);
}

#[test]
fn a_silent_replica_is_still_passed_the_batches_but_is_not_chosen_to_pass_them_on() {
    let mut feed = neighbours();
    for millis in [10_100, 10_200] {
        (2..=4).for_each(|reader| probe_as(&mut feed, reader, millis, 5));
    }
    assert_eq!(routes(&mut feed, 10_200, 6, |_| true), ["2<6>3,1", "4<6>"]);
}

#[test]
fn a_silent_replica_passes_the_batches_on_until_a_neighbour_has_them_late() {
    let mut feed = neighbours();
    routes(&mut feed, 10_000, 6, |_| true);
    let probe_others = |feed: &mut Feed, times: std::ops::RangeInclusive<u64>, applied| {
        for millis in times.step_by(100) {
            (2..=4).for_each(|reader| probe_as(feed, reader, millis, applied));
        }
    };
    probe_others(&mut feed, 10_100..=10_200, 6);
    assert_eq!(routes(&mut feed, 10_200, 7, |_| true), ["1<7>2,3", "4<7>"]);
    probe_others(&mut feed, 10_300..=10_400, 6);
    assert_eq!(routes(&mut feed, 10_400, 8, |_| true), ["1<8>", "2<7>", "3<7>", "4<8>"]);
    probe_others(&mut feed, 10_500..=10_700, 8);
    assert_eq!(routes(&mut feed, 10_700, 9, |_| true), ["2<9>3,1", "4<9>"]);
}

#[test]
fn a_path_between_replicas_that_keeps_failing_is_tried_less_and_less() {
    let (mut feed, mut had, mut tries) = (neighbours(), 5, Vec::new());
    let mut was_shared = false;
    for (lsn, millis) in (6..).zip((10_000..30_000).step_by(50)) {
        let is_shared = routes(&mut feed, millis, lsn, |_| true)[0].contains(",3");
        tries.extend((is_shared && !was_shared).then_some(millis - 10_000));
        (was_shared, had) = (is_shared, if is_shared { had } else { lsn });
        for (reader, applied) in [(1, lsn), (2, lsn), (3, had), (4, lsn)] {
            probe_as(&mut feed, reader, millis, applied);
        }
    }
    assert_eq!(tries, [0, 500, 1300, 2700, 5300, 10_300, 15_500]);
}

#[test]
fn a_probe_is_answered_only_by_a_round_begun_after_it_came() {
    let mut feed = Feed::new(at(0), Lsn(5));
    feed.handle_probe(at(0), probe(0, 5), 7);
    assert_eq!(feed.handle_confirmed(7, Duration::ZERO, Lsn::ZERO, Default::default()), []);
    assert_eq!(feed.handle_confirmed(8, Duration::ZERO, Lsn::ZERO, Default::default()).len(), 1);
}

#[test]
fn a_dead_replica_holds_the_floor_only_for_its_lease() {
    let mut feed = Feed::new(at(0), Lsn(5));
    assert_eq!(
        feed.needed(at(9000)).floor(),
        Lsn::ZERO,
        "the old writer's replicas may not have been heard yet"
    );
    feed.handle_probe(at(9000), probe(0, 3), 0);
    assert_eq!(feed.needed(at(18_000)).floor(), Lsn(3));
    assert_eq!(feed.needed(at(19_000)).floor(), Lsn(5));
}

#[test]
fn storage_is_told_only_of_the_gaps_that_every_replica_has_left_behind() {
    let mut feed = Feed::new(at(0), Lsn(100));
    let holding = |reader, floor, gap: std::ops::Range<u64>, applied| Probe {
        reader,
        floor: Some(Lsn(floor)),
        gaps: Vec::from([Lsn(gap.start)..Lsn(gap.end)]),
        ..probe(0, applied)
    };
    feed.handle_probe(at(9000), holding(1, 10, 11..90, 90), 0);
    // This one was deposed, and still holds a point that the cut left out.
    feed.handle_probe(at(9000), holding(2, 40, 41..120, 80), 0);
    let gaps = [0..10, 11..40, 41..80].map(|gap| Lsn(gap.start)..Lsn(gap.end));
    assert_eq!(feed.needed(at(11_000)).gaps(), gaps);
}

#[test]
fn a_replica_is_fresh_as_of_its_probe_and_only_once_it_has_applied_the_answer() {
    let mut freshness = Freshness::default();
    freshness.handle_applied(at(0), Lsn(5));
    freshness.handle_answer(at(5000), at(10), Lsn(6));
    assert_eq!(freshness.poll_fresh(), None);
    freshness.handle_applied(at(5001), Lsn(6));
    assert_eq!(
        freshness.poll_fresh(),
        Some(at(10)),
        "an answer read after a pause proves nothing of now"
    );
}

#[test]
fn a_replica_that_lags_stays_fresh_however_often_its_requests_make_it_probe() {
    const LAG: u64 = 300;
    let mut freshness = Freshness::default();
    for now in LAG + 1..5000 {
        freshness.handle_answer(at(now), at(now), Lsn(now));
        freshness.handle_applied(at(now), Lsn(now - LAG));
        freshness.poll_fresh();
        if now > 3 * LAG {
            assert!(freshness.fresh_as_of() >= Some(at(now - LAG - 50)), "at {now} ms");
        }
    }
}

#[test]
fn the_lease_runs_from_asking_not_from_the_answer() {
    let mut rounds = Rounds::default();
    let first = rounds.begin(at(0));
    rounds.begin(at(100));
    assert_eq!(rounds.confirm(first), Some(at(500)));
    assert_eq!(rounds.confirm(first), None);
}

#[test]
fn a_replica_claims_only_if_the_fleet_does_not_hear_the_writer_and_it_could_recover() {
    let claims = |answering: u64, silent_millis| {
        let mut suspicion = Suspicion::new(at(0), false);
        for node in 0..answering {
            suspicion.handle_hearing(NodeId(node), at(1500), Duration::from_millis(silent_millis));
        }
        suspicion.should_claim(at(1500), &layout(6, 4))
    };
    assert!(claims(3, 1500));
    assert!(!claims(6, 40), "only this replica is cut off");
    assert!(!claims(2, 1500), "P5");
}

#[test]
fn only_a_closed_port_together_with_three_closed_connections_spares_the_wait() {
    let claims = |is_refused: bool, hang_ups| {
        let mut suspicion = Suspicion::new(at(0), false);
        if is_refused {
            suspicion.handle_refused();
        }
        for node in 0..6 {
            suspicion.handle_hearing(NodeId(node), at(20), Duration::from_millis(20));
            if node < hang_ups {
                suspicion.handle_hang_up(NodeId(node), at(20));
            }
        }
        suspicion.should_claim(at(20), &layout(6, 4))
    };
    assert!(claims(true, 3));
    assert!(!claims(true, 2), "it still has four copies");
    assert!(!claims(false, 6), "it lives, and will dial again");
}

#[test]
fn a_recovering_leader_is_given_longer_after_each_recovery_that_was_cut_short() {
    let claims_at = |epoch| {
        let mut suspicion = Suspicion::new(at(0), false);
        suspicion.handle_history(
            ledgerline_log::Epoch(epoch),
            Default::default(),
            &Default::default(),
        );
        (0..60_000).step_by(100).find(|&millis| {
            suspicion.handle_alive(at(millis), false);
            for node in 0..6 {
                suspicion.handle_hearing(NodeId(node), at(millis), Duration::from_secs(9));
            }
            suspicion.should_claim(at(millis), &layout(6, 4))
        })
    };
    assert_eq!([1, 2, 3, 100].map(claims_at), [3100, 5100, 9100, 33_100].map(Some));
}

#[test]
fn a_replica_of_last_resort_gives_the_others_a_start() {
    let mut suspicion = Suspicion::new(at(0), true);
    (0..6)
        .for_each(|node| suspicion.handle_hearing(NodeId(node), at(1500), Duration::from_secs(2)));
    assert!(!suspicion.should_claim(at(1500), &layout(6, 4)));
    assert!(suspicion.should_claim(at(2000), &layout(6, 4)));
}

#[test]
fn that_start_is_given_anew_when_the_metadata_store_comes_back_but_not_for_ever() {
    let mut suspicion = Suspicion::new(at(0), true);
    let mut claims = |millis, store_in_trouble| {
        (0..6).for_each(|node| {
            suspicion.handle_hearing(NodeId(node), at(millis), Duration::from_millis(millis));
        });
        if store_in_trouble {
            suspicion.handle_store_trouble(at(millis));
        }
        suspicion.should_claim(at(millis), &layout(6, 4))
    };
    assert!(!claims(1500, true) && !claims(4000, true) && !claims(4400, false));
    assert!(claims(4500, false));
    assert!(claims(40_000, true));
}

#[test]
fn a_replica_that_gets_no_answers_in_time_does_not_ask_the_whole_fleet() {
    let (layout, mut suspicion) = (layout(300, 400), Suspicion::new(at(0), false));
    assert!(suspicion.poll_inquiry(at(5000), &layout, 0).len() <= 36);
    suspicion.handle_hearing(NodeId(0), at(5000), Duration::ZERO);
    assert!(suspicion.poll_inquiry(at(5100), &layout, 0).len() <= 36, "nor if a few answer");
    assert!(suspicion.poll_inquiry(at(6000), &layout, 0).len() <= 36);
}

#[test]
fn surveys_of_the_whole_fleet_become_rare_while_it_hears_the_leader() {
    let (layout, mut suspicion) = (layout(300, 400), Suspicion::new(at(0), false));
    let mut surveys = Vec::new();
    for millis in (5000..65_000).step_by(100) {
        let asked = suspicion.poll_inquiry(at(millis), &layout, millis);
        if asked.len() == 300 {
            surveys.push(millis);
        }
        for node in asked {
            suspicion.handle_hearing(node, at(millis), Duration::ZERO);
        }
        assert!(!suspicion.should_claim(at(millis), &layout));
        assert_eq!(suspicion.blockage(at(millis), &layout), None);
    }
    assert!(surveys[0] == 5100 && surveys.len() <= 12, "{surveys:?}");
}

#[test]
fn a_sample_of_the_fleet_convicts_a_silent_leader_however_late() {
    let (layout, mut suspicion) = (layout(300, 400), Suspicion::new(at(0), false));
    for node in suspicion.poll_inquiry(at(9000), &layout, 0) {
        suspicion.handle_hearing(node, at(9000), Duration::from_secs(9));
    }
    assert!(suspicion.should_claim(at(9100), &layout));
    assert!(suspicion.poll_inquiry(at(9100), &layout, 0).len() <= 36);
}

#[test]
fn a_replica_that_is_refused_does_not_take_idle_nodes_for_deaf_between_their_heartbeats() {
    let (layout, mut suspicion) = (layout(300, 400), Suspicion::new(at(0), false));
    suspicion.handle_refused();
    let sample = suspicion.poll_inquiry(at(0), &layout, 0);
    let mut has_surveyed = false;
    for millis in (100..10_000).step_by(100) {
        for node in suspicion.poll_inquiry(at(millis), &layout, millis) {
            let is_idle = !sample.contains(&node);
            let silence = Duration::from_millis(if is_idle { 280 } else { 40 });
            suspicion.handle_hearing(node, at(millis), silence);
            has_surveyed |= is_idle;
        }
        assert!(!suspicion.should_claim(at(millis), &layout));
    }
    assert!(has_surveyed);
}
